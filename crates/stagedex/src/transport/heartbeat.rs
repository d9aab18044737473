//! Tells a slow request from a stalled connection: the response has a byte for each interval that
//! the request runs.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::{FutureExt, stream};
use reqwest::Response;
use stagedex_core::{Error, Result};
use tokio::time::timeout;

/// No encoded `Result` starts with it.
const HEARTBEAT: u8 = 0xff;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(12);

/// Returns a body of heartbeats, followed by `content`.
pub(super) async fn send_heartbeats(content: impl Future<Output = Bytes> + Send + 'static) -> Body {
    let mut content = content.boxed();
    if let Ok(bytes) = timeout(HEARTBEAT_INTERVAL, &mut content).await {
        return bytes.into();
    }
    Body::from_stream(stream::unfold(Some(content), async |content| {
        let mut content = content?;
        Some(match timeout(HEARTBEAT_INTERVAL, &mut content).await {
            Ok(bytes) => (Ok::<_, Infallible>(bytes), None),
            Err(_) => (Ok(Bytes::from_static(&[HEARTBEAT])), Some(content)),
        })
    }))
}

/// Fails if `step` of the exchange with `url` outlasts several heartbeats.
pub(super) async fn limit_silence<T>(url: &str, step: impl Future<Output = T>) -> Result<T> {
    timeout(SILENCE_TIMEOUT, step)
        .await
        .map_err(|_| Error::unavailable(format!("node {url} sent nothing for {SILENCE_TIMEOUT:?}")))
}

/// Returns the body of `response` without its heartbeats.
pub(super) async fn skip_heartbeats(url: &str, mut response: Response) -> Result<Bytes> {
    let create_error = |error| Error::unavailable(format!("cannot reach node {url}: {error}"));
    let mut body = Vec::new();
    while let Some(chunk) = limit_silence(url, response.chunk())
        .await?
        .map_err(create_error)?
    {
        body.extend_from_slice(&chunk);
    }
    let start = body.iter().take_while(|&&byte| byte == HEARTBEAT).count();
    Ok(Bytes::from(body).slice(start..))
}
