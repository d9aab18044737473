//! Tests of real processes.

#[path = "../common/mod.rs"]
mod common;

mod api;
mod count_gate;
mod end_to_end;
mod faults;
mod query_forwarding;
mod random_faults;
mod tls;
