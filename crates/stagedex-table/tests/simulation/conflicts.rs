//! The conflict rules between concurrent transactions.

use futures::future::{join, join_all};
use stagedex_core::{ErrorKind, IndexKind};
use stagedex_table::*;

use crate::cluster::*;

#[test]
fn one_of_eight_rebuilds_commits_and_the_others_name_it() {
    run_scenario(async |cluster| {
        cluster.append_rows(10).await;
        let builds = join_all((0..8).map(|_| cluster.prepare_build("index", &[0]))).await;
        let results = join_all(
            builds
                .into_iter()
                .map(|build| cluster.commit_transaction(build)),
        )
        .await;
        let winner = cluster.load_latest().await.indexes[0].build_id;
        let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
        assert_eq!(errors.len(), 7);
        for error in errors {
            assert_eq!(error.kind, ErrorKind::Conflict);
            assert!(error.message.contains(&winner.to_string()), "{error}");
        }
    });
}

#[test]
fn adopted_index_replaces_only_an_existing_one_of_the_same_definition() {
    for (column, is_dropped, expected) in [
        ("body", false, None),
        ("id", false, Some(ErrorKind::Conflict)),
        ("body", true, Some(ErrorKind::Conflict)),
    ] {
        run_scenario(async |cluster| {
            cluster.append_rows(10).await;
            let mut purge = cluster.prepare_build("index", &[0]).await;
            purge.adopted_index_names = vec!["index".into()];
            if let Change::Build(indexes) = &mut purge.change {
                let column = column.into();
                indexes[0].spec.kind = IndexKind::Scalar { column };
            }
            cluster.build_index("index", &[0]).await;
            if is_dropped {
                let id = cluster.open_transaction(Operation::DropIndex).await.id;
                let name = "index".into();
                let request = CommitRequest::new(id, Change::DropIndex { name });
                cluster.commit_transaction(request).await.unwrap();
            }
            let result = cluster.commit_transaction(purge).await;
            assert_eq!(result.err().map(|error| error.kind), expected);
        });
    }
}

#[test]
fn build_rebases_over_rows_auto_index_and_other_indexes() {
    run_scenario(async |cluster| {
        cluster.append_rows(10).await;
        cluster.build_index("index", &[0]).await;
        let build = cluster.prepare_build("index", &[0]).await;
        cluster.replace_rows().await;
        cluster.append_rows(4).await;
        let auto_index = cluster.prepare_auto_index("index", &[1]).await;
        cluster.commit_transaction(auto_index).await.unwrap();
        cluster.build_index("other", &[1, 2]).await;
        cluster.commit_transaction(build.clone()).await.unwrap();

        let manifest = cluster.load_latest().await;
        let index = manifest.find_index("index").unwrap();
        assert_eq!(index.build_id, build.transaction);
        assert_eq!(
            manifest.list_uncovered_fragments(index),
            manifest.fragments.to_vec()
        );
        assert_eq!((manifest.count_live_rows(), manifest.indexes.len()), (5, 2));
    });
}

#[test]
fn restore_refuses_builds_and_auto_index() {
    run_scenario(async |cluster| {
        join(cluster.append_rows(1), cluster.append_rows(1)).await;
        let full_build = cluster.build_index("index", &[0, 1]).await;
        let restored = cluster.load_latest().await;
        cluster.append_rows(1).await;
        let merge = cluster.prepare_auto_index("index", &[0, 1, 2]).await;
        let build = cluster.prepare_build("other", &[0, 1, 2]).await;
        let restore = cluster.client.restore_table(TABLE, full_build.number, None);
        let version = restore.await.unwrap().version;
        for request in [merge, build] {
            let error = cluster.commit_transaction(request).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::Conflict);
            assert!(
                error
                    .message
                    .contains(&format!("version {}", version.number))
            );
        }
        let latest = cluster.load_latest().await;
        assert_eq!(latest.fragments, restored.fragments);
        assert_eq!(latest.indexes, restored.indexes);
        cluster.append_rows(1).await;
        assert_eq!(cluster.load_latest().await.fragments[2].id, 3);
    });
}

#[test]
fn auto_index_never_covers_a_fragment_twice() {
    run_scenario(async |cluster| {
        join_all((0..3).map(|_| cluster.append_rows(1))).await;
        cluster.build_index("index", &[0]).await;
        for fragment_ids in [&[1][..], &[0, 1]] {
            let first = cluster.prepare_auto_index("index", fragment_ids).await;
            let second = cluster.prepare_auto_index("index", fragment_ids).await;
            cluster.commit_transaction(first).await.unwrap();
            assert_eq!(
                get_error_kind(cluster.commit_transaction(second).await),
                ErrorKind::Conflict
            );
        }
        assert_eq!(cluster.load_latest().await.indexes[0].segments.len(), 1);
        let old_model = cluster.prepare_auto_index("index", &[2]).await;
        cluster.build_index("index", &[0, 1]).await;
        assert_eq!(
            get_error_kind(cluster.commit_transaction(old_model).await),
            ErrorKind::Conflict
        );
    });
}

