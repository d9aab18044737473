//! The simulator and its store.

mod shared_probe;
mod simulation;
mod slow_endpoint;
mod store_faults;
