//! Finds the copies of a query's hits that the approximate search missed, so that ties are in key order.
//!
//! Copies have equal entries in the lists of their nearest partition, in every segment of a model. A
//! shard returns the [`HitCode`] of each hit that may have one, and the shards then look up those of the
//! final hits. The build of a model marks its rows that have copies, so most hits need no lookup.

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use stagedex_core::{Key, Metric, Result, RowAddress};
use stagedex_index::{AllRows, Hit, SearchContext, get_file_key};
use twox_hash::XxHash3_64;

use super::code_filter::CodeFilter;
use super::exact::ExactSearch;
use super::keys::read_keys;
use super::open_segment::{ContentBatch, OpenSegment, read_records};
use super::prepared_query::PreparedQuery;
use super::request::{SearchResult, SearchScope, SearchedSegment, VectorQuery};
use super::rescore::{MAX_BATCH_LENGTH, score_residual};
use super::round_trips::read_in_round_trips;
use crate::directory::create_directory_error;
use crate::list::{EXTRA_COPY_BIT, List, ListFormat, RowTile};
use crate::refine_file::{create_refine_request, find_refine_file};
use crate::row_record::read_partition;
use crate::segment_files::MODEL_FILE_INDEX;
use crate::simd::LANE_COUNT;

/// The number of lists of which a range is read at once.
const MAX_READ_LIST_COUNT: usize = 64;

/// The first word of a scan code, and its factors.
type EntryWords = [u32; 2];
type RowTiles<'a, 'b> = &'a mut dyn Iterator<Item = RowTile<'b>>;

/// What a hit and its copies have in common.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HitCode {
    pub(super) model_key: u128,
    pub(super) partition: u32,
    pub(super) words: EntryWords,
    /// Whether the build of the model found that none of its rows is a copy of the hit.
    pub(super) is_unique_in_build: bool,
    /// The value that the 8-bit code of a copy gives, or `None` if its original vector must give the hit's.
    pub(super) estimate: Option<f64>,
}

impl HitCode {
    /// Returns whether a segment of the hit's model may have a copy, given whether it has marks.
    pub fn may_have_copy(&self, has_marks: bool) -> bool {
        !(has_marks && self.is_unique_in_build)
    }

    pub fn compute_hash(&self) -> u64 {
        hash_entry(self.partition, self.words)
    }
}

fn hash_entry(partition: u32, words: EntryWords) -> u64 {
    XxHash3_64::oneshot(
        [partition, words[0], words[1]]
            .map(u32::to_le_bytes)
            .as_flattened(),
    )
}

/// Returns the filter of the codes of `searched`, unless that would have to read its lists.
pub fn get_code_filter(
    searched: &SearchedSegment<'_>,
    context: &dyn SearchContext,
) -> Result<Option<Arc<CodeFilter>>> {
    let key = CodeFilter::compute_key(searched.segment);
    if let Some(filter) = context.find_typed_object(key) {
        return Ok(Some(filter));
    }
    let Some(segment) = &OpenSegment::open(0, searched, context)? else {
        return Ok(None);
    };
    let mut partitions = Vec::new();
    for list in &segment.directory.lists {
        if segment.get_list_file(list)?.loaded.is_none() {
            return Ok(None);
        }
        partitions.push(list.centroid);
    }
    partitions.dedup();
    let mut hashes = Vec::new();
    visit_lists(segment, &partitions, |list, tiles| {
        let entries = tiles.flat_map(RowTile::iterate_entries);
        let first_copies = entries.filter(|(_, row)| row & EXTRA_COPY_BIT == 0);
        hashes.extend(first_copies.map(|(words, _)| hash_entry(list.centroid, words)));
        Ok(ControlFlow::Continue(()))
    })?;
    let filter = Arc::new(CodeFilter::new(&hashes));
    context.insert_object(key, filter.clone(), filter.count_bytes());
    Ok(Some(filter))
}

