//! Keeps the cost of finding a key independent of the table's size, by writing key lookups.
//!
//! The *sources* of a key are the lookups, and the fragments without one, whose range includes it.
//! Ordered keys have one source. Otherwise the smallest sources are merged into one lookup until no
//! key has too many. See `journal/key-lookup.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use stagedex_core::{DerivedFile, FileRef, Fragment, FragmentId, Key, Result, Schema};
use stagedex_index::{
    KEY_LOOKUP_ENCODING, MAX_KEY_LOOKUP_ROW_COUNT, describe_key_lookup, encode_key_lookup,
    find_key_lookup,
};
use stagedex_rows::RowReader;
use stagedex_storage::{CHECKSUM_BLOCK_SIZE, EncodedFile};
use stagedex_table::{Manifest, NewRows};

use crate::slots::run_in_pool;
use crate::transaction::WriteTransaction;

/// Each costs up to two reads.
const MAX_SOURCE_COUNT: usize = 5;
/// The limit on what a search for one key reads of fragments that have no lookup.
const MAX_SCAN_BYTES: u64 = 1_600_000;
/// What a merge leaves of that, so that the next write does not need another.
const MERGED_SCAN_BYTES: u64 = MAX_SCAN_BYTES / 4;
/// A fragment's footer, and the rounding of its key column to checksum blocks.
const SCAN_OVERHEAD_BYTES: u64 = 3 * CHECKSUM_BLOCK_SIZE;
/// A merge includes each lookup that is at most this many times larger, so that sizes grow geometrically.
const SIZE_RATIO: u64 = 4;
/// The requests for a fragment cost as much as a scan of this many keys.
pub(crate) const MIN_FRAGMENT_ROW_COUNT: u64 = 5_000;
const THREAD_ROW_COUNT: u64 = 250_000;
/// A build divides more rows between tasks, but each further lookup costs every search two reads.
const BUILD_TASK_ROW_COUNT: u64 = 4_000_000;
const MAX_BUILD_TASK_COUNT: u64 = 2;

#[derive(Default)]
struct Source<'a> {
    fragments: Vec<&'a Arc<Fragment>>,
    row_count: u64,
    /// 0 for a lookup.
    scan_bytes: u64,
}

impl Source<'_> {
    fn get_merge_cost(&self) -> u64 {
        self.row_count
            .max(self.fragments.len() as u64 * MIN_FRAGMENT_ROW_COUNT)
    }
}

/// Whether the key range of `fragment` excludes all keys but one, so that no other search reads it.
fn has_single_key(fragment: &Fragment) -> bool {
    match &fragment.key_range {
        Some((min, max)) if min != max || fragment.row_count > 1 => false,
        Some((min @ Key::Text(text), _)) => {
            Fragment::truncate_key(&Key::Text(format!("{text} "))) != *min
        }
        range => range.is_some(),
    }
}

fn estimate_scan_bytes(fragment: &Fragment, key_position: usize) -> u64 {
    let bytes = fragment.column_bytes[key_position] + SCAN_OVERHEAD_BYTES;
    bytes.min(fragment.file.size_bytes)
}

/// Omits each fragment that is cheap to scan, and whose key range overlaps no other.
fn list_costly_fragments(fragments: &[Arc<Fragment>], key_position: usize) -> Vec<Arc<Fragment>> {
    let fragments = Vec::from_iter(fragments.iter().filter(|it| !has_single_key(it)));
    let is_large =
        |fragment: &&Arc<Fragment>| estimate_scan_bytes(fragment, key_position) > MAX_SCAN_BYTES;
    let mut is_costly = Vec::from_iter(fragments.iter().map(is_large));
    let ranges = fragments.iter().enumerate();
    let mut ranges =
        Vec::from_iter(ranges.filter_map(|(index, it)| Some((it.key_range.as_ref()?, index))));
    ranges.sort_unstable();
    let mut highest: Option<(&Key, usize)> = None;
    for ((min, max), index) in ranges {
        if let Some((_, other_index)) = highest.filter(|&(key, _)| key >= min) {
            (is_costly[index], is_costly[other_index]) = (true, true);
        }
        highest = highest.max(Some((max, index)));
    }
    let pairs = fragments.into_iter().zip(is_costly);
    pairs
        .filter(|(fragment, is_costly)| *is_costly || fragment.key_range.is_none())
        .map(|(fragment, _)| fragment.clone())
        .collect()
}

