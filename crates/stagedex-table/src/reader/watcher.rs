//! Polls one table's head while the table is in use or followed.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stagedex_core::{Error, Result, SharedEnvironment};
use stagedex_storage::VersionListing;
use tokio::sync::Notify;

use super::freshness::{
    Freshness, IDLE_POLL_INTERVAL, IDLE_RETRY_INTERVAL, LoadedHead, PollHistory, Timestamp, View,
};
use super::head_listing::HeadLister;
use super::pins::{Pins, SharedLeader};
use super::read_latency::ReadLatency;
use crate::ManifestLoader;
use crate::format::{MetadataStore, StoredHead};

/// A table is idle after this long without a read.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A request starts a poll only while fewer than this many run. Otherwise it shares the next one.
const MAX_REQUESTED_POLL_COUNT: usize = 2;
const MAX_POLL_COUNT: usize = 32;
/// Each poll holds up to two connections while the store stalls. Once all tables together run this
/// many, each keeps only [`MIN_POLL_COUNT`].
const MAX_TOTAL_POLL_COUNT: usize = 128;
const MIN_POLL_COUNT: usize = 4;
/// An idle table keeps only its oldest and its newest poll, which miss a recovery with slow reads.
const IDLE_POLL_COUNT: usize = 2;
/// This many idle tables therefore keep [`MIN_POLL_COUNT`] polls,
const MAX_IDLE_PERMIT_COUNT: usize = 128;
/// and all do for this long after any table's slow read has been answered.
const SLOW_ANSWER_PERIOD: Duration = Duration::from_secs(10);

pub(super) type Watchers = Mutex<BTreeMap<String, Arc<HeadWatcher>>>;

/// What the watchers of one reader share to limit their connections.
#[derive(Default)]
pub(super) struct PollBudget {
    /// The running polls of all tables.
    poll_count: AtomicUsize,
    /// See [`MAX_IDLE_PERMIT_COUNT`].
    idle_permit_count: AtomicUsize,
    /// The end of the last [`SLOW_ANSWER_PERIOD`].
    slow_period_end: Mutex<Duration>,
}

impl PollBudget {
    /// Returns the limit of a table that runs `running_count` polls, and takes or returns its `permit`.
    fn choose_max_poll_count<'a>(
        &'a self,
        permit: &mut Option<CountGuard<'a>>,
        running_count: usize,
        interval: Duration,
        now: Duration,
    ) -> usize {
        if interval != IDLE_POLL_INTERVAL {
            *permit = None;
            return match self.poll_count.load(Relaxed) {
                ..MAX_TOTAL_POLL_COUNT => MAX_POLL_COUNT,
                _ => MIN_POLL_COUNT,
            };
        }
        if running_count >= IDLE_POLL_COUNT
            && self.idle_permit_count.load(Relaxed) < MAX_IDLE_PERMIT_COUNT
        {
            permit.get_or_insert_with(|| CountGuard::new(&self.idle_permit_count));
        }
        if permit.is_some() || now < *self.slow_period_end.lock() {
            MIN_POLL_COUNT
        } else {
            IDLE_POLL_COUNT
        }
    }
}

/// The running polls, in the order of their start.
#[derive(Default)]
struct RunningPolls<'a>(Vec<(Timestamp, BoxFuture<'a, Result<LoadedHead>>)>);

/// Adds one to a counter until it is dropped.
struct CountGuard<'a>(&'a AtomicUsize);

