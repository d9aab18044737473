//! The request with which a writer has the workers index its new rows.

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use stagedex_core::{DerivedFile, FragmentId, Result};

use crate::{NewRows, RowSegments, TransactionId, VersionRecord};

/// Segments of one index, and the files that they derive from the fragments at these positions.
pub type BuiltSegments = (RowSegments, Vec<(FragmentId, DerivedFile)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentRequest {
    pub table: String,
    /// The open transaction that has uploaded `rows`, and that owns the new files.
    pub transaction: TransactionId,
    pub rows: NewRows,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IndexedRows {
    /// Each index of this version has an entry in `segments`, with at most one segment for each shard.
    pub version: VersionRecord,
    pub segments: Vec<BuiltSegments>,
}

/// Reaches the workers, through the leader.
#[async_trait]
pub trait SegmentClient: Send + Sync + 'static {
    /// Makes one attempt. It fails without waiting for a leader or a worker.
    async fn index_rows(&self, request: SegmentRequest) -> Result<IndexedRows>;
}
