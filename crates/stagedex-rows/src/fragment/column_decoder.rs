//! Decodes one column of a planned batch from fetched bytes.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::builder::make_view;
use arrow_array::cast::AsArray;
use arrow_array::temporal_conversions::{MICROSECONDS_IN_DAY, NANOSECONDS_IN_DAY};
use arrow_array::{
    ArrayRef, FixedSizeListArray, Float32Array, ListArray, PrimitiveArray, StringViewArray,
    downcast_primitive, new_null_array,
};
use arrow_buffer::{BooleanBufferBuilder, Buffer, MutableBuffer, NullBuffer, ScalarBuffer};
use arrow_schema::{DataType, TimeUnit};
use bytes::Bytes;
use half::f16;
use half::slice::HalfFloatSliceExt;
use parquet::DecodeResult;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::RowSelectionPolicy;
use parquet::arrow::push_decoder::ParquetPushDecoderBuilder;
use parquet::errors::{ParquetError, Result};
use stagedex_core::RangeRequest;

use super::layout::{PlainColumn, PlainKind, ValueEncoding};
use super::read_plan::{BatchPlan, ColumnPlan, Span, select_rows};
use super::text_compression::decompress_page;
use crate::input::convert_values;
use crate::leaves::list_child_types;

/// The responses to the requests of a window.
pub(super) struct FetchedBytes<'a> {
    pub requests: &'a [RangeRequest<'a>],
    pub buffers: &'a [Bytes],
}

impl FetchedBytes<'_> {
    /// Returns the buffer that holds `span`, and the span's range in it.
    #[inline]
    fn locate_span(&self, span: &Span) -> (&Bytes, Range<usize>) {
        let start = self.requests[span.request_index].1.start;
        let range = (span.bytes.start - start) as usize..(span.bytes.end - start) as usize;
        (&self.buffers[span.request_index], range)
    }

    #[inline]
    fn get_slice(&self, span: &Span) -> &[u8] {
        let (buffer, range) = self.locate_span(span);
        &buffer[range]
    }

    fn share_bytes(&self, span: &Span) -> Bytes {
        let (buffer, range) = self.locate_span(span);
        buffer.slice(range)
    }

    /// Returns `range` of the fragment, if some of the ascending `pages` cover it exactly.
    fn join_pages(&self, pages: &[Span], range: &Range<u64>) -> Option<Bytes> {
        let pages = &pages[pages.partition_point(|page| page.bytes.start < range.start)..];
        let content = match &pages[..pages.partition_point(|page| page.bytes.end <= range.end)] {
            [page] => self.share_bytes(page),
            pages => Vec::from_iter(pages.iter().map(|page| self.get_slice(page)))
                .concat()
                .into(),
        };
        (content.len() as u64 == range.end - range.start).then_some(content)
    }
}

pub(super) fn decode_column(
    batch: &BatchPlan<'_>,
    column: &ColumnPlan,
    data_type: &DataType,
    fetched: &FetchedBytes<'_>,
) -> Result<ArrayRef> {
    let Some(plain) = &batch.footer.layout.columns[column.layout_index].plain else {
        return decode_generic_column(batch, column, data_type, fetched);
    };
    let row_count = batch.count_rows();
    let nulls = create_null_buffer(plain, &batch.runs, row_count);
    let PlainKind::FixedWidth { value_bytes } = plain.kind else {
        if plain.encoding != Some(ValueEncoding::Zstd) {
            return widen_text(
                decode_text(&column.spans, fetched, row_count, nulls)?,
                data_type,
            );
        }
        let (pages, spans) = decompress_pages(&column.spans, fetched)?;
        let decompressed = FetchedBytes {
            requests: &[(&batch.fragment.file, 0..pages.len() as u64)],
            buffers: &[pages],
        };
        return widen_text(
            decode_text(&spans, &decompressed, row_count, nulls)?,
            data_type,
        );
    };
    let values = gather_values(&column.spans, fetched, data_type);
    let values = insert_null_slots(values, value_bytes, nulls.as_ref());
    let values = match (plain.encoding, data_type) {
        (Some(ValueEncoding::Float16), _) => values.typed_data::<f16>().to_f32_vec().into(),
        (Some(ValueEncoding::Int64), DataType::Float64) => values
            .typed_data::<i64>()
            .iter()
            .map(|&value| value as f64)
            .collect(),
        (Some(ValueEncoding::Days), DataType::Timestamp(unit, _)) => {
            let factor = match unit {
                TimeUnit::Nanosecond => NANOSECONDS_IN_DAY,
                _ => MICROSECONDS_IN_DAY,
            };
            scale_times(values.typed_data::<i32>(), factor)?
        }
        (Some(ValueEncoding::Microseconds), DataType::Timestamp(TimeUnit::Nanosecond, _)) => {
            scale_times(values.typed_data::<i64>(), 1000)?
        }
        _ => values,
    };
    macro_rules! create_primitive_array {
        ($type:ty) => {{
            let array = PrimitiveArray::<$type>::try_new(values.into(), nulls)?;
            Arc::new(array.with_data_type(data_type.clone()))
        }};
    }
    Ok(downcast_primitive! {
        data_type => (create_primitive_array),
        DataType::FixedSizeList(item, dimension) => {
            let elements = Arc::new(Float32Array::new(values.into(), None));
            Arc::new(FixedSizeListArray::try_new(item.clone(), *dimension, elements, nulls)?)
        }
        other => unreachable!("type {other} is not fixed-width"),
    })
}

