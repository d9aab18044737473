//! `stagedex append`, `upsert`, `update` and `delete`.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};

use super::ClientArgs;
use super::build::{PublicationArgs, check_outcome, format_build, wait_with_progress};
use super::idempotency::{IdempotencyArgs, derive_file_key};
use super::input_files::{find_input_files, find_ordered_files};
use super::output::{create_progress_bar, format_row_count};
use super::query::parse_variant;
use crate::api::{BuildState, ImportMode, ImportRequest, RowFormat, SourceFormat, WriteResult};
use crate::client::Client;

#[derive(Debug, clap::Args)]
pub(crate) struct AppendArgs {
    table: String,
    /// Files and directories, or one location for the workers to import: Parquet objects such as
    /// s3://BUCKET/PREFIX/, a Delta Lake table, or an Iceberg *.metadata.json.
    /// Names that start with `.` or `_` are skipped in a directory or prefix
    #[arg(required = true, value_name = "DIR_OR_FILE")]
    paths: Vec<PathBuf>,
    /// parquet, arrows, jsonl or csv; for an import parquet, delta or iceberg [default: by extension]
    #[arg(long)]
    format: Option<String>,
    /// Columns without a type yet that become string, even if CSV has numbers or dates in them
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    string_columns: Vec<String>,
    /// The Delta Lake version or the Iceberg snapshot id to import [default: the latest]
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    source_version: Option<i64>,
    /// The number of files to upload at once
    #[arg(long, value_name = "N", default_value = "8")]
    parallelism: NonZero<usize>,
    /// For an import: append, upsert, or replace, which also rebuilds every index
    #[arg(long, default_value = "append", value_parser = parse_variant::<ImportMode>)]
    mode: ImportMode,
    /// For replace: the version that the source reflects; a later write is a conflict, unless --if-greater resolves it. Read it from `table show` before the export. Required if rows were written since the last replace without --if-greater
    #[arg(long, value_name = "VERSION")]
    since_version: Option<u64>,
    /// For upsert: skip a row unless its value in this column is greater than the stored one. For replace: keep greater stored rows and later writes
    #[arg(long, value_name = "COLUMN")]
    if_greater: Option<String>,
    #[command(flatten)]
    publication: PublicationArgs,
    #[command(flatten)]
    idempotency: IdempotencyArgs,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Debug, clap::Args)]
pub(crate) struct FileArgs {
    table: String,
    /// Files and directories. Each file is one version, in the order of their names, with numbers by value
    #[arg(required = true, value_name = "DIR_OR_FILE")]
    paths: Vec<PathBuf>,
    /// parquet, arrows, jsonl or csv [default: by extension]
    #[arg(long, value_parser = parse_format)]
    format: Option<RowFormat>,
    /// Columns without a type yet that become string, even if CSV has numbers or dates in them
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    string_columns: Vec<String>,
    /// Replace a stored row only if the new value in this column is greater, or the stored one is null
    #[arg(long, value_name = "COLUMN")]
    if_greater: Option<String>,
    #[command(flatten)]
    idempotency: IdempotencyArgs,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Debug, clap::Args)]
pub(crate) struct DeleteArgs {
    table: String,
    /// A SQL predicate that selects the rows to delete
    #[arg(long, allow_hyphen_values = true)]
    filter: String,
    #[command(flatten)]
    idempotency: IdempotencyArgs,
    #[command(flatten)]
    client: ClientArgs,
}

pub(crate) async fn run_append(args: AppendArgs) -> Result<()> {
    let write = async |client: &Client, _: &str| append_inputs(&args, client).await;
    args.idempotency.run_write(&args.client, write).await
}

async fn append_inputs(args: &AppendArgs, client: &Client) -> Result<()> {
    let mut locations = args.paths.iter().filter_map(|path| path.to_str());
    if let Some(source) = locations.find(|location| location.contains("://")) {
        return run_import(args, client, source).await;
    }
    let PublicationArgs {
        publish,
        staged_timeout_ms,
    } = args.publication;
    ensure!(
        publish.is_auto()
            && args.mode.is_append()
            && args.if_greater.is_none()
            && staged_timeout_ms.or(args.since_version).is_none(),
        "--mode, --since-version, --if-greater, --publish and --staged-timeout-ms require an import, whose input is a URL"
    );
    ensure!(
        args.source_version.is_none(),
        "--source-version requires an import, whose input is a URL"
    );
    let format = args.format.as_deref().map(parse_format).transpose();
    let files = find_input_files(
        &args.paths,
        format.context("invalid --format for local files")?,
    )?;
    let bar = create_progress_bar("files", files.len() as u64);
    let total_row_count = AtomicU64::new(0);
    let on_part = |row_count| {
        let total = total_row_count.fetch_add(row_count, Relaxed) + row_count;
        bar.set_message(format!("({})", format_row_count(total)));
        bar.inc(1);
    };
    let (string_names, concurrency) = (args.string_columns.clone(), args.parallelism.get());
    let append =
        client.append_parts_with_strings(&args.table, files, string_names, concurrency, on_part);
    let result = append.await;
    bar.finish_and_clear();
    print_result(&args.client, "Appended", &result?)
}

