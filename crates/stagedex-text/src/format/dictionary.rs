//! The term dictionary of one column: a stored hash table, so that a build never sorts terms and
//! a lookup costs two cache misses.
//!
//! A slot is a little-endian `u32`. Its low bits are one more than the offset of a posting list,
//! and the bits that no offset needs are a fingerprint of the term. An empty slot is zero.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::container::Section;
use crate::memory::prefetch_value;

const SLOT_BYTES: u64 = 4;
/// Half of the slots are empty, so a probe of more slots than this almost never occurs.
const WINDOW_SLOT_COUNT: u64 = 128;

pub fn hash_term(term: &[u8], seed: u64) -> u64 {
    xxh3_64_with_seed(term, seed)
}

fn compute_offset_mask(lists_length: u32) -> u32 {
    u32::MAX >> (lists_length | 1).leading_zeros()
}

/// Returns the indexes of all slots in the order in which `hash` probes them.
fn probe_slots(hash: u64, slot_count: usize) -> impl Iterator<Item = usize> {
    let first = (((hash >> 32) * slot_count as u64) >> 32) as usize;
    (first..slot_count).chain(0..first)
}

/// Encodes the hash and list offset of each term.
pub fn encode_dictionary(entries: &[(u64, u32)], lists_length: u32) -> Vec<u8> {
    let offset_mask = compute_offset_mask(lists_length);
    let mut slots = vec![[0; 4]; entries.len() * 2];
    for &(hash, offset) in entries {
        let index = probe_slots(hash, slots.len()).find(|&index| slots[index] == [0; 4]);
        let slot = (hash as u32 & !offset_mask) | (offset + 1);
        slots[index.expect("half of the slots are empty")] = slot.to_le_bytes();
    }
    slots.into_flattened()
}

/// Returns the offsets of those leading `slots` whose term may have `hash`.
fn match_slots(
    slots: impl Iterator<Item = [u8; 4]>,
    hash: u64,
    offset_mask: u32,
) -> impl Iterator<Item = usize> {
    (slots.map(u32::from_le_bytes))
        .take_while(|&slot| slot != 0)
        .filter(move |&slot| (slot ^ hash as u32) & !offset_mask == 0)
        .map(move |slot| get_offset(slot, offset_mask))
}

fn get_offset(slot: u32, offset_mask: u32) -> usize {
    (slot & offset_mask).wrapping_sub(1) as usize
}

/// Returns the range of the first slots that `hash` probes in the section `dictionary`.
pub fn find_slot_window(hash: u64, dictionary: &Section) -> Section {
    let slot_count = dictionary.end.saturating_sub(dictionary.start) / SLOT_BYTES;
    let first = probe_slots(hash, slot_count as usize).next().unwrap_or(0) as u64;
    let start = dictionary.start + first * SLOT_BYTES;
    start..dictionary.end.min(start + WINDOW_SLOT_COUNT * SLOT_BYTES)
}

/// Like [`Dictionary::find_offsets`], for the content of [`find_slot_window`] or, if `is_whole`, of
/// the dictionary. Returns `None` if the probe leaves the window.
pub fn match_slot_window(
    window: &[u8],
    is_whole: bool,
    hash: u64,
    lists_length: u32,
) -> Option<Vec<usize>> {
    let slots = window.as_chunks().0;
    let first = probe_slots(hash, slots.len()).next().filter(|_| is_whole);
    let (earlier, later) = slots.split_at(first.unwrap_or(0));
    let probed = later.iter().chain(earlier).copied();
    let offsets = match_slots(probed, hash, compute_offset_mask(lists_length));
    (is_whole || slots.contains(&[0; 4])).then(|| offsets.collect())
}

pub struct Dictionary {
    slots: Bytes,
    offset_mask: u32,
}

impl Dictionary {
    pub fn new(slots: Bytes, lists_length: u32) -> Self {
        let offset_mask = compute_offset_mask(lists_length);
        Self { slots, offset_mask }
    }

    fn get_slots(&self) -> &[[u8; 4]] {
        self.slots.as_chunks().0
    }

    pub fn prefetch_slot(&self, hash: u64) {
        if let Some(index) = probe_slots(hash, self.get_slots().len()).next() {
            prefetch_value(&self.get_slots()[index]);
        }
    }

    /// Returns the offsets of the lists whose term may have `hash`.
    pub fn find_offsets(&self, hash: u64) -> impl Iterator<Item = usize> {
        let slots = self.get_slots();
        let probed = probe_slots(hash, slots.len()).map(|index| slots[index]);
        match_slots(probed, hash, self.offset_mask)
    }

    pub fn list_offsets(&self) -> impl Iterator<Item = usize> {
        let slots = self.get_slots().iter().filter(|&&slot| slot != [0; 4]);
        slots.map(|&slot| get_offset(u32::from_le_bytes(slot), self.offset_mask))
    }
}
