//! Divides a version's fragments into immutable chunks that versions share, and reads them back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join;
use serde::{Deserialize, Serialize};
use stagedex_core::{Fragment, FragmentId, Result};

use super::deletion_log::{DeletionEntry, DeletionLog};
use super::manifest_record::ManifestRecord;
use super::{MetadataStore, NewObjects, map_concurrently};
use crate::{FragmentList, Manifest, ObjectId};

/// A chunk holds the fragments of an aligned range of ids, as large as the ids in use fill.
/// Appends therefore write each entry three times, and a new deletion file rewrites at most 512 entries.
const CHUNK_ID_COUNTS: [FragmentId; 3] = [512, 64, 8];
/// With each object of the deletion log, a commit writes this fraction of the chunks again, those that
/// lack the oldest entries. The log therefore has about this many objects at most.
const MAX_LOG_OBJECT_COUNT: usize = 64;

/// An object of type `Vec<Fragment>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct FragmentChunk {
    pub id: ObjectId,
    /// From its first fragment to its last.
    pub fragment_ids: Range<FragmentId>,
    /// The position in the deletion log of the first entry that the chunk lacks.
    pub log_position: Option<u64>,
}

/// The objects that hold the fragments of one version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StoredFragments {
    /// In ascending order of `fragment_ids`. The manifest's record holds the fragments after the last.
    pub chunks: Vec<FragmentChunk>,
    pub log: DeletionLog,
}

impl StoredFragments {
    /// Returns the successor of `self`, which holds `previous`, and adds its new objects to `objects`.
    pub fn encode_successor(
        &self,
        previous: &FragmentList,
        manifest: &Manifest,
        objects: &mut NewObjects,
    ) -> Self {
        let changes = manifest.fragments.list_changes(previous);
        let mut log = self.log.clone();
        let mut reuse_chunk = |ids: &Range<FragmentId>| {
            let index = self
                .chunks
                .partition_point(|it| it.fragment_ids.start < ids.start);
            let mut chunk = self
                .chunks
                .get(index)
                .filter(|it| it.fragment_ids == *ids)?
                .clone();
            let [start, end] =
                [ids.start, ids.end].map(|id| changes.partition_point(|it| it.id < id));
            let entries = changes[start..end].iter().map(DeletionEntry::from_change);
            for entry in entries.collect::<Option<Vec<_>>>()? {
                chunk.log_position.get_or_insert(log.get_end_position());
                log.inline_entries.push(entry);
            }
            Some(chunk)
        };
        let ranges = split_fragments(manifest);
        let mut reused = Vec::from_iter(ranges.iter().map(&mut reuse_chunk));
        if log.needs_object() {
            let get_position = |chunk: &Option<FragmentChunk>| chunk.as_ref()?.log_position;
            let mut outdated =
                Vec::from_iter(reused.iter_mut().filter(|it| get_position(it).is_some()));
            outdated.sort_by_key(|it| get_position(it));
            for chunk in outdated
                .into_iter()
                .take(ranges.len().div_ceil(MAX_LOG_OBJECT_COUNT))
            {
                *chunk = None;
            }
        }
        let chunks = Vec::from_iter(reused.into_iter().zip(ranges).map(|(chunk, ids)| {
            chunk.unwrap_or_else(|| FragmentChunk {
                id: objects.add(&Vec::from_iter(
                    manifest.fragments.iterate_range(ids.clone()),
                )),
                fragment_ids: ids,
                log_position: None,
            })
        }));
        match chunks.iter().filter_map(|chunk| chunk.log_position).min() {
            Some(position) => log.finish_commit(position, objects),
            None => log = DeletionLog::default(),
        }
        Self { chunks, log }
    }

