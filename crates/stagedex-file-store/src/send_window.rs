//! Bounds the chunks of long responses that are in this machine's network queue.
//!
//! Hundreds of connections overflow that queue, however their congestion windows shrink. Short
//! responses then wait behind it or are lost. Here long responses take turns instead, one chunk at
//! a time, so each keeps progressing. See `journal/slow-endpoint.md`.

use std::collections::VecDeque;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

/// Fills a link of 1 GB/s whose round trip takes 6 ms.
const MAX_CHUNK_COUNT: usize = 32;
/// The kernel has no notification of acknowledgements.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Frees the window if all of its chunks went to clients that have stopped.
const CHUNK_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns the bytes of a connection that its peer has acknowledged, or `None` if that is unknown.
type CountAcknowledged = Box<dyn Fn(RawFd) -> Option<u64> + Send + Sync>;

struct Chunk {
    socket: RawFd,
    /// The offset of its end in the connection's bytes.
    end_offset: u64,
    send_time: Instant,
}

pub(crate) struct SendWindow {
    permits: Semaphore,
    /// Each has taken a permit. The oldest is first.
    chunks: Mutex<VecDeque<Chunk>>,
    /// Only one of the waiting responses polls.
    poller_lock: tokio::sync::Mutex<()>,
    count_acknowledged: CountAcknowledged,
    chunk_timeout: Duration,
}

impl SendWindow {
    pub fn new() -> Arc<Self> {
        Self::with_counter(Box::new(count_acknowledged_bytes), CHUNK_TIMEOUT)
    }

    fn with_counter(count_acknowledged: CountAcknowledged, chunk_timeout: Duration) -> Arc<Self> {
        Arc::new(Self {
            permits: Semaphore::new(MAX_CHUNK_COUNT),
            chunks: Mutex::default(),
            poller_lock: tokio::sync::Mutex::default(),
            count_acknowledged,
            chunk_timeout,
        })
    }

    /// Returns `None` for a loopback connection, which has no queue. The result must be dropped
    /// before `socket`, whose descriptor may be reused.
    pub fn add_connection(self: &Arc<Self>, socket: &TcpStream) -> Option<Arc<WindowedConnection>> {
        let is_remote = !socket.peer_addr().ok()?.ip().to_canonical().is_loopback();
        is_remote.then(|| {
            Arc::new(WindowedConnection {
                window: self.clone(),
                socket: socket.as_raw_fd(),
            })
        })
    }

    /// The queue is first in, first out, so an acknowledged chunk frees all earlier ones too.
    /// A slow client therefore cannot occupy the window.
    fn release_sent_chunks(&self) {
        let mut chunks = self.chunks.lock();
        let is_sent = |chunk: &Chunk| {
            chunk.send_time.elapsed() >= self.chunk_timeout
                || (self.count_acknowledged)(chunk.socket).is_none_or(|it| it >= chunk.end_offset)
        };
        if let Some(index) = chunks.iter().rposition(is_sent) {
            chunks.drain(..=index);
            self.permits.add_permits(index + 1);
        }
    }

    async fn poll_acknowledgements(&self) -> ! {
        let _guard = self.poller_lock.lock().await;
        loop {
            self.release_sent_chunks();
            sleep(POLL_INTERVAL).await;
        }
    }
}

pub(crate) struct WindowedConnection {
    window: Arc<SendWindow>,
    socket: RawFd,
}

impl WindowedConnection {
    /// Returns the offset at which the next response starts. Its request has acknowledged the last.
    pub fn get_response_offset(&self) -> u64 {
        (self.window.count_acknowledged)(self.socket).unwrap_or(0)
    }

    /// Waits, in order of arrival, until the chunk that ends at `end_offset` may be sent.
    pub async fn wait_for_turn(&self, end_offset: u64) {
        let window = &self.window;
        let permit = tokio::select! {
            biased;
            permit = window.permits.acquire() => permit,
            never = window.poll_acknowledgements() => never,
        };
        permit.expect("the semaphore is never closed").forget();
        window.chunks.lock().push_back(Chunk {
            socket: self.socket,
            end_offset,
            send_time: Instant::now(),
        });
    }
}

