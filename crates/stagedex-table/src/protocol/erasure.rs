//! What a version records so that deleted rows leave the store. See `journal/erasure.md`.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | A fragment that two replacements have kept is compacted if it has deleted rows | Under nightly replacements, one kept row keeps them forever |
//! | Any compaction ends that rule until the next replacement | Each further delete rebuilds the segments of the kept fragments |
//! | A restore of indexes from before a purge omits each segment of a removed fragment | The latest version has the values of purged rows again |
//! | A purge counts as a change of rows | A restore that was planned before it misses the previous rule |
//! | An update that was opened before a purge adds no fragment with a deleted row | It stores its copy of a purged row |

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Fragment, FragmentId, Result};

use crate::{Head, Manifest, Operation, Transaction};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ErasureState {
    /// The number of the last version that a purge committed, or 0.
    pub purge_version: u64,
    /// The id of the first fragment that the last replacement added, or 0.
    first_replacement_id: FragmentId,
    /// The last two replacements have kept each fragment with a lower id. A compaction resets it to 0.
    twice_kept_end_id: FragmentId,
}

impl ErasureState {
    /// `first_id` is the id of the first fragment that the replacement adds.
    pub(super) fn record_replacement(&mut self, first_id: FragmentId) {
        self.twice_kept_end_id = std::mem::replace(&mut self.first_replacement_id, first_id);
    }

    pub(super) fn record_compaction(&mut self) {
        self.twice_kept_end_id = 0;
    }
}

impl Manifest {
    /// Iterates over the fragments with deleted rows that must not wait for a rebuild.
    pub fn iterate_overdue_fragments(&self) -> impl Iterator<Item = &Arc<Fragment>> {
        let ids = 0..self.erasure.twice_kept_end_id;
        (self.fragments.iterate_range(ids)).filter(|fragment| fragment.deletions.is_some())
    }

    pub(super) fn record_purge(&mut self) {
        self.erasure.purge_version = self.version.number;
        self.row_version = self.version.number;
    }
}

impl Head {
    /// Fails if `transaction` is an update that precedes a purge, and adds a copy of a stored row as
    /// deleted to get from `latest` to `next`. Its repeat reads no purged row.
    pub(super) fn check_copied_rows(
        &self,
        transaction: &Transaction,
        latest: &Manifest,
        next: &Manifest,
    ) -> Result<()> {
        let new_ids = latest.next_fragment_id..next.next_fragment_id;
        if transaction.operation == Operation::Update
            && transaction.id.number < self.last_purge_number
            && (next.fragments.iterate_range(new_ids)).any(|it| it.deletions.is_some())
        {
            return Err(Error::unavailable(
                "a purge began during the update, whose data files have rows that were deleted or \
                 moved meanwhile; no row was changed, so repeat the update",
            ));
        }
        Ok(())
    }
}
