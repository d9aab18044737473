//! `stagedex build`.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use indicatif::{MultiProgress, ProgressBar};
use stagedex_core::{Error, Metric, QuantizerKind, TargetRecall};

use super::ClientArgs;
use super::build_compare::{self, CompareArgs};
use super::build_plan::{PlanArgs, format_plan};
use super::output::{create_progress_bar, format_table};
use super::query::parse_variant;
use crate::api::{BuildList, BuildRequest, BuildState, BuildStatus, IndexDefinition, PublishMode};
use crate::client::Client;

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct BuildArgs {
    #[command(subcommand)]
    command: Option<BuildCommand>,
    /// Without --vector, --text and --scalar, every index of the table is rebuilt as it is defined
    #[arg(required = true)]
    table: Option<String>,
    /// Build a vector index of this column
    #[arg(long, value_name = "COLUMN")]
    vector: Option<String>,
    /// l2, cosine or dot [default: the existing index's, or l2]
    #[arg(long, requires = "vector", value_parser = parse_variant::<Metric>)]
    metric: Option<Metric>,
    /// The number of partitions of the vector index [default: the existing index's, or by row count]
    #[arg(long, value_name = "N", requires = "vector")]
    partition_count: Option<u32>,
    /// Has no effect: every vector index uses RaBitQ
    #[arg(long, hide = true, requires = "vector", value_parser = parse_variant::<QuantizerKind>)]
    quantizer: Option<QuantizerKind>,
    /// The recall@10 of a search with default parameters [default: the existing index's, or 0.95]
    #[arg(long, value_name = "RECALL", requires = "vector", value_parser = parse_target_recall)]
    target_recall: Option<TargetRecall>,
    /// The name of the vector index [default: COLUMN_vector]
    #[arg(long, value_name = "NAME", requires = "vector")]
    vector_index: Option<String>,
    /// Build one text index of these columns
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    text: Vec<String>,
    /// The tokenizer of the text index [default: the existing index's, or default]
    #[arg(long, value_name = "NAME", requires = "text")]
    tokenizer: Option<String>,
    /// Omit positions from the text index, which then cannot search phrases
    #[arg(long, requires = "text")]
    no_positions: bool,
    /// Store positions, also if the existing index has none
    #[arg(long, requires = "text", conflicts_with = "no_positions")]
    positions: bool,
    /// The name of the text index [default: COLUMNS_text]
    #[arg(long, value_name = "NAME", requires = "text")]
    text_index: Option<String>,
    /// Build a scalar index, named COLUMN_scalar, of each of these columns
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    scalar: Vec<String>,
    /// The most table rows that a shuffle, text or scalar task reads
    #[arg(long, value_name = "N")]
    task_row_count: Option<u64>,
    /// The number of row shards [default: chosen by the query tier]
    #[arg(long, value_name = "N")]
    shard_count: Option<u32>,
    /// The least number of query nodes that hold each shard from the commit on [default: unchanged]
    #[arg(long, value_name = "N")]
    replica_count: Option<u32>,
    /// Rewrite every data file that has a deleted row; the build must include all indexes
    #[arg(long)]
    purge: bool,
    /// A repeat of the command with this key waits for the first build instead of starting another
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// If the build of --idempotency-key has failed, retry it, or wait for an earlier repeat's retry
    #[arg(long, requires = "idempotency_key")]
    retry_failed: bool,
    /// Return once the build is submitted
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    publication: PublicationArgs,
    #[command(flatten)]
    plan: PlanArgs,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Debug, clap::Args)]
pub(super) struct PublicationArgs {
    /// auto, or manual, which stops before the commit until `stagedex build publish`
    #[arg(long, value_name = "MODE", default_value = "auto", value_parser = parse_variant::<PublishMode>)]
    pub publish: PublishMode,
    /// The time after which a staged build is aborted [default: 21600000, which is 6 hours]
    #[arg(long, value_name = "MS")]
    pub staged_timeout_ms: Option<u64>,
}

