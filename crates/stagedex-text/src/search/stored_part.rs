//! Reads only the records of one query from parts that are not in memory.
//!
//! All parts of a group share each round trip: the footers, the blocks of records that may have
//! the terms, and the terms' payloads with their positions.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::Result;
use stagedex_index::{compute_object_key, get_file_key};

use super::open_part::PartLocation;
use super::query::TextQuery;
use crate::format::bit_packing::PADDING_BYTES;
use crate::format::container::{TAIL_BYTES, read_footers};
use crate::format::part::{BLOCK_BYTES, PART_MAGIC, PartFooter, PartHeader};
use crate::format::positions::PositionBytes;
use crate::format::postings::PayloadReader;
use crate::format::record::{Record, iterate_records};
use crate::format::term_group::{GroupReader, Payload};

/// Both ranges include padding.
struct StoredTerm {
    term_index: usize,
    /// The start of the payload, up to the end of its headers.
    headers: Vec<u8>,
    payload: Range<u64>,
    positions_offset: u32,
    /// Only for a phrase.
    positions: Option<Range<u64>>,
}

/// A decoded footer, which later searches find in the cache.
pub struct OpenFooter {
    pub header: PartHeader,
    blocks: Box<[u8]>,
}

/// `locations` is not empty, and has one context.
fn open_footers(locations: &[PartLocation<'_>]) -> Result<Vec<Arc<OpenFooter>>> {
    let context = locations[0].segment.context;
    let get_key = |file| compute_object_key(("text footer", get_file_key(file)));
    let part_files = locations.iter().map(PartLocation::file);
    let mut footers = Vec::from_iter(
        part_files
            .clone()
            .map(|file| context.find_typed_object(get_key(file))),
    );
    let (missing_files, slots): (Vec<_>, Vec<_>) = part_files
        .zip(&mut footers)
        .filter(|(_, slot)| slot.is_none())
        .unzip();
    let decoded: Vec<PartFooter> = read_footers(&missing_files, PART_MAGIC, context.files())?;
    for ((file, slot), footer) in missing_files.into_iter().zip(slots).zip(decoded) {
        let blocks: Box<[u8]> = footer.blocks[..].into();
        let header = PartHeader::open(footer, file)?;
        let size_bytes =
            blocks.len() as u64 + header.norms.size_bytes() + header.addresses.size_bytes();
        let footer = slot.insert(Arc::new(OpenFooter { header, blocks }));
        context.insert_object(get_key(file), footer.clone(), size_bytes);
    }
    Ok(footers.into_iter().flatten().collect())
}

pub struct StoredPart<'a> {
    pub location: PartLocation<'a>,
    pub footer: Arc<OpenFooter>,
    terms: Vec<StoredTerm>,
}

/// What one part has for a query.
pub struct PartExcerpt {
    /// For each term that the part has.
    pub payloads: Vec<Bytes>,
    /// For each term of the query.
    pub positions: Vec<PositionBytes>,
}

impl<'a> StoredPart<'a> {
    /// Returns the most bytes that [`Self::locate_terms`] reads from an ordinary part.
    pub fn estimate_lookup_bytes(query: &TextQuery) -> u64 {
        TAIL_BYTES + (query.terms.len() * BLOCK_BYTES) as u64
    }

    /// `locations` is not empty, and has one context.
    pub fn locate_terms(locations: &[PartLocation<'a>], query: &TextQuery) -> Result<Vec<Self>> {
        let files = locations[0].files();
        let (mut parts, mut lookups, mut requests) = (Vec::new(), Vec::new(), Vec::new());
        for (&location, footer) in locations.iter().zip(open_footers(locations)?) {
            location.segment.context.check_cancellation()?;
            let ranges = find_blocks(
                &footer.blocks,
                &footer.header.sections.records,
                &query.terms,
            );
            for (term_index, range) in ranges.ok_or_else(|| location.create_error())? {
                lookups.push((parts.len(), term_index, range.start));
                // A longer block is one group, whose payloads all start in its first bytes.
                let end = range.end.min(range.start + BLOCK_BYTES as u64);
                requests.push((location.file(), range.start..end));
            }
            parts.push(Self {
                location,
                footer,
                terms: Vec::new(),
            });
        }
        for ((part_index, term_index, offset), block) in
            lookups.into_iter().zip(files.read_ranges(&requests)?)
        {
            parts[part_index].add_term(query, term_index, offset, &block)?;
        }
        Ok(parts)
    }

    /// `block` is the content at `block_offset` of the file.
    fn add_term(
        &mut self,
        query: &TextQuery,
        term_index: usize,
        block_offset: u64,
        block: &[u8],
    ) -> Result<()> {
        self.location.segment.context.check_cancellation()?;
        let term = query.terms[term_index].as_bytes();
        let groups = iterate_records(block).take_while(|(_, group)| group.term <= term);
        let group = groups
            .last()
            .and_then(|(_, group)| GroupReader::open(&group));
        let Some(payload) = group.and_then(|group| group.find_payload(term)) else {
            return Ok(());
        };
        let mut reader = PayloadReader::default();
        let lists = reader
            .read_headers(payload)
            .ok_or_else(|| self.location.create_error())?;
        let add_padding = |range: Range<u64>| range.start..range.end + PADDING_BYTES as u64;
        let start = block_offset + (block.len() - payload.bytes.len()) as u64;
        self.terms.push(StoredTerm {
            term_index,
            headers: payload.bytes[..payload.bytes.len() - lists.len()].into(),
            payload: add_padding(start..start + u64::from(payload.length)),
            positions_offset: payload.positions_offset,
            positions: (!query.phrases.is_empty())
                .then(|| add_padding(reader.compute_positions_range())),
        });
        Ok(())
    }

    /// Returns the start of the payload of each of the query's terms.
    pub fn list_headers(&self, query: &TextQuery) -> Vec<Option<Payload<'_>>> {
        self.list_payloads(query, self.terms.iter().map(|term| &term.headers[..]))
    }

