//! Restores the indexes of an earlier version, after indexing the current rows that they lack.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use stagedex_core::{Error, ErrorKind, Fragment, IndexKind, Result};
use stagedex_table::{
    Change, CommitRequest, CommitResponse, Fingerprint, Index, IndexRestore, Manifest, NewIndex,
    Outcome, VersionLease,
};

use crate::segment_upload::SegmentRows;
use crate::transaction::WriteTransaction;

const SOURCE_TIMEOUT: Duration = Duration::from_secs(30);
/// The leader delays other writers after each stale commit, so two rounds usually suffice.
const MAX_ROUND_COUNT: usize = 32;
const CONCURRENT_DELETION_READ_COUNT: usize = 32;
/// `auto_index` compacts only fragments with fewer rows.
const MIN_STABLE_ROW_COUNT: u64 = 16_384;
const DAMAGE_REMEDY: &str = "nothing was restored. Copy that file from a backup, or restore a \
    version that passes `stagedex verify TABLE --version N`";

impl WriteTransaction<'_> {
    pub async fn commit_index_restore(
        &self,
        version: u64,
        fingerprint: Fingerprint,
    ) -> Result<Outcome> {
        let source = self.pin_restore_source(version).await?;
        source
            .protect(self.run_restore_rounds(source.manifest(), fingerprint))
            .await
    }

    /// A transaction holds only its base and later versions, so a restore must pin its source.
    pub async fn pin_restore_source(&self, version: u64) -> Result<VersionLease> {
        let writer = self.writer;
        // The stored copy of the latest manifest may be the damage that the restore repairs.
        let (store, loader) = (writer.store.clone(), writer.loader.clone());
        let leader = writer.client.clone();
        VersionLease::acquire_exact(store, loader, leader, self.table, version, SOURCE_TIMEOUT)
            .await
    }

    async fn run_restore_rounds(
        &self,
        source: &Manifest,
        fingerprint: Fingerprint,
    ) -> Result<Outcome> {
        let mut latest = self.load_base_manifest().await?;
        let mut restore = self.plan_index_restore(source, &latest).await?;
        let publication = self
            .writer
            .publisher
            .start_publication(self.table, self.id());
        let mut is_new_plan = true;
        for _ in 0..MAX_ROUND_COUNT {
            let preview = restore.preview_manifest(self.id(), source, &latest)?;
            if is_new_plan {
                self.verify_restored_files(Some(&latest), &preview).await?;
            }
            if is_new_plan || !self.rebase_timer.lock().is_starving {
                self.cover_fragments(&mut restore, &preview).await?;
            }
            let preview = restore.preview_manifest(self.id(), source, &latest)?;
            publication
                .prepare_change(create_announcement(&latest, &preview))
                .await?;
            let request = CommitRequest {
                fingerprint: Some(fingerprint),
                ..CommitRequest::new(self.id(), Change::RestoreIndexes(restore.clone()))
            };
            let previous = latest.clone();
            match self.writer.client.commit(self.table, request).await? {
                CommitResponse::Closed(outcome) => {
                    if let Ok(committed) = &outcome.result {
                        publication.record_commit(committed.version);
                    }
                    return Ok(outcome);
                }
                CommitResponse::Stale { latest: record }
                | CommitResponse::StaleSegments { latest: record } => {
                    self.record_stale_commit();
                    latest = self
                        .writer
                        .loader
                        .load_manifest(self.table, &record)
                        .await?;
                }
            }
            // A restore may have revived rows that the new segments omit, and a purge may have
            // erased rows that they have.
            is_new_plan = latest.restore_version.max(latest.erasure.purge_version)
                > restore.evaluated_version;
            if is_new_plan {
                restore = self.plan_index_restore(source, &latest).await?;
            } else {
                restore.rebase(source, &previous, &latest);
            }
        }
        Err(Error::unavailable(format!(
            "other writers of table {:?} committed first {MAX_ROUND_COUNT} times",
            self.table
        )))
    }

    /// Returns the restore of those segments of `source` that hold all their live rows in `latest`.
    async fn plan_index_restore(
        &self,
        source: &Manifest,
        latest: &Manifest,
    ) -> Result<IndexRestore> {
        let candidates = latest.list_possibly_revived_fragments(source).into_iter();
        let checks: Vec<_> = candidates
            .map(|(fragment, earlier)| {
                async move {
                    let Some(earlier) = earlier else {
                        return Ok(Some(fragment.id));
                    };
                    let earlier_offsets = self.writer.store.read_deleted_offsets(earlier).await?;
                    let is_revived = !earlier_offsets
                        .is_subset(&self.writer.store.read_deleted_offsets(fragment).await?);
                    Ok::<_, Error>(is_revived.then_some(fragment.id))
                }
                .boxed()
            })
            .collect();
        let checks = stream::iter(checks).buffered(CONCURRENT_DELETION_READ_COUNT);
        let revived_ids = checks
            .try_collect::<Vec<_>>()
            .await?
            .into_iter()
            .flatten()
            .collect();
        Ok(IndexRestore::new(source, latest, &revived_ids))
    }

    /// Reads the stored copy of each file that `restored` has and `latest` lacks, because no query node
    /// may be there to load it. Without `latest`, whose damage the restore repairs, it reads only the
    /// files of indexes: all versions may share a damaged data file.
    pub async fn verify_restored_files(
        &self,
        latest: Option<&Manifest>,
        restored: &Manifest,
    ) -> Result<()> {
        let mut files: Vec<_> = match latest {
            Some(latest) => {
                let paths: BTreeSet<_> = latest.iterate_files().map(|file| &file.path).collect();
                let files = restored.iterate_files();
                files.filter(|file| !paths.contains(&file.path)).collect()
            }
            None => (restored.indexes.iter().flat_map(Index::iterate_files)).collect(),
        };
        // `latest` may keep the derived files of a dropped vector index, which its queries do not read.
        let latest_ids = latest.map(collect_vector_column_ids).unwrap_or_default();
        let column_ids = &collect_vector_column_ids(restored) - &latest_ids;
        files.extend(
            (restored.fragments.iter())
                .flat_map(|fragment| &fragment.derived_files)
                .filter(|derived| column_ids.contains(&derived.column_id))
                .map(|derived| &derived.file),
        );
        let files: BTreeMap<_, _> = files.into_iter().map(|file| (&file.path, file)).collect();
        let checks: Vec<_> = (files.into_values())
            .map(|file| self.writer.store.verify_file(file, || ()).boxed())
            .collect();
        let checks = stream::iter(checks).buffered(self.limits.options.parallelism);
        checks
            .try_collect()
            .await
            .map_err(|error| match error.kind {
                ErrorKind::DamagedFile { .. } => {
                    Error::new(error.kind, format!("{}; {DAMAGE_REMEDY}", error.message))
                }
                _ => error,
            })
    }

    /// Adds segments to `restore` for all fragments that are uncovered in its `preview`.
    async fn cover_fragments(&self, restore: &mut IndexRestore, preview: &Manifest) -> Result<()> {
        let mut builds = Vec::new();
        for (position, index) in preview.indexes.iter().enumerate() {
            for (shard_index, fragments) in self.group_uncovered_fragments(preview, index) {
                let build = async move {
                    let rows = SegmentRows {
                        schema: &preview.schema,
                        fragments: &fragments,
                        shard_index,
                        content: None,
                    };
                    Ok::<_, Error>((position, self.build_segment(index, rows).await?))
                };
                builds.push(build.boxed());
            }
        }
        let mut builds = stream::iter(builds).buffered(self.limits.options.parallelism);
        while let Some((position, (segment, derived_files))) = builds.try_next().await? {
            let update = &mut restore.updates[position];
            update.new_segments.push(segment);
            update.derived_files.extend(derived_files);
        }
        Ok(())
    }

    /// Returns the shard index and the fragments of each segment that `index` lacks. A compaction
    /// discards the text segments of its sources, so small fragments get none with large ones.
    fn group_uncovered_fragments(
        &self,
        manifest: &Manifest,
        index: &Index,
    ) -> Vec<(u32, Vec<Arc<Fragment>>)> {
        let coverage = index.compute_coverage();
        let mut shards = BTreeMap::<(u32, bool), Vec<_>>::new();
        let is_text = matches!(index.spec.kind, IndexKind::Text { .. });
        for (fragment, shard_index) in manifest.fragments.iter().zip(manifest.assign_shards()) {
            if !coverage.contains(fragment.id) {
                let is_small = is_text && fragment.count_live_rows() < MIN_STABLE_ROW_COUNT;
                shards
                    .entry((shard_index, is_small))
                    .or_default()
                    .push(fragment.clone());
            }
        }
        let mut groups = Vec::new();
        for ((shard_index, _), fragments) in shards {
            let chunks = self.split_segments(index, &manifest.schema, &fragments);
            groups.extend(
                chunks
                    .into_iter()
                    .map(|chunk| (shard_index, chunk.to_vec())),
            );
        }
        groups
    }
}

