//! Resolves reads of a staged build: the latest version, with the change that the head names.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, FileRef, Result, codec};
use tokio::sync::OnceCell;

use super::freshness::Freshness;
use super::{MIN_VERSION_POLL_INTERVAL, TableReader, VersionLease};
use crate::format::map_concurrently;
use crate::{Change, DeletionReader, Manifest, StagedChange, TransactionId};

const CACHE_CAPACITY: usize = 4;
const RESOLUTION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Identifies one change of a staged build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedBuild {
    pub id: TransactionId,
    pub change_file: FileRef,
}

pub(super) struct CachedChange {
    path: Arc<str>,
    staged: OnceCell<StagedChange>,
    deletions: DeletionReader,
}

/// In order of last use, the most recent first.
pub(super) type ChangeCache = parking_lot::Mutex<VecDeque<Arc<CachedChange>>>;

impl TableReader {
    /// Returns a lease on a version that is the latest at some time during the call, and on the files of
    /// the build `id`. Fails with `Conflict` unless that build is then staged and can still commit.
    ///
    /// A [`crate::Resolution`] applies only to the rows that it has evaluated, so the call waits until
    /// the build has caught up with earlier writes. With `allows_lag`, only `min_version` makes it wait.
    pub async fn resolve_staged_build(
        &self,
        table: &str,
        id: TransactionId,
        mut min_version: u64,
        allows_lag: bool,
        timeout: Duration,
    ) -> Result<VersionLease> {
        let environment = self.store.environment();
        let watcher = self.get_watcher(&mut self.watchers.lock(), table);
        let (mut is_lagging, mut is_reindexing) = (false, false);
        let resolution = async {
            // The latest version when the wait for a resolution began.
            let mut first_number = 0;
            loop {
                let view = watcher.wait_for_view(Freshness::Strong).await?;
                let head = &view.loaded.stored.head;
                let ((transaction, file), latest) =
                    (head.get_staged_build(id)?, head.get_latest()?);
                let Some(stored) = (view.loaded.latest).filter(|_| latest.id.number >= min_version)
                else {
                    environment.sleep(MIN_VERSION_POLL_INTERVAL).await;
                    continue;
                };
                let build = StagedBuild {
                    id,
                    change_file: file.clone(),
                };
                let lease =
                    VersionLease::new(watcher.pins.clone(), *latest, stored, view.staleness)
                        .with_staged_build(build.clone(), head.get_lease_duration());
                let cached = self.find_change(file);
                let staged = lease.protect(self.load_change(&cached, file)).await?;
                is_reindexing = head.has_obsolete_segments(transaction, &staged.change);
                if is_reindexing {
                    environment.sleep(RESOLUTION_POLL_INTERVAL).await;
                    continue;
                }
                let check = head.check_staged_change(transaction, &staged.change, lease.manifest());
                check.map_err(|error| error.with_context(format!("build {id} cannot commit")))?;
                let evaluated_version = match &staged.change {
                    Change::Replace(it) => it.resolution.as_ref().map(|it| it.evaluated_version),
                    _ => None,
                };
                let Some(number) =
                    evaluated_version.filter(|&it| !lease.manifest().has_rows_of(it))
                else {
                    return Ok(lease);
                };
                if !std::mem::replace(&mut is_lagging, true) && !allows_lag {
                    min_version = min_version.max(lease.manifest().row_version);
                    first_number = latest.id.number;
                }
                if number >= min_version {
                    // If `first_number` is the later one, it has the same rows.
                    let number = number.max(first_number);
                    let lease = self.pin_version(&watcher, head, number).await?;
                    return Ok(lease.with_staged_build(build, head.get_lease_duration()));
                }
                environment.sleep(RESOLUTION_POLL_INTERVAL).await;
            }
        };
        let result = environment.timeout(timeout, resolution).await;
        result.unwrap_or_else(|| {
            let cause = match is_lagging {
                true => {
                    ": it has not caught up with the latest writes; set consistency to \"bounded\", \
                     without min_version, to query it without them"
                }
                false if is_reindexing => ": it is indexing the rows that a purge has moved",
                false => "",
            };
            Err(Error::unavailable(format!(
                "staged_build {id} of table {table:?} was not resolved within {timeout:?}{cause}"
            )))
        })
    }

    /// Returns what `build` makes of `version`, which [`Self::resolve_staged_build`] gave together with
    /// it on some node. The result is the same on every node.
    pub async fn load_staged_manifest(
        &self,
        table: &str,
        version: &Manifest,
        build: &StagedBuild,
    ) -> Result<Manifest> {
        let cached = self.find_change(&build.change_file);
        let StagedChange { change, rewrites } =
            self.load_change(&cached, &build.change_file).await?;
        let carried_counts = match change {
            Change::Compact(compaction, _) => compaction.sources.iter().copied().collect(),
            _ => BTreeMap::new(),
        };
        let (mut reads, mut next_index) = (Vec::new(), 0);
        for rewrite in rewrites {
            let (first_index, deletions) = (next_index, &cached.deletions);
            next_index += rewrite.output_row_counts.len() as u32;
            let mut row_counts = rewrite.count_source_rows(version).into_iter();
            if row_counts.any(|(id, count)| carried_counts.get(&id) != Some(&count)) {
                reads.push(async move {
                    let offsets = deletions.find_deleted_offsets(rewrite, version).await?;
                    Ok((first_index..).zip(offsets))
                });
            }
        }
        let deleted_offsets = map_concurrently(reads).await?.into_iter().flatten();
        version.apply_staged_change(table, build.id, change, deleted_offsets.collect())
    }

    fn find_change(&self, file: &FileRef) -> Arc<CachedChange> {
        let mut entries = self.staged_changes.lock();
        let index = entries.iter().position(|it| it.path == file.path);
        let entry = index.and_then(|index| entries.remove(index));
        let entry = entry.unwrap_or_else(|| {
            Arc::new(CachedChange {
                path: file.path.clone(),
                staged: OnceCell::new(),
                deletions: DeletionReader::new(self.store.clone()),
            })
        });
        entries.truncate(CACHE_CAPACITY - 1);
        entries.push_front(entry.clone());
        entry
    }

    async fn load_change<'a>(
        &self,
        cached: &'a CachedChange,
        file: &FileRef,
    ) -> Result<&'a StagedChange> {
        let read = || async { codec::decode_stored(&self.store.read_file(file).await?) };
        cached.staged.get_or_try_init(read).await
    }
}
