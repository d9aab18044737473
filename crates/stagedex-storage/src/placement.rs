//! Spreads a series of new files evenly over the endpoints.
//!
//! A path's hash selects its endpoint. With a few files for each endpoint, the busiest one gets two
//! or three times the mean, and a stage waits for it. A writer therefore picks, among equivalent
//! paths, one that hashes to the next endpoint in turn. Readers need only the path.

use std::future::pending;
use std::time::Duration;

use twox_hash::XxHash3_64;

use crate::Store;

/// An endpoint keeps its turn unless another answers sooner by more than this.
const RESPONSE_MARGIN: Duration = Duration::from_millis(10);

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
        self.find_path(self.choose_endpoint(series, ordinal), create_path)
    }

    /// Like [`Self::choose_path`], but takes a random other endpoint if that answers a small request
    /// sooner. A slow or busy endpoint then gets neither the write nor the file's reads.
    /// See `journal/fleet-critical-path.md`.
    pub async fn choose_responsive_path(
        &self,
        series: &str,
        ordinal: u64,
        create_path: impl Fn(&str) -> String,
    ) -> String {
        let (environment, endpoint_count) = (self.environment(), self.count_endpoints());
        let preferred = self.choose_endpoint(series, ordinal);
        if endpoint_count == 1 {
            return self.find_path(preferred, create_path);
        }
        let offset = 1 + environment.generate_random() as usize % (endpoint_count - 1);
        let alternative = (preferred + offset) % endpoint_count;
        let probe_alternative = async {
            environment.sleep(RESPONSE_MARGIN).await;
            if self.check_endpoint(alternative).await.is_err() {
                pending().await
            }
        };
        let endpoint = tokio::select! {
            biased;
            // After an error, the upload reports its cause.
            _ = self.check_endpoint(preferred) => preferred,
            () = probe_alternative => alternative,
        };
        self.find_path(endpoint, create_path)
    }

    fn choose_endpoint(&self, series: &str, ordinal: u64) -> usize {
        let endpoint_count = self.count_endpoints() as u64;
        // Each round starts elsewhere, or tasks that read every n-th file would share an endpoint.
        let rotation = XxHash3_64::oneshot_with_seed(ordinal / endpoint_count, series.as_bytes());
        ((ordinal % endpoint_count + rotation % endpoint_count) % endpoint_count) as usize
    }

    fn find_path(&self, endpoint: usize, create_path: impl Fn(&str) -> String) -> String {
        let mut path = create_path("");
        let mut variant = 0u64;
        while self.select_endpoint(&path) != endpoint {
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
