//! The queue of each table's small writes, and the task that commits them group by group.

use std::collections::{BTreeMap, VecDeque};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_table::{Leader, Manifest, OpenTransaction, Rejection, TableCommand};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::commit::{GroupCommit, GroupEnd, send_group_command};
use super::decoding::{Action, decode_write};
use super::linger::{is_burst, wait_for_burst, wait_for_clients};
use super::lookup_merges::LookupMerges;
use super::member::{Group, Member};
use super::stored_rows::StoredRows;
use crate::Writer;
use crate::block_cache::BlockCache;
use crate::key_cache::KeyCache;
use crate::small_write::{GroupClient, GroupOutcome, GroupReply, SmallWrite};
use crate::transaction::{AbortOnDrop, WriteTransaction};

/// For the bodies and the decoded rows of all tables.
const QUEUE_BYTES: usize = 512 << 20;
/// The memory of a queued write apart from its rows.
const MEMBER_OVERHEAD_BYTES: u64 = 8 << 10;
const BLOCK_CACHE_BYTES: u64 = 256 << 20;
const KEY_CACHE_BYTES: u64 = 256 << 20;

/// Commits the small writes of all tables for the term of one leader. Clones share all state.
#[derive(Clone)]
pub struct GroupOwner(Arc<OwnerState>);

struct OwnerState {
    writer: Writer,
    leader: Leader,
    /// A table has an entry exactly while its task runs.
    queues: Mutex<BTreeMap<String, VecDeque<Member>>>,
    /// One permit for each byte.
    memory: Arc<Semaphore>,
    lookup_merges: LookupMerges,
}

impl GroupOwner {
    /// Shares the limits and the publisher of `writer`.
    pub fn new(writer: &Writer, leader: Leader) -> Self {
        let mut writer = writer.clone().with_loader(leader.loader().clone());
        writer.block_cache = Some(BlockCache::new(BLOCK_CACHE_BYTES));
        writer.key_cache = Some(KeyCache::new(KEY_CACHE_BYTES));
        Self(Arc::new(OwnerState {
            writer,
            leader,
            queues: Mutex::default(),
            memory: Semaphore::new(QUEUE_BYTES).into(),
            lookup_merges: LookupMerges::new(),
        }))
    }

    pub fn leader_id(&self) -> u64 {
        self.0.leader.id()
    }
}

#[async_trait]
impl GroupClient for GroupOwner {
    async fn submit_write(&self, write: SmallWrite) -> Result<GroupReply> {
        let (leader, table) = (&self.0.leader, write.table.clone());
        let state = match leader.find_cached_state(&table) {
            Some(state) => Some(state),
            None => match leader.fence_table(&table).await {
                Err(error) if error.is_retryable() => return Err(error),
                state => state.ok(),
            },
        };
        let manifest = state.and_then(|state| state.manifest);
        let incarnation = manifest.as_ref().map(|it| it.version.incarnation);
        let mut outcome = match manifest {
            Some(manifest) => self.0.run_write(write, manifest).await?,
            None => GroupOutcome::Declined,
        };
        let head = leader.find_cached_state(&table).map(|state| state.head);
        if !matches!(outcome, GroupOutcome::Committed(_))
            && incarnation.is_some()
            && head
                .as_ref()
                .is_some_and(|it| it.get_incarnation() != incarnation)
        {
            let rejection = Rejection::Aborted(format!("table {table:?} was dropped"));
            outcome = GroupOutcome::Failed(rejection.to_error());
        }
        Ok(GroupReply {
            outcome,
            fencing_token: head.map_or(0, |head| head.next_transaction_number),
        })
    }
}

impl OwnerState {
    /// `manifest` is the latest version when `write` arrived.
    async fn run_write(
        self: &Arc<Self>,
        write: SmallWrite,
        manifest: Arc<Manifest>,
    ) -> Result<GroupOutcome> {
        let (table, identity) = (write.table.clone(), write.identity);
        let body_bytes = write.content.count_bytes();
        let body_memory = self.reserve_memory(body_bytes)?;
        let decoder_slots = &self.writer.choose_limits().decoder_slots;
        let slot = decoder_slots.acquire_slot(body_bytes, 1).await;
        let decode = slot.run_work(move || Ok(decode_write(&write, &manifest)));
        let write = decode.await?;
        // The group needs a slot too.
        drop(slot);
        let write = match write {
            Ok(write) => write,
            Err(outcome) => return Ok(outcome),
        };
        let (sender, receiver) = oneshot::channel();
        let row_bytes = match write.action {
            Action::DeleteMatches(_) => 0,
            _ => write.size_bytes,
        };
        let member = Member {
            identity,
            write: Arc::new(write),
            sender,
            _memory: [
                body_memory,
                self.reserve_memory(row_bytes + MEMBER_OVERHEAD_BYTES)?,
            ],
        };
        let start_task = |table: &String| {
            tokio::spawn(self.clone().drain_queue(table.clone()));
            VecDeque::new()
        };
        self.queues
            .lock()
            .entry(table)
            .or_insert_with_key(start_task)
            .push_back(member);
        receiver.await.map_err(Error::unavailable)
    }

