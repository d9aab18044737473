//! Finds the live rows that have certain keys, or that match a filter.

use std::sync::Arc;

use stagedex_core::{FileSource, Fragment, FragmentId, FragmentSlice, IndexKind, Result};
use stagedex_index::{narrow_key_search, scan_in_parallel};
use stagedex_rows::RowReader;
use stagedex_scalar::{ColumnIndex, Filter, select_rows};
use stagedex_table::Manifest;
use tokio::runtime::Handle;

use crate::deletion_files::{RowOffsets, collect_stored_rows};
use crate::key_lookups::MIN_FRAGMENT_ROW_COUNT;
use crate::key_set::{KeyMatch, KeySet};
use crate::run_blocking;
use crate::transaction::WriteTransaction;

const ROW_NANOSECONDS: f64 = 10.0;
/// An estimate of the peak memory of parsing, for each byte of a filter.
const FILTER_BYTES_FACTOR: u64 = 128;

pub(crate) struct RowSearch<'a> {
    pub manifest: &'a Manifest,
    pub rows: RowReader<&'a dyn FileSource>,
    fragments: &'a [Arc<Fragment>],
    pub files: &'a dyn FileSource,
    thread_count: usize,
}

impl WriteTransaction<'_> {
    /// Runs `search` on the fragments of `manifest` from `first_id` on.
    pub async fn search_rows<T: Send + 'static>(
        &self,
        manifest: &Arc<Manifest>,
        first_id: FragmentId,
        search: impl FnOnce(&RowSearch<'_>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let files = self.writer.store.create_file_source(Handle::current());
        let (manifest, cache, thread_count) = (
            manifest.clone(),
            self.writer.cache.clone(),
            self.limits.options.parallelism,
        );
        let permit = self.limits.search_threads.clone().acquire_owned().await;
        run_blocking(move || {
            let _permit = permit;
            search(&RowSearch {
                manifest: &manifest,
                rows: RowReader::new(manifest.schema.clone(), &files as &dyn FileSource, cache)
                    .with_prefetch(),
                fragments: &Vec::from_iter(select_fragments(&manifest, first_id).cloned()),
                files: &files,
                thread_count,
            })
        })
        .await
    }

    /// Returns the rows that match the filter `text` in the fragments of `manifest` from `first_id`
    /// on, and whether it searched for keys.
    pub async fn search_filter(
        &self,
        manifest: &Arc<Manifest>,
        first_id: FragmentId,
        text: &str,
    ) -> Result<(RowOffsets, bool)> {
        let filter_bytes = text.len() as u64 * FILTER_BYTES_FACTOR;
        let filter_permit = self.limits.filter_memory.reserve_bytes(filter_bytes).await;
        let (text, version) = (text.to_owned(), manifest.clone());
        // The permits move with the work, which continues if the request is dropped.
        let (filter, keys, filter_permit) = run_blocking(move || {
            let filter = Filter::parse(&text, &version.schema)?;
            let range = version
                .fragments
                .iter()
                .find_map(|it| it.key_range.as_ref());
            let keys =
                range.and_then(|(example, _)| filter.convert_to_keys(&version.schema.key, example));
            Ok((filter, keys, filter_permit))
        })
        .await?;
        let scan_bytes = match keys {
            Some(_) => 0,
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
                None => Ok((search.match_filter(&filter)?, false)),
            }
        })
        .await
    }
}

fn select_fragments(
    manifest: &Manifest,
    first_id: FragmentId,
) -> impl Iterator<Item = &Arc<Fragment>> {
    manifest.fragments.iterate_range(first_id..FragmentId::MAX)
}

/// Returns the size of the columns of `filter` in the fragments from `first_id` on.
fn count_column_bytes(manifest: &Manifest, first_id: FragmentId, filter: &Filter) -> u64 {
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
    pub fn match_keys(&self, keys: &KeySet) -> Result<Vec<KeyMatch>> {
        let slices = narrow_key_search(&keys.keys, self.fragments, self.files)?;
        let estimate =
            |slice: &FragmentSlice| estimate_scan_nanoseconds(slice.offsets.len() as u64);
        let scan = |slices: &[FragmentSlice]| {
            keys.find_rows(&self.manifest.schema.key, slices, &self.rows)
        };
        Ok(scan_in_parallel(&slices, self.thread_count, estimate, scan)?.concat())
    }

    pub fn match_filter(&self, filter: &Filter) -> Result<RowOffsets> {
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
        Ok(
            scan_in_parallel(self.fragments, thread_count, estimate, scan)?
                .into_iter()
                .flatten()
                .collect(),
        )
    }
}