/// Returns the id of each column that has a vector index.
fn collect_vector_column_ids(manifest: &Manifest) -> BTreeSet<u32> {
    let kinds = manifest.indexes.iter().map(|index| &index.spec.kind);
    let vector_kinds = kinds.filter(|kind| matches!(kind, IndexKind::Vector { .. }));
    (vector_kinds.flat_map(IndexKind::columns))
        .filter_map(|name| Some(manifest.schema.find_column(name).ok()?.1.id))
        .collect()
}

/// Returns a build that needs the same files as `preview`. Unlike the restore itself, query nodes
/// can load it without the manifest of the earlier version.
fn create_announcement(latest: &Manifest, preview: &Manifest) -> Change {
    let mut derived_files = Vec::new();
    for (fragment, current) in preview.fragments.iter().zip(&latest.fragments) {
        let added = fragment
            .derived_files
            .iter()
            .filter(|file| !current.derived_files.contains(file));
        derived_files.extend(added.map(|file| (fragment.id, file.clone())));
    }
    let indexes = preview.indexes.iter().map(|index| {
        let segments = index.segments.iter();
        NewIndex {
            spec: index.spec.as_ref().clone(),
            segments: segments
                .map(|entry| entry.segment.as_ref().clone())
                .collect(),
            derived_files: std::mem::take(&mut derived_files),
        }
    });
    Change::Build(indexes.collect())
}
