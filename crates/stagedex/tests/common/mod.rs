//! Fixtures that several test binaries share.

#![allow(dead_code, reason = "each test binary uses a subset")]

pub mod bucket;
pub mod fault_proxy;
pub mod fault_rules;
pub mod network;
pub mod wait;
