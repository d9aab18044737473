//! A manifest as a small record and immutable chunks that versions share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join;
use serde::{Deserialize, Serialize};
use stagedex_core::{Fragment, FragmentId, IndexSpec, Result, Schema, Segment};

use super::{MetadataStore, NewObjects, map_concurrently};
use crate::{
    Index, IndexSegment, Manifest, ObjectId, Outcome, SegmentId, TransactionId, VersionId,
    VersionRecord,
};

/// A chunk holds the fragments of an aligned range of ids, as large as the ids in use fill.
/// Appends therefore write each entry three times, and a deletion rewrites at most 512 entries.
const CHUNK_ID_COUNTS: [FragmentId; 3] = [512, 64, 8];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ManifestRecord {
    pub version: VersionId,
    pub schema: Arc<Schema>,
    pub auto_index: bool,
    #[serde(default = "Manifest::get_default_replica_count")]
    pub replica_count: u32,
    pub next_fragment_id: FragmentId,
    pub row_version: u64,
    pub restore_version: u64,
    /// Objects of type `Vec<Fragment>`.
    pub fragment_chunks: Vec<ObjectId>,
    /// The fragments that follow the last chunk.
    pub inline_fragments: Vec<Arc<Fragment>>,
    pub indexes: Vec<IndexRecord>,
    /// By position in [`StoredManifest::list_objects`], after the record. Only a chunk of release
    /// 0.4.0 has one, and the list is empty without such a chunk.
    #[serde(default)]
    pub chunk_hashes: Vec<Option<u64>>,
    /// Absent before format 3, and in a [`ManifestDelta`].
    #[serde(default)]
    pub commit: Option<Box<CommitRecord>>,
}

/// What the swap that publishes a manifest adds to the head. Only a repair reads it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CommitRecord {
    pub version: VersionRecord,
    /// The manifest that was the latest, or that a repair copied. A creation has none.
    pub parent: Option<ObjectId>,
    /// A repair has none.
    pub transaction: Option<TransactionId>,
    /// Set for a build, and for a transaction with an idempotency key.
    pub outcome: Option<Outcome>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IndexRecord {
    pub spec: Arc<IndexSpec>,
    pub build_id: TransactionId,
    pub build_version: u64,
    pub creation_version: u64,
    /// Objects of type `Segment`.
    pub segments: Vec<(SegmentId, ObjectId)>,
}

/// Formats 1 and 2 do not bind an object to its key, so these reads check that its content fits.
impl MetadataStore {
    pub async fn read_manifest_record(
        &self,
        id: ObjectId,
        version: VersionId,
    ) -> Result<ManifestRecord> {
        let record: ManifestRecord = self.read_object(id).await?;
        if record.version != version {
            let cause = format!(
                "it is the manifest of {:?}, expected {version:?}",
                record.version
            );
            return Err(self.create_damage_error(id, cause));
        }
        self.check_file_paths(
            id,
            record
                .inline_fragments
                .iter()
                .flat_map(|f| f.iterate_files()),
        )?;
        Ok(record)
    }

    pub async fn read_fragment_chunk(&self, id: ObjectId) -> Result<Vec<Arc<Fragment>>> {
        let fragments: Vec<Arc<Fragment>> = self.read_object(id).await?;
        self.check_file_paths(id, fragments.iter().flat_map(|f| f.iterate_files()))?;
        Ok(fragments)
    }

    pub async fn read_segment_chunk(&self, id: ObjectId) -> Result<Segment> {
        let segment: Segment = self.read_object(id).await?;
        self.check_file_paths(id, segment.files.iter())?;
        Ok(segment)
    }
}

impl ManifestRecord {
    pub fn iterate_segment_chunks(&self) -> impl Iterator<Item = (SegmentId, ObjectId)> {
        self.indexes
            .iter()
            .flat_map(|index| index.segments.iter().copied())
    }
}

/// A manifest without the chunks that it shares with a base manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestDelta {
    id: ObjectId,
    pub(super) base: Option<ObjectId>,
    record: ManifestRecord,
    fragment_chunks: BTreeMap<ObjectId, Vec<Arc<Fragment>>>,
    segments: BTreeMap<SegmentId, Arc<Segment>>,
}

impl ManifestDelta {
    pub fn manifest_id(&self) -> ObjectId {
        self.id
    }
}

/// A manifest, and the objects that hold it.
#[derive(Debug)]
pub(crate) struct StoredManifest {
    pub id: ObjectId,
    pub manifest: Arc<Manifest>,
    /// Each chunk, with the range of `manifest.fragments` that it holds.
    pub(super) fragment_chunks: Vec<(ObjectId, Range<usize>)>,
    pub(super) segment_chunks: BTreeMap<SegmentId, (ObjectId, Arc<Segment>)>,
    /// See [`ManifestRecord::chunk_hashes`].
    pub(super) chunk_hashes: BTreeMap<ObjectId, u64>,
}

