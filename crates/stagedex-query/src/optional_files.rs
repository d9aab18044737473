//! Reads that only improve a result, and so fail instead of waiting for a store outage to end.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use stagedex_core::{Error, FileRef, FileSource, RangeRequest, Result};
use stagedex_storage::Store;
use tokio::time::{sleep, timeout};

use crate::store_files::StoreFiles;

/// A read that takes longer may only be large, so a probe of one byte tests the store this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct OptionalFiles {
    files: Arc<StoreFiles>,
    /// The table directories whose last probe failed. A fault of one does not affect the others.
    unavailable_directories: Arc<Mutex<BTreeSet<String>>>,
}

impl OptionalFiles {
    pub fn new(files: Arc<StoreFiles>) -> Self {
        Self {
            files,
            unavailable_directories: Arc::default(),
        }
    }

    /// Makes the reads of `directory` fail at once, until a probe of its `file` succeeds.
    fn mark_unavailable(&self, directory: &str, file: &FileRef) {
        let directories = self.unavailable_directories.clone();
        if !directories.lock().insert(directory.into()) {
            return;
        }
        let (store, file) = (self.files.store.clone(), file.clone());
        let directory = directory.to_owned();
        self.files.network_pool.handle.spawn(async move {
            while !probe_file(&store, &file).await {
                sleep(PROBE_INTERVAL).await;
            }
            directories.lock().remove(&directory);
        });
    }
}

impl FileSource for OptionalFiles {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let Some(&(file, _)) = requests.first() else {
            return Ok(Vec::new());
        };
        let directory = file.path.split("/files/").next().unwrap_or_default();
        let is_unavailable = || self.unavailable_directories.lock().contains(directory);
        let store = &self.files.store;
        let wait_for_outage = async {
            while !is_unavailable() {
                sleep(PROBE_INTERVAL).await;
                if !is_unavailable() && !probe_file(store, file).await {
                    self.mark_unavailable(directory, file);
                }
            }
        };
        self.files.network_pool.handle.block_on(async {
            tokio::select! {
                biased;
                () = wait_for_outage => Err(Error::unavailable(format!(
                    "the store did not answer a read in {directory} within {PROBE_TIMEOUT:?}"
                ))),
                result = store.read_ranges(requests) => result,
            }
        })
    }
}

/// Returns whether the store answers a read of `file` within `PROBE_TIMEOUT`.
async fn probe_file(store: &Store, file: &FileRef) -> bool {
    match timeout(PROBE_TIMEOUT, store.read_ranges(&[(file, 0..1)])).await {
        Ok(Ok(_)) => true,
        Ok(Err(error)) => !error.is_retryable(),
        Err(_) => false,
    }
}
