//! Counts the tokens of a very large row, so that their vector need not grow.

use std::ops::Range;

use stagedex_core::Result;
use stagedex_index::RowBatch;

use super::document_buffer::TextColumn;
use crate::tokenizer::{TextRole, Tokenizer};

/// Returns an upper bound on the length of the token stream of `rows`, with its gaps.
pub fn count_tokens(
    batch: &RowBatch,
    rows: Range<usize>,
    tokenizer: &mut Tokenizer,
) -> Result<usize> {
    let mut token_count = 0;
    for column in &TextColumn::list_columns(batch) {
        for text in rows.clone().flat_map(|row| column.iterate_strings(row)) {
            let mut next_position = 0;
            let position_count =
                tokenizer.visit_tokens(text, TextRole::Document, &mut |token| {
                    token_count += token.position.saturating_sub(next_position) as usize + 1;
                    next_position = token.position + 1;
                    Ok(())
                })?;
            // The last gaps, and the end of a list's element.
            token_count += position_count.saturating_sub(next_position) as usize + 1;
        }
    }
    Ok(token_count)
}
