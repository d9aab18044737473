//! Bounds what request bodies and large responses hold, and takes it back from clients that have stalled.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use axum::body::{Body, HttpBody};
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result};
use tokio_util::sync::CancellationToken;

/// A client that moves less than one chunk in this time has stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const CHUNK_BYTES: usize = 64 << 10;
/// The socket's buffer takes a smaller response at once.
const MIN_LARGE_RESPONSE_BYTES: u64 = 256 << 10;

type Chunks = stream::BoxStream<'static, Result<Bytes>>;

/// One client's part of a [`TransferBudget`].
pub(crate) struct Transfer {
    size: AtomicU64,
    /// The sum of the sizes of the budget's transfers.
    used: Arc<AtomicU64>,
    /// When the last chunk moved. `None` once the transfer no longer depends on the client.
    progress_time: Mutex<Option<Instant>>,
    /// The rest of a response.
    content: Mutex<Bytes>,
    aborted: CancellationToken,
}

impl Transfer {
    /// Records the progress of `body`, and fails if the transfer is aborted.
    pub fn track_upload(self: Arc<Self>, body: Chunks) -> Chunks {
        Box::pin(stream::try_unfold(
            (self, body, 0),
            |(transfer, mut body, length)| async move {
                let chunk = transfer.aborted.run_until_cancelled(body.next()).await;
                let Some(chunk) = chunk.ok_or_else(create_abort_error)?.transpose()? else {
                    *transfer.progress_time.lock() = None;
                    return Ok(None);
                };
                let length = length + chunk.len();
                if length >= CHUNK_BYTES {
                    *transfer.progress_time.lock() = Some(Instant::now());
                }
                Ok(Some((chunk, (transfer, body, length % CHUNK_BYTES))))
            },
        ))
    }

    fn is_stalled(&self) -> bool {
        let progress_time = *self.progress_time.lock();
        progress_time.is_some_and(|time| time.elapsed() >= STALL_TIMEOUT)
    }

    fn abort_transfer(&self) {
        self.aborted.cancel();
        *self.content.lock() = Bytes::new();
        self.release_size();
    }

    fn release_size(&self) {
        self.used.fetch_sub(self.size.swap(0, Relaxed), Relaxed);
    }

    /// Returns a copy, so that the connection's buffer does not keep the whole response.
    fn take_chunk(&self) -> Option<Result<Bytes>> {
        let mut content = self.content.lock();
        if self.aborted.is_cancelled() {
            return Some(Err(create_abort_error()));
        }
        *self.progress_time.lock() = Some(Instant::now());
        let length = content.len().min(CHUNK_BYTES);
        (length > 0).then(|| Ok(Bytes::copy_from_slice(&content.split_to(length))))
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.release_size();
    }
}

fn create_abort_error() -> Error {
    Error::unavailable("the client stalled, and another needed its room")
}

pub(super) struct TransferBudget {
    capacity: u64,
    /// It increases only under the lock of `transfers`.
    used: Arc<AtomicU64>,
    /// Those that depend on their clients, the oldest first.
    transfers: Mutex<Vec<Weak<Transfer>>>,
}

impl TransferBudget {
    pub fn new(capacity: u64) -> Self {
        Self {
            capacity,
            used: Arc::default(),
            transfers: Mutex::default(),
        }
    }

    pub fn get_used_size(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// Returns `None` if there is no room; see [`Self::grow_transfer`].
    pub fn start_transfer(&self, size: u64) -> Option<Arc<Transfer>> {
        let transfer = Arc::new(Transfer {
            size: AtomicU64::new(0),
            used: self.used.clone(),
            progress_time: Mutex::new(Some(Instant::now())),
            content: Mutex::default(),
            aborted: CancellationToken::new(),
        });
        self.grow_transfer(&transfer, size)?;
        let is_waiting =
            |it: Arc<Transfer>| it.progress_time.lock().is_some() && !it.aborted.is_cancelled();
        let mut transfers = self.transfers.lock();
        transfers.retain(|it| it.upgrade().is_some_and(is_waiting));
        transfers.push(Arc::downgrade(&transfer));
        Some(transfer)
    }

    /// Aborts other stalled transfers, the oldest first, until `transfer` fits with `size`. Any size
    /// fits by itself. Returns `None` if there is no room.
    pub fn grow_transfer(&self, transfer: &Arc<Transfer>, size: u64) -> Option<()> {
        let transfers = self.transfers.lock();
        let old_size = transfer.size.load(Relaxed);
        let added_size = size.saturating_sub(old_size);
        let mut stalled = transfers
            .iter()
            .filter_map(Weak::upgrade)
            .filter(|other| !Arc::ptr_eq(other, transfer) && other.is_stalled());
        let is_full = |used| added_size > 0 && used > old_size && used + added_size > self.capacity;
        while is_full(self.used.load(Relaxed)) {
            stalled.next()?.abort_transfer();
        }
        transfer.size.fetch_add(added_size, Relaxed);
        self.used.fetch_add(added_size, Relaxed);
        Some(())
    }

    pub fn abort_stalled_transfers(&self) {
        let transfers = self.transfers.lock();
        let transfers = transfers.iter().filter_map(Weak::upgrade);
        for transfer in transfers.filter(|it| it.is_stalled()) {
            transfer.abort_transfer();
        }
    }

    /// Charges the bytes of a large `response` until its client has read them.
    pub async fn track_response(&self, response: Response) -> Result<Response> {
        let size_bytes = response.body().size_hint().exact().unwrap_or(0);
        if size_bytes < MIN_LARGE_RESPONSE_BYTES {
            return Ok(response);
        }
        let transfer = self.start_transfer(size_bytes).ok_or_else(|| {
            let capacity = self.capacity;
            let message =
                format!("the responses that are being sent would exceed {capacity} bytes");
            Error::new(ErrorKind::Overloaded, message)
        })?;
        let (mut head, body) = response.into_parts();
        let content = axum::body::to_bytes(body, usize::MAX).await;
        *transfer.content.lock() = content.map_err(Error::internal)?;
        head.headers.insert(CONTENT_LENGTH, size_bytes.into());
        let chunks = stream::iter(std::iter::from_fn(move || transfer.take_chunk()));
        Ok(Response::from_parts(head, Body::from_stream(chunks)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn stalled_response_is_freed_only_when_another_needs_its_room() {
        let (budget, content) = (TransferBudget::new(2 << 20), Bytes::from(vec![7; 1 << 20]));
        let send =
            async |content: Bytes| budget.track_response(Response::new(content.into())).await;
        let read =
            async |response: Response| axum::body::to_bytes(response.into_body(), 1 << 20).await;
        let first = send(content.clone()).await.unwrap();
        let second = send(content.to_vec().into()).await.unwrap();
        let error = send(content.clone()).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded);
        tokio::time::sleep(STALL_TIMEOUT).await;
        assert!(!content.is_unique());
        let _third = send(content.to_vec().into()).await.unwrap();
        assert!(content.is_unique() && read(first).await.is_err());
        assert_eq!(read(second).await.unwrap(), content);
    }
}
