//! Submission, conflicts, abort and retry.

use std::sync::Arc;
use std::time::Duration;

use stagedex_build::{
    AttemptOutcome, BuildRequest, BuildState, BuildStatus, IndexDefinition, LogEntry,
    SegmentPlanner,
};
use stagedex_core::{ErrorKind, IndexSpec, PlanRequest, QueryBytes, Result, TaskGraph};
use stagedex_simulated_cluster::{FakePlanner, create_build_request};
use stagedex_simulation::Fault;
use stagedex_table::Manifest;

use crate::builds::fixture::*;

async fn submit_request(cluster: &Fixture, request: &BuildRequest) -> Result<BuildStatus> {
    let submit = cluster.call_leader(|leader| {
        let request = request.clone();
        async move { leader.submit_build(TABLE, request, Some("key")).await }
    });
    submit.await
}

async fn retry_build(cluster: &Fixture, build_id: &str) -> Result<BuildStatus> {
    let retry = cluster.call_leader(|leader| {
        let build_id = build_id.to_owned();
        async move { leader.retry_build(TABLE, &build_id, Some("retry")).await }
    });
    retry.await
}

#[test]
fn build_commits_all_indexes_in_one_version() {
    run_scenario(SMALL, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        let status = cluster.expect_commit(&build_id).await;
        assert_eq!(
            (status.base_version, status.committed_version),
            (2, Some(3))
        );
        let stages = status
            .stages
            .iter()
            .map(|stage| (stage.name.as_str(), stage.task_count));
        let expected = [
            ("train", 1),
            ("shuffle", 8),
            ("partition", 8),
            ("collect", 2),
            ("scan", 8),
        ];
        assert_eq!(stages.collect::<Vec<_>>(), expected);
        assert!(status.stages[0].end_ms.unwrap() <= status.stages[1].start_ms.unwrap());
        assert!(status.stages[1].task_time_ms >= 8 * 500);
        let leader = cluster.wait_for_leader().await;
        let timeline =
            leader.call(|leader| async move { leader.get_timeline(TABLE, &build_id).await });
        let attempts = timeline.await.unwrap().unwrap().attempts;
        assert_eq!(attempts.len() as u64, status.attempt_count);
        assert_eq!(
            attempts
                .iter()
                .filter(|a| a.outcome == AttemptOutcome::Accepted)
                .count(),
            27
        );
        cluster.expect_no_orphans().await;
    });
}

#[test]
fn seed_replays_identically() {
    let run = || {
        run_once(1, SMALL, async |cluster| {
            let build_id = cluster.submit_default_build().await;
            cluster
                .wait_for_stage("shuffle")
                .await
                .worker
                .pause_for(PAUSE);
            cluster.wait_for_leader().await.node.kill();
            cluster.expect_commit(&build_id).await;
            cluster.simulation.get_trace_hash()
        })
    };
    assert_eq!(run(), run());
}

#[test]
fn build_of_empty_table_commits() {
    run_scenario(
        Shape {
            row_count: 0,
            ..SMALL
        },
        async |cluster| {
            cluster.time_build().await;
        },
    );
}

#[test]
fn build_waits_for_its_first_worker() {
    run_scenario(
        Shape {
            worker_count: 0,
            ..SMALL
        },
        async |cluster| {
            let build_id = cluster.submit_default_build().await;
            cluster.sleep(PAUSE).await;
            cluster.add_worker();
            cluster.expect_commit(&build_id).await;
        },
    );
}

#[test]
fn invalid_request_changes_nothing() {
    run_scenario(SMALL, async |cluster| {
        let head = cluster.get_head(TABLE);
        let mut unknown_column = create_build_request(&["scalar"]);
        unknown_column.indexes[0] = IndexDefinition::Scalar {
            name: "scalar".into(),
            column: "price".into(),
        };
        let empty_tasks = BuildRequest {
            task_row_count: Some(0),
            ..create_build_request(&INDEXES)
        };
        for (request, expected) in [
            (unknown_column, "price"),
            (empty_tasks, "task_row_count"),
            (create_build_request(&[]), "indexes"),
            (create_build_request(&[""]), "name"),
            (create_build_request(&["twice", "twice"]), "twice"),
        ] {
            let error = submit_request(cluster, &request).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::InvalidInput);
            assert!(error.message.contains(expected), "{error}");
        }
        let error = cluster.submit_build("unknown", &INDEXES).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::NotFound);
        for build_id in ["", "7-ff", "1-0"] {
            let error = cluster.abort_build(TABLE, build_id).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::NotFound);
        }
        assert_eq!(cluster.get_head(TABLE), head);
    });
}

