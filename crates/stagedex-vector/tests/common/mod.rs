//! Builds segments from vectors in memory, and measures their recall.
#![allow(dead_code, reason = "each test binary uses a different part")]

pub mod damage;
pub mod filter;
pub mod format_1;
pub mod recording;
pub mod search;

use std::sync::Arc;

use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, Int64Array, RecordBatch};
use arrow_schema::{DataType, Field};
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stagedex_core::{
    DerivedFile, FileRef, IndexKind, IndexSpec, MemoryFiles, Metric, PlanRequest, RowAddress,
    Segment,
};
use stagedex_index::{
    Hit, IndexType, LayeredFiles, LocalBuild, MemoryTable, RowFilter, build_segments_locally,
};
use stagedex_vector::{Calibration, SegmentMetadata, VectorIndex, VectorQuery};

use self::search::TestContext;

pub const FRAGMENT_ROW_COUNT: usize = 7000;

pub fn draw_normal(random: &mut SmallRng) -> f32 {
    let radius = (-2.0 * (1.0 - random.random::<f32>()).ln()).sqrt();
    radius * (std::f32::consts::TAU * random.random::<f32>()).cos()
}

/// Returns overlapping clusters whose variance decays over the dimensions.
pub fn generate_vectors(row_count: usize, dimension: usize, seed: u64) -> Vec<Vec<f32>> {
    let mut random = SmallRng::seed_from_u64(seed);
    let draw_vector = |random: &mut SmallRng| -> Vec<f32> {
        (1..=dimension)
            .map(|rank| draw_normal(random) / (rank as f32).sqrt())
            .collect()
    };
    let centers: Vec<_> = (0..100).map(|_| draw_vector(&mut random)).collect();
    let draw_row = |_| {
        let center = &centers[random.random_range(0..centers.len())];
        draw_vector(&mut random)
            .iter()
            .zip(center)
            .map(|(noise, center)| noise + center)
            .collect()
    };
    (0..row_count).map(draw_row).collect()
}

/// The key of row `i` is `i`. An empty vector stands for a null.
pub fn create_table(vectors: &[Vec<f32>], dimension: usize) -> MemoryTable {
    let create_batch = |(index, vectors): (usize, &[Vec<f32>])| {
        let zeros = vec![0.0; dimension];
        let values = vectors
            .iter()
            .flat_map(|vector| if vector.is_empty() { &zeros } else { vector });
        let list = FixedSizeListArray::new(
            Arc::new(Field::new_list_field(DataType::Float32, false)),
            dimension as i32,
            Arc::new(Float32Array::from_iter_values(values.copied())),
            Some(vectors.iter().map(|vector| !vector.is_empty()).collect()),
        );
        let keys = Int64Array::from_iter_values(
            ((index * FRAGMENT_ROW_COUNT) as i64..).take(vectors.len()),
        );
        RecordBatch::try_from_iter([
            ("id", Arc::new(keys) as ArrayRef),
            ("embedding", Arc::new(list)),
        ])
        .unwrap()
    };
    MemoryTable::new(
        "id",
        vectors
            .chunks(FRAGMENT_ROW_COUNT)
            .enumerate()
            .map(create_batch)
            .collect(),
    )
}

pub fn get_row_number(address: RowAddress) -> usize {
    address.fragment_id() as usize * FRAGMENT_ROW_COUNT + address.offset() as usize
}

pub fn list_row_numbers(hits: &[Hit]) -> impl Iterator<Item = usize> {
    hits.iter().map(|hit| get_row_number(hit.address))
}

#[derive(Clone, Copy)]
pub struct BuildOptions<'a> {
    pub metric: Metric,
    pub partition_count: Option<u32>,
    pub task_row_count: Option<u64>,
    pub target_recall: Option<f64>,
    /// Each shard has consecutive fragments.
    pub shard_count: usize,
    pub parallelism: u32,
    pub task_memory_bytes: u64,
    pub min_read_bytes: u64,
    pub base: Option<&'a TestIndex>,
    /// The content of the file of sampled queries.
    pub query_sample: Option<&'a Bytes>,
}

