//! The loops of a search that the compiler does not vectorize, each with a portable equivalent.
//!
//! Virtual machines often forbid a load to pass a store whose address is not known yet. Loops
//! therefore compute a mask of many results before they store any that depends on it.

use crate::format::norms::GRANULE_COUNT;
use crate::instruction_set::return_if_supported;

/// Kernels handle whole vectors, so their arrays extend this many values past their content.
pub const PADDING_LENGTH: usize = 16;

/// One permutation looks up the factors of this many consecutive granules.
const NEAR_GRANULE_COUNT: usize = 64;

/// The factor of each granule, and padding.
pub type FactorTable = [u16; GRANULE_COUNT + NEAR_GRANULE_COUNT];

/// A candidate passes if its sum, plus each of its two factors times a weight, reaches `min_bound`.
#[derive(Clone, Copy)]
pub struct CandidateTest {
    pub weights: [f32; 2],
    pub min_bound: f32,
}

/// Writes the factors of each of `documents`, which ascend, with 16 bits from each of `tables`, to
/// `output`. Both arrays are padded.
#[inline(always)]
pub fn gather_factors<const N: usize>(
    tables: [&FactorTable; N],
    granule_shift: u8,
    documents: &mut [u32],
    output: &mut [u32],
) {
    return_if_supported!(
        512,
        avx512::gather_factors(tables, granule_shift, documents, output)
    );
    gather_distant_factors(
        tables,
        granule_shift,
        &documents[..documents.len() - PADDING_LENGTH],
        output,
    );
}

#[inline(always)]
fn gather_distant_factors<const N: usize>(
    tables: [&FactorTable; N],
    granule_shift: u8,
    documents: &[u32],
    output: &mut [u32],
) {
    for (value, document) in output.iter_mut().zip(documents) {
        // The granule of an invalid list may lie outside the part.
        let granule = (document >> granule_shift) as usize % GRANULE_COUNT;
        *value = 0;
        for table in tables.iter().rev() {
            *value = *value << 16 | u32::from(table[granule]);
        }
    }
}

