//! Finds the version that a peer's request names.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use stagedex_core::{Result, codec};
use stagedex_table::VersionRecord;

use super::protocol::PeerRequest;
use crate::cache::CacheKey;
use crate::context::Context;
use crate::node::Node;
use crate::snapshot::{Snapshot, TableVersion, count_file_bytes};

/// A slower peer does not delay the switch to a version, which must come within a second.
const PEER_LOAD_TIMEOUT: Duration = Duration::from_millis(400);

/// After a commit, every request names a new manifest. They share one read of it.
pub(crate) type ManifestLoads =
    Mutex<BTreeMap<CacheKey, Shared<BoxFuture<'static, Result<TableVersion>>>>>;

impl Node {
    /// Makes the peers load `version` before queries name it. They may not read the head for some
    /// hundred milliseconds, and the queries would then wait for the store.
    pub async fn send_version_to_peers(&self, version: &TableVersion) {
        let files = (version.manifest.indexes.iter()).flat_map(|index| index.iterate_files());
        let cluster = self.cluster.as_ref();
        let Some(cluster) = cluster.filter(|_| self.is_sharded(count_file_bytes(files), u64::MAX))
        else {
            return;
        };
        let request = codec::encode(&PeerRequest::LoadVersion(
            version.table.clone(),
            version.record,
        ));
        let placement = cluster.get_placement();
        let peers = placement.peers.iter().filter(|peer| !peer.is_suspect());
        let loads =
            peers.map(|peer| peer.send_request(&*cluster.options.transport, request.clone()));
        self.environment()
            .timeout(PEER_LOAD_TIMEOUT, join_all(loads))
            .await;
    }

    pub(super) async fn load_peer_snapshot(
        self: &Arc<Self>,
        table: &Arc<str>,
        record: VersionRecord,
    ) -> Result<()> {
        let (node, version) = (self.clone(), self.load_peer_version(table, record).await?);
        let load = move |cancellation: &_| Context::new(&node, &version, cancellation).map(drop);
        self.shard_lane.run(load).await
    }

    /// The read continues if the future is dropped.
    pub(super) async fn load_peer_version(
        self: &Arc<Self>,
        table: &Arc<str>,
        record: VersionRecord,
    ) -> Result<TableVersion> {
        let key = Snapshot::compute_key(table, &record);
        if let Some(snapshot) = self.version_cache.find_object::<Snapshot>(key) {
            return Ok(snapshot.version.clone());
        }
        let start_load = || {
            let (node, table) = (self.clone(), table.clone());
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
