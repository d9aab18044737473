//! Builds an index in memory and prints its cost, recall and query time as JSON.
//!
//! `benchmarks/vector_quality.py` writes the inputs. Times are the CPU time of single threads.

#[path = "../tests/common/mod.rs"]
mod common;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Mutex;

use bytemuck::{Pod, pod_collect_to_vec};
use clap::Parser;
use common::filter::IndexedFilter;
use common::{
    BuildOptions, TestIndex, create_query, create_table, get_row_number, list_row_numbers,
};
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use stagedex_core::{
    FileSource, Metric, PlanRequest, Result, RowAddress, Segment, Stage, TaskAssignment, TaskGraph,
    TaskOutput,
};
use stagedex_index::{AllRows, Hit, IndexType, RowFilter, TaskContext};
use stagedex_vector::{SegmentMetadata, VectorIndex, VectorQuery, estimate_search_cost};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LIMIT: usize = 10;
const FILTERED_QUERY_COUNT: usize = 100;

#[derive(Parser)]
struct Arguments {
    /// Holds vectors.f32, queries.f32 and neighbors.u32, the ten nearest rows of each query
    directory: PathBuf,
    #[arg(long)]
    dimension: usize,
    #[arg(long, value_parser = parse_variant::<Metric>)]
    metric: Metric,
    #[arg(long)]
    partition_count: Option<u32>,
    /// The number of cores for which the build is planned
    #[arg(long, default_value_t = 16)]
    parallelism: u32,
    /// Each shard is searched alone
    #[arg(long, default_value_t = 1)]
    shard_count: usize,
    #[arg(long)]
    target_recall: Option<f64>,
    /// Train the model on this many leading rows, and index only the others
    #[arg(long, default_value_t = 0)]
    base_row_count: usize,
    /// Also measure these fixed probe counts
    #[arg(long, value_delimiter = ',')]
    nprobes: Vec<u32>,
    /// Also measure filters
    #[arg(long)]
    filters: bool,
    /// The number of timed passes over the queries, of which the fastest is reported
    #[arg(long, default_value_t = 2)]
    pass_count: usize,
}

fn parse_variant<T: DeserializeOwned>(name: &str) -> serde_json::Result<T> {
    serde_json::from_value(name.into())
}

fn read_rows<T: Pod>(path: PathBuf, length: usize) -> Vec<Vec<T>> {
    let content = std::fs::read(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
    let rows = content.chunks_exact(length * size_of::<T>());
    rows.map(pod_collect_to_vec).collect()
}

fn get_thread_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Excludes page faults, which a worker avoids by reusing memory, but this process cannot.
fn get_thread_user_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").expect("the system is Linux");
    let (_, fields) = stat
        .rsplit_once(')')
        .expect("the fields follow the thread's name");
    let ticks = fields.split_whitespace().nth(11).map(str::parse::<f64>);
    ticks.expect("utime is present").expect("utime is a number") / 100.0
}

/// Adds up the user CPU seconds of each stage.
#[derive(Default)]
struct TimedIndex {
    stages: Mutex<Vec<Stage>>,
    seconds: Mutex<BTreeMap<String, f64>>,
}

impl IndexType for TimedIndex {
    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph> {
        let graph = VectorIndex.plan_segment(request)?;
        self.stages.lock().unwrap().clone_from(&graph.stages);
        Ok(graph)
    }

    fn run_task(&self, task: &TaskAssignment, context: &dyn TaskContext) -> Result<TaskOutput> {
        let start = get_thread_user_seconds();
        let output = VectorIndex.run_task(task, context);
        let stage = &self.stages.lock().unwrap()[usize::from(task.task.stage)];
        let mut seconds = self.seconds.lock().unwrap();
        *seconds.entry(stage.name.clone()).or_default() += get_thread_user_seconds() - start;
        output
    }

    fn visit_file_rows(
        &self,
        segment: &Segment,
        file_index: usize,
        files: &dyn FileSource,
        visit: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()> {
        VectorIndex.visit_file_rows(segment, file_index, files, visit)
    }
}

struct Workload<'a> {
    label: &'a str,
    queries: &'a [Vec<f32>],
    filter: &'a dyn RowFilter,
    /// The exact distance of each query's last neighbor. Rows that tie with it count as found.
    max_distances: Vec<f64>,
}

impl<'a> Workload<'a> {
    fn create_filtered(
        index: &TestIndex,
        label: &'a str,
        queries: &'a [Vec<f32>],
        filter: &'a dyn RowFilter,
    ) -> Self {
        let queries = &queries[..queries.len().min(FILTERED_QUERY_COUNT)];
        let find_distance =
            |query: &Vec<f32>| index.search_exactly(query, LIMIT, filter)[LIMIT - 1].value;
        Self {
            label,
            queries,
            filter,
            max_distances: queries.iter().map(find_distance).collect(),
        }
    }

