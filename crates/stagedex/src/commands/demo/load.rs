//! Query load whose every answer is checked.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;

use super::answer::Recall;
pub use super::load_report::LoadReport;
use super::load_report::{Failure, Recorder};
use super::target::{Response, Target};

/// A query without an answer after this long has failed.
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);

/// Fails if the body of a response is wrong, and otherwise returns its recall.
type ResponseCheck<'a> = Box<dyn FnOnce(&[u8]) -> Result<Recall> + Send + 'a>;

pub struct CheckedQuery<'a> {
    /// The label under which the query is reported.
    pub kind: &'static str,
    pub body: Bytes,
    pub check_response: ResponseCheck<'a>,
}

pub trait QuerySource: Send + Sync + 'static {
    fn choose_query(&self, random: &mut SmallRng) -> CheckedQuery<'_>;

    /// Is called when a query has ended, with its error if it failed or was wrong.
    fn observe_outcome(&self, _kind: &'static str, _latency: Duration, _error: Option<&str>) {}
}

/// What the senders of one load share. The load has ended when all of them have dropped it.
struct LoadState {
    target: Arc<Target>,
    source: Arc<dyn QuerySource>,
    is_stopped: AtomicBool,
    recorder: Arc<Mutex<Recorder>>,
    _end_signal: mpsc::Sender<()>,
}

impl LoadState {
    /// The latency counts from `scheduled_time`, so a stall delays every later query too.
    async fn run_query(&self, random: &mut SmallRng, scheduled_time: Instant) {
        let CheckedQuery {
            kind,
            body,
            check_response,
        } = self.source.choose_query(random);
        let send_delay = scheduled_time.elapsed();
        let response = tokio::time::timeout(QUERY_TIMEOUT, self.target.send_query(&body)).await;
        let latency = scheduled_time.elapsed();
        let response = response.context("the query timed out").flatten();
        let address = response.as_ref().ok().map(|it| it.address.clone());
        let outcome = match response {
            Ok(Response {
                status: 200, body, ..
            }) => check_response(&body).map_err(|error| Failure {
                status: Some(200),
                body: format!("{error}: {:.2000}", String::from_utf8_lossy(&body)),
            }),
            Ok(Response { status, body, .. }) => Err(Failure {
                status: Some(status),
                body: String::from_utf8_lossy(&body).into(),
            }),
            Err(error) => Err(Failure {
                status: None,
                body: format!("{error:#}"),
            }),
        };
        let error = outcome.as_ref().err().map(|failure| failure.body.as_str());
        self.source.observe_outcome(kind, latency, error);
        let mut recorder = self.recorder.lock();
        recorder.add_send_delay(send_delay);
        recorder.add_outcome(kind, address, scheduled_time, latency, outcome);
    }
}

pub struct QueryLoad {
    state: Option<Arc<LoadState>>,
    end_signal: mpsc::Receiver<()>,
}

impl QueryLoad {
    /// Sends Poisson arrivals at `rate` queries a second, whether or not earlier ones have returned.
    pub fn start_open_loop(
        target: &Arc<Target>,
        source: &Arc<impl QuerySource>,
        rate: u32,
    ) -> Self {
        let (load, state) = Self::new(target, source);
        // The runtime's timers round up to a millisecond, which is more than most queries take.
        tokio::task::spawn_blocking(move || {
            let (mut random, mut scheduled_time) = (SmallRng::from_os_rng(), Instant::now());
            while rate > 0 && !state.is_stopped.load(Relaxed) {
                let (mut query_random, state) =
                    (SmallRng::seed_from_u64(random.random()), state.clone());
                tokio::spawn(
                    async move { state.run_query(&mut query_random, scheduled_time).await },
                );
                let gap = -(1.0 - random.random::<f64>()).ln() / f64::from(rate);
                scheduled_time += Duration::from_secs_f64(gap);
                std::thread::sleep(scheduled_time.saturating_duration_since(Instant::now()));
            }
        });
        load
    }

    /// Runs `client_count` clients, each of which sends a query when its last one has returned.
    pub fn start_closed_loop(
        target: &Arc<Target>,
        source: &Arc<impl QuerySource>,
        client_count: usize,
    ) -> Self {
        let (load, state) = Self::new(target, source);
        for state in std::iter::repeat_n(state, client_count) {
            tokio::spawn(async move {
                let mut random = SmallRng::from_os_rng();
                while !state.is_stopped.load(Relaxed) {
                    state.run_query(&mut random, Instant::now()).await;
                }
            });
        }
        load
    }

    fn new(target: &Arc<Target>, source: &Arc<impl QuerySource>) -> (Self, Arc<LoadState>) {
        let (sender, end_signal) = mpsc::channel(1);
        let state = Arc::new(LoadState {
            target: target.clone(),
            source: source.clone(),
            is_stopped: AtomicBool::new(false),
            recorder: Arc::new(Mutex::new(Recorder::start())),
            _end_signal: sender,
        });
        let load = Self {
            state: Some(state.clone()),
            end_signal,
        };
        (load, state)
    }

    /// Stops sending, and waits for the outstanding responses.
    pub async fn stop(mut self) -> Result<LoadReport> {
        let state = self.state.take().context("the load has stopped")?;
        state.is_stopped.store(true, Relaxed);
        let (recorder, stop_time) = (state.recorder.clone(), Instant::now());
        drop(state);
        self.end_signal.recv().await;
        Ok(recorder.lock().create_report(stop_time))
    }
}

impl Drop for QueryLoad {
    fn drop(&mut self) {
        if let Some(state) = &self.state {
            state.is_stopped.store(true, Relaxed);
        }
    }
}
