//! Every safety decision, as pure functions over plain data. The leader, the readers and the model
//! check all call these.

mod archived_outcomes;
mod change;
mod change_files;
mod column_ids;
mod commit;
mod compaction;
mod default_index;
mod erasure;
mod expiry;
mod fragment_list;
mod grouped_writes;
mod head;
mod index_restore;
mod manifest;
mod merge_tiers;
mod optional_columns;
mod preview;
mod rebase;
mod repair;
mod replacement;
mod restores;
mod row_segments;
mod shard;
mod staging;
mod transaction;
mod write_group;

pub use archived_outcomes::ArchivedOutcomes;
pub use change::{
    CarriedDeletions, Change, CommitRequest, CommitResponse, Compaction, IndexRestore, IndexUpdate,
    NewFragment, NewIndex, NewRows, OpenRequest, RowSegments, RowUpdate,
};
pub use commit::{CommitContext, IndexCheck};
pub use erasure::ErasureState;
pub use expiry::{ExpiryTimer, Observation};
pub use fragment_list::{FragmentChange, FragmentList, FragmentTotals};
pub use grouped_writes::{GroupedWrite, WriteRecords};
pub use head::Head;
pub(crate) use head::MAX_BUILD_OUTCOME_BYTES;
pub use manifest::{Index, IndexSegment, Manifest, SegmentId};
pub use merge_tiers::{
    MAX_MERGED_SEGMENT_ROW_COUNT, MERGE_FACTOR, SegmentSize, compute_merge_tier, find_size_limit,
    is_lowest_tier, select_shard_merge,
};
pub use replacement::{Replacement, Resolution, WriteDetails};
pub use restores::RestoreRecord;
pub use shard::{LayoutCache, Shard, ShardLayout};
pub use staging::{HeldBuild, StagedChange, Staging, StagingUpdate};
pub use transaction::{
    Committed, Operation, Outcome, Rejection, Transaction, TransactionState, VersionRecord,
};
pub use write_group::ExcludedWrites;
