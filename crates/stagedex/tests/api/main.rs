//! The HTTP API and the command line, against real processes.

mod authentication;
#[allow(dead_code, reason = "other test binaries use the rest")]
#[path = "../common/bucket.rs"]
mod bucket;
mod commands;
mod connection_limits;
mod failover;
mod fixture;
mod invalid_requests;
mod other_clusters;
#[path = "../common/wait.rs"]
mod wait;
mod writes;
