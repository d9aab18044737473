//! Decides which rows of a key a replacement with `if_greater` keeps: the source's or the table's.

use std::cmp::Ordering;
use std::sync::Arc;

use stagedex_build::{
    KeySelection, MATCHED_ROW_BYTES, ResolutionParameters, ResolvedRows, RowSet,
    decode_comparison_message,
};
use stagedex_core::{Error, Fragment, Key, Result, TaskOutput, codec};
use stagedex_writer::compare_order_values;

use crate::column_check::check_dropped_rows;
use crate::context::FragmentFiles;
use crate::key_rows::{KeyRow, KeySearch, format_key, read_keys, select_slices, visit_key_batches};
use crate::table_versions::TableVersions;
use crate::write_history::visit_deletes;

/// A task searches for at most this many keys at once.
const SEARCHED_KEY_COUNT: usize = 1 << 19;

/// The rows of one key that the commit has.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Decision {
    /// Those of the source that no delete has matched.
    Source,
    /// All stored rows.
    Table,
    /// The stored rows that were written after `since_version`.
    Written,
}

/// The greatest values of one key's rows, as indexes in the values of the source or of the table.
struct KeyState {
    source: Option<usize>,
    /// Of the source's rows that no delete has matched.
    live_source: Option<usize>,
    /// Of the stored rows that `since_version` already had.
    unchanged: Option<usize>,
    written: Option<usize>,
    stored_row_count: usize,
    /// Whether a written row is no greater than `unchanged`, or an update has skipped that row. The
    /// updated row may have been deleted since.
    has_unraised_row: bool,
}

impl KeyState {
    /// `compare` orders a value of the table and one of the source. Returns `None` if the source would
    /// replace a write that it may not reflect.
    fn decide_rows(&self, compare: &dyn Fn(usize, usize) -> Ordering) -> Option<Decision> {
        let unchanged = self.unchanged.zip(self.source);
        if unchanged.is_some_and(|(stored, source)| compare(stored, source).is_gt()) {
            return Some(Decision::Table);
        }
        let Some(source) = self.live_source else {
            return Some(Decision::Written);
        };
        if self.written.is_none() && !self.has_unraised_row {
            return Some(Decision::Source);
        }
        let stored = self.unchanged.into_iter().chain(self.written);
        match stored.map(|stored| compare(stored, source)).max()? {
            Ordering::Greater => Some(Decision::Table),
            // The source may reflect only some of the writes that left the greatest value equal.
            Ordering::Equal if self.stored_row_count > 1 || self.has_unraised_row => {
                Some(Decision::Table)
            }
            _ => (!self.has_unraised_row).then_some(Decision::Source),
        }
    }
}

pub(crate) fn run_resolution_task(versions: TableVersions<'_>) -> Result<TaskOutput> {
    let (assignment, files) = (&versions.lease.assignment, versions.files);
    let parameters: ResolutionParameters = decode_comparison_message(&assignment.graph_parameters)?;
    let fragment_files = FragmentFiles(files);
    let mut resolver = KeyResolver {
        search: KeySearch {
            files,
            reader: &fragment_files.create_reader(assignment.schema.clone()),
            schema: &assignment.schema,
            if_greater: &parameters.if_greater,
        },
        parameters: &parameters,
        stored: versions.load_fragments(parameters.version)?,
        rows: ResolvedRows::default(),
    };
    files.resume_computing()?;
    let keys = resolver.collect_keys(&codec::decode(&assignment.task.parameters)?)?;
    let held_bytes = measure_keys(&keys);
    visit_key_batches(&keys, SEARCHED_KEY_COUNT, |batch| {
        resolver.resolve_keys(batch, held_bytes)
    })?;
    let (search, dropped_rows) = (&resolver.search, &resolver.rows.dropped_stored_rows);
    let slices = select_slices(&resolver.stored, dropped_rows);
    check_dropped_rows(
        search.reader,
        search.schema,
        slices,
        &parameters.missing_columns,
    )?;
    Ok(TaskOutput {
        metadata: codec::encode(&resolver.rows),
        ..TaskOutput::default()
    })
}

fn measure_keys(keys: &[Key]) -> u64 {
    let measure_key = |key: &Key| match key {
        Key::Text(text) => MATCHED_ROW_BYTES / 2 + text.len() as u64,
        _ => MATCHED_ROW_BYTES / 2,
    };
    keys.iter().map(measure_key).sum()
}

struct KeyResolver<'a> {
    search: KeySearch<'a>,
    parameters: &'a ResolutionParameters,
    /// The fragments of the resolved version.
    stored: Vec<Arc<Fragment>>,
    rows: ResolvedRows,
}

