//! An index type that stores only row addresses, and whose tasks take virtual time.
//!
//! A vector index has the stages `train`, `shuffle`, `partition` and `collect`. Each attempt of a
//! shuffle task routes its rows at random, so mixing two attempts loses and duplicates rows. It also
//! writes the derived files that its fragments lack. Any other index has the stages `scan` and `collect`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use stagedex_build::{
    AttemptControl, AttemptId, BuildRequest, INTERMEDIATE_FILE_PREFIX, Lease, ProcessHealth,
    SegmentPlanner, TaskExecutor, WorkerCapacity,
};
use stagedex_core::{
    ColumnType, DerivedFile, Error, FileRef, Fragment, FragmentId, FragmentSlice, IndexKind,
    IndexSpec, Metric, PlanRequest, QueryBytes, Result, RowAddress, Schema, Segment, Stage,
    TaskGraph, TaskOutput, TaskSpec, codec,
};
use stagedex_simulation::{Node, SimulationHandle};
use stagedex_storage::Store;
use stagedex_table::{Manifest, TransactionId};
use tokio::sync::watch;

use crate::fake_match::run_match_task;
use crate::fake_rows::{list_live_rows, run_fragment_task, run_key_lookup_task};

const STAGES: [(&str, u8); 5] = [
    ("train", 3),
    ("shuffle", 2),
    ("partition", 1),
    ("scan", 1),
    ("collect", 0),
];
const DEFAULT_TASK_ROW_COUNT: u64 = 100;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the schema of every simulated table.
pub fn create_schema() -> Schema {
    let columns = [
        ("id", ColumnType::Arrow("Int64".into())),
        ("embedding", ColumnType::new_vector(2)),
    ];
    Schema::new("id").with_columns(columns)
}

/// Returns a request for a vector index for each name that starts with `vector`, and for a
/// scalar index for each other name.
pub fn create_build_request(index_names: &[&str]) -> BuildRequest {
    let create_spec = |name: &&str| IndexSpec {
        name: (*name).into(),
        kind: if name.starts_with("vector") {
            IndexKind::Vector {
                column: "embedding".into(),
                metric: Metric::L2,
                partition_count: None,
                quantizer: None,
                target_recall: None,
            }
        } else {
            IndexKind::Scalar {
                column: "id".into(),
            }
        },
    };
    BuildRequest {
        indexes: index_names
            .iter()
            .map(create_spec)
            .map(Into::into)
            .collect(),
        ..BuildRequest::default()
    }
}

#[derive(Default)]
struct GraphBuilder {
    tasks: Vec<TaskSpec>,
    range_index: u32,
}

impl GraphBuilder {
    /// Adds a task for each of `ranges`, and returns their indexes.
    fn add_stage(
        &mut self,
        name: &str,
        dependencies: &[Range<u32>],
        ranges: &[Range<u64>],
    ) -> Range<u32> {
        let start = self.tasks.len() as u32;
        let stage = STAGES.iter().position(|stage| stage.0 == name);
        for (index, rows) in ranges.iter().enumerate() {
            self.tasks.push(TaskSpec {
                stage: stage.expect("the stage exists") as u16,
                dependencies: dependencies.to_vec(),
                rows: rows.clone(),
                memory_bytes: 1 << 20,
                parameters: codec::encode(&(index, ranges.len())),
                range_index: self.range_index,
            });
        }
        start..self.tasks.len() as u32
    }
}

fn create_empty_ranges(count: usize) -> Vec<Range<u64>> {
    vec![Range::default(); count]
}

pub struct FakePlanner;

impl SegmentPlanner for FakePlanner {
    fn plan_key_lookups(&self, _: &Schema, fragments: &[Arc<Fragment>]) -> Vec<Vec<Arc<Fragment>>> {
        let has_deletions = fragments.iter().any(|it| it.deletions.is_some());
        Vec::from_iter(has_deletions.then(|| fragments.to_vec()))
    }

    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph> {
        if !request.schema.columns.is_empty() {
            request
                .schema
                .find_column(&request.spec.kind.columns()[0])?;
        }
        let is_vector = self.shares_model(request.spec);
        let base_files = request
            .base_segment
            .iter()
            .flat_map(|segment| &segment.files);
        let base_model: Vec<&FileRef> = base_files.filter(|file| is_model(file)).collect();
        let mut graph = GraphBuilder::default();
        let train_ranges = create_empty_ranges(usize::from(is_vector && base_model.is_empty()));
        let train = graph.add_stage("train", &[], &train_ranges);
        let task_row_count = request.task_row_count.unwrap_or(DEFAULT_TASK_ROW_COUNT);
        let mut final_tasks = Vec::new();
        for (range_index, rows) in (0..).zip(request.shard_row_ranges) {
            graph.range_index = range_index;
            let starts = rows.clone().step_by(task_row_count as usize);
            let ranges =
                Vec::from_iter(starts.map(|start| start..rows.end.min(start + task_row_count)));
            final_tasks.push(if is_vector {
                let shuffle = graph.add_stage("shuffle", std::slice::from_ref(&train), &ranges);
                graph.add_stage("partition", &[shuffle], &create_empty_ranges(ranges.len()))
            } else {
                graph.add_stage("scan", &[], &ranges)
            });
        }
        for (range_index, tasks) in (0..).zip(final_tasks) {
            graph.range_index = range_index;
            graph.add_stage("collect", &[train.clone(), tasks], &create_empty_ranges(1));
        }
        let stages = STAGES.map(|(name, priority)| Stage {
            name: name.into(),
            priority,
        });
        Ok(TaskGraph {
            parameters: codec::encode(&base_model),
            stages: stages.into(),
            tasks: graph.tasks,
            segment_count: request.shard_row_ranges.len() as u32,
            model_task: train.clone().next(),
        })
    }

