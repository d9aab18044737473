//! The leader, writers, readers and cleanup on a simulated store, at the default timers.

mod cleanup;
mod clock_steps;
mod cluster;
mod conflicts;
mod damaged_metadata;
mod delayed_heads;
mod deletion_log;
mod failover;
mod freshness;
mod index_restore;
mod long_history;
mod many_tables;
mod memory;
mod publication;
mod random_faults;
mod reads;
mod repair;
mod repair_checkpoints;
mod repair_faults;
mod repair_losses;
mod scale;
mod slow_store;
mod transactions;
mod undone_writes;
mod upgrade;
mod write_groups;
