//! The head, and its transitions that open and abort transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, FORMAT_VERSION, FragmentId, Result};

use crate::{
    ArchivedOutcomes, Committed, Fingerprint, ObjectId, OpenRequest, Operation, Outcome, Rejection,
    Transaction, TransactionId, TransactionState, VersionId, VersionRecord, WriteRecords,
    validate_table_name,
};

const MAX_OPEN_TRANSACTION_COUNT: usize = 10_000;
const MAX_DESCRIPTION_BYTES: usize = 64 << 10;
/// No build opens while the descriptions of a table's open transactions have this size.
const MAX_OPEN_DESCRIPTION_BYTES: usize = 8 << 20;
/// No build opens while the outcomes of a table's builds have this size. Cleanup expires those beyond
/// half of it early.
pub(crate) const MAX_BUILD_OUTCOME_BYTES: usize = 64 << 20;
/// Required while [`Head::long_lease_serials`] is not empty.
pub(super) const LONG_LEASE_FEATURE: &str = "long_lease_serials";
/// Required while [`Head::discarded_transactions`] is not empty.
pub(super) const DISCARDED_FILES_FEATURE: &str = "discarded_transactions";
/// The names in [`Head::required_features`] that this release implements. Format 2 itself needs none.
const SUPPORTED_FEATURES: [&str; 2] = [LONG_LEASE_FEATURE, DISCARDED_FILES_FEATURE];

/// The one mutable object of a table. Every decision that affects safety is a swap of it.
///
/// To compute a swap, take [`Head::create_successor`] and apply any number of transitions. A
/// transition that fails changes nothing, and one that is repeated has no second effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    pub name: String,
    /// Increases by one with each swap, so that no two heads have the same content or ETag.
    pub sequence: u64,
    /// The highest epoch of any leader that has acted on the table.
    pub epoch: u64,
    /// The random id of that leader. Epochs repeat if the leader's lease is lost.
    pub leader_id: u64,
    /// The time to live of the leases that this head grants.
    pub pin_ttl: Duration,
    /// The highest `pin_ttl` under which a lease may still exist.
    pub max_pin_ttl: Duration,
    pub next_transaction_number: u64,
    pub next_fragment_id: FragmentId,
    pub next_serial: u64,
    /// `None` before the table is created and after it is dropped.
    pub latest: Option<VersionRecord>,
    /// Every version with this serial or a higher one is retained.
    pub expiry_serial: u64,
    /// The serials below `expiry_serial` that a pin or a transaction has kept.
    pub held_serials: BTreeSet<u64>,
    /// Further retained serials below `expiry_serial`, on which only a lease under a higher `pin_ttl`
    /// may exist. A pin by an older node would drop them, so they require a feature.
    #[serde(default)]
    pub long_lease_serials: Vec<Range<u64>>,
    /// For each recently pinned serial, the sequence number of its last pin.
    pub pins: BTreeMap<u64, u64>,
    pub transactions: BTreeMap<TransactionId, Transaction>,
    /// The newest versions, oldest first. Older ones are in the archive.
    pub recent_versions: Vec<VersionRecord>,
    /// The newest outcomes, oldest first. Older ones are in the archive.
    pub recent_outcomes: Vec<Outcome>,
    /// The object that lists the chunks of older versions and outcomes.
    pub archive: Option<ObjectId>,
    /// What a node must implement to swap this head or to sweep the table. A decoder drops the fields
    /// that it does not know, so the swap that first stores a field that must survive, or that names
    /// files, adds a feature. It stays for as long as that field has a value.
    pub required_features: BTreeSet<String>,
    /// The version that last dropped each index, while an open build has an earlier base.
    pub dropped_indexes: BTreeMap<String, VersionId>,
    /// The fragments that each version compacted, while an open build of stored rows has an earlier base.
    #[serde(default)]
    pub compacted_fragments: Vec<(VersionId, Vec<FragmentId>)>,
    /// For an open rebuild that waits, the id from which on it has read no fragment, and reads none
    /// until it has removed the entry. An older node may drop it, which only stops compactions.
    #[serde(default)]
    pub first_unread_ids: BTreeMap<TransactionId, FragmentId>,
    /// Whether [`Self::erase_legacy_causes`] has run. An older node may drop it, which repeats that.
    #[serde(default)]
    pub has_erased_causes: bool,
    /// The progress of expiry, for the next leader. An older node may drop it, which restarts the wait.
    #[serde(default)]
    pub expiry_timer: Option<crate::ExpiryTimer>,
    /// Like `expiry_timer`, for the versions from `short_lease_serial` on.
    #[serde(default)]
    pub short_expiry_timer: Option<crate::ExpiryTimer>,
    /// While `max_pin_ttl` exceeds `pin_ttl`, the serial from which on no version has had a lease
    /// under a higher `pin_ttl`. An older node may drop it, and the next fence then sets a later one.
    #[serde(default)]
    pub short_lease_serial: Option<u64>,
    /// The `next_serial` of a dropped table, and a time on the store's clock that is not before the
    /// drop. An older node may remove it, and the head's own timestamp then counts.
    #[serde(default)]
    pub drop_time: Option<(u64, Duration)>,
    /// The leader's wall-clock time at the last drop, in milliseconds since the Unix epoch.
    #[serde(default)]
    pub drop_timestamp_ms: u64,
    /// The sequence number of the last repair, and a random number that identifies it.
    #[serde(default)]
    pub repair_id: Option<ObjectId>,
    /// The closed builds whose files are retained, because they were staged.
    #[serde(default)]
    pub held_builds: BTreeMap<TransactionId, crate::HeldBuild>,
    /// No group commits a write with a lower [`crate::GroupedWrite::fencing_token`].
    #[serde(default)]
    pub min_fencing_token: u64,
    /// The restores and repairs of the current table, oldest first, for as long as an earlier version
    /// is retained or has an outcome. An older node may drop it, and repeats then get their first result.
    #[serde(default)]
    pub restores: Vec<crate::RestoreRecord>,
    /// Whether the leader's store updates missing keys, so that a reader must compare this head with
    /// the table's watermark. An older node may drop it, and the next leader's swap sets it again.
    #[serde(default)]
    pub has_watermark: bool,
    /// The latest serial and the store's timestamp of the last head of an earlier format, which had no
    /// checkpoint. An older node may drop it, and retention then counts from the first checkpoint.
    #[serde(default)]
    pub legacy_swap_time: Option<(u64, Duration)>,
    /// The number of the last transaction that was opened for a purge, or 0. An older node may drop it.
    #[serde(default)]
    pub last_purge_number: u64,
    /// The transactions whose commit a repair may have discarded, each with the serial of the version
    /// that it restored. Their files stay while that is retained.
    #[serde(default)]
    pub discarded_transactions: BTreeMap<TransactionId, u64>,
    /// For an open build, the first purge that has committed after its base. An older node may drop it,
    /// and the build then stays staged until its timeout.
    #[serde(default)]
    pub first_purges: BTreeMap<TransactionId, VersionId>,
    /// For an open build, its [`OpenRequest::text_columns`]. An older node may drop it, and a write can
    /// then give them another type, which fails the build.
    #[serde(default)]
    pub pending_text_columns: BTreeMap<TransactionId, Vec<String>>,
}

