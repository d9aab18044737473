//! Gives a job that waits for memory priority over the jobs that started after it.
//!
//! Otherwise each of several large jobs would grow into the room that another has just freed, and be
//! refused in turn, so that none finishes.

use std::collections::BTreeMap;

use parking_lot::RwLock;

use super::NEGLIGIBLE_SIZE_DIVISOR;

/// Ascends with the start of a job's first attempt.
pub(super) type JobId = u64;

/// The size that each waiting job needs.
#[derive(Default)]
pub(super) struct Claims(RwLock<BTreeMap<JobId, i64>>);

pub(super) struct ClaimGuard<'a> {
    claims: &'a Claims,
    job_id: JobId,
}

impl Drop for ClaimGuard<'_> {
    fn drop(&mut self) {
        self.claims.0.write().remove(&self.job_id);
    }
}

impl Claims {
    pub fn add_claim(&self, job_id: JobId, size_bytes: i64) -> ClaimGuard<'_> {
        self.0.write().insert(job_id, size_bytes);
        ClaimGuard {
            claims: self,
            job_id,
        }
    }

    /// Returns what a job of `size_bytes` must leave free for the oldest waiting job, or 0.
    pub fn find_claimed_bytes(&self, job_id: JobId, size_bytes: i64) -> i64 {
        match self.0.read().first_key_value() {
            Some((&oldest_id, &claimed_bytes))
                if oldest_id < job_id && size_bytes > claimed_bytes / NEGLIGIBLE_SIZE_DIVISOR =>
            {
                claimed_bytes
            }
            _ => 0,
        }
    }
}
