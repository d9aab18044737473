//! `stagedex-bench operations`: times each operation on a table, and checks its row counts.

use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::json;
use stagedex_generator::{Generator, GeneratorOptions, split_range};

use stagedex::api::{CreateTableRequest, RowFormat};
use stagedex::client::{Client, Rows};
use stagedex::commands::demo::TABLE;
use stagedex::commands::demo::dataset::encode_rows;
use stagedex::commands::demo::indexes::{IndexArgs, build_indexes};
use stagedex::commands::demo::run_args::RunArgs;
use stagedex::commands::output::{format_count, format_table};
use stagedex::local_cluster::{ClusterOptions, LocalCluster};
use stagedex::system::get_core_count;

/// About 64 MiB of generated rows.
const PART_ROW_COUNT: u64 = 100_000;
/// The size of a small append or upsert.
const CHANGE_ROW_COUNT: u64 = 1_000;
const CONCURRENT_APPEND_COUNT: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Debug, clap::Args)]
pub(crate) struct OperationsArgs {
    /// The number of generated rows, which are held in memory until they are appended
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(CHANGE_ROW_COUNT..))]
    rows: u64,
    /// The number of appends that load the table
    #[arg(long, value_name = "N", default_value = "1")]
    appends: NonZero<u64>,
    #[command(flatten)]
    indexes: IndexArgs,
    #[command(flatten)]
    run: RunArgs,
}

#[derive(Serialize)]
struct Measurement {
    operation: &'static str,
    /// The rows that the operation wrote, deleted or read; for cleanup, the objects it deleted.
    count: u64,
    seconds: f64,
}

pub(crate) async fn run(args: OperationsArgs) -> Result<()> {
    let directory = args.run.create_cluster_directory()?;
    let mut options = ClusterOptions::new(args.run.find_executable()?, directory.path());
    options.worker_count = get_core_count().div_ceil(4);
    let cluster = LocalCluster::start(options).await?;
    let mut benchmark = Benchmark {
        args: &args,
        client: &cluster.create_client(),
        generator: &Arc::new(Generator::new(GeneratorOptions::default())?),
        measurements: Vec::new(),
    };
    tokio::select! {
        result = benchmark.measure_operations() => result?,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    }
    let rows = benchmark.measurements.iter().map(|measurement| {
        let seconds = format!("{:.3}", measurement.seconds);
        [
            measurement.operation.into(),
            format_count(measurement.count),
            seconds,
        ]
    });
    args.run.print_report(
        &benchmark.measurements,
        format_table(&["OPERATION", "COUNT", "SECONDS"], rows),
    )
}

struct Benchmark<'a> {
    args: &'a OperationsArgs,
    client: &'a Client,
    generator: &'a Arc<Generator>,
    measurements: Vec<Measurement>,
}

