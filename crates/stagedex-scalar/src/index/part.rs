//! Reads one file of a scalar index. `docs/format/scalar.md` describes the layout.

use std::iter::once;
use std::ops::Range;
use std::sync::OnceLock;

use arrow_array::temporal_conversions::NANOSECONDS_IN_DAY;
use arrow_schema::DataType;
use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use stagedex_core::{Error, FileRef, FileSource, FragmentId, Result, RowAddress};
use stagedex_index::time_text::{DATE_LENGTH, parse_standard_instant};

use super::MAX_PART_ROW_COUNT;
use super::time_groups::{TextDictionary, find_partition_point};
use crate::dictionary::decode_value;
use crate::filter::{CheckCancellation, Test, TimeTextTest};
use crate::value::{Domain, Value, ValueSet, find_element_type};

/// The first and the last bytes of this length hold all but the rows of a part with few values.
const READ_AHEAD_BYTES: u64 = 32 << 10;
/// Each span starts at a multiple of 8, so a part of one-row fragments has this many row numbers.
const MAX_END_ROW: u32 = 8 * MAX_PART_ROW_COUNT as u32;
/// The number of ranges that are looked up between checks for cancellation.
const RANGES_PER_CHECK: usize = 256;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Header {
    pub flags: u32,
    pub span_count: u32,
    pub value_count: u32,
    /// The sum of the sizes of the groups.
    pub entry_count: u32,
}

impl Header {
    pub const TEXT_FLAG: u32 = 1;
    /// A column may be widened from integers to floats. Format 1 sets neither of these two flags,
    /// and its columns keep their type.
    const INTEGER_FLAG: u32 = 2;
    const FLOAT_FLAG: u32 = 4;
    pub const LIST_FLAG: u32 = 8;
    /// The flag and the nanoseconds of each time unit between which a column may be widened.
    const TIME_UNITS: [(u32, i64); 3] = [(16, NANOSECONDS_IN_DAY), (32, 1000), (64, 1)];

    pub fn get_flags(data_type: &DataType) -> u32 {
        match find_element_type(data_type) {
            Some(element_type) => Self::LIST_FLAG | Self::get_flags(&element_type),
            None if Domain::from_type(data_type).is_some_and(|it| it.has_text_values()) => {
                Self::TEXT_FLAG
            }
            None if data_type.is_floating() => Self::FLOAT_FLAG,
            None => Self::INTEGER_FLAG | Self::find_unit_flag(data_type).unwrap_or(0),
        }
    }

    fn find_unit_flag(data_type: &DataType) -> Option<u32> {
        let domain = Domain::from_type(data_type)?;
        let mut units = Self::TIME_UNITS.into_iter();
        let (flag, _) =
            units.find(|&(_, unit_nanoseconds)| domain == Domain::Instant { unit_nanoseconds })?;
        Some(flag)
    }

    fn find_unit_nanoseconds(flags: u32) -> Option<i128> {
        let mut units = Self::TIME_UNITS.into_iter();
        let (_, unit_nanoseconds) = units.find(|(flag, _)| flags & flag != 0)?;
        Some(unit_nanoseconds.into())
    }

    /// Whether the part's values can be compared with those of `column_type`. Text always can, since a
    /// column without a type is indexed as text.
    pub fn fits_column(self, column_type: &DataType) -> bool {
        let get_class = |flags| {
            let is_time = Self::find_unit_nanoseconds(flags).is_some();
            (flags & (Self::TEXT_FLAG | Self::LIST_FLAG), is_time)
        };
        self.flags & (Self::INTEGER_FLAG | Self::FLOAT_FLAG) == 0
            || get_class(self.flags) == get_class(Self::get_flags(column_type))
    }

    pub fn is_list(self) -> bool {
        self.flags & Self::LIST_FLAG != 0
    }

    pub fn count_groups(self) -> u32 {
        self.value_count
            .saturating_add(1 + u32::from(self.is_list()))
    }

    /// Returns the groups that hold each row that is not null, once.
    pub fn get_non_null_groups(self) -> Range<u32> {
        if self.is_list() {
            return self.value_count + 1..self.value_count + 2;
        }
        0..self.value_count
    }

    /// Returns the lengths of the header, the spans, the value starts and the group starts.
    fn get_head_lengths(self) -> [usize; 4] {
        [
            size_of::<Self>(),
            self.span_count as usize * size_of::<Span>(),
            (self.value_count as usize + 1) * 4,
            (self.count_groups() as usize + 1) * 4,
        ]
    }

