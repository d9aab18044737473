//! Heads that another release wrote.

use stagedex_core::{ColumnType, DerivedFile, ErrorKind, IndexKind, Metric, codec};
use stagedex_storage::Payload;
use stagedex_table::*;

use crate::cluster::*;
use crate::publication::{create_derived_file, get_new_index};
use crate::reads::{resolve_number, resolve_version};

/// The outcomes of `head` are omitted.
fn encode_format_1(head: &Head) -> Payload {
    let encode_record = |record: &VersionRecord| {
        (
            record.id,
            record.operation,
            record.build_id,
            record.timestamp_ms,
            record.manifest,
        )
    };
    let transactions = head.transactions.values().map(|open| {
        let base = open.base.as_ref().map(encode_record);
        let request = (open.key_hash, open.fingerprint, &open.description);
        (open.id, open.id, open.operation, base, request)
    });
    let fields = (
        (&head.name, head.sequence, head.epoch, head.leader_id),
        (head.pin_ttl, head.max_pin_ttl),
        (head.next_transaction_number, head.next_fragment_id),
        (head.next_serial, head.latest.as_ref().map(encode_record)),
        (head.expiry_serial, &head.held_serials, &head.pins),
        Vec::from_iter(transactions),
        Vec::from_iter(head.recent_versions.iter().map(encode_record)),
        (Vec::<()>::new(), head.archive),
    );
    Payload {
        format_version: 1,
        bytes: codec::encode(&fields),
    }
}

#[test]
fn pin_keeps_a_head_in_format_1_and_holds_its_version_across_the_upgrade() {
    run_scenario(async |cluster| {
        let pinned = cluster.append_rows(1).await;
        let unpinned = cluster.replace_rows().await;
        cluster.replace_rows().await;
        cluster.open_transaction(Operation::Append).await;
        let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
        let head = cluster.get_head();
        store
            .put_payload(&path, encode_format_1(&head))
            .await
            .unwrap();
        let (_, reader) = cluster.start_reader();
        let number = resolve_number(&reader, ReadTarget::Exact(pinned.number)).await;
        assert_eq!(number, pinned.number);

        // A reader of the previous release would have written the same bytes.
        let mut expected = head.create_successor();
        expected.pin(pinned).unwrap();
        let record = store.read_payload(&path).await.unwrap().unwrap();
        assert_eq!(record.value, encode_format_1(&expected));

        // The cleanup of that release applies the same transition as this one.
        let mut expired = expected.create_successor();
        expired.expire(head.create_observation(), u64::MAX);
        store
            .put_payload(&path, encode_format_1(&expired))
            .await
            .unwrap();
        let result = resolve_version(&reader, ReadTarget::Exact(unpinned.number)).await;
        assert_eq!(get_error_kind(result), ErrorKind::Expired);

        let leader = cluster.start_leader(create_settings()).leader;
        leader.fence_table(TABLE).await.unwrap();
        assert!(cluster.get_head().transactions.is_empty());
        cluster.run_cleanup_for(MINUTE * 10).await;
        assert!(cluster.is_retained(pinned));
        cluster.run_cleanup_for(MINUTE * 20).await;
        assert!(!cluster.is_retained(pinned));
    });
}

#[test]
fn pin_keeps_a_head_in_format_2_until_a_leader_converts_it() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
        let payload = Payload {
            format_version: 2,
            ..Payload::encode(&cluster.get_head())
        };
        store.put_payload(&path, payload).await.unwrap();
        let read_payload = async || store.read_payload(&path).await.unwrap().unwrap().value;
        resolve_number(&cluster.start_reader().1, ReadTarget::Exact(1)).await;
        assert_eq!(cluster.get_head().pins.len(), 1);
        assert_eq!(read_payload().await.format_version, 2);
        cluster.start_leader(create_settings());
        cluster.append_rows(1).await;
        assert_eq!(read_payload().await.format_version, 3);
    });
}

