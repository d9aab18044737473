//! The records of consecutive versions, for a replacement that resolves their writes.

use std::ops::RangeInclusive;

use stagedex_core::Result;
use stagedex_storage::Store;

use super::{MetadataStore, StoredHead, find_version, map_concurrently};
use crate::{VersionRecord, WriteDetails};

/// Returns the versions `numbers` of `table` in ascending order. An open transaction must hold them.
pub async fn read_write_history(
    store: &Store,
    table: &str,
    numbers: RangeInclusive<u64>,
) -> Result<Vec<(VersionRecord, WriteDetails)>> {
    let (metadata, numbers) = (&MetadataStore::new(store.clone(), table), &numbers);
    let read_versions = |stored: StoredHead| async move {
        let head = &*stored.head;
        let read_version = |number| async move {
            let version = find_version(metadata, head, head.resolve_version(number)?).await?;
            let record = metadata.read_manifest_record(version.manifest, version.id);
            let details = record.await?.commit.map(|commit| commit.details);
            Ok((version, details.unwrap_or_default()))
        };
        map_concurrently(numbers.clone().map(read_version)).await
    };
    let mut versions = metadata.read_with_head(None, read_versions).await?;
    versions.sort_by_key(|(version, _)| version.id);
    Ok(versions)
}
