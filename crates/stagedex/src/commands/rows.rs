//! `stagedex append`, `upsert`, `update` and `delete`.

use std::num::NonZero;
use std::path::{Component, Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use stagedex_rows::{is_input_path, join_input_path, list_transaction_log_names};
use walkdir::WalkDir;

use super::ClientArgs;
use super::build::wait_with_progress;
use super::output::{create_progress_bar, format_row_count};
use crate::api::{ImportRequest, RowFormat, WriteResult};
use crate::client::{FilePart, Rows};

/// A file above the default limit on a request body is sent in parts of about `PART_BYTES`.
const MAX_WHOLE_FILE_BYTES: u64 = 4 << 30;
const PART_BYTES: u64 = 256 << 20;
/// Spark and Hadoop write the files of running and failed tasks below this directory.
const UNCOMMITTED_DIRECTORY_NAME: &str = "_temporary";

#[derive(Debug, clap::Args)]
pub(crate) struct AppendArgs {
    table: String,
    /// Files and directories, or one location of Parquet objects, such as s3://BUCKET/PREFIX/, for
    /// the workers to import. Names that start with `.` or `_` are skipped in a directory or prefix
    #[arg(required = true, value_name = "DIR_OR_FILE")]
    paths: Vec<PathBuf>,
    /// parquet, arrows or jsonl [default: by extension]
    #[arg(long, value_parser = parse_format)]
    format: Option<RowFormat>,
    /// The number of files to upload at once
    #[arg(long, value_name = "N", default_value = "8")]
    parallelism: NonZero<usize>,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Debug, clap::Args)]
pub(crate) struct FileArgs {
    table: String,
    file: PathBuf,
    /// parquet, arrows or jsonl [default: by extension]
    #[arg(long, value_parser = parse_format)]
    format: Option<RowFormat>,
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
    client: ClientArgs,
}

pub(crate) async fn run_append(args: AppendArgs) -> Result<()> {
    let mut locations = args.paths.iter().filter_map(|path| path.to_str());
    if let Some(source) = locations.find(|location| location.contains("://")) {
        return run_import(&args, source).await;
    }
    let files = find_input_files(&args.paths, args.format)?;
    let client = args.client.create_client()?;
    let bar = create_progress_bar("files", files.len() as u64);
    let total_row_count = AtomicU64::new(0);
    let on_part = |row_count| {
        let total = total_row_count.fetch_add(row_count, Relaxed) + row_count;
        bar.set_message(format!("({})", format_row_count(total)));
        bar.inc(1);
    };
    let append = client.append_parts(&args.table, files, args.parallelism.get(), on_part);
    let result = append.await;
    bar.finish_and_clear();
    print_result(&args.client, "Appended", &result?)
}

async fn run_import(args: &AppendArgs, source: &str) -> Result<()> {
    ensure!(
        args.paths.len() == 1,
        "{source} must be the only input, because an import has one source"
    );
    ensure!(
        matches!(args.format, None | Some(RowFormat::Parquet)),
        "--format must be parquet for {source}"
    );
    let request = ImportRequest {
        source: source.into(),
        ignore_extensions: args.format.is_some(),
    };
    let client = args.client.create_client()?;
    let build_id = client.create_import(&args.table, &request).await?.build_id;
    if !args.client.json {
        eprintln!("Importing as build {build_id}; it continues if you interrupt");
    }
    let build = wait_with_progress(&client, &args.table, &build_id).await?;
    let Some((version, row_count)) = build.committed_version.zip(build.row_count) else {
        bail!(
            "import {build_id} did not commit: {}",
            build.error.unwrap_or_default()
        );
    };
    print_result(
        &args.client,
        "Appended",
        &WriteResult { version, row_count },
    )
}

impl FileArgs {
    fn describe_rows(&self) -> Result<Rows> {
        let file = self.file.display();
        ensure!(
            !self.file.is_dir(),
            "{file} is a directory; expected a file"
        );
        describe_file(&mark_root(&self.file, 0, &[]), self.format)
    }
}

pub(crate) async fn run_upsert(args: FileArgs) -> Result<()> {
    let rows = args.describe_rows()?;
    let response = args
        .client
        .create_client()?
        .upsert(&args.table, rows)
        .await?;
    print_result(&args.client, "Upserted", &response)
}

pub(crate) async fn run_update(args: FileArgs) -> Result<()> {
    let rows = args.describe_rows()?;
    let response = args
        .client
        .create_client()?
        .update(&args.table, rows)
        .await?;
    print_result(&args.client, "Updated", &response)
}

pub(crate) async fn run_delete(args: DeleteArgs) -> Result<()> {
    let client = args.client.create_client()?;
    let response = client.delete_rows(&args.table, &args.filter).await?;
    print_result(&args.client, "Deleted", &response)
}

