//! Writes that share a version give the result of running them one at a time, in order of `sequence`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use rand::prelude::*;
use serde_json::{Value, json};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_index::find_key_lookup;
use stagedex_table::ReadTarget::{Exact, Strong};
use stagedex_table::*;
use stagedex_writer::{
    GroupClient, GroupOutcome, GroupOwner, GroupReply, RowBody, SmallWrite, WriteResult, Writer,
};
use tokio::sync::oneshot;

use crate::cluster::{Cluster, TABLE, create_body, create_object_body};

/// An `id` and a `value`.
type Row = (i64, Option<i64>);

/// A row without a value omits that column. The flag stands for `if_greater`.
#[derive(Debug)]
enum Write {
    Append(Vec<Row>),
    Upsert(Vec<Row>, bool),
    Update(Vec<Row>, bool),
    DeleteKey(i64),
    DeleteBelow(i64),
}

impl Write {
    fn generate(random: &mut StdRng) -> Self {
        let (if_greater, omits_values) = (random.random_bool(0.3), random.random_bool(0.3));
        let rows = Vec::from_iter((0..random.random_range(0..4)).map(|_| {
            (
                random.random_range(0..10),
                (!omits_values).then(|| random.random_range(0..20)),
            )
        }));
        match random.random_range(0..11) {
            0..2 => Self::Append(rows),
            2..5 => Self::Upsert(rows, if_greater),
            5..8 => Self::Update(rows, if_greater),
            8..10 => Self::DeleteKey(random.random_range(0..10)),
            _ => Self::DeleteBelow(random.random_range(0..8)),
        }
    }

    async fn send_request(&self, writer: &Writer, key: &str) -> Result<WriteResult> {
        let encode_row = |&(id, value): &Row| {
            value.map_or(json!({"id": id}), |it| json!({"id": id, "value": it}))
        };
        let encode = |rows: &[Row], if_greater: bool| RowBody {
            if_greater: if_greater.then(|| "value".into()),
            ..create_object_body(rows.iter().map(encode_row).collect())
        };
        match self {
            Self::Append(rows) => {
                writer
                    .append(TABLE, create_body(json!(rows)), Some(key))
                    .await
            }
            Self::Upsert(rows, flag) => writer.upsert(TABLE, encode(rows, *flag), Some(key)).await,
            Self::Update(rows, flag) => writer.update(TABLE, encode(rows, *flag), Some(key)).await,
            Self::DeleteKey(id) => writer.delete(TABLE, &format!("id = {id}"), Some(key)).await,
            Self::DeleteBelow(value) => {
                writer
                    .delete(TABLE, &format!("value < {value}"), Some(key))
                    .await
            }
        }
    }

    fn omits_values(&self) -> bool {
        matches!(self, Self::Upsert(rows, _) | Self::Update(rows, _) if rows.iter().any(|row| row.1.is_none()))
    }

    /// Returns the expected `row_count`.
    fn apply_to_model(&self, table: &mut Vec<Row>) -> usize {
        let (rows, if_greater) = match self {
            Self::Append(rows) => {
                table.extend(rows);
                return rows.len();
            }
            Self::DeleteKey(id) => return table.extract_if(.., |row| row.0 == *id).count(),
            Self::DeleteBelow(limit) => {
                return table
                    .extract_if(.., |row| row.1.is_some_and(|it| it < *limit))
                    .count();
            }
            Self::Upsert(rows, if_greater) | Self::Update(rows, if_greater) => (rows, *if_greater),
        };
        assert!(!(if_greater && self.omits_values()), "{self:?} must fail");
        let (mut rows, mut row_count) = (rows.clone(), 0);
        if if_greater {
            rows.sort_unstable();
        }
        for (id, value) in BTreeMap::from_iter(rows) {
            let is_replaced = |row: &Row| row.0 == id && (!if_greater || value > row.1);
            if let Self::Update(..) = self {
                for row in table.iter_mut().filter(|row| is_replaced(row)) {
                    (row.1, row_count) = (value.or(row.1), row_count + 1);
                }
            } else if table.iter().all(|row| row.0 != id || is_replaced(row)) {
                for row in table.extract_if(.., |row| row.0 == id) {
                    assert!(
                        value.is_some() || row.1.is_none(),
                        "{self:?} erased {row:?}"
                    );
                }
                table.push((id, value));
                row_count += 1;
            }
        }
        row_count
    }
}

