//! The content of one version, independent of how it is stored.

use std::sync::Arc;

use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};
use stagedex_core::{
    ColumnType, DerivedFile, Error, FileRef, Fragment, FragmentId, IndexKind, IndexSpec, Result,
    Schema, Segment,
};

use crate::{FragmentList, LayoutCache, TransactionId, VersionId};

const MAX_REPLICA_COUNT: u32 = 64;

/// Identifies a segment in every version that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    pub transaction: TransactionId,
    /// The segment's position among all segments that `transaction` committed.
    pub ordinal: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct IndexSegment {
    pub id: SegmentId,
    /// Its `fragment_ids` may include fragments that the version no longer has.
    pub segment: Arc<Segment>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Index {
    pub spec: Arc<IndexSpec>,
    /// The build that created the index. `auto_index` does not change it.
    pub build_id: TransactionId,
    /// The number of the version that this build committed.
    pub build_version: u64,
    /// The number of the first version with an index of this name and type. A rebuild keeps it, and the
    /// `next_default` of a dropped index inherits it.
    pub creation_version: u64,
    /// Segments that cover disjoint sets of fragments, oldest first.
    pub segments: Vec<IndexSegment>,
}

impl Index {
    pub fn compute_coverage(&self) -> RoaringBitmap {
        let segments = self.segments.iter();
        segments.map(|entry| &entry.segment.fragment_ids).union()
    }

    /// Iterates over the segments whose model a new segment may reuse: those of the newest storage
    /// format. With a `base_segment` of an earlier one, each new segment would train its own.
    pub fn iterate_base_segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        let get_format = |segment: &Segment| segment.files.first().map(|file| file.format_version);
        let segments = self.segments.iter().map(|entry| &entry.segment);
        let newest_format = segments.clone().filter_map(|it| get_format(it)).max();
        segments.filter(move |segment| get_format(segment) == newest_format)
    }

    /// Iterates over the files of all segments. A file that several share occurs once for each.
    pub fn iterate_files(&self) -> impl Iterator<Item = &FileRef> {
        self.segments.iter().flat_map(|entry| &entry.segment.files)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Manifest {
    pub version: VersionId,
    pub schema: Arc<Schema>,
    pub auto_index: bool,
    /// The number of query nodes that should hold each shard.
    pub replica_count: u32,
    /// A fragment is removed when its last row is deleted.
    pub fragments: FragmentList,
    /// In ascending order of name.
    pub indexes: Vec<Index>,
    /// The id of the next fragment that is committed.
    pub next_fragment_id: FragmentId,
    /// The number of the last version that changed, compacted or purged rows.
    pub row_version: u64,
    /// Like `row_version`, without compactions, purges and writes of no rows.
    pub write_version: u64,
    /// The number of the last version that a restore or a replacement committed, or 0.
    pub restore_version: u64,
    pub erasure: crate::ErasureState,
    pub layout_cache: LayoutCache,
}

impl Manifest {
    pub const fn get_default_replica_count() -> u32 {
        2
    }

    pub fn validate_replica_count(replica_count: Option<u32>) -> Result<()> {
        match replica_count {
            Some(count) if !(1..=MAX_REPLICA_COUNT).contains(&count) => Err(Error::invalid_input(
                format!("replica_count must be from 1 to {MAX_REPLICA_COUNT}, but is {count}"),
            )),
            _ => Ok(()),
        }
    }

    /// Iterates over the files of all fragments and indexes. A shared file may occur more than once.
    pub fn iterate_files(&self) -> impl Iterator<Item = &FileRef> {
        let fragment_files = self
            .fragments
            .iter()
            .flat_map(|fragment| fragment.iterate_files());
        fragment_files.chain(self.indexes.iter().flat_map(Index::iterate_files))
    }

    /// Whether no row has changed or moved between the version `number` and this one.
    pub fn has_rows_of(&self, number: u64) -> bool {
        (self.row_version..=self.version.number).contains(&number)
    }

    pub fn count_live_rows(&self) -> u64 {
        self.fragments.compute_totals().live_row_count
    }

    pub fn find_fragment(&self, id: FragmentId) -> Option<&Arc<Fragment>> {
        self.fragments.find(id)
    }

    /// Removes the derived files of vector columns without a vector index, which no rebuild would repair.
    pub(super) fn remove_unused_derived_files(&mut self) {
        let is_indexed = |name: &String| {
            let mut kinds = self.indexes.iter().map(|index| &index.spec.kind);
            kinds.any(|kind| matches!(kind, IndexKind::Vector { column, .. } if column == name))
        };
        let unindexed = self.schema.columns.iter().filter(|column| {
            matches!(column.column_type, ColumnType::Vector { .. }) && !is_indexed(&column.name)
        });
        let column_ids = Vec::from_iter(unindexed.map(|column| column.id));
        let is_unused = |file: &DerivedFile| column_ids.contains(&file.column_id);
        self.fragments.update_fragments(
            |fragment| fragment.derived_files.iter().any(is_unused),
            |fragment| fragment.derived_files.retain(|file| !is_unused(file)),
        );
    }

    pub fn find_index(&self, name: &str) -> Option<&Index> {
        self.indexes.iter().find(|index| index.spec.name == name)
    }

    /// Returns the position in `indexes` of `index`, which must be one of them.
    pub fn locate_index(&self, index: &Index) -> usize {
        let position = self
            .indexes
            .iter()
            .position(|it| it.spec.name == index.spec.name);
        position.expect("the manifest has the index")
    }

    /// Returns the fragments that no segment of `index`, one of `indexes`, covers.
    pub fn list_uncovered_fragments(&self, index: &Index) -> Vec<Arc<Fragment>> {
        let ids = self
            .compute_layout()
            .collect_uncovered_ids(self.locate_index(index));
        ids.iter()
            .filter_map(|id| self.find_fragment(id))
            .cloned()
            .collect()
    }

    /// Applies [`crate::NewIndex::derived_files`], and returns the files that it attached.
    pub(super) fn attach_derived_files<'a>(
        &mut self,
        files: &'a [(FragmentId, DerivedFile)],
    ) -> Vec<&'a FileRef> {
        let targets = files.iter().filter_map(|(id, file)| {
            let mut existing = self
                .find_fragment(*id)?
                .find_derived_files(file.column_id, &file.encoding)
                .peekable();
            let is_attached =
                existing.peek().is_none() || existing.any(|other| other.offsets == file.offsets);
            is_attached.then_some((*id, file))
        });
        let mut targets: Vec<_> = targets.collect();
        targets.sort_by_key(|(_, file)| file.offsets.start);
        for &(id, file) in &targets {
            let fragment = self.fragments.find_mut(id).expect("a target exists");
            let attached = &mut fragment.derived_files;
            let replaced = attached.iter_mut().find(|other| {
                (other.column_id, &other.encoding, &other.offsets)
                    == (file.column_id, &file.encoding, &file.offsets)
            });
            match replaced {
                Some(replaced) => replaced.file = file.file.clone(),
                None => attached.push(file.clone()),
            }
        }
        targets
            .into_iter()
            .map(|(_, derived)| &derived.file)
            .collect()
    }
}