impl Head {
    /// Returns the state of a table whose head has never been written.
    pub fn new(name: &str) -> Self {
        Self {
            name: name.into(),
            ..Self::default()
        }
    }

    #[must_use]
    pub fn create_successor(&self) -> Self {
        Self {
            sequence: self.sequence + 1,
            ..self.clone()
        }
    }

    /// Returns the latest version, or `NotFound` if the table does not exist.
    pub fn get_latest(&self) -> Result<&VersionRecord> {
        self.latest
            .as_ref()
            .ok_or_else(|| Error::not_found(format!("table {:?} does not exist", self.name)))
    }

    /// Returns `None` if the table does not exist.
    pub fn get_incarnation(&self) -> Option<u64> {
        self.latest.map(|latest| latest.id.incarnation)
    }

    /// Fails with `NotFound` unless the table exists and has `incarnation`.
    pub fn check_incarnation(&self, incarnation: u64) -> Result<()> {
        if self.get_latest()?.id.incarnation == incarnation {
            return Ok(());
        }
        Err(Error::not_found(format!(
            "the request refers to a dropped table that had the name {:?}",
            self.name
        )))
    }

    /// Fails with a conflict if `first`, which `subject` identifies, does not answer a repeat because
    /// its commit has been undone, or its table dropped. Only the drop itself remains true.
    pub(crate) fn check_replay(&self, first: &Outcome, subject: &str) -> Result<()> {
        if first.transaction.operation == Operation::Drop {
            return Ok(());
        }
        if first.get_incarnation() == self.get_incarnation() {
            return self.check_not_undone(first, subject);
        }
        Err(Error::conflict(format!(
            "{subject} was used for a table {:?} that has since been dropped; use a new one",
            self.name
        )))
    }