async fn add_owner(cluster: &Cluster, writer: Writer) -> Writer {
    let owner = GroupOwner::new(&writer, cluster.leader.clone());
    add_group_client(cluster, writer, Arc::new(owner)).await
}

/// Returns a writer that has found the table contended.
async fn add_group_client(
    cluster: &Cluster,
    writer: Writer,
    client: Arc<dyn GroupClient>,
) -> Writer {
    let writer = writer.with_group_client(client);
    let open = |_| {
        cluster
            .client
            .open(TABLE, OpenRequest::new(Operation::Append, None))
    };
    let statuses = join_all((0..3).map(open)).await;
    writer.delete(TABLE, "(", None).await.unwrap_err();
    for status in statuses {
        let id = TransactionState::from(status.unwrap()).transaction().id;
        let rejection = Rejection::Aborted("it is unused".into());
        let abort = cluster
            .client
            .abort(TABLE, id, rejection, Default::default());
        abort.await.unwrap();
    }
    writer
}

async fn create_cluster() -> Cluster {
    let (cluster, rows) = (Cluster::new().await, json!([[1, 0], [2, 0], [3, 0]]));
    cluster
        .create_writer()
        .append(TABLE, create_body(rows), None)
        .await
        .unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_filters_delete_only_the_matching_rows_of_their_own_keys() {
    let cluster = create_cluster().await;
    let rows = Vec::from_iter((10..70).flat_map(|id| [0, 1, 2].map(|value| [id, value])));
    let append = cluster.create_writer();
    append
        .append(TABLE, create_body(json!(rows)), None)
        .await
        .unwrap();
    let writer = &add_owner(&cluster, cluster.create_writer()).await;
    let delete_rows = |id: u64| async move {
        let filter = format!("id = {id} AND value < {}", id % 4);
        let result = writer.delete(TABLE, &filter, None).await.unwrap();
        assert_eq!(result.row_count, id % 4, "{filter}");
    };
    join_all((10..70).map(delete_rows)).await;
    let remaining = rows.into_iter().filter(|[id, value]| *value >= id % 4);
    let expected = Vec::from_iter([[1, 0], [2, 0], [3, 0]].into_iter().chain(remaining));
    assert_eq!(cluster.read_rows(Strong).await, json!(expected));
}

/// A group that merged lookups itself would cover the fragment of the previous one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn group_commits_only_a_key_lookup_that_was_merged_before_it() {
    let cluster = create_cluster().await;
    let writer = add_owner(&cluster, cluster.create_writer()).await;
    let mut lookup_paths = std::collections::BTreeSet::new();
    for round in 0..1000 {
        // Each group also replaces a row of the previous one.
        let rows = json!([[-1 - round, round], [10 + round, round], [0, round]]);
        writer.upsert(TABLE, create_body(rows), None).await.unwrap();
        let manifest = cluster.read_manifest(Strong).await;
        assert_eq!(manifest.count_live_rows(), 6 + 2 * round as u64);
        let lookups = Vec::from_iter(manifest.fragments.iter().map(|it| find_key_lookup(it)));
        assert_eq!(lookups[lookups.len() - 2..], [None, None], "round {round}");
        lookup_paths.extend(lookups.into_iter().flatten().map(|it| it.path.clone()));
        if lookup_paths.len() >= 5 {
            return;
        }
    }
    panic!("the groups committed only {lookup_paths:?}");
}

