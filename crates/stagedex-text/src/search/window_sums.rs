//! Sums the bounds of many lists for every document of a window, in one byte for each document.
//!
//! A list that is a bitmap is never decoded: its bits are the masks of vector additions.

use std::ops::Range;

use super::bound_units::FACTOR_SCALE;
use super::candidates::Candidates;
use super::factors::PartFactors;
use super::step::{ListBound, Step};
use super::stripes::{
    STRIPE_LENGTH, Stripe, StripeInputs, SumTable, find_high_sums, finish_stripes,
};
use crate::memory::reserve_values;

/// The sums of this many documents fit in the L1 cache, and one mask describes their stripes.
const BLOCK_LENGTH: usize = 64 * STRIPE_LENGTH;

/// Keeps the offset of a document in its window within 24 bits.
pub const MAX_WINDOW_LENGTH: u32 = 1 << 23;

/// Scoring this many candidates raises the threshold, or shows that they tie, before more are listed.
const MAX_CANDIDATE_COUNT: usize = 1 << 14;

/// The loads of this many postings precede their stores.
const UNROLL_COUNT: usize = 8;

/// The threshold in the units of a sum. A sum of 255 stands for any higher one.
const THRESHOLD_UNITS: f32 = 240.0;

/// Indexed by document, modulo the length. All sums are zero between blocks.
#[repr(align(64))]
struct BlockSums([u8; BLOCK_LENGTH]);

impl Default for BlockSums {
    fn default() -> Self {
        Self([0; BLOCK_LENGTH])
    }
}

#[derive(Default)]
pub struct WindowSums {
    sums: Box<BlockSums>,
    window: Range<u32>,
    /// The units of a sum in one unit of a bound.
    scale: f32,
    /// For each list, the offsets of its documents from the window's first block above 8 bits of their
    /// bounds, and then [`UNROLL_COUNT`] times `u32::MAX`.
    postings: Vec<u32>,
    /// For each list, the index of its next posting.
    cursors: Vec<usize>,
    /// The minimum sums, and then the bounds of each bitmap.
    tables: Vec<SumTable>,
}

/// Returns the nearest integer in `1..=255`. Unlike a cast, it is vectorized.
#[inline(always)]
fn round_to_byte(value: f32) -> u8 {
    (value.clamp(1.0, 255.0) + (1 << 23) as f32).to_bits() as u8
}

/// Returns at least `value`, or 255.
#[inline(always)]
fn round_up_to_byte(value: f32) -> u8 {
    round_to_byte(value + 0.51)
}

impl WindowSums {
    /// `window` has at most [`MAX_WINDOW_LENGTH`] documents. Bounds just above `max_bound` saturate.
    #[inline(always)]
    pub fn start_window(&mut self, window: Range<u32>, max_bound: f32) {
        (self.window, self.scale) = (window, THRESHOLD_UNITS / max_bound.max(1.0));
        self.postings.clear();
        self.cursors.clear();
    }

    #[inline(always)]
    fn get_first_block_start(&self) -> u32 {
        self.window.start - self.window.start % BLOCK_LENGTH as u32
    }

    #[inline(always)]
    pub fn add_list(&mut self, documents: &[u32], bounds: &[u32]) {
        if documents.is_empty() {
            return;
        }
        let (scale, first, start) = (
            self.scale,
            self.get_first_block_start(),
            self.postings.len(),
        );
        self.cursors.push(start);
        self.postings
            .resize(start + documents.len() + UNROLL_COUNT, u32::MAX);
        for ((posting, &document), &bound) in
            self.postings[start..].iter_mut().zip(documents).zip(bounds)
        {
            let bound = round_up_to_byte(bound as i32 as f32 * scale);
            *posting = document.wrapping_sub(first) << 8 | u32::from(bound);
        }
    }

    /// Adds `bitmaps`, and writes the documents whose sum, plus `remaining`, reaches `min_bound` to `output`.
    /// It omits those whose bit in `selected_words` is zero. Returns the end of the documents that it has summed,
    /// which precedes that of the window if they have [`MAX_CANDIDATE_COUNT`] candidates.
    #[inline(always)]
    pub fn take_candidates(
        &mut self,
        factors: &PartFactors,
        (bitmap_steps, bitmaps): (&[&Step], &[&[u8]]),
        (remaining, min_bound): (ListBound, u16),
        selected_words: Option<&[u64]>,
        output: &mut Candidates,
    ) -> u32 {
        let shift = self.fill_tables(factors, bitmap_steps, remaining, min_bound);
        output.count = 0;
        let mut start = self.window.start - self.window.start % STRIPE_LENGTH as u32;
        while start < self.window.end && output.count < MAX_CANDIDATE_COUNT {
            let end = self
                .window
                .end
                .min((start + 1).next_multiple_of(BLOCK_LENGTH as u32));
            self.sum_block(end - self.get_first_block_start());
            self.drain_block(
                start as usize..end as usize,
                shift,
                bitmaps,
                selected_words,
                output,
            );
            start = end;
        }
        let unit = 1.0 / self.scale;
        for sum in &mut output.sums[..output.count] {
            *sum = match *sum {
                255 => u16::MAX.into(),
                // Under a large boost, one unit can exceed every unsaturated bound.
                sum => ((sum as f32 * unit) as u16).saturating_add(2).into(),
            };
        }
        start
    }

