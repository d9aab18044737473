//! Tells an object that MinIO has found corrupt from an outage, which gets the same response.

use std::time::Duration;

use stagedex_core::{Error, Result};

use crate::Store;
use crate::retry::LARGE_REQUEST_TIMEOUT;

/// MinIO's 503 for an object of which too few parts pass their checksums, or whose drives are offline.
const UNREADABLE_OBJECT_CODE: &str = "SlowDownRead";

fn is_unreadable(error: &Error) -> bool {
    error.message.contains(UNREADABLE_OBJECT_CODE)
}

impl Store {
    /// Returns a handle for which a record is damaged if MinIO keeps failing to read its content, but
    /// reads its metadata. Both are on the same drives, so those are then online.
    #[must_use]
    pub fn with_unreadable_records_as_damage(&self) -> Self {
        Self {
            reports_unreadable_records: true,
            ..self.clone()
        }
    }

    /// Runs `read`, and reports `path` as damaged if MinIO keeps failing to read it although
    /// `is_store_available`. Each function must use the handle that it receives.
    pub(crate) async fn detect_unreadable_object<T, R, A>(
        &self,
        path: &str,
        read: impl Fn(Self) -> R,
        is_store_available: impl FnOnce(Self) -> A,
    ) -> Result<T>
    where
        R: Future<Output = Result<T>>,
        A: Future<Output = bool>,
    {
        let store = self.with_retry_timeout(self.retry_timeout.min(LARGE_REQUEST_TIMEOUT));
        let error = match read(store).await {
            Err(error) if error.is_retryable() => error,
            result => return result,
        };
        let single_attempt = self.with_retry_timeout(Duration::ZERO);
        if !(is_unreadable(&error) && is_store_available(single_attempt.clone()).await) {
            return read(self.clone()).await;
        }
        // The store may have recovered just before its check.
        match read(single_attempt).await {
            Err(error) if is_unreadable(&error) => {
                let cause = format!("the store answers {UNREADABLE_OBJECT_CODE}");
                Err(Error::damaged_file(path, cause))
            }
            result => result,
        }
    }
}
