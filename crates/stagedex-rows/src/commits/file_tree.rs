//! The requests that the selection of committed files makes.

use bytes::Bytes;
use stagedex_core::Result;

/// Read access to a file system or a bucket.
pub trait FileTree {
    /// Returns, for each of `prefixes`, up to `max_count` paths that start with it. They need not be
    /// deeper than the prefix's last segment, and a prefix that ends in `/` may also yield its own
    /// directory. A prefix that the caller is not permitted to list yields none.
    fn list_paths(&self, prefixes: &[String], max_count: usize) -> Result<Vec<Vec<String>>>;

    /// Returns the content of each of `paths`, which were listed.
    fn read_files(&self, paths: &[&str]) -> Result<Vec<Bytes>>;
}
