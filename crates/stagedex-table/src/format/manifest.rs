//! A manifest as a small record and immutable chunks that versions share.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::try_join;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Fragment, FragmentId, Result, Segment};

use super::archive::is_damage;
use super::deletion_log::DeletionEntry;
use super::fragment_chunks::StoredFragments;
use super::manifest_record::{CommitRecord, IndexRecord, ManifestRecord};
use super::{MetadataStore, NewObjects, map_concurrently};
use crate::{
    FragmentChange, FragmentList, Index, IndexSegment, Manifest, ObjectId, SegmentId, VersionId,
};

type SegmentsById = BTreeMap<SegmentId, Arc<Segment>>;

/// Moves damage into the inner result, so that it does not cancel the reads beside it.
fn defer_damage<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(error) if !is_damage(&error) => Err(error),
        result => Ok(result),
    }
}

/// Fails with the kind of the first of `errors`, and the messages of all.
fn join_errors<'a>(mut errors: impl Iterator<Item = &'a Error>) -> Result<()> {
    let Some(mut joined) = errors.next().cloned() else {
        return Ok(());
    };
    joined
        .message
        .extend(errors.flat_map(|it| ["; ", &it.message]));
    Err(joined)
}

/// A manifest without the fragments and the segments that it shares with a base manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestDelta {
    id: ObjectId,
    pub(super) base: Option<ObjectId>,
    /// Without its fragments and their objects.
    record: ManifestRecord,
    stored_fragments: StoredFragments,
    fragment_edits: Vec<FragmentEdit>,
    segments: SegmentsById,
    chunk_hashes: BTreeMap<ObjectId, u64>,
}

impl ManifestDelta {
    pub fn manifest_id(&self) -> ObjectId {
        self.id
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum FragmentEdit {
    Insert(Arc<Fragment>),
    Remove(FragmentId),
    DeleteRows(DeletionEntry),
}

impl From<&FragmentChange<'_>> for FragmentEdit {
    fn from(change: &FragmentChange<'_>) -> Self {
        match (DeletionEntry::from_change(change), change.new) {
            (Some(entry), _) => Self::DeleteRows(entry),
            (None, Some(fragment)) => Self::Insert(fragment.clone()),
            (None, None) => Self::Remove(change.id),
        }
    }
}

/// A manifest, and the objects that hold it.
#[derive(Debug)]
pub(crate) struct StoredManifest {
    pub id: ObjectId,
    pub manifest: Arc<Manifest>,
    pub(super) fragments: StoredFragments,
    pub(super) segment_chunks: BTreeMap<SegmentId, (ObjectId, Arc<Segment>)>,
    /// See [`ManifestRecord::chunk_hashes`].
    pub(super) chunk_hashes: BTreeMap<ObjectId, u64>,
}

impl StoredManifest {
    /// Adds the record of `manifest` to `objects`, and each chunk that `predecessor` lacks.
    /// The predecessor must be retained by the head that the swap replaces. A restore must have none.
    pub fn encode(
        commit: CommitRecord,
        manifest: Manifest,
        predecessor: Option<&Self>,
        objects: &mut NewObjects,
    ) -> Self {
        let id = commit.version.manifest;
        let fragments = match predecessor {
            Some(it) => it
                .fragments
                .encode_successor(&it.manifest.fragments, &manifest, objects),
            None => StoredFragments::default().encode_successor(
                &FragmentList::default(),
                &manifest,
                objects,
            ),
        };
        let segments = manifest.indexes.iter().flat_map(|index| &index.segments);
        let segment_chunks = segments.map(|entry| {
            let shared = predecessor.and_then(|other| other.segment_chunks.get(&entry.id));
            let chunk = shared.map_or_else(|| objects.add(&entry.segment), |(chunk, _)| *chunk);
            (entry.id, (chunk, entry.segment.clone()))
        });
        let mut stored = Self {
            id,
            segment_chunks: segment_chunks.collect(),
            manifest: Arc::new(manifest),
            fragments,
            chunk_hashes: BTreeMap::new(),
        };
        let mut record = stored.create_record(commit);
        if let Some(predecessor) = predecessor.filter(|it| !it.chunk_hashes.is_empty()) {
            for chunk in record.list_chunks() {
                let hash = predecessor.chunk_hashes.get(&chunk).copied();
                stored.chunk_hashes.extend(hash.map(|hash| (chunk, hash)));
                record.chunk_hashes.push(hash);
            }
        }
        objects.insert(id, &record);
        stored
    }

