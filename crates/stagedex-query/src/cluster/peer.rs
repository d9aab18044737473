//! What this node knows about the health of another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use stagedex_core::{Result, SharedEnvironment, codec};

use super::protocol::{PeerRequest, ShardResult, send_request};
use crate::PeerTransport;

/// A request that takes longer than this makes the node check that the peer is alive.
const PING_DELAY: Duration = Duration::from_millis(10);
/// A peer that answers nothing for this long after a ping is avoided.
const PING_TIMEOUT: Duration = Duration::from_millis(30);
/// A saturated peer can be silent for this long. Reading its files from the store would take longer,
/// and would evict the files of this node.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

/// A response contributes one part in this many to the mean response time.
const MEAN_WEIGHT_DIVISOR: u64 = 8;
/// Limits the effect of one long query on the mean.
const MAX_SAMPLE_RATIO: u64 = 4;
const MIN_MEAN_MICROSECONDS: u64 = 500;

/// A query node, and whether it answers.
pub struct Peer {
    pub url: String,
    /// Set until the peer answers again. Queries avoid it meanwhile.
    is_suspect: AtomicBool,
    /// Until when a peer that has fallen silent may only be busy, on this node's clock.
    grace_end: Mutex<Option<Duration>>,
    /// As the peer's last answer reported.
    is_store_unreachable: AtomicBool,
    response_count: AtomicU64,
    /// A moving average of the response time.
    mean_microseconds: AtomicU64,
    /// Each unanswered request holds a clone.
    pending_requests: Arc<()>,
    /// The checksums of the files that the peer lately did not have in memory.
    pub(super) cold_files: RwLock<BTreeSet<u64>>,
}

impl Peer {
    pub fn new(url: &str) -> Self {
        Self {
            url: url.into(),
            is_suspect: AtomicBool::new(false),
            grace_end: Mutex::default(),
            is_store_unreachable: AtomicBool::new(false),
            response_count: AtomicU64::new(0),
            mean_microseconds: AtomicU64::new(MIN_MEAN_MICROSECONDS),
            pending_requests: Arc::default(),
            cold_files: RwLock::default(),
        }
    }

    pub fn is_suspect(&self) -> bool {
        self.is_suspect.load(Relaxed)
    }

    pub(super) fn is_store_unreachable(&self) -> bool {
        self.is_store_unreachable.load(Relaxed)
    }

    /// Returns the mean response time, for each unanswered request and for one more.
    pub(super) fn estimate_delay_microseconds(&self) -> u64 {
        self.mean_microseconds.load(Relaxed) * Arc::strong_count(&self.pending_requests) as u64
    }

    /// Concurrent calls may lose a sample.
    pub(super) fn record_response_time(&self, time: Duration) {
        let mean = self.mean_microseconds.load(Relaxed);
        let sample = (time.as_micros() as u64).min(mean * MAX_SAMPLE_RATIO);
        let mean = (mean * (MEAN_WEIGHT_DIVISOR - 1) + sample) / MEAN_WEIGHT_DIVISOR;
        (self.mean_microseconds).store(mean.max(MIN_MEAN_MICROSECONDS), Relaxed);
    }

    /// Makes queries try again what they avoid: the files that the peer lacked, and a slow peer.
    pub(super) fn expire_observations(&self) {
        self.cold_files.write().clear();
        self.record_response_time(Duration::from_micros(
            self.mean_microseconds.load(Relaxed) / 2,
        ));
    }

    /// Whether the peer is being avoided, but is worth waiting for if no other node has its files.
    pub(super) fn is_in_grace_period(&self, now: Duration) -> bool {
        self.is_suspect() && self.grace_end.lock().is_some_and(|end| now < end)
    }

    /// Records whether a request got an answer of any kind.
    pub fn record_outcome(&self, is_answered: bool) {
        if !is_answered {
            *self.grace_end.lock() = None;
        }
        self.is_suspect.store(!is_answered, Relaxed);
        self.response_count.fetch_add(is_answered.into(), Relaxed);
    }

    pub(super) async fn send_request(
        &self,
        transport: &dyn PeerTransport,
        request: Bytes,
    ) -> Result<ShardResult> {
        let _pending = self.pending_requests.clone();
        let response = send_request(transport, &self.url, request).await;
        self.record_outcome(response.is_ok());
        response?.inspect(|result| {
            (self.is_store_unreachable).store(result.is_store_unreachable, Relaxed)
        })
    }

    /// Updates the peer's health.
    pub async fn ping(&self, transport: &dyn PeerTransport) {
        let request = codec::encode(&PeerRequest::Ping);
        drop(self.send_request(transport, request).await);
    }

    /// Returns when the peer has stopped answering, so that a request should be hedged.
    ///
    /// Slowness alone does not trigger it: under overload that would double the work, and the
    /// secondary may have the files only on disk.
    pub async fn wait_until_silent(
        &self,
        environment: &SharedEnvironment,
        transport: &dyn PeerTransport,
    ) {
        loop {
            let response_count = self.response_count.load(Relaxed);
            let is_silent = || self.response_count.load(Relaxed) == response_count;
            environment.sleep(PING_DELAY).await;
            if is_silent() && !self.is_suspect() {
                (environment.timeout(PING_TIMEOUT, self.ping(transport))).await;
            }
            if is_silent() {
                let mut grace_end = self.grace_end.lock();
                if !self.is_suspect.swap(true, Relaxed) {
                    *grace_end = Some(environment.now() + GRACE_PERIOD);
                }
                return;
            }
        }
    }
}
