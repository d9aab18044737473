//! Reads a remote Parquet file in few requests, whose ranges follow from its footer.
//!
//! A decoder alternates between the column chunks of a row group, and reads each from start to end.
//! A long chunk is therefore split into blocks, and adjacent short ones share a block. A block is
//! fetched once, and dropped when its last page has been read. See `journal/import-reads.md`.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

/// The first request for a footer.
const TAIL_BYTES: u64 = 64 << 10;
/// A longer footer is not kept between the decodings of one input.
const MAX_KEPT_TAIL_BYTES: u64 = 4 << 20;
pub(super) const MAX_BLOCK_BYTES: u64 = 8 << 20;
const MIN_BLOCK_BYTES: u64 = 1 << 10;
/// At this limit, the blocks of a split chunk have over 2 MiB.
const EFFICIENT_BLOCK_BYTES: u64 = 5 << 20;
/// Chunks share a block across at most this many unused bytes.
const MAX_GAP_BYTES: u64 = 64 << 10;
const MAX_PAGE_BYTES: u64 = 256 << 20;

/// Reads ranges of an input that does not change.
pub trait InputReader: Send + Sync {
    /// Returns all of each of `ranges`, which lie within the input and are not empty.
    fn read_ranges(&self, ranges: &[Range<u64>]) -> io::Result<Vec<Bytes>>;

    /// Returns the memory for the blocks that the decoder has not consumed yet.
    fn get_buffer_bytes(&self) -> u64;

    /// Reports the memory of the footer and the pages that the decoder is about to hold. An error
    /// ends the decoding.
    fn require_memory(&self, bytes: u64) -> io::Result<()>;
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(super) struct RemoteFile {
    pub reader: Arc<dyn InputReader>,
    pub size_bytes: u64,
    /// The last bytes of the file.
    tail: Mutex<Bytes>,
}

impl RemoteFile {
    pub fn new(reader: Arc<dyn InputReader>, size_bytes: u64) -> Self {
        Self {
            reader,
            size_bytes,
            tail: Mutex::default(),
        }
    }

    /// Reads `range` with everything that follows it.
    pub fn read_footer_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut kept_tail = lock(&self.tail);
        let mut tail = kept_tail.clone();
        let tail_start = self.size_bytes - tail.len() as u64;
        if range.start < tail_start {
            let start = range.start.min(self.size_bytes.saturating_sub(TAIL_BYTES));
            let missing_range = start..tail_start;
            let mut pieces = self.reader.read_ranges(&[missing_range])?;
            pieces.push(tail);
            tail = pieces.concat().into();
            if tail.len() as u64 <= MAX_KEPT_TAIL_BYTES {
                kept_tail.clone_from(&tail);
            }
        }
        let offset = self.size_bytes - tail.len() as u64;
        Ok(tail.slice((range.start - offset) as usize..(range.end - offset) as usize))
    }

    fn find_in_tail(&self, range: &Range<u64>) -> Option<Bytes> {
        let tail = lock(&self.tail);
        let start = range
            .start
            .checked_sub(self.size_bytes - tail.len() as u64)? as usize;
        Some(tail.slice(start..start + (range.end - range.start) as usize))
    }
}

/// Returns the memory of one block of each of `chunks`.
fn measure_blocks(chunks: &[Range<u64>], block_bytes: u64) -> u64 {
    let sizes = chunks.iter().map(|chunk| chunk.end - chunk.start);
    sizes.map(|size| size.min(block_bytes)).sum()
}

/// Returns the buffer with which a row group of `chunks` is read in blocks of over 2 MiB.
pub(super) fn compute_buffer_bytes(chunks: &[Range<u64>]) -> u64 {
    measure_blocks(chunks, EFFICIENT_BLOCK_BYTES) + MAX_BLOCK_BYTES
}

/// Returns the largest block size at which `buffer_bytes` hold a block of each of `chunks`, and one
/// that they share with other row groups.
fn choose_block_bytes(chunks: &[Range<u64>], buffer_bytes: u64) -> u64 {
    let (mut fitting, mut too_large) = (MIN_BLOCK_BYTES, MAX_BLOCK_BYTES + 1);
    while too_large - fitting > 1 {
        let middle = fitting.midpoint(too_large);
        if measure_blocks(chunks, middle) + MAX_BLOCK_BYTES <= buffer_bytes {
            fitting = middle;
        } else {
            too_large = middle;
        }
    }
    fitting
}

struct Block {
    range: Range<u64>,
    /// The bytes of its chunks that the decoder has not consumed.
    unread_bytes: u64,
    last_row_group: usize,
}

