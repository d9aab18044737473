//! The worker loop: finds the leader, runs the attempts that it leases, and sends heartbeats.

mod report_limits;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result, SharedEnvironment, TaskOutput};
use stagedex_storage::Store;
use stagedex_table::Settings;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::report_limits::limit_report;
use crate::leader_lease::get_poll_interval;
use crate::{
    AttemptProgress, AttemptTimes, ConnectionToLeader, LeaderMessage, LeaderRecord, Lease, LeaseId,
    ProcessHealth, ReachabilityReporter, WorkerCapacity, WorkerDescription, WorkerMessage,
    read_leader,
};

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(10);

/// Keeps a fleet that lost its leader at about 3,300 reads of the lease a second. S3 throttles a
/// prefix at 5,500, which would also delay the standby.
const RECONNECT_DELAY_PER_WORKER: Duration = Duration::from_micros(400);

/// The leader's idle time is counted in checks, not read from the clock, so that a pause of the
/// worker does not look like one.
const CHECKS_PER_LEASE_TIMEOUT: u32 = 8;

/// Opens connections to coordinators.
#[async_trait]
pub trait LeaderConnector: Send + Sync + 'static {
    /// Makes one attempt to reach [`crate::Coordinator::attach_worker`] of the coordinator at `url`.
    async fn connect(&self, url: &str) -> Result<ConnectionToLeader>;
}

/// Runs the attempts of a worker.
#[async_trait]
pub trait TaskExecutor: Send + Sync + 'static {
    fn get_capacity(&self) -> WorkerCapacity;

    /// Runs one attempt, which writes only to paths from [`Lease::get_file_path`].
    async fn run_attempt(&self, lease: Lease, control: Arc<AttemptControl>) -> Result<TaskOutput>;
}

/// Carries an attempt's progress and times to the worker loop, and its cancellation to the executor.
#[derive(Debug, Default)]
pub struct AttemptControl {
    progress: AtomicU64,
    /// Each read or upload in flight holds a clone.
    transfer_token: Arc<()>,
    times: Mutex<AttemptTimes>,
    cancellation: CancellationToken,
}

impl AttemptControl {
    /// Records that the attempt advanced, and fails if it was cancelled.
    pub fn report_progress(&self) -> Result<()> {
        self.record_progress();
        self.check_cancellation()
    }

    pub fn record_progress(&self) {
        self.progress.fetch_add(1, Ordering::Relaxed);
    }

    /// The attempt counts as transferring until the result is dropped.
    #[must_use]
    pub fn track_transfer(&self) -> Arc<()> {
        self.transfer_token.clone()
    }

    pub fn get_progress(&self) -> AttemptProgress {
        AttemptProgress {
            counter: self.progress.load(Ordering::Relaxed),
            is_transferring: Arc::strong_count(&self.transfer_token) > 1,
        }
    }

    /// Adds `duration` to the field that `select` returns.
    pub fn add_time(&self, select: fn(&mut AttemptTimes) -> &mut u64, duration: Duration) {
        *select(&mut self.times.lock()) += duration.as_micros() as u64;
    }

    pub fn get_times(&self) -> AttemptTimes {
        *self.times.lock()
    }

    /// Fails with `Cancelled` if the attempt was cancelled.
    pub fn check_cancellation(&self) -> Result<()> {
        if self.cancellation.is_cancelled() {
            Err(create_cancellation_error())
        } else {
            Ok(())
        }
    }

    pub fn cancel(&self) {
        self.cancellation.cancel();
    }

    /// Returns the result of `future`, unless the attempt is cancelled first.
    pub async fn run_cancellable<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let output = self.cancellation.run_until_cancelled(future).await;
        output.unwrap_or_else(|| Err(create_cancellation_error()))
    }
}

fn create_cancellation_error() -> Error {
    Error::new(ErrorKind::Cancelled, "the attempt was cancelled")
}

/// What a worker has heard from its leaders.
#[derive(Default)]
pub(crate) struct LeaderActivity {
    has_message_since_connect: AtomicBool,
    has_message_since_check: AtomicBool,
    /// From the latest heartbeat.
    worker_count: AtomicU32,
}

impl LeaderActivity {
    /// Returns the shortest time between this worker's reads of the lease.
    fn get_min_delay(&self, settings: &Settings) -> Duration {
        (RECONNECT_DELAY_PER_WORKER * self.worker_count.load(Ordering::Relaxed))
            .min(settings.lease_timeout / 2)
            .max(MIN_RECONNECT_DELAY)
    }
}