#[test]
fn idempotency_key_returns_first_build_across_leaders() {
    run_scenario(SMALL, async |cluster| {
        let request = create_build_request(&INDEXES);
        let first = submit_request(cluster, &request).await.unwrap();
        cluster.wait_for_leader().await.node.kill();
        assert_eq!(
            submit_request(cluster, &request).await.unwrap().build_id,
            first.build_id
        );
        let committed = cluster.expect_commit(&first.build_id).await;
        assert_eq!(submit_request(cluster, &request).await.unwrap(), committed);
        let error = submit_request(cluster, &create_build_request(&["other"]))
            .await
            .unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict);
    });
}

#[test]
fn repeated_request_gets_its_first_build_although_it_could_not_be_planned_now() {
    run_scenario(SMALL, async |cluster| {
        cluster.time_build().await;
        let request = create_build_request(&[]);
        let first = submit_request(cluster, &request).await.unwrap();
        let committed = cluster.expect_commit(&first.build_id).await;
        let invalid = submit_request(cluster, &create_build_request(&[""])).await;
        assert_eq!(invalid.unwrap_err().kind, ErrorKind::Conflict);
        let client = cluster.create_client(&cluster.simulation.test_node());
        for name in INDEXES {
            client.drop_index(TABLE, name, None).await.unwrap();
        }
        let without_key = cluster.submit_build(TABLE, &[]).await;
        assert_eq!(without_key.unwrap_err().kind, ErrorKind::InvalidInput);
        assert_eq!(submit_request(cluster, &request).await, Ok(committed));
        client.drop_table(TABLE, None).await.unwrap();
        let dropped = submit_request(cluster, &request).await;
        assert_eq!(dropped.unwrap_err().kind, ErrorKind::Conflict);
        let other = cluster.submit_build(TABLE, &INDEXES).await;
        assert_eq!(other.unwrap_err().kind, ErrorKind::NotFound);
    });
}

#[test]
fn one_of_eight_racing_builds_commits() {
    run_scenario(
        Shape {
            worker_count: 40,
            row_count: 200,
            ..SMALL
        },
        async |cluster| {
            let submit = |_| {
                let fixture = Fixture(cluster.0.clone());
                cluster
                    .simulation
                    .spawn(async move { fixture.submit_default_build().await })
            };
            let mut statuses = Vec::new();
            for submission in (0..8).map(submit).collect::<Vec<_>>() {
                let build_id = submission.await.unwrap();
                statuses.push(cluster.wait_for_build(TABLE, &build_id).await.unwrap());
            }
            let (winners, losers): (Vec<_>, Vec<_>) = statuses
                .into_iter()
                .partition(|status| status.state == BuildState::Committed);
            assert_eq!(winners.len(), 1);
            for loser in &losers {
                assert_eq!(loser.state, BuildState::Conflict);
                assert!(loser.error.as_ref().unwrap().contains(&winners[0].build_id));
            }
            cluster.sleep(LEASE_TIMEOUT).await;
            cluster.expect_no_orphans().await;
            let retried = retry_build(cluster, &losers[0].build_id).await.unwrap();
            assert_eq!(
                cluster.expect_commit(&retried.build_id).await.base_version,
                3
            );
        },
    );
}

#[test]
fn builds_of_other_indexes_both_commit() {
    run_scenario(SMALL, async |cluster| {
        let first = cluster.submit_build(TABLE, &["vector"]).await.unwrap();
        let second = cluster.submit_build(TABLE, &["scalar"]).await.unwrap();
        cluster.expect_commit(&first.build_id).await;
        cluster.expect_commit(&second.build_id).await;
        assert_eq!(cluster.verify_latest().await.indexes.len(), 2);
    });
}

#[test]
fn aborted_build_frees_workers_and_can_be_retried() {
    run_scenario(SMALL, async |cluster| {
        let build_id = cluster.submit_default_build().await;
        cluster.wait_for_stage("partition").await;
        assert_eq!(
            retry_build(cluster, &build_id).await.unwrap_err().kind,
            ErrorKind::Conflict
        );
        let status = cluster.abort_build(TABLE, &build_id).await.unwrap();
        assert_eq!(status.state, BuildState::Aborted);
        cluster.sleep(Duration::from_millis(1)).await;
        let workers = cluster
            .wait_for_leader()
            .await
            .coordinator
            .list_workers()
            .unwrap();
        assert_eq!(
            workers
                .iter()
                .filter(|worker| worker.tasks.is_empty())
                .count(),
            4
        );
        cluster.sleep(LEASE_TIMEOUT).await;
        cluster.expect_no_orphans().await;
        let retried = retry_build(cluster, &build_id).await.unwrap().build_id;
        assert_eq!(
            retry_build(cluster, &build_id).await.unwrap().build_id,
            retried
        );
        cluster.expect_commit(&retried).await;
        let builds = cluster.call_leader(|leader| async move { leader.list_builds(TABLE).await });
        let states: Vec<_> = builds
            .await
            .unwrap()
            .iter()
            .map(|build| build.state)
            .collect();
        assert_eq!(states, [BuildState::Aborted, BuildState::Committed]);
    });
}

