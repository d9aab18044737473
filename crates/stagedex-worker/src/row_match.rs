//! Finds the rows that a group of an upsert's source replaces, and those of its own that are discarded.

use std::cmp::Ordering;
use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow_array::ArrayRef;
use stagedex_build::{
    MATCHED_ROW_BYTES, MatchOutput, MatchParameters, Recheck, RowSet, decode_comparison_message,
};
use stagedex_core::{
    Error, FragmentSlice, Key, Result, RowAddress, RowChecksum, TaskOutput, codec,
};
use stagedex_index::{RowBatch, RowSource};
use stagedex_rows::measure_array;
use stagedex_writer::{compare_order_values, find_order_column};

use crate::column_check::{MissingValues, check_dropped_rows};
use crate::context::{AttemptFiles, FragmentFiles};
use crate::key_rows::{
    KeySearch, RowScan, check_source_values, read_keys, select_slices, visit_key_batches,
};
use crate::memory::MIB;
use crate::table_versions::TableVersions;

const SCAN_MEMORY_BYTES: u64 = 80 * MIB;
const MIN_CHUNK_BYTES: u64 = 16 * MIB;

pub(crate) fn run_row_match(versions: TableVersions<'_>) -> Result<TaskOutput> {
    let (assignment, files) = (&versions.lease.assignment, versions.files);
    let parameters: MatchParameters = decode_comparison_message(&assignment.graph_parameters)?;
    let mut columns = vec![assignment.schema.key.as_str()];
    if let Some(name) = &parameters.if_greater {
        find_order_column(&assignment.schema, name)?;
        columns.push(name);
    }
    let fragment_files = FragmentFiles(files);
    let reader = fragment_files.create_reader(assignment.schema.clone());
    let mut join = Join {
        versions,
        parameters: &parameters,
        reader: &reader,
        slices: &assignment.slices,
        columns: columns.clone(),
        matched: MatchOutput::default(),
        scanned_rows: RowChecksum::default(),
    };
    let source = Vec::from_iter(parameters.source.iter().cloned().map(FragmentSlice::from));
    scan_chunks(
        files,
        &|visit| reader.scan_rows(&source, &columns, visit),
        &mut |batches| {
            let chunk = Chunk::new(batches, &parameters)?;
            match parameters
                .recheck
                .as_ref()
                .zip(parameters.if_greater.as_ref())
            {
                Some((recheck, name)) => join.recheck_chunk(&chunk, recheck, name),
                None => join.match_chunk(&chunk),
            }
        },
    )?;
    Ok(TaskOutput {
        metadata: codec::encode(&join.matched),
        rows: join.scanned_rows,
        ..TaskOutput::default()
    })
}

