//! Scripted faults and races on real processes. `tests/README.md` maps them to the promises.
//!
//! A test forces its order of events by holding requests in a proxy, and asserts that each fault
//! took effect. No assertion depends on how long a step takes.

mod query_tier;

mod cluster;
mod expiry;
mod holds;
mod scenario;

mod auto_index;
mod cleanup;
mod damage;
mod imports;
mod large_appends;
mod leader_failover;
mod name_reuse;
mod reported_failures;
mod slow_queries;
mod store_faults;
mod table_changes;
mod worker_loss;