    /// Returns the payload of each of the query's terms. `contents` has those of the part's terms.
    pub fn list_payloads<'b>(
        &self,
        query: &TextQuery,
        contents: impl Iterator<Item = &'b [u8]>,
    ) -> Vec<Option<Payload<'b>>> {
        let mut payloads = vec![None; query.terms.len()];
        for (term, bytes) in self.terms.iter().zip(contents) {
            payloads[term.term_index] = Some(Payload {
                bytes,
                length: (term.payload.end - term.payload.start - PADDING_BYTES as u64) as u32,
                positions_offset: term.positions_offset,
            });
        }
        payloads
    }

    pub fn compute_excerpt_bytes(&self) -> u64 {
        let ranges = self
            .terms
            .iter()
            .flat_map(|term| term.positions.iter().chain([&term.payload]));
        ranges.map(|range| range.end - range.start).sum()
    }

    /// `parts` is not empty, and has one context.
    pub fn read_excerpts(parts: &[&Self], query: &TextQuery) -> Result<Vec<PartExcerpt>> {
        let mut requests = Vec::new();
        for part in parts {
            for term in &part.terms {
                requests.push((part.location.file(), term.payload.clone()));
                if let Some(range) = term.positions.clone() {
                    requests.push(
                        part.location
                            .request_positions(&part.footer.header, range)?,
                    );
                }
            }
        }
        let mut contents = parts[0]
            .location
            .files()
            .read_ranges(&requests)?
            .into_iter();
        let create_excerpt = |part: &Self| {
            let mut payloads = Vec::new();
            let mut positions = vec![PositionBytes::default(); query.terms.len()];
            for term in &part.terms {
                payloads.extend(contents.next());
                if let Some(range) = &term.positions {
                    positions[term.term_index] = PositionBytes {
                        offset: range.start,
                        bytes: contents.next().unwrap_or_default(),
                    };
                }
            }
            PartExcerpt {
                payloads,
                positions,
            }
        };
        Ok(parts.iter().copied().map(create_excerpt).collect())
    }
}

/// Returns the part's footer, and records that include all whose terms start with `prefix`.
pub fn read_prefix_records(
    location: PartLocation<'_>,
    prefix: &[u8],
) -> Result<(Arc<OpenFooter>, Bytes)> {
    let footer = open_footers(&[location])?.remove(0);
    // No UTF-8 text has the byte 255.
    let bounds = [prefix.to_vec(), [prefix, &[u8::MAX]].concat()];
    let records = &footer.header.sections.records;
    let blocks =
        find_blocks(&footer.blocks, records, &bounds).ok_or_else(|| location.create_error())?;
    let start = match blocks.first() {
        Some((0, block)) => block.start,
        _ => records.start,
    };
    let range = start..blocks.last().map_or(start, |(_, block)| block.end) + PADDING_BYTES as u64;
    let content = location
        .files()
        .read_ranges(&[(location.file(), range)])?
        .remove(0);
    Ok((footer, content))
}

/// Returns the index of each of `terms`, which ascend, that `records` may have, and the range of
/// its block. Returns `None` if `blocks` is invalid.
fn find_blocks(
    blocks: &[u8],
    records: &Range<u64>,
    terms: &[impl AsRef<[u8]>],
) -> Option<Vec<(usize, Range<u64>)>> {
    let get_start = |block: &Record<'_>| {
        Some(records.start + u64::from(u32::from_le_bytes(*block.payload.first_chunk()?)))
    };
    let mut blocks = iterate_records(blocks).map(|(_, block)| block).peekable();
    let (mut current, mut ranges) = (None, Vec::new());
    for (term_index, term) in terms.iter().map(AsRef::as_ref).enumerate() {
        while let Some(block) = blocks.next_if(|block| block.term <= term) {
            current = Some(block);
        }
        let Some(block) = &current else { continue };
        let start = get_start(block)?;
        let end = blocks
            .peek()
            .map_or(records.end.checked_sub(PADDING_BYTES as u64), get_start)?;
        ranges.push((term_index, start..end));
    }
    Some(ranges)
}