impl Drop for WindowedConnection {
    fn drop(&mut self) {
        let mut chunks = self.window.chunks.lock();
        let previous_count = chunks.len();
        chunks.retain(|chunk| chunk.socket != self.socket);
        self.window
            .permits
            .add_permits(previous_count - chunks.len());
    }
}

#[cfg(target_os = "linux")]
fn count_acknowledged_bytes(socket: RawFd) -> Option<u64> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` holds only integers. The kernel writes at most `length` bytes to it, and
    // checks the descriptor.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let pointer = (&raw mut info).cast();
        let status = libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, pointer, &mut length);
        (status == 0).then_some(info.tcpi_bytes_acked)
    }
}

#[cfg(not(target_os = "linux"))]
fn count_acknowledged_bytes(_: RawFd) -> Option<u64> {
    None
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    type AcknowledgedBytes = Arc<Mutex<HashMap<RawFd, u64>>>;

    /// Returns three connections. The first has filled the window, but for one chunk of the second.
    fn fill_window() -> ([WindowedConnection; 3], AcknowledgedBytes) {
        let acknowledged = AcknowledgedBytes::default();
        let counts = acknowledged.clone();
        let count = move |socket| Some(*counts.lock().entry(socket).or_default());
        let window = SendWindow::with_counter(Box::new(count), Duration::MAX);
        let connections = [0, 1, 2].map(|socket| WindowedConnection {
            window: window.clone(),
            socket,
        });
        assert_eq!(send_chunks(&connections[0], 31), 31);
        assert_eq!(send_chunks(&connections[1], usize::MAX), 1);
        (connections, acknowledged)
    }

    /// Sends chunks of one byte until one must wait, and returns their count.
    fn send_chunks(connection: &WindowedConnection, max_count: usize) -> usize {
        connection.window.release_sent_chunks();
        let is_sent = |&offset: &u64| connection.wait_for_turn(offset).now_or_never().is_some();
        (1..).take(max_count).take_while(is_sent).count()
    }

    #[tokio::test]
    async fn acknowledged_chunks_make_room_for_as_many() {
        let (connections, acknowledged) = fill_window();
        acknowledged.lock().insert(0, 5);
        assert_eq!(send_chunks(&connections[2], usize::MAX), 5);
    }

    #[tokio::test]
    async fn stopped_client_holds_the_window_only_until_another_acknowledges() {
        let (connections, acknowledged) = fill_window();
        acknowledged.lock().insert(1, 1);
        assert_eq!(send_chunks(&connections[2], usize::MAX), MAX_CHUNK_COUNT);
    }

    #[tokio::test]
    async fn closed_connection_frees_only_its_own_chunks() {
        let ([_first, second, third], _) = fill_window();
        drop(second);
        assert_eq!(send_chunks(&third, usize::MAX), 1);
    }

    #[tokio::test]
    async fn response_waits_for_stopped_clients_until_the_chunk_timeout() {
        let (chunk_timeout, start_time) = (10 * POLL_INTERVAL, Instant::now());
        let window = SendWindow::with_counter(Box::new(|_| Some(0)), chunk_timeout);
        let connection = WindowedConnection { window, socket: 0 };
        for _ in 0..=MAX_CHUNK_COUNT {
            connection.wait_for_turn(1).await;
        }
        assert!(start_time.elapsed() >= chunk_timeout);
    }

    #[tokio::test]
    #[cfg(target_os = "linux")]
    async fn next_request_acknowledges_all_bytes_of_a_response() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = TcpStream::connect(listener.local_addr().unwrap());
        let mut client = connect.await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        let count_bytes = |socket: &TcpStream| count_acknowledged_bytes(socket.as_raw_fd());
        let initial_bytes = count_bytes(&server).unwrap();
        server.write_all(&[0; 1000]).await.unwrap();
        client.read_exact(&mut [0; 1000]).await.unwrap();
        client.write_u8(0).await.unwrap();
        server.read_u8().await.unwrap();
        assert_eq!(count_bytes(&server), Some(initial_bytes + 1000));
    }
}
