//! Scans and point reads of a table's fragments.

use std::ops::{Deref, Range};
use std::sync::{Arc, mpsc};

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, new_empty_array, new_null_array};
use bytes::Bytes;
use roaring::RoaringBitmap;
use stagedex_core::{
    Error, ErrorKind, FileSource, Fragment, FragmentSlice, RangeRequest, Result, RowAddress, Schema,
};
use stagedex_index::{RowBatch, RowSource, get_arrow_type};

use super::column_decoder::{FetchedBytes, decode_column};
use super::read_plan::{
    MAX_BATCH_BYTES, SelectedColumn, Window, estimate_row_bytes, group_runs, split_large_batch,
};
use super::{FragmentCache, FragmentMetadata};
use crate::measure_array;

/// The bytes that one round of requests fetches, give or take one batch.
const WINDOW_BYTES: u64 = 16 << 20;
/// The most that a scan fetches at once, unless its rows are far larger than their fragment's mean.
pub const MAX_ORDINARY_WINDOW_BYTES: u64 = WINDOW_BYTES + MAX_BATCH_BYTES;
/// Bounds the plans of a window that fetches few bytes.
const WINDOW_BATCH_COUNT: usize = 1024;
/// The number of fragments whose footers are fetched together.
const FOOTER_GROUP_SIZE: usize = 128;
const DEFAULT_COALESCING_GAP_BYTES: u64 = 64 << 10;

/// Ascending, disjoint runs of rows of one fragment.
struct Selection<'a> {
    fragment: &'a Fragment,
    runs: Vec<Range<u32>>,
}

#[derive(Clone, Copy, PartialEq)]
enum DeletedRows {
    Skip,
    Include,
}

type FetchedWindow<'a> = (Window<'a>, Vec<Bytes>);

/// A pointer to a [`FileSource`] that may be unsized, as a `FileSource`.
struct ReaderFiles<F>(F);

impl<F: Deref<Target: FileSource> + Send + Sync> FileSource for ReaderFiles<F> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        if requests.is_empty() {
            return Ok(Vec::new());
        }
        self.0.read_ranges(requests)
    }
}

/// Reads the fragments of a table from `F`, which is a reference or an `Arc` to a [`FileSource`].
///
/// A reader is cheap to create; what is worth keeping lives in its [`FragmentMetadata`]. A scan
/// holds about 16 MiB of fetched bytes, which the arrays that it yields share. A column that a
/// fragment lacks is null in its rows.
pub struct RowReader<F, M = FragmentCache> {
    schema: Arc<Schema>,
    files: ReaderFiles<F>,
    metadata: M,
    coalescing_gap_bytes: u64,
    window_bytes: u64,
    prefetch: bool,
    deleted_rows: DeletedRows,
}

impl<F: Deref<Target: FileSource> + Send + Sync, M: FragmentMetadata> RowReader<F, M> {
    pub fn new(schema: Arc<Schema>, files: F, metadata: M) -> Self {
        Self {
            schema,
            files: ReaderFiles(files),
            metadata,
            coalescing_gap_bytes: DEFAULT_COALESCING_GAP_BYTES,
            window_bytes: WINDOW_BYTES,
            prefetch: false,
            deleted_rows: DeletedRows::Skip,
        }
    }

    /// Makes long scans fetch the next 16 MiB on a second thread while the caller computes. Use it
    /// when reads go to the store. It doubles a scan's memory and gains nothing on cached files.
    /// See `journal/fragment-layout.md`.
    #[must_use]
    pub fn with_prefetch(mut self) -> Self {
        self.prefetch = true;
        self
    }

    /// Makes scans include deleted rows, so that they read no deletion file.
    #[must_use]
    pub fn with_deleted_rows(mut self) -> Self {
        self.deleted_rows = DeletedRows::Include;
        self
    }

    /// Sets the longest gap between two ranges that are read by one request; 64 KiB by default.
    #[must_use]
    pub fn with_coalescing_gap(mut self, gap_bytes: u64) -> Self {
        self.coalescing_gap_bytes = gap_bytes;
        self
    }

    /// Lowers the bytes that one round of requests fetches to at most about `max_bytes`.
    #[must_use]
    pub fn with_window_limit(mut self, max_bytes: u64) -> Self {
        self.window_bytes = WINDOW_BYTES.min(max_bytes);
        self
    }

    /// Returns the offsets of the deleted rows of `fragment`.
    pub fn read_deletions(&self, fragment: &Fragment) -> Result<Arc<RoaringBitmap>> {
        let Some(deletions) = &fragment.deletions else {
            return Ok(Arc::default());
        };
        let loaded = self.metadata.load_deletions(&[deletions], &self.files);
        Ok(loaded?.swap_remove(0))
    }

    /// Returns `columns` of the rows at `addresses`, in that order, whether deleted or not.
    /// `fragments` is in ascending order of id. An address may occur twice.
    pub fn take_rows(
        &self,
        fragments: &[Arc<Fragment>],
        addresses: &[RowAddress],
        columns: &[&str],
    ) -> Result<Vec<ArrayRef>> {
        let arrays = self.take_limited_rows(fragments, addresses, columns, None)?;
        Ok(arrays.expect("no limit is exceeded"))
    }

