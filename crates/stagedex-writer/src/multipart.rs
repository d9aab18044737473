//! An append whose parts arrive in separate requests, on any nodes, and commit as one version.
//!
//! No node keeps state between the requests. The transaction's schema and each part's fragments
//! are create-if-absent records, so of several attempts at a part exactly one counts.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stagedex_core::{Column, Error, ErrorKind, Result, Schema, codec, format_1};
use stagedex_rows::Input;
use stagedex_storage::WriteOutcome;
use stagedex_table::{
    Change, CommitRequest, Fingerprint, NewFragment, NewRows, OpenRequest, Operation, Outcome,
    Rejection, RowSegments, TableLayout, TransactionId, TransactionStatus,
};

use crate::fragment_upload::UploadedRows;
use crate::part_seals::{ListingMode, PART_DIRECTORY_NAME, create_part_count_error};
use crate::row_segments::limit_segments;
use crate::transaction::WriteTransaction;
use crate::{RowBody, WriteResult, Writer};

const MAX_PART_COUNT: u32 = 100_000;
const CONCURRENT_RECORD_COUNT: usize = 64;
const SCHEMA_RECORD_NAME: &str = "schema";
/// The time for which a stored part waits for the result of a commit that excludes it.
const SEAL_TIMEOUT: Duration = Duration::from_secs(10);
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Distinguishes these transactions from all others.
const MULTIPART_FINGERPRINT: Fingerprint = Fingerprint(*b"multipart append");

/// The response to the upload of a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct PartResult {
    pub row_count: u64,
}

/// What a repeated upload is compared with. The outcome keeps these after the records are swept.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct PartSummary {
    fingerprint: u64,
    row_count: u64,
}

