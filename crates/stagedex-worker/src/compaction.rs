//! Rewrites the live rows of some fragments as new ones.

use arrow_array::RecordBatch;
use stagedex_build::Lease;
use stagedex_core::{Error, Result, RowChecksum, TaskOutput, codec};
use stagedex_index::RowSource;
use stagedex_rows::{MAX_ORDINARY_WINDOW_BYTES, create_arrow_schema, measure_array};
use stagedex_writer::StoredColumns;

use crate::context::{AttemptFiles, FragmentFiles};
use crate::fragment_writer::{
    FRAGMENT_COPY_COUNT, FragmentWriter, MIN_FRAGMENT_BYTES, list_fragment_files,
};

/// The measured copies of a batch of very large rows, in the scan's windows, the decoder and the encoder.
const LARGE_BATCH_COPY_COUNT: u64 = 7;

/// The new fragments have the rows in their order, from which the leader computes the new address
/// of a row that is deleted meanwhile.
pub(crate) fn run_compaction_task(lease: &Lease, files: &AttemptFiles) -> Result<TaskOutput> {
    let schema = &lease.assignment.schema;
    let arrow_schema = create_arrow_schema(schema)?;
    let columns = Vec::from_iter(schema.columns.iter().map(|column| column.name.as_str()));
    let fragment_bytes =
        (files.memory.get_task_bytes() / FRAGMENT_COPY_COUNT).max(MIN_FRAGMENT_BYTES);
    let stored_columns = StoredColumns::new(schema, false);
    let mut writer = FragmentWriter::new(lease, files, stored_columns, fragment_bytes);
    let mut rows = RowChecksum::default();
    files.resume_computing()?;
    let fragment_files = FragmentFiles(files);
    let reader = fragment_files.create_reader(schema.clone());
    reader.scan_rows(&lease.assignment.slices, &columns, &mut |batch| {
        let batch_bytes: u64 = batch.columns.iter().map(|array| measure_array(array)).sum();
        if batch_bytes > MAX_ORDINARY_WINDOW_BYTES {
            files.memory.fit_overhead_bytes(
                LARGE_BATCH_COPY_COUNT * batch_bytes,
                FRAGMENT_COPY_COUNT * MIN_FRAGMENT_BYTES,
            )?;
        }
        rows += batch.addresses.into_iter().collect();
        let batch = RecordBatch::try_new(arrow_schema.clone(), batch.columns);
        writer.write_batch(&batch.map_err(Error::internal)?)
    })?;
    let fragments = writer.finish()?;
    Ok(TaskOutput {
        files: list_fragment_files(&fragments),
        metadata: codec::encode_stored(&fragments),
        rows,
        derived_files: Vec::new(),
    })
}