    /// Returns the byte range of the rows at `positions`.
    pub fn get_row_range(self, positions: Range<u32>) -> Range<u64> {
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

/// Group `i` holds the rows with the `i`-th smallest value, and the next group the null rows. A part
/// of lists has one more group, of all other rows.
pub(super) struct Part {
    pub file: FileRef,
    pub header: Header,
    spans: Vec<Span>,
    value_starts: Bytes,
    group_starts: Bytes,
    /// Empty if the part was opened without its rows.
    rows: Bytes,
    values: Bytes,
    /// Whether the values that start with a digit are times in ascending order, once a test needed that.
    has_ascending_times: OnceLock<bool>,
}

impl Part {
    pub fn open_all(files: &[FileRef], source: &dyn FileSource) -> Result<Vec<Self>> {
        let requests: Vec<_> = files.iter().map(|f| (f, 0..f.content_length)).collect();
        let parts = files.iter().zip(source.read_ranges(&requests)?);
        // An intermediate file has no alignment.
        parts
            .map(|(file, content)| Self::open(file, stagedex_core::copy_aligned(&[content])))
            .collect()
    }

    /// Reads all but the rows of `files`, which is enough for [`Self::find_groups`].
    pub fn open_without_rows(files: &[&FileRef], source: &dyn FileSource) -> Result<Vec<Self>> {
        let ends = files.iter().flat_map(|&file| {
            let end = file.content_length;
            let length = READ_AHEAD_BYTES.min(end);
            [(file, 0..length), (file, end - length..end)]
        });
        let mut requests: Vec<_> = ends.collect();
        let contents = source.read_ranges(&requests)?;
        let pairs = requests.as_chunks_mut().0.iter_mut();
        for ([head, tail], [content, _]) in pairs.zip(contents.as_chunks().0) {
            let rows = Self::find_row_range(head.0, content)?;
            (head.1.end, tail.1.start) = (rows.start, rows.end);
        }
        let contents = source.read_ranges(&requests)?;
        let parts = files.iter().zip(contents.as_chunks().0);
        parts
            .map(|(file, [head, values])| Self::parse(file, head.clone(), values.clone()))
            .collect()
    }

    pub fn open(file: &FileRef, content: Bytes) -> Result<Self> {
        let Range { start, end } = Self::find_row_range(file, &content)?;
        let (start, end) = (start as usize, end as usize);
        Ok(Self {
            rows: content.slice(start..end),
            ..Self::parse(file, content.slice(..start), content.slice(end..))?
        })
    }

    /// Returns the byte range of all rows. `head` is the start of `file`.
    fn find_row_range(file: &FileRef, head: &[u8]) -> Result<Range<u64>> {
        let range = Header::decode(head).map(|header| header.get_row_range(0..header.entry_count));
        let range = range.filter(|range| range.end <= file.content_length);
        range.ok_or_else(|| Error::damaged_file(&file.path, "a section is truncated"))
    }

    /// `head` is the content before [`Self::find_row_range`]. Only the spans are checked, so that
    /// every query can open the part again.
    fn parse(file: &FileRef, mut head: Bytes, values: Bytes) -> Result<Self> {
        let header: Header = bytemuck::pod_read_unaligned(&head[..size_of::<Header>()]);
        let [_, spans, value_starts, group_starts] = header
            .get_head_lengths()
            .map(|length| head.split_to(length));
        let part = Self {
            file: file.clone(),
            header,
            spans: cast_section(&spans).to_vec(),
            value_starts,
            group_starts,
            rows: Bytes::new(),
            values,
            has_ascending_times: OnceLock::new(),
        };
        let mut end_row = 0;
        for span in part.spans() {
            let is_valid = span.length <= MAX_PART_ROW_COUNT as u32
                && span.first_offset.checked_add(span.length).is_some()
                && span.first_row == u32::next_multiple_of(end_row, 8)
                && end_row <= MAX_END_ROW;
            if !is_valid {
                return Err(part.create_error());
            }
            end_row = span.end_row();
        }
        Ok(part)
    }

    /// Returns the groups that `test` names, as ascending and disjoint ranges. `column_type` is the
    /// type with which `test` was parsed. `expected_groups` are tried first, which saves the cache
    /// misses of a search.
    pub fn find_groups(
        &self,
        test: &Test,
        column_type: &DataType,
        expected_groups: &[Range<u32>],
        check_cancellation: CheckCancellation<'_>,
    ) -> Result<Vec<Range<u32>>> {
        let value_count = self.header.value_count;
        let column_flags = Header::get_flags(column_type);
        let is_time = |flags| Header::find_unit_nanoseconds(flags).is_some();
        if column_flags == Header::TEXT_FLAG && is_time(self.header.flags) {
            return Err(Error::damaged_file(
                &self.file.path,
                "it holds times, but its column is text; rebuild the index",
            ));
        }
        // The empty string is the least text, and is null once its column has another type.
        let has_null_text = self.header.flags == Header::TEXT_FLAG
            && *column_type != DataType::Utf8View
            && value_count > 0
            && self.get_value(0)?.is_empty();
        let values = match test {
            Test::IsNull if has_null_text => return Ok(vec![0..1, value_count..value_count + 1]),
            Test::IsNotNull if has_null_text => return Ok(once(1..value_count).collect()),
            Test::IsNull => return Ok(once(value_count..value_count + 1).collect()),
            Test::IsNotNull => return Ok(once(self.header.get_non_null_groups()).collect()),
            Test::Like(pattern) => {
                let get_text = |group| self.get_value(group as u32).map(Some);
                let groups =
                    pattern.match_texts(value_count as usize, get_text, check_cancellation)?;
                let ranges = groups
                    .set_slices()
                    .map(|(start, end)| start as u32..end as u32);
                return Ok(ranges.collect());
            }
            Test::TimeText(test) => return self.find_time_groups(test, check_cancellation),
            Test::In(values) | Test::HasAny { values, .. } => values,
        };
        let mut groups =
            self.find_value_groups(values, column_flags, expected_groups, check_cancellation)?;
        groups.retain_mut(|range| {
            range.start = range.start.max(has_null_text.into());
            range.start < range.end
        });
        Ok(groups)
    }

    fn find_value_groups(
        &self,
        values: &ValueSet,
        column_flags: u32,
        expected_groups: &[Range<u32>],
        check_cancellation: CheckCancellation<'_>,
    ) -> Result<Vec<Range<u32>>> {
        let mut groups = Vec::new();
        for (count, range) in (1..).zip(values.iterate_ranges()) {
            if count % RANGES_PER_CHECK == 0 {
                check_cancellation()?;
            }
            let expected = expected_groups.get(groups.len()).unwrap_or(&(0..1));
            let start = self.count_values_below(range.start, column_flags, expected.start)?;
            let end = self.count_values_below(
                range.end,
                column_flags,
                start.saturating_add(expected.len() as u32),
            )?;
            groups.extend((start < end).then_some(start..end));
        }
        Ok(groups)
    }

    fn find_time_groups(
        &self,
        test: &TimeTextTest,
        check_cancellation: CheckCancellation<'_>,
    ) -> Result<Vec<Range<u32>>> {
        let find_groups =
            |texts: &_| self.find_value_groups(texts, Header::TEXT_FLAG, &[], check_cancellation);
        let dictionary = TextDictionary {
            get_text: &|group| Ok(Value::Text(self.get_value(group)?.into())),
            check_cancellation,
        };
        if self.has_ascending_times.get().is_none() {
            let digits = (Value::Text(b"0".into()), Value::from_prefix_end("9"));
            let groups = find_groups(&ValueSet::from_ranges(vec![digits]))?.pop();
            let is_ascending = dictionary.has_ascending_times(groups.unwrap_or_default())?;
            self.has_ascending_times.get_or_init(|| is_ascending);
        }
        let mut groups = find_groups(&test.compute_distant_texts())?;
        for nearby in find_groups(&test.nearby_texts)? {
            groups.extend(if self.has_ascending_times.get() == Some(&true) {
                dictionary.search_groups(test, nearby)?
            } else {
                dictionary.scan_groups(test, nearby)?
            });
        }
        groups.retain(|range| !range.is_empty());
        groups.sort_unstable_by_key(|range| range.start);
        Ok(groups)
    }

    fn count_values_below(
        &self,
        bound: &Value<'_>,
        column_flags: u32,
        expected_count: u32,
    ) -> Result<u32> {
        let flags = self.header.flags;
        let is_converted = |from, to| flags & from != 0 && column_flags & to != 0;
        let part_unit = Header::find_unit_nanoseconds(flags);
        let column_unit = Header::find_unit_nanoseconds(column_flags);
        let is_below = |value: Value<'_>| match (&value, bound) {
            (&Value::Number(integer), _)
                if is_converted(Header::INTEGER_FLAG, Header::FLOAT_FLAG) =>
            {
                Value::from_float(integer as f64) < *bound
            }
            (_, &Value::Number(integer))
                if is_converted(Header::FLOAT_FLAG, Header::INTEGER_FLAG) =>
            {
                value < Value::from_float(integer as f64)
            }
            (&Value::Number(time), &Value::Number(bound)) => {
                let (part_unit, column_unit) = part_unit.zip(column_unit).unwrap_or((1, 1));
                time.saturating_mul(part_unit) < bound.saturating_mul(column_unit)
            }
            (Value::Text(_), Value::Number(_)) => false,
            _ => value < *bound,
        };
        let is_text = flags & Header::TEXT_FLAG != 0;
        if let (true, Some(unit), &Value::Number(bound)) = (is_text, column_unit, bound) {
            return self.count_dates_below(bound.saturating_mul(unit));
        }
        let is_group_below =
            |group| -> Result<_> { Ok(is_below(decode_value(self.get_value(group)?, is_text))) };
        let (value_count, count) = (
            self.header.value_count,
            expected_count.min(self.header.value_count),
        );
        if count > 0 && !is_group_below(count - 1)? {
            find_partition_point(0..count - 1, is_group_below)
        } else if count < value_count && is_group_below(count)? {
            find_partition_point(count + 1..value_count, is_group_below)
        } else {
            Ok(count)
        }
    }

    /// Returns an index that divides the dates in a part of text at `nanoseconds`. Other text is
    /// skipped: it is empty, or is in a restored index whose rows with that text are gone.
    fn count_dates_below(&self, nanoseconds: i128) -> Result<u32> {
        let mut groups = 0..self.header.value_count;
        while !groups.is_empty() {
            let middle = groups.start.midpoint(groups.end);
            let mut dates = (middle..groups.end).map(|group| -> Result<_> {
                let text = str::from_utf8(self.get_value(group)?).ok();
                let date = text.filter(|text| text.len() == DATE_LENGTH);
                Ok(date.and_then(parse_standard_instant).map(|it| (group, it)))
            });
            match dates.find_map(Result::transpose).transpose()? {
                Some((group, instant)) if instant < nanoseconds => groups.start = group + 1,
                _ => groups.end = middle,
            }
        }
        Ok(groups.start)
    }

    /// Returns a row number above all of the part's.
    pub fn get_end_row(&self) -> usize {
        self.spans.last().map_or(0, Span::end_row) as usize
    }

    /// Returns the address of each row, once for each time that the row is stored.
    pub fn list_addresses(&self) -> Result<Vec<RowAddress>> {
        let null_group = self.header.value_count;
        let null_rows = self.get_rows(null_group..null_group + 1)?;
        let rows = self
            .get_rows(self.header.get_non_null_groups())?
            .iter()
            .chain(null_rows);
        let addresses: Option<_> = rows.map(|&row| find_address(&self.spans, row)).collect();
        addresses.ok_or_else(|| self.create_error())
    }

    pub fn spans(&self) -> &[Span] {
        &self.spans
    }

    pub fn get_value(&self, group: u32) -> Result<&[u8]> {
        let starts = &cast_section::<u32>(&self.value_starts)[group as usize..];
        let value = self.values.get(starts[0] as usize..starts[1] as usize);
        value.ok_or_else(|| self.create_error())
    }

    pub fn get_rows(&self, groups: Range<u32>) -> Result<&[u32]> {
        let Range { start, end } = self.get_positions(groups)?;
        Ok(&cast_section(&self.rows)[start as usize..end as usize])
    }

    /// Returns the positions of the rows of `groups` among all stored rows.
    pub fn get_positions(&self, groups: Range<u32>) -> Result<Range<u32>> {
        let starts: &[u32] = cast_section(&self.group_starts);
        let (start, end) = (starts[groups.start as usize], starts[groups.end as usize]);
        if start > end || end > self.header.entry_count {
            return Err(self.create_error());
        }
        Ok(start..end)
    }

    pub fn create_error(&self) -> Error {
        Error::damaged_file(&self.file.path, "an offset or a row number is invalid")
    }
}

/// Like `bytemuck::cast_slice`, but accepts an empty buffer, which may be unaligned.
#[inline]
pub(super) fn cast_section<T: Pod>(bytes: &[u8]) -> &[T] {
    if bytes.is_empty() {
        return &[];
    }
    bytemuck::cast_slice(bytes)
}

#[inline]
pub(super) fn find_span(spans: &[Span], row: u32) -> Option<&Span> {
    let span = spans.get(spans.partition_point(|span| span.end_row() <= row));
    span.filter(|span| span.first_row <= row)
}

#[inline]
pub(super) fn find_address(spans: &[Span], row: u32) -> Option<RowAddress> {
    Some(find_span(spans, row)?.get_address(row))
}

/// The inverse of [`find_address`].
#[inline]
pub(super) fn find_row(spans: &[Span], address: RowAddress) -> Option<u32> {
    let index = spans.binary_search_by_key(&address.fragment_id(), |span| span.fragment_id);
    let span = &spans[index.ok()?];
    let distance = address.offset().wrapping_sub(span.first_offset);
    (distance < span.length).then(|| span.first_row + distance)
}
