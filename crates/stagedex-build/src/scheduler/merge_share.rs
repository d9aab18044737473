//! The share of the fleet in which merges precede builds. See `journal/bugs/h114-merges-starve-builds.md`.
//!
//! *Merges* are the tasks of `auto_index` and of writers' segments. Up to half as many as the fleet has
//! threads are *urgent*, and get a lease before any build. Further ones get the slots that builds leave.

use super::{DEFERRED_PRIORITY, EXCESS_MERGE_PRIORITY, PRIORITY_COUNT, Scheduler, URGENT_PRIORITY};

const URGENT_THREAD_DIVISOR: u64 = 2;

/// The number of attempts that occupy a slot with each priority.
#[derive(Default)]
pub(super) struct SlotCounts {
    counts: [u64; PRIORITY_COUNT],
    /// Whether an urgent merge has got a lease since a build did.
    is_turn_of_builds: bool,
}

impl SlotCounts {
    pub fn add_attempt(&mut self, priority: usize) {
        self.counts[priority] += 1;
        if priority > EXCESS_MERGE_PRIORITY {
            self.is_turn_of_builds = priority == URGENT_PRIORITY;
        }
    }

    pub fn remove_attempt(&mut self, priority: usize) {
        self.counts[priority] -= 1;
    }

    pub fn count_deferred_attempts(&self) -> u64 {
        self.counts[DEFERRED_PRIORITY]
    }

    /// Omits deferred builds.
    pub fn has_build_attempts(&self) -> bool {
        let counts = &self.counts[EXCESS_MERGE_PRIORITY + 1..URGENT_PRIORITY];
        counts.iter().any(|&count| count > 0)
    }
}

/// Returns the priority of the tasks that get a slot with `slot_priority`. All merges wait in one
/// queue, and compute first on their worker, since a writer may be waiting for any of them.
pub(super) fn get_task_priority(slot_priority: usize) -> usize {
    match slot_priority {
        EXCESS_MERGE_PRIORITY => URGENT_PRIORITY,
        priority => priority,
    }
}

impl Scheduler {
    /// On a fleet whose threads or memory cannot hold both, urgent merges and builds take turns.
    pub(super) fn can_run_urgent_merge(&self) -> bool {
        let slots = &self.slot_counts;
        let queues = &self.ready_tasks[EXCESS_MERGE_PRIORITY + 1..URGENT_PRIORITY];
        let is_build_starving = slots.is_turn_of_builds
            && !slots.has_build_attempts()
            && queues.iter().any(|queue| queue.count_tasks() > 0);
        let limit = (self.fleet.count_threads() / URGENT_THREAD_DIVISOR).max(1);
        slots.counts[URGENT_PRIORITY] < limit && !is_build_starving
    }
}
