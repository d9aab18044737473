//! What a repair reports and retains of the commits that it may discard, and what it must not lose.

use bytes::Bytes;
use stagedex_core::ErrorKind;
use stagedex_table::*;

use crate::cluster::*;

impl Cluster {
    /// Checks that the files of `id` outlast the pins, and are swept after the default retention.
    async fn check_files_stay_for_retention(&self, id: TransactionId) {
        let has_files = || (self.list_paths().iter()).any(|path| self.layout.is_file_of(path, id));
        self.start_leader(Settings::default());
        self.run_cleanup_for(HOUR).await;
        assert!(has_files());
        self.simulation.sleep(HOUR * 24 * 7).await;
        self.run_cleanup_for(HOUR).await;
        assert!(!has_files());
        assert!(self.get_head().required_features.is_empty());
    }
}

#[test]
fn commits_whose_manifests_are_lost_are_reported_and_their_numbers_skipped() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        cluster.run_cleanup().await;
        let old_paths = cluster.list_paths();
        cluster.append_rows(1).await;
        // This commit has no file.
        cluster.client.restore_table(TABLE, 2, None).await.unwrap();
        let request = cluster.prepare_append(1).await;
        cluster.commit_transaction(request.clone()).await.unwrap();
        let lost = cluster.damage_head();
        for path in cluster.list_paths().difference(&old_paths) {
            if path.contains("/metadata/") {
                cluster.simulation.object_store().remove_object(path);
            }
        }

        let losses = cluster.repair_table(None).await.losses.concat();
        assert!(losses.contains("committed after version 2"), "{losses}");
        assert!(
            losses.contains(&request.transaction.to_string()),
            "{losses}"
        );
        let head = cluster.get_head();
        assert!(head.latest.unwrap().id.serial() >= lost.next_serial);
        assert!(head.next_fragment_id >= lost.next_fragment_id);
        cluster
            .check_files_stay_for_retention(request.transaction)
            .await;
    });
}

#[test]
fn files_of_a_rejected_candidate_stay_for_the_retention() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let request = cluster.prepare_append(1).await;
        cluster.commit_transaction(request.clone()).await.unwrap();
        let kept = cluster.damage_head().recent_versions[1];
        cluster.repair_table(Some(kept.manifest)).await;
        // A second repair starts from the checkpoint of the first.
        cluster.damage_head();
        cluster.repair_table(None).await;
        cluster
            .check_files_stay_for_retention(request.transaction)
            .await;
    });
}

#[test]
fn key_of_a_failed_import_outlasts_a_repair_after_its_retry() {
    run_scenario(async |cluster| {
        cluster.run_cleanup().await;
        let request = OpenRequest {
            fingerprint: Some(Fingerprint::compute(b"import")),
            ..OpenRequest::new(Operation::Import, Some("key"))
        };
        let failed_id = cluster.open_request(request.clone()).await.id;
        let rejection = Rejection::Aborted("its source is invalid".into());
        let abort = cluster
            .client
            .abort(TABLE, failed_id, rejection, Bytes::new());
        let expected = TransactionStatus::Closed(abort.await.unwrap());
        let id = cluster.open_transaction(Operation::Import).await.id;
        let change = Change::Append(create_rows(cluster.write_file(id).await, 1));
        let retry = cluster.commit_transaction(CommitRequest::new(id, change));
        retry.await.unwrap();

        let latest = cluster.damage_head().latest.unwrap();
        cluster.repair_table(Some(latest.manifest)).await;
        assert_eq!(cluster.client.open(TABLE, request).await, Ok(expected));
    });
}

#[test]
fn lost_head_of_a_swept_table_is_repaired_from_the_checkpoint_of_its_drop() {
    run_scenario(async |cluster| {
        let (client, path) = (&cluster.client, cluster.layout.get_head_path());
        let dropped = cluster.append_rows(1).await;
        client.drop_table(TABLE, Some("drop")).await.unwrap();
        cluster.run_cleanup_for(MINUTE * 30).await;
        assert!(cluster.list_paths().is_empty());
        cluster.simulation.object_store().remove_object(&path);
        cluster.start_leader(create_settings());

        let creation = client.create_table(TABLE, "id", true, None).await;
        assert_eq!(get_error_kind(creation), ErrorKind::DamagedFile { path });
        cluster.start_leader(create_settings());
        assert_eq!(cluster.repair_table(None).await.version, None);
        let created = client.create_table(TABLE, "id", true, None).await;
        assert!(created.unwrap().version.serial() > dropped.serial());
        client.drop_table(TABLE, Some("drop")).await.unwrap();
        assert!(cluster.get_head().latest.is_some());
    });
}

#[test]
fn pinned_version_whose_successor_has_expired_outlasts_a_repair_of_the_archive() {
    run_scenario(async |cluster| {
        let pinned = cluster.append_rows(1).await;
        cluster.append_keys(0..40).await;
        for _ in 0..6 {
            let (reader, target) = (cluster.start_reader().1, ReadTarget::Exact(pinned.number));
            reader.resolve_version(TABLE, target, MINUTE).await.unwrap();
            cluster.run_cleanup_for(MINUTE * 5).await;
        }
        assert!(!cluster.get_head().is_retained(pinned.serial() + 1));
        cluster.damage_metadata(cluster.get_archive().versions[0].1);
        cluster.start_leader(create_settings());
        cluster.repair_table(None).await;
        assert!(cluster.is_retained(pinned));
    });
}

#[test]
fn table_whose_head_is_lost_is_damaged_and_not_absent() {
    run_scenario(async |cluster| {
        let path = cluster.layout.get_head_path();
        cluster.append_rows(1).await;
        cluster.run_cleanup().await;
        cluster.simulation.object_store().remove_object(&path);
        let (leader, reader) = (
            cluster.start_leader(create_settings()).leader,
            cluster.start_reader().1,
        );

        let expected = ErrorKind::DamagedFile { path: path.clone() };
        for target in [
            ReadTarget::Bounded,
            ReadTarget::Strong,
            ReadTarget::Exact(1),
        ] {
            let result = reader.resolve_version(TABLE, target, MINUTE).await;
            assert_eq!(get_error_kind(result), expected);
        }
        assert_eq!(get_error_kind(reader.list_versions(TABLE).await), expected);
        assert_eq!(get_error_kind(cluster.try_append("key").await), expected);
        let tables = reader.list_tables_with_damage().await.unwrap();
        assert!(
            matches!(&tables[..], [(name, Some(error))] if name == TABLE && error.kind == expected)
        );
        assert_eq!(
            leader.list_head_paths().await.unwrap(),
            std::slice::from_ref(&path)
        );
        assert_eq!(
            get_error_kind(leader.read_table_name(&path).await),
            expected
        );

        let result = reader.resolve_version("other", ReadTarget::Strong, MINUTE);
        assert_eq!(get_error_kind(result.await), ErrorKind::NotFound);
        cluster.repair_table(None).await;
    });
}
