//! The commit protocol of Databricks for plain files (DBIO).
//!
//! Tasks write `part-N-tid-ID-...` directly to the final directory, after the marker `_started_ID`.
//! The marker `_committed_ID` lists the files that the transaction added to that directory and
//! removed from it. The files of failed attempts, and removed ones, stay until a `VACUUM`.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use stagedex_core::{Error, Result};

use super::file_tree::FileTree;
use crate::paths::split_file_name;

const STARTED_PREFIX: &str = "_started_";
const COMMITTED_PREFIX: &str = "_committed_";
pub(super) const PREFIXES: [&str; 2] = [STARTED_PREFIX, COMMITTED_PREFIX];

#[derive(Deserialize)]
struct Commit {
    added: BTreeSet<String>,
    removed: Vec<String>,
}

/// Returns the transaction id that follows `prefix` in the file name `name`.
fn parse_marker<'a>(name: &'a str, prefix: &str) -> Option<&'a str> {
    name.strip_prefix(prefix)
        .filter(|id| id.parse::<u64>().is_ok())
}

pub(super) fn is_marker_name(name: &str) -> bool {
    PREFIXES
        .iter()
        .any(|prefix| parse_marker(name, prefix).is_some())
}

/// Returns the path of each marker with `prefix`, by its transaction id and its directory.
fn collect_markers<'a>(paths: &[&'a str], prefix: &str) -> BTreeMap<(&'a str, &'a str), &'a str> {
    let parse_path = |&path: &&'a str| {
        let (directory, name) = split_file_name(path);
        Some(((parse_marker(name, prefix)?, directory), path))
    };
    paths.iter().filter_map(parse_path).collect()
}

/// Returns `paths` without markers, and without the files that these show as uncommitted or removed.
pub fn select_committed_files(tree: &dyn FileTree, paths: &[&str]) -> Result<BTreeSet<String>> {
    let [mut pending, committed] = PREFIXES.map(|prefix| collect_markers(paths, prefix));
    pending.retain(|key, _| !committed.contains_key(key));
    let committed_ids = BTreeSet::from_iter(committed.keys().map(|(id, _)| id));
    // A commit is atomic only within one directory.
    if let Some((_, path)) = pending
        .iter()
        .find(|((id, _), _)| committed_ids.contains(id))
    {
        return Err(Error::invalid_input(format!(
            "{path} marks a job of Databricks that has committed only some of its directories; wait \
             for the job or run it again"
        )));
    }
    let contents = tree.read_files(&Vec::from_iter(committed.values().copied()))?;
    let (mut added_names, mut removed_paths) = (BTreeMap::new(), BTreeSet::new());
    for (((id, directory), path), content) in committed.into_iter().zip(contents) {
        // The parser's message could quote the content, and an import stores its error.
        let Commit { added, removed } = serde_json::from_slice(&content).map_err(|_| {
            Error::invalid_input(format!(
                "{path} is not a valid commit marker of Databricks, so the committed files are \
                 unknown; run the job again"
            ))
        })?;
        added_names.insert((id, directory), added);
        removed_paths.extend(removed.iter().map(|name| format!("{directory}{name}")));
    }
    let is_committed = |path: &&str| {
        let (directory, name) = split_file_name(path);
        let (_, rest) = name.split_once("-tid-").unwrap_or_default();
        let key = (rest.split('-').next().unwrap_or_default(), directory);
        // `VACUUM` deletes both markers of an old transaction.
        let is_added = added_names
            .get(&key)
            .map_or(!pending.contains_key(&key), |it| it.contains(name));
        is_added && !removed_paths.contains(*path) && !is_marker_name(name)
    };
    Ok(paths
        .iter()
        .copied()
        .filter(is_committed)
        .map(String::from)
        .collect())
}
