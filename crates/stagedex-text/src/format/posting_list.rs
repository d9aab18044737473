//! The header of a posting list: its term, document frequency, score bound and skip table.

use bytemuck::{Pod, Zeroable};

use super::bit_packing::{BLOCK_LENGTH, PADDING_BYTES};
use crate::memory::prefetch_bytes;

/// About the size of a block without its positions.
pub const BLOCK_PREFETCH_BYTES: usize = 320;
const SKIP_PREFETCH_BYTES: usize = 512;

/// Bounds the BM25 score of some postings for every average length, because it holds the inputs
/// of the score and not a score.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct ScoreBound {
    /// The smallest norm of any posting.
    pub min_norm: u8,
    /// The smallest norm of a posting whose frequency exceeds 1.
    pub min_repeated_norm: u8,
    /// The largest frequency; 255 stands for any larger one.
    pub max_frequency: u8,
}

impl ScoreBound {
    pub const EMPTY: Self = Self {
        min_norm: u8::MAX,
        min_repeated_norm: u8::MAX,
        max_frequency: 0,
    };

    #[inline]
    pub fn union(self, other: Self) -> Self {
        Self {
            min_norm: self.min_norm.min(other.min_norm),
            min_repeated_norm: self.min_repeated_norm.min(other.min_repeated_norm),
            max_frequency: self.max_frequency.max(other.max_frequency),
        }
    }
}

/// Describes one block of a list that has several.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct SkipEntry {
    last_document: [u8; 4],
    offset: [u8; 4],
    pub bound: ScoreBound,
}

impl SkipEntry {
    pub fn new(last_document: u32, offset: u32, bound: ScoreBound) -> Self {
        Self {
            last_document: last_document.to_le_bytes(),
            offset: offset.to_le_bytes(),
            bound,
        }
    }

    #[inline]
    pub fn last_document(&self) -> u32 {
        u32::from_le_bytes(self.last_document)
    }

    /// The offset of the block from the list's first block.
    #[inline]
    pub fn offset(&self) -> usize {
        u32::from_le_bytes(self.offset) as usize
    }
}

/// The stored length of a list that has several blocks; its document frequency follows.
const LONG_LIST_MARKER: u8 = 0;

#[derive(Clone, Copy)]
pub struct PostingList<'a> {
    pub term: &'a [u8],
    pub document_frequency: u32,
    pub bound: ScoreBound,
    /// Empty if the list has one block.
    pub skip_entries: &'a [SkipEntry],
    /// The blocks. When decoded, this extends to the end of the section.
    pub blocks: &'a [u8],
}

impl<'a> PostingList<'a> {
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(self.term.len() as u8);
        output.extend_from_slice(self.term);
        output.extend_from_slice(bytemuck::bytes_of(&self.bound));
        if self.document_frequency as usize <= BLOCK_LENGTH {
            output.push(self.document_frequency as u8);
        } else {
            output.push(LONG_LIST_MARKER);
            output.extend_from_slice(&self.document_frequency.to_le_bytes());
            output.extend_from_slice(bytemuck::cast_slice(self.skip_entries));
        }
        output.extend_from_slice(self.blocks);
    }

    /// Starts the cache misses of a cursor's first steps.
    pub fn prefetch_start(&self) {
        let skip_table: &[u8] = bytemuck::cast_slice(self.skip_entries);
        prefetch_bytes(skip_table, 0, skip_table.len().min(SKIP_PREFETCH_BYTES));
        prefetch_bytes(self.blocks, 0, BLOCK_PREFETCH_BYTES);
    }

    /// Whether the list at the start of `input` is that of `term`.
    pub fn has_term(input: &[u8], term: &[u8]) -> bool {
        (input.split_first()).is_some_and(|(&length, rest)| rest.get(..length.into()) == Some(term))
    }

    /// Returns the length of the header and the skip table of the list at the start of `input`, if
    /// it is that of `term` and has several blocks.
    pub fn measure_header(input: &[u8], term: &[u8]) -> Option<u64> {
        let marker_offset = 1 + term.len() + size_of::<ScoreBound>();
        let &[marker, ref count @ ..] = input.get(marker_offset..)?.first_chunk::<5>()?;
        let skip_count = (u32::from_le_bytes(*count) as usize).div_ceil(BLOCK_LENGTH);
        let length = marker_offset + 5 + skip_count * size_of::<SkipEntry>();
        (Self::has_term(input, term) && marker == LONG_LIST_MARKER).then_some(length as u64)
    }

    /// Returns an upper limit on the bytes of `blocks` that a cursor reads. The format stores no
    /// length, so there is none if positions are read and their number is unknown.
    pub fn find_max_blocks_length(&self, reads_positions: bool) -> Option<u64> {
        let last_entry = self.skip_entries.last();
        let position_count = match last_entry.map_or(self.bound, |e| e.bound).max_frequency {
            _ if !reads_positions => 0,
            u8::MAX => return None,
            max_frequency => usize::from(max_frequency),
        };
        // Each of the block's four arrays has a byte with its width, and values of up to 4 bytes.
        let document_count = BLOCK_LENGTH.min(self.document_frequency as usize);
        let block_length = 4 + 4 * document_count * (3 + position_count);
        Some((last_entry.map_or(0, SkipEntry::offset) + block_length + PADDING_BYTES) as u64)
    }

    /// Returns `None` if `input` does not start with a valid header.
    pub fn decode(mut input: &'a [u8]) -> Option<Self> {
        let term_length = *input.split_off_first()?;
        let term = input.split_off(..term_length.into())?;
        let bound = *bytemuck::from_bytes(input.split_off(..size_of::<ScoreBound>())?);
        let (document_frequency, skip_count) = match *input.split_off_first()? {
            LONG_LIST_MARKER => {
                let count = u32::from_le_bytes(*input.split_off(..4)?.first_chunk()?);
                (count, (count as usize).div_ceil(BLOCK_LENGTH))
            }
            count => (count.into(), 0),
        };
        let skip_table = input.split_off(..skip_count * size_of::<SkipEntry>())?;
        (document_frequency > 0).then(|| Self {
            term,
            document_frequency,
            bound,
            skip_entries: bytemuck::cast_slice(skip_table),
            blocks: input,
        })
    }
}