    /// Reads the fragments of `record`, except for those that it shares with `cached`.
    pub async fn load(
        metadata: &MetadataStore,
        record_id: ObjectId,
        record: &ManifestRecord,
        cached: Option<(&Self, &Manifest)>,
    ) -> Result<(Self, FragmentList)> {
        let mut reused = BTreeMap::new();
        if let Some((stored, manifest)) = cached {
            // Logged deletions cannot be undone.
            let is_usable = |it: &&FragmentChunk| {
                it.log_position.is_none() || manifest.version < record.version
            };
            reused.extend(
                stored
                    .chunks
                    .iter()
                    .filter(is_usable)
                    .map(|it| (it.id, it.fragment_ids.clone())),
            );
        }
        let log = record.deletion_log.clone().unwrap_or_default();
        let get_position = |index: usize| record.log_positions.get(index).copied().flatten();
        let mut chunk_ids = record.fragment_chunks.iter().enumerate();
        let needs_whole_log =
            chunk_ids.any(|(index, id)| get_position(index).is_some() && !reused.contains_key(id));
        let is_applied =
            |id| !needs_whole_log && cached.is_some_and(|(it, _)| it.log.objects.contains(id));
        let chunk_reads = (record.fragment_chunks.iter())
            .filter(|id| !reused.contains_key(id))
            .map(|&id| async move { Ok((id, metadata.read_fragment_chunk(id).await?)) });
        let log_reads =
            (log.objects.iter())
                .filter(|&id| !is_applied(id))
                .map(|&id| async move {
                    Ok((id, metadata.read_object::<Vec<DeletionEntry>>(id).await?))
                });
        let reads = try_join(map_concurrently(chunk_reads), map_concurrently(log_reads));
        let (contents, entries) = reads.await?;
        let contents = BTreeMap::from_iter(contents);

        let mut chunks = Vec::new();
        for (index, &id) in record.fragment_chunks.iter().enumerate() {
            let fragment_ids = match reused.get(&id) {
                Some(ids) => ids.clone(),
                None => compute_id_range(metadata, id, &contents[&id])?,
            };
            chunks.push(FragmentChunk {
                id,
                fragment_ids,
                log_position: get_position(index),
            });
        }
        check_chunk_order(metadata, record_id, record, &chunks)?;
        let mut fragments = cached
            .map(|(_, it)| it.fragments.clone())
            .unwrap_or_default();
        let read = chunks
            .iter()
            .filter_map(|chunk| contents.get(&chunk.id))
            .flatten();
        let kept_ranges = chunks
            .iter()
            .filter_map(|chunk| reused.get(&chunk.id).cloned());
        replace_fragments(
            &mut fragments,
            kept_ranges,
            &Vec::from_iter(read.chain(&record.inline_fragments)),
        );
        let objects = entries.iter().map(|(id, entries)| (*id, entries));
        for (id, entries) in objects.chain([(record_id, &log.inline_entries)]) {
            for entry in entries {
                let check = entry.check_ranges(&fragments);
                check.map_err(|cause| metadata.create_damage_error(id, cause))?;
                entry.apply_to(&mut fragments);
            }
        }
        Ok((Self { chunks, log }, fragments))
    }
}

/// Replaces the fragments outside `kept_ranges` by `others`. Both are in ascending order.
fn replace_fragments(
    fragments: &mut FragmentList,
    kept_ranges: impl Iterator<Item = Range<FragmentId>>,
    others: &[&Arc<Fragment>],
) {
    let (mut removed_ids, mut start_id) = (BTreeSet::new(), 0);
    for kept in kept_ranges.chain(Some(FragmentId::MAX..FragmentId::MAX)) {
        removed_ids.extend(
            fragments
                .iterate_range(start_id..kept.start)
                .map(|it| it.id),
        );
        start_id = kept.end;
    }
    for &fragment in others {
        removed_ids.remove(&fragment.id);
        if fragments.find(fragment.id) != Some(fragment) {
            fragments.insert(fragment.clone());
        }
    }
    for id in removed_ids {
        fragments.remove(id);
    }
}

/// Fails unless `fragments`, the content of the object `id`, are in ascending order and not empty.
fn compute_id_range(
    metadata: &MetadataStore,
    id: ObjectId,
    fragments: &[Arc<Fragment>],
) -> Result<Range<FragmentId>> {
    match fragments.first().zip(fragments.last()) {
        Some((first, last)) if fragments.is_sorted_by(|a, b| a.id < b.id) => {
            Ok(first.id..last.id.saturating_add(1))
        }
        _ => Err(metadata
            .create_damage_error(id, "its fragment ids are not an ascending sequence".into())),
    }
}

/// Fails if the ranges of `chunks` and of the inline fragments of `record` are not in ascending order.
fn check_chunk_order(
    metadata: &MetadataStore,
    record_id: ObjectId,
    record: &ManifestRecord,
    chunks: &[FragmentChunk],
) -> Result<()> {
    let mut ranges = Vec::from_iter(chunks.iter().map(|it| (it.id, it.fragment_ids.clone())));
    if !record.inline_fragments.is_empty() {
        ranges.push((
            record_id,
            compute_id_range(metadata, record_id, &record.inline_fragments)?,
        ));
    }
    ranges.push((record_id, record.next_fragment_id..FragmentId::MAX));
    match ranges
        .windows(2)
        .find(|pair| pair[0].1.end > pair[1].1.start)
    {
        Some(pair) => Err(metadata.create_contradiction_error(pair[0].0, pair[1].0)),
        None => Ok(()),
    }
}

/// Returns the [`FragmentChunk::fragment_ids`] of each chunk of `manifest`.
fn split_fragments(manifest: &Manifest) -> Vec<Range<FragmentId>> {
    let (fragments, mut ranges, mut start_id) = (&manifest.fragments, Vec::new(), 0);
    for id_count in CHUNK_ID_COUNTS {
        let end_id = manifest.next_fragment_id / id_count * id_count;
        while let Some(first) = fragments.iterate_range(start_id..end_id).next() {
            start_id = (first.id / id_count + 1) * id_count;
            let last = fragments.iterate_range(first.id..start_id).next_back();
            ranges.push(first.id..last.unwrap_or(first).id + 1);
        }
        start_id = end_id;
    }
    ranges
}
