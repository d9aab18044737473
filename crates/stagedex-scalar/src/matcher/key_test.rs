//! A test of the key, decided by the fragments' key ranges, their key hashes or key orders where those
//! are loaded, and else their stored key lookups.

use std::sync::Arc;

use foldhash::HashMap;
use stagedex_core::Result;
use stagedex_index::{SearchContext, get_arrow_type, narrow_key_search};

use super::excluded_keys::ExcludedKeys;
use super::key_ranges::{KeyRange, KeyRanges};
use super::row_counts::RowCounts;
use super::scope::FilterScope;
use crate::blocks::KeyHashes;
use crate::key_order::{KeyOrder, RankRange};
use crate::value::{Truth, Value, ValueSet};

/// The number of ranges that are looked up between checks for cancellation.
const RANGES_PER_CHECK: usize = 256;

pub(super) struct KeyTest<'a> {
    values: &'a ValueSet,
    ranges: &'a KeyRanges,
    /// The rows of the fragments whose key ranges match wholly, and of those that they do not decide.
    range_counts: (u64, u64),
    row_count: u64,
    /// [`ExcludedKeys::expected_row_count`], if the test rejects a list of keys.
    excluded_count: Option<u64>,
    /// For a list of scattered keys, the ascending positions of all fragments that may have a match.
    pub listed_positions: Option<Vec<usize>>,
    /// By position, the fragments that their key range does not decide, and whose candidates are known.
    pub ordered_matches: HashMap<usize, OrderedMatch>,
}

pub(super) struct OrderedMatch {
    /// Without it, ranks are offsets.
    order: Option<Arc<KeyOrder>>,
    /// Ascending and disjoint.
    pub ranks: Vec<RankRange>,
}

impl OrderedMatch {
    #[inline]
    pub fn get_offset(&self, rank: u32) -> u32 {
        self.order
            .as_ref()
            .map_or(rank, |order| order.get_offset(rank))
    }

    pub fn has_key_order(&self) -> bool {
        self.order.is_some()
    }
}

impl<'a> KeyTest<'a> {
    pub fn new(
        values: &'a ValueSet,
        scope: &'a FilterScope,
        context: &dyn SearchContext,
    ) -> Result<(Self, RowCounts)> {
        let ranges = scope.get_key_ranges();
        let mut test = Self {
            values,
            ranges,
            range_counts: (0, scope.fragments.row_count()),
            row_count: scope.fragments.row_count(),
            excluded_count: ExcludedKeys::new(values, scope).map(|it| it.expected_row_count),
            listed_positions: None,
            ordered_matches: HashMap::default(),
        };
        let has_scattered_keys = scope.get_blocks().has_scattered_keys();
        let keys = has_scattered_keys.then(|| values.list_values()).flatten();
        let (true_count, undecided_positions) = if let Some(keys) = keys {
            test.look_up_hashes(&keys, scope, context)?
        } else {
            let (true_count, positions) = ranges.classify_fragments(|it| test.classify_keys(it));
            let undecided_counts = positions.iter().map(|&it| ranges.get_range(it).row_count);
            test.range_counts = (true_count, undecided_counts.sum());
            (true_count, positions)
        };
        let (mut counts, mut lookup_count) = (RowCounts::for_fragments(true_count, true_count), 0);
        let mut unordered_positions = Vec::new();
        for position in undecided_positions {
            let fragment = &scope.fragments.fragments()[position];
            let Some(order) = context.find_typed_object::<KeyOrder>(KeyOrder::get_key(fragment))
            else {
                unordered_positions.push(position);
                continue;
            };
            let (KeyRange { min, max, .. }, mut ranks) = (ranges.get_range(position), Vec::new());
            for range in values.iterate_ranges_within(min, max) {
                lookup_count += 1;
                if lookup_count % RANGES_PER_CHECK == 0 {
                    context.check_cancellation()?;
                }
                append_ranks(&mut ranks, order.find_ranks(range));
            }
            let order = Some(order);
            test.ordered_matches
                .insert(position, OrderedMatch { order, ranks });
        }
        unordered_positions.sort_unstable();
        let scanned_count = test.search_stored_lookups(&unordered_positions, scope, context)?;
        counts.max_match_count += scanned_count as f64;
        counts.scanned_count += scanned_count;
        for range in test.ordered_matches.values().flat_map(|it| &it.ranks) {
            counts.min_match_count += range.certain.len() as f64;
            counts.max_match_count += range.possible.len() as f64;
            counts.listed_count += range.possible.len() as u64;
        }
        Ok((test, counts))
    }

