//! Writes and reads the partitions by which a replacement with `if_greater` joins its source and the table.
//!
//! A file has one Arrow IPC stream for each partition that has rows: the key, the value and the address.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::UInt64Type;
use arrow_array::{ArrayRef, RecordBatch, UInt32Array, UInt64Array};
use arrow_ipc::reader::StreamReader;
use arrow_ipc::writer::StreamWriter;
use bytes::Bytes;
use stagedex_build::{
    INTERMEDIATE_FILE_PREFIX, Lease, PartitionLengths, PartitionParameters, extend_columns,
};
use stagedex_core::{
    Error, FileRef, FileSource, Fragment, Key, Result, RowAddress, Schema, TaskOutput, codec,
    split_by_bytes,
};
use stagedex_index::{KEY_LOOKUP_ENCODING, RowBatch, RowSource};
use stagedex_rows::measure_array;
use stagedex_storage::EncodedFile;
use stagedex_writer::find_order_column;
use twox_hash::XxHash3_64;

use crate::context::{AttemptFiles, FragmentFiles};
use crate::key_rows::{compact_strings, read_keys};
use crate::memory::MIB;

/// This many low bits of an integer key do not count, so that a task outputs runs of ordered rows.
const RUN_BIT_COUNT: u32 = 10;
const SCAN_MEMORY_BYTES: u64 = 64 * MIB;
const MIN_FILE_BYTES: u64 = 8 * MIB;
/// The bytes that one round of requests fetches.
const WINDOW_BYTES: u64 = 16 * MIB;

pub(crate) fn compute_partition_index(key: &Key, partition_count: u32) -> u32 {
    let hash_integer = |key: i128| XxHash3_64::oneshot(&(key >> RUN_BIT_COUNT).to_le_bytes());
    let hash = match key {
        Key::Signed(key) => hash_integer((*key).into()),
        Key::Unsigned(key) => hash_integer((*key).into()),
        Key::Text(key) => XxHash3_64::oneshot(key.as_bytes()),
    };
    (hash % u64::from(partition_count)) as u32
}

/// The rows of the next file.
struct PartitionBuffer {
    batches: Vec<RowBatch>,
    row_count: u32,
    size_bytes: u64,
    /// For each partition, the indexes of its rows among those of all batches.
    row_indexes: Vec<Vec<u32>>,
}

impl PartitionBuffer {
    fn new(partition_count: u32) -> Self {
        Self {
            batches: Vec::new(),
            row_count: 0,
            size_bytes: 0,
            row_indexes: vec![Vec::new(); partition_count as usize],
        }
    }

    fn push_batch(&mut self, mut batch: RowBatch) -> Result<()> {
        let (keys, partition_count) = (read_keys(&batch)?, self.row_indexes.len() as u32);
        for row in 0..keys.row_count() {
            let index = compute_partition_index(&keys.get_key(row), partition_count);
            self.row_indexes[index as usize].push(self.row_count);
            self.row_count += 1;
        }
        batch.columns = batch.columns.into_iter().map(compact_strings).collect();
        self.size_bytes += size_of_val(&*batch.addresses) as u64;
        self.size_bytes += batch
            .columns
            .iter()
            .map(|it| measure_array(it))
            .sum::<u64>();
        self.batches.push(batch);
        Ok(())
    }

    /// Returns the content of each partition. It has rows.
    fn encode_partitions(self) -> Result<Vec<Bytes>> {
        let concat_column = |index: usize| {
            let arrays = Vec::from_iter(self.batches.iter().map(|it| &*it.columns[index]));
            arrow_select::concat::concat(&arrays).map_err(Error::internal)
        };
        let addresses = self.batches.iter().flat_map(|it| &it.addresses);
        let addresses: ArrayRef = Arc::new(UInt64Array::from_iter_values(addresses.map(|it| it.0)));
        let columns = [
            ("key", concat_column(0)?),
            ("value", concat_column(1)?),
            ("address", addresses),
        ];
        drop(self.batches);
        let encode_partition = |indexes: Vec<u32>| {
            if indexes.is_empty() {
                return Ok(Bytes::new());
            }
            let (indexes, mut arrays) = (UInt32Array::from(indexes), Vec::new());
            for (name, column) in &columns {
                arrays.push((
                    name,
                    compact_strings(arrow_select::take::take(column, &indexes, None)?),
                ));
            }
            let batch = RecordBatch::try_from_iter(arrays)?;
            let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
            writer.write(&batch)?;
            writer.into_inner().map(|it| it.into_boxed_slice().into())
        };
        let contents = self.row_indexes.into_iter().map(encode_partition);
        contents.map(|it| it.map_err(Error::internal)).collect()
    }
}

