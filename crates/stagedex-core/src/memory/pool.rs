//! Decides which job may grow, and restarts the jobs that could not.

use std::fmt;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::claims::{Claims, JobId};
use super::{MemoryAccount, NEGLIGIBLE_SIZE_DIVISOR, allocator};
use crate::{Error, ErrorKind, Result};

const MIB: i64 = 1 << 20;
/// Sums of thousands of such sizes fit an `i64`.
const MAX_SIZE_BYTES: u64 = 1 << 50;
/// A job leaves one more unit of headroom free each time that it doubles. So the largest job is
/// refused first, and smaller ones still have room. A unit is this fraction of the limit.
const HEADROOM_UNIT_DIVISOR: i64 = 256;
const MAX_HEADROOM_UNIT_BYTES: i64 = 16 * MIB;
/// A job below this fraction of the limit, or below this size, is never the cause of a shortage.
const MIN_OVERSIZED_DIVISOR: i64 = 8;
const MIN_OVERSIZED_BYTES: i64 = 256 * MIB;
/// Memory that belongs to no job is freed without a notification.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// An overhead of over this fraction of a job's size is not the job's own.
const OWN_OVERHEAD_DIVISOR: i64 = 4;
/// Much of the overhead is in the heaps of idle threads, which exit after 10 s.
const OVERHEAD_RETRY_INTERVAL: Duration = Duration::from_secs(5);

type Reclaimer = Box<dyn Fn(u64) + Send + Sync>;

#[derive(Default)]
struct Shared {
    limit_bytes: i64,
    headroom_unit_bytes: i64,
    /// What all accounts hold or have reserved.
    job_bytes: AtomicI64,
    /// What is reserved and not yet allocated.
    reserved_bytes: AtomicI64,
    /// See [`MemoryPool::record_overhead`].
    overhead_bytes: AtomicI64,
    refusal_count: AtomicU64,
    job_count: AtomicU64,
    claims: Claims,
    reclaimers: RwLock<Vec<Reclaimer>>,
    released: Notify,
}

/// The limit on all allocations of the process. Clones share it. The default has no limit.
#[derive(Clone)]
pub struct MemoryPool(Arc<Shared>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryStatistics {
    /// What the process has allocated or reserved.
    pub used_bytes: u64,
    /// The part of `used_bytes` that belongs to jobs.
    pub job_bytes: u64,
    /// The number of times that a job could not grow.
    pub refusal_count: u64,
}

#[derive(Clone)]
pub(super) struct Refusal {
    pub error: Error,
    /// The size that the job tried to reach.
    size_bytes: i64,
    /// Whether only [`MemoryPool::record_overhead`] keeps it from fitting alone.
    is_caused_by_overhead: bool,
}

pub(super) struct Reservation<'a> {
    pool: &'a MemoryPool,
    size_bytes: i64,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let reserved_bytes = &self.pool.0.reserved_bytes;
        reserved_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

struct TrackedBuffer {
    content: Bytes,
    _account: MemoryAccount,
}

impl AsRef<[u8]> for TrackedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

impl Default for MemoryPool {
    fn default() -> Self {
        Self::new(u64::MAX)
    }
}

impl fmt::Debug for MemoryPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "MemoryPool({} bytes)", self.0.limit_bytes)
    }
}

impl MemoryPool {
    pub fn new(limit_bytes: u64) -> Self {
        let limit_bytes = Self::clamp_size(limit_bytes);
        Self(Arc::new(Shared {
            limit_bytes,
            headroom_unit_bytes: MAX_HEADROOM_UNIT_BYTES.min(limit_bytes / HEADROOM_UNIT_DIVISOR),
            ..Shared::default()
        }))
    }

    /// Returns the account of the only job of the process, which leaves no headroom below `limit_bytes`.
    pub fn create_exclusive_account(limit_bytes: u64) -> MemoryAccount {
        let shared = Shared {
            limit_bytes: Self::clamp_size(limit_bytes),
            ..Shared::default()
        };
        Self(Arc::new(shared)).create_account()
    }

    pub fn get_limit_bytes(&self) -> u64 {
        self.0.limit_bytes as u64
    }

