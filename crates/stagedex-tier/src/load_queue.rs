//! The order in which loads start. See `journal/slow-endpoint.md`.
//!
//! Loads from a slow endpoint of the store last longest, so they would come to hold every slot.
//! Each endpoint therefore gets only a share of a large demand's loads, and later ones overtake.

use std::collections::{BTreeMap, VecDeque};

use crate::load_limit::DemandClass;
use crate::loader::MAX_LARGE_LOAD_COUNT;

/// One load receives while the other stores its step.
const MIN_ENDPOINT_LOAD_COUNT: usize = 2;

#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub id: u128,
    pub demand_class: DemandClass,
    /// Whether it takes much of the network.
    pub is_large: bool,
    /// `None` if it may read the resources before it.
    pub endpoint_index: Option<usize>,
}

pub(crate) struct LoadQueue {
    /// In order of priority.
    pub pending: VecDeque<Load>,
    /// By id.
    pub running: BTreeMap<u128, Load>,
    pub max_large_count: usize,
    /// For the large loads of one endpoint.
    max_endpoint_count: usize,
}

impl LoadQueue {
    pub fn new(endpoint_count: usize) -> Self {
        let share = (3 * MAX_LARGE_LOAD_COUNT).div_ceil(2 * endpoint_count);
        Self {
            pending: VecDeque::new(),
            running: BTreeMap::new(),
            max_large_count: MAX_LARGE_LOAD_COUNT,
            max_endpoint_count: share.max(MIN_ENDPOINT_LOAD_COUNT),
        }
    }

    pub fn count_large_loads(&self) -> usize {
        self.running.values().filter(|it| it.is_large).count()
    }

    /// Returns the index in `pending` of the load that may start now. `count_slots` returns the
    /// limit on all running loads that applies to a class.
    pub fn find_next(&self, count_slots: impl Fn(DemandClass) -> usize) -> Option<usize> {
        let mut counts = BTreeMap::<_, usize>::new();
        for load in self.running.values().filter(|it| it.is_large) {
            *counts.entry(load.endpoint_index).or_default() += 1;
        }
        let is_deferred = |index: usize, load: &Load| match load.endpoint_index {
            // It would read what was deferred from the store, a second time.
            None => index > 0,
            endpoint_index => {
                load.is_large
                    && load.demand_class == DemandClass::Large
                    && counts.get(&endpoint_index) >= Some(&self.max_endpoint_count)
            }
        };
        let mut loads = self.pending.iter().enumerate();
        let (index, load) = loads.find(|(index, load)| !is_deferred(*index, load))?;
        // A window that has shrunk must not make an append or a merge wait for a rebuild's loads.
        let max_large_count = match load.demand_class {
            DemandClass::Large => self.max_large_count,
            _ => MAX_LARGE_LOAD_COUNT.min(self.max_large_count + MIN_ENDPOINT_LOAD_COUNT),
        };
        let has_slot = self.running.len() < count_slots(load.demand_class)
            && (!load.is_large || self.count_large_loads() < max_large_count);
        has_slot.then_some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOW_ENDPOINT: Option<usize> = Some(0);

    /// Starts large loads from `endpoint_indexes`. Those of the slow endpoint never end, and the
    /// others at once. Returns the positions of all that started.
    fn list_started(
        endpoint_count: usize,
        demand_class: DemandClass,
        endpoint_indexes: &[Option<usize>],
    ) -> Vec<u128> {
        let mut queue = LoadQueue::new(endpoint_count);
        let create_load = |(id, &endpoint_index)| Load {
            id,
            demand_class,
            is_large: true,
            endpoint_index,
        };
        queue.pending = (0..).zip(endpoint_indexes).map(create_load).collect();
        let start_next = || {
            let load = queue.pending.remove(queue.find_next(|_| 64)?)?;
            if load.endpoint_index == SLOW_ENDPOINT {
                queue.running.insert(load.id, load);
            }
            Some(load.id)
        };
        std::iter::from_fn(start_next).collect()
    }

    #[test]
    fn loads_from_other_endpoints_overtake_those_of_a_slow_one() {
        let endpoint_indexes = Vec::from_iter((0..2000).map(|index| Some(index % 20)));
        let expected = Vec::from_iter((0..2000).filter(|id| id % 20 != 0 || *id <= 20));
        let actual = list_started(20, DemandClass::Large, &endpoint_indexes);
        assert_eq!(actual, expected);
    }

    #[test]
    fn load_that_reads_earlier_resources_overtakes_none() {
        let slow = SLOW_ENDPOINT;
        let endpoint_indexes = [slow, slow, None, slow, None, Some(1)];
        let actual = list_started(20, DemandClass::Large, &endpoint_indexes);
        assert_eq!(actual, [0, 1, 2, 5]);
    }

    #[test]
    fn single_endpoint_and_small_demand_may_take_all_slots() {
        for (endpoint_count, class) in [(1, DemandClass::Large), (20, DemandClass::Small)] {
            let started = list_started(endpoint_count, class, &[SLOW_ENDPOINT; 30]);
            assert_eq!(started.len(), MAX_LARGE_LOAD_COUNT);
        }
    }
}
