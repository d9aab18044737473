//! What a version records so that deleted rows leave the store. See `journal/erasure.md`.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | A fragment that two replacements have kept is compacted if it has deleted rows | Under nightly replacements, one kept row keeps them forever |
//! | Any compaction ends that rule until the next replacement | Each further delete rebuilds the segments of the kept fragments |
//! | A restore of indexes from before a purge omits each segment of a removed fragment | The latest version has the values of purged rows again |
//! | A purge counts as a change of rows | A restore that was planned before it misses the previous rule |
//! | An update that was opened before a purge adds no fragment with a deleted row | It stores its copy of a purged row |
//! | A restore takes the marks of replacements from its source | It compacts fragments that no replacement has kept |
//! | Of a purge and a build of another index, the later commit is stale | It is a conflict, or publishes the values of purged rows |
//! | A staged build ends when the versions before a later purge are due to expire | It holds them, and its own copies of their rows, for up to 30 days |

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Fragment, FragmentId, Result};

use crate::{Change, CommitRequest, Head, Manifest, Operation, Rejection, Transaction, VersionId};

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

    /// Returns the state after a restore of a version that has the state `source`.
    pub(super) fn apply_restore(self, source: Self) -> Self {
        Self {
            purge_version: self.purge_version,
            ..source
        }
    }
}

impl CommitRequest {
    /// Whether the build must plan a further round to commit after `latest`: it was planned before the
    /// last purge, or it must replace every index and lacks one.
    pub(super) fn has_outdated_plan(&self, latest: &Manifest) -> bool {
        let (change, replaces_all_indexes) = match &self.change {
            Change::Compact(_, change) => (&**change, true),
            change => (change, self.is_purge),
        };
        let Change::Build(indexes) = change else {
            return false;
        };
        let is_built = |name: &str| indexes.iter().any(|it| it.spec.name == name);
        self.planned_purge_version < latest.erasure.purge_version
            || (replaces_all_indexes && latest.indexes.iter().any(|it| !is_built(&it.spec.name)))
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
    /// Call it in the swap that commits a purge as `version`.
    pub(super) fn record_purge(&mut self, version: VersionId) {
        let builds = self.transactions.values();
        for build in builds.filter(|it| it.operation.is_listed_build()) {
            self.first_purges.entry(build.id).or_insert(version);
        }
    }

    /// Ends each staged build that precedes a purge, if all versions before that purge have a serial
    /// below `expiry_limit`.
    pub(super) fn end_purged_builds(&mut self, expiry_limit: u64) {
        for (id, version) in self.first_purges.clone() {
            if version.serial() <= expiry_limit
                && let Some(build) = self.transactions.get(&id).filter(|it| it.is_staged())
            {
                let cause = format!(
                    "it holds the rows that the purge of version {} removed, and their \
                     --version-retention has ended; retry the build",
                    version.number
                );
                self.close(
                    build.clone(),
                    Err(Rejection::Conflict(cause)),
                    &Bytes::new(),
                );
            }
        }
    }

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
