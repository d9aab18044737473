//! Translates the rows that are deleted during a compaction to the addresses of its new fragments.

use std::collections::BTreeMap;

use futures::future::{try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use stagedex_core::{DeletionFile, Error, ErrorKind, FragmentId, Result};
use stagedex_storage::{EncodedFile, Store};
use stagedex_table::{CarriedDeletions, Compaction, Manifest, TableLayout};

use crate::BuildScope;
use crate::compaction::Rewrite;
use crate::retry::retry_until_available;

const MAX_CONCURRENT_REWRITE_COUNT: usize = 64;
const FILE_NAME_PREFIX: &str = "deletions-";

/// Everything that determines the deletion files of one rewrite. Without a restore, which ends the
/// build, a fragment's deletions only grow, so their number identifies them.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct RewriteState {
    /// The live rows of each source in the latest version.
    source_row_counts: Vec<(FragmentId, u64)>,
    first_fragment_index: u32,
    output_row_counts: Vec<u32>,
}

pub(crate) struct DeletionTranslator<'a> {
    store: &'a Store,
    scope: &'a BuildScope,
    /// The files of the previous call, most of which the next one can use again.
    written_files: BTreeMap<RewriteState, Vec<CarriedDeletions>>,
}

impl<'a> DeletionTranslator<'a> {
    pub fn new(store: &'a Store, scope: &'a BuildScope) -> Self {
        Self {
            store,
            scope,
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
        let count_rows = |id| {
            (
                id,
                latest.find_fragment(id).map_or(0, |f| f.count_live_rows()),
            )
        };
        let (mut updates, mut first_fragment_index) = (Vec::new(), 0);
        for rewrite in rewrites {
            let state = RewriteState {
                source_row_counts: rewrite.sources.iter().map(|f| count_rows(f.id)).collect(),
                first_fragment_index,
                output_row_counts: rewrite.outputs.iter().map(|f| f.row_count).collect(),
            };
            first_fragment_index += rewrite.outputs.len() as u32;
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
            self.write_files(&self.find_deleted_rows(rewrite, latest).await?, &state)
                .await
        };
        let files = retry_until_available(self.store.environment(), write).await?;
        Ok((state, files))
    }

    /// Returns the positions, among the rows that `rewrite` wrote, of those that `latest` lacks.
    async fn find_deleted_rows(
        &self,
        rewrite: &Rewrite,
        latest: &Manifest,
    ) -> Result<RoaringBitmap> {
        let mut start = 0;
        let reads = rewrite.sources.iter().map(|source| {
            let row_count = source.count_live_rows() as u32;
            let positions = start..start + row_count;
            start += row_count;
            async move {
                let Some(current) = latest.find_fragment(source.id) else {
                    return Ok(positions.collect());
                };
                if current.deletions == source.deletions {
                    return Ok(RoaringBitmap::new());
                }
                let (omitted, deleted) = try_join(
                    self.store.read_deleted_offsets(source),
                    self.store.read_deleted_offsets(current),
                )
                .await?;
                let translate =
                    |offset: u32| positions.start + offset - omitted.rank(offset) as u32;
                Result::Ok((deleted - &omitted).iter().map(translate).collect())
            }
        });
        let positions = try_join_all(Vec::from_iter(reads)).await?;
        Ok(positions.into_iter().flatten().collect())
    }

    async fn write_files(
        &self,
        positions: &RoaringBitmap,
        state: &RewriteState,
    ) -> Result<Vec<CarriedDeletions>> {
        let layout = TableLayout::new(&self.scope.table);
        let (mut files, mut start) = (Vec::new(), 0);
        for (fragment_index, row_count) in
            (state.first_fragment_index..).zip(&state.output_row_counts)
        {
            let offsets: RoaringBitmap = positions
                .range(start..start + row_count)
                .map(|position| position - start)
                .collect();
            start += row_count;
            if offsets.is_empty() {
                continue;
            }
            let name = format!(
                "{FILE_NAME_PREFIX}{:016x}",
                self.store.environment().generate_random()
            );
            let path = layout.get_file_path(self.scope.transaction, &name);
            let content = DeletionFile::encode_offsets(&offsets);
            let encoded = EncodedFile::encode(&path, vec![content.clone()], 0);
            let file = self.store.upload_verified_file(encoded).await?;
            files.push(CarriedDeletions {
                fragment_index,
                file,
                content,
            });
        }
        Ok(files)
    }
}
