//! Finds the matches with the smallest keys, without listing the others.

use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Fragment, Key, Result, RowAddress};
use stagedex_index::SearchContext;

use super::key_test::KeyTest;
use super::node::{Lookup, Node};
use super::scope::FilterScope;
use super::{LISTED_ROW_NANOSECONDS, Matcher, estimate_point_read};
use crate::key_order::KeyOrder;
use crate::row_set::RowSet;
use crate::value::{Truth, Value};

/// The most rows that are tested between checks for cancellation.
const MAX_BATCH_LENGTH: usize = 1024;

/// Selects, of each fragment, the `limit` live matches with the smallest keys up to `max_key`.
#[derive(Clone, Copy)]
pub struct FirstMatches<'a> {
    pub limit: usize,
    pub max_key: Option<&'a Key>,
    pub is_live: &'a (dyn Fn(RowAddress) -> bool + Sync),
}

impl FirstMatches<'_> {
    /// Returns the rank after the last key of `order` that may be at most `max_key`.
    fn find_end_rank(&self, order: &KeyOrder) -> u32 {
        order
            .locate_bound(&self.max_key.map_or(Value::MAX, Value::from_key))
            .end
    }

    /// Returns those of `offsets`, which are all matches in `fragment`, that include the selection. It drops
    /// others if that costs less than reading their keys.
    pub fn narrow_offsets(
        &self,
        fragment: &Fragment,
        offsets: &RoaringBitmap,
        scope: &FilterScope,
        context: &dyn SearchContext,
    ) -> RoaringBitmap {
        let Some(order) = context.find_typed_object::<KeyOrder>(KeyOrder::get_key(fragment)) else {
            return offsets.clone();
        };
        let is_live = |&offset: &u32| (self.is_live)(RowAddress::new(fragment.id, offset));
        let end_rank = self.find_end_rank(&order);
        if order.is_sorted() {
            return offsets
                .range(..end_rank)
                .filter(is_live)
                .take(self.limit)
                .collect();
        }
        let match_count = offsets.len() as f64;
        let rank_count = f64::from(end_rank)
            .min(f64::from(fragment.row_count) * self.limit as f64 / match_count);
        if rank_count * LISTED_ROW_NANOSECONDS
            > match_count * estimate_point_read(scope, &scope.schema.key)
        {
            return offsets.clone();
        }
        let ordered = (0..end_rank).map(|rank| order.get_offset(rank));
        ordered
            .filter(|&offset| offsets.contains(offset))
            .filter(is_live)
            .take(self.limit)
            .collect()
    }
}

