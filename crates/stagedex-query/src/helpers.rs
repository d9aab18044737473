//! Spreads a search that proves to be long over the cores that no other query needs.
//!
//! Helpers stop as soon as queries need their cores, so a busy node does the same work as without
//! them. See `journal/query-scheduling.md`.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stagedex_core::{Error, Result};

use crate::compute::is_low_priority_thread;
use crate::node::Node;

/// A search computes alone for this long, which also gives its helpers a bound to start with.
const MIN_SOLO_DURATION: Duration = Duration::from_micros(300);
/// Each thread gets at least this much work. Waking one costs about a tenth of it.
const MIN_SHARE_DURATION: Duration = Duration::from_micros(700);
/// More would mostly wait for memory.
const MAX_HELPER_COUNT: usize = 7;

pub(crate) struct Helpers {
    pool: rayon::ThreadPool,
    busy_count: AtomicUsize,
}

impl Helpers {
    pub fn new(thread_count: usize) -> Result<Self> {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
        let pool = builder.thread_name(|_| "query-helper".into()).build();
        Ok(Self {
            pool: pool.map_err(Error::internal)?,
            busy_count: AtomicUsize::new(0),
        })
    }
}

/// Counts a helper as busy until it is dropped.
struct BusyHelper<'a>(&'a Helpers);

impl Drop for BusyHelper<'_> {
    fn drop(&mut self) {
        self.0.busy_count.fetch_sub(1, Relaxed);
    }
}

impl Node {
    /// Calls `process` on this thread and on any helpers, and returns the result of each call.
    /// Their iterators together yield each of `items` once. `process` must not wait for I/O.
    pub fn share_items<'i, I: Sync, T: Send>(
        &self,
        items: &'i [I],
        process: impl Fn(&mut dyn Iterator<Item = &'i I>) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let (next_index, results) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
        let take_item = || items.get(next_index.fetch_add(1, Relaxed));
        let process_items = |items: &mut dyn Iterator<Item = &'i I>| {
            let result = process(items);
            results.lock().push(result);
        };
        let help = || {
            let has_core = || self.count_busy_threads() <= self.options.thread_count;
            process_items(&mut std::iter::from_fn(|| has_core().then(take_item)?));
        };
        let (start_time, mut may_add_helpers) = (Instant::now(), !is_low_priority_thread());
        self.helpers.pool.in_place_scope(|scope| {
            process_items(&mut std::iter::from_fn(|| {
                let (done_count, elapsed) = (next_index.load(Relaxed), start_time.elapsed());
                if may_add_helpers && done_count > 0 && elapsed > MIN_SOLO_DURATION {
                    let remaining_count = items.len().saturating_sub(done_count);
                    let remaining = elapsed.mul_f64(remaining_count as f64 / done_count as f64);
                    let share_count = remaining.div_duration_f64(MIN_SHARE_DURATION) as usize;
                    let useful_count = share_count.min(remaining_count).saturating_sub(1);
                    for _ in 0..useful_count.min(MAX_HELPER_COUNT) {
                        if self.count_busy_threads() >= self.options.thread_count {
                            break;
                        }
                        may_add_helpers = false;
                        self.helpers.busy_count.fetch_add(1, Relaxed);
                        let (busy, help) = (BusyHelper(&self.helpers), &help);
                        scope.spawn(move |_| {
                            let _busy = busy;
                            help();
                        });
                    }
                }
                take_item()
            }));
        });
        results.into_inner().into_iter().collect()
    }

    fn count_busy_threads(&self) -> usize {
        self.query_lane.count_busy_jobs()
            + self.shard_lane.count_busy_jobs()
            + self.helpers.busy_count.load(Relaxed)
    }
}