/// Returns the table address and the code of each hit of `result` that may have a copy with a smaller
/// key. No segment without copy marks, in any shard, has a key below `min_unmarked_key`.
pub fn list_hit_codes(
    result: &SearchResult,
    scope: &SearchScope<'_>,
    min_unmarked_key: Option<&Key>,
    context: &dyn SearchContext,
) -> Result<Vec<(RowAddress, HitCode)>> {
    let mut codes = Vec::new();
    let follows_unmarked_row = |hit: &Hit| min_unmarked_key.is_some_and(|key| *key < hit.key);
    for (index, searched) in scope.segments.iter().enumerate() {
        let marked_row_count = searched.metadata.marked_row_count;
        let hits = (result.hits.iter().zip(&result.estimates.indexed_rows))
            .filter(|((it, hit), _)| {
                *it == index && (marked_row_count != Some(0) || follows_unmarked_row(hit))
            })
            .map(|((_, hit), estimate)| (hit, (estimate.deviation != 0.0).then_some(hit.value)));
        if searched.metadata.is_legacy() || hits.clone().next().is_none() {
            continue;
        }
        let Some(segment) = &OpenSegment::open(index, searched, context)? else {
            continue;
        };
        let (directory, mut rows) = (&segment.directory, BTreeMap::new());
        for (hit, estimate) in hits {
            let row = directory.addresses.find_row(hit.address);
            // A row that is too long for a code has no record.
            if let Some(row) = row.filter(|&row| directory.rows.find_record(row).is_some()) {
                let is_unique = marked_row_count.is_some() && !directory.marked_rows.contains(row);
                if !is_unique || follows_unmarked_row(hit) {
                    rows.insert(row, (hit.address, is_unique, estimate));
                }
            }
        }
        let entries = find_entries(segment, &Vec::from_iter(rows.keys().copied()))?;
        for (hit, (partition, words)) in rows.into_values().zip(entries) {
            let (address, is_unique_in_build, estimate) = hit;
            let code = HitCode {
                model_key: get_model_key(segment),
                partition,
                words,
                is_unique_in_build,
                estimate,
            };
            codes.push((searched.rows.get_table_address(address), code));
        }
    }
    Ok(codes)
}