    fn create_record(&self, commit: CommitRecord) -> ManifestRecord {
        let (StoredFragments { chunks, log }, fragments) =
            (&self.fragments, &self.manifest.fragments);
        let inline_ids = chunks.last().map_or(0, |it| it.fragment_ids.end)..FragmentId::MAX;
        let has_log = chunks.iter().any(|chunk| chunk.log_position.is_some());
        ManifestRecord {
            fragment_chunks: chunks.iter().map(|chunk| chunk.id).collect(),
            inline_fragments: fragments.iterate_range(inline_ids).cloned().collect(),
            deletion_log: has_log.then(|| log.clone()),
            log_positions: chunks
                .iter()
                .filter(|_| has_log)
                .map(|it| it.log_position)
                .collect(),
            deletion_hash: Some(fragments.compute_totals().deletion_hash),
            commit: Some(Box::new(commit)),
            ..self.create_record_without_fragments()
        }
    }

    fn create_record_without_fragments(&self) -> ManifestRecord {
        let manifest = &self.manifest;
        let locate_segment = |entry: &IndexSegment| (entry.id, self.segment_chunks[&entry.id].0);
        let indexes = manifest.indexes.iter().map(|index| IndexRecord {
            spec: index.spec.clone(),
            build_id: index.build_id,
            build_version: index.build_version,
            creation_version: index.creation_version,
            segments: index.segments.iter().map(locate_segment).collect(),
        });
        ManifestRecord {
            version: manifest.version,
            schema: manifest.schema.clone(),
            auto_index: manifest.auto_index,
            replica_count: manifest.replica_count,
            next_fragment_id: manifest.next_fragment_id,
            row_version: manifest.row_version,
            write_version: Some(manifest.write_version),
            restore_version: manifest.restore_version,
            erasure: manifest.erasure,
            fragment_chunks: Vec::new(),
            inline_fragments: Vec::new(),
            deletion_log: None,
            log_positions: Vec::new(),
            deletion_hash: None,
            indexes: indexes.collect(),
            chunk_hashes: Vec::new(),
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
        let segment_reads = record
            .iterate_segment_chunks()
            .filter(|&(id, _)| cached.and_then(|cached| cached.get_segment(id)).is_none())
            .map(|(id, chunk)| async move {
                let segment = defer_damage(metadata.read_segment_chunk(chunk).await)?;
                Ok(segment.map(|segment| (id, Arc::new(segment))))
            });
        let reads = try_join(
            Self::load_fragments(metadata, id, &record, cached).map(defer_damage),
            map_concurrently(segment_reads),
        );
        let (fragments, segments) = reads.await?;
        let errors = segments.iter().filter_map(|it| it.as_ref().err());
        join_errors(fragments.as_ref().err().into_iter().chain(errors))?;
        let (fragments, segments) = (
            fragments?,
            segments.into_iter().collect::<Result<SegmentsById>>()?,
        );
        let mut stored = Self::assemble_manifest(id, &record, fragments, &segments, cached)
            .expect("every segment that `cached` lacks was read");
        if !record.chunk_hashes.is_empty() {
            let hashes = record.list_chunks().into_iter().zip(record.chunk_hashes);
            stored.chunk_hashes = hashes.filter_map(|(id, hash)| Some((id, hash?))).collect();
        }
        stored.check_chunk_hashes(metadata)?;
        stored.check_segments(metadata, segments.values())?;
        Ok(stored)
    }

    async fn load_fragments(
        metadata: &MetadataStore,
        id: ObjectId,
        record: &ManifestRecord,
        mut cached: Option<&Self>,
    ) -> Result<(StoredFragments, FragmentList)> {
        loop {
            let base = cached.map(|it| (&it.fragments, &*it.manifest));
            let (stored, fragments) = StoredFragments::load(metadata, id, record, base).await?;
            if record
                .deletion_hash
                .is_none_or(|hash| hash == fragments.compute_totals().deletion_hash)
            {
                return Ok((stored, fragments));
            }
            // After the head was replaced by an older copy, `cached` need not be an ancestor.
            if cached.take().is_none() {
                let cause = "its chunks and its deletion log contradict its deletion_hash";
                return Err(metadata.create_damage_error(id, cause.into()));
            }
        }
    }

    /// Returns what `base` lacks.
    pub fn compute_delta(&self, base: Option<&Self>) -> ManifestDelta {
        // A base without chunks saves almost nothing, and a recipient may lack it.
        let base =
            base.filter(|it| !it.fragments.chunks.is_empty() || !it.segment_chunks.is_empty());
        let empty = FragmentList::default();
        let base_fragments = base.map_or(&empty, |base| &base.manifest.fragments);
        let changes = self.manifest.fragments.list_changes(base_fragments);
        let segments = self
            .segment_chunks
            .iter()
            .filter(|(id, _)| base.and_then(|base| base.get_segment(**id)).is_none())
            .map(|(id, (_, segment))| (*id, segment.clone()));
        ManifestDelta {
            id: self.id,
            base: base.map(|base| base.id),
            record: self.create_record_without_fragments(),
            stored_fragments: self.fragments.clone(),
            fragment_edits: changes.iter().map(FragmentEdit::from).collect(),
            segments: segments.collect(),
            chunk_hashes: self.chunk_hashes.clone(),
        }
    }

    /// Returns `None` unless `base` is the base of `delta`.
    pub fn apply_delta(delta: &ManifestDelta, base: Option<&Self>) -> Option<Self> {
        if base.map(|base| base.id) != delta.base {
            return None;
        }
        let mut fragments = base
            .map(|it| it.manifest.fragments.clone())
            .unwrap_or_default();
        for edit in &delta.fragment_edits {
            match edit {
                FragmentEdit::Insert(fragment) => fragments.insert(fragment.clone()),
                FragmentEdit::Remove(id) => fragments.remove(*id),
                FragmentEdit::DeleteRows(entry) => entry.apply_to(&mut fragments),
            }
        }
        let fragments = (delta.stored_fragments.clone(), fragments);
        Some(Self {
            chunk_hashes: delta.chunk_hashes.clone(),
            ..Self::assemble_manifest(delta.id, &delta.record, fragments, &delta.segments, base)?
        })
    }

    /// Returns `None` if a segment of `record` is in neither `segments` nor `base`.
    fn assemble_manifest(
        id: ObjectId,
        record: &ManifestRecord,
        (stored_fragments, fragments): (StoredFragments, FragmentList),
        segments: &SegmentsById,
        base: Option<&Self>,
    ) -> Option<Self> {
        let find_segment = |(id, chunk)| {
            let shared = base.and_then(|base| base.get_segment(id));
            Some((id, (chunk, shared.or_else(|| segments.get(&id))?.clone())))
        };
        let segment_chunks = record.iterate_segment_chunks().map(find_segment);
        let segment_chunks: BTreeMap<_, _> = segment_chunks.collect::<Option<_>>()?;
        let decode_segment = |&(id, _): &(SegmentId, ObjectId)| IndexSegment {
            id,
            segment: segment_chunks[&id].1.clone(),
        };
        let indexes = record.indexes.iter().map(|index| Index {
            spec: index.spec.clone(),
            build_id: index.build_id,
            build_version: index.build_version,
            creation_version: index.creation_version,
            segments: index.segments.iter().map(decode_segment).collect(),
        });
        let manifest = Arc::new(Manifest {
            version: record.version,
            schema: record.schema.clone(),
            auto_index: record.auto_index,
            replica_count: record.replica_count,
            fragments,
            indexes: indexes.collect(),
            next_fragment_id: record.next_fragment_id,
            row_version: record.row_version,
            write_version: record.write_version.unwrap_or(record.row_version),
            restore_version: record.restore_version,
            erasure: record.erasure,
            layout_cache: base
                .map(|it| it.manifest.layout_cache.clone())
                .unwrap_or_default(),
        });
        Some(Self {
            id,
            manifest,
            fragments: stored_fragments,
            segment_chunks,
            chunk_hashes: BTreeMap::new(),
        })
    }

    /// Returns the ids of the record and of all objects that it refers to.
    pub fn list_objects(&self) -> Vec<ObjectId> {
        let mut ids = vec![self.id];
        ids.extend(self.fragments.chunks.iter().map(|chunk| chunk.id));
        ids.extend(self.segment_chunks.values().map(|(id, _)| *id));
        ids.extend(&self.fragments.log.objects);
        ids
    }

    fn get_segment(&self, id: SegmentId) -> Option<&Arc<Segment>> {
        self.segment_chunks.get(&id).map(|(_, segment)| segment)
    }
}
