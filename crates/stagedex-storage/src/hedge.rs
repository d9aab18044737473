//! Repeats a stalled read beside its original, for readers that cannot wait for its timeout.
//!
//! A store that loses power closes no connection, so a read that was in flight waits for its whole
//! timeout, and with it every query that needs the same bytes. See `journal/store-client.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use stagedex_core::SharedEnvironment;
use tokio::sync::{Notify, Semaphore};

const STALL_DURATION: Duration = Duration::from_secs(1);
/// A saturated store stalls all reads, and each copy costs it a connection. After a power loss the
/// copies end quickly, so a few at a time suffice.
pub(crate) const MAX_COPY_COUNT: usize = 2;

/// Counts the responses and chunks that have arrived.
#[derive(Default)]
pub(crate) struct ReadProgress {
    chunk_count: AtomicU64,
    is_queued: AtomicBool,
    progressed: Notify,
}

impl ReadProgress {
    pub fn record_chunk(&self) {
        self.chunk_count.fetch_add(1, Relaxed);
        self.progressed.notify_waiters();
    }

    /// Runs `wait`, which does not count as a stall.
    pub async fn run_queued<F: Future>(&self, wait: F) -> F::Output {
        self.is_queued.store(true, Relaxed);
        let output = wait.await;
        self.chunk_count.fetch_add(1, Relaxed);
        self.is_queued.store(false, Relaxed);
        output
    }

    /// Returns after one to two times `duration` without progress.
    pub async fn wait_until_stalled(&self, environment: &SharedEnvironment, duration: Duration) {
        loop {
            let count = self.chunk_count.load(Relaxed);
            environment.sleep(duration).await;
            if !self.is_queued.load(Relaxed) && self.chunk_count.load(Relaxed) == count {
                return;
            }
        }
    }
}

/// Returns the first result of `original` or of a copy, which needs one of `copy_permits`. A stall
/// of the original starts a copy, and a stall of that replaces it. The original continues, and ends
/// the copy when it resumes, so a store that is only slow does not send the bytes twice. Silence
/// that is shorter than `get_usual_duration`, that of a whole read, is no stall.
pub(crate) async fn hedge_read<T, F: Future<Output = T>>(
    environment: &SharedEnvironment,
    copy_permits: &Semaphore,
    get_usual_duration: impl Fn() -> Duration,
    (original, progress): (impl Future<Output = T>, &ReadProgress),
    (start_copy, copy_progress): (impl Fn() -> F, &ReadProgress),
) -> T {
    let run_copies = async || loop {
        let _permit = copy_permits.acquire().await;
        tokio::select! {
            biased;
            result = Box::pin(start_copy()) => return result,
            () = copy_progress.wait_until_stalled(environment, STALL_DURATION) => {}
        }
    };
    let hedge_stalls = async {
        loop {
            progress
                .wait_until_stalled(environment, STALL_DURATION)
                .await;
            let remaining_time = get_usual_duration().saturating_sub(STALL_DURATION);
            let hedge_stall = async {
                if !remaining_time.is_zero() {
                    environment.sleep(remaining_time).await;
                }
                run_copies().await
            };
            tokio::select! {
                biased;
                () = progress.progressed.notified() => {}
                result = hedge_stall => return result,
            }
        }
    };
    tokio::select! {
        biased;
        result = original => result,
        result = hedge_stalls => result,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::pending;

    use futures::future::join_all;
    use stagedex_simulation::Simulation;

    use super::*;

    const READ_COUNT: usize = 100;

    /// Runs reads whose originals never end. Returns the number of copies after 10.5 s, and whether
    /// all reads have ended.
    fn count_copies(is_store_responsive: bool) -> (usize, bool) {
        let simulation = Simulation::new(1);
        let environment = simulation.store().environment().clone();
        let (permits, request_count) = (Semaphore::new(MAX_COPY_COUNT), Cell::new(0));
        let read = || async {
            request_count.set(request_count.get() + 1);
            if request_count.get() <= READ_COUNT || !is_store_responsive {
                pending::<()>().await;
            }
            environment.sleep(Duration::from_millis(10)).await;
        };
        let progress = ReadProgress::default();
        let reads = (0..READ_COUNT).map(|_| {
            hedge_read(
                &environment,
                &permits,
                || Duration::ZERO,
                (read(), &progress),
                (read, &progress),
            )
        });
        let result = simulation
            .block_on(environment.timeout(Duration::from_millis(10_500), join_all(reads)));
        (request_count.get() - READ_COUNT, result.is_some())
    }

    #[test]
    fn saturated_store_gets_few_copies() {
        assert_eq!(count_copies(false), (10 * MAX_COPY_COUNT, false));
    }

    #[test]
    fn all_reads_of_lost_connections_are_repeated() {
        assert_eq!(count_copies(true), (READ_COUNT, true));
    }
}
