//! The cache's blocking reads of the store.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use stagedex_core::timing::{TimePart, measure_wait};
use stagedex_core::{Cancellation, Error, FileSource, RangeRequest, Result};
use stagedex_storage::Store;

use crate::thread_pools::ThreadPool;

const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    /// Ends the reads of this thread. Only loads set it: the read of a query that has timed out
    /// still fills the cache for the next one.
    pub(crate) static READ_CANCELLATION: RefCell<Option<Cancellation>> = const { RefCell::new(None) };
}

/// Its connections run on threads of their own, so that loads do not delay the network I/O of
/// queries. Those threads outlive every read.
pub(crate) struct StoreFiles {
    pub store: Store,
    pub network_pool: ThreadPool,
}

impl FileSource for StoreFiles {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let read = async {
            tokio::select! {
                biased;
                result = self.store.read_ranges(requests) => result,
                error = wait_for_cancellation() => Err(error),
            }
        };
        measure_wait(TimePart::Store, || self.network_pool.handle.block_on(read))
    }
}

async fn wait_for_cancellation() -> Error {
    let Some(cancellation) = READ_CANCELLATION.with_borrow(Clone::clone) else {
        return std::future::pending().await;
    };
    loop {
        tokio::time::sleep(CANCELLATION_CHECK_INTERVAL).await;
        if let Err(error) = cancellation.check() {
            return error;
        }
    }
}
