//! The bytes of an input, in memory, in a temporary file or in an object store.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{Error, Result};
use twox_hash::XxHash3_128;

use super::process_memory::PendingAllocation;
use super::{Input, InputFormat};

const MAX_MEMORY_BYTES: usize = 8 << 20;
/// Longer ranges are mapped, so that the kernel can evict them.
const MAX_COPY_BYTES: usize = 32 << 20;

/// Collects a streamed body. A body of over 8 MiB goes to an unnamed temporary file.
pub struct InputSpool {
    directory: PathBuf,
    buffer: Vec<u8>,
    max_memory_bytes: usize,
    file: Option<File>,
    length: u64,
    hasher: Box<XxHash3_128>,
}

impl InputSpool {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.into(),
            buffer: Vec::new(),
            max_memory_bytes: MAX_MEMORY_BYTES,
            file: None,
            length: 0,
            hasher: Box::default(),
        }
    }

    /// Makes the next [`Self::push_bytes`] move the content to a file.
    pub fn release_memory(&mut self) {
        self.max_memory_bytes = 0;
    }

    pub fn is_in_memory(&self) -> bool {
        self.file.is_none()
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.hasher.write(bytes);
        self.length += bytes.len() as u64;
        self.write_bytes(bytes).map_err(|error| {
            let directory = self.directory.display();
            Error::unavailable(format!(
                "cannot write a temporary file in {directory}: {error}"
            ))
        })
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.file.is_none() && self.buffer.len() + bytes.len() > self.max_memory_bytes {
            let file = self.file.insert(tempfile::tempfile_in(&self.directory)?);
            file.write_all(&std::mem::take(&mut self.buffer))?;
        }
        match &mut self.file {
            Some(file) => file.write_all(bytes),
            None => self.buffer.write_all(bytes),
        }
    }

    /// `name` identifies the input in error messages.
    pub fn finish(self, name: &str, format: InputFormat) -> Input {
        let source = match self.file {
            Some(file) => Source::File(Arc::new(file), self.length),
            None => Source::Memory(self.buffer.into()),
        };
        Input::new(name, format, source, self.hasher.finish_128())
    }
}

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
