//! A proxy that gives the file store the latency, and optionally the write limit, of a cloud store.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stagedex::local_cluster::{CommandHook, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const ENDPOINT_VARIABLE: &str = "AWS_ENDPOINT_URL";
const BUFFER_BYTES: usize = 256 << 10;
const REFUSAL: &[u8] =
    b"HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";

#[derive(Default)]
pub(super) struct ProxyState {
    pub latency: Duration,
    /// A write of a head is refused for this long after the previous one.
    pub head_interval: Duration,
    pub request_count: u64,
    head_write_time: Option<Instant>,
}

pub(super) struct StoreProxy {
    address: SocketAddr,
    store_address: OnceLock<String>,
    pub state: Mutex<ProxyState>,
}

impl StoreProxy {
    pub async fn start() -> io::Result<Arc<Self>> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let proxy = Arc::new(Self {
            address: listener.local_addr()?,
            store_address: OnceLock::new(),
            state: Mutex::default(),
        });
        let server = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(server.clone().relay_connection(client));
            }
        });
        Ok(proxy)
    }

    /// Returns a hook that makes every node reach the store through this proxy.
    pub fn create_hook(self: Arc<Self>) -> CommandHook {
        Arc::new(move |process, command| {
            let mut variables = command.get_envs();
            if let Some((_, Some(url))) = variables.find(|(name, _)| *name == ENDPOINT_VARIABLE)
                && process.role != Role::Store
            {
                self.store_address
                    .get_or_init(|| url.to_string_lossy().replace("http://", ""));
                command.env(ENDPOINT_VARIABLE, format!("http://{}", self.address));
            }
        })
    }

    /// Returns the delay of the request that begins with `start`, or `None` to refuse it.
    fn admit_request(&self, start: &[u8]) -> Option<Duration> {
        let mut state = self.state.lock();
        state.request_count += 1;
        let path = start.split(|&byte| byte == b' ').nth(1).unwrap_or_default();
        if start.starts_with(b"PUT ") && String::from_utf8_lossy(path).contains("/heads/") {
            if state
                .head_write_time
                .is_some_and(|time| time.elapsed() < state.head_interval)
            {
                return None;
            }
            state.head_write_time = Some(Instant::now());
        }
        Some(state.latency)
    }

    async fn relay_connection(self: Arc<Self>, mut client: TcpStream) -> io::Result<()> {
        let address = self
            .store_address
            .get()
            .ok_or(io::ErrorKind::NotConnected)?;
        let mut store = TcpStream::connect(address).await?;
        client.set_nodelay(true)?;
        store.set_nodelay(true)?;
        let (mut request, mut response) = (vec![0; BUFFER_BYTES], vec![0; BUFFER_BYTES]);
        // In HTTP/1.1, the client's first bytes after a response start a new request.
        let mut expects_request = true;
        loop {
            let length = tokio::select! {
                length = client.read(&mut request) => {
                    let bytes = &request[..length?];
                    if std::mem::take(&mut expects_request) && !bytes.is_empty() {
                        let Some(latency) = self.admit_request(bytes) else {
                            client.write_all(REFUSAL).await?;
                            return client.read_to_end(&mut request).await.map(drop);
                        };
                        tokio::time::sleep(latency).await;
                    }
                    store.write_all(bytes).await?;
                    bytes.len()
                }
                length = store.read(&mut response) => {
                    let bytes = &response[..length?];
                    expects_request = true;
                    client.write_all(bytes).await?;
                    bytes.len()
                }
            };
            if length == 0 {
                return Ok(());
            }
        }
    }
}
