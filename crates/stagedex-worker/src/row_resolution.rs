//! Decides which rows of a key a replacement with `if_greater` keeps: the source's or the table's.

use std::cell::OnceCell;
use std::cmp::Ordering;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use arrow_array::ArrayRef;
use stagedex_build::{
    KeyPartition, KeySelection, MATCHED_ROW_BYTES, ResolutionParameters, ResolvedKeys,
    ResolvedRows, RowSet, decode_comparison_message,
};
use stagedex_core::{Error, Fragment, Key, Result, TaskOutput, codec};
use stagedex_index::RowBatch;
use stagedex_writer::compare_order_values;

use crate::column_check::check_dropped_rows;
use crate::context::{AttemptFiles, FragmentFiles};
use crate::key_rows::{
    KeyRow, KeyRows, KeySearch, format_key, read_keys, select_slices, visit_key_batches,
};
use crate::key_shuffle::{compute_partition_index, read_source_lists, scan_partition};
use crate::row_match::{concat_order_values, scan_chunks};
use crate::source_filters::{check_filter_meaning, match_filters};
use crate::table_versions::TableVersions;
use crate::write_history::visit_deletes;

/// A task evaluates each of this many filters on the rows of all their keys, which it reads together.
const KEYED_FILTER_COUNT: usize = 512;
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
        // A deleted row of the source counts only if the key has no other there.
        let unchanged = self.unchanged.zip(self.live_source.or(self.source));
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
        versions,
        source: OnceCell::new(),
        stored: OnceCell::new(),
        rows: ResolvedRows::default(),
    };
    files.resume_computing()?;
    let resolved_keys = decode_comparison_message(&assignment.task.parameters)?;
    let keys = match &resolved_keys {
        ResolvedKeys::Partition(partition) => resolver.collect_partition_keys(partition)?,
        ResolvedKeys::Selection(selection) => resolver.collect_selected_keys(selection)?,
    }
    .into_sorted_keys();
    let held_bytes = measure_keys(&keys);
    visit_key_batches(&keys, SEARCHED_KEY_COUNT, |batch| {
        let source = resolver.find_rows(Side::Source, &resolved_keys, batch, held_bytes)?;
        let held_bytes = held_bytes + source.size_bytes;
        let stored = resolver.find_rows(Side::Table, &resolved_keys, batch, held_bytes)?;
        resolver.resolve_keys(batch, &source, &stored)
    })?;
    if !parameters.missing_columns.is_empty() {
        let (search, dropped_rows) = (&resolver.search, &resolver.rows.dropped_stored_rows);
        let slices = select_slices(resolver.load_fragments(Side::Table)?, dropped_rows);
        check_dropped_rows(
            search.reader,
            search.schema,
            slices,
            &parameters.missing_columns,
        )?;
    }
    // The first round has no decision to override.
    if let ResolvedKeys::Partition(_) = resolved_keys {
        (
            resolver.rows.kept_source_rows,
            resolver.rows.dropped_stored_rows,
        ) = Default::default();
    }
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

/// The keys that a task will resolve.
struct KeyList<'a> {
    files: &'a AttemptFiles,
    keys: Vec<Key>,
    size_bytes: u64,
}

impl<'a> KeyList<'a> {
    fn new(files: &'a AttemptFiles) -> Self {
        Self {
            files,
            keys: Vec::new(),
            size_bytes: 0,
        }
    }

    fn add_keys(&mut self, keys: impl Iterator<Item = Key>) -> Result<()> {
        let start = self.keys.len();
        self.keys.extend(keys);
        self.size_bytes += measure_keys(&self.keys[start..]);
        self.files.memory.require_task_bytes(self.size_bytes)
    }

    /// Returns the distinct keys in ascending order.
    fn into_sorted_keys(mut self) -> Vec<Key> {
        self.keys.sort_unstable();
        self.keys.dedup();
        self.keys
    }
}

/// In the order of [`ResolutionParameters::partition_files`].
#[derive(Clone, Copy)]
enum Side {
    Source,
    /// The resolved version.
    Table,
}

/// What the deletes of one round have done to a key.
#[derive(Clone, Copy, Default)]
struct KeyMarks {
    is_matched: bool,
    is_updated: bool,
}

struct KeyResolver<'a> {
    search: KeySearch<'a>,
    parameters: &'a ResolutionParameters,
    versions: TableVersions<'a>,
    /// The fragments of each side, which the task of a partition rarely needs.
    source: OnceCell<Vec<Arc<Fragment>>>,
    stored: OnceCell<Vec<Arc<Fragment>>>,
    rows: ResolvedRows,
}

