//! The set of a segment's codes, by which a node that lacks the segment rules out copies in it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::Segment;
use stagedex_index::{compute_object_key, get_file_key};

use crate::segment_files::DIRECTORY_FILE_INDEX;

type Slot = [u8; 4];
const EMPTY_SLOT: Slot = [0; 4];

/// A hash table with linear probing. The upper half of a hash selects its first slot, and the lower
/// half is stored, so a false positive has a probability of about 2 in a billion.
#[derive(Debug, Serialize, Deserialize)]
pub struct CodeFilter(Bytes);

impl CodeFilter {
    pub(super) fn new(hashes: &[u64]) -> Self {
        let mut slots = vec![EMPTY_SLOT; Self::count_slots(hashes.len() as u64) as usize];
        for &hash in hashes {
            let index = find_slot(&slots, hash).expect("a quarter of the slots stay empty");
            slots[index] = convert_to_slot(hash);
        }
        Self(slots.into_flattened().into())
    }

    /// Returns the key under which a cache holds the filter of `segment`.
    pub fn compute_key(segment: &Segment) -> u128 {
        let directory_key = segment.files.get(DIRECTORY_FILE_INDEX).map(get_file_key);
        compute_object_key(("code filter", directory_key))
    }

    fn count_slots(row_count: u64) -> u64 {
        row_count + row_count / 3 + 1
    }

    pub fn estimate_bytes(row_count: u64) -> u64 {
        Self::count_slots(row_count) * size_of::<Slot>() as u64
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.len() as u64
    }

    /// `hash` is the result of [`crate::HitCode::compute_hash`].
    pub fn may_contain(&self, hash: u64) -> bool {
        let slots = self.0.as_chunks().0;
        find_slot(slots, hash).is_none_or(|index| slots[index] != EMPTY_SLOT)
    }
}

fn convert_to_slot(hash: u64) -> Slot {
    (hash as u32 | 1).to_le_bytes()
}

/// Returns the index of the slot that has `hash`, or that would take it.
fn find_slot(slots: &[Slot], hash: u64) -> Option<usize> {
    let start = (((hash >> 32) * slots.len() as u64) >> 32) as usize;
    let mut indexes = (start..slots.len()).chain(0..start);
    indexes.find(|&index| [EMPTY_SLOT, convert_to_slot(hash)].contains(&slots[index]))
}

#[cfg(test)]
mod tests {
    use twox_hash::XxHash3_64;

    use super::*;

    #[test]
    fn filter_contains_only_its_hashes() {
        let hashes =
            Vec::from_iter((0..20_000u32).map(|it| XxHash3_64::oneshot(&it.to_le_bytes())));
        for count in [0, 1, 2, 3, 10_000] {
            let filter = CodeFilter::new(&hashes[..count].repeat(count % 2 + 1));
            for (index, &hash) in hashes.iter().enumerate() {
                assert_eq!(
                    filter.may_contain(hash),
                    index < count,
                    "{index} of {count}"
                );
            }
        }
    }
}
