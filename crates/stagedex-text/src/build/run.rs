//! A run: an intermediate file with a [`DocumentBuffer`] that is tokenized but not inverted.
//!
//! Merging runs is a concatenation that renumbers terms, and the rows are inverted only once.

use std::hint::select_unpredictable;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result, memory};
use zstd::zstd_safe::CParameter;

use super::document_buffer::DocumentBuffer;
use super::token_stream::TokenStreamBuilder;
use super::vocabulary::{GAP_TOKEN, SAME_POSITION, Token, split_terms};
use crate::format::addresses::AddressMap;
use crate::format::bit_packing::{PADDING_BYTES, create_mask, read_bits};
use crate::format::byte_coding::{ByteWriter, read_varint};
use crate::format::container::{Container, ContainerWriter, Magic, Section};
use crate::instruction_set::run_kernel;

const RUN_MAGIC: Magic = *b"SDR2";

/// Tokens are padded to a multiple of this count.
const BLOCK_LENGTH: usize = 64;

#[derive(Serialize, Deserialize)]
struct RunFooter {
    peak_bytes: u64,
    key_bytes: u64,
    term_bytes: u32,
    max_position_count: u64,
    addresses: AddressMap,
    keys: Section,
    terms: Section,
    lengths: Section,
    token_classes: Section,
    token_values: Section,
}

pub fn encode_run(buffer: DocumentBuffer) -> Result<Vec<Bytes>> {
    let peak_bytes = buffer.estimate_peak_bytes() as u64;
    let stream = buffer.stream.build()?;
    // A token takes a class and up to 4 bytes, in a buffer that starts with 2 for each.
    memory::try_grow((stream.tokens.len() * 17 / 4 + stream.terms.bytes.len()) as u64)?;
    let mut lengths = ByteWriter::default();
    stream
        .offsets
        .array_windows()
        .for_each(|[start, end]| lengths.write_varint(end - start));
    let terms = compress_terms(&stream.terms.bytes).map_err(Error::internal)?;
    let (classes, values) = run_kernel(
        #[inline(always)]
        || encode_tokens(&stream.tokens),
    );
    let mut container = ContainerWriter::default();
    let footer = RunFooter {
        peak_bytes,
        key_bytes: buffer.key_bytes as u64,
        term_bytes: stream.terms.bytes.len() as u32,
        max_position_count: stream.max_position_count,
        addresses: buffer.addresses,
        keys: container.add_section(buffer.keys.build().as_bytes().clone()),
        terms: container.add_section(terms),
        lengths: container.add_section(lengths.into_bytes()),
        token_classes: container.add_section(classes),
        token_values: container.add_section(values),
    };
    Ok(container.finish(&footer, RUN_MAGIC))
}

/// Distinct terms have few repeated substrings, so these settings leave only entropy coding.
fn compress_terms(terms: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.set_parameter(CParameter::HashLog(6))?;
    compressor.set_parameter(CParameter::MinMatch(7))?;
    compressor.compress(terms)
}

/// Returns the bytes of a token's value: none for class 0, the first occurrence of a term, and
/// otherwise 1, 2 or 4.
#[inline(always)]
fn count_value_bytes(class: u8) -> usize {
    1 << class >> 1
}

/// Returns two bits of class for each token, and their values.
#[inline(always)]
fn encode_tokens(tokens: &[Token]) -> (Vec<u8>, Vec<u8>) {
    let mut classes = Vec::with_capacity(tokens.len() / 4 + 1);
    let (mut values, mut max_term_id) = (ByteWriter::with_capacity(tokens.len() * 2), 0);
    let (blocks, rest) = tokens.as_chunks::<BLOCK_LENGTH>();
    let last_block = std::array::from_fn(|index| rest.get(index).copied().unwrap_or(GAP_TOKEN));
    for block in blocks.iter().chain([&last_block]) {
        // Only the loops that must be sequential are, and those have no branch.
        let (mut new_ids, mut block_classes) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
        for (new_id, &token) in new_ids.iter_mut().zip(block) {
            *new_id = max_term_id + 1;
            max_term_id = select_unpredictable(token >> 1 > max_term_id, token >> 1, max_term_id);
        }
        for ((class, &token), &new_id) in block_classes.iter_mut().zip(block).zip(&new_ids) {
            let value = token.rotate_right(1);
            *class =
                (1 + u8::from(value > 0xFF) + u8::from(value > 0xFFFF)) * u8::from(value != new_id);
        }
        let (output, mut length) = (values.reserve_bytes(size_of_val(block) + 4), 0);
        for (&token, &class) in block.iter().zip(&block_classes) {
            output[length % size_of_val(block)..][..4]
                .copy_from_slice(&token.rotate_right(1).to_le_bytes());
            length += count_value_bytes(class);
        }
        values.commit_bytes(length);
        let groups = block_classes.as_chunks::<4>().0.iter();
        classes.extend(
            groups.map(|&group| (u32::from_le_bytes(group).wrapping_mul(0x0104_1040) >> 24) as u8),
        );
    }
    values.write_bytes(&[0; PADDING_BYTES]);
    (classes, values.into_bytes())
}