    fn shares_model(&self, spec: &IndexSpec) -> bool {
        matches!(spec.kind, IndexKind::Vector { .. })
    }

    /// Each row takes one resident byte.
    fn estimate_query_bytes(&self, _: &IndexSpec, manifest: &Manifest) -> QueryBytes {
        QueryBytes {
            resident_bytes: manifest.count_live_rows(),
            ..QueryBytes::default()
        }
    }
}

fn is_model(file: &FileRef) -> bool {
    file.path.ends_with("-model")
}

/// Reads every file of `segment`, and returns each row as often as it is stored.
pub async fn read_segment_rows(store: &Store, segment: &Segment) -> Result<Vec<RowAddress>> {
    let mut rows = Vec::new();
    for file in &segment.files {
        rows.extend(codec::decode::<Vec<RowAddress>>(
            &store.read_file(file).await?,
        )?);
    }
    let translate = |row: RowAddress| {
        RowAddress::new(
            segment.fragment_id_map.get_fragment_id(row.fragment_id()),
            row.offset(),
        )
    };
    Ok(rows.into_iter().map(translate).collect())
}

/// What one attempt does.
#[derive(Clone, Debug)]
pub struct TaskBehavior {
    /// The time for which the attempt needs its worker's only thread.
    pub compute_time: Duration,
    /// The time for which it then does nothing and reports no progress.
    pub stall_time: Duration,
    /// The error that it returns in place of writing.
    pub error: Option<Error>,
    /// Whether it writes its output and reports success even after its cancellation.
    pub ignores_cancellation: bool,
    /// Whether it replaces its first row with a copy of its second.
    pub duplicates_row: bool,
    /// The size of the zeros that it returns as its only output.
    pub metadata_bytes: Option<usize>,
}

impl Default for TaskBehavior {
    fn default() -> Self {
        Self {
            compute_time: Duration::from_millis(500),
            stall_time: Duration::ZERO,
            error: None,
            ignores_cancellation: false,
            duplicates_row: false,
            metadata_bytes: None,
        }
    }
}

#[derive(Clone)]
pub struct StartedAttempt {
    pub worker: Node,
    /// What the worker reports to the leader.
    pub worker_health: watch::Sender<ProcessHealth>,
    pub build_id: TransactionId,
    pub id: AttemptId,
    pub stage: String,
    /// The simulation's time.
    pub started_at: Duration,
}

type Callback = Box<dyn FnMut(&StartedAttempt, &mut TaskBehavior) + Send>;

/// Records the attempts of all workers, and lets a test decide what each does.
#[derive(Default)]
pub struct TaskScript {
    attempts: Mutex<Vec<StartedAttempt>>,
    callbacks: Mutex<Vec<Callback>>,
}

impl TaskScript {
    /// Calls `callback` as each later attempt starts. It may also pause or kill the worker.
    pub fn add_callback(
        &self,
        callback: impl FnMut(&StartedAttempt, &mut TaskBehavior) + Send + 'static,
    ) {
        self.callbacks.lock().push(Box::new(callback));
    }

    /// Calls `callback` for the next attempt of `stage` only.
    pub fn intercept_next(
        &self,
        stage: &'static str,
        callback: impl FnOnce(&StartedAttempt, &mut TaskBehavior) + Send + 'static,
    ) {
        let mut callback = Some(callback);
        self.add_callback(move |attempt, behavior| {
            if let Some(callback) = callback.take_if(|_| attempt.stage == stage) {
                callback(attempt, behavior);
            }
        });
    }

    /// Returns the attempts so far, in order of their start.
    pub fn list_attempts(&self) -> Vec<StartedAttempt> {
        self.attempts.lock().clone()
    }

    fn start_attempt(&self, attempt: StartedAttempt) -> TaskBehavior {
        let mut behavior = TaskBehavior::default();
        for callback in self.callbacks.lock().iter_mut() {
            callback(&attempt, &mut behavior);
        }
        self.attempts.lock().push(attempt);
        behavior
    }
}

/// The executor of a worker with one thread, which its attempts share evenly.
pub(crate) struct FakeExecutor {
    pub simulation: SimulationHandle,
    pub node: Node,
    pub store: Store,
    pub script: Arc<TaskScript>,
    pub health: watch::Sender<ProcessHealth>,
    pub thread: tokio::sync::Mutex<()>,
}

