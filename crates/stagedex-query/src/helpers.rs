//! Spreads a search that proves to be long over the cores that no other query needs.
//!
//! Helpers stop as soon as queries need their cores, so a busy node does the same work as without
//! them. See `journal/query-scheduling.md`.

use std::iter::from_fn;
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use stagedex_core::{Error, Result};

use crate::compute::{Lane, is_low_priority_thread};
use crate::node::Node;

/// A search computes alone for this long, which also gives its helpers a bound to start with.
const MIN_SOLO_DURATION: Duration = Duration::from_micros(500);
/// Each thread gets at least this much work. Waking one costs about a tenth of it.
const MIN_SHARE_DURATION: Duration = Duration::from_micros(1500);
/// More would mostly wait for memory.
const MAX_HELPER_COUNT: usize = 7;

/// Work that helpers may join until it is withdrawn.
///
/// A Rayon scope would also wait for the helpers that have not started, and its idle threads spin.
struct Offer<'a> {
    /// Helpers hold the read lock while they run it.
    work: Arc<RwLock<Option<&'static (dyn Fn() + Sync)>>>,
    lifetime: PhantomData<&'a ()>,
}

impl<'a> Offer<'a> {
    /// Calls `operation` with an offer of `work`, and then waits for the helpers that have joined.
    fn scope<T>(work: &'a (dyn Fn() + Sync), operation: impl FnOnce(&Self) -> T) -> T {
        // SAFETY: The reference is used only under the read lock. Dropping the offer removes it under
        // the write lock before this function returns or unwinds.
        let work =
            unsafe { std::mem::transmute::<&(dyn Fn() + Sync), &'static (dyn Fn() + Sync)>(work) };
        operation(&Self {
            work: Arc::new(RwLock::new(Some(work))),
            lifetime: PhantomData,
        })
    }

    fn add_helper(&self, lane: &Arc<Lane>) {
        let work = self.work.clone();
        lane.spawn(move || {
            if let Some(work) = *work.read() {
                work();
            }
        });
    }
}

impl Drop for Offer<'_> {
    fn drop(&mut self) {
        *self.work.write() = None;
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
        let count_idle_cores = || {
            let lanes = [&self.query_lane, &self.shard_lane, &self.helper_lane];
            let busy_count: usize = lanes.map(|lane| lane.count_busy_jobs()).iter().sum();
            self.options.thread_count as isize - busy_count as isize
        };
        match items.len() < 2 || is_low_priority_thread() {
            true => Ok(vec![process(&mut items.iter())?]),
            false => share_items(&self.helper_lane, &count_idle_cores, items, process),
        }
    }
}

fn share_items<'i, I: Sync, T: Send>(
    lane: &Arc<Lane>,
    count_idle_cores: &(dyn Fn() -> isize + Sync),
    items: &'i [I],
    process: impl Fn(&mut dyn Iterator<Item = &'i I>) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (next_index, results) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
    let take_item = || items.get(next_index.fetch_add(1, Relaxed));
    let help = || {
        let items = &mut from_fn(|| (count_idle_cores() >= 0).then(take_item)?);
        // The items of a helper that panics must not be missing from a successful result.
        let result = catch_unwind(AssertUnwindSafe(|| process(items)));
        let create_error = |_| Err(Error::internal("the query panicked; see the node's log"));
        results.lock().push(result.unwrap_or_else(create_error));
    };
    let (start_time, mut has_helpers) = (Instant::now(), false);
    let own_result = Offer::scope(&help, |offer| {
        process(&mut from_fn(|| {
            if !has_helpers {
                let useful_count = count_useful_helpers(
                    start_time.elapsed(),
                    next_index.load(Relaxed),
                    items.len(),
                );
                if useful_count > 0 {
                    let count = count_idle_cores().min(useful_count as isize);
                    (0..count).for_each(|_| offer.add_helper(lane));
                    has_helpers = count > 0;
                }
            }
            take_item()
        }))
    });
    results
        .into_inner()
        .into_iter()
        .chain([own_result])
        .collect()
}

fn count_useful_helpers(elapsed: Duration, done_count: usize, item_count: usize) -> usize {
    if elapsed < MIN_SOLO_DURATION || done_count == 0 {
        return 0;
    }
    let remaining_count = item_count.saturating_sub(done_count);
    let remaining = elapsed.mul_f64(remaining_count as f64 / done_count as f64);
    let share_count = remaining.div_duration_f64(MIN_SHARE_DURATION) as usize;
    (share_count.min(remaining_count).saturating_sub(1)).min(MAX_HELPER_COUNT)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use super::*;
    use crate::compute::LaneOptions;

    /// Each item takes long enough to be shared. The caller's second waits for a helper, if any.
    fn list_shared_items(idle_count: isize, helper_panics: bool) -> Result<Vec<Vec<u32>>> {
        let lane = Lane::new(LaneOptions {
            name: "test",
            slot_count: 2,
            max_thread_count: 2,
            max_queue_length: 8,
            max_queue_delay: Duration::MAX,
            is_low_priority: false,
        });
        let (caller, has_helped) = (std::thread::current().id(), AtomicBool::new(false));
        let process_item = |&item: &u32| {
            let is_helper = std::thread::current().id() != caller;
            has_helped.fetch_or(is_helper, Relaxed);
            assert!(!(is_helper && helper_panics));
            std::thread::sleep(MIN_SHARE_DURATION);
            while item > 0 && idle_count > 0 && !has_helped.load(Relaxed) {
                std::thread::yield_now();
            }
            item
        };
        let items = Vec::from_iter(0..20);
        share_items(&lane, &|| idle_count, &items, |items| {
            Ok(items.map(process_item).collect())
        })
    }

    #[test]
    fn idle_cores_share_the_items_and_busy_ones_do_not() {
        let lists = list_shared_items(2, false).unwrap();
        let mut items = lists.concat();
        items.sort_unstable();
        assert!(lists.len() > 1);
        assert_eq!(
            list_shared_items(0, false).unwrap(),
            [Vec::from_iter(0..20)]
        );
        assert_eq!(items, Vec::from_iter(0..20));
    }

    #[test]
    fn panic_of_a_helper_fails_the_search() {
        assert!(list_shared_items(2, true).is_err());
    }
}
