//! Reserves memory before metadata is decompressed, decoded or collected.

use std::io::Read;
use std::sync::Arc;

use stagedex_core::{Error, Result};

use crate::store::TableStore;

const MIN_BUFFER_BYTES: usize = 128 << 10;
const MAX_DECOMPRESSED_BYTES: usize = 1 << 30;

/// Memory that counts towards every requirement of its task until it is dropped.
pub struct HeldMemory {
    store: Arc<dyn TableStore>,
    bytes: u64,
}

impl HeldMemory {
    pub(crate) fn new(store: &Arc<dyn TableStore>) -> Self {
        let store = store.clone();
        Self { store, bytes: 0 }
    }

    pub(crate) fn reserve(store: &Arc<dyn TableStore>, bytes: u64) -> Result<Self> {
        let mut memory = Self::new(store);
        memory.resize(bytes).map(|()| memory)
    }

    pub(crate) fn grow(&mut self, bytes: u64) -> Result<()> {
        self.resize(self.bytes.saturating_add(bytes))
    }

    pub(crate) fn resize(&mut self, bytes: u64) -> Result<()> {
        if bytes > self.bytes {
            self.store.require_memory(bytes - self.bytes)?;
        }
        self.store.change_held_bytes(self.bytes, bytes);
        self.bytes = bytes;
        Ok(())
    }
}

impl Drop for HeldMemory {
    fn drop(&mut self) {
        self.store.change_held_bytes(self.bytes, 0);
    }
}

/// Returns all output of `decoder`, and resizes `memory` to it.
pub(crate) fn decompress(mut decoder: impl Read, memory: &mut HeldMemory) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    while output.len() < MAX_DECOMPRESSED_BYTES {
        let step_bytes = (output.len() / 2).max(MIN_BUFFER_BYTES);
        // A reallocation may copy.
        memory.resize((2 * output.len() + step_bytes) as u64)?;
        output.reserve_exact(step_bytes);
        let read = (&mut decoder)
            .take(step_bytes as u64)
            .read_to_end(&mut output);
        if read.map_err(Error::invalid_input)? < step_bytes {
            return memory.resize(output.len() as u64).map(|()| output);
        }
    }
    let message = format!("it decompresses to more than {MAX_DECOMPRESSED_BYTES} bytes");
    Err(Error::invalid_input(message))
}