    pub fn get_statistics(&self) -> MemoryStatistics {
        MemoryStatistics {
            used_bytes: (self.get_used_bytes() - self.0.overhead_bytes.load(Relaxed)).max(0) as u64,
            job_bytes: self.0.job_bytes.load(Relaxed) as u64,
            refusal_count: self.0.refusal_count.load(Relaxed),
        }
    }

    /// Before it refuses a job, the pool passes the missing bytes to each `reclaim_bytes`, in the
    /// order of these calls, on the job's thread.
    pub fn add_reclaimer(&self, reclaim_bytes: impl Fn(u64) + Send + Sync + 'static) {
        self.0.reclaimers.write().push(Box::new(reclaim_bytes));
    }

    /// Returns what the process has allocated, without reservations.
    pub fn get_allocated_bytes() -> u64 {
        allocator::get_allocated_bytes().max(0) as u64
    }

    /// Lowers the limit by `overhead_bytes`, which are resident but not allocated, until the next call.
    /// It reclaims at once what no longer fits.
    pub fn record_overhead(&self, overhead_bytes: u64) {
        let overhead_bytes = Self::clamp_size(overhead_bytes);
        self.0.overhead_bytes.store(overhead_bytes, Relaxed);
        if overhead_bytes > 0 {
            self.reclaim_memory(0, 0);
        }
    }

    /// Returns the account of a job that starts at once, and that its caller does not restart.
    pub fn create_account(&self) -> MemoryAccount {
        MemoryAccount::new(self, self.create_job_id(), 0)
    }

    /// Makes the result of a job, such as a response that is being sent, count as a job until it is
    /// dropped. Others then wait for its memory, rather than fail with `TooLarge`.
    pub fn track_buffer(&self, content: Bytes) -> Bytes {
        if content.len() < MIB as usize {
            return content;
        }
        let _account = self.create_account();
        _account.add_bytes(content.len() as i64);
        Bytes::from_owner(TrackedBuffer { content, _account })
    }

    /// Waits until `size_bytes` are free, and returns an account for which they stay
    /// reserved. If no other job's end would free them, it gets what is free.
    pub async fn reserve_account(&self, size_bytes: u64) -> MemoryAccount {
        let (job_id, size_bytes) = (self.create_job_id(), Self::clamp_size(size_bytes));
        self.wait_for_account(job_id, size_bytes, Duration::ZERO)
            .await
    }

    /// Runs the future of `start_attempt` under a new account. An attempt that fails because other jobs
    /// hold the memory frees its own, so waiting cannot deadlock. The next one reserves twice its size.
    /// The job fails with `Overloaded` if that takes longer than `wait_timeout`, and with `TooLarge` if
    /// it would not fit alone.
    pub async fn run_job<T, F: Future<Output = Result<T>>>(
        &self,
        wait_timeout: Duration,
        start_attempt: impl FnMut() -> F,
    ) -> Result<T> {
        self.run_job_with_timeouts(wait_timeout, wait_timeout, start_attempt)
            .await
    }

    /// Like [`Self::run_job`], but `wait_timeout` limits only the wait for other jobs. A job that only
    /// [`Self::record_overhead`] keeps from fitting repeats for up to `overhead_timeout`.
    pub async fn run_job_with_timeouts<T, F: Future<Output = Result<T>>>(
        &self,
        wait_timeout: Duration,
        overhead_timeout: Duration,
        mut start_attempt: impl FnMut() -> F,
    ) -> Result<T> {
        let job_id = self.create_job_id();
        let (mut account, mut was_too_large) = (MemoryAccount::new(self, job_id, 0), false);
        let mut overhead_wait = Duration::ZERO;
        loop {
            let start_time = Instant::now();
            let attempt = account.charge_call(&mut start_attempt);
            let result = account.charge_future(attempt).await;
            let (error, mut refusal) = match (result, account.finish_job()) {
                (Err(error), Some(refusal)) => (error, refusal),
                (result, _) => return result,
            };
            drop(account);
            // A decoder may have changed the kind of the error, and added its context.
            if error.message.contains(&refusal.error.message) {
                refusal.error.message = error.message;
            }
            if refusal.is_caused_by_overhead {
                overhead_wait += OVERHEAD_RETRY_INTERVAL;
                if overhead_wait > overhead_timeout {
                    return Err(refusal.error);
                }
                tokio::time::sleep(OVERHEAD_RETRY_INTERVAL).await;
            } else if refusal.error.kind == ErrorKind::TooLarge {
                // Memory that belongs to no job, such as a message in transit, may have been the cause.
                tokio::time::sleep(POLL_INTERVAL).await;
                if was_too_large || !self.can_fit_alone(refusal.size_bytes) {
                    return Err(refusal.error);
                }
                was_too_large = true;
            }
            let restart =
                self.wait_for_account(job_id, 2 * refusal.size_bytes, start_time.elapsed());
            let restart = tokio::time::timeout(wait_timeout, restart).await;
            account = restart.map_err(|_| refusal.error)?;
        }
    }

