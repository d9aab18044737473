//! Finds the live rows that have certain keys, or that match a filter.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{
    FileSource, Fragment, FragmentId, FragmentSlice, IndexKind, Key, Result, RowAddress, Schema,
};
use stagedex_index::{narrow_key_search, scan_in_parallel};
use stagedex_rows::{FragmentCache, FragmentMetadata, RowReader};
use stagedex_scalar::{ColumnIndex, Filter, select_rows};
use stagedex_table::Manifest;

use crate::deletion_files::{RowOffsets, collect_stored_rows, contains_row, insert_row};
use crate::edit_queues::QUEUE_TIMEOUT;
use crate::key_cache::{KeyCache, hash_key};
use crate::key_lookup_plan::MIN_FRAGMENT_ROW_COUNT;
use crate::key_set::{KeyMatch, KeySet};
use crate::order_column::OrderColumn;
use crate::run_blocking;
use crate::transaction::WriteTransaction;
use crate::value_batches::ValueBatches;

const ROW_NANOSECONDS: f64 = 10.0;
/// A filter with other tests may list this many keys whose rows are read one by one.
const MAX_FILTER_KEY_COUNT: usize = 64;
/// An estimate of the peak memory of parsing, for each byte of a filter.
const FILTER_BYTES_FACTOR: u64 = 128;

pub(crate) struct RowSearch<'a> {
    pub manifest: &'a Manifest,
    pub rows: RowReader<&'a dyn FileSource>,
    fragments: &'a [Arc<Fragment>],
    pub files: &'a dyn FileSource,
    thread_count: usize,
    cache: FragmentCache,
    key_cache: Option<KeyCache>,
}

impl WriteTransaction<'_> {
    /// Runs `search` on the fragments of `manifest` from `first_id` on.
    pub async fn search_rows<T: Send + 'static>(
        &self,
        manifest: &Arc<Manifest>,
        first_id: FragmentId,
        search: impl FnOnce(&RowSearch<'_>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (files, key_cache) = (
            self.writer.create_file_source(),
            self.writer.key_cache.clone(),
        );
        let (manifest, cache, thread_count) = (
            manifest.clone(),
            self.writer.cache.clone(),
            self.limits.options.parallelism,
        );
        let permit = self.limits.search_threads.clone().acquire_owned().await;
        let step = run_blocking(move || {
            let _permit = permit;
            search(&RowSearch {
                manifest: &manifest,
                rows: RowReader::new(manifest.schema.clone(), &*files, cache.clone())
                    .with_prefetch(),
                fragments: &Vec::from_iter(select_fragments(&manifest, first_id).cloned()),
                files: &*files,
                thread_count,
                cache,
                key_cache,
            })
        });
        self.limits.run_job_once(step).await
    }

    /// Returns the rows that match the filter `text` in the fragments of `manifest` from `first_id`
    /// on, and whether it searched for keys.
    pub async fn search_filter(
        &self,
        manifest: &Arc<Manifest>,
        first_id: FragmentId,
        text: &str,
    ) -> Result<(RowOffsets, bool)> {
        // Only a second attempt tells a filter that is too large from a temporary lack of memory.
        // It never waits for other jobs, since its claim on their memory would delay later writes. It
        // waits for fragmentation without a claim, unless the table's other writes wait for its rebase.
        let overhead_timeout = match self.has_stale_commit() {
            true => Duration::ZERO,
            false => QUEUE_TIMEOUT,
        };
        let start_attempt = || Box::pin(self.run_filter_search(manifest, first_id, text));
        self.limits
            .run_job_with_timeouts(Duration::ZERO, overhead_timeout, start_attempt)
            .await
    }

    async fn run_filter_search(
        &self,
        manifest: &Arc<Manifest>,
        first_id: FragmentId,
        text: &str,
    ) -> Result<(RowOffsets, bool)> {
        let filter_bytes = text.len() as u64 * FILTER_BYTES_FACTOR;
        let filter_permit = self.limits.filter_memory.reserve_bytes(filter_bytes).await;
        let (text, version) = (text.to_owned(), manifest.clone());
        // The permits move with the work, which continues if the request is dropped.
        let parse = run_blocking(move || {
            let (filter, keys) = parse_filter(&text, &version)?;
            Ok((filter, keys, filter_permit))
        });
        let (filter, keys, filter_permit) = parse.await?;
        let scan_bytes = match keys {
            Some(_) => 0,
            None if list_searched_keys(&filter, manifest).is_some() => 0,
            None => count_column_bytes(manifest, first_id, &filter),
        };
        let permits = (
            filter_permit,
            self.limits.scan_memory.reserve_bytes(scan_bytes).await,
        );
        self.search_rows(manifest, first_id, move |search| {
            let _permits = permits;
            match keys {
                Some(keys) => {
                    let matches = search.match_keys(&KeySet::from_keys(keys))?;
                    Ok((collect_stored_rows(&matches), true))
                }
                None => {
                    let has_keys = list_searched_keys(&filter, search.manifest).is_some();
                    Ok((search.match_filters(&[&filter])?.swap_remove(0), has_keys))
                }
            }
        })
        .await
    }
}

