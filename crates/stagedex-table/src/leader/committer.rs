//! The task that makes all of a leader's swaps of one head.
//!
//! Commands that arrive during a swap form the next one. Every transition is idempotent, so a
//! lost race and an unknown outcome get the same treatment: read the head and apply the commands
//! again.
//!
//! ```text
//! swap 7 -> 8 unknown | read 8 (ours)   | the commands find their outcomes; nothing to write
//! swap 7 -> 8 unknown | read 7          | a second swap 7 -> 8; at most one of the two lands
//! swap 7 -> 8 unknown | read higher epoch | step down; the writer asks the new leader
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Error, ErrorKind, FragmentId, Result};
use stagedex_storage::WriteOutcome;
use tokio::sync::{mpsc, oneshot, watch};

use super::ages::is_object_older;
use super::batch::{Batch, CleanupPlan, Snapshot};
use super::cleanup::OUTCOME_RETENTION;
use super::reservation::Reservation;
use super::{LeaderContext, LeaderEvent, TableState};
use crate::client::ATTEMPT_TIMEOUT;
use crate::format::{
    Archive, MetadataStore, Placeholder, StoredHead, StoredManifest, StoredWatermark,
};
use crate::{
    ArchivedOutcomes, CommitRequest, CommitResponse, Head, TableCommand, TableResponse,
    TransactionId,
};

const MAX_BATCH_SIZE: usize = 256;
/// Only an earlier leader and one swap of pins in a row compete with the committer.
const MAX_ATTEMPT_COUNT: usize = 32;
/// No attempt starts later than this, since the writers have given up by then.
const BATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// A commit that waits for a reservation gets [`TableResponse::Queued`] within this time.
const QUEUED_INTERVAL: Duration = Duration::from_secs(ATTEMPT_TIMEOUT.as_secs() / 4);

#[expect(clippy::large_enum_variant, reason = "most commands are requests")]
pub(super) enum Command {
    Request(TableCommand),
    Cleanup(CleanupPlan),
    /// Only fences the table and reads it.
    Inspect,
    /// Delays the row changes of all other transactions for a duration.
    Reserve(TransactionId, Duration),
    SetFirstUnreadId(TransactionId, Option<FragmentId>),
}

pub(super) struct Reply {
    /// Set for [`Command::Request`].
    pub response: Option<TableResponse>,
    /// A state that was current at some time between the command and this reply.
    pub snapshot: Snapshot,
}

pub(super) struct Pending {
    pub command: Command,
    pub sender: oneshot::Sender<Result<Reply>>,
}

impl Pending {
    fn get_commit(&self) -> Option<&CommitRequest> {
        match &self.command {
            Command::Request(
                TableCommand::Commit(request) | TableCommand::CommitGroup { request, .. },
            ) => Some(request),
            _ => None,
        }
    }

    /// Whether the command must wait for the reservation of `holder`.
    fn is_blocked(&self, holder: Option<TransactionId>) -> bool {
        let transaction = match (&self.command, self.get_commit()) {
            (Command::Reserve(transaction, _), _) => *transaction,
            (_, Some(request)) if request.change.is_row_change() => request.transaction,
            _ => return false,
        };
        holder.is_some_and(|holder| holder != transaction)
    }
}

/// What one swap decided.
#[derive(Default)]
struct Decisions {
    /// By position in the queue.
    responses: BTreeMap<usize, Result<Option<TableResponse>>>,
    stale_transaction: Option<TransactionId>,
    requested_reservation: Option<(TransactionId, Duration)>,
}