impl KeyResolver<'_> {
    /// Returns the distinct keys of `selection` in ascending order.
    fn collect_keys(&self, selection: &KeySelection) -> Result<Vec<Key>> {
        let (search, mut keys, mut size_bytes) = (&self.search, Vec::new(), 0);
        let mut add_keys = |new_keys: Vec<Key>| {
            size_bytes += measure_keys(&new_keys);
            keys.extend(new_keys);
            search.files.memory.require_task_bytes(size_bytes)
        };
        for (fragments, rows) in [
            (&self.stored, &selection.stored_rows),
            (&self.parameters.source, &selection.source_rows),
        ] {
            let slices = select_slices(fragments, rows);
            (search.reader).scan_rows(&slices, &[&search.schema.key], &mut |batch| {
                let keys = read_keys(&batch)?;
                add_keys(Vec::from_iter(
                    (0..keys.row_count()).map(|it| keys.get_key(it)),
                ))
            })?;
        }
        visit_deletes(search.files, &selection.delete_files, &mut |deletes| {
            add_keys(deletes.listed_keys)?;
            add_keys(deletes.matched_keys)
        })?;
        keys.sort_unstable();
        keys.dedup();
        Ok(keys)
    }

    /// `keys` are distinct and ascending. The task already holds `held_bytes`.
    fn resolve_keys(&mut self, keys: &[Key], held_bytes: u64) -> Result<()> {
        let (search, parameters, rows) = (&self.search, self.parameters, &mut self.rows);
        let source = search.find_rows(keys, &parameters.source, held_bytes)?;
        let stored = search.find_rows(keys, &self.stored, held_bytes + source.size_bytes)?;
        visit_deletes(search.files, &parameters.delete_files, &mut |deletes| {
            for (deleted_keys, marked_rows) in [
                (deletes.listed_keys, &mut rows.deletions.deleted),
                (deletes.matched_keys, &mut rows.deletions.of_matched_keys),
                (deletes.updated_keys, &mut rows.deletions.of_updated_keys),
            ] {
                let indexes = deleted_keys.iter().flat_map(|it| keys.binary_search(it));
                for row in indexes.flat_map(|index| source.list_rows(index)) {
                    marked_rows.insert(row.address);
                }
            }
            Ok(())
        })?;
        let compare_source = compare_order_values(&source.values, &source.values)?;
        let compare_stored = compare_order_values(&stored.values, &stored.values)?;
        let compare_sides = compare_order_values(&stored.values, &source.values)?;
        let is_written = |row: &KeyRow| parameters.written_rows.contains(row.address);
        for (index, key) in keys.iter().enumerate() {
            let (source_rows, stored_rows) = (source.list_rows(index), stored.list_rows(index));
            let unchanged = find_greatest(stored_rows, |it| !is_written(it), &compare_stored);
            // Once the table has lost all rows that the source reflects, a filter has deleted the key.
            for row in source_rows.iter().filter(|_| unchanged.is_none()) {
                let sets = [&parameters.deletions, &rows.deletions].map(|it| &it.of_matched_keys);
                if contains_row(sets, row) {
                    rows.deletions.deleted.insert(row.address);
                }
            }
            let deleted = [&parameters.deletions.deleted, &rows.deletions.deleted];
            let is_unraised = |row: &KeyRow| {
                is_written(row)
                    && unchanged.is_some_and(|it| compare_stored(row.value_index, it).is_le())
            };
            let updated = [&parameters.deletions, &rows.deletions].map(|it| &it.of_updated_keys);
            let is_partly_updated =
                unchanged.is_some() && source_rows.iter().any(|it| contains_row(updated, it));
            let state = KeyState {
                source: find_greatest(source_rows, |_| true, &compare_source),
                live_source: find_greatest(
                    source_rows,
                    |it| !contains_row(deleted, it),
                    &compare_source,
                ),
                unchanged,
                written: find_greatest(stored_rows, is_written, &compare_stored),
                stored_row_count: stored_rows.len(),
                has_unraised_row: is_partly_updated || stored_rows.iter().any(is_unraised),
            };
            let decision = state.decide_rows(&compare_sides).ok_or_else(|| {
                Error::conflict(format!(
                    "a row of key {} was written after since_version without raising column {:?}, so \
                     if_greater cannot resolve it; import a source that reflects it, with \
                     since_version {} or later",
                    format_key(key),
                    parameters.if_greater,
                    parameters.version
                ))
            })?;
            for row in source_rows {
                match decision {
                    Decision::Source => rows.kept_source_rows.insert(row.address),
                    _ => rows.dropped_source_rows.insert(row.address),
                }
            }
            for row in stored_rows {
                match decision == Decision::Table
                    || (decision == Decision::Written && is_written(row))
                {
                    true => rows.kept_stored_rows.insert(row.address),
                    false => rows.dropped_stored_rows.insert(row.address),
                }
            }
        }
        Ok(())
    }
}

fn contains_row(sets: [&RowSet; 2], row: &KeyRow) -> bool {
    sets.iter().any(|rows| rows.contains(row.address))
}

/// Returns the index of the greatest value of those of `rows` that are selected.
fn find_greatest(
    rows: &[KeyRow],
    is_selected: impl Fn(&KeyRow) -> bool,
    compare: &dyn Fn(usize, usize) -> Ordering,
) -> Option<usize> {
    let indexes = rows
        .iter()
        .filter(|it| is_selected(it))
        .map(|it| it.value_index);
    indexes.max_by(|&left, &right| compare(left, right))
}