/// Returns sorted and disjoint blocks that cover the chunks of `row_groups`.
fn plan_blocks(
    row_groups: &[Vec<Range<u64>>],
    buffer_bytes: u64,
    max_block_bytes: u64,
) -> Vec<Block> {
    let mut chunks = Vec::new();
    for (row_group, ranges) in row_groups.iter().enumerate() {
        let block_bytes = choose_block_bytes(ranges, buffer_bytes).min(max_block_bytes);
        chunks.extend(ranges.iter().map(|range| (range, row_group, block_bytes)));
    }
    chunks.sort_by_key(|(range, ..)| range.start);
    let (mut blocks, mut can_extend) = (Vec::<Block>::new(), false);
    for (range, row_group, block_bytes) in chunks {
        // Only a corrupt footer has overlapping chunks.
        let start = range.start.max(blocks.last().map_or(0, |it| it.range.end));
        let length = range.end.saturating_sub(start);
        if let Some(last) = blocks.last_mut()
            && can_extend
            && (1..=block_bytes).contains(&length)
            && start - last.range.end <= MAX_GAP_BYTES
            && range.end - last.range.start <= max_block_bytes
        {
            last.range.end = range.end;
            last.unread_bytes += length;
            last.last_row_group = last.last_row_group.max(row_group);
            continue;
        }
        let block_count = length.div_ceil(block_bytes);
        let block_bytes = length.div_ceil(block_count.max(1)).max(1);
        for offset in (start..range.end).step_by(block_bytes as usize) {
            let end = range.end.min(offset + block_bytes);
            blocks.push(Block {
                range: offset..end,
                unread_bytes: end - offset,
                last_row_group: row_group,
            });
        }
        can_extend = block_count == 1;
    }
    blocks
}

struct BlockState {
    blocks: Vec<Block>,
    /// By index into `blocks`.
    contents: BTreeMap<usize, Bytes>,
}

impl BlockState {
    /// Returns the indexes of the blocks that overlap `range`.
    fn find_blocks(&self, range: &Range<u64>) -> Range<usize> {
        let blocks = &self.blocks;
        blocks.partition_point(|block| block.range.end <= range.start)
            ..blocks.partition_point(|block| block.range.start < range.end)
    }

    /// Fetches the missing ones of the blocks `indexes` at once.
    fn load_blocks(
        &mut self,
        file: &RemoteFile,
        indexes: impl Iterator<Item = usize>,
    ) -> io::Result<()> {
        let mut missing = BTreeMap::new();
        for index in indexes {
            let range = &self.blocks[index].range;
            if let Some(content) = file.find_in_tail(range) {
                self.contents.insert(index, content);
            } else if !self.contents.contains_key(&index) {
                missing.insert(index, range.clone());
            }
        }
        if !missing.is_empty() {
            let ranges = Vec::from_iter(missing.values().cloned());
            let contents = file.reader.read_ranges(&ranges)?;
            self.contents.extend(missing.into_keys().zip(contents));
        }
        Ok(())
    }

    fn release_range(&mut self, range: Range<u64>) {
        for index in self.find_blocks(&range) {
            let block = &mut self.blocks[index];
            let length = range.end.min(block.range.end) - range.start.max(block.range.start);
            block.unread_bytes = block.unread_bytes.saturating_sub(length);
            if block.unread_bytes == 0 {
                self.contents.remove(&index);
            }
        }
    }
}

/// One pass over some column chunks of a file.
pub(super) struct BlockReader {
    pub file: Arc<RemoteFile>,
    row_groups: Vec<Vec<Range<u64>>>,
    state: Mutex<BlockState>,
}

impl BlockReader {
    /// `row_groups` has the chunks to read of each row group, which lie within the file.
    pub fn new(
        file: Arc<RemoteFile>,
        row_groups: Vec<Vec<Range<u64>>>,
        max_block_bytes: u64,
    ) -> Self {
        let state = BlockState {
            blocks: plan_blocks(&row_groups, file.reader.get_buffer_bytes(), max_block_bytes),
            contents: BTreeMap::new(),
        };
        Self {
            file,
            row_groups,
            state: Mutex::new(state),
        }
    }

    /// Drops the blocks of earlier row groups, and fetches the first one of each chunk of this one.
    pub fn start_row_group(&self, row_group: usize) -> io::Result<()> {
        let state = &mut *lock(&self.state);
        let is_needed = |index: usize| state.blocks[index].last_row_group >= row_group;
        state.contents.retain(|&index, _| is_needed(index));
        let chunks = self.row_groups[row_group].iter();
        let indexes = Vec::from_iter(chunks.filter_map(|chunk| state.find_blocks(chunk).next()));
        state.load_blocks(&self.file, indexes.into_iter())
    }

    /// Returns a copy of `range`, which lies within a chunk, so that a retained page holds no block.
    /// With `consumed_start`, no byte from there to the end of `range` is read again.
    pub fn read_range(&self, range: Range<u64>, consumed_start: Option<u64>) -> io::Result<Bytes> {
        let length = range.end - range.start;
        if length > MAX_PAGE_BYTES {
            let message = format!("a page has {length} bytes; the limit is {MAX_PAGE_BYTES}");
            return Err(io::Error::other(message));
        }
        let state = &mut *lock(&self.state);
        if let Some(start) = consumed_start.filter(|start| *start < range.start) {
            state.release_range(start..range.start);
        }
        let mut content = Vec::with_capacity(length as usize);
        let mut position = range.start;
        while position < range.end {
            let step = position..range.end.min(position + MAX_BLOCK_BYTES);
            let indexes = state.find_blocks(&step);
            state.load_blocks(&self.file, indexes.clone())?;
            for index in indexes {
                let block = &state.blocks[index].range;
                let start = step.start.max(block.start) - block.start;
                let end = step.end.min(block.end) - block.start;
                content.extend_from_slice(&state.contents[&index][start as usize..end as usize]);
            }
            position = step.end;
            if consumed_start.is_some() {
                state.release_range(step);
            }
        }
        if content.len() as u64 != length {
            return Err(io::Error::other("a page lies outside its column chunk"));
        }
        Ok(content.into())
    }
}