/// Returns the fragments of each lookup that a build writes, so that no later write has to merge
/// them. They replace every existing lookup, which repairs a damaged one. There are none if the table
/// has no lookup and no key costs too much.
pub fn plan_build_lookups(schema: &Schema, fragments: &[Arc<Fragment>]) -> Vec<Vec<Arc<Fragment>>> {
    let Ok((key_position, _)) = schema.find_column(&schema.key) else {
        return Vec::new();
    };
    let has_lookup = |fragment: &&Arc<Fragment>| find_key_lookup(fragment).is_some();
    let mut selected = Vec::from_iter(fragments.iter().filter(has_lookup).cloned());
    if selected.is_empty() && plan_lookup(fragments, key_position).is_empty() {
        return Vec::new();
    }
    selected.extend(list_costly_fragments(fragments, key_position));
    selected.sort_by_key(|fragment| fragment.id);
    selected.dedup_by_key(|fragment| fragment.id);
    let fragments = selected;
    let row_counts = fragments
        .iter()
        .map(|fragment| u64::from(fragment.row_count));
    let (row_count, max_row_count) = (
        row_counts.clone().sum::<u64>(),
        row_counts.max().unwrap_or(0),
    );
    let capacity = MAX_KEY_LOOKUP_ROW_COUNT
        .saturating_sub(max_row_count)
        .max(1);
    let lookup_count = row_count.div_ceil(capacity).max(
        row_count
            .div_ceil(BUILD_TASK_ROW_COUNT)
            .min(MAX_BUILD_TASK_COUNT),
    );
    let (mut groups, mut start) = (BTreeMap::<u64, Vec<_>>::new(), 0);
    for fragment in fragments {
        let group = groups
            .entry(start / row_count.div_ceil(lookup_count))
            .or_default();
        start += u64::from(fragment.row_count);
        group.push(fragment);
    }
    let count_rows =
        |group: &[Arc<Fragment>]| group.iter().map(|it| u64::from(it.row_count)).sum::<u64>();
    groups
        .into_values()
        .filter(|group| count_rows(group) <= MAX_KEY_LOOKUP_ROW_COUNT)
        .collect()
}

/// Returns the sources that a merge can include, cheapest first.
fn list_sources(fragments: &[Arc<Fragment>], key_position: usize) -> Vec<Source<'_>> {
    let mut sources = BTreeMap::<&str, Source<'_>>::new();
    for fragment in fragments {
        let lookup = find_key_lookup(fragment);
        let source = sources
            .entry(&lookup.unwrap_or(&fragment.file).path)
            .or_default();
        source.fragments.push(fragment);
        source.row_count += u64::from(fragment.row_count);
        if lookup.is_none() {
            source.scan_bytes = estimate_scan_bytes(fragment, key_position);
        }
    }
    let mut sources: Vec<_> = sources
        .into_values()
        .filter(|source| source.row_count <= MAX_KEY_LOOKUP_ROW_COUNT / 2)
        .collect();
    sources.sort_by_key(|source| (source.get_merge_cost(), source.fragments[0].id));
    sources
}

/// Returns the fragments of the next lookup, which are none if no key costs too much.
fn plan_lookup(fragments: &[Arc<Fragment>], key_position: usize) -> Vec<Arc<Fragment>> {
    let fragments = list_costly_fragments(fragments, key_position);
    let sources = list_sources(&fragments, key_position);
    let mut bounds: Vec<(&Key, bool, usize)> = Vec::new();
    for (index, source) in sources.iter().enumerate() {
        let ranges = source
            .fragments
            .iter()
            .flat_map(|fragment| &fragment.key_range);
        bounds.extend(ranges.clone().map(|(min, _)| (min, false, index)).min());
        bounds.extend(ranges.map(|(_, max)| (max, true, index)).max());
    }
    bounds.sort_unstable();
    let exceeds_limits = |merged_count: usize, max_scan_bytes: u64| {
        let (mut source_count, mut scan_bytes) = (merged_count.min(1), 0);
        bounds
            .iter()
            .filter(|bound| bound.2 >= merged_count)
            .any(|&(_, is_end, index)| {
                if is_end {
                    (source_count, scan_bytes) =
                        (source_count - 1, scan_bytes - sources[index].scan_bytes);
                } else {
                    (source_count, scan_bytes) =
                        (source_count + 1, scan_bytes + sources[index].scan_bytes);
                }
                source_count > MAX_SOURCE_COUNT || scan_bytes > max_scan_bytes
            })
    };
    if !exceeds_limits(0, MAX_SCAN_BYTES) {
        return Vec::new();
    }
    let min_count = 1 + Vec::from_iter(1..sources.len())
        .partition_point(|&count| exceeds_limits(count, MERGED_SCAN_BYTES));
    let mut merged = Source::default();
    for (index, source) in sources.iter().enumerate() {
        let is_similar_lookup = source.scan_bytes == 0
            && source.get_merge_cost() <= SIZE_RATIO * merged.get_merge_cost();
        if (index < min_count || is_similar_lookup)
            && merged.row_count + source.row_count <= MAX_KEY_LOOKUP_ROW_COUNT
        {
            merged.fragments.extend(&source.fragments);
            merged.row_count += source.row_count;
        }
    }
    merged.fragments.into_iter().cloned().collect()
}

