//! One cleanup pass over one table: list, read the head, expire by a swap, checkpoint, sweep.

use std::cmp::Reverse;
use std::time::Duration;

use futures::future::try_join;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result};
use stagedex_storage::ObjectInfo;

use super::TableHandle;
use super::ages::ObjectAges;
use super::batch::{Batch, CleanupPlan, Snapshot};
use super::committer::Command;
use super::keep_alives::{read_write_time, write_keep_alive};
use super::listing::list_objects;
use super::references::ReferenceCache;
use super::summaries::{Summaries, get_summarized_serial};
use crate::format::{
    Checkpoint, is_damage, list_obsolete_checkpoints, map_concurrently, read_listed_head,
};
use crate::protocol::MAX_BUILD_OUTCOME_BYTES;
use crate::{
    ArchivedOutcomes, Head, ObjectId, Observation, TableObject, TransactionId, VersionId,
    VersionRecord,
};

/// Twice the hour for which an idempotency key is promised, as slack for the store's clock.
pub(super) const OUTCOME_RETENTION: Duration = Duration::from_hours(2);
/// The leader's own clock needs less slack. It applies to the oldest outcomes of writes, while those
/// exceed [`MAX_WRITE_OUTCOME_BYTES`].
const SHORT_OUTCOME_RETENTION: Duration = Duration::from_mins(63);
const MAX_WRITE_OUTCOME_BYTES: usize = 1 << 20;
const MIN_BUILD_OUTCOME_RETENTION: Duration = Duration::from_hours(24);

/// Given an open build and the name of one of its files, returns why the file is garbage, or
/// `None`. A reason must be permanent: the build must be unable ever to commit that file.
pub type BuildGarbage<'a> = dyn Fn(TransactionId, &str) -> Option<String> + Send + Sync + 'a;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    /// The key in the bucket.
    pub path: String,
    pub size_bytes: u64,
    pub reason: String,
}

/// What a pass removed, or what a dry run would remove.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanupReport {
    pub expired_versions: Vec<VersionId>,
    pub aborted_transactions: Vec<TransactionId>,
    pub garbage: Vec<Garbage>,
    /// The number of further objects that are garbage, and that the store did not delete.
    pub undeleted_count: u64,
    /// The cause for one of those.
    pub deletion_error: Option<Error>,
}

/// What a leader remembers between passes. A new leader starts with only [`Head::expiry_timer`].
#[derive(Default)]
pub(super) struct CleanupState {
    /// Oldest first, each with a lower bound of its age at `observation_time`.
    observations: Vec<(Observation, Duration)>,
    /// A monotonic time at which the last read of the head had returned.
    observation_time: Duration,
    ages: ObjectAges,
    references: ReferenceCache,
}

impl CleanupState {
    /// Records `head`. Of the observations that are old enough for expiry, it keeps the newest.
    fn observe_head(&mut self, head: &Head, now: Duration) {
        let (observations, observation) = (&mut self.observations, head.create_observation());
        let elapsed = now - std::mem::replace(&mut self.observation_time, now);
        for (_, age) in observations.iter_mut() {
            *age += elapsed;
        }
        if observations.is_empty() {
            let timers = head.expiry_timer.into_iter().chain(head.short_expiry_timer);
            observations.extend(timers.map(|timer| {
                let inherited = Observation {
                    sequence: timer.sequence,
                    current_serial: timer.current_serial,
                    ..observation
                };
                (inherited, timer.elapsed)
            }));
            observations.sort_by_key(|&(_, age)| Reverse(age));
        }
        if observations.last().map(|(last, _)| *last) != Some(observation) {
            observations.push((observation, Duration::ZERO));
        }
        let delay = head.get_expiry_delay();
        let aged_count = observations.partition_point(|(_, age)| *age >= delay);
        observations.drain(..aged_count.saturating_sub(1));
    }
}

