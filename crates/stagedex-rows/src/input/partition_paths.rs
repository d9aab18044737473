//! Finds the Hive partitions in the name of an input.

use std::borrow::Cow;
use std::path::{Component, Path, PathBuf};

use crate::paths::is_partition_name;

pub(super) const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";
/// In the name of an input, it ends the directory that the user named.
const ROOT_MARKER: &str = "/./";

/// Returns the path of a file below `root`, the directory that the user named, as the name of an input.
pub fn join_input_path(root: &Path, relative_path: &Path) -> PathBuf {
    // A segment `.` would be taken for the marker.
    let segments = relative_path.components();
    let relative_path: PathBuf = segments.filter(|it| *it != Component::CurDir).collect();
    let root_text = root.to_string_lossy();
    if root_text
        .split('/')
        .any(|name| parse_partition(name).is_some())
    {
        return root.join(".").join(relative_path);
    }
    root.join(relative_path)
}

/// A directory `NAME=VALUE`. Writers of such a Hive partition leave its column out of the files.
pub(super) struct Partition<'a> {
    pub name: Cow<'a, str>,
    pub text: &'a str,
    /// Whether it is in the root, as in `sales/day=5`. It may then also be a name such as `run=5`, so
    /// a table that has a schema need not have its column.
    pub is_root: bool,
    /// Whether an ordinary directory of the root is below it, as in `/data/owner=sales/export`. Its
    /// name may then be unrelated to the rows.
    pub is_distant: bool,
}

/// Returns the partitions of the input named `path`, innermost first.
pub(super) fn parse_partitions(path: &str) -> impl Iterator<Item = Partition<'_>> {
    let (root, path) = path.rsplit_once(ROOT_MARKER).unwrap_or(("", path));
    let mut is_distant = false;
    list_directories(root, path).filter_map(move |(directory, is_root)| {
        let partition = parse_partition(directory);
        is_distant |= is_root && partition.is_none();
        partition.map(|(name, text)| Partition {
            name,
            text,
            is_root,
            is_distant,
        })
    })
}

/// Returns the directories above the file `path` below `root`, innermost first, without those that `..`
/// leaves. The flag says that the directory is in `root`.
fn list_directories<'a>(root: &'a str, path: &'a str) -> impl Iterator<Item = (&'a str, bool)> {
    let mut directories = Vec::new();
    let parent = path.rsplit_once('/').unwrap_or_default().0;
    for (names, is_root) in [(root, true), (parent, false)] {
        for name in names.split('/') {
            match name {
                "" | "." => {}
                ".." => drop(directories.pop()),
                _ => directories.push((name, is_root)),
            }
        }
    }
    directories.into_iter().rev()
}

fn parse_partition(directory: &str) -> Option<(Cow<'_, str>, &str)> {
    let (name, value) = directory.split_once('=')?;
    // A name that is not UTF-8 stays encoded.
    let name = urlencoding::decode(name).unwrap_or(name.into());
    is_partition_name(directory).then_some((name, value))
}
