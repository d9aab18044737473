//! Long computations, which run at low priority so that they do not delay small queries.
//!
//! Each computation gets threads of its own, which the kernel time-slices. In a shared
//! work-stealing pool, a short scan would wait for the end of a long one.

use std::cell::Cell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result};
use tokio::sync::Semaphore;

use crate::bulk_admission::BulkAdmission;
use crate::compute::{is_low_priority_thread, lower_thread_priority, release_slot_during};

pub(crate) struct BulkExecutor {
    admission: BulkAdmission,
    /// One permit for each thread beyond a computation's first.
    helpers: Semaphore,
}

impl BulkExecutor {
    pub fn new(thread_count: usize, max_query_count: usize) -> Self {
        Self {
            admission: BulkAdmission::new(max_query_count),
            helpers: Semaphore::new(thread_count - 1),
        }
    }

    /// Runs `operation` at low priority, or fails at once with [`ErrorKind::Overloaded`].
    pub fn run<T: Send>(&self, operation: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        if is_low_priority_thread() {
            return operation();
        }
        let permit = self.admission.try_admit(Instant::now()).ok_or_else(|| {
            Error::new(
                ErrorKind::Overloaded,
                "too many scans and large queries are running",
            )
        })?;
        let result = release_slot_during(|| {
            std::thread::scope(|scope| {
                let thread = create_thread_builder().spawn_scoped(scope, || {
                    lower_thread_priority();
                    operation()
                });
                let thread = thread.map_err(|error| Error::new(ErrorKind::Overloaded, error))?;
                thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
        });
        if result
            .as_ref()
            .is_err_and(|error| error.kind == ErrorKind::Cancelled)
        {
            permit.record_cancellation(Instant::now());
        }
        result
    }

    /// Runs `operation` like [`Self::run`] if `is_long`, and otherwise on the calling thread.
    pub fn run_if<T: Send>(
        &self,
        is_long: bool,
        operation: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        if is_long {
            self.run(operation)
        } else {
            operation()
        }
    }

    /// Like [`Self::run_if`], for work that may wait for peers.
    pub async fn await_if<T: Send>(
        &self,
        is_long: bool,
        work: impl Future<Output = Result<T>> + Send,
    ) -> Result<T> {
        match is_long {
            true => self.run(|| pollster::block_on(work)),
            false => work.await,
        }
    }

    /// Applies `operation` to `items` in parallel, and returns the results in no particular order.
    pub fn map<I: Sync, T: Send>(
        &self,
        items: &[I],
        operation: impl Fn(&I) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let results = Mutex::new(Vec::with_capacity(items.len()));
        self.for_each(items, usize::MAX, |item| {
            let result = operation(item)?;
            results.lock().push(result);
            Ok(())
        })?;
        Ok(results.into_inner())
    }

    /// Applies `operation` to `items` on at most `max_thread_count` threads, until it fails.
    pub fn for_each<I: Sync>(
        &self,
        items: &[I],
        max_thread_count: usize,
        operation: impl Fn(&I) -> Result<()> + Sync,
    ) -> Result<()> {
        let (next_index, first_error) = (AtomicUsize::new(0), Mutex::new(None));
        let run_next_item = || {
            let Some(item) = items.get(next_index.fetch_add(1, Relaxed)) else {
                return false;
            };
            if let Err(error) = operation(item) {
                next_index.store(items.len(), Relaxed);
                first_error.lock().get_or_insert(error);
            }
            true
        };
        self.run_if(!items.is_empty(), || {
            std::thread::scope(|scope| {
                let thread_count = Cell::new(1);
                // Helpers are added between items, since other computations release theirs.
                let add_helpers = || {
                    let remaining = items.len().saturating_sub(next_index.load(Relaxed));
                    while thread_count.get() < remaining.min(max_thread_count)
                        && let Ok(permit) = self.helpers.try_acquire()
                    {
                        thread_count.update(|count| count + 1);
                        // Without this helper, the other threads do its share.
                        drop(create_thread_builder().spawn_scoped(scope, || {
                            let _permit = permit;
                            lower_thread_priority();
                            while run_next_item() {}
                        }));
                    }
                    run_next_item()
                };
                while add_helpers() {}
            });
            Ok(())
        })?;
        first_error.into_inner().map_or(Ok(()), Err)
    }
}

fn create_thread_builder() -> std::thread::Builder {
    std::thread::Builder::new().name("query-bulk".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_runs_once_and_an_error_is_returned() {
        let executor = BulkExecutor::new(4, 1);
        let items: Vec<u32> = (0..100).collect();
        let mut results = executor
            .map(&items, |&item| executor.run(|| Ok(item)))
            .unwrap();
        results.sort_unstable();
        assert_eq!(results, items);
        let fail = |&item: &u32| {
            if item == 50 {
                Err(Error::internal("50"))
            } else {
                Ok(())
            }
        };
        assert_eq!(executor.map(&items, fail), Err(Error::internal("50")));
    }

    #[test]
    fn computation_beyond_the_limit_is_refused() {
        let executor = BulkExecutor::new(1, 1);
        let start_another = || std::thread::scope(|s| s.spawn(|| executor.run(|| Ok(()))).join());
        let error = executor.run(|| start_another().unwrap()).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded);
    }
}
