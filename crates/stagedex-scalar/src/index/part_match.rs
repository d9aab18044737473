//! The rows of one part that pass one test.

use std::ops::Range;
use std::sync::Arc;

use arrow_schema::DataType;
use roaring::RoaringBitmap;
use stagedex_core::{FileRef, FragmentId, Result, RowAddress, split_by_bytes};
use stagedex_index::SearchContext;

use super::loaded_part::LoadedPart;
use super::part::{Part, Span, cast_section, find_address, find_row, find_span};
use crate::filter::Test;

/// Bounds the content of parts that are not loaded which is held at once, beyond one part.
const MAX_READ_BYTES: u64 = 16 << 20;
/// The number of stored rows that are decoded between checks for cancellation.
const ROWS_PER_CHECK: usize = 1 << 18;
/// The number of listed rows that are sorted together.
const SORTED_ROW_COUNT: usize = 1 << 15;

/// Addresses hold the segment's fragment ordinals.
pub(crate) struct PartMatch {
    /// No row of the part has a lower address.
    pub first_address: RowAddress,
    /// Exact, unless a list has several of the test's values.
    pub match_count: u64,
    /// The number of rows that [`Self::visit_rows`] examines.
    pub candidate_count: u64,
    rows: MatchedRows,
}

enum MatchedRows {
    Loaded(Arc<LoadedPart>, GroupSelection),
    Read(Vec<Span>, RoaringBitmap),
}

/// The rows that are in a group of `included`, and in none of `excluded`.
struct GroupSelection {
    included: Vec<Range<u32>>,
    excluded: Vec<Range<u32>>,
}

impl GroupSelection {
    /// `previous_groups` are those of `test` in the previous part, which often has the same values.
    fn new(
        part: &Part,
        test: &Test,
        column_type: &DataType,
        previous_groups: &mut Vec<Range<u32>>,
        context: &dyn SearchContext,
    ) -> Result<Self> {
        let groups = part.find_groups(test, column_type, previous_groups, &|| {
            context.check_cancellation()
        })?;
        previous_groups.clone_from(&groups);
        let (included, excluded) = match test {
            Test::HasAny {
                is_negated: true, ..
            } => (
                part.find_groups(&Test::IsNotNull, column_type, &[], &|| Ok(()))?,
                groups,
            ),
            _ => (groups, Vec::new()),
        };
        Ok(Self { included, excluded })
    }

    #[inline]
    fn is_excluded(&self, part: &LoadedPart, row: u32) -> bool {
        !self.excluded.is_empty() && part.is_in_groups(row, &self.excluded)
    }
}

impl PartMatch {
    fn new(
        part: &Part,
        groups: GroupSelection,
        create_rows: impl FnOnce(GroupSelection) -> Result<MatchedRows>,
    ) -> Result<Self> {
        let count_rows = |groups: &[Range<u32>]| -> Result<u64> {
            let positions = groups.iter().map(|range| part.get_positions(range.clone()));
            positions.map(|positions| Ok(positions?.len() as u64)).sum()
        };
        let candidate_count = count_rows(&groups.included)?;
        Ok(Self {
            first_address: find_address(part.spans(), 0).unwrap_or(RowAddress(u64::MAX)),
            match_count: candidate_count.saturating_sub(count_rows(&groups.excluded)?),
            candidate_count,
            rows: create_rows(groups)?,
        })
    }

    #[inline]
    pub fn contains(&self, address: RowAddress) -> bool {
        match &self.rows {
            MatchedRows::Loaded(loaded, groups) => find_row(loaded.part.spans(), address)
                .is_some_and(|row| {
                    !groups.is_excluded(loaded, row) && loaded.is_in_groups(row, &groups.included)
                }),
            MatchedRows::Read(spans, rows) => {
                find_row(spans, address).is_some_and(|row| rows.contains(row))
            }
        }
    }

