//! An object's metadata, which is stored in a trailer after its body.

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
/// Above what a request's headers can carry.
const MAX_METADATA_LENGTH: u64 = 1 << 20;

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

/// What the end of an object's file holds.
pub(crate) enum Trailer {
    Valid(ObjectMetadata),
    /// With the key, if one can be decoded. It may be damaged too.
    Damaged(Option<String>),
}

impl ObjectMetadata {
    pub fn get_etag(&self) -> ETag {
        ETag::Strong(self.etag.clone())
    }

    pub fn encode_trailer(&self) -> io::Result<Vec<u8>> {
        let mut trailer = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let hash = XxHash3_64::oneshot(&trailer);
        trailer.put_u32_le(trailer.len() as u32);
        trailer.put_u64_le(hash);
        trailer.put_slice(MAGIC);
        Ok(trailer)
    }

    pub fn read_trailer(file: &File) -> io::Result<Trailer> {
        let Some(suffix_offset) = file.metadata()?.len().checked_sub(SUFFIX_LENGTH) else {
            return Ok(Trailer::Damaged(None));
        };
        let mut suffix = [0; SUFFIX_LENGTH as usize];
        file.read_exact_at(&mut suffix, suffix_offset)?;
        let mut suffix = &suffix[..];
        let (length, hash) = (u64::from(suffix.get_u32_le()), suffix.get_u64_le());
        if length > suffix_offset.min(MAX_METADATA_LENGTH) {
            return Ok(Trailer::Damaged(None));
        }
        let body_length = suffix_offset - length;
        let mut encoded = vec![0; length as usize];
        file.read_exact_at(&mut encoded, body_length)?;
        if suffix == MAGIC
            && XxHash3_64::oneshot(&encoded) == hash
            && let Ok(metadata) = postcard::from_bytes::<Self>(&encoded)
            && metadata.size_bytes == body_length
        {
            return Ok(Trailer::Valid(metadata));
        }
        let key = postcard::take_from_bytes::<String>(&encoded).ok();
        Ok(Trailer::Damaged(key.map(|(key, _)| key)))
    }
}
