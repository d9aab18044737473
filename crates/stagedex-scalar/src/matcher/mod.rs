//! Evaluates a filter on the rows of some fragments.
//!
//! Creating a [`Matcher`] costs a dictionary lookup for each test and part, however many rows match.
//! A caller then either tests the rows that it visits, or lists the matches. Indexes, key ranges
//! and loaded values decide what they can, and the remaining rows are read. See `journal/query-filters.md`.

mod enumeration;
mod excluded_keys;
mod first_matches;
mod indexed_test;
mod key_ranges;
mod key_test;
mod node;
mod row_counts;
mod scan;
mod scope;
mod value_test;

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use stagedex_core::{ColumnType, ErrorKind, FragmentSlice, Result, RowAddress};
use stagedex_index::{RowSource, SearchContext};

pub use self::first_matches::FirstMatches;
use self::node::Node;
use self::row_counts::RowCounts;
pub use self::scope::FilterScope;
use crate::filter::Filter;
use crate::row_set::{RowSet, create_slices};
use crate::value::Truth;

/// The time to list one row of an index and test it against the others.
const LISTED_ROW_NANOSECONDS: f64 = 15.0;
/// The time to read one scattered value of a cached fragment, and one of text, whose page is compressed.
const POINT_READ_NANOSECONDS: f64 = 700.0;
const TEXT_READ_NANOSECONDS: f64 = 10_000.0;
/// The time of one test of loaded values: for a row of a scan, and for a scattered row.
const LOADED_SCAN_NANOSECONDS: f64 = 0.3;
const LOADED_TEST_NANOSECONDS: f64 = 50.0;
/// The time to start one test on a batch of rows.
const TEST_START_NANOSECONDS: f64 = 300.0;
/// About the number of rows that a search tests if half of them match.
const TYPICAL_TEST_COUNT: usize = 1000;
/// The number of rows whose cache misses overlap.
pub const TEST_BATCH_LENGTH: usize = 128;

#[derive(Clone, Copy)]
pub struct FilterSources<'a> {
    pub context: &'a dyn SearchContext,
    pub rows: &'a dyn RowSource,
    /// Like `rows`, but fails with `NotCached` instead of reading the store.
    pub cached_rows: &'a dyn RowSource,
    /// The number of threads that a scan may use.
    pub thread_count: usize,
    /// For each of [`Filter::text_matches`], the rows that have the tokens. For a negated one, also
    /// the rows that are null.
    pub text_match_rows: &'a [RowSet],
}

#[derive(Clone, Copy)]
pub struct MatchEstimate {
    pub match_count: f64,
    /// See [`Matcher::count_candidates`].
    pub candidate_count: u64,
    /// The number of tested rows after which counting the matches is worth its cost.
    pub max_test_count: usize,
}

/// The time to evaluate the tests that no lookup decides.
#[derive(Clone, Copy)]
struct RowCosts {
    scanned_nanoseconds: f64,
    /// The further time of a row that is tested alone.
    point_nanoseconds: f64,
}

impl RowCosts {
    fn for_loaded_values(filter: &Filter) -> Self {
        let test_count = filter.count_tests().max(1) as f64;
        Self {
            scanned_nanoseconds: test_count * LOADED_SCAN_NANOSECONDS,
            point_nanoseconds: test_count * LOADED_TEST_NANOSECONDS,
        }
    }

    fn for_reads(filter: &Filter, scope: &FilterScope) -> Self {
        let reads = filter
            .columns()
            .into_iter()
            .map(|name| estimate_point_read(scope, name));
        Self {
            scanned_nanoseconds: filter.estimate_row_nanoseconds(),
            point_nanoseconds: reads.sum::<f64>()
                + filter.count_tests() as f64 * TEST_START_NANOSECONDS,
        }
    }

    fn estimate_point_tests(self, row_count: usize) -> f64 {
        row_count as f64 * (self.point_nanoseconds + self.scanned_nanoseconds)
    }
}

