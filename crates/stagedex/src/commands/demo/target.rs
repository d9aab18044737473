//! The nodes that receive a benchmark's queries, and a minimal HTTP/1.1 client for them.
//!
//! [`Client`] spends several times as much CPU on a request, which the measured nodes would lack.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::{Buf, Bytes, BytesMut};
use futures::future::join_all;
use parking_lot::Mutex;
use reqwest::Url;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, watch};

use crate::client::Client;

/// Stays below the number of ephemeral ports. A request beyond it waits, and the wait is measured.
const MAX_CONNECTION_COUNT: usize = 12_000;
/// For all nodes together. A backlog that moves between nodes would otherwise leave each of them
/// thousands of idle connections, and the process without file descriptors.
const MAX_IDLE_CONNECTION_COUNT: usize = 4000;
const READ_BUFFER_BYTES: usize = 2048;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    Ready,
    NotReady,
    Unreachable,
}

pub struct Response {
    /// The node that answered.
    pub address: Arc<str>,
    pub status: u16,
    pub body: Bytes,
}

struct Endpoint {
    address: Arc<str>,
    /// The head of a query, up to the value of `Content-Length`.
    head: String,
    probe_request: String,
    health: watch::Sender<Health>,
    idle_connections: Mutex<Vec<TcpStream>>,
    max_idle_count: usize,
}

impl Endpoint {
    async fn send_request(&self, request: &[u8]) -> Result<(u16, Bytes)> {
        let mut connection = match self.take_idle_connection() {
            Some(connection) => connection,
            None => {
                let connection = TcpStream::connect(&*self.address).await?;
                connection.set_nodelay(true)?;
                connection
            }
        };
        connection.write_all(request).await?;
        let response = read_response(&mut connection).await?;
        let mut connections = self.idle_connections.lock();
        if connections.len() < self.max_idle_count {
            connections.push(connection);
        }
        Ok(response)
    }

    async fn send_query(&self, body: &[u8]) -> Result<Response> {
        let length = format!("{}\r\n\r\n", body.len());
        let request = [self.head.as_bytes(), length.as_bytes(), body].concat();
        let mut health = self.health.subscribe();
        let response = tokio::select! {
            response = self.send_request(&request) => response,
            _ = health.wait_for(|health| *health == Health::Unreachable) => {
                Err(anyhow!("/readyz does not respond"))
            }
        };
        let address = self.address.clone();
        let (status, body) = response.with_context(|| address.clone())?;
        Ok(Response {
            address,
            status,
            body,
        })
    }

    async fn update_health(&self) {
        let probe = self.send_request(self.probe_request.as_bytes());
        let health = match tokio::time::timeout(PROBE_TIMEOUT, probe).await {
            Ok(Ok((200, _))) => Health::Ready,
            // A node that has closed its listener still completes its running queries.
            Ok(_) => Health::NotReady,
            Err(_) => Health::Unreachable,
        };
        self.health
            .send_if_modified(|old| std::mem::replace(old, health) != health);
    }

    /// Skips the connections that the node has closed.
    fn take_idle_connection(&self) -> Option<TcpStream> {
        let mut connections = self.idle_connections.lock();
        std::iter::from_fn(|| connections.pop()).find(|connection| {
            let result = connection.try_read(&mut [0]);
            result.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
        })
    }
}

/// Sends queries of one table to several nodes in turn.
pub struct Target {
    endpoints: Vec<Endpoint>,
    follows_readiness: bool,
    request_count: AtomicUsize,
    failover_count: AtomicUsize,
    connection_permits: Semaphore,
}

