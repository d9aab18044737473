//! Clusters in deterministic simulation.

mod builds;
mod system;