    /// Like [`Self::take_rows`], but stops and returns `None` once the decoded values of the distinct
    /// rows exceed `max_bytes`.
    pub fn take_limited_rows(
        &self,
        fragments: &[Arc<Fragment>],
        addresses: &[RowAddress],
        columns: &[&str],
        max_bytes: Option<u64>,
    ) -> Result<Option<Vec<ArrayRef>>> {
        let columns = self.select_columns(columns)?;
        if addresses.is_empty() || columns.is_empty() {
            let arrays = columns.iter().map(|c| new_empty_array(&c.data_type));
            return Ok(Some(arrays.collect()));
        }
        let mut sorted = addresses.to_vec();
        sorted.sort_unstable();
        sorted.dedup();
        let groups = sorted.chunk_by(|a, b| a.fragment_id() == b.fragment_id());
        let selections = groups.map(|group| select_addresses(fragments, group));
        let selections = selections.collect::<Result<Vec<_>>>()?;

        let mut batches: Vec<RowBatch> = Vec::new();
        let mut free_bytes = max_bytes;
        let result =
            self.fetch_windows(&selections, &columns, DeletedRows::Include, &mut |window| {
                decode_window(&window, &columns, &mut |mut batch| {
                    if let Some(bytes) = free_bytes {
                        free_bytes = bytes
                            .checked_sub(batch.columns.iter().map(|it| measure_array(it)).sum());
                        free_bytes.ok_or_else(|| {
                            Error::new(ErrorKind::Cancelled, "the rows exceed max_bytes")
                        })?;
                    }
                    // Copying the strings releases the pages around them.
                    for array in &mut batch.columns {
                        if let Some(strings) = array.as_string_view_opt() {
                            *array = Arc::new(strings.gc());
                        }
                    }
                    batches.push(batch);
                    stagedex_core::memory::check_growth()
                })
            });
        if max_bytes.is_some() && free_bytes.is_none() {
            return Ok(None);
        }
        result?;

        let locate = |address: &RowAddress| {
            let index = batches.partition_point(|batch| batch.addresses[0] <= *address) - 1;
            (
                index,
                batches[index]
                    .addresses
                    .partition_point(|other| other < address),
            )
        };
        let order: Option<Vec<_>> =
            (sorted != addresses).then(|| addresses.iter().map(locate).collect());
        let assemble_column = |index: usize| {
            let arrays: Vec<&dyn Array> = batches.iter().map(|b| &*b.columns[index]).collect();
            let array = match &order {
                Some(order) => arrow_select::interleave::interleave(&arrays, order),
                None => arrow_select::concat::concat(&arrays),
            };
            array.map_err(Error::internal)
        };
        (0..columns.len())
            .map(assemble_column)
            .collect::<Result<_>>()
            .map(Some)
    }

    fn select_columns(&self, names: &[&str]) -> Result<Vec<SelectedColumn<'_>>> {
        let select = |name: &&str| {
            let (schema_index, column) = self.schema.find_column(name)?;
            let data_type = get_arrow_type(&column.column_type)?;
            Ok(SelectedColumn {
                definition: column,
                schema_index,
                data_type,
            })
        };
        names.iter().map(select).collect()
    }

    /// Plans and fetches `selections`, and passes one window at a time to `consume`.
    fn fetch_windows<'a>(
        &self,
        selections: &[Selection<'a>],
        columns: &[SelectedColumn<'_>],
        deleted_rows: DeletedRows,
        consume: &mut dyn FnMut(FetchedWindow<'a>) -> Result<()>,
    ) -> Result<()> {
        let create_window = || Window::new(columns.len(), self.coalescing_gap_bytes);
        let mut fetch = |window: Window<'a>| {
            stagedex_core::check_job()?;
            let buffers = self.files.read_ranges(&window.requests)?;
            consume((window, buffers))
        };
        let find_deletions = |fragment: &'a Fragment| {
            let deletions = fragment.deletions.as_ref();
            deletions.filter(|_| deleted_rows == DeletedRows::Skip)
        };
        let mut window = create_window();
        for group in selections.chunks(FOOTER_GROUP_SIZE) {
            let fragments: Vec<_> = group.iter().map(|selection| selection.fragment).collect();
            let footers = self.metadata.load_footers(&fragments, &self.files)?;
            let deletions: Vec<_> = fragments.into_iter().filter_map(find_deletions).collect();
            let deletions = self.metadata.load_deletions(&deletions, &self.files)?;
            let mut deletions = deletions.into_iter();
            for (Selection { fragment, runs }, footer) in group.iter().zip(footers) {
                let runs = match find_deletions(fragment).and_then(|_| deletions.next()) {
                    Some(deleted) => subtract_rows(runs, &deleted),
                    None => runs.clone(),
                };
                let batches = group_runs(runs, fragment, columns).into_iter();
                for runs in
                    batches.flat_map(|runs| split_large_batch(runs, fragment, &footer, columns))
                {
                    window.add_batch(fragment, &footer, runs, columns)?;
                    if window.request_bytes >= self.window_bytes
                        || window.batches.len() >= WINDOW_BATCH_COUNT
                    {
                        fetch(std::mem::replace(&mut window, create_window()))?;
                    }
                }
            }
        }
        fetch(window)
    }
}