    #[inline]
    pub fn prefetch_row(&self, address: RowAddress) {
        if let MatchedRows::Loaded(loaded, _) = &self.rows
            && let Some(row) = find_row(loaded.part.spans(), address)
        {
            loaded.prefetch_row(row);
        }
    }

    /// Keeps the matches among the ascending `offsets` of the fragment `ordinal`. Returns `false`, and keeps
    /// all, unless the part is loaded and has all of these rows.
    pub fn retain_offsets(&self, ordinal: FragmentId, offsets: &mut Vec<u32>) -> bool {
        let MatchedRows::Loaded(loaded, groups) = &self.rows else {
            return false;
        };
        let find_shift = |&offset: &u32| {
            find_row(loaded.part.spans(), RowAddress::new(ordinal, offset))
                .map(|row| row.wrapping_sub(offset))
        };
        let [Some(shift), Some(_)] =
            [offsets.first(), offsets.last()].map(|it| it.and_then(find_shift))
        else {
            return false;
        };
        let get_row = |offset: u32| offset.wrapping_add(shift);
        loaded.retain_rows(offsets, get_row, &groups.included, true);
        if !groups.excluded.is_empty() {
            loaded.retain_rows(offsets, get_row, &groups.excluded, false);
        }
        true
    }

    /// Passes the matches to `visit`, as a fragment's ordinal and ascending offsets. A list may be passed once
    /// for each matching value.
    pub fn visit_rows(
        &self,
        mut visit: impl FnMut(FragmentId, &mut Vec<u32>) -> Result<()>,
    ) -> Result<()> {
        let (loaded, groups) = match &self.rows {
            MatchedRows::Loaded(loaded, groups) => (loaded, groups),
            MatchedRows::Read(spans, rows) => {
                let mut rows = rows.iter();
                while rows.len() > 0 {
                    let chunk: Vec<_> = rows.by_ref().take(SORTED_ROW_COUNT).collect();
                    visit_spans(spans, &chunk, &mut visit)?;
                }
                return Ok(());
            }
        };
        let mut flush_rows = |rows: &mut Vec<u32>| {
            if !rows.is_sorted() {
                radsort::sort(rows);
            }
            if !groups.excluded.is_empty() {
                loaded.retain_rows(rows, |row| row, &groups.excluded, false);
            }
            visit_spans(loaded.part.spans(), &std::mem::take(rows), &mut visit)
        };
        let mut rows = Vec::new();
        for range in &groups.included {
            for chunk in loaded
                .part
                .get_rows(range.clone())?
                .chunks(SORTED_ROW_COUNT)
            {
                rows.extend_from_slice(chunk);
                if rows.len() >= SORTED_ROW_COUNT {
                    flush_rows(&mut rows)?;
                }
            }
        }
        flush_rows(&mut rows)
    }
}

/// Passes the offsets of the ascending `rows` in each of `spans` to `visit`.
fn visit_spans(
    spans: &[Span],
    mut rows: &[u32],
    visit: &mut impl FnMut(FragmentId, &mut Vec<u32>) -> Result<()>,
) -> Result<()> {
    let mut offsets = Vec::new();
    while let Some((&first_row, later_rows)) = rows.split_first() {
        let Some(span) = find_span(spans, first_row) else {
            rows = later_rows;
            continue;
        };
        let run;
        (run, rows) = rows.split_at(rows.partition_point(|&row| row < span.end_row()));
        offsets.clear();
        offsets.extend(run.iter().map(|&row| span.get_address(row).offset()));
        visit(span.fragment_id, &mut offsets)?;
    }
    Ok(())
}

