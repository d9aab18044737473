//! Outages, throttling, and writes whose success is reported as a failure.

use std::time::Duration;

use serde_json::json;
use stagedex::local_cluster::Role;
use stagedex_check::history::BuildState;

use crate::common::fault_proxy::LinkState;
use crate::common::fault_rules::Fault;
use crate::common::wait::{WAIT_TIMEOUT, wait_until};
use crate::faults::cluster::{SHORT_LEASE, TABLE, add_flags};
use crate::faults::holds::{SHUFFLE_FILE, is_closing_swap};
use crate::faults::scenario::Scenario;

/// Longer than the lease timeout, so that the leader steps down.
const OUTAGE_MS: u64 = 3000;

/// `link_state` is that of all links to the store during the outage; `None` kills the store.
async fn check_outage(link_state: Option<LinkState>) {
    let scenario = Scenario::start(|options| add_flags(options, Role::Coordinator, &[SHORT_LEASE]));
    let scenario = scenario.await;
    let script = async {
        let request = json!({"vector": vec![0.5; 16], "text": "w1"});
        let expected = scenario.query(TABLE, request.clone()).await.unwrap();
        let (build_id, hold) = scenario.start_held_build(SHUFFLE_FILE).await;
        let serve_stale_queries = async {
            drop(hold);
            wait_until("a stale response", async || {
                let response = scenario.query(TABLE, request.clone()).await.unwrap();
                assert_eq!(response.rows.get(), expected.rows.get());
                response.staleness_ms >= OUTAGE_MS
            })
            .await;
        };
        match link_state {
            None => {
                let store = scenario.get_process(Role::Store, 0);
                scenario.restart_around(&store, serve_stale_queries).await;
            }
            Some(state) => {
                let proxies = scenario.network.list_store_proxies();
                proxies.iter().for_each(|proxy| proxy.set_link_state(state));
                serve_stale_queries.await;
                for proxy in &proxies {
                    assert!(proxy.get_disruption_count() > 0);
                    proxy.set_link_state(LinkState::Open);
                }
            }
        }
        scenario.append_rows(50).await;
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn build_and_queries_survive_a_crash_of_the_store() {
    check_outage(None).await;
}

#[tokio::test]
async fn build_and_queries_survive_cut_connections_to_the_store() {
    check_outage(Some(LinkState::Cut)).await;
}

#[tokio::test]
async fn build_and_queries_survive_an_unresponsive_store() {
    check_outage(Some(LinkState::BlackHole)).await;
}

#[tokio::test]
async fn build_status_is_a_retryable_error_while_the_store_is_unresponsive() {
    let scenario = Scenario::start(|options| add_flags(options, Role::Coordinator, &[SHORT_LEASE]));
    let scenario = scenario.await;
    let script = async {
        let (build_id, outputs) = scenario.start_held_build(SHUFFLE_FILE).await;
        let leader = scenario.get_process(Role::Coordinator, 0);
        let commit = scenario.hold_commit(&leader, &build_id);
        drop(outputs);
        commit.wait_for_request().await;
        let proxies = scenario.network.list_store_proxies();
        let set_link_states = |state| proxies.iter().for_each(|proxy| proxy.set_link_state(state));
        set_link_states(LinkState::BlackHole);

        let expect_errors = async |role| {
            let url = scenario.get_process(role, 0).url.unwrap();
            let client = scenario.processes.create_client_for([url]);
            let client = client.with_retry_timeout(Duration::ZERO);
            let (status, list, timeline) = tokio::join!(
                client.get_build(TABLE, &build_id),
                client.list_builds(TABLE),
                client.get_timeline(TABLE, &build_id),
            );
            for error in [
                status.unwrap_err(),
                list.unwrap_err(),
                timeline.unwrap_err(),
            ] {
                assert_eq!(error.get_status(), Some(503), "{error}");
                assert!(error.is_retryable());
                assert!(error.to_string().contains("unknown after 5s"), "{error}");
            }
        };
        let run_outage = async {
            expect_errors(Role::Coordinator).await;
            expect_errors(Role::QueryNode).await;
            // By its end, the outage has outlasted two polls, and so the client's `retry_timeout`.
            expect_errors(Role::Coordinator).await;
            set_link_states(LinkState::Open);
            drop(commit);
        };
        let client = scenario.client.clone();
        let client = client.with_retry_timeout(Duration::from_secs(1));
        let wait = client.wait_for_build(TABLE, &build_id, |_| ());
        let (build, ()) = tokio::join!(tokio::time::timeout(WAIT_TIMEOUT, wait), run_outage);
        let build = build.expect("the build did not end").unwrap();
        assert!(build.committed_version.is_some(), "{build:?}");
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn every_role_survives_throttling() {
    let scenario = Scenario::start(|_| ()).await;
    let script = async {
        let rules = scenario.get_store_rules();
        let throttle = rules.inject_fault(Fault::Throttle, |request| request.id % 3 == 0);
        let build_id = scenario.start_build().await;
        scenario.change_rows(0).await;
        scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
        scenario.run_cleanup(TABLE).await;
        for role in [Role::Coordinator, Role::Worker, Role::QueryNode] {
            assert!(
                throttle
                    .list_requests()
                    .iter()
                    .any(|request| request.role == role)
            );
        }
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn write_that_is_applied_but_gets_500_takes_effect_once() {
    let scenario = Scenario::start(|_| ()).await;
    let script = async {
        // The first attempt of each write fails: swaps, log records, manifests and files.
        let mut seen = std::collections::BTreeSet::new();
        let rules = scenario.get_store_rules();
        let failures = rules.inject_fault(Fault::FailAfterApplying, move |request| {
            request.is_put("") && seen.insert((request.target.clone(), request.body.clone()))
        });
        let version = scenario.append_rows(50).await;
        scenario.change_rows(0).await;
        let build_id = scenario.start_build().await;
        let build = scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
        assert_eq!(build.committed_version, Some(version + 4));

        let requests = failures.list_requests();
        for pattern in ["/heads/", "/logs/", "/metadata/", SHUFFLE_FILE] {
            let mut writes = requests.iter().filter(|request| request.is_put(pattern));
            assert!(
                writes.any(|write| write.status.is_some_and(|s| s.is_success())),
                "{pattern}"
            );
        }
    };
    scenario.run_script(script).await;
}

#[tokio::test]
async fn commit_that_is_applied_as_its_leader_dies_is_reported_once() {
    let scenario = Scenario::start(|_| ()).await;
    let script = async {
        let (build_id, outputs) = scenario.start_held_build(SHUFFLE_FILE).await;
        let (rules, id) = (scenario.get_store_rules(), build_id.clone());
        let commit = rules.inject_fault(Fault::HoldResponse, move |r| is_closing_swap(r, &id));
        drop(outputs);
        assert_eq!(
            rules
                .wait_for_status(&commit.wait_for_request().await)
                .await,
            200
        );
        let leader = scenario.get_process(Role::Coordinator, 0);
        scenario
            .restart_around(&leader, async { drop(commit) })
            .await;

        let build = scenario
            .expect_outcome(&build_id, BuildState::Committed)
            .await;
        assert_eq!(build.committed_version, Some(build.base_version + 1));
        assert_eq!(scenario.append_rows(10).await, build.base_version + 2);
    };
    scenario.run_script(script).await;
}
