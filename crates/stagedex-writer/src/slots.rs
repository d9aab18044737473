//! Bounds the threads and the memory of a process's writes, and keeps them from delaying its queries.

use std::sync::Arc;

use stagedex_core::thread_priority::lower_thread_priority;
use stagedex_core::{Error, Result, inherit_job};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::jobs::bind_work;
use crate::run_blocking;

/// Work on at most this many bytes does not queue behind bulk loads, and has normal priority.
pub(crate) const SMALL_INPUT_BYTES: u64 = 8 << 20;

pub(crate) struct Slots {
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

impl Slots {
    pub fn new(parallelism: usize) -> Self {
        Self {
            small: Semaphore::new(parallelism).into(),
            large: Semaphore::new(parallelism).into(),
        }
    }

    /// `thread_count` is at most the parallelism.
    pub async fn acquire_slot(&self, input_bytes: u64, thread_count: u32) -> Slot {
        let is_small = input_bytes <= SMALL_INPUT_BYTES;
        let semaphore = if is_small { &self.small } else { &self.large };
        let permit = semaphore.clone().acquire_many_owned(thread_count).await;
        Slot {
            permit: Arc::new(permit.expect("the semaphore is never closed")),
            is_small,
        }
    }
}

pub(crate) struct Slot {
    permit: Arc<OwnedSemaphorePermit>,
    is_small: bool,
}

impl Slot {
    /// Frees a small slot, whose output has a budget of its own, so that a slow store queues no small write.
    pub fn keep_for_upload(self) -> Option<Self> {
        (!self.is_small).then_some(self)
    }

    /// Runs blocking `work`, which occupies the slot until it ends even if the request is dropped.
    pub async fn run_work<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.permit.clone();
        let work = move || {
            let _permit = permit;
            work()
        };
        if self.is_small {
            return run_blocking(work).await;
        }
        // A thread cannot raise its priority again, so one of a pool cannot be used.
        let ((sender, receiver), (work, _guard)) = (oneshot::channel(), bind_work(work));
        let thread = std::thread::Builder::new()
            .name("bulk-write".into())
            .spawn(move || {
                lower_thread_priority();
                sender.send(work()).ok();
            });
        thread.map_err(Error::internal)?;
        receiver.await.map_err(Error::internal)?
    }
}

/// Runs `work` in a new Rayon pool, whose threads inherit this thread's priority.
pub(crate) fn run_in_pool<T: Send>(
    thread_count: u32,
    work: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count as usize);
    pool.build()
        .map_err(Error::internal)?
        .install(inherit_job(work))
}
