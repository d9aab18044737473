//! The part of the leading coordinator that changes tables.

mod ages;
mod batch;
mod cleanup;
mod committer;
mod hash_filter;
mod keep_alives;
mod listing;
mod references;
mod repair;
mod reservation;
mod summaries;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, FragmentId, Result};
use stagedex_storage::Store;
use tokio::sync::{mpsc, oneshot, watch};

use self::ages::LeaderClock;
use self::batch::Snapshot;
use self::cleanup::CleanupState;
pub use self::cleanup::{BuildGarbage, CleanupReport, Garbage};
use self::committer::{Command, Committer, Pending, Reply};
use self::keep_alives::KeepAlives;
pub use self::repair::{LeaseCheck, RepairCandidate, RepairOptions, RepairReport, RepairState};
use crate::format::{MetadataStore, is_damage, list_expected_head_paths, read_expected_head};
use crate::{
    CommitResponse, Fingerprint, Head, IndexCheck, Manifest, ManifestLoader, NoPublisher,
    Operation, Publisher, Settings, TableClient, TableCommand, TableRequest, TableResponse,
    TransactionId, TransactionState, TransactionStatus, validate_table_name,
};

/// A head that this leader has fenced, and its latest manifest.
#[derive(Clone, Debug)]
pub struct TableState {
    pub head: Arc<Head>,
    /// `None` if the table does not exist.
    pub manifest: Option<Arc<Manifest>>,
}

impl From<&Snapshot> for TableState {
    fn from(snapshot: &Snapshot) -> Self {
        Self {
            head: snapshot.stored.head.clone(),
            manifest: snapshot
                .latest
                .as_ref()
                .map(|stored| stored.manifest.clone()),
        }
    }
}

#[derive(Clone, Debug)]
pub enum LeaderEvent {
    /// A head changed. It is sent before the replies to the requests that changed it.
    Changed(TableState),
    /// Another leader, of the same or a higher `epoch`, has acted, and this one has stopped.
    Deposed { epoch: u64 },
}

/// What all committers of a leader share.
struct LeaderContext {
    store: Store,
    epoch: u64,
    leader_id: u64,
    clock: LeaderClock,
    settings: Settings,
    check_index: Box<IndexCheck>,
    publisher: Arc<dyn Publisher>,
    loader: ManifestLoader,
    events: mpsc::UnboundedSender<LeaderEvent>,
    is_stopped: AtomicBool,
}

impl LeaderContext {
    fn check_active(&self) -> Result<()> {
        if self.is_stopped.load(Ordering::Relaxed) {
            return Err(self.create_stopped_error());
        }
        Ok(())
    }

    fn create_stopped_error(&self) -> Error {
        Error::unavailable(format!("the leader of epoch {} has stopped", self.epoch))
    }

    fn observe_head(&self, head: &Head) -> Result<()> {
        let is_fenced = head.is_fenced_against(self.epoch, self.leader_id);
        if is_fenced && !self.is_stopped.swap(true, Ordering::Relaxed) {
            self.send_event(LeaderEvent::Deposed { epoch: head.epoch });
        }
        self.check_active()
    }

    fn send_event(&self, event: LeaderEvent) {
        // A host that does not need events drops the receiver.
        self.events.send(event).ok();
    }
}

/// The leader's handle to the committer of one table.
struct TableHandle {
    context: Arc<LeaderContext>,
    metadata: MetadataStore,
    sender: mpsc::UnboundedSender<Pending>,
    last_snapshot: watch::Receiver<Option<Snapshot>>,
    /// Held for a whole cleanup pass.
    cleanup: tokio::sync::Mutex<CleanupState>,
    /// See [`Committer::swap_lock`].
    swap_lock: Arc<tokio::sync::Mutex<()>>,
    keep_alives: KeepAlives,
    /// Set while the last cleanup pass has found objects that are newer than the head.
    lineage_error: Mutex<Option<Error>>,
}