    /// Adds the candidates of the blocks whose [`KeyHashes`] are loaded to `ordered_matches`. For the other
    /// fragments, it returns what [`KeyRanges::classify_fragments`] does.
    fn look_up_hashes(
        &mut self,
        keys: &[Value<'_>],
        scope: &FilterScope,
        context: &dyn SearchContext,
    ) -> Result<(u64, Vec<usize>)> {
        let (mut true_count, mut undecided_positions, mut listed_positions) =
            (0, Vec::new(), Vec::new());
        let blocks = scope.get_blocks();
        for block in blocks.blocks() {
            context.check_cancellation()?;
            let Some(hashes) = context.find_typed_object::<KeyHashes>(KeyHashes::get_key(block))
            else {
                for position in block.positions.clone() {
                    let range = self.ranges.get_range(position);
                    match self.classify_keys(range) {
                        Truth::False => continue,
                        Truth::Undecided => undecided_positions.push(position),
                        Truth::True => true_count += range.row_count,
                    }
                    listed_positions.push(position);
                }
                continue;
            };
            let mut rows: Vec<_> = keys.iter().flat_map(|key| hashes.find_rows(key)).collect();
            rows.sort_unstable();
            for row in rows {
                let (position, offset) = blocks.locate_row(block, row);
                let ordered = self.ordered_matches.entry(position).or_insert_with(|| {
                    listed_positions.push(position);
                    OrderedMatch {
                        order: None,
                        ranks: Vec::new(),
                    }
                });
                let (possible, certain) = (offset..offset + 1, 0..0);
                append_ranks(&mut ordered.ranks, RankRange { possible, certain });
            }
        }
        self.listed_positions = Some(listed_positions);
        Ok((true_count, undecided_positions))
    }

    /// Adds the fragments at ascending `positions` to `ordered_matches`, if the test is a list of keys and they
    /// have stored lookups. Returns the number of rows of the others.
    fn search_stored_lookups(
        &mut self,
        positions: &[usize],
        scope: &FilterScope,
        context: &dyn SearchContext,
    ) -> Result<u64> {
        if positions.is_empty() {
            return Ok(0);
        }
        let get_fragment = |&position: &usize| scope.fragments.fragments()[position].clone();
        let fragments: Vec<_> = positions.iter().map(get_fragment).collect();
        let key_type = get_arrow_type(&scope.schema.find_column(&scope.schema.key)?.1.column_type)?;
        let Some(keys) = self.values.list_keys(key_type.is_unsigned_integer()) else {
            return Ok(fragments.iter().map(|f| u64::from(f.row_count)).sum());
        };
        let (slices, mut scanned_count) =
            (narrow_key_search(&keys, &fragments, context.files())?, 0);
        for (&position, fragment) in positions.iter().zip(&fragments) {
            let later = &slices[slices.partition_point(|slice| slice.fragment.id < fragment.id)..];
            let mut ranks = Vec::new();
            for slice in later
                .iter()
                .take_while(|slice| slice.fragment.id == fragment.id)
            {
                let (possible, certain) = (slice.offsets.clone(), 0..0);
                append_ranks(&mut ranks, RankRange { possible, certain });
            }
            if ranks
                .first()
                .is_some_and(|range| range.possible == (0..fragment.row_count))
            {
                scanned_count += u64::from(fragment.row_count);
            } else {
                self.ordered_matches
                    .insert(position, OrderedMatch { order: None, ranks });
            }
        }
        Ok(scanned_count)
    }

    /// Ignores key orders, which only some nodes hold, and expects one row for each key of a list.
    pub fn count_rows_repeatably(&self) -> RowCounts {
        if let Some(excluded_count) = self.excluded_count {
            return RowCounts::for_excluded_rows(excluded_count, self.row_count);
        }
        let (true_count, undecided_count) = self.range_counts;
        let Some(keys) = self.values.list_values() else {
            return RowCounts::for_fragments(true_count, true_count + undecided_count);
        };
        let listed_count = undecided_count.min(keys.len() as u64);
        RowCounts {
            max_match_count: (true_count + listed_count) as f64,
            listed_count,
            ..RowCounts::for_fragments(true_count, true_count)
        }
    }

    #[inline]
    pub fn classify_keys(&self, range: &KeyRange) -> Truth {
        self.values.classify_range(&range.min, &range.max)
    }

    /// Whether key ranges decide the test for most rows.
    pub fn are_ranges_decisive(&self) -> bool {
        2 * self.range_counts.1 < self.row_count
    }

    /// Returns what holds for all rows of the fragment at `position`.
    #[inline]
    pub fn classify_fragment(&self, position: usize) -> Truth {
        match &self.listed_positions {
            Some(positions) if positions.binary_search(&position).is_err() => Truth::False,
            _ => self.classify_keys(self.ranges.get_range(position)),
        }
    }

    pub fn classify_row(&self, position: usize, offset: u32) -> Truth {
        match self.ordered_matches.get(&position) {
            None => self.classify_fragment(position),
            Some(OrderedMatch { order, ranks })
                if order.as_deref().is_none_or(KeyOrder::is_sorted) || ranks.is_empty() =>
            {
                let range = ranks.get(ranks.partition_point(|range| range.possible.end <= offset));
                range.map_or(Truth::False, |range| classify_rank(range, offset))
            }
            Some(_) => Truth::Undecided,
        }
    }

    /// Iterates over the positions of the fragments whose rows are all candidates.
    pub fn iterate_whole_fragments(&self) -> impl Iterator<Item = usize> {
        let classify = |range: &_| self.classify_keys(range);
        let others = self
            .listed_positions
            .is_none()
            .then(|| self.ranges.iterate_positions(classify));
        let listed = self.listed_positions.iter().flatten().copied();
        let positions = listed.chain(others.into_iter().flatten());
        positions.filter(|position| !self.ordered_matches.contains_key(position))
    }
}

fn classify_rank(range: &RankRange, rank: u32) -> Truth {
    if range.certain.contains(&rank) {
        Truth::True
    } else if range.possible.contains(&rank) {
        Truth::Undecided
    } else {
        Truth::False
    }
}

/// Only the uncertain ends of the ranks of disjoint values can overlap.
fn append_ranks(ranks: &mut Vec<RankRange>, mut range: RankRange) {
    let previous_end = ranks.last().map_or(0, |last| last.possible.end);
    range.possible.start = range.possible.start.max(previous_end);
    if !range.possible.is_empty() {
        ranks.push(range);
    }
}