impl<'a> CountGuard<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for CountGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl<'a> RunningPolls<'a> {
    fn add_poll(
        &mut self,
        start: Timestamp,
        poll: BoxFuture<'a, Result<LoadedHead>>,
        max_count: usize,
        history: &mut PollHistory,
    ) {
        // Polls that wait for a manifest must not displace reads of the head, whose absence would
        // look like a slower store.
        let head_index = self
            .0
            .partition_point(|(start, _)| history.has_read_head(*start));
        for range in [head_index..self.0.len(), 0..head_index] {
            // The oldest end first if the store is slow, and the newest if it has just recovered.
            // It may recover with any latency, so the ages that remain form a geometric series.
            let get_age = |index: usize| {
                let time = self.0.get(index).map_or(start.time, |(it, _)| it.time);
                (start.time - time + history.get_poll_interval()).as_micros() + 1
            };
            let get_age_ratio = |&index: &usize| 1000 * get_age(index - 1) / get_age(index + 1);
            if range.len() >= max_count
                && let Some(index) = range.skip(1).min_by_key(get_age_ratio)
            {
                drop(self.0.remove(index));
            }
        }
        self.0.push((start, poll));
        let mut starts = self.0.iter().map(|(start, _)| *start);
        history.record_oldest_pending_poll(starts.find(|start| !history.has_read_head(*start)));
    }

    /// Removes a poll that has ended. A success cancels all polls that began before it.
    fn poll_result(&mut self, context: &mut Context<'_>) -> Poll<(Timestamp, Result<LoadedHead>)> {
        for index in (0..self.0.len()).rev() {
            if let Poll::Ready(result) = self.0[index].1.poll_unpin(context) {
                let (start, _) = self.0.remove(index);
                if result.is_ok() {
                    self.0.drain(..index);
                }
                return Poll::Ready((start, result));
            }
        }
        Poll::Pending
    }
}

#[derive(Default)]
struct State {
    history: PollHistory,
    is_running: bool,
    /// The table is in use until this time.
    idle_time: Duration,
    follower_count: usize,
    /// Of the reads since a listing last confirmed the head.
    read_latency: ReadLatency,
}

impl State {
    fn has_table(&self) -> bool {
        self.history
            .get_loaded_head()
            .is_some_and(|loaded| loaded.latest.is_some())
    }

    /// Returns the time between ticks, or `None` if polling should stop.
    fn choose_interval(&self, now: Duration) -> Option<Duration> {
        if !self.history.is_required_poll_finished() || (self.has_table() && now < self.idle_time) {
            return Some(self.history.get_poll_interval());
        }
        (self.follower_count > 0).then_some(IDLE_POLL_INTERVAL)
    }
}

pub(super) struct HeadWatcher {
    metadata: MetadataStore,
    loader: ManifestLoader,
    registry: Weak<Watchers>,
    budget: Arc<PollBudget>,
    lister: Arc<HeadLister>,
    endpoint_latency: Arc<Mutex<ReadLatency>>,
    pub pins: Arc<Pins>,
    state: Mutex<State>,
    /// Notified after each tick and after the end of each poll.
    pub history_changed: Notify,
    demand_changed: Notify,
}

impl HeadWatcher {
    pub fn new(
        metadata: MetadataStore,
        loader: ManifestLoader,
        leader: SharedLeader,
        registry: Weak<Watchers>,
        budget: Arc<PollBudget>,
        lister: Arc<HeadLister>,
    ) -> Self {
        Self {
            pins: Arc::new(Pins::new(metadata.clone(), leader)),
            endpoint_latency: lister.get_read_latency(&metadata.layout.get_head_path()),
            metadata,
            loader,
            registry,
            budget,
            lister,
            state: Mutex::default(),
            history_changed: Notify::new(),
            demand_changed: Notify::new(),
        }
    }

    pub fn get_last_error(&self) -> Option<Error> {
        self.state.lock().history.get_last_error().cloned()
    }

    /// Returns the result of the last successful poll, however old it is.
    pub fn get_loaded_head(&self) -> Option<LoadedHead> {
        self.state.lock().history.get_loaded_head().cloned()
    }

    pub fn invalidate_view(&self) {
        self.state.lock().history.invalidate_polls();
        self.request_poll();
    }

