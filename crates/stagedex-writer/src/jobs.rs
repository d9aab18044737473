//! Runs the steps of a write as jobs of the memory pool, whose blocking work ends with its request.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use stagedex_core::memory::{MemoryAccount, inherit_account};
use stagedex_core::{Cancellation, Error, ErrorKind, Result, check_job};

use crate::edit_queues::QUEUE_TIMEOUT;
use crate::limits::WriteLimits;

impl WriteLimits {
    /// Starts the step again if other jobs hold its memory. A step within a job is part of that, since
    /// a job must not wait for memory while it holds some.
    pub async fn run_job<T, F: Future<Output = Result<T>>>(
        &self,
        start_attempt: impl FnMut() -> F,
    ) -> Result<T> {
        self.run_job_with_timeouts(QUEUE_TIMEOUT, QUEUE_TIMEOUT, start_attempt)
            .await
    }

    /// Like [`Self::run_job`], but waits up to `wait_timeout` for other jobs, and up to
    /// `overhead_timeout` for the end of fragmentation.
    pub async fn run_job_with_timeouts<T, F: Future<Output = Result<T>>>(
        &self,
        wait_timeout: Duration,
        overhead_timeout: Duration,
        mut start_attempt: impl FnMut() -> F,
    ) -> Result<T> {
        if MemoryAccount::find_current().is_some() {
            return start_attempt().await;
        }
        self.options
            .memory
            .run_job_with_timeouts(wait_timeout, overhead_timeout, start_attempt)
            .await
    }

    /// Like [`Self::run_job`], for a step that consumes its input. It fails with `Overloaded` instead.
    pub async fn run_job_once<T>(&self, step: impl Future<Output = Result<T>>) -> Result<T> {
        let mut step = Some(step);
        let start_attempt = || {
            let message = "other work in progress holds the memory that the write needs";
            let step = step
                .take()
                .ok_or_else(|| Error::new(ErrorKind::Overloaded, message));
            async { step?.await }
        };
        self.run_job_with_timeouts(Duration::ZERO, Duration::ZERO, start_attempt)
            .await
    }
}

pub(crate) fn create_cancellation_error() -> Error {
    Error::new(ErrorKind::Cancelled, "the request has ended")
}

pub(crate) struct CancelOnDrop(Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Returns `work` as a part of the current job for another thread, and the guard that cancels it.
pub(crate) fn bind_work<T>(
    work: impl FnOnce() -> Result<T>,
) -> (impl FnOnce() -> Result<T>, CancelOnDrop) {
    let is_cancelled = Arc::<AtomicBool>::default();
    let guard = CancelOnDrop(is_cancelled.clone());
    let cancellation = Cancellation::new(move || match is_cancelled.load(Ordering::Relaxed) {
        true => Err(create_cancellation_error()),
        false => Ok(()),
    });
    let run = move || cancellation.run_job(|| check_job().and_then(|()| work()));
    (inherit_account(run), guard)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;
    use crate::run_blocking;

    #[tokio::test]
    async fn blocking_work_is_cancelled_with_its_future() {
        let ((start_sender, start), (end_sender, end)) = (oneshot::channel(), oneshot::channel());
        let (resume_sender, resume) = oneshot::channel();
        let mut work = Box::pin(run_blocking(move || {
            start_sender.send(check_job()).unwrap();
            resume.blocking_recv().unwrap();
            end_sender.send(check_job()).unwrap();
            Ok(())
        }));
        assert!((&mut work).now_or_never().is_none());
        assert_eq!(start.await.unwrap(), Ok(()));
        drop(work);
        resume_sender.send(()).unwrap();
        assert_eq!(end.await.unwrap(), Err(create_cancellation_error()));
    }
}