#[derive(Debug, clap::Subcommand)]
enum BuildCommand {
    /// Show one build, or list a table's builds
    Status {
        table: String,
        build_id: Option<String>,
    },
    /// Wait until a build is staged or has ended
    Wait { table: String, build_id: String },
    /// Replay a file of queries against the served indexes and a staged build
    Compare(CompareArgs),
    /// Commit a staged build, and wait for that
    Publish {
        table: String,
        build_id: String,
        /// Return once the decision is durable
        #[arg(long)]
        no_wait: bool,
    },
    /// Abort a running or staged build
    Abort { table: String, build_id: String },
    /// Repeat a refused, aborted or failed build on the latest version, and wait for it
    Retry {
        table: String,
        build_id: String,
        /// A repeat of the command with this key waits for the first retry instead of starting another
        #[arg(long, value_name = "KEY")]
        idempotency_key: Option<String>,
        /// Return once the build is submitted
        #[arg(long)]
        no_wait: bool,
    },
}

pub(crate) async fn run(args: BuildArgs) -> Result<()> {
    let output = &args.client;
    let client = output.create_client()?;
    let (table, build, no_wait) = match &args.command {
        None => {
            let table = args.table.as_ref().expect("clap requires the table");
            let request = create_request(&args);
            if request.dry_run {
                let plan = client.plan_build(table, &request).await?;
                return output.print_response(&plan, format_plan);
            }
            let key = args.idempotency_key.clone();
            let mut build = client.create_build_with_key(table, &request, key).await?;
            // All repeats follow one chain of retries, so only one build runs or commits.
            while args.retry_failed && build.state == BuildState::Failed {
                let key = Some(format!("retry-of-{}", build.build_id));
                build = client
                    .retry_build_with_key(table, &build.build_id, key)
                    .await?;
            }
            (table, build, args.no_wait)
        }
        Some(BuildCommand::Retry {
            table,
            build_id,
            idempotency_key,
            no_wait,
        }) => {
            let retry = client.retry_build_with_key(table, build_id, idempotency_key.clone());
            (table, retry.await?, *no_wait)
        }
        Some(BuildCommand::Publish {
            table,
            build_id,
            no_wait,
        }) => (
            table,
            client.publish_build(table, build_id).await?,
            *no_wait,
        ),
        Some(BuildCommand::Compare(args)) => {
            return build_compare::run(args, &client, output).await;
        }
        Some(BuildCommand::Wait { table, build_id }) => {
            (table, client.poll_build(table, build_id).await?, false)
        }
        Some(BuildCommand::Status { table, build_id }) => {
            return match build_id {
                Some(id) => {
                    output.print_response(&client.get_build(table, id).await?, format_build)
                }
                None => output.print_response(&client.list_builds(table).await?, format_builds),
            };
        }
        Some(BuildCommand::Abort { table, build_id }) => {
            let build = client.abort_build(table, build_id).await?;
            output.print_response(&build, format_build)?;
            if build.state == BuildState::Committed {
                bail!(Error::conflict(format!(
                    "build {build_id} had already committed"
                )));
            }
            return Ok(());
        }
    };
    if no_wait {
        return output.print_response(&build, format_build);
    }
    if !output.json {
        eprintln!(
            "Waiting for build {}; it continues if you interrupt",
            build.build_id
        );
    }
    let build = wait_with_progress(&client, table, &build.build_id).await?;
    output.print_response(&build, format_build)?;
    check_outcome(&build)
}

/// Fails unless `build` is committed or staged.
pub(super) fn check_outcome(build: &BuildStatus) -> Result<()> {
    let cause = build.error.as_deref().unwrap_or("it was aborted");
    let message = format!("build {} did not commit: {cause}", build.build_id);
    match build.state {
        BuildState::Committed | BuildState::Staged => Ok(()),
        BuildState::Conflict => bail!(Error::conflict(message)),
        _ => bail!(message),
    }
}

