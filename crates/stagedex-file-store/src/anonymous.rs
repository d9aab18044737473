//! Bounds what clients without a key can hold on a listener. The nodes' listeners use it too.

use std::collections::BTreeMap;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

/// The limit on a request line and its headers.
pub const MAX_REQUEST_HEAD_BYTES: usize = 64 << 10;
/// The limit on connections that are being read, and so hold buffers.
const MAX_CONNECTION_COUNT: usize = 512;
/// The limit on connections that have not been read yet. It exceeds a node's limit on queries.
const MAX_UNREAD_CONNECTION_COUNT: usize = 10_000;
/// The limit on TLS connections that wait between their handshake and their first request.
const MAX_IDLE_TLS_CONNECTION_COUNT: usize = 4096;
/// In the last quarter of the process's file descriptors, each pool holds at most this fraction of all.
const SCARCE_DESCRIPTOR_DIVISOR: u64 = 32;
/// A connection has this long to present a key, however many others arrive.
const MIN_LIFETIME: Duration = Duration::from_millis(500);
/// With TLS, the key follows a handshake, for which the client may be busy with other connections.
const MIN_TLS_LIFETIME: Duration = Duration::from_secs(3);

/// The connections of one listener that have not yet sent a request with a valid key.
pub struct AnonymousConnections {
    ordinary_pools: Pools,
    /// For the connections that arrive while few file descriptors are free.
    scarce_pools: Pools,
}

struct Pools {
    unread: Arc<ConnectionPool>,
    idle_tls: Arc<ConnectionPool>,
    reading: Arc<ConnectionPool>,
}

fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Whether `socket` has one of the last quarter of the process's descriptors. The kernel assigns the
/// lowest free one, so all below it were in use.
pub(crate) fn has_scarce_descriptor(socket: &TcpStream) -> bool {
    socket.as_raw_fd() as u64 >= get_descriptor_limit() / 4 * 3
}

impl AnonymousConnections {
    pub fn new(has_tls: bool) -> Self {
        let min_lifetime = if has_tls {
            MIN_TLS_LIFETIME
        } else {
            MIN_LIFETIME
        };
        let create_pools = |is_scarce| Pools {
            unread: ConnectionPool::new(MAX_UNREAD_CONNECTION_COUNT, MIN_LIFETIME, is_scarce),
            idle_tls: ConnectionPool::new(MAX_IDLE_TLS_CONNECTION_COUNT, min_lifetime, is_scarce),
            reading: ConnectionPool::new(MAX_CONNECTION_COUNT, min_lifetime, is_scarce),
        };
        Self {
            ordinary_pools: create_pools(false),
            scarce_pools: create_pools(true),
        }
    }

    fn choose_pools(&self, socket: &TcpStream) -> &Pools {
        if has_scarce_descriptor(socket) {
            &self.scarce_pools
        } else {
            &self.ordinary_pools
        }
    }

    /// Admits a new connection. At the limit, it waits until it may close the oldest unread one.
    pub async fn admit_connection(&self, socket: &TcpStream) -> UnreadConnection {
        let pools = self.choose_pools(socket);
        UnreadConnection {
            permit: pools.unread.admit_connection().await,
            reading_pool: pools.reading.clone(),
        }
    }

    /// Like [`Self::admit_connection`], for one that has sent nothing since its TLS handshake.
    pub async fn admit_idle_tls_connection(&self, socket: &TcpStream) -> UnreadConnection {
        let pools = self.choose_pools(socket);
        UnreadConnection {
            permit: pools.idle_tls.admit_connection().await,
            reading_pool: pools.reading.clone(),
        }
    }
}

/// A connection that holds no buffer for a request yet.
pub struct UnreadConnection {
    permit: ConnectionPermit,
    reading_pool: Arc<ConnectionPool>,
}

impl UnreadConnection {
    /// Waits for the first byte on `socket`, and for the permit to read it. Returns `None` if the
    /// connection is evicted, or sends nothing within `idle_timeout`.
    pub async fn wait_for_data(
        self,
        socket: &TcpStream,
        idle_timeout: Duration,
    ) -> Option<Arc<ConnectionPermit>> {
        let admission = async {
            match timeout(idle_timeout, socket.peek(&mut [0])).await {
                Ok(Ok(1..)) => Some(Arc::new(self.reading_pool.admit_connection().await)),
                _ => None,
            }
        };
        tokio::select! {
            biased;
            permit = admission => permit,
            () = self.permit.evicted.notified() => None,
        }
    }
}

#[derive(Default)]
struct State {
    next_id: u64,
    /// The time of admission, and the signal to close. The oldest connection is first.
    connections: BTreeMap<u64, (Instant, Arc<Notify>)>,
}

#[derive(Default)]
struct ConnectionPool {
    max_count: usize,
    min_lifetime: Duration,
    /// Whether the limit on file descriptors lowers `max_count`.
    is_scarce: bool,
    state: Mutex<State>,
    /// Admits connections in the order of their arrival, so that a release wakes only one.
    admission_lock: tokio::sync::Mutex<()>,
    released: Notify,
}

impl ConnectionPool {
    fn new(max_count: usize, min_lifetime: Duration, is_scarce: bool) -> Arc<Self> {
        Arc::new(Self {
            max_count,
            min_lifetime,
            is_scarce,
            ..Self::default()
        })
    }

    /// At `max_count`, it waits until it may close the oldest connection.
    async fn admit_connection(self: &Arc<Self>) -> ConnectionPermit {
        let _guard = self.admission_lock.lock().await;
        loop {
            let released = self.released.notified();
            match self.try_admit_connection() {
                Ok(permit) => return permit,
                Err(retry_time) => _ = timeout_at(retry_time, released).await,
            }
        }
    }

    fn try_admit_connection(self: &Arc<Self>) -> Result<ConnectionPermit, Instant> {
        let mut max_count = self.max_count;
        if self.is_scarce {
            max_count =
                max_count.min((get_descriptor_limit() / SCARCE_DESCRIPTOR_DIVISOR) as usize);
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.connections.len() >= max_count
            && let Some(oldest) = state.connections.first_entry()
        {
            let eviction_time = oldest.get().0 + self.min_lifetime;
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
    connections: Arc<ConnectionPool>,
    id: u64,
    evicted: Arc<Notify>,
    is_released: AtomicBool,
}

impl ConnectionPermit {
    /// Runs `connection` until it ends. Returns `None` if it is evicted first.
    pub async fn run_connection<T>(&self, connection: impl Future<Output = T>) -> Option<T> {
        let mut connection = std::pin::pin!(connection);
        tokio::select! {
            biased;
            output = &mut connection => return Some(output),
            () = self.evicted.notified() => {}
        }
        // On a busy server, the key may be read only after the eviction.
        if self.is_released.load(Ordering::Relaxed) {
            return Some(connection.await);
        }
        None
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
