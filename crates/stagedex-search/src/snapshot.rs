//! What queries need to know about one version, computed once and without I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock, OnceLock};

use foldhash::HashMap;
use roaring::{MultiOps, RoaringBitmap};
use stagedex_core::{FileRef, Fragment, FragmentId, IndexKind, IndexSpec, Result, Schema, Segment};
use stagedex_index::{
    Coverage, FileAccess, FragmentSet, IndexType, compute_object_key, get_file_key,
};
use stagedex_scalar::{FilterScope, ScalarIndex};
use stagedex_table::{Index, IndexSegment, Manifest, SegmentId, Shard, ShardLayout};
use stagedex_text::TextIndex;
use stagedex_vector::{SegmentMetadata, VectorIndex};

use crate::copy_lookup::CopyScope;
use crate::deleted_terms::SegmentFragments;

/// One version of a table, or a preview of one.
pub struct Snapshot {
    pub(crate) table: Arc<str>,
    manifest: Arc<Manifest>,
    layout: Arc<ShardLayout>,
    /// A node computes those of the shards that it searches, and that of the largest.
    pub(crate) views: Vec<Arc<LazyShardView>>,
    /// For each index, the fragments that it does not cover.
    uncovered_ids: Vec<RoaringBitmap>,
    live_row_count: u64,
    largest_shard_index: usize,
    pub(crate) build_ids: BTreeMap<String, String>,
    /// For each index, the distinct files that every shard needs.
    pub(crate) replicated_files: Vec<Vec<FileRef>>,
    /// The part of `replicated_files` that each shard has, by index.
    shard_replicated_files: Vec<Arc<[Vec<FileRef>]>>,
    /// The first shard that lists each segment.
    pub(crate) first_shards: HashMap<SegmentId, u32>,
    /// Whether a segment covers fragments of several shards.
    has_shared_segments: bool,
    pub(crate) copy_scope: CopyScope,
}

type LazyShardView = LazyLock<ShardView, Box<dyn FnOnce() -> ShardView + Send>>;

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
    /// It shares the lookup tables of each shard that one of `related` has unchanged.
    pub fn new(table: &str, manifest: Arc<Manifest>, related: &[&Self]) -> Self {
        let related = Vec::from_iter(related.iter().filter(|it| it.is_compatible(&manifest)));
        let layout = manifest.compute_layout();
        let (mut views, mut first_shards) = (Vec::new(), HashMap::default());
        let (mut shard_replicated_files, mut has_shared_segments) = (Vec::new(), false);
        for (index, shard) in layout.shards().iter().enumerate() {
            let find_related = |is_match: &dyn Fn(&Arc<Shard>) -> bool| {
                let mut snapshots = related.iter();
                snapshots.find(|it| it.shards().get(index).is_some_and(is_match))
            };
            views.push(match find_related(&|it| it == shard) {
                Some(other) => other.views[index].clone(),
                None => ShardView::create_lazily(&manifest, shard.clone()),
            });
            shard_replicated_files.push(match find_related(&|it| it.segments == shard.segments) {
                Some(other) => other.shard_replicated_files[index].clone(),
                None => list_replicated_files(&manifest, shard),
            });
            for entry in shard.segments.iter().flatten() {
                let first_shard = first_shards.entry(entry.id).or_insert(index as u32);
                has_shared_segments |= *first_shard != index as u32;
            }
        }
        let unite_replicated_files = |position: usize| {
            let files = shard_replicated_files
                .iter()
                .flat_map(|files| &files[position]);
            files
                .collect::<BTreeSet<_>>()
                .into_iter()
                .cloned()
                .collect()
        };
        let get_build_id = |index: &Index| (index.spec.name.clone(), index.build_id.to_string());
        let totals = layout.shards().iter().map(|shard| shard.totals);
        let largest = totals
            .clone()
            .enumerate()
            .max_by_key(|(_, it)| it.row_count);
        Self {
            table: table.into(),
            uncovered_ids: (0..manifest.indexes.len())
                .map(|position| layout.collect_uncovered_ids(position))
                .collect(),
            live_row_count: totals.map(|it| it.live_row_count).sum(),
            largest_shard_index: largest.map_or(0, |(index, _)| index),
            build_ids: manifest.indexes.iter().map(get_build_id).collect(),
            replicated_files: (0..manifest.indexes.len())
                .map(unite_replicated_files)
                .collect(),
            copy_scope: CopyScope::new(
                layout.shards(),
                manifest.indexes.len(),
                &Vec::from_iter(related.iter().map(|it| &it.copy_scope)),
            ),
            manifest,
            layout,
            shard_replicated_files,
            views,
            first_shards,
            has_shared_segments,
        }
    }

    fn is_compatible(&self, manifest: &Manifest) -> bool {
        let specs = self.manifest.indexes.iter().map(|index| &index.spec);
        self.manifest.schema == manifest.schema
            && specs.eq(manifest.indexes.iter().map(|index| &index.spec))
    }

    /// Returns true only if the shard has the same list of resources in `other`.
    pub fn has_same_resources(&self, other: &Self, shard_index: u32) -> bool {
        let [own_view, other_view] = [self, other].map(|it| it.views.get(shard_index as usize));
        (own_view.zip(other_view)).is_some_and(|(own, other)| Arc::ptr_eq(own, other))
            && self.replicated_files == other.replicated_files
            // The resources of such a segment also refer to the fragments of other shards.
            && !(self.has_shared_segments || other.has_shared_segments)
    }

    pub fn table(&self) -> &str {
        &self.table
    }

    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    pub fn shards(&self) -> &[Arc<Shard>] {
        self.layout.shards()
    }

    pub fn shard_count(&self) -> u32 {
        self.views.len() as u32
    }

    pub(crate) fn schema(&self) -> &Arc<Schema> {
        &self.manifest.schema
    }

    pub(crate) fn count_live_rows(&self) -> u64 {
        self.live_row_count
    }

    /// Returns the shard with the most rows, deleted rows included.
    pub(crate) fn get_largest_view(&self) -> &ShardView {
        &self.views[self.largest_shard_index]
    }

    /// Counts the live rows that at least one of the indexes at `index_positions` does not cover.
    pub(crate) fn count_uncovered_rows(&self, index_positions: &[usize]) -> u64 {
        let ids = index_positions
            .iter()
            .map(|&position| &self.uncovered_ids[position]);
        let fragments = ids
            .union()
            .into_iter()
            .filter_map(|id| self.manifest.find_fragment(id));
        fragments.map(|fragment| fragment.count_live_rows()).sum()
    }

    pub(crate) fn find_shard_index(&self, id: FragmentId) -> Option<u32> {
        self.layout.find_shard_index(id)
    }
}

