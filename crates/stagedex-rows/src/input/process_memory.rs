//! Lets a process refuse the pages, footers and messages of request bodies that its memory cannot hold.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use stagedex_core::Result;

/// The memory that a decoder is about to take.
#[derive(Clone, Copy, Debug)]
pub struct DecoderDemand {
    /// What this decoder will hold at once.
    pub total_bytes: u64,
    /// What all decoders of the process are about to allocate, and may not be resident yet.
    pub pending_bytes: u64,
}

type MemoryCheck = Box<dyn Fn(DecoderDemand) -> Result<()> + Send + Sync>;

static MEMORY_CHECK: OnceLock<MemoryCheck> = OnceLock::new();
static PENDING_BYTES: AtomicU64 = AtomicU64::new(0);

/// Makes the decoders of this process call `check` before they allocate; its error fails the input.
/// Only the first call has an effect. An [`super::InputReader`] has a check of its own instead.
pub fn limit_decoder_memory(check: impl Fn(DecoderDemand) -> Result<()> + Send + Sync + 'static) {
    MEMORY_CHECK.get_or_init(|| Box::new(check));
}

/// Bytes that count as pending until this is dropped, which is when they have been written.
#[must_use]
#[derive(Default)]
pub(super) struct PendingAllocation(u64);

impl PendingAllocation {
    /// Fails unless a decoder that holds `held_bytes` may allocate `new_bytes`.
    pub fn new(held_bytes: u64, new_bytes: u64) -> Result<Self> {
        let Some(check) = MEMORY_CHECK.get().filter(|_| new_bytes > 0) else {
            return Ok(Self::default());
        };
        let pending_bytes = PENDING_BYTES.fetch_add(new_bytes, Relaxed) + new_bytes;
        let allocation = Self(new_bytes);
        check(DecoderDemand {
            total_bytes: held_bytes + new_bytes,
            pending_bytes,
        })?;
        Ok(allocation)
    }
}

impl Drop for PendingAllocation {
    fn drop(&mut self) {
        PENDING_BYTES.fetch_sub(self.0, Relaxed);
    }
}