#[test]
fn concurrent_upserts_of_one_key_leave_one_row() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let upserts = join_all((0..8).map(|_| cluster.open_transaction(Operation::Upsert))).await;
        let stale_counts = join_all(upserts.iter().map(|u| cluster.finish_upsert(u))).await;
        assert_eq!(stale_counts.iter().sum::<usize>(), 7);
        let manifest = cluster.load_latest().await;
        assert_eq!(
            (manifest.version.number, manifest.count_live_rows()),
            (10, 1)
        );
    });
}

#[test]
fn appends_starve_neither_upserts_nor_builds_nor_pins() {
    run_scenario(async |cluster| {
        let appends = join_all((0..16).map(|_| async {
            while cluster.simulation.now() < SECOND * 10 {
                cluster.append_rows(1).await;
            }
        }));
        let others = async {
            cluster.simulation.sleep(SECOND).await;
            let upsert = cluster.open_transaction(Operation::Upsert).await;
            assert_eq!(cluster.finish_upsert(&upsert).await, 1);
            cluster.build_index("index", &[]).await;
            let (_, reader) = cluster.start_reader();
            let pin = reader.resolve_version(TABLE, ReadTarget::Exact(2), MINUTE);
            pin.await.unwrap();
            assert!(cluster.simulation.now() < SECOND * 5);
        };
        join(appends, others).await;
    });
}

#[test]
fn stale_writer_that_dies_delays_appends_briefly() {
    run_scenario(async |cluster| {
        let upsert = cluster.open_transaction(Operation::Upsert).await;
        cluster.append_rows(1).await;
        let request = cluster
            .evaluate_upsert(upsert.id, &upsert.base.unwrap())
            .await;
        let response = cluster.client.commit(TABLE, request).await;
        assert!(matches!(response, Ok(CommitResponse::Stale { .. })));
        let start = cluster.simulation.now();
        cluster.append_rows(1).await;
        assert!(cluster.simulation.now() - start < SECOND * 2);
    });
}

#[test]
fn append_rechecks_the_schema() {
    run_scenario(async |cluster| {
        let prepare = async |columns: &[&str]| {
            let mut request = cluster.prepare_append(1).await;
            if let Change::Append(rows) = &mut request.change {
                rows.schema = create_schema(columns);
            }
            request
        };
        let reordered = prepare(&["body", "id"]).await;
        let renamed = prepare(&["id", "title"]).await;
        let incomplete = prepare(&["id"]).await;
        cluster.append_rows(1).await;
        cluster.commit_transaction(reordered).await.unwrap();
        for (request, column) in [(renamed, "title"), (incomplete, "body")] {
            let error = cluster.commit_transaction(request).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::InvalidInput);
            assert!(error.message.contains(column), "{error}");
        }
        let manifest = cluster.load_latest().await;
        assert_eq!(manifest.version.number, 3);
        assert_eq!(manifest.fragments[1].column_bytes, [400, 8]);
    });
}

#[test]
fn later_of_a_first_append_and_a_build_of_a_column_that_it_lacks_is_refused() {
    for is_build_first in [true, false] {
        run_scenario(async |cluster| {
            let mut build = cluster.prepare_build("index", &[]).await;
            if let Change::Build(indexes) = &mut build.change {
                let column = "missing".into();
                indexes[0].spec.kind = IndexKind::Scalar { column };
            }
            let mut requests = [cluster.prepare_append(1).await, build];
            requests.rotate_left(is_build_first.into());
            let [earlier, later] = requests;
            cluster.commit_transaction(earlier).await.unwrap();
            let error = cluster.commit_transaction(later).await.unwrap_err();
            assert!(error.message.contains("\"missing\""), "{error}");
            assert_eq!(cluster.load_latest().await.version.number, 2);
        });
    }
}

#[test]
fn file_of_another_transaction_is_refused() {
    run_scenario(async |cluster| {
        let request = CommitRequest {
            transaction: cluster.open_transaction(Operation::Append).await.id,
            ..cluster.prepare_append(1).await
        };
        assert_eq!(
            get_error_kind(cluster.commit_transaction(request).await),
            ErrorKind::InvalidInput
        );
    });
}
