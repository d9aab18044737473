//! Reads of the intermediate files that other workers hold: one HTTP request for each range.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::routing::post;
use bytes::Bytes;
use stagedex_core::{Error, Result};
use stagedex_worker::HeldFiles;

use super::NodeClient;
use super::node_client::read_message;
use crate::http::ApiResult;

const HELD_FILE_PATH: &str = internal_path!("held-file");
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A holder is lost after this many probes in a row have failed, which takes about 2 s. Probes are
/// counted, rather than time, so that a pause of the reader does not look like one of the holder.
const MAX_FAILED_PROBE_COUNT: u32 = 4;

pub(crate) fn create_held_file_routes(files: Arc<HeldFiles>) -> Router {
    let router = Router::new().route(HELD_FILE_PATH, post(read_held_file));
    router.with_state(files)
}

async fn read_held_file(State(files): State<Arc<HeldFiles>>, body: Body) -> ApiResult<Body> {
    let buffers = files.answer_request(&read_message(body).await?)?;
    let buffers = futures::stream::iter(buffers.map(Ok::<_, Infallible>));
    Ok(Body::from_stream(buffers))
}

pub(super) async fn request_held_file(
    client: &NodeClient,
    url: &str,
    request: Bytes,
) -> Result<Bytes> {
    let send = || client.send_message(url, HELD_FILE_PATH, request.clone());
    // One broken connection must not cost a recomputation.
    let send_twice = async {
        match send().await {
            Err(_) => send().await,
            response => response,
        }
    };
    tokio::select! {
        biased;
        response = send_twice => response,
        () = wait_for_silence(client, url) => {
            Err(Error::unavailable(format!("node {url} does not answer")))
        }
    }
}

async fn wait_for_silence(client: &NodeClient, url: &str) {
    let mut failed_count = 0;
    while failed_count < MAX_FAILED_PROBE_COUNT {
        tokio::time::sleep(PROBE_INTERVAL).await;
        failed_count = match client.is_responsive(url).await {
            true => 0,
            false => failed_count + 1,
        };
    }
}