    /// Has no effect on a table that is neither in use nor followed.
    pub fn request_poll(&self) {
        let mut state = self.state.lock();
        if state.is_running {
            let arrival = state.history.get_timestamp(self.environment().now());
            state.history.require_poll(arrival);
            self.demand_changed.notify_one();
        }
    }

    pub fn add_follower(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.follower_count += 1;
        self.start_polling(&mut state);
        drop(state);
        self.request_poll();
    }

    pub fn remove_follower(&self) {
        self.state.lock().follower_count -= 1;
    }

    /// Returns a view whose latest version may be used now. Concurrent requests share polls.
    pub async fn wait_for_view(self: &Arc<Self>, freshness: Freshness) -> Result<View> {
        let mut arrival = None;
        loop {
            let history_changed = self.history_changed.notified();
            {
                let mut state = self.state.lock();
                let now = self.environment().now();
                let arrival = *arrival.get_or_insert(state.history.get_timestamp(now));
                if std::mem::replace(&mut state.idle_time, now + IDLE_TIMEOUT) <= now {
                    self.demand_changed.notify_one();
                }
                self.start_polling(&mut state);
                let measure = || self.measure_max_latency(&state, now);
                if let Some(result) = state.history.find_view(freshness, arrival, now, measure) {
                    return result;
                }
                state.history.require_poll(arrival);
            }
            self.demand_changed.notify_one();
            history_changed.await;
        }
    }

    /// The reads of the endpoint's other heads stand in for those of a poll that waits for a slot.
    fn measure_max_latency(&self, state: &State, now: Duration) -> Duration {
        if !self.lister.is_enabled() {
            return Duration::MAX;
        }
        let endpoint_latency = self.endpoint_latency.lock().measure_latency(now);
        endpoint_latency.max(state.read_latency.measure_latency(now))
    }

    fn update_read_latencies(&self, update: impl Fn(&mut ReadLatency, Duration)) {
        let now = self.environment().now();
        update(&mut self.state.lock().read_latency, now);
        update(&mut self.endpoint_latency.lock(), now);
    }

    fn environment(&self) -> &SharedEnvironment {
        self.metadata.store.environment()
    }

    fn start_polling(self: &Arc<Self>, state: &mut State) {
        if !std::mem::replace(&mut state.is_running, true) {
            self.environment().spawn(self.clone().run_polls().boxed());
        }
    }

    async fn run_polls(self: Arc<Self>) {
        let mut polls = RunningPolls::default();
        let (mut permit, mut use_guard) = (None, None);
        while let Some(interval) = self.choose_interval_or_stop() {
            let is_in_use = interval != IDLE_POLL_INTERVAL;
            if is_in_use != use_guard.is_some() {
                use_guard = is_in_use.then(|| CountGuard::new(&self.lister.table_count));
            }
            let is_listed = is_in_use && self.lister.is_enabled();
            if polls.0.len() < IDLE_POLL_COUNT {
                permit = None;
            }
            let delay = {
                let history = &mut self.state.lock().history;
                let now = self.environment().now();
                let is_required = !history.is_required_poll_started();
                let start = if now >= history.get_next_tick_time(interval, is_listed) {
                    self.history_changed.notify_waiters();
                    Some(history.start_periodic_poll(now, interval))
                } else if is_required && polls.0.len() < MAX_REQUESTED_POLL_COUNT {
                    Some(history.start_poll(now))
                } else {
                    None
                };
                if let Some(start) = start {
                    let max_count = self.budget.choose_max_poll_count(
                        &mut permit,
                        polls.0.len(),
                        interval,
                        now,
                    );
                    let poll = if is_listed && !is_required {
                        self.confirm_head(start).boxed()
                    } else {
                        self.read_head(start).boxed()
                    };
                    polls.add_poll(start, poll, max_count, history);
                }
                history.get_next_tick_time(interval, is_listed) - now
            };
            tokio::select! {
                biased;
                (start, result) = std::future::poll_fn(|context| polls.poll_result(context)) => {
                    self.record_result(start, result, interval);
                }
                () = self.demand_changed.notified() => {}
                () = self.environment().sleep(delay) => {}
            }
        }
    }

