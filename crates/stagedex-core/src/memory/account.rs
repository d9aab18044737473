//! The memory of one job.

use std::pin::pin;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use super::claims::JobId;
use super::pool::{Refusal, Reservation};
use super::{MemoryPool, allocator};
use crate::Result;

/// A job of up to this size is never refused. The limits on concurrency bound the sum of such jobs.
const EXEMPT_BYTES: i64 = 256 << 10;

#[derive(Clone, Copy, Default)]
struct Balance {
    /// What the job's threads have allocated and not freed.
    allocated_bytes: i64,
    /// The size that is reserved for the whole job.
    guaranteed_bytes: i64,
    /// The size that is reserved until the job reaches it.
    requested_bytes: i64,
    peak_bytes: i64,
}

impl Balance {
    fn get_charged_bytes(self) -> i64 {
        let reserved_bytes = self.guaranteed_bytes.max(self.requested_bytes);
        self.allocated_bytes.max(reserved_bytes)
    }
}

struct Shared {
    pool: MemoryPool,
    job_id: JobId,
    /// The allocator takes this lock, so neither the lock nor its holder may allocate.
    balance: Mutex<Balance>,
    refusal: OnceLock<Refusal>,
}

impl Shared {
    /// Applies `change` to the balance and to the pool. Returns the old and the new balance.
    fn update_balance(&self, change: impl FnOnce(&mut Balance)) -> [Balance; 2] {
        let mut balance = self.balance.lock().unwrap_or_else(PoisonError::into_inner);
        let old = *balance;
        change(&mut balance);
        if balance.allocated_bytes >= balance.requested_bytes {
            balance.requested_bytes = 0;
        }
        balance.peak_bytes = balance.peak_bytes.max(balance.get_charged_bytes());
        self.pool.record_change(
            balance.get_charged_bytes() - old.get_charged_bytes(),
            balance.allocated_bytes - old.allocated_bytes,
        );
        [old, *balance]
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        let [old, _] = self.update_balance(|balance| *balance = Balance::default());
        if old.peak_bytes > EXEMPT_BYTES {
            self.pool.notify_waiters();
        }
    }
}

/// What one job holds of a [`MemoryPool`]. Clones share it.
#[derive(Clone)]
pub struct MemoryAccount(Arc<Shared>);

impl MemoryAccount {
    pub(super) fn new(pool: &MemoryPool, job_id: JobId, guaranteed_bytes: i64) -> Self {
        let shared = Shared {
            pool: pool.clone(),
            job_id,
            balance: Mutex::default(),
            refusal: OnceLock::new(),
        };
        // On some platforms the first use of a lock allocates, so it must precede the allocator's.
        shared.update_balance(|balance| balance.guaranteed_bytes = guaranteed_bytes);
        Self(Arc::new(shared))
    }

    /// Returns the account of the job that runs on this thread.
    pub fn find_current() -> Option<Self> {
        allocator::with_account(Self::clone)
    }

    /// Charges this account for what `work` allocates on the calling thread.
    pub fn charge_call<T>(&self, work: impl FnOnce() -> T) -> T {
        allocator::run_with_account(Some(self), work)
    }

    /// Charges this account for what `future` allocates while it is polled.
    pub async fn charge_future<F: Future>(&self, future: F) -> F::Output {
        let mut future = pin!(future);
        std::future::poll_fn(|context| self.charge_call(|| future.as_mut().poll(context))).await
    }

    /// Returns the most that the job has held or reserved at once.
    pub fn get_peak_bytes(&self) -> u64 {
        self.0.update_balance(|_| ())[1].peak_bytes as u64
    }

    /// See [`super::try_grow`].
    pub fn try_grow(&self, additional_bytes: u64) -> Result<()> {
        let additional_bytes = MemoryPool::clamp_size(additional_bytes);
        let [_, balance] = self.0.update_balance(|_| ());
        let size_bytes = balance.allocated_bytes + additional_bytes;
        let reserved_bytes = balance.guaranteed_bytes.max(balance.requested_bytes);
        // The size of a job that frees what others have allocated is too low, so it alone proves nothing.
        let is_reserved =
            size_bytes <= reserved_bytes && self.0.pool.can_allocate(additional_bytes);
        if is_reserved || size_bytes <= EXEMPT_BYTES {
            return Ok(());
        }
        // Reserving first would cause refusals of other jobs if `size_bytes` do not fit.
        self.check_size(
            size_bytes,
            (size_bytes - balance.get_charged_bytes()).max(0),
        )?;
        if additional_bytes == 0 {
            return Ok(());
        }
        self.0
            .update_balance(|balance| balance.requested_bytes = size_bytes);
        // Another job may have reserved the same room.
        self.check_size(size_bytes, 0)
    }

    /// Adds `size_bytes` to the job. The pool reserves them until the result is dropped.
    pub(super) fn reserve_transfer(&self, size_bytes: u64) -> Result<Reservation<'_>> {
        self.try_grow(size_bytes)?;
        let reservation = self.0.pool.create_reservation(size_bytes as i64);
        self.add_bytes(size_bytes as i64);
        Ok(reservation)
    }

    /// A job may free what others have allocated, so its size is clamped.
    pub(super) fn add_bytes(&self, change_bytes: i64) {
        self.0.update_balance(|balance| {
            balance.allocated_bytes = (balance.allocated_bytes + change_bytes).max(0);
        });
    }

    /// Releases what the job has reserved and not allocated. Returns its first refusal.
    pub(super) fn finish_job(&self) -> Option<Refusal> {
        let [old, _] = self.0.update_balance(|balance| {
            (balance.guaranteed_bytes, balance.requested_bytes) = (0, 0);
        });
        if old.guaranteed_bytes > 0 {
            self.0.pool.notify_waiters();
        }
        self.0.refusal.get().cloned()
    }

    fn check_size(&self, size_bytes: i64, uncharged_bytes: i64) -> Result<()> {
        let Err(refusal) = self
            .0
            .pool
            .check_job(self.0.job_id, size_bytes, uncharged_bytes)
        else {
            return Ok(());
        };
        self.0.update_balance(|balance| balance.requested_bytes = 0);
        self.0.refusal.get_or_init(|| refusal.clone());
        Err(refusal.error)
    }
}
