//! The bytes of an input, in memory, in a temporary file or in an object store.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{Error, Result};

use super::process_memory::PendingAllocation;

/// Longer ranges are mapped, so that the kernel can evict them.
const MAX_COPY_BYTES: usize = 32 << 20;

/// Reads ranges of an input that does not change. It should cache, since most ranges are short.
pub trait InputReader: Send + Sync {
    /// Returns all of `range`, which lies within the input.
    fn read_range(&self, range: Range<u64>) -> io::Result<Bytes>;

    /// Reports the memory of the footer and the pages that the decoder is about to hold. An error ends the decoding.
    fn require_memory(&self, bytes: u64) -> io::Result<()>;
}

#[derive(Clone)]
pub(super) enum Source {
    Memory(Bytes),
    /// An unnamed file that is no longer written, and its length.
    File(Arc<File>, u64),
    Remote(Arc<dyn InputReader>, u64),
}

impl Source {
    pub fn len(&self) -> u64 {
        match self {
            Self::Memory(content) => content.len() as u64,
            Self::File(_, length) | Self::Remote(_, length) => *length,
        }
    }

    pub fn read_bytes(&self, start: u64, length: usize) -> io::Result<Bytes> {
        if start.saturating_add(length as u64) > self.len() {
            let message = format!("it ends before the {length} bytes at offset {start}");
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        match self {
            Self::Memory(content) => Ok(content.slice(start as usize..start as usize + length)),
            Self::Remote(reader, _) => reader.read_range(start..start + length as u64),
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
        match self {
            Self::Remote(reader, _) => {
                let result = reader.require_memory(held_bytes + stored_bytes + new_bytes);
                result.map_err(Error::invalid_input)?;
                Ok(PendingAllocation::default())
            }
            Self::File(..) if stored_bytes <= MAX_COPY_BYTES as u64 => {
                PendingAllocation::new(held_bytes, stored_bytes + new_bytes)
            }
            // The stored bytes are in memory already, or are mapped.
            _ => PendingAllocation::new(held_bytes, new_bytes),
        }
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
            Source::Remote(reader, length) => {
                let end = self.position.saturating_add(output.len() as u64);
                let range = self.position.min(*length)..end.min(*length);
                (&reader.read_range(range)?[..]).read(output)?
            }
        };
        self.position += length as u64;
        Ok(length)
    }
}