    pub(super) fn clamp_size(size_bytes: u64) -> i64 {
        size_bytes.min(MAX_SIZE_BYTES) as i64
    }

    /// Takes the changes of an account's charged and allocated bytes.
    pub(super) fn record_change(&self, charged_bytes: i64, allocated_bytes: i64) {
        if charged_bytes != 0 {
            self.0.job_bytes.fetch_add(charged_bytes, Relaxed);
        }
        if charged_bytes != allocated_bytes {
            let reserved_bytes = &self.0.reserved_bytes;
            reserved_bytes.fetch_add(charged_bytes - allocated_bytes, Relaxed);
        }
    }

    pub(super) fn create_reservation(&self, size_bytes: i64) -> Reservation<'_> {
        self.0.reserved_bytes.fetch_add(size_bytes, Relaxed);
        Reservation {
            pool: self,
            size_bytes,
        }
    }

    pub(super) fn notify_waiters(&self) {
        self.0.released.notify_waiters();
    }

    /// Whether `size_bytes` fit beside what is allocated, whatever is reserved.
    pub(super) fn can_allocate(&self, size_bytes: i64) -> bool {
        self.get_resident_bytes() + size_bytes <= self.0.limit_bytes
    }

    /// Decides whether a job may have `size_bytes`, of which the pool lacks only `uncharged_bytes`.
    pub(super) fn check_job(
        &self,
        job_id: JobId,
        size_bytes: i64,
        uncharged_bytes: i64,
    ) -> Result<(), Refusal> {
        let claimed_bytes = self.0.claims.find_claimed_bytes(job_id, size_bytes);
        let missing_bytes = self.reclaim_memory(size_bytes, uncharged_bytes + claimed_bytes);
        if missing_bytes <= 0 {
            return Ok(());
        }
        self.0.refusal_count.fetch_add(1, Relaxed);
        let other_bytes = self.0.job_bytes.load(Relaxed) + uncharged_bytes - size_bytes;
        let needs_others =
            claimed_bytes > 0 || self.may_fit_after_jobs(size_bytes, missing_bytes, other_bytes);
        let needs_others = needs_others || !self.may_be_oversized(size_bytes);
        let is_caused_by_overhead = !needs_others
            && self.0.overhead_bytes.load(Relaxed)
                > missing_bytes.max(size_bytes / OWN_OVERHEAD_DIVISOR);
        let (kind, cause) = if needs_others {
            (ErrorKind::Overloaded, " beside the other work in progress")
        } else if is_caused_by_overhead {
            (ErrorKind::Overloaded, " while its memory is fragmented")
        } else {
            (ErrorKind::TooLarge, "")
        };
        let message = format!(
            "it needs {} MiB of memory or more, but --memory-limit leaves it {} MiB{cause}",
            (size_bytes + MIB - 1) / MIB,
            (size_bytes - missing_bytes).max(0) / MIB
        );
        let error = Error::new(kind, message);
        Err(Refusal {
            error,
            size_bytes,
            is_caused_by_overhead,
        })
    }

    fn create_job_id(&self) -> JobId {
        self.0.job_count.fetch_add(1, Relaxed)
    }

    /// Later jobs leave `size_bytes` free for `claim_duration`. If the job still waits then, it
    /// probably waits for a stalled one, and must not delay those that fit beside that.
    async fn wait_for_account(
        &self,
        job_id: JobId,
        size_bytes: i64,
        claim_duration: Duration,
    ) -> MemoryAccount {
        let size_bytes = size_bytes.min(self.0.limit_bytes);
        let mut reservation = pin!(async {
            loop {
                let released = self.0.released.notified();
                if let Some(account) = self.try_reserve_account(job_id, size_bytes) {
                    return account;
                }
                let _ = tokio::time::timeout(POLL_INTERVAL, released).await;
            }
        });
        let claim = self.0.claims.add_claim(job_id, size_bytes);
        if let Ok(account) = tokio::time::timeout(claim_duration, &mut reservation).await {
            return account;
        }
        drop(claim);
        reservation.await
    }

    fn try_reserve_account(&self, job_id: JobId, size_bytes: i64) -> Option<MemoryAccount> {
        if self.0.claims.find_claimed_bytes(job_id, size_bytes) > 0 {
            return None;
        }
        // A tentative reservation would cause refusals of running jobs, so this checks first.
        let missing_bytes = self.reclaim_memory(size_bytes, size_bytes).max(0);
        let free_bytes = size_bytes - missing_bytes;
        let is_alone = self.0.job_bytes.load(Relaxed) <= free_bytes / NEGLIGIBLE_SIZE_DIVISOR;
        if missing_bytes > 0 && !(is_alone && self.may_be_oversized(free_bytes)) {
            return None;
        }
        let account = MemoryAccount::new(self, job_id, free_bytes);
        // Another thread may have reserved the same room.
        (self.get_used_bytes() <= self.0.limit_bytes).then_some(account)
    }

    fn can_fit_alone(&self, size_bytes: i64) -> bool {
        let size_bytes = size_bytes + size_bytes / NEGLIGIBLE_SIZE_DIVISOR;
        let missing_bytes = self.reclaim_memory(size_bytes, size_bytes);
        let job_bytes = self.0.job_bytes.load(Relaxed);
        missing_bytes <= job_bytes || self.may_fit_after_jobs(size_bytes, missing_bytes, job_bytes)
    }

    /// Whether the end of jobs that hold `other_bytes` may free `missing_bytes`. The overhead may be
    /// theirs too.
    fn may_fit_after_jobs(&self, size_bytes: i64, missing_bytes: i64, other_bytes: i64) -> bool {
        other_bytes > size_bytes / NEGLIGIBLE_SIZE_DIVISOR
            && other_bytes + self.0.overhead_bytes.load(Relaxed) > missing_bytes
    }

    fn may_be_oversized(&self, size_bytes: i64) -> bool {
        size_bytes >= MIN_OVERSIZED_BYTES.min(self.0.limit_bytes / MIN_OVERSIZED_DIVISOR)
    }

    fn get_resident_bytes(&self) -> i64 {
        allocator::get_allocated_bytes() + self.0.overhead_bytes.load(Relaxed)
    }

    fn get_used_bytes(&self) -> i64 {
        self.get_resident_bytes() + self.0.reserved_bytes.load(Relaxed)
    }

    /// Tries to free `additional_bytes`, and the headroom of a job of `size_bytes`. Returns the bytes
    /// that are still missing, if positive.
    fn reclaim_memory(&self, size_bytes: i64, additional_bytes: i64) -> i64 {
        let (limit_bytes, unit_bytes) = (self.0.limit_bytes, self.0.headroom_unit_bytes);
        let unit_count = (size_bytes as u64 / allocator::BATCH_BYTES).max(1).ilog2();
        let max_used_bytes = limit_bytes - i64::from(unit_count) * unit_bytes - additional_bytes;
        let mut missing_bytes = self.get_used_bytes() - max_used_bytes;
        if missing_bytes <= 0 || additional_bytes > limit_bytes {
            return missing_bytes;
        }
        for reclaim_bytes in self.0.reclaimers.read().iter() {
            // The thread's counter may keep one batch of the freed bytes.
            super::run_uncharged(|| reclaim_bytes(missing_bytes as u64 + MIB as u64));
            missing_bytes = self.get_used_bytes() - max_used_bytes;
            if missing_bytes <= 0 {
                break;
            }
        }
        missing_bytes
    }
}
