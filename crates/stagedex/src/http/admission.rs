//! Bounds the number of concurrent requests and the memory that their bodies can take.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::response::Response;
use bytes::BytesMut;
use futures::{StreamExt, TryStreamExt};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_writer::MAX_GROUPED_BODY_BYTES;

use super::LimitedBody;
use super::extract::DEFAULT_MAX_JSON_BYTES;
use super::transfers::{Transfer, TransferBudget};

/// An upload of under [`MAX_GROUPED_BODY_BYTES`] counts by its length, or by [`MIN_UPLOAD_BYTES`].
const MAX_UPLOAD_COUNT: u64 = 64;
const MIN_UPLOAD_BYTES: u64 = 64 << 10;
const MAX_REQUEST_COUNT: u64 = 8192;
const MAX_UNRESERVED_REQUEST_COUNT: u64 = MAX_REQUEST_COUNT / 8 * 7;
const DEFAULT_REQUEST_BYTES: u64 = 512 << 20;
const DEFAULT_RESPONSE_BYTES: u64 = 1 << 30;

/// Uploads of rows are slow and large, so they have a limit of their own and cannot crowd out
/// queries.
pub(super) struct RequestLimits {
    uploads: TransferBudget,
    requests: TransferBudget,
    /// A request counts once for each started unit of its body that has arrived.
    body_unit_bytes: u64,
    pub responses: Arc<TransferBudget>,
}

/// Marks a request that was admitted to the last eighth of the budget. That is kept for queries that
/// need no store, since all others hold their room throughout an outage.
#[derive(Clone)]
pub(crate) struct ReservedRoom;

/// The right to run one request.
pub(super) struct RequestPermit<'a> {
    responses: &'a TransferBudget,
    _transfer: Arc<Transfer>,
}

impl RequestPermit<'_> {
    pub async fn admit_response(self, response: Response) -> Result<Response> {
        self.responses.track_response(response).await
    }
}

impl Default for RequestLimits {
    fn default() -> Self {
        Self::new(DEFAULT_REQUEST_BYTES, DEFAULT_RESPONSE_BYTES)
    }
}

impl RequestLimits {
    pub fn new(request_bytes: u64, response_bytes: u64) -> Self {
        Self {
            uploads: TransferBudget::new(MAX_UPLOAD_COUNT * MAX_GROUPED_BODY_BYTES),
            requests: TransferBudget::new(MAX_REQUEST_COUNT),
            body_unit_bytes: request_bytes / MAX_REQUEST_COUNT,
            responses: Arc::new(TransferBudget::new(response_bytes)),
        }
    }

    /// Returns the permit to hold while `request` runs. Probes, metrics and the routes between
    /// nodes need none: they must keep working under overload.
    pub async fn admit(
        &self,
        route: Option<&str>,
        request: &mut Request,
    ) -> Result<Option<RequestPermit<'_>>> {
        let Some(route) = route.filter(|route| route.starts_with("/v1/")) else {
            return Ok(None);
        };
        let upload_suffixes = ["/append", "/upsert", "/update", "/parts/{index}"];
        let _transfer = if upload_suffixes.iter().any(|suffix| route.ends_with(suffix)) {
            let length = request.body().size_hint().exact().unwrap_or(u64::MAX);
            let size = length.clamp(MIN_UPLOAD_BYTES, MAX_GROUPED_BODY_BYTES);
            let upload = self.uploads.start_transfer(size).ok_or_else(|| {
                let message = format!(
                    "the node is already receiving {MAX_UPLOAD_COUNT} uploads, or more small ones"
                );
                Error::new(ErrorKind::Overloaded, message)
            })?;
            request.extensions_mut().insert(upload.clone());
            upload
        } else {
            let transfer = self.receive_body(request.body_mut()).await?;
            if self.requests.get_used_size() > MAX_UNRESERVED_REQUEST_COUNT {
                request.extensions_mut().insert(ReservedRoom);
            }
            transfer
        };
        Ok(Some(RequestPermit {
            responses: &self.responses,
            _transfer,
        }))
    }

    /// Replaces `body` with its whole content, which it charges as it arrives.
    async fn receive_body(&self, body: &mut Body) -> Result<Arc<Transfer>> {
        let refuse = || {
            let message = "the node has reached its limit of concurrent requests";
            Error::new(ErrorKind::Overloaded, message)
        };
        let limited_body = LimitedBody::new(std::mem::take(body), DEFAULT_MAX_JSON_BYTES)?;
        let transfer = self.requests.start_transfer(1).ok_or_else(refuse)?;
        let mut chunks = transfer
            .clone()
            .track_upload(limited_body.into_stream().boxed());
        let mut content = BytesMut::new();
        while let Some(chunk) = chunks.try_next().await? {
            let unit_count = ((content.len() + chunk.len()) as u64).div_ceil(self.body_unit_bytes);
            self.requests
                .grow_transfer(&transfer, unit_count)
                .ok_or_else(refuse)?;
            content.extend_from_slice(&chunk);
        }
        *body = content.freeze().into();
        Ok(transfer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn count_admitted(admission: &RequestLimits, route: &str, body_bytes: usize) -> usize {
        let (mut request, mut permits) = (Request::new(vec![0; body_bytes].into()), Vec::new());
        while permits.len() < 10_000
            && let Ok(permit) = admission.admit(Some(route), &mut request).await
        {
            // An unfinished upload would stall after a second, and lose its room.
            if let Some(upload) = request.extensions_mut().remove::<Arc<Transfer>>() {
                let mut chunks = upload.track_upload(futures::stream::empty().boxed());
                assert!(chunks.next().await.is_none());
            }
            permits.push(permit);
        }
        permits.len()
    }

    #[tokio::test]
    async fn limit_depends_on_route_and_body_size() {
        let admission = RequestLimits::default();
        assert_eq!(
            count_admitted(&admission, "/v1/tables/{table}/query", 900).await,
            8192
        );
        assert_eq!(
            count_admitted(&admission, "/v1/tables/{table}/query", 1 << 20).await,
            512
        );
        let count_appends =
            |body_bytes| count_admitted(&admission, "/v1/tables/{table}/append", body_bytes);
        assert_eq!(count_appends(900).await, 2048);
        assert_eq!(count_appends(3 << 20).await, 64);
        assert_eq!(count_admitted(&admission, "/readyz", 0).await, 10_000);
        let small = RequestLimits::new(8 << 20, 0);
        let count_queries =
            |body_bytes| count_admitted(&small, "/v1/tables/{table}/query", body_bytes);
        assert_eq!(count_queries(900).await, 8192);
        assert_eq!(count_queries(1 << 20).await, 8);
    }
}