impl StoredManifest {
    /// Adds the record of `manifest` to `objects`, and each chunk that no `predecessors` has.
    /// The predecessors must be retained by the head that the swap replaces.
    pub fn encode(
        commit: CommitRecord,
        manifest: Manifest,
        predecessors: &[&Self],
        objects: &mut NewObjects,
    ) -> Self {
        let id = commit.version.manifest;
        let mut fragment_chunks = Vec::new();
        for range in split_fragments(&manifest) {
            let fragments = &manifest.fragments[range.clone()];
            let shared = predecessors
                .iter()
                .find_map(|other| other.find_chunk(fragments));
            fragment_chunks.push((shared.unwrap_or_else(|| objects.add(fragments)), range));
        }
        let segments = manifest.indexes.iter().flat_map(|index| &index.segments);
        let segment_chunks = segments.map(|entry| {
            let shared = predecessors
                .iter()
                .find_map(|other| other.segment_chunks.get(&entry.id));
            let chunk = shared.map_or_else(|| objects.add(&entry.segment), |(chunk, _)| *chunk);
            (entry.id, (chunk, entry.segment.clone()))
        });
        let mut stored = Self {
            id,
            segment_chunks: segment_chunks.collect(),
            manifest: Arc::new(manifest),
            fragment_chunks,
            chunk_hashes: BTreeMap::new(),
        };
        let hashes = stored.list_objects().into_iter().filter_map(|chunk| {
            let find_hash = |other: &&Self| other.chunk_hashes.get(&chunk).copied();
            Some((chunk, predecessors.iter().find_map(find_hash)?))
        });
        stored.chunk_hashes = hashes.collect();
        let record = ManifestRecord {
            commit: Some(Box::new(commit)),
            ..stored.create_record()
        };
        objects.insert(id, &record);
        stored
    }

    fn create_record(&self) -> ManifestRecord {
        let manifest = &self.manifest;
        let locate_segment = |entry: &IndexSegment| (entry.id, self.segment_chunks[&entry.id].0);
        let indexes = manifest.indexes.iter().map(|index| IndexRecord {
            spec: index.spec.clone(),
            build_id: index.build_id,
            build_version: index.build_version,
            creation_version: index.creation_version,
            segments: index.segments.iter().map(locate_segment).collect(),
        });
        let inline_start = self
            .fragment_chunks
            .last()
            .map_or(0, |(_, range)| range.end);
        ManifestRecord {
            version: manifest.version,
            schema: manifest.schema.clone(),
            auto_index: manifest.auto_index,
            replica_count: manifest.replica_count,
            next_fragment_id: manifest.next_fragment_id,
            row_version: manifest.row_version,
            restore_version: manifest.restore_version,
            fragment_chunks: self.fragment_chunks.iter().map(|(id, _)| *id).collect(),
            inline_fragments: manifest.fragments[inline_start..].to_vec(),
            indexes: indexes.collect(),
            chunk_hashes: self.list_objects()[1..]
                .iter()
                .filter(|_| !self.chunk_hashes.is_empty())
                .map(|id| self.chunk_hashes.get(id).copied())
                .collect(),
            commit: None,
        }
    }

    /// Reads the manifest of `version`, except for the chunks that `cached` has.
    pub async fn load(
        metadata: &MetadataStore,
        id: ObjectId,
        version: VersionId,
        cached: Option<&Self>,
    ) -> Result<Self> {
        let record = metadata.read_manifest_record(id, version).await?;
        let fragment_reads = record
            .fragment_chunks
            .iter()
            .filter(|&&chunk| cached.and_then(|cached| cached.get_chunk(chunk)).is_none())
            .map(|&chunk| async move { Ok((chunk, metadata.read_fragment_chunk(chunk).await?)) });
        let segment_reads = record
            .iterate_segment_chunks()
            .filter(|&(id, _)| cached.and_then(|cached| cached.get_segment(id)).is_none())
            .map(|(id, chunk)| async move {
                Ok((id, Arc::new(metadata.read_segment_chunk(chunk).await?)))
            });
        let reads = try_join(
            map_concurrently(fragment_reads),
            map_concurrently(segment_reads),
        );
        let (chunks, segments) = reads.await?;
        let delta = ManifestDelta {
            id,
            base: cached.map(|cached| cached.id),
            record,
            fragment_chunks: chunks.into_iter().collect(),
            segments: segments.into_iter().collect(),
        };
        let stored =
            Self::apply_delta(&delta, cached).expect("every chunk that `cached` lacks was read");
        stored.check_chunk_hashes(metadata)?;
        stored.check_chunks(metadata)?;
        Ok(stored)
    }

