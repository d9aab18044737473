//! Computes the head, the manifest and the archive that a repair writes.

mod archive;
mod candidates;
mod discarded_commits;

use std::collections::{BTreeMap, BTreeSet};

use stagedex_core::{Error, Result};

use super::diagnosis::{BaseKind, Diagnosis};
use super::inventory::Inventory;
use super::{RepairOptions, RepairReport, RepairState};
use crate::format::{CommitRecord, NewObjects, StoredManifest};
use crate::leader::TableHandle;
use crate::{Head, ObjectId, Operation, RestoreRecord, VersionId, VersionRecord};

/// More swaps or transactions than a table has between two checkpoints. Most leave no object, so the
/// counters of a lost head skip this many values.
const COUNTER_MARGIN: u64 = 1_000_000_000;

/// Returns no head if `options` must name a manifest.
pub(super) async fn plan_repair(
    table: &TableHandle,
    diagnosis: &Diagnosis,
    inventory: &Inventory,
    options: &RepairOptions,
) -> Result<(RepairReport, Option<(Head, NewObjects)>)> {
    let mut planner = Planner::new(table, diagnosis, inventory);
    if diagnosis.base_kind != BaseKind::Current {
        let manifests = planner.load_candidates().await?;
        let mut source = None;
        if !planner.is_dropped() {
            let Some(index) = planner.choose_candidate(options)? else {
                planner.report.state = RepairState::NeedsManifest;
                return Ok((planner.report, None));
            };
            source = Some(&manifests[index]);
        }
        planner.rebuild_head(source)?;
    }
    planner.rebuild_archive();
    let Planner {
        mut head,
        objects,
        mut report,
        ..
    } = planner;
    let context = &table.context;
    head.fence(context.epoch, context.leader_id, context.settings.pin_ttl)?;
    head.has_watermark = context.store.updates_missing_keys();
    report.version = head.latest.map(|latest| latest.id.number);
    Ok((report, Some((head, objects))))
}

struct Planner<'a> {
    table: &'a TableHandle,
    diagnosis: &'a Diagnosis,
    inventory: &'a Inventory,
    base: &'a Head,
    /// The versions whose commit is proven, by manifest. That is also the order of their swaps.
    committed: BTreeMap<ObjectId, VersionId>,
    /// The records of those versions, by serial. A manifest of format 1 or 2 does not have its own.
    records: BTreeMap<u64, VersionRecord>,
    head: Head,
    objects: NewObjects,
    report: RepairReport,
}

impl<'a> Planner<'a> {
    fn new(table: &'a TableHandle, diagnosis: &'a Diagnosis, inventory: &'a Inventory) -> Self {
        let base = &*diagnosis.base.head;
        let mut proven = inventory.collect_committed_manifests();
        let held = inventory.list_held_manifests(base).into_iter();
        proven.extend(held.flat_map(|id| inventory.iterate_ancestry(id)));
        let records = (proven
            .iter()
            .filter_map(|&id| Some(&inventory.find_commit(id)?.version)))
        .chain(inventory.archived_versions.values())
        .chain(base.transactions.values().flat_map(|open| &open.base))
        .chain(
            diagnosis
                .archive
                .iter()
                .flat_map(|it| it.iterate_versions(base)),
        )
        .chain(&base.recent_versions)
        .chain(diagnosis.watermark.iter().flat_map(|it| &it.latest));
        let records = BTreeMap::from_iter(records.map(|record| (record.id.serial(), *record)));
        let committed = (proven
            .iter()
            .filter_map(|id| Some((*id, inventory.manifests.get(id)?.version))))
        .chain(records.values().map(|record| (record.manifest, record.id)));
        let mut head = base.create_successor();
        let mut object_sequence = head.sequence;
        if diagnosis.base_kind != BaseKind::Current {
            // If this swap fails, objects with a higher number would make the winner an older copy.
            let sequences = inventory.modified_times.keys().map(|id| id.sequence);
            object_sequence = sequences.fold(diagnosis.max_sequence + 1, u64::max);
            // Each earlier repair without a checkpoint may have added a margin.
            let ids = inventory.manifests.keys();
            let repairs = ids.filter(|&&id| id.sequence > base.sequence && inventory.is_repair(id));
            head.sequence = object_sequence + COUNTER_MARGIN * (repairs.count() as u64 + 1);
        }
        let objects = NewObjects::new(object_sequence, table.metadata.store.environment().clone());
        head.repair_id = Some(ObjectId {
            sequence: head.sequence,
            ..objects.generate_id()
        });
        Self {
            table,
            diagnosis,
            inventory,
            base,
            committed: committed.collect(),
            records,
            objects,
            head,
            report: RepairReport {
                state: RepairState::Repairable,
                ..RepairReport::default()
            },
        }
    }

