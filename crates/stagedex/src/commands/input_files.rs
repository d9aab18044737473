//! Finds the local files that a write sends.

use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use stagedex_core::Error;
use stagedex_rows::{
    FileTree, create_sort_keys, is_listed_path, is_order_unambiguous, join_input_path,
    list_parent_markers, select_committed_files, sort_by_name,
};
use walkdir::{DirEntry, WalkDir};

use crate::api::RowFormat;
use crate::client::{FilePart, Rows};

/// A file above the default limit on a request body is sent in parts of about `PART_BYTES`.
const MAX_WHOLE_FILE_BYTES: u64 = 4 << 30;
const PART_BYTES: u64 = 256 << 20;

/// The local file system, by absolute paths.
struct LocalFiles;

impl FileTree for LocalFiles {
    fn list_paths(&self, prefixes: &[String], max_count: usize) -> Result<Vec<Vec<String>>, Error> {
        let list_prefix = |prefix: &String| {
            let directory = prefix.trim_end_matches(|character| character != '/');
            let entries = WalkDir::new(directory).max_depth(1).into_iter().flatten();
            let paths = entries.map(|entry| format_key(entry.path(), entry.depth() == 0));
            paths
                .filter(|path| path.starts_with(prefix))
                .take(max_count)
                .collect()
        };
        Ok(prefixes.iter().map(list_prefix).collect())
    }

    fn read_files(&self, paths: &[&str]) -> Result<Vec<Bytes>, Error> {
        let read_file = |path: &&str| match std::fs::read(path) {
            Ok(content) => Ok(content.into()),
            Err(error) => Err(Error::invalid_input(format!("cannot read {path}: {error}"))),
        };
        paths.iter().map(read_file).collect()
    }
}

/// Returns the path in [`LocalFiles`] of the absolute `path`.
fn format_key(path: &Path, is_directory: bool) -> String {
    let suffix = if is_directory { "/" } else { "" };
    format!("{}{suffix}", path.to_string_lossy().trim_end_matches('/'))
}

/// Returns the files at or below `paths`, in the order in which an upsert or update applies them.
pub(super) fn find_ordered_files(
    paths: &[PathBuf],
    format: Option<RowFormat>,
) -> Result<Vec<Rows>> {
    check_argument_order(paths)?;
    let mut files = Vec::new();
    for entries in list_committed_files(paths)? {
        let entries = sort_by_name(entries, DirEntry::path);
        for pair in entries.windows(2) {
            let (earlier, later) = (pair[0].path(), pair[1].path());
            ensure!(
                is_order_unambiguous(earlier, later),
                "the order of {} and {} is ambiguous: the former is first by the value of its \
                 numbers, and the latter by its characters; give all names the same length, or run \
                 one command for each file, oldest first",
                earlier.display(),
                later.display()
            );
        }
        for entry in entries {
            files.push(describe_file(
                &mark_root(entry.path(), entry.depth(), paths),
                format,
            )?);
        }
    }
    Ok(files)
}

/// Fails unless `paths` are in the order of their names. Otherwise either order may be the intended
/// one, and the other would keep outdated rows.
fn check_argument_order(paths: &[PathBuf]) -> Result<()> {
    let resolved = Vec::from_iter(paths.iter().map(|path| resolve_segments(path)));
    let keys = create_sort_keys(resolved.iter().map(PathBuf::as_path));
    for (pair, keys) in paths.windows(2).zip(keys.windows(2)) {
        let [left, right] = [&keys[0], &keys[1]].map(|key| key.to_string_lossy());
        // A directory is sorted by segments. A shell sorts whole paths, in most locales without case.
        ensure!(
            keys[0] <= keys[1] || left <= right || left.to_lowercase() <= right.to_lowercase(),
            "{} precedes {}, but files apply in the order of their names, with numbers by value; if \
             the former is newer, list it later or pass the directory, and otherwise run one \
             command for each file, oldest first",
            pair[0].display(),
            pair[1].display()
        );
    }
    Ok(())
}

/// Returns the parts of an append: the files at or below `paths`, of which large ones are split.
pub(super) fn find_input_files(paths: &[PathBuf], format: Option<RowFormat>) -> Result<Vec<Rows>> {
    let mut parts = Vec::new();
    for entry in list_committed_files(paths)?.into_iter().flatten() {
        let rows = describe_file(&mark_root(entry.path(), entry.depth(), paths), format)?;
        parts.extend(split_large_file(rows)?);
    }
    Ok(parts)
}

/// Returns the files of each of `arguments`.
fn list_committed_files(arguments: &[PathBuf]) -> Result<Vec<Vec<DirEntry>>> {
    let mut sources = Vec::new();
    let listings = arguments
        .iter()
        .map(|argument| walk_argument(argument, &mut sources));
    let listings = listings.collect::<Result<Vec<_>>>()?;
    let markers = list_parent_markers(&LocalFiles, &sources)?;
    let keys = listings
        .iter()
        .flatten()
        .map(|(key, _)| key)
        .chain(&markers);
    let committed_keys =
        select_committed_files(&LocalFiles, &Vec::from_iter(keys.map(String::as_str)))?;
    let mut entries = Vec::new();
    for (argument, mut files) in arguments.iter().zip(listings) {
        let name = argument.display();
        ensure!(!files.is_empty(), "{name} has no data files");
        files.retain(|(key, _)| committed_keys.contains(key));
        ensure!(
            !files.is_empty(),
            "{name} has no data files that the markers of Databricks show as committed and current"
        );
        entries.push(files.into_iter().map(|(_, entry)| entry).collect());
    }
    Ok(entries)
}

/// Returns the listed files at or below `argument`, each with its path in [`LocalFiles`]. Adds
/// `argument` and the targets of symbolic links to `sources`, since their parents are not walked.
fn walk_argument(argument: &Path, sources: &mut Vec<String>) -> Result<Vec<(String, DirEntry)>> {
    let mut files = Vec::new();
    let mut entries = WalkDir::new(argument)
        .follow_links(true)
        .sort_by_file_name()
        .into_iter();
    while let Some(entry) = entries.next() {
        let entry = entry.map_err(|error| anyhow::anyhow!("{error}"))?;
        let (path, is_directory) = (entry.path(), entry.file_type().is_dir());
        let relative_path = path.strip_prefix(argument)?.to_string_lossy();
        if !is_listed_path(&relative_path).with_context(|| argument.display().to_string())? {
            if is_directory {
                entries.skip_current_dir();
            }
            continue;
        }
        if entry.path_is_symlink() || (is_directory && entry.depth() == 0) {
            sources.push(format_key(&resolve_links(path)?, is_directory));
        }
        if !is_directory {
            // The markers beside a link describe it by its own name.
            let parent = resolve_links(Path::new(".").join(path).parent().unwrap_or(path))?;
            let key = format_key(&parent.join(entry.file_name()), false);
            sources.extend((entry.depth() == 0).then(|| key.clone()));
            files.push((key, entry));
        }
    }
    Ok(files)
}

/// A pipe has no canonical path, nor has a file below a directory without search permission.
fn resolve_links(path: &Path) -> std::io::Result<PathBuf> {
    path.canonicalize().or_else(|_| std::path::absolute(path))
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
        format!("{name} does not end in .parquet, .arrows, .jsonl or .csv, or in .gz or .zst after the last two; pass --format")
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
            "_checkpoints/d.parquet",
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
