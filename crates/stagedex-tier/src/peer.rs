//! One query node as another process sees it, and the tier's only failure detector.
//!
//! Every response shows that the node is alive. A node is suspected once a request and a ping have
//! both gone unanswered for a few round-trip times. It is down once that has lasted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use stagedex_core::{Error, ErrorKind, Result, SharedEnvironment, codec, memory};

use crate::admission::LoadReport;
use crate::health::{Health, Impairment};
use crate::protocol::{NodeAddress, NodeKey, NodeStatus, Request};
use crate::usage::JobTimes;

const MIN_PING_TIMEOUT: Duration = Duration::from_millis(15);
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that has been suspected for this long is down.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(500);

/// Carries opaque requests to query nodes.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Returns what [`crate::Tier::handle_request`] answers on the node at `url`. It needs no timeout
    /// or retry, and dropping the future should cancel the request. An exchange that `is_large`
    /// must not delay the others.
    async fn send_request(&self, url: &str, request: Bytes, is_large: bool) -> Result<Bytes>;

    /// Whether connections to `url` are refused, or answered by no node of this cluster.
    async fn is_address_vacant(&self, _url: &str) -> bool {
        false
    }
}

#[derive(Default)]
struct State {
    status: Option<Arc<NodeStatus>>,
    response_time: Duration,
    suspicion_time: Option<Duration>,
    has_connection_failed: bool,
    is_ping_pending: bool,
    /// Whether another process has answered at the node's URL.
    is_replaced: bool,
    /// The result of the last probe since the last response.
    is_vacant: bool,
    /// A moving average over pings and tasks, and the time of its last sample.
    round_trip_time: Duration,
    round_trip_sample_time: Duration,
    min_round_trip_time: Option<Duration>,
    load: LoadReport,
    load_time: Duration,
    job_times: JobTimes,
    busy_thread_count: f64,
}

pub(crate) struct Peer {
    pub address: NodeAddress,
    pub key: NodeKey,
    environment: SharedEnvironment,
    transport: Arc<dyn Transport>,
    state: Mutex<State>,
    /// For the path of each record, its `write_time`, and the monotonic time at which that was first read.
    record_times: Mutex<BTreeMap<String, (Duration, Duration)>>,
}

impl Peer {
    pub fn new(
        address: NodeAddress,
        environment: SharedEnvironment,
        transport: Arc<dyn Transport>,
    ) -> Self {
        Self {
            key: address.compute_key(),
            address,
            environment,
            transport,
            state: Mutex::default(),
            record_times: Mutex::default(),
        }
    }

    /// Returns for how long this node has read `write_time` in the peer's record at `path`.
    pub fn measure_unchanged_time(&self, path: &str, write_time: Duration) -> Duration {
        let (now, mut record_times) = (self.environment.now(), self.record_times.lock());
        let times = record_times.entry(path.into()).or_insert((write_time, now));
        if times.0 != write_time {
            *times = (write_time, now);
        }
        now - times.1
    }

    pub fn get_status(&self) -> Option<Arc<NodeStatus>> {
        self.state.lock().status.clone()
    }

    pub fn set_status(&self, status: Arc<NodeStatus>) {
        self.state.lock().status = Some(status);
    }

    pub fn get_health(&self) -> Health {
        let state = self.state.lock();
        let is_down = |time| {
            state.has_connection_failed || self.environment.now() >= time + SUSPICION_TIMEOUT
        };
        if state.suspicion_time.is_some_and(is_down) {
            Health::Down
        } else if state
            .status
            .iter()
            .all(|it| it.diagnosis.impairments.is_empty())
        {
            Health::Healthy
        } else {
            Health::Degraded
        }
    }

    /// Whether the node may be down, or runs no tasks. Queries then prefer other replicas.
    pub fn is_suspected(&self) -> bool {
        let is_silent = self.state.lock().suspicion_time.is_some();
        is_silent || self.is_out_of_service()
    }

    /// Whether a read of the store is better than a task on this node.
    pub fn is_out_of_service(&self) -> bool {
        let is_blocked = |it: Arc<NodeStatus>| it.diagnosis.has_impairment(Impairment::DiskRead);
        self.get_health() == Health::Down || self.get_status().is_some_and(is_blocked)
    }

    /// Whether the node answers, and intends to stay.
    pub fn is_available(&self) -> bool {
        let status = self.get_status();
        self.get_health() < Health::Down && status.is_some_and(|status| !status.is_leaving)
    }

    pub fn is_leaving(&self) -> bool {
        self.get_status().is_some_and(|status| status.is_leaving)
    }

    pub fn has_left(&self) -> bool {
        self.get_health() == Health::Down && self.is_leaving()
    }

    pub fn is_replaced(&self) -> bool {
        self.state.lock().is_replaced
    }

    /// See [`Transport::is_address_vacant`].
    pub async fn probe_vacancy(&self) -> bool {
        let probe = self.transport.is_address_vacant(&self.address.url);
        let is_vacant = self.environment.timeout(PROBE_TIMEOUT, probe).await == Some(true);
        self.state.lock().is_vacant = is_vacant;
        is_vacant
    }

    pub fn is_vacant(&self) -> bool {
        self.state.lock().is_vacant
    }

    pub fn has_connection_failed(&self) -> bool {
        self.state.lock().has_connection_failed
    }

    /// Returns for how long the node has been suspected.
    pub fn get_outage_duration(&self) -> Duration {
        let suspicion_time = self.state.lock().suspicion_time;
        suspicion_time.map_or(Duration::ZERO, |time| self.environment.now() - time)
    }

    pub fn get_round_trip_time(&self) -> Duration {
        self.state.lock().round_trip_time
    }