pub(super) async fn run_pass(
    table: &TableHandle,
    dry_run: bool,
    build_garbage: &BuildGarbage<'_>,
) -> Result<CleanupReport> {
    let (store, layout) = (&table.metadata.store, &table.metadata.layout);
    let mut state = table.cleanup.lock().await;
    let cached = table.last_snapshot.borrow().clone();
    let start = match cached.filter(|it| get_summarized_serial(&it.stored.head) == 0) {
        Some(snapshot) => snapshot,
        None => table.read_snapshot().await?,
    };
    let is_expirable = |version: &VersionRecord| {
        let write_time = Duration::from_millis(version.timestamp_ms);
        let (clock, settings) = (&table.context.clock, &table.context.settings);
        Some(version.id.incarnation) != start.stored.head.get_incarnation()
            || clock.has_elapsed(write_time, settings.version_retention)
    };
    let mut summaries = Summaries::load(&table.metadata, &start, dry_run, is_expirable).await?;
    let listing_start_time = store.environment().now();
    let (objects, checkpoints) = try_join(
        list_objects(&table.metadata, &start, &summaries),
        table.metadata.list_checkpoints(),
    )
    .await?;
    let expiring_objects = objects
        .iter()
        .filter(|object| layout.has_age_limit(&object.path))
        .chain(checkpoints.iter().map(|checkpoint| &checkpoint.object));
    let listing_interval = listing_start_time..store.environment().now();
    state
        .ages
        .record_listing(expiring_objects, listing_interval);
    let before = table.read_snapshot().await?;
    check_lineage(table, &before, &objects).await?;
    state.observe_head(&before.stored.head, store.environment().now());

    let planner = Planner {
        table,
        snapshot: &before,
        objects: &objects,
        checkpoints: &checkpoints,
        ages: &state.ages,
        first_filtered_serial: summaries.get_first_filtered_serial(),
    };
    if !dry_run {
        planner.start_orphan_timers().await?;
    }
    let plan = planner.create_plan(&state.observations).await?;
    let mut report = CleanupReport {
        aborted_transactions: plan.unresponsive_transactions.clone(),
        ..CleanupReport::default()
    };
    let after = if dry_run {
        let archived = ArchivedOutcomes::default();
        let mut batch = Batch::new(&table.context, &before, &archived)?;
        batch.apply_cleanup(&plan)?;
        batch
            .finish()
            .map_or_else(|| before.clone(), |(snapshot, _)| snapshot)
    } else {
        table.execute(Command::Cleanup(plan)).await?.snapshot
    };
    let head = &after.stored.head;
    let versions = before.archive.iterate_versions(&before.stored.head);
    let expired = versions.filter(|version| !head.is_retained(version.id.serial()));
    report.expired_versions = expired.map(|version| version.id).collect();

    if !dry_run {
        update_checkpoints(table, &checkpoints, head).await?;
    }

    let mut dry_run_references = dry_run.then(|| state.references.clone());
    let references = dry_run_references.as_mut().unwrap_or(&mut state.references);
    let live = references
        .compute_live_set(&table.metadata, &after, &mut summaries)
        .await?;
    let explain_garbage = |path: &str| {
        let object = layout.parse_path(path)?;
        if let TableObject::File(id, name) = object
            && let Some(transaction) = head.transactions.get(&id)
            && transaction.operation.is_scheduled()
        {
            return build_garbage(id, name);
        }
        // No version lists a stripe, which is retained as long as its file.
        let striped_path = layout.find_striped_path(object);
        let is_referenced = live.contains(path, object)
            || striped_path.is_some_and(|path| live.contains(&path, object));
        head.explain_garbage(object, is_referenced)
    };
    let garbage = objects
        .iter()
        .filter_map(|object| Some((object, explain_garbage(&object.path)?)));
    let mut garbage: Vec<_> = garbage.collect();
    let paths: Vec<_> = garbage.iter().map(|(object, _)| &object.path).collect();
    if !dry_run && let Some(failure) = store.delete_objects(&paths).await? {
        garbage.retain(|(object, _)| !failure.paths.contains(&object.path));
        report.undeleted_count = failure.paths.len() as u64;
        let context = format!("{} objects were not deleted", failure.paths.len());
        report.deletion_error = Some(failure.error.with_context(context));
    }
    report
        .garbage
        .extend(garbage.into_iter().map(|(object, reason)| Garbage {
            path: store.get_bucket_key(&object.path),
            size_bytes: object.size_bytes,
            reason,
        }));
    // The next pass repeats a deletion that the store refuses.
    if !dry_run && let Err(error) = store.delete(&summaries.list_obsolete_paths(&after)).await {
        tracing::warn!(table = %table.metadata.table, %error, "cannot delete obsolete summaries");
    }
    Ok(report)
}

