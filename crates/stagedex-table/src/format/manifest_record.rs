//! The stored record of a manifest, and the reads of the objects that it refers to.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{Fragment, FragmentId, IndexSpec, Result, Schema, Segment};

use super::MetadataStore;
use super::deletion_log::DeletionLog;
use super::value_ranges::{check_fragment, check_record, check_segment};
use crate::{Manifest, ObjectId, Outcome, SegmentId, TransactionId, VersionId, VersionRecord};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ManifestRecord {
    pub version: VersionId,
    pub schema: Arc<Schema>,
    pub auto_index: bool,
    #[serde(default = "Manifest::get_default_replica_count")]
    pub replica_count: u32,
    pub next_fragment_id: FragmentId,
    pub row_version: u64,
    /// Absent before format 3, where `row_version` stands for it.
    #[serde(default)]
    pub write_version: Option<u64>,
    pub restore_version: u64,
    /// Absent before release 0.6.0.
    #[serde(default)]
    pub erasure: crate::ErasureState,
    /// Objects of type `Vec<Fragment>`.
    pub fragment_chunks: Vec<ObjectId>,
    /// The fragments that follow the last chunk.
    pub inline_fragments: Vec<Arc<Fragment>>,
    #[serde(default)]
    pub deletion_log: Option<DeletionLog>,
    /// For each of `fragment_chunks`, the position in `deletion_log` of the first entry that it lacks.
    /// The list is empty without a log.
    #[serde(default)]
    pub log_positions: Vec<Option<u64>>,
    /// The [`crate::FragmentTotals::deletion_hash`] of the version. Absent before format 3.
    #[serde(default)]
    pub deletion_hash: Option<u64>,
    pub indexes: Vec<IndexRecord>,
    /// In the order of [`Self::list_chunks`]. Only a chunk of release
    /// 0.4.0 has one, and the list is empty without such a chunk.
    #[serde(default)]
    pub chunk_hashes: Vec<Option<u64>>,
    /// Absent before format 3, and in a [`ManifestDelta`].
    #[serde(default)]
    pub commit: Option<Box<CommitRecord>>,
}

/// What the swap that publishes a manifest adds to the head. Only a repair and a replacement read it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CommitRecord {
    pub version: VersionRecord,
    /// The manifest that was the latest, or that a repair copied. A creation has none.
    pub parent: Option<ObjectId>,
    /// A repair has none.
    pub transaction: Option<TransactionId>,
    /// Set for a build, and for a transaction with an idempotency key.
    pub outcome: Option<Outcome>,
    #[serde(default)]
    pub details: crate::WriteDetails,
    /// For an import, the imports that have failed since the last one that committed. It may be the
    /// retry of one, whose key and id must then start no other.
    #[serde(default)]
    pub failed_imports: Vec<Outcome>,
    /// Set for a restore, and for a repair.
    #[serde(default)]
    pub restore: Option<crate::RestoreRecord>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IndexRecord {
    pub spec: Arc<IndexSpec>,
    pub build_id: TransactionId,
    pub build_version: u64,
    pub creation_version: u64,
    /// Objects of type `Segment`.
    pub segments: Vec<(SegmentId, ObjectId)>,
}

/// Formats 1 and 2 do not bind an object to its key, so these reads check that its content fits.
impl MetadataStore {
    pub async fn read_manifest_record(
        &self,
        id: ObjectId,
        version: VersionId,
    ) -> Result<ManifestRecord> {
        let record: ManifestRecord = self.read_object(id).await?;
        if record.version != version {
            let cause = format!(
                "it is the manifest of {:?}, expected {version:?}",
                record.version
            );
            return Err(self.create_damage_error(id, cause));
        }
        self.check_file_paths(
            id,
            record
                .inline_fragments
                .iter()
                .flat_map(|f| f.iterate_files()),
        )?;
        check_record(&record).map_err(|cause| self.create_damage_error(id, cause))?;
        Ok(record)
    }

    pub async fn read_fragment_chunk(&self, id: ObjectId) -> Result<Vec<Arc<Fragment>>> {
        let fragments: Vec<Arc<Fragment>> = self.read_object(id).await?;
        self.check_file_paths(id, fragments.iter().flat_map(|f| f.iterate_files()))?;
        for fragment in &fragments {
            check_fragment(fragment).map_err(|cause| self.create_damage_error(id, cause))?;
        }
        Ok(fragments)
    }

    pub async fn read_segment_chunk(&self, id: ObjectId) -> Result<Segment> {
        let segment: Segment = self.read_object(id).await?;
        self.check_file_paths(id, segment.files.iter())?;
        check_segment(&segment).map_err(|cause| self.create_damage_error(id, cause))?;
        Ok(segment)
    }
}

impl ManifestRecord {
    /// Returns the fragment chunks, and then the segment chunks in ascending order of segment id.
    pub fn list_chunks(&self) -> Vec<ObjectId> {
        let segment_chunks = BTreeMap::from_iter(self.iterate_segment_chunks()).into_values();
        self.fragment_chunks
            .iter()
            .copied()
            .chain(segment_chunks)
            .collect()
    }

    pub fn iterate_segment_chunks(&self) -> impl Iterator<Item = (SegmentId, ObjectId)> {
        self.indexes
            .iter()
            .flat_map(|index| index.segments.iter().copied())
    }
}