/// Runs the attempts that `connection` assigns, until it closes.
pub(crate) async fn serve_connection(
    mut connection: ConnectionToLeader,
    description: &WorkerDescription,
    executor: &Arc<dyn TaskExecutor>,
    environment: &SharedEnvironment,
    settings: &Settings,
    activity: &LeaderActivity,
    health: &watch::Sender<ProcessHealth>,
) {
    connection.send_message(WorkerMessage::Register(description.clone()));
    let mut health = health.subscribe();
    if *health.borrow() != ProcessHealth::Healthy {
        health.mark_changed();
    }
    let (result_sender, mut results) = mpsc::unbounded_channel();
    let mut attempts = RunningAttempts {
        environment: environment.clone(),
        executor: executor.clone(),
        controls: BTreeMap::new(),
        result_sender,
    };
    let idle_interval = settings.lease_timeout / 4;
    let mut busy_interval = idle_interval;
    let mut heartbeat = environment.sleep(idle_interval);
    loop {
        tokio::select! {
            biased;
            Ok(()) = health.changed() => {
                connection.send_message(WorkerMessage::Health(*health.borrow_and_update()));
            }
            Some((lease, result, times)) = results.recv() => {
                attempts.controls.remove(&lease);
                connection.send_message(WorkerMessage::Finish { lease, result, times });
            }
            message = connection.receiver.recv() => {
                match message {
                    None => return,
                    Some(LeaderMessage::Heartbeat { worker_count }) => {
                        activity.worker_count.store(worker_count, Ordering::Relaxed);
                    }
                    Some(LeaderMessage::Cancel(lease)) => attempts.cancel_attempt(lease),
                    Some(LeaderMessage::Assign(lease)) => {
                        busy_interval = lease.heartbeat_interval;
                        if attempts.controls.is_empty() {
                            heartbeat = environment.sleep(busy_interval);
                        }
                        attempts.start_attempt(*lease);
                    }
                }
                activity.has_message_since_connect.store(true, Ordering::Relaxed);
                activity.has_message_since_check.store(true, Ordering::Relaxed);
            }
            () = &mut heartbeat => {
                let progress = attempts.collect_progress();
                let interval = if progress.is_empty() { idle_interval } else { busy_interval };
                connection.send_message(WorkerMessage::Heartbeat { progress });
                heartbeat = environment.sleep(interval);
            }
        }
    }
}

/// A worker process.
pub struct Worker {
    pub store: Store,
    pub connector: Arc<dyn LeaderConnector>,
    pub executor: Arc<dyn TaskExecutor>,
    /// The host name and process id in the cluster view.
    pub host: String,
    pub pid: u32,
    /// The leader is told of each value.
    pub health: watch::Sender<ProcessHealth>,
}

impl Worker {
    /// Serves the current leader, across outages and changes of leader, and never returns.
    ///
    /// Dropping the future cancels all attempts and closes the connection, which hands the leases
    /// back at once.
    pub async fn run(self) -> Infallible {
        let environment = self.store.environment();
        let description = WorkerDescription {
            id: format!("{:016x}", environment.generate_random()),
            host: self.host.clone(),
            pid: self.pid,
            release: stagedex_core::RELEASE.into(),
            capacity: self.executor.get_capacity(),
            is_fallback: false,
        };
        let mut settings = Settings::default();
        let mut delay = MIN_RECONNECT_DELAY;
        let activity = LeaderActivity::default();
        let reporter = ReachabilityReporter::new(&self.store);
        loop {
            let error = match self.find_leader(&settings).await {
                Err(error) => error,
                Ok(leader) => {
                    settings = leader.settings;
                    let error = tokio::select! {
                        biased;
                        error = self.serve_leader(&leader, &description, &activity) => error,
                        error = self.watch_leader(&leader, &activity) => error,
                    };
                    // Another leader would not accept a wrong key either.
                    if error.is_retryable() {
                        reporter.record_failure(&leader, async { false });
                    }
                    error
                }
            };
            if *self.health.borrow() == ProcessHealth::Aborting {
                // A further task would be blamed for the abort.
                return std::future::pending().await;
            }
            if activity
                .has_message_since_connect
                .swap(false, Ordering::Relaxed)
            {
                tracing::info!(%error, "lost the leader");
                delay = MIN_RECONNECT_DELAY;
            } else {
                tracing::debug!(%error, "cannot reach a leader");
            }
            delay = delay.max(activity.get_min_delay(&settings));
            // Jitter keeps a fleet that lost its leader from reading the lease all at once.
            let percent = 50 + (environment.generate_random() % 51) as u32;
            environment.sleep(delay * percent / 100).await;
            delay = get_poll_interval(&settings).min(delay * 2);
        }
    }

