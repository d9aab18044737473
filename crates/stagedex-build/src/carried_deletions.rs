//! Writes the deletion files of a compaction's new fragments.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use stagedex_core::{DeletionFile, Error, ErrorKind, FileRef, FragmentId, Result};
use stagedex_storage::{EncodedFile, Store};
use stagedex_table::{
    CarriedDeletions, Compaction, DeletionReader, Manifest, Rewrite, TableLayout,
};

use crate::BuildScope;
use crate::retry::retry_until_available;

const MAX_CONCURRENT_REWRITE_COUNT: usize = 64;
const FILE_NAME_PREFIX: &str = "deletions-";

/// Everything that determines the deletion files of one rewrite.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct RewriteState {
    /// It is compared first, since [`Compaction::sources`] has the order of the new fragments.
    first_fragment_index: u32,
    /// See [`Rewrite::count_source_rows`].
    source_row_counts: Vec<(FragmentId, u64)>,
    output_row_counts: Vec<u32>,
}

pub(crate) struct DeletionTranslator<'a> {
    pub store: &'a Store,
    scope: &'a BuildScope,
    pub reader: DeletionReader,
    /// The files of the previous call, most of which the next one can use again.
    written_files: BTreeMap<RewriteState, Vec<CarriedDeletions>>,
}

impl<'a> DeletionTranslator<'a> {
    pub fn new(store: &'a Store, scope: &'a BuildScope) -> Self {
        Self {
            store,
            scope,
            reader: DeletionReader::new(store.clone()),
            written_files: BTreeMap::new(),
        }
    }

    /// Sets the `sources` and `deletions` of `compaction`, which consists of `rewrites`, to those of
    /// `latest`.
    pub async fn update_compaction(
        &mut self,
        compaction: &mut Compaction,
        rewrites: &[Rewrite],
        latest: &Manifest,
    ) -> Result<()> {
        let (mut updates, mut first_fragment_index) = (Vec::new(), 0);
        for rewrite in rewrites {
            let state = RewriteState {
                first_fragment_index,
                source_row_counts: rewrite.count_source_rows(latest),
                output_row_counts: rewrite.output_row_counts.clone(),
            };
            first_fragment_index += rewrite.output_row_counts.len() as u32;
            updates.push(self.get_files(rewrite, state, latest).boxed());
        }
        let updates = stream::iter(updates).buffer_unordered(MAX_CONCURRENT_REWRITE_COUNT);
        self.written_files = updates.try_collect().await?;
        let states = self.written_files.keys();
        compaction.sources = states
            .flat_map(|state| state.source_row_counts.clone())
            .collect();
        compaction.deletions = self.written_files.values().flatten().cloned().collect();
        Ok(())
    }

    /// If `error` names one of the deletion files, makes the next update write it again, and returns true.
    pub fn discard_damaged_file(&mut self, error: &Error) -> bool {
        let ErrorKind::DamagedFile { path } = &error.kind else {
            return false;
        };
        self.written_files
            .retain(|_, files| files.iter().all(|it| *it.file.path != **path));
        let layout = TableLayout::new(&self.scope.table);
        let file_name = path.rsplit('/').next().unwrap_or_default();
        layout.is_file_of(path, self.scope.transaction) && file_name.starts_with(FILE_NAME_PREFIX)
    }

    async fn get_files(
        &self,
        rewrite: &Rewrite,
        state: RewriteState,
        latest: &Manifest,
    ) -> Result<(RewriteState, Vec<CarriedDeletions>)> {
        if let Some(files) = self.written_files.get(&state) {
            return Ok((state, files.clone()));
        }
        let write = || async {
            let offsets = self.reader.find_deleted_offsets(rewrite, latest).await?;
            self.write_files(offsets, state.first_fragment_index).await
        };
        let files = retry_until_available(self.store.environment(), write).await?;
        Ok((state, files))
    }

    async fn write_files(
        &self,
        deleted_offsets: Vec<RoaringBitmap>,
        first_fragment_index: u32,
    ) -> Result<Vec<CarriedDeletions>> {
        let mut files = Vec::new();
        for (fragment_index, offsets) in (first_fragment_index..).zip(deleted_offsets) {
            if offsets.is_empty() {
                continue;
            }
            let (file, content) = self.write_file(&offsets).await?;
            files.push(CarriedDeletions {
                fragment_index,
                file,
                content,
            });
        }
        Ok(files)
    }

    /// Returns a new deletion file of the build, and its content.
    pub async fn write_file(&self, offsets: &RoaringBitmap) -> Result<(FileRef, Bytes)> {
        let layout = TableLayout::new(&self.scope.table);
        let name = format!(
            "{FILE_NAME_PREFIX}{:016x}",
            self.store.environment().generate_random()
        );
        let path = layout.get_file_path(self.scope.transaction, &name);
        let content = DeletionFile::encode_offsets(offsets);
        let encoded = EncodedFile::encode(&path, vec![content.clone()], 0);
        let file = self.store.upload_verified_file(encoded).await?;
        Ok((file, content))
    }
}
