//! Builds the segments that are committed together with new rows.
//!
//! The first fragments are each indexed from memory while they are uploaded. The others, and those
//! that a rebuild has overtaken, are indexed before the commit: together, and from the store.
//! For a large append, the workers replace all of them with one segment for each shard.
//! See `journal/writer-segments.md` and `journal/appended-segments.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use roaring::RoaringBitmap;
use stagedex_core::{Fragment, FragmentId, IndexKind, MemoryFiles, Result, Schema};
use stagedex_table::{
    BuiltSegments, Index, MERGE_FACTOR, Manifest, NewFragment, NewRows, RowSegments, SegmentRequest,
};

use crate::deletion_files::DeletionFiles;
use crate::segment_upload::SegmentRows;
use crate::transaction::WriteTransaction;

/// The most fragments of one write and shard that keep a segment of their own.
const MAX_SHARD_SEGMENT_COUNT: usize = 16;
/// See [`order_shards`]. A rebuild tolerates a larger imbalance.
const SIZE_TOLERANCE_DIVISOR: u64 = 16;
/// The fractional part of the golden ratio, in units of 2^-64.
const GOLDEN_RATIO_FRACTION: u64 = 0x9e37_79b9_7f4a_7c15;

/// The indexes and the shards for which new rows are encoded.
pub(crate) struct IndexTargets {
    manifest: Arc<Manifest>,
    /// In the order in which they get fragments.
    shard_indexes: Vec<u32>,
    builds_segments: bool,
}

/// Returns the indexes of `row_counts`, from the smallest shard to the largest. With a `seed`, similar
/// sizes count as equal, and consecutive seeds start at distant shards.
fn order_shards(row_counts: &[u64], seed: Option<u64>) -> Vec<u32> {
    let shard_count = row_counts.len() as u64;
    let mut shard_indexes = Vec::from_iter(0..shard_count as u32);
    let (min_row_count, mut tolerance) = (row_counts.iter().copied().min().unwrap_or(0), 1);
    if let Some(seed) = seed {
        let fraction = seed.wrapping_mul(GOLDEN_RATIO_FRACTION) >> 32;
        shard_indexes.rotate_left(((fraction * shard_count) >> 32) as usize);
        tolerance += min_row_count / SIZE_TOLERANCE_DIVISOR;
    }
    shard_indexes.sort_by_key(|&index| (row_counts[index as usize] - min_row_count) / tolerance);
    shard_indexes
}

impl IndexTargets {
    fn new(manifest: Arc<Manifest>, builds_segments: bool, seed: Option<u64>) -> Self {
        let mut shard_indexes = vec![0];
        if manifest.count_shards() > 1 {
            let layout = manifest.compute_layout();
            let row_counts = layout.shards().iter().map(|it| it.totals.live_row_count);
            shard_indexes = order_shards(&Vec::from_iter(row_counts), seed);
        }
        Self {
            manifest,
            shard_indexes,
            builds_segments,
        }
    }

    fn list_indexes(&self) -> &[Index] {
        if self.manifest.auto_index && self.builds_segments {
            &self.manifest.indexes
        } else {
            &[]
        }
    }

    /// Whether a fragment that has at least `position` others before it is worth indexing by itself.
    pub fn is_indexed_early(&self, position: usize) -> bool {
        !self.list_indexes().is_empty()
            && position < MAX_SHARD_SEGMENT_COUNT * self.shard_indexes.len()
    }

    /// A small write goes to the smallest shard, and a large one is striped over all.
    fn choose_shard(&self, position: usize) -> u32 {
        self.shard_indexes[position % self.shard_indexes.len()]
    }
}

