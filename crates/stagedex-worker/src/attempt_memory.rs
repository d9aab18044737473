//! The memory of one attempt, which grows when its rows are larger than its plan assumed.
//!
//! If other attempts hold the missing memory, the run fails, frees what it holds, and starts again
//! once all of it is free.

use std::sync::Arc;

use parking_lot::Mutex;
use stagedex_core::memory::{MemoryAccount, MemoryPool};
use stagedex_core::{Error, ErrorKind, Result};

use crate::memory::{MIB, MemoryBudget, Reservation};

#[derive(Default)]
struct State {
    task_bytes: u64,
    overhead_bytes: u64,
    reservation: Option<Reservation>,
    is_exclusive: bool,
    needs_restart: bool,
    restart_count: u32,
}

pub(crate) struct AttemptMemory(Mutex<State>);

impl AttemptMemory {
    pub fn new(task_bytes: u64, overhead_bytes: u64) -> Self {
        Self(Mutex::new(State {
            task_bytes,
            overhead_bytes,
            ..State::default()
        }))
    }

    /// Waits until the memory that the attempt has asked for so far is reserved.
    pub async fn start_run(&self, budget: &Arc<MemoryBudget>) -> Result<()> {
        let bytes = self.0.lock().count_bytes();
        let reservation = budget.reserve_memory(bytes).await?;
        self.0.lock().reservation = Some(reservation);
        Ok(())
    }

    /// Frees the reservation, and returns whether the run lacked memory.
    pub fn finish_run(&self) -> bool {
        let mut state = self.0.lock();
        state.reservation = None;
        state.restart_count += u32::from(state.needs_restart);
        std::mem::take(&mut state.needs_restart)
    }

    pub fn get_restart_count(&self) -> u32 {
        self.0.lock().restart_count
    }

    /// Raises the memory of the index type's own data to at least `bytes`.
    pub fn require_task_bytes(&self, bytes: u64) -> Result<()> {
        let mut state = self.0.lock();
        state.task_bytes = state.task_bytes.max(bytes);
        state.grow_reservation()
    }

    /// Raises the memory of the attempt's thread and scans to at least `bytes`.
    pub fn require_overhead_bytes(&self, bytes: u64) -> Result<()> {
        let mut state = self.0.lock();
        state.overhead_bytes = state.overhead_bytes.max(bytes);
        state.grow_reservation()
    }

    /// Returns the memory that this run may use for its own data.
    pub fn get_task_bytes(&self) -> u64 {
        self.0.lock().task_bytes
    }

    /// Whether the attempt needs all of the worker's memory, that of its caches included.
    pub fn is_exclusive(&self) -> bool {
        self.0.lock().is_exclusive
    }

    /// Fails with `TooLarge` unless the worker can hold `bytes` of the task's own data, beside the
    /// attempt's thread and scans.
    pub fn check_task_bytes(&self, bytes: u64) -> Result<()> {
        let state = self.0.lock();
        state.check_total_bytes(bytes + state.overhead_bytes)
    }

    /// Returns an account with all of the worker's memory, unless the worker can hold `max_bytes` of the
    /// task's own data. The attempt has then reserved the whole capacity, so no other one allocates.
    pub fn create_account(&self, max_bytes: u64) -> Result<Option<MemoryAccount>> {
        if self.check_task_bytes(max_bytes).is_ok() {
            return Ok(None);
        }
        let state = self.0.lock();
        // A coordinator's executor shares its process, whose other memory does not count.
        let process_bytes = MemoryPool::get_allocated_bytes();
        let other_bytes = process_bytes.saturating_sub(state.overhead_bytes);
        let limit_bytes = state.get_budget()?.get_allocatable_bytes() + other_bytes;
        Ok(Some(MemoryPool::create_exclusive_account(limit_bytes)))
    }

    /// Whether a reservation can cover `bytes` of the task's own data, beside the attempt's thread and
    /// scans. [`Self::require_task_bytes`] also accepts more, and then reserves the whole capacity.
    pub fn can_reserve_task_bytes(&self, bytes: u64) -> Result<bool> {
        let state = self.0.lock();
        Ok(bytes + state.overhead_bytes <= state.get_budget()?.get_capacity_bytes())
    }

    /// Like [`Self::require_overhead_bytes`], but never exceeds the worker's limit. Beyond the
    /// worker's capacity, the attempt restarts alone and with only `min_task_bytes`.
    pub fn fit_overhead_bytes(&self, bytes: u64, min_task_bytes: u64) -> Result<()> {
        let mut state = self.0.lock();
        let capacity_bytes = state.get_budget()?.get_capacity_bytes();
        let min_task_bytes = min_task_bytes.min(state.task_bytes);
        state.check_total_bytes(min_task_bytes + bytes)?;
        if state.task_bytes + bytes > capacity_bytes && !state.is_exclusive {
            (state.task_bytes, state.overhead_bytes) = (min_task_bytes, capacity_bytes);
            state.is_exclusive = true;
            return Err(state.request_restart());
        }
        state.overhead_bytes = state.overhead_bytes.max(bytes);
        state.grow_reservation()
    }
}

impl State {
    fn get_budget(&self) -> Result<&MemoryBudget> {
        let budget = self.reservation.as_ref().map(Reservation::budget);
        budget.ok_or_else(|| Error::internal("the attempt is not running"))
    }

    /// Fails with `TooLarge` if `bytes` exceed what the attempt may use even alone.
    fn check_total_bytes(&self, bytes: u64) -> Result<()> {
        let max_bytes = self.get_budget()?.get_exclusive_bytes();
        if bytes <= max_bytes {
            return Ok(());
        }
        let message = format!(
            "the task needs {} MiB, but this worker's --memory-limit leaves it {} MiB",
            bytes.div_ceil(MIB),
            max_bytes / MIB
        );
        Err(Error::new(ErrorKind::TooLarge, message))
    }

    fn count_bytes(&self) -> u64 {
        self.task_bytes + self.overhead_bytes
    }

    fn grow_reservation(&mut self) -> Result<()> {
        let bytes = self.count_bytes();
        if self
            .reservation
            .as_mut()
            .is_some_and(|reservation| reservation.try_grow(bytes))
        {
            return Ok(());
        }
        Err(self.request_restart())
    }

    fn request_restart(&mut self) -> Error {
        self.needs_restart = true;
        let bytes = self.count_bytes();
        let message = format!("the attempt restarts once {bytes} bytes of memory are free");
        Error::new(ErrorKind::Cancelled, message)
    }
}
