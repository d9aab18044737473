//! The rules of a transaction that commits several row writes as one version.
//!
//! A node forwards a write to the leader, and sends another copy after any error. Each copy may arrive
//! at any later time.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | The commit binds the idempotency key of every write | A write whose response is lost takes effect twice |
//! | No group commits a key that is bound, or one key twice | A repeat in another group, or alone, takes effect twice |
//! | A transaction that opens with a key fences the copies of that key that were sent before | A delayed copy commits after that transaction has refused the write |
//! | The expiry or loss of an outcome fences all earlier copies | A copy that is delayed for hours evades the two rules above |
//! | The creation of a table fences all earlier copies | A write of a dropped table reaches its successor |
//! | A new leader aborts the open groups | The group of a dead leader holds versions until the orphan timeout |
//! | A group is stale like any upsert | It misses the rows that a compaction moved or a restore revived |

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use stagedex_core::{Error, ErrorKind, Result};

use super::head::create_key_error;
use crate::{
    ArchivedOutcomes, Committed, GroupedWrite, Head, Operation, Rejection, TransactionState,
};

/// With this many open transactions of row writes, further small writes of a table join groups.
const CONTENDED_TRANSACTION_COUNT: usize = 3;
/// The most idempotency keys of grouped writes that a table holds. Each takes 34 bytes on the leader.
const MAX_GROUPED_KEY_COUNT: usize = 16 << 20;

/// The response to each write that its group cannot commit, by its index in the group. After a
/// retryable error, the node sends another copy.
pub type ExcludedWrites = BTreeMap<usize, Result<Committed>>;

impl Head {
    /// Whether a small write should join a group, instead of opening a transaction with `request_id`.
    /// Only liveness depends on it.
    pub(crate) fn is_contended(&self, request_id: u64) -> bool {
        let mut open = self.transactions.values();
        let row_writes = open.clone().filter(|it| it.operation.is_row_write());
        row_writes.count() >= CONTENDED_TRANSACTION_COUNT
            && open.all(|it| it.id.request_id != request_id)
    }

    pub(crate) fn find_excluded_writes(
        &self,
        archived: &ArchivedOutcomes,
        writes: &[GroupedWrite],
    ) -> ExcludedWrites {
        let closed = self.recent_outcomes.iter().map(|it| &it.transaction);
        let mut attempt_numbers = BTreeMap::new();
        for attempt in closed.chain(self.transactions.values()) {
            let number = attempt_numbers.entry(attempt.key_hash).or_default();
            *number = attempt.id.number.max(*number);
        }
        let valid_tokens = self.min_fencing_token..=self.next_transaction_number;
        let check_write = |write: &GroupedWrite| {
            if let Some(first) = self.find_by_key(archived, write.key_hash) {
                return self.replay_write(write, first).map(Some);
            }
            let attempt_number = attempt_numbers.get(&Some(write.key_hash)).copied();
            let attempt_number = attempt_number.max(archived.find_last_attempt(write.key_hash));
            if attempt_number >= Some(write.fencing_token)
                || !valid_tokens.contains(&write.fencing_token)
            {
                return Err(Error::unavailable("the copy of the write is outdated"));
            }
            self.check_key_capacity(archived).map(|()| None)
        };
        let results = writes.iter().map(check_write).enumerate();
        results
            .filter_map(|(index, result)| Some((index, result.transpose()?)))
            .collect()
    }

    /// Fails unless a commit can bind the key of each of `writes`.
    pub(super) fn check_group_keys(
        &self,
        archived: &ArchivedOutcomes,
        writes: &[GroupedWrite],
    ) -> Result<()> {
        let key_hashes = BTreeSet::from_iter(writes.iter().map(|write| write.key_hash));
        if key_hashes.len() < writes.len()
            || !self.find_excluded_writes(archived, writes).is_empty()
        {
            return Err(Error::conflict(
                "a write of the group is outdated, or repeats an Idempotency-Key",
            ));
        }
        Ok(())
    }

    /// Fences every copy of a write that has been sent so far.
    pub(crate) fn fence_forwarded_writes(&mut self) {
        self.min_fencing_token = self.next_transaction_number;
    }

    pub(super) fn abort_groups(&mut self) {
        let groups = self
            .transactions
            .values()
            .filter(|open| open.operation == Operation::Write);
        for group in Vec::from_iter(groups.cloned()) {
            let rejection = Rejection::Aborted("its leader was replaced".into());
            self.close(group, Err(rejection), &Bytes::new());
        }
    }

    fn replay_write(&self, write: &GroupedWrite, first: TransactionState) -> Result<Committed> {
        match first {
            TransactionState::Open(owner) => Err(create_key_error(&owner)),
            TransactionState::Closed(first) => {
                self.check_replay(&first, "the Idempotency-Key")?;
                first
                    .transaction
                    .check_repeat(write.operation, Some(write.fingerprint))?;
                first.to_result()
            }
        }
    }

    fn check_key_capacity(&self, archived: &ArchivedOutcomes) -> Result<()> {
        if archived.count_grouped_keys() < MAX_GROUPED_KEY_COUNT {
            return Ok(());
        }
        let message = format!(
            "table {:?} holds the idempotency keys of {MAX_GROUPED_KEY_COUNT} writes of the last \
             hour, which is the limit; combine writes into fewer requests",
            self.name
        );
        Err(Error::new(ErrorKind::Overloaded, message))
    }
}
