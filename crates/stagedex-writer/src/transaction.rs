//! An open transaction of a row writer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, FileRef, Result, Schema};
use stagedex_storage::EncodedFile;
use stagedex_table::{
    Manifest, ManifestLoader, OpenRequest, OpenTransaction, Operation, Rejection, Settings,
    TableLayout, TransactionClient, TransactionId, TransactionStatus,
};
use tokio::time::Instant;

use crate::Writer;
use crate::commit::Regrouping;
use crate::limits::WriteLimits;

/// A write of at most this size hands its files to the query nodes.
const MAX_ATTACHED_BYTES: u64 = 4 << 20;
const ABORT_RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Uploads {
    size_bytes: u64,
    /// All files so far, or none once they exceed [`MAX_ATTACHED_BYTES`].
    pub attachable_files: Vec<EncodedFile>,
}

/// Other writers wait during a rebase, so one that takes longer than this should not be repeated.
const MAX_INDEXING_REBASE_DURATION: Duration = Duration::from_secs(8);

/// Detects a transaction whose rebases exceed [`MAX_INDEXING_REBASE_DURATION`].
#[derive(Default)]
pub(crate) struct RebaseTimer {
    last_stale_time: Option<Duration>,
    /// Set after such a rebase. Further ones build no segment, and so leave rows uncovered.
    pub is_starving: bool,
}

pub(crate) struct WriteTransaction<'a> {
    pub writer: &'a Writer,
    pub limits: &'a WriteLimits,
    pub table: &'a str,
    pub open: OpenTransaction,
    pub uploads: Mutex<Uploads>,
    pub rebase_timer: Mutex<RebaseTimer>,
    pub regrouping: Regrouping,
}

impl<'a> WriteTransaction<'a> {
    pub fn new(writer: &'a Writer, table: &'a str, open: OpenTransaction) -> Self {
        Self {
            writer,
            limits: writer.choose_limits(),
            table,
            open,
            uploads: Mutex::default(),
            rebase_timer: Mutex::default(),
            regrouping: Regrouping::Never,
        }
    }

    pub fn id(&self) -> TransactionId {
        self.open.transaction.id
    }

    /// Returns the table's schema when the leader last answered; it may have no columns yet.
    pub fn get_schema(&self) -> Result<&Arc<Schema>> {
        self.open.schema.as_ref().ok_or_else(|| {
            let table = self.table;
            if self.open.transaction.base.is_none() {
                return Error::not_found(format!("table {table:?} does not exist"));
            }
            // A drop would have aborted the transaction, so the leader failed to load the schema.
            let cause = "the latest manifest is unreadable; the list of tables names its object";
            let directory = format!("{}/metadata/", TableLayout::new(table).get_prefix());
            Error::damaged_file(&directory, cause)
        })
    }

    pub async fn load_base_manifest(&self) -> Result<Arc<Manifest>> {
        self.load_base_with(&self.writer.loader).await
    }

    /// Reads the manifest of the base from the store, whatever this process has cached.
    pub async fn is_base_manifest_damaged(&self) -> Result<bool> {
        let loader = ManifestLoader::new(self.writer.store.clone());
        match self.load_base_with(&loader).await {
            Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => Ok(true),
            result => result.map(|_| false),
        }
    }

    async fn load_base_with(&self, loader: &ManifestLoader) -> Result<Arc<Manifest>> {
        let base = self.open.transaction.base;
        let base = base.ok_or_else(|| Error::internal("the transaction has no base"))?;
        loader.load_manifest(self.table, &base).await
    }

    pub fn get_file_path(&self, name: &str) -> String {
        TableLayout::new(self.table).get_file_path(self.id(), name)
    }

    /// Returns a path that no other request or attempt of this transaction writes.
    pub fn create_unique_path(&self, extension: &str) -> String {
        let environment = self.writer.store.environment();
        let nonce = u128::from(environment.generate_random()) << 64
            | u128::from(environment.generate_random());
        self.get_file_path(&format!("{nonce:032x}.{extension}"))
    }

    /// Uploads a file that query nodes load before the commit.
    pub async fn upload_file(&self, encoded: EncodedFile) -> Result<FileRef> {
        {
            let mut uploads = self.uploads.lock();
            uploads.size_bytes += encoded.file.size_bytes;
            uploads.attachable_files.push(encoded.clone());
            if uploads.size_bytes > MAX_ATTACHED_BYTES {
                uploads.attachable_files.clear();
            }
        }
        self.writer.store.upload_verified_file(encoded).await
    }

    pub async fn keep_alive_during<T>(&self, work: impl Future<Output = T>) -> T {
        let client = &self.writer.client;
        client.keep_alive_during(self.table, &self.open, work).await
    }

    /// Records that another change of rows has preceded a commit.
    pub fn record_stale_commit(&self) {
        let (mut timer, now) = (
            self.rebase_timer.lock(),
            self.writer.store.environment().now(),
        );
        let previous_time = timer.last_stale_time.replace(now);
        timer.is_starving |=
            previous_time.is_some_and(|time| now - time > MAX_INDEXING_REBASE_DURATION);
    }

