//! Tells a table whose head is lost from one that does not exist. A head precedes every other object
//! of its table, and is never deleted.

use futures::FutureExt;
use futures::future::{BoxFuture, try_join};
use stagedex_core::{Error, Result};
use stagedex_storage::Store;

use super::{MetadataStore, list_head_paths, read_listed_head};
use crate::layout::HEAD_PREFIX;
use crate::{Head, TABLE_PREFIX, get_head_name};

/// Like [`list_head_paths`], but also has the path of each lost head.
pub(crate) async fn list_expected_head_paths(store: &Store) -> Result<Vec<String>> {
    let (mut paths, names) =
        try_join(list_head_paths(store), store.list_directories(TABLE_PREFIX)).await?;
    paths.extend(names.iter().map(|name| format!("{HEAD_PREFIX}/{name}")));
    paths.sort();
    paths.dedup();
    Ok(paths)
}

/// Like [`read_listed_head`], but fails if the head is lost.
pub(crate) async fn read_expected_head(store: &Store, path: &str) -> Result<Option<Head>> {
    match read_listed_head(store, path).await? {
        Some(head) => Ok(Some(head)),
        None => check_head_is_not_lost(store, path).await.map(|()| None),
    }
}

/// Call it after a read that found no head at `path`. The table may have been created since.
fn check_head_is_not_lost<'a>(store: &'a Store, path: &'a str) -> BoxFuture<'a, Result<()>> {
    let check = async move {
        let prefix = format!("{TABLE_PREFIX}/{}", get_head_name(path));
        if !store.has_objects(&prefix).await? || read_listed_head(store, path).await?.is_some() {
            return Ok(());
        }
        let cause = format!(
            "it does not exist, but its table has objects below {}/; run `stagedex table repair`",
            store.get_bucket_key(&prefix)
        );
        Err(Error::damaged_file(path, cause))
    };
    check.boxed()
}

impl MetadataStore {
    /// Fails with `DamagedFile` if `head` is unwritten because the table's head is lost.
    pub async fn check_head_is_not_lost(&self, head: &Head) -> Result<()> {
        if !head.is_unwritten() {
            return Ok(());
        }
        check_head_is_not_lost(&self.store, &self.layout.get_head_path()).await
    }
}