impl Target {
    /// Targets every URL of `client`.
    pub fn new(client: &Client, table: &str) -> Result<Self> {
        let authorization = client
            .get_api_key()
            .map(|key| format!("Authorization: Bearer {}\r\n", key.expose()))
            .unwrap_or_default();
        let create_endpoint = |url: &Url| {
            ensure!(url.scheme() == "http", "query load needs http URLs: {url}");
            let host = url.host_str().unwrap_or_default();
            let address = format!("{host}:{}", url.port().unwrap_or(80));
            let path = url.path().trim_end_matches('/');
            let head = format!(
                "POST {path}/v1/tables/{table}/query HTTP/1.1\r\nHost: {address}\r\n\
                 {authorization}Content-Type: application/json\r\nContent-Length: "
            );
            Ok(Endpoint {
                probe_request: format!("GET {path}/readyz HTTP/1.1\r\nHost: {address}\r\n\r\n"),
                health: watch::Sender::new(Health::Ready),
                address: address.into(),
                head,
                idle_connections: Mutex::default(),
                max_idle_count: MAX_IDLE_CONNECTION_COUNT.div_ceil(client.get_urls().len()),
            })
        };
        let endpoints = client.get_urls().iter().map(create_endpoint);
        Ok(Self {
            endpoints: endpoints.collect::<Result<_>>()?,
            follows_readiness: false,
            request_count: AtomicUsize::new(0),
            failover_count: AtomicUsize::new(0),
            connection_permits: Semaphore::new(MAX_CONNECTION_COUNT),
        })
    }

    /// From now on acts as a load balancer: sends queries only to nodes that pass `/readyz`, and
    /// repeats a query on another node if its connection fails. It never repeats one that got a
    /// response. Returns once a node is ready.
    pub async fn follow_readiness(mut self) -> Arc<Self> {
        self.follows_readiness = true;
        loop {
            join_all(self.endpoints.iter().map(Endpoint::update_health)).await;
            if self.choose_endpoint(None).is_some() {
                break;
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
        let target = Arc::new(self);
        for index in 0..target.endpoints.len() {
            let target = Arc::downgrade(&target);
            tokio::spawn(async move {
                while let Some(target) = target.upgrade() {
                    tokio::time::sleep(PROBE_INTERVAL).await;
                    target.endpoints[index].update_health().await;
                }
            });
        }
        target
    }

    /// Returns the number of queries that were repeated on another node.
    pub fn get_failover_count(&self) -> usize {
        self.failover_count.load(Relaxed)
    }

    fn choose_endpoint(&self, excluded_address: Option<&str>) -> Option<&Endpoint> {
        let is_eligible = |endpoint: &&Endpoint| {
            *endpoint.health.borrow() == Health::Ready
                && excluded_address != Some(&endpoint.address)
        };
        let endpoints = Vec::from_iter(self.endpoints.iter().filter(is_eligible));
        let request_index = self.request_count.fetch_add(1, Relaxed);
        Some(endpoints[request_index.checked_rem(endpoints.len())?])
    }

    pub async fn send_query(&self, body: &[u8]) -> Result<Response> {
        let _permit = self.connection_permits.acquire().await?;
        let endpoint = self.choose_endpoint(None).context("no node is ready")?;
        let response = endpoint.send_query(body).await;
        if response.is_err()
            && self.follows_readiness
            && let Some(other) = self.choose_endpoint(Some(&endpoint.address))
        {
            self.failover_count.fetch_add(1, Relaxed);
            return other.send_query(body).await;
        }
        response
    }
}

async fn read_response(connection: &mut TcpStream) -> Result<(u16, Bytes)> {
    let mut buffer = BytesMut::new();
    let mut read_more = async |buffer: &mut BytesMut| {
        buffer.reserve(READ_BUFFER_BYTES);
        let length = connection.read_buf(buffer).await?;
        ensure!(length > 0, "the node closed the connection");
        Ok(())
    };
    let (status, body_length) = loop {
        read_more(&mut buffer).await?;
        if let Some(head) = take_head(&mut buffer)? {
            break head;
        }
    };
    while buffer.len() < body_length {
        read_more(&mut buffer).await?;
    }
    Ok((status, buffer.freeze()))
}

/// Removes a complete response head from `buffer`, and returns its status and body length.
fn take_head(buffer: &mut BytesMut) -> Result<Option<(u16, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_length) = response.parse(buffer)? else {
        return Ok(None);
    };
    let mut headers = response.headers.iter();
    let header = headers.find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let value = header.context("the response has no Content-Length")?.value;
    let head = (
        response.code.unwrap_or_default(),
        str::from_utf8(value)?.parse()?,
    );
    buffer.advance(head_length);
    Ok(Some(head))
}
