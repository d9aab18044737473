//! A table of products, with a copy of its rows as JSON objects.

use std::sync::Arc;

use arrow_array::builder::{ListBuilder, StringViewBuilder};
use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, RecordBatch, StringArray};
use arrow_schema::DataType;
use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::{ColumnType, IndexKind, RowAddress, Schema, TOKENIZER_VERSION};
use stagedex_rows::create_arrow_schema;

use super::tokens::PRODUCT_WORDS;
use crate::common::*;
use crate::fixture::{DIMENSION, generate_vector, generate_words};

/// Strings that are times, each with its rank as a time.
pub const TIME_TEXTS: [(&str, u32); 7] = [
    ("2023-06-01", 0),
    ("2024-02-01T01:00:00+14:00", 1),
    ("2024-01-31T12:00:00Z", 2),
    ("2024-01-31 13:00:00", 3),
    ("2024-01-31T14:00:00+01:00", 3),
    ("2024-02-01", 4),
    ("2025-01-01T00:00:00.5Z", 5),
];

pub const EQUAL_TITLES: [&str; 3] = ["w1 w2", "w1 w3", "w2 w1 w1"];

pub struct Catalog {
    pub table: TestTable,
    /// Whether most new rows get one of a few titles, and no notes.
    pub has_equal_texts: bool,
    rows: Vec<(RowAddress, Value)>,
}

/// Returns one of 3,000 words of 2 to 10 letters, of which many are within two edits of each other.
pub fn generate_name(random: &mut StdRng) -> String {
    let random = &mut SmallRng::seed_from_u64(3000_f64.powf(random.random()) as u64);
    (0..random.random_range(2..11))
        .map(|_| *['a', 'a', 'b', 'é'].choose(random).unwrap())
        .collect()
}

fn generate_text(random: &mut StdRng, word_count: usize) -> String {
    let generate_word = |_| {
        if random.random_bool(0.15) {
            PRODUCT_WORDS.choose(random).unwrap().to_string()
        } else if random.random_bool(0.5) {
            generate_name(random)
        } else {
            generate_words(random, 1)
        }
    };
    Vec::from_iter((0..word_count).map(generate_word)).join(" ")
}

fn generate_row(id: i64, random: &mut StdRng) -> Value {
    let tags = (0..random.random_range(0..4)).map(|_| format!("t{}", random.random_range(0..8)));
    let tags = Vec::from_iter(tags);
    let mut row = json!({
        "embedding": generate_vector(random),
        "title": generate_text(random, id.rem_euclid(9) as usize),
        "notes": Vec::from_iter((0..id.rem_euclid(4)).map(|index| generate_text(random, 1 + index as usize))),
        "brand": format!("b{}", 40_f64.powf(random.random()) as u32),
        "price": f64::from(random.random_range(-40..400)) / 4.0,
        "stock": random.random_range(-2..6),
        "views": u64::MAX - random.random_range(0..3) * (1 << 62),
        "is_new": random.random_bool(0.2),
        "released": format!("2024-{:02}-{:02}", id.max(0) / 250 + 1, random.random_range(1..29)),
        "updated": TIME_TEXTS.choose(random).unwrap().0,
        "tags": tags,
    });
    for value in row.as_object_mut().unwrap().values_mut() {
        if random.random_bool(0.05) {
            *value = Value::Null;
        }
    }
    row["id"] = id.into();
    row
}

fn create_array<'a>(
    values: impl Iterator<Item = &'a Value> + Clone,
    data_type: &DataType,
) -> ArrayRef {
    if let DataType::FixedSizeList(field, length) = data_type {
        let get_vector = |vector: &'a Value| {
            (0..DIMENSION).map(|index| vector[index].as_f64().unwrap_or(0.0) as f32)
        };
        let elements = Arc::new(Float32Array::from_iter_values(
            values.clone().flat_map(get_vector),
        ));
        let validity = values.map(|vector| !vector.is_null()).collect();
        return Arc::new(FixedSizeListArray::new(
            field.clone(),
            *length,
            elements,
            Some(validity),
        ));
    }
    if let DataType::List(_) = data_type {
        let mut lists = ListBuilder::new(StringViewBuilder::new());
        lists.extend(values.map(|list| Some(list.as_array()?.iter().map(Value::as_str))));
        return Arc::new(lists.finish());
    }
    let format = |value: &Value| (!value.is_null()).then(|| value.to_string().replace('"', ""));
    arrow_cast::cast(&StringArray::from_iter(values.map(format)), data_type).unwrap()
}

impl Catalog {
    pub fn new() -> Self {
        let create_type = |name: &str| ColumnType::Arrow(name.into());
        let schema = Schema::new("id").with_columns([
            ("id", create_type("Int64")),
            ("embedding", ColumnType::new_vector(DIMENSION as u32)),
            ("title", ColumnType::Text),
            ("brand", ColumnType::Text),
            ("price", create_type("Float64")),
            ("stock", create_type("Int32")),
            ("views", create_type("UInt64")),
            ("is_new", create_type("Boolean")),
            ("released", create_type("Date32")),
            ("updated", ColumnType::Text),
            ("notes", create_type("List(Utf8View)")),
            ("tags", create_type("List(Utf8View)")),
        ]);
        Self {
            table: TestTable::new(schema),
            has_equal_texts: false,
            rows: Vec::new(),
        }
    }

    /// Returns `None` without a text index.
    fn find_index_version(&self) -> Option<u32> {
        let mut indexes = self.table.manifest.indexes.iter();
        indexes.find_map(|index| match index.spec.kind {
            IndexKind::Text {
                tokenizer_version, ..
            } => Some(tokenizer_version),
            _ => None,
        })
    }

    pub fn has_text_index(&self) -> bool {
        self.find_index_version().is_some()
    }

    /// Returns that of `title` and `notes`.
    pub fn get_tokenizer_version(&self) -> u32 {
        self.find_index_version().unwrap_or(TOKENIZER_VERSION)
    }

    pub fn append_rows(&mut self, ids: &[i64], fragment_row_count: usize, random: &mut StdRng) {
        let schema = create_arrow_schema(&self.table.manifest.schema).unwrap();
        for ids in ids.chunks(fragment_row_count) {
            let mut rows = Vec::from_iter(ids.iter().map(|&id| generate_row(id, random)));
            for row in &mut rows {
                if self.has_equal_texts && random.random_bool(0.99) {
                    (row["title"], row["notes"]) =
                        (json!(EQUAL_TITLES.choose(random)), Value::Null);
                }
            }
            let fields = schema.fields().iter();
            let columns = fields
                .map(|it| create_array(rows.iter().map(|row| &row[it.name()]), it.data_type()));
            let id = self
                .table
                .append_batch(&RecordBatch::try_new(schema.clone(), columns.collect()).unwrap());
            self.rows
                .extend((0..).map(|offset| RowAddress::new(id, offset)).zip(rows));
        }
    }

    pub fn delete_rows(&mut self, is_deleted: impl Fn(i64) -> bool) {
        let rows = self
            .rows
            .iter()
            .filter(|(_, row)| is_deleted(row["id"].as_i64().unwrap()));
        self.table.delete_rows(rows.map(|(address, _)| *address));
    }

    /// Returns them in key order.
    pub fn list_live_rows(&self) -> Vec<&Value> {
        let rows = self
            .rows
            .iter()
            .filter(|(address, _)| self.table.is_live(*address));
        let mut rows = Vec::from_iter(rows.map(|(_, row)| row));
        rows.sort_by_cached_key(|row| row["id"].as_i64());
        rows
    }
}
