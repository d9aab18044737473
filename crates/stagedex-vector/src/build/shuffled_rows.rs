//! The records that a partition task holds together, and their division into lists.

use bytemuck::cast_slice;
use bytes::Bytes;
use stagedex_core::{Result, RowAddress};
use stagedex_index::KeyColumn;

use super::record::{
    Chunk, RowLabels, find_scan_code, get_record_bytes, get_residual, read_header,
};
use crate::layout::AddressBounds;
use crate::quantizer::CodeShape;
use crate::simd::{Kernels, prefetch};
use crate::transform::ZEROS;

const PREFETCH_ROW_COUNT: usize = 8;
/// Fewer copies of a vector cost less to rerank than a list of their own costs to probe.
const MIN_UNIFORM_ROW_COUNT: usize = 32;
/// The number of rows of a partition that are checked for duplicates.
const DUPLICATE_SAMPLE_COUNT: usize = 32;
/// A row is an outlier if its radius exceeds this many times the median of its partition.
const OUTLIER_RADIUS_RATIO: f32 = 2.0;

#[derive(Clone, Copy)]
pub struct RowPosition {
    pub address: RowAddress,
    pub partition: u32,
    pub radius: f32,
    chunk: u32,
    pub row: u32,
}

pub struct ShuffledRows {
    chunks: Vec<Chunk>,
    shape: CodeShape,
    record_bytes: usize,
    pub address_bounds: AddressBounds,
}

impl ShuffledRows {
    /// Also returns the positions of all rows, in order of partition.
    pub fn parse(contents: Vec<Bytes>, shape: CodeShape) -> Result<(Self, Vec<RowPosition>)> {
        let (kernels, mut chunks) = (Kernels::detect(), Vec::new());
        for mut content in contents {
            while !content.is_empty() {
                chunks.push(Chunk::split_from(&mut content)?);
            }
        }
        let (record_bytes, mut address_bounds) = (get_record_bytes(shape), AddressBounds::EMPTY);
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
                .chunks_exact(record_bytes)
                .zip(RowLabels::decode(labels)?);
            for ((record, (address, partition)), row) in rows.zip(0..) {
                address_bounds.add_address(address);
                positions.push(RowPosition {
                    address,
                    partition,
                    radius: compute_radius(kernels, record, shape),
                    chunk,
                    row,
                });
            }
        }
        let rows = Self {
            chunks,
            shape,
            record_bytes,
            address_bounds,
        };
        Ok((rows, sort_by_partition(&positions)))
    }

    #[inline]
    pub fn get_record(&self, position: &RowPosition) -> &[u8] {
        let records = &self.chunks[position.chunk as usize].records;
        &records[position.row as usize * self.record_bytes..][..self.record_bytes]
    }

    /// Starts loading a record that a pass over `positions`, now at `index`, will soon need.
    #[inline]
    pub fn prefetch_record(&self, positions: &[RowPosition], index: usize) {
        if let Some(upcoming) = positions.get(index + PREFETCH_ROW_COUNT) {
            let record = self.get_record(upcoming);
            prefetch(record);
            // A record is not aligned, so its end may be in one more cache line.
            prefetch(&record[record.len() - 1..]);
        }
    }

    /// Returns the column that has the key of `position`, at `position.row`.
    #[inline]
    pub fn get_keys(&self, position: &RowPosition) -> &KeyColumn {
        &self.chunks[position.chunk as usize].keys
    }

    /// Writes the row's difference from its centroid, in the scan space.
    #[inline]
    pub fn decode_residual(&self, kernels: Kernels, position: &RowPosition, residual: &mut [f32]) {
        let record = self.get_record(position);
        let (header, code) = (read_header(record), get_residual(record, self.shape));
        if let Some((header, scan_code)) = find_scan_code(record, self.shape) {
            kernels.decode_extended(scan_code, code, header.scan_factors.get_scale(), residual);
        } else {
            kernels.decode_difference(
                &ZEROS,
                cast_slice(code),
                header.code_factors.get_step(),
                residual,
            );
        }
    }

    /// Returns a value that is equal for rows whose distances to any query are equal.
    fn get_distance_key(&self, position: &RowPosition) -> (u32, &[u8]) {
        let record = self.get_record(position);
        (
            read_header(record).code_factors.0,
            get_residual(record, self.shape),
        )
    }

    fn has_frequent_duplicates(&self, positions: &[RowPosition]) -> bool {
        if positions.len() < 2 * DUPLICATE_SAMPLE_COUNT {
            return false;
        }
        let mut keys: [_; DUPLICATE_SAMPLE_COUNT] = std::array::from_fn(|index| {
            self.get_distance_key(&positions[index * positions.len() / DUPLICATE_SAMPLE_COUNT])
        });
        keys.sort_unstable();
        keys.windows(2).any(|pair| pair[0] == pair[1])
    }

    /// Reorders the rows of one partition into lists, and returns the length of each and whether it
    /// is uniform. A search would otherwise rerank every copy of a vector that ties with its bound.
    /// Copies are in order of key, which breaks their ties.
    pub fn separate_duplicates(&self, positions: &mut [RowPosition]) -> Vec<(usize, bool)> {
        if !self.has_frequent_duplicates(positions) {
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

/// Returns the distance of a row from its centroid.
#[inline]
fn compute_radius(kernels: Kernels, record: &[u8], shape: CodeShape) -> f32 {
    if let Some((header, _)) = find_scan_code(record, shape) {
        return header.radius;
    }
    let code = cast_slice(get_residual(record, shape));
    let code_norm = kernels
        .compute_code_distance(&ZEROS, &ZEROS, code, 1.0)
        .sqrt();
    code_norm * read_header(record).code_factors.get_step()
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

/// Moves the outliers of one partition to the end, and returns the number of other rows.
pub fn separate_outliers(positions: &mut [RowPosition]) -> usize {
    let mut radii: Vec<_> = positions.iter().map(|it| it.radius.to_bits()).collect();
    let median = f32::from_bits(*radii.select_nth_unstable((positions.len() - 1) / 2).1);
    let is_outlier = |position: &RowPosition| position.radius > OUTLIER_RADIUS_RATIO * median;
    let outlier_count = positions.iter().filter(|it| is_outlier(it)).count();
    if outlier_count > 0 {
        positions.sort_by_key(is_outlier);
    }
    positions.len() - outlier_count
}
