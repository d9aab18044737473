//! Tokenized rows in memory, which become one part or one run.

use std::ops::Range;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ListArray, StringViewArray};
use stagedex_core::Result;
use stagedex_index::{KeyColumnBuilder, RowBatch};

use super::inverter::Inverter;
use super::occurrences::OccurrenceLayout;
use super::token_stream::TokenStreamBuilder;
use super::word_pairs::estimate_pair_bytes;
use crate::format::addresses::AddressMap;
use crate::format::part_writer::PartContent;
use crate::tokenizer::Tokenizer;

/// A term's sort key, cursor, end and record, without its text.
const INVERTED_TERM_BYTES: usize = 40;

/// A row's key and address range, each with the spare capacity of its vector.
const ROW_BYTES: usize = 48;

/// A column of strings, or of lists of strings.
pub struct TextColumn<'a> {
    strings: &'a StringViewArray,
    lists: Option<&'a ListArray>,
}

impl<'a> TextColumn<'a> {
    /// The columns of `batch` are the key and then the text columns.
    pub fn list_columns(batch: &'a RowBatch) -> Vec<Self> {
        let columns = batch.columns[1..].iter().map(|column| {
            let lists = column.as_list_opt();
            Self {
                strings: lists.map_or(column, ListArray::values).as_string_view(),
                lists,
            }
        });
        columns.collect()
    }

    /// Returns the strings of `row` that are not null.
    #[inline]
    pub fn iterate_strings(&self, row: usize) -> impl Iterator<Item = &'a str> {
        let indexes = match self.lists {
            None => row..row + 1,
            Some(lists) if lists.is_null(row) => 0..0,
            Some(lists) => lists.offsets()[row] as usize..lists.offsets()[row + 1] as usize,
        };
        indexes
            .filter(|&index| self.strings.is_valid(index))
            .map(|index| self.strings.value(index))
    }
}

pub struct DocumentBuffer {
    pub addresses: AddressMap,
    pub keys: KeyColumnBuilder,
    /// The total length of string keys.
    pub key_bytes: usize,
    pub stream: TokenStreamBuilder,
}

impl DocumentBuffer {
    /// `max_bytes` is the limit that the caller applies to [`Self::estimate_peak_bytes`].
    pub fn new(expected_column_bytes: &[usize], max_bytes: usize, hash_seed: u64) -> Self {
        let text_bytes = expected_column_bytes.iter().sum();
        Self {
            addresses: AddressMap::default(),
            keys: KeyColumnBuilder::default(),
            key_bytes: 0,
            stream: TokenStreamBuilder::new(
                expected_column_bytes.len(),
                text_bytes,
                max_bytes / 8,
                hash_seed,
            ),
        }
    }

    /// Appends `rows` of `batch`, whose columns are the key and then the text columns.
    pub fn push_rows(
        &mut self,
        batch: &RowBatch,
        rows: Range<usize>,
        tokenizer: &mut Tokenizer,
    ) -> Result<()> {
        for &address in &batch.addresses[rows.clone()] {
            self.addresses.push_address(address);
        }
        let keys = batch.columns[0].slice(rows.start, rows.len());
        self.keys.extend_from_array(&keys)?;
        if let Some(keys) = keys.as_string_view_opt() {
            self.key_bytes += keys.bytes_iter().map(<[u8]>::len).sum::<usize>();
        }
        let columns = TextColumn::list_columns(batch);
        for row in rows {
            for column in &columns {
                self.stream
                    .push_value(column.iterate_strings(row), tokenizer)?;
            }
        }
        Ok(())
    }

    /// Estimates the peak memory of writing this buffer, or of the next growth of its tables.
    pub fn estimate_peak_bytes(&self) -> usize {
        let TokenStreamBuilder {
            vocabulary, stream, ..
        } = &self.stream;
        let (row_count, terms, token_count) = (
            self.addresses.row_count(),
            vocabulary.terms(),
            stream.tokens.len(),
        );
        let row_bytes = ROW_BYTES + stream.column_count * 3 * size_of::<u32>();
        // The records and positions replace the tokens, and are at most about as large.
        let base_bytes = row_count as usize * row_bytes
            + self.key_bytes * 3
            + token_count * 5
            + terms.bytes.len() * 3;
        let layout =
            OccurrenceLayout::new(stream.column_count, row_count, stream.max_position_count);
        let sort_bytes = token_count * layout.get_size_bytes()
            + estimate_pair_bytes(token_count, layout.get_size_bytes())
            + terms.term_count as usize * INVERTED_TERM_BYTES;
        base_bytes + sort_bytes.max(vocabulary.get_table_bytes() * 2)
    }

    pub fn encode_part(self, inverter: &Inverter) -> Result<PartContent> {
        inverter.invert_rows(self.stream.build()?, self.addresses, self.keys.build())
    }
}