impl BuildOptions<'_> {
    pub fn new(metric: Metric) -> Self {
        Self {
            metric,
            partition_count: None,
            task_row_count: None,
            target_recall: None,
            shard_count: 1,
            parallelism: 2,
            task_memory_bytes: 1 << 30,
            min_read_bytes: 64 << 10,
            base: None,
            query_sample: None,
        }
    }

    pub fn with_request<T>(
        self,
        table: &MemoryTable,
        use_request: impl FnOnce(&PlanRequest<'_>) -> T,
    ) -> T {
        let kind = IndexKind::Vector {
            column: "embedding".into(),
            metric: self.metric,
            partition_count: self.partition_count,
            quantizer: None,
            target_recall: self.target_recall.map(|it| it.try_into().unwrap()),
        };
        let rows = &table.create_row_space();
        let get_start = |shard: usize| {
            let fragment = shard * table.batches.len() / self.shard_count;
            rows.row_count().min((fragment * FRAGMENT_ROW_COUNT) as u64)
        };
        use_request(&PlanRequest {
            spec: &IndexSpec {
                name: "vectors".into(),
                kind,
            },
            schema: &table.schema,
            rows,
            shard_row_ranges: &Vec::from_iter(
                (0..self.shard_count).map(|it| get_start(it)..get_start(it + 1)),
            ),
            base_segment: self.base.map(|base| &base.segment),
            replaced_segment: None,
            query_sample: None,
            task_row_count: self.task_row_count,
            parallelism: self.parallelism,
            task_memory_bytes: self.task_memory_bytes,
            min_read_bytes: self.min_read_bytes,
        })
    }
}

pub struct TestIndex {
    pub table: MemoryTable,
    pub metric: Metric,
    pub files: Arc<MemoryFiles>,
    /// The first of `segments`.
    pub segment: Segment,
    /// One for each shard.
    pub segments: Vec<Segment>,
    /// By fragment.
    pub derived_files: Vec<Vec<DerivedFile>>,
    /// Has loaded the segments.
    pub context: TestContext,
}

impl TestIndex {
    pub fn build(table: MemoryTable, options: BuildOptions<'_>) -> Self {
        Self::build_with(&VectorIndex, table, options)
    }

    pub fn build_with(
        index_type: &dyn IndexType,
        table: MemoryTable,
        options: BuildOptions<'_>,
    ) -> Self {
        let files = options
            .base
            .map(|base| base.files.clone())
            .unwrap_or_default();
        let layers = LayeredFiles {
            memory: &files,
            fallback: &*files,
        };
        let prefix = &options.base.map_or("base".into(), |_| {
            format!("appended-{}", table.create_row_space().row_count())
        });
        let sample_file = options
            .query_sample
            .map(|it| files.insert("sample", std::slice::from_ref(it)));
        let build = options.with_request(&table, |request| {
            let request = &PlanRequest {
                query_sample: sample_file.as_ref(),
                ..*request
            };
            build_segments_locally(index_type, request, &table, &layers, prefix).unwrap()
        });
        if options.base.is_none() {
            let derived = build.derived_files.iter().map(|(_, it)| &it.file);
            let kept_files = build
                .segments
                .iter()
                .flat_map(|it| &it.files)
                .chain(derived);
            files.retain(&kept_files.cloned().collect::<Vec<_>>());
        }
        Self::from_build(table, options.metric, files, build)
    }

    pub fn from_build(
        table: MemoryTable,
        metric: Metric,
        files: Arc<MemoryFiles>,
        build: LocalBuild,
    ) -> Self {
        let context = TestContext::new(files.clone());
        for segment in &build.segments {
            context.load_segment(segment).unwrap();
        }
        let mut derived_files = vec![Vec::new(); table.batches.len()];
        for (fragment_id, derived) in build.derived_files {
            derived_files[fragment_id as usize].push(derived);
        }
        Self {
            table,
            metric,
            files,
            segment: build.segments[0].clone(),
            segments: build.segments,
            derived_files,
            context,
        }
    }

    pub fn calibration(&self) -> Calibration {
        SegmentMetadata::decode(&self.segment).unwrap().calibration
    }

    /// The partition files and the record files, which follow the model and the directory.
    pub fn partition_files(&self) -> &[FileRef] {
        self.segment.files.get(2..).unwrap_or_default()
    }

    pub fn row_count(&self) -> u64 {
        let mut count = 0;
        for segment in &self.segments {
            VectorIndex
                .visit_rows(segment, &*self.files, &mut |rows| {
                    count += rows.len() as u64
                })
                .unwrap();
        }
        count
    }
}

pub fn create_query(vector: &[f32], limit: usize) -> VectorQuery {
    VectorQuery {
        vector: vector.to_vec(),
        limit,
        nprobes: None,
    }
}

/// A selectivity and a predicate on row numbers.
pub struct RowPredicate<F: Fn(usize) -> bool + Sync>(pub f64, pub F);

impl<F: Fn(usize) -> bool + Sync> RowFilter for RowPredicate<F> {
    fn contains(&self, address: RowAddress) -> bool {
        self.1(get_row_number(address))
    }

    fn selectivity(&self) -> f64 {
        self.0
    }
}
