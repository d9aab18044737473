//! Cleanup against a query that waits for the store.

use serde_json::json;
use stagedex::api::{ErrorCode, QueryResponse};
use stagedex::client::ClientError;
use stagedex::local_cluster::Role;

use crate::common::fault_rules::RuleHandle;
use crate::common::wait::wait_until;
use crate::faults::cluster::{FaultCluster, SHORT_RETENTION, add_flags, decode_ids};
use crate::faults::expiry::{start_with_short_retention, wait_for_expiry_delay, wait_for_sweep};

/// No query has read this table, so its first query must read the store.
const COLD_TABLE: &str = "cold";
const ROW_COUNT: u64 = 500;

async fn prepare_table(cluster: &FaultCluster) -> RuleHandle {
    cluster.create_table(COLD_TABLE).await;
    cluster.append_ids(COLD_TABLE, 0..ROW_COUNT).await;
    cluster.hold_requests(|r| r.role == Role::QueryNode && r.is_get("/tables/cold/files/"))
}

async fn query_all_rows(cluster: &FaultCluster) -> Result<QueryResponse, ClientError> {
    let request = json!({"filter": "category >= 0", "limit": ROW_COUNT, "timeout_ms": 90_000});
    cluster.query(COLD_TABLE, request).await
}

async fn check_slow_query(supersede_version: impl AsyncFnOnce(&FaultCluster)) {
    let scenario = start_with_short_retention().await;
    let script = async {
        let reads = prepare_table(&scenario).await;
        let race_query = async {
            let key = reads.wait_for_request().await.get_key().to_owned();
            supersede_version(&scenario).await;
            wait_for_expiry_delay(&scenario).await;
            assert!(scenario.bucket.has_key(&key).await);
            drop(reads);
        };
        let (response, ()) = tokio::join!(query_all_rows(&scenario), race_query);
        assert_eq!(decode_ids(&response.unwrap()), Vec::from_iter(0..ROW_COUNT));
        wait_for_sweep(&scenario, COLD_TABLE).await;
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn slow_query_outlives_the_retention_of_its_version() {
    check_slow_query(async |cluster| {
        // Version 1 has no fragment.
        cluster.client.restore(COLD_TABLE, 1, false).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn slow_query_outlives_a_drop_of_its_table() {
    check_slow_query(async |cluster| cluster.client.drop_table(COLD_TABLE).await.unwrap()).await;
}

#[tokio::test]
async fn node_that_pauses_past_its_pin_reports_no_damage() {
    let cluster = FaultCluster::start(|o| add_flags(o, Role::Coordinator, &SHORT_RETENTION)).await;
    let node = cluster.get_process(Role::QueryNode, 0);
    let reads = prepare_table(&cluster).await;
    let expire_version = async {
        reads.wait_for_request().await;
        let client = cluster
            .processes
            .create_client_for(cluster.wait_for_leader().await.url);
        client.restore(COLD_TABLE, 1, false).await.unwrap();
        let rules = cluster.get_store_rules();
        wait_until("a pin", async || {
            let swaps = rules.list_requests(|r| r.is_of(&node) && r.is_put("/heads/cold"));
            swaps
                .iter()
                .any(|swap| swap.status.is_some_and(|status| status.is_success()))
        })
        .await;
        cluster.processes.pause_process(&node).await.unwrap();
        wait_until("the sweep of the pinned version", async || {
            client.run_cleanup(false).await.unwrap();
            cluster.bucket.list_keys("/cold/files/").await.is_empty()
        })
        .await;
        assert_eq!(cluster.release_hold(reads).await, 404);
        cluster.processes.resume_process(&node).await.unwrap();
    };
    let (result, ()) = tokio::join!(query_all_rows(&cluster), expire_version);
    // The query named no version, so it may start again on the latest one, which has no row.
    match result {
        Ok(response) => assert_eq!((response.version, decode_ids(&response)), (3, vec![])),
        Err(error) => assert!(error.is_retryable(), "{error:?}"),
    }
    let error = cluster
        .query(COLD_TABLE, json!({"version": 2}))
        .await
        .unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Expired), "{error}");
}
