//! The versions and outcomes that have moved out of the head, so that its size stays flat.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join3;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result};

use super::unbound_objects::find_missing_outcome;
use super::{MetadataObject, MetadataStore, NewObjects, StoredHead, map_concurrently};
use crate::{ArchivedOutcomes, Head, ObjectId, Outcome, VersionId, VersionRecord};

/// The head spills once it holds this many outcomes, or this many bytes of writers' data in them.
const MAX_HEAD_OUTCOME_COUNT: usize = 32;
const MAX_HEAD_OUTCOME_BYTES: usize = 16 << 10;
/// A spill rewrites the last chunk until it has this many entries, which keeps the record short.
const CHUNK_ENTRY_COUNT: usize = 1024;
/// A chunk is also full with this many bytes of grouped writes.
const CHUNK_OUTCOME_BYTES: usize = 256 << 10;
/// Outcomes of builds carry their requests, and so are much larger than the others.
const BUILD_CHUNK_ENTRY_COUNT: usize = 64;

pub(crate) fn is_damage(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::DamagedFile { .. })
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ArchiveRecord {
    /// Objects of type `Vec<VersionRecord>`, each with its first serial.
    pub versions: Vec<(u64, ObjectId)>,
    /// Objects of type `Vec<Outcome>`. Builds are apart because their outcomes last longer.
    pub build_outcomes: Vec<ObjectId>,
    pub other_outcomes: Vec<ObjectId>,
    /// For each chunk of outcomes, the Unix time in milliseconds of the leader that first listed it.
    #[serde(default)]
    pub write_times_ms: Vec<(ObjectId, u64)>,
}

impl ArchiveRecord {
    pub async fn read(metadata: &MetadataStore, head: &Head) -> Result<Self> {
        match head.archive {
            Some(id) => metadata.read_object(id).await,
            None => Ok(Self::default()),
        }
    }

    async fn read_latest(metadata: &MetadataStore) -> Result<Self> {
        let read = |stored: StoredHead| async move { Self::read(metadata, &stored.head).await };
        metadata.read_with_head(None, read).await
    }

    fn iterate_chunks(&self) -> impl Iterator<Item = ObjectId> {
        let version_chunks = self.versions.iter().map(|(_, id)| id);
        let outcome_chunks = self.build_outcomes.iter().chain(&self.other_outcomes);
        version_chunks.chain(outcome_chunks).copied()
    }
}

impl MetadataStore {
    /// Returns the error of each damaged object of the archive, which a leader needs for any commit.
    pub async fn verify_archive(&self) -> Result<Vec<Error>> {
        let record = match ArchiveRecord::read_latest(self).await {
            Err(error) if is_damage(&error) => return Ok(vec![error]),
            result => result?,
        };
        let mut errors = BTreeMap::new();
        for (index, id) in record.iterate_chunks().enumerate() {
            let result = if index < record.versions.len() {
                self.read_object::<Vec<VersionRecord>>(id).await.map(drop)
            } else {
                self.read_object::<Vec<Outcome>>(id).await.map(drop)
            };
            match result {
                Err(error) if is_damage(&error) => _ = errors.insert(id, error),
                result => result?,
            }
        }
        if errors.is_empty() {
            // Each object is intact, but one of format 1 or 2 may have the content of another.
            let read = |stored: StoredHead| async move {
                Archive::default().reload(self, &stored.head).await
            };
            return match self.read_with_head(None, read).await {
                Err(error) if is_damage(&error) => Ok(vec![error]),
                result => result.map(|_| Vec::new()),
            };
        }
        // A chunk that the archive has replaced meanwhile may have been swept.
        let latest = ArchiveRecord::read_latest(self).await?;
        let errors = latest.iterate_chunks().filter_map(|id| errors.remove(&id));
        Ok(errors.collect())
    }
}