/// Ensures that no repair starts from an older head than `head`. It writes a checkpoint unless the
/// listed `checkpoints` include an intact one.
pub(super) async fn ensure_checkpoint(
    table: &TableHandle,
    checkpoints: &[Checkpoint],
    head: &Head,
) -> Result<()> {
    let metadata = &table.metadata;
    let copy = match checkpoints.iter().rfind(|it| it.sequence == head.sequence) {
        Some(listed) => read_listed_head(&metadata.store, &listed.object.path).await,
        None => Ok(None),
    };
    match copy {
        Ok(Some(_)) => {}
        Err(error) if !is_damage(&error) => return Err(error),
        _ => metadata.write_checkpoint(head).await?,
    }
    // A repair that began before the checkpoint was written may keep objects that `head` does not.
    // This read is unconditional, since damage need not change the ETag.
    let stored = metadata.read_head(None).await?;
    if stored.head.is_unwritten() || stored.head.repair_id != head.repair_id {
        let message = format!(
            "the head of table {:?} was lost or repaired before its checkpoint was confirmed",
            head.name
        );
        return Err(Error::unavailable(message));
    }
    Ok(())
}

/// Ensures that `head` has a checkpoint, and deletes the obsolete ones of the listed `checkpoints`.
async fn update_checkpoints(
    table: &TableHandle,
    checkpoints: &[Checkpoint],
    head: &Head,
) -> Result<()> {
    let metadata = &table.metadata;
    ensure_checkpoint(table, checkpoints, head).await?;
    // The next pass repeats a deletion that the store refuses.
    let obsolete_paths = list_obsolete_checkpoints(checkpoints, head);
    if let Err(error) = metadata.store.delete(&obsolete_paths).await {
        tracing::warn!(table = %metadata.table, %error, "cannot delete obsolete checkpoints");
    }
    Ok(())
}

/// Fails, and makes new transactions fail, if `objects` show that the head is an older copy. The files
/// of the commits that it lacks would count as garbage. A damaged listing fails only this pass.
async fn check_lineage(
    table: &TableHandle,
    snapshot: &Snapshot,
    objects: &[ObjectInfo],
) -> Result<()> {
    let metadata = &table.metadata;
    let paths = metadata.find_foreign_objects(&snapshot.stored.head, &snapshot.archive, objects);
    for path in &paths {
        if metadata.has_object(path).await? {
            let error = metadata.create_older_head_error(&format!(
                "{} objects are of writes that it lacks, such as {}",
                paths.len(),
                metadata.store.get_bucket_key(path)
            ));
            *table.lineage_error.lock() = Some(error.clone());
            return Err(error);
        }
    }
    // The object whose key was damaged may be the only evidence, so nothing is swept.
    if let Some(path) = paths.first() {
        return Err(Error::unavailable(format!(
            "the store listed {}, which does not exist",
            metadata.store.get_bucket_key(path)
        )));
    }
    *table.lineage_error.lock() = None;
    Ok(())
}

/// Makes the decisions that depend on the ages of objects.
struct Planner<'a> {
    table: &'a TableHandle,
    snapshot: &'a Snapshot,
    objects: &'a [ObjectInfo],
    checkpoints: &'a [Checkpoint],
    ages: &'a ObjectAges,
    /// This pass expires no version by its age from this serial on.
    first_filtered_serial: u64,
}