fn attach_lookups(rows: &mut NewRows, first_id: FragmentId, files: Vec<(FragmentId, DerivedFile)>) {
    for (id, file) in files {
        let derived_files = &mut rows.fragments[(id - first_id) as usize].derived_files;
        derived_files.retain(|other| other.encoding != KEY_LOOKUP_ENCODING);
        derived_files.push(file);
    }
}

impl WriteTransaction<'_> {
    /// Gives `rows` the lookups that a table of only these rows would need.
    pub async fn add_key_lookups(&self, rows: &mut NewRows) -> Result<()> {
        let schema = Arc::new(rows.schema.clone());
        loop {
            let files = self
                .write_key_lookup(&schema, &rows.create_fragments(&schema, 0)?)
                .await?;
            if files.is_empty() {
                return Ok(());
            }
            attach_lookups(rows, 0, files);
        }
    }

    /// Writes a lookup if the table needs one after `rows` are added to `manifest`. Gives it to `rows`,
    /// and returns it for each committed fragment that it covers.
    pub async fn merge_key_lookups(
        &self,
        manifest: &Manifest,
        rows: Option<&mut NewRows>,
    ) -> Result<Vec<(FragmentId, DerivedFile)>> {
        let (schema, first_id) = (&manifest.schema, manifest.next_fragment_id);
        let Some(rows) = rows else {
            return self
                .write_key_lookup(schema, &manifest.fragments.to_vec())
                .await;
        };
        let Ok(new_fragments) = rows.create_fragments(schema, first_id) else {
            // The table has no schema yet, or the commit will refuse the rows.
            return self.add_key_lookups(rows).await.map(|()| Vec::new());
        };
        let fragments = Vec::from_iter(manifest.fragments.iter().cloned().chain(new_fragments));
        let mut files = self.write_key_lookup(schema, &fragments).await?;
        attach_lookups(
            rows,
            first_id,
            files.extract_if(.., |(id, _)| *id >= first_id).collect(),
        );
        Ok(files)
    }

    /// Writes a lookup if `fragments` need one, and returns it for each fragment that it covers.
    async fn write_key_lookup(
        &self,
        schema: &Arc<Schema>,
        fragments: &[Arc<Fragment>],
    ) -> Result<Vec<(FragmentId, DerivedFile)>> {
        let Ok((key_position, key_column)) = schema.find_column(&schema.key) else {
            return Ok(Vec::new());
        };
        let fragments = plan_lookup(fragments, key_position);
        if fragments.is_empty() {
            return Ok(Vec::new());
        }
        let file = match self
            .upload_key_lookup(schema.clone(), fragments.clone())
            .await
        {
            Ok(file) => file,
            Err(error) if error.is_retryable() => return Err(error),
            // A damaged fragment must not fail the writes that do not need it.
            Err(error) => {
                tracing::warn!(table = self.table, %error, "cannot write a key lookup");
                return Ok(Vec::new());
            }
        };
        Ok(describe_key_lookup(&file, key_column.id, &fragments))
    }

    async fn upload_key_lookup(
        &self,
        schema: Arc<Schema>,
        fragments: Vec<Arc<Fragment>>,
    ) -> Result<FileRef> {
        let row_count: u64 = fragments
            .iter()
            .map(|f| u64::from(f.row_count).max(MIN_FRAGMENT_ROW_COUNT))
            .sum();
        let thread_count = row_count
            .div_ceil(THREAD_ROW_COUNT)
            .min(self.limits.options.parallelism as u64) as u32;
        let slot = self
            .limits
            .segment_slots
            .acquire_slot(row_count * size_of::<u64>() as u64, thread_count)
            .await;
        let files = self.writer.create_file_source();
        let (cache, path) = (self.writer.cache.clone(), self.create_unique_path("keys"));
        let encoded = slot.run_work(move || {
            let rows = RowReader::new(schema.clone(), &*files, cache).with_deleted_rows();
            let content = run_in_pool(thread_count, || {
                encode_key_lookup(&fragments, &schema.key, &rows, true)
            })?;
            Ok(EncodedFile::encode(&path, vec![content], 0))
        });
        let encoded = encoded.await?;
        self.writer.cache_file(&encoded);
        self.writer.store.upload_verified_file(encoded).await
    }
}
