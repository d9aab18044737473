//! Helpers for tests in which versions expire.

use stagedex_check::Timers;

use crate::common::wait::wait_until;
use crate::faults::cluster::FaultCluster;
use crate::faults::scenario::{Scenario, ScenarioOptions};

pub async fn start_with_short_retention() -> Scenario {
    let mut options = ScenarioOptions::default();
    options.timers = Timers {
        pin_ttl_ms: 1000,
        version_retention_ms: 0,
        ..options.timers
    };
    Scenario::start_with(options, |_| ()).await
}

/// Runs cleanup until `table` has no data or index file.
pub async fn wait_for_sweep(cluster: &FaultCluster, table: &str) {
    wait_until("the sweep of the table's files", async || {
        cluster.run_cleanup(table).await;
        let keys = cluster.bucket.list_keys(&format!("/{table}/files/")).await;
        keys.is_empty()
    })
    .await;
}

/// Runs cleanup until every superseded version that nothing protects has been swept. The sweep of
/// a control table, which is dropped now, shows when that is.
pub async fn wait_for_expiry_delay(cluster: &FaultCluster) {
    const CONTROL_TABLE: &str = "control";
    cluster.create_table(CONTROL_TABLE).await;
    cluster.append_ids(CONTROL_TABLE, 0..10).await;
    cluster.run_cleanup(CONTROL_TABLE).await;
    cluster.client.drop_table(CONTROL_TABLE).await.unwrap();
    wait_for_sweep(cluster, CONTROL_TABLE).await;
}
