//! A build's log: numbered records, each created only if absent.
//!
//! A successor fences its predecessor by creating the next record itself:
//!
//! ```text
//! epoch 1: record 0, record 1, (pauses)        create 2: exists, has epoch 2: steps down
//! epoch 2:                     read 0, read 1, create 2 (no entries)
//! ```

use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_storage::{Store, WriteOutcome};
use stagedex_table::{TableLayout, TransactionId};

use crate::retry::retry_until_available;
use crate::{AttemptCounters, BuildScope, LogEntry, LoggedBuild};

/// The upper limit on concurrent reads while a log is replayed.
const MAX_READ_AHEAD: u64 = 256;

/// Rises with each release that changes the parameters or outputs of an import's tasks. They are
/// encoded by position, so those of another release could be misread.
const IMPORT_PLAN_VERSION: u32 = 1;

/// One group commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRecord {
    pub epoch: u64,
    pub entries: Vec<LogEntry>,
    /// The counters when the record was written. A successor continues from them.
    pub counters: AttemptCounters,
    /// The leader's Unix time, for metrics only. Earlier releases wrote none.
    #[serde(default)]
    pub write_time: Option<Duration>,
    /// The epoch of the preceding record, as this record's writer read or wrote it. It is `None` in
    /// record 0, and in the records of earlier releases.
    #[serde(default)]
    pub previous_epoch: Option<u64>,
    /// The writer's [`IMPORT_PLAN_VERSION`]. It is 0 in the records of 0.5.0 and earlier.
    #[serde(default)]
    pub import_plan_version: u32,
}

impl LogRecord {
    /// Whether this record can have been written after a record of `previous_epoch`. One epoch writes
    /// one content for each number, so that epoch identifies the record.
    fn can_follow_epoch(&self, previous_epoch: u64) -> bool {
        match self.previous_epoch {
            Some(expected) => expected == previous_epoch,
            None if self.entries.is_empty() => self.epoch >= previous_epoch,
            None => self.epoch == previous_epoch,
        }
    }
}

/// The writer of a log. Its methods fail with `Conflict` once a higher epoch has written to it.
pub(crate) struct BuildLog {
    store: Store,
    layout: TableLayout,
    transaction: TransactionId,
    epoch: u64,
    next_record_number: u64,
    /// The epoch of the record before `next_record_number`.
    last_epoch: Option<u64>,
    /// The Unix time of the last replayed record that has entries.
    pub progress_time: Option<Duration>,
    /// Whether a replayed record has entries of another [`IMPORT_PLAN_VERSION`].
    has_foreign_entries: bool,
}

impl BuildLog {
    /// Returns the writer of a log that no other epoch can have written to.
    pub fn new(store: Store, scope: &BuildScope, epoch: u64) -> Self {
        Self {
            store,
            layout: TableLayout::new(&scope.table),
            transaction: scope.transaction,
            epoch,
            next_record_number: 0,
            last_epoch: None,
            progress_time: None,
            has_foreign_entries: false,
        }
    }

    /// Fails unless this release can continue an import from the replayed entries.
    pub fn check_import_plan(&self) -> Result<()> {
        match self.has_foreign_entries {
            true => Err(Error::invalid_input(
                "another release planned this import; repeat it with `stagedex build retry`",
            )),
            false => Ok(()),
        }
    }

    /// Reads the records of earlier epochs and appends a fence, after which they can add none.
    pub async fn replay_and_fence(&mut self) -> Result<(LoggedBuild, AttemptCounters)> {
        let mut logged = LoggedBuild::default();
        let mut counters = AttemptCounters::default();
        let mut read_ahead = 4;
        loop {
            let numbers = self.next_record_number..self.next_record_number + read_ahead;
            let records = try_join_all(numbers.map(|number| self.read_record(number))).await?;
            let is_at_end = records.iter().any(Option::is_none);
            for record in records.into_iter().map_while(|record| record) {
                self.check_epoch(record.epoch)?;
                let previous_epoch = self.last_epoch.replace(record.epoch);
                if previous_epoch.is_some_and(|epoch| !record.can_follow_epoch(epoch)) {
                    return Err(self.create_gap_error());
                }
                counters = record.counters;
                if !record.entries.is_empty() {
                    let now = self.store.environment().get_unix_time();
                    self.progress_time = record.write_time.or(Some(now));
                    self.has_foreign_entries |= record.import_plan_version != IMPORT_PLAN_VERSION;
                }
                for entry in record.entries {
                    logged.apply_entry(entry);
                }
                self.next_record_number += 1;
            }
            read_ahead = MAX_READ_AHEAD.min(read_ahead * 2);
            if is_at_end && self.try_append(Vec::new(), counters).await?.is_some() {
                return Ok((logged, counters));
            }
        }
    }