/// Returns the nearest partition of each of `rows`, and its entry there.
fn find_entries(segment: &OpenSegment<'_>, rows: &[u32]) -> Result<Vec<(u32, EntryWords)>> {
    let partitions = map_records(segment, rows, read_partition)?;
    let mut groups = BTreeMap::<u32, BTreeMap<u32, usize>>::new();
    for (index, (&row, &partition)) in rows.iter().zip(&partitions).enumerate() {
        groups.entry(partition).or_default().insert(row, index);
    }
    let mut entries = vec![None; rows.len()];
    let listed = Vec::from_iter(groups.keys().copied());
    visit_lists(segment, &listed, |list, tiles| {
        let missing = groups.entry(list.centroid).or_default();
        for tile in tiles {
            let has_row = |row: &u32| tile.rows.contains(&row.to_le_bytes());
            // Usually a partition has one hit.
            if missing.len() > LANE_COUNT || missing.keys().any(has_row) {
                for (words, row) in tile.iterate_entries() {
                    if let Some(index) = missing.remove(&row) {
                        entries[index] = Some((list.centroid, words));
                    }
                }
            }
            if missing.is_empty() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    })?;
    let entries: Option<_> = entries.into_iter().collect();
    entries.ok_or_else(|| create_directory_error(segment.segment))
}

/// Returns the selected rows of `scope` that tie with one of the ascending `hits` and precede it, with
/// their table addresses. It may omit those that cannot be among the first `query.limit`.
pub fn find_copies(
    query: &VectorQuery,
    hits: &[(Hit, HitCode)],
    scope: &SearchScope<'_>,
    context: &dyn SearchContext,
) -> Result<Vec<Hit>> {
    let (mut copies, known) = (
        Vec::new(),
        HashSet::from_iter(hits.iter().map(|(hit, _)| hit.address)),
    );
    for (index, searched) in scope.segments.iter().enumerate() {
        let has_marks = searched.metadata.marked_row_count.is_some();
        let hits = hits
            .iter()
            .filter(|(_, code)| code.may_have_copy(has_marks));
        if searched.metadata.is_legacy() || hits.clone().next().is_none() {
            continue;
        }
        let Some(segment) = &OpenSegment::open(index, searched, context)? else {
            continue;
        };
        let model_key = get_model_key(segment);
        let mut groups = BTreeMap::<u32, BTreeMap<EntryWords, Vec<_>>>::new();
        for hit @ (_, code) in hits.filter(|(_, code)| code.model_key == model_key) {
            let group = groups.entry(code.partition).or_default();
            group.entry(code.words).or_default().push(hit);
        }
        let mut lookup = CopyLookup {
            query,
            prepared: LazyCell::new(|| PreparedQuery::new(&segment.model, &query.vector)),
            segment,
            column_id: scope.column_id,
            known: &known,
            copies: &mut copies,
        };
        let partitions = Vec::from_iter(groups.keys().copied());
        visit_lists(segment, &partitions, |list, tiles| {
            lookup.search_tiles(list, tiles, &groups[&list.centroid])
        })?;
    }
    // A filter reports a failed test this way.
    context.check_cancellation()?;
    Ok(copies)
}

struct SelectedRow {
    row: u32,
    address: RowAddress,
    key: Key,
}

struct CopyLookup<'a, 'b, F> {
    query: &'a VectorQuery,
    prepared: LazyCell<PreparedQuery<'a>, F>,
    segment: &'a OpenSegment<'b>,
    column_id: u32,
    /// The table addresses of the hits.
    known: &'a HashSet<RowAddress>,
    copies: &'a mut Vec<Hit>,
}

impl<'a, F: FnOnce() -> PreparedQuery<'a>> CopyLookup<'a, '_, F> {
    /// `hits` are those of the partition of `list`. Breaks if no later row of the list can be a result.
    fn search_tiles(
        &mut self,
        list: &List,
        tiles: RowTiles<'_, '_>,
        hits: &BTreeMap<EntryWords, Vec<&(Hit, HitCode)>>,
    ) -> Result<ControlFlow<()>> {
        let mut matches = BTreeMap::<EntryWords, Vec<u32>>::new();
        for tile in tiles {
            let has_factors = |words: &EntryWords| tile.factors.contains(&words[1].to_le_bytes());
            if hits.len() > LANE_COUNT || hits.keys().any(has_factors) {
                for (words, row) in tile.iterate_entries() {
                    if hits.contains_key(&words) {
                        let rows = matches.entry(words).or_default();
                        rows.extend((row & EXTRA_COPY_BIT == 0).then_some(row));
                    }
                }
            }
        }
        let mut may_have_more = false;
        for (words, rows) in matches {
            may_have_more |= self.add_copies(&rows, &hits[&words])?;
        }
        // The rows of a uniform list have one entry, and are in order of key.
        Ok(match list.is_uniform != 0 && !may_have_more {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        })
    }

    /// Adds those of `rows` that are copies of the ascending `hits`, all of which have the same entry.
    /// Returns whether a copy with a larger key than all of `rows` could be a result.
    fn add_copies(&mut self, rows: &[u32], hits: &[&(Hit, HitCode)]) -> Result<bool> {
        let mut rows = self.select_new_rows(rows)?;
        let Some(max_row_key) = rows.iter().map(|row| &row.key).max().cloned() else {
            return Ok(true);
        };
        let max_hit_key = hits.iter().map(|(hit, _)| &hit.key).max();
        rows.retain(|row| Some(&row.key) <= max_hit_key);
        // Near-duplicates can have equal entries, and different values.
        let (mut exact_hits, mut estimated_hits) = (HashMap::default(), HashMap::default());
        for (hit, code) in hits {
            match code.estimate {
                Some(estimate) => estimated_hits.insert(estimate.to_bits(), hit),
                None => exact_hits.insert(hit.value.to_bits(), hit),
            };
        }
        if !rows.is_empty() && !exact_hits.is_empty() {
            let added = self.add_ties(self.compute_exact_values(&rows)?, &exact_hits);
            rows.retain(|row| !added.contains(&row.address));
        }
        if !rows.is_empty() && !estimated_hits.is_empty() {
            self.add_ties(self.estimate_values(rows)?, &estimated_hits);
        }
        let mut is_full = false;
        if self.copies.len() >= self.query.limit {
            self.copies.sort_by(Hit::compare_ascending);
            self.copies.truncate(self.query.limit);
            let precedes_later_rows =
                |last: &Hit| last.value <= hits[0].0.value && last.key <= max_row_key;
            is_full = self.copies.last().is_none_or(precedes_later_rows);
        }
        Ok(!is_full && Some(&max_row_key) <= max_hit_key)
    }

    /// Adds each of `rows` that precedes the hit which `last_hits` has for the bits of its value, with the
    /// value of that hit. Returns their addresses in the segment.
    fn add_ties(&mut self, rows: Vec<Hit>, last_hits: &HashMap<u64, &Hit>) -> HashSet<RowAddress> {
        let mut added = HashSet::default();
        for mut row in rows {
            let address = row.address;
            row.address = self.segment.rows.get_table_address(address);
            if let Some(hit) = last_hits.get(&row.value.to_bits())
                && row.break_tie(hit).is_lt()
            {
                row.value = hit.value;
                self.copies.push(row);
                added.insert(address);
            }
        }
        added
    }

    /// Returns those of `rows` that are selected, and are not hits.
    fn select_new_rows(&self, rows: &[u32]) -> Result<Vec<SelectedRow>> {
        let (segment, mut selected, mut locations) = (self.segment, Vec::new(), Vec::new());
        for (&row, address) in rows.iter().zip(segment.select_rows(rows.iter().copied())?) {
            let is_hit = |address| {
                self.known
                    .contains(&segment.rows.get_table_address(address))
            };
            if let Some(address) = address.filter(|&it| !is_hit(it)) {
                selected.push((row, address));
                locations.push(segment.locate_key(row)?);
            }
        }
        let keys = read_keys(&locations, segment.context.files())?;
        let create_row = |((row, address), key)| SelectedRow { row, address, key };
        Ok(selected.into_iter().zip(keys).map(create_row).collect())
    }

    fn compute_exact_values(&self, rows: &[SelectedRow]) -> Result<Vec<Hit>> {
        let mut addresses = Vec::from_iter(rows.iter().map(|row| row.address));
        addresses.sort_unstable();
        let OpenSegment { metadata, rows, .. } = self.segment;
        let mut search = ExactSearch::new(&self.query.vector, metadata.metric, addresses.len())?;
        rows.read_vectors(&addresses, &mut |batch| search.add_batch(&batch, &AllRows))?;
        Ok(search.finish())
    }

    /// Returns the values that a search gives `rows` by their 8-bit codes.
    fn estimate_values(&self, mut rows: Vec<SelectedRow>) -> Result<Vec<Hit>> {
        let (segment, query) = (self.segment, &*self.prepared);
        let estimates = if segment.model.shape.is_projected {
            let mut requests = Vec::new();
            rows.retain(|SelectedRow { address, .. }| {
                let files = segment.rows.get_derived_files(address.fragment_id());
                let offsets = address.offset()..address.offset() + 1;
                let file = find_refine_file(files, self.column_id, offsets.start);
                requests
                    .extend(file.map(|it| create_refine_request(it, query.vector.len(), offsets)));
                file.is_some()
            });
            let records = read_in_round_trips(segment.context.files(), &requests)?;
            Vec::from_iter(records.iter().map(|it| query.score_refine_record(it)))
        } else {
            let numbers = Vec::from_iter(rows.iter().map(|it| it.row));
            map_records(segment, &numbers, |it| Some(score_residual(query, it)))?
        };
        let hits = rows
            .into_iter()
            .zip(estimates)
            .filter_map(|(row, estimate)| {
                Some(Hit {
                    address: row.address,
                    key: row.key,
                    value: query.convert_to_value(estimate?.value),
                })
            });
        Ok(hits.collect())
    }
}

fn get_model_key(segment: &OpenSegment<'_>) -> u128 {
    get_file_key(&segment.segment.files[MODEL_FILE_INDEX])
}

fn map_records<T>(
    segment: &OpenSegment<'_>,
    rows: &[u32],
    convert: impl Fn(&[u8]) -> T,
) -> Result<Vec<T>> {
    let mut buffers = Vec::new();
    let (records, _) = read_records(rows.iter().map(|&row| (segment, row)), &mut buffers)?;
    Ok(records.into_iter().map(convert).collect())
}

/// Passes consecutive ranges of each list of `partitions` to `visit`, until it breaks for that list.
fn visit_lists(
    segment: &OpenSegment<'_>,
    partitions: &[u32],
    mut visit: impl FnMut(&List, RowTiles<'_, '_>) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let model = &segment.model;
    let format = &ListFormat::new(model.shape, model.metric() == Metric::Dot);
    let get_range = |list: &List, start: u32| -> Range<u32> {
        // The first rows of a uniform list usually suffice.
        let max_length = MAX_BATCH_LENGTH as u32;
        let length = match list.is_uniform {
            0 => max_length,
            _ => start.clamp(LANE_COUNT as u32, max_length),
        };
        start..list.row_count.min(start.saturating_add(length))
    };
    let mut queue = VecDeque::new();
    segment.directory.visit_lists(partitions, |list| {
        queue.push_back((list, get_range(list, 0)))
    });
    while !queue.is_empty() {
        segment.context.check_cancellation()?;
        let batch = Vec::from_iter(queue.drain(..queue.len().min(MAX_READ_LIST_COUNT)));
        let (mut contents, mut buffers) = (ContentBatch::with_capacity(batch.len()), Vec::new());
        for (list, rows) in &batch {
            contents.push_range(
                segment.get_list_file(list)?,
                format.locate_rows(list, rows.clone()),
            )?;
        }
        let contents = contents.read_contents(segment.context.files(), &mut buffers)?;
        for ((list, rows), content) in batch.into_iter().zip(contents) {
            let flow = visit(list, &mut format.iterate_row_tiles(content))?;
            if flow.is_continue() && rows.end < list.row_count {
                queue.push_back((list, get_range(list, rows.end)));
            }
        }
    }
    Ok(())
}
