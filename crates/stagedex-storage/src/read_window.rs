//! Adapts the file reads that are in flight to one endpoint to its speed.
//!
//! Each reader has many reads in flight, and replaces those that end. So the reads of a whole fleet
//! accumulate on its slowest endpoint, which then wastes its bandwidth on reads that time out. Here
//! the excess waits in the reader instead, where it costs the endpoint nothing and no timeout runs.
//! See `journal/slow-endpoint.md`.

use std::num::NonZeroUsize;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use lru::LruCache;
use parking_lot::Mutex;
use stagedex_core::SharedEnvironment;
use tokio::sync::{Semaphore, SemaphorePermit};
use twox_hash::XxHash3_64;

use crate::hedge::ReadProgress;
use crate::retry::Failure;
use crate::store::MAX_LOW_LATENCY_READS;

/// The unit of a window. Reads of one unit have their own, so they never wait for longer ones.
const UNIT_BYTES: u64 = 256 << 10;
/// Also the most that one read takes of its window.
const MIN_WINDOW_UNITS: usize = 8;
const MAX_WINDOW_UNITS: usize = MIN_WINDOW_UNITS * MAX_LOW_LATENCY_READS;
/// A cold query needs hundreds of short reads in one round trip, so only long reads start low.
const INITIAL_LONG_WINDOW_UNITS: usize = 4 * MIN_WINDOW_UNITS;
/// A read is slow if it takes this much longer than its bytes do at [`MIN_BYTES_PER_SECOND`].
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
const MIN_BYTES_PER_SECOND: f64 = 16e6;

/// Windows that are evicted start again at their initial size.
const MAX_WINDOW_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// The windows by endpoint and table. A read that gets no answer holds its part of a window until
/// it times out, which must not delay another table's.
pub(crate) struct WindowMap(Mutex<LruCache<(usize, u64), Arc<ReadWindows>>>);

impl WindowMap {
    pub fn new() -> Self {
        Self(Mutex::new(LruCache::new(MAX_WINDOW_COUNT)))
    }

    /// The first two directories of `path` identify its table.
    pub fn get_windows(&self, endpoint_index: usize, path: &str) -> Arc<ReadWindows> {
        let end = path.match_indices('/').nth(1).map_or(0, |(index, _)| index);
        let key = (endpoint_index, XxHash3_64::oneshot(&path.as_bytes()[..end]));
        let create_windows = || Arc::new(ReadWindows::new());
        self.0.lock().get_or_insert(key, create_windows).clone()
    }
}

/// The windows of one table on one endpoint.
pub(crate) struct ReadWindows {
    short_reads: Window,
    long_reads: Window,
    /// Of all reads that hold a permit.
    progress: ReadProgress,
}

impl ReadWindows {
    fn new() -> Self {
        Self {
            short_reads: Window::new(MAX_LOW_LATENCY_READS),
            long_reads: Window::new(INITIAL_LONG_WINDOW_UNITS),
            progress: ReadProgress::default(),
        }
    }
}

struct Window {
    permits: Semaphore,
    state: Mutex<WindowState>,
}

struct WindowState {
    size_units: usize,
    /// The permits in existence. Those beyond `size_units` are destroyed when their reads end.
    permit_count: usize,
    /// Reads that started earlier say nothing about the present size.
    decrease_time: Duration,
    /// Of the latest successful read, or so far of a longer one that has progressed since.
    read_duration: Duration,
}

impl Window {
    fn new(size_units: usize) -> Self {
        Self {
            permits: Semaphore::new(size_units),
            state: Mutex::new(WindowState {
                size_units,
                permit_count: size_units,
                decrease_time: Duration::ZERO,
                read_duration: Duration::ZERO,
            }),
        }
    }

    fn resize(&self, state: &mut WindowState, size_units: usize) {
        state.size_units = size_units.clamp(MIN_WINDOW_UNITS, MAX_WINDOW_UNITS);
        match state.permit_count.checked_sub(state.size_units) {
            Some(excess_count) => state.permit_count -= self.permits.forget_permits(excess_count),
            None => {
                self.permits
                    .add_permits(state.size_units - state.permit_count);
                state.permit_count = state.size_units;
            }
        }
    }
}

/// What each attempt of one read waits for.
pub(crate) struct ReadQueue<'a> {
    pub windows: Arc<ReadWindows>,
    /// The limit on the sockets of the process. It comes second, so that the reads that wait for a
    /// slow endpoint leave it to the other endpoints.
    pub socket_permits: &'a Semaphore,
    pub length: u64,
    pub environment: &'a SharedEnvironment,
}

impl<'a> ReadQueue<'a> {
    fn get_window(&self) -> &Window {
        match self.length {
            ..=UNIT_BYTES => &self.windows.short_reads,
            _ => &self.windows.long_reads,
        }
    }

    /// Returns how long the endpoint now takes for a read of this kind, without its wait here.
    pub fn get_read_duration(&self) -> Duration {
        self.get_window().state.lock().read_duration
    }

    /// Waits in order of arrival. It fails only if the endpoint sends nothing for `timeout`.
    pub async fn acquire_permit(&'a self, timeout: Duration) -> Result<ReadPermit<'a>, Failure> {
        let window = self.get_window();
        let unit_count = self.length.div_ceil(UNIT_BYTES);
        let unit_count = unit_count.clamp(1, MIN_WINDOW_UNITS as u64) as u32;
        let stall = pin!(
            self.windows
                .progress
                .wait_until_stalled(self.environment, timeout)
        );
        let units = tokio::select! {
            biased;
            units = window.permits.acquire_many(unit_count) => units.ok(),
            () = stall => return Err(Failure::Timeout),
        };
        let mut permit = ReadPermit {
            queue: self,
            window,
            units: units.expect("the semaphore is never closed"),
            socket_permit: None,
            start_time: Duration::ZERO,
        };
        permit.socket_permit = self.socket_permits.acquire().await.ok();
        permit.start_time = self.environment.now();
        Ok(permit)
    }
}

pub(crate) struct ReadPermit<'a> {
    queue: &'a ReadQueue<'a>,
    window: &'a Window,
    units: SemaphorePermit<'a>,
    socket_permit: Option<SemaphorePermit<'a>>,
    start_time: Duration,
}

impl ReadPermit<'_> {
    pub fn record_chunk(&self) {
        self.queue.windows.progress.record_chunk();
        let duration = self.queue.environment.now() - self.start_time;
        let mut state = self.window.state.lock();
        state.read_duration = state.read_duration.max(duration);
    }

    /// A slow attempt halves the reads in flight. Successful ones double a full window in each
    /// round trip.
    pub fn finish(self, is_success: bool) {
        let (window, now) = (self.window, self.queue.environment.now());
        let state = &mut *window.state.lock();
        if is_success {
            state.read_duration = now - self.start_time;
        }
        if self.start_time < state.decrease_time {
            return;
        }
        let used_units =
            (state.permit_count - window.permits.available_permits()).min(state.size_units);
        let transfer_time = self.queue.length as f64 / MIN_BYTES_PER_SECOND;
        if now - self.start_time > MAX_QUEUE_DELAY + Duration::from_secs_f64(transfer_time) {
            state.decrease_time = now;
            window.resize(state, used_units / 2);
        } else if is_success && used_units == state.size_units {
            window.resize(state, used_units + self.units.num_permits());
        }
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        let excess_count = (state.permit_count - state.size_units).min(self.units.num_permits());
        if let Some(excess) = self.units.split(excess_count) {
            excess.forget();
            state.permit_count -= excess_count;
        }
    }
}