    /// A document shifted right by the result is its index in the tables.
    #[inline(always)]
    fn fill_tables(
        &mut self,
        factors: &PartFactors,
        bitmap_steps: &[&Step],
        remaining: ListBound,
        min_bound: u16,
    ) -> u32 {
        let (granule_shift, scale) = (u32::from(factors.granule_shift), self.scale);
        let shift = granule_shift.max(STRIPE_LENGTH.ilog2());
        let granules = (self.window.start >> shift << (shift - granule_shift)) as usize
            ..((self.window.end - 1) >> granule_shift) as usize + 1;
        if self.tables.len() <= bitmap_steps.len() {
            self.tables.resize(bitmap_steps.len() + 1, [0; _]);
        }
        let min_sums = self.tables[0][granules.clone()].iter_mut();
        for (min_sum, pair) in min_sums.zip(factors.iterate_pairs(granules.clone())) {
            // The margins cover the rounding of floats. The result is at most the ceiling of the product.
            let min_value = (f32::from(min_bound) - 2.0 - remaining.evaluate_pair(pair)) * scale;
            *min_sum = round_to_byte(min_value + 0.49);
        }
        for (table, step) in self.tables[1..].iter_mut().zip(bitmap_steps) {
            let weight = f32::from(step.weight) * scale / FACTOR_SCALE;
            let factors = &factors.get_table(step.column)[granules.clone()];
            for (bound, &factor) in table[granules.clone()].iter_mut().zip(factors) {
                *bound = round_up_to_byte(weight * f32::from(factor));
            }
        }
        // A stripe of a small part spans several granules.
        if let group_length @ 2.. = 1 << (shift - granule_shift) {
            for (index, table) in self.tables[..=bitmap_steps.len()].iter_mut().enumerate() {
                for start in granules.clone().step_by(group_length) {
                    let group = table[start..granules.end.min(start + group_length)]
                        .iter()
                        .copied();
                    table[start / group_length] = match index {
                        0 => group.fold(u8::MAX, u8::min),
                        _ => group.fold(0, u8::max),
                    };
                }
            }
        }
        shift
    }

    /// Adds the bounds of the postings whose offsets are below `end`. Inlined, its loop would lack registers.
    #[inline(never)]
    fn sum_block(&mut self, end: u32) {
        let mut add_posting = |posting: u32| {
            let sum = &mut self.sums.0[(posting >> 8) as usize % BLOCK_LENGTH];
            *sum = sum.saturating_add(posting as u8);
        };
        for cursor in &mut self.cursors {
            let mut count = 0;
            for &group in self.postings[*cursor..].as_chunks::<UNROLL_COUNT>().0 {
                if group[UNROLL_COUNT - 1] >> 8 >= end {
                    // Adding zero costs less than a mispredicted branch.
                    for &posting in &group[..UNROLL_COUNT - 1] {
                        let is_inside = posting >> 8 < end;
                        add_posting(posting & (u32::from(is_inside).wrapping_neg() | !0xFF));
                        count += usize::from(is_inside);
                    }
                    break;
                }
                group.into_iter().for_each(&mut add_posting);
                count += UNROLL_COUNT;
            }
            *cursor += count;
        }
    }

    /// Clears the sums of `documents`, and appends those that reach their minimum to `output`.
    #[inline(always)]
    fn drain_block(
        &mut self,
        documents: Range<usize>,
        shift: u32,
        bitmaps: &[&[u8]],
        selected_words: Option<&[u64]>,
        output: &mut Candidates,
    ) {
        let stripes: &mut [Stripe] = self.sums.0[documents.start % BLOCK_LENGTH..]
            .as_chunks_mut()
            .0;
        let stripes = &mut stripes[..documents.len().div_ceil(STRIPE_LENGTH)];
        let inputs = StripeInputs {
            shift,
            min_sums: &self.tables[0],
            bitmaps,
            bounds: &self.tables[1..],
        };
        let mut count = output.count;
        let candidates = reserve_values(&mut output.documents, count + BLOCK_LENGTH);
        let sums = reserve_values(&mut output.sums, count + BLOCK_LENGTH);
        let mut stripe_mask = finish_stripes(stripes, documents.start, &inputs);
        while stripe_mask != 0 {
            let index = stripe_mask.trailing_zeros() as usize;
            let (stripe, start) = (&mut stripes[index], documents.start + index * STRIPE_LENGTH);
            let mut masks = find_high_sums(stripe, inputs.min_sums[inputs.get_table_index(start)]);
            if let Some(words) = selected_words {
                for (mask, word) in masks.iter_mut().zip(&words[start / 64..]) {
                    *mask &= word;
                }
            }
            let mut word_mask = masks
                .iter()
                .rev()
                .fold(0, |bits, &mask| bits << 1 | u32::from(mask != 0));
            while word_mask != 0 {
                let word_index = word_mask.trailing_zeros() as usize % masks.len();
                let mut mask = masks[word_index];
                while mask != 0 {
                    let offset = word_index * 64 + mask.trailing_zeros() as usize;
                    let document = (start + offset) as u32;
                    (candidates[count], sums[count]) = (document, stripe[offset].into());
                    // The first and the last stripe have bits from outside the window.
                    (mask, count) = (
                        mask & (mask - 1),
                        count + usize::from(self.window.contains(&document)),
                    );
                }
                word_mask &= word_mask - 1;
            }
            stripe.fill(0);
            stripe_mask &= stripe_mask - 1;
        }
        output.count = count;
    }
}
