//! Reads and decompresses Parquet pages within a memory budget.
//!
//! The `parquet` crate trusts a page's declared size, and some of its codecs ignore even that.
//! Here it sees every column as uncompressed, and this module decompresses. Each page is charged
//! before it is allocated.

use std::io::BufReader;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use parquet::basic::CompressionCodec;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;
use stagedex_core::Error;

use super::expansion::BATCH_LIMIT;
use super::parquet_codecs::decompress;
use super::parquet_deltas::{count_length_lists, count_prefix_bytes};
use super::process_memory::PendingAllocation;
use super::source::{Source, SourceReader};
use super::thrift_cursor::{I32_TYPE, ThriftCursor};

/// The memory that a decoder needs for one value, be it null or repeated from a dictionary.
pub(super) const DECODED_VALUE_BYTES: u64 = 8;
pub(super) const MAX_BATCH_ROW_COUNT: u64 = 4096;

/// The upper limit on the first three fields of a page header: its type and its two sizes.
const HEADER_START_BYTES: u64 = 18;

impl Length for Source {
    fn len(&self) -> u64 {
        Source::len(self)
    }
}

impl ChunkReader for Source {
    type T = BufReader<SourceReader>;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        // Only page headers are read this way.
        Ok(BufReader::with_capacity(256, self.create_reader(start)))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        Ok(self.read_bytes(start, length)?)
    }
}

/// The pages of one column of a row group.
struct ColumnChunk {
    source: Source,
    /// The offset of the header of the next page.
    next_offset: AtomicU64,
}

impl ColumnChunk {
    /// Returns the declared sizes of the next page, which the `parquet` crate does not expose.
    fn read_next_sizes(&self) -> Result<Option<PageCost>> {
        let offset = self.next_offset.load(Relaxed);
        let length = HEADER_START_BYTES.min(self.source.len().saturating_sub(offset));
        let header = self.source.read_bytes(offset, length as usize)?;
        let mut cursor = ThriftCursor(&header);
        let [_page_type, decoded_bytes, stored_bytes] = [1, 2, 3].map(|id| {
            (cursor.read_field_header(id - 1)? == (id, I32_TYPE)).then_some(())?;
            cursor
                .read_count()
                .filter(|count| *count <= i32::MAX as u64)
        });
        let sizes = stored_bytes.zip(decoded_bytes);
        Ok(sizes.map(|(stored_bytes, decoded_bytes)| PageCost {
            stored_bytes,
            decoded_bytes,
        }))
    }
}

impl Length for ColumnChunk {
    fn len(&self) -> u64 {
        self.source.len()
    }
}

impl ChunkReader for ColumnChunk {
    type T = BufReader<SourceReader>;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        self.source.get_read(start)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        let header_offset = self.next_offset.swap(start + length as u64, Relaxed);
        let page = self
            .source
            .read_and_consume(start, length, Some(header_offset));
        Ok(page?)
    }
}

#[derive(Clone, Copy, Default)]
struct PageCost {
    stored_bytes: u64,
    decoded_bytes: u64,
}

#[derive(Default)]
struct BudgetState {
    /// The cost of the pages from which the current batch is decoded, in all columns.
    total: PageCost,
    /// The memory of the footer, and of the pages that have not been dropped.
    allocated_bytes: u64,
    batch_index: u64,
    /// Kept because the Arrow reader reduces errors to text.
    error: Option<Error>,
}

/// The memory budget that the columns of one row group share.
#[derive(Clone, Default)]
pub(super) struct PageBudget(Arc<Mutex<BudgetState>>);

impl PageBudget {
    /// `footer_bytes` is the memory of the decoded footer, which the decoder holds beside its pages.
    pub fn new(footer_bytes: u64) -> Self {
        Self(Arc::new(Mutex::new(BudgetState {
            allocated_bytes: footer_bytes,
            ..BudgetState::default()
        })))
    }

    fn lock(&self) -> MutexGuard<'_, BudgetState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Starts the next batch. Returns the error if the previous one exceeded the budget.
    pub fn finish_batch(&self) -> Option<Error> {
        let mut state = self.lock();
        state.batch_index += 1;
        state.error.take()
    }
}

/// A page's content, whose memory counts as allocated until the last array that views it is dropped.
struct AllocatedPage {
    content: Bytes,
    memory_bytes: u64,
    budget: PageBudget,
}

impl AsRef<[u8]> for AllocatedPage {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

impl Drop for AllocatedPage {
    fn drop(&mut self) {
        self.budget.lock().allocated_bytes -= self.memory_bytes;
    }
}

pub(super) struct BoundedPageReader {
    pages: SerializedPageReader<ColumnChunk>,
    chunk: Arc<ColumnChunk>,
    codec: CompressionCodec,
    column: ColumnDescPtr,
    budget: PageBudget,
    /// The cost of the data pages that were read during the batch `batch_index`.
    data_cost: PageCost,
    batch_index: u64,
}

impl BoundedPageReader {
    pub fn new(
        source: &Source,
        column: &ColumnChunkMetaData,
        row_count: usize,
        budget: PageBudget,
    ) -> Result<Self> {
        let builder = column.clone().into_builder();
        let uncompressed = builder
            .set_compression_codec(CompressionCodec::UNCOMPRESSED)
            .build()?;
        let (start, length) = column.byte_range();
        let chunk = Arc::new(ColumnChunk {
            source: source.limit_reads(start.saturating_add(length)),
            next_offset: start.into(),
        });
        Ok(Self {
            pages: SerializedPageReader::new(chunk.clone(), &uncompressed, row_count, None)?,
            chunk,
            codec: column.compression_codec(),
            column: column.column_descr_ptr(),
            budget,
            data_cost: PageCost::default(),
            batch_index: 0,
        })
    }

