//! Reads one file of a scalar index. `docs/format/scalar.md` describes the layout.

use std::iter::once;
use std::ops::Range;

use arrow_array::StringViewArray;
use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use roaring::RoaringBitmap;
use stagedex_core::{Error, FileRef, FileSource, FragmentId, Result, RowAddress};

use super::MAX_PART_ROW_COUNT;
use crate::RowSet;
use crate::bit_sets::BitSets;
use crate::filter::Test;
use crate::value::Value;

/// With more matches than one in this many rows, a bit set orders them faster than a sort.
const SORT_DENSITY_LIMIT: usize = 256;
const PATTERN_BATCH_SIZE: usize = 8192;
/// The first and the last bytes of this length hold all but the rows of a part with few values.
const READ_AHEAD_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Header {
    pub is_text: u32,
    pub span_count: u32,
    pub value_count: u32,
    pub row_count: u32,
}

impl Header {
    /// Returns the lengths of the header, the spans, the value starts and the group starts.
    fn get_head_lengths(self) -> [usize; 4] {
        let value_count = self.value_count as usize;
        [
            size_of::<Self>(),
            self.span_count as usize * size_of::<Span>(),
            (value_count + 1) * 4,
            (value_count + 2) * 4,
        ]
    }

    /// Returns the byte range of the rows at `positions`.
    fn get_row_range(self, positions: Range<u32>) -> Range<u64> {
        let start = self.get_head_lengths().iter().sum::<usize>() as u64;
        start + 4 * u64::from(positions.start)..start + 4 * u64::from(positions.end)
    }

    fn decode(head: &[u8]) -> Option<Self> {
        head.get(..size_of::<Self>())
            .map(bytemuck::pod_read_unaligned)
    }
}

/// Consecutive rows of one fragment, numbered from `first_row` inside the part.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Span {
    pub fragment_id: FragmentId,
    pub first_offset: u32,
    pub first_row: u32,
    pub length: u32,
}

impl Span {
    pub fn end_row(&self) -> u32 {
        self.first_row + self.length
    }

    pub fn get_address(&self, row: u32) -> RowAddress {
        RowAddress::new(self.fragment_id, row - self.first_row + self.first_offset)
    }
}

/// Returns the zigzag encoding of `number` and the count of its significant bytes.
#[inline]
pub(super) fn encode_number(number: i128) -> ([u8; 16], usize) {
    let zigzag = (number << 1 ^ number >> 127) as u128;
    (
        zigzag.to_le_bytes(),
        16 - zigzag.leading_zeros() as usize / 8,
    )
}

#[inline]
pub(super) fn decode_value(bytes: &[u8], is_text: bool) -> Value<'_> {
    if is_text {
        return Value::Text(bytes.into());
    }
    let zigzag = (bytes.iter().rev()).fold(0, |sum, &byte| sum << 8 | u128::from(byte));
    Value::Number((zigzag >> 1) as i128 ^ -((zigzag & 1) as i128))
}

/// Group `i` holds the rows of the `i`-th smallest value, and the last group the null rows.
pub(crate) struct Part<'a> {
    file: &'a FileRef,
    pub(super) header: Header,
    spans: Bytes,
    value_starts: Bytes,
    group_starts: Bytes,
    /// The rows that were read, and the position of the first in storage order.
    rows: Bytes,
    first_position: u32,
    values: Bytes,
}

impl<'a> Part<'a> {
    pub fn open_all(files: &'a [FileRef], source: &dyn FileSource) -> Result<Vec<Self>> {
        let requests: Vec<_> = files.iter().map(|f| (f, 0..f.content_length)).collect();
        let parts = files.iter().zip(source.read_ranges(&requests)?);
        parts
            .map(|(file, content)| Self::open(file, content))
            .collect()
    }

