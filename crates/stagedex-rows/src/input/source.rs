//! The bytes of an input, in memory, in a temporary file or in an object store.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{Error, Result};

use super::process_memory::PendingAllocation;
use super::remote_file::{BlockReader, RemoteFile};

/// Longer ranges are mapped, so that the kernel can evict them.
const MAX_COPY_BYTES: usize = 32 << 20;

#[derive(Clone)]
pub(super) enum Source {
    Memory(Bytes),
    /// An unnamed file that is no longer written, and its length.
    File(Arc<File>, u64),
    /// A Parquet file, of which only the footer is read this way.
    Remote(Arc<RemoteFile>),
    /// The chunks of a remote file that [`Source::plan_reads`] selected, and the end of the reads.
    Blocks(Arc<BlockReader>, u64),
}

impl Source {
    pub fn len(&self) -> u64 {
        match self {
            Self::Memory(content) => content.len() as u64,
            Self::File(_, length) | Self::Blocks(_, length) => *length,
            Self::Remote(file) => file.size_bytes,
        }
    }

    /// Returns a source for one pass over the column chunks of `row_groups`.
    pub fn plan_reads(&self, row_groups: Vec<Vec<Range<u64>>>, max_block_bytes: u64) -> Self {
        let Self::Remote(file) = self else {
            return self.clone();
        };
        let reader = BlockReader::new(file.clone(), row_groups, max_block_bytes);
        Self::Blocks(Arc::new(reader), file.size_bytes)
    }

    /// `index` counts the row groups that [`Self::plan_reads`] received.
    pub fn start_row_group(&self, index: usize) -> io::Result<()> {
        match self {
            Self::Blocks(reader, _) => reader.start_row_group(index),
            _ => Ok(()),
        }
    }

    /// Returns a source whose read-ahead fetches nothing after `end`.
    pub fn limit_reads(&self, end: u64) -> Self {
        match self {
            Self::Blocks(reader, length) => Self::Blocks(reader.clone(), end.min(*length)),
            _ => self.clone(),
        }
    }

    pub fn read_bytes(&self, start: u64, length: usize) -> io::Result<Bytes> {
        self.read_and_consume(start, length, None)
    }

    /// With `consumed_start`, no byte from there to the end of this range is read again.
    pub fn read_and_consume(
        &self,
        start: u64,
        length: usize,
        consumed_start: Option<u64>,
    ) -> io::Result<Bytes> {
        if start.saturating_add(length as u64) > self.len() {
            let message = format!("it ends before the {length} bytes at offset {start}");
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        match self {
            Self::Memory(content) => Ok(content.slice(start as usize..start as usize + length)),
            Self::Remote(file) => file.read_footer_range(start..start + length as u64),
            Self::Blocks(reader, _) => {
                reader.read_range(start..start + length as u64, consumed_start)
            }
            Self::File(file, _) if length <= MAX_COPY_BYTES => {
                let mut bytes = vec![0; length];
                file.read_exact_at(&mut bytes, start)?;
                Ok(bytes.into())
            }
            Self::File(file, _) => {
                // SAFETY: the file has no name and this process no longer writes it, so the
                // mapped bytes cannot change.
                let map = unsafe {
                    memmap2::MmapOptions::new()
                        .offset(start)
                        .len(length)
                        .map(&**file)
                };
                Ok(Bytes::from_owner(map?))
            }
        }
    }

    /// Fails unless a decoder that holds `held_bytes` may read `stored_bytes` and allocate `new_bytes`.
    pub fn require_memory(
        &self,
        held_bytes: u64,
        stored_bytes: u64,
        new_bytes: u64,
    ) -> Result<PendingAllocation> {
        let file = match self {
            Self::Remote(file) => file,
            Self::Blocks(reader, _) => &reader.file,
            Self::File(..) if stored_bytes <= MAX_COPY_BYTES as u64 => {
                return PendingAllocation::new(held_bytes, stored_bytes + new_bytes);
            }
            // The stored bytes are in memory already, or are mapped.
            _ => return PendingAllocation::new(held_bytes, new_bytes),
        };
        let result = file
            .reader
            .require_memory(held_bytes + stored_bytes + new_bytes);
        result.map_err(Error::invalid_input)?;
        Ok(PendingAllocation::default())
    }

    pub fn create_reader(&self, position: u64) -> SourceReader {
        let source = self.clone();
        SourceReader { source, position }
    }
}

/// A cursor of its own, so that threads can share a source.
pub(super) struct SourceReader {
    source: Source,
    position: u64,
}

impl Read for SourceReader {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let length = match &self.source {
            Source::Memory(content) => {
                let remaining = content.get(self.position as usize..);
                remaining.unwrap_or_default().read(output)?
            }
            Source::File(file, _) => file.read_at(output, self.position)?,
            source => {
                let start = self.position.min(source.len());
                let length = (source.len() - start).min(output.len() as u64);
                (&source.read_bytes(start, length as usize)?[..]).read(output)?
            }
        };
        self.position += length as u64;
        Ok(length)
    }
}
