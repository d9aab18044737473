//! The kernels for stripes: the sums of consecutive documents that fit in vector registers.

use wide::u8x16;

use crate::format::norms::GRANULE_COUNT;
use crate::instruction_set::return_if_supported;
use crate::memory::prefetch_offset;

pub const STRIPE_LENGTH: usize = 512;

const BITMAP_PREFETCH_BYTES: usize = 2048;

pub type Stripe = [u8; STRIPE_LENGTH];

/// A bit for each document of a stripe.
type StripeMask = [u64; STRIPE_LENGTH / 64];

/// A value for each granule, or for each stripe if that is longer.
pub type SumTable = [u8; GRANULE_COUNT];

/// For each byte, a byte of equal bits for each of its bits.
static BYTE_MASKS: [[u8; 8]; 256] = {
    let (mut table, mut index) = ([[0; 8]; 256], 0);
    while index < 256 * 8 {
        table[index / 8][index % 8] = ((index / 8) >> (index % 8) & 1) as u8 * u8::MAX;
        index += 1;
    }
    table
};

pub struct StripeInputs<'a> {
    /// A document shifted right by this is its index in the tables.
    pub shift: u32,
    /// All are positive.
    pub min_sums: &'a SumTable,
    pub bitmaps: &'a [&'a [u8]],
    /// For each of `bitmaps`.
    pub bounds: &'a [SumTable],
}

impl StripeInputs<'_> {
    #[inline(always)]
    pub fn get_table_index(&self, document: usize) -> usize {
        (document >> self.shift) % GRANULE_COUNT
    }
}

/// Returns the bits of the stripe from the document `start`. Those beyond `bitmap` are zero.
#[inline(always)]
fn get_stripe_bits<'a>(bitmap: &'a [u8], start: usize, buffer: &'a mut [u8; 64]) -> &'a [u8; 64] {
    prefetch_offset(bitmap, start / 8 + BITMAP_PREFETCH_BYTES);
    let bytes = bitmap.get(start / 8..).unwrap_or_default();
    if let Some(bits) = bytes.first_chunk() {
        return bits;
    }
    copy_last_bits(bytes, buffer);
    buffer
}

#[cold]
fn copy_last_bits(bytes: &[u8], buffer: &mut [u8; 64]) {
    buffer.fill(0);
    buffer[..bytes.len()].copy_from_slice(bytes);
}

/// Adds the bitmaps to at most 64 `stripes`, which start at the document `start`. Returns a bit for each
/// stripe with a sum that reaches its minimum, and clears the other stripes.
#[inline(always)]
pub fn finish_stripes(stripes: &mut [Stripe], start: usize, inputs: &StripeInputs<'_>) -> u64 {
    return_if_supported!(512, avx512::finish_stripes(stripes, start, inputs));
    let (mut stripe_mask, buffer) = (0, &mut [0; _]);
    for (index, stripe) in stripes.iter_mut().enumerate() {
        let start = start + index * STRIPE_LENGTH;
        let table_index = inputs.get_table_index(start);
        for (bitmap, bounds) in inputs.bitmaps.iter().zip(inputs.bounds) {
            let bound = u8x16::splat(bounds[table_index]);
            let bits = get_stripe_bits(bitmap, start, buffer).as_chunks::<2>().0;
            for (sums, &[low, high]) in stripe.as_chunks_mut::<16>().0.iter_mut().zip(bits) {
                let masks: u8x16 =
                    bytemuck::cast([BYTE_MASKS[usize::from(low)], BYTE_MASKS[usize::from(high)]]);
                *sums = u8x16::from_array(*sums)
                    .saturating_add(masks & bound)
                    .to_array();
            }
        }
        let mut max_sum = 0;
        for &sum in &*stripe {
            max_sum = sum.max(max_sum);
        }
        let has_candidates = max_sum >= inputs.min_sums[table_index];
        for sum in stripe {
            *sum &= u8::from(has_candidates).wrapping_neg();
        }
        stripe_mask |= u64::from(has_candidates) << index;
    }
    stripe_mask
}

