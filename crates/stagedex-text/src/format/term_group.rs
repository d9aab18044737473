//! A group: one record that holds several consecutive terms of a dictionary, with their payloads.
//!
//! Most terms occur once or twice in a part, so their text and offsets outweigh their postings. A
//! group stores only the suffix by which each term differs from the one before it, and one offset.

use std::cmp::Ordering;

use super::bit_packing::PADDING_BYTES;
use super::byte_coding::{ByteWriter, read_varint};
use super::record::{Record, write_record};

const MAX_TERM_COUNT: usize = 16;

/// A group ends with the term whose payload exceeds this total. The start of every payload is
/// therefore near that of its group, and one read of a block has both.
const MAX_PAYLOAD_BYTES: usize = 2048;

/// A length of 4 bits with this value is followed by a byte with the actual length.
const TERM_LENGTH_ESCAPE: usize = 15;

/// Likewise for the 2 bits with the length of the positions, which a varint then follows.
const POSITION_LENGTH_ESCAPE: u32 = 3;

#[derive(Clone, Copy)]
pub struct Payload<'a> {
    /// The payload or its start, and any bytes after it.
    pub bytes: &'a [u8],
    pub length: u32,
    /// The offset of the term's positions in those of its part.
    pub positions_offset: u32,
}

struct Entry<'a> {
    /// The length of the prefix that the term shares with the one before it.
    shared_length: usize,
    suffix: &'a [u8],
    payload: Payload<'a>,
}

#[inline(always)]
fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let pairs = left.iter().zip(right);
    pairs.take_while(|(left, right)| left == right).count()
}

/// Decodes the entries of a group.
pub struct GroupReader<'a> {
    first_term: &'a [u8],
    entries: &'a [u8],
    /// All remaining payloads.
    rest: Payload<'a>,
}

impl<'a> GroupReader<'a> {
    #[inline(always)]
    pub fn open(record: &Record<'a>) -> Option<Self> {
        let mut bytes = record.payload;
        let positions_offset = read_varint(&mut bytes)?;
        let entry_bytes = read_varint(&mut bytes)? as usize;
        let entries = bytes.split_off(..entry_bytes)?;
        let header_bytes = record.payload.len() - bytes.len();
        Some(Self {
            first_term: record.term,
            entries,
            rest: Payload {
                bytes,
                length: record.payload_length.checked_sub(header_bytes)? as u32,
                positions_offset,
            },
        })
    }

    /// Returns `None` after the last entry, or if the entry is invalid.
    #[inline(always)]
    fn read_entry(&mut self) -> Option<Entry<'a>> {
        let input = &mut self.entries;
        let term_lengths = usize::from(*input.split_off_first()?);
        let mut read_length = |length| match length {
            TERM_LENGTH_ESCAPE => input.split_off_first().copied().map(usize::from),
            _ => Some(length),
        };
        let shared_length = read_length(term_lengths >> 4)?;
        let suffix_length = read_length(term_lengths & 15)?;
        let suffix = input.split_off(..suffix_length)?;
        let lengths = read_varint(input)?;
        let position_bytes = match lengths & 3 {
            POSITION_LENGTH_ESCAPE => read_varint(input)?,
            length => length,
        };
        let mut payload = self.rest;
        if !input.is_empty() {
            payload.length = lengths >> 2;
            self.rest = Payload {
                bytes: payload.bytes.get(payload.length as usize..)?,
                length: self.rest.length.checked_sub(payload.length)?,
                positions_offset: payload.positions_offset.wrapping_add(position_bytes),
            };
        }
        Some(Entry {
            shared_length,
            suffix,
            payload,
        })
    }

    #[inline(always)]
    pub fn find_payload(mut self, term: &[u8]) -> Option<Payload<'a>> {
        let mut matched_length = count_shared_bytes(self.first_term, term);
        loop {
            let entry = self.read_entry()?;
            // An entry that shares more has the mismatch of the term before it.
            if entry.shared_length <= matched_length {
                let rest = &term[entry.shared_length..];
                let length = count_shared_bytes(entry.suffix, rest);
                match entry.suffix.get(length).cmp(&rest.get(length)) {
                    Ordering::Less => matched_length = entry.shared_length + length,
                    Ordering::Equal => return Some(entry.payload),
                    Ordering::Greater => return None,
                }
            }
        }
    }

    /// `term` is the last term of the previous group, and becomes that of this one. Returns `None`
    /// if `visit` does, or unless the group is valid and all terms ascend.
    pub fn visit_terms(
        mut self,
        term: &mut Option<Vec<u8>>,
        mut visit: impl FnMut(&[u8], Payload<'a>) -> Option<()>,
    ) -> Option<()> {
        (term.as_deref() < Some(self.first_term)).then_some(())?;
        let (term, first) = (term.insert(self.first_term.into()), self.read_entry()?);
        (first.shared_length == term.len() && first.suffix.is_empty()).then_some(())?;
        visit(term, first.payload)?;
        while !self.entries.is_empty() {
            let entry = self.read_entry()?;
            (term.get(entry.shared_length..)? < entry.suffix).then_some(())?;
            term.truncate(entry.shared_length);
            term.extend_from_slice(entry.suffix);
            visit(term, entry.payload)?;
        }
        Some(())
    }
}

