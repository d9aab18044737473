//! Cooperative cancellation of blocking work.
//!
//! One check covers both cancellation and memory. Code without a [`Cancellation`] at hand calls
//! [`check_job`] between its phases, and [`record_steps`] in each loop whose length the input decides.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use crate::{Result, memory};

/// About 0.1 to 1 ms of work.
const STEPS_PER_CHECK: usize = 1 << 16;

thread_local! {
    static CURRENT: RefCell<Cancellation> = const { RefCell::new(Cancellation(None)) };
    static UNCHECKED_STEP_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Tells a job whether to continue. The default never cancels it.
#[derive(Clone, Default)]
pub struct Cancellation(Option<Arc<dyn Fn() -> Result<()> + Send + Sync>>);

impl Cancellation {
    /// `check` returns the error with which the job must end, if any. It is called often.
    pub fn new(check: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(check)))
    }

    /// Fails if the job must stop, also for lack of memory.
    #[inline]
    pub fn check(&self) -> Result<()> {
        memory::check_growth()?;
        self.0.as_ref().map_or(Ok(()), |check| check())
    }

    /// Runs `work`, in which [`check_job`] on the calling thread includes this cancellation.
    pub fn run_job<T>(&self, work: impl FnOnce() -> T) -> T {
        struct RestoreGuard(Cancellation);

        impl Drop for RestoreGuard {
            fn drop(&mut self) {
                CURRENT.set(std::mem::take(&mut self.0));
            }
        }

        UNCHECKED_STEP_COUNT.set(0);
        let _guard = RestoreGuard(CURRENT.replace(self.clone()));
        work()
    }
}

/// Fails if the job on this thread is cancelled, or lacks memory.
pub fn check_job() -> Result<()> {
    UNCHECKED_STEP_COUNT.set(0);
    CURRENT.with_borrow(Cancellation::check)
}

/// Like [`check_job`], but cheap enough for each iteration of a loop. A step takes a few nanoseconds.
#[inline]
pub fn record_steps(step_count: usize) -> Result<()> {
    let step_count = UNCHECKED_STEP_COUNT.get() + step_count;
    if step_count >= STEPS_PER_CHECK {
        std::hint::cold_path();
        return check_job();
    }
    UNCHECKED_STEP_COUNT.set(step_count);
    memory::check_growth()
}

/// Like [`memory::inherit_account`], and `work` also has the current job's cancellation.
pub fn inherit_job<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let cancellation = CURRENT.with_borrow(Cancellation::clone);
    memory::inherit_account(move || cancellation.run_job(work))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Error, ErrorKind};

    #[test]
    fn loop_stops_on_the_threads_of_a_cancelled_job_only() {
        let count_steps = || (1..3 * STEPS_PER_CHECK).find(|_| record_steps(1).is_err());
        let cancellation = Cancellation::new(|| Err(Error::new(ErrorKind::Cancelled, "cancelled")));
        cancellation.run_job(|| {
            assert_eq!(count_steps(), Some(STEPS_PER_CHECK));
            let thread = std::thread::spawn(inherit_job(count_steps));
            assert_eq!(thread.join().unwrap(), Some(STEPS_PER_CHECK));
            assert_eq!(std::thread::spawn(count_steps).join().unwrap(), None);
        });
        assert_eq!(count_steps(), None);
    }
}
