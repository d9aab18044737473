//! The messages between the leader and a worker, and the connection that carries them.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stagedex_core::{Result, TaskAssignment, TaskOutput};
pub use stagedex_table::INTERMEDIATE_FILE_PREFIX;
pub(crate) use stagedex_table::is_intermediate_file;
use stagedex_table::{TableLayout, TransactionId};
use tokio::sync::mpsc;

use crate::AttemptTimes;

/// One end of an ordered, reliable duplex connection. Dropping an end closes the connection.
///
/// A transport holds the opposite end and relays messages between it and a socket.
pub struct Connection<Sent, Received> {
    pub sender: mpsc::UnboundedSender<Sent>,
    pub receiver: mpsc::UnboundedReceiver<Received>,
}

/// The end of a connection that a worker holds.
pub type ConnectionToLeader = Connection<WorkerMessage, LeaderMessage>;

/// The end of a connection that the leader holds.
pub type ConnectionToWorker = Connection<LeaderMessage, WorkerMessage>;

impl<Sent, Received> Connection<Sent, Received> {
    /// Returns both ends of an in-process connection.
    pub fn create_pair() -> (Self, Connection<Received, Sent>) {
        let (sender, peer_receiver) = mpsc::unbounded_channel();
        let (peer_sender, receiver) = mpsc::unbounded_channel();
        let peer = Connection {
            sender: peer_sender,
            receiver: peer_receiver,
        };
        (Self { sender, receiver }, peer)
    }

    /// Sends `message`. If the connection is closed, `receiver` reports it.
    pub(crate) fn send_message(&self, message: Sent) {
        let _ = self.sender.send(message);
    }
}

pub(crate) const VERIFY_STAGE: &str = "verify";
pub(crate) const FILE_CHECK_STAGE: &str = "file_check";

/// Identifies a lease among those that one leader granted in one epoch.
pub type LeaseId = u64;

/// Identifies a task within a build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    /// The number of the job, counted over all rounds of the build.
    pub job: u32,
    /// An index into the job's task graph.
    pub task: u32,
}

impl fmt::Display for TaskId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "j{}-t{}", self.job, self.task)
    }
}

/// Identifies an attempt within a build. It is the prefix of the attempt's file names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub task: TaskId,
    pub generation: u32,
    pub epoch: u64,
    pub lease: LeaseId,
}

impl fmt::Display for AttemptId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (generation, epoch, lease) = (self.generation, self.epoch, self.lease);
        write!(formatter, "{}-g{generation}-e{epoch}-a{lease}", self.task)
    }
}

impl AttemptId {
    /// Returns the name, within its transaction, of the file that the attempt calls `name`.
    pub fn format_file_name(&self, name: &str) -> String {
        format!("{self}-{name}")
    }

    /// Returns the attempt of a name that [`Self::format_file_name`] returned.
    pub fn parse_file_name(file_name: &str) -> Option<Self> {
        let mut fields = file_name.split('-');
        let mut parse_field = |tag: char| fields.next()?.strip_prefix(tag)?.parse::<u64>().ok();
        Some(Self {
            task: TaskId {
                job: parse_field('j')?.try_into().ok()?,
                task: parse_field('t')?.try_into().ok()?,
            },
            generation: parse_field('g')?.try_into().ok()?,
            epoch: parse_field('e')?,
            lease: parse_field('a')?,
        })
    }
}

pub(crate) const COMPACTION_STAGE: &str = "compact";
/// Its tasks fail unless their slices are null in the columns that the graph's parameters name.
pub const COLUMN_CHECK_STAGE: &str = "column_check";
pub const KEY_LOOKUP_STAGE: &str = "key_lookup";

/// The table and transaction that own the files of a build.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BuildScope {
    pub table: String,
    pub transaction: TransactionId,
}

/// The right to run one attempt of a task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub scope: Arc<BuildScope>,
    pub attempt: AttemptId,
    /// The name of the task's stage.
    pub stage: String,
    /// An attempt with a higher value gets the worker's threads first.
    pub priority: u8,
    /// The time between heartbeats while the worker holds a lease.
    pub heartbeat_interval: Duration,
    pub assignment: TaskAssignment,
}

