//! Finds the manifests that may have been the latest one of a lost head.

use std::collections::BTreeSet;
use std::sync::Arc;

use stagedex_core::{Error, Result};

use super::{BaseKind, Planner};
use crate::format::{StoredManifest, is_damage};
use crate::{Manifest, ObjectId, RepairCandidate, RepairOptions};

/// At most this many committed manifests are loaded, and as many others.
const MAX_CANDIDATE_COUNT: usize = 16;

impl Planner<'_> {
    /// Returns the sequence number up to which the result of every swap is known.
    fn get_decided_sequence(&self) -> u64 {
        let newest = self.committed.keys().next_back();
        self.base.sequence.max(newest.map_or(0, |id| id.sequence))
    }

    /// Reports and returns the last manifest of each swap whose result is unknown, and the newest
    /// intact one that is committed.
    pub(super) async fn load_candidates(&mut self) -> Result<Vec<StoredManifest>> {
        let (inventory, decided_sequence) = (self.inventory, self.get_decided_sequence());
        let parents = BTreeSet::from_iter(inventory.iterate_parents().map(|(_, parent)| parent));
        let undecided = inventory.manifests.iter().filter(|(id, summary)| {
            // The manifest of a repair only copies another candidate, unless that may have been swept.
            let current_serial = summary.version.serial();
            let is_redundant = inventory.is_repair(**id)
                && self.diagnosis.base_kind != BaseKind::Outdated { current_serial };
            id.sequence > decided_sequence && !parents.contains(id) && !is_redundant
        });
        let undecided = Vec::from_iter(undecided.map(|(id, summary)| (*id, summary.version)));
        let incarnations = self.committed.values().map(|version| version.incarnation);
        let incarnation = incarnations.fold(
            self.base.get_incarnation().unwrap_or(self.base.next_serial),
            u64::max,
        );
        let mut committed = Vec::from_iter(self.committed.clone());
        committed.retain(|(_, version)| version.incarnation == incarnation);
        committed.sort_by_key(|&(_, version)| version);

        let mut manifests = Vec::new();
        for (mut versions, is_committed) in [(undecided, false), (committed, true)] {
            versions.retain(|&(id, version)| self.is_retainable(version.serial(), id));
            for (id, version) in versions.into_iter().rev().take(MAX_CANDIDATE_COUNT) {
                let stored =
                    match StoredManifest::load(&self.table.metadata, id, version, None).await {
                        Err(error) if is_damage(&error) => {
                            self.report.errors.push(error.message);
                            continue;
                        }
                        result => result?,
                    };
                self.report.candidates.push(self.describe_candidate(
                    id,
                    &stored.manifest,
                    is_committed,
                ));
                manifests.push(stored);
                if is_committed {
                    break;
                }
            }
        }
        Ok(manifests)
    }

    fn describe_candidate(
        &self,
        id: ObjectId,
        manifest: &Manifest,
        is_committed: bool,
    ) -> RepairCandidate {
        let inventory = self.inventory;
        let paths = manifest.iterate_files().map(|file| &file.path);
        let missing_paths: BTreeSet<&Arc<str>> = paths
            .filter(|path| !inventory.file_paths.contains(&***path))
            .collect();
        RepairCandidate {
            manifest: id,
            version: manifest.version.number,
            operation: (inventory.find_commit(id).map(|commit| &commit.version))
                .or(self
                    .records
                    .get(&manifest.version.serial())
                    .filter(|_| is_committed))
                .map(|record| record.operation),
            timestamp_ms: inventory
                .modified_times
                .get(&id)
                .map_or(0, |time| time.as_millis() as u64),
            row_count: manifest.count_live_rows(),
            is_committed,
            missing_file_count: missing_paths.len() as u64,
        }
    }

    /// Returns the index of the candidate that `options` names or, by default, of the one that is
    /// certainly the last commit.
    pub(super) fn choose_candidate(&self, options: &RepairOptions) -> Result<Option<usize>> {
        let (report, metadata) = (&self.report, &self.table.metadata);
        let Some(first) = report.candidates.first() else {
            let cause = "no intact manifest can replace it; restore a backup, or discard the table";
            return Err(Error::damaged_file(&metadata.layout.get_head_path(), cause));
        };
        if let Some(id) = &options.manifest {
            let index = report
                .candidates
                .iter()
                .position(|it| it.manifest.to_string() == *id);
            return index.map(Some).ok_or_else(|| {
                Error::invalid_input(format!(
                    "manifest is {id:?}, but must be one of {}",
                    report.format_candidates()
                ))
            });
        }
        let (inventory, decided_sequence) = (self.inventory, self.get_decided_sequence());
        let is_write = |id: &&ObjectId| !inventory.is_repair(**id);
        let mut ids = inventory.manifests.keys().filter(is_write);
        // It may be a later manifest of the last decided swap.
        let may_be_last =
            |id: &ObjectId| id.sequence > self.base.sequence && id.sequence >= decided_sequence;
        let newest = self.committed.iter().max_by_key(|(_, version)| **version);
        let is_certain = newest.is_some_and(|(id, _)| *id == first.manifest)
            && ids.all(|id| id.sequence <= decided_sequence)
            && !inventory.damaged_ids.iter().any(may_be_last);
        Ok(is_certain.then_some(0))
    }
}
