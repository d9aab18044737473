//! What queries need to know about one version, computed once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stagedex_core::{FileRef, FileSource, Fragment, Result, Segment};
use stagedex_table::{Index, Manifest, VersionRecord};

use crate::cache::{Cache, CacheKey, compute_object_key};
use crate::mask::{OffsetSet, RowMask};
use crate::node::Node;
use crate::uncovered::UncoveredFragments;

/// A version and its content. Whoever creates it holds the right to use the version.
#[derive(Clone)]
pub(crate) struct TableVersion {
    pub table: Arc<str>,
    pub record: VersionRecord,
    pub manifest: Arc<Manifest>,
}

pub(crate) struct Snapshot {
    pub version: TableVersion,
    pub key: CacheKey,
    pub live_rows: Arc<RowMask>,
    /// In the order of the manifest's indexes.
    pub indexes: Vec<IndexView>,
    pub build_ids: BTreeMap<String, String>,
    /// The size of all index files.
    pub index_bytes: u64,
    /// The decoded size of each column of the schema.
    column_bytes: Vec<u64>,
}

pub(crate) struct IndexView {
    pub index: Index,
    pub size_bytes: u64,
    /// Largest first.
    pub segments: Vec<SegmentView>,
    pub uncovered: Arc<UncoveredFragments>,
}

pub(crate) struct SegmentView {
    /// An index into [`Index::segments`].
    pub position: usize,
    pub key: CacheKey,
    pub size_bytes: u64,
}

impl Snapshot {
    pub fn compute_key(table: &str, record: &VersionRecord) -> CacheKey {
        compute_object_key((table, record.manifest))
    }

    pub fn load(node: &Node, version: &TableVersion, files: &dyn FileSource) -> Result<Arc<Self>> {
        let key = Self::compute_key(&version.table, &version.record);
        node.version_cache.get_object(key, || {
            let manifest = &version.manifest;
            let indexes = manifest.indexes.iter();
            let snapshot = Self {
                version: version.clone(),
                key,
                live_rows: Arc::new(load_live_rows(&node.cache, &manifest.fragments, files)?),
                indexes: indexes
                    .clone()
                    .map(|index| IndexView::new(version, index))
                    .collect(),
                build_ids: (indexes.clone())
                    .map(|index| (index.spec.name.clone(), index.build_id.to_string()))
                    .collect(),
                index_bytes: count_file_bytes(indexes.flat_map(Index::iterate_files)),
                column_bytes: (0..manifest.schema.columns.len())
                    .map(|index| {
                        manifest
                            .fragments
                            .iter()
                            .map(|f| f.column_bytes[index])
                            .sum()
                    })
                    .collect(),
            };
            let uncovered = snapshot
                .indexes
                .iter()
                .map(|view| view.uncovered.count_bytes());
            let size_bytes = snapshot.live_rows.count_bytes()
                + uncovered.sum::<u64>()
                + size_of_val(&manifest.fragments[..]) as u64;
            Ok((snapshot, size_bytes))
        })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.version.manifest
    }

    pub fn count_column_bytes(&self, names: &[&str]) -> u64 {
        let columns = names
            .iter()
            .flat_map(|name| self.manifest().schema.find_column(name));
        columns.map(|(index, _)| self.column_bytes[index]).sum()
    }
}

impl IndexView {
    fn new(version: &TableVersion, index: &Index) -> Self {
        let mut segments: Vec<_> = (index.segments.iter().enumerate())
            .map(|(position, entry)| SegmentView {
                position,
                key: compute_segment_key(&entry.segment),
                size_bytes: count_file_bytes(&entry.segment.files),
            })
            .collect();
        segments.sort_by_key(|segment| std::cmp::Reverse(segment.size_bytes));
        let base = segments
            .first()
            .map(|largest| &index.segments[largest.position].segment);
        Self {
            index: index.clone(),
            size_bytes: count_file_bytes(index.iterate_files()),
            uncovered: Arc::new(UncoveredFragments::for_index(version, index, base.cloned())),
            segments,
        }
    }
}

/// The key depends only on the content, so a segment can be opened before its commit names it.
pub(crate) fn compute_segment_key(segment: &Segment) -> CacheKey {
    compute_object_key((segment, Vec::from_iter(&segment.fragment_ids)))
}

/// Returns the size of the distinct `files`.
pub(crate) fn count_file_bytes<'a>(files: impl IntoIterator<Item = &'a FileRef>) -> u64 {
    let files: BTreeSet<_> = files.into_iter().collect();
    files.into_iter().map(|file| file.content_length).sum()
}

/// Versions share the set of each deletion file, and the missing files are read together.
fn load_live_rows(
    cache: &Cache,
    fragments: &[Arc<Fragment>],
    files: &dyn FileSource,
) -> Result<RowMask> {
    let (mut sets, mut missing, mut requests) = (BTreeMap::new(), Vec::new(), Vec::new());
    for fragment in fragments {
        let Some(deletions) = &fragment.deletions else {
            continue;
        };
        let key = compute_object_key(("live rows", &deletions.file));
        match cache.find_object::<OffsetSet>(key) {
            Some(set) => drop(sets.insert(fragment.id, (*set).clone())),
            None => {
                missing.push((fragment, deletions, key));
                requests.push((&deletions.file, 0..deletions.file.content_length));
            }
        }
    }
    for ((fragment, deletions, key), content) in
        missing.into_iter().zip(files.read_ranges(&requests)?)
    {
        let set = cache.get_object(key, || {
            let deleted = deletions.decode_offsets(&content)?;
            let set = OffsetSet::from_deletions(fragment.row_count, &deleted);
            let size_bytes = set.count_bytes();
            Ok((set, size_bytes))
        })?;
        sets.insert(fragment.id, (*set).clone());
    }
    Ok(RowMask::new(fragments, |fragment| {
        sets.remove(&fragment.id).unwrap_or(OffsetSet::Full)
    }))
}