/// Also returns the keys in ascending order, if the filter `text` only lists keys.
pub fn parse_filter(text: &str, manifest: &Manifest) -> Result<(Filter, Option<Vec<Key>>)> {
    let filter = Filter::parse(text, &manifest.schema)?;
    let keys =
        find_any_key(manifest).and_then(|it| filter.convert_to_keys(&manifest.schema.key, it));
    Ok((filter, keys))
}

fn find_any_key(manifest: &Manifest) -> Option<&Key> {
    let mut ranges = manifest.fragments.iter().flat_map(|it| &it.key_range);
    ranges.next().map(|(min, _)| min)
}

/// Returns the ascending keys outside which `filter` is false, if it lists them beside other tests.
pub fn list_possible_keys(filter: &Filter, manifest: &Manifest) -> Option<Vec<Key>> {
    let example = find_any_key(manifest).filter(|_| filter.text_matches().is_empty())?;
    filter.list_possible_keys(&manifest.schema.key, example)
}

/// Returns the keys that a search finds instead of scanning for `filter`.
pub(crate) fn list_searched_keys(filter: &Filter, manifest: &Manifest) -> Option<Vec<Key>> {
    list_possible_keys(filter, manifest).filter(|keys| keys.len() <= MAX_FILTER_KEY_COUNT)
}

/// Returns the fragments of `addresses`, in ascending order.
pub(crate) fn find_fragments(manifest: &Manifest, addresses: &[RowAddress]) -> Vec<Arc<Fragment>> {
    let ids = BTreeSet::from_iter(addresses.iter().map(|address| address.fragment_id()));
    let fragments = ids.into_iter().filter_map(|id| manifest.fragments.find(id));
    fragments.cloned().collect()
}

fn select_fragments(
    manifest: &Manifest,
    first_id: FragmentId,
) -> impl Iterator<Item = &Arc<Fragment>> {
    manifest.fragments.iterate_range(first_id..FragmentId::MAX)
}

/// Returns the size of the columns of `filter` in the fragments from `first_id` on.
pub(crate) fn count_column_bytes(
    manifest: &Manifest,
    first_id: FragmentId,
    filter: &Filter,
) -> u64 {
    let mut size_bytes = 0;
    for (position, column) in manifest.schema.columns.iter().enumerate() {
        if filter.columns().contains(&column.name.as_str()) {
            let fragments = select_fragments(manifest, first_id);
            size_bytes += fragments
                .filter_map(|it| it.column_bytes.get(position))
                .sum::<u64>();
        }
    }
    size_bytes
}

fn estimate_scan_nanoseconds(row_count: u64) -> f64 {
    row_count.max(MIN_FRAGMENT_ROW_COUNT) as f64 * ROW_NANOSECONDS
}

