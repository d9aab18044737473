//! Turns a token stream into a part with one counting sort by term.

use stagedex_core::{Error, Result, memory};
use stagedex_index::KeyColumn;
use tantivy::fieldnorm::FieldNormReader;

use super::occurrences::{Occurrence, OccurrenceLayout, OccurrenceSplitter, TokenBatch};
use super::token_stream::TokenStream;
use super::vocabulary::{ELEMENT_END_TOKEN, TermList, Token, split_terms};
use super::word_pairs::WordPairs;
use crate::format::addresses::AddressMap;
use crate::format::bit_packing::create_mask;
use crate::format::byte_coding::read_term;
use crate::format::dictionary::compute_prefix;
use crate::format::lengths::LengthRemainders;
use crate::format::norms::order_rows;
use crate::format::part_writer::{PartContent, PartRows, PartWriter};
use crate::format::postings_encoder::MAX_POSITION;
use crate::instruction_set::run_kernel;
use crate::memory::{allocate_zeroed, prefetch_bytes, prefetch_offset, prefetch_value};
use crate::tokenizer::find_skip_term;

/// The sort prefetches the tokens of the row that is this far ahead.
const ROW_PREFETCH_DISTANCE: usize = 24;

/// Counting prefetches the counter of the token that is this far ahead.
const COUNT_PREFETCH_DISTANCE: usize = 128;

/// The sort gathers at least this many tokens in document order before it distributes them.
const BATCH_TOKEN_COUNT: usize = 8192;

/// The number of tokens between two reports of progress.
const PROGRESS_TOKEN_COUNT: usize = 1 << 18;

/// Positions of this size are not worth a file of their own.
const MAX_INLINE_POSITION_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
struct SortedTerm {
    /// The first bytes of the term, big-endian.
    prefix: u64,
    /// The offset in the term list.
    offset: u32,
    term_id: u32,
}

impl SortedTerm {
    #[inline(always)]
    fn get_bytes(self, terms: &TermList) -> &[u8] {
        read_term(&mut &terms.bytes[self.offset as usize..]).unwrap_or_default()
    }
}

fn sort_terms(terms: &TermList) -> Vec<SortedTerm> {
    let (mut sorted, mut offset) = (Vec::with_capacity(terms.term_count as usize), 0);
    for (term, term_id) in split_terms(&terms.bytes).zip(1..) {
        sorted.push(SortedTerm {
            prefix: compute_prefix(term),
            offset,
            term_id,
        });
        offset += 1 + term.len() as u32;
    }
    sorted.sort_unstable_by_key(|term| term.prefix);
    for group in sorted.chunk_by_mut(|left, right| left.prefix == right.prefix) {
        group.sort_unstable_by_key(|term| term.get_bytes(terms));
    }
    sorted
}

pub struct Inverter<'a> {
    pub has_positions: bool,
    pub has_word_pairs: bool,
    pub report_progress: &'a dyn Fn() -> Result<()>,
}