/// Returns the record of `version`, which `head` must retain.
pub(crate) async fn find_version(
    metadata: &MetadataStore,
    head: &Head,
    version: VersionId,
) -> Result<VersionRecord> {
    let find = |records: &[VersionRecord]| records.iter().find(|r| r.id == version).copied();
    let mut record = find(&head.recent_versions);
    if record.is_none() {
        let chunks = ArchiveRecord::read(metadata, head).await?.versions;
        if let Some((_, id)) = chunks.iter().rfind(|chunk| chunk.0 <= version.serial()) {
            record = find(&metadata.read_object::<Vec<_>>(*id).await?);
        }
    }
    if record.is_none() {
        // This names the object that lacks the record.
        list_versions(metadata, head).await?;
    }
    record.ok_or_else(|| Error::internal(format!("{version:?} is retained, but has no record")))
}

/// Returns the retained versions of all incarnations, oldest first.
pub(super) async fn list_versions(
    metadata: &MetadataStore,
    head: &Head,
) -> Result<Vec<VersionRecord>> {
    let record = ArchiveRecord::read(metadata, head).await?;
    let ids = record.versions.iter().map(|(_, id)| *id).collect();
    let archive = Archive {
        versions: ChunkList::default().reload(metadata, ids).await?,
        ..Archive::default()
    };
    archive.check_serials(metadata, head, &record.versions)?;
    Ok(archive.iterate_versions(head).copied().collect())
}

/// Chunks in the order in which they were written. Only a damaged one is empty.
#[derive(Clone)]
pub(crate) struct ChunkList<T>(Vec<(ObjectId, Arc<Vec<T>>)>);

impl<T> Default for ChunkList<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone + Serialize> ChunkList<T>
where
    Vec<T>: MetadataObject,
{
    fn from_entries(entries: &[T], entry_count: usize, objects: &mut NewObjects) -> Self {
        let create_chunk = |chunk: &[T]| (objects.add(chunk), Arc::new(chunk.to_vec()));
        Self(entries.chunks(entry_count).map(create_chunk).collect())
    }

    pub fn list_ids(&self) -> Vec<ObjectId> {
        self.0.iter().map(|(id, _)| *id).collect()
    }

    pub fn iterate_entries(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.0.iter().flat_map(|(_, entries)| entries.iter())
    }

    /// Iterates over the entries of the chunks that `other` lacks.
    fn iterate_difference(&self, other: &Self) -> impl Iterator<Item = &T> {
        let shared: BTreeSet<ObjectId> = other.list_ids().into_iter().collect();
        let chunks = self.0.iter().filter(move |(id, _)| !shared.contains(id));
        chunks.flat_map(|(_, entries)| entries.iter())
    }

    /// Returns the chunks `ids`, reading those that this list lacks.
    async fn reload(&self, metadata: &MetadataStore, ids: Vec<ObjectId>) -> Result<Self> {
        let cached = &self.collect_intact_chunks();
        let reads = ids.into_iter().map(|id| async move {
            match cached.get(&id) {
                Some(entries) => Ok((id, entries.clone())),
                None => Ok((id, Arc::new(metadata.read_object(id).await?))),
            }
        });
        map_concurrently(reads).await.map(Self)
    }

    /// Like [`Self::reload`], but a damaged chunk is empty. Also returns the errors of those.
    async fn reload_intact(
        &self,
        metadata: &MetadataStore,
        ids: Vec<ObjectId>,
    ) -> Result<(Self, BTreeMap<ObjectId, Error>)> {
        let cached = &self.collect_intact_chunks();
        let reads = ids.into_iter().map(|id| async move {
            match cached.get(&id) {
                Some(entries) => Ok((id, Ok(entries.clone()))),
                None => match metadata.read_object(id).await {
                    Err(error) if !is_damage(&error) => Err(error),
                    result => Ok((id, result.map(Arc::new))),
                },
            }
        });
        let (mut chunks, mut errors) = (Vec::new(), BTreeMap::new());
        for (id, result) in map_concurrently(reads).await? {
            chunks.push((id, result.clone().unwrap_or_default()));
            errors.extend(result.err().map(|error| (id, error)));
        }
        Ok((Self(chunks), errors))
    }

    fn collect_intact_chunks(&self) -> BTreeMap<ObjectId, Arc<Vec<T>>> {
        let chunks = self.0.iter().filter(|(_, entries)| !entries.is_empty());
        chunks.cloned().collect()
    }

    fn append(&mut self, mut entries: Vec<T>, entry_count: usize, objects: &mut NewObjects) {
        if entries.is_empty() {
            return;
        }
        if let Some((_, last)) = self
            .0
            .pop_if(|(_, last)| (1..entry_count).contains(&last.len()))
        {
            entries.splice(..0, last.iter().cloned());
        }
        self.0.push((objects.add(&entries), Arc::new(entries)));
    }
}

