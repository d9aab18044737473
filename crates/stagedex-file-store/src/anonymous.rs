//! Bounds what clients without a key can hold on a listener. The nodes' listeners use it too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// The limit on a request line and its headers.
pub const MAX_REQUEST_HEAD_BYTES: usize = 64 << 10;
const MAX_CONNECTION_COUNT: usize = 512;
/// A connection has this long to present a key, however many others arrive.
const MIN_LIFETIME: Duration = Duration::from_millis(500);

#[derive(Default)]
struct State {
    next_id: u64,
    /// The time of admission, and the signal to close. The oldest connection is first.
    connections: BTreeMap<u64, (Instant, Arc<Notify>)>,
}

/// The connections of one listener that have not yet sent a request with a valid key.
#[derive(Default)]
pub struct AnonymousConnections {
    state: Mutex<State>,
    released: Notify,
}

impl AnonymousConnections {
    /// Admits a new connection. At the limit, it waits until it may close the oldest one.
    pub async fn admit_connection(self: &Arc<Self>) -> Arc<ConnectionPermit> {
        loop {
            let released = self.released.notified();
            match self.try_admit_connection() {
                Ok(permit) => return Arc::new(permit),
                Err(retry_time) => _ = timeout_at(retry_time, released).await,
            }
        }
    }

    fn try_admit_connection(self: &Arc<Self>) -> Result<ConnectionPermit, Instant> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.connections.len() >= MAX_CONNECTION_COUNT
            && let Some(oldest) = state.connections.first_entry()
        {
            let eviction_time = oldest.get().0 + MIN_LIFETIME;
            if now < eviction_time {
                return Err(eviction_time);
            }
            oldest.remove().1.notify_one();
        }
        let (id, evicted) = (state.next_id, Arc::<Notify>::default());
        state.next_id += 1;
        state.connections.insert(id, (now, evicted.clone()));
        Ok(ConnectionPermit {
            connections: self.clone(),
            id,
            evicted,
            is_released: AtomicBool::new(false),
        })
    }
}

/// One connection's part of [`AnonymousConnections`].
pub struct ConnectionPermit {
    connections: Arc<AnonymousConnections>,
    id: u64,
    evicted: Arc<Notify>,
    is_released: AtomicBool,
}

impl ConnectionPermit {
    /// Runs `connection` until it ends or is evicted.
    pub async fn run_connection(&self, connection: impl Future<Output = ()>) {
        tokio::select! {
            () = connection => {}
            () = self.evicted.notified() => {}
        }
    }

    /// Exempts the connection from the limit. Call it when a request has a valid key.
    pub fn release_connection(&self) {
        if !self.is_released.swap(true, Ordering::Relaxed) {
            self.connections.state.lock().connections.remove(&self.id);
            self.connections.released.notify_waiters();
        }
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.release_connection();
    }
}
