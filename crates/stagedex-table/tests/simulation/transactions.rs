//! Opening and closing transactions, idempotency keys, and duplicated requests.

use bytes::Bytes;
use futures::future::{join, join_all};
use stagedex_core::{Error, ErrorKind};
use stagedex_table::*;

use crate::cluster::*;

async fn prepare_keyed_append(cluster: &Cluster, key: &str, body: &str) -> CommitRequest {
    let request = OpenRequest::new(Operation::Append, Some(key));
    let id = cluster.open_request(request).await.id;
    let rows = create_rows(cluster.write_file(id).await, 5);
    CommitRequest {
        fingerprint: Some(Fingerprint::compute(body.as_bytes())),
        ..CommitRequest::new(id, Change::Append(rows))
    }
}

#[test]
fn names_stay_text() {
    run_scenario(async |cluster| {
        let mut names = [
            "../heads/products",
            "Products",
            "a/b",
            "a%2Fb",
            "表 1",
            "..",
        ];
        for name in names {
            let created = cluster.client.create_table(name, "id", false, Some(name));
            assert_eq!(created.await.unwrap().version.number, 1);
        }
        cluster.client.drop_table(TABLE, None).await.unwrap();
        names.sort_unstable();
        assert_eq!(cluster.start_reader().1.list_tables().await.unwrap(), names);
    });
}

#[test]
fn refused_requests_change_nothing() {
    run_scenario(async |cluster| {
        let (client, head) = (&cluster.client, cluster.get_head());
        let repeated = client.create_table(TABLE, "id", true, None).await;
        assert_eq!(get_error_kind(repeated), ErrorKind::Conflict);
        let unnamed = client.create_table("", "id", true, None).await;
        assert_eq!(get_error_kind(unnamed), ErrorKind::InvalidInput);
        let missing = client.drop_table("missing", None).await;
        assert_eq!(get_error_kind(missing), ErrorKind::NotFound);
        let oversized = OpenRequest {
            description: vec![0; 65 << 10].into(),
            ..OpenRequest::new(Operation::Build, None)
        };
        let oversized = client.open(TABLE, oversized).await;
        assert_eq!(get_error_kind(oversized), ErrorKind::TooLarge);
        assert_eq!(cluster.get_head(), head);
        assert_eq!(
            cluster.simulation.object_store().list_paths("heads").len(),
            1
        );
    });
}

#[test]
fn one_of_concurrent_creates_wins() {
    run_scenario(async |cluster| {
        let creates = (0..8).map(|_| cluster.client.create_table("other", "id", true, None));
        let results = join_all(creates).await.into_iter();
        let errors: Vec<_> = results.filter_map(Result::err).map(|e| e.kind).collect();
        assert_eq!(errors, vec![ErrorKind::Conflict; 7]);
    });
}

#[test]
fn repeated_key_returns_first_result_after_spills_and_a_crash() {
    run_scenario(async |cluster| {
        let request = prepare_keyed_append(&cluster, "key/é", "body").await;
        let first = cluster.commit_transaction(request).await.unwrap();
        join_all((0..100).map(|_| cluster.append_rows(1))).await;
        cluster.run_cleanup_for(HOUR).await;
        cluster.get_coordinator().node.kill();
        cluster.start_leader(create_settings());
        assert!(!cluster.is_retained(first.version));

        let open = |operation| {
            cluster
                .client
                .open(TABLE, OpenRequest::new(operation, Some("key/é")))
        };
        let Ok(TransactionStatus::Closed(outcome)) = open(Operation::Append).await else {
            panic!("the repeat opened a transaction");
        };
        assert_eq!(
            outcome.replay_result(Fingerprint::compute(b"body")),
            Ok(first)
        );
        let other_body = outcome.replay_result(Fingerprint::compute(b"other"));
        assert_eq!(get_error_kind(other_body), ErrorKind::Conflict);
        let other_route = open(Operation::Upsert).await;
        assert_eq!(get_error_kind(other_route), ErrorKind::Conflict);
    });
}

#[test]
fn retry_does_not_wait_for_an_unresponsive_writer() {
    run_scenario(async |cluster| {
        let unresponsive = prepare_keyed_append(&cluster, "key", "body").await;
        let other_body = prepare_keyed_append(&cluster, "key", "other").await;
        let retry = prepare_keyed_append(&cluster, "key", "body").await;
        let result = cluster.commit_transaction(retry).await.unwrap();
        assert!(cluster.simulation.now() < SECOND * 2);
        assert_eq!(cluster.commit_transaction(unresponsive).await, Ok(result));
        let refused = cluster.commit_transaction(other_body).await;
        assert_eq!(get_error_kind(refused), ErrorKind::Conflict);
        assert_eq!(cluster.load_latest().await.count_live_rows(), 5);
    });
}

