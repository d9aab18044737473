//! A file's content in memory, loaded block by block.
//!
//! The blocks share one reserved address range, so any loaded byte range is contiguous and can be
//! returned without a copy. Blocks that are never loaded use no memory.

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU8};

use memmap2::{MmapOptions, MmapRaw};
use parking_lot::{Condvar, Mutex};
use stagedex_core::{Error, Result};
use stagedex_storage::CHECKSUM_BLOCK_SIZE;

/// The unit of loading: the least that can be verified. A cold query reads hundreds of ranges.
pub(crate) const BLOCK_BYTES: u64 = CHECKSUM_BLOCK_SIZE;

const MISSING: u8 = 0;
const LOADING: u8 = 1;
const LOADED: u8 = 2;

/// Returns the blocks that hold `bytes`.
pub(crate) fn get_block_range(bytes: &Range<u64>) -> Range<usize> {
    if bytes.is_empty() {
        return 0..0;
    }
    (bytes.start / BLOCK_BYTES) as usize..bytes.end.div_ceil(BLOCK_BYTES) as usize
}

/// Returns the bytes of `blocks` in a file of `length` bytes.
pub(crate) fn get_byte_range(blocks: &Range<usize>, length: u64) -> Range<u64> {
    blocks.start as u64 * BLOCK_BYTES..(blocks.end as u64 * BLOCK_BYTES).min(length)
}

pub(crate) struct SparseFile {
    pub is_prefetched: AtomicBool,
    memory: MmapRaw,
    length: u64,
    states: Box<[AtomicU8]>,
    /// Orders the end of a load with the start of a wait for it.
    wait_lock: Mutex<()>,
    load_ended: Condvar,
}

impl SparseFile {
    pub fn new(length: u64) -> Result<Self> {
        let memory = MmapOptions::new()
            .len(length as usize)
            .no_reserve_swap()
            .map_anon()
            .map_err(|error| Error::unavailable(format!("cannot map {length} bytes: {error}")))?;
        let file = Self {
            is_prefetched: AtomicBool::new(false),
            memory: memory.into(),
            length,
            states: (get_block_range(&(0..length)).map(|_| AtomicU8::new(MISSING))).collect(),
            wait_lock: Mutex::default(),
            load_ended: Condvar::new(),
        };
        file.set_huge_pages(false);
        Ok(file)
    }

    /// Huge pages load and scan faster, but suit only a file that is loaded whole: one of them
    /// spans several blocks.
    pub fn set_huge_pages(&self, is_enabled: bool) {
        #[cfg(target_os = "linux")]
        {
            use memmap2::Advice::{HugePage, NoHugePage};
            // A kernel without huge pages refuses the advice, which costs only speed.
            let _ = (self.memory).advise(if is_enabled { HugePage } else { NoHugePage });
        }
    }

    /// Moves blocks that were loaded before [`Self::set_huge_pages`] to huge pages.
    pub fn collapse_pages(&self) {
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        // SAFETY: The range is the mapping, and the advice changes no content. A refusal, as by a
        // kernel before 6.1, costs only speed.
        unsafe {
            let (start, length) = (self.memory.as_mut_ptr().cast(), self.memory.len());
            libc::madvise(start, length, libc::MADV_COLLAPSE);
        }
    }

    /// Returns the content of `bytes`, if it is within the file and loaded.
    pub fn get_bytes(&self, bytes: &Range<u64>) -> Option<&[u8]> {
        let is_loaded = bytes.start <= bytes.end
            && bytes.end <= self.length
            && (self.states[get_block_range(bytes)].iter()).all(|s| s.load(Acquire) == LOADED);
        // SAFETY: The range is within the mapping, and a loaded block is never written again.
        is_loaded.then(|| unsafe {
            let start = self.memory.as_ptr().add(bytes.start as usize);
            std::slice::from_raw_parts(start, (bytes.end - bytes.start) as usize)
        })
    }

    /// Returns the offset of the first block from `offset` on that nobody has loaded or is loading.
    pub fn find_missing_offset(&self, offset: u64) -> Option<u64> {
        let mut blocks = get_block_range(&(offset..self.length));
        let block = blocks.find(|&block| self.states[block].load(Acquire) == MISSING)?;
        Some(block as u64 * BLOCK_BYTES)
    }

    /// Claims those of `blocks` that nobody has loaded or is loading, in runs of consecutive
    /// blocks of at most `max_run_length`.
    pub fn claim_blocks(&self, blocks: Range<usize>, max_run_length: usize) -> Vec<BlockClaim<'_>> {
        let mut claims: Vec<BlockClaim<'_>> = Vec::new();
        for block in blocks {
            if (self.states[block].compare_exchange(MISSING, LOADING, Acquire, Acquire)).is_err() {
                continue;
            }
            match claims.last_mut() {
                Some(last) if last.blocks.end == block && last.blocks.len() < max_run_length => {
                    last.blocks.end += 1;
                }
                _ => claims.push(BlockClaim {
                    file: self,
                    blocks: block..block + 1,
                    final_state: MISSING,
                }),
            }
        }
        claims
    }

    /// Returns once none of `blocks` is being loaded. The caller must hold no claim.
    pub fn wait_for_blocks(&self, blocks: Range<usize>) {
        let mut guard = self.wait_lock.lock();
        for state in &self.states[blocks] {
            (self.load_ended).wait_while(&mut guard, |()| state.load(Acquire) == LOADING);
        }
    }
}

/// The exclusive right to load consecutive blocks. Dropping it lets another thread try.
pub(crate) struct BlockClaim<'a> {
    file: &'a SparseFile,
    blocks: Range<usize>,
    final_state: u8,
}

impl BlockClaim<'_> {
    pub fn get_byte_range(&self) -> Range<u64> {
        get_byte_range(&self.blocks, self.file.length)
    }

    /// Publishes `content` as the content of the claimed blocks.
    pub fn fill(mut self, content: &[u8]) {
        let bytes = self.get_byte_range();
        // SAFETY: The range is within the mapping. The claim excludes other writers, and nobody
        // reads a block before it is loaded.
        let target = unsafe {
            let start = self.file.memory.as_mut_ptr().add(bytes.start as usize);
            std::slice::from_raw_parts_mut(start, (bytes.end - bytes.start) as usize)
        };
        target.copy_from_slice(content);
        self.final_state = LOADED;
    }
}

impl Drop for BlockClaim<'_> {
    fn drop(&mut self) {
        let _guard = self.file.wait_lock.lock();
        for state in &self.file.states[self.blocks.clone()] {
            state.store(self.final_state, Release);
        }
        self.file.load_ended.notify_all();
    }
}
