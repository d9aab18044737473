//! Loads whole index files before queries need them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stagedex_core::{FileRef, Result};

use super::lru::{EvictionPolicy, IDLE_TIME, Redundancy};
use super::objects::get_opened_file_key;
use super::{Cache, WaitForStep, get_file_key};

impl Cache {
    /// Loads a file that queries depend on. It evicts rows, idle entries and redundant replicas.
    /// Returns whether the file fits.
    pub fn prefetch_into_memory(
        &self,
        file: &FileRef,
        wait_for_step: WaitForStep<'_>,
    ) -> Result<bool> {
        let policy = EvictionPolicy {
            min_idle_time: Duration::ZERO,
            min_priority_idle_time: IDLE_TIME,
            evicts_replicas: true,
        };
        self.load_whole_file(file, policy, wait_for_step)
    }

    /// Loads a file that another node also holds, if all of it fits. Without `may_evict`, it takes
    /// only free memory.
    pub fn prefetch_replica(
        &self,
        file: &FileRef,
        redundancy: Redundancy,
        may_evict: bool,
        wait_for_step: WaitForStep<'_>,
    ) -> Result<bool> {
        let policy = match redundancy {
            _ if !may_evict => EvictionPolicy::after(Duration::MAX),
            Redundancy::Spare => EvictionPolicy::after(IDLE_TIME),
            _ => EvictionPolicy {
                min_idle_time: Duration::ZERO,
                ..EvictionPolicy::after(IDLE_TIME)
            },
        };
        let has_room =
            self.is_file_loaded(file) || self.memory.make_room(file.content_length, policy);
        Ok(has_room && self.load_whole_file(file, policy, wait_for_step)?)
    }

    /// Sets the eviction order of `file` and of the object that is opened from it.
    pub fn set_redundancy(&self, file: &FileRef, redundancy: Redundancy) {
        for key in [get_file_key(file), get_opened_file_key(file)] {
            if let Some(entry) = self.memory.get(key) {
                entry.redundancy.store(redundancy as u8, Relaxed);
            }
        }
    }
}
