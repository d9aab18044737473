//! Each kind of request, its repeats and its failures.

use std::sync::Arc;

use crate::cluster::{Cluster, TABLE, create_body, create_object_body};
use arrow_array::{ArrayRef, Int64Array, RecordBatch};
use futures::StreamExt;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use serde_json::{Value, json};
use stagedex_core::{ColumnType, Error, ErrorKind};
use stagedex_rows::InputFormat;
use stagedex_table::ReadTarget::Strong;
use stagedex_writer::{RowBody, WriteResult, Writer, WriterOptions};

fn create_parquet_body(ids: impl Iterator<Item = Option<i64>>) -> RowBody {
    let ids: ArrayRef = Arc::new(ids.collect::<Int64Array>());
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(0..ids.len() as i64));
    let batch = RecordBatch::try_from_iter([("id", ids), ("value", values)]).unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(10_000));
    let mut writer =
        ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
    writer.write(&batch).unwrap();
    RowBody::from_bytes(
        "rows.parquet",
        InputFormat::Parquet,
        writer.into_inner().unwrap().into(),
    )
}

fn create_limited_writer(cluster: &Cluster) -> Writer {
    let options = WriterOptions {
        fragment_bytes: 50_000,
        parallelism: 2,
        max_upsert_key_bytes: 2 << 20,
        ..WriterOptions::default()
    };
    Writer::new(
        cluster.store.clone(),
        Arc::new(cluster.leader.clone()),
        options,
    )
}

async fn count_open_transactions(cluster: &Cluster) -> usize {
    cluster
        .leader
        .fence_table(TABLE)
        .await
        .unwrap()
        .head
        .transactions
        .len()
}

#[tokio::test]
async fn a_large_append_is_one_version_of_ordered_bounded_fragments() {
    let cluster = Cluster::new().await;
    let body = create_parquet_body((0..45_000).map(Some));
    let result = create_limited_writer(&cluster)
        .append(TABLE, body, None)
        .await;
    assert_eq!(
        result,
        Ok(WriteResult {
            version: 2,
            sequence: 0,
            row_count: 45_000
        })
    );
    let manifest = cluster.read_manifest(Strong).await;
    assert!(
        manifest
            .fragments
            .iter()
            .all(|fragment| fragment.row_count <= 4096)
    );
    assert!(
        cluster.read_rows(Strong).await == (0..45_000).map(|id| json!([id, id])).collect::<Value>()
    );
}

#[tokio::test]
async fn a_failed_request_changes_nothing_and_keeps_its_idempotency_key_free() {
    let cluster = Cluster::new().await;
    let writer = create_limited_writer(&cluster);
    let body = create_parquet_body((0..45_000).map(|id| (id != 44_000).then_some(id)));
    let error = writer.append(TABLE, body, Some("key")).await.unwrap_err();
    assert_eq!(
        error.message,
        "rows.parquet: row 44000, column \"id\": the key is null or missing"
    );

    let mut body = create_body(json!([[1, 1]]));
    body.chunks = body
        .chunks
        .chain(futures::stream::iter([Err(Error::invalid_input("reset"))]))
        .boxed();
    assert_eq!(
        writer.append(TABLE, body, Some("key")).await,
        Err(Error::invalid_input("reset"))
    );
    let error = writer
        .upsert(
            TABLE,
            create_parquet_body((0..60_000).map(Some)),
            Some("key"),
        )
        .await;
    assert_eq!(error.unwrap_err().kind, ErrorKind::TooLarge);
    let error = writer.delete(TABLE, "missing = ", Some("key")).await;
    assert_eq!(error.unwrap_err().kind, ErrorKind::InvalidInput);
    let error = writer
        .append("missing", create_body(json!([[1, 1]])), None)
        .await;
    assert_eq!(error.unwrap_err().kind, ErrorKind::NotFound);

    assert_eq!(count_open_transactions(&cluster).await, 0);
    let result = writer
        .append(TABLE, create_body(json!([["a", "b"]])), Some("key"))
        .await;
    assert_eq!(
        result,
        Ok(WriteResult {
            version: 2,
            sequence: 0,
            row_count: 1
        })
    );
}

