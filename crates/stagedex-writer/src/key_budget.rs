//! Bounds the memory of the keys of upserts and updates.
//!
//! A request learns the size of its keys only as it decodes them, and must not wait while it holds
//! memory or a thread. So the requests share a pool, and one at a time may exceed it. Another that
//! exhausts the pool frees its keys, waits for that permit, and decodes its input again.

use std::sync::Arc;

use arrow_array::Array;
use arrow_array::cast::AsArray;
use parking_lot::Mutex;
use stagedex_core::memory::{MemoryAccount, MemoryPool, adopt_bytes};
use stagedex_core::{Error, ErrorKind, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::MAX_UNRESERVED_BYTES;

/// The memory that one key takes while it is collected and sorted, apart from its text.
const KEY_OVERHEAD_BYTES: u64 = 40;

/// What the requests of a process share.
#[derive(Clone)]
pub(crate) struct KeyMemory {
    max_request_bytes: u64,
    /// One permit for each byte.
    pool: Arc<Semaphore>,
    overflow: Arc<Semaphore>,
    process_memory: MemoryPool,
}

impl KeyMemory {
    /// All requests together take up to 1.5 times `max_request_bytes`.
    pub fn new(max_request_bytes: u64, process_memory: &MemoryPool) -> Self {
        Self {
            max_request_bytes,
            pool: Semaphore::new((max_request_bytes / 2).min(u32::MAX.into()) as usize).into(),
            overflow: Semaphore::new(1).into(),
            process_memory: process_memory.clone(),
        }
    }

    /// Returns memory for keys that a budget of `self` already covers. No other request waits for it.
    pub fn create_unshared(&self) -> Self {
        Self::new(self.max_request_bytes, &self.process_memory)
    }

    /// Runs `collect` once or twice. The caller keeps the returned budget for as long as the keys, and
    /// must hold no other.
    pub async fn collect_keys<T, F: Future<Output = Result<T>>>(
        &self,
        collect: impl Fn(KeyBudget) -> F,
    ) -> Result<(T, KeyBudget)> {
        let mut overflow_permit = None;
        loop {
            let budget = KeyBudget(Arc::new(Mutex::new(Usage {
                memory: self.clone(),
                used_bytes: 0,
                account: self.process_memory.create_account(),
                pool_permits: Vec::new(),
                overflow_permit,
                is_exhausted: false,
            })));
            match collect(budget.clone()).await {
                Err(_) if budget.0.lock().is_exhausted => drop(budget),
                result => return Ok((result?, budget)),
            }
            overflow_permit = self.overflow.clone().acquire_owned().await.ok();
        }
    }
}

/// The keys of one request. Clones share the budget, and blocking work that has the keys holds one.
#[derive(Clone)]
pub(crate) struct KeyBudget(Arc<Mutex<Usage>>);

struct Usage {
    memory: KeyMemory,
    used_bytes: u64,
    /// The keys outlive the step that collected them, and other jobs must be able to wait for them.
    account: MemoryAccount,
    pool_permits: Vec<OwnedSemaphorePermit>,
    overflow_permit: Option<OwnedSemaphorePermit>,
    is_exhausted: bool,
}

impl KeyBudget {
    pub fn charge_keys(&self, keys: &dyn Array) -> Result<()> {
        let lengths = keys
            .as_string_view_opt()
            .into_iter()
            .flat_map(|keys| keys.lengths());
        let bytes =
            keys.len() as u64 * KEY_OVERHEAD_BYTES + 2 * lengths.map(u64::from).sum::<u64>();
        let usage = &mut *self.0.lock();
        let (memory, max_bytes) = (&usage.memory, usage.memory.max_request_bytes);
        usage.used_bytes += bytes;
        usage.account.charge_call(|| adopt_bytes(bytes));
        if usage.used_bytes > max_bytes {
            let message = format!(
                "the keys of the rows need more than {max_bytes} bytes of memory; split it into \
                 smaller requests"
            );
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        if usage.used_bytes <= MAX_UNRESERVED_BYTES || usage.overflow_permit.is_some() {
            return Ok(());
        }
        let permit_count = bytes.try_into().unwrap_or(u32::MAX);
        if let Ok(permit) = memory.pool.clone().try_acquire_many_owned(permit_count) {
            usage.pool_permits.push(permit);
        } else if let Ok(permit) = memory.overflow.clone().try_acquire_owned() {
            usage.overflow_permit = Some(permit);
            usage.pool_permits.clear();
        } else {
            usage.is_exhausted = true;
            let message = "other requests hold the memory for keys";
            return Err(Error::new(ErrorKind::Overloaded, message));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use arrow_array::Int64Array;
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn keys_beyond_the_pool_wait_for_those_of_other_requests() {
        let memory = KeyMemory::new(8 << 20, &MemoryPool::default());
        let collect = |key_count: usize| {
            memory.collect_keys(move |budget| async move {
                budget.charge_keys(&Int64Array::from(vec![0; key_count]))
            })
        };
        let _pooled = collect(100_000).await.unwrap();
        let overflowing = collect(200_000).await.unwrap();
        let mut waiting = pin!(collect(100_000));
        assert!((&mut waiting).now_or_never().is_none());
        assert!(collect(1000).await.is_ok());
        let error = collect(300_000).await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::TooLarge);
        drop(overflowing);
        assert!(waiting.await.is_ok());
    }
}
