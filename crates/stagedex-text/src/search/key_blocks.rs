//! The smallest key of each block of a part's documents, so that a search reads few keys of rows that tie.

use std::ops::Range;
use std::sync::Arc;

use stagedex_core::{Key, Result};
use stagedex_index::{compute_object_key, get_file_key};

use super::open_part::OpenPart;
use crate::format::part::TextPart;

const BLOCK_LENGTH: u32 = 256;

/// Reading the keys of fewer than one in this many documents costs less than finding every block's smallest.
const MIN_TIED_DIVISOR: u32 = 64;

/// The smallest key and the first document of each block, in ascending order.
pub struct KeyBlocks(Vec<(Key, u32)>);

impl KeyBlocks {
    /// Returns the cached blocks of `part`, or else computes them if that costs less than reading the keys
    /// of `tied_count` documents.
    pub fn load(
        part: &OpenPart<'_>,
        loaded: &TextPart,
        tied_count: u32,
    ) -> Result<Option<Arc<Self>>> {
        let (cache, document_count) = (part.location.segment.context, part.header.document_count);
        if part.is_excerpt || document_count <= BLOCK_LENGTH {
            return Ok(None);
        }
        let key = compute_object_key(("key blocks", get_file_key(part.location.file())));
        let cached = cache.find_typed_object(key);
        if cached.is_some() || tied_count < document_count / MIN_TIED_DIVISOR {
            return Ok(cached);
        }
        let range_ends = part.header.addresses.iterate_ranges();
        let range_ends = Vec::from_iter(range_ends.map(|(rows, _)| rows.end));
        let (mut blocks, mut size_bytes) = (Vec::new(), 0);
        for block in split_blocks(document_count) {
            cache.check_cancellation()?;
            let min_key = match &loaded.keys {
                Some(keys) => keys.find_min_key(block.start as usize..block.end as usize),
                None => find_min_consecutive_key(part, loaded, &range_ends, block.clone())?,
            };
            let min_key = min_key.ok_or_else(|| part.location.create_error())?;
            size_bytes += 2 * size_of::<(Key, u32)>();
            if let Key::Text(text) = &min_key {
                size_bytes += text.capacity();
            }
            blocks.push((min_key, block.start));
        }
        blocks.sort_unstable();
        let blocks = Arc::new(Self(blocks));
        cache.insert_object(key, blocks.clone(), size_bytes as u64);
        Ok(Some(blocks))
    }

    /// Returns each block with its smallest key, in ascending order of that. Without `blocks`, it returns them
    /// in order of documents.
    pub fn iterate_blocks(
        blocks: Option<&Self>,
        document_count: u32,
    ) -> impl Iterator<Item = (Option<&Key>, Range<u32>)> {
        let sorted = blocks.into_iter().flat_map(|it| &it.0);
        let sorted = sorted.map(move |(key, start)| (Some(key), get_block(*start, document_count)));
        let unsorted = split_blocks(if blocks.is_none() { document_count } else { 0 });
        sorted.chain(unsorted.map(|block| (None, block)))
    }
}

fn get_block(start: u32, document_count: u32) -> Range<u32> {
    start..document_count.min(start + BLOCK_LENGTH)
}

fn split_blocks(document_count: u32) -> impl Iterator<Item = Range<u32>> {
    let starts = (0..document_count).step_by(BLOCK_LENGTH as usize);
    starts.map(move |start| get_block(start, document_count))
}

/// Keys ascend in a range of addresses, so a row that follows an earlier one of its range needs no key.
/// `range_ends` has the end of the rows of each range.
fn find_min_consecutive_key(
    part: &OpenPart<'_>,
    loaded: &TextPart,
    range_ends: &[u32],
    documents: Range<u32>,
) -> Result<Option<Key>> {
    let (mut min_key, mut later_rows) = (None, 0..0);
    for document in documents {
        let row = loaded.get_row(document);
        if !later_rows.contains(&row) {
            later_rows = row..range_ends[range_ends.partition_point(|&end| end <= row)];
            min_key = min_key
                .into_iter()
                .chain(part.find_key(document, row)?)
                .min();
        }
    }
    Ok(min_key)
}
