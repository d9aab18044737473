//! Frees the memory of versions that are no longer served, so that it does not wait for eviction.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use stagedex_table::Manifest;

use crate::node::Node;

/// Snapshots and filter results that were not used for this long are freed.
const VERSION_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for files outside the served versions, and for objects that are derived from files. It
/// leaves time for the commit of a build whose files were prefetched.
const FILE_IDLE_TIMEOUT: Duration = Duration::from_mins(10);

pub(crate) async fn free_idle_state(node: Weak<Node>) {
    // A table stays here while it has cached files, so that a pause in its queries leaves it warm.
    let mut manifests = BTreeMap::<Arc<str>, Arc<Manifest>>::new();
    while let Some(node) = Node::upgrade_after(&node, VERSION_IDLE_TIMEOUT / 2).await {
        manifests.extend(node.versions.list_manifests());
        node.versions
            .remove_inactive_tables(node.environment().now());
        let (lane, mut kept) = (node.background_lane.clone(), manifests.clone());
        let work = lane.run(move |_| {
            node.version_cache.evict_idle(VERSION_IDLE_TIMEOUT, []);
            kept.retain(|_, manifest| manifest.iterate_files().any(|f| node.cache.has_file(f)));
            let files = kept.values().flat_map(|manifest| manifest.iterate_files());
            node.cache.evict_idle(FILE_IDLE_TIMEOUT, files);
            Ok(kept)
        });
        manifests = work.await.unwrap_or(manifests);
    }
}