/// Passes the rows of `scan` to `visit` in chunks that fit the task's memory. A worker
/// with less memory than planned thus scans its slices once for each chunk of the group.
pub(crate) fn scan_chunks(
    files: &AttemptFiles,
    scan: RowScan<'_>,
    visit: &mut dyn FnMut(Vec<RowBatch>) -> Result<()>,
) -> Result<()> {
    let max_chunk_bytes = files
        .memory
        .get_task_bytes()
        .saturating_sub(SCAN_MEMORY_BYTES);
    let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
    files.resume_computing()?;
    scan(&mut |batch| {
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
    if chunk.is_empty() {
        Ok(())
    } else {
        visit(chunk)
    }
}

/// Returns the second column of `batches`, which is `if_greater`. Fails if a value is null or NaN.
pub(crate) fn concat_order_values(batches: &[RowBatch], if_greater: &str) -> Result<ArrayRef> {
    (batches.iter()).try_for_each(|batch| check_source_values(batch, if_greater))?;
    let arrays = Vec::from_iter(batches.iter().map(|batch| &*batch.columns[1]));
    arrow_select::concat::concat(&arrays).map_err(Error::internal)
}

struct Join<'a> {
    versions: TableVersions<'a>,
    parameters: &'a MatchParameters,
    reader: &'a dyn RowSource,
    slices: &'a [FragmentSlice],
    /// The key, and the column of `if_greater`.
    columns: Vec<&'a str>,
    matched: MatchOutput,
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
                if !parameters.repeated_rows.contains(address) {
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
    /// Compares each row of the slices alone with the row of its key in `chunk`.
    fn match_chunk(&mut self, chunk: &Chunk) -> Result<()> {
        let MatchParameters {
            finds_repeats,
            if_greater,
            missing_columns,
            ..
        } = self.parameters;
        let missing_columns = if *finds_repeats {
            &[][..]
        } else {
            missing_columns
        };
        let mut columns = self.columns.clone();
        columns.extend(missing_columns.iter().map(|path| path[0].as_str()));
        self.scanned_rows = RowChecksum::default();
        self.reader.scan_rows(self.slices, &columns, &mut |batch| {
            let (keys, compare) = (
                read_keys(&batch)?,
                chunk.compare_with(batch.columns.get(1))?,
            );
            let missing_values = &batch.columns[self.columns.len()..];
            let missing_values = MissingValues::new(missing_columns, missing_values);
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
                        self.matched.repeated.insert(address);
                    }
                } else if order.is_le() {
                    self.matched.skipped.insert(winner);
                } else {
                    missing_values.check_row(row, || keys.get_key(row))?;
                    self.matched.replaced.insert(address);
                    if if_greater.is_some() {
                        self.matched.applied.insert(winner);
                    }
                }
            }
            self.scanned_rows += batch.addresses.into_iter().collect();
            Ok(())
        })
    }

    /// Returns the keys of `chunk` that the slices have or that `recheck` names, in ascending order.
    fn collect_changed_keys(&mut self, chunk: &Chunk, recheck: &Recheck) -> Result<Vec<Key>> {
        let winners = chunk.winners.iter();
        let named =
            winners.filter(|(_, index)| recheck.source_rows.contains(chunk.addresses[**index]));
        let mut changed_keys = BTreeSet::from_iter(named.map(|(key, _)| key));
        let mut add_keys = |batch: &RowBatch| {
            let keys = read_keys(batch)?;
            let found =
                (0..keys.row_count()).flat_map(|it| chunk.winners.get_key_value(&keys.get_key(it)));
            changed_keys.extend(found.map(|(key, _)| key));
            Result::Ok(())
        };
        self.scanned_rows = RowChecksum::default();
        (self.reader).scan_rows(self.slices, &self.columns[..1], &mut |batch| {
            self.scanned_rows += batch.addresses.iter().copied().collect();
            add_keys(&batch)
        })?;
        if let Some(previous_version) = recheck.previous_version {
            let previous = self.versions.load_manifest(previous_version)?;
            let manifest = self.versions.load_manifest(self.parameters.version)?;
            let changes = manifest.fragments.list_changes(&previous.fragments);
            let slices = self.versions.list_removed_slices(&changes)?;
            (self.reader).scan_rows(&slices, &self.columns[..1], &mut |batch| add_keys(&batch))?;
        }
        Ok(changed_keys.into_iter().cloned().collect())
    }

    /// Compares the row of each changed key with all stored rows of that key. As in a request, it
    /// replaces them only if it is greater than each.
    fn recheck_chunk(&mut self, chunk: &Chunk, recheck: &Recheck, if_greater: &str) -> Result<()> {
        let keys = self.collect_changed_keys(chunk, recheck)?;
        visit_key_batches(&keys, keys.len(), |batch| {
            self.recheck_keys(chunk, batch, if_greater)
        })
    }

    /// `keys` are of `chunk`, distinct and ascending.
    fn recheck_keys(&mut self, chunk: &Chunk, keys: &[Key], if_greater: &str) -> Result<()> {
        let search = KeySearch {
            files: self.versions.files,
            reader: self.reader,
            schema: &self.versions.lease.assignment.schema,
            if_greater,
        };
        let fragments = self.versions.load_fragments(self.parameters.version)?;
        let held_bytes = MATCHED_ROW_BYTES * chunk.addresses.len() as u64;
        let stored = search.find_rows(keys, &fragments, held_bytes)?;
        let (compare, mut replaced) =
            (chunk.compare_with(Some(&stored.values))?, RowSet::default());
        for (key_index, key) in keys.iter().enumerate() {
            let (index, rows) = (chunk.winners[key], stored.list_rows(key_index));
            let (source_rows, stored_rows) = match rows
                .iter()
                .all(|row| compare(index, row.value_index).is_gt())
            {
                true => (&mut self.matched.applied, &mut replaced),
                false => (&mut self.matched.skipped, &mut self.matched.kept),
            };
            source_rows.insert(chunk.addresses[index]);
            rows.iter().for_each(|row| stored_rows.insert(row.address));
        }
        let slices = select_slices(&fragments, &replaced);
        check_dropped_rows(
            self.reader,
            search.schema,
            slices,
            &self.parameters.missing_columns,
        )?;
        self.matched.replaced.add_rows(replaced);
        Ok(())
    }
}
