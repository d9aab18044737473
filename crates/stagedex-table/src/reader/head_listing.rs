//! Lets the polls of many tables share one listing of the heads. See `journal/head-watcher.md`.
//!
//! A listing that begins after a poll, and shows the known version of a head, proves what a
//! conditional read of that head would. Each listing is of one **range** of the heads of one endpoint,
//! which fits one page. So a poll waits for one request, and only for its own head's endpoint.
//!
//! A late listing does not show that the store is slow. Only reads do, so one read accompanies it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared, join3};
use parking_lot::Mutex;
use stagedex_storage::{Store, VersionListing};
use tokio::sync::Semaphore;

use super::freshness::{MAX_STALENESS, SLOW_READ_LATENCY};
use super::read_latency::ReadLatency;
use crate::layout::HEAD_PREFIX;

/// A listing costs as much as about this many reads on a cloud store.
const MIN_TABLE_COUNT: usize = 16;
/// The polls that begin within this time share a listing.
const BATCH_DELAY: Duration = Duration::from_millis(50);
/// A poll that has waited this long for its listing also reads the head.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// A listing that takes this long gets a **probe**, a read of one head that only measures the store. A
/// slow store is then known before the views reach [`MAX_STALENESS`].
const PROBE_DELAY: Duration = Duration::from_millis(200);
/// For each endpoint.
const MAX_PROBE_COUNT: usize = 16;
/// Without a limit, those reads would add thousands a second to a store that is already slow.
const MAX_HEDGE_COUNT: usize = 128;
/// The suspension of a range's listings doubles up to this. A store may finish even those that were
/// cancelled, so four slow ones a second would exhaust it.
const MAX_SUSPENSION: Duration = Duration::from_secs(32);

type Listing = Option<Arc<VersionListing>>;
type SharedListing = Shared<BoxFuture<'static, Listing>>;

/// The paths that follow its key in [`HeadLister::ranges`], up to and including the next key.
#[derive(Default)]
struct HeadRange {
    /// The listing that has not sent its request yet. It ends with the last poll that waits for it.
    next_listing: Option<WeakShared<BoxFuture<'static, Listing>>>,
    /// The end and the duration of the last time without listings, unless one was on time since.
    suspension: Option<(Duration, Duration)>,
}

impl HeadRange {
    fn is_suspended(&self, now: Duration) -> bool {
        self.suspension.is_some_and(|(end_time, _)| now < end_time)
    }
}

type Ranges = BTreeMap<String, HeadRange>;

pub(super) struct HeadLister {
    store: Store,
    /// The tables that are in use.
    pub table_count: AtomicUsize,
    /// By endpoint. The first range has an empty key.
    ranges: Vec<Mutex<Ranges>>,
    /// By endpoint.
    read_latencies: Vec<Arc<Mutex<ReadLatency>>>,
    probe_slots: Vec<Semaphore>,
    hedge_slots: Semaphore,
}

impl HeadLister {
    pub fn new(store: Store) -> Self {
        let create_ranges = |_| Mutex::new([(String::new(), HeadRange::default())].into());
        Self {
            ranges: (0..store.count_endpoints()).map(create_ranges).collect(),
            read_latencies: Vec::from_iter((0..store.count_endpoints()).map(|_| Arc::default())),
            probe_slots: (0..store.count_endpoints())
                .map(|_| Semaphore::new(MAX_PROBE_COUNT))
                .collect(),
            store,
            table_count: AtomicUsize::new(0),
            hedge_slots: Semaphore::new(MAX_HEDGE_COUNT),
        }
    }

    /// Whether the periodic polls of the tables in use should use [`Self::run_poll`].
    pub fn is_enabled(&self) -> bool {
        self.table_count.load(Relaxed) >= MIN_TABLE_COUNT
    }

    /// Returns what all reads of heads on the endpoint of `head_path` share.
    pub fn get_read_latency(&self, head_path: &str) -> Arc<Mutex<ReadLatency>> {
        self.read_latencies[self.store.select_endpoint(head_path)].clone()
    }

    /// Returns the result of `use_listing` for a listing of `head_path` that begins after this call,
    /// or that of `read_head` if the listing fails, is late or is suspended. The future of
    /// `create_probe` returns whether the store has answered.
    pub async fn run_poll<T, F: Future<Output = T>, G: Future<Output = T>>(
        self: &Arc<Self>,
        head_path: &str,
        use_listing: impl FnOnce(Arc<VersionListing>) -> F,
        read_head: impl FnOnce() -> G,
        create_probe: impl FnOnce() -> BoxFuture<'static, bool>,
    ) -> T {
        let environment = self.store.environment();
        let hedge = async {
            let _slot = self.hedge_slots.acquire().await;
            read_head().await
        };
        let Some((listing, is_first)) = self.join_listing(head_path) else {
            return hedge.await;
        };
        let mut delay = HEDGE_DELAY;
        if is_first
            && environment
                .timeout(PROBE_DELAY, listing.clone())
                .await
                .is_none()
        {
            let probe = self
                .clone()
                .run_probe(head_path.into(), create_probe(), listing.clone());
            environment.spawn(probe.boxed());
            delay -= PROBE_DELAY;
        }
        if let Some(Some(listing)) = environment.timeout(delay, listing.clone()).await {
            return use_listing(listing).await;
        }
        let late_result = async { Some(use_listing(listing.await?).await) };
        tokio::select! {
            biased;
            Some(result) = late_result => result,
            result = hedge => result,
        }
    }