#[test]
fn key_of_a_build_is_bound_when_it_opens() {
    run_scenario(async |cluster| {
        let create_request = |body: &'static str| OpenRequest {
            fingerprint: Some(Fingerprint::compute(body.as_bytes())),
            description: body.into(),
            ..OpenRequest::new(Operation::Build, Some("key"))
        };
        let build = cluster.open_request(create_request("body")).await;
        assert_eq!(cluster.open_request(create_request("body")).await, build);
        let other = cluster.client.open(TABLE, create_request("other")).await;
        assert_eq!(get_error_kind(other), ErrorKind::Conflict);

        let cause = Rejection::Failed(Error::internal("task 3 failed"));
        let abort = cluster
            .client
            .abort(TABLE, build.id, cause.clone(), "counters".into());
        let outcome = abort.await.unwrap();
        assert_eq!(outcome.result, Err(cause));
        let repeat = cluster.client.open(TABLE, create_request("body")).await;
        assert_eq!(repeat, Ok(TransactionStatus::Closed(outcome)));
    });
}

#[test]
fn abort_that_races_a_commit_returns_the_winner() {
    run_scenario(async |cluster| {
        let mut committed_count = 0;
        for _ in 0..30 {
            let request = cluster.prepare_append(1).await;
            let cause = Rejection::Aborted("by the test".into());
            let abort = cluster
                .client
                .abort(TABLE, request.transaction, cause, Bytes::new());
            let (aborted, committed) = join(abort, cluster.commit_transaction(request)).await;
            assert_eq!(aborted.unwrap().to_result(), committed);
            committed_count += u64::from(committed.is_ok());
        }
        assert!((1..30).contains(&committed_count));
        assert_eq!(
            cluster.load_latest().await.count_live_rows(),
            committed_count
        );
    });
}

#[test]
fn delayed_copies_of_a_drop_spare_the_next_incarnation() {
    run_scenario(async |cluster| {
        let leader = cluster.get_coordinator().leader;
        let send = |command| {
            let table = TABLE.into();
            leader.handle_request(TableRequest { table, command })
        };
        let open = TableCommand::Open {
            request_id: 7,
            request: OpenRequest::new(Operation::Drop, None),
        };
        send(open.clone()).await.unwrap();
        let id = *cluster.get_head().transactions.keys().next().unwrap();
        let commit = TableCommand::Commit(CommitRequest::new(id, Change::Drop));
        let first = send(commit.clone()).await;
        let created = cluster.client.create_table(TABLE, "id", true, None).await;
        assert_eq!(send(commit.clone()).await, first);

        join_all((0..40).map(|_| cluster.append_rows(1))).await;
        cluster.append_rows(1).await;
        cluster.run_cleanup_for(HOUR * 3).await;
        send(open).await.unwrap();
        assert_eq!(get_error_kind(send(commit).await), ErrorKind::Unavailable);
        let latest = cluster.get_head().latest.unwrap();
        assert_eq!(latest.id.incarnation, created.unwrap().version.incarnation);
    });
}

#[test]
fn drop_aborts_builds_and_starts_a_new_incarnation() {
    run_scenario(async |cluster| {
        let old_version = cluster.append_rows(3).await;
        let build = cluster.prepare_build("index", &[0]).await;
        let coordinator = cluster.get_coordinator();
        coordinator.take_events();
        cluster.client.drop_table(TABLE, None).await.unwrap();
        let Some(LeaderEvent::Changed(state)) = coordinator.take_events().pop() else {
            panic!("the drop was not reported");
        };
        assert!(state.manifest.is_none());
        assert!(state.head.is_closed(build.transaction));
        let transaction = coordinator
            .leader
            .get_transaction(TABLE, build.transaction)
            .await;
        let Ok(TransactionState::Closed(outcome)) = transaction else {
            panic!("the build is not closed");
        };
        assert!(matches!(outcome.result, Err(Rejection::Aborted(_))));

        let created = cluster.client.create_table(TABLE, "id", true, None).await;
        assert_eq!(created.unwrap().version.number, 1);
        assert_eq!(
            get_error_kind(cluster.commit_transaction(build).await),
            ErrorKind::Conflict
        );
        let new_version = cluster.append_rows(1).await;
        assert_eq!(new_version.number, old_version.number);
        assert_ne!(new_version, old_version);
        assert_eq!(cluster.load_latest().await.fragments[0].id, 1);
        assert_eq!(coordinator.leader.list_builds(TABLE).await, Ok(Vec::new()));
    });
}

#[test]
fn build_outcomes_last_a_day() {
    run_scenario(async |cluster| {
        let request = CommitRequest {
            summary: "counters".into(),
            ..cluster.prepare_build("index", &[]).await
        };
        let outcome = cluster.client.commit_and_close(TABLE, request).await;
        join_all((0..40).map(|_| cluster.append_rows(1))).await;
        cluster.append_rows(1).await;
        cluster.run_cleanup_for(HOUR * 23).await;
        let leader = cluster.start_leader(create_settings()).leader;
        let expected = TransactionState::Closed(outcome.unwrap());
        let id = expected.transaction().id;
        assert_eq!(leader.get_transaction(TABLE, id).await.unwrap(), expected);
        assert_eq!(leader.list_builds(TABLE).await.unwrap(), [expected]);
        cluster.run_cleanup_for(HOUR * 2).await;
        assert_eq!(leader.list_builds(TABLE).await.unwrap(), []);
    });
}

