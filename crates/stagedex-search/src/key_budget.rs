//! Limits the memory of the long key columns that loads hold while they sort them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use stagedex_core::{Cancellation, Result};

const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Runs one load of any size, and smaller ones of up to `max_bytes` in total. A table runs one load
/// at a time, so that its stalled reads cannot take the whole budget.
#[derive(Default)]
pub(crate) struct KeyBudget {
    max_bytes: u64,
    loads: Mutex<Loads>,
    changed: Condvar,
}

struct Load {
    table: String,
    key_bytes: u64,
}

#[derive(Default)]
struct Loads {
    running: Vec<Arc<Load>>,
    /// In order of arrival.
    waiting: Vec<Arc<Load>>,
}

impl Loads {
    /// Returns the index of the first waiting load that fits beside the running ones.
    fn find_next_index(&self, max_bytes: u64) -> Option<usize> {
        self.waiting.iter().position(|load| {
            let sizes = self.running.iter().chain([load]).map(|it| it.key_bytes);
            self.running.iter().all(|it| it.table != load.table)
                && sizes.clone().sum::<u64>() - sizes.max().unwrap_or(0) <= max_bytes
        })
    }
}

pub(crate) struct KeyPermit<'a> {
    budget: &'a KeyBudget,
    load: Arc<Load>,
}

impl KeyBudget {
    pub fn new(max_bytes: u64) -> Self {
        Self {
            max_bytes,
            ..Self::default()
        }
    }

    /// Blocks until the load may run, or is cancelled.
    pub fn acquire_permit(
        &self,
        table: &str,
        key_bytes: u64,
        cancellation: &Cancellation,
    ) -> Result<KeyPermit<'_>> {
        let table = table.into();
        let load = Arc::new(Load { table, key_bytes });
        // Its destructor locks `self.loads`, so it must be declared before the guard.
        let permit = KeyPermit { budget: self, load };
        let mut loads = self.loads.lock();
        loads.waiting.push(permit.load.clone());
        loop {
            if let Some(index) = loads.find_next_index(self.max_bytes)
                && Arc::ptr_eq(&loads.waiting[index], &permit.load)
            {
                let load = loads.waiting.remove(index);
                loads.running.push(load);
                self.changed.notify_all();
                return Ok(permit);
            }
            cancellation.check()?;
            self.changed
                .wait_for(&mut loads, CANCELLATION_CHECK_INTERVAL);
        }
    }
}

impl Drop for KeyPermit<'_> {
    fn drop(&mut self) {
        let mut loads = self.budget.loads.lock();
        let is_other = |load: &Arc<Load>| !Arc::ptr_eq(load, &self.load);
        loads.running.retain(is_other);
        loads.waiting.retain(is_other);
        self.budget.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use stagedex_core::Error;

    use super::*;

    fn try_acquire<'a>(budget: &'a KeyBudget, table: &str, bytes: u64) -> Option<KeyPermit<'a>> {
        let cancellation = Cancellation::new(|| Err(Error::unavailable("cancelled")));
        budget.acquire_permit(table, bytes, &cancellation).ok()
    }

    #[test]
    fn loads_of_other_tables_run_beside_a_stalled_one_within_the_budget() {
        let budget = KeyBudget::new(10);
        let stalled_permit = try_acquire(&budget, "a", 100).unwrap();
        assert!(try_acquire(&budget, "a", 1).is_none());
        assert!(try_acquire(&budget, "b", 11).is_none());
        let _permit = try_acquire(&budget, "b", 6).unwrap();
        assert!(try_acquire(&budget, "c", 5).is_none());
        assert!(try_acquire(&budget, "c", 4).is_some());
        drop(stalled_permit);
        assert!(try_acquire(&budget, "c", 100).is_some());
    }
}