impl Inverter<'_> {
    /// `stream` has at least one row.
    pub fn invert_rows(
        &self,
        stream: TokenStream,
        addresses: AddressMap,
        keys: KeyColumn,
    ) -> Result<PartContent> {
        let max_position_count = stream.max_position_count * u64::from(self.has_positions);
        let layout = OccurrenceLayout::new(
            stream.column_count,
            addresses.row_count(),
            max_position_count,
        );
        if max_position_count > MAX_POSITION.into() || layout.total_bits > u64::BITS {
            return Err(Error::invalid_input(format!(
                "a text value has {max_position_count} positions, which is too many; build the index with positions = false"
            )));
        }
        let (term_counts, lengths, token_counts) = self.count_tokens(&stream)?;
        let row_norms: Vec<_> = lengths
            .iter()
            .copied()
            .map(FieldNormReader::fieldnorm_to_id)
            .collect();
        let rows = PartRows {
            addresses,
            keys,
            rows: order_rows(&row_norms, &token_counts),
            row_norms,
            length_remainders: Some(LengthRemainders::encode_section(lengths)),
            token_counts,
        };
        let writer = if layout.get_size_bytes() == size_of::<u32>() {
            self.write_terms::<u32>(stream, term_counts, &rows.rows, layout)?
        } else {
            self.write_terms::<u64>(stream, term_counts, &rows.rows, layout)?
        };
        writer.finish_part(rows, MAX_INLINE_POSITION_BYTES)
    }

    fn report_progress(&self) -> Result<()> {
        let report_progress = self.report_progress;
        memory::check_growth()?;
        report_progress()
    }

    /// Returns the number of tokens of each term id, the length of each value, and the number of
    /// tokens of each column.
    fn count_tokens(&self, stream: &TokenStream) -> Result<(Vec<u32>, Vec<u32>, Vec<u64>)> {
        memory::try_grow(u64::from(stream.terms.term_count) * size_of::<u32>() as u64)?;
        let mut term_counts = vec![0u32; stream.terms.term_count as usize + 1];
        for chunk in stream.tokens.chunks(PROGRESS_TOKEN_COUNT) {
            for (index, &token) in chunk.iter().enumerate() {
                if let Some(&later) = chunk.get(index + COUNT_PREFETCH_DISTANCE) {
                    prefetch_offset(&term_counts, later as usize >> 1);
                }
                term_counts[token as usize >> 1] += 1;
            }
            self.report_progress()?;
        }
        // An absent term keeps the id of the gaps. A value with one of these terms also has gaps.
        let mut skip_term_ids = [0; 2];
        for (term, term_id) in split_terms(&stream.terms.bytes).zip(1..) {
            if let Some(index) = find_skip_term(term) {
                skip_term_ids[index] = term_id;
            }
        }
        let mut token_counts = vec![0; stream.column_count];
        let columns = (0..stream.column_count).cycle();
        let lengths = (0..stream.count_values())
            .zip(columns)
            .map(|(index, column)| {
                let tokens = stream.get_value(index);
                let is_gap = |&&token: &&Token| {
                    token <= ELEMENT_END_TOKEN || skip_term_ids.contains(&(token >> 1))
                };
                let length = tokens.len()
                    - if term_counts[0] == 0 {
                        0
                    } else {
                        tokens.iter().filter(is_gap).count()
                    };
                token_counts[column] += length as u64;
                length as u32
            });
        let lengths = lengths.collect();
        Ok((term_counts, lengths, token_counts))
    }

    /// `cursors` starts as the number of tokens of each term id.
    fn write_terms<T: Occurrence>(
        &self,
        stream: TokenStream,
        mut cursors: Vec<u32>,
        rows: &[u32],
        layout: OccurrenceLayout,
    ) -> Result<PartWriter> {
        memory::try_grow((cursors.len() * (size_of::<SortedTerm>() + size_of::<u32>())) as u64)?;
        let sorted_terms = sort_terms(&stream.terms);
        let choose_pairs = || WordPairs::choose_pairs(&stream.terms, &cursors, stream.tokens.len());
        // A single row may take all of a task's memory, and pairs would exclude no other.
        let mut pairs = (self.has_positions && self.has_word_pairs && rows.len() > 1)
            .then(choose_pairs)
            .flatten();
        // The gaps, whose term id is 0, all overwrite the first occurrence.
        let mut ends = Vec::with_capacity(cursors.len());
        let mut end = std::mem::take(&mut cursors[0]).min(1);
        ends.push(end);
        for term in &sorted_terms {
            end += std::mem::replace(&mut cursors[term.term_id as usize], end);
            ends.push(end);
        }
        let occurrences: Vec<T> = run_kernel(
            #[inline(always)]
            || self.sort_tokens(&stream, cursors, end as usize, rows, layout, &mut pairs),
        )?;
        let value_count = stream.count_values();
        let TokenStream { terms, tokens, .. } = stream;
        drop(tokens);
        let token_count = occurrences.len();
        let posting_count = token_count.min(sorted_terms.len().saturating_mul(value_count));
        let record_bytes = posting_count * 3 / 2 + terms.bytes.len() + sorted_terms.len() * 10;
        let position_bytes =
            token_count * layout.position_bits.min(12) as usize / 8 + sorted_terms.len();
        // The splitter holds the positions of the most frequent term.
        let max_count = ends.array_windows().map(|[start, end]| end - start).max();
        let splitter_bytes = max_count.unwrap_or(0) as usize * size_of::<u32>();
        memory::try_grow((record_bytes + position_bytes + splitter_bytes) as u64)?;
        let mut writer = PartWriter::new(rows.len() as u32, record_bytes, position_bytes);
        let mut splitter = OccurrenceSplitter::new(layout, self.has_positions);
        let mut next_report = 0;
        run_kernel(
            #[inline(always)]
            || {
                for (index, &[start, end]) in ends.array_windows().enumerate() {
                    if let Some(later) = sorted_terms.get(index + ROW_PREFETCH_DISTANCE) {
                        prefetch_offset(&terms.bytes, later.offset as usize);
                    }
                    let mut remaining = &occurrences[start as usize..end as usize];
                    while !remaining.is_empty() {
                        writer.add_postings(&splitter.split_column(&mut remaining));
                    }
                    if start < end {
                        writer.end_term(sorted_terms[index].get_bytes(&terms));
                    }
                    if end as usize >= next_report {
                        self.report_progress()?;
                        next_report = end as usize + PROGRESS_TOKEN_COUNT;
                    }
                }
                Result::<()>::Ok(())
            },
        )?;
        drop(occurrences);
        if let Some(pairs) = pairs {
            pairs.write_pairs(&mut writer, &mut splitter);
        }
        Ok(writer)
    }

    /// Returns the occurrences in order of term, column, document and position. `cursors` is the
    /// index of the first occurrence of each term id.
    #[inline(always)]
    fn sort_tokens<T: Occurrence>(
        &self,
        stream: &TokenStream,
        mut cursors: Vec<u32>,
        occurrence_count: usize,
        rows: &[u32],
        layout: OccurrenceLayout,
        pairs: &mut Option<WordPairs<T>>,
    ) -> Result<Vec<T>> {
        memory::try_grow((occurrence_count * size_of::<T>()) as u64)?;
        let mut occurrences = allocate_zeroed::<T>(occurrence_count);
        let position_mask = create_mask(layout.position_bits);
        let mut batch = TokenBatch::new(&stream.tokens);
        let mut batch_count = 0usize;
        let mut flush_batch = |batch: &mut TokenBatch<T>| {
            if let Some(pairs) = pairs {
                let (tokens, occurrences) = batch.as_slices();
                pairs.add_tokens(tokens, occurrences, batch.has_consecutive_positions);
            }
            batch.scatter_tokens(&mut cursors, &mut occurrences);
        };
        for column in 0..stream.column_count {
            let get_index = |row: u32| row as usize * stream.column_count + column;
            for (document, &row) in rows.iter().enumerate() {
                if let Some(&latest) = rows.get(document + 2 * ROW_PREFETCH_DISTANCE) {
                    prefetch_value(&stream.offsets[get_index(latest)]);
                    let later: &[u8] = bytemuck::cast_slice(
                        stream.get_value(get_index(rows[document + ROW_PREFETCH_DISTANCE])),
                    );
                    prefetch_bytes(later, 0, later.len().saturating_sub(1).min(512));
                }
                let high_bits = (column as u64) << layout.column_shift
                    | (document as u64) << layout.position_bits;
                let mut position = u32::MAX;
                for tokens in stream.get_value(get_index(row)).chunks(BATCH_TOKEN_COUNT) {
                    position = batch.push_tokens(tokens, position, |position| {
                        T::from_bits(high_bits | u64::from(position) & position_mask)
                    });
                    if batch.length >= BATCH_TOKEN_COUNT {
                        flush_batch(&mut batch);
                        batch_count += 1;
                        if batch_count.is_multiple_of(PROGRESS_TOKEN_COUNT / BATCH_TOKEN_COUNT) {
                            self.report_progress()?;
                        }
                    }
                }
            }
        }
        flush_batch(&mut batch);
        Ok(occurrences)
    }
}
