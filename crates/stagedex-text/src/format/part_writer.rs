//! Writes a part from the postings of its terms.

use bytes::Bytes;
use stagedex_core::{Error, Result};
use stagedex_index::{KeyColumn, KeyColumnBuilder};

use super::addresses::AddressMap;
use super::bit_packing::{
    LANE_COUNT, PADDING_BYTES, SCRATCH_BYTES, compute_packed_bytes, compute_width, pack_values,
};
use super::byte_coding::ByteWriter;
use super::container::ContainerWriter;
use super::dictionary::encode_group_index;
use super::frequency_table::{TermCount, compute_min_listed_frequency};
use super::lengths::LengthRemainders;
use super::norms::NormRuns;
use super::part::{
    BLOCK_BYTES, DictionarySections, KeysLocation, PART_MAGIC, PartFooter, PartSections,
    PositionsLocation,
};
use super::postings::PostingsHeader;
use super::postings_encoder::{PostingsEncoder, RawPostings};
use super::record::{iterate_records, write_record};
use super::term_group::GroupWriter;

/// Everything about the rows of a part, of which there is at least one, but their terms.
pub struct PartRows {
    pub addresses: AddressMap,
    /// The key of each row.
    pub keys: KeyColumn,
    /// A norm for each row and column.
    pub row_norms: Vec<u8>,
    /// The result of [`LengthRemainders::encode_section`].
    pub length_remainders: Option<(Vec<u8>, u8)>,
    /// The row of each document.
    pub rows: Vec<u32>,
    pub token_counts: Vec<u64>,
}

pub struct PartContent {
    pub part: Vec<Bytes>,
    /// The content of the file that follows the part, if it has one.
    pub positions: Option<Bytes>,
}

pub struct PartWriter {
    document_count: u32,
    encoder: PostingsEncoder,
    /// The headers of the current term.
    headers: Vec<PostingsHeader>,
    /// The offset of the current term's positions.
    positions_offset: usize,
    scratch: ByteWriter,
    groups: GroupWriter,
    /// The groups of the words, once `groups` has those of their pairs.
    word_groups: Option<GroupWriter>,
    frequent_terms: ByteWriter,
}

impl PartWriter {
    pub fn new(
        document_count: u32,
        expected_record_bytes: usize,
        expected_position_bytes: usize,
    ) -> Self {
        Self {
            document_count,
            encoder: PostingsEncoder::new(document_count, expected_position_bytes),
            headers: Vec::new(),
            positions_offset: 0,
            scratch: ByteWriter::default(),
            groups: GroupWriter::with_capacity(expected_record_bytes),
            word_groups: None,
            frequent_terms: ByteWriter::default(),
        }
    }

    /// Makes all later terms those of the dictionary of word pairs.
    pub fn start_word_pairs(&mut self) {
        let pair_groups = self.groups.create_successor();
        self.word_groups = Some(std::mem::replace(&mut self.groups, pair_groups));
    }

    /// Adds one column of the current term. Columns must ascend.
    #[inline(always)]
    pub fn add_postings(&mut self, postings: &RawPostings<'_>) {
        self.headers.push(self.encoder.encode_postings(postings));
    }

    /// Ends the current term, which has at least one column. Terms must ascend.
    #[inline(always)]
    pub fn end_term(&mut self, term: &[u8]) {
        self.scratch.clear();
        PostingsHeader::encode_all(&self.headers, &mut self.scratch);
        let payload = [self.scratch.as_bytes(), self.encoder.lists.as_bytes()];
        let position_bytes = self.encoder.positions.byte_count() - self.positions_offset;
        self.groups.add_term(term, payload, position_bytes as u32);
        self.scratch.clear();
        for header in &self.headers {
            if header.document_frequency >= compute_min_listed_frequency(self.document_count) {
                let count = TermCount {
                    column_index: header.column_index,
                    document_frequency: header.document_frequency,
                    row_count: self.document_count,
                };
                count.encode(&mut self.scratch);
            }
        }
        if self.scratch.byte_count() > 0 && self.word_groups.is_none() {
            write_record(term, [self.scratch.as_bytes()], &mut self.frequent_terms);
        }
        self.headers.clear();
        self.encoder.lists.clear();
        self.positions_offset = self.encoder.positions.byte_count();
    }