    /// Fails if the batch's pages exceed [`BATCH_LIMIT`]. A column's data pages are released when
    /// a later batch reads the next one; its dictionary never is.
    fn charge_batch(&mut self, page: &Page, stored_bytes: u64, decoded_bytes: u64) -> Result<()> {
        let state = &mut *self.budget.lock();
        if std::mem::replace(&mut self.batch_index, state.batch_index) != state.batch_index {
            let released = std::mem::take(&mut self.data_cost);
            state.total.stored_bytes -= released.stored_bytes;
            state.total.decoded_bytes -= released.decoded_bytes;
        }
        let own_cost = (!page.is_dictionary_page()).then_some(&mut self.data_cost);
        for cost in own_cost.into_iter().chain([&mut state.total]) {
            cost.stored_bytes += stored_bytes;
            cost.decoded_bytes += decoded_bytes;
        }
        let result = BATCH_LIMIT.check_size(state.total.stored_bytes, state.total.decoded_bytes);
        result.map_err(|error| ParquetError::General(state.error.insert(error).to_string()))
    }

    /// Calls [`Source::require_memory`] for a page beyond those that are allocated.
    fn require_memory(&self, stored_bytes: u64, new_bytes: u64) -> Result<PendingAllocation> {
        let held_bytes = self.budget.lock().allocated_bytes;
        let result = self
            .chunk
            .source
            .require_memory(held_bytes, stored_bytes, new_bytes);
        result.map_err(|error| {
            ParquetError::General(self.budget.lock().error.insert(error).to_string())
        })
    }

    /// Returns the memory that decoding the values of `page` may take within one batch.
    fn estimate_value_bytes(&self, page: &Page) -> u64 {
        // A single row of a repeated column may hold all values of the page.
        let is_read_whole = page.is_dictionary_page() || self.column.max_rep_level() > 0;
        let value_count = if is_read_whole {
            page.num_values().into()
        } else {
            MAX_BATCH_ROW_COUNT.min(page.num_values().into())
        };
        value_count * DECODED_VALUE_BYTES.max(self.column.type_length().max(0) as u64)
    }

    /// Decompresses `page`, which declares `decoded_bytes`, and counts its memory as allocated.
    fn prepare_page(&mut self, page: &mut Page, decoded_bytes: u64) -> Result<()> {
        let value_bytes = self.estimate_value_bytes(page);
        let length_count = count_length_lists(page.encoding()) * u64::from(page.num_values());
        let mut extra_bytes = length_count * size_of::<u32>() as u64;
        let stored_bytes = page.buffer().len() as u64;
        self.charge_batch(
            page,
            stored_bytes,
            decoded_bytes + value_bytes + extra_bytes,
        )?;
        if self.codec != CompressionCodec::UNCOMPRESSED {
            decompress_page(page, self.codec, decoded_bytes as usize)?;
        }
        if length_count > 0 {
            let prefix_bytes = count_prefix_bytes(page, &self.column);
            let prefix_bytes = prefix_bytes.ok_or_else(|| report_corrupt("list of lengths"))?;
            self.charge_batch(page, 0, prefix_bytes)?;
            extra_bytes += prefix_bytes;
        }
        // The decoded dictionary outlives its page.
        let permanent_bytes = if page.is_dictionary_page() {
            value_bytes
        } else {
            0
        };
        let (Page::DataPage { buf, .. }
        | Page::DataPageV2 { buf, .. }
        | Page::DictionaryPage { buf, .. }) = page;
        let memory_bytes = buf.len() as u64 + extra_bytes;
        self.budget.lock().allocated_bytes += memory_bytes + permanent_bytes;
        *buf = Bytes::from_owner(AllocatedPage {
            content: std::mem::take(buf),
            memory_bytes,
            budget: self.budget.clone(),
        });
        self.require_memory(0, 0).map(drop)
    }
}

fn report_corrupt(subject: &str) -> ParquetError {
    ParquetError::General(format!("a page has a corrupt {subject}"))
}

/// `decoded_bytes` includes the levels of a page of version 2, which are never compressed.
fn decompress_page(page: &mut Page, codec: CompressionCodec, decoded_bytes: usize) -> Result<()> {
    let (buffer, level_bytes, is_compressed) = match page {
        Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0, true),
        Page::DataPageV2 {
            buf,
            def_levels_byte_len,
            rep_levels_byte_len,
            is_compressed,
            ..
        } => {
            let level_bytes = *def_levels_byte_len as usize + *rep_levels_byte_len as usize;
            (buf, level_bytes, std::mem::take(is_compressed))
        }
    };
    if is_compressed && level_bytes < buffer.len() {
        let mut output = vec![0; decoded_bytes];
        let sections = output.split_at_mut_checked(level_bytes);
        let (levels, values) = sections.ok_or_else(|| report_corrupt("header"))?;
        levels.copy_from_slice(&buffer[..level_bytes]);
        decompress(codec, &buffer[level_bytes..], values)?;
        *buffer = output.into();
    }
    Ok(())
}

impl Iterator for BoundedPageReader {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

impl PageReader for BoundedPageReader {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        if self.pages.peek_next_page()?.is_none() {
            return Ok(None);
        }
        let sizes = self.chunk.read_next_sizes()?;
        let sizes = sizes.ok_or_else(|| report_corrupt("header"))?;
        let new_bytes = match self.codec {
            CompressionCodec::UNCOMPRESSED => 0,
            _ => sizes.decoded_bytes,
        };
        let _allocation = self.require_memory(sizes.stored_bytes, new_bytes)?;
        let mut page = self.pages.get_next_page()?;
        if let Some(page) = &mut page {
            self.prepare_page(page, sizes.decoded_bytes)?;
        }
        Ok(page)
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }
}
