//! The table protocol: head, manifests, transactions, pins and cleanup.
//!
//! A table is immutable objects and one small mutable [`Head`]. Writers open and commit
//! transactions through a [`TransactionClient`], the [`Leader`] turns their requests into swaps of
//! the head, and a [`TableReader`] resolves and pins versions without the leader.
//!
//! ```
//! use std::sync::Arc;
//! use std::time::Duration;
//!
//! use stagedex_storage::Store;
//! use stagedex_table::{Leader, ReadTarget, Settings, TableReader, TransactionClient};
//!
//! # #[tokio::main]
//! # async fn main() -> stagedex_core::Result<()> {
//! let store = Store::new_in_memory();
//! let (leader, _events) = Leader::new(store.clone(), 1, Settings::default());
//! let client = TransactionClient::new(Arc::new(leader), store.environment().clone());
//! client.create_table("products", "id", true, None).await?;
//!
//! let reader = TableReader::new(store);
//! let timeout = Duration::from_secs(30);
//! let lease = reader.resolve_version("products", ReadTarget::Strong, timeout).await?;
//! assert_eq!(lease.manifest().version.number, 1);
//! # Ok(())
//! # }
//! ```

mod client;
mod format;
mod identifiers;
mod layout;
mod leader;
mod message;
mod protocol;
mod publisher;
mod reader;
mod rewrite;
mod row_move;
mod segment_client;
mod settings;

pub use client::TransactionClient;
pub use format::{ManifestDelta, ManifestLoader, VersionCursor, VersionPage, read_write_history};
pub use identifiers::{Fingerprint, FingerprintHasher, ObjectId, TransactionId, VersionId};
pub use layout::{
    INTERMEDIATE_FILE_PREFIX, TABLE_PREFIX, TableLayout, TableObject, get_head_name,
    is_intermediate_file, validate_table_name,
};
pub use leader::{
    BuildGarbage, CleanupReport, Garbage, Leader, LeaderEvent, LeaseCheck, RepairCandidate,
    RepairOptions, RepairReport, RepairState, TableState,
};
pub use message::{
    GroupResponse, OpenTransaction, TableClient, TableCommand, TableRequest, TableResponse,
    TransactionStatus,
};
pub use protocol::*;
pub use publisher::{NoPublisher, Publication, Publisher, TableDemand};
pub use reader::{
    FileKind, MAX_STALENESS, ReadTarget, StagedBuild, TableFollower, TableReader, VersionFile,
    VersionLease,
};
pub use rewrite::{DeletionReader, Rewrite};
pub use row_move::{RowMove, RowRanges};
pub use segment_client::{BuiltSegments, IndexedRows, SegmentClient, SegmentRequest};
pub use settings::Settings;