impl Lease {
    /// Whether the task belongs to an import. Its `spec` has no name, which no index may lack.
    pub fn is_import(&self) -> bool {
        self.assignment.spec.name.is_empty()
            && !self.is_compaction()
            && !self.is_verification()
            && !self.is_file_check()
            && !self.is_key_lookup()
            && ![
                COLUMN_CHECK_STAGE,
                crate::ROW_MATCH_STAGE,
                crate::HISTORY_STAGE,
                crate::PARTITION_STAGE,
                crate::FILTER_STAGE,
                crate::RESOLUTION_STAGE,
            ]
            .contains(&&*self.stage)
    }

    /// Whether the task writes one key lookup for the fragments of its slices.
    pub fn is_key_lookup(&self) -> bool {
        self.stage == KEY_LOOKUP_STAGE
    }

    pub fn is_verification(&self) -> bool {
        self.stage == VERIFY_STAGE
    }

    /// Whether the task is for [`run_file_check`](crate::run_file_check).
    pub fn is_file_check(&self) -> bool {
        self.stage == FILE_CHECK_STAGE
    }

    /// Whether the task rewrites the live rows of its slices as new fragments.
    pub fn is_compaction(&self) -> bool {
        self.stage == COMPACTION_STAGE
    }

    /// Returns the path of the file that the attempt calls `name`. No other attempt has it.
    pub fn get_file_path(&self, name: &str) -> String {
        let layout = TableLayout::new(&self.scope.table);
        layout.get_file_path(self.scope.transaction, &self.attempt.format_file_name(name))
    }
}

/// The resources that a worker offers to tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerCapacity {
    /// The number of tasks that compute at once; at least 1.
    pub thread_count: u32,
    /// The upper limit on the summed `memory_bytes` of the worker's tasks.
    pub memory_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerDescription {
    /// Unique to the worker's process.
    pub id: String,
    pub host: String,
    pub pid: u32,
    pub release: String,
    pub capacity: WorkerCapacity,
    /// Whether this is the leader itself, which runs the tasks of `auto_index` while no worker responds.
    pub is_fallback: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptProgress {
    /// Grows while the attempt advances.
    pub counter: u64,
    /// Whether the attempt has a read or an upload in flight.
    pub is_transferring: bool,
}

/// Tells a crash of a worker's process from a restart, which closes its connection in the same way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProcessHealth {
    #[default]
    Healthy,
    /// The kernel may kill the process, which cannot report that.
    OverMemoryLimit,
    /// The process has received a fatal signal, such as SIGABRT, and is about to end.
    Aborting,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkerMessage {
    /// The first message of a connection.
    Register(WorkerDescription),
    /// Renews all of the worker's leases, and gives the progress of each.
    Heartbeat {
        progress: Vec<(LeaseId, AttemptProgress)>,
    },
    /// Sent once for each lease, also for a cancelled one, and frees its slot.
    Finish {
        lease: LeaseId,
        result: Result<TaskOutput>,
        times: AttemptTimes,
    },
    /// Sent at each change. A connection starts as [`ProcessHealth::Healthy`].
    Health(ProcessHealth),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaderMessage {
    Assign(Box<Lease>),
    /// The attempt's output can no longer be accepted.
    Cancel(LeaseId),
    /// Shows that the leader is alive, and tells how many workers will look for its successor.
    Heartbeat {
        worker_count: u32,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_name_identifies_its_attempt() {
        let attempt = AttemptId {
            task: TaskId { job: 1, task: 20 },
            generation: 3,
            epoch: 4,
            lease: 500,
        };
        let file_name = attempt.format_file_name("a7-codes");
        assert_eq!(AttemptId::parse_file_name(&file_name), Some(attempt));
        assert_eq!(AttemptId::parse_file_name("manifest-1"), None);
    }
}