/// Every write is sent twice at once, through any of two owners and a writer that commits alone.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_groups_are_serializable() {
    let mut mixed_group_count = 0;
    for seed in 0..12 {
        let (cluster, mut random) = (create_cluster().await, StdRng::seed_from_u64(seed));
        let owners = [
            add_owner(&cluster, cluster.create_writer()).await,
            add_owner(&cluster, cluster.create_writer()).await,
        ];
        let writers = [&owners[0], &owners[0], &owners[1], &cluster.create_writer()];
        let mut history = Vec::new();
        for round in 0..3 {
            let requests = (0..40).map(|index| {
                let (write, key) = (Write::generate(&mut random), format!("{round}-{index}"));
                let writers = [(); 2].map(|()| *writers.choose(&mut random).unwrap());
                async move {
                    (
                        join_all(writers.map(|it| write.send_request(it, &key))).await,
                        write,
                    )
                }
            });
            for (results, write) in join_all(requests).await {
                for error in results.iter().filter_map(|result| result.as_ref().err()) {
                    assert!(
                        write.omits_values() && error.kind == ErrorKind::InvalidInput,
                        "{write:?}: {error}"
                    );
                }
                let results = Vec::from_iter(results.into_iter().flatten());
                assert_eq!(results.first(), results.last());
                history.extend(results.first().map(|&result| (result, write)));
            }
        }
        history.sort_by_key(|(result, _)| (result.version, result.sequence));
        let versions = TableReader::new(cluster.store.clone())
            .list_versions(TABLE)
            .await
            .unwrap();
        let groups =
            Vec::from_iter(history.chunk_by(|left, right| left.0.version == right.0.version));
        assert_eq!(versions.len(), 2 + groups.len());
        mixed_group_count += versions
            .iter()
            .filter(|it| it.operation == Operation::Write)
            .count();
        let mut expected = vec![(1, Some(0)), (2, Some(0)), (3, Some(0))];
        for group in groups {
            for (sequence, (result, write)) in (0..).zip(group) {
                let row_count = write.apply_to_model(&mut expected) as u64;
                assert_eq!(
                    (result.sequence, result.row_count),
                    (sequence, row_count),
                    "seed {seed}: {group:?}"
                );
            }
            let mut rows: Vec<Row> =
                serde_json::from_value(cluster.read_rows(Exact(group[0].0.version)).await).unwrap();
            rows.sort_unstable();
            expected.sort_unstable();
            assert_eq!(rows, expected, "seed {seed}: {group:?}");
        }
    }
    assert!(mixed_group_count > 0);
}

/// Holds the first change that is prepared.
#[derive(Clone)]
struct HoldingPublisher(Arc<Mutex<Option<oneshot::Sender<oneshot::Sender<()>>>>>);

impl Publisher for HoldingPublisher {
    fn start_publication(&self, _: &str, _: TransactionId) -> Box<dyn Publication> {
        Box::new(self.clone())
    }

    fn choose_shard_count(&self, _: &TableDemand) -> u32 {
        1
    }

    fn push_manifest(&self, _: &str, _: VersionRecord, _: ManifestDelta) {}
}

#[async_trait]
impl Publication for HoldingPublisher {
    fn announce_change(&self, _: Change) {}

    async fn prepare_change(&self, _: Change) -> Result<()> {
        let arrival = self.0.lock().unwrap().take();
        if let Some(arrival) = arrival {
            let (release, released) = oneshot::channel();
            arrival.send(release).unwrap();
            released.await.unwrap();
        }
        Ok(())
    }

    fn record_commit(&self, _: VersionId) {}
}

/// Runs `interleaved` between the evaluation of `write` and its commit. Returns its `row_count` and the
/// table's rows.
async fn race_with_group(
    cluster: &Cluster,
    write: Write,
    interleaved: impl Future,
) -> (Result<u64, ErrorKind>, Value) {
    let (sender, arrival) = oneshot::channel();
    let publisher = HoldingPublisher(Arc::new(Mutex::new(Some(sender))));
    let writer = add_owner(
        cluster,
        cluster.create_writer().with_publisher(Arc::new(publisher)),
    )
    .await;
    let (result, ()) = tokio::join!(write.send_request(&writer, "key"), async {
        let release = arrival.await.unwrap();
        interleaved.await;
        release.send(()).unwrap();
    });
    let state = cluster.leader.fence_table(TABLE).await.unwrap();
    assert!(state.head.transactions.is_empty());
    (
        result.map(|it| it.row_count).map_err(|it| it.kind),
        cluster.read_rows(Strong).await,
    )
}