impl ChunkList<Outcome> {
    /// Returns the oldest chunks, without which the others hold at most `max_bytes`.
    pub fn list_excess_chunks(&self, max_bytes: usize) -> Vec<ObjectId> {
        let mut total_bytes = 0;
        let excess = self.0.iter().rev().skip_while(|(_, outcomes)| {
            total_bytes += count_bytes(outcomes);
            total_bytes <= max_bytes
        });
        let mut ids: Vec<_> = excess.map(|(id, _)| *id).collect();
        ids.reverse();
        ids
    }
}

fn count_bytes(outcomes: &[Outcome]) -> usize {
    outcomes.iter().map(Outcome::count_bytes).sum()
}

/// Returns the first serial after the chunk `index` of `chunks`, which are [`ArchiveRecord::versions`].
fn get_end_serial(head: &Head, chunks: &[(u64, ObjectId)], index: usize) -> u64 {
    let next_chunk = chunks.get(index + 1);
    next_chunk.map_or(get_first_recent_serial(head), |(serial, _)| *serial)
}

fn get_first_recent_serial(head: &Head) -> u64 {
    let first = head.recent_versions.first();
    first.map_or(head.next_serial, |record| record.id.serial())
}

/// Returns one of `serials` that `head` retains.
fn find_retained_serial(head: &Head, serials: Range<u64>) -> Option<u64> {
    [serials.start, head.expiry_serial]
        .into_iter()
        .chain(head.held_serials.iter().copied())
        .chain(head.long_lease_serials.iter().map(|range| range.start))
        .find(|serial| serials.contains(serial) && head.is_retained(*serial))
}

/// Fails if `records` do not fit the chunk `index` of `chunks`, which are [`ArchiveRecord::versions`].
pub(super) fn check_chunk_serials(
    metadata: &MetadataStore,
    head: &Head,
    chunks: &[(u64, ObjectId)],
    index: usize,
    records: &[VersionRecord],
) -> Result<()> {
    let (Some(record_id), Some(first), Some(last)) =
        (head.archive, records.first(), records.last())
    else {
        return Ok(());
    };
    let actual = first.id.serial()..last.id.serial() + 1;
    let expected = chunks[index].0..get_end_serial(head, chunks, index);
    if actual.start != expected.start
        || actual.end > expected.end
        || find_retained_serial(head, actual.end..expected.end).is_some()
    {
        let cause = format!(
            "it has the serials {actual:?}, expected {expected:?}, so it or {} has the content of \
             another object",
            metadata.layout.get_metadata_path(record_id)
        );
        return Err(metadata.create_damage_error(chunks[index].1, cause));
    }
    Ok(())
}

/// A whole archive, as the leader keeps it in memory.
#[derive(Clone, Default)]
pub(crate) struct Archive {
    versions: ChunkList<VersionRecord>,
    pub build_outcomes: ChunkList<Outcome>,
    pub other_outcomes: ChunkList<Outcome>,
    /// For each damaged chunk of `versions`, the serials that it may hold, and its error.
    damaged_versions: BTreeMap<ObjectId, (Range<u64>, Error)>,
    /// Set if the stored record lists damaged chunks of outcomes that this archive omits.
    pub outcome_error: Option<Error>,
    /// See [`ArchiveRecord::write_times_ms`].
    write_times_ms: BTreeMap<ObjectId, u64>,
}

