//! Crash-safe distributed builds of vector, text and scalar indexes.
//!
//! This crate joins the others into processes and gives them an HTTP API. Its public parts are a
//! [`client::Client`] of that API and a [`local_cluster::LocalCluster`] of real processes.
//! The other public items are those that `stagedex-bench` shares.

pub mod api;
pub mod cli;
pub mod client;
pub mod commands;
mod estimate;
mod http;
pub mod local_cluster;
mod logging;
mod query_log;
mod roles;
mod routes;
mod secret;
pub mod system;
mod transport;

pub use http::Trust;
pub use secret::{Secret, SecretParser};
pub use transport::{LeaderClient, NodeClient, WebSocketConnector};
