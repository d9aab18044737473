//! Builds the segments that are committed together with new rows.
//!
//! The first fragments are each indexed from memory while they are uploaded. The others, and those
//! that a rebuild has overtaken, are indexed before the commit: together, and from the store.
//! See `journal/writer-segments.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use roaring::RoaringBitmap;
use stagedex_core::{DerivedFile, Fragment, FragmentId, IndexKind, MemoryFiles, Result, Schema};
use stagedex_table::{Index, Manifest, NewFragment, NewRows, RowSegments};

use crate::deletion_files::DeletionFiles;
use crate::segment_upload::SegmentRows;
use crate::transaction::WriteTransaction;

/// The most fragments of one write and shard that keep a segment of their own.
const MAX_SHARD_SEGMENT_COUNT: usize = 16;

/// The indexes and the shards for which new rows are encoded.
pub(crate) struct IndexTargets {
    manifest: Arc<Manifest>,
    /// In ascending order of size.
    shard_indexes: Vec<u32>,
    builds_segments: bool,
}

impl IndexTargets {
    fn new(manifest: Arc<Manifest>, builds_segments: bool) -> Self {
        let mut shard_indexes: Vec<u32> = (0..manifest.count_shards()).collect();
        if shard_indexes.len() > 1 {
            let layout = manifest.compute_layout();
            shard_indexes
                .sort_by_key(|&index| layout.shards()[index as usize].totals.live_row_count);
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

type BuiltSegment = (RowSegments, Vec<(FragmentId, DerivedFile)>);

impl WriteTransaction<'_> {
    pub fn create_index_targets(&self, manifest: Arc<Manifest>) -> IndexTargets {
        IndexTargets::new(manifest, !self.rebase_timer.lock().is_starving)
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
            add_segments(&mut rows, try_join_all(builds).await?);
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
        add_segments(rows, try_join_all(builds).await?);
        Ok(())
    }

    /// Returns `None` if the index is damaged or does not fit the rows. That must not lose a write:
    /// the commit either refuses the rows with the cause, or leaves them to `auto_index`.
    async fn build_row_segment(
        &self,
        index: &Index,
        rows: SegmentRows<'_>,
    ) -> Result<Option<BuiltSegment>> {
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

fn add_segments(rows: &mut NewRows, segments: Vec<Option<BuiltSegment>>) {
    for (entry, mut derived_files) in segments.into_iter().flatten() {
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
