//! The HTTP API and the command line, against real processes.

mod authentication;
mod commands;
mod connection_limits;
mod failover;
mod fixture;
mod invalid_requests;
mod other_clusters;
mod writes;
