//! How many loads run at once beside queries. See `journal/loading-cpu.md`.
//!
//! A low priority does not make many loads harmless. Together they outweigh a query's thread, and
//! one that is preempted while it holds a lock waits for all others before it releases that.

/// Without the reserved slots.
const MAX_LOAD_COUNT: usize = 64;
const MAX_RESERVED_UNIT_SIZE: usize = 8;
/// With the reserved slots.
pub const MAX_RUNNING_LOAD_COUNT: usize = MAX_LOAD_COUNT + 3 * MAX_RESERVED_UNIT_SIZE;
/// Above this utilization by queries, loads get little more than the idle CPU time.
const BUSY_UTILIZATION: f64 = 0.4;

/// In order of priority. Each class has slots that the later ones cannot take.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DemandClass {
    /// Its files are in memory, so it must not wait for reads of a slow store.
    Attached,
    /// Such as a merge, which makes queries cheaper, and must not wait for a rebuild.
    Small,
    Large,
}

pub(crate) fn count_allowed_loads(
    thread_count: usize,
    utilization: f64,
    class: DemandClass,
) -> usize {
    if utilization == 0.0 {
        return MAX_LOAD_COUNT;
    }
    let shared_units = if utilization > BUSY_UTILIZATION { 1 } else { 4 };
    let reserved_units = match class {
        DemandClass::Attached => 3,
        DemandClass::Small => 1,
        DemandClass::Large => 0,
    };
    let unit_size = thread_count.div_ceil(2);
    MAX_LOAD_COUNT.min(unit_size * shared_units)
        + MAX_RESERVED_UNIT_SIZE.min(unit_size) * reserved_units
}

#[cfg(test)]
mod tests {
    use super::DemandClass::{Attached, Large, Small};
    use super::*;

    #[test]
    fn busier_node_runs_fewer_loads_and_keeps_slots_for_small_demands() {
        let count_loads = |utilization| {
            [Large, Small, Attached].map(|class| count_allowed_loads(8, utilization, class))
        };
        assert_eq!(
            [0.0, 0.1, 0.7].map(count_loads),
            [[64; 3], [16, 20, 28], [4, 8, 16]]
        );
    }

    #[test]
    fn node_of_any_size_has_reserved_slots() {
        for thread_count in [1, 8, 32, 256] {
            for utilization in [0.1, 0.7] {
                let counts = [Large, Small, Attached]
                    .map(|class| count_allowed_loads(thread_count, utilization, class));
                assert!(counts.is_sorted_by(|a, b| a < b), "{counts:?}");
            }
        }
    }
}
