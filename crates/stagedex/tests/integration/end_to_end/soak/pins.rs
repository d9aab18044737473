//! Checks that a version stays readable for the default `--pin-ttl` after a query used it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use super::{RUN_DURATION, repeat_until};
use crate::common::wait::wait_until;
use crate::end_to_end::cluster::{TABLE, TestCluster};

const PIN_TTL: Duration = Duration::from_mins(10);
const TIME_BETWEEN_PROBES: Duration = Duration::from_secs(37);

/// An exact query, and its answer from the version that was the latest.
pub struct UsedVersion {
    number: u64,
    request: Value,
    rows: Vec<Value>,
}

impl UsedVersion {
    pub async fn query_latest(cluster: &TestCluster, query_index: u64) -> Self {
        let vector = cluster.generator.generate_vector_query(query_index);
        let request = json!({"vector": vector, "exhaustive": true, "columns": ["title"]});
        let response = cluster.query(request.clone()).await;
        Self {
            number: response.version,
            request,
            rows: response.decode_rows().unwrap(),
        }
    }

    pub async fn list_files(&self, cluster: &TestCluster) -> BTreeSet<String> {
        let list = cluster.client.list_files(TABLE, Some(self.number)).await;
        let files = list.unwrap().files.into_iter();
        files.map(|file| file.path).collect()
    }

    /// Uses the version once in each `PIN_TTL`.
    pub async fn renew_pin_until(&self, cluster: &TestCluster, deadline: Instant) {
        let read = async |_| self.assert_readable(cluster).await;
        let read_count = repeat_until(deadline, PIN_TTL, read).await;
        self.assert_readable(cluster).await;
        println!(
            "one version answered {} times, 10 minutes apart",
            read_count + 1
        );
    }

    /// Repeats the query, and runs `verify`, which reads every file from the store.
    async fn assert_readable(&self, cluster: &TestCluster) {
        let mut request = self.request.clone();
        request["version"] = self.number.into();
        let request = serde_json::from_value(request).unwrap();
        let response = cluster.client.query(TABLE, &request).await.unwrap();
        assert_eq!(response.decode_rows::<Value>().unwrap(), self.rows);
        let verification = cluster.client.verify(TABLE, Some(self.number)).await;
        assert!(verification.as_ref().unwrap().ok, "{verification:?}");
    }
}

/// Uses a version once, and next reads it `PIN_TTL` after it was superseded. The probes overlap,
/// and their period covers every phase of the cleanup passes.
pub async fn read_superseded_versions(cluster: &TestCluster, deadline: Instant) {
    let probe_count = ((RUN_DURATION - PIN_TTL).as_secs() / TIME_BETWEEN_PROBES.as_secs()) as u32;
    let probes = (0..probe_count).map(|index| async move {
        sleep_until(deadline - RUN_DURATION + TIME_BETWEEN_PROBES * index).await;
        let used = UsedVersion::query_latest(cluster, index.into()).await;
        let get_latest = async || cluster.client.get_table(TABLE, None).await.unwrap().version;
        wait_until("a newer version", async || get_latest().await > used.number).await;
        sleep(PIN_TTL).await;
        used.assert_readable(cluster).await;
    });
    join_all(probes).await;
    println!("{probe_count} versions answered 10 minutes after they were superseded");
}
