//! Turns rows into byte ranges, and byte ranges into few, large requests.

use std::ops::Range;
use std::sync::Arc;

use arrow_schema::DataType;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, RowSelection};
use stagedex_core::{Column, Error, Fragment, RangeRequest, Result};

use super::footer::{FragmentFooter, list_leaves};
use super::layout::{PlainColumn, PlainKind};

const MAX_REQUEST_BYTES: u64 = 8 << 20;
const MAX_BATCH_ROW_COUNT: u32 = 4096;
/// The approximate upper limit on the bytes that the rows of one batch span.
pub(super) const MAX_BATCH_BYTES: u64 = 4 << 20;
/// A batch of at most this many runs may span any number of rows.
const SPARSE_BATCH_RUN_COUNT: usize = 128;

/// A column that the caller asked for.
pub(super) struct SelectedColumn<'a> {
    pub definition: &'a Column,
    pub schema_index: usize,
    pub data_type: DataType,
}

/// Bytes of one page that a batch needs.
pub(super) struct Span {
    /// An index into the window's requests.
    pub request_index: usize,
    /// The range in the fragment's content.
    pub bytes: Range<u64>,
    /// For text, the indexes of the needed strings among those of the page.
    pub values: Range<u32>,
    /// For text, the length of the page after decompression.
    pub decoded_length: u32,
}

pub(super) struct ColumnPlan {
    /// The index of the column in the fragment's layout.
    pub layout_index: usize,
    pub spans: Vec<Span>,
}

/// Rows of one fragment that are decoded together.
pub(super) struct BatchPlan<'a> {
    pub fragment: &'a Fragment,
    pub footer: Arc<FragmentFooter>,
    /// Ascending and disjoint.
    pub runs: Vec<Range<u32>>,
    /// `None` for a column of which the fragment has no values.
    pub columns: Vec<Option<ColumnPlan>>,
}

impl BatchPlan<'_> {
    pub fn count_rows(&self) -> usize {
        self.runs.iter().map(|run| run.len()).sum()
    }
}

/// Batches whose bytes are fetched by one round of concurrent requests.
pub(super) struct Window<'a> {
    pub batches: Vec<BatchPlan<'a>>,
    pub requests: Vec<RangeRequest<'a>>,
    pub request_bytes: u64,
    coalescing_gap_bytes: u64,
    /// For each selected column, the index of its latest request.
    open_requests: Vec<Option<usize>>,
}

impl<'a> Window<'a> {
    pub fn new(column_count: usize, coalescing_gap_bytes: u64) -> Self {
        Self {
            batches: Vec::new(),
            requests: Vec::new(),
            request_bytes: 0,
            coalescing_gap_bytes,
            open_requests: vec![None; column_count],
        }
    }