#[tokio::test]
async fn a_group_finds_a_row_that_a_restore_revived() {
    for (write, expected) in [
        (
            Write::Upsert(vec![(1, Some(7))], false),
            (Ok(1), json!([[2, 0], [3, 0], [1, 7]])),
        ),
        (
            Write::Update(vec![(1, None)], false),
            (Ok(1), json!([[2, 0], [3, 0], [1, 0]])),
        ),
        (
            Write::Upsert(vec![(1, None)], false),
            (
                Err(ErrorKind::InvalidInput),
                json!([[1, 0], [2, 0], [3, 0]]),
            ),
        ),
    ] {
        let cluster = create_cluster().await;
        cluster
            .create_writer()
            .delete(TABLE, "id = 1", None)
            .await
            .unwrap();
        let restore = async { cluster.client.restore_table(TABLE, 2, None).await.unwrap() };
        assert_eq!(race_with_group(&cluster, write, restore).await, expected);
    }
}

#[tokio::test]
async fn a_group_finds_a_row_that_a_compaction_moved() {
    let cluster = create_cluster().await;
    let compact = async {
        let status = cluster
            .client
            .open(TABLE, OpenRequest::new(Operation::AutoIndex, None))
            .await;
        let id = TransactionState::from(status.unwrap()).transaction().id;
        let manifest = cluster.read_manifest(Strong).await;
        let source = manifest.find_fragment(0).unwrap();
        let content = cluster.store.read_file(&source.file).await.unwrap();
        let path = TableLayout::new(TABLE).get_file_path(id, "copy.parquet");
        let footer_length = source.file.content_length - source.file.checksum_offset;
        let copy = stagedex_storage::EncodedFile::encode(&path, vec![content], footer_length);
        let fragment = NewFragment {
            file: cluster.store.upload_verified_file(copy).await.unwrap(),
            row_count: source.row_count,
            column_bytes: source.column_bytes.clone(),
            key_range: source.key_range.clone(),
            has_sorted_keys: false,
            derived_files: Vec::new(),
        };
        let compaction = Compaction {
            sources: vec![(0, 3)],
            rows: NewRows {
                schema: (*manifest.schema).clone(),
                fragments: vec![fragment],
                segments: Vec::new(),
            },
            deletions: Vec::new(),
        };
        let change = Change::Compact(compaction, Change::AutoIndex(Vec::new()).into());
        let outcome = cluster
            .client
            .commit_and_close(TABLE, CommitRequest::new(id, change))
            .await;
        outcome.unwrap().to_result().unwrap();
    };
    let result = race_with_group(&cluster, Write::Upsert(vec![(1, Some(7))], false), compact).await;
    assert_eq!(result, (Ok(1), json!([[2, 0], [3, 0], [1, 7]])));
}

#[tokio::test]
async fn a_group_of_a_dropped_table_does_not_reach_its_successor() {
    let cluster = create_cluster().await;
    let replace_table = async {
        let client = &cluster.client;
        client.drop_table(TABLE, None).await.unwrap();
        client.create_table(TABLE, "id", false, None).await.unwrap();
    };
    let result = race_with_group(&cluster, Write::Append(vec![(4, Some(0))]), replace_table).await;
    assert_eq!(result, (Err(ErrorKind::Conflict), json!([])));
}

/// Keeps the next copy instead of delivering it, once `delays_next` is set.
struct DelayingClient {
    owner: GroupOwner,
    delays_next: AtomicBool,
    delayed: Mutex<Option<SmallWrite>>,
}

#[async_trait]
impl GroupClient for DelayingClient {
    async fn submit_write(&self, write: SmallWrite) -> Result<GroupReply> {
        if self.delays_next.swap(false, Ordering::Relaxed) {
            *self.delayed.lock().unwrap() = Some(write);
            return Err(Error::unavailable("the connection was reset"));
        }
        self.owner.submit_write(write).await
    }
}

