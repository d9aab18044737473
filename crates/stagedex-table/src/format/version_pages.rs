//! Reads a bounded number of a table's retained versions.

use std::collections::BTreeSet;

use stagedex_core::Result;

use super::archive::{ArchiveRecord, check_chunk_serials, list_versions};
use super::{MetadataStore, map_concurrently};
use crate::{Head, VersionId, VersionRecord};

/// Selects versions by their numbers.
#[derive(Clone, Copy, Debug)]
pub enum VersionCursor {
    /// The oldest ones with a higher number.
    After(u64),
    /// The newest ones with a lower number.
    Before(u64),
}

#[derive(Clone, Debug)]
pub struct VersionPage {
    /// Oldest first.
    pub versions: Vec<VersionRecord>,
    /// The number of all retained versions of the table.
    pub retained_count: u64,
    pub latest: VersionId,
}

/// Returns at most `limit` versions of the table's current incarnation, and reads only their chunks.
pub(crate) async fn read_version_page(
    metadata: &MetadataStore,
    head: &Head,
    cursor: VersionCursor,
    limit: usize,
) -> Result<VersionPage> {
    let latest = head.get_latest()?.id;
    let (serials, retained_count) = select_serials(head, latest.incarnation, cursor, limit);
    let chunks = &ArchiveRecord::read(metadata, head).await?.versions;
    let first_recent = head.recent_versions.first().map(|it| it.id.serial());
    let archived = serials.iter().filter(|&&it| Some(it) < first_recent);
    let find_chunk = |&serial| chunks.partition_point(|it| it.0 <= serial).checked_sub(1);
    let indexes = BTreeSet::from_iter(archived.filter_map(find_chunk));
    let reads = indexes.into_iter().map(|index| async move {
        let records: Vec<VersionRecord> = metadata.read_object(chunks[index].1).await?;
        check_chunk_serials(metadata, head, chunks, index, &records).map(|()| records)
    });
    let records = map_concurrently(reads).await?.into_iter().flatten();
    let records = records.chain(head.recent_versions.iter().copied());
    let versions = Vec::from_iter(records.filter(|it| serials.contains(&it.id.serial())));
    if versions.len() != serials.len() {
        // This names the object that lacks the record.
        list_versions(metadata, head).await?;
    }
    Ok(VersionPage {
        versions,
        retained_count,
        latest,
    })
}

/// Also returns the number of all retained serials from `incarnation` on.
fn select_serials(
    head: &Head,
    incarnation: u64,
    cursor: VersionCursor,
    limit: usize,
) -> (BTreeSet<u64>, u64) {
    let retained = head.list_retained_ranges();
    let clip_ranges = |start: u64, end: u64| {
        let ranges = retained.iter();
        ranges.map(move |range| range.start.max(start)..range.end.min(end))
    };
    let serials = match cursor {
        VersionCursor::After(number) => {
            let ranges = clip_ranges(incarnation.saturating_add(number), u64::MAX);
            ranges.flatten().take(limit).collect()
        }
        VersionCursor::Before(number) => {
            let ranges = clip_ranges(
                incarnation,
                incarnation.saturating_add(number.saturating_sub(1)),
            );
            ranges.flatten().rev().take(limit).collect()
        }
    };
    let counts = clip_ranges(incarnation, u64::MAX).map(|it| it.end.saturating_sub(it.start));
    (serials, counts.sum())
}