/// Moves the candidates that pass `test` to the front, and returns their count. The padded arrays
/// are their documents, their sums, and their two factors of 16 bits.
#[inline(always)]
pub fn retain_candidates(arrays: [&mut [u32]; 3], test: CandidateTest) -> usize {
    return_if_supported!(512, avx512::retain_candidates(arrays, test));
    let [documents, sums, factors] = arrays;
    let (length, mut count) = (documents.len() - PADDING_LENGTH, 0);
    for start in (0..length).step_by(64) {
        let (range, mut results) = (start..length.min(start + 64), [0u32; 64]);
        let inputs = sums[range.clone()].iter().zip(&factors[range.clone()]);
        for (result, (&sum, &pair)) in results.iter_mut().zip(inputs) {
            let first = (pair & 0xFFFF) as f32 * test.weights[0];
            let second = (pair >> 16) as f32 * test.weights[1];
            *result = u32::from(sum as i32 as f32 + (first + second) >= test.min_bound);
        }
        for (index, result) in range.zip(results) {
            (documents[count], sums[count], factors[count]) =
                (documents[index], sums[index], factors[index]);
            count += result as usize;
        }
    }
    count
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;

    #[target_feature(enable = "avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    pub fn gather_factors<const N: usize>(
        tables: [&FactorTable; N],
        granule_shift: u8,
        documents: &mut [u32],
        output: &mut [u32],
    ) {
        let length = documents.len() - PADDING_LENGTH;
        let last_document = documents[length.saturating_sub(1)];
        documents[length..].fill(last_document);
        let groups = documents[..length.next_multiple_of(16)].as_chunks::<16>().0;
        for (group, output) in groups.iter().zip(output.as_chunks_mut::<16>().0) {
            let [first, last] = [group[0] >> granule_shift, group[15] >> granule_shift];
            if last.wrapping_sub(first) >= NEAR_GRANULE_COUNT as u32 {
                gather_distant_factors(tables, granule_shift, group, output);
                continue;
            }
            let granules = _mm512_srlv_epi32(cast(*group), _mm512_set1_epi32(granule_shift.into()));
            let indexes = _mm512_sub_epi32(granules, _mm512_set1_epi32(first as i32));
            let mut values = _mm512_setzero_si512();
            for table in tables.iter().rev() {
                let near = &table[first as usize % GRANULE_COUNT..][..NEAR_GRANULE_COUNT];
                let [low, high] = bytemuck::pod_read_unaligned(bytemuck::cast_slice(near));
                let factors = _mm512_maskz_permutex2var_epi16(0x5555_5555, low, indexes, high);
                values = _mm512_or_si512(_mm512_slli_epi32(values, 16), factors);
            }
            *output = cast(values);
        }
    }

    #[target_feature(enable = "avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    pub fn retain_candidates(mut arrays: [&mut [u32]; 3], test: CandidateTest) -> usize {
        const MASK_COUNT: usize = 32;
        let (length, mut count) = (arrays[0].len() - PADDING_LENGTH, 0);
        let load_vector = |values: &[u32], start: usize| -> __m512i {
            bytemuck::pod_read_unaligned(bytemuck::cast_slice(&values[start..start + 16]))
        };
        let mut batch_start = 0;
        while batch_start < length {
            let masks = &mut [0; MASK_COUNT][..(length - batch_start).div_ceil(16).min(MASK_COUNT)];
            for (index, mask) in masks.iter_mut().enumerate() {
                let start = batch_start + index * 16;
                let (sums, pairs) = (load_vector(arrays[1], start), load_vector(arrays[2], start));
                let first = _mm512_cvtepi32_ps(_mm512_and_si512(pairs, _mm512_set1_epi32(0xFFFF)));
                let second = _mm512_cvtepi32_ps(_mm512_srli_epi32(pairs, 16));
                let remaining = _mm512_add_ps(
                    _mm512_mul_ps(first, _mm512_set1_ps(test.weights[0])),
                    _mm512_mul_ps(second, _mm512_set1_ps(test.weights[1])),
                );
                let bounds = _mm512_add_ps(_mm512_cvtepi32_ps(sums), remaining);
                *mask = _mm512_cmple_ps_mask(_mm512_set1_ps(test.min_bound), bounds)
                    & ((1u32 << (length - start).min(16)) - 1) as u16;
            }
            for &mask in &*masks {
                for values in &mut arrays {
                    let kept: [u32; 16] = cast(_mm512_maskz_compress_epi32(
                        mask,
                        load_vector(values, batch_start),
                    ));
                    values[count..count + 16].copy_from_slice(&kept);
                }
                (count, batch_start) = (count + mask.count_ones() as usize, batch_start + 16);
            }
        }
        count
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::instruction_set::test_instruction_sets;

    fn add_padding(values: impl Iterator<Item = u32>) -> Vec<u32> {
        values.chain([1000; PADDING_LENGTH]).collect()
    }

    #[test]
    fn factors_are_those_of_each_granule() {
        let random = &mut StdRng::seed_from_u64(1);
        let [low, high]: [FactorTable; 2] = random.random();
        for (interval, end) in
            [(1, 4096), (3, 1100), (15, 1300), (18, 4096), (500, 4096)].repeat(20)
        {
            let documents = Vec::from_iter((0..end).filter(|_| random.random_ratio(1, interval)));
            let granules = documents.iter().map(|&document| document as usize / 4);
            let expected =
                Vec::from_iter(granules.map(|it| u32::from(low[it]) | u32::from(high[it]) << 16));
            test_instruction_sets(|| {
                let mut output = vec![0; documents.len() + PADDING_LENGTH];
                gather_factors(
                    [&low, &high],
                    2,
                    &mut add_padding(documents.iter().copied()),
                    &mut output,
                );
                assert_eq!(output[..documents.len()], expected);
            });
        }
    }

    #[test]
    fn exactly_the_passing_candidates_are_retained() {
        let random = &mut StdRng::seed_from_u64(2);
        let test = CandidateTest {
            weights: [1.0, 2.0],
            min_bound: 14.0,
        };
        for length in (0..100).chain([512, 1500]) {
            let generate_row = |document| {
                [
                    document,
                    random.next_u32() & 7,
                    random.next_u32() & 0x7_0007,
                ]
            };
            let rows = Vec::from_iter((0..length).map(generate_row));
            let mut expected = rows.clone();
            expected.retain(|[_, sum, pair]| sum + (pair & 7) + 2 * (pair >> 16) >= 14);
            test_instruction_sets(|| {
                let mut arrays =
                    [0, 1, 2].map(|index| add_padding(rows.iter().map(|row| row[index])));
                let count = retain_candidates(arrays.each_mut().map(Vec::as_mut_slice), test);
                let get_row = |index| arrays.each_ref().map(|values| values[index]);
                assert_eq!(Vec::from_iter((0..count).map(get_row)), expected);
            });
        }
    }
}
