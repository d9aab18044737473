//! The reads that a table's metadata and delete files need.

use bytes::Bytes;
use stagedex_core::{Error, Result};
use stagedex_rows::Input;
use stagedex_storage::{SourceObject, SourceUrl};

/// A table's metadata may name any location, so each method checks that imports may read it.
pub trait TableStore: Send + Sync + 'static {
    /// Returns the content of each of `urls`, or `None` if there is no such object.
    fn read_objects(&self, urls: &[SourceUrl]) -> Result<Vec<Option<Bytes>>>;

    /// Returns the objects below `directory` whose keys follow `offset`, in order.
    fn list_objects_after(&self, directory: &SourceUrl, offset: &str) -> Result<Vec<SourceObject>>;

    /// Opens the Parquet file `url`, which must have `size_bytes`.
    fn open_parquet(&self, url: &SourceUrl, size_bytes: u64) -> Result<Input>;

    /// Reserves `bytes` of memory for the rest of the task, unless it has that much already.
    fn require_memory(&self, bytes: u64) -> Result<()>;
}

/// The number of objects that are read at once.
pub(crate) const READ_GROUP_SIZE: usize = 16;

/// Like [`TableStore::read_objects`], but a missing object is an error.
pub(crate) fn read_existing(store: &dyn TableStore, urls: &[SourceUrl]) -> Result<Vec<Bytes>> {
    let contents = store.read_objects(urls)?.into_iter().zip(urls);
    let require = |(content, url): (Option<Bytes>, _)| {
        content.ok_or_else(|| Error::invalid_input(format!("{url} does not exist")))
    };
    contents.map(require).collect()
}
