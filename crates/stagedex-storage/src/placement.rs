//! Spreads a series of new files evenly over the endpoints.
//!
//! A path's hash selects its endpoint. With a few files for each endpoint, the busiest one gets two
//! or three times the mean, and a stage waits for it. A writer therefore picks, among equivalent
//! paths, one that hashes to the next endpoint in turn. Readers need only the path.

use twox_hash::XxHash3_64;

use crate::Store;

impl Store {
    /// Returns `create_path(prefix)` for a short `prefix` of the file's name, which is empty if
    /// the store has one endpoint. Consecutive values of `ordinal` in one `series` get different
    /// endpoints. The result depends only on the arguments and the number of endpoints.
    pub fn choose_path(
        &self,
        series: &str,
        ordinal: u64,
        create_path: impl Fn(&str) -> String,
    ) -> String {
        let endpoint_count = self.shared.endpoints.len() as u64;
        // Each round starts elsewhere, or tasks that read every n-th file would share an endpoint.
        let rotation = XxHash3_64::oneshot_with_seed(ordinal / endpoint_count, series.as_bytes());
        let endpoint = (ordinal % endpoint_count + rotation % endpoint_count) % endpoint_count;
        let mut path = create_path("");
        let mut variant = 0u64;
        while self.select_endpoint(&path) as u64 != endpoint {
            variant += 1;
            path = create_path(&format!("v{variant}-"));
        }
        path
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use stagedex_core::SystemEnvironment;

    use super::*;
    use crate::clients::Clients;

    #[test]
    fn series_fills_all_endpoints_equally() {
        let clients = Clients::from_clients((0..100).map(|_| Arc::new(InMemory::new()) as _));
        let store = Store::from_clients(None, clients, String::new(), Arc::new(SystemEnvironment));
        let mut file_counts = [0; 100];
        for ordinal in 0..400 {
            let path = store.choose_path("part", ordinal, |prefix| format!("{prefix}{ordinal}"));
            file_counts[store.select_endpoint(&path)] += 1;
        }
        assert_eq!(file_counts, [4; 100]);
    }

    #[test]
    fn single_endpoint_keeps_the_name() {
        let path = Store::new_in_memory().choose_path("part", 7, |prefix| format!("a/{prefix}b"));
        assert_eq!(path, "a/b");
    }
}