    fn reserve_memory(&self, size_bytes: u64) -> Result<OwnedSemaphorePermit> {
        let permits = self
            .memory
            .clone()
            .try_acquire_many_owned(size_bytes as u32);
        permits.map_err(|_| {
            let message = format!("the leader's queued writes would exceed {QUEUE_BYTES} bytes");
            Error::new(ErrorKind::Overloaded, message)
        })
    }

    async fn drain_queue(self: Arc<Self>, table: String) {
        let (mut open, mut deferred) = (None, Vec::new());
        let environment = self.writer.store.environment();
        while let Some(mut group) = self.take_group(&table, deferred) {
            let start_time = environment.now();
            // A panic must not leave the table with a queue and no task.
            let run = AssertUnwindSafe(self.run_group(&table, &mut group, open.take()));
            let result = run.catch_unwind().await;
            let reply = match result.unwrap_or_else(|_| Err(Error::internal("it panicked"))) {
                Ok(next) => {
                    open = next;
                    GroupOutcome::Declined
                }
                // Not `Overloaded`, since the commit may have landed.
                Err(error) if error.is_retryable() => {
                    GroupOutcome::Failed(Error::unavailable(error))
                }
                // The cause concerns all remaining writes, and each reports it.
                Err(error) => {
                    tracing::warn!(table, kind = ?error.kind, "a write group failed");
                    GroupOutcome::Declined
                }
            };
            group.remove_members(|_, _| Some(reply.clone()));
            let queued_count = self.count_queued_writes(&table);
            let write_count = group.send_replies();
            deferred = group.deferred;
            if open.is_some() && deferred.is_empty() {
                let arrivals = || self.count_queued_writes(&table) - queued_count;
                let duration = environment.now() - start_time;
                wait_for_clients(environment, write_count, queued_count, duration, arrivals).await;
            }
        }
        if let Some(open) = open {
            drop(AbortOnDrop::new(&self.writer, &table, open.transaction.id));
        }
    }

    fn count_queued_writes(&self, table: &str) -> usize {
        self.queues.lock().get(table).map_or(0, VecDeque::len)
    }

    /// Returns the oldest writes, after those that are `deferred`. Without any, it removes the queue.
    fn take_group(&self, table: &str, deferred: Vec<Member>) -> Option<Group> {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(table)?;
        deferred
            .into_iter()
            .rev()
            .for_each(|it| queue.push_front(it));
        let mut group = Group::default();
        group.take_members(queue);
        if group.members.is_empty() {
            queues.remove(table);
            return None;
        }
        Some(group)
    }

    /// Adds the writes that have arrived during the `opening` of `transaction`, and the rest of their burst.
    async fn admit_burst(
        &self,
        transaction: &WriteTransaction<'_>,
        group: &mut Group,
        opening: Duration,
    ) {
        let (table, environment) = (transaction.table, self.writer.store.environment());
        let start_time = environment.now();
        let take_members = |group: &mut Group| {
            if let Some(queue) = self.queues.lock().get_mut(table) {
                group.take_members(queue);
            }
        };
        let earlier_count = group.members.len();
        take_members(group);
        let taken_count = group.members.len() - earlier_count;
        if !is_burst(0, taken_count) || !group.deferred.is_empty() {
            return;
        }
        // An idle table's keys and footers are not cached. The evaluation reports any error.
        let prefetch = async {
            let (manifest, mut writes) =
                (transaction.load_base_manifest().await?, group.list_writes());
            writes.retain(|write| write.schema == manifest.schema);
            StoredRows::read_rows(transaction, &manifest, writes).await
        };
        let arrivals = || taken_count + self.count_queued_writes(table);
        _ = tokio::join!(prefetch, wait_for_burst(environment, opening, arrivals));
        take_members(group);
        let lingering = environment.now() - start_time;
        tracing::debug!(table, ?opening, ?lingering, "admitted a burst of writes");
    }

    /// Commits `group` in the transaction `open`, or else in a new one. Returns that of the next group.
    async fn run_group(
        &self,
        table: &str,
        group: &mut Group,
        mut open: Option<OpenTransaction>,
    ) -> Result<Option<OpenTransaction>> {
        let environment = self.writer.store.environment();
        let mut opening = None;
        if open.is_none() {
            let start_time = environment.now();
            let command = TableCommand::OpenGroup {
                request_id: environment.generate_random(),
                writes: group.list_identities(),
            };
            let response = send_group_command(&self.writer, &self.leader, table, command).await?;
            group.remove_excluded(response.excluded);
            open = response.open;
            opening = Some(environment.now() - start_time);
        }
        let Some(open) = open else {
            return Ok(None);
        };
        let guard = AbortOnDrop::new(&self.writer, table, open.transaction.id);
        let transaction = WriteTransaction::new(&self.writer, table, open);
        if let Some(opening) = opening.filter(|_| group.deferred.is_empty()) {
            self.admit_burst(&transaction, group, opening).await;
        }
        let is_shared = group.members.len() > 1;
        let has_next_group = || is_shared || self.count_queued_writes(table) > 0;
        let commit = GroupCommit::new(&transaction, &self.lookup_merges).commit_group(
            group,
            &self.leader,
            has_next_group,
        );
        match transaction.keep_alive_during(commit).await {
            Ok(GroupEnd::Closed(next)) => {
                guard.disarm();
                Ok(next)
            }
            Err(error) if error.is_retryable() => Err(error),
            result => {
                guard.abort("no write of its group could commit").await;
                result.map(|_| None)
            }
        }
    }
}