/// Parses `texts` if their column has since become a date or a timestamp.
fn widen_text(texts: ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    if texts.data_type() == data_type {
        return Ok(texts);
    }
    Ok(convert_values(&texts, &DataType::Utf8View, data_type)?)
}

fn scale_times<T: Copy + Into<i64>>(times: &[T], factor: i64) -> Result<Buffer> {
    let scaled = times.iter().map(|&time| factor.checked_mul(time.into()));
    let scaled = scaled.collect::<Option<Vec<_>>>().map(Buffer::from_vec);
    scaled.ok_or_else(|| ParquetError::General("a time overflows its column's unit".into()))
}

fn create_null_buffer(
    column: &PlainColumn,
    runs: &[Range<u32>],
    row_count: usize,
) -> Option<NullBuffer> {
    if column.null_rows.is_empty() {
        return None;
    }
    let mut validity = BooleanBufferBuilder::new(row_count);
    for run in runs {
        let first_index = validity.len();
        validity.append_n(run.len(), true);
        for row in column.null_rows.range(run.clone()) {
            validity.set_bit(first_index + (row - run.start) as usize, false);
        }
    }
    Some(NullBuffer::new(validity.finish())).filter(|nulls| nulls.null_count() > 0)
}

/// Concatenates `spans`. A single aligned span is shared instead of copied.
fn gather_values(spans: &[Span], fetched: &FetchedBytes<'_>, data_type: &DataType) -> Buffer {
    let alignment = data_type.primitive_width().unwrap_or(size_of::<f32>());
    if let [span] = spans
        && fetched
            .get_slice(span)
            .as_ptr()
            .addr()
            .is_multiple_of(alignment)
    {
        return fetched.share_bytes(span).into();
    }
    let length: u64 = spans
        .iter()
        .map(|span| span.bytes.end - span.bytes.start)
        .sum();
    let mut values = MutableBuffer::new(length as usize);
    for span in spans {
        values.extend_from_slice(fetched.get_slice(span));
    }
    values.into()
}

/// Parquet stores no value for a null row, whereas Arrow needs a slot, which is zeroed here.
fn insert_null_slots(values: Buffer, value_bytes: usize, nulls: Option<&NullBuffer>) -> Buffer {
    let Some(nulls) = nulls else {
        return values;
    };
    let mut slots = MutableBuffer::from_len_zeroed(nulls.len() * value_bytes);
    let mut remaining = values.as_slice();
    for (start, end) in nulls.valid_slices() {
        let run;
        (run, remaining) = remaining.split_at((end - start) * value_bytes);
        slots[start * value_bytes..end * value_bytes].copy_from_slice(run);
    }
    slots.into()
}

/// Returns the decompressed pages of `spans` in one buffer, and the spans within that buffer.
fn decompress_pages(spans: &[Span], fetched: &FetchedBytes<'_>) -> Result<(Bytes, Vec<Span>)> {
    let pages = || spans.chunk_by(|a, b| a.bytes == b.bytes);
    let mut content = Vec::with_capacity(pages().map(|page| page[0].decoded_length as usize).sum());
    let mut decoded_spans = Vec::with_capacity(spans.len());
    for page_spans in pages() {
        let start = decompress_page(fetched.get_slice(&page_spans[0]), &mut content)?;
        decoded_spans.extend(page_spans.iter().map(|span| Span {
            request_index: 0,
            bytes: start as u64..content.len() as u64,
            values: span.values.clone(),
            decoded_length: span.decoded_length,
        }));
    }
    Ok((content.into(), decoded_spans))
}

