//! Lets the polls of many tables share one listing of the heads. See `journal/head-watcher.md`.
//!
//! A listing that begins after a poll, and shows the known version of a head, proves what a
//! conditional read of that head would. Each listing is of one **range** of the heads of one endpoint,
//! which fits one page. So a poll waits for one request, and only for its own head's endpoint.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use stagedex_storage::{Store, VersionListing};
use tokio::sync::Semaphore;

use crate::layout::HEAD_PREFIX;

/// A listing costs as much as about this many reads on a cloud store.
const MIN_TABLE_COUNT: usize = 16;
/// The polls that begin within this time share a listing.
const BATCH_DELAY: Duration = Duration::from_millis(50);
/// A poll that has waited this long for its listing also reads the head.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Without a limit, those reads would add thousands a second to a store that is already slow.
const MAX_HEDGE_COUNT: usize = 128;

type Listing = Option<Arc<VersionListing>>;

/// The paths that follow its key in [`HeadLister::ranges`], up to and including the next key.
#[derive(Default)]
struct HeadRange {
    /// The listing that has not sent its request yet. It ends with the last poll that waits for it.
    next_listing: Option<WeakShared<BoxFuture<'static, Listing>>>,
}

type Ranges = BTreeMap<String, HeadRange>;

pub(super) struct HeadLister {
    store: Store,
    /// The tables that are in use.
    pub table_count: AtomicUsize,
    /// By endpoint. The first range has an empty key.
    ranges: Vec<Mutex<Ranges>>,
    hedge_slots: Semaphore,
}

impl HeadLister {
    pub fn new(store: Store) -> Self {
        let create_ranges = |_| Mutex::new([(String::new(), HeadRange::default())].into());
        Self {
            ranges: (0..store.count_endpoints()).map(create_ranges).collect(),
            store,
            table_count: AtomicUsize::new(0),
            hedge_slots: Semaphore::new(MAX_HEDGE_COUNT),
        }
    }

    /// Whether the periodic polls of the tables in use should use [`Self::run_poll`].
    pub fn is_enabled(&self) -> bool {
        self.table_count.load(Relaxed) >= MIN_TABLE_COUNT
    }

    /// Returns the result of `use_listing` for a listing of `head_path` that begins after this call,
    /// or that of `read_head` if the listing fails or is late.
    pub async fn run_poll<T, F: Future<Output = T>, G: Future<Output = T>>(
        self: &Arc<Self>,
        head_path: &str,
        use_listing: impl FnOnce(Arc<VersionListing>) -> F,
        read_head: impl FnOnce() -> G,
    ) -> T {
        let listing = self.join_listing(head_path);
        let environment = self.store.environment();
        if let Some(Some(listing)) = environment.timeout(HEDGE_DELAY, listing.clone()).await {
            return use_listing(listing).await;
        }
        let hedge = async {
            let _slot = self.hedge_slots.acquire().await;
            read_head().await
        };
        let late_result = async { Some(use_listing(listing.await?).await) };
        tokio::select! {
            biased;
            Some(result) = late_result => result,
            result = hedge => result,
        }
    }

    fn join_listing(self: &Arc<Self>, head_path: &str) -> Shared<BoxFuture<'static, Listing>> {
        let endpoint_index = self.store.select_endpoint(head_path);
        let mut ranges = self.ranges[endpoint_index].lock();
        let mut earlier = ranges.range_mut::<str, _>((Unbounded, Excluded(head_path)));
        let (offset, range) = earlier
            .next_back()
            .expect("the first range has an empty key");
        if let Some(listing) = range.next_listing.as_ref().and_then(WeakShared::upgrade) {
            return listing;
        }
        let offset = offset.clone();
        let listing = self.clone().run_listing(endpoint_index, offset);
        let listing = listing.boxed().shared();
        range.next_listing = listing.downgrade();
        listing
    }

    /// The range may be split during the delay. The polls of the new ranges then read their heads.
    async fn run_listing(self: Arc<Self>, endpoint_index: usize, offset: String) -> Listing {
        self.store.environment().sleep(BATCH_DELAY).await;
        let ranges = &self.ranges[endpoint_index];
        let last_path = {
            let ranges = &mut *ranges.lock();
            ranges.insert(offset.clone(), HeadRange::default());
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
        // A concurrent listing may have split the range at other paths.
        if find_last_path(ranges, &offset) == last_path {
            for path in listing.list_split_paths() {
                ranges.entry(path).or_default();
            }
        }
        Some(Arc::new(listing))
    }
}

fn find_last_path(ranges: &Ranges, offset: &str) -> Option<String> {
    let mut later = ranges.range::<str, _>((Excluded(offset), Unbounded));
    later.next().map(|(path, _)| path.clone())
}
