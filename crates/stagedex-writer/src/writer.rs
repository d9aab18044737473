//! Row changes that take one request.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{Column, ColumnType, ErrorKind, FileSource, Result, codec};
use stagedex_rows::{FragmentCache, Input, declare_schema};
use stagedex_storage::{EncodedFile, Store};
use stagedex_table::{
    Change, CommitRequest, Committed, Fingerprint, GroupedWrite, Manifest, ManifestLoader,
    NoPublisher, OpenRequest, Operation, Outcome, Publisher, Rejection, SegmentClient, TableClient,
    TransactionClient, TransactionStatus,
};
use tokio::runtime::Handle;

use crate::RowBody;
use crate::block_cache::{BlockCache, CachedFiles};
use crate::commit::{Regrouping, create_regrouping_error};
use crate::edit_queues::EditQueues;
use crate::forwarding::{Forwarder, PendingCopies};
use crate::key_cache::KeyCache;
use crate::limits::{WriteLimits, WriterOptions};
use crate::model_cache::ModelCache;
use crate::slots::SMALL_INPUT_BYTES;
use crate::small_write::{
    GroupClient, MAX_GROUPED_BODY_BYTES, MAX_GROUPED_FILTER_BYTES, SmallWrite, WriteContent,
};
use crate::transaction::{AbortOnDrop, GuardedStatus, WriteTransaction};

const FOOTER_CACHE_BYTES: u64 = 64 << 20;

type HasSpareMemory = Arc<dyn Fn() -> bool + Send + Sync>;

/// The response to a row change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct WriteResult {
    /// The version that the change committed.
    pub version: u64,
    /// The number of rows written or deleted.
    pub row_count: u64,
    /// The writes that share a version take effect in this order, which starts at 0.
    #[serde(default)]
    #[schema(required)]
    pub sequence: u32,
}

impl From<Committed> for WriteResult {
    fn from(committed: Committed) -> Self {
        Self {
            version: committed.version.number,
            row_count: committed.row_count,
            sequence: committed.sequence,
        }
    }
}