impl WriteTransaction<'_> {
    pub fn create_index_targets(&self, manifest: Arc<Manifest>) -> IndexTargets {
        // Appends in parts take long, so many have the same base, and would choose the same shards.
        let seed = self.is_multipart_append().then(|| self.id().number);
        IndexTargets::new(manifest, !self.rebase_timer.lock().is_starving, seed)
    }

    /// Has the workers replace the segments of `rows` if `auto_index` would merge them right after the
    /// commit, or if this process would have to index several fragments from the store. Returns the
    /// version that they are for. If the workers fail, that is `manifest`, and `rows` is unchanged.
    pub async fn index_on_workers(
        &self,
        rows: &mut NewRows,
        manifest: Arc<Manifest>,
    ) -> Result<Arc<Manifest>> {
        let needs_workers = |index: &Index| {
            let mut entries = rows.segments.iter().filter(|entry| {
                entry.index_name == index.spec.name
                    && entry.is_current(&manifest, self.table, self.id())
            });
            let segments = entries.next().map_or(&[][..], |entry| &entry.segments);
            let covered_count: u64 = segments.iter().map(|it| it.fragment_ids.len()).sum();
            let mut counts = BTreeMap::<u32, usize>::new();
            for segment in segments {
                *counts.entry(segment.shard_index).or_default() += 1;
            }
            rows.fragments.len() >= covered_count as usize + MERGE_FACTOR
                || counts.values().any(|&count| count >= MERGE_FACTOR)
        };
        let is_due = manifest.auto_index
            && rows.fragments.len() >= MERGE_FACTOR
            && manifest.indexes.iter().any(needs_workers);
        let Some(client) = self.writer.segment_client.as_ref().filter(|_| is_due) else {
            return Ok(manifest);
        };
        let request = SegmentRequest {
            table: self.table.into(),
            transaction: self.id(),
            rows: NewRows {
                segments: Vec::new(),
                ..rows.clone()
            },
        };
        match client.index_rows(request).await {
            Ok(indexed) => {
                let loader = &self.writer.loader;
                let manifest = loader.load_manifest(self.table, &indexed.version).await?;
                rows.segments.clear();
                add_segments(rows, indexed.segments);
                Ok(manifest)
            }
            Err(error) => {
                tracing::info!(table = self.table, %error, "the workers did not index an append");
                Ok(manifest)
            }
        }
    }

    /// Returns `fragment`, whose file is in `content`, with a segment for each index.
    pub async fn index_fragment(
        &self,
        targets: &IndexTargets,
        schema: &Arc<Schema>,
        fragment: NewFragment,
        content: Option<Arc<MemoryFiles>>,
        position: usize,
    ) -> Result<NewRows> {
        let mut rows = NewRows {
            schema: Schema::clone(schema),
            fragments: vec![fragment],
            segments: Vec::new(),
        };
        if content.is_some() {
            let fragments = &rows.create_fragments(schema, 0)?;
            let shard_index = targets.choose_shard(position);
            let builds = targets.list_indexes().iter().map(|index| {
                self.build_row_segment(
                    index,
                    SegmentRows {
                        schema,
                        fragments,
                        shard_index,
                        content: content.clone(),
                    },
                )
            });
            add_segments(&mut rows, try_join_all(builds).await?.into_iter().flatten());
        }
        Ok(rows)
    }

    /// Gives `rows` the segments that a commit after `manifest` needs, and removes all others.
    /// The segments that it builds omit `discarded_rows`, whose fragment ids are positions in `rows`.
    pub async fn complete_segments(
        &self,
        rows: &mut NewRows,
        discarded_rows: &DeletionFiles,
        manifest: &Arc<Manifest>,
    ) -> Result<()> {
        rows.segments
            .retain(|entry| entry.is_current(manifest, self.table, self.id()));
        rows.add_optional_columns(&manifest.schema);
        let targets = self.create_index_targets(manifest.clone());
        let schema = &Arc::new(rows.schema.clone());
        let shards = group_by_shard(rows, discarded_rows, &targets)?;
        let mut groups = Vec::new();
        for index in targets.list_indexes() {
            let entry = rows
                .segments
                .iter()
                .find(|entry| entry.index_name == index.spec.name);
            let coverage = entry.map_or_else(RoaringBitmap::new, |entry| {
                entry
                    .segments
                    .iter()
                    .flat_map(|segment| &segment.fragment_ids)
                    .collect()
            });
            for (&shard_index, fragments) in &shards {
                let uncovered: Vec<_> = fragments
                    .iter()
                    .filter(|f| !coverage.contains(f.id))
                    .cloned()
                    .collect();
                let splits = self.split_segments(index, schema, &uncovered).into_iter();
                groups.extend(splits.map(|fragments| (index, shard_index, fragments.to_vec())));
            }
        }
        let builds = groups.iter().map(|&(index, shard_index, ref fragments)| {
            self.build_row_segment(
                index,
                SegmentRows {
                    schema,
                    fragments,
                    shard_index,
                    content: None,
                },
            )
        });
        add_segments(rows, try_join_all(builds).await?.into_iter().flatten());
        Ok(())
    }

    /// Returns `None` if the index is damaged or does not fit the rows. That must not lose a write:
    /// the commit either refuses the rows with the cause, or leaves them to `auto_index`.
    async fn build_row_segment(
        &self,
        index: &Index,
        rows: SegmentRows<'_>,
    ) -> Result<Option<BuiltSegments>> {
        let index_name = index.spec.name.clone();
        match self.build_segment(index, rows).await {
            Ok((segment, derived_files)) => Ok(Some((
                RowSegments {
                    index_name,
                    build_id: index.build_id,
                    segments: vec![segment],
                },
                derived_files,
            ))),
            Err(error) if error.is_retryable() => Err(error),
            Err(error) => {
                tracing::warn!(table = self.table, index_name, %error, "cannot index new rows");
                Ok(None)
            }
        }
    }
}

