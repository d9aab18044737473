//! The repeat of a write that a restore or a repair has undone.

use stagedex_core::{ErrorKind, Result};
use stagedex_table::*;

use crate::cluster::*;

impl Cluster {
    async fn restore_version(&self, number: u64) -> Committed {
        self.client
            .restore_table(TABLE, number, None)
            .await
            .unwrap()
    }

    /// Starts a leader on the head that 0.5.0 would have written, which lists no restore.
    async fn remove_restore_records(&self) {
        let head = Head {
            restores: Vec::new(),
            ..self.get_head()
        };
        let (store, path) = (self.simulation.store(), self.layout.get_head_path());
        store.put_record(&path, &head).await.unwrap();
        self.start_leader(create_settings());
    }
}

#[track_caller]
fn assert_undone<T: std::fmt::Debug>(result: Result<T>, restore_number: u64) {
    let error = result.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict);
    let expected = format!("version {restore_number} has undone");
    assert!(error.message.contains(&expected), "{error}");
}

#[test]
fn key_is_refused_exactly_while_its_write_is_undone() {
    run_scenario(async |cluster| {
        let kept = cluster.try_append("kept").await;
        let undone = cluster.try_append("undone").await;
        cluster.restore_version(2).await;
        let later = cluster.try_append("later").await;
        // The second repeats find their outcomes in the archive, on another leader.
        for _ in 0..2 {
            assert_undone(cluster.try_append("undone").await, 4);
            assert_eq!(cluster.try_append("kept").await, kept);
            assert_eq!(cluster.try_append("later").await, later);
            cluster.append_keys(0..40).await;
            cluster.start_leader(create_settings());
        }
        let redo = cluster.restore_version(3).await.version.number;
        cluster.run_cleanup_for(MINUTE * 30).await;
        assert_eq!(cluster.try_append("undone").await, undone);
        assert_undone(cluster.try_append("later").await, redo);
    });
}

#[test]
fn committed_transaction_is_refused_once_undone() {
    run_scenario(async |cluster| {
        let in_parts = cluster.prepare_append(1).await;
        cluster.commit_transaction(in_parts.clone()).await.unwrap();
        cluster.restore_version(1).await;
        let status = cluster.client.keep_alive(TABLE, in_parts.transaction);
        assert_undone(status.await, 3);
    });
}

#[test]
fn restore_of_indexes_undoes_only_changes_of_indexes() {
    run_scenario(async |cluster| {
        let client = &cluster.client;
        let source = cluster.build_index("index", &[]).await.number;
        let append = cluster.try_append("append").await;
        let index_drop = client.drop_index(TABLE, "index", Some("drop")).await;
        let id = cluster.open_transaction(Operation::Restore).await.id;
        let change = Change::RestoreIndexes(IndexRestore {
            version: source,
            evaluated_version: index_drop.unwrap().version.number,
            updates: Vec::new(),
        });
        let restore = cluster.commit_transaction(CommitRequest::new(id, change));
        assert_eq!(restore.await.unwrap().undone_version_count, 0);
        assert_eq!(cluster.try_append("append").await, append);
        assert_undone(client.drop_index(TABLE, "index", Some("drop")).await, 5);
    });
}

#[test]
fn key_of_a_restore_is_refused_once_its_writes_are_back() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let restore = async || cluster.client.restore_table(TABLE, 1, Some("key")).await;
        restore().await.unwrap();
        cluster.restore_version(2).await;
        assert_undone(restore().await, 4);
    });
}

#[test]
fn restore_counts_the_versions_with_row_writes_that_it_undoes() {
    run_scenario(async |cluster| {
        cluster.append_keys(0..40).await;
        cluster.build_index("index", &[]).await;
        cluster.replace_rows().await;
        // The repeat returns the first count.
        for _ in 0..2 {
            let restore = cluster.client.restore_table(TABLE, 3, Some("key")).await;
            assert_eq!(restore.unwrap().undone_version_count, 39);
        }
        cluster.append_rows(1).await;
        assert_eq!(cluster.restore_version(2).await.undone_version_count, 2);
        assert_eq!(cluster.restore_version(45).await.undone_version_count, 0);
    });
}

#[test]
fn records_of_restores_expire_after_the_outcomes_that_they_undo() {
    run_scenario(async |cluster| {
        cluster.try_append("undone").await.unwrap();
        cluster.restore_version(1).await;
        cluster.append_keys(0..1100).await;
        cluster.run_cleanup_for(HOUR).await;
        assert_undone(cluster.try_append("undone").await, 3);
        cluster.run_cleanup_for(HOUR * 2).await;
        assert_eq!(cluster.get_head().restores, []);
    });
}

#[test]
fn key_of_a_commit_that_a_repair_discards_is_refused() {
    for has_checkpoint in [false, true] {
        run_scenario(async |cluster| {
            let kept = cluster.try_append("kept").await;
            cluster.try_append("lost").await.unwrap();
            let (objects, head) = (cluster.simulation.object_store(), cluster.get_head());
            if has_checkpoint {
                cluster.run_cleanup().await;
                cluster.start_leader(create_settings());
            }
            objects.remove_object(&cluster.layout.get_head_path());
            let manifest = head.latest.unwrap().manifest;
            objects.corrupt_object(&cluster.layout.get_metadata_path(manifest));
            let manifest = head.recent_versions[1].manifest;
            let version = cluster.repair_table(Some(manifest)).await.version;
            assert_undone(cluster.try_append("lost").await, version.unwrap());
            assert_eq!(cluster.try_append("kept").await, kept);
            cluster.simulation.sleep(MINUTE * 16).await;
            cluster.get_coordinator().spawn_cleanup(false).await;
            cluster.simulation.sleep(MINUTE * 16).await;
            cluster.run_cleanup().await;
        });
    }
}

#[test]
fn repair_recovers_the_restores_since_the_checkpoint() {
    run_scenario(async |cluster| {
        let kept = cluster.try_append("kept").await;
        cluster.try_append("undone").await.unwrap();
        cluster.run_cleanup().await;
        cluster.restore_version(2).await;
        for _ in 0..2 {
            let latest = cluster.damage_head().latest.unwrap();
            cluster.repair_table(Some(latest.manifest)).await;
            assert_undone(cluster.try_append("undone").await, 4);
            assert_eq!(cluster.try_append("kept").await, kept);
        }
    });
}

#[test]
#[should_panic(expected = "L104")]
fn key_is_refused_after_a_restore_by_an_earlier_release() {
    run_seed(0, async |cluster| {
        cluster.try_append("undone").await.unwrap();
        cluster.restore_version(1).await;
        cluster.remove_restore_records().await;
        cluster.run_cleanup().await;
        let result = cluster.try_append("undone").await;
        assert!(result.is_err(), "L104: the repeat got {result:?}");
        assert_undone(result, 3);
    });
}