impl Archive {
    /// Adds the chunks of `versions` and `outcomes`, which are oldest first, to `objects`.
    pub fn from_entries(
        versions: &[VersionRecord],
        outcomes: Vec<Outcome>,
        objects: &mut NewObjects,
    ) -> Self {
        let (builds, others): (Vec<_>, Vec<_>) = (outcomes.into_iter())
            .partition(|outcome| outcome.transaction.operation.is_listed_build());
        Self {
            versions: ChunkList::from_entries(versions, CHUNK_ENTRY_COUNT, objects),
            build_outcomes: ChunkList::from_entries(&builds, BUILD_CHUNK_ENTRY_COUNT, objects),
            other_outcomes: ChunkList::from_entries(&others, CHUNK_ENTRY_COUNT, objects),
            ..Self::default()
        }
    }

    pub fn iterate_outcomes(&self) -> impl Iterator<Item = &Outcome> {
        (self.build_outcomes.iterate_entries()).chain(self.other_outcomes.iterate_entries())
    }

    /// Returns the archive of `head`, reading only the chunks that this one lacks.
    pub async fn reload(&self, metadata: &MetadataStore, head: &Head) -> Result<Self> {
        let record = ArchiveRecord::read(metadata, head).await?;
        let version_ids = record.versions.iter().map(|(_, id)| *id).collect();
        let (versions, build_outcomes, other_outcomes) = try_join3(
            self.versions.reload(metadata, version_ids),
            self.build_outcomes.reload(metadata, record.build_outcomes),
            self.other_outcomes.reload(metadata, record.other_outcomes),
        )
        .await?;
        let archive = Self {
            versions,
            build_outcomes,
            other_outcomes,
            write_times_ms: record.write_times_ms.into_iter().collect(),
            ..Self::default()
        };
        archive.check_serials(metadata, head, &record.versions)?;
        match archive.find_incomplete_outcomes(metadata, head) {
            Some((_, error)) => Err(error),
            None => Ok(archive),
        }
    }

    /// Like [`Self::reload`], but tolerates damaged chunks. One of versions stays listed until they
    /// have expired. One of outcomes is omitted with all earlier ones, in the order of expiry, so a
    /// result with an `outcome_error` may be used only if all archived outcomes may expire.
    ///
    /// Fails if the cause may be a record with earlier content, since that also lacks outcomes.
    pub async fn reload_intact(&self, metadata: &MetadataStore, head: &Head) -> Result<Self> {
        let record = ArchiveRecord::read(metadata, head).await?;
        let version_ids = record.versions.iter().map(|(_, id)| *id).collect();
        let ((versions, mut version_errors), builds, others) = try_join3(
            self.versions.reload_intact(metadata, version_ids),
            self.build_outcomes
                .reload_intact(metadata, record.build_outcomes),
            self.other_outcomes
                .reload_intact(metadata, record.other_outcomes),
        )
        .await?;
        for (id, error) in &version_errors {
            // The chunks of an earlier record may have been swept.
            let path = metadata.layout.get_metadata_path(*id);
            if metadata.store.get_object_info(&path).await?.is_none() {
                return Err(error.clone());
            }
        }
        let mut outcome_error = None;
        let [build_outcomes, other_outcomes] = [builds, others].map(|(mut list, mut errors)| {
            if let Some(index) = list.0.iter().rposition(|(id, _)| errors.contains_key(id)) {
                outcome_error = errors.remove(&list.0[index].0);
                list.0.drain(..=index);
            }
            list
        });
        let chunks = record.versions.iter().enumerate();
        let damaged_versions = chunks.filter_map(|(index, &(serial, id))| {
            let serials = serial..get_end_serial(head, &record.versions, index);
            Some((id, (serials, version_errors.remove(&id)?)))
        });
        let mut archive = Self {
            versions,
            build_outcomes,
            other_outcomes,
            damaged_versions: damaged_versions.collect(),
            outcome_error,
            write_times_ms: record.write_times_ms.into_iter().collect(),
        };
        archive.check_serials(metadata, head, &record.versions)?;
        if let Some((index, error)) = archive.find_incomplete_outcomes(metadata, head) {
            archive.other_outcomes.0.drain(..=index);
            archive.outcome_error = Some(error);
        }
        Ok(archive)
    }

