//! Applies deletes to a group of a replacement's source, and compares its rows with stored ones.

use std::collections::{BTreeSet, HashMap};
use std::iter::successors;

use stagedex_build::{Deletes, Lease, ResolutionParameters, ResolvedRows, RowSet};
use stagedex_core::{FileRef, FileSource, Key, Result, RowAddress, RowChecksum, TaskOutput, codec};
use stagedex_index::{RowBatch, RowSource};
use stagedex_scalar::{Filter, select_rows};
use stagedex_writer::compare_order_values;

use crate::context::{AttemptFiles, FragmentFiles};
use crate::row_match::{concat_order_values, read_keys, scan_chunks};

const CONCURRENT_FILE_COUNT: usize = 16;

pub(crate) fn run_resolution_task(lease: &Lease, files: &AttemptFiles) -> Result<TaskOutput> {
    let (assignment, schema) = (&lease.assignment, &lease.assignment.schema);
    let parameters: ResolutionParameters = codec::decode(&assignment.graph_parameters)?;
    let (fragment_files, columns) = (FragmentFiles(files), [&*schema.key, &parameters.if_greater]);
    let reader = fragment_files.create_reader(schema.clone());
    let (mut rows, mut scanned_rows) = (ResolvedRows::default(), RowChecksum::default());
    let (mut deleted, mut applied_filters) = (RowSet::default(), BTreeSet::new());
    scan_chunks(
        files,
        &reader,
        &parameters.source,
        &columns,
        &mut |batches| {
            let values = concat_order_values(&batches, &parameters.if_greater)?;
            let chunk = KeyedRows::new(batches)?;
            visit_deletes(files, &parameters.delete_files, &mut |deletes| {
                for key in &deletes.keys {
                    chunk
                        .iterate_rows(key)
                        .for_each(|(_, address)| deleted.insert(address));
                }
                for text in deletes.filters {
                    if !applied_filters.contains(&text) {
                        let (filter, source) = (Filter::parse(&text, schema)?, &parameters.source);
                        let matches = select_rows(&filter, schema, source, &[], files, &reader)?;
                        deleted.add_rows(RowSet(matches.into_fragments()));
                        applied_filters.insert(text);
                    }
                }
                Ok(())
            })?;
            scanned_rows = RowChecksum::default();
            reader.scan_rows(&assignment.slices, &columns, &mut |batch| {
                let (keys, compare) = (
                    read_keys(&batch)?,
                    compare_order_values(&values, &batch.columns[1])?,
                );
                for (row, &stored) in batch.addresses.iter().enumerate() {
                    for (index, address) in chunk.iterate_rows(&keys.get_key(row)) {
                        if compare(index, row).is_lt() {
                            rows.greater.insert(stored);
                            rows.lesser.insert(address);
                        } else if !deleted.contains(address)
                            && !parameters.deleted_rows.contains(address)
                        {
                            rows.replaced.insert(stored);
                        }
                    }
                }
                scanned_rows += batch.addresses.into_iter().collect();
                Ok(())
            })
        },
    )?;
    deleted.0.retain(|_, offsets| !offsets.is_empty());
    rows.deleted = deleted;
    Ok(TaskOutput {
        metadata: codec::encode(&rows),
        rows: scanned_rows,
        ..TaskOutput::default()
    })
}

fn visit_deletes(
    files: &AttemptFiles,
    delete_files: &[FileRef],
    visit: &mut dyn FnMut(Deletes) -> Result<()>,
) -> Result<()> {
    for delete_files in delete_files.chunks(CONCURRENT_FILE_COUNT) {
        let requests = Vec::from_iter(delete_files.iter().map(|it| (it, 0..it.content_length)));
        for content in files.read_ranges(&requests)? {
            visit(codec::decode(&content)?)?;
        }
    }
    Ok(())
}

/// Consecutive rows of a group, which may repeat a key.
#[derive(Default)]
struct KeyedRows {
    /// The address of each row, and the index of the previous row of its key.
    rows: Vec<(RowAddress, Option<u32>)>,
    last_indexes: HashMap<Key, u32>,
}

impl KeyedRows {
    fn new(batches: Vec<RowBatch>) -> Result<Self> {
        let mut chunk = Self::default();
        chunk
            .last_indexes
            .reserve(batches.iter().map(|it| it.addresses.len()).sum());
        for batch in batches {
            let keys = read_keys(&batch)?;
            for (row, &address) in batch.addresses.iter().enumerate() {
                let previous = chunk
                    .last_indexes
                    .insert(keys.get_key(row), chunk.rows.len() as u32);
                chunk.rows.push((address, previous));
            }
        }
        Ok(chunk)
    }

    /// Iterates over the index and the address of each row of `key`.
    fn iterate_rows(&self, key: &Key) -> impl Iterator<Item = (usize, RowAddress)> + use<'_> {
        let last_index = self.last_indexes.get(key).copied();
        let indexes = successors(last_index, |&index| self.rows[index as usize].1);
        indexes.map(|index| (index as usize, self.rows[index as usize].0))
    }
}
