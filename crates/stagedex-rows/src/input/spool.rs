//! Receives the bytes of an input.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use stagedex_core::{Error, Result};
use twox_hash::XxHash3_128;

use super::descriptor::Input;
use super::format::InputFormat;
use super::source::Source;

const MAX_MEMORY_BYTES: usize = 8 << 20;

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
