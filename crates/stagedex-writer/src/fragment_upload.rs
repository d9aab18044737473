//! Decodes an input, encodes it as fragments and uploads them, in parallel and in bounded memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use stagedex_core::{Column, Error, IndexKind, MemoryFiles, Result, Schema, check_job};
use stagedex_index::{KeyColumn, KeyColumnBuilder};
use stagedex_rows::{
    EncodedFragment, FragmentEncoder, Input, Omissions, PartialRows, check_stored_dates,
    list_unchecked_date_columns,
};
use stagedex_storage::{EncodedFile, Store};
use stagedex_table::{Manifest, NewFragment, NewRows, TransactionId};
use tokio::sync::mpsc;

use crate::jobs::create_cancellation_error;
use crate::key_budget::KeyBudget;
use crate::omitted_values::OmittedValues;
use crate::row_segments::IndexTargets;
use crate::slots::Slot;
use crate::stored_columns::StoredColumns;
use crate::transaction::WriteTransaction;

/// Returns the target size of an input's parts. A part ends with a whole row group, so a target
/// below `fragment_bytes` makes most parts one fragment.
pub fn compute_part_bytes(fragment_bytes: u64) -> u64 {
    fragment_bytes / 3 * 2
}

/// Returns the file to upload to `path`, and the fragment to commit after that.
pub fn finish_fragment(encoder: FragmentEncoder, path: &str) -> Result<(EncodedFile, NewFragment)> {
    Ok(describe_fragment(encoder.finish()?, path))
}

fn describe_fragment(encoded: EncodedFragment, path: &str) -> (EncodedFile, NewFragment) {
    let file = EncodedFile::encode(path, encoded.chunks.clone(), encoded.footer_length);
    let fragment = encoded.into_fragment(0, file.file.clone());
    let fragment = NewFragment {
        file: fragment.file,
        row_count: fragment.row_count,
        column_bytes: fragment.column_bytes,
        key_range: fragment.key_range,
        has_sorted_keys: fragment.has_sorted_keys,
        derived_files: Vec::new(),
    };
    (file, fragment)
}

/// Uploaded fragments and their segments.
pub(crate) struct UploadedRows {
    pub rows: NewRows,
    /// For each fragment, the key of each row if a budget for keys was given.
    pub keys: Vec<KeyColumn>,
    /// For each fragment.
    pub omitted_values: Vec<OmittedValues>,
}

/// Ends the widening of each column of `schema` that has a text index in `manifest`, or is among the
/// `pending_columns` that get one from an open build. The index shows that it is text, even if its first
/// values are dates.
pub fn fix_text_columns(schema: &mut Schema, manifest: &Manifest, pending_columns: &[String]) {
    let kinds = manifest.indexes.iter().map(|index| &index.spec.kind);
    let text_kinds = kinds.filter(|kind| matches!(kind, IndexKind::Text { .. }));
    for name in text_kinds
        .flat_map(IndexKind::columns)
        .chain(pending_columns)
    {
        for column in &mut schema.columns {
            column.can_widen &= column.name != *name;
        }
    }
}

impl UploadedRows {
    pub fn new(schema: &Schema) -> Self {
        Self {
            rows: NewRows {
                schema: schema.clone(),
                fragments: Vec::new(),
                segments: Vec::new(),
            },
            keys: Vec::new(),
            omitted_values: Vec::new(),
        }
    }

    pub fn append_rows(&mut self, other: Self) {
        self.rows
            .extend_rows(other.rows.fragments, other.rows.segments);
        self.keys.extend(other.keys);
        self.omitted_values.extend(other.omitted_values);
    }
}

