//! A Bloom filter of objects, whose size has a limit.

use twox_hash::XxHash3_64;

use super::references::ObjectHash;

/// About 1 in 100,000 other objects is then a false positive.
const BITS_PER_ENTRY: u64 = 64;
/// With a week of 3 commits a second, about 1 in 3,000 other objects is a false positive.
const MAX_SIZE_BYTES: u64 = 64 << 20;

/// An entry sets one bit in each word of one block.
type Block = [u64; 8];

/// Filters with different seeds have independent false positives.
pub(super) struct HashFilter {
    blocks: Vec<Block>,
    seed: u64,
}

impl HashFilter {
    pub fn new(entry_count: u64, seed: u64) -> Self {
        let size_bytes = MAX_SIZE_BYTES.min(entry_count * BITS_PER_ENTRY / 8) as usize;
        Self {
            blocks: vec![Block::default(); size_bytes / size_of::<Block>() + 1],
            seed,
        }
    }

    pub fn insert(&mut self, hash: ObjectHash) {
        let (block_index, masks) = self.locate_bits(hash);
        let words = self.blocks[block_index].iter_mut();
        words.zip(masks).for_each(|(word, mask)| *word |= mask);
    }

    pub fn may_contain(&self, hash: ObjectHash) -> bool {
        let (block_index, masks) = self.locate_bits(hash);
        let words = self.blocks[block_index].iter();
        words.zip(masks).all(|(word, mask)| word & mask != 0)
    }

    fn locate_bits(&self, hash: ObjectHash) -> (usize, Block) {
        let [block_hash, bit_hash] = [self.seed, !self.seed]
            .map(|seed| XxHash3_64::oneshot_with_seed(seed, &hash.0.to_le_bytes()));
        let masks = bit_hash.to_le_bytes().map(|byte| 1 << (byte % 64));
        ((block_hash % self.blocks.len() as u64) as usize, masks)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Returns the false positives among 100,000 hashes, with the 20 bits an entry of a full filter.
    fn list_false_positives(seed: u64) -> BTreeSet<u64> {
        let mut filter = HashFilter::new(100_000 * 20 / BITS_PER_ENTRY, seed);
        (0..100_000).for_each(|it| filter.insert(ObjectHash(it)));
        assert!((0..100_000).all(|it| filter.may_contain(ObjectHash(it))));
        let others = 100_000..200_000;
        others
            .filter(|&it| filter.may_contain(ObjectHash(it)))
            .collect()
    }

    #[test]
    fn false_positives_are_rare_and_differ_between_seeds() {
        let [first, second] = [1, 2].map(list_false_positives);
        assert!((1..50).contains(&first.len()), "{}", first.len());
        assert!(first.is_disjoint(&second));
    }
}
