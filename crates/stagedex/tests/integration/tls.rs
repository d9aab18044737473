//! A cluster whose clients and nodes all connect by TLS.

use std::path::Path;
use std::time::Duration;

use serde_json::json;
use stagedex::api::{AttemptOutcome, BuildState, CreateTableRequest};
use stagedex::client::{Client, Rows};
use stagedex_file_store::{FileStore, FileStoreOptions};
use tokio::net::{TcpListener, TcpSocket};
use tokio::process::Command;

/// Writes a self-signed `NAME.pem` for the loopback address, and its `NAME.key`.
fn write_certificate(directory: &Path, name: &str) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let path = directory.join(name);
    std::fs::write(path.with_extension("pem"), identity.cert.pem()).unwrap();
    std::fs::write(
        path.with_extension("key"),
        identity.signing_key.serialize_pem(),
    )
    .unwrap();
}

/// The socket keeps other tests off the port, and lets a node listen on it.
fn reserve_port() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_works_over_tls_and_refuses_other_connections() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    write_certificate(directory, "node");
    write_certificate(directory, "other");
    let store = FileStore::open(FileStoreOptions::new(
        directory.join("store"),
        "key",
        "secret",
    ));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let store = store.unwrap();
    tokio::spawn(async move { store.serve(listener, std::future::pending()).await });
    let create_command = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_stagedex"));
        command
            .args(arguments.split(' '))
            .current_dir(directory)
            .kill_on_drop(true);
        command.env_clear().envs([
            ("AWS_ENDPOINT_URL", endpoint.as_str()),
            ("AWS_ACCESS_KEY_ID", "key"),
            ("AWS_SECRET_ACCESS_KEY", "secret"),
            ("AWS_ALLOW_HTTP", "true"),
            ("STAGEDEX_STORE", "s3://stagedex/tls"),
            ("STAGEDEX_THREADS", "2"),
            ("STAGEDEX_TLS_CERTIFICATE", "node.pem"),
            ("STAGEDEX_TLS_KEY", "node.key"),
            ("STAGEDEX_TLS_CA", "node.pem"),
        ]);
        command
    };
    let ports = [reserve_port(), reserve_port()];
    let [coordinator, query_node] = [&ports[0].1, &ports[1].1];
    let _processes = [
        format!("coordinator --listen={coordinator}"),
        format!("query-node --listen={query_node}"),
        "worker".into(),
    ]
    .map(|arguments| create_command(&arguments).spawn().unwrap());

    let connect = |address: &str, authority: &str| {
        Client::with_authority(
            [format!("https://{address}")],
            Some(&directory.join(authority)),
        )
        .unwrap()
    };
    let clients = [
        connect(coordinator, "node.pem"),
        connect(query_node, "node.pem"),
    ];
    let wait_until_ready = async {
        for client in &clients {
            while client.check_readiness().await.is_err() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_until_ready)
        .await
        .unwrap();

    // The query node forwards the writes to the leader, and the leader the query to the query node.
    let writer = &clients[1];
    writer
        .create_table(&CreateTableRequest::new("notes"))
        .await
        .unwrap();
    writer
        .append(
            "notes",
            Rows::from_json([
                json!({"id": 7, "text": "private"}),
                json!({"id": 8, "text": "other"}),
            ]),
        )
        .await
        .unwrap();
    let index = json!({"name": "words", "type": "text", "columns": ["text"]});
    let request = json!({"indexes": [index], "task_row_count": 1});
    let build = writer
        .create_build("notes", &serde_json::from_value(request).unwrap())
        .await;
    let build = writer
        .wait_for_build("notes", &build.unwrap().build_id, |_| ())
        .await
        .unwrap();
    assert_eq!(build.state, BuildState::Committed);
    let timeline = writer.get_timeline("notes", &build.build_id).await.unwrap();
    let outcomes: Vec<_> = timeline.attempts.iter().map(|a| a.outcome).collect();
    assert!(!outcomes.contains(&AttemptOutcome::Failed), "{timeline:?}");
    let query = format!("query notes --text=private --json --url=https://{coordinator}");
    let output = create_command(&query).output().await.unwrap();
    assert!(
        String::from_utf8_lossy(&output.stdout).contains(r#""id":7"#),
        "{output:?}"
    );

    let plain_client = Client::new([format!("http://{query_node}")]).unwrap();
    for client in [plain_client, connect(query_node, "other.pem")] {
        let result = client
            .with_retry_timeout(Duration::ZERO)
            .list_tables()
            .await;
        assert_eq!(result.unwrap_err().get_status(), None);
    }
    for (arguments, expected) in [
        (
            "query-node --listen=127.0.0.1:0 --tls-key=other.key",
            "cannot use other.key",
        ),
        (
            "query-node --listen=127.0.0.1:0 --advertise=http://127.0.0.1:1",
            "--advertise",
        ),
        ("worker --tls-ca=missing.pem", "cannot use missing.pem"),
    ] {
        let output = create_command(arguments).output().await.unwrap();
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(expected),
            "{output:?}"
        );
    }
}
