//! Unites the rows that a transaction deletes with each fragment's earlier deletions.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use stagedex_core::{DeletionFile, FileRef, Fragment, FragmentId, Result, RowAddress};
use stagedex_storage::EncodedFile;
use stagedex_table::Manifest;

use crate::key_set::KeyMatch;
use crate::transaction::WriteTransaction;

const CONCURRENT_DELETION_FILE_COUNT: usize = 32;

pub(crate) type RowOffsets = BTreeMap<FragmentId, RoaringBitmap>;
pub(crate) type DeletionFiles = BTreeMap<FragmentId, DeletionFile>;

/// `file` holds `offsets`.
pub(crate) fn describe_deletions(
    file: FileRef,
    id: FragmentId,
    offsets: &RoaringBitmap,
) -> DeletionFile {
    let addresses = offsets.iter().map(|offset| RowAddress::new(id, offset));
    DeletionFile {
        file,
        rows: addresses.collect(),
    }
}

pub(crate) fn insert_row(rows: &mut RowOffsets, address: RowAddress) {
    rows.entry(address.fragment_id())
        .or_default()
        .insert(address.offset());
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
    /// The union of `offsets` with the fragment's deletions, and those deletions.
    union: Option<(DeletionFile, Option<DeletionFile>)>,
}

impl MatchedRows {
    /// `rows` are live, and of fragments that have no matches yet.
    pub fn add_rows(&mut self, rows: RowOffsets) {
        self.0.extend(rows.into_iter().map(|(id, offsets)| {
            (
                id,
                FragmentMatch {
                    offsets,
                    union: None,
                },
            )
        }));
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

impl WriteTransaction<'_> {
    /// Removes the rows that are not live in `manifest` from `matches`, and returns the deletion files
    /// that delete the others.
    pub async fn unite_deletions(
        &self,
        manifest: &Manifest,
        matches: &mut MatchedRows,
    ) -> Result<Vec<(FragmentId, DeletionFile)>> {
        matches
            .0
            .retain(|&id, _| manifest.find_fragment(id).is_some());
        let mut writes = Vec::new();
        for (&id, found) in &mut matches.0 {
            writes.extend(
                manifest
                    .find_fragment(id)
                    .map(|fragment| self.unite_fragment_deletions(fragment, found)),
            );
        }
        let files: Vec<_> = stream::iter(writes)
            .buffered(CONCURRENT_DELETION_FILE_COUNT)
            .try_collect()
            .await?;
        Ok(files.into_iter().flatten().collect())
    }

    async fn unite_fragment_deletions(
        &self,
        fragment: &Fragment,
        found: &mut FragmentMatch,
    ) -> Result<Option<(FragmentId, DeletionFile)>> {
        if found
            .union
            .as_ref()
            .is_none_or(|(_, base)| *base != fragment.deletions)
        {
            let deleted_offsets = self.read_deleted_offsets(fragment).await?;
            found.offsets -= &deleted_offsets;
            found.union = None;
            if !found.offsets.is_empty() {
                let union = self
                    .write_deletions(fragment.id, &(deleted_offsets | &found.offsets))
                    .await?;
                found.union = Some((union, fragment.deletions.clone()));
            }
        }
        Ok(found
            .union
            .as_ref()
            .map(|(union, _)| (fragment.id, union.clone())))
    }

    pub async fn read_deleted_offsets(&self, fragment: &Fragment) -> Result<RoaringBitmap> {
        let Some(deletions) = &fragment.deletions else {
            return Ok(RoaringBitmap::new());
        };
        deletions.decode_offsets(&self.writer.store.read_file(&deletions.file).await?)
    }

    pub async fn write_deletions(
        &self,
        id: FragmentId,
        offsets: &RoaringBitmap,
    ) -> Result<DeletionFile> {
        let content = vec![DeletionFile::encode_offsets(offsets)];
        let path = self.create_unique_path("deletions");
        let file = self
            .upload_file(EncodedFile::encode(&path, content, 0))
            .await?;
        Ok(describe_deletions(file, id, offsets))
    }
}