    /// Reads all but the rows of `files`, which is enough for [`Self::find_positions`].
    pub fn open_without_rows(files: &'a [FileRef], source: &dyn FileSource) -> Result<Vec<Self>> {
        let ends = files.iter().flat_map(|file| {
            let (length, end) = (
                READ_AHEAD_BYTES.min(file.content_length),
                file.content_length,
            );
            [(file, 0..length), (file, end - length..end)]
        });
        let mut requests: Vec<_> = ends.collect();
        let contents = source.read_ranges(&requests)?;
        let mut row_ranges = Vec::new();
        for (file, [head, _]) in files.iter().zip(contents.as_chunks().0) {
            row_ranges.push(Self::find_row_range(file, head)?);
        }
        for ([head, tail], rows) in requests.as_chunks_mut().0.iter_mut().zip(row_ranges) {
            (head.1.end, tail.1.start) = (rows.start, rows.end);
        }
        let contents = source.read_ranges(&requests)?;
        let parts = files.iter().zip(contents.as_chunks().0);
        (parts.map(|(file, [head, values])| Self::parse(file, head.clone(), values.clone())))
            .collect()
    }

    /// Like [`Self::open_all`], but reads only the rows from the first to the last match of `test`.
    pub fn open_matches(
        files: &'a [FileRef],
        test: &Test,
        source: &dyn FileSource,
    ) -> Result<Vec<(Self, Vec<Range<u32>>)>> {
        let (mut parts, mut requests) = (Vec::new(), Vec::new());
        for mut part in Self::open_without_rows(files, source)? {
            let positions = part.find_positions(test)?;
            let starts = positions.iter().map(|range| range.start);
            part.first_position = starts.min().unwrap_or(0);
            let end = positions.iter().map(|range| range.end).max().unwrap_or(0);
            requests.push((
                part.file,
                part.header.get_row_range(part.first_position..end),
            ));
            parts.push((part, positions));
        }
        for ((part, _), rows) in parts.iter_mut().zip(source.read_ranges(&requests)?) {
            part.rows = rows;
        }
        Ok(parts)
    }

    pub fn open(file: &'a FileRef, content: Bytes) -> Result<Self> {
        let Range { start, end } = Self::find_row_range(file, &content)?;
        let (start, end) = (start as usize, end as usize);
        Ok(Self {
            rows: content.slice(start..end),
            ..Self::parse(file, content.slice(..start), content.slice(end..))?
        })
    }

    /// Returns the byte range of all rows. `head` is the start of `file`.
    fn find_row_range(file: &FileRef, head: &[u8]) -> Result<Range<u64>> {
        let range = Header::decode(head).map(|header| header.get_row_range(0..header.row_count));
        let range = range.filter(|range| range.end <= file.content_length);
        range.ok_or_else(|| Error::damaged_file(&file.path, "a section is truncated"))
    }

    /// `head` is the content before [`Self::find_row_range`]. Only the spans are checked, so that
    /// every query can open the part again.
    fn parse(file: &'a FileRef, mut head: Bytes, values: Bytes) -> Result<Self> {
        let header: Header = bytemuck::pod_read_unaligned(&head[..size_of::<Header>()]);
        let [_, spans, value_starts, group_starts] =
            (header.get_head_lengths()).map(|length| head.split_to(length));
        let part = Self {
            file,
            header,
            spans,
            value_starts,
            group_starts,
            rows: Bytes::new(),
            first_position: 0,
            values,
        };
        let mut end_row = 0;
        for span in part.spans() {
            let has_valid_range = span.length <= MAX_PART_ROW_COUNT as u32
                && span.first_offset.checked_add(span.length + 8).is_some();
            if !has_valid_range
                || span.first_row != u32::next_multiple_of(end_row, 8)
                || end_row > u32::MAX / 2
            {
                return Err(part.create_error());
            }
            end_row = span.end_row();
        }
        Ok(part)
    }

    pub fn row_count(&self) -> u32 {
        self.header.row_count
    }

    /// Returns the rows at each range of `positions`.
    fn find_groups(&self, positions: &[Range<u32>]) -> Result<Vec<&[u32]>> {
        (positions.iter().map(|range| self.get_rows_at(range))).collect()
    }

    /// Passes the fragment id, the first offset and the rank of each row of each span to `visit`.
    /// Ranks are positions in storage order, counted from `first_rank`.
    pub fn visit_span_ranks(
        &self,
        first_rank: u32,
        absent_rank: u32,
        mut visit: impl FnMut(FragmentId, usize, &[u32]),
    ) -> Result<()> {
        let mut ranks = vec![absent_rank; self.get_end_row()];
        for (&row, rank) in bytemuck::cast_slice::<_, u32>(&self.rows)
            .iter()
            .zip(first_rank..)
        {
            *(ranks.get_mut(row as usize)).ok_or_else(|| self.create_error())? = rank;
        }
        for span in self.spans() {
            let ranks = &ranks[span.first_row as usize..span.end_row() as usize];
            visit(span.fragment_id, span.first_offset as usize, ranks);
        }
        Ok(())
    }