/// Returns a bit for each sum of `stripe` that is at least `min_sum`.
#[inline(always)]
pub fn find_high_sums(stripe: &Stripe, min_sum: u8) -> StripeMask {
    return_if_supported!(512, avx512::find_high_sums(stripe, min_sum));
    let mut masks = [0u16; STRIPE_LENGTH / 16];
    for (mask, &sums) in masks.iter_mut().zip(stripe.as_chunks().0) {
        let shortfalls = u8x16::splat(min_sum).saturating_sub(u8x16::from_array(sums));
        *mask = shortfalls.simd_eq(u8x16::splat(0)).to_bitmask() as u16;
    }
    bytemuck::cast(masks)
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;

    type StripeVectors = [__m512i; STRIPE_LENGTH / 64];

    #[target_feature(enable = "avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    pub fn finish_stripes(stripes: &mut [Stripe], start: usize, inputs: &StripeInputs<'_>) -> u64 {
        let (mut stripe_mask, buffer) = (0, &mut [0; _]);
        for (index, stripe) in stripes.iter_mut().enumerate() {
            let start = start + index * STRIPE_LENGTH;
            let (table_index, mut vectors): (_, StripeVectors) =
                (inputs.get_table_index(start), cast(*stripe));
            for (bitmap, bounds) in inputs.bitmaps.iter().zip(inputs.bounds) {
                let bound = _mm512_set1_epi8(bounds[table_index] as i8);
                let words = get_stripe_bits(bitmap, start, buffer).as_chunks().0;
                for (sums, &word) in vectors.iter_mut().zip(words) {
                    *sums = _mm512_mask_adds_epu8(*sums, u64::from_le_bytes(word), *sums, bound);
                }
            }
            let mut max_sums = vectors[0];
            for &sums in &vectors[1..] {
                max_sums = _mm512_max_epu8(max_sums, sums);
            }
            let min_sum = _mm512_set1_epi8(inputs.min_sums[table_index] as i8);
            let has_candidates = _mm512_cmpge_epu8_mask(max_sums, min_sum) != 0;
            let kept_bits = _mm512_set1_epi32(-i32::from(has_candidates));
            for sums in &mut vectors {
                *sums = _mm512_and_si512(*sums, kept_bits);
            }
            *stripe = cast(vectors);
            stripe_mask |= u64::from(has_candidates) << index;
        }
        stripe_mask
    }

    #[target_feature(enable = "avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    pub fn find_high_sums(stripe: &Stripe, min_sum: u8) -> StripeMask {
        let mut masks = StripeMask::default();
        for (mask, sums) in masks.iter_mut().zip(cast::<_, StripeVectors>(*stripe)) {
            *mask = _mm512_cmpge_epu8_mask(sums, _mm512_set1_epi8(min_sum as i8));
        }
        masks
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::instruction_set::test_instruction_sets;

    #[test]
    fn masks_have_the_sums_that_reach_their_minimum() {
        let random = &mut StdRng::seed_from_u64(1);
        for bitmap_count in (0..4).cycle().take(40) {
            let mut bytes = vec![0; 1000];
            random.fill_bytes(&mut bytes);
            // The last bitmap ends within the stripes.
            let bitmaps = &[&bytes[..], &bytes[333..], &bytes[700..]][..bitmap_count];
            let mut generate_table = |max| std::array::from_fn(|_| random.random_range(1..=max));
            let (min_sums, bounds) = (generate_table(255), [20, 60, 250].map(generate_table));
            let inputs = StripeInputs {
                shift: 10,
                min_sums: &min_sums,
                bitmaps,
                bounds: &bounds,
            };
            let documents = STRIPE_LENGTH..8 * STRIPE_LENGTH;
            let sums = Vec::from_iter(documents.clone().map(|_| random.random_range(0..100u8)));
            let mut expected = sums.clone();
            for (sum, document) in expected.iter_mut().zip(documents.clone()) {
                for (bitmap, bounds) in bitmaps.iter().zip(&bounds) {
                    let bit = bitmap.get(document / 8).unwrap_or(&0) >> (document % 8) & 1;
                    *sum = sum.saturating_add(bit * bounds[document >> 10]);
                }
            }
            test_instruction_sets(|| {
                let mut sums = sums.clone();
                let stripes = sums.as_chunks_mut().0;
                let stripe_mask = finish_stripes(stripes, documents.start, &inputs);
                for (index, (stripe, expected)) in
                    stripes.iter().zip(expected.as_chunks().0).enumerate()
                {
                    let min_sum = min_sums[index.div_ceil(2)];
                    let has_candidates = expected.iter().any(|&sum| sum >= min_sum);
                    assert_eq!(stripe_mask >> index & 1 == 1, has_candidates);
                    assert_eq!(
                        stripe,
                        if has_candidates {
                            expected
                        } else {
                            &[0; STRIPE_LENGTH]
                        }
                    );
                    let masks = find_high_sums(expected, min_sum);
                    for (offset, &sum) in expected.iter().enumerate() {
                        assert_eq!(masks[offset / 64] >> (offset % 64) & 1 == 1, sum >= min_sum);
                    }
                }
            });
        }
    }
}
