//! A sharded tier of four query nodes loses one in each way, under load.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use stagedex::api::{CreateTableRequest, QueryRequest, RowFormat};
use stagedex::client::{Client, Rows};
use stagedex::local_cluster::{ClusterOptions, LocalCluster, Role};
use stagedex_generator::{Generator, GeneratorOptions};

use crate::common::fault_proxy::LinkState;
use crate::common::network::FaultNetwork;
use crate::common::wait::wait_until;

const TABLE: &str = "products";
const FRAGMENT_COUNT: u64 = 12;
const FRAGMENT_ROW_COUNT: u64 = 2000;
/// Less than the indexes, so they and the rows are sharded.
const CACHE_FLAG: &str = "--cache-size=16MiB";
const QUERY_COUNT_PER_FAULT: usize = 100;

/// A query, and the rows of its exact answer.
type Case = (QueryRequest, Vec<Value>);

async fn load_table(client: &Client, generator: &Generator) {
    let request = CreateTableRequest::new(TABLE);
    client.create_table(&request).await.unwrap();
    for index in 0..FRAGMENT_COUNT {
        let ids = index * FRAGMENT_ROW_COUNT..(index + 1) * FRAGMENT_ROW_COUNT;
        let rows = Rows::Memory(RowFormat::Parquet, generator.encode_parquet(ids).unwrap());
        client.append(TABLE, rows).await.unwrap();
    }
}

/// Queries the table before it has an index, and so gets exact answers.
async fn create_cases(client: &Client, generator: &Generator) -> Vec<Case> {
    let mut cases = Vec::new();
    for index in 0..3 {
        let vector = generator.generate_vector_query(index);
        let text = generator.generate_text_query(index);
        for request in [
            json!({"text": text, "columns": ["title", "body"]}),
            json!({"text": text, "filter": "category < 5"}),
            json!({"vector": vector, "exhaustive": true, "columns": ["body"]}),
            json!({"vector": vector}),
            json!({"vector": vector, "filter": "category = 1"}),
        ] {
            let request: QueryRequest = serde_json::from_value(request).unwrap();
            let response = client.query(TABLE, &request).await.unwrap();
            cases.push((request, response.decode_rows().unwrap()));
        }
    }
    cases
}

async fn check_case(client: &Client, (request, expected): &Case) {
    let response = client.query(TABLE, request).await.unwrap();
    let actual: Vec<Value> = response.decode_rows().unwrap();
    if request.vector.is_none() || request.exhaustive == Some(true) {
        return assert_eq!(&actual, expected, "{request:?}");
    }
    let is_found = |row: &&Value| actual.iter().any(|other| other["id"] == row["id"]);
    assert_eq!(actual.len(), expected.len());
    assert!(expected.iter().filter(is_found).count() >= 7, "{actual:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_nodes_fail_no_query_while_one_is_cut_off_paused_or_killed() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_stagedex"), directory.path())
        .with_flags(Role::Worker, ["--threads=2"])
        .with_flags(Role::QueryNode, ["--threads=2", CACHE_FLAG]);
    options.query_node_count = 4;
    let network = FaultNetwork::install(&mut options);
    let cluster = LocalCluster::start(options).await.unwrap();
    let (client, generator) = (cluster.create_client(), GeneratorOptions::default());
    let generator = Generator::new(generator).unwrap();
    load_table(&client, &generator).await;
    let cases = create_cases(&client, &generator).await;
    let request = json!({"task_row_count": FRAGMENT_ROW_COUNT, "indexes": [
        {"name": "vector", "type": "vector", "column": "embedding"},
        {"name": "text", "type": "text", "columns": ["title", "body"]},
        {"name": "scalar", "type": "scalar", "column": "category"},
    ]});
    let request = serde_json::from_value(request).unwrap();
    let build = client.create_build(TABLE, &request).await.unwrap();
    let build = client.wait_for_build(TABLE, &build.build_id, |_| ()).await;
    let min_version = Some(build.unwrap().committed_version.unwrap());
    let cases = cases.into_iter().map(|(request, expected)| {
        let request = QueryRequest {
            min_version,
            ..request
        };
        (request, expected)
    });
    let cases: Vec<_> = cases.collect();

    let mut nodes = cluster.list_role(Role::QueryNode);
    let target_node = nodes.remove(0);
    let (answer_count, is_done) = (Cell::new(0), Cell::new(false));
    let send_queries = async |url: String| {
        let client = cluster
            .create_client_for([url])
            .with_retry_timeout(Duration::ZERO);
        for case in cases.iter().cycle().take_while(|_| !is_done.get()) {
            check_case(&client, case).await;
            answer_count.update(|count| count + 1);
        }
    };
    let wait_for_answers = async || {
        let target_count = answer_count.get() + QUERY_COUNT_PER_FAULT;
        wait_until("answers", async || answer_count.get() >= target_count).await;
    };
    let inject_faults = async {
        let proxy = network.get_node_proxy(&target_node);
        for state in [LinkState::BlackHole, LinkState::Cut] {
            wait_for_answers().await;
            let count = proxy.get_disruption_count();
            proxy.set_link_state(state);
            wait_until("a disruption", async || {
                proxy.get_disruption_count() > count
            })
            .await;
            wait_for_answers().await;
            proxy.set_link_state(LinkState::Open);
        }
        wait_for_answers().await;
        cluster.pause_process(&target_node).await.unwrap();
        wait_for_answers().await;
        cluster.resume_process(&target_node).await.unwrap();
        wait_for_answers().await;
        cluster.kill_process(&target_node).await.unwrap();
        let is_removed = async || {
            let client = cluster.create_client_for(&nodes[0].url);
            client
                .get_cluster()
                .await
                .unwrap()
                .iterate_live_query_nodes()
                .count()
                == nodes.len()
        };
        wait_until("the removal of the dead node", is_removed).await;
        wait_for_answers().await;
        cluster.start_process(&target_node).await.unwrap();
        cluster.wait_until_ready().await.unwrap();
        wait_for_answers().await;
        is_done.set(true);
    };
    let receivers = [&nodes[..], &cluster.list_role(Role::Coordinator)].concat();
    let urls = receivers.into_iter().flat_map(|process| process.url);
    tokio::join!(join_all(urls.map(send_queries)), inject_faults);
    for case in &cases {
        check_case(&cluster.create_client_for(&target_node.url), case).await;
    }
}
