//! `stagedex-bench upload`: generates and sends one machine's share of a range of rows.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use stagedex::api::RowFormat;
use stagedex::client::Rows;
use stagedex::commands::output::print_line;
use stagedex_core::Metric;
use stagedex_generator::{NeighborSearch, split_range};

use crate::table_args::TableArgs;

/// Ten of them remain after a few percent of the rows are deleted.
const NEIGHBOR_COUNT: usize = 20;

#[derive(Debug, clap::Args)]
pub(crate) struct UploadArgs {
    #[command(flatten)]
    table: TableArgs,
    /// The open transaction that gets the parts [default: each part is an append]
    #[arg(long, value_name = "ID")]
    transaction: Option<String>,
    /// The number of rows of all machines together
    #[arg(long, value_name = "N")]
    rows: u64,
    /// The id of the first row of part 0
    #[arg(long, value_name = "ID", default_value_t = 0)]
    first_id: u64,
    /// The number of rows in each request
    #[arg(long, value_name = "N", default_value = "25000")]
    part_row_count: NonZero<u64>,
    /// The first part that this machine sends
    #[arg(long, value_name = "N", default_value_t = 0)]
    machine_index: usize,
    /// The step between the parts that this machine sends
    #[arg(long, value_name = "N", default_value = "1")]
    machine_count: NonZero<usize>,
    /// The number of parts that are generated or sent at once
    #[arg(long, value_name = "N", default_value = "4")]
    concurrency: NonZero<usize>,
    /// The number of vector queries whose nearest rows, by cosine, are printed
    #[arg(long, value_name = "N", default_value_t = 0)]
    recall_queries: u64,
}

pub(crate) async fn run(args: UploadArgs) -> Result<()> {
    let (clients, table) = (args.table.create_clients()?, &args.table.name);
    let generator = Arc::new(args.table.generator.create_generator()?);
    let queries = (0..args.recall_queries).map(|index| generator.generate_vector_query(index));
    let empty_search =
        NeighborSearch::new(&Vec::from_iter(queries), Metric::Cosine, NEIGHBOR_COUNT);
    let end_id = args.first_id.checked_add(args.rows);
    let end_id = end_id.context("--first-id plus --rows exceeds the largest id")?;
    let parts = (0..).zip(split_range(
        args.first_id..end_id,
        args.part_row_count.get(),
    ));
    let parts = parts
        .skip(args.machine_index)
        .step_by(args.machine_count.get());
    let first_client_index = rand::random_range(0..clients.len());
    let parts = parts.zip(clients.iter().cycle().skip(first_client_index));
    let uploads = parts.map(async |((index, ids), client)| {
        let (generator, mut search) = (generator.clone(), empty_search.clone());
        let generate_part = move || {
            let content = generator.encode_batches(ids, |batch| search.add_batch(batch))?;
            anyhow::Ok((Rows::Memory(RowFormat::Parquet, content), search))
        };
        let (rows, search) = tokio::task::spawn_blocking(generate_part).await??;
        let start_time = Instant::now();
        match &args.transaction {
            Some(id) => client.upload_part(table, id, index, rows).await.map(drop)?,
            None => client.append(table, rows).await.map(drop)?,
        }
        anyhow::Ok((search, start_time.elapsed().as_secs_f64()))
    });
    let mut uploads = stream::iter(uploads).buffer_unordered(args.concurrency.get());
    let (mut search, mut request_seconds) = (empty_search.clone(), Vec::new());
    while let Some((part_search, seconds)) = uploads.try_next().await? {
        search = search.merge_search(part_search);
        request_seconds.push(seconds);
    }
    print_line(
        &json!({"request_seconds": request_seconds, "neighbors": search.neighbors}).to_string(),
    )
}