/// Format 1 stored the fields by position.
impl From<(u64, u64)> for PartSummary {
    fn from((fingerprint, row_count): (u64, u64)) -> Self {
        Self {
            fingerprint,
            row_count,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct PartRecord {
    summary: PartSummary,
    fragments: Vec<NewFragment>,
    segments: Vec<RowSegments>,
    /// The schema of the fragments, if this part widened or extended that of the transaction.
    widened_schema: Option<Arc<Schema>>,
}

impl Writer {
    /// Opens an append. A repeated `idempotency_key` returns the same transaction, even a closed one.
    pub async fn open_append(
        &self,
        table: &str,
        idempotency_key: Option<&str>,
    ) -> Result<TransactionId> {
        let request = OpenRequest {
            fingerprint: Some(MULTIPART_FINGERPRINT),
            ..OpenRequest::new(Operation::Append, idempotency_key)
        };
        let status = if idempotency_key.is_some() {
            self.client.open(table, request).await?
        } else {
            // Only the response identifies this transaction.
            let (status, guard) = self.open_transaction(table, request).await?;
            guard.disarm();
            status
        };
        Ok(match status {
            TransactionStatus::Open(open) => open.transaction.id,
            TransactionStatus::Closed(outcome) => outcome.transaction.id,
        })
    }

    /// Stores the part `part_index`, counted from 0. A repeat with the same bytes has no effect and
    /// one with other bytes is a conflict, also after the commit. Invalid rows change nothing.
    ///
    /// If the table has no schema, the first part with rows to be stored fixes it.
    pub async fn write_part(
        &self,
        table: &str,
        id: TransactionId,
        part_index: u32,
        body: RowBody,
    ) -> Result<PartResult> {
        check_part_count(part_index.saturating_add(1))?;
        let receive = self.receive_input(body);
        let (input, summary) = match self.resume_append(table, id).await? {
            Ok(transaction) => {
                let write = transaction.keep_alive_during(async {
                    let (input, _memory) = receive.await?;
                    let summary = transaction.store_part(part_index, &input).await?;
                    Ok::<_, Error>((input, transaction.confirm_part(part_index, summary).await?))
                });
                transaction.explain_damage(write.await).await?
            }
            Err(outcome) => {
                outcome.to_result()?;
                (receive.await?.0, find_committed_part(&outcome, part_index)?)
            }
        };
        if summary.fingerprint != input.fingerprint() as u64 {
            return Err(Error::conflict(format!(
                "transaction {id} already has other content for part {part_index}"
            )));
        }
        let row_count = summary.row_count;
        Ok(PartResult { row_count })
    }

    /// Restarts the orphan timeout, as the upload of a part does. Fails if the append was aborted.
    pub async fn keep_alive(&self, table: &str, id: TransactionId) -> Result<()> {
        match self.resume_append(table, id).await? {
            Ok(_) => Ok(()),
            Err(outcome) => outcome.to_result().map(drop),
        }
    }

    /// Commits the parts `0..part_count`, in that order. A repeat returns the first result.
    pub async fn commit_append(
        &self,
        table: &str,
        id: TransactionId,
        part_count: u32,
    ) -> Result<WriteResult> {
        check_part_count(part_count)?;
        let outcome = match self.resume_append(table, id).await? {
            Ok(transaction) => {
                let commit = async {
                    let request = transaction.prepare_parts(part_count).await?;
                    transaction.commit_change(request).await
                };
                match transaction.keep_alive_during(commit).await {
                    Ok(outcome) => outcome,
                    // The leader may be unreachable, and the caller should not wait for it twice.
                    Err(error) if error.is_retryable() => return Err(error),
                    // A concurrent repeat may have committed, and the records may have been swept.
                    Err(error) => self.resume_append(table, id).await?.err().ok_or(error)?,
                }
            }
            Err(outcome) => outcome,
        };
        let committed_count = decode_summaries(&outcome)?.len();
        if committed_count != part_count as usize {
            return Err(Error::conflict(format!(
                "transaction {id} was committed with part_count {committed_count}, not {part_count}"
            )));
        }
        Ok(outcome.to_result()?.into())
    }

    /// Aborts the append. Fails with a conflict if it has committed.
    pub async fn abort_append(&self, table: &str, id: TransactionId) -> Result<()> {
        let outcome = match self.resume_append(table, id).await? {
            Ok(_) => {
                let rejection = Rejection::Aborted("the client requested it".into());
                self.client
                    .abort(table, id, rejection, Bytes::new())
                    .await?
            }
            Err(outcome) => outcome,
        };
        match outcome.result {
            Ok(committed) => Err(Error::conflict(format!(
                "transaction {id} has committed version {}",
                committed.version.number
            ))),
            Err(_) => Ok(()),
        }
    }

    /// Returns the transaction if it is open, and otherwise its outcome.
    async fn resume_append<'a>(
        &'a self,
        table: &'a str,
        id: TransactionId,
    ) -> Result<Result<WriteTransaction<'a>, Outcome>> {
        let (fingerprint, state) = match self.client.keep_alive(table, id).await? {
            TransactionStatus::Open(open) => (
                open.transaction.fingerprint,
                Ok(WriteTransaction::new(self, table, open)),
            ),
            TransactionStatus::Closed(outcome) => (outcome.transaction.fingerprint, Err(outcome)),
        };
        if fingerprint != Some(MULTIPART_FINGERPRINT) {
            return Err(Error::not_found(format!(
                "transaction {id} is not an append in parts"
            )));
        }
        Ok(state)
    }
}

fn check_part_count(part_count: u32) -> Result<()> {
    if part_count > MAX_PART_COUNT {
        return Err(Error::invalid_input(format!(
            "an append has at most {MAX_PART_COUNT} parts"
        )));
    }
    Ok(())
}

/// Whether a restore has removed `column`, and `table` has since gained an incompatible one of its name.
fn is_replaced_column(column: &Column, table: &Schema) -> bool {
    let is_replaced =
        |(_, it): (_, &Column)| it.id != column.id && it.merge_column(column).is_none();
    column.is_optional && table.find_column(&column.name).is_ok_and(is_replaced)
}

fn omit_replaced_columns(schema: &Schema, table: &Schema) -> Schema {
    let mut schema = schema.clone();
    schema.columns.retain(|it| !is_replaced_column(it, table));
    schema
}

/// Removes the derived files of the replaced columns of `schema`, which is that of `fragment`. Fails if
/// its file stores one.
fn remove_replaced_columns(
    fragment: &mut NewFragment,
    schema: &Schema,
    table: &Schema,
) -> Result<()> {
    for (column, &size_bytes) in schema.columns.iter().zip(&fragment.column_bytes) {
        if is_replaced_column(column, table) {
            if size_bytes > 0 {
                return Err(Error::invalid_input(format!(
                    "a part has values of column {:?}, which a restore has removed, and which now has \
                     another type; abort the append, and upload the parts again",
                    column.name
                )));
            }
            fragment
                .derived_files
                .retain(|it| it.column_id != column.id);
        }
    }
    Ok(())
}

/// Fails with the transaction's error unless it committed.
fn decode_summaries(outcome: &Outcome) -> Result<Vec<PartSummary>> {
    outcome.to_result()?;
    let format_version = outcome.transaction.format_version;
    codec::decode_versioned::<format_1::List<(u64, u64)>, _>(format_version, &outcome.summary)
}

fn find_committed_part(outcome: &Outcome, part_index: u32) -> Result<PartSummary> {
    let summaries = decode_summaries(outcome)?;
    summaries.get(part_index as usize).copied().ok_or_else(|| {
        Error::conflict(format!(
            "transaction {} was committed with part_count {}, which excludes part {part_index}",
            outcome.transaction.id,
            summaries.len()
        ))
    })
}

impl WriteTransaction<'_> {
    pub(crate) fn is_multipart_append(&self) -> bool {
        self.open.transaction.fingerprint == Some(MULTIPART_FINGERPRINT)
    }

