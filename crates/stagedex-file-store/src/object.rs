//! An object's metadata, which is stored twice in a trailer after its body.
//!
//! ```text
//! body | metadata, suffix | metadata, suffix | suffix of both copies
//! ```
//!
//! Releases up to 0.5.0 wrote only the first copy. They read this layout too, since they check the last
//! suffix and ignore what follows the first metadata.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use bytes::{Buf, BufMut};
use s3s::dto::{ETag, Metadata};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

const MAGIC: &[u8; 4] = b"SDO1";
/// The length of the metadata, its hash and the magic.
const SUFFIX_LENGTH: u64 = 16;
/// Above twice what a request's headers can carry.
const MAX_METADATA_LENGTH: u64 = 1 << 20;
/// Bounds the search for a flipped bit. One copy with the longest key is shorter.
const MAX_CORRECTED_LENGTH: u64 = 2 << 10;

/// The headers that a client stores with an object.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attributes {
    pub content_type: Option<String>,
    pub user_metadata: BTreeMap<String, String>,
}

impl Attributes {
    pub fn new(content_type: Option<String>, user_metadata: Option<Metadata>) -> Self {
        Self {
            content_type,
            user_metadata: user_metadata.into_iter().flatten().collect(),
        }
    }

    pub fn get_user_metadata(&self) -> Option<Metadata> {
        (!self.user_metadata.is_empty()).then(|| self.user_metadata.clone().into_iter().collect())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ObjectMetadata {
    pub key: String,
    pub size_bytes: u64,
    pub etag: String,
    pub modified_time: SystemTime,
    pub attributes: Attributes,
}

/// A committed object. Its file is named by `sequence`, so a key never reaches the file system.
#[derive(Debug)]
pub(crate) struct Object {
    pub sequence: u64,
    pub metadata: ObjectMetadata,
}

/// Returns a unique ETag. As in a multipart upload's, the suffix says that it is not an MD5.
pub(crate) fn generate_etag(part_count: usize) -> String {
    format!("{:032x}-{part_count}", rand::random::<u128>())
}

/// Returns `files`, `logs` or `metadata` if `key` is in that directory of a Stagedex table.
pub(crate) fn find_table_directory(key: &str) -> Option<&str> {
    let segments: Vec<_> = key.split('/').collect();
    let mut windows = segments[..segments.len() - 1].windows(3);
    let is_head = segments.iter().nth_back(1) == Some(&"heads");
    let window =
        windows.rfind(|it| it[0] == "tables" && ["files", "logs", "metadata"].contains(&it[2]));
    window.filter(|_| !is_head).map(|window| window[2])
}

/// Whether `key` is a head, a checkpoint, a manifest or a chunk of a Stagedex table.
pub(crate) fn is_table_state(key: &str) -> bool {
    match find_table_directory(key) {
        Some(directory) => directory == "metadata",
        None => {
            let get_segment = |index| key.rsplit('/').nth(index);
            get_segment(1) == Some("heads") || get_segment(2) == Some("checkpoints")
        }
    }
}

/// What the end of an object's file holds.
pub(crate) enum Trailer {
    Valid(ObjectMetadata),
    /// It is damaged, but a hash confirms one of its copies, or the correction of one flipped bit.
    Corrected(ObjectMetadata),
    /// No field can be trusted, not even the key.
    Damaged,
}

impl ObjectMetadata {
    pub fn get_etag(&self) -> ETag {
        ETag::Strong(self.etag.clone())
    }

    pub fn encode_trailer(&self) -> io::Result<Vec<u8>> {
        let copy = append_suffix(postcard::to_stdvec(self).map_err(io::Error::other)?);
        Ok(append_suffix(copy.repeat(2)))
    }

    pub fn read_trailer(file: &File) -> io::Result<Trailer> {
        let file_length = file.metadata()?.len();
        let read_tail = |max_length: u64| {
            let length = max_length.min(file_length);
            let mut tail = vec![0; length as usize];
            file.read_exact_at(&mut tail, file_length - length)
                .map(|()| tail)
        };
        if let Ok(length) = (&read_tail(SUFFIX_LENGTH)?[..]).try_get_u32_le() {
            let tail = read_tail(MAX_METADATA_LENGTH.min(length.into()) + SUFFIX_LENGTH)?;
            if let Some(metadata) = Self::decode_trailer(&tail, file_length) {
                return Ok(Trailer::Valid(metadata));
            }
        }
        let tail = read_tail(MAX_METADATA_LENGTH + SUFFIX_LENGTH)?;
        if let Some(metadata) = Self::find_intact_copy(&tail, file_length) {
            return Ok(Trailer::Corrected(metadata));
        }
        let mut tail = read_tail(MAX_CORRECTED_LENGTH)?;
        for bit_index in (0..tail.len() * 8).rev() {
            let (index, mask) = (bit_index / 8, 1 << (bit_index % 8));
            tail[index] ^= mask;
            if let Some(metadata) = Self::decode_trailer(&tail, file_length) {
                return Ok(Trailer::Corrected(metadata));
            }
            tail[index] ^= mask;
        }
        Ok(Trailer::Damaged)
    }

    /// Returns `None` unless `tail`, the end of a file of `file_length` bytes, ends in a valid trailer.
    fn decode_trailer(tail: &[u8], file_length: u64) -> Option<Self> {
        let (metadata, length) = Self::decode_last(tail)?;
        (file_length.checked_sub(length) == Some(metadata.size_bytes)).then_some(metadata)
    }

    /// Tries every offset of `tail`, since the lengths in the suffixes may be damaged. A body may
    /// contain another file's trailer, so the copy must account for all of `file_length`.
    fn find_intact_copy(tail: &[u8], file_length: u64) -> Option<Self> {
        (0..tail.len()).rev().find_map(|end| {
            let (metadata, length) = Self::decode_last(&tail[..end])?;
            let body_length = file_length.checked_sub(2 * length + SUFFIX_LENGTH)?;
            let following_length = (tail.len() - end) as u64;
            let is_at_copy = [SUFFIX_LENGTH, length + SUFFIX_LENGTH].contains(&following_length);
            (is_at_copy && metadata.size_bytes == body_length).then_some(metadata)
        })
    }

    /// Decodes what the suffix at the end of `bytes` covers. Also returns its length, with that suffix.
    fn decode_last(bytes: &[u8]) -> Option<(Self, u64)> {
        let (rest, suffix) = bytes.split_last_chunk::<{ SUFFIX_LENGTH as usize }>()?;
        let mut suffix = &suffix[..];
        let (length, hash) = (suffix.get_u32_le(), suffix.get_u64_le());
        let encoded = &rest[rest.len().checked_sub(length as usize)?..];
        if suffix != MAGIC || XxHash3_64::oneshot(encoded) != hash {
            return None;
        }
        let metadata = postcard::from_bytes(encoded).ok()?;
        Some((metadata, u64::from(length) + SUFFIX_LENGTH))
    }
}

fn append_suffix(mut bytes: Vec<u8>) -> Vec<u8> {
    let hash = XxHash3_64::oneshot(&bytes);
    bytes.put_u32_le(bytes.len() as u32);
    bytes.put_u64_le(hash);
    bytes.put_slice(MAGIC);
    bytes
}
