//! Scans blocks of 4-bit codes with lookup tables that stay in registers.
//!
//! A block holds 64 rows: one 64-byte line for each byte of the code, then 64 `u32` with the upper
//! halves of an `f32` scale (high) and of an `f32` bias (low). Within a line, row `16 * k + lane` is byte `4 * lane + k`, so that the sums
//! come out in row order without a shuffle.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast, pod_read_unaligned};

use super::LookupTable;
use crate::simd::{LANE_COUNT, Lanes, define_kernel, prefetch};

pub const BLOCK_ROW_COUNT: usize = 64;
/// How far the loads are ahead of the scan. Longer distances are no faster.
const PREFETCH_BYTES: usize = 5000;
const FACTOR_BYTES: usize = size_of::<u32>();
const UPPER_HALF: u32 = 0xFFFF_0000;

pub fn get_block_bytes(code_bytes: usize) -> usize {
    BLOCK_ROW_COUNT * (code_bytes + FACTOR_BYTES)
}

/// Returns the blocks that hold `rows`.
pub fn get_block_range(rows: &Range<usize>) -> Range<usize> {
    rows.start / BLOCK_ROW_COUNT..rows.end.div_ceil(BLOCK_ROW_COUNT)
}

/// Returns `scale` as a block stores it. A bias must be computed from this value.
#[inline(always)]
pub fn truncate_scale(scale: f32) -> f32 {
    f32::from_bits(scale.to_bits() & UPPER_HALF)
}

/// With `u` a row's decoded direction and `d` the query's distance from the centroid, the row's
/// distance is about `d + bias - scale * w * query.u`; `w` is 1 under dot and 2 otherwise.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct ScanFactors(u32);

impl ScanFactors {
    #[inline]
    pub fn get_scale(self) -> f32 {
        f32::from_bits(self.0 & UPPER_HALF)
    }
}

/// Returns the factors of row `row` of `blocks`, whose codes have `code_bytes`.
pub fn read_block_factors(blocks: &[u8], row: usize, code_bytes: usize) -> ScanFactors {
    let block = &blocks[row / BLOCK_ROW_COUNT * get_block_bytes(code_bytes)..];
    let factors = block[code_bytes * BLOCK_ROW_COUNT..].as_chunks().0;
    ScanFactors(u32::from_le_bytes(factors[row % BLOCK_ROW_COUNT]))
}

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub list: u32,
    pub row: u32,
    pub lower_bound: f32,
    pub scale: f32,
}

impl Candidate {
    /// Returns a candidate that is reranked whatever the bound is.
    pub fn without_estimate(list: u32, row: u32) -> Self {
        Self {
            list,
            row,
            lower_bound: f32::NEG_INFINITY,
            scale: 0.0,
        }
    }

    pub fn has_estimate(&self) -> bool {
        self.lower_bound > f32::NEG_INFINITY
    }

    pub fn compare_lower_bounds(&self, other: &Self) -> std::cmp::Ordering {
        self.lower_bound.total_cmp(&other.lower_bound)
    }

    /// An overflowing lower bound is NaN, which does not exclude its row.
    pub fn can_enter(&self, max_distance: f32) -> bool {
        self.lower_bound <= max_distance || self.lower_bound.is_nan()
    }
}

/// The rows to scan of one block.
///
/// A row's lower bound is `offset + bias + scale * (sum_factor * its table sum + scale_factor)`.
#[derive(Clone, Copy)]
pub struct ScanBlock<'a> {
    pub content: &'a [u8],
    /// One bit for each row.
    pub mask: u64,
    /// Copied to each candidate.
    pub list: u32,
    pub first_row: u32,
    pub offset: f32,
    pub scale_factor: f32,
}