impl TableHandle {
    async fn execute(&self, command: Command) -> Result<Reply> {
        let (sender, receiver) = oneshot::channel();
        // If the committer has stopped, this drops `sender`, which `receiver` reports.
        self.sender.send(Pending { command, sender }).ok();
        receiver
            .await
            .map_err(|_| self.context.create_stopped_error())?
    }

    async fn execute_request(&self, command: TableCommand) -> Result<TableResponse> {
        let reply = self.execute(Command::Request(command)).await?;
        let response = reply
            .response
            .ok_or_else(|| Error::internal("the committer gave no response"))?;
        // A drop has no manifest, so only a checkpoint shows it to a repair.
        if let TableResponse::Commit(CommitResponse::Closed(outcome))
        | TableResponse::Status(TransactionStatus::Closed(outcome)) = &response
            && outcome.transaction.operation == Operation::Drop
            && outcome.result.is_ok()
        {
            let checkpoints = self.metadata.list_checkpoints().await?;
            cleanup::ensure_checkpoint(self, &checkpoints, &reply.snapshot.stored.head).await?;
        }
        Ok(response)
    }

    async fn read_snapshot(&self) -> Result<Snapshot> {
        Ok(self.execute(Command::Inspect).await?.snapshot)
    }
}

/// The leader of one epoch. Every call fences its table first. Clones share all state.
#[derive(Clone)]
pub struct Leader {
    context: Arc<LeaderContext>,
    tables: Arc<Mutex<BTreeMap<String, Arc<TableHandle>>>>,
}

impl Leader {
    /// `epoch` must be at least 1. Of several leaders with one epoch, each table admits the first.
    pub fn new(
        store: Store,
        epoch: u64,
        settings: Settings,
    ) -> (Self, mpsc::UnboundedReceiver<LeaderEvent>) {
        Self::with_hooks(
            store,
            epoch,
            settings,
            Box::new(|_, _| Ok(())),
            Arc::new(NoPublisher),
        )
    }

    /// Like [`Self::new`], but refuses a commit that pairs an index with a schema that fails
    /// `check_index`, and pushes each new manifest to `publisher`.
    pub fn with_hooks(
        store: Store,
        epoch: u64,
        settings: Settings,
        check_index: Box<IndexCheck>,
        publisher: Arc<dyn Publisher>,
    ) -> (Self, mpsc::UnboundedReceiver<LeaderEvent>) {
        let (events, receiver) = mpsc::unbounded_channel();
        let context = Arc::new(LeaderContext {
            loader: ManifestLoader::new(store.clone()),
            leader_id: store.environment().generate_random(),
            clock: LeaderClock::new(store.environment().clone()),
            store,
            epoch,
            settings,
            check_index,
            publisher,
            events,
            is_stopped: AtomicBool::new(false),
        });
        let tables = Arc::default();
        (Self { context, tables }, receiver)
    }

    pub fn loader(&self) -> &ManifestLoader {
        &self.context.loader
    }

    /// Identifies the term. Epochs can repeat.
    pub fn id(&self) -> u64 {
        self.context.leader_id
    }

    /// Returns the latest state that this leader has seen. It sends no request.
    pub fn find_cached_state(&self, table: &str) -> Option<TableState> {
        let handle = self.tables.lock().get(table)?.clone();
        handle.last_snapshot.borrow().as_ref().map(TableState::from)
    }

    /// Makes all further calls fail with `Unavailable`. A swap in flight may still land.
    pub fn stop(&self) {
        self.context.is_stopped.store(true, Ordering::Relaxed);
        self.tables.lock().clear();
    }

    pub async fn handle_request(&self, request: TableRequest) -> Result<TableResponse> {
        let TableRequest { table, command } = request;
        let handle = match &command {
            // A probe, which must not wait for a swap.
            TableCommand::Pin(versions) if versions.is_empty() => {
                return self.context.check_active().map(|()| TableResponse::Pin);
            }
            TableCommand::Open { request, .. } if request.operation == Operation::Create => {
                validate_table_name(&table)?;
                self.start_committer(&table)?
            }
            _ => self.find_table(&table).await?,
        };
        if let TableCommand::Open { .. }
        | TableCommand::OpenUncontended { .. }
        | TableCommand::OpenGroup { .. }
        | TableCommand::CommitGroup { .. } = command
            && let Some(error) = handle.lineage_error.lock().clone()
        {
            return Err(error);
        }
        let is_keep_alive = matches!(command, TableCommand::KeepAlive(_));
        let response = handle.execute_request(command).await?;
        if is_keep_alive && let TableResponse::Status(TransactionStatus::Open(open)) = &response {
            let (keep_alives, id) = (&handle.keep_alives, open.transaction.id);
            keep_alives.record_keep_alive(&handle.metadata, id).await?;
        }
        Ok(response)
    }

