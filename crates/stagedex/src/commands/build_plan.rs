//! `stagedex build --dry-run`.

use std::num::NonZero;

use anyhow::{Context, Result};
use bytesize::ByteSize;

use super::output::{format_count, format_size, format_table};
use crate::api::{
    Bottleneck, BuildPlan, Fleet, QueryTierFit, QueryTierPlan, ReferenceBuild, StagePlan,
    StoreLimits,
};

#[derive(Debug, clap::Args)]
pub(super) struct PlanArgs {
    /// Print the tasks and the estimated cost, and start no build
    #[arg(long)]
    pub dry_run: bool,
    /// The threads of all workers that --dry-run assumes [default: the connected workers']
    #[arg(long, value_name = "N", requires = "dry_run")]
    fleet_threads: Option<NonZero<u32>>,
    /// The worker memory for each thread that --dry-run assumes [default: the connected workers']
    #[arg(long, value_name = "SIZE", requires = "dry_run", value_parser = parse_positive_size)]
    thread_memory: Option<NonZero<u64>>,
    /// The bytes a second, in all, that --dry-run assumes the store moves [default: the cloud provider's limit]
    #[arg(long, value_name = "SIZE", requires = "dry_run", value_parser = parse_positive_size)]
    store_throughput: Option<NonZero<u64>>,
    /// The GET requests a second that --dry-run assumes the store allows [default: the cloud provider's limit]
    #[arg(long, value_name = "N", requires = "dry_run")]
    store_get_rate: Option<NonZero<u64>>,
    /// The PUT requests a second that --dry-run assumes the store allows [default: the cloud provider's limit]
    #[arg(long, value_name = "N", requires = "dry_run")]
    store_put_rate: Option<NonZero<u64>>,
    /// The query nodes that --dry-run assumes load the indexes before the commit [default: as in the last build]
    #[arg(long, value_name = "N", requires = "dry_run")]
    query_nodes: Option<NonZero<u32>>,
    /// The rows that --dry-run assumes are appended during the build [default: as in the last build]
    #[arg(long, value_name = "N", requires = "dry_run")]
    appended_rows: Option<u64>,
}

impl PlanArgs {
    pub fn describe_fleet(&self) -> Fleet {
        Fleet {
            thread_count: self.fleet_threads,
            thread_memory_bytes: self.thread_memory,
            store_bytes_per_second: self.store_throughput,
            store_gets_per_second: self.store_get_rate,
            store_puts_per_second: self.store_put_rate,
            query_node_count: self.query_nodes,
            appended_row_count: self.appended_rows,
        }
    }
}

fn parse_positive_size(text: &str) -> Result<NonZero<u64>> {
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    NonZero::new(size.as_u64()).context("the size must be at least 1 byte")
}

pub(crate) fn format_plan(plan: &BuildPlan) -> String {
    let task_sizes = plan.stages.iter().map(|stage| stage.task_memory_bytes);
    let total = StagePlan {
        index: String::new(),
        name: "total".into(),
        task_count: plan.task_count,
        task_memory_bytes: task_sizes.max().unwrap_or_default(),
        traffic: plan.traffic,
        cpu_seconds: plan.cpu_seconds,
        estimated_seconds: plan.estimated_seconds,
        bottleneck: plan.bottleneck,
    };
    let rows = plan.stages.iter().chain([&total]).map(|stage| {
        [
            stage.index.clone(),
            stage.name.clone(),
            format_count(stage.task_count),
            format_size(stage.task_memory_bytes),
            format_size(stage.traffic.read_bytes),
            format_size(stage.traffic.written_bytes),
            format_count(stage.traffic.read_request_count),
            format_count(stage.traffic.write_request_count),
            format!("{:.1} s", stage.cpu_seconds),
            format!("{:.1} s", stage.estimated_seconds),
            format_bottleneck(stage.bottleneck).into(),
        ]
    });
    let header = [
        "INDEX",
        "STAGE",
        "TASKS",
        "TASK MEMORY",
        "READ",
        "WRITTEN",
        "GETS",
        "PUTS",
        "CPU",
        "TIME",
        "LIMITED BY",
    ];
    format!(
        "Plan for {} rows on {} threads. Traffic and times are estimates; no build was started.\nRates: {}.\nStore limits: {}.\nQuery tier: {}.\n\n{}",
        format_count(plan.row_count),
        format_count(plan.thread_count.into()),
        format_rate_source(plan.reference_build.as_ref()),
        format_store_limits(&plan.store_limits),
        plan.query_tier
            .map_or("no query node runs".into(), format_query_tier),
        format_table(&header, rows)
    )
}

fn format_query_tier(tier: QueryTierPlan) -> String {
    let fit = match tier.fit {
        QueryTierFit::RebuildInMemory => "has room for the replicas and a rebuild",
        QueryTierFit::RebuildOnDisk => {
            "lacks memory for a rebuild, which waits in --cache-dir and slows queries after its commit"
        }
        QueryTierFit::ReplicasOnly => {
            "lacks room for a rebuild, which leaves shards with one loaded replica"
        }
        QueryTierFit::Insufficient => "lacks room for the replicas, so queries may read the store",
    };
    format!(
        "{fit} (shards: {}, nodes: {}, nodes needed: {})",
        tier.shard_count, tier.node_count, tier.needed_node_count
    )
}

fn format_rate_source(reference: Option<&ReferenceBuild>) -> String {
    let Some(build) = reference else {
        return "built-in defaults, because the table has no record of a comparable build".into();
    };
    format!(
        "those of build {}, which took {:.1} s for {} rows on {} threads",
        build.build_id,
        build.seconds,
        format_count(build.row_count),
        format_count(build.thread_count.into())
    )
}

fn format_bottleneck(bottleneck: Bottleneck) -> &'static str {
    match bottleneck {
        Bottleneck::Workers => "workers",
        Bottleneck::QueryNodes => "query nodes",
        Bottleneck::StoreGetRate => "store GET rate",
        Bottleneck::StorePutRate => "store PUT rate",
        Bottleneck::StoreRequestRate => "store request rate",
        Bottleneck::StoreThroughput => "store throughput",
    }
}

fn format_store_limits(limits: &StoreLimits) -> String {
    let format_rate =
        |rate: Option<u64>, unit: &str| rate.map(|rate| format!("{} {unit}/s", format_count(rate)));
    let format_throughput = |rate: Option<u64>, direction: &str| {
        rate.map(|rate| format!("{}/s {direction}", format_size(rate)))
    };
    let descriptions = [
        format_rate(limits.gets_per_second, "GETs"),
        format_rate(limits.puts_per_second, "PUTs"),
        format_rate(limits.requests_per_second, "requests"),
        format_throughput(limits.read_bytes_per_second, "read"),
        format_throughput(limits.written_bytes_per_second, "written"),
        format_throughput(limits.bytes_per_second, "read and written"),
    ];
    let descriptions: Vec<_> = descriptions.into_iter().flatten().collect();
    if descriptions.is_empty() {
        return "none".into();
    }
    descriptions.join(", ")
}
