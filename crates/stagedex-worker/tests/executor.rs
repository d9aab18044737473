//! The executor's threads, permits, memory admission and caches, with a scripted index type.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Barrier};
use std::time::Duration;

use bytes::Bytes;
use stagedex_build::{AttemptControl, AttemptId, BuildScope, Lease, TaskExecutor, TaskId};
use stagedex_core::timing::get_thread_cpu_time;
use stagedex_core::{
    ErrorKind, FileSource, IndexKind, IndexSpec, PlanRequest, Result, RowAddress, Schema, Segment,
    TaskAssignment, TaskGraph, TaskOutput, TaskSpec,
};
use stagedex_index::{IndexType, TaskContext};
use stagedex_storage::Store;
use stagedex_worker::{Executor, ExecutorOptions};
use tokio::task::JoinHandle;

const MEMORY_LIMIT_BYTES: u64 = 512 << 20;
const PREFETCH_DURATION: Duration = Duration::from_millis(20);
const COMPUTE_DURATION: Duration = Duration::from_millis(5);

/// Counts the tasks that are inside a section at once.
struct Gauge {
    current: AtomicU32,
    peak: AtomicU32,
}

impl Gauge {
    const fn new() -> Self {
        Self {
            current: AtomicU32::new(0),
            peak: AtomicU32::new(0),
        }
    }

    fn measure<T>(&self, section: impl FnOnce() -> T) -> T {
        let count = self.current.fetch_add(1, Ordering::SeqCst) + 1;
        self.peak.fetch_max(count, Ordering::SeqCst);
        std::thread::sleep(Duration::from_millis(2));
        let output = section();
        self.current.fetch_sub(1, Ordering::SeqCst);
        output
    }
}

static COMPUTING_TASKS: Gauge = Gauge::new();
static ADMITTED_TASKS: Gauge = Gauge::new();
static GROWN_TASKS: Gauge = Gauge::new();
static GROWING_RUN_COUNT: AtomicU32 = AtomicU32::new(0);
static BOTH_GROWING: Barrier = Barrier::new(2);
static BOTH_PREFETCHING: Barrier = Barrier::new(2);
static BOTH_WRITTEN: Barrier = Barrier::new(2);

/// Runs the script that the task's parameters name.
struct ScriptedIndex;

impl IndexType for ScriptedIndex {
    fn plan_segment(&self, _: &PlanRequest<'_>) -> Result<TaskGraph> {
        unreachable!("the tests create their own tasks")
    }

    fn run_task(&self, task: &TaskAssignment, context: &dyn TaskContext) -> Result<TaskOutput> {
        let write_file = |name| context.write_file(name, vec![Bytes::from_static(b"content")]);
        let mut output = TaskOutput::default();
        match &task.task.parameters[..] {
            b"panic" => panic!("the kernel is wrong"),
            b"loop" => loop {
                context.report_progress()?;
                std::thread::sleep(Duration::from_millis(1));
            },
            b"compute" => {
                let file = write_file("part")?;
                for _ in 0..5 {
                    context.files().read_file(&file)?;
                    COMPUTING_TASKS.measure(|| ());
                }
            }
            b"allocate" => drop(ADMITTED_TASKS.measure(|| write_file("part"))?),
            b"overlap" => {
                write_file("part")?;
                BOTH_WRITTEN.wait();
            }
            b"prefetch" => {
                let wait = &mut || _ = BOTH_PREFETCHING.wait();
                context.files().wait_for_prefetch(wait)?;
            }
            b"wait" => {
                let wait = &mut || std::thread::sleep(PREFETCH_DURATION);
                context.files().wait_for_prefetch(wait)?;
                let end_time = get_thread_cpu_time() + COMPUTE_DURATION;
                while get_thread_cpu_time() < end_time {}
            }
            b"lose" => {
                for name in ["invalid//path", "first", "second", "third"] {
                    _ = write_file(name);
                }
            }
            b"grow" => {
                output.files.push(write_file("part")?);
                context.files().read_file(&output.files[0])?;
                if GROWING_RUN_COUNT.fetch_add(1, Ordering::SeqCst) < 2 {
                    BOTH_GROWING.wait();
                }
                context.require_memory(MEMORY_LIMIT_BYTES)?;
                GROWN_TASKS.measure(|| ());
            }
            b"reread" => output.metadata = context.files().read_file(&write_file("model")?)?,
            b"gather" => {
                let files = task.inputs[0].iter().map(|input| &input.files[0]);
                let requests = Vec::from_iter(files.map(|file| (file, 0..file.content_length)));
                context.files().read_ranges(&requests)?;
                context.files().read_unverified_ranges(&requests)?;
            }
            b"write" => output.files.push(write_file("part")?),
            b"train" => output.files.push(write_file("model")?),
            _ => output.metadata = context.files().read_file(&task.inputs[0][0].files[0])?,
        }
        Ok(output)
    }