    /// Whether a commit has been stale, after which the leader may delay other writers for this one.
    pub fn has_stale_commit(&self) -> bool {
        self.rebase_timer.lock().last_stale_time.is_some()
    }

    /// Cleanup removes the files of a closed transaction, and the versions that it held. So if `result`
    /// reports damage and the transaction has been aborted, this returns the cause of that instead.
    pub async fn explain_damage<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error) = &result
            && matches!(error.kind, ErrorKind::DamagedFile { .. })
            && let Ok(TransactionStatus::Closed(outcome)) =
                self.writer.client.keep_alive(self.table, self.id()).await
        {
            outcome.to_result()?;
        }
        result
    }
}

/// The leader's response to a request that opens a transaction, and the guard that aborts it.
pub(crate) type GuardedStatus = (TransactionStatus, AbortOnDrop);

impl Writer {
    /// Opens a transaction that no other request can continue. If this future is dropped, a task still
    /// awaits the leader's response, and drops the guard.
    pub(crate) async fn open_transaction(
        &self,
        table: &str,
        request: OpenRequest,
    ) -> Result<GuardedStatus> {
        let (client, table) = (self.client.clone(), table.to_owned());
        let task = tokio::spawn(async move {
            let status = client.open(&table, request).await?;
            Ok(guard_status(client, table, status))
        });
        task.await.map_err(Error::internal)?
    }

    /// Aborts, in the background, the transaction of a group that a swap with an unknown outcome may
    /// have opened with `request_id`. Opening it again also fences that swap.
    pub(crate) fn abort_unconfirmed_group(&self, table: &str, request_id: u64) {
        let (client, table) = (self.client.clone(), table.to_owned());
        tokio::spawn(async move {
            let request = OpenRequest::new(Operation::Write, None);
            let open = || client.open_with_id(&table, request_id, request.clone());
            if let Ok(status) = retry_in_background(open).await {
                drop(guard_status(client, table, status));
            }
        });
    }

    /// Like [`Self::open_transaction`], for [`TransactionClient::open_uncontended`].
    pub(crate) async fn open_uncontended(
        &self,
        table: &str,
        request: OpenRequest,
    ) -> Result<Result<GuardedStatus, u64>> {
        let (client, table) = (self.client.clone(), table.to_owned());
        let task = tokio::spawn(async move {
            let status = client.open_uncontended(&table, request).await?;
            Ok(status.map(|status| guard_status(client, table, status)))
        });
        task.await.map_err(Error::internal)?
    }
}

/// An open transaction holds all later versions, so a step of an abort that no request awaits is repeated
/// until the default orphan timeout, also after errors of the store that are not retryable.
async fn retry_in_background<T, F: Future<Output = Result<T>>>(send: impl Fn() -> F) -> Result<T> {
    use ErrorKind::{Conflict, Expired, NotFound};
    let deadline = Instant::now() + Settings::default().orphan_timeout;
    loop {
        match send().await {
            Err(error)
                if !matches!(error.kind, Conflict | Expired | NotFound)
                    && Instant::now() < deadline =>
            {
                tokio::time::sleep(ABORT_RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

fn guard_status(
    client: TransactionClient,
    table: String,
    status: TransactionStatus,
) -> GuardedStatus {
    let guard = AbortOnDrop(match &status {
        TransactionStatus::Open(open) => Some((client, table, open.transaction.id)),
        TransactionStatus::Closed(_) => None,
    });
    (status, guard)
}

/// Aborts a transaction in the background when its request is dropped or gives up.
pub(crate) struct AbortOnDrop(Option<(TransactionClient, String, TransactionId)>);

impl AbortOnDrop {
    pub fn new(writer: &Writer, table: &str, id: TransactionId) -> Self {
        Self(Some((writer.client.clone(), table.into(), id)))
    }

    pub fn disarm(mut self) {
        self.0 = None;
    }

    /// Closes the transaction without a commit. If that fails, it is repeated in the background.
    /// `cause` is stored, so it must not be an error's message, which may quote a row.
    pub async fn abort(self, cause: &'static str) {
        if let Some((client, table, id)) = &self.0 {
            let rejection = Rejection::Aborted(cause.into());
            if client
                .abort(table, *id, rejection, Bytes::new())
                .await
                .is_ok()
            {
                self.disarm();
            }
        }
    }
}

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        // Without a runtime the process is exiting.
        let (Some((client, table, id)), Ok(runtime)) =
            (self.0.take(), tokio::runtime::Handle::try_current())
        else {
            return;
        };
        runtime.spawn(async move {
            let rejection = Rejection::Aborted("its request did not complete".into());
            let abort = || client.abort(&table, id, rejection.clone(), Bytes::new());
            if let Err(error) = retry_in_background(abort).await {
                tracing::warn!(table, transaction = %id, %error, "abort failed");
            }
        });
    }
}
