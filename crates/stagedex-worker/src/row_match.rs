//! Finds the rows that a group of an upsert's source replaces, and those of its own that are discarded.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use arrow_array::{Array, ArrayRef};
use stagedex_build::{Lease, MATCHED_ROW_BYTES, MatchParameters, MatchedRows};
use stagedex_core::{
    Error, Fragment, FragmentSlice, Key, Result, RowAddress, RowChecksum, TaskOutput, codec,
};
use stagedex_index::{KeyColumn, KeyColumnBuilder, RowBatch, RowSource};
use stagedex_rows::measure_array;
use stagedex_writer::{check_order_values, compare_order_values, find_order_column};

use crate::column_check::create_missing_column_error;
use crate::context::{AttemptFiles, FragmentFiles};
use crate::memory::MIB;

const SCAN_MEMORY_BYTES: u64 = 80 * MIB;
const MIN_CHUNK_BYTES: u64 = 16 * MIB;

pub(crate) fn run_row_match(lease: &Lease, files: &AttemptFiles) -> Result<TaskOutput> {
    let assignment = &lease.assignment;
    let parameters: MatchParameters = codec::decode(&assignment.graph_parameters)?;
    let mut columns = vec![assignment.schema.key.as_str()];
    if let Some(name) = &parameters.if_greater {
        find_order_column(&assignment.schema, name)?;
        columns.push(name);
    }
    let fragment_files = FragmentFiles(files);
    let reader = fragment_files.create_reader(assignment.schema.clone());
    let mut join = Join {
        parameters: &parameters,
        reader: &reader,
        slices: &assignment.slices,
        columns: columns.clone(),
        matched: MatchedRows::default(),
        scanned_rows: RowChecksum::default(),
    };
    scan_chunks(
        files,
        &reader,
        &parameters.source,
        &columns,
        &mut |batches| join.match_chunk(batches),
    )?;
    Ok(TaskOutput {
        metadata: codec::encode(&join.matched),
        rows: join.scanned_rows,
        ..TaskOutput::default()
    })
}

/// Passes the rows of `source`, which has some, to `visit` in chunks that fit the task's memory. A worker
/// with less memory than planned thus scans its slices once for each chunk of the group.
pub(crate) fn scan_chunks(
    files: &AttemptFiles,
    reader: &dyn RowSource,
    source: &[Arc<Fragment>],
    columns: &[&str],
    visit: &mut dyn FnMut(Vec<RowBatch>) -> Result<()>,
) -> Result<()> {
    let max_chunk_bytes = files
        .memory
        .get_task_bytes()
        .saturating_sub(SCAN_MEMORY_BYTES);
    let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
    let source = Vec::from_iter(source.iter().cloned().map(FragmentSlice::from));
    files.resume_computing()?;
    reader.scan_rows(&source, columns, &mut |batch| {
        if chunk_bytes > max_chunk_bytes.max(MIN_CHUNK_BYTES) {
            visit(std::mem::take(&mut chunk))?;
            chunk_bytes = 0;
        }
        chunk_bytes += MATCHED_ROW_BYTES * batch.addresses.len() as u64;
        chunk_bytes += batch
            .columns
            .iter()
            .map(|it| measure_array(it))
            .sum::<u64>();
        chunk.push(batch);
        Ok(())
    })?;
    visit(chunk)
}

/// Returns the second column of `batches`, which is `if_greater`. Fails if a value is null or NaN.
pub(crate) fn concat_order_values(batches: &[RowBatch], if_greater: &str) -> Result<ArrayRef> {
    let arrays = Vec::from_iter(batches.iter().map(|batch| &*batch.columns[1]));
    let values = arrow_select::concat::concat(&arrays).map_err(Error::internal)?;
    check_order_values(&values, if_greater).map(|()| values)
}

/// Returns the first column of `batch`.
pub(crate) fn read_keys(batch: &RowBatch) -> Result<KeyColumn> {
    let mut keys = KeyColumnBuilder::default();
    keys.extend_from_array(&batch.columns[0])?;
    Ok(keys.build())
}