    /// Returns the path of every table's head. Dropped tables still need cleanup. It reads no head,
    /// so that an unreadable one affects only its table.
    pub async fn list_head_paths(&self) -> Result<Vec<String>> {
        list_expected_head_paths(&self.context.store).await
    }

    /// Returns the name in the head at `head_path`, or `None` if no table has been created there.
    pub async fn read_table_name(&self, head_path: &str) -> Result<Option<String>> {
        let head = read_expected_head(&self.context.store, head_path).await?;
        Ok(head.map(|head| head.name))
    }

    /// Returns the table's current state. No swap by an earlier leader can land afterwards.
    pub async fn fence_table(&self, table: &str) -> Result<TableState> {
        let snapshot = self.find_table(table).await?.read_snapshot().await?;
        Ok(TableState::from(&snapshot))
    }

    /// See [`Head::get_transaction`]. The transactions of a dropped table are found only until its
    /// name is reused.
    pub async fn get_transaction(
        &self,
        table: &str,
        id: TransactionId,
    ) -> Result<TransactionState> {
        let handle = self.find_table(table).await?;
        let command = Command::Request(TableCommand::KeepAlive(id));
        let reply = handle.execute(command).await;
        // To the leader's own callers, an outcome that is no longer recorded is unknown.
        let Reply { response, snapshot } = reply.map_err(|error| match error.kind {
            ErrorKind::Expired => Error::unavailable(error),
            _ => error,
        })?;
        match response {
            Some(TableResponse::Status(TransactionStatus::Open(open))) => {
                Ok(TransactionState::Open(open.transaction))
            }
            Some(TableResponse::Status(TransactionStatus::Closed(outcome))) => {
                let head = &snapshot.stored.head;
                if let Some(incarnation) = head.latest.and(outcome.get_incarnation()) {
                    head.check_incarnation(incarnation)?;
                }
                Ok(TransactionState::Closed(outcome))
            }
            response => Err(Error::internal(format!("unexpected {response:?}"))),
        }
    }

    /// Returns the running and the recorded builds of the table's current incarnation, oldest first.
    pub async fn list_builds(&self, table: &str) -> Result<Vec<TransactionState>> {
        let snapshot = self.find_table(table).await?.read_snapshot().await?;
        snapshot.list_builds()
    }

    /// Like [`Self::list_builds`], but does not queue behind a swap in flight, and may omit its effect.
    /// The result includes all that any leader has acknowledged: a read of the head shows that no
    /// other has acted.
    pub async fn list_acknowledged_builds(&self, table: &str) -> Result<Vec<TransactionState>> {
        let handle = self.find_table(table).await?;
        let stored = handle.metadata.read_head(None).await?;
        self.context.observe_head(&stored.head)?;
        let snapshot = handle.last_snapshot.borrow().clone();
        let create_error = || Error::unavailable(format!("table {table:?} is not fenced yet"));
        snapshot.ok_or_else(create_error)?.list_builds()
    }

    /// Like [`Self::list_builds`], but sends no request, so another leader may have changed them.
    pub fn list_cached_builds(&self, table: &str) -> Option<Vec<TransactionState>> {
        let handle = self.tables.lock().get(table)?.clone();
        let snapshot = handle.last_snapshot.borrow().clone();
        snapshot?.list_builds().ok()
    }

