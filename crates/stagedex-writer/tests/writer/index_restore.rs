//! A restore of indexes covers the rows of commits that precede its own.

use std::time::Duration;

use serde_json::json;
use stagedex_core::{IndexKind, IndexSpec};
use stagedex_table::*;

use crate::cluster::{Cluster, TABLE, create_body};

/// Commits a scalar index of `value` without segments, and returns its version.
async fn create_index(cluster: &Cluster) -> u64 {
    let status = cluster
        .client
        .open(TABLE, OpenRequest::new(Operation::Build, None))
        .await;
    let Ok(TransactionStatus::Open(open)) = status else {
        panic!("expected an open transaction, got {status:?}");
    };
    let index = NewIndex {
        spec: IndexSpec {
            name: "index".into(),
            kind: IndexKind::Scalar {
                column: "value".into(),
            },
        },
        segments: Vec::new(),
        derived_files: Vec::new(),
    };
    let request = CommitRequest::new(open.transaction.id, Change::Build(vec![index]));
    let outcome = cluster
        .client
        .commit_and_close(TABLE, request)
        .await
        .unwrap();
    outcome.to_result().unwrap().version.number
}

#[tokio::test]
async fn restore_of_indexes_covers_concurrently_appended_and_revived_rows() {
    for is_revived in [false, true] {
        let cluster = Cluster::new().await;
        let writer = cluster.create_writer();
        let append = |rows| writer.append(TABLE, create_body(rows), None);
        let first_version = append(json!([[1, 7], [2, 7], [3, 0]]))
            .await
            .unwrap()
            .version;
        writer.delete(TABLE, "id = 1", None).await.unwrap();
        let source_version = create_index(&cluster).await;
        let restore = async move |writer: stagedex_writer::Writer| {
            writer.restore_indexes(TABLE, source_version, None).await
        };
        let held = cluster.hold_commit(restore).await;
        if is_revived {
            cluster
                .client
                .restore_table(TABLE, first_version, None)
                .await
                .unwrap();
        }
        append(json!([[4, 7]])).await.unwrap();
        let manifest = cluster
            .read_manifest(ReadTarget::Exact(held.await.unwrap()))
            .await;
        assert_eq!(manifest.list_uncovered_fragments(&manifest.indexes[0]), []);
        // A delete finds its rows through the index.
        let deletion = writer.delete(TABLE, "value = 7", None).await.unwrap();
        assert_eq!(deletion.row_count, 2 + u64::from(is_revived));
    }
}

#[tokio::test]
async fn restore_of_indexes_builds_those_again_whose_column_has_changed() {
    let dates = json!([[1, "2024-01-01"], [2, "2024-01-02"]]);
    let time = json!([[3, "2024-01-03T10:00:00Z"]]);
    // The column widens after the index is built, or a restore narrows it or replaces it.
    for (is_wide_at_build, restored_version, is_kept) in [
        (false, None, true),
        (true, Some(2), false),
        (true, Some(1), false),
    ] {
        let cluster = Cluster::new().await;
        let writer = cluster.create_writer();
        let append =
            |rows: &serde_json::Value| writer.append(TABLE, create_body(rows.clone()), None);
        let restore_indexes = async |version| {
            let version = writer.restore_indexes(TABLE, version, None).await.unwrap();
            cluster.read_manifest(ReadTarget::Exact(version)).await
        };
        append(&dates).await.unwrap();
        if is_wide_at_build {
            append(&time).await.unwrap();
        }
        let source = restore_indexes(create_index(&cluster).await).await;
        match restored_version {
            Some(version) => _ = writer.restore_table(TABLE, version, None).await.unwrap(),
            None => _ = append(&time).await.unwrap(),
        };
        if restored_version == Some(1) {
            append(&dates).await.unwrap();
        }
        let latest = restore_indexes(source.version.number).await;
        let deletion = writer.delete(TABLE, "value = '2024-01-02'", None).await;
        assert_eq!(deletion.unwrap().row_count, 1);
        assert_eq!(latest.list_uncovered_fragments(&latest.indexes[0]), []);
        let segments = &latest.indexes[0].segments;
        assert_eq!(segments.contains(&source.indexes[0].segments[0]), is_kept);
    }
}

#[tokio::test]
async fn whole_restore_holds_its_source_until_its_commit() {
    let settings = Settings {
        pin_ttl: Duration::from_secs(2),
        version_retention: Duration::ZERO,
        ..Settings::default()
    };
    let cluster = Cluster::with_settings(false, settings).await;
    let writer = cluster.create_writer();
    let append = |rows| writer.append(TABLE, create_body(rows), None);
    let source_version = append(json!([[1, 7]])).await.unwrap().version;
    append(json!([[2, 7]])).await.unwrap();
    let run_cleanup = || cluster.leader.run_cleanup(TABLE, false, &|_, _| None);
    run_cleanup().await.unwrap();
    cluster
        .store
        .environment()
        .sleep(settings.pin_ttl * 3 / 2)
        .await;

    let restore = async move |writer: stagedex_writer::Writer| {
        writer.restore_table(TABLE, source_version, None).await
    };
    let commit = cluster.hold_commit(restore).await;
    let expired = run_cleanup().await.unwrap().expired_versions;
    assert_eq!(Vec::from_iter(expired.iter().map(|id| id.number)), [1]);
    commit.await.unwrap();
    assert_eq!(cluster.read_rows(ReadTarget::Strong).await, json!([[1, 7]]));
}
