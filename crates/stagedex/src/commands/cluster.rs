//! `stagedex cluster` and `cleanup`.

use anyhow::{Result, bail};

use super::ClientArgs;
use super::output::{format_size, format_table};
use crate::api::{
    CleanupResponse, ClusterStatus, NodeHealth, QueryNodeDescription, ShardLoadState,
};

#[derive(Debug, clap::Args)]
pub(crate) struct CleanupArgs {
    /// Show what would be removed and why, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub(crate) async fn run_cluster(args: ClientArgs) -> Result<()> {
    let status = args.create_client()?.get_cluster().await?;
    args.print_response(&status, format_cluster)
}

pub(crate) async fn run_cleanup(args: CleanupArgs) -> Result<()> {
    let client = args.client.create_client()?;
    let response = client.run_cleanup(args.dry_run).await?;
    args.client.print_response(&response, format_cleanup)?;
    let errors = Vec::from_iter(response.tables.iter().filter_map(|cleanup| {
        let (table, error) = (&cleanup.table, cleanup.error.as_ref()?);
        Some(format!("cleanup of table {table} is incomplete: {error}"))
    }));
    if !errors.is_empty() {
        bail!(errors.join("\n"));
    }
    Ok(())
}

fn format_query_node(node: &QueryNodeDescription) -> [String; 5] {
    let health = match node.health {
        NodeHealth::Healthy => "healthy".into(),
        NodeHealth::Degraded => format!("degraded ({})", node.impairments.join(", ")),
        NodeHealth::Down => "down".into(),
    };
    let loaded = node
        .shards
        .iter()
        .filter(|shard| shard.state == ShardLoadState::Loaded);
    [
        node.url.clone(),
        node.release.clone(),
        node.zone.clone().unwrap_or_else(|| "-".into()),
        health,
        format!("{} of {}", loaded.count(), node.shards.len()),
    ]
}

fn format_cluster(status: &ClusterStatus) -> String {
    let leader_release = status
        .leader_release
        .as_deref()
        .unwrap_or("unknown release");
    let leader = status
        .leader
        .as_ref()
        .map(|url| format!("{url} ({leader_release})"));
    let worker_count = match status.leader {
        Some(_) => status.workers.len().to_string(),
        None => "unknown without a leader".into(),
    };
    let mut summary = format!(
        "Leader: {}\nQuery nodes: {}\nWorkers: {}",
        leader.as_deref().unwrap_or("none answers"),
        status.iterate_live_query_nodes().count(),
        worker_count
    );
    if !status.query_nodes.is_empty() {
        let header = ["QUERY NODE", "RELEASE", "ZONE", "HEALTH", "LOADED SHARDS"];
        let rows = status.query_nodes.iter().map(format_query_node);
        summary = format!("{summary}\n\n{}", format_table(&header, rows));
    }
    if status.workers.is_empty() {
        return summary;
    }
    let rows = status.workers.iter().map(|worker| {
        let stages = worker.tasks.iter().map(|task| task.stage.as_str());
        [
            worker.id.clone(),
            worker.host.clone(),
            worker.pid.to_string(),
            worker.release.clone(),
            worker.thread_count.to_string(),
            stages.collect::<Vec<_>>().join(", "),
        ]
    });
    let header = ["WORKER", "HOST", "PID", "RELEASE", "THREADS", "TASKS"];
    format!("{summary}\n\n{}", format_table(&header, rows))
}

fn format_cleanup(response: &CleanupResponse) -> String {
    let (expire, abort, delete) = if response.dry_run {
        ("Would expire", "Would abort", "Would delete")
    } else {
        ("Expired", "Aborted", "Deleted")
    };
    let mut lines = Vec::new();
    for cleanup in &response.tables {
        let table = &cleanup.table;
        for version in &cleanup.expired_versions {
            lines.push(format!("{expire} version {version} of table {table}"));
        }
        for id in &cleanup.aborted_transactions {
            lines.push(format!("{abort} transaction {id} of table {table}"));
        }
    }
    let objects = response.tables.iter().flat_map(|table| &table.objects);
    let objects: Vec<_> = objects.collect();
    if response.dry_run && !objects.is_empty() {
        let rows = objects.iter().map(|object| {
            let size = format_size(object.size_bytes);
            [object.path.clone(), size, object.reason.clone()]
        });
        lines.push(format_table(&["OBJECT", "SIZE", "REASON"], rows));
    }
    let size = format_size(objects.iter().map(|object| object.size_bytes).sum());
    // A pass that failed reports no objects.
    let has_error = response.tables.iter().any(|table| table.error.is_some());
    let bound = if has_error { "at least " } else { "" };
    lines.push(format!(
        "{delete} {bound}{} objects ({size})",
        objects.len()
    ));
    lines.join("\n")
}