    /// Delays the row changes of other transactions until `id` closes or `duration` has elapsed, and
    /// returns the state that they must leave unchanged. A `duration` of zero ends the delay.
    pub async fn reserve_rows(
        &self,
        table: &str,
        id: TransactionId,
        duration: Duration,
    ) -> Result<TableState> {
        let handle = self.find_table(table).await?;
        let reply = handle.execute(Command::Reserve(id, duration)).await?;
        Ok(TableState::from(&reply.snapshot))
    }

    /// See [`crate::Head::first_unread_ids`]. Returns a state that includes the change.
    pub async fn set_first_unread_id(
        &self,
        table: &str,
        build: TransactionId,
        id: Option<FragmentId>,
    ) -> Result<TableState> {
        let handle = self.find_table(table).await?;
        let reply = handle.execute(Command::SetFirstUnreadId(build, id)).await?;
        Ok(TableState::from(&reply.snapshot))
    }

    /// Whether `idempotency_key` belongs to a running or recorded build, of any incarnation.
    pub async fn is_build_key(&self, table: &str, idempotency_key: &str) -> Result<bool> {
        let snapshot = self.find_table(table).await?.read_snapshot().await?;
        let key_hash = Some(Fingerprint::compute(idempotency_key.as_bytes()));
        let mut builds = snapshot.iterate_builds();
        Ok(builds.any(|state| state.transaction().get_bound_key() == key_hash))
    }

    /// Aborts unresponsive writers, expires versions and outcomes, and deletes garbage. Call it for each
    /// table every `cleanup_interval`: expiry compares passes. A dry run changes nothing.
    pub async fn run_cleanup(
        &self,
        table: &str,
        dry_run: bool,
        build_garbage: &BuildGarbage<'_>,
    ) -> Result<CleanupReport> {
        let handle = self.find_table(table).await?;
        cleanup::run_pass(&handle, dry_run, build_garbage).await
    }

    /// Replaces a damaged or missing head, or a damaged archive. A repeat finds the table intact.
    pub async fn repair_table(
        &self,
        table: &str,
        options: &RepairOptions,
        check_lease: &LeaseCheck<'_>,
    ) -> Result<RepairReport> {
        let metadata = MetadataStore::new(self.context.store.clone(), table);
        if !metadata.has_history().await? {
            match self.find_table(table).await {
                Err(error) if is_damage(&error) => {}
                result => drop(result?),
            }
        }
        let handle = self.start_committer(table)?;
        repair::run_repair(&handle, options, check_lease).await
    }

    /// Starts no committer for a name without a head, so that such requests leave no state.
    async fn find_table(&self, table: &str) -> Result<Arc<TableHandle>> {
        if !self.tables.lock().contains_key(table) {
            self.context.check_active()?;
            let metadata = MetadataStore::new(self.context.store.clone(), table);
            let stored = metadata.read_head(None).await?;
            metadata.check_head_is_not_lost(&stored.head).await?;
            if stored.head.is_unwritten() {
                stored.head.get_latest()?;
            }
        }
        self.start_committer(table)
    }

    /// Returns the table's handle, after starting its committer unless it is running.
    fn start_committer(&self, table: &str) -> Result<Arc<TableHandle>> {
        let mut tables = self.tables.lock();
        self.context.check_active()?;
        if let Some(handle) = tables.get(table) {
            return Ok(handle.clone());
        }
        let store = &self.context.store;
        let metadata = MetadataStore::new(store.clone(), table);
        let (sender, receiver) = mpsc::unbounded_channel();
        let committer = Committer::new(self.context.clone(), metadata.clone());
        let (last_snapshot, swap_lock) = (committer.watch_snapshot(), committer.swap_lock.clone());
        store.environment().spawn(Box::pin(committer.run(receiver)));
        let handle = Arc::new(TableHandle {
            context: self.context.clone(),
            metadata,
            sender,
            last_snapshot,
            swap_lock,
            cleanup: tokio::sync::Mutex::default(),
            keep_alives: KeepAlives::new(self.context.settings.orphan_timeout),
            lineage_error: Mutex::default(),
        });
        tables.insert(table.into(), handle.clone());
        Ok(handle)
    }
}

#[async_trait]
impl TableClient for Leader {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        self.handle_request(request).await
    }
}
