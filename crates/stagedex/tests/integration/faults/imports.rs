//! Imports from the store, with failures of workers, of the leader and of the source.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use stagedex::api::{BuildState, BuildStatus, ErrorCode, ImportRequest};
use stagedex::client::ClientError;
use stagedex::local_cluster::Role;

use crate::common::bucket::Damage;
use crate::common::fault_rules::RuleHandle;
use crate::common::wait::wait_until;
use crate::faults::cluster::{EXECUTABLE, FaultCluster, SHORT_LEASE, TABLE, add_flags};
use crate::faults::holds::parse_attempt;

const SOURCE: &str = "s3://stagedex/incoming/rows/";
/// Three tasks import 32 small objects each.
const OBJECT_COUNT: i64 = 96;
const ROWS_PER_OBJECT: i64 = 10;
const ROW_COUNT: u64 = (OBJECT_COUNT * ROWS_PER_OBJECT) as u64;
const LAST_TASK_FILE: &str = "/j2-t2-";

fn encode_parquet(ids: impl IntoIterator<Item = Option<i64>>) -> Bytes {
    encode_titles(ids, |id| format!("title {id:?}"))
}

/// Returns an uncompressed file with one row group.
fn encode_titles(
    ids: impl IntoIterator<Item = Option<i64>>,
    create_title: fn(Option<i64>) -> String,
) -> Bytes {
    let ids = Int64Array::from_iter(ids);
    let titles = StringArray::from_iter_values(ids.iter().map(create_title));
    let columns: [(_, ArrayRef); 2] = [("id", Arc::new(ids)), ("title", Arc::new(titles))];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap().into()
}

fn get_object_key(index: i64) -> String {
    format!("incoming/rows/part-{index:03}.parquet")
}

async fn write_source_object(cluster: &FaultCluster, index: i64, ids: Range<i64>) {
    let content = encode_parquet(ids.map(Some));
    cluster
        .bucket
        .write_object(&get_object_key(index), content)
        .await;
}

async fn start_cluster() -> FaultCluster {
    let cluster = FaultCluster::start(|options| {
        options.coordinator_count = 2;
        let prefixes = "--import-prefixes=s3://stagedex/incoming,s3://stagedex/data";
        add_flags(options, Role::Coordinator, &[SHORT_LEASE, prefixes]);
    })
    .await;
    cluster.create_table(TABLE).await;
    for index in 0..OBJECT_COUNT {
        let ids = index * ROWS_PER_OBJECT..(index + 1) * ROWS_PER_OBJECT;
        write_source_object(&cluster, index, ids).await;
    }
    cluster
}

async fn submit_import(cluster: &FaultCluster, source: &str) -> Result<String, ClientError> {
    let request = ImportRequest {
        source: source.into(),
        ..ImportRequest::default()
    };
    Ok(cluster
        .client
        .create_import(TABLE, &request)
        .await?
        .build_id)
}

/// Starts an import whose log has accepted two tasks, while the third one's write is held.
async fn start_held_import(cluster: &FaultCluster) -> (String, RuleHandle) {
    let hold = cluster.hold_outputs(LAST_TASK_FILE);
    let build_id = submit_import(cluster, SOURCE).await.unwrap();
    hold.wait_for_request().await;
    wait_until("two accepted tasks of stage import", async || {
        let build = cluster.client.get_build(TABLE, &build_id).await.unwrap();
        let stage = &build.stages[2];
        assert_eq!((&*stage.name, stage.task_count), ("import", 3));
        stage.completed_task_count == 2
    })
    .await;
    assert_eq!(
        cluster.client.get_table(TABLE, None).await.unwrap().version,
        1
    );
    (build_id, hold)
}

async fn expect_commit(cluster: &FaultCluster, build_id: &str) {
    let build = cluster.wait_for_outcome(TABLE, build_id).await;
    let result = (build.committed_version, build.row_count);
    assert_eq!(result, (Some(2), Some(ROW_COUNT)), "{build:?}");
    assert_eq!(cluster.list_ids(TABLE).await, Vec::from_iter(0..ROW_COUNT));
    let versions = cluster.client.list_versions(TABLE).await.unwrap().versions;
    let operations: Vec<_> = versions.iter().map(|version| &*version.operation).collect();
    assert_eq!(operations, ["create", "append"]);
    cluster.assert_exact_files(TABLE).await;
}

