//! The scheduler: a state machine that leases the tasks of builds to workers.
//!
//! It has no clock and does no I/O. The caller passes the time with each event, carries out the
//! [`Effect`]s, writes the entries from [`Scheduler::take_log_entries`] to the build's log, and
//! returns them through [`Scheduler::apply_log_entries`] once they are durable. Only then do
//! they release dependent tasks.

mod builds;
mod completion;
mod crashes;
mod damage;
mod dispatch;
mod fleet;
mod isolation;
mod liveness;
mod merge_share;
mod ready_queue;
mod views;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stagedex_core::Error;

use self::crashes::{DisconnectCounts, LossHistory, PendingLoss};
use self::fleet::Fleet;
use self::isolation::Isolation;
use self::merge_share::SlotCounts;
use self::ready_queue::{ReadyQueue, Source};
use crate::{
    AttemptCounters, AttemptId, AttemptProgress, AttemptRecord, AttemptTimes, AttemptTotals,
    BuildProgress, BuildScope, ImportPlanner, LeaderMessage, LeaseId, LogEntry, LoggedBuild,
    TaskId,
};

pub use self::builds::NewBuild;
pub use self::views::FleetSummary;

/// The tasks of a deferred build have the lowest priority, and merges the next or the highest: see
/// [`merge_share`]. Stage priorities are clamped to the ten values between those two.
const PRIORITY_COUNT: usize = 13;
const DEFERRED_PRIORITY: usize = 0;
const EXCESS_MERGE_PRIORITY: usize = 1;
const URGENT_PRIORITY: usize = PRIORITY_COUNT - 1;

/// Identifies a worker's connection.
pub type WorkerId = u64;

/// Identifies a build within a scheduler. Among tasks of one priority, lower keys run first.
pub type BuildKey = u64;

/// Returns the index of the store's endpoint that holds a path.
pub type SelectEndpoint = Box<dyn Fn(&str) -> usize + Send + Sync>;

