//! A worker's peak resident size against `--memory-limit`.
#![cfg(target_os = "linux")]

use std::fmt::Write;
use std::ops::Range;

use serde_json::json;
use stagedex::api::{BuildState, RowFormat};
use stagedex::client::Rows;
use stagedex::local_cluster::Role;

use crate::end_to_end::cluster::{EXECUTABLE, TABLE, TestCluster};

const MIB: u64 = 1 << 20;

async fn start_cluster(worker_flags: [&str; 2]) -> TestCluster {
    TestCluster::start(|options| {
        options.worker_count = 1;
        *options = options.clone().with_flags(Role::Worker, worker_flags);
    })
    .await
}

/// The scalar index is on the text too, so that its values are large and distinct.
async fn submit_build(cluster: &TestCluster) -> String {
    let request = json!({"indexes": [
        {"name": "vector", "type": "vector", "column": "embedding"},
        {"name": "text", "type": "text", "columns": ["title", "body"]},
        {"name": "scalar", "type": "scalar", "column": "body"},
    ]});
    let request = serde_json::from_value(request).unwrap();
    let build = cluster.client.create_build(TABLE, &request).await.unwrap();
    build.build_id
}

/// Waits for a valid commit, and returns the peak resident size of process `pid`.
async fn measure_peak_bytes(cluster: &TestCluster, build_id: &str, pid: u32) -> u64 {
    let build = cluster.wait_for_build(build_id).await;
    assert_eq!(build.state, BuildState::Committed, "{build:?}");
    let errors = cluster.client.verify(TABLE, None).await.unwrap().errors;
    assert_eq!(errors, [""; 0]);
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:"));
    let kibibytes = line.unwrap().split_whitespace().nth(1).unwrap();
    let peak_bytes = kibibytes.parse::<u64>().unwrap() * 1024;
    eprintln!("peak resident size: {} MiB", peak_bytes / MIB);
    peak_bytes
}

/// Appends rows that share one vector, and whose `word_count` words all occur only once.
async fn append_skewed_rows(cluster: &TestCluster, ids: Range<u64>, word_count: u64) {
    let mut lines = String::new();
    for id in ids {
        let mut body = String::new();
        for word in 0..word_count {
            write!(body, "{:x} ", id * word_count + word).unwrap();
        }
        let row = json!({"id": id, "embedding": vec![1; 40], "body": body, "category": 0});
        writeln!(lines, "{row}").unwrap();
    }
    let rows = Rows::Memory(RowFormat::JsonLines, lines.into());
    cluster.client.append(TABLE, rows).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn ordinary_and_skewed_rows_stay_within_the_limit() {
    let cluster = start_cluster(["--threads=32", "--memory-limit=512MiB"]).await;
    cluster.append_rows(0..300_000).await;
    append_skewed_rows(&cluster, 300_000..450_000, 50).await;
    append_skewed_rows(&cluster, 0..6, 2_000_000).await;
    let build_id = submit_build(&cluster).await;
    let pid = cluster.processes.list_role(Role::Worker)[0].pid.unwrap();
    assert!(measure_peak_bytes(&cluster, &build_id, pid).await <= 512 * MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn small_worker_runs_a_plan_for_a_large_one() {
    let cluster = start_cluster(["--threads=1", "--memory-limit=8GiB"]).await;
    cluster.append_rows(0..1_000).await;
    append_skewed_rows(&cluster, 1_000..150_000, 100).await;
    let processes = &cluster.processes;
    let large_worker = &processes.list_role(Role::Worker)[0];
    let build_id = submit_build(&cluster).await;
    // A lease shows that the plan is final.
    while cluster
        .client
        .get_build(TABLE, &build_id)
        .await
        .unwrap()
        .attempt_count
        == 0
    {}
    processes.kill_process(large_worker).await.unwrap();
    let small_worker = tokio::process::Command::new(EXECUTABLE)
        .args(["worker", "--threads=2", "--memory-limit=256MiB"])
        .args(["--store", &processes.get_store_url()])
        .env_clear()
        .envs(processes.get_store_environment().iter().cloned())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let pid = small_worker.id().unwrap();
    assert!(measure_peak_bytes(&cluster, &build_id, pid).await <= 256 * MIB);
}