#[test]
fn retention_counts_from_the_last_swap_of_a_release_without_checkpoints() {
    run_scenario(async |cluster| {
        let previous = cluster.append_rows(1).await;
        cluster.append_rows(1).await;
        cluster.get_coordinator().node.kill();
        // The swap lands a day after the manifest was written.
        cluster.simulation.sleep(HOUR * 24).await;
        let payload = Payload {
            format_version: 2,
            ..Payload::encode(&cluster.get_head())
        };
        let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
        store.put_payload(&path, payload).await.unwrap();
        cluster.simulation.sleep(HOUR * (7 * 24 - 2)).await;
        cluster.start_leader(Settings::default());
        cluster.run_cleanup_for(HOUR).await;
        assert!(cluster.is_retained(previous));
        cluster.start_leader(Settings::default());
        cluster.run_cleanup_for(HOUR * 2).await;
        assert!(!cluster.is_retained(previous));
    });
}

#[test]
fn node_that_lacks_a_required_feature_neither_swaps_nor_sweeps() {
    run_scenario(async |cluster| {
        let orphan = cluster.open_transaction(Operation::Append).await.id;
        let file = cluster.write_file(orphan).await;
        let abort =
            cluster
                .client
                .abort(TABLE, orphan, Rejection::Aborted("test".into()), "".into());
        abort.await.unwrap();
        cluster.append_rows(1).await;
        let request = cluster.prepare_append(1).await;
        let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
        let mut head = cluster.get_head().create_successor();
        head.required_features.insert("unknown".into());
        store.put_record(&path, &head).await.unwrap();

        let commit_error = cluster.commit_transaction(request).await.unwrap_err();
        let cleanup = cluster
            .get_coordinator()
            .spawn_cleanup(false)
            .await
            .unwrap();
        for error in [commit_error, cleanup.unwrap_err()] {
            assert!(error.message.contains("feature \"unknown\""), "{error}");
        }
        let (_, reader) = cluster.start_reader();
        assert_eq!(resolve_number(&reader, ReadTarget::Strong).await, 2);
        let pin = resolve_version(&reader, ReadTarget::Exact(1)).await;
        assert_eq!(get_error_kind(pin), ErrorKind::Unavailable);
        assert!(cluster.get_head() == head && cluster.has_object(&file.path));

        // To a leader that has the feature, the head is like one without it.
        head.required_features.clear();
        store
            .put_record(&path, &head.create_successor())
            .await
            .unwrap();
        cluster.start_leader(create_settings());
        cluster.run_cleanup().await;
        assert!(!cluster.has_object(&file.path));
    });
}

#[test]
fn leader_erases_the_messages_of_writes_that_an_earlier_release_refused() {
    run_scenario(async |cluster| {
        for (operation, cause) in [(Operation::Upsert, "row key"), (Operation::Build, "kept")] {
            let id = cluster.open_transaction(operation).await.id;
            let rejection = Rejection::Aborted(cause.into());
            let abort = cluster.client.abort(TABLE, id, rejection, "".into());
            abort.await.unwrap();
        }
        cluster.client.drop_table(TABLE, None).await.unwrap();
        let head = Head {
            has_erased_causes: false,
            ..cluster.get_head().create_successor()
        };
        let (store, path) = (cluster.simulation.store(), cluster.layout.get_head_path());
        store.put_record(&path, &head).await.unwrap();
        cluster.start_leader(create_settings());
        cluster.run_cleanup().await;
        let outcomes = format!("{:?}", cluster.get_head().recent_outcomes);
        assert!(!outcomes.contains("row key") && outcomes.contains("kept"));
    });
}

/// Replaces the table by one with `columns`, each a name and an id, and `next_column_id`.
async fn recreate_table(cluster: &Cluster, columns: &[(&str, u32)], next_column_id: u32) {
    let mut schema = create_schema(&Vec::from_iter(columns.iter().map(|(name, _)| *name)));
    for (column, (_, id)) in schema.columns.iter_mut().zip(columns) {
        (column.id, column.is_optional) = (*id, true);
    }
    schema.next_column_id = next_column_id;
    cluster.client.drop_table(TABLE, None).await.unwrap();
    let create = (cluster.client).create_table_with_schema(TABLE, schema, true, None);
    create.await.unwrap();
}