#[async_trait]
impl TaskExecutor for FakeExecutor {
    fn get_capacity(&self) -> WorkerCapacity {
        WorkerCapacity {
            thread_count: 1,
            memory_bytes: 1 << 30,
        }
    }

    async fn run_attempt(&self, lease: Lease, control: Arc<AttemptControl>) -> Result<TaskOutput> {
        let behavior = self.script.start_attempt(StartedAttempt {
            worker: self.node.clone(),
            worker_health: self.health.clone(),
            build_id: lease.scope.transaction,
            id: lease.attempt,
            stage: lease.stage.clone(),
            started_at: self.simulation.now(),
        });
        let task = self.run_task(&lease, &behavior, &control);
        if behavior.ignores_cancellation {
            task.await
        } else {
            control.run_cancellable(task).await
        }
    }
}

impl FakeExecutor {
    async fn spend_time(&self, behavior: &TaskBehavior, control: &AttemptControl) {
        let environment = self.store.environment();
        let mut remaining_time = behavior.compute_time;
        while !remaining_time.is_zero() {
            let _thread = self.thread.lock().await;
            let step = remaining_time.min(PROGRESS_INTERVAL);
            environment.sleep(step).await;
            remaining_time -= step;
            control.record_progress();
        }
        environment.sleep(behavior.stall_time).await;
    }

    async fn run_task(
        &self,
        lease: &Lease,
        behavior: &TaskBehavior,
        control: &AttemptControl,
    ) -> Result<TaskOutput> {
        self.spend_time(behavior, control).await;
        behavior.error.clone().map_or(Ok(()), Err)?;
        if let Some(size_bytes) = behavior.metadata_bytes {
            return Ok(TaskOutput {
                metadata: vec![0; size_bytes].into(),
                ..TaskOutput::default()
            });
        }
        if lease.is_file_check() {
            return stagedex_build::run_file_check(&self.store, lease, control).await;
        }
        if lease.is_key_lookup() {
            return run_key_lookup_task(&self.store, lease).await;
        }
        if lease.stage == stagedex_build::ROW_MATCH_STAGE {
            return run_match_task(&self.store, lease).await;
        }
        if lease.is_import() || lease.is_compaction() {
            return run_fragment_task(&self.store, lease).await;
        }
        let assignment = &lease.assignment;
        let (task_index, task_count): (usize, usize) = codec::decode(&assignment.task.parameters)?;
        let mut inputs: Vec<FileRef> = codec::decode(&assignment.graph_parameters)?;
        let outputs = assignment.inputs.iter().flatten();
        inputs.extend(outputs.flat_map(|output| output.files.clone()));
        if lease.stage == "collect" {
            return Ok(TaskOutput {
                files: inputs,
                ..TaskOutput::default()
            });
        }
        let mut rows = Vec::new();
        for file in &inputs {
            let content = self.store.read_file(file).await?;
            control.record_progress();
            if !is_model(file) {
                let mut partitions: Vec<Vec<RowAddress>> = codec::decode(&content)?;
                rows.append(&mut partitions[task_index]);
            }
        }
        for slice in &assignment.slices {
            rows.extend(list_live_rows(&self.store, slice).await?);
            control.record_progress();
        }
        if behavior.duplicates_row {
            rows[0] = rows[1];
        }
        let (name, content) = match lease.stage.as_str() {
            "train" => ("model", codec::encode(&rows)),
            "shuffle" => (
                "shuffle",
                self.route_rows(std::mem::take(&mut rows), task_count),
            ),
            _ => ("part", codec::encode(&rows)),
        };
        let prefix = if name == "shuffle" {
            INTERMEDIATE_FILE_PREFIX
        } else {
            ""
        };
        let path = lease.get_file_path(&format!("{prefix}{name}"));
        Ok(TaskOutput {
            files: vec![self.store.write_file(&path, vec![content]).await?],
            metadata: Bytes::new(),
            rows: rows.into_iter().collect(),
            derived_files: self.write_derived_files(lease).await?,
        })
    }

    async fn write_derived_files(&self, lease: &Lease) -> Result<Vec<(FragmentId, DerivedFile)>> {
        let slices = lease.assignment.slices.iter();
        let slices = slices.filter(|slice| {
            lease.stage == "shuffle"
                && slice
                    .fragment
                    .derived_files
                    .iter()
                    .all(|file| file.encoding != "codes")
        });
        let writes = slices.map(|FragmentSlice { fragment, offsets }| async move {
            let path = lease.get_file_path(&format!("{}-codes", fragment.id));
            let content = vec![codec::encode(&(&fragment.file.path, offsets))];
            let derived = DerivedFile {
                column_id: lease.assignment.schema.columns[1].id,
                encoding: "codes".into(),
                offsets: offsets.clone(),
                file: self.store.write_file(&path, content).await?,
            };
            Ok((fragment.id, derived))
        });
        try_join_all(Vec::from_iter(writes)).await
    }

    fn route_rows(&self, rows: Vec<RowAddress>, partition_count: usize) -> Bytes {
        let mut partitions = vec![Vec::new(); partition_count];
        for row in rows {
            partitions[self.simulation.draw_range(0..partition_count)].push(row);
        }
        codec::encode(&partitions)
    }
}