impl Planner<'_> {
    async fn create_plan(&self, observations: &[(Observation, Duration)]) -> Result<CleanupPlan> {
        let settings = &self.table.context.settings;
        let mut plan = CleanupPlan::default();

        let keep_alives = &self.table.keep_alives;
        let stored_timeout = settings
            .orphan_timeout
            .saturating_add(keep_alives.stored_lag);
        let checks = self
            .list_writers()
            .into_iter()
            .map(|(id, path)| async move {
                // The keep-alive is read only if its timestamp is old.
                let store = &self.table.metadata.store;
                let mut is_unresponsive =
                    self.ages.may_be_older(store, &path, stored_timeout).await?;
                if is_unresponsive && !self.ages.was_listed_for(&path, stored_timeout) {
                    let write_time = read_write_time(&self.table.metadata, &path).await?;
                    is_unresponsive = self
                        .table
                        .context
                        .clock
                        .has_elapsed(write_time, stored_timeout);
                }
                Ok(is_unresponsive.then_some(id))
            });
        let unresponsive_transactions = map_concurrently(checks).await?.into_iter().flatten();
        plan.unresponsive_transactions = unresponsive_transactions.collect();

        plan.drop_time = self.read_drop_time().await?;
        plan.observations = observations.to_vec();
        plan.retention_serial = self.find_retention_serial().await?;

        let archive = &self.snapshot.archive;
        let build_retention = settings.version_retention.max(MIN_BUILD_OUTCOME_RETENTION);
        for (chunks, retention) in [
            (archive.other_outcomes.list_ids(), OUTCOME_RETENTION),
            (archive.build_outcomes.list_ids(), build_retention),
        ] {
            let expired_count = self.count_older_chunks(&chunks, retention).await?;
            plan.expired_outcome_chunks.extend(&chunks[..expired_count]);
        }
        let excess_chunks = archive
            .build_outcomes
            .list_excess_chunks(MAX_BUILD_OUTCOME_BYTES / 2);
        let expired_count = self
            .count_older_chunks(&excess_chunks, OUTCOME_RETENTION)
            .await?;
        plan.expired_outcome_chunks
            .extend(&excess_chunks[..expired_count]);
        let layout = &self.table.metadata.layout;
        let excess_chunks = archive
            .other_outcomes
            .list_excess_chunks(MAX_WRITE_OUTCOME_BYTES);
        let expired_chunks = excess_chunks.into_iter().take_while(|&id| {
            let path = layout.get_metadata_path(id);
            self.ages.was_listed_for(&path, SHORT_OUTCOME_RETENTION)
        });
        plan.expired_outcome_chunks.extend(expired_chunks);

        for object in self.objects {
            if let Some(TableObject::Metadata(id)) = layout.parse_path(&object.path) {
                plan.min_sequence = plan.min_sequence.max(id.sequence);
            }
        }

        // The listing may predate a keep-alive.
        let now = self.table.metadata.store.environment().now();
        keep_alives.remove_live_writers(&mut plan.unresponsive_transactions, now);
        Ok(plan)
    }

    /// Returns the timestamp of a dropped table's head, before the swaps of expiry replace it.
    async fn read_drop_time(&self) -> Result<Option<(u64, Duration)>> {
        let (head, metadata) = (&self.snapshot.stored.head, &self.table.metadata);
        let is_expiring = head.latest.is_none() && head.expiry_serial < head.next_serial;
        if !is_expiring || head.get_drop_time().is_some() {
            return Ok(None);
        }
        let path = metadata.layout.get_head_path();
        let drop_time = metadata.store.read_modified_time(&path).await?;
        Ok(drop_time.map(|time| (head.next_serial, time)))
    }

    /// Writes a keep-alive for each writer that has sent none, so that opening costs no write.
    async fn start_orphan_timers(&self) -> Result<()> {
        let writers = self.list_writers().into_iter();
        let new_writers = writers.filter(|(_, path)| !self.ages.is_listed(path));
        let metadata = &self.table.metadata;
        let writes =
            new_writers.map(|(_, path)| async move { write_keep_alive(metadata, &path).await });
        map_concurrently(writes).await.map(drop)
    }

    /// Returns each open transaction that can time out, with the path of its keep-alive.
    fn list_writers(&self) -> Vec<(TransactionId, String)> {
        let transactions = self.snapshot.stored.head.transactions.values();
        let writers = transactions.filter(|transaction| !transaction.operation.is_scheduled());
        let layout = &self.table.metadata.layout;
        let add_path = |id| (id, layout.get_keep_alive_path(id));
        writers.map(|writer| add_path(writer.id)).collect()
    }

    /// Returns the serial of the newest version that is known to have been committed for the retention
    /// time. A swap may land long after its manifest was written, so only a later object shows that.
    async fn find_retention_serial(&self) -> Result<u64> {
        let head = &self.snapshot.stored.head;
        let versions = self.snapshot.archive.iterate_versions(head);
        let is_listed = |it: &&VersionRecord| it.id.serial() < self.first_filtered_serial;
        let versions = Vec::from_iter(versions.take_while(is_listed));
        let layout = &self.table.metadata.layout;
        let manifests = versions.iter().map(|version| {
            let write_time = Duration::from_millis(version.timestamp_ms);
            (layout.get_metadata_path(version.manifest), write_time)
        });
        let manifests = Vec::from_iter(manifests);
        let retention = self.table.context.settings.version_retention;
        let old_versions = &versions[..self.count_older(manifests, retention).await?];
        let Some(newest) = old_versions.last() else {
            return Ok(0);
        };
        if retention.is_zero() {
            return Ok(newest.id.serial());
        }
        let earlier_swap =
            (old_versions.iter()).rfind(|it| it.manifest.sequence < newest.manifest.sequence);
        // The result is at most `newest`, which is old on the leaders' clocks too.
        let checkpoints = self
            .checkpoints
            .iter()
            .map(|it| (it.object.path.clone(), Duration::ZERO));
        let old_count = self.count_older(checkpoints.collect(), retention).await?;
        let checkpoint = self.checkpoints[..old_count].last();
        let mut serial = checkpoint.map(|it| it.current_serial);
        if let Some((legacy_serial, time)) = head.legacy_swap_time
            && serial < Some(legacy_serial)
            && legacy_serial >= head.expiry_serial
        {
            let (store, path) = (&self.table.metadata.store, layout.get_head_path());
            if store
                .measure_remaining_time(&path, time, retention)
                .await?
                .is_zero()
            {
                serial = Some(legacy_serial);
            }
        }
        let serial = serial.map(|serial| serial.min(newest.id.serial()));
        Ok(serial
            .max(earlier_swap.map(|it| it.id.serial()))
            .unwrap_or(0))
    }

    async fn count_older_chunks(&self, ids: &[ObjectId], age: Duration) -> Result<usize> {
        let (
            layout,
            Snapshot {
                archive, stored, ..
            },
        ) = (&self.table.metadata.layout, self.snapshot);
        let chunks = ids.iter().map(|&id| {
            (
                layout.get_metadata_path(id),
                archive.get_write_time(&stored.head, id),
            )
        });
        self.count_older(chunks.collect(), age).await
    }

    /// Counts the objects that are older than `age`, given the path and the leader's write time of each, in
    /// the order of their writing.
    /// It bisects, because each comparison must ask the endpoint that holds the object.
    /// An object that the listing lacks is new or lost, so it is old only if a later one is.
    async fn count_older(&self, objects: Vec<(String, Duration)>, age: Duration) -> Result<usize> {
        let listed: Vec<_> = (objects.into_iter().enumerate())
            .filter(|(_, (path, _))| age.is_zero() || self.ages.is_listed(path))
            .collect();
        let (mut low, mut high) = (0, listed.len());
        while low < high {
            let middle = low.midpoint(high);
            let (path, write_time) = &listed[middle].1;
            if self.is_older(path, *write_time, age).await? {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        Ok(listed[..low].last().map_or(0, |(index, _)| index + 1))
    }

    /// `write_time` is on the wall clock of the leader that wrote the object.
    async fn is_older(&self, path: &str, write_time: Duration, age: Duration) -> Result<bool> {
        let TableHandle {
            context, metadata, ..
        } = self.table;
        Ok(self.ages.is_older(&metadata.store, path, age).await?
            && (self.ages.was_listed_for(path, age) || context.clock.has_elapsed(write_time, age)))
    }
}