    fn get_part_path(&self, part_index: u32) -> String {
        format!("{}/{part_index}", self.get_file_path(PART_DIRECTORY_NAME))
    }

    /// Uploads `input` with the transaction's `schema`, widened as it requires. Of the columns
    /// added since `schema` was recorded, which a restore may remove, it gets only those that it has.
    async fn upload_part_rows(
        &self,
        part_index: u32,
        input: &Input,
        schema: &Arc<Schema>,
    ) -> Result<UploadedRows> {
        let mut added = Schema::clone(self.get_schema()?);
        let mut extended = omit_replaced_columns(schema, &added);
        added
            .columns
            .retain(|column| column.is_optional && extended.find_column(&column.name).is_err());
        if !added.columns.is_empty() {
            let names = Vec::from_iter(added.columns.iter().map(|column| column.name.clone()));
            let find_names = move |input: &Input| input.find_column_names(&names);
            let names = self.inspect_input(input, find_names).await?;
            added.columns.retain(|column| names.contains(&column.name));
            extended.add_optional_columns(&added);
        }
        let schema = self.adapt_schema(Arc::new(extended), input).await?;
        self.upload_input(input, part_index, &schema, None).await
    }

    /// Returns `summary`, that of a stored part, once no commit can exclude the part. A commit whose seal
    /// the part finds may have found the part too, so only its result tells whether the part counts.
    async fn confirm_part(&self, part_index: u32, summary: PartSummary) -> Result<PartSummary> {
        let environment = self.writer.store.environment();
        let deadline = environment.now() + SEAL_TIMEOUT;
        let mut has_resolved_seals = false;
        loop {
            let sealed_count = self
                .find_excluding_seal(part_index, ListingMode::Confirmed)
                .await?;
            // The seals and the records of a closed transaction may have been swept.
            if let Err(outcome) = self.writer.resume_append(self.table, self.id()).await? {
                return find_committed_part(&outcome, part_index);
            }
            let Some(part_count) = sealed_count else {
                return Ok(summary);
            };
            if environment.now() >= deadline {
                if !std::mem::replace(&mut has_resolved_seals, true) {
                    self.resolve_seals(0..=part_index).await?;
                    continue;
                }
                return Err(Error::unavailable(format!(
                    "whether part {part_index} counts is unknown, since a commit of transaction {} \
                     with part_count {part_count} has not ended",
                    self.id()
                )));
            }
            environment.sleep(SEAL_POLL_INTERVAL).await;
        }
    }

