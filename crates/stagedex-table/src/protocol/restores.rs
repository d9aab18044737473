//! Which commits a restore or a repair has undone.
//!
//! A version has the effects of its predecessor, or of its source if it is a restore. So a restore of
//! a version before another restore brings back what that one had undone:
//!
//! ```text
//! 1 create | 2 append | 3 append | 4 restore of 2: undoes 3 | 5 append | 6 restore of 3: undoes 4 and 5
//! ```

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result};

use crate::{Change, Head, Operation, Outcome, VersionId};

/// A version of the current table that copied an earlier one. Both are version numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestoreRecord {
    pub version: u64,
    pub source_version: u64,
    pub is_indexes_only: bool,
}

impl RestoreRecord {
    /// Returns the record of `change`, committed as `version`, if that restores an earlier version.
    pub(crate) fn from_change(change: &Change, version: VersionId) -> Option<Self> {
        let (source_version, is_indexes_only) = match change {
            Change::Restore { version } => (*version, false),
            Change::RestoreIndexes(restore) => (restore.version, true),
            _ => return None,
        };
        Some(Self {
            version: version.number,
            source_version,
            is_indexes_only,
        })
    }
}

impl Head {
    /// Fails with a conflict if `first`, which `subject` identifies, is a commit to the current table
    /// whose effect the latest version lacks. The message has the first result.
    pub(super) fn check_not_undone(&self, first: &Outcome, subject: &str) -> Result<()> {
        let (Ok(committed), transaction) = (&first.result, &first.transaction) else {
            return Ok(());
        };
        let number = committed.version.number;
        let own_record = self.restores.iter().find(|it| it.version == number);
        let changes_only_indexes = own_record.is_some_and(|it| it.is_indexes_only)
            || matches!(
                transaction.operation,
                Operation::Build | Operation::DropIndex
            );
        let Some(restore) = self.find_undoing_restore(number, changes_only_indexes) else {
            return Ok(());
        };
        if own_record.is_some_and(|it| it.source_version == restore.source_version) {
            return Ok(());
        }
        let result = if transaction.operation.is_listed_build() {
            format!("build_id {}", transaction.id)
        } else {
            let (sequence, row_count) = (committed.sequence, committed.row_count);
            format!("sequence {sequence}, row_count {row_count}")
        };
        Err(Error::conflict(format!(
            "{subject} belongs to a write that version {} has undone by restoring version {}; to \
             apply the write again, use a new one (first result: version {number}, {result})",
            restore.version, restore.source_version
        )))
    }

    /// Counts the versions with row writes that a whole restore of `source_version` would undo.
    /// Each version counts that the ascending `versions_without_writes` lack, and so an expired one too.
    pub(super) fn count_undone_versions(
        &self,
        source_version: u64,
        versions_without_writes: &[u64],
    ) -> u32 {
        let latest_version = self.latest.map_or(0, |latest| latest.id.number);
        let mut restores = self
            .iterate_effective_restores(latest_version, false)
            .peekable();
        let mut source_restores = self
            .iterate_effective_restores(source_version, false)
            .peekable();
        // Both histories are followed backwards, until they meet.
        let (mut number, mut source_number, mut count) = (latest_version, source_version, 0_u32);
        while number != source_number {
            if number > source_number {
                let restore = restores.next_if(|it| it.version == number);
                let is_counted =
                    restore.is_none() && versions_without_writes.binary_search(&number).is_err();
                count = count.saturating_add(is_counted.into());
                number = restore.map_or(number - 1, |it| it.source_version);
            } else {
                let restore = source_restores.next_if(|it| it.version == source_number);
                source_number = restore.map_or(source_number - 1, |it| it.source_version);
            }
        }
        count
    }

    /// Removes the records that concern neither a retained version nor an outcome, recent or `archived`.
    pub(crate) fn expire_restores<'a>(&mut self, archived: impl Iterator<Item = &'a Outcome>) {
        let Some(latest) = self.latest.filter(|_| !self.restores.is_empty()) else {
            return self.restores.clear();
        };
        let get_number = |outcome: &Outcome| {
            let version = outcome.result.as_ref().ok()?.version;
            (version.incarnation == latest.id.incarnation).then_some(version.number)
        };
        let first_serial = (self.held_serials.iter().copied())
            .chain(self.long_lease_serials.iter().map(|range| range.start))
            .fold(self.expiry_serial, u64::min);
        let first_retained = (first_serial + 1).saturating_sub(latest.id.incarnation);
        let min_number = (archived.filter_map(get_number))
            .chain(self.recent_outcomes.iter().filter_map(get_number))
            .fold(first_retained, u64::min);
        self.restores.retain(|it| it.version >= min_number);
    }

    fn find_undoing_restore(
        &self,
        number: u64,
        includes_index_restores: bool,
    ) -> Option<&RestoreRecord> {
        self.iterate_effective_restores(u64::MAX, includes_index_restores)
            .find(|it| it.source_version < number && number < it.version)
    }

    /// Iterates over the restores whose effect the version `number` has, newest first.
    fn iterate_effective_restores(
        &self,
        mut number: u64,
        includes_index_restores: bool,
    ) -> impl Iterator<Item = &RestoreRecord> {
        self.restores.iter().rev().filter(move |it| {
            let is_effective =
                it.version <= number && (includes_index_restores || !it.is_indexes_only);
            if is_effective {
                number = it.source_version;
            }
            is_effective
        })
    }
}
