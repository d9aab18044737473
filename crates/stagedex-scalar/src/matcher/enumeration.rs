//! Lists the matches of a filter, from the candidates of its most selective tests.

use roaring::RoaringBitmap;
use stagedex_core::{FragmentSlice, Result, RowAddress};
use stagedex_index::scan_in_parallel;

use super::indexed_test::IndexedTest;
use super::key_test::KeyTest;
use super::node::{Lookup, Node};
use super::{Matcher, TEST_BATCH_LENGTH};
use crate::row_set::RowSet;
use crate::value::Truth;

/// The number of matches, or of undecided candidates, that are passed on together.
const BATCH_LENGTH: usize = 4096;

/// A superset of the matches of a node.
#[derive(Default)]
struct Candidates<'a> {
    /// Tests that list rows, each with the nodes that its rows must also pass.
    tests: Vec<(&'a Node<'a>, Vec<&'a Node<'a>>)>,
    /// The positions of the fragments whose rows are all candidates.
    positions: RoaringBitmap,
}

/// Tests listed candidates in batches, and passes the matches to `visit`.
struct CandidateQueue<'a, 'm> {
    matcher: &'a Matcher<'m>,
    conditions: &'a [&'a Node<'a>],
    scanned_positions: &'a RoaringBitmap,
    /// The fragment's position, the address, and the result of the test that listed the row.
    candidates: Vec<(usize, RowAddress, Truth)>,
    matches: Vec<RowAddress>,
    undecided: Vec<RowAddress>,
    visit: &'a mut dyn FnMut(&[RowAddress]),
}

impl Matcher<'_> {
    /// Returns all matches, in ascending order.
    pub fn list_rows(&self) -> Result<Vec<RowAddress>> {
        if let Some(matches) = self.matches.get() {
            return Ok(matches.iter_addresses().collect());
        }
        let mut addresses = Vec::new();
        let others = self.find_matches(&mut |listed| addresses.extend(listed))?;
        addresses.extend(others.iter_addresses());
        // The rows of one value are ascending already, which this sort makes use of.
        addresses.sort();
        addresses.dedup();
        Ok(addresses)
    }

    /// Returns all matches, and keeps them for later tests.
    pub fn get_matches(&self) -> Result<&RowSet> {
        if let Some(matches) = self.matches.get() {
            return Ok(matches);
        }
        let matches = self.collect_matches()?;
        Ok(self.matches.get_or_init(|| matches))
    }

    pub(crate) fn collect_matches(&self) -> Result<RowSet> {
        let mut listed = RowSet::default();
        let mut matches = self.find_matches(&mut |addresses| listed.insert_addresses(addresses))?;
        matches |= listed;
        Ok(matches)
    }

    /// Passes the matches that tests list to `visit`, some of them repeatedly, and returns those of
    /// the other fragments.
    fn find_matches(&self, visit: &mut dyn FnMut(&[RowAddress])) -> Result<RowSet> {
        if self.is_scan_faster_than_lookups() {
            return self.scan_fragments(0..self.scope.fragments.fragments().len());
        }
        let mut candidates = Candidates::default();
        self.collect_candidates(&self.root, Vec::new(), &mut candidates);
        for (test, conditions) in &candidates.tests {
            let mut queue = CandidateQueue {
                matcher: self,
                conditions,
                scanned_positions: &candidates.positions,
                candidates: Vec::new(),
                matches: Vec::new(),
                undecided: Vec::new(),
                visit,
            };
            match test {
                Node::Test(Lookup::Index(test), _) => queue.add_indexed_rows(test)?,
                Node::Test(Lookup::Key(test), _) => queue.add_ordered_rows(test)?,
                Node::Test(Lookup::Included(rows), _) => queue.add_row_set(rows)?,
                _ => {}
            }
            queue.test_candidates()?;
            queue.flush_rows()?;
        }
        self.scan_fragments(
            candidates
                .positions
                .iter()
                .map(|position| position as usize),
        )
    }

    fn collect_candidates<'n>(
        &self,
        node: &'n Node<'n>,
        mut conditions: Vec<&'n Node<'n>>,
        candidates: &mut Candidates<'n>,
    ) {
        match node {
            Node::All(operands) if !operands.is_empty() => {
                conditions.extend(&operands[1..]);
                self.collect_candidates(&operands[0], conditions, candidates);
            }
            Node::Any(operands) => {
                for operand in operands {
                    self.collect_candidates(operand, conditions.clone(), candidates);
                }
            }
            Node::Test(Lookup::Index(test), _) => {
                candidates.tests.push((node, conditions));
                let positions = test.coverage.uncovered_positions().iter();
                candidates
                    .positions
                    .extend(positions.map(|&position| position as u32));
            }
            Node::Test(Lookup::Key(test), _) => {
                candidates.tests.push((node, conditions));
                let positions = test.iterate_whole_fragments();
                candidates
                    .positions
                    .extend(positions.map(|position| position as u32));
            }
            Node::Test(Lookup::Included(_), _) => candidates.tests.push((node, conditions)),
            Node::All(_) | Node::Test(Lookup::Excluded(..) | Lookup::None, _) => {
                let fragment_count = self.scope.fragments.fragments().len() as u32;
                candidates.positions.insert_range(0..fragment_count);
            }
        }
    }

    pub(super) fn scan_fragments(&self, positions: impl Iterator<Item = usize>) -> Result<RowSet> {
        let (mut matches, mut slices) = (RowSet::default(), Vec::new());
        for position in positions {
            let fragment = &self.scope.fragments.fragments()[position];
            match self.root.classify_fragment(position, fragment.id) {
                Truth::True => {
                    let mut offsets = RoaringBitmap::new();
                    offsets.insert_range(0..fragment.row_count);
                    matches.insert_offsets(fragment.id, offsets);
                }
                Truth::Undecided => slices.push(FragmentSlice::from(fragment.clone())),
                Truth::False => {}
            }
        }
        let scan_chunk = |slices: &[FragmentSlice]| self.scan_slices(slices, self.sources.rows);
        let estimate_nanoseconds =
            |slice: &FragmentSlice| slice.offsets.len() as f64 * self.costs.scanned_nanoseconds;
        let thread_count = self.sources.thread_count;
        for chunk_matches in
            scan_in_parallel(&slices, thread_count, estimate_nanoseconds, scan_chunk)?
        {
            matches |= chunk_matches;
        }
        Ok(matches)
    }
}