impl RowSearch<'_> {
    /// Returns the live rows of `keys`, in ascending order of address.
    pub fn match_keys(&self, keys: &KeySet) -> Result<Vec<KeyMatch>> {
        let mut slices = narrow_key_search(&keys.keys, self.fragments, self.files)?;
        let cached_matches = self.match_cached_keys(keys, &mut slices)?;
        let estimate =
            |slice: &FragmentSlice| estimate_scan_nanoseconds(slice.offsets.len() as u64);
        let scan = |slices: &[FragmentSlice]| {
            keys.find_rows(&self.manifest.schema.key, slices, &self.rows)
        };
        let mut matches = scan_in_parallel(&slices, self.thread_count, estimate, scan)?;
        matches.push(cached_matches);
        let mut matches = matches.concat();
        matches.sort_by_key(|found| found.stored);
        Ok(matches)
    }

    /// Searches those of `slices` that the key cache can hold, and removes them.
    fn match_cached_keys(
        &self,
        keys: &KeySet,
        slices: &mut Vec<FragmentSlice>,
    ) -> Result<Vec<KeyMatch>> {
        let Some(key_cache) = &self.key_cache else {
            return Ok(Vec::new());
        };
        let schema = &self.manifest.schema;
        let rows = RowReader::new(schema.clone(), self.files, self.cache.clone());
        let (hashes, mut matches) = (Vec::from_iter(keys.keys.iter().map(hash_key)), Vec::new());
        for (fragment, stored_keys) in
            key_cache.extract_fragments(slices, self.fragments, schema, rows)?
        {
            let count_keys = |test: &dyn Fn(Key) -> bool| {
                keys.keys
                    .partition_point(|key| test(Fragment::truncate_key(key)))
            };
            let indexes = fragment
                .key_range
                .as_ref()
                .map_or(0..hashes.len(), |(min, max)| {
                    count_keys(&|key| key < *min)..count_keys(&|key| key <= *max)
                });
            for index in indexes {
                let offsets = stored_keys.iterate_offsets(&keys.keys[index], hashes[index]);
                matches.extend(offsets.map(|offset| KeyMatch {
                    stored: RowAddress::new(fragment.id, offset),
                    input: keys.rows[index],
                }));
            }
        }
        self.retain_live_matches(&mut matches)?;
        Ok(matches)
    }

    pub fn retain_live_matches(&self, matches: &mut Vec<KeyMatch>) -> Result<()> {
        let mut rows = collect_stored_rows(matches);
        self.remove_deleted_rows(&mut rows)?;
        matches.retain(|found| contains_row(&rows, found.stored));
        Ok(())
    }

    fn remove_deleted_rows(&self, rows: &mut RowOffsets) -> Result<()> {
        rows.retain(|&id, _| self.manifest.find_fragment(id).is_some());
        let (offsets, deletions): (Vec<_>, Vec<_>) = rows
            .iter_mut()
            .filter_map(|(&id, offsets)| {
                Some((
                    offsets,
                    self.manifest.find_fragment(id)?.deletions.as_ref()?,
                ))
            })
            .unzip();
        for (offsets, deleted) in offsets
            .into_iter()
            .zip(self.cache.load_deletions(&deletions, self.files)?)
        {
            *offsets -= &*deleted;
        }
        rows.retain(|_, offsets| !offsets.is_empty());
        Ok(())
    }

    /// Removes and returns the `matches` whose stored row `order` keeps. The request has `schema`.
    pub fn extract_skipped_matches(
        &self,
        matches: &mut Vec<KeyMatch>,
        order: &OrderColumn,
        schema: &Schema,
    ) -> Result<Vec<KeyMatch>> {
        if matches.is_empty() {
            return Ok(Vec::new());
        }
        let schema = Arc::new(self.manifest.schema.merge_types(schema)?);
        let rows = RowReader::new(schema, self.files, self.cache.clone());
        let addresses = Vec::from_iter(matches.iter().map(|found| found.stored));
        let (mut batches, mut remainder) = (ValueBatches::new(&rows, self.manifest), &*addresses);
        let mut are_greater = Vec::with_capacity(matches.len());
        while !remainder.is_empty() {
            let (batch, stored) = batches.read_next(&mut remainder, &[&order.name])?;
            let is_greater = order.compare_with(&stored[0])?;
            let pairs = matches[are_greater.len()..][..batch.len()]
                .iter()
                .enumerate();
            are_greater.extend(pairs.map(|(index, found)| is_greater(found.input, index)));
        }
        let mut are_greater = are_greater.into_iter();
        let is_skipped = |_: &mut KeyMatch| are_greater.next() == Some(false);
        Ok(matches.extract_if(.., is_skipped).collect())
    }

    /// Returns the live rows of each of `filters`. Those that list keys share their reads.
    pub fn match_filters(&self, filters: &[&Filter]) -> Result<Vec<RowOffsets>> {
        let key_lists = Vec::from_iter(
            filters
                .iter()
                .map(|it| list_searched_keys(it, self.manifest)),
        );
        let keys = BTreeSet::from_iter(key_lists.iter().flatten().flatten().cloned());
        let mut addresses = Vec::new();
        if !keys.is_empty() {
            let matches = self.match_keys(&KeySet::from_keys(keys.into_iter().collect()))?;
            addresses.extend(matches.iter().map(|found| found.stored));
        }
        let keyed = filters.iter().zip(&key_lists).filter(|it| it.1.is_some());
        let names = Vec::from_iter(BTreeSet::from_iter(keyed.flat_map(|it| it.0.columns())));
        let mut results = vec![RowOffsets::new(); filters.len()];
        // A key may have any number of rows.
        let (mut batches, mut remainder) =
            (ValueBatches::new(&self.rows, self.manifest), &*addresses);
        while !remainder.is_empty() {
            let (addresses, arrays) = batches.read_next(&mut remainder, &names)?;
            let get_array = |name| arrays[names.partition_point(|it| *it < name)].clone();
            for index in (0..filters.len()).filter(|&it| key_lists[it].is_some()) {
                let arrays = Vec::from_iter(filters[index].columns().into_iter().map(get_array));
                for row in filters[index]
                    .test_rows(&arrays, addresses.len())?
                    .set_indices()
                {
                    insert_row(&mut results[index], addresses[row]);
                }
            }
        }
        for index in (0..filters.len()).filter(|&it| key_lists[it].is_none()) {
            results[index] = self.scan_filter(filters[index])?;
        }
        Ok(results)
    }

    fn scan_filter(&self, filter: &Filter) -> Result<RowOffsets> {
        let indexes = self
            .manifest
            .indexes
            .iter()
            .filter_map(|index| match &index.spec.kind {
                IndexKind::Scalar { column } if filter.columns().contains(&column.as_str()) => {
                    Some(ColumnIndex {
                        column,
                        segments: index.segments.iter().map(|entry| &*entry.segment).collect(),
                    })
                }
                _ => None,
            });
        let indexes: Vec<_> = indexes.collect();
        // Each thread would read the whole of a scalar index, so only a scan is divided.
        let thread_count = if indexes.is_empty() {
            self.thread_count
        } else {
            1
        };
        let estimate =
            |fragment: &Arc<Fragment>| estimate_scan_nanoseconds(fragment.count_live_rows());
        let scan = |fragments: &[Arc<Fragment>]| {
            Ok(select_rows(
                filter,
                &self.manifest.schema,
                fragments,
                &indexes,
                self.files,
                &self.rows,
            )?
            .into_fragments())
        };
        let chunks = scan_in_parallel(self.fragments, thread_count, estimate, scan)?;
        let mut rows = RowOffsets::from_iter(chunks.into_iter().flatten());
        // A scalar index also lists deleted rows.
        self.remove_deleted_rows(&mut rows)?;
        Ok(rows)
    }
}
