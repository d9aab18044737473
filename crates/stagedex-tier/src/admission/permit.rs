//! The right to run one job, whose slot serves other jobs while it waits for a disk or the store.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use stagedex_core::timing::TimeParts;
use stagedex_core::{Error, ErrorKind, Result};

use super::{Job, JobClass, Queue};

/// A moment or a duration, by the clock and by [`crate::usage::UsageMeter::service_time`].
#[derive(Clone, Copy, Default)]
pub(super) struct QueueTime {
    pub time: Duration,
    pub service_time: Duration,
}

#[derive(Default)]
struct Waits {
    thread_count: usize,
    /// Set while the job has no slot.
    suspension_start: Option<QueueTime>,
    total: QueueTime,
}

pub struct Permit {
    queue: Arc<Queue>,
    job: Job,
    start: QueueTime,
    waits: Mutex<Waits>,
    /// The slot of [`Queue::store_queue`], which the job keeps from its first read of the store.
    pub(super) store_permit: Mutex<Option<Box<Permit>>>,
    pub(crate) thread_times: Arc<OnceLock<TimeParts>>,
}

impl Permit {
    pub(super) fn new(queue: Arc<Queue>, job: Job, start: QueueTime) -> Self {
        Self {
            queue,
            job,
            start,
            waits: Mutex::default(),
            store_permit: Mutex::default(),
            thread_times: Arc::default(),
        }
    }

    pub fn class(&self) -> JobClass {
        self.queue.class
    }

    /// Returns the time from the job's arrival to this permit, an attempt in another class included.
    pub fn get_wait_time(&self) -> Duration {
        self.start.time - self.job.arrival_time
    }

    /// Reports what the job's thread spent its time on.
    pub fn record_thread_times(&self, times: TimeParts) {
        self.thread_times.get_or_init(|| times);
    }

    /// If false, a job that needs the store must fail with `NotCached`.
    pub fn may_read_store(&self) -> bool {
        self.job.may_read_store
    }

    /// See [`super::Cost::may_bypass_disk`].
    pub fn may_bypass_disk(&self) -> bool {
        self.job.cost.may_bypass_disk
    }

    /// Frees the job's slot until [`Self::end_wait`], unless [`super::MAX_SUSPENDED_JOB_COUNT`] jobs
    /// of its class have done so.
    pub fn begin_disk_wait(&self) {
        self.begin_wait(false);
    }

    /// Frees the job's slot until [`Self::end_wait`]. After an error, the job must fail with it, and then
    /// waits for its turn to read the store.
    pub fn begin_store_wait(&self) -> Result<()> {
        if let Some(queue) = &self.queue.store_queue {
            let mut store_permit = self.store_permit.lock();
            if store_permit.is_none() {
                let permit = queue.try_start_job(&mut queue.state.lock(), &self.job);
                let message = "other expensive jobs are reading the store";
                let permit = permit.ok_or_else(|| Error::new(ErrorKind::NotCached, message))?;
                *store_permit = Some(Box::new(permit));
            }
        }
        self.begin_wait(true);
        Ok(())
    }

    fn begin_wait(&self, is_store_wait: bool) {
        let mut waits = self.waits.lock();
        waits.thread_count += 1;
        if self.class() != JobClass::Cold && waits.suspension_start.is_none() {
            waits.suspension_start = self.queue.suspend_job(&self.job, is_store_wait);
        }
    }

    /// The job continues at once, and the queue starts no other until it has a free slot again.
    pub fn end_wait(&self) {
        let mut waits = self.waits.lock();
        waits.thread_count = waits.thread_count.saturating_sub(1);
        if waits.thread_count == 0
            && let Some(start) = waits.suspension_start.take()
        {
            let end = self.queue.resume_job(&self.job);
            waits.total.time += end.time - start.time;
            waits.total.service_time += end.service_time - start.service_time;
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.waits.get_mut().thread_count = 0;
        self.end_wait();
        let total = self.waits.get_mut().total;
        let start_service_time = self.start.service_time + total.service_time;
        self.queue
            .release_job(&self.job, start_service_time, total.time);
    }
}
