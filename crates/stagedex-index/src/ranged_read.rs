//! Reads structures whose length is known only once their start has been read.

use std::ops::Range;

use bytes::Bytes;
use stagedex_core::{FileSource, RangeRequest, Result};

/// Reads `requests`, and then reads each again for as long as `extend_range` returns a larger
/// range for it. Its arguments are a request's index, current range and content. All requests
/// share each round trip. `requests` is left with the final ranges.
pub fn read_until_complete(
    files: &dyn FileSource,
    requests: &mut [RangeRequest<'_>],
    extend_range: impl Fn(usize, &Range<u64>, &[u8]) -> Option<Range<u64>>,
) -> Result<Vec<Bytes>> {
    let mut contents = files.read_ranges(requests)?;
    let mut pending: Vec<_> = (0..requests.len()).collect();
    loop {
        pending.retain(|&index| {
            let range = &mut requests[index].1;
            let is_larger =
                |new: &Range<u64>| new.end.saturating_sub(new.start) > range.end - range.start;
            let new_range = extend_range(index, range, &contents[index]).filter(is_larger);
            new_range.map(|new_range| *range = new_range).is_some()
        });
        if pending.is_empty() {
            return Ok(contents);
        }
        let repeats: Vec<_> = pending.iter().map(|&i| requests[i].clone()).collect();
        for (&index, content) in pending.iter().zip(files.read_ranges(&repeats)?) {
            contents[index] = content;
        }
    }
}
