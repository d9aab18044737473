//! Lets the polls of many tables share one listing of the heads. See `journal/head-watcher.md`.
//!
//! A listing that begins after a poll, and shows the known version of a head, proves what a
//! conditional read of that head would.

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

pub(super) struct HeadLister {
    store: Store,
    /// The tables that are in use.
    pub table_count: AtomicUsize,
    /// The listing that has not sent its request yet. It ends with the last poll that waits for it.
    next_listing: Mutex<Option<WeakShared<BoxFuture<'static, Listing>>>>,
    hedge_slots: Semaphore,
}

impl HeadLister {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            table_count: AtomicUsize::new(0),
            next_listing: Mutex::default(),
            hedge_slots: Semaphore::new(MAX_HEDGE_COUNT),
        }
    }

    /// Whether the periodic polls of the tables in use should use [`Self::run_poll`].
    pub fn is_enabled(&self) -> bool {
        self.table_count.load(Relaxed) >= MIN_TABLE_COUNT
    }

    /// Returns the result of `use_listing` for a listing that begins after this call, or that of
    /// `read_head` if the listing fails or is late.
    pub async fn run_poll<T, F: Future<Output = T>, G: Future<Output = T>>(
        self: &Arc<Self>,
        use_listing: impl FnOnce(Arc<VersionListing>) -> F,
        read_head: impl FnOnce() -> G,
    ) -> T {
        let listing = self.join_listing();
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

    fn join_listing(self: &Arc<Self>) -> Shared<BoxFuture<'static, Listing>> {
        let mut next_listing = self.next_listing.lock();
        let listing = next_listing.as_ref().and_then(WeakShared::upgrade);
        listing.unwrap_or_else(|| {
            let listing = self.clone().run_listing().boxed().shared();
            *next_listing = listing.downgrade();
            listing
        })
    }

    async fn run_listing(self: Arc<Self>) -> Listing {
        self.store.environment().sleep(BATCH_DELAY).await;
        *self.next_listing.lock() = None;
        let listing = self.store.list_versions(HEAD_PREFIX).await;
        listing.ok().map(Arc::new)
    }
}
