//! Unites the rows that an import deletes with the deletions of the version that it has compared.

use std::collections::BTreeMap;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use stagedex_core::{DeletionFile, FileRef, FragmentId, Result, RowAddress};
use stagedex_table::{Manifest, NewRows, RowUpdate};

use crate::MatchedRows;
use crate::carried_deletions::DeletionTranslator;
use crate::retry::retry_until_available;

const MAX_CONCURRENT_FRAGMENT_COUNT: usize = 64;
/// A file is written again once it lacks more offsets, so that concurrent deletes rarely cause that.
const MAX_INLINE_OFFSET_COUNT: u64 = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Stored(FragmentId),
    /// The ordinal of a new fragment.
    New(u32),
}

#[derive(Clone)]
struct WrittenDeletions {
    file: FileRef,
    file_offsets: RoaringBitmap,
    /// The fragment's id, the number of its live rows, and its matched rows.
    inputs: (FragmentId, u64, RoaringBitmap),
    deletions: DeletionFile,
}

/// The files of the previous attempt to commit.
#[derive(Default)]
pub(crate) struct UpsertDeletions(BTreeMap<Target, WrittenDeletions>);

impl UpsertDeletions {
    /// Returns the commit of `rows` after `latest`. It is stale until the caller sets `evaluated_version`.
    pub async fn create_update(
        &mut self,
        files: &DeletionTranslator<'_>,
        rows: NewRows,
        matched: &MatchedRows,
        latest: &Manifest,
    ) -> Result<RowUpdate> {
        let replaced = matched.replaced.0.iter();
        let replaced = replaced.filter(|(id, _)| latest.find_fragment(**id).is_some());
        let replaced = replaced.map(|(&id, offsets)| (Target::Stored(id), offsets));
        let discarded = matched.discarded.0.iter();
        let targets = replaced.chain(discarded.map(|(&it, offsets)| (Target::New(it), offsets)));
        let previous = &*self;
        let updates = targets.map(|(target, offsets)| {
            let unite = move || previous.unite_offsets(files, target, offsets, latest);
            async move {
                Result::Ok((
                    target,
                    retry_until_available(files.store.environment(), unite).await?,
                ))
            }
            .boxed()
        });
        let updates = stream::iter(Vec::from_iter(updates));
        self.0 = updates
            .buffer_unordered(MAX_CONCURRENT_FRAGMENT_COUNT)
            .try_collect()
            .await?;
        let row_count: u64 = rows
            .fragments
            .iter()
            .map(|it| u64::from(it.row_count))
            .sum();
        Ok(RowUpdate {
            evaluated_version: 0,
            new_rows: Some(rows),
            deletions: self
                .0
                .values()
                .map(|it| (it.inputs.0, it.deletions.clone()))
                .collect(),
            derived_files: Vec::new(),
            row_count: row_count - matched.discarded.count_rows(),
        })
    }

    async fn unite_offsets(
        &self,
        files: &DeletionTranslator<'_>,
        target: Target,
        matched_offsets: &RoaringBitmap,
        latest: &Manifest,
    ) -> Result<WrittenDeletions> {
        let (id, fragment) = match target {
            Target::Stored(id) => (id, latest.find_fragment(id)),
            Target::New(ordinal) => (latest.next_fragment_id.saturating_add(ordinal), None),
        };
        let live_row_count = fragment.map_or(0, |it| it.count_live_rows());
        let (inputs, previous) = (
            (id, live_row_count, matched_offsets.clone()),
            self.0.get(&target),
        );
        if let Some(previous) = previous.filter(|it| it.inputs == inputs) {
            return Ok(previous.clone());
        }
        let mut offsets = matched_offsets.clone();
        if let Some(fragment) = fragment {
            offsets |= files.reader.read_latest_offsets(fragment).await?;
        }
        let is_recent = |it: &&WrittenDeletions| {
            it.file_offsets.is_subset(&offsets)
                && offsets.difference_len(&it.file_offsets) <= MAX_INLINE_OFFSET_COUNT
        };
        let (file, file_offsets) = match previous.filter(is_recent) {
            Some(previous) => (previous.file.clone(), previous.file_offsets.clone()),
            None => (files.write_file(&offsets).await?.0, offsets.clone()),
        };
        let deletions = DeletionFile {
            file: Some(file.clone()),
            inline_offsets: (&offsets - &file_offsets).iter().collect(),
            rows: offsets.iter().map(|it| RowAddress::new(id, it)).collect(),
        };
        Ok(WrittenDeletions {
            file,
            file_offsets,
            inputs,
            deletions,
        })
    }
}
