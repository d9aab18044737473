//! A black-box checker of Stagedex's promises.
//!
//! [`Workload`] runs queries, writes and builds against a cluster over HTTP, and records each
//! request and reply in a [`History`]. [`check_history`] replays the acknowledged commits in a model
//! of the table and compares every reply with it. [`Promise`] lists what is checked.

mod check;
pub mod history;
mod recorder;
pub mod rows;
mod workload;

pub use check::{Promise, Report, Violation, check_history};
pub use history::{Fault, History, Timers};
pub use recorder::Recorder;
pub use workload::{BucketOptions, Workload, WorkloadOptions, WriteMix};
