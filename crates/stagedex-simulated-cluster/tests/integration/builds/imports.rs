//! Imports into a table that has indexes.

use std::time::Duration;

use futures::future::join_all;
use stagedex_build::{BuildState, ImportRequest, LogEntry};
use stagedex_core::{ErrorKind, Result, codec};
use stagedex_simulation::Fault;
use stagedex_table::{Fingerprint, Head, OpenRequest, Operation, Rejection, TransactionState};

use crate::builds::fixture::*;

async fn submit_import(cluster: &Fixture, task_count: u32) -> String {
    let submit = cluster.call_leader(|leader| async move {
        let request = ImportRequest {
            source: task_count.to_string(),
            ..ImportRequest::default()
        };
        leader.submit_import(TABLE, request, Some("import")).await
    });
    submit.await.unwrap().build_id
}

#[test]
fn import_commits_with_loaded_segments_in_every_shard() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        cluster.append_fragment(800).await;
        cluster
            .build_shards(&["vector", "vector2", "scalar"], Some(2))
            .await;
        cluster.tier.lock().load_time = LEASE_TIMEOUT;
        let manifest = cluster
            .load_committed_manifest(&submit_import(cluster, 4).await)
            .await;
        assert!(is_fully_covered(&manifest));
        assert_eq!(manifest.count_live_rows(), 2000);
        assert!(
            manifest
                .compute_layout()
                .shards()
                .iter()
                .all(|shard| shard.fragments.len() == 5)
        );
        assert!(
            manifest
                .fragments
                .iter()
                .all(|f| !f.derived_files.is_empty())
        );
        assert_eq!(cluster.find_files("-model").len(), 2);
        let tier = cluster.tier.lock();
        for file in manifest
            .indexes
            .iter()
            .flat_map(|index| index.iterate_files())
        {
            assert!(tier.file_times[&file.path].1 <= cluster.simulation.now());
        }
    });
}

#[test]
fn import_indexes_its_rows_again_after_a_rebuild() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        cluster.time_build().await;
        let import_id = submit_import(cluster, 1).await;
        let slow_id = import_id.parse().unwrap();
        cluster.script.add_callback(move |attempt, behavior| {
            if attempt.build_id == slow_id && attempt.stage == "collect" {
                behavior.compute_time = PAUSE;
            }
        });
        let rebuilt = cluster.build_shards(&[], None).await;
        let manifest = cluster.load_committed_manifest(&import_id).await;
        assert_eq!(manifest.version.number, rebuilt.version.number + 1);
        assert!(is_fully_covered(&manifest));
        let segments = &manifest.find_index("vector").unwrap().segments;
        assert_eq!(segments[0].segment.files[0], segments[1].segment.files[0]);
    });
}

#[test]
fn import_builds_no_segment_without_auto_index() {
    run_scenario(SMALL, async |cluster| {
        let built = cluster.build_shards(&INDEXES, None).await;
        let manifest = cluster
            .load_committed_manifest(&submit_import(cluster, 2).await)
            .await;
        assert_eq!(manifest.count_live_rows(), 1000);
        assert_eq!(manifest.indexes, built.indexes);
    });
}

#[test]
fn sealed_import_indexes_its_rows_again_after_a_rebuild() {
    run_scenario(AUTO_INDEXED, async |cluster| {
        cluster.time_build().await;
        let store = cluster.simulation.object_store();
        let import_id = submit_import(cluster, 1).await;
        let held_id = import_id.clone();
        let seal = store.add_persistent_rule(Fault::HoldRequest, move |request| {
            request.path().contains(&held_id) && decode_entries(request).contains(&LogEntry::Seal)
        });
        seal.wait_until_matched().await;
        let rebuilt = cluster.build_shards(&[], None).await;
        seal.release();
        let manifest = cluster.load_committed_manifest(&import_id).await;
        assert_eq!(manifest.version.number, rebuilt.version.number + 1);
        assert!(is_fully_covered(&manifest));
    });
}

async fn retry_build(cluster: &Fixture, build_id: &str, key: &'static str) -> Result<String> {
    let retry = cluster.call_leader(|leader| {
        let build_id = build_id.to_owned();
        async move { leader.retry_build(TABLE, &build_id, Some(key)).await }
    });
    Ok(retry.await?.build_id)
}