    /// Returns the record, and the chunks that `base` lacks.
    pub fn compute_delta(&self, base: Option<&Self>) -> ManifestDelta {
        let fragment_chunks = self
            .fragment_chunks
            .iter()
            .filter(|(id, _)| base.and_then(|base| base.get_chunk(*id)).is_none())
            .map(|(id, range)| (*id, self.manifest.fragments[range.clone()].to_vec()));
        let segments = self
            .segment_chunks
            .iter()
            .filter(|(id, _)| base.and_then(|base| base.get_segment(**id)).is_none())
            .map(|(id, (_, segment))| (*id, segment.clone()));
        ManifestDelta {
            id: self.id,
            base: base.map(|base| base.id),
            record: self.create_record(),
            fragment_chunks: fragment_chunks.collect(),
            segments: segments.collect(),
        }
    }

    /// Returns `None` if a chunk is in neither `delta` nor `base`.
    pub fn apply_delta(delta: &ManifestDelta, base: Option<&Self>) -> Option<Self> {
        let record = delta.record.clone();
        let (mut fragments, mut fragment_chunks) = (Vec::new(), Vec::new());
        for &id in &record.fragment_chunks {
            let shared = base.and_then(|base| base.get_chunk(id));
            let chunk = shared.or_else(|| delta.fragment_chunks.get(&id).map(Vec::as_slice))?;
            fragment_chunks.push((id, fragments.len()..fragments.len() + chunk.len()));
            fragments.extend_from_slice(chunk);
        }
        let mut segment_chunks = BTreeMap::new();
        for (id, chunk) in record.iterate_segment_chunks() {
            let shared = base.and_then(|base| base.get_segment(id));
            segment_chunks.insert(id, (chunk, shared.or(delta.segments.get(&id))?.clone()));
        }
        fragments.extend(record.inline_fragments);
        let decode_segment = |(id, _)| IndexSegment {
            id,
            segment: segment_chunks[&id].1.clone(),
        };
        let indexes = record.indexes.into_iter().map(|index| Index {
            spec: index.spec,
            build_id: index.build_id,
            build_version: index.build_version,
            creation_version: index.creation_version,
            segments: index.segments.into_iter().map(decode_segment).collect(),
        });
        let manifest = Arc::new(Manifest {
            version: record.version,
            schema: record.schema,
            auto_index: record.auto_index,
            replica_count: record.replica_count,
            fragments,
            indexes: indexes.collect(),
            next_fragment_id: record.next_fragment_id,
            row_version: record.row_version,
            restore_version: record.restore_version,
        });
        let mut stored = Self {
            id: delta.id,
            manifest,
            fragment_chunks,
            segment_chunks,
            chunk_hashes: BTreeMap::new(),
        };
        let chunks = stored.list_objects().into_iter().skip(1);
        let hashes = chunks.zip(record.chunk_hashes);
        stored.chunk_hashes = hashes.filter_map(|(id, hash)| Some((id, hash?))).collect();
        Some(stored)
    }

    /// Returns the ids of the record and of all its chunks.
    pub fn list_objects(&self) -> Vec<ObjectId> {
        let fragment_chunks = self.fragment_chunks.iter().map(|(id, _)| *id);
        let segment_chunks = self.segment_chunks.values().map(|(id, _)| *id);
        let chunks = fragment_chunks.chain(segment_chunks);
        std::iter::once(self.id).chain(chunks).collect()
    }

    fn get_segment(&self, id: SegmentId) -> Option<&Arc<Segment>> {
        self.segment_chunks.get(&id).map(|(_, segment)| segment)
    }

    fn get_chunk(&self, id: ObjectId) -> Option<&[Arc<Fragment>]> {
        let (_, range) = self.fragment_chunks.iter().find(|chunk| chunk.0 == id)?;
        Some(&self.manifest.fragments[range.clone()])
    }

    /// Returns the chunk that holds exactly `fragments`, which must not be empty.
    fn find_chunk(&self, fragments: &[Arc<Fragment>]) -> Option<ObjectId> {
        let own = &self.manifest.fragments;
        let index = self
            .fragment_chunks
            .binary_search_by_key(&fragments[0].id, |(_, range)| own[range.start].id)
            .ok()?;
        let (id, range) = &self.fragment_chunks[index];
        (own[range.clone()] == *fragments).then_some(*id)
    }
}

/// Returns the non-empty ranges of `manifest.fragments` that are stored as chunks.
fn split_fragments(manifest: &Manifest) -> Vec<Range<usize>> {
    let mut ranges = Vec::new();
    let (mut end_id, mut start) = (0, 0);
    for id_count in CHUNK_ID_COUNTS {
        while manifest.next_fragment_id - end_id >= id_count {
            end_id += id_count;
            let end = manifest.fragments.partition_point(|f| f.id < end_id);
            ranges.extend((end > start).then_some(start..end));
            start = end;
        }
    }
    ranges
}