/// Returns the import's error.
async fn expect_no_change(cluster: &FaultCluster, build_id: &str, expected: BuildState) -> String {
    let BuildStatus { state, error, .. } = cluster.wait_for_outcome(TABLE, build_id).await;
    assert_eq!(state, expected, "{error:?}");
    assert_eq!(
        cluster
            .client
            .list_versions(TABLE)
            .await
            .unwrap()
            .versions
            .len(),
        1
    );
    cluster.assert_exact_files(TABLE).await;
    error.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn append_command_imports_a_prefix_without_its_hidden_objects() {
    let cluster = start_cluster().await;
    for (name, content) in [
        ("rows/_SUCCESS", Bytes::new()),
        ("rows/.part-000.parquet.crc", "checksum".into()),
        ("rows/_backup/0.parquet", encode_parquet([Some(1)])),
        ("rows/a-no-rows.parquet", encode_parquet([])),
        ("rows-2/0.parquet", encode_parquet([Some(1)])),
    ] {
        cluster
            .bucket
            .write_object(&format!("incoming/{name}"), content)
            .await;
    }
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.args([
        "append",
        TABLE,
        SOURCE,
        "--url",
        &cluster.processes.get_url(),
    ]);
    let output = command.output().await.unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert_eq!(
        stdout, "Appended 960 rows; the table is at version 2\n",
        "{output:?}"
    );
    let builds = cluster.client.list_builds(TABLE).await.unwrap().builds;
    assert_eq!(builds[0].source.as_deref(), Some(SOURCE));
    expect_commit(&cluster, &builds[0].build_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn import_survives_a_killed_worker_and_a_sweep() {
    let cluster = start_cluster().await;
    let (build_id, hold) = start_held_import(&cluster).await;
    let worker = cluster.get_sender(&hold.wait_for_request().await);
    let worker_id = cluster.get_worker_id(&worker).await;
    cluster.processes.kill_process(&worker).await.unwrap();
    cluster
        .wait_for_lost_lease(&build_id, &worker_id, "import")
        .await;
    cluster.run_cleanup(TABLE).await;
    // The dead worker's write lands too, as an orphan.
    assert_eq!(cluster.release_hold(hold).await, 200);
    expect_commit(&cluster, &build_id).await;
    // A deleted file would have been written again, in generation 1.
    let writes = cluster
        .get_store_rules()
        .list_requests(|request| request.is_put("-g1-"));
    assert!(writes.is_empty(), "{writes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_of_a_killed_leader_keeps_the_accepted_fragments() {
    let cluster = start_cluster().await;
    let (build_id, hold) = start_held_import(&cluster).await;
    let leader = cluster.wait_for_leader().await;
    let old_epoch = parse_attempt(hold.wait_for_request().await.get_key())
        .unwrap()
        .epoch;
    cluster.processes.kill_process(&leader).await.unwrap();
    let has_changed = async || cluster.wait_for_leader().await.index != leader.index;
    wait_until("another leader", has_changed).await;
    cluster.run_cleanup(TABLE).await;
    drop(hold);
    expect_commit(&cluster, &build_id).await;
    let files = cluster.list_files(TABLE, None).await;
    let attempts = files.iter().filter_map(|key| parse_attempt(key));
    let origins = attempts.map(|attempt| (attempt.task.task, attempt.epoch == old_epoch));
    assert_eq!(
        BTreeSet::from_iter(origins),
        [(0, true), (1, true), (2, false)].into()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_fragment_is_written_again_before_the_commit() {
    let cluster = start_cluster().await;
    let (build_id, hold) = start_held_import(&cluster).await;
    for key in cluster.bucket.list_keys("/j2-t0-").await {
        cluster.bucket.damage_object(&key, Damage::Delete).await;
    }
    drop(hold);
    expect_commit(&cluster, &build_id).await;
    assert_eq!(cluster.bucket.list_keys("/j2-t0-g1-").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn aborted_import_changes_nothing_and_can_be_retried() {
    let cluster = start_cluster().await;
    let (build_id, hold) = start_held_import(&cluster).await;
    cluster.client.abort_build(TABLE, &build_id).await.unwrap();
    cluster.release_hold(hold).await;
    expect_no_change(&cluster, &build_id, BuildState::Aborted).await;
    let retry = cluster.client.retry_build(TABLE, &build_id).await.unwrap();
    expect_commit(&cluster, &retry.build_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn object_that_changes_before_or_after_its_read_fails_the_import() {
    let cluster = start_cluster().await;
    let create_error = |index| {
        format!(
            "s3://stagedex/{} was replaced or deleted",
            get_object_key(index)
        )
    };
    let key = get_object_key(40);
    let hold = cluster.hold_requests(move |request| request.is_get(&key));
    let build_id = submit_import(&cluster, SOURCE).await.unwrap();
    hold.wait_for_request().await;
    write_source_object(&cluster, 40, 410..420).await;
    assert_eq!(cluster.release_hold(hold).await, 412);
    let error = expect_no_change(&cluster, &build_id, BuildState::Failed).await;
    assert!(error.contains(&create_error(40)), "{error}");

    for is_deleted in [false, true] {
        let (build_id, hold) = start_held_import(&cluster).await;
        if is_deleted {
            cluster.bucket.delete_object(&get_object_key(0)).await
        } else {
            write_source_object(&cluster, 0, 10..20).await
        }
        drop(hold);
        let error = expect_no_change(&cluster, &build_id, BuildState::Failed).await;
        assert!(error.contains(&create_error(0)), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_row_or_object_is_named_and_changes_nothing() {
    let cluster = start_cluster().await;
    for (name, content, expected) in [
        (
            "z.parquet",
            encode_parquet([Some(1), None]),
            "z.parquet: row 1, column \"id\"",
        ),
        (
            "z.parquet",
            Bytes::new(),
            "z.parquet: not a valid Parquet file",
        ),
        (
            "notes.txt",
            "text".into(),
            "notes.txt does not end in .parquet",
        ),
    ] {
        cluster
            .bucket
            .write_object(&format!("incoming/rows/{name}"), content)
            .await;
        let build_id = submit_import(&cluster, SOURCE).await.unwrap();
        let error = expect_no_change(&cluster, &build_id, BuildState::Failed).await;
        assert!(error.contains(&format!("{SOURCE}{expected}")), "{error}");
    }
    let build_id = submit_import(&cluster, "s3://stagedex/incoming/row")
        .await
        .unwrap();
    let error = expect_no_change(&cluster, &build_id, BuildState::Failed).await;
    assert!(error.contains("has no data files"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn row_group_larger_than_the_memory_limit_is_imported_within_it() {
    const MEMORY_LIMIT_BYTES: u64 = 256 << 20;
    const LARGE_ROW_COUNT: i64 = 100_000;
    let cluster = FaultCluster::start(|options| {
        options.worker_count = 1;
        add_flags(
            options,
            Role::Worker,
            &[&format!("--memory-limit={MEMORY_LIMIT_BYTES}")],
        );
        add_flags(
            options,
            Role::Coordinator,
            &[&format!("--import-prefixes={SOURCE}")],
        );
    })
    .await;
    cluster.create_table(TABLE).await;
    let content = encode_titles((0..LARGE_ROW_COUNT).map(Some), |id| {
        format!("{id:?} ").repeat(300)
    });
    assert!(content.len() as u64 > MEMORY_LIMIT_BYTES);
    cluster
        .bucket
        .write_object(&get_object_key(0), content)
        .await;

    let build_id = submit_import(&cluster, SOURCE).await.unwrap();
    let build = cluster.wait_for_outcome(TABLE, &build_id).await;
    assert_eq!(build.row_count, Some(LARGE_ROW_COUNT as u64), "{build:?}");
    assert_eq!(build.stages[2].task_count, 1);
    let metrics_url = cluster.get_process(Role::Worker, 0).metrics_url;
    let usage = cluster
        .processes
        .create_client_for([&metrics_url])
        .get_usage()
        .await
        .unwrap();
    eprintln!("peak resident size: {} MiB", usage.peak_memory_bytes >> 20);
    assert!(usage.peak_memory_bytes <= MEMORY_LIMIT_BYTES);
    cluster.assert_exact_files(TABLE).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn source_must_be_allowed_and_outside_of_the_tables() {
    let cluster = start_cluster().await;
    for (source, expected) in [
        ("s3://stagedex/incoming-2", ErrorCode::Forbidden),
        ("s3://stagedex/", ErrorCode::Forbidden),
        ("s3://other/incoming", ErrorCode::Forbidden),
        ("s3://stagedex/data", ErrorCode::Forbidden),
        ("s3://stagedex/data//tables/products", ErrorCode::Forbidden),
        (
            "s3://stagedex/incoming/../data/tables",
            ErrorCode::InvalidInput,
        ),
    ] {
        let error = submit_import(&cluster, source).await.unwrap_err();
        assert_eq!(error.get_code(), Some(expected), "{source}: {error}");
    }
    assert_eq!(cluster.client.list_builds(TABLE).await.unwrap().builds, []);
    drop(cluster);

    let cluster = FaultCluster::start(|_| ()).await;
    cluster.create_table(TABLE).await;
    let error = submit_import(&cluster, SOURCE).await.unwrap_err();
    assert!(error.to_string().contains("--import-prefixes"), "{error}");
}
