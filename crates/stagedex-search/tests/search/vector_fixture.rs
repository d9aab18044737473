//! Tables of clustered vectors.

use std::sync::Arc;

use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch};
use arrow_schema::{DataType, Field};
use rand::prelude::*;
use serde_json::Value;
use stagedex_core::{ColumnType, Metric, Schema};
use stagedex_rows::create_arrow_schema;

use crate::common::*;

pub type Vector = Vec<f32>;

pub fn draw_normal(random: &mut StdRng) -> f32 {
    let radius = (-2.0 * (1.0 - random.random::<f32>()).ln()).sqrt();
    radius * (std::f32::consts::TAU * random.random::<f32>()).cos()
}

pub fn draw_vectors(random: &mut StdRng, count: usize, dimension: usize) -> Vec<Vector> {
    let draw_vector = |_| (0..dimension).map(|_| draw_normal(random)).collect();
    (0..count).map(draw_vector).collect()
}

/// Returns `first + factor * second`.
pub fn add_scaled(first: &[f32], factor: f32, second: &[f32]) -> Vector {
    let pairs = first.iter().zip(second);
    pairs.map(|(a, b)| a + factor * b).collect()
}

pub fn scale_vector(vector: &[f32], factor: f32) -> Vector {
    vector.iter().map(|value| value * factor).collect()
}

/// Clusters in a random subspace, with a little noise outside it.
pub struct Clusters {
    pub basis: Vec<Vector>,
    pub centers: Vec<Vector>,
}

impl Clusters {
    pub fn new(random: &mut StdRng, dimension: usize) -> Self {
        let rank = dimension.min(24);
        Self {
            basis: draw_vectors(random, rank, dimension),
            centers: draw_vectors(random, 40, rank),
        }
    }

    pub fn draw_row(&self, random: &mut StdRng) -> Vector {
        let noise = draw_vectors(random, 1, self.basis[0].len()).remove(0);
        let (mut row, center) = (scale_vector(&noise, 0.03), self.centers.choose(random));
        for (axis, weight) in self.basis.iter().zip(center.unwrap()) {
            let weight = (weight + 0.7 * draw_normal(random)) / (self.basis.len() as f32).sqrt();
            row = add_scaled(&row, weight, axis);
        }
        row
    }

    pub fn draw_rows(&self, random: &mut StdRng, count: usize) -> Vec<Vector> {
        (0..count).map(|_| self.draw_row(random)).collect()
    }
}

pub fn create_table(dimension: usize) -> TestTable {
    let integer_type = ColumnType::Arrow("Int64".into());
    let mut table = TestTable::new(Schema::new("id").with_columns([
        ("id", integer_type.clone()),
        ("embedding", ColumnType::new_vector(dimension as u32)),
        ("category", integer_type),
    ]));
    table.task_row_count = None;
    table
}

/// Appends one fragment. A row's key is its position in the table.
pub fn append_vectors(table: &mut TestTable, vectors: &[Vector]) {
    let fragments = table.manifest.fragments.iter();
    let first_id = fragments.map(|it| i64::from(it.row_count)).sum();
    append_vectors_from(table, first_id, vectors);
}

/// Appends one fragment with consecutive keys from `first_id`.
pub fn append_vectors_from(table: &mut TestTable, first_id: i64, vectors: &[Vector]) {
    let ids = Vec::from_iter(first_id..first_id + vectors.len() as i64);
    append_nullable_vectors(table, &ids, vectors, None);
}

/// Appends one fragment with the keys `ids`. A row's vector is null if its `validity` is false.
pub fn append_nullable_vectors(
    table: &mut TestTable,
    ids: &[i64],
    vectors: &[Vector],
    validity: Option<Vec<bool>>,
) {
    let columns: Vec<ArrayRef> = vec![
        Arc::new(Int64Array::from(ids.to_vec())),
        Arc::new(FixedSizeListArray::new(
            Arc::new(Field::new_list_field(DataType::Float32, false)),
            vectors[0].len() as i32,
            Arc::new(Float32Array::from(vectors.concat())),
            validity.map(Into::into),
        )),
        Arc::new(Int64Array::from_iter_values(ids.iter().map(|id| id % 7))),
    ];
    let schema = create_arrow_schema(&table.manifest.schema).unwrap();
    table.append_batch(&RecordBatch::try_new(schema, columns).unwrap());
}

pub fn build_index(table: &mut TestTable, metric: Metric, shard_count: usize) {
    let spec = create_vector_spec("vectors", "embedding", metric);
    table.build_indexes(&[spec], shard_count);
}

pub fn create_node(table: &TestTable) -> TestNode {
    let mut node = TestNode::create_warm(table);
    (node.may_read_store, node.group_length) = (true, 1);
    node
}

/// Returns the key and the distance of each hit.
pub fn find_hits(node: &TestNode, request: &Value) -> Vec<(i64, f64)> {
    let rows: Vec<Value> = serde_json::from_str(node.run_query(request).rows.get()).unwrap();
    let decode_row = |row: &Value| {
        let distance = row["_distance"].as_f64().unwrap_or(f64::INFINITY);
        (row["id"].as_i64().unwrap(), distance)
    };
    rows.iter().map(decode_row).collect()
}