pub(crate) fn run_partition_task(lease: &Lease, files: &AttemptFiles) -> Result<TaskOutput> {
    let (assignment, schema) = (&lease.assignment, &lease.assignment.schema);
    let parameters: PartitionParameters = codec::decode(&assignment.graph_parameters)?;
    find_order_column(schema, &parameters.if_greater)?;
    let upload_file = |name: &str, chunks| {
        let path = files.get_file_path(lease, &format!("{INTERMEDIATE_FILE_PREFIX}{name}"));
        files.upload_file(EncodedFile::encode(&path, chunks, 0))
    };
    let (mut output, mut lengths) = (TaskOutput::default(), PartitionLengths::new());
    let mut write_partitions = |buffer: PartitionBuffer| {
        let contents = buffer.encode_partitions()?;
        let content_lengths = contents
            .iter()
            .map(|it| u32::try_from(it.len()).map_err(Error::internal));
        lengths.push(content_lengths.collect::<Result<_>>()?);
        output
            .files
            .push(upload_file(&format!("keys-{}", lengths.len()), contents)?);
        files.resume_computing()
    };
    let task_bytes = files.memory.get_task_bytes();
    let max_file_bytes = MIN_FILE_BYTES.max(task_bytes.saturating_sub(SCAN_MEMORY_BYTES) / 3);
    let (fragment_files, columns) = (FragmentFiles(files), [&*schema.key, &parameters.if_greater]);
    let reader = fragment_files.create_reader(schema.clone());
    let create_buffer = || PartitionBuffer::new(parameters.partition_count);
    let mut buffer = create_buffer();
    files.resume_computing()?;
    reader.scan_rows(&assignment.slices, &columns, &mut |batch| {
        if buffer.size_bytes > max_file_bytes {
            write_partitions(std::mem::replace(&mut buffer, create_buffer()))?;
        }
        output.rows += batch.addresses.iter().copied().collect();
        buffer.push_batch(batch)
    })?;
    if buffer.row_count > 0 {
        write_partitions(buffer)?;
    }
    if parameters.is_source {
        let mut fragments = Vec::from_iter(
            assignment
                .slices
                .iter()
                .map(|it| Fragment::clone(&it.fragment)),
        );
        for fragment in &mut fragments {
            (fragment.derived_files).retain(|it| it.encoding == KEY_LOOKUP_ENCODING);
        }
        output
            .files
            .push(upload_file("fragments", vec![codec::encode(&fragments)])?);
    }
    output.metadata = codec::encode(&lengths);
    Ok(output)
}

/// Returns the fragments of [`stagedex_build::ResolutionParameters::source_lists`], with the columns of `schema`.
pub(crate) fn read_source_lists(
    files: &AttemptFiles,
    lists: &[FileRef],
    schema: &Schema,
) -> Result<Vec<Arc<Fragment>>> {
    let requests = Vec::from_iter(lists.iter().map(|it| (it, 0..it.content_length)));
    let mut fragments = Vec::new();
    for content in files.read_ranges(&requests)? {
        let list: Vec<Arc<Fragment>> = codec::decode(&content)?;
        fragments.extend(list.iter().map(|it| extend_columns(it, schema)));
    }
    Ok(fragments)
}

/// Passes the rows of one partition to `visit`. It has `ranges` in `partition_files`. A batch may have the
/// rows of several fragments.
pub(crate) fn scan_partition(
    files: &AttemptFiles,
    partition_files: &[FileRef],
    ranges: &[Range<u64>],
    visit: &mut dyn FnMut(RowBatch) -> Result<()>,
) -> Result<()> {
    const BATCH_ROW_COUNT: usize = 8192;
    let requests = partition_files.iter().zip(ranges.iter().cloned());
    let requests = Vec::from_iter(requests.filter(|(_, range)| !range.is_empty()));
    for requests in split_by_bytes(&requests, WINDOW_BYTES, |(_, range)| {
        range.end - range.start
    }) {
        for content in FragmentFiles(files).read_ranges(requests)? {
            for batch in StreamReader::try_new(&*content, None).map_err(Error::internal)? {
                let batch = batch.map_err(Error::internal)?;
                for start in (0..batch.num_rows()).step_by(BATCH_ROW_COUNT) {
                    let batch = batch.slice(start, BATCH_ROW_COUNT.min(batch.num_rows() - start));
                    let addresses = batch.column(2).as_primitive::<UInt64Type>().values();
                    visit(RowBatch {
                        addresses: addresses.iter().copied().map(RowAddress).collect(),
                        columns: batch.columns()[..2].to_vec(),
                    })?;
                }
            }
        }
    }
    Ok(())
}
