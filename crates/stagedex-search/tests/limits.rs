//! The memory and the cancellation of expensive tasks. The allocator counts the whole process, so
//! each test holds `ALLOCATOR_LOCK`.
//!
//! With `--nocapture` it prints each task's estimated and measured CPU time, and the longest time
//! between two checks for cancellation. Those are not asserted.

mod common;
#[allow(dead_code)]
#[path = "search/fixture.rs"]
mod fixture;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow_array::{ArrayRef, FixedSizeListArray, Float32Array, RecordBatch, StringViewArray};
use arrow_schema::{DataType, Field};
use common::*;
use fixture::*;
use parking_lot::Mutex;
use peak_alloc::PeakAlloc;
use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::memory::{CountingAllocator, MemoryPool};
use stagedex_core::{Cancellation, ColumnType, Error, ErrorKind, Metric, Schema};
use stagedex_search::{OutputFormat, QueryOutput};

#[global_allocator]
static ALLOCATOR: CountingAllocator<PeakAlloc> = CountingAllocator(PeakAlloc);
static ALLOCATOR_LOCK: Mutex<()> = Mutex::new(());

/// What a task may allocate between two checks. A node keeps far more than this outside its pool.
const SLACK_BYTES: u64 = 1 << 20;

#[derive(Default)]
struct CheckLog {
    count: AtomicU64,
    last_microseconds: AtomicU64,
    max_gap_microseconds: AtomicU64,
}

impl CheckLog {
    fn record_check(&self) {
        let now = get_thread_cpu_time().as_micros() as u64;
        if let last @ 1.. = self.last_microseconds.swap(now, Relaxed) {
            self.max_gap_microseconds.fetch_max(now - last, Relaxed);
        }
        self.count.fetch_add(1, Relaxed);
    }
}

/// Returns the name of each request, the MiB that it may use, and the request.
fn list_requests() -> Vec<(&'static str, u64, Value)> {
    let join_terms = |count, separator, format_term: fn(u32) -> String| {
        (1..=count)
            .map(format_term)
            .collect::<Vec<_>>()
            .join(separator)
    };
    let keys = join_terms(1300, " OR ", |index| format!("id = {}", index * 75));
    let pairs = join_terms(500, " OR ", |index| {
        format!(
            "category < {} AND brand = 'Brand{}'",
            index % 100,
            index % 31
        )
    });
    let patterns = join_terms(300, " OR ", |index| {
        format!("title ILIKE '%W{index} w2_ x%'")
    });
    let paragraph = join_terms(299, " ", |index| format!("w{index}"));
    let vector = [0.5; DIMENSION];
    vec![
        (
            "vector",
            1,
            json!({"vector": vector, "filter": "category = 3", "columns": ["title"]}),
        ),
        ("1,300 keys", 2, json!({"vector": vector, "filter": keys})),
        (
            "500 conjunctions",
            18,
            json!({"text": "w1", "filter": pairs, "limit": 1000}),
        ),
        (
            "300 patterns",
            9,
            json!({"vector": vector, "filter": patterns}),
        ),
        ("paragraph", 5, json!({"text": paragraph})),
        ("frequent phrase", 3, json!({"phrase": "w1 w1"})),
        (
            "many vectors",
            18,
            json!({"vector": vector, "limit": 20_000}),
        ),
        (
            "many texts",
            18,
            json!({"text": "w1 w2", "limit": 20_000, "columns": ["title"]}),
        ),
        (
            "many keys",
            3,
            json!({"filter": "price < 50", "limit": 20_000}),
        ),
    ]
}

/// Returns the number of the task's checks for cancellation.
fn count_checks(node: &mut TestNode, name: &str, request: &Value) -> u64 {
    let log = Arc::new(CheckLog::default());
    let shared_log = log.clone();
    node.cancellation = Cancellation::new(move || {
        shared_log.record_check();
        Ok(())
    });
    let output = node.run_steps(request, OutputFormat::Json, &mut |cost, run_task| {
        let start_time = get_thread_cpu_time();
        log.record_check();
        let result = run_task();
        log.record_check();
        println!(
            "{name}, may_read_store = {}: {:.1?} of {:.1?}, {:?} us without a check",
            node.may_read_store,
            get_thread_cpu_time() - start_time,
            cost.cpu_time,
            log.max_gap_microseconds,
        );
        result
    });
    output.unwrap();
    log.count.load(Relaxed) - 2
}

/// Doubles the free memory until the query succeeds. Each run must stay within it, and the first
/// result must be whole. Returns the peak of that run.
fn measure_limited_peak(node: &TestNode, name: &str, request: &Value) -> u64 {
    let expected_rows = json!(node.run_query(request).rows);
    let mut free_bytes = 1 << 19;
    loop {
        let mut peak_bytes = 0;
        let output = node.run_steps(request, OutputFormat::Json, &mut |_, run_task| {
            PeakAlloc.reset_peak_usage();
            let start_bytes = PeakAlloc.current_usage() as u64;
            let account = MemoryPool::new(start_bytes + free_bytes).create_account();
            let result = account.charge_call(run_task);
            peak_bytes = peak_bytes.max(PeakAlloc.peak_usage() as u64 - start_bytes);
            result
        });
        println!("{name}: {peak_bytes} of {free_bytes} bytes");
        assert!(peak_bytes <= free_bytes + SLACK_BYTES, "{name}");
        match output {
            Ok(QueryOutput::Json(response)) => {
                assert_eq!(json!(response.rows), expected_rows, "{name}");
                return peak_bytes;
            }
            output => assert!(output.unwrap_err().message.contains("--memory-limit")),
        }
        free_bytes *= 2;
    }
}