#[test]
fn all_retries_of_an_import_append_its_rows_once() {
    run_scenario(SMALL, async |cluster| {
        let first_id = submit_import(cluster, 2).await;
        cluster.abort_build(TABLE, &first_id).await.unwrap();
        let second_id = retry_build(cluster, &first_id, "second").await.unwrap();
        cluster.abort_build(TABLE, &second_id).await.unwrap();

        let requests = [(&first_id, "a"), (&first_id, "b"), (&second_id, "c")];
        let retry_all = || join_all(requests.map(|(id, key)| retry_build(cluster, id, key)));
        let results = retry_all().await;
        let accepted_ids = Vec::from_iter(results.iter().flatten());
        assert_eq!(accepted_ids.len(), 1, "{results:?}");
        cluster.load_committed_manifest(accepted_ids[0]).await;

        cluster.wait_for_leader().await.node.kill();
        for (repeat, first) in retry_all().await.into_iter().zip(results.clone()) {
            let expected = first.map_err(|_| ErrorKind::Conflict);
            assert_eq!(repeat.map_err(|error| error.kind), expected);
        }
        let repeat = retry_build(cluster, &first_id, "second").await;
        assert_eq!(repeat, Ok(second_id.clone()));
        assert_eq!(cluster.verify_latest().await.count_live_rows(), 1000);
    });
}

#[test]
fn retries_of_an_import_and_of_its_retry_by_release_0_3_append_its_rows_once() {
    run_scenario(SMALL, async |cluster| {
        let first_id = submit_import(cluster, 2).await;
        let client = cluster.create_client(&cluster.simulation.test_node());
        let abort = async |id| {
            let rejection = Rejection::Aborted("test".into());
            let outcome = client.abort(TABLE, id, rejection, Default::default());
            outcome.await.unwrap().transaction
        };
        let first = abort(first_id.parse().unwrap()).await;
        // That release gave a retry this fingerprint, and a random request_id.
        let request = OpenRequest {
            fingerprint: Some(Fingerprint::compute(&codec::encode_stored(&first.id))),
            description: first.description,
            ..OpenRequest::new(Operation::Import, Some("second"))
        };
        let second = TransactionState::from(client.open(TABLE, request).await.unwrap());
        let second_id = abort(second.transaction().id).await.id.to_string();

        let requests = [(&first_id, "a"), (&second_id, "b")];
        let results = join_all(requests.map(|(id, key)| retry_build(cluster, id, key))).await;
        let accepted_ids = Vec::from_iter(results.iter().flatten());
        assert_eq!(accepted_ids.len(), 1, "{results:?}");
        cluster.load_committed_manifest(accepted_ids[0]).await;
        for id in [&first_id, &second_id] {
            let error = retry_build(cluster, id, "c").await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
        }
        assert_eq!(cluster.verify_latest().await.count_live_rows(), 1000);
    });
}

#[test]
fn import_whose_retry_committed_in_format_1_is_not_retried_again() {
    run_scenario(SMALL, async |cluster| {
        let first_id = submit_import(cluster, 2).await;
        cluster.abort_build(TABLE, &first_id).await.unwrap();
        let submit = cluster.call_leader(|leader| async move {
            let request = ImportRequest {
                source: "2".into(),
                ..ImportRequest::default()
            };
            leader.submit_import(TABLE, request, Some("second")).await
        });
        let second_id = submit.await.unwrap().build_id;
        cluster.load_committed_manifest(&second_id).await;

        // In that format, only the source tells that the second import may be a retry.
        let (objects, path) = (cluster.simulation.object_store(), "heads/products");
        let mut head = objects.get_record::<Head>(path).unwrap().create_successor();
        let transactions = head
            .recent_outcomes
            .iter_mut()
            .map(|it| &mut it.transaction);
        for transaction in transactions.filter(|it| it.operation == Operation::Import) {
            transaction.format_version = 1;
            transaction.description = codec::encode(&("2", false, Duration::ZERO));
        }
        let store = cluster.simulation.store();
        store.put_record(path, &head).await.unwrap();
        let error = retry_build(cluster, &first_id, "a").await.unwrap_err();
        assert!(error.message.contains(&second_id), "{error}");
        assert_eq!(cluster.verify_latest().await.count_live_rows(), 1000);
    });
}

#[test]
fn table_that_reuses_a_name_has_no_build_of_its_predecessor() {
    run_scenario(SMALL, async |cluster| {
        let ids = [
            submit_import(cluster, 2).await,
            cluster.submit_default_build().await,
        ];
        let client = cluster.create_client(&cluster.simulation.test_node());
        client.drop_table(TABLE, None).await.unwrap();
        for id in &ids {
            cluster.expect_state(id, BuildState::Aborted).await;
        }
        cluster.create_table(TABLE, false).await.unwrap();
        cluster.append_fragment(1).await;
        for id in &ids {
            for error in [
                retry_build(cluster, id, "retry").await.unwrap_err(),
                cluster.wait_for_build(TABLE, id).await.unwrap_err(),
                cluster.abort_build(TABLE, id).await.unwrap_err(),
            ] {
                assert_eq!(error.kind, ErrorKind::NotFound, "{error}");
            }
        }
    });
}