#[test]
fn abort_that_races_commit_returns_the_winner() {
    let run_race = |seed: u64, delay_ms: u64| {
        run_once(seed, SMALL, async |cluster| {
            let store = cluster.simulation.object_store();
            let seal = store.add_rule(Fault::Delay(Duration::ZERO), |request| {
                decode_entries(request).contains(&LogEntry::Seal)
            });
            let build_id = cluster.submit_default_build().await;
            seal.wait_until_matched().await;
            cluster.sleep(Duration::from_millis(delay_ms)).await;
            let state = cluster.abort_build(TABLE, &build_id).await.unwrap().state;
            cluster.sleep(PAUSE).await;
            cluster.expect_state(&build_id, state).await;
            let has_indexes = !cluster.verify_latest().await.indexes.is_empty();
            assert_eq!(has_indexes, state == BuildState::Committed);
            cluster.expect_no_orphans().await;
            state
        })
    };
    let states: Vec<_> = (0..60)
        .map(|step| run_race(step, step / 10 * step))
        .collect();
    assert!(states.contains(&BuildState::Aborted) && states.contains(&BuildState::Committed));
}

#[test]
fn commit_with_lost_response_is_committed_once() {
    run_scenario(SMALL, async |cluster| {
        let rule = cluster
            .simulation
            .object_store()
            .add_rule(Fault::ApplyThenFail, is_commit_swap);
        cluster.time_build().await;
        assert_eq!(rule.match_count(), 1);
        assert_eq!(cluster.verify_latest().await.version.number, 3);
    });
}

#[test]
fn restore_and_drop_end_a_running_build() {
    run_scenario(SMALL, async |cluster| {
        let client = cluster.create_client(&cluster.simulation.test_node());
        let build_id = cluster.submit_default_build().await;
        client.restore_table(TABLE, 2, None).await.unwrap();
        let status = cluster.expect_state(&build_id, BuildState::Conflict).await;
        assert!(
            status.attempt_count < 27,
            "the conflict must end the build early"
        );
        cluster.submit_default_build().await;
        client.drop_table(TABLE, None).await.unwrap();
        cluster.sleep(Duration::from_millis(1)).await;
        let workers = cluster
            .wait_for_leader()
            .await
            .coordinator
            .list_workers()
            .unwrap();
        assert!(workers.iter().all(|worker| worker.tasks.is_empty()));
    });
}

#[test]
fn status_is_answered_while_the_commit_waits_for_the_store() {
    run_scenario(SMALL, async |cluster| {
        let store = cluster.simulation.object_store();
        let commit = store.add_persistent_rule(Fault::HoldRequest, is_commit_swap);
        let build_id = cluster.submit_default_build().await;
        commit.wait_until_matched().await;
        let (start_time, id) = (cluster.simulation.now(), build_id.clone());
        let leader = cluster.wait_for_leader().await;
        let responses = leader.call(|leader| async move {
            (
                leader.get_build(TABLE, &id).await.unwrap(),
                leader.list_builds(TABLE).await.unwrap(),
            )
        });
        let (status, builds) = responses.await.unwrap();
        assert!(cluster.simulation.now() - start_time < Duration::from_secs(2));
        assert_eq!(status.state, BuildState::Running);
        assert_eq!(builds, [status]);
        commit.release();
        cluster.expect_commit(&build_id).await;
    });
}

struct PanickingCatchUpPlanner;

impl SegmentPlanner for PanickingCatchUpPlanner {
    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph> {
        assert!(request.base_segment.is_none(), "this panic is expected");
        FakePlanner.plan_segment(request)
    }

    fn shares_model(&self, spec: &IndexSpec) -> bool {
        FakePlanner.shares_model(spec)
    }

    fn estimate_query_bytes(&self, spec: &IndexSpec, manifest: &Manifest) -> QueryBytes {
        FakePlanner.estimate_query_bytes(spec, manifest)
    }
}

#[test]
fn panic_of_planner_fails_the_build() {
    run_once(0, SMALL, async |cluster| {
        let mut cluster = Fixture(cluster.0.clone());
        cluster.0.options.planner = Arc::new(PanickingCatchUpPlanner);
        let leader = cluster.wait_for_leader().await.node;
        leader.kill();
        cluster.add_coordinator_at(leader.name());
        let build_id = cluster.submit_default_build().await;
        cluster.wait_for_stage("train").await;
        cluster.append_fragment(10).await;
        let status = cluster.expect_state(&build_id, BuildState::Failed).await;
        assert!(status.error.unwrap().contains("panicked"));
    });
}
