//! Repeated reads, which tell damage in transit from the stored content.
//!
//! A status, a listing and a timestamp have no checksum, and a checksum error may be in the response
//! alone. So a response that would make its reader delete data or report a loss needs a second one.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join;
use stagedex_core::{ErrorKind, Result};

use crate::{ObjectInfo, Payload, Record, Store};

/// A store may round its timestamps down to a multiple of this.
const CLOCK_RESOLUTION: Duration = Duration::from_secs(1);

/// Calls `read` once more if its result `needs_confirmation`.
pub(crate) async fn confirm_result<T, F: Future<Output = Result<T>>>(
    read: impl Fn() -> F,
    needs_confirmation: impl Fn(&Result<T>) -> bool,
) -> Result<T> {
    match read().await {
        result if !needs_confirmation(&result) => return result,
        _ => {}
    }
    read().await
}

/// Calls `read` once more if it reports a damaged object.
pub(crate) async fn confirm_damage<T, F: Future<Output = Result<T>>>(
    read: impl Fn() -> F,
) -> Result<T> {
    confirm_result(read, |result| {
        matches!(result, Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }))
    })
    .await
}

/// Calls `read` once more if it reports a missing object.
pub(crate) async fn confirm_absence<T, F: Future<Output = Result<Option<T>>>>(
    read: impl Fn() -> F,
) -> Result<Option<T>> {
    confirm_result(read, |result| matches!(result, Ok(None))).await
}

/// Each of these tolerates one damaged response.
impl Store {
    /// Like [`Self::read_payload`], but returns `None` only after two responses.
    pub async fn read_confirmed_payload(&self, path: &str) -> Result<Option<Record<Payload>>> {
        confirm_absence(|| self.read_payload(path)).await
    }

    /// Like [`Self::list`], but omits no object, and makes none older. A path may have no object.
    pub async fn list_confirmed(&self, directory: &str) -> Result<Vec<ObjectInfo>> {
        let (mut objects, second) = try_join(self.list(directory), self.list(directory)).await?;
        objects.extend(second);
        objects.sort_by(|left, right| {
            (&left.path, right.modified_time).cmp(&(&right.path, left.modified_time))
        });
        objects.dedup_by(|later, earlier| later.path == earlier.path);
        Ok(objects)
    }

    /// Returns an upper bound of the timestamp of the object at `path`, or `None` if there is none.
    pub async fn read_modified_time(&self, path: &str) -> Result<Option<Duration>> {
        let (first, second) =
            try_join(self.get_object_info(path), self.get_object_info(path)).await?;
        let objects = first.into_iter().chain(second);
        Ok(objects.map(|object| object.modified_time).max())
    }

    /// Returns an upper bound of the time until `duration` has passed since `timestamp`, on the clock
    /// that stamps the object at `path`.
    pub async fn measure_remaining_time(
        &self,
        path: &str,
        timestamp: Duration,
        duration: Duration,
    ) -> Result<Duration> {
        let now = self.get_store_time(path).await?;
        let now = now.min(self.get_store_time(path).await?);
        let end_time = (timestamp + CLOCK_RESOLUTION).saturating_add(duration);
        Ok(end_time.saturating_sub(now))
    }
}

/// Returns the entries whose key is in at least two of `listings`, which are in order of time.
/// Each has the value of two listings or, if all differ, that of the last.
pub(crate) fn select_majority<K: Ord, T: PartialEq>(
    listings: [Vec<T>; 3],
    get_key: impl Fn(&T) -> K,
) -> Vec<T> {
    let mut entries_by_key: BTreeMap<K, Vec<T>> = BTreeMap::new();
    for entry in listings.into_iter().flatten() {
        let entries = entries_by_key.entry(get_key(&entry)).or_default();
        entries.push(entry);
    }
    let select_entry = |mut entries: Vec<T>| {
        if entries.len() < 2 {
            return None;
        }
        if entries[0] == entries[1] {
            entries.truncate(1);
        }
        entries.pop()
    };
    let entries = entries_by_key.into_values();
    entries.filter_map(select_entry).collect()
}
