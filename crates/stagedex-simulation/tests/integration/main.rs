//! The simulator and its store.

mod simulation;
mod store_faults;