    /// Whether a leader of a higher epoch, or another leader of `epoch`, has acted on the table.
    pub fn is_fenced_against(&self, epoch: u64, leader_id: u64) -> bool {
        epoch < self.epoch || (epoch == self.epoch && leader_id != self.leader_id)
    }

    /// Fails if this release lacks one of `required_features`.
    pub fn check_features(&self) -> Result<()> {
        let mut features = self.required_features.iter();
        match features.find(|feature| !SUPPORTED_FEATURES.contains(&feature.as_str())) {
            Some(feature) => Err(Error::unavailable(format!(
                "table {:?} requires feature {feature:?}, which this release lacks; upgrade the node",
                self.name
            ))),
            None => Ok(()),
        }
    }

    /// Claims the table for a leader. It starts every swap by that leader.
    pub fn fence(&mut self, epoch: u64, leader_id: u64, pin_ttl: Duration) -> Result<()> {
        if self.is_fenced_against(epoch, leader_id) {
            return Err(Error::unavailable(format!(
                "the leader of epoch {epoch} was replaced by another of epoch {}",
                self.epoch
            )));
        }
        self.check_features()?;
        if epoch > self.epoch {
            self.abort_groups();
            // The new leader may have discarded damaged outcomes.
            self.fence_forwarded_writes();
        }
        (self.epoch, self.leader_id) = (epoch, leader_id);
        self.set_pin_ttl(pin_ttl);
        self.erase_legacy_causes();
        Ok(())
    }

    /// Earlier releases aborted a refused write with its error message, which may quote a row. The
    /// outcomes of an idle or dropped table never leave the head, so they would outlast the row.
    pub(crate) fn erase_legacy_causes(&mut self) {
        if std::mem::replace(&mut self.has_erased_causes, true) {
            return;
        }
        for outcome in &mut self.recent_outcomes {
            if let Err(Rejection::Aborted(cause)) = &mut outcome.result
                && !outcome.transaction.operation.is_scheduled()
            {
                *cause = "it ended under an earlier release".into();
            }
        }
    }

    /// Opens a transaction, or returns the one that has the same `request_id` or bound key.
    pub fn open(
        &mut self,
        archived: &ArchivedOutcomes,
        request_id: u64,
        request: &OpenRequest,
    ) -> Result<TransactionState> {
        if let Some(incarnation) = request.incarnation {
            self.check_incarnation(incarnation)?;
        }
        if let Some(state) = self.find_by_request_id(archived, request_id) {
            return Ok(state);
        }
        let key = request.idempotency_key.as_ref();
        let key_hash = key.map(|key| Fingerprint::compute(key.as_bytes()));
        let qualified_key = key_hash.map(|key| request.operation.qualify_key(key));
        if let Some(first) = qualified_key.and_then(|key| self.find_by_key(archived, key)) {
            if let TransactionState::Closed(outcome) = &first {
                self.check_replay(outcome, "the Idempotency-Key")?;
            }
            first
                .transaction()
                .check_repeat(request.operation, request.fingerprint)?;
            return match (&first, request.fingerprint) {
                (TransactionState::Open(transaction), None) => Err(create_key_error(transaction)),
                _ => Ok(first),
            };
        }
        self.check_admission(request)?;
        if request.operation.is_listed_build() {
            self.check_build_capacity(archived)?;
        }
        let since_serial = request
            .since_version
            .map(|it| self.resolve_since_serial(it));
        let transaction = Transaction {
            id: TransactionId {
                number: self.next_transaction_number,
                request_id,
            },
            operation: request.operation,
            base: self.latest,
            key_hash,
            fingerprint: request.fingerprint,
            description: request.description.clone(),
            format_version: FORMAT_VERSION,
            staging: None,
            since_serial: since_serial.transpose()?,
        };
        if request.is_purge {
            self.last_purge_number = transaction.id.number;
        }
        if !request.text_columns.is_empty() {
            self.pending_text_columns
                .insert(transaction.id, request.text_columns.clone());
        }
        self.next_transaction_number += 1;
        self.transactions
            .insert(transaction.id, transaction.clone());
        Ok(TransactionState::Open(transaction))
    }