impl ScanBlock<'_> {
    /// Loads the first of `blocks`. A scan then prefetches one for each that it visits, because a
    /// list is too short for the hardware prefetcher.
    pub fn prefetch_first(blocks: &[Self]) {
        let count = blocks
            .first()
            .map_or(0, |it| PREFETCH_BYTES.div_ceil(it.content.len()));
        blocks
            .iter()
            .take(count)
            .for_each(|block| prefetch(block.content));
    }
}

define_kernel! {
    /// Appends the rows of the first `count` of `blocks` whose lower bound is at most `bound`.
    fn scan_masked_blocks(simd, table: &LookupTable, blocks: &[ScanBlock<'_>], count: usize, sum_factor: f32, bound: f32, candidates: &mut Vec<Candidate>) {
        let code_bytes = table.entries.len();
        let prefetch_count = PREFETCH_BYTES.div_ceil(get_block_bytes(code_bytes));
        let nibbles = simd.splat_integer(0x0F0F_0F0F);
        let (even_bytes, low_words) = (simd.splat_integer(0x00FF_00FF), simd.splat_integer(0xFFFF));
        for (index, block) in blocks[..count].iter().enumerate() {
            let block_lines = block.content.as_chunks::<BLOCK_ROW_COUNT>().0;
            let (lines, factors) = block_lines.split_at(code_bytes);
            let upcoming = blocks.get(index + prefetch_count).unwrap_or(block);
            let upcoming = upcoming.content.as_chunks::<BLOCK_ROW_COUNT>().0;
            let (upcoming_lines, upcoming_factors) = upcoming.split_at(code_bytes);
            let (mut all_sums, mut odd_sums) = (simd.splat_integer(0), simd.splat_integer(0));
            for ((line, entries), upcoming) in lines.iter().zip(&table.entries).zip(upcoming_lines) {
                prefetch(upcoming);
                let codes: S::Integers = pod_read_unaligned(line);
                let low = simd.look_up_bytes(entries[0], simd.and_integers(codes, nibbles));
                let high_codes = simd.and_integers(simd.shift_right(codes, 4), nibbles);
                let pairs = simd.add_integers(low, simd.look_up_bytes(entries[1], high_codes));
                all_sums = simd.add_integers(all_sums, pairs);
                odd_sums = simd.add_integers(odd_sums, simd.and_integers(simd.shift_right(pairs, 8), even_bytes));
            }
            let even_sums = simd.subtract_integers(all_sums, simd.shift_left(odd_sums, 8));
            let sums = [
                simd.and_integers(even_sums, low_words),
                simd.and_integers(odd_sums, low_words),
                simd.shift_right(even_sums, 16),
                simd.shift_right(odd_sums, 16),
            ];
            let mut lower_bounds: [Lanes; 4] = [[0.0; LANE_COUNT]; 4];
            let mut rejected = 0;
            for quarter in 0..4 {
                prefetch(&upcoming_factors[quarter]);
                let products = simd.convert_to_floats(sums[quarter]);
                let products = simd.multiply_add(products, simd.splat(sum_factor), simd.splat(block.scale_factor));
                let halves: S::Integers = pod_read_unaligned(&factors[quarter]);
                let biases = simd.add(cast(simd.shift_left(halves, 16)), simd.splat(block.offset));
                let scales = simd.and_integers(halves, simd.splat_integer(UPPER_HALF as i32));
                let bounds = simd.multiply_add(products, cast(scales), biases);
                let bits = simd.compare_less(simd.splat(bound), bounds);
                rejected |= u64::from(bits) << (quarter * LANE_COUNT);
                lower_bounds[quarter] = cast(bounds);
            }
            let mut accepted = block.mask & !rejected;
            while accepted != 0 {
                let index = accepted.trailing_zeros() as usize;
                accepted &= accepted - 1;
                candidates.push(Candidate {
                    list: block.list,
                    row: block.first_row + index as u32,
                    lower_bound: lower_bounds.as_flattened()[index],
                    scale: truncate_scale(f32::from_le_bytes(factors.as_flattened().as_chunks().0[index])),
                });
            }
        }
    }
}
