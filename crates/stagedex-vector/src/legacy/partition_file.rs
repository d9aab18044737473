//! The file that holds the encoded rows of a group of partitions.

use bytemuck::pod_read_unaligned;
use bytes::Bytes;
use stagedex_core::{Error, FileRef, FileSource, Result, RowAddress};
use stagedex_index::KeyColumn;

use crate::legacy::layout::Layout;

/// The encoded rows of a group of partitions. It holds only its file's content.
#[derive(Clone)]
// The alignment keeps the fields off the cache line of the `Arc` count, which every search writes.
#[repr(align(64))]
pub struct PartitionFile {
    pub(crate) layout: Layout,
    /// The content without the keys.
    pub(crate) body: Bytes,
    pub(crate) keys: KeyColumn,
}

impl PartitionFile {
    pub fn open(file: &FileRef, files: &dyn FileSource) -> Result<Self> {
        let parsed = Self::parse(files.read_file(file)?);
        parsed.ok_or_else(|| Error::damaged_file(&file.path, "it is not a partition file"))
    }

    pub fn iterate_addresses(&self) -> impl Iterator<Item = RowAddress> {
        let details = &self.body[self.layout.find_details(&(0..0)).start as usize..];
        let starts = (0..details.len()).step_by(self.layout.get_details_bytes());
        starts.map(|start| self.layout.decode_address(&details[start..]))
    }

    fn parse(mut body: Bytes) -> Option<Self> {
        let layout: Layout = pod_read_unaligned(body.get(..size_of::<Layout>())?);
        if !layout.is_valid() || layout.get_keys_offset() > body.len() as u64 {
            return None;
        }
        let keys = KeyColumn::open(body.split_off(layout.get_keys_offset() as usize)).ok()?;
        (keys.row_count() == layout.row_count as usize).then_some(Self { layout, body, keys })
    }

    /// The ranges of [`Layout`] index this.
    #[inline]
    pub(crate) fn content(&self) -> &[u8] {
        &self.body
    }
}
