//! Exit statuses of the client commands, and `stagedex up`.

use reqwest::Method;
use stagedex::local_cluster::Role;

use crate::fixture::{EXECUTABLE, Fixture};

#[tokio::test]
async fn commands_have_the_documented_exit_statuses() {
    let fixture = Fixture::start(|options| options).await;
    let input = fixture.directory.path().join("input");
    std::fs::create_dir(&input).unwrap();
    std::fs::write(input.join("a.jsonl"), r#"{"id": 5, "title": "valid"}"#).unwrap();
    std::fs::write(input.join("b.jsonl"), r#"{"id": "#).unwrap();
    for (arguments, expected_status, expected_text) in [
        (
            &["append", "items", input.to_str().unwrap()][..],
            1,
            "b.jsonl",
        ),
        (&["table", "show", "items", "--json"], 0, r#""version":2"#),
        (&["table", "create", "items"], 3, "items"),
        (&["table", "show", "missing"], 1, "missing"),
        (&["build", "items"], 2, "--vector"),
        (
            &["build", "items", "--text", "title"],
            0,
            "committed as version 3",
        ),
        (&["build", "status", "items"], 0, "committed"),
        (
            &["query", "items", "--filter", "id = 2", "--columns", "title"],
            0,
            "item 2",
        ),
        (&["verify", "items"], 0, "no errors"),
        (&["cleanup", "--dry-run"], 0, "Would delete"),
        (&["cluster"], 0, "Workers: 1"),
    ] {
        let output = fixture.run_command(arguments);
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(
            output.status.code(),
            Some(expected_status),
            "{arguments:?}: {text}"
        );
        assert!(text.contains(expected_text), "{arguments:?}: {text}");
    }
    let response = fixture
        .create_request(Method::GET, "/metrics")
        .send()
        .await
        .unwrap();
    let metrics = response.text().await.unwrap();
    let expected =
        r#"stagedex_http_requests_total{method="POST",route="/v1/tables",status="409"} 1"#;
    assert!(metrics.contains(expected), "{metrics}");
    assert!(
        metrics.contains("stagedex_store_read_bytes_total"),
        "{metrics}"
    );
}

/// `up` replaces a killed process, and its own death ends every process.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn up_restarts_processes_and_leaves_none_behind() {
    use std::io::BufRead;
    use std::os::unix::fs::PermissionsExt;

    use rustix::process::{Pid, Signal, kill_process};
    use stagedex::local_cluster::ClusterInfo;

    use crate::wait::wait_until;

    let directory = tempfile::tempdir().unwrap();
    let (reader, writer) = std::io::pipe().unwrap();
    let mut up = tokio::process::Command::new(EXECUTABLE)
        .args(["up", "--port=0", "--workers=1", "--data-dir"])
        .arg(directory.path())
        .stdout(writer)
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let cluster_path = directory.path().join("cluster.json");
    wait_until("the cluster file appears", async || cluster_path.exists()).await;
    let info: ClusterInfo = serde_json::from_slice(&std::fs::read(&cluster_path).unwrap()).unwrap();
    assert!(
        info.processes
            .iter()
            .any(|process| process.role == Role::Worker)
    );
    let mut lines = std::io::BufReader::new(reader).lines();
    assert!(lines.next().unwrap().unwrap().contains("ready"));
    let credentials = directory.path().join("store-credentials.json");
    assert_eq!(
        credentials.metadata().unwrap().permissions().mode() & 0o777,
        0o600
    );

    let list_pids = || -> Vec<u32> {
        let bytes = std::fs::read(&cluster_path).unwrap();
        let info: ClusterInfo = serde_json::from_slice(&bytes).unwrap();
        info.processes
            .iter()
            .map(|process| process.pid.unwrap())
            .collect()
    };
    let worker_pid = list_pids()[3];
    kill_process(Pid::from_raw(worker_pid as i32).unwrap(), Signal::KILL).unwrap();
    wait_until("the worker restarts", async || {
        list_pids().get(3).is_some_and(|pid| *pid != worker_pid)
    })
    .await;

    let pids = list_pids();
    up.kill().await.unwrap();
    // An exited process has no command line, even before it is reaped.
    let has_exited = |pid: &u32| {
        std::fs::read(format!("/proc/{pid}/cmdline"))
            .unwrap_or_default()
            .is_empty()
    };
    wait_until("every process exits", async || pids.iter().all(has_exited)).await;
}
