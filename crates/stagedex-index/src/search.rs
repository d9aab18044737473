//! Types that searches of all index types share.

use std::cmp::Ordering;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Key, Result, RowAddress};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    pub address: RowAddress,
    pub key: Key,
    /// A vector search's ranking value or a text search's score.
    pub value: f64,
}

impl Hit {
    /// Orders hits that tie in any ranking.
    #[inline]
    pub fn break_tie(&self, other: &Self) -> Ordering {
        (&self.key, self.address).cmp(&(&other.key, other.address))
    }

    /// The order of distances.
    #[inline]
    pub fn compare_ascending(&self, other: &Self) -> Ordering {
        self.value
            .total_cmp(&other.value)
            .then_with(|| self.break_tie(other))
    }

    /// The order of scores.
    #[inline]
    pub fn compare_descending(&self, other: &Self) -> Ordering {
        other
            .value
            .total_cmp(&self.value)
            .then_with(|| self.break_tie(other))
    }
}

/// The rows of one segment that a search may return: live rows of the queried version that match
/// its filter. A search applies it before ranking, so excluded rows never use up the limit.
///
/// Addresses hold the segment's fragment ordinals. If a test fails, for example in a read, it
/// rejects the row, and [`crate::SearchContext::check_cancellation`] returns the error from then on.
pub trait RowFilter: Sync {
    /// The exact test. It costs about one cache miss for each column of the filter.
    fn contains(&self, address: RowAddress) -> bool;

    /// Sets `matches[i]` to `self.contains(addresses[i])`. The cache misses of a batch overlap, so
    /// a batch of 16 or more is several times faster than single tests.
    fn test_rows(&self, addresses: &[RowAddress], matches: &mut [bool]) {
        for (&address, is_match) in addresses.iter().zip(matches) {
            *is_match = self.contains(address);
        }
    }

    /// Keeps those of the ascending `addresses` that pass. It can decide a whole fragment at once.
    fn retain_ascending_rows(&self, addresses: &mut Vec<RowAddress>) {
        addresses.retain(|&address| self.contains(address));
    }

    /// Replaces the fragment's ordinal in `address` with its id. The result orders rows that tie in
    /// value and key, so that every segment and the merge agree on their order.
    fn get_table_address(&self, address: RowAddress) -> RowAddress {
        address
    }

    /// An estimate of the fraction of the segment's rows that pass, in `0.0..=1.0`.
    fn selectivity(&self) -> f64;

    /// Estimates the number of rows that [`Self::list_rows`] examines, or returns `None` if the filter
    /// cannot list its rows. This and [`Self::selectivity`] may become more precise during a search.
    fn count_candidates(&self) -> Option<u64> {
        None
    }

    /// Returns every row that passes, in no particular order. Call it only if
    /// [`Self::count_candidates`] is `Some`. It may list rows that the segment omits, such as those
    /// with a null vector.
    fn list_rows(&self) -> Result<Vec<RowAddress>> {
        Err(Error::internal("the filter cannot list its rows"))
    }

    /// Returns the sequential test for the rows of `segment.files[file_index]`, if one is in memory
    /// and rejects enough rows to be useful. Call it once for each file that a search visits.
    fn open_prefilter(&self, _file_index: usize) -> Option<Box<dyn Prefilter + '_>> {
        None
    }
}

/// Selects a superset of the rows of a [`RowFilter`] by their positions in one index file, at about
/// one sequential byte for each row and column, so that a search reads neither the codes nor the
/// addresses of the others. [`crate::IndexType::visit_addresses`] defines the positions.
pub trait Prefilter {
    /// Sets bit `i % 64` of `words[i / 64]` if the row at `positions.start + i` may pass, and clears
    /// all other bits. The length of `words` must be `positions.len().div_ceil(64)`.
    fn select_positions(&self, positions: Range<usize>, words: &mut [u64]);

    /// Whether the row at `position` may pass.
    fn may_contain(&self, position: usize) -> bool {
        let mut words = [0];
        self.select_positions(position..position + 1, &mut words);
        words[0] != 0
    }

    /// Removes the `positions` of rows that cannot pass, several times faster than single tests.
    fn retain_positions(&self, positions: &mut Vec<u32>) {
        positions.retain(|&position| self.may_contain(position as usize));
    }

    /// Returns an upper bound on the fraction of the file's rows that pass. It is far below the
    /// segment's selectivity if the matches are clustered in other files.
    fn compute_max_selectivity(&self) -> f64 {
        1.0
    }

    /// Starts to load what [`Self::select_positions`] will read into the processor's cache.
    fn prefetch_positions(&self, _positions: Range<usize>) {}
}

/// The filter that every row passes.
pub struct AllRows;

impl RowFilter for AllRows {
    fn contains(&self, _: RowAddress) -> bool {
        true
    }

    fn selectivity(&self) -> f64 {
        1.0
    }
}