/// Returns views of the fetched strings.
fn decode_text(
    spans: &[Span],
    fetched: &FetchedBytes<'_>,
    row_count: usize,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    let invalid = || ParquetError::General("a text page has an invalid string".into());
    let mut views = Vec::with_capacity(row_count);
    let mut buffers = Vec::new();
    for request_spans in spans.chunk_by(|a, b| a.request_index == b.request_index) {
        // The array holds only the bytes between its first and its last page.
        let (buffer, first_page) = fetched.locate_span(&request_spans[0]);
        let (_, last_page) = fetched.locate_span(&request_spans[request_spans.len() - 1]);
        let shared = buffer
            .get(first_page.start..last_page.end)
            .ok_or_else(invalid)?;
        for page_spans in request_spans.chunk_by(|a, b| a.bytes == b.bytes) {
            let (_, page) = fetched.locate_span(&page_spans[0]);
            if page.start < first_page.start || page.end > last_page.end {
                return Err(invalid());
            }
            let (mut remaining, mut value_index) = (&buffer[page], 0);
            for span in page_spans {
                for _ in value_index..span.values.start {
                    read_string(&mut remaining).ok_or_else(invalid)?;
                }
                for _ in span.values.clone() {
                    let text = read_string(&mut remaining).ok_or_else(invalid)?;
                    if !text.is_ascii() && simdutf8::basic::from_utf8(text).is_err() {
                        return Err(invalid());
                    }
                    let offset = text.as_ptr().addr() - shared.as_ptr().addr();
                    views.push(make_view(text, buffers.len() as u32, offset.try_into()?));
                }
                value_index = span.values.end;
            }
        }
        buffers.push(Buffer::from(buffer.slice_ref(shared)));
    }
    let views = insert_null_slots(Buffer::from_vec(views), size_of::<u128>(), nulls.as_ref());
    // SAFETY: each view is either zero, which is the empty string, or was made from valid UTF-8
    // that lies inside the buffer that the view names. There is one view for each bit of `nulls`.
    let array =
        unsafe { StringViewArray::new_unchecked(ScalarBuffer::from(views), buffers.into(), nulls) };
    Ok(Arc::new(array))
}

#[inline]
fn read_string<'a>(remaining: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = remaining.split_first_chunk()?;
    let text;
    (text, *remaining) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some(text)
}

fn decode_generic_column(
    batch: &BatchPlan<'_>,
    column: &ColumnPlan,
    data_type: &DataType,
    fetched: &FetchedBytes<'_>,
) -> Result<ArrayRef> {
    let incomplete = || ParquetError::General("the offset index omits a page".into());
    let metadata = batch.footer.parquet.clone().ok_or_else(incomplete)?;
    let projection = ProjectionMask::roots(metadata.parquet_schema(), [column.layout_index]);
    let mut decoder = ParquetPushDecoderBuilder::new_with_metadata(metadata)
        .with_projection(projection)
        .with_row_selection(select_rows(&batch.runs, batch.fragment))
        .with_row_selection_policy(RowSelectionPolicy::Selectors)
        .with_batch_size(batch.count_rows())
        .build()?;
    loop {
        match decoder.try_decode()? {
            // It asks for single pages, or for whole column chunks if every row is selected.
            DecodeResult::NeedsData(ranges) => {
                let contents = ranges
                    .iter()
                    .map(|range| fetched.join_pages(&column.spans, range));
                let contents = contents.collect::<Option<_>>().ok_or_else(incomplete)?;
                decoder.push_ranges(ranges, contents)?;
            }
            DecodeResult::Data(rows) if rows.num_rows() == batch.count_rows() => {
                let stored_type = rows.column(0).data_type();
                if is_narrowing(stored_type, data_type) {
                    let message = format!("a column has type {stored_type}, expected {data_type}");
                    return Err(ParquetError::General(message));
                }
                // A column of only null lists can widen to any type.
                if stored_type != data_type && rows.column(0).null_count() == rows.num_rows() {
                    return Ok(new_null_array(data_type, rows.num_rows()));
                }
                // No cast exists from the untyped elements of empty lists to structs, for example.
                if let (Some(lists), DataType::List(item)) =
                    (rows.column(0).as_list_opt::<i32>(), data_type)
                    && lists.values().null_count() == lists.values().len()
                {
                    let (_, offsets, values, nulls) = lists.clone().into_parts();
                    let values = new_null_array(item.data_type(), values.len());
                    return Ok(Arc::new(ListArray::try_new(
                        item.clone(),
                        offsets,
                        values,
                        nulls,
                    )?));
                }
                return Ok(arrow_cast::cast(rows.column(0), data_type)?);
            }
            _ => return Err(incomplete()),
        }
    }
}

/// Whether a cast would truncate floats, because `target` predates a widening of the column.
fn is_narrowing(stored: &DataType, target: &DataType) -> bool {
    let mut children = list_child_types(stored).zip(list_child_types(target));
    (stored.is_floating() && target.is_integer())
        || children.any(|(stored, target)| is_narrowing(stored, target))
}