    /// Like [`Self::read_head`], but needs no request of its own if the head has not changed.
    async fn confirm_head(&self, start: Timestamp) -> Result<LoadedHead> {
        // Most polls read nothing, and should not allocate the large state of a read.
        let read_head = || self.read_head(start).boxed();
        let path = &self.metadata.layout.get_head_path();
        let use_listing = |listing: Arc<VersionListing>| async move {
            let is_current = |loaded: &LoadedHead| {
                let version = loaded.stored.version.as_ref();
                version.is_some_and(|version| listing.has_version(path, version))
            };
            let Some(loaded) = self.get_loaded_head().filter(is_current) else {
                let now = self.environment().now();
                let start = self.state.lock().history.record_listed_change(start, now);
                return self.read_head(start).boxed().await;
            };
            self.state.lock().read_latency = ReadLatency::default();
            self.record_head_read(&loaded.stored, start);
            Ok(loaded)
        };
        let create_probe = || {
            let metadata = self.metadata.clone();
            let previous = self.get_loaded_head().map(|loaded| loaded.stored);
            async move { metadata.read_head(previous.as_ref()).await.is_ok() }.boxed()
        };
        self.lister
            .run_poll(path, use_listing, read_head, create_probe)
            .await
    }

    fn record_head_read(&self, stored: &StoredHead, start: Timestamp) {
        self.pins.observe_head(&stored.head, start.time);
        let now = self.environment().now();
        self.state.lock().history.record_head_read(start, now);
        if now >= start.time + IDLE_RETRY_INTERVAL {
            *self.budget.slow_period_end.lock() = now + SLOW_ANSWER_PERIOD;
        }
    }

    /// Reads the head, and its latest manifest unless that is cached, as it is after a push.
    async fn read_head(&self, start: Timestamp) -> Result<LoadedHead> {
        let _guard = CountGuard::new(&self.budget.poll_count);
        let previous = self.get_loaded_head().map(|loaded| loaded.stored);
        let send_time = self.environment().now();
        self.update_read_latencies(ReadLatency::record_request);
        let load_latest = |stored: StoredHead| async move {
            self.update_read_latencies(|latency, now| latency.record_answer(send_time, now));
            self.record_head_read(&stored, start);
            let latest = match stored.head.latest {
                Some(record) => Some(
                    self.loader
                        .with_min_attempt_timeout(self.pins.estimate_read_timeout())
                        .load_stored(&self.metadata.table, &record)
                        .await?,
                ),
                None => None,
            };
            Ok(LoadedHead { stored, latest })
        };
        self.metadata
            .read_with_head(previous.as_ref(), load_latest)
            .await
    }

    fn record_result(&self, start: Timestamp, result: Result<LoadedHead>, interval: Duration) {
        let history = &mut self.state.lock().history;
        match result {
            Ok(loaded) => history.record_success(start, loaded),
            Err(error) => history.record_failure(start, error, interval, self.environment().now()),
        }
        self.history_changed.notify_waiters();
    }

    /// Stopping also unregisters a missing table, so that requests for arbitrary names leave no state.
    fn choose_interval_or_stop(self: &Arc<Self>) -> Option<Duration> {
        let registry = self.registry.upgrade();
        let watchers = registry.as_ref().map(|registry| registry.lock());
        let mut state = self.state.lock();
        if watchers.is_none() {
            state.idle_time = Duration::ZERO;
        }
        let interval = state.choose_interval(self.environment().now());
        state.is_running = interval.is_some();
        let table = &*self.metadata.table;
        if let Some(mut watchers) = watchers.filter(|_| !state.is_running && !state.has_table())
            && watchers
                .get(table)
                .is_some_and(|watcher| Arc::ptr_eq(watcher, self))
        {
            watchers.remove(table);
        }
        interval
    }
}
