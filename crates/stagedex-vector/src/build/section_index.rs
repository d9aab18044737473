//! Exchange files whose sections are located by their task's output, and verify themselves.
//!
//! A consumer reads its sections with one request and no further bytes. With offsets in the file it
//! needs two requests, which the store's checksums each round to blocks of 64 KiB.

use std::hash::Hasher;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::exchange::Sections;

/// The lease of each consumer carries the index of each of its inputs, so indexes must be small.
pub const MAX_INDEXED_SECTION_COUNT: usize = 1024;
/// The units of a section of mean length. A count below 128 is encoded in one byte.
const MEAN_UNIT_COUNT: u64 = 96;
/// A section that is not empty ends with its content's length and its checksum.
const TRAILER_BYTES: u64 = 16;

#[derive(Serialize, Deserialize)]
pub struct SectionIndex {
    /// The hash of the sections' hashes. It ties each section's checksum to this file.
    file_hash: u64,
    /// Each section is padded to a multiple of this.
    unit_bytes: u64,
    unit_counts: Vec<u64>,
}

/// Returns the length and the hash of the concatenation of `buffers`.
fn hash_content(buffers: &[Bytes]) -> (u64, u64) {
    let mut hasher = XxHash3_64::new();
    buffers.iter().for_each(|buffer| hasher.write(buffer));
    let length = buffers.iter().map(|buffer| buffer.len() as u64).sum();
    (length, hasher.finish())
}

impl SectionIndex {
    /// Returns the index, and the buffers whose concatenation is the file.
    pub fn encode(sections: Sections) -> (Self, Vec<Bytes>) {
        let (lengths, hashes): (Vec<_>, Vec<_>) =
            sections.iter().map(|buffers| hash_content(buffers)).unzip();
        let mean_length = lengths.iter().sum::<u64>() / sections.len().max(1) as u64;
        let mut index = Self {
            file_hash: XxHash3_64::oneshot(bytemuck::cast_slice(&hashes)),
            unit_bytes: (mean_length / MEAN_UNIT_COUNT + 1).next_multiple_of(8),
            unit_counts: vec![0; sections.len()],
        };
        let mut chunks = Vec::new();
        for (section, buffers) in sections.into_iter().enumerate() {
            let length = lengths[section];
            if length == 0 {
                continue;
            }
            let padded_length = (length + TRAILER_BYTES).next_multiple_of(index.unit_bytes);
            index.unit_counts[section] = padded_length / index.unit_bytes;
            let mut trailer = vec![0; (padded_length - length - TRAILER_BYTES) as usize];
            trailer.put_u64_le(length);
            trailer.put_u64_le(index.compute_checksum(section, hashes[section]));
            chunks.extend(buffers);
            chunks.push(trailer.into());
        }
        (index, chunks)
    }

    fn compute_checksum(&self, section: usize, content_hash: u64) -> u64 {
        content_hash ^ self.file_hash.wrapping_add(section as u64)
    }

    /// Returns the offset of each of `sections` in the file, and then the end of the last.
    pub fn list_offsets(&self, sections: Range<u32>) -> Vec<u64> {
        let ends = self.unit_counts.iter().scan(0, |end, count| {
            *end += count * self.unit_bytes;
            Some(*end)
        });
        let offsets = [0].into_iter().chain(ends).skip(sections.start as usize);
        offsets.take(sections.len() + 1).collect()
    }

    /// Returns the content of `section` from its bytes in the file, or `None` if they are corrupt.
    pub fn verify_section(&self, section: u32, mut padded: Bytes) -> Option<Bytes> {
        if padded.is_empty() {
            return Some(padded);
        }
        let mut trailer = padded.split_off(padded.len().checked_sub(TRAILER_BYTES as usize)?);
        let (length, checksum) = (trailer.get_u64_le(), trailer.get_u64_le());
        let content = (length <= padded.len() as u64).then(|| padded.slice(..length as usize))?;
        let expected = self.compute_checksum(section as usize, XxHash3_64::oneshot(&content));
        (checksum == expected).then_some(content)
    }
}

#[cfg(test)]
mod tests {
    use stagedex_core::codec;

    use super::*;

    fn encode_file(contents: &[&[u8]]) -> (SectionIndex, Vec<Bytes>) {
        let split_content = |content: &&[u8]| {
            let (head, tail) = content.split_at(content.len() / 2);
            vec![Bytes::copy_from_slice(head), Bytes::copy_from_slice(tail)]
        };
        let (index, chunks) = SectionIndex::encode(contents.iter().map(split_content).collect());
        let file = Bytes::from(chunks.concat());
        let offsets = index.list_offsets(0..contents.len() as u32);
        let slice_section = |ends: &[u64]| file.slice(ends[0] as usize..ends[1] as usize);
        (index, offsets.windows(2).map(slice_section).collect())
    }

    #[test]
    fn sections_of_any_length_round_trip() {
        let contents: [&[u8]; 4] = [b"a", b"", &[7; 100_000], &[0; 16]];
        let (index, sections) = encode_file(&contents);
        for (section, padded) in (0..).zip(sections) {
            let actual = index.verify_section(section, padded).unwrap();
            assert_eq!(actual, contents[section as usize]);
        }
        assert_eq!(index.list_offsets(1..3), index.list_offsets(0..4)[1..4]);
    }

    #[test]
    fn corrupt_misplaced_or_foreign_section_is_rejected() {
        let (index, sections) = encode_file(&[b"12345678", b"12345678"]);
        for position in 0..sections[0].len() {
            let mut corrupt = sections[0].to_vec();
            corrupt[position] ^= 1;
            assert_eq!(index.verify_section(0, corrupt.into()), None);
        }
        assert_eq!(index.verify_section(1, sections[0].clone()), None);
        let (_, foreign) = encode_file(&[b"12345678", b"abcdefgh"]);
        assert_eq!(index.verify_section(0, foreign[0].clone()), None);
    }

    #[test]
    fn equal_sections_take_one_byte_each_in_the_index() {
        let (index, _) = encode_file(&[&[1; 50_000][..]; 200]);
        assert!(codec::encode(&index).len() < 220);
    }
}