    /// Returns the outcome that [`Self::open`] would replay for `idempotency_key`.
    pub(crate) fn find_outcome_by_key(
        &self,
        archived: &ArchivedOutcomes,
        operation: Operation,
        idempotency_key: &str,
    ) -> Result<Outcome> {
        let key = operation.qualify_key(Fingerprint::compute(idempotency_key.as_bytes()));
        let Some(TransactionState::Closed(first)) = self.find_by_key(archived, key) else {
            return Err(Error::not_found("the Idempotency-Key has no outcome"));
        };
        self.check_replay(&first, "the Idempotency-Key")?;
        first.transaction.check_repeat(operation, None)?;
        Ok(first)
    }

    /// Closes the transaction unless it is already closed, and returns whichever outcome won.
    pub fn abort(
        &mut self,
        archived: &ArchivedOutcomes,
        id: TransactionId,
        rejection: &Rejection,
        summary: &Bytes,
    ) -> Result<Outcome> {
        Ok(match self.get_transaction(archived, id)? {
            TransactionState::Closed(outcome) => outcome,
            TransactionState::Open(open) => self.close(open, Err(rejection.clone()), summary),
        })
    }

    /// Fails with `Unavailable` if the transaction closed so long ago that its outcome is gone.
    pub fn get_transaction(
        &self,
        archived: &ArchivedOutcomes,
        id: TransactionId,
    ) -> Result<TransactionState> {
        let state = self.find_by_request_id(archived, id.request_id);
        match state.filter(|state| state.transaction().id == id) {
            Some(state) => Ok(state),
            None if self.is_closed(id) => Err(Error::unavailable(format!(
                "the outcome of transaction {id} is unknown: table {:?} has no record of it",
                self.name
            ))),
            None => Err(Error::not_found(format!(
                "table {:?} has no transaction {id}",
                self.name
            ))),
        }
    }

    pub fn has_open_transaction(&self, operation: Operation) -> bool {
        self.transactions
            .values()
            .any(|open| open.operation == operation)
    }

    /// Returns the columns without a type that get a text index from an open build.
    pub(crate) fn list_pending_text_columns(&self) -> Vec<String> {
        let names = self.pending_text_columns.values().flatten();
        names.cloned().collect()
    }

    /// See [`Transaction::rebuilds_stored_rows`].
    pub fn has_open_rebuild(&self) -> bool {
        (self.transactions.values()).any(Transaction::rebuilds_stored_rows)
    }

    /// Returns the id from which on `auto_index` may compact fragments, unless an open build may read any.
    pub fn find_first_compactable_id(&self) -> Option<FragmentId> {
        let mut rebuilds = self
            .transactions
            .values()
            .filter(|it| it.rebuilds_stored_rows());
        rebuilds.try_fold(0, |id, it| {
            Some(id.max(*self.first_unread_ids.get(&it.id)?))
        })
    }

    /// Sets or removes the entry of an open build in [`Self::first_unread_ids`].
    pub fn set_first_unread_id(&mut self, build: TransactionId, id: Option<FragmentId>) {
        match id.filter(|_| self.transactions.contains_key(&build)) {
            Some(id) => self.first_unread_ids.insert(build, id),
            None => self.first_unread_ids.remove(&build),
        };
    }

    /// Whether `id` is open in neither this head nor any later one.
    pub fn is_closed(&self, id: TransactionId) -> bool {
        id.number < self.next_transaction_number && !self.transactions.contains_key(&id)
    }

    /// Aborts every open transaction, and fences the writes that are on their way to a group.
    pub(crate) fn abort_transactions(&mut self, cause: &str) {
        self.fence_forwarded_writes();
        for transaction in std::mem::take(&mut self.transactions).into_values() {
            self.close(
                transaction,
                Err(Rejection::Aborted(cause.into())),
                &Bytes::new(),
            );
        }
    }

    pub(super) fn close(
        &mut self,
        transaction: Transaction,
        result: Result<Committed, Rejection>,
        summary: &Bytes,
    ) -> Outcome {
        self.record_outcome(Outcome {
            transaction,
            result: result.map_err(Rejection::shorten_message),
            summary: summary.clone(),
            writes: WriteRecords::default(),
        })
    }