    /// `duration` excludes the time of the request's job. A sample after a long pause counts more,
    /// so that a node which tasks avoid recovers with a few pings.
    pub fn record_round_trip(&self, duration: Duration) {
        let (mut state, now) = (self.state.lock(), self.environment.now());
        let age = now.saturating_sub(std::mem::replace(&mut state.round_trip_sample_time, now));
        let weight = age.div_duration_f64(age + PROBE_TIMEOUT).max(1.0 / 8.0);
        state.round_trip_time = state.round_trip_time.mul_f64(1.0 - weight)
            + duration.min(SUSPICION_TIMEOUT).mul_f64(weight);
    }

    pub fn has_round_trip_time(&self) -> bool {
        self.state.lock().min_round_trip_time.is_some()
    }

    pub fn predict_load(&self) -> LoadReport {
        let (state, now) = (self.state.lock(), self.environment.now());
        state.load.extrapolate_load(now - state.load_time)
    }

    pub fn record_load(&self, load: LoadReport) {
        let mut state = self.state.lock();
        (state.load, state.load_time) = (load, self.environment.now());
    }

    /// Assumes that tasks like one of `cpu_time` wait at least `min_wait`, until the node's next report.
    pub fn raise_wait(&self, cpu_time: Duration, min_wait: Duration) {
        let (mut state, now) = (self.state.lock(), self.environment.now());
        state.load = state.load.extrapolate_load(now - state.load_time);
        state.load.raise_wait(cpu_time, min_wait);
        state.load_time = now;
    }

    /// Returns the node's last sample of jobs.
    pub fn get_job_times(&self) -> JobTimes {
        self.state.lock().job_times.clone()
    }

    pub fn set_job_times(&self, job_times: JobTimes) {
        self.state.lock().job_times = job_times;
    }

    /// Returns the node's last [`crate::Admission::measure_busy_threads`].
    pub fn get_busy_thread_count(&self) -> f64 {
        self.state.lock().busy_thread_count
    }

    pub fn set_busy_thread_count(&self, count: f64) {
        self.state.lock().busy_thread_count = count;
    }

    /// Records that a request that was sent at `send_time` is still unanswered.
    pub fn record_timeout(&self, send_time: Duration) {
        let mut state = self.state.lock();
        if state.response_time <= send_time {
            state.suspicion_time.get_or_insert(self.environment.now());
        }
    }

    /// Makes one attempt, without a timeout.
    pub async fn send_request<T: DeserializeOwned>(
        &self,
        request: &Request,
        is_large: bool,
    ) -> Result<T> {
        let NodeAddress {
            url, instance_id, ..
        } = &self.address;
        let message = codec::try_encode(&(instance_id, request))?;
        let response = self.transport.send_request(url, message, is_large).await;
        let response = response.and_then(|response| {
            let report_restart = || {
                self.state.lock().is_replaced = true;
                Error::unavailable(format!("query node {url} has restarted"))
            };
            memory::try_grow(response.len() as u64)?;
            codec::try_decode::<Option<Result<T>>>(&response)?.ok_or_else(report_restart)
        });
        // This node's lack of memory for the response, or for its decoded copy, is no fault of the peer.
        if let Err(error) = &response
            && matches!(error.kind, ErrorKind::Overloaded | ErrorKind::TooLarge)
        {
            return Err(error.clone());
        }
        let (mut state, now) = (self.state.lock(), self.environment.now());
        state.has_connection_failed = response.is_err();
        if response.is_ok() {
            (state.response_time, state.suspicion_time) = (now, None);
            state.is_vacant = false;
        } else {
            state.suspicion_time.get_or_insert(now);
        }
        response?
    }

    /// Returns once `predicate` holds for the node. Poll it beside a request: a node that is
    /// only busy with that request still answers pings.
    pub async fn ping_until(self: &Arc<Self>, predicate: fn(&Self) -> bool) {
        let mut ping_time = None;
        loop {
            // On a busy network, one round trip in 100 takes ten times the mean. A failover has no
            // budget and ignores the other replica's load, so such delays are left to hedges.
            let timeout = 8 * self.get_round_trip_time();
            let timeout = timeout.clamp(MIN_PING_TIMEOUT, SUSPICION_TIMEOUT);
            let start_time = self.environment.now();
            self.environment.sleep(timeout).await;
            ping_time.inspect(|&time| self.record_timeout(time));
            if predicate(self) {
                return;
            }
            let has_responded = self.state.lock().response_time > start_time;
            ping_time = (!has_responded).then(|| self.start_ping());
        }
    }

    /// Returns the current time. The ping outlives its caller, since its answer ends a suspicion.
    fn start_ping(self: &Arc<Self>) -> Duration {
        let (peer, start_time) = (self.clone(), self.environment.now());
        if !std::mem::replace(&mut self.state.lock().is_ping_pending, true) {
            self.environment.spawn(Box::pin(async move {
                peer.measure_network_delay().await;
                peer.state.lock().is_ping_pending = false;
            }));
        }
        start_time
    }

    /// Returns by how much the round trip of a ping exceeds the least one so far.
    pub async fn measure_network_delay(&self) -> Option<Duration> {
        let start_time = self.environment.now();
        let ping = self.send_request(&Request::Ping, false);
        let load = self
            .environment
            .timeout(SUSPICION_TIMEOUT, ping)
            .await?
            .ok()?;
        self.record_load(load);
        let duration = self.environment.now() - start_time;
        self.record_round_trip(duration);
        let mut state = self.state.lock();
        let least = state.min_round_trip_time.get_or_insert(duration);
        *least = duration.min(*least);
        Some(duration - *least)
    }
}
