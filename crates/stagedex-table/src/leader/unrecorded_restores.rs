//! Finds the sources of the restores of 0.5.0 and earlier, which [`crate::Head::restores`] lacks.
//!
//! A restore has the rows of its source, so the source is the last earlier version with those rows, or
//! precedes it. Every write between that version and the restore is therefore undone.

use stagedex_core::Result;

use super::TableHandle;
use super::batch::Snapshot;
use super::committer::Command;
use crate::format::{MetadataStore, StoredManifest, is_damage, map_concurrently};
use crate::{Manifest, Operation, RestoreRecord, VersionId, VersionRecord};

/// Bounds the manifests in memory.
const READ_GROUP_SIZE: usize = 16;

/// Records each such restore that follows a commit with an outcome, newest first. It stops at one whose
/// source it cannot find, since that may have brought back what an earlier one undid.
/// `unresolved_id` keeps later calls from repeating that search.
pub(super) async fn record_earlier_restores(
    table: &TableHandle,
    snapshot: &Snapshot,
    unresolved_id: &mut Option<VersionId>,
) -> Result<()> {
    let (head, archive) = (&*snapshot.stored.head, &snapshot.archive);
    let Some(first_id) = head.find_first_committed_outcome(archive.iterate_outcomes()) else {
        return Ok(());
    };
    let is_unrecorded = |record: &&VersionRecord| {
        let is_same = |restore: &RestoreRecord| restore.version == record.id.number;
        record.operation == Operation::Restore && !head.restores.iter().any(is_same)
    };
    let later_versions = archive.iterate_versions_from(head, first_id.serial() + 1);
    let restores = Vec::from_iter(later_versions.filter(is_unrecorded));
    for restore in restores.into_iter().rev() {
        if *unresolved_id == Some(restore.id) {
            break;
        }
        let versions = archive.iterate_versions_from(head, restore.id.incarnation);
        let earlier = Vec::from_iter(versions.take_while(|it| it.id < restore.id));
        let source_version = match find_source_version(&table.metadata, restore, &earlier).await {
            Ok(Some(number)) => number,
            Err(error) if !is_damage(&error) => return Err(error),
            Ok(None) | Err(_) => {
                *unresolved_id = Some(restore.id);
                break;
            }
        };
        let record = RestoreRecord {
            version: restore.id.number,
            source_version,
            is_indexes_only: false,
        };
        let command = Command::RecordRestore(restore.id.incarnation, record);
        table.execute(command).await?;
    }
    Ok(())
}

/// Searches the ascending `earlier` versions backwards. It stops at one that has expired or is damaged,
/// which may be the source.
async fn find_source_version(
    metadata: &MetadataStore,
    restore: &VersionRecord,
    earlier: &[&VersionRecord],
) -> Result<Option<u64>> {
    let restored = &StoredManifest::load(metadata, restore.manifest, restore.id, None).await?;
    let candidates = (earlier.iter().rev().zip((1..restore.id.number).rev()))
        .take_while(|(record, number)| record.id.number == *number)
        .map(|(record, _)| **record);
    for group in Vec::from_iter(candidates).chunks(READ_GROUP_SIZE) {
        let comparisons = group.iter().copied().map(|record| async move {
            let load = StoredManifest::load(metadata, record.manifest, record.id, Some(restored));
            let is_equal = (load.await).map(|it| has_equal_rows(&it.manifest, &restored.manifest));
            Ok((record.id.number, is_equal))
        });
        for (number, is_equal) in map_concurrently(comparisons).await? {
            if is_equal? {
                return Ok(Some(number));
            }
        }
    }
    Ok(None)
}

fn has_equal_rows(left: &Manifest, right: &Manifest) -> bool {
    let [left, right] = [left, right].map(|manifest| {
        let fragments = manifest.fragments.iter();
        fragments.map(|it| (it.id, it.deletions.as_ref().map(|deletions| deletions.rows)))
    });
    left.eq(right)
}
