//! Runs the tasks of an import.

use std::collections::BTreeSet;
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stagedex_build::Lease;
use stagedex_core::{Column, Error, ErrorKind, Result, Schema, TaskOutput, codec};
use stagedex_lakehouse::{TableLayout, TableStore, create_view};
use stagedex_rows::{
    Input, InputPart, PartialRows, check_stored_dates, list_unchecked_date_columns,
};
use stagedex_storage::{SourceBucket, SourceBuckets};
use stagedex_table::{Manifest, ReadTarget, TableReader};
use stagedex_writer::{FRAGMENT_BYTES, StoredColumns, compute_part_bytes, fix_text_columns};

use super::excluded_rows::ExcludedRows;
use super::listing::SourceListing;
use super::object_reader::SourceReader;
use super::sources::SourceFile;
use super::{
    DECODER_MEMORY_BYTES, FRAGMENT_COPY_COUNT, ImportTask, Inspection, MIN_BUFFER_BYTES,
    MIN_FRAGMENT_BYTES, MIN_TASK_BYTES, RoundParameters, WrittenRows,
};
use crate::context::{AttemptFiles, FragmentFiles};
use crate::fragment_writer::{FragmentWriter, list_fragment_files};

const VERSION_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs the attempt on the calling thread.
pub(crate) fn run_import_task(
    lease: &Lease,
    files: Arc<AttemptFiles>,
    sources: Option<Arc<SourceBuckets>>,
) -> Result<TaskOutput> {
    let sources = sources.ok_or_else(|| Error::internal("this worker runs no imports"))?;
    let RoundParameters {
        source,
        policy,
        layout,
        schema,
        is_upsert,
    } = super::decode_logged(&lease.assignment.graph_parameters)?;
    let reader = SourceReader::new(sources, policy, files.clone());
    let attempt = ImportAttempt {
        bucket: reader.open_bucket(&source)?,
        reader,
        lease,
        files,
        layout,
        schema,
        is_upsert,
    };
    attempt.files.resume_computing()?;
    let listing = SourceListing::new(&attempt.bucket, &attempt.reader, &attempt.files);
    let mut files = Vec::new();
    let mut write_fragments = |parts: &[_], extra_buffer_bytes, excluded_rows| {
        let rows = attempt.write_fragments(parts, extra_buffer_bytes, excluded_rows)?;
        files = list_fragment_files(&rows.fragments);
        Result::Ok(codec::encode(&rows))
    };
    let metadata = match codec::decode(&lease.assignment.task.parameters)? {
        ImportTask::List(options) => codec::encode(&options.list_files(
            &attempt.bucket,
            &attempt.reader,
            &attempt.files,
            is_upsert,
        )?),
        ImportTask::Inspect(objects) => codec::encode(&attempt.inspect_objects(&objects)?),
        ImportTask::Import {
            parts,
            extra_buffer_bytes,
        } => write_fragments(&parts, extra_buffer_bytes, ExcludedRows::default())?,
        ImportTask::Recheck(objects) => listing.recheck_objects(&objects).map(|()| Bytes::new())?,
        ImportTask::Select {
            parts,
            excluded_rows,
        } => codec::encode(&attempt.select_schemas(&parts, excluded_rows)?),
        ImportTask::Rewrite {
            parts,
            extra_buffer_bytes,
            excluded_rows,
        } => write_fragments(&parts, extra_buffer_bytes, excluded_rows)?,
    };
    Ok(TaskOutput {
        metadata,
        files,
        ..TaskOutput::default()
    })
}

struct ImportAttempt<'a> {
    lease: &'a Lease,
    files: Arc<AttemptFiles>,
    reader: SourceReader,
    bucket: SourceBucket,
    layout: Option<TableLayout>,
    schema: Schema,
    is_upsert: bool,
}