#[derive(Default)]
pub struct GroupWriter {
    records: ByteWriter,
    first_term: Vec<u8>,
    previous_term: Vec<u8>,
    term_count: usize,
    /// The total length of the positions of all terms so far.
    position_bytes: u32,
    header: ByteWriter,
    entries: ByteWriter,
    payloads: ByteWriter,
}

impl GroupWriter {
    pub fn with_capacity(record_bytes: usize) -> Self {
        Self {
            records: ByteWriter::with_capacity(record_bytes),
            ..Self::default()
        }
    }

    /// Returns an empty writer for terms whose positions follow those of this one's.
    pub fn create_successor(&self) -> Self {
        Self {
            position_bytes: self.position_bytes,
            ..Self::default()
        }
    }

    /// Adds a term whose payload is the concatenation of `payload`. Terms must ascend.
    #[inline(always)]
    pub fn add_term(&mut self, term: &[u8], payload: [&[u8]; 2], position_bytes: u32) {
        let mut shared_length = count_shared_bytes(&self.previous_term, term);
        term.clone_into(&mut self.previous_term);
        if self.term_count == 0 {
            term.clone_into(&mut self.first_term);
            self.header.write_varint(self.position_bytes);
            shared_length = term.len();
        }
        self.term_count += 1;
        self.position_bytes = self.position_bytes.wrapping_add(position_bytes);
        let lengths = [shared_length, term.len() - shared_length];
        let [high, low] = lengths.map(|length| length.min(TERM_LENGTH_ESCAPE) as u8);
        self.entries.write_bytes(&[high << 4 | low]);
        for length in lengths {
            if length >= TERM_LENGTH_ESCAPE {
                self.entries.write_bytes(&[length as u8]);
            }
        }
        self.entries.write_bytes(&term[shared_length..]);
        let payload_bytes = payload[0].len() + payload[1].len();
        let is_last = self.term_count == MAX_TERM_COUNT
            || self.payloads.byte_count() + payload_bytes > MAX_PAYLOAD_BYTES;
        // The last payload extends to the end of the record.
        let stored_length = if is_last { 0 } else { payload_bytes as u32 };
        self.entries
            .write_varint(stored_length << 2 | position_bytes.min(POSITION_LENGTH_ESCAPE));
        if position_bytes >= POSITION_LENGTH_ESCAPE {
            self.entries.write_varint(position_bytes);
        }
        if is_last {
            self.end_group(payload);
        } else {
            self.payloads.write_bytes(payload[0]);
            self.payloads.write_bytes(payload[1]);
        }
    }

    fn end_group(&mut self, last_payload: [&[u8]; 2]) {
        self.header.write_varint(self.entries.byte_count() as u32);
        let content = [
            self.header.as_bytes(),
            self.entries.as_bytes(),
            self.payloads.as_bytes(),
            last_payload[0],
            last_payload[1],
        ];
        write_record(&self.first_term, content, &mut self.records);
        self.header.clear();
        self.entries.clear();
        self.payloads.clear();
        self.term_count = 0;
    }

    /// Returns the records of all groups, and padding.
    pub fn finish_records(mut self) -> Vec<u8> {
        if self.term_count > 0 {
            self.end_group([&[], &[]]);
        }
        self.records.write_bytes(&[0; PADDING_BYTES]);
        self.records.into_bytes()
    }
}