enum RowChange<'a> {
    Append(Input),
    /// With the column of `if_greater`, like `Update`.
    Upsert(Input, Option<&'a str>),
    Update(Input, Option<&'a str>),
    Delete(&'a str),
    RestoreIndexes(u64),
    /// A change that writes no file.
    Metadata(Operation, Change),
}

/// Changes the rows of any table. Clones share memory limits and caches.
///
/// With an idempotency key, a repeated request returns the first result, and the same key with
/// another body is a conflict. A request that fails does not use up its key.
#[derive(Clone)]
pub struct Writer {
    pub(crate) store: Store,
    pub(crate) client: TransactionClient,
    pub(crate) publisher: Arc<dyn Publisher>,
    pub(crate) loader: ManifestLoader,
    pub(crate) cache: FragmentCache,
    pub(crate) models: ModelCache,
    /// Only the writer of a [`crate::GroupOwner`] has this cache and the next.
    pub(crate) block_cache: Option<BlockCache>,
    pub(crate) key_cache: Option<KeyCache>,
    pub(crate) forwarder: Option<Forwarder>,
    pub(crate) segment_client: Option<Arc<dyn SegmentClient>>,
    edit_queues: EditQueues,
    limits: Arc<WriteLimits>,
    spare_limits: Option<(Arc<WriteLimits>, HasSpareMemory)>,
}

impl Writer {
    pub fn new(store: Store, client: Arc<dyn TableClient>, options: WriterOptions) -> Self {
        Self {
            client: TransactionClient::new(client, store.environment().clone()),
            publisher: Arc::new(NoPublisher),
            loader: ManifestLoader::new(store.clone()),
            cache: FragmentCache::new(FOOTER_CACHE_BYTES),
            models: ModelCache::new(options.model_cache_bytes),
            limits: Arc::new(WriteLimits::new(options)),
            spare_limits: None,
            block_cache: None,
            key_cache: None,
            forwarder: None,
            segment_client: None,
            edit_queues: EditQueues::default(),
            store,
        }
    }

    /// Makes commits wait until `publisher` has prepared them.
    #[must_use]
    pub fn with_publisher(self, publisher: Arc<dyn Publisher>) -> Self {
        Self { publisher, ..self }
    }

    /// Makes the small writes of a contended table join the groups of the owner that `client` reaches.
    #[must_use]
    pub fn with_group_client(self, client: Arc<dyn GroupClient>) -> Self {
        Self {
            forwarder: Some(Forwarder::new(client, self.store.environment().clone())),
            ..self
        }
    }

    /// Makes the workers that `client` reaches index the appends of many fragments.
    #[must_use]
    pub fn with_segment_client(self, client: Arc<dyn SegmentClient>) -> Self {
        Self {
            segment_client: Some(client),
            ..self
        }
    }

    /// Shares the manifests of `loader`, which saves a write the read of its base version.
    #[must_use]
    pub fn with_loader(self, loader: ManifestLoader) -> Self {
        Self { loader, ..self }
    }

    /// Makes the requests that start while `has_spare_memory` use `options`, as a separate budget.
    #[must_use]
    pub fn with_spare_memory(
        self,
        options: WriterOptions,
        has_spare_memory: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        Self {
            spare_limits: Some((
                Arc::new(WriteLimits::new(options)),
                Arc::new(has_spare_memory),
            )),
            ..self
        }
    }

    pub(crate) fn choose_limits(&self) -> &WriteLimits {
        match &self.spare_limits {
            Some((limits, has_spare_memory)) if has_spare_memory() => limits,
            _ => &self.limits,
        }
    }

    pub(crate) fn create_file_source(&self) -> Box<dyn FileSource> {
        let Some(cache) = self.block_cache.clone() else {
            return Box::new(self.store.create_file_source(Handle::current()));
        };
        // All writes of a group wait for its hundreds of small reads.
        let store = self.store.clone().with_low_latency();
        let store = store.create_file_source(Handle::current());
        Box::new(CachedFiles { cache, store })
    }

    /// Saves later writes the reads of a new file.
    pub(crate) fn cache_file(&self, encoded: &EncodedFile) {
        if let Some(cache) = &self.block_cache {
            cache.insert_file(encoded);
        }
    }

    /// Adds the rows of `body`. Keys need not be unique.
    pub async fn append(
        &self,
        table: &str,
        body: RowBody,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResult> {
        self.write_rows(table, Operation::Append, body, idempotency_key)
            .await
    }

    /// Adds the rows of `body`, and deletes all other rows with their keys. Of several rows in
    /// `body` with one key, only the last is kept and counted.
    pub async fn upsert(
        &self,
        table: &str,
        body: RowBody,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResult> {
        self.write_rows(table, Operation::Upsert, body, idempotency_key)
            .await
    }

    /// Gives the values in `body` to every row that has one of its keys, and keeps the omitted values.
    pub async fn update(
        &self,
        table: &str,
        body: RowBody,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResult> {
        self.write_rows(table, Operation::Update, body, idempotency_key)
            .await
    }

    /// Adds a column that is null in the existing rows, and returns the new version.
    pub async fn add_column(
        &self,
        table: &str,
        name: String,
        column_type: ColumnType,
        idempotency_key: Option<&str>,
    ) -> Result<u64> {
        let change = RowChange::Metadata(
            Operation::AddColumn,
            Change::AddColumn { name, column_type },
        );
        Ok(self
            .change_rows(table, &change, idempotency_key)
            .await?
            .version
            .number)
    }

    /// Deletes the rows that match the SQL predicate `filter` when the delete takes effect.
    pub async fn delete(
        &self,
        table: &str,
        filter: &str,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResult> {
        let content =
            (filter.len() <= MAX_GROUPED_FILTER_BYTES).then(|| WriteContent::Filter(filter.into()));
        self.submit_write(table, &RowChange::Delete(filter), content, idempotency_key)
            .await
    }

    /// Commits a version that equals `version`.
    pub async fn restore_table(
        &self,
        table: &str,
        version: u64,
        idempotency_key: Option<&str>,
    ) -> Result<Committed> {
        let change = RowChange::Metadata(Operation::Restore, Change::Restore { version });
        self.change_rows(table, &change, idempotency_key).await
    }

    /// Commits a version without the index `name`, and returns its number. The index `next_default`
    /// inherits its age.
    pub async fn drop_index(
        &self,
        table: &str,
        name: &str,
        next_default: Option<String>,
        idempotency_key: Option<&str>,
    ) -> Result<u64> {
        let name = name.into();
        let change = match next_default {
            Some(next_default) => Change::DropDefaultIndex { name, next_default },
            None => Change::DropIndex { name },
        };
        let change = RowChange::Metadata(Operation::DropIndex, change);
        Ok(self
            .change_rows(table, &change, idempotency_key)
            .await?
            .version
            .number)
    }

    /// Commits the indexes of `version` over the current rows, and returns the new version. This
    /// process first indexes the rows that they lack.
    pub async fn restore_indexes(
        &self,
        table: &str,
        version: u64,
        idempotency_key: Option<&str>,
    ) -> Result<u64> {
        let change = RowChange::RestoreIndexes(version);
        Ok(self
            .change_rows(table, &change, idempotency_key)
            .await?
            .version
            .number)
    }

    async fn write_rows(
        &self,
        table: &str,
        operation: Operation,
        body: RowBody,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResult> {
        let (name, format, if_greater) = (body.name.clone(), body.format, body.if_greater.clone());
        let partition_types = body.partition_types.clone();
        let (input, mut memory) = self.receive_input(body).await?;
        let mut content = None;
        let is_small =
            input.size_bytes() <= MAX_GROUPED_BODY_BYTES && input.work_bytes() <= SMALL_INPUT_BYTES;
        if self.forwarder.is_some() && is_small {
            content = Some(WriteContent::Rows {
                name,
                content_type: format.content_type().into(),
                partition_types,
                if_greater: if_greater.clone(),
                bytes: self.load_input(&input, &mut memory).await?,
            });
        }
        let change = match operation {
            Operation::Upsert => RowChange::Upsert(input, if_greater.as_deref()),
            Operation::Update => RowChange::Update(input, if_greater.as_deref()),
            _ => RowChange::Append(input),
        };
        self.submit_write(table, &change, content, idempotency_key)
            .await
    }

    /// Commits `change` in a group if it has `content`, its table is contended and the owner accepts it.
    /// Otherwise it commits alone.
    async fn submit_write(
        &self,
        table: &str,
        change: &RowChange<'_>,
        content: Option<WriteContent>,
        idempotency_key: Option<&str>,
    ) -> Result<WriteResult> {
        let copies = PendingCopies::default();
        let Some((forwarder, content)) = self.forwarder.as_ref().zip(content) else {
            let commit =
                self.commit_alone(table, change, idempotency_key, &copies, Regrouping::Never);
            return commit.await.map(Into::into);
        };
        let (operation, fingerprint) = change.identify_request();
        if !forwarder.is_contended(table) {
            let request = OpenRequest::new(operation, idempotency_key);
            match self.open_uncontended(table, request).await? {
                Ok(status) => {
                    let run = self.run_transaction(
                        table,
                        change,
                        idempotency_key,
                        status,
                        Regrouping::IfContended,
                    );
                    match Box::pin(run).await {
                        Err(error) if error == create_regrouping_error() => {}
                        result => return result.map(Into::into),
                    }
                }
                Err(fencing_token) => forwarder.record_contention(table, fencing_token),
            }
        }
        // The leader may receive several copies of the write, so it always needs a key.
        let generate_random = || self.store.environment().generate_random();
        let key = idempotency_key.map_or_else(
            || format!("{:x}-{:x}", generate_random(), generate_random()),
            String::from,
        );
        let write = SmallWrite {
            table: table.into(),
            identity: GroupedWrite {
                key_hash: Fingerprint::compute(key.as_bytes()),
                fingerprint,
                operation,
                row_count: 0,
                fencing_token: 0,
            },
            content,
        };
        let commit_alone =
            |regrouping| self.commit_alone(table, change, Some(&key), &copies, regrouping);
        let result = forwarder.commit_write(&write, &copies, commit_alone).await;
        Ok(result.map_err(|error| copies.qualify_error(error))?.into())
    }

    async fn commit_alone(
        &self,
        table: &str,
        change: &RowChange<'_>,
        idempotency_key: Option<&str>,
        copies: &PendingCopies,
        regrouping: Regrouping,
    ) -> Result<Committed> {
        let _permit = match change {
            RowChange::Append(_) => None,
            _ => Some(self.edit_queues.acquire_permit(table).await?),
        };
        let request = OpenRequest::new(change.identify_request().0, idempotency_key);
        let status = self.open_transaction(table, request).await?;
        copies.record_fence();
        let run = self.run_transaction(table, change, idempotency_key, status, regrouping);
        Box::pin(run).await
    }

    async fn change_rows(
        &self,
        table: &str,
        change: &RowChange<'_>,
        idempotency_key: Option<&str>,
    ) -> Result<Committed> {
        let request = OpenRequest::new(change.identify_request().0, idempotency_key);
        let status = self.open_transaction(table, request).await?;
        self.run_transaction(table, change, idempotency_key, status, Regrouping::Never)
            .await
    }

    /// `first_status` is the response to the request that opened the transaction of `change`.
    async fn run_transaction(
        &self,
        table: &str,
        change: &RowChange<'_>,
        idempotency_key: Option<&str>,
        first_status: GuardedStatus,
        regrouping: Regrouping,
    ) -> Result<Committed> {
        let (operation, fingerprint) = change.identify_request();
        let (mut first_status, mut is_first_attempt) = (Some(first_status), true);
        let refusal = loop {
            let (status, guard) = match first_status.take() {
                Some(status) => status,
                None => {
                    let request = OpenRequest::new(operation, idempotency_key);
                    self.open_transaction(table, request).await?
                }
            };
            let open = match status {
                TransactionStatus::Open(open) => open,
                TransactionStatus::Closed(first) => {
                    return first.replay_result(fingerprint);
                }
            };
            let transaction = WriteTransaction {
                regrouping,
                ..WriteTransaction::new(self, table, open)
            };
            let outcome = match transaction.run_change(change, fingerprint, guard).await {
                Ok(outcome) => outcome,
                Err(error) => break error,
            };
            // With any other outcome, the commit has looked up the key.
            if let Err(rejection @ Rejection::Aborted(_)) = &outcome.result {
                break rejection.to_error();
            }
            // If another append fixed other types meanwhile, or a restore removed an added column,
            // this input may fit the new schema too.
            let Some(schema) = &transaction.open.schema else {
                return outcome.to_result();
            };
            let columns = &schema.columns;
            let may_change = columns.last().is_none_or(|column| column.is_optional)
                || columns.iter().any(Column::is_untyped);
            let may_have_lost_race = may_change
                && matches!(
                    outcome.result,
                    Err(Rejection::Conflict(_) | Rejection::Failed(_))
                );
            if !(may_have_lost_race && std::mem::take(&mut is_first_attempt)) {
                return outcome.to_result();
            }
        };
        self.client
            .confirm_refusal(table, operation, idempotency_key, fingerprint, refusal)
            .await
    }
}

impl RowChange<'_> {
    fn identify_request(&self) -> (Operation, Fingerprint) {
        let hash_rows = |input: &Input, if_greater: Option<&str>| {
            let hash = input.fingerprint().to_le_bytes();
            if_greater.map_or(Fingerprint(hash), |name| {
                Fingerprint::compute(&[&hash, name.as_bytes()].concat())
            })
        };
        match self {
            Self::Append(input) => (Operation::Append, hash_rows(input, None)),
            Self::Upsert(input, if_greater) => (Operation::Upsert, hash_rows(input, *if_greater)),
            Self::Update(input, if_greater) => (Operation::Update, hash_rows(input, *if_greater)),
            Self::Delete(filter) => (Operation::Delete, Fingerprint::compute(filter.as_bytes())),
            Self::RestoreIndexes(version) => (
                Operation::Restore,
                Fingerprint::compute(format!("indexes of {version}").as_bytes()),
            ),
            Self::Metadata(operation, change) => {
                (*operation, Fingerprint::compute(&codec::encode(change)))
            }
        }
    }
}

impl WriteTransaction<'_> {
    /// Commits `change`. Any other end, cancellation included, aborts the transaction.
    async fn run_change(
        &self,
        change: &RowChange<'_>,
        fingerprint: Fingerprint,
        guard: AbortOnDrop,
    ) -> Result<Outcome> {
        let result = self.keep_alive_during(async {
            if let Some(schema) = &self.open.schema {
                self.regrouping.check_schema(schema)?;
            }
            match change {
                RowChange::Append(input) => self.commit_input(input, fingerprint).await,
                RowChange::Metadata(_, change) => self.commit_metadata(change, fingerprint).await,
                RowChange::Update(input, if_greater) => {
                    self.commit_update(input, *if_greater, fingerprint).await
                }
                RowChange::Upsert(input, if_greater) => {
                    self.commit_upsert(input, *if_greater, fingerprint).await
                }
                RowChange::RestoreIndexes(version) => {
                    self.commit_index_restore(*version, fingerprint).await
                }
                RowChange::Delete(filter) => self.commit_delete(filter, fingerprint).await,
            }
        });
        let result = self.explain_damage(result.await).await;
        match &result {
            Ok(_) => guard.disarm(),
            // The leader may be unreachable, and the caller should not wait for it twice.
            Err(error) if error.is_retryable() => {}
            Err(_) => guard.abort("its request failed").await,
        }
        result
    }

    async fn commit_input(&self, input: &Input, fingerprint: Fingerprint) -> Result<Outcome> {
        let schema = self.choose_schema(input).await?;
        let uploaded = self.upload_input(input, 0, &schema, None).await?;
        self.commit_with_fingerprint(Change::Append(uploaded.rows), fingerprint)
            .await
    }

    async fn commit_with_fingerprint(
        &self,
        change: Change,
        fingerprint: Fingerprint,
    ) -> Result<Outcome> {
        let request = CommitRequest {
            fingerprint: Some(fingerprint),
            ..CommitRequest::new(self.id(), change)
        };
        self.commit_change(request).await
    }

    async fn commit_metadata(&self, change: &Change, fingerprint: Fingerprint) -> Result<Outcome> {
        if let Change::Restore { version } = *change {
            let source = self.pin_restore_source(version).await?;
            let commit = self.commit_restore(change, source.manifest(), fingerprint);
            return source.protect(commit).await;
        }
        let schema = self.get_schema()?;
        // The commit refuses a table without columns, and a name that exists.
        if let Change::AddColumn { name, column_type } = change
            && !schema.columns.is_empty()
            && schema.find_column(name).is_err()
        {
            let columns = schema
                .columns
                .iter()
                .map(|column| (column.name.clone(), column.column_type.clone()));
            declare_schema(
                &schema.key,
                columns
                    .chain([(name.clone(), column_type.clone())])
                    .collect(),
            )?;
        }
        self.commit_with_fingerprint(change.clone(), fingerprint)
            .await
    }

    /// Query nodes cannot preview a change of a version whose manifest is damaged, so the restore
    /// that repairs it is not announced.
    async fn commit_restore(
        &self,
        change: &Change,
        source: &Manifest,
        fingerprint: Fingerprint,
    ) -> Result<Outcome> {
        let request = CommitRequest {
            fingerprint: Some(fingerprint),
            ..CommitRequest::new(self.id(), change.clone())
        };
        // The leader gives no schema if it has found the damage. It may have the manifest cached.
        // Without a schema no file is checked: only a restore then permits the rebuild of an index.
        if self.open.schema.is_some() {
            let base = match self.load_base_manifest().await {
                Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => None,
                result => Some(result?),
            };
            self.verify_restored_files(base.as_deref(), source).await?;
            if base.is_some() && !self.is_base_manifest_damaged().await? {
                return self.commit_change(request).await;
            }
        }
        let client = &self.writer.client;
        client.commit_and_close(self.table, request).await
    }
}