    /// Returns the positions in storage order of the rows that pass `test`, in ascending order.
    pub fn find_positions(&self, test: &Test) -> Result<Vec<Range<u32>>> {
        let value_count = self.header.value_count as usize;
        let groups = match test {
            Test::IsNull => once(value_count..value_count + 1).collect(),
            Test::IsNotNull => once(0..value_count).collect(),
            Test::In(values) => values.find_ranges(value_count, |value| self.count_below(value))?,
            Test::Like(pattern) => {
                let mut groups = Vec::new();
                for start in (0..value_count).step_by(PATTERN_BATCH_SIZE) {
                    let indexes = (start..value_count).take(PATTERN_BATCH_SIZE);
                    let texts =
                        indexes.map(|index| self.get_value(index).map(String::from_utf8_lossy));
                    let texts: Vec<_> = texts.collect::<Result<_>>()?;
                    let mask = pattern.match_values(&StringViewArray::from_iter_values(texts))?;
                    groups.extend(mask.set_slices().map(|(from, to)| start + from..start + to));
                }
                groups
            }
        };
        (groups.into_iter().map(|groups| self.get_positions(groups))).collect()
    }

    /// Returns the value of the row at `position` in storage order, or `None` if it is null.
    pub fn find_value_at(&self, position: u32) -> Result<Option<Value<'_>>> {
        let starts: &[u32] = bytemuck::cast_slice(&self.group_starts);
        let group = starts[1..].partition_point(|&end| end <= position);
        let bytes = (group < self.header.value_count as usize).then(|| self.get_value(group));
        Ok((bytes.transpose()?).map(|bytes| decode_value(bytes, self.header.is_text != 0)))
    }

    /// Counts the rows whose value is less than `value`, or not null if that is `None`.
    pub fn count_rows_below(&self, value: Option<&Value<'_>>) -> Result<u32> {
        let value_count = self.header.value_count as usize;
        let group_count = value.map_or(Ok(value_count), |value| self.count_below(value))?;
        Ok(self.get_positions(0..group_count)?.end)
    }

    fn is_sparse(&self, groups: &[&[u32]]) -> bool {
        let match_count: usize = groups.iter().map(|rows| rows.len()).sum();
        match_count * SORT_DENSITY_LIMIT < self.get_end_row()
    }

    fn get_end_row(&self) -> usize {
        self.spans().last().map_or(0, Span::end_row) as usize
    }

    /// Adds the rows at `positions` to `result`.
    pub fn find_rows(&self, positions: &[Range<u32>], result: &mut RowSet) -> Result<()> {
        let groups = self.find_groups(positions)?;
        if self.is_sparse(&groups) {
            return self.insert_by_sorting(groups.concat(), result);
        }
        self.visit_span_bits(&groups, |span, bytes| {
            let offsets = RoaringBitmap::from_lsb0_bytes(span.first_offset, bytes);
            result.insert_offsets(span.fragment_id, offsets);
        })
    }

    /// Like [`Self::find_rows`], for the fragments of `sets`.
    pub fn set_bits(&self, positions: &[Range<u32>], sets: &mut BitSets<'_>) -> Result<()> {
        let groups = self.find_groups(positions)?;
        if self.is_sparse(&groups) {
            for &row in groups.into_iter().flatten() {
                let address = self.get_address(row)?;
                if let Some(words) = sets.find_words(address.fragment_id()) {
                    insert_word(words, address.offset() as usize, 1);
                }
            }
            return Ok(());
        }
        self.visit_span_bits(&groups, |span, bytes| {
            if let Some(words) = sets.find_words(span.fragment_id) {
                let (chunks, remainder) = bytes.as_chunks();
                let mut last_chunk = [0; 8];
                last_chunk[..remainder.len()].copy_from_slice(remainder);
                let offsets = (span.first_offset as usize..).step_by(64);
                for (offset, &chunk) in offsets.zip(chunks.iter().chain([&last_chunk])) {
                    insert_word(words, offset, u64::from_le_bytes(chunk));
                }
            }
        })
    }

    fn get_address(&self, row: u32) -> Result<RowAddress> {
        let spans = self.spans();
        let span = spans.get(spans.partition_point(|span| span.end_row() <= row));
        let span = span.filter(|span| span.first_row <= row);
        Ok(span.ok_or_else(|| self.create_error())?.get_address(row))
    }

    /// Returns the address of each stored row, in storage order.
    pub fn list_addresses(&self) -> Result<Vec<RowAddress>> {
        let rows = self.get_rows(0..self.header.value_count as usize + 1)?;
        rows.iter().map(|&row| self.get_address(row)).collect()
    }

    pub(super) fn spans(&self) -> &[Span] {
        bytemuck::cast_slice(&self.spans)
    }

    pub(super) fn get_value(&self, index: usize) -> Result<&[u8]> {
        let starts: &[u32] = bytemuck::cast_slice(&self.value_starts);
        let value = self
            .values
            .get(starts[index] as usize..starts[index + 1] as usize);
        value.ok_or_else(|| self.create_error())
    }

    pub(super) fn get_rows(&self, groups: Range<usize>) -> Result<&[u32]> {
        self.get_rows_at(&self.get_positions(groups)?)
    }

    fn get_positions(&self, groups: Range<usize>) -> Result<Range<u32>> {
        let starts: &[u32] = bytemuck::cast_slice(&self.group_starts);
        let (start, end) = (starts[groups.start], starts[groups.end]);
        let is_valid = start <= end && end <= self.header.row_count;
        (is_valid.then_some(start..end)).ok_or_else(|| self.create_error())
    }

    fn get_rows_at(&self, positions: &Range<u32>) -> Result<&[u32]> {
        // An empty buffer may be unaligned.
        let rows: &[u32] = bytemuck::try_cast_slice(&self.rows).unwrap_or_default();
        let get_index = |position: u32| position.wrapping_sub(self.first_position) as usize;
        let rows = rows.get(get_index(positions.start)..get_index(positions.end));
        rows.ok_or_else(|| self.create_error())
    }

    fn count_below(&self, value: &Value<'_>) -> Result<usize> {
        let (mut low, mut high) = (0, self.header.value_count as usize);
        while low < high {
            let middle = low.midpoint(high);
            match decode_value(self.get_value(middle)?, self.header.is_text != 0) < *value {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        Ok(low)
    }

    fn insert_by_sorting(&self, mut rows: Vec<u32>, result: &mut RowSet) -> Result<()> {
        rows.sort_unstable();
        let mut remaining = &rows[..];
        for span in self.spans() {
            let span_rows;
            (span_rows, remaining) =
                remaining.split_at(remaining.partition_point(|&row| row < span.end_row()));
            if span_rows.first().is_some_and(|&row| row < span.first_row) {
                return Err(self.create_error());
            }
            let offsets = span_rows.iter().map(|&row| span.get_address(row).offset());
            let offsets = RoaringBitmap::from_sorted_iter(offsets);
            result.insert_offsets(span.fragment_id, offsets.map_err(|_| self.create_error())?);
        }
        Ok(())
    }

    /// Passes each span, and the bit set of its rows that are in `groups`, to `visit`.
    fn visit_span_bits(
        &self,
        groups: &[&[u32]],
        mut visit: impl FnMut(&Span, &[u8]),
    ) -> Result<()> {
        let mut bits = vec![0u8; self.get_end_row().div_ceil(8)];
        for &row in groups.iter().copied().flatten() {
            *bits
                .get_mut(row as usize / 8)
                .ok_or_else(|| self.create_error())? |= 1 << (row % 8);
        }
        for span in self.spans() {
            let bytes = &bits[span.first_row as usize / 8..span.end_row().div_ceil(8) as usize];
            visit(span, bytes);
        }
        Ok(())
    }

    fn create_error(&self) -> Error {
        Error::damaged_file(&self.file.path, "an offset or a row number is invalid")
    }
}

/// Adds the members of `word`, shifted by `offset`, to `words` as far as they fit.
#[inline]
fn insert_word(words: &mut [u64], offset: usize, word: u64) {
    let shifted = u128::from(word) << (offset % 64);
    let targets = words.iter_mut().skip(offset / 64);
    for (target, half) in targets.zip([shifted as u64, (shifted >> 64) as u64]) {
        *target |= half;
    }
}
