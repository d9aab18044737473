//! Runs the tasks of an import.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stagedex_build::Lease;
use stagedex_core::{Error, Result, Schema, TaskOutput, codec};
use stagedex_rows::{Input, InputPart, check_stored_dates, list_unchecked_date_columns};
use stagedex_storage::{SourceBucket, SourceBuckets, SourceObject};
use stagedex_table::{NewFragment, ReadTarget, TableReader};
use stagedex_writer::{FRAGMENT_BYTES, StoredColumns, compute_part_bytes};

use super::listing::SourceListing;
use super::object_reader::{MIN_BLOCK_BYTES, ObjectReader, choose_block_bytes};
use super::{
    DECODER_MEMORY_BYTES, FRAGMENT_COPY_COUNT, ImportTask, Inspection, MIN_FRAGMENT_BYTES,
    RoundParameters,
};
use crate::context::{AttemptFiles, FragmentFiles};
use crate::fragment_writer::{FragmentWriter, list_fragment_files};
use crate::memory::MIB;

const VERSION_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs the attempt on the calling thread.
pub(crate) fn run_import_task(
    lease: &Lease,
    files: Arc<AttemptFiles>,
    sources: Option<&SourceBuckets>,
) -> Result<TaskOutput> {
    let sources = sources.ok_or_else(|| Error::internal("this worker runs no imports"))?;
    let RoundParameters { source, schema } = codec::decode(&lease.assignment.graph_parameters)?;
    let attempt = ImportAttempt {
        // The cause lies in this worker's configuration, so another worker may succeed.
        bucket: sources.open_bucket(&source).map_err(Error::internal)?,
        lease,
        files,
        schema,
    };
    attempt.files.resume_computing()?;
    let listing = SourceListing::new(&attempt.bucket, &attempt.files);
    let mut output = TaskOutput::default();
    output.metadata = match codec::decode(&lease.assignment.task.parameters)? {
        ImportTask::List { ignore_extensions } => {
            codec::encode(&listing.list_objects(ignore_extensions)?)
        }
        ImportTask::Inspect(objects) => codec::encode(&attempt.inspect_objects(&objects)?),
        ImportTask::Import(parts) => {
            let fragments = attempt.write_fragments(&parts)?;
            output.files = list_fragment_files(&fragments);
            codec::encode(&fragments)
        }
        ImportTask::Recheck(objects) => listing.recheck_objects(&objects).map(|()| Bytes::new())?,
    };
    Ok(output)
}

struct ImportAttempt<'a> {
    lease: &'a Lease,
    files: Arc<AttemptFiles>,
    bucket: SourceBucket,
    schema: Schema,
}

impl ImportAttempt<'_> {
    fn inspect_objects(&self, objects: &[SourceObject]) -> Result<Inspection> {
        let mut inspection = Inspection::default();
        for object in objects {
            let split = |input: &Input| input.split_parts(compute_part_bytes(FRAGMENT_BYTES));
            inspection
                .parts
                .push(self.decode_object(object, MIN_BLOCK_BYTES, split)?);
            if self.schema.columns.is_empty() {
                // Only a failed read fails the task.
                let infer = |input: &Input| {
                    Ok(match inspection.schema.take() {
                        None => input.infer_schema(&self.schema.key).transpose(),
                        Some(schema) => Some(schema.and_then(|it| input.choose_schema(&it))),
                    })
                };
                inspection.schema = self.decode_object(object, MIB, infer)?;
            }
            if self.schema.columns.iter().any(|column| column.can_widen)
                && let Ok(schema) = inspection
                    .schema
                    .get_or_insert_with(|| Ok(self.schema.clone()))
            {
                *schema = self.decode_object(object, MIB, |input| input.choose_schema(schema))?;
            }
        }
        if let Some(Ok(widened)) = &inspection.schema
            && !list_unchecked_date_columns(&self.schema, widened).is_empty()
        {
            self.check_table_dates(widened)?;
        }
        Ok(inspection)
    }

    /// Fails if the table's latest version has a date that its column in `widened` does not hold.
    fn check_table_dates(&self, widened: &Schema) -> Result<()> {
        let version = self.files.block_on(async {
            let tables = TableReader::new(self.files.store.clone());
            tables
                .resolve_version(&self.lease.scope.table, ReadTarget::Strong, VERSION_TIMEOUT)
                .await
        })?;
        let (manifest, files) = (version.manifest(), FragmentFiles(&self.files));
        check_stored_dates(
            &manifest.schema,
            widened,
            &manifest.fragments.to_vec(),
            &files,
        )
    }

    /// Returns the fragments that hold the rows of `parts`, in order.
    fn write_fragments(&self, parts: &[(SourceObject, InputPart)]) -> Result<Vec<NewFragment>> {
        // No object has rows.
        if self.schema.columns.is_empty() {
            return Ok(Vec::new());
        }
        let memory_bytes = self.files.memory.get_task_bytes();
        let fragment_bytes = (memory_bytes.saturating_sub(DECODER_MEMORY_BYTES)
            / FRAGMENT_COPY_COUNT)
            .clamp(MIN_FRAGMENT_BYTES, FRAGMENT_BYTES);
        let block_bytes = choose_block_bytes(self.schema.columns.len());
        let columns = StoredColumns::new(&self.schema, true);
        let mut writer = FragmentWriter::new(self.lease, &self.files, columns, fragment_bytes);
        for (object, part) in parts {
            self.decode_object(object, block_bytes, |input| {
                let input = input.with_exact_vectors(&self.lease.assignment.schema, &self.schema);
                for batch in input.read_part(part, &self.schema)? {
                    writer.write_batch(&batch?)?;
                }
                Ok(())
            })?;
        }
        writer.finish()
    }

    fn decode_object<T>(
        &self,
        object: &SourceObject,
        block_bytes: u64,
        decode: impl FnOnce(&Input) -> Result<T>,
    ) -> Result<T> {
        ObjectReader::decode_object(&self.bucket, object, &self.files, block_bytes, decode)
    }
}