#[tokio::test]
async fn a_repeated_key_replays_its_result_unless_the_request_differs() {
    let cluster = Cluster::new().await;
    let append = |writer: Writer| async move {
        writer
            .append(TABLE, create_body(json!([[1, 1], [2, 2]])), Some("a"))
            .await
    };
    let held = cluster.hold_commit(append).await;
    let first = append(cluster.create_writer()).await;
    assert_eq!(
        first,
        Ok(WriteResult {
            version: 2,
            sequence: 0,
            row_count: 2
        })
    );
    assert_eq!(held.await, first);

    let writer = cluster.create_writer();
    for _ in 0..2 {
        let result = writer.delete(TABLE, "id = 1", Some("b")).await;
        assert_eq!(
            result,
            Ok(WriteResult {
                version: 3,
                sequence: 0,
                row_count: 1
            })
        );
        assert_eq!(append(writer.clone()).await, first);
    }
    let conflicts = [
        writer
            .append(TABLE, create_body(json!([[3, 3]])), Some("a"))
            .await,
        writer
            .upsert(TABLE, create_body(json!([[1, 1], [2, 2]])), Some("a"))
            .await,
        writer.delete(TABLE, "id = 2", Some("b")).await,
    ];
    assert!(
        conflicts
            .into_iter()
            .all(|result| result.unwrap_err().kind == ErrorKind::Conflict)
    );
    assert_eq!(cluster.read_rows(Strong).await, json!([[2, 2]]));
}

#[tokio::test]
async fn an_upsert_replaces_every_row_of_a_key_with_its_last() {
    let cluster = Cluster::new().await;
    let writer = create_limited_writer(&cluster);
    writer
        .append(
            TABLE,
            create_body(json!([[7, -1], [-1, -1], [7, -2]])),
            None,
        )
        .await
        .unwrap();
    let result = writer
        .upsert(
            TABLE,
            create_parquet_body((0..30_000).map(|row| Some(row % 9000))),
            None,
        )
        .await;
    assert_eq!(
        result,
        Ok(WriteResult {
            version: 3,
            sequence: 0,
            row_count: 9000
        })
    );
    let last_rows = (21_000..30_000).map(|row| json!([row % 9000, row]));
    assert!(
        cluster.read_rows(Strong).await
            == [json!([-1, -1])]
                .into_iter()
                .chain(last_rows)
                .collect::<Value>()
    );
}

#[tokio::test]
async fn an_upsert_reads_only_fragments_whose_key_range_matches() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    // The long keys differ only after the prefix that a key range keeps.
    let [low, high] = ["a", "b"].map(|suffix| format!("{}{suffix}", "é".repeat(60)));
    for rows in [json!([["a", 0], ["c", 0]]), json!([[low, 0], [high, 0]])] {
        writer.append(TABLE, create_body(rows), None).await.unwrap();
    }
    let unrelated = cluster.read_manifest(Strong).await.fragments[0]
        .file
        .path
        .to_string();
    cluster.store.delete(&[unrelated]).await.unwrap();
    writer
        .upsert(TABLE, create_body(json!([[high, 1], ["d", 1]])), None)
        .await
        .unwrap();
    let manifest = cluster.read_manifest(Strong).await;
    assert!(
        manifest
            .fragments
            .iter()
            .map(|fragment| fragment.count_live_rows())
            .eq([2, 1, 2])
    );
    let error = writer
        .upsert(TABLE, create_body(json!([["b", 1]])), None)
        .await
        .unwrap_err();
    assert!(
        matches!(error.kind, ErrorKind::DamagedFile { .. }),
        "{error}"
    );
}

