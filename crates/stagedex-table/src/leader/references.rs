//! The set of objects that a head keeps alive.
//!
//! Successive versions refer to nearly the same objects, so the leader scans each version once, in
//! order, and keeps for each object only the range of serials that refer to it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use stagedex_core::{Fragment, Result};
use twox_hash::XxHash3_64;

use super::batch::Snapshot;
use crate::format::{MetadataStore, map_concurrently};
use crate::{Head, ObjectId, TableObject, VersionId, VersionRecord};

/// Versions are read in groups, so that a pass that fails keeps most of its progress.
const READ_GROUP_SIZE: usize = 256;

/// The hash of an object's id or path. A collision can only keep an object longer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ObjectHash(u64);

impl ObjectHash {
    fn from_path(path: &str) -> Self {
        Self(XxHash3_64::oneshot(path.as_bytes()))
    }

    fn from_id(id: ObjectId) -> Self {
        let bytes = [id.sequence, id.nonce].map(u64::to_le_bytes);
        Self(XxHash3_64::oneshot(bytes.as_flattened()))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ObjectType {
    Manifest(VersionId),
    FragmentChunk,
    SegmentChunk,
}

/// What one immutable object refers to directly.
struct References {
    chunks: Vec<(ObjectId, ObjectType)>,
    /// The object itself, and its files.
    hashes: Vec<ObjectHash>,
}

type ReferencesById = BTreeMap<ObjectId, Arc<References>>;

/// The references of the versions up to `last_version`, which include every retained one.
#[derive(Clone, Default)]
pub(super) struct ReferenceCache {
    last_version: Option<VersionRecord>,
    /// A repair may retain a version whose references this cache has dropped.
    repair_id: Option<ObjectId>,
    /// The manifest and the chunks of `last_version`.
    metadata_objects: ReferencesById,
    /// For each object of `last_version`, its number of references there, and the serial since which
    /// every scanned version has had it.
    current: BTreeMap<ObjectHash, (u32, u64)>,
    /// The objects that a version stopped referring to, with the serials that did.
    superseded: Vec<(ObjectHash, Range<u64>)>,
}

/// In ascending order.
pub(super) struct LiveSet(Vec<ObjectHash>);

impl LiveSet {
    pub fn contains(&self, path: &str, object: TableObject<'_>) -> bool {
        let hash = match object {
            TableObject::Metadata(id) => ObjectHash::from_id(id),
            _ => ObjectHash::from_path(path),
        };
        self.0.binary_search(&hash).is_ok()
    }
}

impl ReferenceCache {
    /// Fails if any reference cannot be read, since everything behind it would look like garbage.
    ///
    /// It forgets what `snapshot` does not retain, so a snapshot that was not stored needs a clone.
    pub async fn compute_live_set(
        &mut self,
        metadata: &MetadataStore,
        snapshot: &Snapshot,
    ) -> Result<LiveSet> {
        snapshot.archive.check_version_chunks()?;
        let head = &*snapshot.stored.head;
        let iterate_versions = || snapshot.archive.iterate_versions(head);
        // An older copy of the head gives the same serials to other versions.
        if let Some(last) = self.last_version
            && (last.id.serial() >= head.next_serial || head.is_retained(last.id.serial()))
            && !iterate_versions().any(|version| *version == last)
        {
            *self = Self::default();
        }
        if self.repair_id != head.repair_id {
            *self = Self {
                repair_id: head.repair_id,
                ..Self::default()
            };
        }
        let first_serial = self.get_next_serial();
        let versions = iterate_versions().filter(|version| version.id.serial() >= first_serial);
        for group in Vec::from_iter(versions).chunks(READ_GROUP_SIZE) {
            let objects = self.read_versions(metadata, group).await?;
            for &&version in group {
                self.add_version(version, &objects);
            }
        }

        self.superseded
            .retain(|(_, serials)| retains_any(head, serials));
        let end_serial = self.get_next_serial();
        let current = self.current.iter().filter_map(|(&hash, &(_, start))| {
            retains_any(head, &(start..end_serial)).then_some(hash)
        });
        let superseded = self.superseded.iter().map(|(hash, _)| *hash);
        let archive_ids = snapshot.archive.list_chunks().into_iter();
        let archive = archive_ids.chain(head.archive).map(ObjectHash::from_id);
        let mut hashes: Vec<_> = current.chain(superseded).chain(archive).collect();
        hashes.sort_unstable();
        Ok(LiveSet(hashes))
    }

    fn get_next_serial(&self) -> u64 {
        self.last_version.map_or(0, |last| last.id.serial() + 1)
    }

    /// Returns the references of the manifests and chunks of `versions`.
    async fn read_versions(
        &self,
        metadata: &MetadataStore,
        versions: &[&VersionRecord],
    ) -> Result<ReferencesById> {
        let mut objects = self.metadata_objects.clone();
        let manifests = versions
            .iter()
            .map(|v| (v.manifest, ObjectType::Manifest(v.id)));
        read_missing(metadata, manifests.collect(), &mut objects).await?;
        let chunks = versions.iter().flat_map(|v| &objects[&v.manifest].chunks);
        read_missing(metadata, chunks.copied().collect(), &mut objects).await?;
        Ok(objects)
    }

    /// `version` follows `last_version`, and `objects` has its manifest and chunks.
    fn add_version(&mut self, version: VersionRecord, objects: &ReferencesById) {
        let chunk_ids = objects[&version.manifest].chunks.iter().map(|(id, _)| *id);
        let ids = chunk_ids.chain([version.manifest]);
        let next: ReferencesById = ids.map(|id| (id, objects[&id].clone())).collect();
        for hash in iterate_difference(&next, &self.metadata_objects) {
            let (count, _) = self.current.entry(hash).or_insert((0, version.id.serial()));
            *count += 1;
        }
        let end_serial = self.get_next_serial();
        for hash in iterate_difference(&self.metadata_objects, &next) {
            if let Entry::Occupied(mut entry) = self.current.entry(hash) {
                entry.get_mut().0 -= 1;
                if let (0, start) = *entry.get() {
                    entry.remove();
                    self.superseded.push((hash, start..end_serial));
                }
            }
        }
        (self.last_version, self.metadata_objects) = (Some(version), next);
    }
}

/// `serials` must not be empty.
fn retains_any(head: &Head, serials: &Range<u64>) -> bool {
    let overlaps = |range: &Range<u64>| range.start < serials.end && serials.start < range.end;
    serials.end > head.expiry_serial
        || head.held_serials.range(serials.clone()).next().is_some()
        || head.long_lease_serials.iter().any(overlaps)
}

/// Iterates over the hashes of those `objects` that `other` lacks.
fn iterate_difference(
    objects: &ReferencesById,
    other: &ReferencesById,
) -> impl Iterator<Item = ObjectHash> {
    let objects = objects.iter().filter(|(id, _)| !other.contains_key(id));
    objects.flat_map(|(_, references)| references.hashes.iter().copied())
}

async fn read_missing(
    metadata: &MetadataStore,
    required: BTreeSet<(ObjectId, ObjectType)>,
    objects: &mut ReferencesById,
) -> Result<()> {
    let missing = required.iter().filter(|(id, _)| !objects.contains_key(id));
    let reads = missing.map(|&(id, object_type)| async move {
        let references = read_references(metadata, id, object_type).await?;
        Ok((id, Arc::new(references)))
    });
    let read = map_concurrently(reads).await?;
    objects.extend(read);
    Ok(())
}

async fn read_references(
    metadata: &MetadataStore,
    id: ObjectId,
    object_type: ObjectType,
) -> Result<References> {
    let mut chunks = Vec::new();
    let mut hashes = match object_type {
        ObjectType::Manifest(version) => {
            let record = metadata.read_manifest_record(id, version).await?;
            let fragment_chunks = record.fragment_chunks.iter();
            chunks.extend(fragment_chunks.map(|&id| (id, ObjectType::FragmentChunk)));
            let segment_chunks = record.iterate_segment_chunks();
            chunks.extend(segment_chunks.map(|(_, id)| (id, ObjectType::SegmentChunk)));
            let mut hashes = hash_fragment_paths(&record.inline_fragments);
            let log_objects = record.deletion_log.iter().flat_map(|log| &log.objects);
            hashes.extend(log_objects.map(|&id| ObjectHash::from_id(id)));
            hashes
        }
        ObjectType::FragmentChunk => hash_fragment_paths(&metadata.read_fragment_chunk(id).await?),
        ObjectType::SegmentChunk => {
            let segment = metadata.read_segment_chunk(id).await?;
            let files = segment.files.iter();
            files
                .map(|file| ObjectHash::from_path(&file.path))
                .collect()
        }
    };
    hashes.push(ObjectHash::from_id(id));
    hashes.shrink_to_fit();
    Ok(References { chunks, hashes })
}

fn hash_fragment_paths(fragments: &[Arc<Fragment>]) -> Vec<ObjectHash> {
    let files = fragments
        .iter()
        .flat_map(|fragment| fragment.iterate_files());
    files
        .map(|file| ObjectHash::from_path(&file.path))
        .collect()
}