pub(super) struct Committer {
    context: Arc<LeaderContext>,
    metadata: MetadataStore,
    /// The last state that was read or written. Pins and other leaders make it stale.
    snapshot: Snapshot,
    /// Shares `snapshot`, once this leader has fenced it.
    snapshot_sender: watch::Sender<Option<Snapshot>>,
    archived: ArchivedOutcomes,
    watermark: StoredWatermark,
    queue: VecDeque<Pending>,
    reservation: Reservation,
    /// Held during each batch, and by a repair that has lost a race against one.
    pub swap_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Committer {
    pub fn new(context: Arc<LeaderContext>, metadata: MetadataStore) -> Self {
        let stored = StoredHead::new(Head::new(&metadata.table));
        Self {
            context,
            metadata,
            snapshot: Snapshot {
                stored,
                latest: None,
                latest_error: None,
                archive: Arc::default(),
            },
            snapshot_sender: watch::Sender::default(),
            archived: ArchivedOutcomes::default(),
            watermark: StoredWatermark::default(),
            queue: VecDeque::new(),
            reservation: Reservation::default(),
            swap_lock: Arc::default(),
        }
    }

    pub fn watch_snapshot(&self) -> watch::Receiver<Option<Snapshot>> {
        self.snapshot_sender.subscribe()
    }

    /// Runs until the leader stops. Commands that are still queued then get no reply.
    pub async fn run(mut self, mut receiver: mpsc::UnboundedReceiver<Pending>) {
        let environment = self.context.store.environment().clone();
        let mut notification_time = Duration::ZERO;
        while self.context.check_active().is_ok() {
            while let Ok(pending) = receiver.try_recv() {
                self.queue.push_back(pending);
            }
            let now = environment.now();
            self.sort_queue(now);
            let reservation = self.reservation.get_holder(now);
            let holder = reservation.map(|(holder, _)| holder);
            if holder.is_some() && now >= notification_time {
                self.notify_blocked_commits(holder);
                notification_time = now + QUEUED_INTERVAL;
            }
            if !self.queue.iter().all(|pending| pending.is_blocked(holder)) {
                let _guard = self.swap_lock.clone().lock_owned().await;
                let result = self.confirm_batch(holder).await;
                self.send_replies(result);
                continue;
            }
            let received = match reservation {
                Some((_, remaining)) => {
                    let timeout = remaining.min(notification_time - now);
                    environment.timeout(timeout, receiver.recv()).await
                }
                None => Some(receiver.recv().await),
            };
            match received {
                Some(None) => return,
                pending => self.queue.extend(pending.flatten()),
            }
        }
    }

    /// Removes abandoned commands, and puts the commits in the order of their turns. Other commands keep
    /// their positions.
    fn sort_queue(&mut self, now: Duration) {
        self.queue.retain(|pending| !pending.sender.is_closed());
        let mut slots = Vec::from_iter(self.queue.drain(..).map(Some));
        let mut commits = Vec::new();
        for slot in &mut slots {
            if let Some(pending) = slot
                && let Some(id) = pending.get_commit().map(|request| request.transaction)
            {
                self.reservation.record_arrival(id, now);
                let is_group = matches!(
                    pending.command,
                    Command::Request(TableCommand::CommitGroup { .. })
                );
                commits.push((self.reservation.get_priority(id, is_group), slot.take()));
            }
        }
        commits.sort_by_key(|&(priority, _)| priority);
        let mut commits = commits.into_iter().filter_map(|(_, pending)| pending);
        (self.queue).extend(
            slots
                .into_iter()
                .filter_map(|slot| slot.or_else(|| commits.next())),
        );
    }

    /// Without a response, their writers would take the leader for unreachable.
    fn notify_blocked_commits(&mut self, holder: Option<TransactionId>) {
        for pending in std::mem::take(&mut self.queue) {
            if matches!(pending.command, Command::Request(TableCommand::Commit(_)))
                && pending.is_blocked(holder)
            {
                let (response, snapshot) = (Some(TableResponse::Queued), self.snapshot.clone());
                pending.sender.send(Ok(Reply { response, snapshot })).ok();
            } else {
                self.queue.push_back(pending);
            }
        }
    }

    /// Like [`Self::decide_batch`], but returns only once no older head can hide a commit.
    async fn confirm_batch(&mut self, holder: Option<TransactionId>) -> Result<Decisions> {
        let decisions = self.decide_batch(holder).await?;
        let head = &self.snapshot.stored.head;
        if head.has_watermark {
            (self.metadata.advance_watermark(head, &mut self.watermark)).await?;
        }
        Ok(decisions)
    }

    async fn decide_batch(&mut self, holder: Option<TransactionId>) -> Result<Decisions> {
        // A swap proves that the snapshot was current. Without one, only a read does.
        // A damaged manifest may have been repaired.
        let mut is_fresh =
            self.snapshot.stored.head.is_unwritten() || self.snapshot.latest_error.is_some();
        let environment = self.context.store.environment().clone();
        let deadline = environment.now() + BATCH_TIMEOUT;
        for _ in (0..MAX_ATTEMPT_COUNT).take_while(|_| environment.now() < deadline) {
            if is_fresh {
                self.reload_snapshot().await?;
            }
            self.context.check_active()?;
            let restore_sources = self.load_restore_sources().await;
            let swap_time = self
                .metadata
                .read_legacy_swap_time(&self.snapshot.stored)
                .await?;
            let mut batch = Batch::new(&self.context, &self.snapshot, &self.archived)?;
            batch.head.legacy_swap_time = swap_time;
            let decisions = self.apply_queue(&mut batch, holder, restore_sources);
            match batch.finish() {
                None if is_fresh => return Ok(decisions),
                None => {}
                // The next attempt reads it, and only then checks that the name is unused.
                Some(_) if self.snapshot.stored.version.is_none() => {
                    (self.metadata)
                        .write_placeholder(Placeholder::Creation, None)
                        .await?;
                }
                Some((mut next, objects)) => {
                    self.metadata.write_objects(objects).await?;
                    let swap = self
                        .metadata
                        .swap_head(&self.snapshot.stored, &next.stored.head);
                    if let WriteOutcome::Applied(version) = swap.await? {
                        next.stored.version = Some(version);
                        self.replace_snapshot(next);
                        return Ok(decisions);
                    }
                }
            }
            is_fresh = true;
        }
        Err(Error::unavailable(format!(
            "no swap of the head of table {:?} was confirmed within {MAX_ATTEMPT_COUNT} attempts \
             and {BATCH_TIMEOUT:?}",
            self.metadata.table
        )))
    }

    fn apply_queue(
        &self,
        batch: &mut Batch<'_>,
        mut holder: Option<TransactionId>,
        mut restore_sources: BTreeMap<usize, Result<Arc<StoredManifest>>>,
    ) -> Decisions {
        let (mut decisions, mut batch_size) = (Decisions::default(), 0);
        for (index, pending) in self.queue.iter().enumerate() {
            if batch_size == MAX_BATCH_SIZE {
                break;
            }
            let response = match &pending.command {
                _ if pending.is_blocked(holder) => continue,
                Command::Inspect => batch.check_latest().map(|()| None),
                Command::Reserve(..) if batch.check_latest().is_err() => {
                    batch.check_latest().map(|()| None)
                }
                &Command::Reserve(transaction, duration) => {
                    holder = Some(transaction);
                    decisions.requested_reservation = Some((transaction, duration));
                    Ok(None)
                }
                &Command::SetFirstUnreadId(build, id) => {
                    batch.head.set_first_unread_id(build, id);
                    Ok(None)
                }
                Command::Cleanup(plan) => batch.apply_cleanup(plan).map(|()| None),
                Command::Request(command) => restore_sources
                    .remove(&index)
                    .transpose()
                    .and_then(|source| batch.apply_command(command, source))
                    .map(Some),
            };
            let commit = match &response {
                Ok(Some(TableResponse::Commit(commit))) => Some(commit),
                Ok(Some(TableResponse::Group(group))) => group.commit.as_ref(),
                _ => None,
            };
            if let Some(CommitResponse::Stale { .. }) = commit {
                holder = pending.get_commit().map(|request| request.transaction);
                decisions.stale_transaction = holder;
            }
            // It adds nothing to the head, and the first group of a burst is queued behind it.
            let is_contended = matches!(response, Ok(Some(TableResponse::Contended { .. })));
            batch_size += usize::from(!is_contended);
            decisions.responses.insert(index, response);
        }
        decisions
    }

    /// Loads the manifest that each queued restore names, by position in the queue.
    async fn load_restore_sources(&self) -> BTreeMap<usize, Result<Arc<StoredManifest>>> {
        let head = &self.snapshot.stored.head;
        let mut sources = BTreeMap::new();
        for (index, pending) in self.queue.iter().enumerate() {
            let version = pending
                .get_commit()
                .and_then(|r| head.resolve_restored_version(r));
            let record = version.and_then(|version| {
                let mut records = self.snapshot.archive.iterate_versions(head);
                records.find(|record| record.id == version)
            });
            if let Some(record) = record {
                let source = self.context.loader.load_stored(&head.name, record);
                sources.insert(index, source.await);
            }
        }
        sources
    }

    fn send_replies(&mut self, result: Result<Decisions>) {
        let mut decisions = match result {
            Ok(decisions) => decisions,
            Err(error) => {
                for pending in self.queue.drain(..) {
                    pending.sender.send(Err(error.clone())).ok();
                }
                return;
            }
        };
        if let Some(id) = decisions.stale_transaction {
            self.reservation
                .grant(id, self.context.store.environment().now());
        }
        if let Some((id, duration)) = decisions.requested_reservation {
            let now = self.context.store.environment().now();
            self.reservation.grant_until(id, now + duration);
        }
        self.reservation.release_closed(&self.snapshot.stored.head);
        for (index, pending) in std::mem::take(&mut self.queue).into_iter().enumerate() {
            let Some(response) = decisions.responses.remove(&index) else {
                self.queue.push_back(pending);
                continue;
            };
            if let Some(request) = pending.get_commit() {
                self.reservation.record_decision(request.transaction);
            }
            let snapshot = self.snapshot.clone();
            let reply = response.map(|response| Reply { response, snapshot });
            pending.sender.send(reply).ok();
        }
    }

    async fn reload_snapshot(&mut self) -> Result<()> {
        let previous = Some(&self.snapshot.stored);
        let read = |stored| self.load_snapshot(stored, false);
        let next = match self.metadata.read_with_head(previous, read).await {
            // The head did not change meanwhile, so no sweep is the cause.
            Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => {
                let read = |stored| self.load_snapshot(stored, true);
                self.metadata.read_with_head(previous, read).await?
            }
            result => result?,
        };
        self.replace_snapshot(next);
        Ok(())
    }

    /// With `allows_damage`, a damaged latest manifest becomes [`Snapshot::latest_error`].
    async fn load_snapshot(&self, stored: StoredHead, allows_damage: bool) -> Result<Snapshot> {
        let (head, cached) = (&stored.head, &self.snapshot);
        self.context.observe_head(head)?;
        if head.is_unwritten() {
            self.check_name_is_unused().await?;
        }
        let known = &cached.stored.head;
        if head.next_transaction_number < known.next_transaction_number
            || head.next_serial < known.next_serial
        {
            let evidence = format!("this leader has seen sequence number {}", known.sequence);
            return Err(self.metadata.create_older_head_error(&evidence));
        }
        let (latest, latest_error) = match (head.latest, &cached.latest) {
            (Some(record), Some(latest)) if record.manifest == latest.id => {
                (Some(latest.clone()), None)
            }
            (Some(record), _) => match self.context.loader.load_stored(&head.name, &record).await {
                Err(error)
                    if allows_damage && matches!(error.kind, ErrorKind::DamagedFile { .. }) =>
                {
                    (None, Some(error))
                }
                result => (Some(result?), None),
            },
            (None, _) => (None, None),
        };
        let archive = if head.archive == cached.stored.head.archive
            && cached.archive.check_version_chunks().is_ok()
        {
            cached.archive.clone()
        } else if allows_damage {
            Arc::new(self.load_intact_archive(head).await?)
        } else {
            Arc::new(cached.archive.reload(&self.metadata, head).await?)
        };
        Ok(Snapshot {
            stored,
            latest,
            latest_error,
            archive,
        })
    }

    /// Fails while a damaged chunk may hold the outcome for an idempotency key that is still promised.
    async fn load_intact_archive(&self, head: &Head) -> Result<Archive> {
        let metadata = &self.metadata;
        let archive = self.snapshot.archive.reload_intact(metadata, head).await?;
        if let Some((error, id)) = archive.outcome_error.as_ref().zip(head.archive) {
            // Every archived outcome was published before the record was written.
            let path = metadata.layout.get_metadata_path(id);
            let write_time = archive.get_last_write_time(head);
            if !(self
                .context
                .clock
                .has_elapsed(write_time, OUTCOME_RETENTION)
                && is_object_older(&metadata.store, &path, OUTCOME_RETENTION).await?)
            {
                return Err(error.clone());
            }
            tracing::warn!(table = %metadata.table, %error, "discarding damaged outcomes");
        }
        Ok(archive)
    }

    /// A head precedes every other object of its table, and is never deleted. A new head would
    /// restart the counters, and so make the objects of a lost one garbage.
    async fn check_name_is_unused(&self) -> Result<()> {
        let MetadataStore {
            store,
            layout,
            table,
        } = &self.metadata;
        let checkpoints = self.metadata.list_checkpoints().await?;
        if !self.metadata.has_history().await? {
            // They are of a table whose objects an operator has deleted.
            let mut paths = Vec::from_iter(checkpoints.into_iter().map(|it| it.object.path));
            paths.extend(
                store
                    .updates_missing_keys()
                    .then(|| self.metadata.get_watermark_path()),
            );
            return store.delete(&paths).await;
        }
        let cause = format!(
            "it does not exist, but table {table:?} has objects below {}/ or {}/; do not put back \
             an older head, which lacks the later commits; run `stagedex table repair`, restore a \
             whole backup to an empty prefix, or stop all nodes and delete those objects to \
             discard the table",
            store.get_bucket_key(&layout.get_prefix()),
            store.get_bucket_key(&layout.get_checkpoint_prefix())
        );
        Err(Error::damaged_file(&layout.get_head_path(), cause))
    }

    fn replace_snapshot(&mut self, next: Snapshot) {
        let previous = std::mem::replace(&mut self.snapshot, next);
        let (head, previous_head) = (&self.snapshot.stored.head, &previous.stored.head);
        if !Arc::ptr_eq(&self.snapshot.archive, &previous.archive) {
            self.snapshot
                .archive
                .update_outcomes(&previous.archive, &mut self.archived);
        }
        if let Some((latest, record)) = self.snapshot.latest.as_ref().zip(head.latest)
            && head.latest != previous_head.latest
        {
            self.context.loader.insert(&head.name, latest.clone());
            let delta = latest.compute_delta(previous.latest.as_deref());
            self.context
                .publisher
                .push_manifest(&head.name, record, delta);
        }
        let is_changed = head.sequence != previous_head.sequence || previous.latest_error.is_some();
        // To the host, a state without a manifest is that of a dropped table.
        if !is_changed || head.epoch != self.context.epoch || self.snapshot.latest_error.is_some() {
            return;
        }
        self.snapshot_sender
            .send_replace(Some(self.snapshot.clone()));
        let state = TableState::from(&self.snapshot);
        self.context.send_event(LeaderEvent::Changed(state));
    }
}
