//! The segments of paths that `/` separates.

/// Whether `name` has the form `NAME=VALUE` of a Hive partition's directory.
pub(crate) fn is_partition_name(name: &str) -> bool {
    name.contains('=') && !name.starts_with(['.', '='])
}

/// Splits `path` after its last `/`.
pub(crate) fn split_file_name(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |offset| offset + 1))
}
