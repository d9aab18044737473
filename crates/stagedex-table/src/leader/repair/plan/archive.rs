//! Rebuilds the archive from the versions and outcomes that other objects still hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{BaseKind, Planner};
use crate::Outcome;
use crate::format::Archive;
use crate::leader::cleanup::OUTCOME_RETENTION;

impl Planner<'_> {
    /// Writes the proven versions and outcomes that the head lacks to new chunks. The head then
    /// retains only the versions that have a record.
    pub(super) fn rebuild_archive(&mut self) {
        let recent = self
            .head
            .recent_versions
            .iter()
            .filter(|it| self.head.is_retained(it.id.serial()));
        let recent_serials = Vec::from_iter(recent.map(|record| record.id.serial()));
        let first_recent = self.head.recent_versions.first();
        let records = self
            .records
            .range(..first_recent.map_or(u64::MAX, |it| it.id.serial()));
        let records =
            records.filter(|(serial, record)| self.is_retainable(**serial, record.manifest));
        let versions = Vec::from_iter(records.map(|(_, record)| *record));
        let serials = BTreeSet::from_iter(
            versions
                .iter()
                .map(|it| it.id.serial())
                .chain(recent_serials),
        );

        let expected = (self.base.expiry_serial..self.base.next_serial)
            .chain(self.base.held_serials.iter().copied())
            .chain(self.base.long_lease_serials.iter().cloned().flatten())
            .chain(self.list_later_serials());
        let lost_count = expected.filter(|serial| !serials.contains(serial)).count();
        let lost_count = self.head.subtract_margins(lost_count as u64);
        if lost_count > 0 {
            self.report.losses.push(format!(
                "up to {lost_count} earlier versions, which count as expired"
            ));
        }
        let has_base = matches!(
            self.diagnosis.base_kind,
            BaseKind::Current | BaseKind::Checkpoint
        );
        if self.diagnosis.archive.is_none() || !has_base {
            let loss = "possibly the records of failed builds, the idempotency keys of drops, and the keys and \
                build records of versions that have expired or that release 0.4.0 or earlier committed";
            self.report.losses.push(loss.into());
        }
        let mut archive =
            Archive::from_entries(&versions, self.collect_outcomes(), &mut self.objects);
        self.head.archive = archive.encode(&mut self.objects);
        self.head.set_retained_serials(serials.into_iter());
    }

    /// Returns the serials after the base of the versions that were certainly superseded.
    fn list_later_serials(&self) -> std::ops::Range<u64> {
        let serials = self
            .inventory
            .manifests
            .values()
            .map(|it| it.version.serial());
        let end = serials.clone().max().unwrap_or(0);
        match self.diagnosis.base_kind {
            BaseKind::Current => 0..0,
            BaseKind::Empty => serials.min().unwrap_or(0)..end,
            _ => self.base.next_serial..end,
        }
    }

    /// Returns the published outcomes that the head lacks, oldest first, with one for each key.
    fn collect_outcomes(&self) -> Vec<Outcome> {
        let inventory = self.inventory;
        let newest_time = inventory
            .modified_times
            .values()
            .max()
            .copied()
            .unwrap_or_default();
        let recovered = self.committed.keys().filter_map(|id| {
            let commit = inventory.find_commit(*id)?;
            let outcome = commit.outcome.as_ref()?;
            let write_time = Duration::from_millis(commit.version.timestamp_ms);
            let is_recent = *inventory.modified_times.get(id)? + OUTCOME_RETENTION >= newest_time
                || !self
                    .table
                    .context
                    .clock
                    .has_elapsed(write_time, OUTCOME_RETENTION);
            (is_recent || outcome.transaction.operation.is_listed_build()).then_some(outcome)
        });
        let commits = inventory.manifests.values().flat_map(|it| &it.commit);
        let failed_imports = commits.flat_map(|commit| &commit.failed_imports);
        let outcomes = failed_imports
            .chain(recovered)
            .chain(inventory.archived_outcomes.values())
            .chain(
                self.diagnosis
                    .archive
                    .iter()
                    .flat_map(|it| it.iterate_outcomes()),
            );
        let mut outcomes = BTreeMap::from_iter(outcomes.map(|it| (it.transaction.id, it)));
        let mut keys = BTreeSet::from_iter(
            self.head
                .transactions
                .values()
                .flat_map(|it| it.get_bound_key()),
        );
        for recent in &self.head.recent_outcomes {
            outcomes.remove(&recent.transaction.id);
            keys.extend(recent.get_bound_key());
        }
        let is_last_use = |it: &&Outcome| it.get_bound_key().is_none_or(|key| keys.insert(key));
        let mut outcomes =
            Vec::from_iter(outcomes.into_values().rev().filter(is_last_use).cloned());
        outcomes.reverse();
        outcomes
    }
}