/// Waits until a build is staged or has ended, and shows a progress bar for each stage meanwhile.
pub(crate) async fn wait_with_progress(
    client: &Client,
    table: &str,
    build_id: &str,
) -> Result<BuildStatus> {
    let display = MultiProgress::new();
    let mut bars = BTreeMap::<String, ProgressBar>::new();
    let mut is_waiting = false;
    let update_bars = |build: &BuildStatus| {
        let was_waiting = std::mem::replace(&mut is_waiting, build.wait_reason.is_some());
        if let Some(reason) = build.wait_reason.as_ref().filter(|_| !was_waiting) {
            display.suspend(|| eprintln!("build {build_id} is waiting: {reason}"));
        }
        for stage in &build.stages {
            let add_bar = || display.add(create_progress_bar(&stage.name, stage.task_count));
            let bar = bars.entry(stage.name.clone()).or_insert_with(add_bar);
            bar.set_length(stage.task_count);
            bar.set_position(stage.completed_task_count);
        }
    };
    let result = client.wait_for_build(table, build_id, update_bars).await;
    bars.values().for_each(ProgressBar::finish_and_clear);
    Ok(result?)
}

fn parse_target_recall(text: &str) -> Result<TargetRecall> {
    Ok(text.parse::<f64>()?.try_into()?)
}

fn create_request(args: &BuildArgs) -> BuildRequest {
    let vector = args.vector.iter().map(|column| IndexDefinition::Vector {
        name: args
            .vector_index
            .clone()
            .unwrap_or_else(|| create_index_name(column, "vector")),
        column: column.clone(),
        metric: args.metric,
        partition_count: args.partition_count,
        quantizer: args.quantizer,
        target_recall: args.target_recall,
    });
    let text = (!args.text.is_empty()).then(|| IndexDefinition::Text {
        name: args
            .text_index
            .clone()
            .unwrap_or_else(|| create_index_name(&args.text.join("_"), "text")),
        columns: args.text.clone(),
        tokenizer: args.tokenizer.clone(),
        positions: (args.positions || args.no_positions).then_some(args.positions),
    });
    let scalars = args.scalar.iter().map(|column| IndexDefinition::Scalar {
        name: create_index_name(column, "scalar"),
        column: column.clone(),
    });
    BuildRequest {
        indexes: vector.chain(text).chain(scalars).collect(),
        task_row_count: args.task_row_count,
        shard_count: args.shard_count,
        replica_count: args.replica_count,
        purge: args.purge,
        publish: args.publication.publish,
        staged_timeout_ms: args.publication.staged_timeout_ms,
        dry_run: args.plan.dry_run,
        fleet: args.plan.dry_run.then(|| args.plan.describe_fleet()),
    }
}

/// The name is deterministic, so that repeating a command replaces its indexes.
fn create_index_name(columns: &str, index_type: &str) -> String {
    format!("{columns}_{index_type}")
}

fn format_state(build: &BuildStatus) -> String {
    let state = build.state.as_str().to_owned();
    match build.committed_version {
        Some(version) => format!("{state} as version {version}"),
        None => state,
    }
}

pub(super) fn format_build(build: &BuildStatus) -> String {
    let mut text = format!("Build {}: {}", build.build_id, format_state(build));
    if let Some(source) = &build.source {
        text += &format!(", importing {source}");
    }
    if let Some(error) = &build.error {
        text += &format!(" ({error})");
    }
    if build.stages.is_empty() {
        return text;
    }
    let format_time = |milliseconds: u64| format!("{:.2} s", milliseconds as f64 / 1000.0);
    let rows = build.stages.iter().map(|stage| {
        [
            stage.name.clone(),
            format!("{}/{}", stage.completed_task_count, stage.task_count),
            stage.start_ms.map(format_time).unwrap_or_default(),
            stage.end_ms.map(format_time).unwrap_or_default(),
            format_time(stage.task_time_ms),
        ]
    });
    let header = ["STAGE", "TASKS", "START", "END", "TASK TIME"];
    format!("{text}\n\n{}", format_table(&header, rows))
}

fn format_builds(list: &BuildList) -> String {
    let rows = list.builds.iter().map(|build| {
        [
            build.build_id.clone(),
            build.base_version.to_string(),
            format_state(build),
            build.error.clone().unwrap_or_default(),
        ]
    });
    format_table(&["BUILD", "BASE VERSION", "STATE", "ERROR"], rows)
}