    /// Returns the summary of whichever attempt at this part was recorded first.
    async fn store_part(&self, part_index: u32, input: &Input) -> Result<PartSummary> {
        let path = self.get_part_path(part_index);
        let sealed_count = self
            .find_excluding_seal(part_index, ListingMode::Single)
            .await?;
        if let Some(PartRecord { summary, .. }) = self.read_record(&path).await? {
            return Ok(summary);
        }
        if let Some(part_count) = sealed_count {
            return Err(Error::conflict(format!(
                "transaction {} has received a commit with part_count {part_count}, which excludes \
                 part {part_index}",
                self.id()
            )));
        }
        let schema_path = self.get_file_path(SCHEMA_RECORD_NAME);
        let recorded_schema: Option<Arc<Schema>> = self.read_record(&schema_path).await?;
        let table_schema = self.get_schema()?;
        let (mut schema, checked_input) = match &recorded_schema {
            Some(schema) => (
                schema.clone(),
                input.with_exact_vectors(table_schema, schema),
            ),
            None => (self.choose_schema(input).await?, input.clone()),
        };
        let mut uploaded = self
            .upload_part_rows(part_index, &checked_input, &schema)
            .await?;
        // Only the upload shows that the rows are valid, and an invalid part must not fix the schema.
        if recorded_schema.is_none() && !schema.columns.is_empty() {
            let proposal = schema.clone();
            schema = self.propose_record(&schema_path, schema).await?;
            if schema != proposal {
                let adapted = self.adapt_schema(schema.clone(), input).await;
                if !adapted.is_ok_and(|adapted| *adapted == uploaded.rows.schema) {
                    let input = input.with_exact_vectors(table_schema, &schema);
                    uploaded = self.upload_part_rows(part_index, &input, &schema).await?;
                }
            }
        }
        let NewRows {
            schema: part_schema,
            fragments,
            segments,
        } = uploaded.rows;
        let summary = PartSummary {
            fingerprint: input.fingerprint() as u64,
            row_count: fragments.iter().map(|new| u64::from(new.row_count)).sum(),
        };
        let record = PartRecord {
            summary,
            fragments,
            segments,
            widened_schema: (part_schema != *schema).then(|| Arc::new(part_schema)),
        };
        Ok(self.propose_record(&path, record).await?.summary)
    }

    /// Aborts the transaction unless the object at `path`, which a stored part needs, exists. A backup
    /// can have the record of a part without the objects that were written before it.
    async fn require_part_object(&self, path: &str) -> Result<()> {
        if self.writer.store.get_object_info(path).await?.is_some() {
            return Ok(());
        }
        let rejection =
            Rejection::Aborted(format!("the store lacks {path}; upload all parts again"));
        let abort = self
            .writer
            .client
            .abort(self.table, self.id(), rejection, Bytes::new());
        abort.await?;
        Err(Error::damaged_file(path, "it does not exist"))
    }

    async fn require_part_files(&self, records: &[PartRecord]) -> Result<()> {
        let mut paths = Vec::new();
        for record in records {
            for fragment in &record.fragments {
                let derived_files = fragment.derived_files.iter().map(|derived| &derived.file);
                paths.extend(
                    derived_files
                        .chain([&fragment.file])
                        .map(|file| file.path.to_string()),
                );
            }
            let segments = record.segments.iter().flat_map(|entry| &entry.segments);
            let files = segments.flat_map(|segment| &segment.files);
            paths.extend(files.map(|file| file.path.to_string()));
        }
        // A segment also names the model of its index, which a rebuild may have replaced.
        let layout = TableLayout::new(self.table);
        paths.retain(|path| layout.is_file_of(path, self.id()));
        let checks =
            stream::iter(paths).map(|path| async move { self.require_part_object(&path).await });
        checks
            .buffer_unordered(CONCURRENT_RECORD_COUNT)
            .try_collect()
            .await
    }