impl<'a> KeyResolver<'a> {
    fn load_fragments(&self, side: Side) -> Result<&[Arc<Fragment>]> {
        let cell = [&self.source, &self.stored][side as usize];
        if let Some(fragments) = cell.get() {
            return Ok(fragments);
        }
        let (search, parameters) = (&self.search, self.parameters);
        let fragments = match side {
            Side::Source => {
                read_source_lists(search.files, &parameters.source_lists, search.schema)?
            }
            Side::Table => self.versions.load_fragments(parameters.version)?,
        };
        Ok(cell.get_or_init(|| fragments))
    }

    fn scan_side(
        &self,
        side: Side,
        partition: &KeyPartition,
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        let (files, ranges) = (&self.parameters.partition_files, &partition.ranges);
        scan_partition(
            self.search.files,
            &files[side as usize],
            &ranges[side as usize],
            visit,
        )
    }

    fn find_rows(
        &self,
        side: Side,
        resolved_keys: &ResolvedKeys,
        keys: &[Key],
        held_bytes: u64,
    ) -> Result<KeyRows> {
        match resolved_keys {
            ResolvedKeys::Partition(partition) => {
                (self.search).collect_rows(keys, held_bytes, &|visit| {
                    self.scan_side(side, partition, visit)
                })
            }
            ResolvedKeys::Selection(_) => {
                (self.search).find_rows(keys, self.load_fragments(side)?, held_bytes)
            }
        }
    }