/// Returns the files of `shard` that every shard needs, for each index.
fn list_replicated_files(manifest: &Manifest, shard: &Shard) -> Arc<[Vec<FileRef>]> {
    let list_files = |(index, entries): (&Index, &Vec<IndexSegment>)| {
        let index_type = get_index_type(&index.spec.kind);
        let is_replicated = |file: &&FileRef| {
            matches!(
                index_type.get_file_access(file),
                FileAccess::Replicated { .. }
            )
        };
        let files = entries.iter().flat_map(|entry| &entry.segment.files);
        files.filter(is_replicated).cloned().collect()
    };
    manifest
        .indexes
        .iter()
        .zip(&shard.segments)
        .map(list_files)
        .collect()
}

impl ShardView {
    fn create_lazily(manifest: &Manifest, shard: Arc<Shard>) -> Arc<LazyShardView> {
        let schema = manifest.schema.clone();
        let specs = Vec::from_iter(manifest.indexes.iter().map(|index| index.spec.clone()));
        Arc::new(LazyLock::new(Box::new(move || {
            Self::new(&schema, &specs, &shard)
        })))
    }

    fn new(schema: &Arc<Schema>, specs: &[Arc<IndexSpec>], shard: &Shard) -> Self {
        let fragments = Arc::new(FragmentSet::new(shard.fragments.to_vec()));
        let (mut indexes, mut scalar_indexes) = (Vec::new(), Vec::new());
        for (spec, segments) in specs.iter().zip(&shard.segments) {
            let view = IndexView::new(&fragments, segments);
            if let IndexKind::Scalar { column } = &spec.kind {
                scalar_indexes.push((column.clone(), view.coverage.clone()));
            }
            indexes.push(view);
        }
        let mut column_bytes = vec![0; schema.columns.len()];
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
            live_row_count: shard.totals.live_row_count,
            filter_scope: FilterScope::new(schema.clone(), fragments.clone(), scalar_indexes),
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
    fn new(fragments: &FragmentSet, entries: &[IndexSegment]) -> Self {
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
        Self {
            coverage: Arc::new(coverage),
            segments: entries.iter().zip(sums).map(create_view).collect(),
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
