//! Exit statuses of the client commands, and `stagedex up`.

use reqwest::Method;
use serde_json::Value;
use stagedex::local_cluster::Role;

use crate::api::fixture::{EXECUTABLE, Fixture};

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
        (&["build", "items", "--metric", "dot"], 2, "--vector"),
        (&["build", "items"], 1, "no index to rebuild"),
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

#[tokio::test]
async fn flags_of_builds_and_queries_take_effect() {
    let fixture = Fixture::start(|options| options).await;
    let input = fixture.directory.path().join("rows.jsonl");
    let rows = r#"{"id": 1, "a": "red hat", "b": "wool", "u_vec": [1, 0], "v_vec": [0, 1]}
                  {"id": 2, "a": "hat red", "b": "red", "u_vec": [0, 1], "v_vec": [1, 0]}"#;
    std::fs::write(&input, rows).unwrap();
    let run_command = |line: &str| {
        // A plus sign stands for a space within an argument.
        let arguments: Vec<_> = line.split(' ').map(|word| word.replace('+', " ")).collect();
        let output = fixture.run_command(&Vec::from_iter(arguments.iter().map(String::as_str)));
        if output.status.success() {
            Ok(serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default())
        } else {
            Err(String::from_utf8(output.stderr).unwrap())
        }
    };
    let table = run_command("table create t --auto-index false --json").unwrap();
    assert_eq!(table["auto_index"], false);
    assert!(
        fixture
            .run_command(&["append", "t", input.to_str().unwrap()])
            .status
            .success()
    );
    run_command("build t --vector u_vec --vector-index first --text a --text-index words").unwrap();
    let build =
        run_command("build t --vector v_vec --text b --no-positions --no-wait --json").unwrap();
    let build_id = build["build_id"].as_str().unwrap();
    run_command(&format!("build wait t {build_id}")).unwrap();

    for (flags, expected_ids) in [
        ("--vector 1,0 --vector-index first --limit 1", vec![1]),
        (
            "--vector 1,0 --vector-column v_vec --exhaustive",
            vec![2, 1],
        ),
        ("--phrase red+hat --text-index words", vec![1]),
        ("--text red --text-columns b --version 2", vec![2]),
        ("--text hat+wool --operator and --version 2", vec![1]),
        ("--text red --version 2", vec![2, 1]),
        ("--text woo --prefix --highlight a,b --version 2", vec![1]),
        ("--text wolo --max-edits 1 --version 2", vec![1]),
        ("--text yarn --synonyms yarn=silk;wool --version 2", vec![1]),
        (
            r#"--text red --boost {"filter":"id=1","weight":50}"#,
            vec![1, 2],
        ),
        (
            "--vector-key 1 --vector-index first --max-distance 99",
            vec![2],
        ),
        (
            "--vector-key 2 --vector-index first --text red --vector-weight 2",
            vec![1],
        ),
        ("--text red --order-by a:desc,id --collapse b", vec![1, 2]),
        (
            "--text red --text-weights a=2,b=0.1 --combine max --version 2",
            vec![1, 2],
        ),
    ] {
        let response = run_command(&format!("query t --json {flags}")).unwrap();
        let rows = response["rows"].as_array().unwrap();
        let ids: Vec<_> = rows.iter().map(|row| row["id"].as_u64().unwrap()).collect();
        assert_eq!(ids, expected_ids, "{flags}");
    }
    let output = fixture.run_command(&["query", "t", "--count", "--facets", "b:1,id=2;5"]);
    let text = String::from_utf8(output.stdout).unwrap();
    let words = Vec::from_iter(text.split_whitespace()).join(" ");
    for expected in [
        "2 rows matched",
        "red 1 id count",
        "< 2 1 >= 2 and < 5 1 >= 5 0",
    ] {
        assert!(words.to_lowercase().contains(expected), "{text}");
    }
    for (flags, expected_text) in [
        ("--phrase red+hat --text-index b_text", "positions"),
        ("--vector 1,0 --vector-index first --nprobes 0", "nprobes"),
        ("--min-version 99 --timeout-ms 100", "100"),
    ] {
        let message = run_command(&format!("query t {flags}")).unwrap_err();
        assert!(message.contains(expected_text), "{flags}: {message}");
    }
}

/// `up` replaces a killed process, and its own death ends every process.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn up_restarts_processes_and_leaves_none_behind() {
    use std::io::BufRead;
    use std::os::unix::fs::PermissionsExt;

    use rustix::process::{Pid, Signal, kill_process};
    use stagedex::local_cluster::ClusterInfo;

    use crate::common::wait::wait_until;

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