    /// Positions of at most `max_inline_position_bytes` become a section of the part.
    pub fn finish_part(
        mut self,
        rows: PartRows,
        max_inline_position_bytes: usize,
    ) -> Result<PartContent> {
        let (records, pair_records) = match self.word_groups {
            Some(groups) => (groups.finish_records(), Some(self.groups.finish_records())),
            None => (self.groups.finish_records(), None),
        };
        if u32::try_from(self.positions_offset.max(records.len())).is_err() {
            return Err(Error::invalid_input(
                "the text of one row needs more than 4 GiB of postings or positions",
            ));
        }
        let mut container = ContainerWriter::default();
        let (group_index, blocks) = (encode_group_index(&records), encode_blocks(&records));
        let records = container.add_section(records);
        self.encoder.positions.write_bytes(&[0; PADDING_BYTES]);
        let content = Bytes::from(self.encoder.positions.into_bytes());
        let (location, positions) = if self.positions_offset == 0 {
            (PositionsLocation::Absent, None)
        } else if content.len() <= max_inline_position_bytes {
            (
                PositionsLocation::Section(container.add_section(content)),
                None,
            )
        } else {
            (PositionsLocation::NextFile, Some(content))
        };
        let first_keys = rows.addresses.find_first_keys(&rows.keys);
        let keys = first_keys
            .map(KeysLocation::Consecutive)
            .unwrap_or_else(|| {
                let mut keys = KeyColumnBuilder::default();
                for &row in &rows.rows {
                    keys.push_from_column(&rows.keys, row as usize);
                }
                KeysLocation::Section(container.add_section(keys.build().as_bytes().clone()))
            });
        let footer = PartFooter {
            norms: NormRuns::encode(&rows.row_norms, &rows.rows),
            sections: PartSections {
                records,
                group_index: container.add_section(group_index),
                word_pairs: pair_records.map(|records| DictionarySections {
                    group_index: container.add_section(encode_group_index(&records)),
                    records: container.add_section(records),
                }),
                positions: location,
                rows: container.add_section(pack_array(
                    rows.rows,
                    compute_width(self.document_count - 1),
                )),
                length_remainders: rows
                    .length_remainders
                    .map(|(content, width)| LengthRemainders {
                        section: container.add_section(content),
                        width,
                    })
                    .unwrap_or_default(),
                keys,
                frequent_terms: container.add_section(self.frequent_terms.into_bytes()),
            },
            token_counts: rows.token_counts,
            addresses: rows.addresses,
            blocks: blocks.into(),
        };
        Ok(PartContent {
            part: container.finish(&footer, PART_MAGIC),
            positions,
        })
    }
}

/// Returns [`PartFooter::blocks`].
fn encode_blocks(records: &[u8]) -> Vec<u8> {
    let (mut blocks, mut block_offset) = (ByteWriter::default(), 0);
    for (offset, record) in iterate_records(records) {
        if offset == 0 || offset + record.size_bytes - block_offset > BLOCK_BYTES {
            block_offset = offset;
            write_record(record.term, [&u32::to_le_bytes(offset as u32)], &mut blocks);
        }
    }
    blocks.into_bytes()
}

/// Returns `values` packed at `width`, and padding.
pub fn pack_array(mut values: Vec<u32>, width: u8) -> Vec<u8> {
    let value_count = values.len();
    values.reserve_exact(LANE_COUNT);
    values.extend([0; LANE_COUNT]);
    let mut packed = vec![0; compute_packed_bytes(value_count as u32, width) + SCRATCH_BYTES];
    let length = pack_values(&values, value_count, width, &mut packed);
    packed.truncate(length + PADDING_BYTES);
    packed
}
