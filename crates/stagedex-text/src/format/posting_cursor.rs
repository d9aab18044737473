//! Forward iteration over a posting list, which decodes only the blocks that it needs.

use wide::i32x8;

use super::bit_packing::{BLOCK_LENGTH, unpack_block, unpack_documents, unpack_value};
use super::posting_list::{BLOCK_PREFETCH_BYTES, PostingList, ScoreBound};
use crate::memory::prefetch_bytes;

/// The most bits of a frequency, such that adding 1 cannot overflow.
const MAX_FREQUENCY_WIDTH: u8 = 31;

/// Positions of width 0 take no bytes, so the file's size does not bound their number. A document
/// has several only if its tokenizer repeats a term at position 0.
const MAX_ZERO_WIDTH_POSITION_COUNT: usize = 4096;
/// The documents of a block that one step of a search compares at once.
const GROUP_LENGTH: usize = 16;

/// Fills the unused documents of a short block. SSE2 compares only signed integers.
const UNUSED_DOCUMENT: u32 = i32::MAX as u32;

/// One document of a list.
#[derive(Clone, Copy)]
pub struct Posting {
    pub document: u32,
    pub frequency: u32,
    /// The document's length in tantivy's one-byte encoding.
    pub norm: u8,
}

/// A cursor that meets invalid data reports it through `is_damaged` and stays safe to use, which
/// keeps error handling out of the search loops.
pub struct PostingCursor<'a> {
    list: PostingList<'a>,
    document_count: u32,
    block_index: usize,
    /// One more than the largest document that the current block may hold.
    block_end: u32,
    /// The number of decoded documents; zero until the current block is decoded.
    length: usize,
    index: usize,
    /// An index in the block, and the number of positions of the documents before it.
    position_mark: (usize, usize),
    has_score_inputs: bool,
    /// The bytes of the current block that follow the decoded values.
    undecoded: &'a [u8],
    documents: [u32; BLOCK_LENGTH],
    group_last_documents: [u32; BLOCK_LENGTH / GROUP_LENGTH],
    extra_frequencies: [u32; BLOCK_LENGTH],
    extra_norms: [u32; BLOCK_LENGTH],
    is_damaged: bool,
}

