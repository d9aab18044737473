//! The rows of one shard that a query may return: live rows that match its filter.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use roaring::RoaringBitmap;
use stagedex_core::{Fragment, FragmentId, Result, RowAddress};
use stagedex_index::{RowFilter, SearchContext, get_deletion_key};
use stagedex_rows::FragmentMetadata;
use stagedex_scalar::{Filter, FilterSources, MatchEstimate, Matcher, RowSet, TEST_BATCH_LENGTH};

use super::task_context::TaskContext;
use crate::block_deletions::BlockDeletions;
use crate::context::CacheContext;
use crate::snapshot::ShardView;

const MAX_CHEAP_TEST_COUNT: usize = 16;
const MAX_SINGLE_DELETION_READ_COUNT: usize = 4;

/// Addresses hold fragment ids.
pub(super) struct ShardSelection<'a> {
    pub shard_index: u32,
    pub view: &'a ShardView,
    pub filter: Option<&'a Filter>,
    pub matcher: Matcher<'a>,
    cache: CacheContext<'a>,
    /// The number of the tests of `filter`. Searches space their checks for cancellation on the
    /// assumption that there are few.
    pub test_count: usize,
    /// By the index of the block. It is empty if the shard has no deleted row.
    block_deletions: Vec<OnceLock<Option<Arc<BlockDeletions>>>>,
    deletion_miss_count: AtomicUsize,
    /// The deleted offsets of all fragments, once those of several were not in the cache.
    all_deletions: OnceLock<Result<HashMap<FragmentId, Arc<RoaringBitmap>>>>,
    listed_rows: OnceLock<Result<Vec<RowAddress>>>,
    /// The result of [`Self::count_rows`].
    live_match_count: OnceLock<u64>,
    repeatable_estimate: OnceLock<MatchEstimate>,
    tested_row_count: AtomicUsize,
}

impl<'a> ShardSelection<'a> {
    /// `all_rows` is the default filter.
    pub fn new(
        context: &'a TaskContext<'a>,
        shard_index: u32,
        filter: Option<&'a Filter>,
        all_rows: &'a Filter,
        text_match_rows: &'a [RowSet],
    ) -> Result<Self> {
        let view = &**context.snapshot.views[shard_index as usize];
        let sources = FilterSources {
            context: &context.cache,
            rows: &context.scanned_rows,
            cached_rows: &context.local_rows,
            thread_count: context.thread_count,
            text_match_rows,
        };
        let has_deletions = view.live_row_count < view.fragments.row_count();
        let block_count = if has_deletions {
            view.filter_scope.get_blocks().blocks().len()
        } else {
            0
        };
        Ok(Self {
            shard_index,
            view,
            filter,
            matcher: Matcher::new(filter.unwrap_or(all_rows), &view.filter_scope, sources)?,
            cache: context.cache,
            test_count: filter.map_or(0, Filter::count_tests),
            block_deletions: vec![OnceLock::new(); block_count],
            deletion_miss_count: AtomicUsize::new(0),
            all_deletions: OnceLock::new(),
            listed_rows: OnceLock::new(),
            live_match_count: OnceLock::new(),
            repeatable_estimate: OnceLock::new(),
            tested_row_count: AtomicUsize::new(0),
        })
    }

    /// Returns whether the row is selected, unless the filter must read it. `position` is that of its
    /// fragment in the shard.
    #[inline]
    fn decide_row(&self, position: usize, address: RowAddress) -> Option<bool> {
        if self.test_count > MAX_CHEAP_TEST_COUNT
            && let Err(error) = self.cache.check_cancellation()
        {
            self.cache.defer_error(error);
            return Some(false);
        }
        let decision = self.matcher.decide_row(position, address);
        if self.view.has_deletions[position]
            && decision != Some(false)
            && self.is_deleted(position, address)
        {
            return Some(false);
        }
        decision
    }

    pub fn test_row(&self, position: usize, address: RowAddress) -> bool {
        let decision = self.decide_row(position, address);
        decision.unwrap_or_else(|| !self.read_matches(vec![address]).is_empty())
    }

    /// Each of `rows` is an index into `matches`, the position of a fragment, and an address.
    pub fn test_located_rows(&self, rows: &[(usize, usize, RowAddress)], matches: &mut [bool]) {
        if let Err(error) = self.record_tested_rows(rows.len()) {
            self.cache.defer_error(error);
        }
        let mut undecided = Vec::new();
        for batch in rows.chunks(TEST_BATCH_LENGTH) {
            for &(_, position, address) in batch {
                self.matcher.prefetch_row(position, address);
                if let Some((deletions, first_row)) = self.find_block_deletions(position) {
                    deletions.prefetch_row(first_row.wrapping_add(address.offset()));
                }
            }
            for &(index, position, address) in batch {
                match self.decide_row(position, address) {
                    Some(is_match) => matches[index] = is_match,
                    None => undecided.push((index, address)),
                }
            }
        }
        if !undecided.is_empty() {
            let selected =
                self.read_matches(undecided.iter().map(|&(_, address)| address).collect());
            for (index, address) in undecided {
                matches[index] = selected.binary_search(&address).is_ok();
            }
        }
    }