    /// Returns the index and the error of the last chunk of `other_outcomes` that lacks a commit.
    fn find_incomplete_outcomes(
        &self,
        metadata: &MetadataStore,
        head: &Head,
    ) -> Option<(usize, Error)> {
        let chunks = &self.other_outcomes.0;
        let outcomes = Vec::from_iter(chunks.iter().map(|(_, outcomes)| outcomes.as_slice()));
        let builds = self.build_outcomes.iterate_entries();
        let (index, serial) = find_missing_outcome(head, &outcomes, builds)?;
        let cause = format!(
            "no outcome has the serial {serial}, which follows its last commit, so it has the \
             content of another object"
        );
        Some((index, metadata.create_damage_error(chunks[index].0, cause)))
    }

    /// Fails if [`Self::iterate_versions`] omits the versions of a damaged chunk.
    pub fn check_version_chunks(&self) -> Result<()> {
        let first = self.damaged_versions.values().next();
        first.map_or(Ok(()), |(_, error)| Err(error.clone()))
    }

    /// Fails if an intact object lacks a version that `head` retains, and so has the content
    /// of another. `chunks` are the [`ArchiveRecord::versions`] of this archive.
    fn check_serials(
        &self,
        metadata: &MetadataStore,
        head: &Head,
        chunks: &[(u64, ObjectId)],
    ) -> Result<()> {
        let Some(record_id) = head.archive else {
            return Ok(());
        };
        let first_serial = chunks
            .first()
            .map_or(get_first_recent_serial(head), |(serial, _)| *serial);
        if let Some(serial) = find_retained_serial(head, 0..first_serial) {
            let cause = format!("it lists no chunk for the retained serial {serial}");
            return Err(metadata.create_damage_error(record_id, cause));
        }
        for (index, (_, records)) in self.versions.0.iter().enumerate() {
            check_chunk_serials(metadata, head, chunks, index, records)?;
        }
        Ok(())
    }

