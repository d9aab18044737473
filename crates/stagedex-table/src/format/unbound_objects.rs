//! Checks that an object of format 1 or 2, which is not bound to its key, has the right content.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Error, FileRef, Result, Segment};
use twox_hash::XxHash3_64;

use super::{MetadataStore, StoredManifest};
use crate::{Head, IndexSegment, ObjectId, Operation, Outcome};

/// The last format whose records are valid at any key.
const LAST_UNBOUND_FORMAT_VERSION: u16 = 2;

/// Returns the index of the last unbound one of `chunks` whose last commit is followed by a version
/// without an outcome, and the serial of that version. Each version has one, and they expire in order.
pub(super) fn find_missing_outcome<'a>(
    head: &'a Head,
    chunks: &[&'a [Outcome]],
    builds: impl Iterator<Item = &'a Outcome>,
) -> Option<(usize, u64)> {
    let is_unbound = |it: &Outcome| it.transaction.format_version <= LAST_UNBOUND_FORMAT_VERSION;
    // A repair has rewritten every chunk, and may have lost outcomes.
    if head.repair_id.is_some()
        || !chunks
            .iter()
            .any(|chunk| chunk.last().is_some_and(is_unbound))
    {
        return None;
    }
    // A drop has the serial of an earlier commit.
    let get_serial = |outcome: &Outcome| {
        let committed = outcome.result.as_ref().ok()?;
        (outcome.transaction.operation != Operation::Drop).then(|| committed.version.serial())
    };
    let build_serials = BTreeSet::from_iter(builds.filter_map(get_serial));
    let others = chunks
        .iter()
        .copied()
        .flatten()
        .chain(&head.recent_outcomes);
    let other_serials = BTreeSet::from_iter(others.filter_map(get_serial));
    let find_gap = |(index, chunk): (usize, &&[Outcome])| {
        chunk.last().filter(|last| is_unbound(last))?;
        let last_serial = chunk.iter().filter_map(get_serial).max()?;
        let serial = (last_serial + 1..head.next_serial).find(|it| !build_serials.contains(it))?;
        (!other_serials.contains(&serial)).then_some((index, serial))
    };
    chunks.iter().enumerate().rev().find_map(find_gap)
}

impl MetadataStore {
    pub(super) fn create_contradiction_error(&self, id: ObjectId, other_id: ObjectId) -> Error {
        let other_path = self.layout.get_metadata_path(other_id);
        let cause = format!(
            "its fragment ids contradict those of {other_path}, so one of the two has the content \
             of another object"
        );
        self.create_damage_error(id, cause)
    }

    pub(super) fn check_file_paths<'a>(
        &self,
        id: ObjectId,
        mut files: impl Iterator<Item = &'a FileRef>,
    ) -> Result<()> {
        let prefix = self.layout.get_prefix() + "/";
        let Some(file) = files.find(|file| !file.path.starts_with(&prefix)) else {
            return Ok(());
        };
        let cause = format!("it refers to {}, a file of another table", file.path);
        Err(self.create_damage_error(id, cause))
    }
}

impl StoredManifest {
    /// Fails if a chunk differs from the hash that release 0.4.0 recorded for it.
    pub(super) fn check_chunk_hashes(&self, metadata: &MetadataStore) -> Result<()> {
        if self.chunk_hashes.is_empty() {
            return Ok(());
        }
        for (chunk, hash) in self.hash_chunks() {
            if self
                .chunk_hashes
                .get(&chunk)
                .is_some_and(|&expected| hash != expected)
            {
                let cause = "it has other files or columns than its manifest records".into();
                return Err(metadata.create_damage_error(chunk, cause));
            }
        }
        Ok(())
    }

    /// Returns the hash of each chunk's file paths and column counts.
    fn hash_chunks(&self) -> impl Iterator<Item = (ObjectId, u64)> {
        let fragment_hashes = self.fragments.chunks.iter().map(|chunk| {
            let fragments = self
                .manifest
                .fragments
                .iterate_range(chunk.fragment_ids.clone());
            let column_count: u64 = fragments.clone().map(|f| f.column_bytes.len() as u64).sum();
            (
                chunk.id,
                hash_paths(fragments.flat_map(|f| f.iterate_files())) ^ column_count,
            )
        });
        let segments = self.segment_chunks.values();
        fragment_hashes.chain(segments.map(|(id, segment)| (*id, hash_paths(segment.files.iter()))))
    }

    /// Fails if one of `read_segments` violates an invariant of every commit, and so has another
    /// chunk's content.
    pub(super) fn check_segments<'a>(
        &self,
        metadata: &MetadataStore,
        read_segments: impl Iterator<Item = &'a Arc<Segment>>,
    ) -> Result<()> {
        let Some(min_id) = read_segments.filter_map(|it| it.fragment_ids.min()).min() else {
            return Ok(());
        };
        let end_id = self.manifest.next_fragment_id;
        let create_error = |id, other_id| Err(metadata.create_contradiction_error(id, other_id));
        for index in &self.manifest.indexes {
            let mut coverage = RoaringBitmap::new();
            for entry in index
                .segments
                .iter()
                .filter(|it| it.segment.fragment_ids.max() >= Some(min_id))
            {
                let (id, fragment_ids) = (
                    self.segment_chunks[&entry.id].0,
                    &entry.segment.fragment_ids,
                );
                if fragment_ids.max() >= Some(end_id) {
                    return create_error(id, self.id);
                }
                let overlaps =
                    |other: &&IndexSegment| !other.segment.fragment_ids.is_disjoint(fragment_ids);
                if !coverage.is_disjoint(fragment_ids)
                    && let Some(other) = index.segments.iter().find(overlaps)
                {
                    return create_error(id, self.segment_chunks[&other.id].0);
                }
                coverage |= fragment_ids;
            }
        }
        Ok(())
    }
}

fn hash_paths<'a>(files: impl Iterator<Item = &'a FileRef>) -> u64 {
    let mut hasher = XxHash3_64::new();
    files.for_each(|file| hasher.write(file.path.as_bytes()));
    hasher.finish()
}
