//! Converts a part of format 1 to the current format, in memory.

use bitpacking::{BitPacker, BitPacker4x};
use bytes::Bytes;
use serde::Deserialize;
use stagedex_core::{FileRef, Result, copy_aligned};
use stagedex_index::KeyColumn;

use super::addresses::{AddressMap, MAX_DOCUMENT_COUNT};
use super::bit_packing::{LANE_COUNT, compute_packed_bytes, unpack_value};
use super::byte_coding::read_term;
use super::container::{Container, FORMAT_1_MAGIC, Section};
use super::norms::order_rows;
use super::part::create_postings_error;
use super::part_writer::{PartRows, PartWriter};
use super::postings_encoder::RawPostings;

const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;
const BOUND_BYTES: usize = 3;
const SKIP_ENTRY_BYTES: usize = 8 + BOUND_BYTES;

/// Positions of width 0 take no bytes, so the file's size does not bound their number. A document
/// has several only if its tokenizer repeats a term at position 0.
const MAX_ZERO_WIDTH_POSITION_COUNT: u32 = 4 * BLOCK_LENGTH as u32;

#[derive(Deserialize)]
pub(super) struct Footer {
    pub hash_seed: u64,
    pub has_positions: bool,
    pub addresses: AddressMap,
    pub keys: Section,
    pub columns: Vec<ColumnFooter>,
}

impl Footer {
    pub fn list_token_counts(&self) -> Vec<u64> {
        self.columns.iter().map(|it| it.token_count).collect()
    }
}

#[derive(Deserialize)]
pub(super) struct ColumnFooter {
    _name: String,
    token_count: u64,
    pub dictionary: Section,
    pub lists: Section,
}

impl ColumnFooter {
    /// Returns the offset in `lists` of each list of `dictionary`. An invalid one is out of range.
    pub fn iterate_list_offsets(&self, dictionary: &[u8]) -> impl Iterator<Item = u32> {
        let offset_mask = compute_offset_mask(&self.lists);
        let slots = dictionary.as_chunks().0.iter();
        slots
            .filter(|&&slot| slot != [0; 4])
            .map(move |&slot| (u32::from_le_bytes(slot) & offset_mask).wrapping_sub(1))
    }
}

pub(super) struct StoredList<'a> {
    pub term: &'a [u8],
    pub column_index: usize,
    pub has_positions: bool,
    /// The bytes from the end of the term to at least the end of the list's padding.
    pub content: &'a [u8],
}

pub(super) struct Posting<'a> {
    pub row: u32,
    pub norm: u8,
    frequency: u32,
    /// The packed positions of the posting's block, their width, and the index of its first.
    positions: (&'a [u8], u8, u32),
}

/// Returns the content of an equivalent part, whose positions are a section.
pub fn convert_part(container: &Container<'_>) -> Result<Bytes> {
    let footer: Footer = container.read_footer(FORMAT_1_MAGIC)?;
    let keys = footer.addresses.open_keys(container, &footer.keys)?;
    let create_error = || create_postings_error(container.file);
    let lists = sort_lists(&footer, &container.content).ok_or_else(create_error)?;
    let token_counts = footer.list_token_counts();
    let row_norms =
        collect_norms(&lists, keys.row_count(), &token_counts).ok_or_else(create_error)?;
    let chunks = encode_part(
        container.file,
        &lists,
        (footer.addresses, keys, row_norms),
        token_counts,
        container.content.len(),
        |row| row as usize,
    )?;
    Ok(copy_aligned(&chunks))
}

/// Returns the content of a part with `lists`, which take about `list_bytes` of `file`.
/// `find_row_index` returns the index of a posting's row among `addresses`, `keys` and `row_norms`.
pub(super) fn encode_part(
    file: &FileRef,
    lists: &[StoredList<'_>],
    (addresses, keys, row_norms): (AddressMap, KeyColumn, Vec<u8>),
    token_counts: Vec<u64>,
    list_bytes: usize,
    find_row_index: impl Fn(u32) -> usize,
) -> Result<Vec<Bytes>> {
    let rows = order_rows(&row_norms, &token_counts);
    let mut row_documents = vec![0; rows.len()];
    for (document, &row) in rows.iter().enumerate() {
        row_documents[row as usize] = document as u32;
    }
    let mut writer = PartWriter::new(rows.len() as u32, list_bytes / 2, list_bytes / 3);
    let get_document = |row| row_documents[find_row_index(row)];
    write_lists(lists, get_document, &mut writer).ok_or_else(|| create_postings_error(file))?;
    let rows = PartRows {
        addresses,
        keys,
        row_norms,
        length_remainders: None,
        rows,
        token_counts,
    };
    Ok(writer.finish_part(rows, usize::MAX)?.part)
}

/// Returns the bits of a dictionary's slot that hold an offset in the section `lists`, plus 1.
pub(super) fn compute_offset_mask(lists: &Section) -> u32 {
    u32::MAX >> ((lists.end - lists.start) as u32 | 1).leading_zeros()
}

/// Returns the lists of all columns in order of term, then column.
fn sort_lists<'a>(footer: &Footer, content: &'a [u8]) -> Option<Vec<StoredList<'a>>> {
    let get_section = |section: &Section| content.get(section.start as usize..section.end as usize);
    let mut lists = Vec::new();
    for (column_index, column) in footer.columns.iter().enumerate() {
        let section = get_section(&column.lists)?;
        for offset in column.iterate_list_offsets(get_section(&column.dictionary)?) {
            let mut content = section.get(offset as usize..)?;
            let term = read_term(&mut content)?;
            lists.push(StoredList {
                term,
                column_index,
                has_positions: footer.has_positions,
                content,
            });
        }
    }
    let get_key = |list: &StoredList<'a>| (list.term, list.column_index);
    lists.sort_unstable_by_key(get_key);
    lists
        .is_sorted_by(|left, right| get_key(left) < get_key(right))
        .then_some(lists)
}

