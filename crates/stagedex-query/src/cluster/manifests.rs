//! Finds the version that a peer's request names.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use stagedex_core::Result;

use super::protocol::ShardQuery;
use crate::cache::CacheKey;
use crate::node::Node;
use crate::snapshot::{Snapshot, TableVersion};

/// After a commit, every request names a new manifest. They share one read of it.
pub(crate) type ManifestLoads =
    Mutex<BTreeMap<CacheKey, Shared<BoxFuture<'static, Result<TableVersion>>>>>;

impl Node {
    /// The read continues if the future is dropped.
    pub(super) async fn load_peer_version(
        self: &Arc<Self>,
        query: &ShardQuery,
    ) -> Result<TableVersion> {
        let key = Snapshot::compute_key(&query.table, &query.record);
        if let Some(snapshot) = self.version_cache.find_object::<Snapshot>(key) {
            return Ok(snapshot.version.clone());
        }
        let start_load = || {
            let (node, table, record) = (self.clone(), query.table.clone(), query.record);
            let load = async move {
                let manifest = node.reader.loader().load_manifest(&table, &record).await;
                node.manifest_loads.lock().remove(&key);
                manifest.map(|manifest| TableVersion {
                    table,
                    record,
                    manifest,
                })
            };
            let load = load.boxed().shared();
            self.runtime.spawn(load.clone());
            load
        };
        let load = (self.manifest_loads.lock().entry(key))
            .or_insert_with(start_load)
            .clone();
        load.await
    }
}
