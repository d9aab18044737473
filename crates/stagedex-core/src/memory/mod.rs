//! The memory limit of a process. See `journal/memory-pool.md`.
//!
//! [`CountingAllocator`] charges every allocation to the [`MemoryPool`], and to the
//! [`MemoryAccount`] of the job that runs on the calling thread. An allocation cannot fail, so a job
//! learns of a shortage at its next [`check_growth`], which each check for cancellation includes.
//! Before a step that allocates much at once, it calls [`try_grow`]. Nothing is released by hand.
//!
//! The functions of this module never wait, and do nothing on a thread without an account.

mod account;
mod allocator;
mod claims;
mod pool;

pub use account::MemoryAccount;
pub use allocator::{CountingAllocator, ExternalAllocation};
pub use pool::{MemoryPool, MemoryStatistics};

use crate::Result;

/// Jobs that hold less than this fraction of another's size are not the cause of its shortage.
const NEGLIGIBLE_SIZE_DIVISOR: i64 = 16;

/// Reserves `additional_bytes`, which the current job is about to allocate. An error must end the job.
#[inline]
pub fn try_grow(additional_bytes: u64) -> Result<()> {
    if additional_bytes < allocator::BATCH_BYTES {
        return check_growth();
    }
    allocator::with_account(|account| account.try_grow(additional_bytes)).unwrap_or(Ok(()))
}

/// Like [`Vec::reserve`], but fails if the current job may not have that memory.
#[inline]
pub fn try_reserve<T>(values: &mut Vec<T>, additional_count: usize) -> Result<()> {
    if additional_count <= values.capacity() - values.len() {
        return Ok(());
    }
    grow_vector(values, additional_count)
}

#[cold]
fn grow_vector<T>(values: &mut Vec<T>, additional_count: usize) -> Result<()> {
    let capacity = (values.len() + additional_count).max(2 * values.capacity());
    // While the values are copied, they are resident twice.
    let added_count = (capacity - values.capacity()).max(values.len());
    try_grow((added_count * size_of::<T>()) as u64)?;
    values.reserve(additional_count);
    Ok(())
}

/// Like [`Vec::with_capacity`], but fails if the current job may not have that memory.
pub fn try_allocate<T>(capacity: usize) -> Result<Vec<T>> {
    try_grow((capacity * size_of::<T>()) as u64)?;
    Ok(Vec::with_capacity(capacity))
}

/// Fails if the current job has allocated more than the pool has room for.
#[inline]
pub fn check_growth() -> Result<()> {
    if !allocator::take_growth_flag() {
        return Ok(());
    }
    allocator::with_account(|account| account.try_grow(0)).unwrap_or(Ok(()))
}

/// Reserves `size_bytes` while `read` runs, and charges the current job exactly that for its result.
/// It is for reads whose buffers other threads allocate.
pub fn receive_bytes<T>(size_bytes: u64, read: impl FnOnce() -> Result<T>) -> Result<T> {
    let Some(account) = MemoryAccount::find_current() else {
        return read();
    };
    let _reservation = account.reserve_transfer(size_bytes)?;
    run_uncharged(read).inspect_err(|_| account.add_bytes(-(size_bytes as i64)))
}

/// Charges the current job for `size_bytes` that it has received from another thread.
pub fn adopt_bytes(size_bytes: u64) {
    allocator::with_account(|account| account.add_bytes(size_bytes as i64));
}

/// Stops charging the current job for `size_bytes` that it has passed on, for example to a cache.
pub fn disown_bytes(size_bytes: u64) {
    allocator::with_account(|account| account.add_bytes(-(size_bytes as i64)));
}

/// Runs `work`, whose allocations and deallocations count in the pool but for no job.
pub fn run_uncharged<T>(work: impl FnOnce() -> T) -> T {
    allocator::run_with_account(None, work)
}

/// Returns a function that runs `work` as part of the current job, on any thread.
pub fn inherit_account<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let account = MemoryAccount::find_current();
    move || allocator::run_with_account(account.as_ref(), work)
}