fn parse_format(extension: &str) -> Result<RowFormat> {
    let format = RowFormat::from_path(Path::new(&format!("file.{extension}")));
    format.context("expected parquet, arrows or jsonl")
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

/// Returns the files at or below `paths`, in the order of their names within each directory.
pub(crate) fn find_input_files(paths: &[PathBuf], format: Option<RowFormat>) -> Result<Vec<Rows>> {
    let mut files = Vec::new();
    for path in paths {
        check_parent_directories(path)?;
        // The search skips this name, but a shell's `*` matches it.
        ensure!(
            !resolve_segments(path)
                .iter()
                .any(|name| name == UNCOMMITTED_DIRECTORY_NAME),
            "{} holds uncommitted files of Spark or Hadoop; pass the directory above \
             {UNCOMMITTED_DIRECTORY_NAME}, which skips them",
            path.display()
        );
        let previous_count = files.len();
        let entries = WalkDir::new(path).follow_links(true).sort_by_file_name();
        let mut entries = entries.into_iter();
        while let Some(entry) = entries.next() {
            let entry = entry.map_err(|error| anyhow::anyhow!("{error}"))?;
            let is_input = entry.depth() == 0
                || is_input_path(&entry.file_name().to_string_lossy())
                    .with_context(|| path.display().to_string())?;
            match (is_input, entry.file_type().is_dir()) {
                (true, false) => {
                    let rows =
                        describe_file(&mark_root(entry.path(), entry.depth(), paths), format)?;
                    files.extend(split_large_file(rows)?)
                }
                (false, true) => entries.skip_current_dir(),
                _ => {}
            }
        }
        ensure!(
            files.len() > previous_count,
            "{} has no data files",
            path.display()
        );
    }
    Ok(files)
}

/// Refuses a part of a table that has a transaction log. The walk reports a `path` that is missing.
fn check_parent_directories(path: &Path) -> Result<()> {
    let path = path.canonicalize().unwrap_or_default();
    for directory in path.ancestors().skip(1) {
        for name in list_transaction_log_names().filter(|name| directory.join(name).exists()) {
            is_input_path(name).with_context(|| directory.display().to_string())?;
        }
    }
    Ok(())
}

/// Returns the name of the file `path`, which is `depth` levels below one of the command's `arguments`.
/// A partition that they do not all share is below the root, so `sales/*` is equivalent to `sales`.
fn mark_root(path: &Path, depth: usize, arguments: &[PathBuf]) -> PathBuf {
    let is_unshared_partition = |directory: &Path| {
        let name = directory.file_name().unwrap_or_default();
        name.as_encoded_bytes().contains(&b'=')
            && !arguments
                .iter()
                .all(|argument| resolve_segments(argument).starts_with(resolve_segments(directory)))
    };
    let root = path
        .ancestors()
        .skip(depth.max(1))
        .find(|directory| !directory.ancestors().any(is_unshared_partition))
        .unwrap_or(Path::new(""));
    join_input_path(root, path.strip_prefix(root).unwrap_or(path))
}

/// Resolves `.` and `..` by name, as a node does for the partitions of an input.
fn resolve_segments(path: &Path) -> PathBuf {
    let mut resolved = PathBuf::new();
    for segment in path.components() {
        match segment {
            Component::CurDir => {}
            Component::ParentDir if resolved.file_name().is_some() => _ = resolved.pop(),
            _ => resolved.push(segment),
        }
    }
    resolved
}

fn split_large_file(rows: Rows) -> Result<Vec<Rows>> {
    let (split, path): (fn(&Path, u64) -> _, _) = match &rows {
        Rows::File(RowFormat::Parquet, path) => (FilePart::split_parquet, path),
        Rows::File(RowFormat::JsonLines, path) if !RowFormat::is_compressed_path(path) => {
            (FilePart::split_lines, path)
        }
        _ => return Ok(vec![rows]),
    };
    if path.metadata()?.len() <= MAX_WHOLE_FILE_BYTES {
        return Ok(vec![rows]);
    }
    let parts =
        split(path, PART_BYTES).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(parts.into_iter().map(Rows::FilePart).collect())
}

fn describe_file(path: &Path, format: Option<RowFormat>) -> Result<Rows> {
    let name = path.display();
    let metadata = path
        .metadata()
        .with_context(|| format!("cannot read {name}"))?;
    // A retry reads the input again, which a pipe does not allow.
    ensure!(metadata.is_file(), "{name} is not a regular file");
    let format = format.or_else(|| RowFormat::from_path(path));
    let format = format.with_context(|| {
        format!("{name} does not end in .parquet, .arrows, .jsonl, .jsonl.gz or .jsonl.zst; pass --format")
    })?;
    Ok(Rows::File(format, path.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_search_skips_markers_and_rejects_unknown_files() {
        let directory = tempfile::tempdir().unwrap();
        let create_file = |name: &str| {
            let path = directory.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, "").unwrap();
        };
        let names = [
            "b.jsonl",
            "a/c.parquet",
            "_SUCCESS",
            ".b.crc",
            "_temporary/d.parquet",
        ];
        names.into_iter().for_each(create_file);
        let paths = [directory.path().to_owned()];
        let files = find_input_files(&paths, None).unwrap();
        assert!(matches!(
            &files[..],
            [Rows::File(RowFormat::Parquet, first), Rows::File(RowFormat::JsonLines, second)]
                if first.ends_with("a/c.parquet") && second.ends_with("b.jsonl")
        ));

        create_file("notes.txt");
        let error = find_input_files(&paths, None).unwrap_err();
        assert!(error.to_string().contains("notes.txt"), "{error}");

        create_file("_delta_log/0.json");
        let error = find_input_files(&paths, None).unwrap_err();
        assert!(format!("{error:#}").contains("Delta Lake"), "{error}");
    }
}