/// A task that is cancelled at any check must fail, and never return a partial result.
fn check_cancellation(node: &mut TestNode, name: &str, request: &Value, check_count: u64) {
    for allowed_count in [0, 1, 5, 25, check_count / 8]
        .into_iter()
        .filter(|&it| it < check_count)
    {
        let count = AtomicU64::new(0);
        node.cancellation = Cancellation::new(move || {
            let is_allowed = count.fetch_add(1, Relaxed) < allowed_count;
            is_allowed
                .then_some(())
                .ok_or_else(|| Error::new(ErrorKind::Cancelled, "cancelled"))
        });
        let kind = node.try_query(request).err().map(|error| error.kind);
        assert_eq!(
            kind,
            Some(ErrorKind::Cancelled),
            "{name} after {allowed_count} checks"
        );
    }
}

/// Returns a loaded node and a request near a dense append. The codes do not tell its rows apart, so
/// all of them may be hits.
fn create_dense_append(dense_row_count: usize, key_bytes: usize) -> (TestNode, Value) {
    const DISTANCE: f32 = 100.0;
    let mut table = TestTable::new(Schema::new("id").with_columns([
        ("id", ColumnType::Arrow("Utf8View".into())),
        ("embedding", ColumnType::new_vector(16)),
    ]));
    table.task_row_count = None;
    let random = &mut StdRng::seed_from_u64(1);
    let direction = [(); 16].map(|()| random.random_range(-1.0..1.0f32));
    let mut append_rows = |table: &mut TestTable, ids: std::ops::Range<usize>, distance: f32| {
        let draw_value = |index: usize| distance * direction[index % 16] + random.random::<f32>();
        let values = (0..16 * ids.len()).map(draw_value);
        let keys = ids.map(|id| format!("{id:0key_bytes$}"));
        let columns: Vec<ArrayRef> = vec![
            Arc::new(StringViewArray::from_iter_values(keys)),
            Arc::new(FixedSizeListArray::new(
                Arc::new(Field::new_list_field(DataType::Float32, false)),
                16,
                Arc::new(Float32Array::from_iter_values(values)),
                None,
            )),
        ];
        let schema = stagedex_rows::create_arrow_schema(&table.manifest.schema).unwrap();
        table.append_batch(&RecordBatch::try_new(schema, columns).unwrap());
    };
    append_rows(&mut table, 0..60_000, 0.0);
    table.build_indexes(&[create_vector_spec("vectors", "embedding", Metric::L2)], 1);
    append_rows(&mut table, 60_000..60_000 + dense_row_count, DISTANCE);
    table.index_last_fragment(0);
    let mut node = TestNode::create_warm(&table);
    node.may_read_store = true;
    let request = json!({"vector": direction.map(|value| DISTANCE * value + 0.5)});
    (node, request)
}

fn check_dense_append_memory() {
    const KEY_BYTES: usize = 1000;
    const DENSE_ROW_COUNT: usize = 50_000;
    let (node, request) = create_dense_append(DENSE_ROW_COUNT, KEY_BYTES);
    PeakAlloc.reset_peak_usage();
    let start_bytes = PeakAlloc.current_usage();
    node.run_query(&request);
    let used_bytes = PeakAlloc.peak_usage() - start_bytes;
    println!("dense append: {used_bytes} bytes");
    assert!(used_bytes < DENSE_ROW_COUNT * KEY_BYTES / 2);
}

#[test]
fn query_near_a_large_dense_append_stays_within_its_memory() {
    let _guard = ALLOCATOR_LOCK.lock();
    // An append of over four times the 60,000 indexed rows would get a model of its own.
    let (node, request) = create_dense_append(70_000, 6);
    let distant_request = json!({"vector": vec![0.5; 16]});
    for (name, request) in [("far", distant_request), ("near", request)] {
        assert!(measure_limited_peak(&node, name, &request) <= 4 << 20);
    }
}

#[test]
fn expensive_tasks_stay_within_their_memory_and_stop_when_cancelled() {
    let _guard = ALLOCATOR_LOCK.lock();
    check_dense_append_memory();
    let mut fixture = Fixture::new();
    fixture.append_rows(&generate_rows(0..100_000), 50_000);
    fixture.table.task_row_count = None;
    fixture
        .table
        .build_indexes(&create_all_specs(Metric::L2), 1);
    fixture.delete_rows(|row| row.id % 50 == 1);
    for mut node in [
        TestNode::create_warm(&fixture.table),
        TestNode::create_cold(&fixture.table, 0),
    ] {
        for (name, max_mib, request) in list_requests() {
            let check_count = count_checks(&mut node, name, &request);
            assert!(
                measure_limited_peak(&node, name, &request) <= max_mib << 20,
                "{name}"
            );
            check_cancellation(&mut node, name, &request, check_count);
        }
    }
}
