//! The names and positions of a segment's files, and the form in which a node holds most of them.

use bytes::{Buf, Bytes};
use stagedex_core::{Error, FileRef, FileSource, Result};
use stagedex_index::KeyColumn;

pub const MODEL_FILE_NAME: &str = "model";
pub const DIRECTORY_FILE_NAME: &str = "directory";
pub const PARTITION_FILE_PREFIX: &str = "partition-";
pub const RECORD_FILE_PREFIX: &str = "records-";
pub const REFINE_FILE_PREFIX: &str = "refine-";

/// The positions in `Segment::files`. Record files follow the partition files. A segment without
/// vectors has no files.
pub const MODEL_FILE_INDEX: usize = 0;
pub const DIRECTORY_FILE_INDEX: usize = 1;
pub const FIRST_PARTITION_FILE_INDEX: usize = 2;

/// A record file starts with the `u64` offset of its keys.
pub const RECORD_HEADER_BYTES: usize = size_of::<u64>();

/// Returns whether the name of `file` is `prefix` and a number.
pub fn has_file_prefix(file: &FileRef, prefix: &str) -> bool {
    file.path
        .trim_end_matches(|it: char| it.is_ascii_digit())
        .ends_with(prefix)
}

/// A partition file or a record file in memory.
// The alignment keeps the fields off the cache line of the `Arc` count, which every search writes.
#[repr(align(64))]
pub struct ResidentFile {
    pub content: Bytes,
    /// Only a record file has keys.
    pub keys: Option<KeyColumn>,
}

impl ResidentFile {
    pub fn open(file: &FileRef, files: &dyn FileSource) -> Result<Self> {
        let (content, mut keys) = (files.read_file(file)?, None);
        if has_file_prefix(file, RECORD_FILE_PREFIX) {
            let offset = (&content[..])
                .try_get_u64_le()
                .ok()
                .filter(|&it| it <= content.len() as u64);
            let column = offset.and_then(|it| KeyColumn::open(content.slice(it as usize..)).ok());
            keys = Some(
                column.ok_or_else(|| Error::damaged_file(&file.path, "it is not a record file"))?,
            );
        }
        Ok(Self { content, keys })
    }
}