/// Reverses [`encode_tokens`], with its padding, and renumbers each term by `tokens_by_id`.
#[inline(always)]
fn decode_tokens(
    classes: &[u8],
    values: &[u8],
    tokens_by_id: &[Token],
    tokens: &mut Vec<Token>,
) -> Option<()> {
    let (mut offset, mut max_term_id) = (0, 0);
    for &group_classes in classes {
        let mut group = [GAP_TOKEN; 4];
        for (index, output) in group.iter_mut().enumerate() {
            let length = count_value_bytes(group_classes >> (2 * index) & 3);
            let value = (read_bits(values, offset * 8) & create_mask(length as u32 * 8)) as u32;
            let token = select_unpredictable(length == 0, max_term_id + 1, value).rotate_left(1);
            *output = tokens_by_id.get(token as usize >> 1)? | (token & SAME_POSITION);
            (offset, max_term_id) = (offset + length, max_term_id.max(token >> 1));
        }
        tokens.extend(group);
    }
    (offset + PADDING_BYTES == values.len()).then_some(())
}

pub struct Run<'a> {
    container: Container<'a>,
    footer: RunFooter,
}

impl<'a> Run<'a> {
    pub fn open(container: Container<'a>) -> Result<Self> {
        let footer = container.read_footer(RUN_MAGIC)?;
        Ok(Self { container, footer })
    }

    /// Returns [`DocumentBuffer::estimate_peak_bytes`] of this run alone.
    pub fn peak_bytes(&self) -> usize {
        self.footer.peak_bytes as usize
    }

    pub fn append_to(&self, buffer: &mut DocumentBuffer) -> Result<()> {
        let (container, footer) = (&self.container, &self.footer);
        let keys = footer.addresses.open_keys(container, &footer.keys)?;
        for (row, address) in footer.addresses.iter().enumerate() {
            buffer.addresses.push_address(address);
            buffer.keys.push_from_column(&keys, row);
        }
        buffer.key_bytes += footer.key_bytes as usize;
        let token_count = 4 * container.get_section(&footer.token_classes)?.len();
        memory::try_reserve(&mut buffer.stream.stream.tokens, token_count)?;
        // The terms are decompressed, and each gets an id.
        memory::try_grow(3 * u64::from(footer.term_bytes))?;
        self.append_tokens(&mut buffer.stream)
            .ok_or_else(|| container.create_error("its tokens are invalid"))
    }

    /// `target` must hold only runs, since this resolves its vocabulary's queue.
    fn append_tokens(&self, target: &mut TokenStreamBuilder) -> Option<()> {
        let (footer, stream) = (&self.footer, &mut target.stream);
        let get_section = |section| self.container.get_section(section).ok();
        let terms =
            zstd::bulk::decompress(&get_section(&footer.terms)?, footer.term_bytes as usize)
                .ok()?;
        let mut tokens_by_id = vec![GAP_TOKEN];
        for term in split_terms(&terms) {
            target.vocabulary.push_term(term, 0, &mut tokens_by_id);
        }
        target.vocabulary.resolve_queue(&mut tokens_by_id);
        let (lengths, mut end) = (
            &mut &get_section(&footer.lengths)?[..],
            stream.tokens.len() as u32,
        );
        for _ in 0..footer.addresses.row_count() as usize * stream.column_count {
            end = end.checked_add(read_varint(lengths)?)?;
            stream.offsets.push(end);
        }
        stream.max_position_count = stream.max_position_count.max(footer.max_position_count);
        let (classes, values) = (
            get_section(&footer.token_classes)?,
            get_section(&footer.token_values)?,
        );
        run_kernel(
            #[inline(always)]
            || decode_tokens(&classes, &values, &tokens_by_id, &mut stream.tokens),
        )?;
        (lengths.is_empty() && stream.tokens.len() >= end as usize)
            .then(|| stream.tokens.truncate(end as usize))
    }
}
