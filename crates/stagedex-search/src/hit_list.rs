//! Operations on lists of hits.

use stagedex_core::RowAddress;
use stagedex_index::Hit;

/// Sorts `hits` by ascending value, and keeps the first `limit`.
pub(crate) fn keep_lowest_hits(hits: &mut Vec<Hit>, limit: usize) {
    hits.sort_by(Hit::compare_ascending);
    hits.truncate(limit);
}

pub(crate) fn list_sorted_addresses(hits: &[Hit]) -> Vec<RowAddress> {
    let mut addresses: Vec<_> = hits.iter().map(|hit| hit.address).collect();
    addresses.sort_unstable();
    addresses
}