#[tokio::test]
async fn parts_from_several_nodes_commit_once_and_in_order() {
    let cluster = Cluster::new().await;
    let id = cluster
        .create_writer()
        .open_append(TABLE, Some("load"))
        .await
        .unwrap();
    let write = async |index, rows| {
        cluster
            .create_writer()
            .write_part(TABLE, id, index, create_body(rows))
            .await
    };
    let commit = async |part_count| {
        cluster
            .create_writer()
            .commit_append(TABLE, id, part_count)
            .await
    };
    let parts = [
        (2, json!([[3, 3]])),
        (2, json!([[3, 3]])),
        (1, json!([])),
        (0, json!([[1, 1], [2, 2]])),
    ];
    let results =
        futures::future::try_join_all(parts.map(|(index, rows)| write(index, rows))).await;
    assert!(
        results
            .unwrap()
            .iter()
            .map(|part| part.row_count)
            .eq([1, 1, 0, 2])
    );
    for part_count in [2, 4] {
        assert_eq!(
            commit(part_count).await.unwrap_err().kind,
            ErrorKind::InvalidInput
        );
    }
    assert_eq!(cluster.read_rows(Strong).await, json!([]));

    for _ in 0..2 {
        assert_eq!(
            cluster
                .create_writer()
                .open_append(TABLE, Some("load"))
                .await,
            Ok(id)
        );
        assert_eq!(write(2, json!([[3, 3]])).await.unwrap().row_count, 1);
        assert_eq!(
            write(2, json!([[4, 4]])).await.unwrap_err().kind,
            ErrorKind::Conflict
        );
        assert_eq!(
            commit(3).await,
            Ok(WriteResult {
                version: 2,
                sequence: 0,
                row_count: 3
            })
        );
        cluster
            .leader
            .run_cleanup(TABLE, false, &|_, _| None)
            .await
            .unwrap();
    }
    assert_eq!(commit(2).await.unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(
        cluster
            .create_writer()
            .abort_append(TABLE, id)
            .await
            .unwrap_err()
            .kind,
        ErrorKind::Conflict
    );
    assert_eq!(
        cluster.read_rows(Strong).await,
        json!([[1, 1], [2, 2], [3, 3]])
    );
}

#[tokio::test]
async fn an_abort_ends_the_whole_append() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    let id = writer.open_append(TABLE, None).await.unwrap();
    writer
        .write_part(TABLE, id, 0, create_body(json!([[1, 1]])))
        .await
        .unwrap();
    writer.abort_append(TABLE, id).await.unwrap();
    assert_eq!(
        writer.keep_alive(TABLE, id).await.unwrap_err().kind,
        ErrorKind::Conflict
    );
    assert_eq!(
        writer.commit_append(TABLE, id, 1).await.unwrap_err().kind,
        ErrorKind::Conflict
    );
    assert_eq!(cluster.read_manifest(Strong).await.version.number, 1);
}

#[tokio::test]
async fn an_invalid_part_changes_nothing() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    let id = writer.open_append(TABLE, None).await.unwrap();
    // The first would give `value` another type, if it fixed the schema.
    let parts = [
        (json!([[1, "text"], [null, "text"]]), json!([[1, 1]])),
        (json!([[2, "text"]]), json!([[2, 2]])),
    ];
    for (index, (invalid_rows, rows)) in (0..).zip(parts) {
        let write = |rows| writer.write_part(TABLE, id, index, create_body(rows));
        let error = write(invalid_rows).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        let error = writer.commit_append(TABLE, id, index + 1).await;
        assert_eq!(error.unwrap_err().kind, ErrorKind::InvalidInput);
        write(rows).await.unwrap();
    }
    writer.commit_append(TABLE, id, 2).await.unwrap();
    assert_eq!(cluster.read_rows(Strong).await, json!([[1, 1], [2, 2]]));
}

