//! What a table's immutable objects show about its history, without a head.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stagedex_core::{FragmentId, Result};
use stagedex_storage::Payload;

use super::diagnosis::Diagnosis;
use crate::format::{
    CommitRecord, ManifestRecord, MetadataStore, decode_object, is_damage, map_concurrently,
};
use crate::{Head, ObjectId, Outcome, TableObject, TransactionId, VersionId, VersionRecord};

/// Bounds the encoded objects in memory.
const READ_GROUP_SIZE: usize = 1024;

pub(super) struct ManifestSummary {
    pub version: VersionId,
    pub next_fragment_id: FragmentId,
    pub commit: Option<Box<CommitRecord>>,
}

#[derive(Default)]
pub(super) struct Inventory {
    /// The timestamp of each metadata object.
    pub modified_times: BTreeMap<ObjectId, Duration>,
    pub file_paths: BTreeSet<String>,
    /// Above the number of each transaction that has a file or a log.
    pub next_transaction_number: u64,
    /// The transactions that have a file besides their keep-alive.
    pub writer_ids: BTreeSet<TransactionId>,
    /// The transactions that have a log, and so are builds or imports.
    pub build_ids: BTreeSet<TransactionId>,
    pub manifests: BTreeMap<ObjectId, ManifestSummary>,
    /// The committed versions in the chunks of any archive, by manifest.
    pub archived_versions: BTreeMap<ObjectId, VersionRecord>,
    /// The outcomes in those chunks. Only one that a head has published moves to a chunk.
    pub archived_outcomes: BTreeMap<TransactionId, Outcome>,
    pub damaged_ids: BTreeSet<ObjectId>,
    read_ids: BTreeSet<ObjectId>,
}

impl Inventory {
    /// Lists the table, and reads the metadata objects that can add to `diagnosis`, each only once.
    pub async fn scan_table(
        &mut self,
        metadata: &MetadataStore,
        diagnosis: &Diagnosis,
    ) -> Result<()> {
        let MetadataStore { store, layout, .. } = metadata;
        for object in store.list_confirmed(&layout.get_prefix()).await? {
            match layout.parse_path(&object.path) {
                Some(TableObject::Metadata(id)) => {
                    _ = self.modified_times.insert(id, object.modified_time)
                }
                Some(kind @ (TableObject::File(id, _) | TableObject::Log(id))) => {
                    if kind == TableObject::Log(id) {
                        self.build_ids.insert(id);
                    } else if object.path != layout.get_keep_alive_path(id) {
                        self.writer_ids.insert(id);
                    }
                    self.next_transaction_number = self.next_transaction_number.max(id.number + 1);
                    self.file_paths.insert(object.path);
                }
                None => {}
            }
        }
        let mut ids = Vec::from_iter(self.modified_times.keys().copied());
        ids.retain(|id| {
            (diagnosis.archive.is_none() || id.sequence > diagnosis.base.head.sequence)
                && self.read_ids.insert(*id)
        });
        for group in ids.chunks(READ_GROUP_SIZE) {
            let reads = group.iter().copied().map(|id| async move {
                match store
                    .read_confirmed_payload(&layout.get_metadata_path(id))
                    .await
                {
                    Err(error) if !is_damage(&error) => Err(error),
                    result => Ok((id, result)),
                }
            });
            for (id, result) in map_concurrently(reads).await? {
                match result {
                    Ok(Some(record)) => self.add_object(id, record.value),
                    Ok(None) => _ = self.modified_times.remove(&id),
                    Err(_) => _ = self.damaged_ids.insert(id),
                }
            }
        }
        Ok(())
    }

    /// An object does not record its type, but no two types have the same required fields.
    fn add_object(&mut self, id: ObjectId, payload: Payload) {
        if let Ok(record) = decode_object::<ManifestRecord>(payload.clone()) {
            let ManifestRecord {
                version,
                next_fragment_id,
                commit,
                ..
            } = record;
            self.manifests.insert(
                id,
                ManifestSummary {
                    version,
                    next_fragment_id,
                    commit,
                },
            );
        } else if let Ok(records) = decode_object::<Vec<VersionRecord>>(payload.clone()) {
            // The chunk's own swap may have failed.
            let committed = records
                .into_iter()
                .filter(|it| it.manifest.sequence < id.sequence);
            self.archived_versions
                .extend(committed.map(|it| (it.manifest, it)));
        } else if let Ok(outcomes) = decode_object::<Vec<Outcome>>(payload) {
            self.archived_outcomes
                .extend(outcomes.into_iter().map(|it| (it.transaction.id, it)));
        }
    }

    pub fn find_commit(&self, manifest: ObjectId) -> Option<&CommitRecord> {
        self.manifests.get(&manifest)?.commit.as_deref()
    }

    pub fn is_repair(&self, manifest: ObjectId) -> bool {
        self.find_commit(manifest)
            .is_some_and(|commit| commit.transaction.is_none())
    }

    /// Iterates over `manifest` and its known ancestors, newest first.
    pub fn iterate_ancestry(&self, manifest: ObjectId) -> impl Iterator<Item = ObjectId> {
        std::iter::successors(Some(manifest), |&id| self.find_commit(id)?.parent)
    }

    /// Iterates over each manifest that has a parent, with that parent. It omits repairs, whose
    /// parent is only a choice until a later commit proves them.
    pub fn iterate_parents(&self) -> impl Iterator<Item = (ObjectId, ObjectId)> {
        (self.manifests.keys())
            .filter(|&&id| !self.is_repair(id))
            .filter_map(|&id| Some((id, self.find_commit(id)?.parent?)))
    }

    /// Returns the manifests of the versions that `head` retains, although their successor has expired.
    ///
    /// No other manifest proves them. But the sweep of that successor has also removed the manifests of
    /// failed swaps, so the only one with such a serial is the committed one.
    pub fn list_held_manifests(&self, head: &Head) -> Vec<ObjectId> {
        let mut ids_by_serial = BTreeMap::<_, Vec<_>>::new();
        for (&id, summary) in &self.manifests {
            ids_by_serial
                .entry(summary.version.serial())
                .or_default()
                .push(id);
        }
        let is_held = |serial: u64| {
            serial < head.expiry_serial
                && head.is_retained(serial)
                && !head.is_retained(serial + 1)
                && !ids_by_serial.contains_key(&(serial + 1))
        };
        let held = ids_by_serial
            .iter()
            .filter(|(serial, ids)| is_held(**serial) && ids.len() == 1);
        held.map(|(_, ids)| ids[0]).collect()
    }

    /// Returns the manifests whose commit another manifest proves.
    ///
    /// The parent of the first manifest of a swap was the latest in a stored head, whether or not that
    /// swap succeeded. A swap is atomic, so an archived version proves the later ones of its swap.
    pub fn collect_committed_manifests(&self) -> BTreeSet<ObjectId> {
        let (across_swaps, within_swaps): (Vec<_>, Vec<_>) = self
            .iterate_parents()
            .partition(|(id, parent)| parent.sequence < id.sequence);
        let mut children =
            BTreeMap::from_iter(within_swaps.iter().map(|&(id, parent)| (parent, id)));
        let mut committed = BTreeSet::new();
        for (_, parent) in across_swaps {
            for ancestor in self.iterate_ancestry(parent) {
                if !committed.insert(ancestor) {
                    break;
                }
            }
        }
        for mut id in self.archived_versions.keys().copied() {
            while let Some(child) = children.remove(&id) {
                committed.insert(child);
                id = child;
            }
        }
        committed
    }
}