async fn run_import(args: &AppendArgs, client: &Client, source: &str) -> Result<()> {
    ensure!(
        args.paths.len() == 1,
        "{source} must be the only input, because an import has one source"
    );
    ensure!(
        args.string_columns.is_empty(),
        "--string-columns requires local files, because the columns of an import have types"
    );
    let format = match args.format.as_deref() {
        None => None,
        Some("delta") => Some(SourceFormat::Delta),
        Some("iceberg") => Some(SourceFormat::Iceberg),
        Some(name) if matches!(parse_format(name), Ok(RowFormat::Parquet)) => {
            Some(SourceFormat::Parquet)
        }
        Some(_) => bail!("--format must be parquet, delta or iceberg for {source}"),
    };
    let request = ImportRequest {
        source: source.into(),
        mode: args.mode,
        since_version: args.since_version,
        if_greater: args.if_greater.clone(),
        publish: args.publication.publish,
        staged_timeout_ms: args.publication.staged_timeout_ms,
        format,
        source_version: args.source_version,
        ignore_extensions: format == Some(SourceFormat::Parquet),
    };
    let build_id = client.create_import(&args.table, &request).await?.build_id;
    if !args.client.json {
        eprintln!("Importing as build {build_id}; it continues if you interrupt");
    }
    let build = wait_with_progress(client, &args.table, &build_id).await?;
    if build.state == BuildState::Staged {
        return args.client.print_response(&build, format_build);
    }
    if build.state == BuildState::Conflict {
        return check_outcome(&build);
    }
    let Some((version, row_count)) = build.committed_version.zip(build.row_count) else {
        bail!(
            "import {build_id} did not commit: {}",
            build.error.unwrap_or_default()
        );
    };
    let result = ImportResult {
        written: WriteResult {
            version,
            row_count,
            sequence: 0,
        },
        discarded_row_count: build.discarded_row_count.unwrap_or(0),
    };
    args.client.print_response(&result, |result| {
        let verb = if args.mode.is_append() {
            "Appended"
        } else {
            "Imported"
        };
        let mut text = format!("{verb} {}", format_row_count(row_count));
        if result.discarded_row_count > 0 {
            let rows = format_row_count(result.discarded_row_count);
            text += &format!(", and discarded {rows} of the source");
        }
        format!("{text}; the table is at version {version}")
    })
}

#[derive(serde::Serialize)]
struct ImportResult {
    #[serde(flatten)]
    written: WriteResult,
    discarded_row_count: u64,
}

impl FileArgs {
    /// Sends each file in turn to `route`. Of a key that two files have, the later row applies.
    async fn write_files(&self, client: &Client, key: &str, route: &str) -> Result<WriteResult> {
        let files = find_ordered_files(&self.paths, self.format)?;
        let (file_count, string_names) = (files.len(), &self.string_columns);
        if file_count > 1 {
            let table = client.get_table(&self.table, None).await?;
            let check = client.check_files(
                &files,
                (&table, route),
                self.if_greater.as_deref(),
                string_names,
            );
            check.await.context("no file was sent")?;
        }
        let mut total: Option<WriteResult> = None;
        for (index, rows) in files.into_iter().enumerate() {
            let client = (client.clone()).with_idempotency_key(derive_file_key(key, index));
            let if_greater = self.if_greater.as_deref();
            let write = client.change_rows((&self.table, route), rows, if_greater, string_names);
            let result = write.await.map_err(anyhow::Error::from);
            let mut result = match &total {
                None => result?,
                Some(WriteResult { version, .. }) => result.with_context(|| {
                    format!(
                        "{index} of {file_count} files were committed, up to version {version}; a \
                         repeat with --idempotency-key {key} continues after them"
                    )
                })?,
            };
            result.row_count += total.map_or(0, |total| total.row_count);
            total = Some(result);
        }
        total.context("there are no files")
    }

    async fn run_command(&self, route: &str, verb: &str) -> Result<()> {
        let write = async |client: &Client, key: &str| {
            let result = self.write_files(client, key, route).await?;
            print_result(&self.client, verb, &result)
        };
        self.idempotency.run_write(&self.client, write).await
    }
}

pub(crate) async fn run_upsert(args: FileArgs) -> Result<()> {
    args.run_command("upsert", "Upserted").await
}

pub(crate) async fn run_update(args: FileArgs) -> Result<()> {
    args.run_command("update", "Updated").await
}

pub(crate) async fn run_delete(args: DeleteArgs) -> Result<()> {
    let write = async |client: &Client, _: &str| {
        let response = client.delete_rows(&args.table, &args.filter).await?;
        print_result(&args.client, "Deleted", &response)
    };
    args.idempotency.run_write(&args.client, write).await
}

fn parse_format(extension: &str) -> Result<RowFormat> {
    let format = RowFormat::from_path(Path::new(&format!("file.{extension}")));
    format.context("expected parquet, arrows, jsonl or csv")
}

fn print_result(args: &ClientArgs, verb: &str, response: &WriteResult) -> Result<()> {
    args.print_response(response, |response| {
        let rows = format_row_count(response.row_count);
        format!(
            "{verb} {rows}; the table is at version {}",
            response.version
        )
    })
}
