//! The network between nodes. All of it is HTTP on a node's one port, under `/internal/`.
//!
//! An internal route does its work on the node that receives it and never forwards, so there are
//! no forwarding loops.

/// The version of all messages between nodes. They are positional, so a release raises it if it
/// changes any type that they contain, task parameters and intermediate files included, together
/// with [`stagedex_tier::DEFAULT_TIER_DIRECTORY`].
macro_rules! protocol_version {
    () => {
        "v6"
    };
}

/// Returns the path of an internal route. A node of another protocol version would misread the
/// message; with the version in the path, it finds no route instead.
macro_rules! internal_path {
    ($name:literal) => {
        concat!("/internal/", protocol_version!(), "/", $name)
    };
}

mod checksum;
mod heartbeat;
mod identity;
mod leader;
mod node_client;
mod peer_socket;
mod query_history;
mod query_tier;
mod verify_workers;
mod websocket;
mod worker_socket;
mod write_groups;

pub(crate) use identity::{delete_abandoned_challenges, protect_routes};
pub use leader::LeaderClient;
pub(crate) use leader::{LeaderRequest, create_leader_routes};
pub use node_client::NodeClient;
pub(crate) use query_history::exchange_histories;
pub(crate) use query_tier::{
    EncodedOutput, QueryForwarder, TierTransport, create_query_tier_routes,
};
pub use worker_socket::WebSocketConnector;
pub(crate) use worker_socket::create_worker_routes;
pub(crate) use write_groups::create_write_routes;

/// The largest message between nodes. A task's assignment lists the outputs of all its inputs.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