#[test]
fn keys_of_a_dropped_table_are_refused_except_that_of_the_drop() {
    for spilled_count in [0, 40] {
        run_scenario(async move |cluster| {
            let client = &cluster.client;
            client.drop_table(TABLE, None).await.unwrap();
            let create = |key| client.create_table(TABLE, "id", true, key);
            create(Some("create")).await.unwrap();
            let append = prepare_keyed_append(&cluster, "append", "body").await;
            cluster.commit_transaction(append.clone()).await.unwrap();
            let build = OpenRequest {
                fingerprint: Some(Fingerprint::compute(b"body")),
                ..OpenRequest::new(Operation::Build, Some("build"))
            };
            cluster.open_request(build.clone()).await;
            join_all((0..spilled_count).map(|_| cluster.append_rows(1))).await;
            client.drop_table(TABLE, Some("drop")).await.unwrap();

            for is_recreated in [false, true] {
                if is_recreated {
                    create(None).await.unwrap();
                }
                let repeat = OpenRequest::new(Operation::Append, Some("append"));
                for error in [
                    create(Some("create")).await.unwrap_err(),
                    client.open(TABLE, repeat).await.unwrap_err(),
                    client.open(TABLE, build.clone()).await.unwrap_err(),
                    (client.keep_alive(TABLE, append.transaction).await).unwrap_err(),
                ] {
                    assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
                    assert!(error.message.contains("dropped"), "{error}");
                }
                client.drop_table(TABLE, Some("drop")).await.unwrap();
                assert_eq!(cluster.get_head().latest.is_some(), is_recreated);
            }
        });
    }
}

#[test]
fn overlapping_repeats_of_a_drop_both_succeed() {
    run_scenario(async |cluster| {
        let open = |key| cluster.open_request(OpenRequest::new(Operation::Drop, key));
        let mut results = Vec::new();
        let keys = [Some("drop"), Some("drop"), Some("other"), None];
        for transaction in join_all(keys.map(open)).await {
            let request = CommitRequest {
                fingerprint: Some(Fingerprint::compute(b"body")),
                ..CommitRequest::new(transaction.id, Change::Drop)
            };
            results.push(cluster.commit_transaction(request).await);
        }
        assert_eq!(results[0], results[1]);
        let successes = results.iter().map(Result::is_ok);
        assert_eq!(Vec::from_iter(successes), [true, true, false, false]);
    });
}

#[test]
fn aborted_append_in_parts_releases_its_key() {
    run_scenario(async |cluster| {
        let request = OpenRequest {
            fingerprint: Some(Fingerprint::compute(b"parts")),
            ..OpenRequest::new(Operation::Append, Some("key"))
        };
        let aborted = cluster.open_request(request.clone()).await;
        join_all((0..1100).map(|_| cluster.append_rows(1))).await;
        cluster.run_cleanup_for(HOUR).await;
        assert!(cluster.get_head().is_closed(aborted.id));
        let repeat = cluster.open_request(request.clone()).await;
        join_all((0..1100).map(|_| cluster.append_rows(1))).await;
        cluster.append_rows(1).await;
        cluster.simulation.sleep(HOUR * 3).await;
        let rows = create_rows(cluster.write_file(repeat.id).await, 5);
        let commit = CommitRequest::new(repeat.id, Change::Append(rows));
        let outcome = cluster.client.commit_and_close(TABLE, commit).await;
        let expected = TransactionStatus::Closed(outcome.unwrap());

        // The expiry of the aborted transaction's outcome must leave the key bound.
        join_all((0..100).map(|_| cluster.append_rows(1))).await;
        cluster.append_rows(1).await;
        cluster.run_cleanup().await;
        let leader = cluster.get_coordinator().leader;
        let forgotten = leader.get_transaction(TABLE, aborted.id).await;
        assert_eq!(get_error_kind(forgotten), ErrorKind::Unavailable);
        assert_eq!(cluster.client.open(TABLE, request).await, Ok(expected));
    });
}

#[test]
fn creation_and_a_write_of_its_table_may_share_a_key() {
    run_scenario(async |cluster| {
        let (client, key) = (&cluster.client, Some("job"));
        let created = client.create_table("other", "id", true, key).await.unwrap();
        let restored = client.restore_table("other", 1, key).await.unwrap();
        assert_eq!(restored.version.number, 2);
        // The second repeats find their outcomes in the archive.
        for _ in 0..2 {
            assert_eq!(
                client.create_table("other", "id", true, key).await,
                Ok(created)
            );
            assert_eq!(client.restore_table("other", 1, key).await, Ok(restored));
            for _ in 0..40 {
                client.restore_table("other", 1, None).await.unwrap();
            }
        }
    });
}
