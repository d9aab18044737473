//! The reads that a table's metadata and delete files need.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::{Error, Result};
use stagedex_rows::Input;
use stagedex_storage::{SourceObject, SourceUrl};

use crate::memory::HeldMemory;

/// A table's metadata may name any location, so each method checks that imports may read it.
pub trait TableStore: Send + Sync + 'static {
    /// Returns the content of each of `urls`, or `None` if there is no such object.
    fn read_objects(&self, urls: &[SourceUrl]) -> Result<Vec<Option<Bytes>>>;

    /// Returns the objects below `directory` whose keys follow `offset`, in order.
    fn list_objects_after(&self, directory: &SourceUrl, offset: &str) -> Result<Vec<SourceObject>>;

    /// Opens the Parquet file `url`, which must have `size_bytes`.
    fn open_parquet(&self, url: &SourceUrl, size_bytes: u64) -> Result<Input>;

    /// Reserves `bytes` of memory besides the held ones, unless the task has that much already.
    fn require_memory(&self, bytes: u64) -> Result<()>;

    /// Records that a [`HeldMemory`] has changed its size.
    fn change_held_bytes(&self, old_bytes: u64, new_bytes: u64);
}

/// The number of objects that are read at once.
pub(crate) const READ_GROUP_SIZE: usize = 16;

/// Like [`TableStore::read_objects`], but a missing object is an error. Also returns their memory.
pub(crate) fn read_existing(
    store: &Arc<dyn TableStore>,
    urls: &[SourceUrl],
) -> Result<(Vec<Bytes>, HeldMemory)> {
    let contents = store.read_objects(urls)?.into_iter().zip(urls);
    let require = |(content, url): (Option<Bytes>, _)| {
        content.ok_or_else(|| Error::invalid_input(format!("{url} does not exist")))
    };
    let contents: Vec<_> = contents.map(require).collect::<Result<_>>()?;
    let memory = HeldMemory::reserve(store, contents.iter().map(|it| it.len() as u64).sum())?;
    Ok((contents, memory))
}

/// The decoders of Parquet and of the table formats panic on some corrupt files.
pub(crate) fn catch_panic<T>(decode: impl FnOnce() -> Result<T>) -> Result<T> {
    let result = catch_unwind(AssertUnwindSafe(decode));
    result.unwrap_or_else(|_| Err(Error::invalid_input("its metadata is corrupt")))
}