    /// Whether no sweep has deleted, or may still delete, the objects of the version `serial`.
    fn is_retainable(&self, serial: u64, manifest: ObjectId) -> bool {
        match self.diagnosis.base_kind {
            BaseKind::Current => self.base.is_retained(serial),
            BaseKind::Checkpoint => {
                self.base.is_retained(serial) || serial >= self.base.next_serial
            }
            BaseKind::Outdated { current_serial } => serial >= current_serial,
            BaseKind::Empty => self.inventory.manifests.contains_key(&manifest),
        }
    }

    /// Counts the damaged objects that may be the manifests of commits after the base.
    fn count_unknown_objects(&self) -> u64 {
        let ids = self.inventory.damaged_ids.iter();
        ids.filter(|id| id.sequence > self.base.sequence).count() as u64
    }

    /// Whether the table was dropped, and no object may belong to a later one.
    fn is_dropped(&self) -> bool {
        let has_no_table = match self.diagnosis.base_kind {
            BaseKind::Current | BaseKind::Checkpoint => self.base.latest.is_none(),
            _ => self.inventory.file_paths.is_empty() && self.inventory.modified_times.is_empty(),
        };
        let mut ids = self.inventory.manifests.keys();
        has_no_table
            && self.count_unknown_objects() == 0
            && ids.all(|id| id.sequence <= self.base.sequence)
    }

    /// Replaces the state that the lost head may have changed. `source` is `None` for a dropped table.
    fn rebuild_head(&mut self, source: Option<&StoredManifest>) -> Result<()> {
        let (base, inventory) = (self.base, self.inventory);
        // These stay in the head, since the archive of a failed repair would seem to prove them.
        let adopted = source
            .iter()
            .flat_map(|source| inventory.iterate_ancestry(source.id));
        let adopted = adopted.take_while(|id| !self.committed.contains_key(id));
        let mut adopted = Vec::from_iter(adopted.filter_map(|id| inventory.find_commit(id)));
        adopted.reverse();
        let versions = adopted.iter().map(|commit| commit.version);
        self.head.recent_versions = versions
            .filter(|it| self.is_retainable(it.id.serial(), it.manifest))
            .collect();
        self.close_transactions(&adopted);
        self.recover_restores(&adopted, source.map(|it| it.manifest.version.incarnation));

        let untraced_ids = source.map_or_else(Vec::new, |it| self.list_untraced_writers(it));
        let unknown_count = self
            .count_unknown_objects()
            .max(self.bound_commit_count(&untraced_ids));
        let serials = inventory
            .manifests
            .values()
            .map(|it| it.version.serial() + 1);
        let mut next_serial = serials.fold(base.next_serial, u64::max) + unknown_count;
        if let BaseKind::Outdated { current_serial } = self.diagnosis.base_kind {
            next_serial = next_serial.max(current_serial + 1);
        }
        next_serial = next_serial.max(self.diagnosis.watermark.map_or(0, |it| it.next_serial));
        let head = &mut self.head;
        // The difference includes the margin of each earlier repair that has no checkpoint.
        head.next_transaction_number = base
            .next_transaction_number
            .max(inventory.next_transaction_number)
            + (head.sequence - base.sequence);
        head.fence_forwarded_writes();
        head.pins.clear();
        (
            head.expiry_timer,
            head.short_expiry_timer,
            head.short_lease_serial,
        ) = (None, None, None);
        let Some(source) = source else {
            (head.latest, head.next_serial) = (None, next_serial + COUNTER_MARGIN);
            return Ok(());
        };
        self.publish_source(source, next_serial, unknown_count > 0)?;
        self.hold_discarded_commits(source, &untraced_ids);
        Ok(())
    }