impl Benchmark<'_> {
    async fn measure_operations(&mut self) -> Result<()> {
        let (client, request) = (self.client, self.args.indexes.create_request());
        client.create_table(&CreateTableRequest::new(TABLE)).await?;
        let mut row_count = self.measure_load().await?;
        let build = async {
            build_indexes(client, TABLE, &request)
                .await
                .map(|_| row_count)
        };
        self.measure("build", build).await?;
        row_count += self.measure_writes(row_count).await?;
        let scattered_keys = format!("id IN (5, {}, {})", row_count / 2, row_count - 5);
        for (operation, filter) in [
            ("delete by key", scattered_keys.as_str()),
            ("delete by indexed column", "category = 7"),
            ("delete by text pattern", "title LIKE 'b%a'"),
        ] {
            let delete = async { Ok(client.delete_rows(TABLE, filter).await?.row_count) };
            row_count -= self.measure(operation, delete).await?;
        }
        let verify = async {
            let errors = client.verify(TABLE, None).await?.errors;
            ensure!(errors.is_empty(), "{}", errors.join("; "));
            Ok(row_count)
        };
        self.measure("verify", verify).await?;
        for operation in ["cleanup", "cleanup without garbage"] {
            let cleanup = async {
                let table = client.run_cleanup(false).await?.tables.swap_remove(0);
                ensure!(table.error.is_none(), "cleanup failed: {:?}", table.error);
                Ok(table.objects.len() as u64)
            };
            self.measure(operation, cleanup).await?;
        }
        let actual = client.get_table(TABLE, None).await?.row_count;
        ensure!(
            actual == row_count,
            "the table has {actual} rows; expected {row_count}"
        );
        Ok(())
    }

    /// Times `action`, and returns its count.
    async fn measure(
        &mut self,
        operation: &'static str,
        action: impl Future<Output = Result<u64>>,
    ) -> Result<u64> {
        let start = Instant::now();
        let count = action.await?;
        self.measurements.push(Measurement {
            operation,
            count,
            seconds: start.elapsed().as_secs_f64(),
        });
        Ok(count)
    }

    async fn measure_load(&mut self) -> Result<u64> {
        let (client, row_count, append_count) = (self.client, self.args.rows, self.args.appends);
        let part_row_count = match append_count.get() {
            1 => PART_ROW_COUNT,
            count => row_count.div_ceil(count),
        };
        let parts = split_range(0..row_count, part_row_count);
        let parts = stream::iter(parts).map(|ids| encode_rows(self.generator, ids));
        let parts: Vec<_> = parts.buffered(get_core_count()).try_collect().await?;
        let append = async {
            if append_count.get() == 1 {
                let append = client.append_parts(TABLE, parts, get_core_count().min(16), |_| ());
                return Ok(append.await?.row_count);
            }
            let appends = stream::iter(parts).map(|rows| client.append(TABLE, rows));
            let appends = appends.buffer_unordered(CONCURRENT_APPEND_COUNT);
            let results: Vec<_> = appends.try_collect().await?;
            Ok(results.iter().map(|result| result.row_count).sum())
        };
        self.measure("append the table", append).await
    }

    /// Returns the number of rows that the table gains.
    async fn measure_writes(&mut self, row_count: u64) -> Result<u64> {
        let client = self.client;
        let rows = encode_rows(self.generator, row_count..row_count + CHANGE_ROW_COUNT).await?;
        let append = async { Ok(client.append(TABLE, rows).await?.row_count) };
        let appended_row_count = self.measure("append", append).await?;
        self.measure_auto_index("auto_index of the append", appended_row_count)
            .await?;

        let ids = (0..CHANGE_ROW_COUNT).map(|index| index * row_count / CHANGE_ROW_COUNT);
        let scattered_rows = self.encode_json_rows(ids);
        let consecutive_rows = encode_rows(self.generator, 0..row_count.div_ceil(50)).await?;
        let mut upserted_row_count = 0;
        for (operation, rows) in [
            ("upsert scattered keys", scattered_rows),
            ("upsert 2% of the table", consecutive_rows),
        ] {
            let upsert = async { Ok(client.upsert(TABLE, rows).await?.row_count) };
            upserted_row_count += self.measure(operation, upsert).await?;
        }
        self.measure_auto_index("auto_index of the upserts", upserted_row_count)
            .await?;
        Ok(appended_row_count)
    }

    /// The time includes the coordinator's `--auto-index-delay`.
    async fn measure_auto_index(&mut self, operation: &'static str, row_count: u64) -> Result<u64> {
        let client = self.client;
        let wait = async {
            loop {
                let indexes = client.get_table(TABLE, None).await?.indexes;
                if indexes.iter().all(|index| index.unindexed_row_count == 0) {
                    return Ok(row_count);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        self.measure(operation, wait).await
    }

    fn encode_json_rows(&self, ids: impl Iterator<Item = u64>) -> Rows {
        let encode_row = |id| {
            let (vector, text) = (
                self.generator.generate_vector_query(id),
                self.generator.generate_text_query(id),
            );
            let row =
                json!({"id": id, "embedding": vector, "title": text, "body": text, "category": 1});
            format!("{row}\n")
        };
        Rows::Memory(
            RowFormat::JsonLines,
            ids.map(encode_row).collect::<String>().into(),
        )
    }
}