/// An action that the scheduler's caller must carry out.
#[derive(Debug, PartialEq, Eq)]
pub enum Effect {
    Send(WorkerId, LeaderMessage),
    Disconnect(WorkerId),
    /// The build has new log entries, applied some, or failed.
    WakeBuild(BuildKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct TaskKey {
    build: BuildKey,
    task: TaskId,
}

struct Build {
    scope: Arc<BuildScope>,
    logged: LoggedBuild,
    is_auto_index: bool,
    replaced_index_names: Vec<String>,
    /// Whether the commit of an earlier open build would end this one in a conflict.
    is_deferred: bool,
    /// See [`Scheduler::start_publishing`].
    is_publishing: bool,
    /// Whether the build waits for a client, and so neither makes progress nor delays another.
    is_staged: bool,
    added_at: Duration,
    /// The time since submission at `added_at`.
    initial_age: Duration,
    /// When the build was added or last applied a log entry.
    progressed_at: Duration,
    unlogged_entries: Vec<LogEntry>,
    failure: Option<Error>,
    /// The latest error since `progressed_at` for which a task is repeated without limit.
    retried_error: Option<Error>,
    counters: AttemptCounters,
    /// The tasks that had a lease in their current generation and have no logged acceptance.
    started_tasks: BTreeMap<TaskId, StartedTask>,
    /// For each task whose output was damaged: how often, and the latest such attempt.
    invalidations: BTreeMap<TaskId, (u32, AttemptId)>,
    timeline: VecDeque<AttemptRecord>,
    omitted_attempt_count: u64,
}

impl Build {
    /// Whether only one of this build and `other` can commit.
    fn conflicts_with(&self, other: &Self) -> bool {
        let mut names = self.replaced_index_names.iter();
        self.scope.table == other.scope.table
            && self.scope.transaction != other.scope.transaction
            && names.any(|name| other.replaced_index_names.contains(name))
    }

    /// Returns the microseconds from submission until `time`.
    fn get_age_us(&self, time: Duration) -> u64 {
        (self.initial_age + time.saturating_sub(self.added_at)).as_micros() as u64
    }
}

#[derive(Default)]
struct StartedTask {
    generation: u32,
    /// The leases that are not revoked.
    leases: Vec<LeaseId>,
    /// Whether an attempt was chosen and its acceptance is on its way to the log.
    has_winner: bool,
    /// The worker of each failed attempt.
    failed_workers: Vec<WorkerId>,
    /// Whether the task was too large for a worker that stood in for a larger, unhealthy one.
    needs_largest_worker: bool,
    losses: LossHistory,
}

struct Attempt {
    build: BuildKey,
    id: AttemptId,
    worker: WorkerId,
    stage: String,
    priority: usize,
    /// Lower than `priority` for a merge that is not urgent.
    slot_priority: usize,
    source: Source,
    memory_bytes: u64,
    started_at: Duration,
    progress: AttemptProgress,
    progressed_at: Duration,
    /// Set when the worker finishes the attempt.
    times: Option<AttemptTimes>,
    /// Whether the lease ended, although the worker has not yet finished the attempt.
    is_revoked: bool,
    /// Whether this is the backup of an attempt that was reading or uploading.
    is_transfer_backup: bool,
    /// [`Scheduler::disconnect_counts`] at `started_at`.
    initial_counts: DisconnectCounts,
    /// [`Scheduler::has_idle_alternative`] at `started_at`.
    has_idle_alternative: bool,
}

impl Attempt {
    fn get_task_key(&self) -> TaskKey {
        TaskKey {
            build: self.build,
            task: self.id.task,
        }
    }
}

pub struct Scheduler {
    epoch: u64,
    lease_timeout: Duration,
    /// The time of the current event.
    now: Duration,
    last_tick_at: Duration,
    fleet: Fleet,
    builds: BTreeMap<BuildKey, Build>,
    /// The progress of recently removed builds, which still counts late completions.
    removed_builds: BTreeMap<BuildKey, BuildProgress>,
    attempts: BTreeMap<LeaseId, Attempt>,
    /// Tasks that may need a lease, by priority. Stale entries are dropped when they come first.
    ready_tasks: [ReadyQueue; PRIORITY_COUNT],
    /// Tasks to make ready again, by time.
    delayed_tasks: BTreeSet<(Duration, TaskKey)>,
    slot_counts: SlotCounts,
    /// The transfer backups that other attempts have beaten since one was last accepted.
    beaten_backup_count: u32,
    /// In the order of their times.
    pending_losses: VecDeque<PendingLoss>,
    disconnect_counts: DisconnectCounts,
    /// The builds that start no task but one.
    isolations: BTreeMap<BuildKey, Isolation>,
    /// Names the input of an import's task.
    import_planner: Option<Arc<dyn ImportPlanner>>,
    select_endpoint: Option<SelectEndpoint>,
    next_worker_id: WorkerId,
    next_build_key: BuildKey,
    next_lease_id: LeaseId,
    attempt_totals: AttemptTotals,
    effects: Vec<Effect>,
}

impl Scheduler {
    pub fn new(epoch: u64, lease_timeout: Duration, now: Duration) -> Self {
        Self {
            epoch,
            lease_timeout,
            now,
            last_tick_at: now,
            fleet: Fleet::default(),
            builds: BTreeMap::new(),
            removed_builds: BTreeMap::new(),
            attempts: BTreeMap::new(),
            ready_tasks: Default::default(),
            delayed_tasks: BTreeSet::new(),
            slot_counts: SlotCounts::default(),
            beaten_backup_count: 0,
            pending_losses: VecDeque::new(),
            disconnect_counts: DisconnectCounts::default(),
            isolations: BTreeMap::new(),
            import_planner: None,
            select_endpoint: None,
            next_worker_id: 0,
            next_build_key: 0,
            next_lease_id: 0,
            attempt_totals: AttemptTotals::default(),
            effects: Vec::new(),
        }
    }

    #[must_use]
    pub fn with_import_planner(self, import_planner: Option<Arc<dyn ImportPlanner>>) -> Self {
        Self {
            import_planner,
            ..self
        }
    }

    /// Spreads the tasks that read rows over the store's endpoints, if it has several.
    #[must_use]
    pub fn with_endpoints(self, select_endpoint: Option<SelectEndpoint>) -> Self {
        Self {
            select_endpoint,
            ..self
        }
    }

    /// Returns the effects of the events since the previous call, in order.
    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    fn get_started_task(&mut self, key: TaskKey) -> Option<&mut StartedTask> {
        let build = self.builds.get_mut(&key.build)?;
        build.started_tasks.get_mut(&key.task)
    }
}