/// Returns the nanoseconds to read one value of `column_name`.
fn estimate_point_read(scope: &FilterScope, column_name: &str) -> f64 {
    match scope.schema.find_column(column_name) {
        Ok((_, column)) if column.column_type == ColumnType::Text => TEXT_READ_NANOSECONDS,
        _ => POINT_READ_NANOSECONDS,
    }
}

/// A deleted row may or may not count as a match; the caller masks it.
pub struct Matcher<'a> {
    filter: &'a Filter,
    scope: &'a FilterScope,
    sources: FilterSources<'a>,
    root: Node<'a>,
    counts: RowCounts,
    costs: RowCosts,
    /// Whether most scans read no column.
    is_loaded: bool,
    /// The estimated time of the reads that listing all matches would have saved.
    spent_nanoseconds: AtomicU64,
    /// All matches, once they have been needed.
    matches: OnceLock<RowSet>,
}

impl<'a> Matcher<'a> {
    pub fn new(
        filter: &'a Filter,
        scope: &'a FilterScope,
        sources: FilterSources<'a>,
    ) -> Result<Self> {
        let (root, counts) = Node::new(filter, scope, sources)?;
        let position = scope.find_typical_position();
        let loaded_scan = position.and_then(|position| root.estimate_loaded_scan(position));
        let costs = match loaded_scan {
            Some(nanoseconds) => RowCosts {
                scanned_nanoseconds: nanoseconds.max(LOADED_SCAN_NANOSECONDS),
                ..RowCosts::for_loaded_values(filter)
            },
            None => RowCosts::for_reads(filter, scope),
        };
        Ok(Self {
            filter,
            scope,
            sources,
            root,
            counts,
            costs,
            is_loaded: loaded_scan.is_some(),
            spent_nanoseconds: AtomicU64::new(0),
            matches: OnceLock::new(),
        })
    }

    /// Makes [`Self::estimate_match_count`] exact, if it is a guess and that is cheap.
    pub fn refine_estimate(&self) -> Result<()> {
        if self.counts.get_undecided_fraction() > 0.5
            && self.estimate_listing_nanoseconds()
                < self.costs.estimate_point_tests(TYPICAL_TEST_COUNT)
        {
            self.get_matches()?;
        }
        Ok(())
    }

    pub fn estimate_match_count(&self) -> f64 {
        match self.matches.get() {
            Some(matches) => matches.count_rows() as f64,
            None => self
                .counts
                .min_match_count
                .midpoint(self.counts.max_match_count),
        }
    }

    /// Returns the cost of [`Self::list_rows`] as a number of rows that an index lists, which is
    /// also an upper bound on the matches.
    pub fn count_candidates(&self) -> u64 {
        if let Some(matches) = self.matches.get() {
            return matches.count_rows();
        }
        let equivalent_count = self.estimate_listing_nanoseconds() / LISTED_ROW_NANOSECONDS;
        self.counts.count_candidates().max(equivalent_count as u64)
    }

    /// Starts to load what [`Self::decide_row`] will read into the processor's cache.
    #[inline]
    pub fn prefetch_row(&self, position: usize, address: RowAddress) {
        self.root.prefetch_row(position, address);
    }

    /// Returns whether the row at `address` matches, if that needs no read. `position` is that of its
    /// fragment in the scope.
    #[inline]
    pub fn decide_row(&self, position: usize, address: RowAddress) -> Option<bool> {
        let truth = self.root.classify_row(position, address);
        if truth == Truth::Undecided {
            return self.matches.get().map(|matches| matches.contains(address));
        }
        Some(truth == Truth::True)
    }

    /// Whether all rows of the fragment at `position` are known to match, without a test of each.
    pub fn accepts_fragment(&self, position: usize) -> bool {
        let id = self.scope.fragments.fragments()[position].id;
        self.root.classify_fragment(position, id) == Truth::True
    }