/// Removes the excess segments of each shard, which parts of several fragments can leave.
pub(crate) fn limit_segments(rows: &mut NewRows) {
    for entry in &mut rows.segments {
        let mut counts = BTreeMap::<u32, usize>::new();
        entry.segments.retain(|segment| {
            let count = counts.entry(segment.shard_index).or_default();
            *count += 1;
            *count <= MAX_SHARD_SEGMENT_COUNT
        });
    }
}

/// Removes the text segments of the fragment at `position`, after the write has discarded rows of it.
/// Queries would mask those rows, but count them in the BM25 statistics, although no version had them.
pub(crate) fn remove_text_segments(rows: &mut NewRows, manifest: &Manifest, position: FragmentId) {
    for entry in &mut rows.segments {
        let index = manifest.find_index(&entry.index_name);
        if index.is_some_and(|index| matches!(index.spec.kind, IndexKind::Text { .. })) {
            entry
                .segments
                .retain(|segment| !segment.fragment_ids.contains(position));
        }
    }
}

/// Removes all segments of the fragment at `position`, which may omit rows that are no longer discarded.
pub(crate) fn remove_segments(rows: &mut NewRows, position: FragmentId) {
    for entry in &mut rows.segments {
        entry
            .segments
            .retain(|segment| !segment.fragment_ids.contains(position));
    }
}

/// Returns the fragments of each shard, with positions as ids. One that has segments keeps their shard.
fn group_by_shard(
    rows: &NewRows,
    discarded_rows: &DeletionFiles,
    targets: &IndexTargets,
) -> Result<BTreeMap<u32, Vec<Arc<Fragment>>>> {
    let mut shard_indexes = vec![None; rows.fragments.len()];
    for segment in rows.segments.iter().flat_map(|entry| &entry.segments) {
        for position in &segment.fragment_ids {
            let shard_index = &mut shard_indexes[position as usize];
            *shard_index = Some(segment.shard_index).max(*shard_index);
        }
    }
    let mut shards = BTreeMap::<u32, Vec<_>>::new();
    for (position, mut fragment) in rows
        .create_fragments(&rows.schema, 0)?
        .into_iter()
        .enumerate()
    {
        let shard_index = shard_indexes[position].unwrap_or_else(|| targets.choose_shard(position));
        Arc::make_mut(&mut fragment).deletions = discarded_rows.get(&fragment.id).cloned();
        shards.entry(shard_index).or_default().push(fragment);
    }
    Ok(shards)
}

fn add_segments(rows: &mut NewRows, segments: impl IntoIterator<Item = BuiltSegments>) {
    for (entry, mut derived_files) in segments {
        rows.add_segments(entry);
        // Several indexes of one column may derive the same files.
        derived_files.retain(|(position, file)| {
            let mut existing = rows.fragments[*position as usize].derived_files.iter();
            !existing
                .any(|other| other.column_id == file.column_id && other.encoding == file.encoding)
        });
        for (position, file) in derived_files {
            rows.fragments[position as usize].derived_files.push(file);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_appends_in_parts_spread_over_the_shards() {
        let mut row_counts = Vec::from_iter((0..72).map(|index| 28_000_000 + index * 500));
        row_counts[5] *= 2;
        let mut segment_counts = [0; 72];
        for seed in 100..112 {
            for &shard_index in &order_shards(&row_counts, Some(seed))[..20] {
                segment_counts[shard_index as usize] += 1;
            }
        }
        assert_eq!(segment_counts[5], 0);
        assert!(
            segment_counts.iter().all(|&count| count <= 5),
            "{segment_counts:?}"
        );
        assert_eq!(order_shards(&[1002, 1000, 1001], None), [1, 2, 0]);
    }
}