    async fn find_leader(&self, settings: &Settings) -> Result<LeaderRecord> {
        let store = self.store.with_retry_timeout(get_poll_interval(settings));
        let timeout = settings.lease_timeout / 2;
        let read = store.environment().timeout(timeout, read_leader(&store));
        let timeout_error = || Error::unavailable("the read of the leader's lease timed out");
        let leader = read.await.ok_or_else(timeout_error)??;
        let leader = leader.filter(|leader| !leader.is_released);
        leader.ok_or_else(|| Error::unavailable("no coordinator holds the lease"))
    }

    /// Returns once `leader` is unresponsive for a lease timeout or, in a fleet that is small enough to
    /// poll for one, is unresponsive and has a successor.
    async fn watch_leader(&self, leader: &LeaderRecord, activity: &LeaderActivity) -> Error {
        let lease_timeout = leader.settings.lease_timeout;
        let mut idle_check_count = 0;
        while idle_check_count < CHECKS_PER_LEASE_TIMEOUT {
            let interval = lease_timeout / CHECKS_PER_LEASE_TIMEOUT;
            self.store.environment().sleep(interval).await;
            idle_check_count += 1;
            if activity
                .has_message_since_check
                .swap(false, Ordering::Relaxed)
            {
                idle_check_count = 0;
            } else if idle_check_count >= CHECKS_PER_LEASE_TIMEOUT / 2
                && activity.get_min_delay(&leader.settings) <= interval
                && let Ok(latest) = self.find_leader(&leader.settings).await
                && latest.epoch != leader.epoch
            {
                return Error::unavailable(format!("{} is the new leader", latest.url));
            }
        }
        Error::unavailable(format!(
            "{} sent no message for {lease_timeout:?}",
            leader.url
        ))
    }

    /// Serves `leader` until the connection closes.
    async fn serve_leader(
        &self,
        leader: &LeaderRecord,
        description: &WorkerDescription,
        activity: &LeaderActivity,
    ) -> Error {
        let connection = match self.connector.connect(&leader.url).await {
            Ok(connection) => connection,
            Err(error) => return error,
        };
        let environment = self.store.environment();
        serve_connection(
            connection,
            description,
            &self.executor,
            environment,
            &leader.settings,
            activity,
            &self.health,
        )
        .await;
        Error::unavailable(format!("{} disconnected", leader.url))
    }
}

/// The attempts that one connection leased. Dropping it cancels them.
struct RunningAttempts {
    environment: SharedEnvironment,
    executor: Arc<dyn TaskExecutor>,
    controls: BTreeMap<LeaseId, (Arc<AttemptControl>, DropGuard)>,
    result_sender: mpsc::UnboundedSender<(LeaseId, Result<TaskOutput>, AttemptTimes)>,
}

impl RunningAttempts {
    fn start_attempt(&mut self, lease: Lease) {
        let id = lease.attempt.lease;
        let control = Arc::new(AttemptControl::default());
        let guard = control.cancellation.clone().drop_guard();
        self.controls.insert(id, (control.clone(), guard));
        let (executor, result_sender) = (self.executor.clone(), self.result_sender.clone());
        self.environment.spawn(Box::pin(async move {
            let stage = lease.stage.clone();
            let result = limit_report(&stage, executor.run_attempt(lease, control.clone()).await);
            // After the connection has closed, the result is of no use.
            let _ = result_sender.send((id, result, control.get_times()));
        }));
    }

    fn cancel_attempt(&self, lease: LeaseId) {
        if let Some((control, _)) = self.controls.get(&lease) {
            control.cancel();
        }
    }

    fn collect_progress(&self) -> Vec<(LeaseId, AttemptProgress)> {
        let controls = self.controls.iter();
        controls
            .map(|(&lease, (control, _))| (lease, control.get_progress()))
            .collect()
    }
}