impl<F: Deref<Target: FileSource> + Send + Sync, M: FragmentMetadata> RowSource
    for RowReader<F, M>
{
    fn scan_rows(
        &self,
        slices: &[FragmentSlice],
        columns: &[&str],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        let columns = self.select_columns(columns)?;
        let groups = slices
            .chunk_by(|a, b| a.fragment.id == b.fragment.id && a.offsets.end <= b.offsets.start);
        let selections = groups.map(|group| {
            let runs = group.iter().map(|slice| slice.offsets.clone());
            Selection::new(&group[0].fragment, runs)
        });
        let selections = selections.collect::<Result<Vec<_>>>()?;
        let fetch = |consume: &mut dyn FnMut(_) -> Result<()>| {
            self.fetch_windows(&selections, &columns, self.deleted_rows, consume)
        };
        let estimate_bytes = |slice: &FragmentSlice| {
            slice.offsets.len() as u64 * estimate_row_bytes(&slice.fragment, &columns)
        };
        if !self.prefetch || slices.iter().map(estimate_bytes).sum::<u64>() <= WINDOW_BYTES {
            return fetch(&mut |window| decode_window(&window, &columns, visit));
        }
        std::thread::scope(|scope| {
            let (sender, receiver) = mpsc::sync_channel(0);
            let fetcher = scope.spawn(move || {
                let stopped = |_| Error::new(ErrorKind::Cancelled, "the scan has stopped");
                fetch(&mut |window| sender.send(window).map_err(stopped))
            });
            loop {
                let mut window = receiver.try_recv().ok();
                if window.is_none() {
                    let wait = &mut || window = receiver.recv().ok();
                    self.files.0.wait_for_prefetch(wait)?;
                }
                let Some(window) = window else { break };
                decode_window(&window, &columns, visit)?;
            }
            fetcher
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

impl<'a> Selection<'a> {
    /// Joins adjacent `runs`, which are ascending and disjoint.
    fn new(fragment: &'a Fragment, runs: impl Iterator<Item = Range<u32>>) -> Result<Self> {
        let mut joined: Vec<Range<u32>> = Vec::with_capacity(runs.size_hint().0);
        for run in runs.filter(|run| !run.is_empty()) {
            match joined.last_mut() {
                Some(last) if last.end == run.start => last.end = run.end,
                _ => joined.push(run),
            }
        }
        match joined.last() {
            Some(last) if last.end > fragment.row_count => Err(Error::internal(format!(
                "rows {last:?} are outside fragment {} of {} rows",
                fragment.id, fragment.row_count
            ))),
            _ => Ok(Self {
                fragment,
                runs: joined,
            }),
        }
    }
}

/// `addresses` are ascending, distinct, and in one fragment.
fn select_addresses<'a>(
    fragments: &'a [Arc<Fragment>],
    addresses: &[RowAddress],
) -> Result<Selection<'a>> {
    let id = addresses[0].fragment_id();
    let index = fragments.binary_search_by_key(&id, |fragment| fragment.id);
    let missing = |_| Error::internal(format!("fragment {id} is not in this version"));
    let fragment = &fragments[index.map_err(missing)?];
    let offsets = addresses
        .iter()
        .map(|address| address.offset().min(fragment.row_count));
    Selection::new(fragment, offsets.map(|offset| offset..offset + 1))
}

fn subtract_rows(runs: &[Range<u32>], deleted: &RoaringBitmap) -> Vec<Range<u32>> {
    let mut live = Vec::new();
    for run in runs {
        let mut start = run.start;
        for end in deleted.range(run.clone()).chain([run.end]) {
            live.extend((start < end).then_some(start..end));
            start = end.saturating_add(1);
        }
    }
    live
}

fn decode_window(
    (window, buffers): &FetchedWindow<'_>,
    columns: &[SelectedColumn<'_>],
    visit: &mut dyn FnMut(RowBatch) -> Result<()>,
) -> Result<()> {
    let fetched = FetchedBytes {
        requests: &window.requests,
        buffers,
    };
    for batch in &window.batches {
        let arrays = batch.columns.iter().zip(columns).map(|(plan, column)| {
            let Some(plan) = plan else {
                return Ok(new_null_array(&column.data_type, batch.count_rows()));
            };
            decode_column(batch, plan, &column.data_type, &fetched)
                .map_err(|error| Error::damaged_file(&batch.fragment.file.path, error))
        });
        let mut addresses = Vec::with_capacity(batch.count_rows());
        for run in &batch.runs {
            addresses.extend(
                run.clone()
                    .map(|row| RowAddress::new(batch.fragment.id, row)),
            );
        }
        let columns = arrays.collect::<Result<_>>()?;
        visit(RowBatch { addresses, columns })?;
    }
    Ok(())
}
