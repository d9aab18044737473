//! Estimates the memory that indexing a very large row takes, from its tokens.

use std::ops::Range;

use stagedex_index::RowBatch;
use twox_hash::XxHash3_64;

use super::document_buffer::TextColumn;
use crate::tokenizer::{TextRole, Tokenizer};

/// The bitmap of term hashes has this many bits for each byte of text, so that few terms collide.
const BITS_PER_TEXT_BYTE: usize = 2;
/// The peak memory of a token, and of a distinct term without its text. Both are fitted to
/// measurements; see `journal/bugs/m11-rows-too-large-for-a-worker.md`.
const TOKEN_BYTES: usize = 15;
const TERM_BYTES: usize = 24;

/// Returns the peak memory of a buffer with only `rows` of `batch`, which have `text_bytes`.
pub fn estimate_row_memory(
    batch: &RowBatch,
    rows: Range<usize>,
    text_bytes: usize,
    tokenizer: &mut Tokenizer,
) -> usize {
    let mut bitmap = vec![0u8; text_bytes * BITS_PER_TEXT_BYTE / 8 + 1];
    let mut memory_bytes = 0;
    for column in TextColumn::list_columns(batch) {
        for text in rows.clone().flat_map(|row| column.iterate_strings(row)) {
            tokenizer.visit_tokens(text, TextRole::Document, &mut |token| {
                let hash = XxHash3_64::oneshot(token.term.as_bytes()) as usize;
                let (index, bit) = (hash / 8 % bitmap.len(), 1 << (hash % 8));
                memory_bytes += TOKEN_BYTES;
                if bitmap[index] & bit == 0 {
                    bitmap[index] |= bit;
                    memory_bytes += TERM_BYTES + 2 * (token.term.len() + 1);
                }
            });
        }
    }
    memory_bytes
}
