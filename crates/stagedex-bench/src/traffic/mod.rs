//! `stagedex-bench traffic`: open-loop queries that resemble real traffic.
//!
//! It prints one line when a node is ready. Each line of standard input then names a phase, which
//! lasts until the next line. At the end of the input it prints the report as JSON.

mod check;
mod deleted_rows;
mod interval_log;
mod mix;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use stagedex::client::Client;
use stagedex::commands::demo::answer::Recall;
use stagedex::commands::demo::load::{CheckedQuery, QueryLoad, QuerySource};
use stagedex::commands::demo::target::Target;
use stagedex::commands::output::print_line;
use tokio::io::{AsyncBufReadExt, BufReader};

use self::check::{AnswerChecker, GroundTruth};
use self::deleted_rows::DeletedRows;
use self::interval_log::IntervalLog;
use self::mix::{Kind, Mix, MixName};
use crate::table_args::TableArgs;

const RECALL_CONCURRENCY: usize = 8;
const RECALL_TIMEOUT_MS: u64 = 600_000;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Each line of standard input names and starts a phase, such as `(echo idle; sleep 30) | stagedex-bench traffic ...`."
)]
pub(crate) struct TrafficArgs {
    #[command(flatten)]
    table: TableArgs,
    /// Both mixes have 70% vector, 15% text, 10% filtered vector and 5% hybrid queries
    #[arg(long, default_value = "standard")]
    mix: MixName,
    /// Send equal shares of these kinds instead of those of --mix
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<Kind>,
    /// Queries a second
    #[arg(long, value_name = "N", default_value_t = 5000)]
    rate: u32,
    /// Instead of --rate, run this many clients that each wait for their answer
    #[arg(long, value_name = "N")]
    clients: Option<usize>,
    /// Exact neighbors, for measuring recall: JSON with `row_count` and `neighbors`
    #[arg(long, value_name = "FILE")]
    ground_truth: Option<PathBuf>,
    #[command(flatten)]
    deleted_rows: DeletedRows,
    /// After the last phase, report the profiles of this many new queries of each kind
    #[arg(long, value_name = "N", default_value_t = 0)]
    profile_queries: usize,
    /// Append the latencies and errors of every 5 s, and then the phases' reports, to this file
    #[arg(long, value_name = "FILE")]
    interval_log: Option<PathBuf>,
}

struct Traffic {
    mix: Mix,
    checker: AnswerChecker,
    interval_log: Option<Arc<IntervalLog>>,
}

impl QuerySource for Traffic {
    fn choose_query(&self, random: &mut SmallRng) -> CheckedQuery<'_> {
        let query = self.mix.choose_query(random);
        let body = serde_json::to_vec(&query.request).expect("a query has a JSON form");
        CheckedQuery {
            kind: query.kind.into(),
            body: body.into(),
            check_response: Box::new(move |body| self.checker.check_response(&query, body)),
        }
    }

    fn observe_outcome(&self, kind: &'static str, latency: Duration, error: Option<&str>) {
        if let Some(log) = &self.interval_log {
            log.add_outcome(kind, latency, error);
        }
    }
}

impl Traffic {
    /// Returns recall@10 of the first `query_count` vector queries, each counted once.
    async fn measure_recall(
        &self,
        clients: &[Client],
        table: &str,
        query_count: usize,
    ) -> Result<Option<f64>> {
        let queries = (0..query_count as u64).zip(clients.iter().cycle());
        let recalls = queries.map(async |(index, client)| {
            let mut query = self.mix.create_query(Kind::Vector, index);
            query.request.timeout_ms = Some(RECALL_TIMEOUT_MS);
            let body = client.query_raw(table, &query.request).await?;
            self.checker.check_response(&query, &body)
        });
        let mut recalls = stream::iter(recalls).buffer_unordered(RECALL_CONCURRENCY);
        let mut total = Recall::default();
        while let Some(recall) = recalls.try_next().await? {
            total += recall;
        }
        Ok(total.compute_ratio())
    }

    /// Sends one query at a time.
    async fn collect_profiles(
        &self,
        clients: &[Client],
        table: &str,
        query_count: usize,
    ) -> Result<BTreeMap<&'static str, Vec<Value>>> {
        let mut profiles = BTreeMap::<_, Vec<_>>::new();
        for &kind in self.mix.get_kinds() {
            for client in clients.iter().cycle().take(query_count) {
                let mut request = self.mix.create_query(kind, rand::random()).request;
                request.profile = Some(true);
                let mut response: Value =
                    serde_json::from_slice(&client.query_raw(table, &request).await?)?;
                profiles
                    .entry(kind.into())
                    .or_default()
                    .push(response["profile"].take());
            }
        }
        Ok(profiles)
    }
}

pub(crate) async fn run(args: TrafficArgs) -> Result<()> {
    let (clients, name) = (args.table.create_clients()?, &args.table.name);
    let generator = Arc::new(args.table.generator.create_generator()?);
    let mut ground_truth = GroundTruth::default();
    if let Some(path) = &args.ground_truth {
        let content =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        ground_truth = serde_json::from_slice(&content)?;
    }
    let recall_query_count = ground_truth.neighbors.len();
    let target = Target::new(&clients[0], name)?.follow_readiness().await;
    let table = clients[0].get_table(name, None).await?;
    ensure!(table.row_count > 0, "table {name} has no rows");
    let traffic = Arc::new(Traffic {
        mix: Mix::new(
            generator.clone(),
            table.row_count,
            args.deleted_rows,
            args.mix,
            &args.kinds,
        )?,
        checker: AnswerChecker::new(
            generator,
            table.indexes.len(),
            ground_truth,
            args.deleted_rows,
        ),
        interval_log: args
            .interval_log
            .as_deref()
            .map(IntervalLog::start)
            .transpose()?,
    });
    print_line("ready")?;

    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    let (mut current_phase, mut ended_phases) = (None, Vec::new());
    loop {
        let start_phase = |name| {
            let load = match args.clients {
                Some(count) => QueryLoad::start_closed_loop(&target, &traffic, count),
                None => QueryLoad::start_open_loop(&target, &traffic, args.rate),
            };
            (name, load)
        };
        let next_phase = lines.next_line().await?.map(start_phase);
        if let Some((name, load)) = std::mem::replace(&mut current_phase, next_phase) {
            ended_phases.push((name, tokio::spawn(load.stop())));
        }
        if current_phase.is_none() {
            break;
        }
    }
    let mut phases = BTreeMap::new();
    for (name, report) in ended_phases {
        phases.insert(name, report.await??);
    }
    if let Some(log) = &traffic.interval_log {
        log.write_report(&json!({"phases": phases}));
    }
    let recall = traffic
        .measure_recall(&clients, name, recall_query_count)
        .await;
    // An error here must not discard the measurements.
    let profiles = traffic
        .collect_profiles(&clients, name, args.profile_queries)
        .await;
    let report = json!({
        "phases": phases,
        "profiles": profiles.as_ref().unwrap_or(&BTreeMap::new()),
        "profile_error": profiles.as_ref().err().map(|error| format!("{error:#}")),
        "failover_count": target.get_failover_count(),
        "recall_query_count": recall_query_count,
        "recall": recall.as_ref().ok(),
        "recall_error": recall.as_ref().err().map(|error| format!("{error:#}")),
    });
    print_line(&report.to_string())
}
