//! Stops the protocol at a chosen step, by holding the store request of that step.

use futures::future::join_all;
use stagedex::local_cluster::{ProcessInfo, Role};
use stagedex_build::{AttemptId, LogEntry, LogRecord};
use stagedex_storage::decode_record;
use stagedex_table::Head;

use crate::common::fault_rules::{Fault, ProxiedRequest, RuleHandle};
use crate::faults::cluster::FaultCluster;

/// Parts of the names of a vector build's files.
pub const SHUFFLE_FILE: &str = "-shuffle-";
pub const PARTITION_FILE: &str = "-partition-";

/// Returns the attempt that owns the file `key`.
pub fn parse_attempt(key: &str) -> Option<AttemptId> {
    AttemptId::parse_file_name(key.rsplit('/').next()?)
}

/// Whether `request` swaps in a head in which the transaction `id` is closed.
pub fn is_closing_swap(request: &ProxiedRequest, id: &str) -> bool {
    let decode_head = || {
        decode_record::<Head>(request.get_key().trim_start_matches("data/"), &request.body).unwrap()
    };
    request.is_put("/heads/") && decode_head().is_closed(id.parse().unwrap())
}

impl FaultCluster {
    pub fn hold_requests(
        &self,
        is_match: impl FnMut(&ProxiedRequest) -> bool + Send + 'static,
    ) -> RuleHandle {
        self.get_store_rules()
            .inject_fault(Fault::HoldRequest, is_match)
    }

    /// Holds every write of a worker whose key contains `pattern`.
    pub fn hold_outputs(&self, pattern: &str) -> RuleHandle {
        let pattern = pattern.to_owned();
        self.hold_requests(move |request| request.role == Role::Worker && request.is_put(&pattern))
    }

    /// Holds the first build or `auto_index` that has accepted all tasks and is about to commit.
    pub fn hold_seal(&self) -> RuleHandle {
        let mut held_key = None;
        self.hold_requests(move |request| {
            let key = request.get_key();
            let decode_log = || {
                decode_record::<LogRecord>(key.trim_start_matches("data/"), &request.body).unwrap()
            };
            request.is_put("/logs/")
                && decode_log().entries.contains(&LogEntry::Seal)
                && held_key.get_or_insert_with(|| key.to_owned()) == key
        })
    }

    /// Holds the swaps with which `leader` closes the build `build_id`.
    pub fn hold_commit(&self, leader: &ProcessInfo, build_id: &str) -> RuleHandle {
        let (leader, build_id) = (leader.clone(), build_id.to_owned());
        self.hold_requests(move |request| {
            request.is_of(&leader) && is_closing_swap(request, &build_id)
        })
    }

    /// Releases the requests of `hold`, and returns the store's status for the first. If its sender
    /// timed out and repeated it, the copies race, so the lowest of their statuses is returned.
    pub async fn release_hold(&self, hold: RuleHandle) -> u16 {
        let first = hold.wait_for_request().await;
        let mut copies = hold.list_requests();
        drop(hold);
        copies.retain(|request| request.target == first.target);
        let rules = self.get_store_rules();
        let statuses = join_all(copies.iter().map(|request| rules.wait_for_status(request))).await;
        statuses.into_iter().min().unwrap().as_u16()
    }

    pub fn get_sender(&self, request: &ProxiedRequest) -> ProcessInfo {
        self.get_process(request.role, request.process_index)
    }
}