/// Returns the match of each of `tests` in each of `files`, by file and then by test.
pub(crate) fn match_parts(
    files: &[&FileRef],
    tests: &[&Test],
    column_type: &DataType,
    context: &dyn SearchContext,
) -> Result<Vec<Vec<PartMatch>>> {
    let mut previous_groups = vec![Vec::new(); tests.len()];
    let mut select_groups = |part: &Part| -> Result<Vec<_>> {
        context.check_cancellation()?;
        let select = |(test, previous): (&&Test, _)| {
            GroupSelection::new(part, test, column_type, previous, context)
        };
        tests.iter().zip(&mut previous_groups).map(select).collect()
    };
    let mut matches: Vec<Vec<_>> = files.iter().map(|_| Vec::new()).collect();
    let mut missing_indexes = Vec::new();
    for (index, file) in files.iter().enumerate() {
        let Some(loaded) = context.find_open_file::<LoadedPart>(file) else {
            missing_indexes.push(index);
            continue;
        };
        for groups in select_groups(&loaded.part)? {
            let create_rows = |groups| Ok(MatchedRows::Loaded(loaded.clone(), groups));
            matches[index].push(PartMatch::new(&loaded.part, groups, create_rows)?);
        }
    }
    let get_length = |&index: &usize| files[index].content_length;
    for indexes in split_by_bytes(&missing_indexes, MAX_READ_BYTES, get_length) {
        let files: Vec<_> = indexes.iter().map(|&index| files[index]).collect();
        let parts = Part::open_without_rows(&files, context.files())?;
        let (mut selections, mut requests) = (Vec::new(), Vec::new());
        for part in &parts {
            let groups = select_groups(part)?;
            let positions = part.get_positions(find_enclosing_range(&groups))?;
            selections.push((groups, positions.start));
            requests.push((&part.file, part.header.get_row_range(positions)));
        }
        let contents = context.files().read_ranges(&requests)?;
        for (index, (selections, first_position)) in selections.into_iter().enumerate() {
            let stored = StoredRows {
                part: &parts[index],
                rows: cast_section(&contents[index]),
                first_position,
            };
            for groups in selections {
                matches[indexes[index]].push(stored.create_match(groups, context)?);
            }
        }
    }
    Ok(matches)
}

fn find_enclosing_range(selections: &[GroupSelection]) -> Range<u32> {
    let ranges = selections
        .iter()
        .flat_map(|s| s.included.iter().chain(&s.excluded));
    let enclosing = ranges
        .cloned()
        .reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
    enclosing.unwrap_or(0..0)
}

/// The stored rows of a part from `first_position` on.
struct StoredRows<'a> {
    part: &'a Part,
    rows: &'a [u32],
    first_position: u32,
}

impl StoredRows<'_> {
    fn create_match(
        &self,
        groups: GroupSelection,
        context: &dyn SearchContext,
    ) -> Result<PartMatch> {
        PartMatch::new(self.part, groups, |groups| {
            let included = self.collect_rows(&groups.included, context)?;
            let rows = included - self.collect_rows(&groups.excluded, context)?;
            Ok(MatchedRows::Read(self.part.spans().to_vec(), rows))
        })
    }

    fn collect_rows(
        &self,
        groups: &[Range<u32>],
        context: &dyn SearchContext,
    ) -> Result<RoaringBitmap> {
        if groups.is_empty() {
            return Ok(RoaringBitmap::new());
        }
        let mut bits = vec![0u8; self.part.get_end_row().div_ceil(8)];
        let get_index = |position: u32| position.wrapping_sub(self.first_position) as usize;
        for range in groups {
            let positions = self.part.get_positions(range.clone())?;
            let rows = self
                .rows
                .get(get_index(positions.start)..get_index(positions.end));
            for chunk in rows
                .ok_or_else(|| self.part.create_error())?
                .chunks(ROWS_PER_CHECK)
            {
                context.check_cancellation()?;
                for &row in chunk {
                    let byte = bits.get_mut(row as usize / 8);
                    *byte.ok_or_else(|| self.part.create_error())? |= 1 << (row % 8);
                }
            }
        }
        Ok(RoaringBitmap::from_lsb0_bytes(0, &bits))
    }
}