impl<'a> Matcher<'a> {
    /// Iterates over the fragments that may have a match, in ascending order of their smallest key.
    pub fn iterate_fragments_by_key(&self) -> Result<impl Iterator<Item = &'a Arc<Fragment>>> {
        let (fragments, ranges) = (&self.scope.fragments, self.scope.get_key_ranges());
        // A rare filter would otherwise visit many small fragments for each match.
        let fragment_count = fragments.fragments().len() as f64;
        let is_rare = self.estimate_match_count() < fragment_count
            && self.estimate_listing_nanoseconds() < fragment_count * LISTED_ROW_NANOSECONDS;
        let is_listed = is_rare
            || self
                .find_key_test()
                .is_some_and(|test| test.listed_positions.is_some());
        let mut listed_positions = Vec::new();
        if is_listed {
            listed_positions = self.scope.sort_fragments_by_key(self.get_matches()?);
        }
        let all_positions =
            (!is_listed).then(|| ranges.iterate_positions(|range| self.root.classify_keys(range)));
        let positions = listed_positions
            .into_iter()
            .chain(all_positions.into_iter().flatten());
        Ok(positions.map(|position| &fragments.fragments()[position]))
    }

    /// Returns matches in `fragments`, which are in the scope, that include those of `selection`.
    pub fn find_first_matches(
        &self,
        fragments: &[&Arc<Fragment>],
        selection: FirstMatches<'_>,
    ) -> Result<RowSet> {
        let (mut matches, mut scanned_positions) = (RowSet::default(), Vec::new());
        let add_first_offsets = |matches: &mut RowSet,
                                 fragment: &Fragment,
                                 all_matches: &RowSet| {
            if let Some(offsets) = all_matches.get_offsets(fragment.id) {
                let offsets =
                    selection.narrow_offsets(fragment, offsets, self.scope, self.sources.context);
                matches.insert_offsets(fragment.id, offsets);
            }
        };
        for fragment in fragments {
            let Some(position) = self.scope.fragments.find_position(fragment.id) else {
                continue;
            };
            if self.matches.get().is_none() {
                if let Some(addresses) = self.test_in_key_order(position, selection)? {
                    matches.insert_addresses(&addresses);
                    continue;
                }
                let scan_nanoseconds =
                    f64::from(fragment.row_count) * self.costs.scanned_nanoseconds;
                if self.matches.get().is_none() && self.try_spend_time(scan_nanoseconds) {
                    scanned_positions.push(position);
                    continue;
                }
            }
            add_first_offsets(&mut matches, fragment, self.get_matches()?);
        }
        let scanned_matches = self.scan_fragments(scanned_positions.iter().copied())?;
        for position in scanned_positions {
            add_first_offsets(
                &mut matches,
                &self.scope.fragments.fragments()[position],
                &scanned_matches,
            );
        }
        Ok(matches)
    }

    /// Returns `None` if the fragment has no key order, or if scanning it or listing all matches has become
    /// cheaper.
    fn test_in_key_order(
        &self,
        position: usize,
        selection: FirstMatches<'_>,
    ) -> Result<Option<Vec<RowAddress>>> {
        let (fragment, context) = (
            &self.scope.fragments.fragments()[position],
            self.sources.context,
        );
        let Some(order) = context.find_typed_object::<KeyOrder>(KeyOrder::get_key(fragment)) else {
            return Ok(None);
        };
        let end_rank = selection.find_end_rank(&order);
        // A scan that reads a column would read the same rows, and more.
        let row_nanoseconds = self.root.estimate_loaded_scan(position);
        let row_nanoseconds = row_nanoseconds.filter(|_| {
            self.find_key_test()
                .is_none_or(|test| test.classify_fragment(position) != Truth::Undecided)
        });
        let mut remaining_nanoseconds =
            f64::from(fragment.row_count) * row_nanoseconds.unwrap_or(f64::INFINITY);
        let ranks = self.list_possible_ranks(position).into_iter().flatten();
        let ranks = ranks.take_while(|&rank| rank < end_rank);
        let mut addresses = ranks
            .map(|rank| RowAddress::new(fragment.id, order.get_offset(rank)))
            .peekable();
        let (mut matches, mut batch_length) = (Vec::new(), selection.limit.min(MAX_BATCH_LENGTH));
        while matches.len() < selection.limit && addresses.peek().is_some() {
            context.check_cancellation()?;
            let (mut batch_matches, mut undecided) = (Vec::new(), Vec::new());
            for address in addresses.by_ref().take(batch_length) {
                match self.decide_row(position, address) {
                    Some(is_match) => batch_matches.extend(is_match.then_some(address)),
                    None => undecided.push(address),
                }
            }
            batch_matches.extend(self.read_matches(undecided)?);
            // Listing would visit the matches too, so only the other rows are a loss.
            let rejected_count = batch_length - batch_matches.len();
            matches.extend(
                batch_matches
                    .into_iter()
                    .filter(|&address| (selection.is_live)(address)),
            );
            let nanoseconds = rejected_count as f64 * LISTED_ROW_NANOSECONDS;
            remaining_nanoseconds -= nanoseconds;
            if matches.len() < selection.limit
                && addresses.peek().is_some()
                && (!self.try_spend_time(nanoseconds) || remaining_nanoseconds < 0.0)
            {
                return Ok(None);
            }
            batch_length = MAX_BATCH_LENGTH.min(2 * batch_length);
        }
        Ok(Some(matches))
    }

    /// Returns the test of the key that all matches pass.
    fn find_key_test(&self) -> Option<&KeyTest<'a>> {
        let conditions = match &self.root {
            Node::All(operands) => operands,
            root => std::slice::from_ref(root),
        };
        conditions.iter().find_map(|node| match node {
            Node::Test(Lookup::Key(test), _) => Some(test),
            _ => None,
        })
    }

    /// Returns ascending ranges that hold the ranks of all matches in the fragment at `position`.
    fn list_possible_ranks(&self, position: usize) -> Vec<Range<u32>> {
        let ordered = self
            .find_key_test()
            .and_then(|test| test.ordered_matches.get(&position));
        // The key order may have been loaded after the test was looked up.
        match ordered.filter(|ordered| ordered.has_key_order()) {
            Some(ordered) => ordered
                .ranks
                .iter()
                .map(|range| range.possible.clone())
                .collect(),
            None => std::iter::once(0..u32::MAX).collect(),
        }
    }
}