struct Join<'a> {
    parameters: &'a MatchParameters,
    reader: &'a dyn RowSource,
    slices: &'a [FragmentSlice],
    /// The key, and the column of `if_greater`.
    columns: Vec<&'a str>,
    matched: MatchedRows,
    scanned_rows: RowChecksum,
}

/// Consecutive rows of the source.
struct Chunk {
    addresses: Vec<RowAddress>,
    /// The column of `if_greater`.
    values: Option<ArrayRef>,
    /// The index of the row that each key keeps.
    winners: HashMap<Key, usize>,
}

impl Chunk {
    fn new(batches: Vec<RowBatch>, parameters: &MatchParameters) -> Result<Self> {
        let name = parameters.if_greater.as_deref();
        let values = name
            .map(|it| concat_order_values(&batches, it))
            .transpose()?;
        let mut chunk = Self {
            addresses: batches
                .iter()
                .flat_map(|it| &it.addresses)
                .copied()
                .collect(),
            values,
            winners: HashMap::new(),
        };
        chunk.winners.reserve(chunk.addresses.len());
        let (compare, mut index) = (chunk.compare_with(chunk.values.as_ref())?, 0);
        for batch in batches {
            let keys = read_keys(&batch)?;
            for (row, &address) in batch.addresses.iter().enumerate() {
                if !parameters.discarded_rows.contains(address) {
                    match chunk.winners.entry(keys.get_key(row)) {
                        Entry::Vacant(entry) => drop(entry.insert(index)),
                        Entry::Occupied(mut entry) if compare(index, *entry.get()).is_gt() => {
                            entry.insert(index);
                        }
                        Entry::Occupied(_) => {}
                    }
                }
                index += 1;
            }
        }
        Ok(chunk)
    }

    /// Returns the order of a row of the chunk and a row of `other`. Without `if_greater`, the former is
    /// always greater.
    fn compare_with(
        &self,
        other: Option<&ArrayRef>,
    ) -> Result<Arc<dyn Fn(usize, usize) -> Ordering>> {
        Ok(match self.values.as_ref().zip(other) {
            Some((values, other)) => Arc::new(compare_order_values(values, other)?),
            None => Arc::new(|_, _| Ordering::Greater),
        })
    }
}

impl Join<'_> {
    fn match_chunk(&mut self, batches: Vec<RowBatch>) -> Result<()> {
        let MatchParameters {
            finds_repeats,
            if_greater,
            missing_columns,
            ..
        } = self.parameters;
        let chunk = Chunk::new(batches, self.parameters)?;
        let missing_columns = if *finds_repeats {
            &[][..]
        } else {
            missing_columns
        };
        let mut columns = self.columns.clone();
        columns.extend(missing_columns.iter().map(String::as_str));
        self.scanned_rows = RowChecksum::default();
        self.reader.scan_rows(self.slices, &columns, &mut |batch| {
            let (keys, compare) = (
                read_keys(&batch)?,
                chunk.compare_with(batch.columns.get(1))?,
            );
            let missing_values = batch.columns[self.columns.len()..].iter();
            let missing_nulls = Vec::from_iter(missing_values.map(|it| it.logical_nulls()));
            for (row, &address) in batch.addresses.iter().enumerate() {
                let Some(&index) = chunk.winners.get(&keys.get_key(row)) else {
                    continue;
                };
                let (winner, order) = (chunk.addresses[index], compare(index, row));
                if *finds_repeats {
                    // As in a series of upserts, the last row wins, or the first of the greatest value.
                    let is_repeat = match if_greater {
                        Some(_) => order.then(address.cmp(&winner)).is_gt(),
                        None => address < winner,
                    };
                    if is_repeat {
                        self.matched.discarded.insert(address);
                    }
                } else if order.is_le() {
                    self.matched.discarded.insert(winner);
                } else if let Some(position) = (missing_nulls.iter())
                    .position(|nulls| nulls.as_ref().is_none_or(|it| it.is_valid(row)))
                {
                    return Err(create_missing_column_error(&missing_columns[position]));
                } else {
                    self.matched.replaced.insert(address);
                }
            }
            self.scanned_rows += batch.addresses.into_iter().collect();
            Ok(())
        })
    }
}
