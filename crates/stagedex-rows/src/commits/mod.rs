//! Selects the files of a directory or prefix that their writer committed.
//!
//! A reader of directories calls [`list_parent_markers`], lists the paths that [`is_listed_path`]
//! accepts, and passes both results to [`select_committed_files`]. Paths are separated by `/`.

mod databricks;
mod file_tree;
mod markers;

use std::collections::BTreeSet;

use stagedex_core::{Error, Result};

pub use databricks::select_committed_files;
pub use file_tree::FileTree;
use markers::{check_markers, list_marker_prefixes, narrow_marker_prefix};

use crate::paths::{is_partition_name, split_file_name};

/// The number of paths that one search for a marker reads, which is one page of a store's listing.
const PROBED_PATH_COUNT: usize = 1000;

/// Whether a listing needs the file or directory at `relative_path`, below the directory that the
/// user named. Fails for a marker that shows uncommitted or deleted rows among the files.
///
/// Spark and Hadoop write `_SUCCESS` and `.NAME.crc` beside their output, but `_NAME=VALUE` is a
/// partition.
pub fn is_listed_path(relative_path: &str) -> Result<bool> {
    let mut rest = relative_path.trim_start_matches('/');
    loop {
        let directory = relative_path[..relative_path.len() - rest.len()].trim_start_matches('/');
        check_markers(directory, rest)?;
        let (name, below) = rest.split_once('/').unwrap_or((rest, ""));
        if name.starts_with(['.', '_']) && !is_partition_name(name) {
            return Ok(databricks::is_marker_name(rest));
        }
        if below.is_empty() {
            return Ok(true);
        }
        rest = below;
    }
}

/// Each probe is a directory and a prefix within it. Returns narrower probes for the listings that
/// were cut off, since those prove no absence.
fn probe_markers<'a>(
    tree: &dyn FileTree,
    probes: &[(&'a str, &'static str)],
) -> Result<Vec<(&'a str, &'static str)>> {
    let prefixes = Vec::from_iter(
        probes
            .iter()
            .map(|(path, prefix)| format!("{path}{prefix}")),
    );
    let listings = tree.list_paths(&prefixes, PROBED_PATH_COUNT)?;
    let mut further_probes = Vec::new();
    for (&(directory, prefix), paths) in probes.iter().zip(listings) {
        for rest in paths.iter().filter_map(|path| path.strip_prefix(directory)) {
            check_markers(directory, rest)?;
        }
        if paths.len() >= PROBED_PATH_COUNT {
            let narrower_prefix = narrow_marker_prefix(prefix).ok_or_else(|| {
                Error::invalid_input(format!(
                    "{PROBED_PATH_COUNT} or more paths start with {directory}{prefix}, and may hide \
                     the marker of a table or of an uncommitted job; move them or the source"
                ))
            })?;
            further_probes.push((directory, narrower_prefix));
        }
    }
    Ok(further_probes)
}

/// Fails if a marker above one of `sources` applies to it. Otherwise returns the markers that
/// [`select_committed_files`] needs besides those below `sources`. A directory ends in `/`.
pub fn list_parent_markers(tree: &dyn FileTree, sources: &[String]) -> Result<Vec<String>> {
    let (mut probes, mut sibling_prefixes) = (BTreeSet::new(), BTreeSet::new());
    for source in sources {
        let (parent, file_name) = split_file_name(source);
        let child_offsets = parent.match_indices('/').map(|(offset, _)| offset + 1);
        for offset in [0].into_iter().chain(child_offsets) {
            let (directory, rest) = source.split_at(offset);
            if rest.is_empty() {
                continue;
            }
            check_markers(directory, rest)?;
            // A job writes only to its own directory and to partitions below it.
            let may_be_job_output = parent[offset..]
                .split_terminator('/')
                .all(is_partition_name);
            probes.extend(list_marker_prefixes(may_be_job_output).map(|it| (directory, it)));
        }
        if !file_name.is_empty() {
            sibling_prefixes.extend(databricks::PREFIXES.map(|it| format!("{parent}{it}")));
        }
    }
    let mut probes = Vec::from_iter(probes);
    while !probes.is_empty() {
        probes = probe_markers(tree, &probes)?;
    }
    let mut markers = tree
        .list_paths(&Vec::from_iter(sibling_prefixes), usize::MAX)?
        .concat();
    markers.retain(|path| databricks::is_marker_name(split_file_name(path).1));
    Ok(markers)
}
