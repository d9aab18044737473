//! The paths of held files: intermediate files that stay in the memory of the worker that wrote
//! them, their holder. The path names the holder, so the build log records it like any other.

const SEPARATOR: char = '#';

/// Returns the path under which the worker at `holder_url` holds the file of `store_path`.
pub fn format_held_path(holder_url: &str, store_path: &str) -> String {
    format!("{holder_url}{SEPARATOR}{store_path}")
}

/// Returns the URL of the holder of the file at `path`, or `None` for a file in the store.
pub fn get_holder_url(path: &str) -> Option<&str> {
    let (url, _) = path.rsplit_once(SEPARATOR)?;
    url.starts_with("http").then_some(url)
}