    /// Returns the commit of the parts `0..part_count`, once a seal for that count is accepted.
    async fn prepare_parts(&self, part_count: u32) -> Result<CommitRequest> {
        let seal = async {
            // A commit that is refused here writes no seal, and so refuses no part.
            self.check_excluded_parts(part_count, ListingMode::Single)
                .await?;
            let request = self.collect_parts(part_count).await?;
            self.seal_parts(part_count).await?;
            Ok(request)
        };
        let is_refusal = |error: &Error| error.kind == ErrorKind::InvalidInput;
        let mut result = seal.await;
        if result.as_ref().is_err_and(is_refusal)
            && self.resolve_seals(part_count..=part_count).await?
        {
            result = self.collect_parts(part_count).await;
        }
        if let Some(error) = result.as_ref().err().filter(|it| is_refusal(it)) {
            self.check_concurrent_commit(part_count, error).await?;
        }
        result
    }

    async fn collect_parts(&self, part_count: u32) -> Result<CommitRequest> {
        let reads = stream::iter(0..part_count).map(|part_index| async move {
            let record = self
                .read_record::<PartRecord>(&self.get_part_path(part_index))
                .await?;
            record.ok_or_else(|| {
                create_part_count_error(part_count, part_index, "has not been uploaded")
            })
        });
        let records: Vec<_> = reads
            .buffered(CONCURRENT_RECORD_COUNT)
            .try_collect()
            .await?;
        self.require_part_files(&records).await?;
        let schema_path = self.get_file_path(SCHEMA_RECORD_NAME);
        if records.iter().any(|record| !record.fragments.is_empty()) {
            self.require_part_object(&schema_path).await?;
        }
        let schema = match self.read_record(&schema_path).await? {
            Some(schema) => schema,
            None => Schema::clone(self.get_schema()?),
        };
        let table_schema = self.get_schema()?;
        let mut rows = UploadedRows::new(&omit_replaced_columns(&schema, table_schema)).rows;
        for part_schema in records.iter().flat_map(|record| &record.widened_schema) {
            let part_schema = &omit_replaced_columns(part_schema, table_schema);
            rows.schema.add_optional_columns(part_schema);
            rows.schema = rows.schema.merge_types(part_schema)?;
        }
        let mut summaries = Vec::new();
        for mut record in records {
            let part_schema = record.widened_schema.as_deref().unwrap_or(&schema);
            let columns = rows.schema.columns.iter();
            let positions = Vec::from_iter(columns.map(|column| {
                let mut own_columns = part_schema.columns.iter();
                own_columns.position(|own| own.name == column.name)
            }));
            for fragment in &mut record.fragments {
                remove_replaced_columns(fragment, part_schema, table_schema)?;
                let sizes = positions.iter();
                let sizes =
                    sizes.map(|position| position.map_or(0, |at| fragment.column_bytes[at]));
                fragment.column_bytes = sizes.collect();
            }
            summaries.push(record.summary);
            rows.extend_rows(record.fragments, record.segments);
        }
        limit_segments(&mut rows);
        Ok(CommitRequest {
            summary: codec::encode_stored(&summaries),
            ..CommitRequest::new(self.id(), Change::Append(rows))
        })
    }

    pub(crate) async fn read_record<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        let record = self.writer.store.read_record(path).await?;
        Ok(record.map(|record| record.value))
    }

    /// Creates the record at `path` unless it exists, and returns the value that it then holds.
    pub(crate) async fn propose_record<T: Serialize + DeserializeOwned>(
        &self,
        path: &str,
        value: T,
    ) -> Result<T> {
        match self.writer.store.create_record(path, &value).await? {
            WriteOutcome::Applied(_) => Ok(value),
            WriteOutcome::Unknown(error) => Err(Error::unavailable(error)),
            WriteOutcome::Refused => {
                let closed = || Error::conflict(format!("transaction {} has closed", self.id()));
                self.read_record(path).await?.ok_or_else(closed)
            }
        }
    }
}
