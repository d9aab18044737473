//! Maps row addresses to the lists of a segment.
//!
//! A search with a rare filter then scores only the matching rows, without routing. See
//! `journal/vector-cascade.md`.

use std::ops::Range;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use stagedex_core::{Result, RowAddress, Segment, split_by_bytes};
use stagedex_index::{AllRows, SearchContext, compute_object_key};

use super::open_segment::{OpenSegment, RangeBatch};
use crate::legacy::directory::{DIRECTORY_FILE_INDEX, Directory, SegmentMetadata};

/// The position of a row that the segment omits.
const NO_POSITION: u32 = u32::MAX;
/// A segment gets no positions if its offsets exceed both limits, as damaged addresses do.
const MAX_OFFSET_COUNT: u64 = 1 << 26;
const MAX_OFFSETS_PER_ROW: u64 = 1024;
/// [`scan_for_rows`] reads ranges of this many rows, and at most `MAX_SCAN_BATCH_BYTES` at once. A cache
/// may copy each range, and a query that reads the store reserves twice that size.
const SCAN_RANGE_ROW_COUNT: usize = 1 << 17;
const MAX_SCAN_BATCH_BYTES: u64 = 12 << 20;

/// A position counts the rows of all lists in the order of the directory.
#[derive(Default)]
pub struct RowPositions {
    /// The position of each row, by its fragment's ordinal and then by offset.
    fragments: HashMap<u32, Vec<u32>>,
    /// The first position of each list. It is empty if the segment gets no positions.
    list_starts: Vec<u32>,
}

impl RowPositions {
    /// Returns the key under which a search looks for the positions of `segment`.
    pub fn get_key(segment: &Segment) -> u128 {
        compute_object_key(("row positions", segment.files.get(DIRECTORY_FILE_INDEX)))
    }

    /// Returns zero if `segment` has no rows, or is of format 3 and so needs no positions.
    pub fn estimate_bytes(segment: &Segment) -> u64 {
        let metadata = crate::SegmentMetadata::decode(segment)
            .ok()
            .filter(crate::SegmentMetadata::is_legacy);
        metadata.map_or(0, |metadata| metadata.row_count) * size_of::<u32>() as u64
    }

    pub fn create(segment: &Segment, context: &dyn SearchContext) -> Result<Self> {
        let opened = OpenSegment::open(
            0,
            segment,
            SegmentMetadata::decode(segment)?,
            &AllRows,
            context,
        )?;
        let Some(opened) = opened.filter(|it| it.directory.row_count < NO_POSITION.into()) else {
            return Ok(Self::default());
        };
        let mut file_lists = vec![Vec::new(); opened.file_count() as usize];
        let (mut list_starts, mut start) = (Vec::new(), 0);
        for list in &opened.directory.lists {
            file_lists[list.file as usize].push((list, start));
            list_starts.push(start);
            start += list.row_count;
        }
        let read_addresses = |file_number| {
            context.check_cancellation()?;
            opened
                .get_file(file_number)?
                .read_addresses(context.files())
        };
        let mut row_counts = HashMap::<u32, usize>::default();
        for file_number in 0..opened.file_count() {
            for address in read_addresses(file_number)? {
                let row_count = row_counts.entry(address.fragment_id()).or_default();
                *row_count = (address.offset() as usize + 1).max(*row_count);
            }
        }
        let offset_count: u64 = row_counts.values().map(|&count| count as u64).sum();
        if offset_count > MAX_OFFSET_COUNT.max(MAX_OFFSETS_PER_ROW * opened.directory.row_count) {
            return Ok(Self::default());
        }
        let create_entry = |(ordinal, row_count)| (ordinal, vec![NO_POSITION; row_count]);
        let mut fragments: HashMap<_, _> = row_counts.into_iter().map(create_entry).collect();
        for (lists, file_number) in file_lists.iter().zip(0..) {
            let addresses = read_addresses(file_number)?;
            for &(list, start) in lists {
                for (row, position) in list.rows().zip(start..) {
                    let address = addresses[row as usize];
                    if let Some(positions) = fragments.get_mut(&address.fragment_id()) {
                        positions[address.offset() as usize] = position;
                    }
                }
            }
        }
        Ok(Self {
            fragments,
            list_starts,
        })
    }

