//! Refuses counts and positions that no commit writes. With a valid checksum they show a faulty writer,
//! and arithmetic on them would overflow.

use std::fmt::Display;
use std::ops::RangeInclusive;

use stagedex_core::{FileRef, Fragment, Segment};

use super::ManifestRecord;
use crate::Head;

/// Far above the size of any file or column of a fragment, and low enough for sums over a table.
const MAX_SIZE_BYTES: u64 = 1 << 42;
/// Far above the largest `shard_count`. A layout has an entry for each lower index.
const MAX_SHARD_INDEX: u64 = 1 << 16;

/// Far above the counters of a head after millions of repairs, and low enough for their sums.
const MAX_COUNTER: u64 = 1 << 62;

/// The error describes the invalid value.
pub(super) type RangeCheck = Result<(), String>;

pub(super) fn check_range(
    name: impl Display,
    value: impl Into<u64>,
    range: RangeInclusive<u64>,
) -> RangeCheck {
    let (value, (start, end)) = (value.into(), range.clone().into_inner());
    if range.contains(&value) {
        return Ok(());
    }
    Err(format!(
        "{name} is {value}, but must be from {start} to {end}"
    ))
}

fn check_files<'a>(mut files: impl Iterator<Item = &'a FileRef>) -> RangeCheck {
    files.try_for_each(|file| {
        let max_bytes = file.size_bytes.max(file.content_length);
        let name = format_args!("the size of {}", file.path);
        check_range(name, max_bytes, 0..=MAX_SIZE_BYTES)
    })
}

/// `offsets` are among the `deleted_count` deleted rows of `fragment`.
pub(super) fn check_deletions(
    fragment: &Fragment,
    deleted_count: u64,
    offsets: &[u32],
) -> RangeCheck {
    let (id, row_count) = (fragment.id, u64::from(fragment.row_count));
    let name = format_args!("the number of deleted rows of fragment {id}");
    check_range(name, deleted_count, offsets.len() as u64..=row_count)?;
    let name = format_args!("a deleted offset of fragment {id}");
    let max_offset = offsets.iter().copied().fold(0, u32::max);
    check_range(name, max_offset, 0..=row_count.saturating_sub(1))
}

pub(super) fn check_fragment(fragment: &Fragment) -> RangeCheck {
    let id = fragment.id;
    for &size_bytes in &fragment.column_bytes {
        let name = format_args!("the size of a column of fragment {id}");
        check_range(name, size_bytes, 0..=MAX_SIZE_BYTES)?;
    }
    if let Some(deletions) = &fragment.deletions {
        check_deletions(
            fragment,
            deletions.rows.row_count,
            &deletions.inline_offsets,
        )?;
    }
    for derived in &fragment.derived_files {
        let name = format_args!("the end offset of {}", derived.file.path);
        let range = derived.offsets.start.into()..=fragment.row_count.into();
        check_range(name, derived.offsets.end, range)?;
    }
    check_files(fragment.iterate_files())
}

pub(super) fn check_segment(segment: &Segment) -> RangeCheck {
    check_range("shard_index", segment.shard_index, 0..=MAX_SHARD_INDEX)?;
    check_files(segment.files.iter())
}

/// Cleanup would take the latest version for expired if its serial were outside the retained range.
pub(super) fn check_head(head: &Head) -> RangeCheck {
    for (name, value) in [
        ("sequence", head.sequence),
        ("epoch", head.epoch),
        ("next_transaction_number", head.next_transaction_number),
        ("next_serial", head.next_serial),
    ] {
        check_range(name, value, 0..=MAX_COUNTER)?;
    }
    let Some(latest) = head.latest.map(|latest| latest.id) else {
        return check_range("expiry_serial", head.expiry_serial, 0..=head.next_serial);
    };
    check_range("the incarnation", latest.incarnation, 0..=MAX_COUNTER)?;
    check_range("the latest version", latest.number, 1..=MAX_COUNTER)?;
    let serial = latest.serial();
    check_range("next_serial", head.next_serial, serial + 1..=MAX_COUNTER)?;
    check_range("expiry_serial", head.expiry_serial, 0..=serial)
}

pub(super) fn check_record(record: &ManifestRecord) -> RangeCheck {
    let positions = record.deletion_log.as_ref().map(|log| log.get_positions());
    for &position in record.log_positions.iter().flatten() {
        let range = positions.clone().unwrap_or(0..=0);
        check_range("a chunk's position in the deletion log", position, range)?;
    }
    let mut fragments = record.inline_fragments.iter();
    fragments.try_for_each(|fragment| check_fragment(fragment))
}