impl ImportAttempt<'_> {
    fn inspect_objects(&self, objects: &[SourceFile]) -> Result<Inspection> {
        let mut inspection = Inspection::default();
        if self.schema.columns.iter().any(Column::is_untyped) {
            let mut schema = self.schema.clone();
            self.fix_text_columns(&mut schema)?;
            inspection.schema = Some(Ok(schema));
        }
        for object in objects {
            self.decode_file(object, None, MIN_BUFFER_BYTES, |input| {
                self.inspect_input(input, &mut inspection)
            })?;
        }
        if let Some(Ok(widened)) = &inspection.schema
            && !list_unchecked_date_columns(&self.schema, widened).is_empty()
        {
            self.check_table_dates(widened)?;
        }
        Ok(inspection)
    }

    fn inspect_input(&self, input: &Input, inspection: &mut Inspection) -> Result<()> {
        let parts = input.split_parts(compute_part_bytes(FRAGMENT_BYTES))?;
        inspection.parts.push(parts);
        if self.schema.columns.is_empty() {
            // Only a failed read fails the task.
            inspection.schema = match inspection.schema.take() {
                None => input.infer_schema(&self.schema.key).transpose(),
                Some(schema) => Some(schema.and_then(|it| input.choose_schema(&it))),
            };
        }
        if self.schema.columns.iter().any(|column| column.can_widen)
            && let Ok(schema) = inspection
                .schema
                .get_or_insert_with(|| Ok(self.schema.clone()))
        {
            *schema = input.choose_schema(schema)?;
        }
        Ok(())
    }

    /// Returns the schema that each of `parts` requires without `excluded_rows`. That of the round holds
    /// all rows.
    fn select_schemas(
        &self,
        parts: &[(SourceFile, InputPart)],
        mut excluded_rows: ExcludedRows,
    ) -> Result<Vec<Schema>> {
        let (mut table_schema, mut schemas) =
            (Schema::clone(&self.lease.assignment.schema), Vec::new());
        if table_schema.columns.iter().any(Column::is_untyped) {
            self.fix_text_columns(&mut table_schema)?;
        }
        for (object, part) in parts {
            let schema = self.decode_file(object, Some(part), MIN_BUFFER_BYTES, |input| {
                let input = excluded_rows.select_next_part(input, part)?;
                match input.choose_schema(&table_schema) {
                    // The part is valid after the earlier ones.
                    Err(error) if error.kind == ErrorKind::InvalidInput => Ok(self.schema.clone()),
                    selected => input.narrow_schema(from_ref(part), &selected?, &self.schema),
                }
            })?;
            if !schemas.contains(&schema) {
                schemas.push(schema);
            }
        }
        Ok(schemas)
    }

    /// The manifest is read last, so that it has the index of a build that commits between the reads.
    fn fix_text_columns(&self, schema: &mut Schema) -> Result<()> {
        let pending_columns = self.files.block_on(async {
            let tables = TableReader::new(self.files.store.clone());
            tables
                .read_pending_text_columns(&self.lease.scope.table)
                .await
        })?;
        fix_text_columns(schema, &*self.read_latest_manifest()?, &pending_columns);
        Ok(())
    }

    fn read_latest_manifest(&self) -> Result<Arc<Manifest>> {
        let version = self.files.block_on(async {
            let tables = TableReader::new(self.files.store.clone());
            tables
                .resolve_version(&self.lease.scope.table, ReadTarget::Strong, VERSION_TIMEOUT)
                .await
        })?;
        Ok(version.manifest().clone())
    }

    /// Fails if the table's latest version has a date that its column in `widened` does not hold.
    fn check_table_dates(&self, widened: &Schema) -> Result<()> {
        let (manifest, files) = (self.read_latest_manifest()?, FragmentFiles(&self.files));
        check_stored_dates(
            &manifest.schema,
            widened,
            &manifest.fragments.to_vec(),
            &files,
        )
    }

    /// Returns the fragments that hold the rows of `parts`, in order.
    fn write_fragments(
        &self,
        parts: &[(SourceFile, InputPart)],
        extra_buffer_bytes: u64,
        mut excluded_rows: ExcludedRows,
    ) -> Result<WrittenRows> {
        // No object has rows.
        if self.schema.columns.is_empty() {
            return Ok(WrittenRows::default());
        }
        let memory_bytes = self.files.memory.get_task_bytes();
        // An attempt that needed room for large pages has less than was planned.
        let extra_buffer_bytes =
            extra_buffer_bytes.min(memory_bytes.saturating_sub(MIN_TASK_BYTES));
        let fragment_bytes = (memory_bytes
            .saturating_sub(DECODER_MEMORY_BYTES + extra_buffer_bytes)
            / FRAGMENT_COPY_COUNT)
            .clamp(MIN_FRAGMENT_BYTES, FRAGMENT_BYTES);
        let buffer_bytes = MIN_BUFFER_BYTES + extra_buffer_bytes;
        let columns = StoredColumns::new(&self.schema, true);
        let mut writer = FragmentWriter::new(self.lease, &self.files, columns, fragment_bytes);
        let (mut supplied_columns, mut omitted_columns) = (BTreeSet::new(), BTreeSet::new());
        let mut omitted_fields = BTreeSet::new();
        for (object, part) in parts {
            self.decode_file(object, Some(part), buffer_bytes, |input| {
                let input = excluded_rows.select_next_part(input, part)?;
                let input = input.with_exact_vectors(&self.lease.assignment.schema, &self.schema);
                let absent_names = input.list_absent_columns()?;
                let batches: Box<dyn Iterator<Item = _>> = match self.is_upsert {
                    true => Box::new(input.read_partial_rows(part, &self.schema)?),
                    false => Box::new(input.read_part_with_omissions(part, &self.schema)?),
                };
                for batch in batches {
                    let PartialRows { rows, omissions } = batch?;
                    let names = self.schema.columns.iter().map(|column| &column.name);
                    let is_supplied = |name: &&String| {
                        !omissions.contains_key(from_ref(*name)) && !absent_names.contains(*name)
                    };
                    supplied_columns.extend(names.clone().filter(is_supplied));
                    omitted_columns.extend(names.filter(|name| !is_supplied(name)));
                    omitted_fields.extend(omissions.into_keys().filter(|path| path.len() > 1));
                    writer.write_batch(&rows)?;
                }
                Ok(())
            })?;
        }
        Ok(WrittenRows {
            fragments: writer.finish()?,
            supplied_columns: supplied_columns.into_iter().cloned().collect(),
            omitted_columns: omitted_columns.into_iter().cloned().collect(),
            omitted_fields,
        })
    }

    /// Calls `decode` with the rows of `file`. With `part`, it may read only that part.
    fn decode_file<T>(
        &self,
        file: &SourceFile,
        part: Option<&InputPart>,
        buffer_bytes: u64,
        decode: impl FnOnce(&Input) -> Result<T>,
    ) -> Result<T> {
        let reader = &self.reader;
        reader.run_decoder(|| match file {
            SourceFile::Object(object) => {
                decode(&reader.open_object(&self.bucket, object, buffer_bytes))
            }
            SourceFile::Table(file) => {
                let input = reader.open_table_file(&file.url, file.size_bytes, buffer_bytes)?;
                // An inspection reads rows only to choose types.
                if part.is_none() && !self.may_change_schema() {
                    return decode(&input);
                }
                let layout = self.layout.as_ref().expect("a snapshot has a layout");
                let store: Arc<dyn TableStore> = Arc::new(reader.clone());
                let (view, _memory) = create_view(&store, layout, file, &input, part)?;
                decode(&input.with_view(view))
            }
        })
    }

    fn may_change_schema(&self) -> bool {
        let columns = &self.schema.columns;
        columns.is_empty() || columns.iter().any(|column| column.can_widen)
    }
}