    /// Returns the matches among `addresses`, which are in the scope, in ascending order.
    ///
    /// It reads only those rows until such reads have cost as much as listing all matches, or would
    /// wait for the store.
    pub fn read_matches(&self, mut addresses: Vec<RowAddress>) -> Result<Vec<RowAddress>> {
        addresses.sort_unstable();
        addresses.dedup();
        if addresses.is_empty() {
            return Ok(addresses);
        }
        if self.matches.get().is_none() {
            let slices = self.create_slices(&addresses);
            let row_nanoseconds = addresses.len() as f64 * self.costs.scanned_nanoseconds;
            if self.try_spend_time(
                slices.len() as f64 * self.costs.point_nanoseconds + row_nanoseconds,
            ) {
                match self.scan_slices(&slices, self.sources.cached_rows) {
                    Err(error) if error.kind == ErrorKind::NotCached => {}
                    result => return Ok(result?.iter_addresses().collect()),
                }
            }
        }
        let matches = self.get_matches()?;
        addresses.retain(|&address| matches.contains(address));
        Ok(addresses)
    }

    /// Returns an estimate that does not depend on the cache.
    pub fn estimate_repeatably(&self) -> MatchEstimate {
        let counts = self
            .root
            .count_rows_repeatably(self.scope.fragments.row_count());
        let costs = RowCosts::for_loaded_values(self.filter);
        let nanoseconds = self.estimate_listing_from_counts(&counts, costs);
        let test_count = (nanoseconds / costs.estimate_point_tests(1)) as usize;
        MatchEstimate {
            match_count: counts.min_match_count.midpoint(counts.max_match_count),
            candidate_count: counts
                .count_candidates()
                .max((nanoseconds / LISTED_ROW_NANOSECONDS) as u64),
            max_test_count: if counts.get_undecided_fraction() > 0.5 {
                test_count.saturating_sub(TYPICAL_TEST_COUNT)
            } else {
                usize::MAX
            },
        }
    }

    /// Estimates the time to find all matches.
    pub fn estimate_listing_nanoseconds(&self) -> f64 {
        self.estimate_listing_from_counts(&self.counts, self.costs)
    }

    fn estimate_listing_from_counts(&self, counts: &RowCounts, costs: RowCosts) -> f64 {
        let listed_count = counts.listed_count as f64;
        let read_count = (listed_count * counts.get_undecided_fraction()) as usize;
        let estimate_scan = |row_count: u64| row_count as f64 * costs.scanned_nanoseconds;
        // Rows that are read together share their pages.
        let max_read_nanoseconds = estimate_scan(self.scope.fragments.row_count());
        listed_count * LISTED_ROW_NANOSECONDS
            + costs
                .estimate_point_tests(read_count)
                .min(max_read_nanoseconds)
            + estimate_scan(counts.scanned_count)
    }

    /// Whether comparing all loaded values takes less time than listing the candidates of the indexes.
    fn is_scan_faster_than_lookups(&self) -> bool {
        let scan_nanoseconds =
            self.scope.fragments.row_count() as f64 * self.costs.scanned_nanoseconds;
        // About half of the time of a listed row goes into the result, as it does in a scan.
        self.is_loaded
            && scan_nanoseconds < self.counts.listed_count as f64 * LISTED_ROW_NANOSECONDS / 2.0
    }

    /// Returns false once the reads so far, and one more of `nanoseconds`, cost more than listing all
    /// matches. The total cost is thus at most twice that of the better choice.
    fn try_spend_time(&self, nanoseconds: f64) -> bool {
        let spent = self
            .spent_nanoseconds
            .fetch_add(nanoseconds as u64, Relaxed);
        spent as f64 + nanoseconds <= self.estimate_listing_nanoseconds()
    }

    /// `addresses` are strictly ascending.
    fn create_slices(&self, addresses: &[RowAddress]) -> Vec<FragmentSlice> {
        let (fragments, mut slices) = (&self.scope.fragments, Vec::new());
        for group in addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
            if let Some(position) = fragments.find_position(group[0].fragment_id()) {
                let fragment = &fragments.fragments()[position];
                let offsets = group.iter().map(|address| address.offset());
                let offsets = offsets.take_while(|&offset| offset < fragment.row_count);
                slices.extend(create_slices(fragment, offsets));
            }
        }
        slices
    }
}