    /// Returns `entries` once they are durable.
    pub async fn append_entries(
        &mut self,
        entries: Vec<LogEntry>,
        counters: AttemptCounters,
    ) -> Result<Vec<LogEntry>> {
        let entries = self.try_append(entries, counters).await?;
        entries.ok_or_else(|| self.create_gap_error())
    }

    /// Returns `None` if an earlier epoch wrote the next record.
    async fn try_append(
        &mut self,
        entries: Vec<LogEntry>,
        counters: AttemptCounters,
    ) -> Result<Option<Vec<LogEntry>>> {
        let record = LogRecord {
            epoch: self.epoch,
            entries,
            counters,
            write_time: Some(self.store.environment().get_unix_time()),
            previous_epoch: self.last_epoch,
            import_plan_version: IMPORT_PLAN_VERSION,
        };
        let environment = self.store.environment();
        let epoch = retry_until_available(environment, || self.create_record(&record)).await?;
        self.check_epoch(epoch)?;
        if epoch < self.epoch {
            return Ok(None);
        }
        self.next_record_number += 1;
        self.last_epoch = Some(self.epoch);
        Ok(Some(record.entries))
    }

    /// Returns the epoch of the record that holds the next number. One epoch writes one content
    /// for each number, so the epoch tells whether it is `record`.
    async fn create_record(&self, record: &LogRecord) -> Result<u64> {
        let path = self.get_path(self.next_record_number);
        match self.store.create_record(&path, record).await? {
            WriteOutcome::Applied(_) => Ok(self.epoch),
            // The record that holds the number is damaged, so no retry can read it back.
            WriteOutcome::Unknown(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => {
                Err(error)
            }
            WriteOutcome::Unknown(error) => Err(Error::new(ErrorKind::Unavailable, error)),
            WriteOutcome::Refused => match self.read_record(self.next_record_number).await? {
                Some(winner) => Ok(winner.epoch),
                None => Err(Error::unavailable(format!("{path} was deleted"))),
            },
        }
    }

    async fn read_record(&self, number: u64) -> Result<Option<LogRecord>> {
        let path = self.get_path(number);
        let read = || self.store.read_record(&path);
        let record = retry_until_available(self.store.environment(), read).await?;
        Ok(record.map(|record| record.value))
    }

    fn check_epoch(&self, epoch: u64) -> Result<()> {
        if epoch <= self.epoch {
            return Ok(());
        }
        let (transaction, own_epoch) = (self.transaction, self.epoch);
        Err(Error::conflict(format!(
            "the log of build {transaction} has epoch {epoch}, but this leader has {own_epoch}"
        )))
    }

    /// A lost record was replaced by a fence, or by a delayed write of a former leader. The later
    /// records depend on the lost one, which may have invalidated files that are now being swept.
    fn create_gap_error(&self) -> Error {
        let path = self.get_path(self.next_record_number);
        Error::damaged_file(&path, "the build's log lost a record before this one")
    }

    fn get_path(&self, number: u64) -> String {
        self.layout.get_log_path(self.transaction, number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn import_continues_only_from_the_entries_of_this_release() {
        #[derive(Serialize)]
        struct EarlierRecord {
            epoch: u64,
            entries: Vec<LogEntry>,
            counters: AttemptCounters,
        }
        let scope = BuildScope {
            table: "products".into(),
            transaction: TransactionId {
                number: 1,
                request_id: 1,
            },
        };
        for is_earlier in [false, true] {
            let store = Store::new_in_memory();
            let mut log = BuildLog::new(store.clone(), &scope, 1);
            let (entries, counters) = (vec![LogEntry::Seal], AttemptCounters::default());
            if is_earlier {
                let record = EarlierRecord {
                    epoch: 1,
                    entries,
                    counters,
                };
                store.put_record(&log.get_path(0), &record).await.unwrap();
            } else {
                log.append_entries(entries, counters).await.unwrap();
            }
            let mut successor = BuildLog::new(store, &scope, 2);
            successor.replay_and_fence().await.unwrap();
            assert_eq!(successor.check_import_plan().is_err(), is_earlier);
        }
    }

    #[test]
    fn only_a_fence_of_an_earlier_release_can_raise_the_epoch() {
        for (entries, expected) in [
            (Vec::new(), [true, true, false]),
            (vec![LogEntry::Seal], [false, true, false]),
        ] {
            let record = LogRecord {
                epoch: 2,
                entries,
                counters: AttemptCounters::default(),
                write_time: None,
                previous_epoch: None,
                import_plan_version: 0,
            };
            assert_eq!(
                [1, 2, 3].map(|epoch| record.can_follow_epoch(epoch)),
                expected
            );
        }
    }
}