    /// Iterates over the versions that `head` retains, oldest first.
    pub fn iterate_versions<'a>(
        &'a self,
        head: &'a Head,
    ) -> impl Iterator<Item = &'a VersionRecord> {
        let records = self.versions.iterate_entries().chain(&head.recent_versions);
        records.filter(|record| head.is_retained(record.id.serial()))
    }

    /// Like [`Self::iterate_versions`], from `first_serial` on. It visits no earlier version.
    pub fn iterate_versions_from<'a>(
        &'a self,
        head: &'a Head,
        first_serial: u64,
    ) -> impl Iterator<Item = &'a VersionRecord> {
        let is_earlier = move |record: &VersionRecord| record.id.serial() < first_serial;
        let chunks = self.versions.0.iter().map(|(_, records)| &**records);
        let chunks = chunks.chain([&head.recent_versions]);
        let chunks = chunks.skip_while(move |records| records.last().is_none_or(is_earlier));
        let records =
            chunks.flat_map(move |records| &records[records.partition_point(is_earlier)..]);
        records.filter(|record| head.is_retained(record.id.serial()))
    }

    /// Returns a time on a leader's wall clock that is after each commit in the chunk of outcomes `id`.
    /// Earlier releases recorded none, so that of the latest commit stands for it.
    pub fn get_write_time(&self, head: &Head, id: ObjectId) -> Duration {
        let latest_time_ms = head.latest.map_or(0, |latest| latest.timestamp_ms);
        Duration::from_millis(*self.write_times_ms.get(&id).unwrap_or(&latest_time_ms))
    }

    /// Like [`Self::get_write_time`], for the newest chunk, which may be damaged and so omitted.
    pub fn get_last_write_time(&self, head: &Head) -> Duration {
        let last_id = self.write_times_ms.keys().next_back().copied();
        (last_id.or(head.archive)).map_or(Duration::ZERO, |id| self.get_write_time(head, id))
    }

    pub fn list_chunks(&self) -> Vec<ObjectId> {
        let outcome_chunks = [&self.build_outcomes, &self.other_outcomes].map(ChunkList::list_ids);
        [self.versions.list_ids(), outcome_chunks.concat()].concat()
    }

    /// Changes `outcomes` from those of `previous` to those of this archive.
    pub fn update_outcomes(&self, previous: &Self, outcomes: &mut ArchivedOutcomes) {
        let lists = [
            (&previous.build_outcomes, &self.build_outcomes),
            (&previous.other_outcomes, &self.other_outcomes),
        ];
        for (old, new) in lists {
            old.iterate_difference(new)
                .for_each(|outcome| outcomes.remove(outcome));
        }
        for (old, new) in lists {
            new.iterate_difference(old)
                .for_each(|outcome| outcomes.insert(outcome.clone()));
        }
    }

    /// Returns the archive without `expired_chunks` and without chunks of only expired versions,
    /// or `None` if it has none of them and its stored record lists no omitted chunk.
    pub fn trim(&self, head: &Head, expired_chunks: &[ObjectId]) -> Option<Self> {
        let mut next = self.clone();
        let is_retained = |record: &VersionRecord| head.is_retained(record.id.serial());
        let damaged = &mut next.damaged_versions;
        damaged.retain(|_, (serials, _)| serials.clone().any(|serial| head.is_retained(serial)));
        next.versions
            .0
            .retain(|(id, records)| records.iter().any(is_retained) || damaged.contains_key(id));
        for list in [&mut next.build_outcomes, &mut next.other_outcomes] {
            list.0.retain(|(id, _)| !expired_chunks.contains(id));
        }
        let omits_chunks = next.outcome_error.take().is_some();
        (omits_chunks || next.list_chunks() != self.list_chunks()).then_some(next)
    }

    /// If `previous` is full, moves its outcomes and the superseded versions from its successor
    /// `head` to a new archive.
    ///
    /// Only outcomes that are already published move, so a chunk's timestamp in the store is a
    /// safe start for their retention time, however long the swap is delayed.
    pub fn spill(
        &self,
        previous: &Head,
        head: &mut Head,
        objects: &mut NewObjects,
    ) -> Option<Self> {
        let outcomes = &previous.recent_outcomes;
        if outcomes.len() < MAX_HEAD_OUTCOME_COUNT && count_bytes(outcomes) < MAX_HEAD_OUTCOME_BYTES
        {
            return None;
        }
        let (builds, others) = head
            .recent_outcomes
            .drain(..outcomes.len())
            .partition(|outcome| outcome.transaction.operation.is_listed_build());
        let version_count = head.recent_versions.len().saturating_sub(1);
        let versions = head.recent_versions.drain(..version_count).collect();
        let mut next = self.clone();
        next.outcome_error = None;
        next.versions.append(versions, CHUNK_ENTRY_COUNT, objects);
        next.build_outcomes
            .append(builds, BUILD_CHUNK_ENTRY_COUNT, objects);
        let last_chunk = self.other_outcomes.0.last();
        let is_full = last_chunk.is_some_and(|(_, last)| count_bytes(last) >= CHUNK_OUTCOME_BYTES);
        let entry_count = if is_full { 0 } else { CHUNK_ENTRY_COUNT };
        next.other_outcomes.append(others, entry_count, objects);
        Some(next)
    }

    /// Adds the record that lists the chunks, unless there are none.
    pub fn encode(&mut self, objects: &mut NewObjects) -> Option<ObjectId> {
        let now_ms = objects.get_unix_time().as_millis() as u64;
        let outcome_chunks = [&self.build_outcomes, &self.other_outcomes].map(ChunkList::list_ids);
        let add_time = |id| (id, *self.write_times_ms.get(&id).unwrap_or(&now_ms));
        self.write_times_ms = outcome_chunks.concat().into_iter().map(add_time).collect();
        let versions = self.versions.0.iter();
        let record = ArchiveRecord {
            versions: versions
                .map(|(id, records)| match self.damaged_versions.get(id) {
                    Some((serials, _)) => (serials.start, *id),
                    None => (records[0].id.serial(), *id),
                })
                .collect(),
            build_outcomes: self.build_outcomes.list_ids(),
            other_outcomes: self.other_outcomes.list_ids(),
            write_times_ms: self.write_times_ms.clone().into_iter().collect(),
        };
        (!self.list_chunks().is_empty()).then(|| objects.add(&record))
    }
}
