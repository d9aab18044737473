//! Estimates the memory that indexing a very large row takes, from its tokens.

use std::ops::Range;

use stagedex_index::RowBatch;
use twox_hash::XxHash3_64;

use super::document_buffer::TextColumn;
use super::occurrences::OccurrenceLayout;
use crate::tokenizer::{ELEMENT_GAP, TextRole, Tokenizer};

/// The bitmap of term hashes has this many bits for each byte of text, so that few terms collide.
const BITS_PER_TEXT_BYTE: usize = 2;
/// The peak memory of a token, and of a distinct term without its text. Both are fitted to
/// measurements; see `journal/bugs/m11-rows-too-large-for-a-worker.md`.
const TOKEN_BYTES: usize = 15;
const TERM_BYTES: usize = 24;
/// The peak memory of an n-gram without its occurrence, and of each gap before it, which has none.
const NGRAM_BYTES: usize = 4;
const GAP_BYTES: usize = 4;
/// Replaces [`TERM_BYTES`], whose fit left part of a term's memory to [`TOKEN_BYTES`].
const NGRAM_TERM_BYTES: usize = 27;

#[derive(Default)]
pub struct RowEstimate {
    pub memory_bytes: usize,
    /// An upper bound on the length of the token stream, with its gaps.
    pub token_count: usize,
}

/// Returns the peak memory of a buffer with only `rows` of `batch`, which have `text_bytes`. The buffer
/// must have room for their tokens from the start, because a vector that grows is copied.
pub fn estimate_row_memory(
    batch: &RowBatch,
    rows: Range<usize>,
    text_bytes: usize,
    writes_runs: bool,
    has_positions: bool,
    tokenizer: &mut Tokenizer,
) -> RowEstimate {
    let mut bitmap = vec![0u8; text_bytes * BITS_PER_TEXT_BYTE / 8 + 1];
    let mut estimate = RowEstimate::default();
    // A run also holds an encoded copy of the n-grams and their gaps.
    let inverts_ngrams = tokenizer.emits_ngrams() && !writes_runs;
    let columns = TextColumn::list_columns(batch);
    let (mut ngram_count, mut max_position_count) = (0, 0);
    for column in &columns {
        let (first_token_index, mut element_gap_count) = (estimate.token_count, 0);
        for text in rows.clone().flat_map(|row| column.iterate_strings(row)) {
            let mut next_position = 0;
            let position_count = tokenizer.visit_tokens(text, TextRole::Document, &mut |token| {
                let hash = XxHash3_64::oneshot(token.term.as_bytes()) as usize;
                let (index, bit) = (hash / 8 % bitmap.len(), 1 << (hash % 8));
                let gap_count = token.position.saturating_sub(next_position) as usize;
                next_position = token.position + 1;
                estimate.token_count += gap_count + 1;
                let (token_bytes, term_bytes) = if inverts_ngrams && gap_count > 0 {
                    ngram_count += 1;
                    (NGRAM_BYTES + gap_count * GAP_BYTES, NGRAM_TERM_BYTES)
                } else {
                    (TOKEN_BYTES, TERM_BYTES)
                };
                estimate.memory_bytes += token_bytes;
                if bitmap[index] & bit == 0 {
                    bitmap[index] |= bit;
                    estimate.memory_bytes += term_bytes + 2 * (token.term.len() + 1);
                }
            });
            // The last gaps, and the end of a list's element.
            estimate.token_count += position_count.saturating_sub(next_position) as usize + 1;
            element_gap_count += u64::from(ELEMENT_GAP);
        }
        let token_count = (estimate.token_count - first_token_index) as u64;
        max_position_count = max_position_count.max(token_count + element_gap_count);
    }
    let layout = OccurrenceLayout::new(
        columns.len(),
        rows.len() as u32,
        max_position_count * u64::from(has_positions),
    );
    estimate.memory_bytes += ngram_count * layout.get_size_bytes();
    estimate
}