impl WriteTransaction<'_> {
    /// Returns the schema in which the table stores `input`; see [`Input::choose_schema`]. It has no
    /// columns if the table has none and `input` has no rows.
    pub async fn choose_schema(&self, input: &Input) -> Result<Arc<Schema>> {
        self.adapt_schema(self.get_schema()?.clone(), input).await
    }

    /// Like [`Self::choose_schema`], for a table that has `schema`.
    pub async fn adapt_schema(
        &self,
        mut schema: Arc<Schema>,
        input: &Input,
    ) -> Result<Arc<Schema>> {
        if !schema.columns.is_empty() && !schema.columns.iter().any(|column| column.can_widen) {
            return Ok(schema);
        }
        if schema.columns.iter().any(Column::is_untyped) {
            let manifest = self.load_base_manifest().await?;
            let pending_columns = &self.open.pending_text_columns;
            fix_text_columns(Arc::make_mut(&mut schema), &manifest, pending_columns);
        }
        let choose = move |input: &Input| input.choose_schema(&schema).map(Arc::new);
        let widened = self.inspect_input(input, choose).await?;
        if !list_unchecked_date_columns(self.get_schema()?, &widened).is_empty() {
            let (manifest, widened) = (self.load_base_manifest().await?, widened.clone());
            let check = self.search_rows(&manifest, 0, move |search| {
                let Manifest {
                    schema, fragments, ..
                } = search.manifest;
                check_stored_dates(schema, &widened, &fragments.to_vec(), search.files)
            });
            check.await?;
        }
        Ok(widened)
    }

    pub async fn inspect_input<T: Send + 'static>(
        &self,
        input: &Input,
        inspect: impl FnOnce(&Input) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let slot = self
            .limits
            .decoder_slots
            .acquire_slot(input.work_bytes(), 1)
            .await;
        let input = input.clone();
        self.limits
            .run_job_once(slot.run_work(move || inspect(&input)))
            .await
    }

    /// Returns the fragments that hold the rows of `input`, in the order of those rows.
    /// `input_index` numbers the inputs of a transaction, to spread them over endpoints and shards.
    /// With a `key_budget`, as for an upsert, the rows may omit any column.
    pub async fn upload_input(
        &self,
        input: &Input,
        input_index: u32,
        schema: &Arc<Schema>,
        key_budget: Option<KeyBudget>,
    ) -> Result<UploadedRows> {
        let mut uploaded = UploadedRows::new(schema);
        if schema.columns.is_empty() {
            return Ok(uploaded);
        }
        let part_bytes = compute_part_bytes(self.limits.options.fragment_bytes);
        let parts = self.inspect_input(input, move |input| input.split_parts(part_bytes));
        let (parts, manifest) = futures::try_join!(parts, self.load_base_manifest())?;
        let targets = Arc::new(self.create_index_targets(manifest));
        let uploads = stream::iter((input_index as usize..).zip(parts)).map(|(position, part)| {
            let encoder = self.create_encoder(schema, &targets, position, key_budget.clone());
            let input = input.clone();
            self.upload_part(encoder, input.work_bytes(), move |encoder, outputs| {
                if encoder.key_budget.is_some() {
                    return encoder.encode_fragments(
                        input.read_partial_rows(&part, &encoder.schema)?,
                        outputs,
                    );
                }
                let batches = input.read_part(&part, &encoder.schema)?;
                encoder.encode_fragments(
                    batches.map(|rows| {
                        Ok(PartialRows {
                            rows: rows?,
                            omissions: Omissions::new(),
                        })
                    }),
                    outputs,
                )
            })
        });
        let mut uploads = uploads.buffered(self.limits.options.parallelism);
        while let Some(part) = uploads.try_next().await? {
            uploaded.append_rows(part);
        }
        Ok(uploaded)
    }

    pub fn create_encoder(
        &self,
        schema: &Arc<Schema>,
        targets: &Arc<IndexTargets>,
        position: usize,
        key_budget: Option<KeyBudget>,
    ) -> PartEncoder {
        PartEncoder {
            schema: schema.clone(),
            targets: targets.clone(),
            path_prefix: String::new(),
            store: self.writer.store.clone(),
            transaction: self.id(),
            position,
            fragment_bytes: self.limits.options.fragment_bytes,
            key_budget,
            charged_row_count: Arc::default(),
            omits_null_columns: self.is_multipart_append(),
        }
    }

    /// Uploads and indexes fragments while `encode` produces the next ones. It starts over if other jobs
    /// hold its memory.
    pub async fn upload_part(
        &self,
        encoder: PartEncoder,
        input_bytes: u64,
        encode: impl Fn(&PartEncoder, &mpsc::Sender<PendingFragment>) -> Result<()>
        + Send
        + Sync
        + 'static,
    ) -> Result<UploadedRows> {
        let encode = Arc::new(encode);
        let start_attempt = || {
            let encoder = PartEncoder {
                path_prefix: self.create_unique_path("data"),
                ..encoder.clone()
            };
            let encode = encode.clone();
            self.attempt_upload(encoder, input_bytes, move |encoder, outputs| {
                encode(encoder, outputs)
            })
            .boxed()
        };
        self.limits.run_job(start_attempt).await
    }

    async fn attempt_upload(
        &self,
        encoder: PartEncoder,
        input_bytes: u64,
        encode: impl FnOnce(&PartEncoder, &mpsc::Sender<PendingFragment>) -> Result<()> + Send + 'static,
    ) -> Result<UploadedRows> {
        let (schema, targets) = (encoder.schema.clone(), encoder.targets.clone());
        let _memory = self.limits.reserve_small_files(input_bytes).await;
        let slot = self.limits.decoder_slots.acquire_slot(input_bytes, 1).await;
        let (sender, mut receiver) = mpsc::channel(1);
        let encode = async move {
            slot.run_work(move || encode(&encoder, &sender)).await?;
            Ok::<_, Error>(slot.keep_for_upload())
        };
        let upload = async move {
            let fragments = stream::poll_fn(|context| receiver.poll_recv(context));
            let fragments = fragments.then(|pending: PendingFragment| async {
                let slot = self
                    .limits
                    .upload_slots
                    .acquire_slot(pending.file.file.size_bytes, 1)
                    .await;
                (pending, slot.keep_for_upload())
            });
            let uploads = fragments.map(|(pending, slot)| {
                self.upload_fragment(pending, slot, &targets, &schema)
                    .boxed()
            });
            let mut uploads = uploads.buffered(self.limits.options.parallelism).boxed();
            let mut uploaded = UploadedRows::new(&schema);
            while let Some(fragment) = uploads.try_next().await? {
                uploaded.append_rows(fragment);
            }
            Ok(uploaded)
        };
        Ok(futures::try_join!(encode, upload)?.1)
    }

    async fn upload_fragment(
        &self,
        pending: PendingFragment,
        _slot: Option<Slot>,
        targets: &IndexTargets,
        schema: &Arc<Schema>,
    ) -> Result<UploadedRows> {
        self.writer.cache_file(&pending.file);
        let index = self.index_fragment(
            targets,
            schema,
            pending.fragment,
            pending.content,
            pending.position,
        );
        let (_, rows) = futures::try_join!(self.upload_file(pending.file), index)?;
        Ok(UploadedRows {
            rows,
            keys: vec![pending.keys],
            omitted_values: vec![pending.omitted_values],
        })
    }
}

