//! Runs the tasks of an import.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stagedex_build::Lease;
use stagedex_core::{Error, Result, Schema, TaskOutput, codec};
use stagedex_rows::{
    Input, InputFormat, InputPart, check_stored_dates, is_input_path, list_transaction_log_names,
    list_unchecked_date_columns,
};
use stagedex_storage::{SourceBucket, SourceBuckets, SourceObject};
use stagedex_table::{NewFragment, ReadTarget, TableReader};
use stagedex_writer::{FRAGMENT_BYTES, StoredColumns, compute_part_bytes};

use super::object_reader::{MIN_BLOCK_BYTES, ObjectReader, choose_block_bytes};
use super::{
    DECODER_MEMORY_BYTES, FRAGMENT_COPY_COUNT, ImportTask, Inspection, MIN_FRAGMENT_BYTES,
    RoundParameters,
};
use crate::context::{AttemptFiles, FragmentFiles};
use crate::fragment_writer::{FragmentWriter, list_fragment_files};
use crate::memory::MIB;

/// The listing passes through the leader and its log.
const MAX_OBJECT_COUNT: usize = 100_000;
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
    let mut output = TaskOutput::default();
    output.metadata = match codec::decode(&lease.assignment.task.parameters)? {
        ImportTask::List { ignore_extensions } => {
            codec::encode(&attempt.list_objects(ignore_extensions)?)
        }
        ImportTask::Inspect(objects) => codec::encode(&attempt.inspect_objects(&objects)?),
        ImportTask::Import(parts) => {
            let fragments = attempt.write_fragments(&parts)?;
            output.files = list_fragment_files(&fragments);
            codec::encode(&fragments)
        }
        ImportTask::Recheck(objects) => attempt.recheck_objects(&objects).map(|()| Bytes::new())?,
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
    fn list_objects(&self, ignore_extensions: bool) -> Result<Vec<SourceObject>> {
        let url = self.bucket.url();
        self.check_parent_directories()?;
        let has_extension = |object: &SourceObject| {
            InputFormat::from_path(Path::new(&object.key)) == Some(InputFormat::Parquet)
        };
        let mut objects = self
            .files
            .block_on(self.bucket.list_objects(MAX_OBJECT_COUNT, is_input_path))?;
        // Consoles and Hadoop represent a directory by an object of zero bytes, and Spark's
        // directories often end in `.parquet`.
        let directories: BTreeSet<String> = objects
            .iter()
            .flat_map(|object| {
                object
                    .key
                    .match_indices('/')
                    .map(|(end, _)| object.key[..end].into())
            })
            .collect();
        objects.retain(|object| {
            object.size_bytes > 0 || (has_extension(object) && !directories.contains(&object.key))
        });
        // A marker may also have content, or only skipped objects below it.
        let mut markers = BTreeSet::new();
        for SourceObject {
            key, size_bytes, ..
        } in &objects
        {
            if (*size_bytes == 0 || directories.contains(key))
                && !self.files.block_on(self.bucket.has_object(key))?
            {
                markers.insert(key.clone());
            }
        }
        objects.retain(|object| !markers.contains(&object.key));
        if objects.is_empty() {
            return Err(Error::invalid_input(format!("{url} has no data files")));
        }
        if objects.len() > 1 && objects[0].key == url.key() {
            return Err(Error::invalid_input(format!(
                "{url} is both an object and a prefix of {}; move or delete the ones that are not the source",
                url.format_object(&objects[1].key)
            )));
        }
        match objects
            .iter()
            .find(|object| !ignore_extensions && !has_extension(object))
        {
            Some(object) => Err(Error::invalid_input(format!(
                "{} does not end in .parquet; if it is Parquet, pass --format parquet or set \
                 ignore_extensions",
                url.format_object(&object.key)
            ))),
            None => Ok(objects),
        }
    }

    /// Refuses a part of a table that has a transaction log.
    fn check_parent_directories(&self) -> Result<()> {
        let url = self.bucket.url();
        for directory in Path::new(url.key()).ancestors().skip(1) {
            let directory = &*directory.to_string_lossy();
            let checks = list_transaction_log_names().map(|name| async move {
                let log_path = format!("{directory}/{name}");
                if self
                    .bucket
                    .has_directory(log_path.trim_start_matches('/'))
                    .await?
                {
                    is_input_path(name)
                        .map_err(|error| error.with_context(url.format_object(directory)))?;
                }
                Ok(())
            });
            self.files.block_on(futures::future::try_join_all(checks))?;
        }
        Ok(())
    }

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
        check_stored_dates(&manifest.schema, widened, &manifest.fragments, &files)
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

    /// Fails if one of `objects` has changed. Otherwise a data set that was rewritten during the
    /// first listing could be imported partly old and partly new.
    fn recheck_objects(&self, objects: &[SourceObject]) -> Result<()> {
        // The higher limit leaves room for objects that were added since, which are ignored.
        let current = self.files.block_on(
            self.bucket
                .list_objects(2 * MAX_OBJECT_COUNT, is_input_path),
        )?;
        let current = BTreeSet::from_iter(current);
        match objects.iter().find(|object| !current.contains(object)) {
            Some(object) => Err(self.bucket.create_change_error(object)),
            None => Ok(()),
        }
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
