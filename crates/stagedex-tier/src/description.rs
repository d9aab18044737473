//! The query nodes as an operator sees them.

use std::sync::Arc;

use stagedex_core::Result;

use crate::health::{Health, Impairment};
use crate::peer::Peer;
use crate::peers::Peers;
use crate::protocol::{ShardKey, ShardState};

#[derive(Clone, Debug)]
pub struct NodeDescription {
    pub url: String,
    pub release: String,
    pub zone: Option<Arc<str>>,
    pub health: Health,
    pub impairments: Vec<Impairment>,
    /// As the node last reported them. A shard without a state is loading.
    pub shards: Vec<(ShardKey, Option<ShardState>)>,
}

impl Peers {
    /// Returns the nodes that are not leaving, in order of their URLs. A dead one is included for as
    /// long as it is polled.
    pub async fn describe_nodes(self: &Arc<Self>) -> Result<Vec<NodeDescription>> {
        self.discover_if_isolated().await?;
        let mut peers = self.list_known_peers();
        // Of the processes that have had one URL, the last that answered describes the node.
        peers.sort_by_cached_key(|peer| {
            (
                peer.address.url.clone(),
                peer.is_replaced(),
                peer.get_outage_duration(),
                peer.is_leaving(),
            )
        });
        peers.dedup_by_key(|peer| peer.key);
        peers.retain(|peer| !peer.is_leaving());
        Ok(peers.iter().map(|peer| describe_node(peer)).collect())
    }
}

fn describe_node(peer: &Peer) -> NodeDescription {
    let status = peer.get_status().unwrap_or_default();
    let served = status
        .served_shards
        .iter()
        .map(|(shard, &state)| (shard.clone(), Some(state)));
    let loading = status
        .loading_shards
        .iter()
        .map(|shard| (shard.clone(), None));
    let mut shards = Vec::from_iter(served.chain(loading));
    shards.sort_unstable();
    NodeDescription {
        url: peer.address.url.clone(),
        release: peer.address.release.clone(),
        zone: peer.address.zone.clone(),
        health: peer.get_health(),
        impairments: status.diagnosis.impairments.iter().copied().collect(),
        shards,
    }
}
