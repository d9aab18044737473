//! The route that the node which receives a vector query adds to its task.

use std::time::Duration;

use serde_json::{Value, json};
use stagedex_core::{Metric, codec};
use stagedex_search::{OutputFormat, ShardTask, Step};

use crate::common::*;
use crate::fixture::*;

fn plan_task(node: &TestNode, request: &Value) -> ShardTask {
    let request = serde_json::from_str(&request.to_string()).unwrap();
    let (snapshot, format) = (node.snapshot.clone(), OutputFormat::Json);
    let mut query = node
        .searcher
        .start_query(snapshot, request, format, Duration::ZERO);
    match query.advance_query(Vec::new()).unwrap() {
        Step::Run { task, .. } => task,
        Step::Done(_) => panic!("the query has no task"),
    }
}

#[test]
fn a_node_without_the_model_sends_no_route_and_gets_the_same_results() {
    let fixture = Fixture::create_aged(Metric::Cosine, [2; 4]);
    let warm_node = TestNode::create_warm(&fixture.table);
    let cold_node = TestNode::create_cold(&fixture.table, 0);
    for filter in [None, Some("category < 9")] {
        let request = json!({"vector": vec![0.5; DIMENSION], "filter": filter});
        let [routed, unrouted] = [&warm_node, &cold_node].map(|node| plan_task(node, &request));
        assert!(codec::encode(&routed).len() > codec::encode(&unrouted).len());
        for shard_index in 0..warm_node.snapshot.shard_count() {
            let run_task = |task| {
                let result = warm_node.run_task(task, &[shard_index]).unwrap();
                codec::encode(&result.without_profile())
            };
            assert_eq!(run_task(&routed), run_task(&unrouted));
        }
    }
    assert_eq!(cold_node.cache.get_statistics().store_read_bytes, 0);
}
