//! Reads ranges of files that are not loaded, within a bounded amount of memory.

use bytes::Bytes;
use stagedex_core::{
    BUFFER_ALIGNMENT, FileSource, RangeRequest, Result, copy_aligned, split_by_bytes,
};

/// A file up to this size is loaded whole, which takes no longer than reading ranges.
pub const MAX_SMALL_FILE_BYTES: u64 = 1 << 20;
/// A range from the store holds the memory of whole blocks of about this size.
const STORE_BLOCK_BYTES: u64 = 64 << 10;
/// Bounds the blocks of one round trip.
const MAX_ROUND_TRIP_BYTES: u64 = 24 << 20;

/// Returns one buffer for each of `requests`, after as few round trips as fit memory.
pub fn read_in_round_trips(
    files: &dyn FileSource,
    requests: &[RangeRequest<'_>],
) -> Result<Vec<Bytes>> {
    if requests.is_empty() {
        return Ok(Vec::new());
    }
    let round_trips = plan_round_trips(requests);
    if round_trips.len() == 1 {
        return files.read_ranges(requests);
    }
    let mut buffers = vec![Bytes::new(); requests.len()];
    for indexes in round_trips {
        let batch = Vec::from_iter(indexes.iter().map(|&index| requests[index].clone()));
        for (index, content) in indexes.into_iter().zip(files.read_ranges(&batch)?) {
            // The copy releases the blocks, and keeps the alignment that the range has in its file.
            let offset = requests[index].1.start as usize % BUFFER_ALIGNMENT;
            let padding = Bytes::from_static(&[0; BUFFER_ALIGNMENT][..offset]);
            buffers[index] = copy_aligned(&[padding, content]).slice(offset..);
        }
    }
    Ok(buffers)
}

/// Groups the indexes of `requests`, so that the blocks of each group fit `MAX_ROUND_TRIP_BYTES`.
pub fn plan_round_trips(requests: &[RangeRequest<'_>]) -> Vec<Vec<usize>> {
    let mut indexes = Vec::from_iter(0..requests.len());
    indexes.sort_by_key(|&index| {
        (
            std::ptr::from_ref(requests[index].0),
            requests[index].1.start,
        )
    });
    let (mut sizes, mut previous) = (Vec::with_capacity(indexes.len()), None);
    for index in indexes {
        let (file, range) = &requests[index];
        let gap_bytes = match previous.replace((*file, range.end)) {
            Some((other, end)) if std::ptr::eq(other, *file) => range.start.saturating_sub(end),
            _ => STORE_BLOCK_BYTES,
        };
        sizes.push((
            index,
            gap_bytes.min(STORE_BLOCK_BYTES) + range.end - range.start,
        ));
    }
    split_by_bytes(&sizes, MAX_ROUND_TRIP_BYTES, |&(_, bytes)| bytes)
        .map(|group| group.iter().map(|&(index, _)| index).collect())
        .collect()
}

#[cfg(test)]
mod tests {
    use stagedex_core::MemoryFiles;

    use super::*;

    #[test]
    fn scattered_ranges_take_more_round_trips_than_adjacent_ones() {
        let file = MemoryFiles::default().insert("partition", &[]);
        for (stride_bytes, expected_count) in [(64, 1), (1 << 20, 3)] {
            let starts = (0..1000).rev().map(|index| index * stride_bytes);
            let requests = Vec::from_iter(starts.map(|start| (&file, start..start + 64)));
            let round_trips = plan_round_trips(&requests);
            assert_eq!(round_trips.len(), expected_count);
            assert!(round_trips.into_iter().flatten().eq((0..1000).rev()));
        }
    }
}