    fn collect_selected_keys(&self, selection: &KeySelection) -> Result<KeyList<'a>> {
        let (search, mut list) = (&self.search, KeyList::new(self.search.files));
        for (side, rows) in [
            (Side::Table, &selection.stored_rows),
            (Side::Source, &selection.source_rows),
        ] {
            if rows.0.is_empty() {
                continue;
            }
            let slices = select_slices(self.load_fragments(side)?, rows);
            (search.reader).scan_rows(&slices, &[&search.schema.key], &mut |batch| {
                let keys = read_keys(&batch)?;
                list.add_keys((0..keys.row_count()).map(|it| keys.get_key(it)))
            })?;
        }
        visit_deletes(search.files, &selection.delete_files, &mut |deletes| {
            list.add_keys(deletes.iterate_deleted_keys().cloned())
        })?;
        Ok(list)
    }

    /// Returns the keys of `partition` that may need a decision.
    fn collect_partition_keys(&self, partition: &KeyPartition) -> Result<KeyList<'a>> {
        let (files, parameters) = (self.search.files, self.parameters);
        let (mut list, mut is_first_scan) = (KeyList::new(files), true);
        // Scans the table's side for its written rows, and for those that exceed their key's in `batches`.
        let mut compare_chunk = |batches: Vec<RowBatch>| {
            let (greatest, values) = find_greatest_values(batches, parameters)?;
            let finds_written_rows = std::mem::take(&mut is_first_scan);
            self.scan_side(Side::Table, partition, &mut |batch| {
                let keys = read_keys(&batch)?;
                let compare = (values.as_ref())
                    .map(|it| compare_order_values(it, &batch.columns[1]))
                    .transpose()?;
                let select_key = |(row, &address)| {
                    let key = keys.get_key(row);
                    let source = greatest.get(&key).zip(compare.as_ref());
                    let is_selected = match parameters.written_rows.contains(address) {
                        true => finds_written_rows,
                        false => {
                            source.is_some_and(|(&index, compare)| compare(index, row).is_lt())
                        }
                    };
                    is_selected.then_some(key)
                };
                list.add_keys(batch.addresses.iter().enumerate().filter_map(select_key))
            })
        };
        if partition.ranges[Side::Source as usize]
            .iter()
            .all(|it| it.is_empty())
        {
            compare_chunk(Vec::new())?;
        } else {
            let scan =
                |visit: &mut dyn FnMut(_) -> _| self.scan_side(Side::Source, partition, visit);
            scan_chunks(files, &scan, &mut compare_chunk)?;
        }
        let is_own =
            |key: &&Key| compute_partition_index(key, partition.partition_count) == partition.index;
        visit_deletes(files, &parameters.delete_files, &mut |deletes| {
            list.add_keys(deletes.iterate_deleted_keys().filter(is_own).cloned())
        })?;
        Ok(list)
    }

    /// Applies the round's deletes to `source`, which has the rows of `keys`, and returns the marks of each key.
    fn apply_deletes(&mut self, keys: &[Key], source: &KeyRows) -> Result<Vec<KeyMarks>> {
        let (mut marks, mut filters) = (vec![KeyMarks::default(); keys.len()], Vec::new());
        let find_indexes =
            |others: Vec<Key>| others.into_iter().flat_map(|it| keys.binary_search(&it));
        let find_rows = |others| {
            find_indexes(others)
                .flat_map(|it| source.list_rows(it))
                .map(|it| it.address)
        };
        let deleted = &mut self.rows.deletions.deleted;
        visit_deletes(
            self.search.files,
            &self.parameters.delete_files,
            &mut |deletes| {
                for filter in &deletes.widenable_filters {
                    check_filter_meaning(filter, self.search.schema)?;
                }
                find_rows(deletes.listed_keys).for_each(|address| deleted.insert(address));
                find_indexes(deletes.matched_keys).for_each(|index| marks[index].is_matched = true);
                find_indexes(deletes.updated_keys).for_each(|index| marks[index].is_updated = true);
                for (text, filter_keys) in deletes.keyed_filters {
                    let addresses = Vec::from_iter(find_rows(filter_keys));
                    filters.extend((!addresses.is_empty()).then_some((text, addresses)));
                }
                Ok(())
            },
        )?;
        for filters in filters.chunks(KEYED_FILTER_COUNT) {
            let (texts, mut rows) = (
                Vec::from_iter(filters.iter().map(|it| it.0.clone())),
                RowSet::default(),
            );
            filters
                .iter()
                .flat_map(|it| &it.1)
                .for_each(|&address| rows.insert(address));
            let slices = select_slices(self.load_fragments(Side::Source)?, &rows);
            let matches = match_filters(&texts, self.search.schema, &slices, self.search.reader)?;
            self.rows.deletions.deleted.add_rows(matches);
        }
        Ok(marks)
    }

    /// `source` and `stored` have the rows of `keys`, which are distinct and ascending.
    fn resolve_keys(&mut self, keys: &[Key], source: &KeyRows, stored: &KeyRows) -> Result<()> {
        let marks = self.apply_deletes(keys, source)?;
        let (parameters, rows) = (self.parameters, &mut self.rows);
        let compare_source = compare_order_values(&source.values, &source.values)?;
        let compare_stored = compare_order_values(&stored.values, &stored.values)?;
        let compare_sides = compare_order_values(&stored.values, &source.values)?;
        let is_written = |row: &KeyRow| parameters.written_rows.contains(row.address);
        for (index, key) in keys.iter().enumerate() {
            let (source_rows, stored_rows) = (source.list_rows(index), stored.list_rows(index));
            let unchanged = find_greatest(stored_rows, |it| !is_written(it), &compare_stored);
            let has_marked_row =
                |marked: &RowSet| source_rows.iter().any(|it| marked.contains(it.address));
            let is_matched =
                marks[index].is_matched || has_marked_row(&parameters.deletions.of_matched_keys);
            let is_updated =
                marks[index].is_updated || has_marked_row(&parameters.deletions.of_updated_keys);
            for row in source_rows {
                // Once the table has lost all rows that the source reflects, a filter has deleted the key.
                // It never regains one, so no later round needs the key's marks.
                match unchanged {
                    None if is_matched => rows.deletions.deleted.insert(row.address),
                    Some(_) if is_matched => rows.deletions.of_matched_keys.insert(row.address),
                    _ => {}
                }
                if unchanged.is_some() && is_updated {
                    rows.deletions.of_updated_keys.insert(row.address);
                }
            }
            let deleted = [&parameters.deletions.deleted, &rows.deletions.deleted];
            let is_unraised = |row: &KeyRow| {
                is_written(row)
                    && unchanged.is_some_and(|it| compare_stored(row.value_index, it).is_le())
            };
            let is_partly_updated = unchanged.is_some() && is_updated && !source_rows.is_empty();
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

/// Returns for each key of `batches`, which are of the source, the index of its greatest value, and the
/// values if there are any. As in [`KeyState::decide_rows`], a live row exceeds every deleted one.
fn find_greatest_values(
    batches: Vec<RowBatch>,
    parameters: &ResolutionParameters,
) -> Result<(HashMap<Key, usize>, Option<ArrayRef>)> {
    if batches.is_empty() {
        return Ok((HashMap::new(), None));
    }
    let values = concat_order_values(&batches, &parameters.if_greater)?;
    let addresses = batches.iter().flat_map(|it| &it.addresses);
    let is_live = Vec::from_iter(addresses.map(|&it| !parameters.deletions.deleted.contains(it)));
    let mut greatest = HashMap::<Key, usize>::with_capacity(values.len());
    let (compare_values, mut index) = (compare_order_values(&values, &values)?, 0);
    let compare = |left: usize, right: usize| {
        (is_live[left].cmp(&is_live[right])).then_with(|| compare_values(left, right))
    };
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
    Ok((greatest, Some(values)))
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