impl<'a> PostingCursor<'a> {
    /// `document_count` is that of the list's part.
    pub fn new(list: PostingList<'a>, document_count: u32) -> Self {
        let first_entry = list.skip_entries.first();
        Self {
            list,
            document_count,
            block_index: 0,
            block_end: first_entry.map_or(document_count, |e| e.last_document().saturating_add(1)),
            length: 0,
            index: 0,
            position_mark: (0, 0),
            has_score_inputs: false,
            undecoded: &[],
            documents: [0; _],
            group_last_documents: [0; _],
            extra_frequencies: [0; _],
            extra_norms: [0; _],
            is_damaged: false,
        }
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Moves to the first block that may hold a document at or after `target`, without decoding
    /// it. Returns one more than the block's largest possible document.
    #[inline]
    pub fn seek_block(&mut self, target: u32) -> Option<u32> {
        if target >= self.block_end {
            let entries = self.list.skip_entries.get(self.block_index..)?;
            let distance = entries.iter().position(|e| e.last_document() >= target);
            self.block_index += distance.unwrap_or(entries.len());
            self.block_end = entries[distance?].last_document().saturating_add(1);
            self.length = 0;
        }
        Some(self.block_end)
    }

    pub fn get_block_bound(&self) -> ScoreBound {
        let entry = self.list.skip_entries.get(self.block_index);
        entry.map_or(self.list.bound, |entry| entry.bound)
    }

    /// Moves to the first document at or after `target`. A target may decrease only within
    /// the current block.
    #[inline]
    pub fn seek_document(&mut self, target: u32) -> Option<u32> {
        self.seek_block(target)?;
        if self.length == 0 && self.decode_documents().is_none() {
            self.is_damaged = true;
            return None;
        }
        self.index = self.count_documents_before(target);
        self.documents[..self.length].get(self.index).copied()
    }

    fn decode_documents(&mut self) -> Option<()> {
        let entries = self.list.skip_entries;
        let entry = entries.get(self.block_index);
        let first_possible = match self.block_index.checked_sub(1) {
            Some(index) => entries[index].last_document().min(self.document_count) + 1,
            None => 0,
        };
        if let Some(next) = entries.get(self.block_index + 1) {
            prefetch_bytes(self.list.blocks, next.offset(), BLOCK_PREFETCH_BYTES);
        }
        let remaining = self.list.document_frequency as usize - self.block_index * BLOCK_LENGTH;
        let documents = &mut self.documents[..remaining.min(BLOCK_LENGTH)];
        self.undecoded = self.list.blocks.get(entry.map_or(0, |e| e.offset())..)?;
        unpack_documents(&mut self.undecoded, first_possible, documents)?;
        let last = *documents.last()?;
        if last >= self.document_count || entry.is_some_and(|e| e.last_document() != last) {
            return None;
        }
        (self.length, self.has_score_inputs) = (documents.len(), false);
        self.position_mark = (0, 0);
        self.documents[self.length..].fill(UNUSED_DOCUMENT);
        self.group_last_documents =
            std::array::from_fn(|group| self.documents[(group + 1) * GROUP_LENGTH - 1]);
        Some(())
    }

    #[inline]
    fn load_score_inputs(&mut self) {
        if !self.has_score_inputs {
            let values = &mut self.extra_frequencies[..self.length];
            let result = unpack_block(&mut self.undecoded, MAX_FREQUENCY_WIDTH, values);
            let values = &mut self.extra_norms[..self.length];
            let result = result.and_then(|()| unpack_block(&mut self.undecoded, 8, values));
            self.is_damaged |= result.is_none();
            self.has_score_inputs = true;
        }
    }

    /// Returns the posting that [`Self::seek_document`] found.
    #[inline]
    pub fn read_posting(&mut self) -> Posting {
        self.load_score_inputs();
        self.get_posting(self.index, self.get_block_bound().min_norm)
    }

    #[inline]
    fn get_posting(&self, index: usize, min_norm: u8) -> Posting {
        let index = index % BLOCK_LENGTH;
        Posting {
            document: self.documents[index],
            frequency: self.extra_frequencies[index] + 1,
            norm: min_norm.wrapping_add(self.extra_norms[index] as u8),
        }
    }

    /// Returns the current block's postings, from the current one up to `end`.
    #[inline]
    pub fn read_postings(&mut self, end: u32) -> impl Iterator<Item = Posting> {
        self.load_score_inputs();
        let min_norm = self.get_block_bound().min_norm;
        (self.index..self.find_end_index(end)).map(move |index| self.get_posting(index, min_norm))
    }

    /// Returns the documents of [`Self::read_postings`], which is cheaper.
    #[inline]
    pub fn get_documents(&self, end: u32) -> &[u32] {
        (self.documents.get(self.index..self.find_end_index(end))).unwrap_or_default()
    }

    #[inline]
    fn find_end_index(&self, end: u32) -> usize {
        match self.block_end <= end {
            true => self.length,
            false => self.count_documents_before(end),
        }
    }

    /// Two SIMD comparisons, which have a far lower latency than a binary search.
    #[inline]
    fn count_documents_before(&self, target: u32) -> usize {
        // The values ascend, so the bits of those before `target` are consecutive.
        let target = i32x8::splat(target as i32);
        let compare = |values: &[u32; 8]| {
            bytemuck::cast::<_, i32x8>(*values)
                .simd_lt(target)
                .to_bitmask()
        };
        let group = compare(&self.group_last_documents).trailing_ones() as usize;
        match self.documents.as_chunks().0.get(group * 2..) {
            Some([low, high, ..]) => {
                group * GROUP_LENGTH + (compare(low) | compare(high) << 8).trailing_ones() as usize
            }
            _ => BLOCK_LENGTH,
        }
    }

    /// Replaces `positions` with those of the term in the current document, which must not
    /// precede that of an earlier call.
    pub fn read_positions(&mut self, positions: &mut Vec<u32>) {
        positions.clear();
        let frequency = self.read_posting().frequency as usize;
        let (mark_index, mark_start) = self.position_mark;
        let skipped = &self.extra_frequencies[mark_index..self.index];
        let start = mark_start + skipped.len() + skipped.iter().map(|&n| n as usize).sum::<usize>();
        self.position_mark = (self.index, start);
        let mut decode_positions = || {
            let (&width, packed) = self.undecoded.split_first().filter(|(w, _)| **w <= 32)?;
            (width > 0 || frequency <= MAX_ZERO_WIDTH_POSITION_COUNT).then_some(())?;
            for index in start..start + frequency {
                positions.push(unpack_value(packed, width, index)?);
            }
            Some(())
        };
        self.is_damaged |= decode_positions().is_none();
    }
}
