//! The messages between the node that receives a small write and the owner of write groups.

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result, Schema, codec};
use stagedex_rows::PartitionTypes;
use stagedex_table::{Committed, Fingerprint, GroupedWrite};

/// A larger body commits alone, so that a bulk load uses all nodes that receive it.
pub const MAX_GROUPED_BODY_BYTES: u64 = 2 << 20;
pub(crate) const MAX_GROUPED_FILTER_BYTES: usize = 64 << 10;

pub(crate) fn compute_schema_fingerprint(schema: &Schema) -> Fingerprint {
    Fingerprint::compute(&codec::encode(schema))
}

/// An append, an upsert, an update or a delete. It may be delivered several times.
#[derive(Clone, Serialize, Deserialize)]
pub struct SmallWrite {
    pub(crate) table: String,
    /// Its `row_count` is 0.
    pub(crate) identity: GroupedWrite,
    pub(crate) content: WriteContent,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum WriteContent {
    Filter(String),
    Rows {
        name: String,
        content_type: String,
        partition_types: PartitionTypes,
        if_greater: Option<String>,
        bytes: Bytes,
    },
}

impl WriteContent {
    pub fn count_bytes(&self) -> u64 {
        match self {
            Self::Filter(text) => text.len() as u64,
            Self::Rows { bytes, .. } => bytes.len() as u64,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupOutcome {
    Committed(Committed),
    /// After a retryable error the copy may have committed, and the sender sends another. Any other
    /// error is the response to the write.
    Failed(Error),
    /// The sender must commit the write in a transaction of its own, under the same idempotency key.
    /// The write is large or fails; that transaction then reports the cause.
    Declined,
    /// Like `Declined`, but only while the table has the schema with this fingerprint.
    ChangesSchema(Fingerprint),
}

impl From<Result<Committed>> for GroupOutcome {
    fn from(result: Result<Committed>) -> Self {
        result.map_or_else(Self::Failed, Self::Committed)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupReply {
    pub outcome: GroupOutcome,
    /// For the sender's next copy of any write of the table.
    pub fencing_token: u64,
}

/// Delivers writes to the current [`crate::GroupOwner`].
#[async_trait]
pub trait GroupClient: Send + Sync + 'static {
    /// Sends one copy. After an error it may still arrive, at any time.
    async fn submit_write(&self, write: SmallWrite) -> Result<GroupReply>;
}
