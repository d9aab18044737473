//! Occurrences: the values that the inverter sorts by term, one for each token.

use super::vocabulary::{ELEMENT_END_TOKEN, SAME_POSITION, Token};
use crate::format::bit_packing::{LANE_COUNT, compute_width, create_mask};
use crate::format::postings_encoder::RawPostings;
use crate::memory::{prefetch_offset, reserve_values};
use crate::tokenizer::ELEMENT_GAP;

/// The sort prefetches the destination of the token that is this far ahead, and the cursor that
/// locates it twice as far ahead.
const PREFETCH_DISTANCE: usize = 48;

/// The bits of a column, of a document and of a position, from high to low.
pub trait Occurrence: bytemuck::Pod + Default + Into<u64> {
    fn from_bits(bits: u64) -> Self;
}

impl Occurrence for u32 {
    #[inline(always)]
    fn from_bits(bits: u64) -> Self {
        bits as u32
    }
}

impl Occurrence for u64 {
    #[inline(always)]
    fn from_bits(bits: u64) -> Self {
        bits
    }
}

#[derive(Clone, Copy)]
pub struct OccurrenceLayout {
    pub position_bits: u32,
    pub column_shift: u32,
    pub total_bits: u32,
}

impl OccurrenceLayout {
    pub fn new(column_count: usize, document_count: u32, max_position_count: u64) -> Self {
        let position_bits = u64::BITS - max_position_count.leading_zeros();
        let column_shift = position_bits + u32::from(compute_width(document_count));
        let total_bits = column_shift + u32::from(compute_width(column_count as u32 - 1));
        Self {
            position_bits,
            column_shift,
            total_bits,
        }
    }

    pub fn get_size_bytes(self) -> usize {
        if self.total_bits <= u32::BITS {
            size_of::<u32>()
        } else {
            size_of::<u64>()
        }
    }
}

/// Tokens in document order, each with its occurrence.
pub struct TokenBatch<T> {
    tokens: Vec<Token>,
    occurrences: Vec<T>,
    pub length: usize,
    /// Whether every token of the part occupies exactly one position.
    pub has_consecutive_positions: bool,
}

impl<T: Occurrence> TokenBatch<T> {
    pub fn new(part_tokens: &[Token]) -> Self {
        let bits = part_tokens.iter().fold(0, |bits, token| bits | token);
        Self {
            tokens: Vec::new(),
            occurrences: Vec::new(),
            length: 0,
            has_consecutive_positions: bits & SAME_POSITION == 0,
        }
    }

    /// Appends `tokens`. `position` is that of the token before them. Returns that of the last.
    #[inline(always)]
    pub fn push_tokens(
        &mut self,
        tokens: &[Token],
        mut position: u32,
        create_occurrence: impl Fn(u32) -> T,
    ) -> u32 {
        let (start, end) = (self.length, self.length + tokens.len());
        reserve_values(&mut self.tokens, end)[start..].copy_from_slice(tokens);
        let occurrences = &mut reserve_values(&mut self.occurrences, end + LANE_COUNT)[start..];
        self.length = end;
        if self.has_consecutive_positions {
            for (group, first) in occurrences
                .as_chunks_mut::<LANE_COUNT>()
                .0
                .iter_mut()
                .zip((position.wrapping_add(1)..).step_by(LANE_COUNT))
            {
                for (occurrence, lane) in group.iter_mut().zip(0..) {
                    *occurrence = create_occurrence(first + lane);
                }
            }
            return position.wrapping_add(tokens.len() as u32);
        }
        for (&token, occurrence) in tokens.iter().zip(occurrences) {
            let distance = if token == ELEMENT_END_TOKEN {
                ELEMENT_GAP
            } else {
                !token & SAME_POSITION
            };
            position = position.wrapping_add(distance);
            *occurrence = create_occurrence(position);
        }
        position
    }

    pub fn as_slices(&self) -> (&[Token], &[T]) {
        (
            &self.tokens[..self.length],
            &self.occurrences[..self.length],
        )
    }

    /// Moves each occurrence to the cursor of its term id in `sorted`. That of the gaps stays.
    #[inline(never)]
    pub fn scatter_tokens(&mut self, cursors: &mut [u32], sorted: &mut [T]) {
        let tokens = &self.tokens[..std::mem::take(&mut self.length)];
        for (index, (&token, &occurrence)) in tokens.iter().zip(&self.occurrences).enumerate() {
            if let Some(&latest) = tokens.get(index + 2 * PREFETCH_DISTANCE) {
                let later = tokens[index + PREFETCH_DISTANCE];
                prefetch_offset(cursors, latest as usize >> 1);
                prefetch_offset(sorted, cursors[later as usize >> 1] as usize);
            }
            let cursor = &mut cursors[token as usize >> 1];
            sorted[*cursor as usize] = occurrence;
            *cursor += u32::from(token > ELEMENT_END_TOKEN);
        }
    }
}

/// Splits sorted occurrences into documents and positions.
pub struct OccurrenceSplitter {
    layout: OccurrenceLayout,
    has_positions: bool,
    buffers: [Vec<u32>; 3],
}

impl OccurrenceSplitter {
    pub fn new(layout: OccurrenceLayout, has_positions: bool) -> Self {
        Self {
            layout,
            has_positions,
            buffers: Default::default(),
        }
    }

    /// Removes the first column from `occurrences`, which are those of one term, and returns it.
    #[inline(always)]
    pub fn split_column<T: Occurrence>(&mut self, occurrences: &mut &[T]) -> RawPostings<'_> {
        let OccurrenceLayout {
            position_bits,
            column_shift,
            ..
        } = self.layout;
        let (position_mask, document_mask) = (
            create_mask(position_bits),
            create_mask(column_shift - position_bits),
        );
        let max_document_count = occurrences.len().min(document_mask as usize + 1);
        let [documents, starts, positions] = &mut self.buffers;
        let documents = reserve_values(documents, max_document_count + LANE_COUNT);
        let starts = reserve_values(starts, max_document_count + LANE_COUNT);
        let positions = reserve_values(positions, occurrences.len() + LANE_COUNT);
        let column = occurrences[0].into() >> column_shift;
        let max_bits = column << column_shift | create_mask(column_shift);
        let (mut document_count, mut previous, mut length) = (0, u32::MAX, 0);
        for (&occurrence, position) in occurrences.iter().zip(&mut *positions) {
            let bits: u64 = occurrence.into();
            if bits > max_bits {
                break;
            }
            // The next iteration overwrites a repeated document, which avoids a branch.
            let document = (bits >> position_bits & document_mask) as u32;
            (documents[document_count], starts[document_count]) = (document, length);
            document_count += usize::from(document != previous);
            (*position, previous, length) = ((bits & position_mask) as u32, document, length + 1);
        }
        starts[document_count] = length;
        *occurrences = &occurrences[length as usize..];
        RawPostings {
            column_index: column as u32,
            documents,
            starts: &starts[..=document_count],
            positions: self.has_positions.then_some(positions),
        }
    }
}
