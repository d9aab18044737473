//! Faults of single HTTP requests, and the log of requests, shared by a set of proxies.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use hyper::{Method, StatusCode};
use parking_lot::Mutex;
use stagedex::local_cluster::{ProcessInfo, Role};
use tokio_util::sync::CancellationToken;

use super::wait::wait_for;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Forwards the request when the rule is dropped, even if its sender has disconnected.
    HoldRequest,
    /// Forwards the request at once, and returns the response when the rule is dropped.
    HoldResponse,
    /// Forwards the request, and answers 500.
    FailAfterApplying,
    /// Answers 503 without forwarding.
    Throttle,
    /// Answers 403 without forwarding.
    Deny,
}

#[derive(Clone, Debug)]
pub struct ProxiedRequest {
    /// The position in the log.
    pub id: usize,
    /// The process whose proxy received the request.
    pub role: Role,
    pub process_index: usize,
    pub method: Method,
    /// The path and query. For the store, it is `/stagedex/KEY`.
    pub target: String,
    /// Empty in the log.
    pub body: Bytes,
    pub body_length: usize,
    /// The value of the `Range` header.
    pub range: Option<String>,
    pub fault: Option<Fault>,
    pub arrival_time: Instant,
    /// The server's own status, once it has answered.
    pub status: Option<StatusCode>,
}

impl ProxiedRequest {
    pub fn is_of(&self, process: &ProcessInfo) -> bool {
        (self.role, self.process_index) == (process.role, process.index)
    }

    pub fn is_put(&self, pattern: &str) -> bool {
        self.method == Method::PUT && self.target.contains(pattern)
    }

    pub fn is_get(&self, pattern: &str) -> bool {
        self.method == Method::GET && self.target.contains(pattern)
    }

    /// Returns the key in the store's bucket, which is empty for a listing or a bulk delete.
    pub fn get_key(&self) -> &str {
        let path = self.target.split('?').next().unwrap();
        path.strip_prefix("/stagedex/").unwrap_or_default()
    }
}

struct Rule {
    fault: Fault,
    is_match: Box<dyn FnMut(&ProxiedRequest) -> bool + Send>,
    remaining_count: usize,
    request_ids: Arc<Mutex<Vec<usize>>>,
    release: CancellationToken,
}

#[derive(Default)]
struct State {
    rules: Vec<Rule>,
    log: Vec<ProxiedRequest>,
}

/// Clones share their rules and log. The earliest matching rule applies to a request.
#[derive(Clone, Default)]
pub struct FaultRules(Arc<Mutex<State>>);

impl FaultRules {
    /// Applies `fault` to every matching request until the handle is dropped.
    pub fn inject_fault(
        &self,
        fault: Fault,
        is_match: impl FnMut(&ProxiedRequest) -> bool + Send + 'static,
    ) -> RuleHandle {
        self.add_rule(fault, usize::MAX, Box::new(is_match))
    }

    /// Applies `fault` to the first matching request only.
    pub fn inject_fault_once(
        &self,
        fault: Fault,
        is_match: impl FnMut(&ProxiedRequest) -> bool + Send + 'static,
    ) -> RuleHandle {
        self.add_rule(fault, 1, Box::new(is_match))
    }

    /// Returns the matching requests, in order of arrival.
    pub fn list_requests(&self, is_match: impl Fn(&ProxiedRequest) -> bool) -> Vec<ProxiedRequest> {
        let state = self.0.lock();
        let requests = state.log.iter().filter(|request| is_match(request));
        requests.cloned().collect()
    }

    /// Waits until the server has answered `request`, and returns its status.
    pub async fn wait_for_status(&self, request: &ProxiedRequest) -> StatusCode {
        let description = format!("the response to {request:?}");
        wait_for(&description, async || self.0.lock().log[request.id].status).await
    }

    fn add_rule(
        &self,
        fault: Fault,
        remaining_count: usize,
        is_match: Box<dyn FnMut(&ProxiedRequest) -> bool + Send>,
    ) -> RuleHandle {
        let handle = RuleHandle {
            rules: self.clone(),
            request_ids: Arc::default(),
            release: CancellationToken::new(),
        };
        self.0.lock().rules.push(Rule {
            fault,
            is_match,
            remaining_count,
            request_ids: handle.request_ids.clone(),
            release: handle.release.clone(),
        });
        handle
    }

    /// Logs `request`. Returns its id, and its fault with the token that ends a hold.
    pub(super) fn admit_request(
        &self,
        mut request: ProxiedRequest,
    ) -> (usize, Option<(Fault, CancellationToken)>) {
        let State { rules, log } = &mut *self.0.lock();
        let id = log.len();
        request.id = id;
        rules.retain(|rule| rule.remaining_count > 0 && !rule.release.is_cancelled());
        let fault = rules.iter_mut().find_map(|rule| {
            (rule.is_match)(&request).then(|| {
                rule.remaining_count -= 1;
                rule.request_ids.lock().push(id);
                (rule.fault, rule.release.clone())
            })
        });
        request.fault = fault.as_ref().map(|(fault, _)| *fault);
        request.body = Bytes::new();
        log.push(request);
        (id, fault)
    }

    pub(super) fn record_status(&self, id: usize, status: StatusCode) {
        self.0.lock().log[id].status = Some(status);
    }
}

/// Dropping it removes the rule and releases what the rule holds.
#[must_use]
pub struct RuleHandle {
    rules: FaultRules,
    request_ids: Arc<Mutex<Vec<usize>>>,
    release: CancellationToken,
}

impl RuleHandle {
    /// Returns the requests that the rule has applied to.
    pub fn list_requests(&self) -> Vec<ProxiedRequest> {
        let ids = self.request_ids.lock().clone();
        let state = self.rules.0.lock();
        ids.iter().map(|&id| state.log[id].clone()).collect()
    }

    /// Waits until the rule has applied to a request, and returns the first.
    pub async fn wait_for_request(&self) -> ProxiedRequest {
        self.wait_for_requests(1).await.remove(0)
    }

    pub async fn wait_for_requests(&self, min_count: usize) -> Vec<ProxiedRequest> {
        let description = format!("{min_count} requests that match a fault rule");
        let poll = async || Some(self.list_requests()).filter(|list| list.len() >= min_count);
        wait_for(&description, poll).await
    }
}

impl Drop for RuleHandle {
    fn drop(&mut self) {
        self.release.cancel();
    }
}
