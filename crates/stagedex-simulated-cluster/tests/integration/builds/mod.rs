//! Scripted scenarios for builds, at the default timers.

mod admission;
mod auto_index;
mod catch_up;
mod compaction;
mod damage;
mod definitions;
mod endpoints;
mod failover;
mod fixture;
mod imports;
mod lifecycle;
mod lost_records;
mod publication;
mod replacement;
mod shards;
mod staging;
mod upserts;
mod worker_crashes;
mod workers;
