//! Unites the rows that a transaction deletes with each fragment's earlier deletions.
//!
//! A commit writes few files, however many fragments it changes. The other offsets stay inline in the
//! manifest, until a later commit writes their fragment's file. See `journal/inline-deletions.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use stagedex_core::{DeletionFile, FragmentId, Result, RowAddress, RowChecksum};
use stagedex_rows::FragmentMetadata;
use stagedex_storage::EncodedFile;
use stagedex_table::Manifest;

use crate::key_set::KeyMatch;
use crate::transaction::WriteTransaction;

/// A commit writes up to this many files, at once.
const DELETION_FILE_COUNT: usize = 32;
/// A new file rewrites the manifest's chunk of this many ids, so a commit prefers files of one chunk.
const CHUNK_ID_COUNT: FragmentId = 512;
/// A fragment with more inline offsets gets a file in any case.
const MAX_INLINE_OFFSET_COUNT: u64 = 256;

pub(crate) type RowOffsets = BTreeMap<FragmentId, RoaringBitmap>;
pub(crate) type DeletionFiles = BTreeMap<FragmentId, DeletionFile>;

pub(crate) fn compute_checksum(id: FragmentId, offsets: &RoaringBitmap) -> RowChecksum {
    offsets
        .iter()
        .map(|offset| RowAddress::new(id, offset))
        .collect()
}

pub(crate) fn insert_row(rows: &mut RowOffsets, address: RowAddress) {
    rows.entry(address.fragment_id())
        .or_default()
        .insert(address.offset());
}

pub(crate) fn contains_row(rows: &RowOffsets, address: RowAddress) -> bool {
    rows.get(&address.fragment_id())
        .is_some_and(|offsets| offsets.contains(address.offset()))
}

pub(crate) fn collect_stored_rows(matches: &[KeyMatch]) -> RowOffsets {
    let mut rows = RowOffsets::new();
    for found in matches {
        insert_row(&mut rows, found.stored);
    }
    rows
}

/// The rows of the table that a transaction deletes.
#[derive(Default)]
pub(crate) struct MatchedRows(BTreeMap<FragmentId, FragmentMatch>);

#[derive(Default)]
struct FragmentMatch {
    /// Those that no other transaction is known to have deleted.
    offsets: RoaringBitmap,
    /// The fragment's deletions that `offsets` are known to exclude.
    base: Option<DeletionFile>,
    /// The union of `offsets` and `base`.
    union: Option<DeletionFile>,
}

impl FragmentMatch {
    fn count_inline_offsets(&self) -> u64 {
        let base_count = self.base.as_ref().map_or(0, |it| it.inline_offsets.len());
        self.offsets.len() + base_count as u64
    }

    fn unite_inline(&self, id: FragmentId) -> DeletionFile {
        let mut union = self.base.clone().unwrap_or_default();
        let offsets = RoaringBitmap::from_iter(&*union.inline_offsets) | &self.offsets;
        union.inline_offsets = offsets.iter().collect();
        union.rows += compute_checksum(id, &self.offsets);
        union
    }
}

impl MatchedRows {
    /// `rows` are of fragments that have no matches yet. They have no base, so each is checked against
    /// the fragment's deletions before it is counted: a row that counted twice would drop a live one.
    pub fn add_rows(&mut self, rows: RowOffsets) {
        for (id, offsets) in rows {
            self.0.insert(
                id,
                FragmentMatch {
                    offsets,
                    ..FragmentMatch::default()
                },
            );
        }
    }

    pub fn contains(&self, address: RowAddress) -> bool {
        self.0
            .get(&address.fragment_id())
            .is_some_and(|found| found.offsets.contains(address.offset()))
    }

    pub fn count_rows(&self) -> u64 {
        self.0.values().map(|found| found.offsets.len()).sum()
    }
}