    /// Creates the positions of `segment` unless the cache has them.
    pub(super) fn get_or_create(
        segment: &Segment,
        context: &dyn SearchContext,
    ) -> Result<Arc<Self>> {
        context.get_typed_object(Self::get_key(segment), |_| {
            let positions = Self::create(segment, context)?;
            let size_bytes = positions.heap_bytes();
            Ok((positions, size_bytes))
        })
    }

    pub fn heap_bytes(&self) -> u64 {
        let vectors = self.fragments.values().chain([&self.list_starts]);
        vectors.map(|values| size_of_val(&values[..]) as u64).sum()
    }

    pub(super) fn is_usable(&self) -> bool {
        !self.list_starts.is_empty()
    }

    /// Returns the index of the list and the row in its file of each of `addresses` that the segment
    /// has, in ascending order.
    pub(super) fn locate_rows(
        &self,
        directory: &Directory,
        addresses: &[RowAddress],
    ) -> (Vec<u32>, Vec<u32>) {
        let mut slots = Vec::with_capacity(addresses.len());
        for run in addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
            if let Some(positions) = self.fragments.get(&run[0].fragment_id()) {
                slots.extend(
                    run.iter()
                        .filter_map(|it| positions.get(it.offset() as usize)),
                );
            }
        }
        // In a loop of their own, the cache misses overlap.
        let mut positions: Vec<u32> = slots.into_iter().copied().collect();
        positions.retain(|&position| position != NO_POSITION);
        radsort::sort(&mut positions);
        let mut list = 0;
        let locate_row = |position: u32| {
            let later_starts = self.list_starts[list + 1..].iter();
            list += later_starts.take_while(|&&start| start <= position).count();
            let offset = position - self.list_starts[list];
            (list as u32, directory.lists[list].first_row + offset)
        };
        positions.into_iter().map(locate_row).unzip()
    }
}

/// Returns the result of [`RowPositions::locate_rows`] without the positions, which would not fit a
/// query's memory. It scans the addresses of `segment` until it has found all of `addresses`.
pub(super) fn scan_for_rows(
    segment: &OpenSegment<'_>,
    addresses: &[RowAddress],
    context: &dyn SearchContext,
) -> Result<(Vec<u32>, Vec<u32>)> {
    let (layouts, mut ranges) = (&segment.directory.layouts, Vec::new());
    for (layout, file_number) in layouts.iter().zip(0..) {
        for start in layout.all_rows().step_by(SCAN_RANGE_ROW_COUNT) {
            let end = layout.all_rows().end.min(start + SCAN_RANGE_ROW_COUNT);
            ranges.push((file_number, start..end));
        }
    }
    let count_bytes = |(file_number, rows): &(u32, Range<usize>)| {
        // The store is read in whole blocks, so a short range counts as a longer one.
        let row_count = rows.len().max(SCAN_RANGE_ROW_COUNT / 2);
        (row_count * layouts[*file_number as usize].get_details_bytes()) as u64
    };
    let mut missing: HashSet<_> = addresses.iter().copied().collect();
    let mut file_rows = vec![Vec::new(); layouts.len()];
    for ranges in split_by_bytes(&ranges, MAX_SCAN_BATCH_BYTES, count_bytes) {
        if missing.is_empty() {
            break;
        }
        let mut requests = Vec::with_capacity(ranges.len());
        for (file_number, rows) in ranges {
            let file = segment.get_file(*file_number)?;
            requests.push((file, file.layout.find_details(rows)));
        }
        let batch = RangeBatch::read(context.files(), requests.iter().cloned(), |_, it| it)?;
        let mut cursor = batch.create_cursor();
        for ((file_number, rows), (file, range)) in ranges.iter().zip(requests) {
            context.check_cancellation()?;
            let content = cursor.take_range(file, range);
            let starts = (0..content.len()).step_by(file.layout.get_details_bytes());
            for (start, row) in starts.zip(rows.clone()) {
                let address = file.layout.decode_address(&content[start..]);
                if missing.remove(&address) {
                    file_rows[*file_number as usize].push(row as u32);
                }
            }
        }
    }
    let lists = segment.directory.lists.iter().zip(0..);
    let located_rows = lists.flat_map(|(list, list_index)| {
        let rows = &file_rows[list.file as usize];
        let [start, end] =
            [list.first_row, list.rows().end].map(|bound| rows.partition_point(|&row| row < bound));
        rows[start..end].iter().map(move |&row| (list_index, row))
    });
    Ok(located_rows.unzip())
}