    pub(super) fn record_outcome(&mut self, outcome: Outcome) -> Outcome {
        self.transactions.remove(&outcome.transaction.id);
        self.first_unread_ids.remove(&outcome.transaction.id);
        self.first_purges.remove(&outcome.transaction.id);
        self.pending_text_columns.remove(&outcome.transaction.id);
        self.hold_staged_files(&outcome.transaction);
        let builds = self.transactions.values();
        let builds = builds.filter(|it| it.operation.is_scheduled());
        let build_base = builds
            .clone()
            .flat_map(|it| it.base)
            .map(|base| base.id)
            .min();
        self.dropped_indexes
            .retain(|_, version| build_base.is_some_and(|base| base < *version));
        self.compacted_fragments.retain(|(version, source_ids)| {
            builds.clone().any(|build| {
                let first_unread_id = self.first_unread_ids.get(&build.id);
                // Any other import has segments only of its own fragments.
                (build.rebuilds_stored_rows() || build.operation == Operation::AutoIndex)
                    && build.base.is_some_and(|base| base.id < *version)
                    && first_unread_id.is_none_or(|first| source_ids.iter().any(|id| id < first))
            })
        });
        self.recent_outcomes.push(outcome.clone());
        outcome
    }

    pub(super) fn find_by_key(
        &self,
        archived: &ArchivedOutcomes,
        key: Fingerprint,
    ) -> Option<TransactionState> {
        if let Some(open) = self
            .transactions
            .values()
            .find(|it| it.get_bound_key() == Some(key))
        {
            return Some(TransactionState::Open(open.clone()));
        }
        let recent = self
            .recent_outcomes
            .iter()
            .find_map(|it| it.resolve_key(key));
        recent
            .or_else(|| archived.find_by_key(key))
            .map(TransactionState::Closed)
    }

    pub(super) fn check_absence(&self) -> Result<()> {
        match self.latest {
            Some(_) => Err(Error::conflict(format!(
                "table {:?} already exists",
                self.name
            ))),
            None => Ok(()),
        }
    }

    fn find_by_request_id(
        &self,
        archived: &ArchivedOutcomes,
        request_id: u64,
    ) -> Option<TransactionState> {
        let is_match = |transaction: &Transaction| transaction.id.request_id == request_id;
        let archived = archived.find_by_request_id(request_id);
        if let Some(open) = self.transactions.values().find(|open| is_match(open)) {
            return Some(TransactionState::Open(open.clone()));
        }
        let mut outcomes = self.recent_outcomes.iter();
        let outcome = outcomes.find(|outcome| is_match(&outcome.transaction));
        outcome.or(archived).cloned().map(TransactionState::Closed)
    }

    /// Every leader holds the requests and the outcomes of all recorded builds.
    fn check_build_capacity(&self, archived: &ArchivedOutcomes) -> Result<()> {
        let open = self.transactions.values();
        let open_bytes = open.map(|open| open.description.len()).sum();
        let recent = self.recent_outcomes.iter().map(Outcome::count_build_bytes);
        let closed_bytes = archived.build_bytes + recent.sum::<usize>();
        for (state, size_bytes, max_bytes) in [
            ("running", open_bytes, MAX_OPEN_DESCRIPTION_BYTES),
            ("recently ended", closed_bytes, MAX_BUILD_OUTCOME_BYTES),
        ] {
            if size_bytes >= max_bytes {
                let message = format!(
                    "the {state} builds of table {:?} take {size_bytes} bytes; the limit is \
                     {max_bytes}",
                    self.name
                );
                return Err(Error::new(ErrorKind::Overloaded, message));
            }
        }
        Ok(())
    }

    fn check_admission(&self, request: &OpenRequest) -> Result<()> {
        if request.operation == Operation::Create {
            validate_table_name(&self.name)?;
            self.check_absence()?;
        } else {
            self.get_latest()?;
        }
        if request.description.len() > MAX_DESCRIPTION_BYTES {
            let message = format!(
                "the {} request has {} bytes; the limit is {MAX_DESCRIPTION_BYTES}",
                request.operation.as_str(),
                request.description.len()
            );
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        if self.transactions.len() >= MAX_OPEN_TRANSACTION_COUNT {
            let message = format!(
                "table {:?} already has {MAX_OPEN_TRANSACTION_COUNT} open transactions",
                self.name
            );
            return Err(Error::new(ErrorKind::Overloaded, message));
        }
        Ok(())
    }
}

pub(super) fn create_key_error(owner: &Transaction) -> Error {
    Error::conflict(format!(
        "the Idempotency-Key is in use by transaction {}",
        owner.id
    ))
}
