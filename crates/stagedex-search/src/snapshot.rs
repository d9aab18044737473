//! What queries need to know about one version, computed once and without I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use stagedex_core::{FileRef, Fragment, FragmentId, IndexKind, Result, Schema, Segment};
use stagedex_index::{
    Coverage, FileAccess, FragmentSet, IndexType, compute_object_key, get_file_key,
};
use stagedex_scalar::{FilterScope, ScalarIndex};
use stagedex_table::{Index, IndexSegment, Manifest, SegmentId, Shard};
use stagedex_text::TextIndex;
use stagedex_vector::{SegmentMetadata, VectorIndex};

use crate::deleted_terms::SegmentFragments;

/// One version of a table, or a preview of one.
pub struct Snapshot {
    pub(crate) table: Arc<str>,
    manifest: Arc<Manifest>,
    shards: Vec<Shard>,
    pub(crate) views: Vec<Arc<ShardView>>,
    pub(crate) build_ids: BTreeMap<String, String>,
    /// For each index, the distinct files that every shard needs.
    pub(crate) replicated_files: Vec<Vec<FileRef>>,
    /// The first shard that lists each segment.
    pub(crate) first_shards: HashMap<SegmentId, u32>,
}

/// The lookup tables of one shard.
pub(crate) struct ShardView {
    pub fragments: Arc<FragmentSet>,
    /// By the fragment's position.
    pub has_deletions: Vec<bool>,
    pub live_row_count: u64,
    /// The decoded size of each column of the schema.
    pub column_bytes: Vec<u64>,
    /// In the order of the manifest's indexes.
    pub indexes: Vec<IndexView>,
    pub filter_scope: FilterScope,
}

pub(crate) struct IndexView {
    pub coverage: Arc<Coverage>,
    /// In the order of `coverage`.
    pub segments: Vec<SegmentView>,
    replicated_files: BTreeSet<FileRef>,
}

pub(crate) struct SegmentView {
    pub id: SegmentId,
    pub segment: Arc<Segment>,
    /// Identifies the segment's files, so it is the same before and after their commit.
    pub content_key: u128,
    /// An estimate of the fraction of the segment's rows that are live and in this shard.
    pub live_fraction: f64,
    /// The fraction of this shard's rows that the segment covers.
    pub shard_fraction: f64,
    fragments: OnceLock<Arc<SegmentFragments>>,
    vector_metadata: OnceLock<Result<SegmentMetadata>>,
}

impl SegmentView {
    /// The segment must be of a vector index.
    pub fn get_vector_metadata(&self) -> Result<SegmentMetadata> {
        let decode = || SegmentMetadata::decode(&self.segment);
        self.vector_metadata.get_or_init(decode).clone()
    }
}

impl Snapshot {
    pub fn new(table: &str, manifest: Arc<Manifest>) -> Self {
        Self::with_predecessor(table, manifest, None)
    }

    /// Like [`Self::new`], but shares the lookup tables of the shards that `manifest` leaves unchanged.
    pub fn create_successor(&self, manifest: Arc<Manifest>) -> Self {
        let get_spec = |index: &Index| index.spec.clone();
        let specs = self.manifest.indexes.iter().map(get_spec);
        let is_compatible = self.manifest.schema == manifest.schema
            && specs.eq(manifest.indexes.iter().map(get_spec));
        Self::with_predecessor(&self.table, manifest, is_compatible.then_some(self))
    }

    fn with_predecessor(table: &str, manifest: Arc<Manifest>, predecessor: Option<&Self>) -> Self {
        let shards = manifest.compute_shards();
        let (mut views, mut first_shards) = (Vec::new(), HashMap::default());
        for (index, shard) in shards.iter().enumerate() {
            views.push(
                match predecessor.filter(|old| old.shards.get(index) == Some(shard)) {
                    Some(predecessor) => predecessor.views[index].clone(),
                    None => Arc::new(ShardView::new(&manifest, shard)),
                },
            );
            for entry in shard.segments.iter().flatten() {
                first_shards.entry(entry.id).or_insert(index as u32);
            }
        }
        let list_replicated_files = |position: usize| {
            let files = views
                .iter()
                .flat_map(|view| &view.indexes[position].replicated_files);
            files
                .collect::<BTreeSet<_>>()
                .into_iter()
                .cloned()
                .collect()
        };
        let get_build_id = |index: &Index| (index.spec.name.clone(), index.build_id.to_string());
        Self {
            table: table.into(),
            build_ids: manifest.indexes.iter().map(get_build_id).collect(),
            replicated_files: (0..manifest.indexes.len())
                .map(list_replicated_files)
                .collect(),
            manifest,
            shards,
            views,
            first_shards,
        }
    }

    pub fn table(&self) -> &str {
        &self.table
    }

    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    pub fn shards(&self) -> &[Shard] {
        &self.shards
    }

    pub fn shard_count(&self) -> u32 {
        self.shards.len() as u32
    }

    pub(crate) fn schema(&self) -> &Arc<Schema> {
        &self.manifest.schema
    }

    pub(crate) fn count_live_rows(&self) -> u64 {
        self.views.iter().map(|view| view.live_row_count).sum()
    }

    /// Counts the live rows that at least one of the indexes at `index_positions` does not cover.
    pub(crate) fn count_uncovered_rows(&self, index_positions: &[usize]) -> u64 {
        let count_shard_rows = |view: &Arc<ShardView>| -> u64 {
            let coverages = index_positions
                .iter()
                .map(|&index| &view.indexes[index].coverage);
            let positions: BTreeSet<_> =
                coverages.flat_map(|it| it.uncovered_positions()).collect();
            let fragments = positions
                .into_iter()
                .map(|&it| &view.fragments.fragments()[it]);
            fragments.map(|fragment| fragment.count_live_rows()).sum()
        };
        self.views.iter().map(count_shard_rows).sum()
    }

