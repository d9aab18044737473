//! A hash table of the keys of a block, which finds a key without a search of each fragment.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use stagedex_core::Result;
use stagedex_index::RowSource;

use super::row_blocks::RowBlock;
use crate::value::{Value, visit_values};

const MEAN_BUCKET_LENGTH: u64 = 8;

pub struct KeyHashes {
    /// The index of the first entry of each bucket, and then their end.
    bucket_starts: Vec<u32>,
    /// For each entry, the low bits of the key's hash and the key's row.
    fingerprints: Vec<u16>,
    rows: Vec<u32>,
}

fn hash_key(key: &Value<'_>) -> u64 {
    FixedState::default().hash_one(key)
}

fn find_bucket(hash: u64, bucket_count: usize) -> usize {
    (((hash >> 32) * bucket_count as u64) >> 32) as usize
}

impl KeyHashes {
    /// Returns the key under which searches look for the table of `block`.
    pub fn get_key(block: &RowBlock) -> u128 {
        !block.key
    }

    pub fn count_bytes(block: &RowBlock) -> u64 {
        6 * block.row_count + 4 * (block.row_count / MEAN_BUCKET_LENGTH + 2)
    }

    /// `rows` must include deleted rows.
    pub fn compute(block: &RowBlock, key_column: &str, rows: &dyn RowSource) -> Result<Self> {
        let mut hashes = Vec::with_capacity(block.row_count as usize);
        rows.scan_rows(&block.create_slices(), &[key_column], &mut |batch| {
            visit_values(&batch.columns[0], |key| {
                hashes.push(hash_key(&key.unwrap_or(Value::MIN)))
            })
        })?;
        let bucket_count = (block.row_count / MEAN_BUCKET_LENGTH + 1) as usize;
        let mut table = Self {
            bucket_starts: vec![0; bucket_count + 1],
            fingerprints: vec![0; hashes.len()],
            rows: vec![0; hashes.len()],
        };
        let starts = &mut table.bucket_starts;
        hashes
            .iter()
            .for_each(|&hash| starts[find_bucket(hash, bucket_count)] += 1);
        (1..=bucket_count).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        for (row, hash) in (0..).zip(hashes) {
            let start = &mut starts[find_bucket(hash, bucket_count)];
            *start -= 1;
            table.fingerprints[*start as usize] = hash as u16;
            table.rows[*start as usize] = row;
        }
        Ok(table)
    }

    /// Iterates over the rows that have `key`. About one lookup in 8,000 yields another row too.
    pub(crate) fn find_rows(&self, key: &Value<'_>) -> impl Iterator<Item = u32> {
        let hash = hash_key(key);
        let starts = &self.bucket_starts[find_bucket(hash, self.bucket_starts.len() - 1)..];
        (starts[0] as usize..starts[1] as usize)
            .filter(move |&index| self.fingerprints[index] == hash as u16)
            .map(|index| self.rows[index])
    }
}
