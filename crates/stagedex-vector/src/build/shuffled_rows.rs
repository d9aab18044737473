//! The copies that a partition task holds together, and their division into lists.

use bytes::Bytes;
use stagedex_core::{Result, RowAddress};
use stagedex_index::KeyColumn;

use super::record::{Chunk, RowLabels, ShuffledCopy, get_copy_bytes};
use crate::kernels::TileFormat;
use crate::shape::CodeShape;
use crate::simd::prefetch_unaligned;

const PREFETCH_ROW_COUNT: usize = 8;
/// Fewer copies of a vector cost less to rerank than a list of their own costs to probe.
const MIN_UNIFORM_ROW_COUNT: usize = 32;
/// The radii in a list are at most this many times their median.
const MAX_RADIUS_RATIO: f32 = 2.0;

#[derive(Clone, Copy)]
pub struct RowPosition {
    pub address: RowAddress,
    pub partition: u32,
    pub radius: f32,
    pub row_word: u32,
    pub code_hash: u32,
    chunk: u32,
    row: u32,
}

pub struct ShuffledRows {
    chunks: Vec<Chunk>,
    format: TileFormat,
    copy_bytes: usize,
}

impl ShuffledRows {
    /// Also returns the positions of all copies, in order of partition.
    pub fn parse(
        contents: Vec<Bytes>,
        shape: CodeShape,
        format: TileFormat,
    ) -> Result<(Self, Vec<RowPosition>)> {
        let (mut chunks, copy_bytes) = (Vec::new(), get_copy_bytes(shape));
        for mut content in contents {
            while !content.is_empty() {
                chunks.push(Chunk::split_from(&mut content)?);
            }
        }
        let mut positions =
            Vec::with_capacity(chunks.iter().map(|chunk| chunk.keys.row_count()).sum());
        for (
            Chunk {
                records, labels, ..
            },
            chunk,
        ) in chunks.iter().zip(0..)
        {
            let rows = records
                .chunks_exact(copy_bytes)
                .zip(RowLabels::decode(labels)?);
            for ((content, (address, partition)), row) in rows.zip(0..) {
                let copy = ShuffledCopy {
                    format: &format,
                    content,
                };
                positions.push(RowPosition {
                    address,
                    partition,
                    radius: copy.get_factors().radius,
                    row_word: copy.get_row_word(),
                    code_hash: copy.get_details().code_hash,
                    chunk,
                    row,
                });
            }
        }
        Ok((
            Self {
                chunks,
                format,
                copy_bytes,
            },
            sort_by_partition(&positions),
        ))
    }

    #[inline]
    pub fn get_copy(&self, position: &RowPosition) -> ShuffledCopy<'_> {
        let records = &self.chunks[position.chunk as usize].records;
        ShuffledCopy {
            format: &self.format,
            content: &records[position.row as usize * self.copy_bytes..][..self.copy_bytes],
        }
    }

    /// Starts loading a copy that a pass over `positions`, now at `index`, will soon need.
    #[inline]
    pub fn prefetch_copy(&self, positions: &[RowPosition], index: usize) {
        if let Some(upcoming) = positions.get(index + PREFETCH_ROW_COUNT) {
            prefetch_unaligned(self.get_copy(upcoming).content);
        }
    }

    fn get_keys(&self, position: &RowPosition) -> &KeyColumn {
        &self.chunks[position.chunk as usize].keys
    }

    /// Returns a value that is equal for rows whose distances to any query are equal.
    fn get_distance_key(&self, position: &RowPosition) -> (u32, &[u8]) {
        (position.code_hash, self.get_copy(position).get_scan_code())
    }

    /// Reorders the rows of one partition into lists, and returns the length of each and whether it
    /// is uniform. A search would otherwise rerank every copy of a vector that ties with its bound.
    /// Copies are in order of key, which breaks their ties.
    pub fn separate_duplicates(&self, positions: &mut [RowPosition]) -> Vec<(usize, bool)> {
        if !may_have_uniform_list(positions) {
            return vec![(positions.len(), false)];
        }
        positions.sort_unstable_by_key(|position| self.get_distance_key(position));
        let (mut lists, mut uniform_count, mut start) = (Vec::new(), 0, 0);
        while let Some(first) = positions.get(start) {
            let key = self.get_distance_key(first);
            let length = positions[start..]
                .iter()
                .take_while(|it| self.get_distance_key(it) == key)
                .count();
            if length >= MIN_UNIFORM_ROW_COUNT {
                positions[start..][..length].sort_by_cached_key(|it| {
                    (self.get_keys(it).get_key(it.row as usize), it.address)
                });
                (0..length).for_each(|index| positions.swap(uniform_count + index, start + index));
                uniform_count += length;
                lists.push((length, true));
            }
            start += length;
        }
        lists.extend((uniform_count < start).then_some((start - uniform_count, false)));
        lists
    }
}

/// Returns `false` if no hash is frequent, without sorting them.
fn may_have_uniform_list(positions: &[RowPosition]) -> bool {
    let mut counts = vec![0u32; (positions.len() / 4).next_power_of_two()];
    let mask = counts.len() - 1;
    positions
        .iter()
        .for_each(|position| counts[position.code_hash as usize & mask] += 1);
    counts
        .iter()
        .any(|&count| count as usize >= MIN_UNIFORM_ROW_COUNT)
}

/// A counting sort.
fn sort_by_partition(positions: &[RowPosition]) -> Vec<RowPosition> {
    let last_partition = positions.iter().map(|position| position.partition).max();
    let mut starts = vec![0u32; last_partition.unwrap_or(0) as usize + 1];
    for position in positions {
        starts[position.partition as usize] += 1;
    }
    starts
        .iter_mut()
        .fold(0, |start, count| start + std::mem::replace(count, start));
    let mut sorted = positions.to_vec();
    for &position in positions {
        let start = &mut starts[position.partition as usize];
        sorted[*start as usize] = position;
        *start += 1;
    }
    sorted
}

/// Moves the long residuals of one partition to the end, and returns the number of other rows.
pub fn separate_long_residuals(positions: &mut [RowPosition]) -> usize {
    let mut radii: Vec<_> = positions.iter().map(|it| it.radius.to_bits()).collect();
    let median = f32::from_bits(*radii.select_nth_unstable((positions.len() - 1) / 2).1);
    let is_long = |position: &RowPosition| position.radius > MAX_RADIUS_RATIO * median;
    let long_count = positions.iter().filter(|it| is_long(it)).count();
    if long_count > 0 {
        positions.sort_by_key(is_long);
    }
    positions.len() - long_count
}