#[tokio::test]
async fn a_part_may_have_a_column_that_was_added_after_an_earlier_part() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    let first = create_object_body(json!([{"id": 0}]));
    writer.append(TABLE, first, None).await.unwrap();
    let id = writer.open_append(TABLE, None).await.unwrap();
    let write = |index, row| writer.write_part(TABLE, id, index, create_object_body(json!([row])));
    let add_column = |name: &str| writer.add_column(TABLE, name.into(), ColumnType::Text, None);
    write(1, json!({"id": 2})).await.unwrap();
    add_column("value").await.unwrap();
    write(2, json!({"id": 3, "value": "c"})).await.unwrap();
    add_column("other").await.unwrap();
    write(0, json!({"id": 1, "value": "a", "other": "b"}))
        .await
        .unwrap();
    writer.commit_append(TABLE, id, 3).await.unwrap();
    let expected = json!([[0, null], [1, "a"], [2, null], [3, "c"]]);
    assert_eq!(cluster.read_rows(Strong).await, expected);
    let manifest = cluster.read_manifest(Strong).await;
    let fragments = manifest.fragments.iter();
    let column_counts = fragments.map(|f| f.column_bytes.iter().filter(|&&size| size > 0).count());
    assert_eq!(Vec::from_iter(column_counts), [1, 3, 1, 2]);
}

#[tokio::test]
async fn racing_first_parts_are_stored_in_one_schema() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    let id = writer.open_append(TABLE, None).await.unwrap();
    let lines = [r#"{"id": 1, "value": 0.5}"#, r#"{"value": 2, "id": 2}"#];
    let writes = (0..).zip(lines).map(|(index, line)| {
        let body = RowBody::from_bytes("rows.jsonl", InputFormat::JsonLines, line.into());
        writer.write_part(TABLE, id, index, body)
    });
    futures::future::try_join_all(writes).await.unwrap();
    writer.commit_append(TABLE, id, 2).await.unwrap();
    assert_eq!(cluster.read_rows(Strong).await, json!([[1, 0.5], [2, 2.0]]));
}

#[tokio::test]
async fn a_refused_write_stores_none_of_its_values() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    let rows = json!([["private", 1]]);
    writer.append(TABLE, create_body(rows), None).await.unwrap();
    let without_value = create_object_body(json!([{"id": "private"}]));
    for result in [
        writer.upsert(TABLE, without_value, None).await,
        writer.delete(TABLE, "value = 'private'", None).await,
    ] {
        assert!(result.unwrap_err().message.contains("private"));
    }
    let head = cluster.leader.fence_table(TABLE).await.unwrap().head;
    assert!(!format!("{head:?}").contains("private"), "{head:?}");
}

#[tokio::test]
async fn commit_refuses_to_drop_a_part_after_a_gap() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    let id = writer.open_append(TABLE, None).await.unwrap();
    for index in [0, 9, 10] {
        let body = create_body(json!([[index, index]]));
        writer.write_part(TABLE, id, index, body).await.unwrap();
    }
    let error = writer.commit_append(TABLE, id, 1).await.unwrap_err();
    assert_eq!(
        error.message,
        "part_count is 1, but part 10 has been uploaded too"
    );
    assert_eq!(cluster.read_rows(Strong).await, json!([]));
}

#[tokio::test]
async fn bodies_go_to_files_only_beyond_the_memory_in_force() {
    let cluster = Cluster::new().await;
    let create_options = |small_write_bytes| WriterOptions {
        small_write_bytes,
        spool_directory: "/nonexistent".into(),
        ..WriterOptions::default()
    };
    let append = async |options, has_spare_memory| {
        let writer = Writer::new(
            cluster.store.clone(),
            Arc::new(cluster.leader.clone()),
            options,
        )
        .with_spare_memory(create_options(1 << 20), move || has_spare_memory);
        for _ in 0..10 {
            writer
                .append(TABLE, create_parquet_body((0..10_000).map(Some)), None)
                .await?;
        }
        Ok::<_, Error>(())
    };
    let error = append(create_options(1000), false).await.unwrap_err();
    assert!(error.message.contains("temporary file"), "{error}");
    append(create_options(1000), true).await.unwrap();
    let options = WriterOptions {
        small_write_bytes: 1000,
        ..WriterOptions::default()
    };
    append(options, false).await.unwrap();
}

