//! The messages between writers and the leader. Every request may be duplicated or delayed.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Result, Schema};

use crate::{
    CommitRequest, CommitResponse, ExcludedWrites, GroupedWrite, OpenRequest, Operation, Outcome,
    Rejection, Transaction, TransactionId, TransactionState, VersionId,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableRequest {
    pub table: String,
    pub command: TableCommand,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TableCommand {
    Open {
        /// Random, and the same in every retry.
        request_id: u64,
        request: OpenRequest,
    },
    KeepAlive(TransactionId),
    Commit(CommitRequest),
    Abort {
        transaction: TransactionId,
        rejection: Rejection,
        summary: Bytes,
    },
    /// Pins those of the versions that are retained. The sender takes its leases from the head.
    Pin(Vec<VersionId>),
    UpdateStaging(TransactionId, crate::StagingUpdate),
    /// Returns the outcome that an `Open` would replay, or fails with `NotFound`. Opens nothing.
    FindOutcome {
        operation: Operation,
        idempotency_key: String,
    },
    /// Opens a transaction of [`Operation::Write`], unless all `writes` are excluded.
    OpenGroup {
        request_id: u64,
        writes: Vec<GroupedWrite>,
    },
    /// Commits unless one of the writes is excluded. If that closes the transaction, the same swap opens
    /// one with `next_request_id`.
    CommitGroup {
        request: CommitRequest,
        next_request_id: Option<u64>,
    },
    /// Like `Open`, unless so many row writes are open that this one should join a group.
    OpenUncontended {
        request_id: u64,
        request: OpenRequest,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TableResponse {
    /// The response to `Open`, `KeepAlive`, `UpdateStaging` and `FindOutcome`.
    Status(TransactionStatus),
    Commit(CommitResponse),
    Abort(Outcome),
    Pin,
    Group(Box<GroupResponse>),
    /// `OpenUncontended` has opened nothing.
    Contended {
        fencing_token: u64,
    },
    /// `Commit` waits for other writers, and has had no effect. A repeat keeps its position in the queue.
    Queued,
}

/// The response to `OpenGroup` and `CommitGroup`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupResponse {
    pub excluded: ExcludedWrites,
    /// `None` if a commit has `excluded` writes. Its transaction is then still open.
    pub commit: Option<CommitResponse>,
    pub open: Option<OpenTransaction>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TransactionStatus {
    Open(OpenTransaction),
    /// After `Open`, the request is a repeat: hash its body and call [`Outcome::replay_result`].
    Closed(Outcome),
}

impl From<TransactionStatus> for TransactionState {
    fn from(status: TransactionStatus) -> Self {
        match status {
            TransactionStatus::Open(open) => Self::Open(open.transaction),
            TransactionStatus::Closed(outcome) => Self::Closed(outcome),
        }
    }
}

/// An open transaction, with what its writer needs to know.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenTransaction {
    pub transaction: Transaction,
    /// The schema of the latest version, if the table exists.
    pub schema: Option<Arc<Schema>>,
    /// The [`OpenRequest::text_columns`] of the table's open builds.
    pub pending_text_columns: Vec<String>,
    /// The time between the keep-alives of a writer that must not time out.
    pub keep_alive_interval: Duration,
}

/// Delivers requests to the current leader. [`crate::TransactionClient`] adds retries.
#[async_trait]
pub trait TableClient: Send + Sync + 'static {
    /// Makes one attempt. A missing leader or a transport failure is `Unavailable`.
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse>;
}