/// Validates `lists`, and returns a norm for each row and column.
fn collect_norms(
    lists: &[StoredList<'_>],
    row_count: usize,
    token_counts: &[u64],
) -> Option<Vec<u8>> {
    let mut norms = vec![0; row_count * token_counts.len()];
    let mut remaining_counts = token_counts.to_vec();
    for list in lists {
        let remaining_count = &mut remaining_counts[list.column_index];
        visit_postings(list, |posting| {
            *norms.get_mut(posting.row as usize * token_counts.len() + list.column_index)? =
                posting.norm;
            *remaining_count = remaining_count.checked_sub(posting.frequency.into())?;
            Some(())
        })?;
    }
    (!norms.is_empty() && remaining_counts.iter().all(|&count| count == 0)).then_some(norms)
}

fn write_lists(
    lists: &[StoredList<'_>],
    get_document: impl Fn(u32) -> u32,
    writer: &mut PartWriter,
) -> Option<()> {
    let (mut postings, mut order) = (Vec::new(), Vec::new());
    let (mut documents, mut starts, mut positions) = (Vec::new(), vec![0u32], Vec::new());
    for term_lists in lists.chunk_by(|left, right| left.term == right.term) {
        for list in term_lists {
            visit_postings(list, |posting| {
                order.push(u64::from(get_document(posting.row)) << 32 | postings.len() as u64);
                postings.push(posting);
                Some(())
            })?;
            order.sort_unstable();
            for key in order.drain(..) {
                let Posting {
                    frequency,
                    positions: (packed, width, first),
                    ..
                } = postings[key as u32 as usize];
                documents.push((key >> 32) as u32);
                starts.push(starts.last()?.checked_add(frequency)?);
                if list.has_positions {
                    positions.extend(
                        (first..first + frequency).map(|index| unpack_value(packed, width, index)),
                    );
                }
            }
            documents.extend([0; LANE_COUNT]);
            positions.extend([0; LANE_COUNT]);
            writer.add_postings(&RawPostings {
                column_index: list.column_index as u32,
                documents: &documents,
                starts: &starts,
                positions: list.has_positions.then_some(&positions),
            });
            postings.clear();
            documents.clear();
            starts.truncate(1);
            positions.clear();
        }
        writer.end_term(term_lists[0].term);
    }
    Some(())
}

/// Returns the length of the content after the list, or `None` if `list` is invalid.
pub(super) fn visit_postings<'a>(
    list: &StoredList<'a>,
    mut visit: impl FnMut(Posting<'a>) -> Option<()>,
) -> Option<usize> {
    let mut input = list.content;
    let list_min_norm = input.split_off(..BOUND_BYTES)?[0];
    let (length, skip_count) = match *input.split_off_first()? {
        0 => {
            let length = u32::from_le_bytes(*input.split_off(..4)?.first_chunk()?) as usize;
            (length, length.div_ceil(BLOCK_LENGTH))
        }
        length => (length.into(), 0),
    };
    let mut skip_entries = input
        .split_off(..skip_count * SKIP_ENTRY_BYTES)?
        .chunks(SKIP_ENTRY_BYTES);
    let (mut next_row, mut arrays) = (0u32, [[0; BLOCK_LENGTH]; 3]);
    for start in (0..length).step_by(BLOCK_LENGTH) {
        let min_norm = skip_entries.next().map_or(list_min_norm, |entry| entry[8]);
        let [gaps, extra_frequencies, extra_norms] = arrays
            .each_mut()
            .map(|array| &mut array[..BLOCK_LENGTH.min(length - start)]);
        unpack_array(&mut input, MAX_DOCUMENT_COUNT.ilog2() as u8, gaps)?;
        unpack_array(&mut input, 31, extra_frequencies)?;
        unpack_array(&mut input, 8, extra_norms)?;
        let position_count = extra_frequencies
            .iter()
            .try_fold(0u32, |sum, extra| sum.checked_add(extra + 1))?;
        let (packed, width) = read_array(&mut input, 31, position_count)?;
        (width > 0 || position_count <= MAX_ZERO_WIDTH_POSITION_COUNT || !list.has_positions)
            .then_some(())?;
        let mut first_position = 0;
        for ((&gap, &extra_frequency), &extra_norm) in
            gaps.iter().zip(&*extra_frequencies).zip(&*extra_norms)
        {
            next_row = next_row.checked_add(gap + 1)?;
            visit(Posting {
                row: next_row - 1,
                norm: min_norm.wrapping_add(extra_norm as u8),
                frequency: extra_frequency + 1,
                positions: (packed, width, first_position),
            })?;
            first_position += extra_frequency + 1;
        }
    }
    (length > 0).then_some(input.len())
}

/// Returns the packed bytes and the width of an array of `length` values, and advances `input`.
fn read_array<'a>(input: &mut &'a [u8], max_width: u8, length: u32) -> Option<(&'a [u8], u8)> {
    let (&width, packed) = input
        .split_first()
        .filter(|(width, _)| **width <= max_width)?;
    *input = packed.get(compute_packed_bytes(length, width)..)?;
    Some((packed, width))
}

fn unpack_array(input: &mut &[u8], max_width: u8, values: &mut [u32]) -> Option<()> {
    let (packed, width) = read_array(input, max_width, values.len() as u32)?;
    if values.len() == BLOCK_LENGTH {
        BitPacker4x::new().decompress(packed, values, width);
    } else {
        for (value, index) in values.iter_mut().zip(0..) {
            *value = unpack_value(packed, width, index);
        }
    }
    Some(())
}
