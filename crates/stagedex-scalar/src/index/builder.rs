//! Groups rows by value and encodes a part.

use std::cmp::Ordering;

use arrow_array::Array;
use bytes::Bytes;
use stagedex_core::{Result, RowAddress, RowChecksum};
use stagedex_index::RowBatch;

use super::part::{Header, Part, Span};
use crate::dictionary::{DictionaryBuilder, NULL_ID};
use crate::value::cast_lists;

/// Marks a row number that a span includes but that holds no live row.
const NO_ROW: u32 = u32::MAX;
/// Marks a row whose list is not null.
const LIST_VALUE: u32 = u32::MAX - 2;

/// Rows are appended in ascending order of address.
#[derive(Default)]
pub(super) struct PartBuilder {
    flags: u32,
    spans: Vec<Span>,
    /// For each row number, the id of its value in `dictionary`, or one of the markers.
    value_ids: Vec<u32>,
    /// The value id and the row number of each list element. The rows of one value are ascending.
    elements: Vec<(u32, u32)>,
    dictionary: DictionaryBuilder,
}

impl PartBuilder {
    pub fn append_batch(&mut self, batch: &RowBatch) -> Result<()> {
        let column = &batch.columns[0];
        self.flags = Header::get_flags(column.data_type());
        let (Some(&first), Some(last)) = (batch.addresses.first(), batch.addresses.last()) else {
            return Ok(());
        };
        let first_row = self.reserve_rows(first, last.offset() - first.offset() + 1);
        let get_row =
            |address: &RowAddress| first_row + (address.offset() - first.offset()) as usize;
        let rows = batch.addresses.iter().map(get_row);
        if self.flags & Header::LIST_FLAG == 0 {
            for (row, id) in rows.zip(self.dictionary.intern_values(column)?) {
                self.value_ids[row] = id;
            }
            return Ok(());
        }
        for (row, list) in rows.zip(cast_lists(column)?.iter()) {
            let Some(list) = list else {
                self.value_ids[row] = NULL_ID;
                continue;
            };
            self.value_ids[row] = LIST_VALUE;
            let mut ids = self.dictionary.intern_values(&list)?;
            ids.retain(|&id| id != NULL_ID);
            ids.sort_unstable();
            ids.dedup();
            self.elements.extend(ids.iter().map(|&id| (id, row as u32)));
        }
        Ok(())
    }

    pub fn append_part(&mut self, part: &Part) -> Result<()> {
        self.flags |= part.header.flags;
        let spans = part.spans();
        let reserve =
            |span: &Span| self.reserve_rows(span.get_address(span.first_row), span.length);
        let first_rows: Vec<_> = spans.iter().map(reserve).collect();
        for group in 0..part.header.count_groups() {
            let value_id = match group.cmp(&part.header.value_count) {
                Ordering::Less => self.dictionary.intern(part.get_value(group)?),
                Ordering::Equal => NULL_ID,
                Ordering::Greater => LIST_VALUE,
            };
            for &row in part.get_rows(group..group + 1)? {
                let index = spans.partition_point(|span| span.end_row() <= row);
                let row = first_rows[index] + (row - spans[index].first_row) as usize;
                if part.header.is_list() && group < part.header.value_count {
                    self.elements.push((value_id, row as u32));
                } else {
                    self.value_ids[row] = value_id;
                }
            }
        }
        Ok(())
    }

    /// Returns the number of rows and list elements, and the size of their distinct values.
    pub fn measure_size(&self) -> (u64, u64) {
        (
            (self.value_ids.len() + self.elements.len()) as u64,
            self.dictionary.count_value_bytes() as u64,
        )
    }

    pub fn compute_checksum(&self) -> RowChecksum {
        let addresses = self.spans.iter().flat_map(|span| {
            (span.first_row..span.end_row())
                .filter(|&row| self.value_ids[row as usize] != NO_ROW)
                .map(|row| span.get_address(row))
        });
        addresses.collect()
    }

    pub fn encode(self) -> Result<Vec<Bytes>> {
        let (dictionary, groups) = self
            .dictionary
            .sort_values(self.flags & Header::TEXT_FLAG != 0)?;
        let (values, value_starts, value_count) =
            (dictionary.bytes, dictionary.starts, groups.len());
        let entries = self.value_ids.iter().copied().zip(0u32..);
        let entries = entries.chain(self.elements.iter().copied());
        let grouped_rows = entries.filter_map(|(id, row)| match id {
            NO_ROW => None,
            NULL_ID => Some((value_count, row)),
            LIST_VALUE => Some((value_count + 1, row)),
            _ => Some((groups[id as usize] as usize, row)),
        });
        let mut header = Header {
            flags: self.flags,
            span_count: self.spans.len() as u32,
            value_count: value_count as u32,
            entry_count: 0,
        };
        // A counting sort, which keeps the rows of a group in ascending order.
        let group_count = header.count_groups() as usize;
        let mut group_starts = vec![0u32; group_count + 1];
        grouped_rows
            .clone()
            .for_each(|(group, _)| group_starts[group + 1] += 1);
        (1..=group_count).for_each(|group| group_starts[group] += group_starts[group - 1]);
        header.entry_count = group_starts[group_count];
        let mut cursors = group_starts.clone();
        let mut rows = vec![0; header.entry_count as usize];
        grouped_rows.for_each(|(group, row)| {
            rows[cursors[group] as usize] = row;
            cursors[group] += 1;
        });
        let sections = [
            bytemuck::bytes_of(&header),
            bytemuck::cast_slice(&self.spans),
            bytemuck::cast_slice(&value_starts),
            bytemuck::cast_slice(&group_starts),
            bytemuck::cast_slice(&rows),
        ];
        Ok(vec![sections.concat().into(), values.into()])
    }

    /// Numbers `length` consecutive rows from `first`, and returns the first number.
    fn reserve_rows(&mut self, first: RowAddress, length: u32) -> usize {
        if self
            .spans
            .last()
            .is_none_or(|span| span.fragment_id != first.fragment_id())
        {
            self.spans.push(Span {
                fragment_id: first.fragment_id(),
                first_offset: first.offset(),
                // Spans start at a byte boundary of a bit set of row numbers.
                first_row: self.value_ids.len().next_multiple_of(8) as u32,
                length: 0,
            });
        }
        let span = self.spans.last_mut().expect("a span was pushed");
        let distance = first.offset() - span.first_offset;
        span.length = distance + length;
        self.value_ids.resize(span.end_row() as usize, NO_ROW);
        (span.first_row + distance) as usize
    }
}