    /// Sets `matches` to whether each of `rows`, which are in the fragment at `position`, is live.
    pub fn test_live_rows(
        &self,
        position: usize,
        rows: impl Iterator<Item = RowAddress>,
        matches: &mut [bool],
    ) {
        if !self.view.has_deletions[position] {
            return matches.fill(true);
        }
        let rows = rows.zip(matches);
        if let Some((deletions, first_row)) = self.find_block_deletions(position) {
            return rows.for_each(|(row, is_live)| {
                *is_live = !deletions.contains(first_row.wrapping_add(row.offset()))
            });
        }
        match self.find_deletions(position).map(Option::unwrap_or_default) {
            Ok(deleted) => {
                rows.for_each(|(row, is_live)| *is_live = !deleted.contains(row.offset()))
            }
            Err(error) => self.cache.defer_error(error),
        }
    }

    pub fn is_live(&self, address: RowAddress) -> bool {
        let position = self.view.fragments.find_position(address.fragment_id());
        position.is_some_and(|position| !self.is_deleted(position, address))
    }

    /// Returns the selected ones, in ascending order, of rows that [`Self::decide_row`] left open.
    #[cold]
    fn read_matches(&self, addresses: Vec<RowAddress>) -> Vec<RowAddress> {
        let matches = self
            .cache
            .check_cancellation()
            .and_then(|()| self.matcher.read_matches(addresses));
        matches
            .map_err(|error| self.cache.defer_error(error))
            .unwrap_or_default()
    }