/// Moves the fragments that get a new file to the start of `pending`, and returns their number.
fn select_files(pending: &mut [(FragmentId, &mut FragmentMatch)]) -> usize {
    if pending.len() <= DELETION_FILE_COUNT {
        return pending.len();
    }
    pending.sort_by_key(|(_, found)| Reverse(found.count_inline_offsets()));
    let chunk_index = pending[0].0 / CHUNK_ID_COUNT;
    let required_count = pending
        .partition_point(|(_, found)| found.count_inline_offsets() > MAX_INLINE_OFFSET_COUNT);
    let optional = &mut pending[required_count..];
    optional.sort_by_key(|(id, _)| id / CHUNK_ID_COUNT != chunk_index);
    let optional_count = optional.partition_point(|(id, _)| id / CHUNK_ID_COUNT == chunk_index);
    required_count.max(DELETION_FILE_COUNT.min(required_count + optional_count))
}

impl WriteTransaction<'_> {
    /// Removes the rows that are not live in `manifest` from `matches`.
    pub async fn retain_live_rows(
        &self,
        manifest: &Arc<Manifest>,
        matches: &mut MatchedRows,
    ) -> Result<()> {
        matches
            .0
            .retain(|&id, _| manifest.find_fragment(id).is_some());
        let mut changed = Vec::new();
        for (&id, found) in &mut matches.0 {
            let deletions = manifest
                .find_fragment(id)
                .and_then(|it| it.deletions.as_ref());
            if found.base.as_ref() != deletions {
                (found.base, found.union) = (deletions.cloned(), None);
                changed.push((id, found));
            }
        }
        let base_offsets = self.read_base_offsets(manifest, &changed).await?;
        for ((_, found), offsets) in changed.into_iter().zip(base_offsets) {
            found.offsets -= &*offsets;
        }
        matches.0.retain(|_, found| !found.offsets.is_empty());
        Ok(())
    }

    /// Removes the rows that are not live in `manifest` from `matches`, and returns the deletions
    /// that delete the others.
    pub async fn unite_deletions(
        &self,
        manifest: &Arc<Manifest>,
        matches: &mut MatchedRows,
    ) -> Result<Vec<(FragmentId, DeletionFile)>> {
        self.retain_live_rows(manifest, matches).await?;
        let pending = matches
            .0
            .iter_mut()
            .filter(|(_, found)| found.union.is_none());
        let mut pending = Vec::from_iter(pending.map(|(&id, found)| (id, found)));
        let file_count = select_files(&mut pending);
        for (id, found) in pending.drain(file_count..) {
            found.union = Some(found.unite_inline(id));
        }
        let base_offsets = self.read_base_offsets(manifest, &pending).await?;
        let mut writes = Vec::new();
        for ((id, found), offsets) in pending.into_iter().zip(base_offsets) {
            writes.push(async move {
                found.union = Some(
                    self.write_deletions(id, &(&*offsets | &found.offsets))
                        .await?,
                );
                Result::<()>::Ok(())
            });
        }
        stream::iter(writes)
            .buffer_unordered(DELETION_FILE_COUNT)
            .try_collect::<()>()
            .await?;
        let unions = matches.0.iter();
        Ok(unions
            .filter_map(|(&id, found)| Some((id, found.union.clone()?)))
            .collect())
    }

    async fn read_base_offsets(
        &self,
        manifest: &Arc<Manifest>,
        matches: &[(FragmentId, &mut FragmentMatch)],
    ) -> Result<Vec<Arc<RoaringBitmap>>> {
        let bases = Vec::from_iter(
            matches
                .iter()
                .map(|(_, found)| found.base.clone().unwrap_or_default()),
        );
        let cache = self.writer.cache.clone();
        self.search_rows(manifest, 0, move |search| {
            cache.load_deletions(&Vec::from_iter(&bases), search.files)
        })
        .await
    }

    pub async fn write_deletions(
        &self,
        id: FragmentId,
        offsets: &RoaringBitmap,
    ) -> Result<DeletionFile> {
        let content = vec![DeletionFile::encode_offsets(offsets)];
        let path = self.create_unique_path("deletions");
        let encoded = EncodedFile::encode(&path, content, 0);
        self.writer.cache_file(&encoded);
        let file = self.upload_file(encoded).await?;
        Ok(DeletionFile::new(file, compute_checksum(id, offsets)))
    }
}
