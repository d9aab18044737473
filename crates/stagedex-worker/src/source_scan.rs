//! The tasks that scan the whole source of a replacement with `if_greater`.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};

use stagedex_build::{ComparedRows, ComparisonParameters, FilterParameters, Lease, RowSet};
use stagedex_core::{Key, Result, RowChecksum, TaskOutput, codec};
use stagedex_index::RowSource;
use stagedex_scalar::{Filter, select_rows};
use stagedex_writer::{compare_order_values, find_order_column};

use crate::context::{AttemptFiles, FragmentFiles};
use crate::key_rows::{check_source_values, read_keys};
use crate::row_match::{concat_order_values, scan_chunks};
use crate::write_history::visit_deletes;

pub(crate) fn run_filter_task(lease: &Lease, files: &AttemptFiles) -> Result<TaskOutput> {
    let (assignment, schema) = (&lease.assignment, &lease.assignment.schema);
    let parameters: FilterParameters = codec::decode(&assignment.graph_parameters)?;
    let fragment_files = FragmentFiles(files);
    let reader = fragment_files.create_reader(schema.clone());
    files.resume_computing()?;
    if let Some(name) = &parameters.checked_column {
        find_order_column(schema, name)?;
        reader.scan_rows(&assignment.slices, &[&schema.key, name], &mut |batch| {
            check_source_values(&batch, name)
        })?;
    }
    let source = Vec::from_iter(assignment.slices.iter().map(|it| it.fragment.clone()));
    let (mut deleted, mut applied_filters) = (RowSet::default(), BTreeSet::new());
    visit_deletes(files, &parameters.delete_files, &mut |deletes| {
        for text in deletes.filters {
            if !applied_filters.contains(&text) {
                let filter = Filter::parse(&text, schema)?;
                let matches = select_rows(&filter, schema, &source, &[], files, &reader)?;
                deleted.add_rows(RowSet(matches.into_fragments()));
                applied_filters.insert(text);
            }
        }
        Ok(())
    })?;
    deleted.0.retain(|_, offsets| !offsets.is_empty());
    Ok(TaskOutput {
        metadata: codec::encode(&deleted),
        rows: source.iter().map(|it| it.compute_live_checksum()).sum(),
        ..TaskOutput::default()
    })
}

pub(crate) fn run_comparison_task(lease: &Lease, files: &AttemptFiles) -> Result<TaskOutput> {
    let (assignment, schema) = (&lease.assignment, &lease.assignment.schema);
    let ComparisonParameters { if_greater, source } = codec::decode(&assignment.graph_parameters)?;
    let (fragment_files, columns) = (FragmentFiles(files), [&*schema.key, &if_greater]);
    let reader = fragment_files.create_reader(schema.clone());
    let (mut rows, mut scanned_rows) = (ComparedRows::default(), RowChecksum::default());
    scan_chunks(files, &reader, &source, &columns, &mut |batches| {
        let values = concat_order_values(&batches, &if_greater)?;
        // For each key, the index of its greatest value.
        let mut greatest = HashMap::<Key, usize>::with_capacity(values.len());
        let (compare, mut index) = (compare_order_values(&values, &values)?, 0);
        for batch in batches {
            let keys = read_keys(&batch)?;
            for row in 0..batch.addresses.len() {
                match greatest.entry(keys.get_key(row)) {
                    Entry::Vacant(entry) => drop(entry.insert(index)),
                    Entry::Occupied(mut entry) if compare(index, *entry.get()).is_gt() => {
                        entry.insert(index);
                    }
                    Entry::Occupied(_) => {}
                }
                index += 1;
            }
        }
        scanned_rows = RowChecksum::default();
        reader.scan_rows(&assignment.slices, &columns, &mut |batch| {
            let keys = read_keys(&batch)?;
            let compare = compare_order_values(&values, &batch.columns[1])?;
            for (row, &stored) in batch.addresses.iter().enumerate() {
                match greatest.get(&keys.get_key(row)) {
                    Some(&index) if compare(index, row).is_lt() => rows.greater.insert(stored),
                    Some(_) => rows.not_greater.insert(stored),
                    None => {}
                }
            }
            scanned_rows += batch.addresses.into_iter().collect();
            Ok(())
        })
    })?;
    Ok(TaskOutput {
        metadata: codec::encode(&rows),
        rows: scanned_rows,
        ..TaskOutput::default()
    })
}