    /// Returns all selected rows, in ascending order.
    pub fn get_listed_rows(&self) -> Result<&[RowAddress]> {
        let list_rows = || {
            let (matches, mut live_rows) = (self.matcher.list_rows()?, Vec::new());
            if self.view.live_row_count == self.view.fragments.row_count() {
                return Ok(matches);
            }
            for group in matches.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
                let Some(position) = self.view.fragments.find_position(group[0].fragment_id())
                else {
                    continue;
                };
                if let Some((deletions, first_row)) = self.find_block_deletions(position) {
                    live_rows.extend(
                        group
                            .iter()
                            .filter(|row| !deletions.contains(first_row + row.offset())),
                    );
                    continue;
                }
                let deleted = self.find_deletions(position)?;
                let is_deleted =
                    |row: &RowAddress| deleted.as_ref().is_some_and(|it| it.contains(row.offset()));
                live_rows.extend(group.iter().filter(|row| !is_deleted(row)));
            }
            Ok(live_rows)
        };
        self.listed_rows
            .get_or_init(list_rows)
            .as_deref()
            .map_err(Clone::clone)
    }

    /// Makes the selectivity and the candidate count depend only on the version, the filter and the
    /// number of rows tested from now on.
    pub fn use_repeatable_estimate(&self) -> Result<()> {
        self.repeatable_estimate
            .get_or_init(|| self.matcher.estimate_repeatably());
        self.record_tested_rows(0)
    }

    fn record_tested_rows(&self, row_count: usize) -> Result<()> {
        if let Some(estimate) = self.repeatable_estimate.get()
            && self.live_match_count.get().is_none()
            && self.tested_row_count.fetch_add(row_count, Relaxed) + row_count
                >= estimate.max_test_count
        {
            self.count_rows()?;
        }
        Ok(())
    }

    /// Counts the selected rows. That makes the selectivity and the candidate count exact, whose
    /// estimates depend on the cache.
    pub fn count_rows(&self) -> Result<u64> {
        if self.filter.is_none() {
            return Ok(self.view.live_row_count);
        }
        let mut count = 0;
        for (fragment_id, offsets) in self.matcher.get_matches()?.iter_fragments() {
            if let Some(position) = self.view.fragments.find_position(fragment_id) {
                let deleted = self.find_deletions(position)?;
                count += deleted.map_or(offsets.len(), |it| offsets.difference_len(&it));
            }
        }
        self.live_match_count.get_or_init(|| count);
        Ok(count)
    }

    /// Returns the ascending positions of the fragments that may have selected rows.
    pub fn list_matching_positions(&self) -> Result<Vec<usize>> {
        let fragments = &self.view.fragments;
        if self.filter.is_none() {
            return Ok((0..fragments.fragments().len()).collect());
        }
        let matches = self.matcher.get_matches()?.iter_fragments();
        Ok(matches
            .filter_map(|(id, _)| fragments.find_position(id))
            .collect())
    }

    /// Appends the offsets of the selected rows of the fragment at `position`, in ascending order.
    pub fn append_offsets(&self, position: usize, offsets: &mut Vec<u32>) -> Result<()> {
        let fragment = &self.view.fragments.fragments()[position];
        let deleted = self.find_deletions(position)?.unwrap_or_default();
        if self.filter.is_none() {
            let mut start = 0;
            for end in deleted
                .range(..fragment.row_count)
                .chain([fragment.row_count])
            {
                offsets.extend(start..end);
                start = end + 1;
            }
        } else if let Some(matches) = self.matcher.get_matches()?.get_offsets(fragment.id) {
            (matches - &*deleted)
                .iter()
                .for_each(|offset| offsets.push(offset));
        }
        Ok(())
    }

    /// `fragment` must be one of this shard's.
    pub fn load_deleted_offsets(&self, fragment: &Fragment) -> Result<Arc<RoaringBitmap>> {
        let position = self.view.fragments.find_position(fragment.id);
        let offsets = position.map_or(Ok(None), |position| self.find_deletions(position))?;
        Ok(offsets.unwrap_or_default())
    }

    /// Returns the deletions of the block of the fragment at `position`, if they are loaded, and the
    /// number of the fragment's first row in them.
    #[inline]
    fn find_block_deletions(&self, position: usize) -> Option<(&BlockDeletions, u32)> {
        if !self.view.has_deletions[position] {
            return None;
        }
        let blocks = self.view.filter_scope.get_blocks();
        let (index, first_row) = blocks.locate_fragment(position);
        let deletions = self.block_deletions.get(index)?.get_or_init(|| {
            let key = BlockDeletions::find_key(&blocks.blocks()[index])?;
            self.cache.as_dyn().find_typed_object(key)
        });
        Some((deletions.as_deref()?, first_row))
    }

    fn is_deleted(&self, position: usize, address: RowAddress) -> bool {
        if let Some((deletions, first_row)) = self.find_block_deletions(position) {
            return deletions.contains(first_row.wrapping_add(address.offset()));
        }
        match self.find_deletions(position) {
            Ok(offsets) => offsets.is_some_and(|offsets| offsets.contains(address.offset())),
            Err(error) => {
                self.cache.defer_error(error);
                true
            }
        }
    }

    /// After a few misses it reads the deletions of the whole shard, instead of waiting for the store
    /// once for each fragment.
    fn find_deletions(&self, position: usize) -> Result<Option<Arc<RoaringBitmap>>> {
        let fragments = self.view.fragments.fragments();
        let Some(deletions) = &fragments[position].deletions else {
            return Ok(None);
        };
        if let Some(offsets) = self
            .cache
            .as_dyn()
            .find_typed_object(get_deletion_key(deletions))
        {
            return Ok(Some(offsets));
        }
        if self.deletion_miss_count.fetch_add(1, Relaxed) < MAX_SINGLE_DELETION_READ_COUNT {
            return Ok(self.cache.load_deletions(&[deletions], &self.cache)?.pop());
        }
        let all_deletions = self.all_deletions.get_or_init(|| {
            let files = fragments
                .iter()
                .filter_map(|f| Some((f.id, f.deletions.as_ref()?)));
            let (ids, files): (Vec<_>, Vec<_>) = files.unzip();
            Ok(ids
                .into_iter()
                .zip(self.cache.load_deletions(&files, &self.cache)?)
                .collect())
        });
        Ok(all_deletions
            .as_ref()
            .map_err(Clone::clone)?
            .get(&fragments[position].id)
            .cloned())
    }
}

impl RowFilter for ShardSelection<'_> {
    fn contains(&self, address: RowAddress) -> bool {
        let position = self.view.fragments.find_position(address.fragment_id());
        position.is_some_and(|position| self.test_row(position, address))
    }

    /// It ignores deletions.
    fn selectivity(&self) -> f64 {
        if let Some(&count) = self.live_match_count.get() {
            return count as f64 / self.view.live_row_count.max(1) as f64;
        }
        let row_count = self.view.fragments.row_count().max(1);
        let estimate = self.repeatable_estimate.get();
        let match_count =
            estimate.map_or_else(|| self.matcher.estimate_match_count(), |it| it.match_count);
        (match_count / row_count as f64).min(1.0)
    }

    fn count_candidates(&self) -> Option<u64> {
        if let Some(estimate) = self.repeatable_estimate.get()
            && self.live_match_count.get().is_none()
            && self.listed_rows.get().is_none()
        {
            return self.filter.map(|_| estimate.candidate_count);
        }
        match self.listed_rows.get() {
            Some(Ok(rows)) => Some(rows.len() as u64),
            _ => self.filter.map(|_| {
                let count = self.live_match_count.get().copied();
                count.unwrap_or_else(|| self.matcher.count_candidates())
            }),
        }
    }

    fn list_rows(&self) -> Result<Vec<RowAddress>> {
        Ok(self.get_listed_rows()?.to_vec())
    }
}
