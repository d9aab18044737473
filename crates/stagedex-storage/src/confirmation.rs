//! Repeated reads, which tell damage in transit from the stored content.

use std::collections::BTreeMap;

use stagedex_core::{ErrorKind, Result};

/// Calls `read` once more if it reports a damaged object, since only the response may be damaged.
pub(crate) async fn confirm_damage<T, F: Future<Output = Result<T>>>(
    read: impl Fn() -> F,
) -> Result<T> {
    match read().await {
        Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => read().await,
        result => result,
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
