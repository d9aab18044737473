//! The HTTP API and the command line, against real processes.

mod authentication;
mod commands;
mod failover;
mod fixture;
mod invalid_requests;
#[path = "../common/wait.rs"]
mod wait;
mod writes;