async fn create_delaying_writer(cluster: &Cluster) -> (Writer, Arc<DelayingClient>) {
    let client = Arc::new(DelayingClient {
        owner: GroupOwner::new(&cluster.create_writer(), cluster.leader.clone()),
        delays_next: AtomicBool::new(false),
        delayed: Mutex::default(),
    });
    let writer = add_group_client(cluster, cluster.create_writer(), client.clone()).await;
    client.delays_next.store(true, Ordering::Relaxed);
    (writer, client)
}

#[tokio::test]
async fn a_delayed_copy_has_no_effect_after_its_write_was_refused() {
    let cluster = create_cluster().await;
    let (writer, client) = create_delaying_writer(&cluster).await;
    let write = Write::Upsert(vec![(1, None)], false);
    let error = write.send_request(&writer, "key").await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidInput);
    // The upsert is valid once the stored value is gone.
    writer.delete(TABLE, "id = 1", None).await.unwrap();
    let copy = client.delayed.lock().unwrap().take().unwrap();
    let outcome = client.owner.submit_write(copy).await.unwrap().outcome;
    assert!(matches!(outcome, GroupOutcome::Failed(_)), "{outcome:?}");
    assert_eq!(cluster.read_rows(Strong).await, json!([[2, 0], [3, 0]]));
    assert_eq!(
        write.send_request(&writer, "key").await.unwrap().row_count,
        1
    );
}

#[tokio::test]
async fn a_refusal_that_fences_no_delayed_copy_is_an_unknown_outcome() {
    let cluster = create_cluster().await;
    let write = Write::DeleteKey(1);
    let other = Write::DeleteKey(2);
    other
        .send_request(&cluster.create_writer(), "key")
        .await
        .unwrap();
    let (writer, _client) = create_delaying_writer(&cluster).await;
    for expected in [ErrorKind::Unavailable, ErrorKind::Conflict] {
        assert_eq!(
            write.send_request(&writer, "key").await.unwrap_err().kind,
            expected
        );
    }
}

/// Holds the response to the first request that opens a transaction.
struct HeldOpen {
    leader: Leader,
    arrival: Mutex<Option<oneshot::Sender<oneshot::Sender<()>>>>,
}

#[async_trait]
impl TableClient for HeldOpen {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        let response = self.leader.send_request(request).await;
        let arrival = self.arrival.lock().unwrap().take();
        if let Some(arrival) = arrival {
            let (release, released) = oneshot::channel();
            arrival.send(release).unwrap();
            released.await.unwrap();
        }
        response
    }
}

#[tokio::test]
async fn write_that_began_alone_joins_a_group_once_its_table_is_contended() {
    let (cluster, (sender, arrival)) = (create_cluster().await, oneshot::channel());
    let client = Arc::new(HeldOpen {
        leader: cluster.leader.clone(),
        arrival: Mutex::new(Some(sender)),
    });
    let owner = GroupOwner::new(&cluster.create_writer(), cluster.leader.clone());
    let writer = Writer::new(cluster.store.clone(), client, Default::default());
    let writer = writer.with_group_client(Arc::new(owner));
    let upsert = || writer.upsert(TABLE, create_body(json!([[2, 7]])), Some("key"));
    let contend = async {
        let release = arrival.await.unwrap();
        for _ in 0..2 {
            let request = OpenRequest::new(Operation::Append, None);
            cluster.client.open(TABLE, request).await.unwrap();
        }
        writer.delete(TABLE, "id = 1", None).await.unwrap();
        release.send(()).unwrap();
    };
    let (result, ()) = tokio::join!(upsert(), contend);
    assert_eq!(upsert().await, result);
    assert_eq!(cluster.read_rows(Strong).await, json!([[3, 0], [2, 7]]));
    let head = cluster.leader.fence_table(TABLE).await.unwrap().head;
    let latest = head.latest.unwrap();
    assert_eq!(latest.id.number, result.unwrap().version);
    let mut outcomes = head.recent_outcomes.iter();
    let alone = outcomes.find(|it| it.transaction.operation == Operation::Upsert);
    assert!(matches!(alone.unwrap().result, Err(Rejection::Aborted(_))));
}

