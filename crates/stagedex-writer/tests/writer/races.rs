//! Concurrent writers give the result of running them one at a time, in order of version.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use crate::cluster::{Cluster, TABLE, create_body, create_object_body};
use async_trait::async_trait;
use rand::prelude::*;
use serde_json::json;
use stagedex_core::{ColumnType, ErrorKind, Result};
use stagedex_table::ReadTarget::{Exact, Strong};
use stagedex_table::{
    Leader, Rejection, TableClient, TableRequest, TableResponse, TransactionClient, TransactionId,
    TransactionStatus,
};
use stagedex_writer::{WriteResult, Writer, WriterOptions};
use tokio::sync::oneshot;

async fn create_cluster() -> (Cluster, Writer) {
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    writer
        .append(TABLE, create_body(json!([[1, 0], [2, 0], [3, 0]])), None)
        .await
        .unwrap();
    (cluster, writer)
}

#[tokio::test]
async fn two_upserts_of_one_key_leave_one_row() {
    let (cluster, writer) = create_cluster().await;
    let rows = json!([[1, 8], [9, 8], [1, 1], [9, 1]]);
    let held = cluster
        .hold_commit(async |w| w.upsert(TABLE, create_body(rows), None).await)
        .await;
    writer
        .upsert(TABLE, create_body(json!([[1, 2], [2, 2], [9, 2]])), None)
        .await
        .unwrap();
    assert_eq!(
        held.await,
        Ok(WriteResult {
            version: 4,
            sequence: 0,
            row_count: 2
        })
    );
    assert_eq!(
        cluster.read_rows(Strong).await,
        json!([[3, 0], [2, 2], [1, 1], [9, 1]])
    );
}

#[tokio::test]
async fn a_delete_covers_rows_appended_meanwhile_and_counts_each_row_once() {
    let (cluster, writer) = create_cluster().await;
    let held = cluster
        .hold_commit(async |w| w.delete(TABLE, "id < 3", None).await)
        .await;
    writer.delete(TABLE, "id = 2", None).await.unwrap();
    writer
        .append(TABLE, create_body(json!([[0, 1], [4, 1]])), None)
        .await
        .unwrap();
    assert_eq!(
        held.await,
        Ok(WriteResult {
            version: 5,
            sequence: 0,
            row_count: 2
        })
    );
    assert_eq!(cluster.read_rows(Strong).await, json!([[3, 0], [4, 1]]));
}

#[tokio::test]
async fn an_upsert_replaces_a_row_that_a_restore_revived() {
    let (cluster, writer) = create_cluster().await;
    writer.delete(TABLE, "id = 1", None).await.unwrap();
    let held = cluster
        .hold_commit(async |w| w.upsert(TABLE, create_body(json!([[1, 1]])), None).await)
        .await;
    cluster.client.restore_table(TABLE, 2, None).await.unwrap();
    held.await.unwrap();
    assert_eq!(
        cluster.read_rows(Strong).await,
        json!([[2, 0], [3, 0], [1, 1]])
    );
}

#[tokio::test]
async fn a_first_append_that_loses_the_schema_converts_to_it_or_fails() {
    for (winner, expected) in [
        (json!(0.5), Ok(json!([[1, 0.5], [2, 7.0]]))),
        (json!("x"), Err(ErrorKind::InvalidInput)),
    ] {
        let cluster = Cluster::new().await;
        let held = cluster
            .hold_commit(async |w| {
                w.append(TABLE, create_body(json!([[2, 7]])), Some("key"))
                    .await
            })
            .await;
        cluster
            .create_writer()
            .append(TABLE, create_body(json!([[1, winner]])), None)
            .await
            .unwrap();
        let result = held.await.map_err(|error| error.kind);
        assert_eq!(result.and(Ok(cluster.read_rows(Strong).await)), expected);
    }
}