#[test]
fn column_that_is_added_after_a_restore_has_an_unused_id() {
    run_scenario(async |cluster| {
        // A later schema of format 1 had one column, and each numbered its columns from 0.
        recreate_table(&cluster, &[("id", 0), ("body", 1)], 1).await;
        cluster.client.restore_table(TABLE, 1, None).await.unwrap();
        let id = cluster.open_transaction(Operation::AddColumn).await.id;
        let change = Change::AddColumn {
            name: "added".into(),
            column_type: ColumnType::Text,
        };
        let commit = cluster.commit_transaction(CommitRequest::new(id, change));
        commit.await.unwrap();
        let schema = cluster.load_latest().await.schema.clone();
        assert!(schema.columns.iter().map(|column| column.id).eq(0..3));
    });
}

#[test]
fn restore_discards_what_depends_on_a_reused_column_id() {
    run_scenario(async |cluster| {
        recreate_table(&cluster, &[("id", 0), ("body", 1), ("added", 1)], 2).await;
        cluster.append_rows(1).await;
        cluster.build_index("scalar", &[0]).await;
        let mut build = cluster.prepare_build("vector", &[0]).await;
        let file = create_derived_file(cluster.write_file(build.transaction).await, 0..1);
        let index = get_new_index(&mut build);
        index.spec.kind = IndexKind::Vector {
            column: "added".into(),
            metric: Metric::L2,
            partition_count: None,
            quantizer: None,
            target_recall: None,
        };
        index.derived_files = Vec::from_iter([0, 1].map(|column_id| {
            let file = file.clone();
            (0, DerivedFile { column_id, ..file })
        }));
        let version = cluster.commit_transaction(build).await.unwrap().version;

        let restore = cluster.client.restore_table(TABLE, version.number, None);
        restore.await.unwrap();
        let latest = cluster.load_latest().await;
        let ids = latest.schema.columns.iter().map(|column| column.id);
        assert_eq!(Vec::from_iter(ids), [0, 2, 3]);
        assert_eq!(latest.schema.next_column_id, 4);
        let derived_files = latest.fragments[0].derived_files.iter();
        assert!(derived_files.map(|file| file.column_id).eq([0]));
        assert!(latest.indexes.iter().map(|i| i.segments.len()).eq([1, 0]));
    });
}

#[test]
fn append_that_was_open_during_the_repair_commits_nothing_of_a_reused_column_id() {
    run_scenario(async |cluster| {
        recreate_table(&cluster, &[("id", 0), ("body", 1), ("added", 1)], 2).await;
        let mut build = cluster.prepare_build("vector", &[]).await;
        let (build_id, index) = (build.transaction, get_new_index(&mut build));
        index.spec.kind = IndexKind::Vector {
            column: "added".into(),
            metric: Metric::L2,
            partition_count: None,
            quantizer: None,
            target_recall: None,
        };
        cluster.commit_transaction(build).await.unwrap();
        let id = cluster.open_transaction(Operation::Append).await.id;
        let mut rows = create_rows(cluster.write_file(id).await, 1);
        rows.schema = (*cluster.load_latest().await.schema).clone();
        rows.fragments[0].column_bytes = vec![8; 3];
        let file = create_derived_file(cluster.write_file(id).await, 0..1);
        rows.fragments[0].derived_files = Vec::from_iter([0, 1].map(|column_id| {
            let file = file.clone();
            DerivedFile { column_id, ..file }
        }));
        rows.segments.push(RowSegments {
            index_name: "vector".into(),
            build_id,
            segments: vec![cluster.create_segment(id, &[0]).await],
        });

        cluster.client.repair_column_ids(TABLE).await.unwrap();
        let request = CommitRequest::new(id, Change::Append(rows));
        cluster.commit_transaction(request).await.unwrap();
        let latest = cluster.load_latest().await;
        let derived_files = latest.fragments[0].derived_files.iter();
        assert!(derived_files.map(|file| file.column_id).eq([0]));
        assert_eq!(latest.indexes[0].segments, []);
    });
}
