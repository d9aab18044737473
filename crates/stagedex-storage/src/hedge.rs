//! Repeats a stalled read beside its original, for readers that cannot wait for its timeout.
//!
//! A store that loses power closes no connection, so a read that was in flight waits for its whole
//! timeout, and with it every query that needs the same bytes. See `journal/store-client.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stagedex_core::SharedEnvironment;
use tokio::sync::Semaphore;

const STALL_DURATION: Duration = Duration::from_secs(1);
/// A saturated store stalls all reads, and each copy costs it a connection. After a power loss the
/// copies end quickly, so a few at a time suffice.
pub(crate) const MAX_COPY_COUNT: usize = 2;

/// Counts the responses and chunks that all copies of one read have received.
#[derive(Default)]
pub(crate) struct ReadProgress(AtomicU64);

impl ReadProgress {
    pub fn record_chunk(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    async fn wait_until_stalled(&self, environment: &SharedEnvironment) {
        loop {
            let count = self.0.load(Relaxed);
            environment.sleep(STALL_DURATION).await;
            if self.0.load(Relaxed) == count {
                return;
            }
        }
    }
}

/// Returns the first result of `read`. Each stall starts a copy, which replaces the previous one
/// and needs one of `copy_permits`. The original continues, so a store that is only slow still
/// answers it.
pub(crate) async fn hedge_read<F: Future>(
    environment: &SharedEnvironment,
    copy_permits: &Semaphore,
    progress: &ReadProgress,
    read: impl Fn() -> F,
) -> F::Output {
    let copies = async {
        progress.wait_until_stalled(environment).await;
        loop {
            let _permit = copy_permits.acquire().await;
            tokio::select! {
                biased;
                result = Box::pin(read()) => return result,
                () = progress.wait_until_stalled(environment) => {}
            }
        }
    };
    tokio::select! {
        biased;
        result = read() => result,
        result = copies => result,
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
        let reads = (0..READ_COUNT).map(|_| hedge_read(&environment, &permits, &progress, read));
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