    pub(crate) fn find_shard_index(&self, id: FragmentId) -> Option<u32> {
        let has_fragment = |view: &Arc<ShardView>| view.fragments.find_position(id).is_some();
        Some(self.views.iter().position(has_fragment)? as u32)
    }
}

impl ShardView {
    fn new(manifest: &Manifest, shard: &Shard) -> Self {
        let fragments = Arc::new(FragmentSet::new(shard.fragments.clone()));
        let (mut indexes, mut scalar_indexes) = (Vec::new(), Vec::new());
        for (index, segments) in manifest.indexes.iter().zip(&shard.segments) {
            let view = IndexView::new(&index.spec.kind, &fragments, segments);
            if let IndexKind::Scalar { column } = &index.spec.kind {
                scalar_indexes.push((column.clone(), view.coverage.clone()));
            }
            indexes.push(view);
        }
        let mut column_bytes = vec![0; manifest.schema.columns.len()];
        for fragment in &shard.fragments {
            let sizes = column_bytes.iter_mut().zip(&fragment.column_bytes);
            sizes.for_each(|(sum, bytes)| *sum += bytes);
        }
        Self {
            has_deletions: shard
                .fragments
                .iter()
                .map(|f| f.deletions.is_some())
                .collect(),
            live_row_count: shard.fragments.iter().map(|f| f.count_live_rows()).sum(),
            filter_scope: FilterScope::new(
                manifest.schema.clone(),
                fragments.clone(),
                scalar_indexes,
            ),
            fragments,
            column_bytes,
            indexes,
        }
    }

    /// Returns the fragments that one segment of the index at `index_position` covers in this shard.
    pub fn get_segment_fragments(
        &self,
        index_position: usize,
        segment_index: usize,
    ) -> &Arc<SegmentFragments> {
        let IndexView {
            coverage, segments, ..
        } = &self.indexes[index_position];
        let view = &segments[segment_index];
        view.fragments.get_or_init(|| {
            let ids = view.segment.fragment_ids.iter();
            let positions = ids.filter_map(|id| self.fragments.find_position(id));
            let covered =
                positions.filter(|&it| coverage.find_segment_index(it) == Some(segment_index));
            let fragments = covered.map(|position| &self.fragments.fragments()[position]);
            Arc::new(SegmentFragments::new(
                &view.segment,
                view.content_key,
                fragments,
            ))
        })
    }

    /// Returns the fragments that the index at `index_position` does not cover, or all fragments.
    pub fn list_uncovered_fragments(&self, index_position: Option<usize>) -> Vec<&Arc<Fragment>> {
        let fragments = self.fragments.fragments();
        let Some(index_position) = index_position else {
            return fragments.iter().collect();
        };
        let positions = self.indexes[index_position].coverage.uncovered_positions();
        positions
            .iter()
            .map(|&position| &fragments[position])
            .collect()
    }
}

impl IndexView {
    fn new(kind: &IndexKind, fragments: &FragmentSet, entries: &[IndexSegment]) -> Self {
        let segments = entries.iter().map(|entry| entry.segment.clone());
        let coverage = Coverage::new(fragments, segments.collect());
        let mut sums = vec![(0.0, 0.0); entries.len()];
        for (position, fragment) in fragments.fragments().iter().enumerate() {
            if let Some(index) = coverage.find_segment_index(position) {
                let (row_count, live_fraction_sum) = &mut sums[index];
                *row_count += f64::from(fragment.row_count);
                *live_fraction_sum +=
                    fragment.count_live_rows() as f64 / f64::from(fragment.row_count);
            }
        }
        let create_view = |(entry, (row_count, live_fraction_sum)): (&IndexSegment, (f64, f64))| {
            let file_keys: Vec<_> = entry.segment.files.iter().map(get_file_key).collect();
            SegmentView {
                id: entry.id,
                segment: entry.segment.clone(),
                fragments: OnceLock::new(),
                vector_metadata: OnceLock::new(),
                content_key: compute_object_key(file_keys),
                shard_fraction: row_count / fragments.row_count().max(1) as f64,
                live_fraction: live_fraction_sum / entry.segment.fragment_ids.len().max(1) as f64,
            }
        };
        let is_replicated = |file: &&FileRef| {
            matches!(
                get_index_type(kind).get_file_access(file),
                FileAccess::Replicated { .. }
            )
        };
        let files = entries.iter().flat_map(|entry| &entry.segment.files);
        Self {
            coverage: Arc::new(coverage),
            segments: entries.iter().zip(sums).map(create_view).collect(),
            replicated_files: files.filter(is_replicated).cloned().collect(),
        }
    }
}

pub fn get_index_type(kind: &IndexKind) -> &'static dyn IndexType {
    match kind {
        IndexKind::Vector { .. } => &VectorIndex,
        IndexKind::Text { .. } => &TextIndex,
        IndexKind::Scalar { .. } => &ScalarIndex,
    }
}

/// Returns the sum of those of `column_bytes`, which are in schema order, that `names` select.
pub(crate) fn sum_column_bytes(
    schema: &Schema,
    column_bytes: &[u64],
    names: &[impl AsRef<str>],
) -> u64 {
    let sizes = schema.columns.iter().zip(column_bytes);
    let is_selected = |name: &str| names.iter().any(|other| other.as_ref() == name);
    sizes
        .filter(|(column, _)| is_selected(&column.name))
        .map(|(_, bytes)| bytes)
        .sum()
}
