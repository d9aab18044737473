//! Tests of the query engine through its public API, on an in-memory store.

#[path = "../../../stagedex-search/tests/search/brute_force.rs"]
mod brute_force;
mod cold_reads;
mod damage;
mod fixture;
mod network;
mod reported_failures;
mod requests;
mod search;
mod sharding;
mod verification;
mod version_changes;
