//! The production tier and commit protocol in virtual time, with a fake search.

mod admission;
mod backend;
mod capacity;
mod cluster;
mod displacement;
mod events;
mod fan_out;
mod health;
mod hedging;
mod host;
mod load;
mod random_faults;
mod shared_hosts;
mod store_outage;
mod traffic;
mod writer;
mod zones;
