//! The frequent terms of a segment. Every query node holds this table for every segment, and
//! estimates the statistics of other nodes' rows from it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{FileRef, FileSource, Result};

use super::byte_coding::{ByteWriter, read_varint};
use super::column_totals::ColumnTotals;
use super::container::{Container, ContainerWriter, Magic, Section, read_footers};
use super::dictionary::{Dictionary, encode_group_index};
use super::part::{PART_MAGIC, PartFooter, PartHeader};
use super::record::iterate_records;
use super::term_group::GroupWriter;

const TABLE_MAGIC: Magic = *b"SDTF";

/// Returns the smallest document frequency of a frequent term in a part of `row_count` rows.
#[inline(always)]
pub fn compute_min_listed_frequency(row_count: u32) -> u32 {
    u32::max(row_count / 2048, 8)
}

/// One column of a record's payload.
#[derive(Clone, Copy)]
pub struct TermCount {
    pub column_index: u32,
    pub document_frequency: u32,
    /// The rows of the parts in which the term is frequent. Only those are counted.
    pub row_count: u32,
}

impl TermCount {
    pub fn encode(&self, writer: &mut ByteWriter) {
        for value in [self.column_index, self.document_frequency, self.row_count] {
            writer.write_varint(value);
        }
    }

    /// Decodes the first `length` of `bytes`.
    pub fn decode_all(bytes: &[u8], length: usize) -> impl Iterator<Item = Self> {
        let mut input = bytes.get(..length).unwrap_or_default();
        std::iter::from_fn(move || {
            Some(Self {
                column_index: read_varint(&mut input)?,
                document_frequency: read_varint(&mut input)?,
                row_count: read_varint(&mut input)?,
            })
        })
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct TableFooter {
    pub row_count: u64,
    token_counts: Vec<u64>,
    /// For each column, the number of rows with a token. Format 2 has none.
    #[serde(default)]
    column_row_counts: Vec<u64>,
    /// The sum of [`compute_min_listed_frequency`] over the parts.
    pub min_listed_frequency: u64,
    records: Section,
    group_index: Section,
}

impl TableFooter {
    /// Returns the totals of a column. Where they are not stored, `default_density` is the fraction of
    /// the rows that have a token.
    pub fn estimate_totals(&self, column_index: usize, default_density: f64) -> ColumnTotals {
        let token_count = self.token_counts.get(column_index).copied().unwrap_or(0);
        let estimate = || token_count.min((self.row_count as f64 * default_density) as u64);
        let row_count = self.column_row_counts.get(column_index).copied();
        ColumnTotals {
            row_count: row_count.unwrap_or_else(estimate),
            token_count,
        }
    }
}

pub struct FrequencyTable {
    pub footer: TableFooter,
    pub dictionary: Dictionary,
}

impl FrequencyTable {
    pub fn open(container: &Container<'_>) -> Result<Self> {
        let footer: TableFooter = container.read_footer(TABLE_MAGIC)?;
        let dictionary = Dictionary::open(container, &footer.records, &footer.group_index)?;
        Ok(Self { footer, dictionary })
    }
}

#[derive(Default)]
pub struct FrequencyTableBuilder {
    footer: TableFooter,
    terms: BTreeMap<Vec<u8>, Vec<TermCount>>,
}

impl FrequencyTableBuilder {
    /// The memory of one term of ordinary length.
    pub const TERM_BYTES: usize = 192;

    /// Adds the frequent terms of `parts`. New terms are omitted once there are `max_term_count`,
    /// which only makes estimates less accurate.
    pub fn add_parts(
        &mut self,
        parts: &[&FileRef],
        files: &dyn FileSource,
        max_term_count: usize,
    ) -> Result<()> {
        let footers: Vec<PartFooter> = read_footers(parts, PART_MAGIC, files)?;
        let sections = footers
            .iter()
            .map(|footer| footer.sections.frequent_terms.clone());
        let requests: Vec<_> = parts.iter().copied().zip(sections).collect();
        let contents = files.read_ranges(&requests)?;
        for ((footer, file), records) in footers.into_iter().zip(parts).zip(contents) {
            add_counts(&mut self.footer.token_counts, &footer.token_counts);
            let header = PartHeader::open(footer, file)?;
            let row_counts = Vec::from_iter(header.columns.iter().map(|it| it.row_count));
            add_counts(&mut self.footer.column_row_counts, &row_counts);
            let row_count = header.document_count;
            self.footer.row_count += u64::from(row_count);
            self.footer.min_listed_frequency += u64::from(compute_min_listed_frequency(row_count));
            for (_, record) in iterate_records(&records) {
                let counts = TermCount::decode_all(record.payload, record.payload_length);
                if let Some(sums) = self.terms.get_mut(record.term) {
                    counts.for_each(|count| add_term_count(sums, count));
                } else if self.terms.len() < max_term_count {
                    self.terms.insert(record.term.into(), counts.collect());
                }
            }
        }
        Ok(())
    }

    pub fn encode_table(mut self) -> Vec<Bytes> {
        let (mut groups, mut payload) = (GroupWriter::default(), ByteWriter::default());
        for (term, counts) in &self.terms {
            payload.clear();
            counts.iter().for_each(|count| count.encode(&mut payload));
            groups.add_term(term, [payload.as_bytes(), &[]], 0);
        }
        let mut container = ContainerWriter::default();
        let records = groups.finish_records();
        self.footer.group_index = container.add_section(encode_group_index(&records));
        self.footer.records = container.add_section(records);
        container.finish(&self.footer, TABLE_MAGIC)
    }
}

fn add_term_count(sums: &mut Vec<TermCount>, count: TermCount) {
    let Some(sum) = sums
        .iter_mut()
        .find(|sum| sum.column_index == count.column_index)
    else {
        return sums.push(count);
    };
    if let Some(row_count) = sum.row_count.checked_add(count.row_count) {
        sum.row_count = row_count;
        sum.document_frequency = sum
            .document_frequency
            .saturating_add(count.document_frequency);
    }
}

/// Adds each of `counts` to the same index of `sums`, which grows if it is shorter.
pub fn add_counts(sums: &mut Vec<u64>, counts: &[u64]) {
    sums.resize(sums.len().max(counts.len()), 0);
    for (sum, &count) in sums.iter_mut().zip(counts) {
        *sum = sum.saturating_add(count);
    }
}