#[tokio::test]
async fn a_small_update_of_wide_rows_keeps_the_values_of_each() {
    let cluster = Cluster::new().await;
    let writer = create_limited_writer(&cluster);
    let rows =
        (0..400).map(|id| json!({"id": id, "value": id, "price": 0, "body": "a".repeat(1000)}));
    writer
        .append(TABLE, create_object_body(rows.collect()), None)
        .await
        .unwrap();
    let changes = (0..400).rev().map(|id| json!({"id": id, "price": 1}));
    let result = writer
        .update(TABLE, create_object_body(changes.collect()), None)
        .await;
    assert_eq!(result.unwrap().row_count, 400);
    let expected = json!(Vec::from_iter((0..400).rev().map(|id| [id, id])));
    assert_eq!(cluster.read_rows(Strong).await, expected);
}

#[tokio::test]
async fn a_part_whose_upload_overlaps_a_commit_without_it_is_refused() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    for is_swept in [false, true] {
        let id = writer.open_append(TABLE, None).await.unwrap();
        let body = create_body(json!([[1, 1]]));
        writer.write_part(TABLE, id, 0, body).await.unwrap();
        let (committer, leader) = (writer.clone(), cluster.leader.clone());
        let mut body = create_body(json!([[2, 2]]));
        let commit = async move {
            committer.commit_append(TABLE, id, 1).await?;
            if is_swept {
                leader.run_cleanup(TABLE, false, &|_, _| None).await?;
            }
            Ok(Default::default())
        };
        body.chunks = body.chunks.chain(futures::stream::once(commit)).boxed();
        let error = writer.write_part(TABLE, id, 1, body).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
    }
    assert_eq!(cluster.read_rows(Strong).await, json!([[1, 1], [1, 1]]));
}

#[tokio::test]
async fn a_commit_in_flight_refuses_only_the_parts_that_it_excludes() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    let id = writer.open_append(TABLE, None).await.unwrap();
    let write = |index| writer.write_part(TABLE, id, index, create_body(json!([[index, 0]])));
    write(0).await.unwrap();
    let commit = move |writer: Writer| async move { writer.commit_append(TABLE, id, 1).await };
    let held = cluster.hold_commit(commit).await;
    for index in [1, 7] {
        assert_eq!(write(index).await.unwrap_err().kind, ErrorKind::Conflict);
    }
    write(0).await.unwrap();
    let result = commit(writer.clone()).await;
    assert_eq!(held.await, result);
    assert_eq!(result.unwrap().row_count, 1);
}

#[tokio::test]
async fn a_repeated_key_with_another_partition_is_a_conflict() {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    let create_named_body = |name: &str| RowBody {
        name: name.into(),
        ..create_object_body(json!([{"id": 1}]))
    };
    let id = writer.open_append(TABLE, None).await.unwrap();
    for (name, expected) in [
        ("value=US/rows.jsonl", Ok(1)),
        ("moved/value=US/renamed.jsonl", Ok(1)),
        ("value=DE/rows.jsonl", Err(ErrorKind::Conflict)),
        ("rows.jsonl", Err(ErrorKind::Conflict)),
    ] {
        let appended = writer.append(TABLE, create_named_body(name), Some("key"));
        let appended = appended.await.map(|result| result.row_count);
        let part = writer.write_part(TABLE, id, 0, create_named_body(name));
        let part = part.await.map(|result| result.row_count);
        for result in [appended, part] {
            assert_eq!(result.map_err(|error| error.kind), expected, "{name}");
        }
    }
    assert_eq!(cluster.read_rows(Strong).await, json!([[1, "US"]]));
}
