//! The main job on real processes, checked against independent oracles.

mod cluster;
mod commands;
mod compatibility;
mod main_job;
mod memory;
mod oracle;
mod soak;