    /// Also returns whether the caller is the first of the listing, or `None` during a suspension.
    fn join_listing(self: &Arc<Self>, head_path: &str) -> Option<(SharedListing, bool)> {
        let endpoint_index = self.store.select_endpoint(head_path);
        let mut ranges = self.ranges[endpoint_index].lock();
        let (offset, range) = find_range(&mut ranges, head_path);
        if let Some(listing) = range.next_listing.as_ref().and_then(WeakShared::upgrade) {
            return Some((listing, false));
        }
        if range.is_suspended(self.store.environment().now()) {
            return None;
        }
        let listing = self.clone().run_listing(endpoint_index, offset.clone());
        let listing = listing.boxed().shared();
        range.next_listing = listing.downgrade();
        Some((listing, true))
    }

    /// Suspends the range of `head_path` if `probe` is answered within [`MAX_STALENESS`] of the start of
    /// `listing`, but that is not answered within the staleness limit that the endpoint's reads allow.
    async fn run_probe(
        self: Arc<Self>,
        head_path: String,
        probe: BoxFuture<'static, bool>,
        listing: SharedListing,
    ) {
        let (environment, index) = (
            self.store.environment(),
            self.store.select_endpoint(&head_path),
        );
        let Ok(_slot) = self.probe_slots[index].try_acquire() else {
            return;
        };
        let (latency, send_time) = (&self.read_latencies[index], environment.now());
        latency.lock().record_request(send_time);
        let probe = probe.inspect(|&is_answered| {
            if is_answered {
                latency.lock().record_answer(send_time, environment.now());
            }
        });
        let probe = probe.shared();
        // A later read may overtake a slow probe, which then no longer counts as unanswered.
        let check_probe = async {
            let result = environment.timeout(SLOW_READ_LATENCY, probe.clone()).await;
            if result.is_none() {
                let now = environment.now();
                latency.lock().record_latency(SLOW_READ_LATENCY, now);
            }
        };
        let check_listing = async {
            let mut listing = listing;
            let result = environment
                .timeout(MAX_STALENESS - PROBE_DELAY, &mut listing)
                .await;
            if result.is_some() || probe.peek() != Some(&true) {
                return;
            }
            let read_latency = latency.lock().measure_latency(environment.now());
            let timeout = MAX_SUSPENSION.min(2 * read_latency);
            let is_late = read_latency < SLOW_READ_LATENCY
                || environment.timeout(timeout, &mut listing).await.is_none();
            if is_late && self.suspend_range(&head_path) {
                // It may be late because it has many pages, and then splits the range.
                environment.timeout(MAX_SUSPENSION, listing).await;
            }
        };
        join3(probe.clone(), check_probe, check_listing).await;
    }

    /// Returns false if the range of `head_path` is already suspended.
    fn suspend_range(&self, head_path: &str) -> bool {
        let mut ranges = self.ranges[self.store.select_endpoint(head_path)].lock();
        let ((_, range), now) = (
            find_range(&mut ranges, head_path),
            self.store.environment().now(),
        );
        if range.is_suspended(now) {
            return false;
        }
        let duration = range.suspension.map_or(MAX_STALENESS, |(_, it)| 2 * it);
        let duration = duration.min(MAX_SUSPENSION);
        range.suspension = Some((now + duration, duration));
        true
    }

    /// The range may be split during the delay. The polls of the new ranges then read their heads.
    async fn run_listing(self: Arc<Self>, endpoint_index: usize, offset: String) -> Listing {
        let environment = self.store.environment();
        let deadline = environment.now() + HEDGE_DELAY;
        environment.sleep(BATCH_DELAY).await;
        let ranges = &self.ranges[endpoint_index];
        let last_path = {
            let ranges = &mut *ranges.lock();
            ranges.entry(offset.clone()).or_default().next_listing = None;
            find_last_path(ranges, &offset)
        };
        let first_offset = Some(offset.as_str()).filter(|it| !it.is_empty());
        let listing = (self.store)
            .list_versions(
                HEAD_PREFIX,
                endpoint_index,
                first_offset,
                last_path.as_deref(),
            )
            .await
            .ok()?;
        let ranges = &mut *ranges.lock();
        if environment.now() < deadline {
            ranges.entry(offset.clone()).or_default().suspension = None;
        }
        // A concurrent listing may have split the range at other paths.
        if find_last_path(ranges, &offset) == last_path {
            for path in listing.list_split_paths() {
                ranges.entry(path).or_default();
            }
        }
        Some(Arc::new(listing))
    }
}

fn find_range<'a>(ranges: &'a mut Ranges, head_path: &str) -> (&'a String, &'a mut HeadRange) {
    let mut earlier = ranges.range_mut::<str, _>((Unbounded, Excluded(head_path)));
    let range = earlier.next_back();
    range.expect("the first range has an empty key")
}

fn find_last_path(ranges: &Ranges, offset: &str) -> Option<String> {
    let mut later = ranges.range::<str, _>((Excluded(offset), Unbounded));
    later.next().map(|(path, _)| path.clone())
}