impl CandidateQueue<'_, '_> {
    fn add_indexed_rows(&mut self, test: &IndexedTest<'_>) -> Result<()> {
        let fragments = &self.matcher.scope.fragments;
        for (index, parts) in test.segments.iter().enumerate() {
            let id_map = test.coverage.segments()[index].fragment_id_map;
            let is_covered =
                |&position: &_| test.coverage.find_segment_index(position) == Some(index);
            for part in parts {
                part.visit_rows(|ordinal, offsets| {
                    let position = fragments
                        .find_position(id_map.get_fragment_id(ordinal))
                        .filter(is_covered);
                    position.map_or(Ok(()), |position| {
                        self.add_offsets(position, offsets, Truth::True)
                    })
                })?;
            }
        }
        Ok(())
    }

    fn add_row_set(&mut self, rows: &RowSet) -> Result<()> {
        for (id, offsets) in rows.iter_fragments() {
            if let Some(position) = self.matcher.scope.fragments.find_position(id) {
                self.add_offsets(position, &mut offsets.iter().collect(), Truth::True)?;
            }
        }
        Ok(())
    }

    fn add_ordered_rows(&mut self, test: &KeyTest<'_>) -> Result<()> {
        let mut fragments: Vec<_> = test.ordered_matches.iter().collect();
        fragments.sort_unstable_by_key(|(position, _)| **position);
        for (&position, ordered) in fragments {
            let (mut certain, mut undecided) = (Vec::new(), Vec::new());
            for range in &ordered.ranks {
                for rank in range.possible.clone() {
                    let offsets = if range.certain.contains(&rank) {
                        &mut certain
                    } else {
                        &mut undecided
                    };
                    offsets.push(ordered.get_offset(rank));
                }
            }
            for (mut offsets, truth) in [(certain, Truth::True), (undecided, Truth::Undecided)] {
                offsets.sort_unstable();
                self.add_offsets(position, &mut offsets, truth)?;
            }
        }
        Ok(())
    }

    /// Adds the ascending `offsets` of the fragment at `position`, for which the listing test is `truth`.
    fn add_offsets(&mut self, position: usize, offsets: &mut Vec<u32>, truth: Truth) -> Result<()> {
        self.matcher.sources.context.check_cancellation()?;
        let scope = self.matcher.scope;
        let (id, mut is_decided) = (
            scope.fragments.fragments()[position].id,
            truth == Truth::True,
        );
        for condition in self.conditions {
            if offsets.is_empty() {
                return Ok(());
            }
            if let Node::Test(Lookup::Index(test), _) = condition {
                is_decided &= test.retain_offsets(position, id, offsets);
                continue;
            }
            match condition.classify_keys(scope.get_key_ranges().get_range(position)) {
                Truth::False => return Ok(()),
                other => is_decided &= other == Truth::True,
            }
        }
        let mut addresses = offsets.iter().map(|&offset| RowAddress::new(id, offset));
        if !is_decided {
            return addresses.try_for_each(|address| self.add_row(position, address, truth));
        }
        self.matches.extend(addresses);
        if self.matches.len() >= BATCH_LENGTH {
            self.test_candidates()?;
        }
        Ok(())
    }

    #[inline]
    fn add_row(&mut self, position: usize, address: RowAddress, truth: Truth) -> Result<()> {
        self.candidates.push((position, address, truth));
        if self.candidates.len() == TEST_BATCH_LENGTH {
            self.test_candidates()?;
        }
        Ok(())
    }

    fn test_candidates(&mut self) -> Result<()> {
        if !self.scanned_positions.is_empty() {
            self.candidates
                .retain(|&(position, ..)| !self.scanned_positions.contains(position as u32));
        }
        for condition in self.conditions {
            for &(position, address, _) in &self.candidates {
                condition.prefetch_row(position, address);
            }
            self.candidates.retain_mut(|(position, address, truth)| {
                *truth = condition.classify_row(*position, *address).min(*truth);
                *truth != Truth::False
            });
        }
        for (_, address, truth) in self.candidates.drain(..) {
            let rows = if truth == Truth::True {
                &mut self.matches
            } else {
                &mut self.undecided
            };
            rows.push(address);
        }
        if self.matches.len().max(self.undecided.len()) >= BATCH_LENGTH {
            self.flush_rows()?;
        }
        self.matcher.sources.context.check_cancellation()
    }

    fn flush_rows(&mut self) -> Result<()> {
        self.undecided.sort_unstable();
        self.undecided.dedup();
        let slices = self
            .matcher
            .create_slices(&std::mem::take(&mut self.undecided));
        let read_matches = self
            .matcher
            .scan_slices(&slices, self.matcher.sources.rows)?;
        self.matches.extend(read_matches.iter_addresses());
        (self.visit)(&self.matches);
        self.matches.clear();
        Ok(())
    }
}