async fn count_transactions(cluster: &Cluster) -> u64 {
    let state = cluster.leader.fence_table(TABLE).await.unwrap();
    state.head.next_transaction_number
}

/// Returns the number of versions that `results`, which all succeed, have committed.
fn count_versions(results: Vec<Result<WriteResult>>) -> usize {
    std::collections::BTreeSet::from_iter(results.into_iter().map(|it| it.unwrap().version)).len()
}

/// Sends `writes` at once, while another transaction holds a reservation, so that they form few groups.
async fn send_queued<F: Future>(
    cluster: &Cluster,
    writes: impl Iterator<Item = F>,
) -> Vec<F::Output> {
    let status = (cluster.client).open(TABLE, OpenRequest::new(Operation::AutoIndex, None));
    let id = TransactionState::from(status.await.unwrap())
        .transaction()
        .id;
    let reserve = cluster
        .leader
        .reserve_rows(TABLE, id, Duration::from_secs(1));
    reserve.await.unwrap();
    join_all(writes).await
}

#[tokio::test]
async fn write_of_a_lost_file_leaves_the_others_in_their_group() {
    let cluster = create_cluster().await;
    let writer = &add_owner(&cluster, cluster.create_writer()).await;
    let manifest = cluster.read_manifest(Strong).await;
    let path = manifest.find_fragment(0).unwrap().file.path.to_string();
    cluster.store.delete(&[path]).await.unwrap();
    let is_lost = |index: &i64| index % 20 == 10;
    let upsert = |index| {
        let id = if is_lost(&index) { 2 } else { 10 + index };
        writer.upsert(TABLE, create_body(json!([[id, index]])), None)
    };
    let mut results = Vec::new();
    for (index, result) in (0..).zip(send_queued(&cluster, (0..200).map(upsert)).await) {
        match is_lost(&index) {
            true => assert!(matches!(
                result.unwrap_err().kind,
                ErrorKind::DamagedFile { .. }
            )),
            false => results.push(result),
        }
    }
    assert!(count_versions(results) < 95);
    assert_eq!(cluster.read_manifest(Strong).await.count_live_rows(), 193);
}

#[tokio::test]
async fn delete_with_text_match_leaves_the_others_in_their_group() {
    let cluster = Cluster::new().await;
    let rows = create_body(json!([[0, "old"]]));
    cluster
        .create_writer()
        .append(TABLE, rows, None)
        .await
        .unwrap();
    let writer = &add_owner(&cluster, cluster.create_writer()).await;
    let send_write = async |id| {
        if id % 20 == 10 {
            let delete = writer.delete(TABLE, "text_match(value, 'old')", None);
            assert_eq!(delete.await.unwrap_err().kind, ErrorKind::InvalidInput);
            return None;
        }
        Some(
            writer
                .upsert(TABLE, create_body(json!([[id, "new"]])), None)
                .await,
        )
    };
    let results = send_queued(&cluster, (0..200).map(send_write)).await;
    assert!(count_versions(results.into_iter().flatten().collect()) < 95);
}

#[tokio::test]
async fn writes_that_need_the_same_schema_open_few_transactions() {
    for cluster in [Cluster::new().await, create_cluster().await] {
        let owner = Arc::new(GroupOwner::new(
            &cluster.create_writer(),
            cluster.leader.clone(),
        ));
        let writers = [
            add_group_client(&cluster, cluster.create_writer(), owner.clone()).await,
            add_group_client(&cluster, cluster.create_writer(), owner).await,
        ];
        let rows = json!(Vec::from_iter((0..200).map(|id| json!([id, 0.5]))));
        let upsert =
            |id: usize| writers[id % 2].upsert(TABLE, create_body(json!([rows[id]])), None);
        let earlier_count = count_transactions(&cluster).await;
        count_versions(send_queued(&cluster, (0..200).map(upsert)).await);
        assert!(count_transactions(&cluster).await - earlier_count < 100);
        let mut actual = cluster.read_rows(Strong).await;
        actual
            .as_array_mut()
            .unwrap()
            .sort_by_key(|row| row[0].as_i64());
        assert_eq!(actual, rows);
    }
}
