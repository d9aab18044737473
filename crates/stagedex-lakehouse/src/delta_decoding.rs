//! Decodes the commits and checkpoints of a Delta Lake log for `delta_kernel`, in batches whose
//! memory is reserved first.

use arrow_array::{RecordBatch, StructArray};
use arrow_schema::{ArrowError, DataType};
use bytes::Bytes;
use delta_kernel::engine::arrow_utils::{
    RowIndexBuilder, build_json_reorder_indices, fixup_json_read, fixup_parquet_read,
    json_arrow_schema, ordering_needs_row_indexes, parquet_read_plan,
};
use delta_kernel::schema::SchemaRef;
use delta_kernel::{FileDataReadResultIterator, FileMeta, KernelError, KernelResult};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use stagedex_rows::{Input, measure_array, replace_view_types};

use crate::delta_engine::DeltaEngine;
use crate::delta_memory::ACTION_EXPANSION;
use crate::json_shape::measure_json;
use crate::locations::decode_url;
use crate::store::TableStore;

/// Bounds the time for a checkpoint whose rows take no bytes.
const MAX_CHECKPOINT_ROW_COUNT: u64 = 100_000_000;

pub(crate) fn yield_error(error: KernelError) -> FileDataReadResultIterator {
    Box::new(std::iter::once(Err(error)))
}

/// Keeps the names of the fields. The rest of the message may quote values.
fn describe_json_error(error: ArrowError, location: &str) -> KernelError {
    let text = error.to_string();
    let mut rest = text.trim_start_matches("Json error: ");
    let mut path = String::new();
    while let Some(field) = rest.strip_prefix("whilst decoding field '")
        && let Some((name, cause)) = field.split_once("': ")
    {
        path += &format!("field {name:?}: ");
        rest = cause;
    }
    KernelError::generic(format!(
        "{location}: {path}the JSON is invalid or has an unexpected type"
    ))
}

pub(crate) fn decode_commit(
    engine: &DeltaEngine,
    content: Bytes,
    location: String,
    schema: &SchemaRef,
) -> KernelResult<FileDataReadResultIterator> {
    let shape = measure_json(&content).map_err(|error| error.with_context(&location));
    let ends = shape.map_err(KernelError::generic)?.chunk_ends;
    let (DeltaEngine { store, memory }, schema, mut start) = (engine.clone(), schema.clone(), 0);
    let decode_chunk = move |chunk: Bytes| -> KernelResult<FileDataReadResultIterator> {
        let result = store.require_memory(ACTION_EXPANSION * chunk.len() as u64);
        result.map_err(KernelError::generic)?;
        let (order, location) = (build_json_reorder_indices(&schema)?, location.clone());
        let batches = arrow_json::ReaderBuilder::new(json_arrow_schema(&schema)?.into())
            .with_coerce_primitive(true)
            .build(std::io::Cursor::new(chunk))?;
        let memory = memory.clone();
        Ok(Box::new(batches.map(move |batch| {
            let batch = batch.map_err(|error| describe_json_error(error, &location))?;
            let result = memory.charge_commit_rows(&batch, &location);
            result.map_err(KernelError::generic)?;
            Ok(Box::new(fixup_json_read(batch, &order, &location)?) as _)
        })))
    };
    Ok(Box::new(ends.into_iter().flat_map(move |end| {
        let chunk = content.slice(std::mem::replace(&mut start, end)..end);
        decode_chunk(chunk).unwrap_or_else(yield_error)
    })))
}

pub(crate) fn open_checkpoint(
    store: &dyn TableStore,
    file: &FileMeta,
) -> KernelResult<(Input, ArrowReaderMetadata)> {
    let input = decode_url(&file.location).and_then(|url| store.open_parquet(&url, file.size));
    let input = input.map_err(KernelError::generic)?;
    let metadata = input.read_stored_metadata();
    let metadata = metadata.map_err(|it| KernelError::generic(it.with_context(&file.location)))?;
    Ok((input, metadata))
}

pub(crate) fn decode_checkpoint(
    engine: &DeltaEngine,
    file: &FileMeta,
    schema: &SchemaRef,
) -> KernelResult<FileDataReadResultIterator> {
    let DeltaEngine { store, memory } = engine.clone();
    let ((input, metadata), location) =
        (open_checkpoint(&*store, file)?, file.location.to_string());
    let row_groups = metadata.metadata().row_groups();
    let row_counts = row_groups.iter().map(|it| it.num_rows() as u64);
    if row_counts.fold(0, u64::saturating_add) > MAX_CHECKPOINT_ROW_COUNT {
        let message = format!("{location} has more than {MAX_CHECKPOINT_ROW_COUNT} rows");
        return Err(KernelError::generic(message));
    }
    let (order, projection) = parquet_read_plan(schema, &metadata)?;
    let row_indexes =
        ordering_needs_row_indexes(&order).then(|| RowIndexBuilder::new(row_groups).build());
    let (mut row_indexes, schema) = (row_indexes.transpose()?, schema.clone());
    let batches = input.read_stored_columns(projection.unwrap_or_else(ProjectionMask::all));
    Ok(Box::new(batches.map_err(KernelError::generic)?.map(
        move |batch| {
            let rows = copy_strings(
                &*store,
                batch.map_err(|it| KernelError::generic(it.with_context(&location)))?,
            )?;
            let result = memory.charge_checkpoint_rows(&rows, &location);
            result.map_err(KernelError::generic)?;
            let (row_indexes, location) = (row_indexes.as_mut(), Some(location.as_str()));
            Ok(Box::new(fixup_parquet_read(
                rows,
                &order,
                row_indexes,
                location,
                Some(&schema),
            )?) as _)
        },
    )))
}

/// The views of `rows` may all share one long entry of a dictionary.
fn copy_strings(store: &dyn TableStore, rows: RecordBatch) -> KernelResult<RecordBatch> {
    if rows.num_columns() == 0 {
        return Ok(rows);
    }
    let data_type = replace_view_types(&DataType::Struct(rows.schema_ref().fields().clone()));
    let rows = StructArray::from(rows);
    let result = store.require_memory(ACTION_EXPANSION.saturating_mul(measure_array(&rows)));
    result.map_err(KernelError::generic)?;
    Ok(StructArray::from(arrow_cast::cast(&rows, &data_type)?.to_data()).into())
}