/// A fragment that is encoded, and not yet uploaded.
pub(crate) struct PendingFragment {
    file: EncodedFile,
    fragment: NewFragment,
    /// Holds the file if the fragment is to be indexed now.
    content: Option<Arc<MemoryFiles>>,
    position: usize,
    keys: KeyColumn,
    omitted_values: OmittedValues,
}

#[derive(Clone)]
pub(crate) struct PartEncoder {
    schema: Arc<Schema>,
    targets: Arc<IndexTargets>,
    /// Each attempt has its own.
    path_prefix: String,
    store: Store,
    transaction: TransactionId,
    /// A lower bound on the number of the transaction's fragments before this part's.
    position: usize,
    fragment_bytes: u64,
    key_budget: Option<KeyBudget>,
    /// The rows whose keys any attempt has charged to `key_budget`.
    charged_row_count: Arc<AtomicU64>,
    /// See [`StoredColumns`]. A write of one request is instead repeated after a restore.
    omits_null_columns: bool,
}

impl PartEncoder {
    fn choose_path(&self, fragment_index: usize) -> String {
        let series = format!("{}.{fragment_index}", self.transaction);
        let create_path =
            |prefix: &str| format!("{}.{prefix}{fragment_index}.parquet", self.path_prefix);
        self.store
            .choose_path(&series, self.position as u64, create_path)
    }

    pub fn encode_fragments(
        &self,
        batches: impl Iterator<Item = Result<PartialRows>>,
        outputs: &mpsc::Sender<PendingFragment>,
    ) -> Result<()> {
        let mut row_count = 0;
        let (key_index, _) = self.schema.find_column(&self.schema.key)?;
        let (mut batches, mut fragment_index) = (batches.peekable(), 0);
        let mut columns = StoredColumns::new(&self.schema, self.omits_null_columns);
        while let Some(first) = batches.peek() {
            let mut encoder =
                columns.create_encoder(&first.as_ref().map_err(Error::clone)?.rows)?;
            let needs_new_encoder = |batch: &PartialRows| !columns.can_store_batch(&batch.rows);
            let mut keys = KeyColumnBuilder::default();
            let mut omitted_values = OmittedValues::default();
            while encoder.count_bytes() < self.fragment_bytes
                && let Some(PartialRows { rows, omissions }) = batches
                    .next_if(|batch| !batch.as_ref().is_ok_and(needs_new_encoder))
                    .transpose()?
            {
                check_job()?;
                row_count += rows.num_rows() as u64;
                omitted_values.add_batch(encoder.row_count(), omissions);
                encoder.push_batch(&columns.project_batch(&rows)?)?;
                if let Some(budget) = &self.key_budget {
                    if self
                        .charged_row_count
                        .fetch_max(row_count, Ordering::Relaxed)
                        < row_count
                    {
                        budget.charge_keys(rows.column(key_index))?;
                    }
                    keys.extend_from_array(rows.column(key_index))?;
                }
            }
            // Waiting before `finish` keeps a third complete file out of memory.
            let output = futures::executor::block_on(outputs.reserve())
                .map_err(|_| create_cancellation_error())?;
            let (path, position) = (
                self.choose_path(fragment_index),
                self.position + fragment_index,
            );
            let mut encoded = encoder.finish()?;
            let content = self.targets.is_indexed_early(position).then(|| {
                let content = Arc::<MemoryFiles>::default();
                content.insert(&path, &encoded.chunks);
                encoded.chunks = Vec::from_iter(content.get(&path));
                content
            });
            let (file, mut fragment) = describe_fragment(encoded, &path);
            columns.complete_column_bytes(&mut fragment);
            output.send(PendingFragment {
                file,
                fragment,
                content,
                position,
                keys: keys.build(),
                omitted_values,
            });
            fragment_index += 1;
        }
        Ok(())
    }
}