#[tokio::test]
async fn a_write_does_not_reach_a_recreated_table() {
    let (cluster, _) = create_cluster().await;
    let held = cluster
        .hold_commit(async |w| w.upsert(TABLE, create_body(json!([[1, 1]])), None).await)
        .await;
    cluster.client.drop_table(TABLE, None).await.unwrap();
    cluster
        .client
        .create_table(TABLE, "id", false, None)
        .await
        .unwrap();
    assert_eq!(held.await.unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(cluster.read_rows(Strong).await, json!([]));
}

enum Step {
    Append(Vec<(i64, i64)>),
    Upsert(Vec<(i64, i64)>),
    Update(Vec<(i64, i64)>),
    DeleteBelow(i64),
    Restore(u64),
}

async fn run_random_steps(cluster: &Cluster, seed: u64) -> Vec<(WriteResult, Step)> {
    let (mut rng, writer) = (StdRng::seed_from_u64(seed), cluster.create_writer());
    let mut history: Vec<(WriteResult, Step)> = Vec::new();
    for _ in 0..15 {
        let rows: Vec<_> = (0..5)
            .map(|_| (rng.random_range(0..12), rng.random_range(0..1000)))
            .collect();
        let step = match rng.random_range(0..13) {
            0..3 => Step::Append(rows),
            3..7 => Step::Upsert(rows),
            7..9 => Step::DeleteBelow(rows[0].1),
            9..12 => Step::Update(rows),
            _ => Step::Restore(
                history
                    .choose(&mut rng)
                    .map_or(2, |(result, _)| result.version),
            ),
        };
        let result = match &step {
            Step::Append(rows) => writer.append(TABLE, create_body(json!(rows)), None).await,
            Step::Upsert(rows) => writer.upsert(TABLE, create_body(json!(rows)), None).await,
            Step::Update(rows) => writer.update(TABLE, create_body(json!(rows)), None).await,
            Step::DeleteBelow(value) => {
                writer
                    .delete(TABLE, &format!("value < {value}"), None)
                    .await
            }
            Step::Restore(version) => cluster
                .client
                .restore_table(TABLE, *version, None)
                .await
                .map(Into::into),
        };
        history.push((result.unwrap(), step));
    }
    history
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_concurrent_histories_are_serializable() {
    for seed in 0..4 {
        let (cluster, _) = create_cluster().await;
        let writers = (0..6).map(|index| run_random_steps(&cluster, seed * 6 + index));
        let mut history: Vec<_> = futures::future::join_all(writers)
            .await
            .into_iter()
            .flatten()
            .collect();
        history.sort_by_key(|(result, _)| result.version);
        let mut versions = BTreeMap::from([(2, vec![(1, 0), (2, 0), (3, 0)])]);
        for (
            WriteResult {
                version, row_count, ..
            },
            step,
        ) in history
        {
            let mut rows = versions[&(version - 1)].clone();
            match step {
                Step::Append(new_rows) => rows.extend(new_rows),
                Step::Upsert(new_rows) => {
                    for new_row in new_rows {
                        rows.retain(|row| row.0 != new_row.0);
                        rows.push(new_row);
                    }
                }
                Step::Update(new_rows) => {
                    for row in &mut rows {
                        *row = *new_rows
                            .iter()
                            .rfind(|new_row| new_row.0 == row.0)
                            .unwrap_or(row);
                    }
                    // The order of the changed rows depends on which of them were read again.
                    let actual: Vec<(i64, i64)> =
                        serde_json::from_value(cluster.read_rows(Exact(version)).await).unwrap();
                    let mut sorted = actual.clone();
                    sorted.sort_unstable();
                    rows.sort_unstable();
                    assert_eq!(sorted, rows, "seed {seed}, version {version}");
                    rows = actual;
                }
                Step::DeleteBelow(value) => {
                    assert_eq!(
                        rows.extract_if(.., |row| row.1 < value).count() as u64,
                        row_count
                    );
                }
                Step::Restore(source) => rows = versions[&source].clone(),
            }
            assert_eq!(
                cluster.read_rows(Exact(version)).await,
                json!(rows),
                "seed {seed}, version {version}"
            );
            assert_eq!(versions.insert(version, rows), None);
        }
    }
}

#[tokio::test]
async fn a_burst_of_deletes_opens_few_transactions_at_once() {
    let (cluster, writer) = create_cluster().await;
    let deletes = (0..100).map(|id| {
        let writer = &writer;
        async move { writer.delete(TABLE, &format!("id = {id}"), None).await }
    });
    let mut max_open_count = 0;
    let count_transactions = async {
        loop {
            let state = cluster.leader.fence_table(TABLE).await.unwrap();
            max_open_count = max_open_count.max(state.head.transactions.len());
        }
    };
    let results = tokio::select! {
        results = futures::future::try_join_all(deletes) => results.unwrap(),
        () = count_transactions => unreachable!(),
    };
    assert_eq!(results.iter().map(|it| it.row_count).sum::<u64>(), 3);
    assert!((1..=16).contains(&max_open_count), "{max_open_count}");
}

#[tokio::test]
async fn racing_column_additions_keep_the_column_limit() {
    let cluster = Cluster::new().await;
    let columns = (0..1023).map(|index| (format!("c{index}"), ColumnType::Text));
    let schema = stagedex_rows::declare_schema("c0", columns.collect()).unwrap();
    let creation = cluster
        .client
        .create_table_with_schema("wide", schema, false, None);
    creation.await.unwrap();
    let add_column = async |writer: Writer, name: &str| {
        writer
            .add_column("wide", name.into(), ColumnType::Text, None)
            .await
    };
    let held = cluster
        .hold_commit(async move |w| add_column(w, "held").await)
        .await;
    assert_eq!(add_column(cluster.create_writer(), "last").await, Ok(2));
    assert_eq!(held.await.unwrap_err().kind, ErrorKind::InvalidInput);
}

/// Holds the response to its first open.
struct OpenHoldingClient {
    leader: Leader,
    channels: Mutex<Option<(oneshot::Sender<TransactionId>, oneshot::Receiver<()>)>>,
}

#[async_trait]
impl TableClient for OpenHoldingClient {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        let response = self.leader.send_request(request).await;
        let channels = self.channels.lock().unwrap().take();
        if let Some((arrival, release)) = channels
            && let Ok(TableResponse::Status(TransactionStatus::Open(open))) = &response
        {
            arrival.send(open.transaction.id).unwrap();
            release.await.unwrap();
        }
        response
    }
}

/// Runs `interleaved` between the open of `write` and its next step, and returns both outputs.
async fn run_after_open<T, U>(
    cluster: &Cluster,
    write: impl AsyncFnOnce(Arc<dyn TableClient>) -> T,
    interleaved: impl AsyncFnOnce(TransactionId) -> U,
) -> (T, U) {
    let ((arrival_sender, arrival), (release_sender, release)) =
        (oneshot::channel(), oneshot::channel());
    let client = OpenHoldingClient {
        leader: cluster.leader.clone(),
        channels: Mutex::new(Some((arrival_sender, release))),
    };
    tokio::join!(write(Arc::new(client)), async {
        let output = interleaved(arrival.await.unwrap()).await;
        release_sender.send(()).unwrap();
        output
    })
}

async fn abort_orphan(cluster: &Cluster, table: &str, id: TransactionId) {
    let rejection = Rejection::Aborted("its writer was unresponsive".into());
    cluster
        .client
        .abort(table, id, rejection, Default::default())
        .await
        .unwrap();
}

#[tokio::test]
async fn a_refused_attempt_returns_the_result_of_its_committed_repeat() {
    for (is_aborted, has_repeat) in [(false, true), (true, true), (false, false), (true, false)] {
        let (cluster, writer) = create_cluster().await;
        // An upsert may omit `value` only for a new row, and row 1 exists at the first open.
        let rows = json!([{"id": if is_aborted { 9 } else { 1 }}]);
        let upsert_rows = async |writer: &Writer| {
            writer
                .upsert(TABLE, create_object_body(rows.clone()), Some("key"))
                .await
        };
        let run_attempt = async |client| {
            upsert_rows(&Writer::new(
                cluster.store.clone(),
                client,
                WriterOptions::default(),
            ))
            .await
        };
        let run_repeat = async |id| {
            writer.delete(TABLE, "id = 1", None).await.unwrap();
            if is_aborted {
                abort_orphan(&cluster, TABLE, id).await;
            }
            match (has_repeat, is_aborted) {
                (true, _) => Ok(upsert_rows(&writer).await.unwrap()),
                (false, true) => Err(ErrorKind::Conflict),
                (false, false) => Err(ErrorKind::InvalidInput),
            }
        };
        let (result, expected) = run_after_open(&cluster, run_attempt, run_repeat).await;
        assert_eq!(result.map_err(|error| error.kind), expected);
        let state = cluster.leader.fence_table(TABLE).await.unwrap();
        assert!(state.head.transactions.is_empty());
    }
}

#[tokio::test]
async fn an_aborted_creation_returns_the_result_of_its_committed_repeat() {
    let cluster = Cluster::new().await;
    let run_attempt = async |client| {
        let client = TransactionClient::new(client, cluster.store.environment().clone());
        client.create_table("new", "id", false, Some("key")).await
    };
    let run_repeat = async |id| {
        abort_orphan(&cluster, "new", id).await;
        cluster
            .client
            .create_table("new", "id", false, Some("key"))
            .await
            .unwrap()
    };
    let (result, expected) = run_after_open(&cluster, run_attempt, run_repeat).await;
    assert_eq!(result, Ok(expected));
}

#[tokio::test]
async fn scattered_deletions_write_few_files_and_survive_a_rebase() {
    const FRAGMENT_COUNT: usize = 50;
    let cluster = Cluster::new().await;
    let writer = cluster.create_writer();
    for id in 0..FRAGMENT_COUNT {
        let rows = Vec::from_iter((0..304).map(|value| (id, value)));
        writer
            .append(TABLE, create_body(json!(rows)), None)
            .await
            .unwrap();
    }
    let count_inline_fragments = async || {
        let manifest = cluster.read_manifest(Strong).await;
        let deletions = manifest.fragments.iter().flat_map(|it| &it.deletions);
        deletions.filter(|it| !it.inline_offsets.is_empty()).count()
    };
    let held = cluster
        .hold_commit(async |w| w.delete(TABLE, "value <= 2", None).await)
        .await;
    for filter in ["value = 0", "value = 1"] {
        writer.delete(TABLE, filter, None).await.unwrap();
        assert_eq!(count_inline_fragments().await, FRAGMENT_COUNT - 32);
    }
    assert_eq!(held.await.unwrap().row_count, FRAGMENT_COUNT as u64);
    let expected = (0..FRAGMENT_COUNT).flat_map(|id| (3..304).map(move |value| (id, value)));
    assert_eq!(
        cluster.read_rows(Strong).await,
        json!(Vec::from_iter(expected))
    );

    writer.delete(TABLE, "value < 303", None).await.unwrap();
    assert_eq!(count_inline_fragments().await, 0);
    let expected = Vec::from_iter((0..FRAGMENT_COUNT).map(|id| (id, 303)));
    assert_eq!(cluster.read_rows(Strong).await, json!(expected));
}
