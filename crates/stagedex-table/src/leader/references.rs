//! The set of objects that a head keeps alive.
//!
//! Successive versions refer to nearly the same objects, so the leader scans each version once, in
//! order, and keeps for each object only the range of serials that refer to it. It does so only for the
//! versions that [`super::summaries`] leaves out.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{Fragment, Result};
use twox_hash::XxHash3_64;

use super::batch::Snapshot;
use super::hash_filter::HashFilter;
use super::summaries::{Summaries, get_summarized_serial, list_summarized_ranges};
use crate::format::{MetadataStore, map_concurrently};
use crate::{Head, ObjectId, TableObject, VersionId, VersionRecord};

/// Versions are read in groups, so that a pass that fails keeps most of its progress.
const READ_GROUP_SIZE: usize = 256;

/// The hash of an object's id or path. A collision can only keep an object longer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ObjectHash(pub u64);

impl ObjectHash {
    pub fn new(path: &str, object: TableObject<'_>) -> Self {
        match object {
            TableObject::Metadata(id) => Self::from_id(id),
            _ => Self::from_path(path),
        }
    }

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

/// The references of the retained versions that no summary covers.
#[derive(Clone, Default)]
pub(super) struct ReferenceCache {
    /// The versions from the end of the last span on.
    recent: VersionScan,
    /// The earlier ones, such as those that are pinned.
    held: VersionScan,
}

/// The references of some versions from `first_serial` up to `last_version`.
#[derive(Clone, Default)]
struct VersionScan {
    first_serial: u64,
    /// The retained ones of those versions.
    serials: BTreeSet<u64>,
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

pub(super) struct LiveSet<'a> {
    /// In ascending order.
    hashes: Vec<ObjectHash>,
    filter: &'a HashFilter,
}

impl LiveSet<'_> {
    pub fn contains(&self, path: &str, object: TableObject<'_>) -> bool {
        let hash = ObjectHash::new(path, object);
        self.hashes.binary_search(&hash).is_ok() || self.filter.may_contain(hash)
    }
}

impl ReferenceCache {
    /// Fails if any reference cannot be read, since everything behind it would look like garbage.
    ///
    /// It forgets what `snapshot` does not retain, so a snapshot that was not stored needs a clone.
    pub async fn compute_live_set<'a>(
        &mut self,
        metadata: &MetadataStore,
        snapshot: &Snapshot,
        summaries: &'a mut Summaries<'_>,
    ) -> Result<LiveSet<'a>> {
        snapshot.archive.check_version_chunks()?;
        let head = &*snapshot.stored.head;
        let summarized_serial = get_summarized_serial(head);
        let mut hashes = summaries.collect_live_hashes(snapshot).await?;
        for (scan, serials) in [
            (&mut self.held, 0..summarized_serial),
            (&mut self.recent, summarized_serial..head.next_serial),
        ] {
            scan.update_references(metadata, snapshot, serials).await?;
            hashes.extend(scan.iterate_live_hashes(head));
        }
        let archive_ids = snapshot.archive.list_chunks().into_iter();
        hashes.extend(archive_ids.chain(head.archive).map(ObjectHash::from_id));
        hashes.sort_unstable();
        let filter = &summaries.filter;
        Ok(LiveSet { hashes, filter })
    }
}

/// Returns each object that one of `versions` stops referring to before `last_serial`, with the serials
/// that did.
pub(super) async fn scan_superseded_objects(
    metadata: &MetadataStore,
    versions: &[&VersionRecord],
    last_serial: u64,
) -> Result<Vec<(ObjectHash, Range<u64>)>> {
    let mut scan = VersionScan::default();
    scan.add_versions(metadata, versions).await?;
    let end_serial = scan.get_next_serial();
    if end_serial <= last_serial {
        let current = scan.current.iter();
        (scan.superseded).extend(current.map(|(&hash, &(_, start))| (hash, start..end_serial)));
    }
    Ok(scan.superseded)
}

impl VersionScan {
    /// Makes it cover the retained versions among `serials` that no summary covers.
    async fn update_references(
        &mut self,
        metadata: &MetadataStore,
        snapshot: &Snapshot,
        serials: Range<u64>,
    ) -> Result<()> {
        let head = &*snapshot.stored.head;
        let iterate_versions = |serial| snapshot.archive.iterate_versions_from(head, serial);
        // An older copy of the head gives the same serials to other versions.
        let is_foreign = self.last_version.is_some_and(|last| {
            let serial = last.id.serial();
            serial >= serials.end
                || (head.is_retained(serial) && iterate_versions(serial).next() != Some(&last))
        });
        let (mut versions, mut start) = (Vec::new(), serials.start);
        let summarized = list_summarized_ranges(head)
            .into_iter()
            .filter(|it| it.end > serials.start);
        for skipped in summarized.chain(std::iter::once(serials.end..serials.end)) {
            versions
                .extend(iterate_versions(start).take_while(|it| it.id.serial() < skipped.start));
            start = skipped.end;
        }
        let is_skipped = |version: &&VersionRecord| {
            let serial = version.id.serial();
            serial < self.get_next_serial() && !self.serials.contains(&serial)
        };
        if is_foreign
            || versions.iter().any(is_skipped)
            || (self.first_serial, self.repair_id) != (serials.start, head.repair_id)
        {
            *self = Self {
                first_serial: serials.start,
                repair_id: head.repair_id,
                ..Self::default()
            };
        }
        versions.retain(|it| it.id.serial() >= self.get_next_serial());
        self.serials.retain(|&serial| head.is_retained(serial));
        self.add_versions(metadata, &versions).await?;
        self.superseded
            .retain(|(_, serials)| retains_any(head, serials));
        Ok(())
    }

    fn iterate_live_hashes(&self, head: &Head) -> impl Iterator<Item = ObjectHash> {
        let end_serial = self.get_next_serial();
        let current = self.current.iter().filter_map(move |(&hash, &(_, start))| {
            retains_any(head, &(start..end_serial)).then_some(hash)
        });
        current.chain(self.superseded.iter().map(|(hash, _)| *hash))
    }

    /// `versions` are in ascending order, and follow `last_version`.
    async fn add_versions(
        &mut self,
        metadata: &MetadataStore,
        versions: &[&VersionRecord],
    ) -> Result<()> {
        for group in versions.chunks(READ_GROUP_SIZE) {
            let objects = self.read_versions(metadata, group).await?;
            for &&version in group {
                self.add_version(version, &objects);
            }
        }
        Ok(())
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
        self.serials.insert(version.id.serial());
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