    /// Commits a copy of `source` as the version `serial`, plus the margin. Query nodes may have cached a later version
    /// than `source`, so neither its serial nor its fragment ids are assigned again.
    fn publish_source(
        &mut self,
        source: &StoredManifest,
        serial: u64,
        may_lack_manifests: bool,
    ) -> Result<()> {
        let inventory = self.inventory;
        let fragment_ids = inventory.manifests.values().map(|it| it.next_fragment_id);
        self.head.next_fragment_id = fragment_ids.fold(self.base.next_fragment_id, Ord::max);
        if may_lack_manifests {
            // Each fragment of an unreadable manifest has a file that no sweep has deleted.
            self.head.next_fragment_id += inventory.file_paths.len() as u32;
        }
        let VersionId {
            incarnation,
            number,
        } = source.manifest.version;
        let version = VersionRecord {
            id: VersionId {
                incarnation,
                number: serial - incarnation + 1 + Head::VERSION_MARGIN,
            },
            operation: Operation::Restore,
            build_id: None,
            timestamp_ms: self
                .table
                .metadata
                .store
                .environment()
                .get_unix_time()
                .as_millis() as u64,
            manifest: self.objects.generate_id(),
        };
        let manifest = self
            .head
            .publish_copy(version, &source.manifest)
            .ok_or_else(|| {
                Error::conflict(format!(
                    "version {number} is too old to bound the ids of later columns"
                ))
            })?;
        let restore = RestoreRecord {
            version: version.id.number,
            source_version: number,
            is_indexes_only: false,
        };
        self.head.restores.push(restore);
        let commit = CommitRecord {
            restore: Some(restore),
            version,
            parent: Some(source.id),
            transaction: None,
            outcome: None,
            failed_imports: Vec::new(),
            details: Default::default(),
        };
        StoredManifest::encode(commit, manifest, None, &mut self.objects);
        let last_number = serial - incarnation;
        if last_number > number {
            self.report.losses.push(format!(
                "any write that committed after version {number}, as a version up to {last_number}"
            ));
        }
        let loss =
            "any commit since the last cleanup pass that has left neither a manifest nor a file";
        self.report.losses.push(loss.into());
        Ok(())
    }

    /// Sets the restores of `incarnation` that the base or a manifest records.
    fn recover_restores(&mut self, adopted: &[&CommitRecord], incarnation: Option<u64>) {
        let proven = (self.committed.keys()).filter_map(|&id| self.inventory.find_commit(id));
        let commits = proven.chain(adopted.iter().copied());
        let commits = commits.filter(|it| Some(it.version.id.incarnation) == incarnation);
        let mut restores = BTreeSet::from_iter(commits.filter_map(|it| it.restore));
        if self.base.get_incarnation() == incarnation {
            restores.extend(&self.base.restores);
        }
        self.head.restores = restores.into_iter().collect();
    }

    /// Leaves no transaction open, since each may have closed in the lost head. One that may have
    /// committed gets no outcome, which means unknown.
    fn close_transactions(&mut self, adopted: &[&CommitRecord]) {
        let inventory = self.inventory;
        let has_every_manifest = self.diagnosis.base_kind == BaseKind::Checkpoint
            && self.count_unknown_objects() == 0
            && inventory.iterate_parents().all(|(_, parent)| {
                parent.sequence <= self.base.sequence || inventory.manifests.contains_key(&parent)
            });
        let commits = self
            .committed
            .keys()
            .filter_map(|&id| inventory.find_commit(id));
        let committed_ids = BTreeSet::from_iter(
            commits
                .chain(adopted.iter().copied())
                .flat_map(|it| it.transaction),
        );
        let head = &mut self.head;
        head.recent_outcomes
            .extend(adopted.iter().flat_map(|commit| commit.outcome.clone()));
        head.transactions
            .retain(|id, _| has_every_manifest && !committed_ids.contains(id));
        head.abort_transactions("the head of its table was repaired; retry it");
        head.dropped_indexes.clear();
        head.compacted_fragments.clear();
        self.report.losses.extend([
            "the builds, imports and writes that were running".into(),
            "the records of failed builds since the last cleanup pass".into(),
        ]);
    }
}