    pub fn add_batch(
        &mut self,
        fragment: &'a Fragment,
        footer: &Arc<FragmentFooter>,
        runs: Vec<Range<u32>>,
        columns: &[SelectedColumn<'_>],
    ) -> Result<()> {
        if self
            .batches
            .last()
            .is_some_and(|last| last.fragment.id != fragment.id)
        {
            self.open_requests.fill(None);
        }
        let mut plans = Vec::with_capacity(columns.len());
        for (column_index, column) in columns.iter().enumerate() {
            let mismatch = || {
                let cause = format!(
                    "it has no {} column {:?}",
                    column.data_type, column.definition.name
                );
                Error::damaged_file(&fragment.file.path, cause)
            };
            let stored = &footer.layout.columns;
            let has_values = |&index: &usize| {
                let plain = stored[index].plain.as_ref();
                !plain.is_some_and(|it| it.is_null_as(column.definition, &column.data_type))
            };
            let layout_index = footer.layout.find_column(column.definition);
            let Some(layout_index) = layout_index.filter(has_values) else {
                plans.push(None);
                continue;
            };
            let mut spans = Vec::with_capacity(runs.len());
            let add_span = |bytes: Range<u64>, values, decoded_length| {
                let request_index = self.add_request(column_index, fragment, &bytes);
                spans.push(Span {
                    request_index,
                    bytes,
                    values,
                    decoded_length,
                });
            };
            match (&stored[layout_index].plain, &footer.parquet) {
                (Some(plain), _) if plain.is_readable_as(&column.data_type) => {
                    locate_values(plain, &runs, add_span)
                }
                (None, Some(parquet)) => {
                    let selection = select_rows(&runs, fragment);
                    locate_pages(parquet, layout_index, &selection, add_span);
                }
                _ => return Err(mismatch()),
            }
            plans.push(Some(ColumnPlan {
                layout_index,
                spans,
            }));
        }
        self.batches.push(BatchPlan {
            fragment,
            footer: footer.clone(),
            runs,
            columns: plans,
        });
        Ok(())
    }

    /// Returns the index of a request that covers `bytes`, extending the column's last if it is near.
    #[inline]
    fn add_request(&mut self, column: usize, fragment: &'a Fragment, bytes: &Range<u64>) -> usize {
        if let Some(index) = self.open_requests[column] {
            let range = &mut self.requests[index].1;
            let is_near = bytes.start.saturating_sub(range.end) <= self.coalescing_gap_bytes;
            let size_limit = range.end.max(range.start + MAX_REQUEST_BYTES);
            if bytes.start >= range.start && is_near && bytes.end <= size_limit {
                self.request_bytes += bytes.end.saturating_sub(range.end);
                range.end = range.end.max(bytes.end);
                return index;
            }
        }
        self.request_bytes += bytes.end - bytes.start;
        self.requests.push((&fragment.file, bytes.clone()));
        *self.open_requests[column].insert(self.requests.len() - 1)
    }
}

fn locate_values(
    column: &PlainColumn,
    runs: &[Range<u32>],
    mut add_span: impl FnMut(Range<u64>, Range<u32>, u32),
) {
    let mut page_index = 0;
    for run in runs {
        let mut values = column.get_value_range(run);
        while !values.is_empty() {
            if column.pages[page_index].value_end <= values.start {
                let later_pages = &column.pages[page_index..];
                page_index += later_pages.partition_point(|page| page.value_end <= values.start);
            }
            let page = column.pages[page_index];
            let previous = page_index.checked_sub(1);
            let first_value = previous.map_or(0, |index| column.pages[index].value_end);
            let end = values.end.min(page.value_end);
            let in_page = values.start - first_value..end - first_value;
            let (start_byte, end_byte) = match column.kind {
                PlainKind::Text => (0, page.length.into()),
                PlainKind::FixedWidth { value_bytes } => {
                    let get_offset = |value| u64::from(value) * value_bytes as u64;
                    (get_offset(in_page.start), get_offset(in_page.end))
                }
            };
            let offset = u64::from(page.offset);
            add_span(
                offset + start_byte..offset + end_byte,
                in_page,
                page.decoded_length,
            );
            values.start = end;
        }
    }
}

pub(super) fn select_rows(runs: &[Range<u32>], fragment: &Fragment) -> RowSelection {
    let runs = runs.iter().map(|run| run.start as usize..run.end as usize);
    RowSelection::from_consecutive_ranges(runs, fragment.row_count as usize)
}

fn locate_pages(
    parquet: &ArrowReaderMetadata,
    root_index: usize,
    selection: &RowSelection,
    mut add_span: impl FnMut(Range<u64>, Range<u32>, u32),
) {
    let page_index = parquet.metadata().page_index_for_row_group(0);
    let leaves = list_leaves(parquet, root_index);
    for pages in leaves.filter_map(|leaf| page_index.page_locations(leaf)) {
        for bytes in selection.scan_ranges(pages) {
            add_span(bytes, 0..0, 0);
        }
    }
}

/// Returns the mean decoded size of `columns` in one row of `fragment`; at least 1.
pub(super) fn estimate_row_bytes(fragment: &Fragment, columns: &[SelectedColumn<'_>]) -> u64 {
    let sizes = columns
        .iter()
        .filter_map(|c| fragment.column_bytes.get(c.schema_index));
    (sizes.sum::<u64>() / u64::from(fragment.row_count.max(1))).max(1)
}

/// Groups `runs` into batches of bounded size. Runs are cut at the boundaries of fixed-width
/// pages, so that the values of consecutive rows need no copy.
pub(super) fn group_runs(
    runs: Vec<Range<u32>>,
    fragment: &Fragment,
    columns: &[SelectedColumn<'_>],
) -> Vec<Vec<Range<u32>>> {
    let span_limit = (MAX_BATCH_BYTES / estimate_row_bytes(fragment, columns)).max(1) as u32;
    let kinds = columns
        .iter()
        .filter_map(|column| PlainKind::from_type(&column.data_type));
    let row_limit = kinds
        .map(PlainKind::get_page_row_limit)
        .fold(MAX_BATCH_ROW_COUNT.min(1 << span_limit.ilog2()), u32::min);
    let mut batches: Vec<Vec<Range<u32>>> = Vec::new();
    let mut row_count = 0;
    for mut run in runs {
        while !run.is_empty() {
            let piece = run.start..run.end.min((run.start | (row_limit - 1)).saturating_add(1));
            run.start = piece.end;
            row_count += piece.len() as u32;
            match batches.last_mut() {
                Some(batch)
                    if row_count <= row_limit
                        && (batch.len() < SPARSE_BATCH_RUN_COUNT
                            || piece.end - batch[0].start <= span_limit) =>
                {
                    batch.push(piece);
                }
                _ => {
                    row_count = piece.len() as u32;
                    batches.push(vec![piece]);
                }
            }
        }
    }
    batches
}

/// Halves a batch until the pages of text and of nested values of each piece, but for each column's
/// largest, are of bounded size. [`group_runs`] knows only the mean size of a row.
pub(super) fn split_large_batch(
    mut runs: Vec<Range<u32>>,
    fragment: &Fragment,
    footer: &FragmentFooter,
    columns: &[SelectedColumn<'_>],
) -> Vec<Vec<Range<u32>>> {
    let text_columns = columns
        .iter()
        .filter_map(|column| footer.layout.find_column(column.definition))
        .filter_map(|index| footer.layout.columns[index].plain.as_ref())
        .filter(|plain| plain.kind == PlainKind::Text);
    let count_bytes = |column| {
        let (mut total_bytes, mut max_bytes, mut last_page) = (0, 0, 0..0);
        locate_values(column, &runs, |page, _, decoded_length| {
            if page != last_page {
                total_bytes += u64::from(decoded_length);
                max_bytes = max_bytes.max(decoded_length.into());
                last_page = page;
            }
        });
        total_bytes - max_bytes
    };
    let count_generic_bytes = |column: &SelectedColumn<'_>| {
        let column_bytes = fragment.column_bytes.get(column.schema_index);
        column_bytes.filter(|&&bytes| bytes > 2 * MAX_BATCH_BYTES)?;
        let index = footer.layout.find_column(column.definition)?;
        let parquet = footer
            .parquet
            .as_ref()
            .filter(|_| footer.layout.columns[index].plain.is_none())?;
        let (mut total_bytes, mut max_bytes) = (0, 0);
        locate_pages(
            parquet,
            index,
            &select_rows(&runs, fragment),
            |page, _, _| {
                total_bytes += page.end - page.start;
                max_bytes = max_bytes.max(page.end - page.start);
            },
        );
        Some(total_bytes - max_bytes)
    };
    let sizes = text_columns
        .map(count_bytes)
        .chain(columns.iter().filter_map(count_generic_bytes));
    if matches!(&runs[..], [run] if run.len() == 1) || sizes.sum::<u64>() <= 2 * MAX_BATCH_BYTES {
        return vec![runs];
    }
    let second_half = match &mut runs[..] {
        [run] => {
            let middle = run.start.midpoint(run.end);
            std::iter::once(middle..std::mem::replace(&mut run.end, middle)).collect()
        }
        _ => runs.split_off(runs.len() / 2),
    };
    let halves = [runs, second_half].into_iter();
    halves
        .flat_map(|half| split_large_batch(half, fragment, footer, columns))
        .collect()
}
