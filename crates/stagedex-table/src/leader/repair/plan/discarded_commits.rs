//! The commits after the chosen manifest: those of rejected manifests, and those that may have lost theirs.

use std::collections::BTreeSet;

use super::{COUNTER_MARGIN, Planner};
use crate::format::StoredManifest;
use crate::{TableObject, TransactionId};

/// The report names at most this many transactions.
const MAX_REPORTED_ID_COUNT: usize = 20;

impl Planner<'_> {
    /// Returns, in ascending order, the transactions that have files, and whose end no object records.
    /// Each was running or refused, or its manifest was lost with the head.
    pub(super) fn list_untraced_writers(&self, source: &StoredManifest) -> Vec<TransactionId> {
        let (inventory, layout) = (self.inventory, &self.table.metadata.layout);
        let commits = inventory.manifests.values().flat_map(|it| &it.commit);
        let mut traced_ids = BTreeSet::from_iter(commits.flat_map(|it| it.transaction));
        traced_ids.extend(inventory.archived_outcomes.keys());
        for file in source.manifest.iterate_files() {
            if let Some(TableObject::File(id, _)) = layout.parse_path(&file.path) {
                traced_ids.insert(id);
            }
        }
        // A manifest of format 1 or 2 does not name its transaction, so all earlier ones look untraced.
        let is_legacy = inventory.find_commit(source.id).is_none();
        let last_legacy_id = traced_ids.last().copied().filter(|_| is_legacy);
        let ids = inventory.writer_ids.difference(&traced_ids).copied();
        ids.filter(|&id| !self.base.is_closed(id) && Some(id) > last_legacy_id)
            .collect()
    }

    /// Returns an upper bound of the commits by `untraced_ids`, and by the transactions without files
    /// that opened between the last traced one and them.
    pub(super) fn bound_commit_count(&self, untraced_ids: &[TransactionId]) -> u64 {
        let commits = self.inventory.manifests.values().flat_map(|it| &it.commit);
        let writer_ids = self.inventory.writer_ids.iter().copied();
        let traced_ids = (commits.flat_map(|commit| commit.transaction))
            .chain(writer_ids.filter(|id| Some(id) < untraced_ids.first()));
        let first_number =
            (traced_ids.map(|id| id.number + 1)).fold(self.base.next_transaction_number, u64::max);
        let earlier_count = untraced_ids.partition_point(|id| id.number < first_number);
        let end_number = untraced_ids.last().map_or(0, |id| id.number + 1);
        // An earlier repair without a checkpoint has skipped a multiple of the margin.
        earlier_count as u64 + end_number.saturating_sub(first_number) % COUNTER_MARGIN
    }

    /// Keeps the files of the commits that may have followed `source` for as long as that is retained.
    /// A build or an import without a manifest is omitted: it is large, and can be repeated.
    pub(super) fn hold_discarded_commits(
        &mut self,
        source: &StoredManifest,
        untraced_ids: &[TransactionId],
    ) {
        let (inventory, version) = (self.inventory, source.manifest.version);
        let kept = BTreeSet::from_iter(inventory.iterate_ancestry(source.id));
        let rejected = (inventory.manifests.iter())
            .filter(|(id, summary)| summary.version >= version && !kept.contains(id))
            .filter_map(|(_, summary)| summary.commit.as_ref()?.transaction);
        let untraced = untraced_ids
            .iter()
            .filter(|id| !inventory.build_ids.contains(id));
        let mut ids = BTreeSet::from_iter(rejected.chain(untraced.copied()));
        // The head may have recorded a commit whose manifest is damaged.
        let results = self
            .base
            .recent_outcomes
            .iter()
            .chain(inventory.archived_outcomes.values());
        let archived = self
            .diagnosis
            .archive
            .iter()
            .flat_map(|it| it.iterate_outcomes());
        let later = (results.chain(archived))
            .filter(|outcome| outcome.result.as_ref().is_ok_and(|it| it.version > version));
        ids.extend(later.map(|outcome| outcome.transaction.id));
        ids.retain(|id| inventory.writer_ids.contains(id));
        if ids.is_empty() {
            return;
        }
        for &id in &ids {
            self.head.hold_discarded_files(id, version.serial());
        }
        let names = ids
            .iter()
            .take(MAX_REPORTED_ID_COUNT)
            .map(ToString::to_string);
        let metadata = &self.table.metadata;
        self.report.losses.push(format!(
            "the rows of {} transactions that may have committed, such as {}; their files stay \
             below {}/files/ until version {} expires",
            ids.len(),
            Vec::from_iter(names).join(", "),
            metadata.store.get_bucket_key(&metadata.layout.get_prefix()),
            version.number
        ));
    }
}
