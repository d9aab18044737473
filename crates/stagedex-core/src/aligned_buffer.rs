//! Memory whose sections can be cast to wider types without a copy.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

use crate::BUFFER_ALIGNMENT;

/// Bytes that start at a multiple of [`BUFFER_ALIGNMENT`], unless they outgrow their capacity.
pub struct AlignedBuffer {
    buffer: Vec<u8>,
    padding: usize,
}

impl AlignedBuffer {
    pub fn with_capacity(capacity: usize) -> Self {
        Self::from_allocation(Vec::with_capacity(capacity + BUFFER_ALIGNMENT), 0)
    }

    /// Returns `length` zeros. Fresh pages are not written, since they are zero already.
    pub fn new_zeroed(length: usize) -> Self {
        Self::from_allocation(vec![0; length + BUFFER_ALIGNMENT], length)
    }

    fn from_allocation(mut buffer: Vec<u8>, length: usize) -> Self {
        let padding = buffer.as_ptr().align_offset(BUFFER_ALIGNMENT);
        buffer.resize(padding + length, 0);
        Self { buffer, padding }
    }

    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Removes `length` bytes at `offset` and returns them.
    pub fn remove(&mut self, offset: usize, length: usize) -> Bytes {
        let removed = Bytes::copy_from_slice(&self[offset..offset + length]);
        let start = self.padding + offset;
        self.buffer.drain(start..start + length);
        removed
    }

    pub fn into_bytes(self) -> Bytes {
        Bytes::from(self.buffer).slice(self.padding..)
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.buffer[self.padding..]
    }
}

impl DerefMut for AlignedBuffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.buffer[self.padding..]
    }
}

/// Concatenates `chunks` into a buffer that starts at a multiple of [`BUFFER_ALIGNMENT`].
pub fn copy_aligned(chunks: &[Bytes]) -> Bytes {
    let mut buffer = AlignedBuffer::with_capacity(chunks.iter().map(Bytes::len).sum());
    for chunk in chunks {
        buffer.extend_from_slice(chunk);
    }
    buffer.into_bytes()
}