    fn visit_file_rows(
        &self,
        _: &Segment,
        _: usize,
        _: &dyn FileSource,
        _: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()> {
        unreachable!("the tests build no segment")
    }
}

fn create_executor(store: &Store, thread_count: u32) -> Arc<Executor> {
    let options = ExecutorOptions {
        thread_count,
        memory_limit_bytes: MEMORY_LIMIT_BYTES,
    };
    let executor = Executor::new(store.clone(), options).unwrap();
    Arc::new(executor.with_index_types(|_| &ScriptedIndex))
}

fn create_lease(lease: u64, script: &'static str) -> Lease {
    Lease {
        scope: Arc::new(BuildScope {
            table: "table".into(),
            transaction: "1-1".parse().unwrap(),
        }),
        attempt: AttemptId {
            task: TaskId { job: 0, task: 0 },
            generation: 0,
            epoch: 1,
            lease,
        },
        stage: script.into(),
        priority: 0,
        heartbeat_interval: Duration::ZERO,
        assignment: TaskAssignment {
            spec: Arc::new(IndexSpec {
                name: "index".into(),
                kind: IndexKind::Scalar {
                    column: "id".into(),
                },
            }),
            schema: Arc::new(Schema::new("id")),
            graph_parameters: Bytes::new(),
            task: TaskSpec {
                stage: 0,
                dependencies: Vec::new(),
                rows: 0..0,
                memory_bytes: 0,
                parameters: script.into(),
                range_index: 0,
            },
            slices: Vec::new(),
            inputs: Vec::new(),
        },
    }
}

fn start_attempt(
    executor: &Arc<Executor>,
    lease: Lease,
) -> (Arc<AttemptControl>, JoinHandle<Result<TaskOutput>>) {
    let (executor, control) = (executor.clone(), Arc::new(AttemptControl::default()));
    let attempt_control = control.clone();
    (
        control,
        tokio::spawn(async move { executor.run_attempt(lease, attempt_control).await }),
    )
}

async fn run_attempts(
    executor: &Arc<Executor>,
    leases: impl IntoIterator<Item = Lease>,
) -> Result<Vec<TaskOutput>> {
    let attempts: Vec<_> = leases
        .into_iter()
        .map(|lease| start_attempt(executor, lease).1)
        .collect();
    let mut outputs = Vec::new();
    for attempt in attempts {
        outputs.push(attempt.await.unwrap()?);
    }
    Ok(outputs)
}

#[tokio::test]
async fn at_most_thread_count_tasks_compute() {
    let executor = create_executor(&Store::new_in_memory(), 2);
    run_attempts(
        &executor,
        (0..6).map(|lease| create_lease(lease, "compute")),
    )
    .await
    .unwrap();
    assert!((1..=2).contains(&COMPUTING_TASKS.peak.load(Ordering::SeqCst)));
}

#[tokio::test]
async fn wait_for_a_prefetch_releases_the_only_thread_to_another_task() {
    let executor = create_executor(&Store::new_in_memory(), 1);
    let leases = (0..2).map(|lease| create_lease(lease, "prefetch"));
    assert_eq!(run_attempts(&executor, leases).await.unwrap().len(), 2);
}

#[tokio::test]
async fn attempt_reports_its_cpu_time_and_its_wait_for_a_read() {
    let executor = create_executor(&Store::new_in_memory(), 1);
    let (control, attempt) = start_attempt(&executor, create_lease(0, "wait"));
    attempt.await.unwrap().unwrap();
    let times = control.get_times();
    let (cpu_time, read_time) = (times.cpu_us, times.read_wait_us);
    assert!(
        Duration::from_micros(cpu_time) >= COMPUTE_DURATION,
        "{times:?}"
    );
    assert!(
        Duration::from_micros(read_time) >= PREFETCH_DURATION,
        "{times:?}"
    );
}

#[tokio::test]
async fn failed_upload_fails_an_attempt_whose_task_ignored_it() {
    let executor = create_executor(&Store::new_in_memory(), 1);
    let error = run_attempts(&executor, [create_lease(0, "lose")])
        .await
        .unwrap_err();
    assert!(error.message.contains("invalid//path"), "{error}");
}

#[tokio::test]
async fn write_releases_the_only_thread_to_another_task() {
    let store = Store::new_in_memory();
    let leases = (0..2).map(|lease| create_lease(lease, "overlap"));
    run_attempts(&create_executor(&store, 1), leases)
        .await
        .unwrap();
    assert_eq!(store.list("tables").await.unwrap().len(), 2);
}

#[tokio::test]
async fn large_tasks_run_one_at_a_time() {
    let leases = (0..6).map(|index| {
        let mut lease = create_lease(index, "allocate");
        lease.assignment.task.memory_bytes = MEMORY_LIMIT_BYTES / 2 * (index + 1);
        lease
    });
    run_attempts(&create_executor(&Store::new_in_memory(), 8), leases)
        .await
        .unwrap();
    assert_eq!(ADMITTED_TASKS.peak.load(Ordering::SeqCst), 1);
}

#[tokio::test]
async fn task_that_outgrows_its_memory_restarts_alone_with_new_paths() {
    let store = Store::new_in_memory();
    let leases = (0..2).map(|lease| create_lease(lease, "grow"));
    run_attempts(&create_executor(&store, 2), leases)
        .await
        .unwrap();
    assert_eq!(GROWN_TASKS.peak.load(Ordering::SeqCst), 1);
    let run_count = GROWING_RUN_COUNT.load(Ordering::SeqCst) as usize;
    assert!(run_count > 2, "no task restarted");
    assert_eq!(store.list("tables").await.unwrap().len(), run_count);
}

#[tokio::test]
async fn panic_fails_only_its_attempt() {
    let executor = create_executor(&Store::new_in_memory(), 1);
    let error = run_attempts(&executor, [create_lease(0, "panic")])
        .await
        .unwrap_err();
    assert!(error.message.contains("the kernel is wrong"), "{error}");
    run_attempts(&executor, [create_lease(1, "train")])
        .await
        .unwrap();
}

#[tokio::test]
async fn higher_priority_preempts_a_task_and_cancellation_ends_it() {
    let executor = create_executor(&Store::new_in_memory(), 1);
    let (control, endless_attempt) = start_attempt(&executor, create_lease(0, "loop"));
    tokio::time::sleep(Duration::from_millis(20)).await;
    let lease = Lease {
        priority: 1,
        ..create_lease(1, "train")
    };
    run_attempts(&executor, [lease]).await.unwrap();
    control.cancel();
    assert_eq!(
        endless_attempt.await.unwrap().unwrap_err().kind,
        ErrorKind::Cancelled
    );
}

#[tokio::test]
async fn model_is_read_from_the_store_once() {
    let store = Store::new_in_memory();
    let executor = create_executor(&store, 1);
    let model = run_attempts(&executor, [create_lease(0, "train")])
        .await
        .unwrap()
        .remove(0);
    let mut lease = create_lease(1, "read");
    lease.assignment.inputs = vec![vec![Arc::new(model.clone())]];
    run_attempts(&executor, [lease.clone()]).await.unwrap();
    store.delete(&[&model.files[0].path]).await.unwrap();
    assert_eq!(
        run_attempts(&executor, [lease.clone()]).await.unwrap()[0].metadata,
        "content"
    );
    let error = run_attempts(&create_executor(&store, 1), [lease])
        .await
        .unwrap_err();
    assert!(matches!(error.kind, ErrorKind::DamagedFile { .. }));
}

#[tokio::test]
async fn task_reads_its_own_model_while_that_is_uploaded() {
    let executor = create_executor(&Store::new_in_memory(), 1);
    let outputs = run_attempts(&executor, [create_lease(0, "reread")]).await;
    assert_eq!(outputs.unwrap()[0].metadata, "content");
}

#[tokio::test]
async fn each_response_of_a_batch_of_reads_is_progress() {
    const FILE_COUNT: u64 = 50;
    let executor = create_executor(&Store::new_in_memory(), 1);
    let leases = (0..FILE_COUNT).map(|lease| create_lease(lease, "write"));
    let inputs = run_attempts(&executor, leases).await.unwrap();
    let mut lease = create_lease(FILE_COUNT, "gather");
    lease.assignment.inputs = vec![inputs.into_iter().map(Arc::new).collect()];
    let (control, attempt) = start_attempt(&executor, lease);
    attempt.await.unwrap().unwrap();
    assert!(control.get_progress().counter >= 2 * FILE_COUNT);
}

#[tokio::test]
async fn invalid_options_name_their_flag() {
    for (thread_count, memory_limit_bytes, flag) in
        [(0, 1 << 30, "--threads"), (1, 1 << 20, "--memory-limit")]
    {
        let options = ExecutorOptions {
            thread_count,
            memory_limit_bytes,
        };
        let error = Executor::new(Store::new_in_memory(), options)
            .err()
            .unwrap();
        assert!(error.message.contains(flag), "{error}");
    }
}