    fn measure(&self, index: &TestIndex, nprobes: Option<u32>, pass_count: usize) -> Value {
        let create_query = |vector: &Vec<f32>| VectorQuery {
            nprobes,
            ..create_query(vector, LIMIT)
        };
        let queries: Vec<_> = self.queries.iter().map(create_query).collect();
        let (mut found_count, mut scanned_row_count, mut reranked_count) = (0, 0, 0);
        let (mut scanned_bytes, mut refined_row_count) = (0, 0);
        for (query, &max_distance) in queries.iter().zip(&self.max_distances) {
            let result = index.search(query, self.filter);
            scanned_row_count += result.statistics.scanned_row_count;
            scanned_bytes += result.statistics.scanned_bytes;
            refined_row_count += result.statistics.refined_row_count;
            reranked_count += usize::from(result.statistics.exact_row_count > 0);
            let hits = result.hits;
            let exact_hits = index.rank_exactly(&query.vector, LIMIT, list_row_numbers(&hits));
            found_count += exact_hits.partition_point(|hit| hit.value <= max_distance);
        }
        let time_pass = |_| {
            let start = get_thread_seconds();
            for query in &queries {
                std::hint::black_box(index.search(query, self.filter));
            }
            get_thread_seconds() - start
        };
        let seconds = (0..pass_count).map(time_pass).fold(f64::NAN, f64::min);
        let count = queries.len() as f64;
        let segments = [SegmentMetadata::decode(&index.segment).unwrap()];
        let cost = estimate_search_cost(&queries[0], &segments, self.filter.selectivity());
        json!({
            "filter": self.label,
            "nprobes": nprobes,
            "recall": found_count as f64 / (LIMIT as f64 * count),
            "scanned_row_count": scanned_row_count / queries.len() as u64,
            "scanned_bytes": scanned_bytes / queries.len() as u64,
            "refined_row_count": refined_row_count / queries.len() as u64,
            "reranked_fraction": reranked_count as f64 / count,
            "microseconds": (1e6 * seconds / count).round(),
            "estimated_microseconds": cost.as_micros(),
        })
    }
}

/// Measures filters that keep random rows, and the rows around one row, far from most queries.
fn measure_filters(index: &TestIndex, center: &[f32], queries: &[Vec<f32>]) -> Vec<Value> {
    let row_count = index.row_count() as usize;
    let mut is_in_region = vec![false; row_count];
    for Hit { address, .. } in index.search_exactly(center, row_count / 100, &AllRows) {
        is_in_region[get_row_number(address)] = true;
    }
    let filters: [(&str, &dyn Fn(usize) -> bool); 7] = [
        ("50% of rows", &|row| row % 2 == 0),
        ("10% of rows", &|row| row % 10 == 0),
        ("3% of rows", &|row| row % 33 == 0),
        ("1% of rows", &|row| row % 100 == 0),
        ("0.3% of rows", &|row| row % 333 == 0),
        ("0.1% of rows", &|row| row % 1000 == 0),
        ("1% region", &|row| is_in_region[row]),
    ];
    let measure = |(label, predicate)| {
        let filter = IndexedFilter::new(index, predicate);
        Workload::create_filtered(index, label, queries, &filter).measure(index, None, 2)
    };
    filters.map(measure).into()
}

fn main() {
    let arguments = Arguments::parse();
    let (directory, dimension) = (&arguments.directory, arguments.dimension);
    let vectors = read_rows::<f32>(directory.join("vectors.f32"), dimension);
    let queries = read_rows::<f32>(directory.join("queries.f32"), dimension);
    let neighbors = read_rows::<u32>(directory.join("neighbors.u32"), LIMIT);

    let mut options = BuildOptions {
        parallelism: arguments.parallelism,
        partition_count: arguments.partition_count,
        shard_count: arguments.shard_count,
        target_recall: arguments.target_recall,
        ..BuildOptions::new(arguments.metric)
    };
    let (base_vectors, vectors) = vectors.split_at(arguments.base_row_count);
    let base = (!base_vectors.is_empty())
        .then(|| TestIndex::build(create_table(base_vectors, dimension), options));
    options.base = base.as_ref();
    let timed_index = TimedIndex::default();
    let index = TestIndex::build_with(&timed_index, create_table(vectors, dimension), options);

    let find_distance = |(query, rows): (&Vec<f32>, &Vec<u32>)| {
        let rows = rows.iter().map(|&row| row as usize);
        index.rank_exactly(query, LIMIT, rows)[LIMIT - 1].value
    };
    let workload = Workload {
        label: "none",
        queries: &queries,
        filter: &AllRows,
        max_distances: queries.iter().zip(&neighbors).map(find_distance).collect(),
    };
    let all_nprobes = [None].into_iter();
    let mut searches: Vec<_> = all_nprobes
        .chain(arguments.nprobes.iter().copied().map(Some))
        .map(|nprobes| workload.measure(&index, nprobes, arguments.pass_count))
        .collect();
    if arguments.filters {
        searches.extend(measure_filters(&index, &vectors[0], &queries));
    }

    let start = get_thread_seconds();
    index.search_exactly(&queries[0], LIMIT, &AllRows);
    let exact_seconds = get_thread_seconds() - start;

    let stage_seconds = timed_index.seconds.into_inner().unwrap();
    let file_sizes = index.segment.files.iter().map(|file| file.content_length);
    let row_count = vectors.len() as f64;
    let report = json!({
        "build_microseconds_per_row": 1e6 * stage_seconds.values().sum::<f64>() / row_count,
        "stage_seconds": stage_seconds,
        "bytes_per_row": file_sizes.sum::<u64>() as f64 / row_count,
        "calibration": index.calibration(),
        "searches": searches,
        "exact_nanoseconds_per_row": 1e9 * exact_seconds / row_count,
    });
    println!("{report}");
}
