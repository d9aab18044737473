//! The CPU time of the query nodes for each kind of query.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use stagedex::commands::demo::TABLE;
use stagedex::local_cluster::{LocalCluster, Role};
use stagedex_generator::Generator;

const KINDS: [&str; 4] = ["vector", "text", "filtered", "hybrid"];
const CONCURRENCY: usize = 4;
/// The first pass warms the caches, and merges may still run. The lowest time counts.
const PASS_COUNT: usize = 4;

/// Returns the microseconds for one query of each kind, from passes of `query_count` queries.
pub(super) async fn measure_query_cpu(
    cluster: &LocalCluster,
    generator: &Generator,
    query_count: u64,
) -> Result<BTreeMap<&'static str, u64>> {
    let (client, mut times) = (&cluster.create_client(), BTreeMap::new());
    if query_count == 0 {
        return Ok(times);
    }
    for kind in KINDS.repeat(PASS_COUNT) {
        let send_query = async |index: u64| {
            let vector = generator.generate_vector_query(index);
            let text = generator.generate_text_query(index);
            let query = serde_json::from_value(match kind {
                "vector" => json!({"vector": vector}),
                "text" => json!({"text": text}),
                "filtered" => {
                    json!({"vector": vector, "filter": format!("category = {}", index % 10)})
                }
                _ => json!({"vector": vector, "text": text}),
            })?;
            let rows = client.query(TABLE, &query).await?.rows;
            ensure!(
                kind == "text" || rows.get() != "[]",
                "{kind} query {index} has no rows"
            );
            Ok(())
        };
        let start_seconds = read_cpu_seconds(cluster).await?;
        let indexes = stream::iter(0..query_count).map(Ok);
        indexes
            .try_for_each_concurrent(CONCURRENCY, send_query)
            .await?;
        let seconds = read_cpu_seconds(cluster).await? - start_seconds;
        let time = times.entry(kind).or_insert(u64::MAX);
        *time = (*time).min((seconds * 1e6) as u64 / query_count);
    }
    Ok(times)
}

async fn read_cpu_seconds(cluster: &LocalCluster) -> Result<f64> {
    let mut seconds = 0.0;
    for node in cluster.list_role(Role::QueryNode) {
        let client = cluster.create_client_for([&node.metrics_url]);
        seconds += client.get_usage().await?.cpu_seconds;
    }
    Ok(seconds)
}
