//! The leader's side of the prefetch: it sends a build's files to every query node.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use stagedex_core::{ErrorKind, FileRef, IndexSpec, Result, Segment, codec};
use stagedex_storage::Store;
use stagedex_table::NewRows;

use super::list_query_nodes;
use super::protocol::{PeerRequest, send_request};
use crate::PeerTransport;

/// A commit does not wait for a node that takes longer than this to answer a ping.
const PING_TIMEOUT: Duration = Duration::from_millis(500);

/// Files that a build will publish.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PrefetchRequest {
    pub table: String,
    /// Finished segments.
    pub segments: Vec<(Arc<IndexSpec>, Arc<Segment>)>,
}

/// What a running build has finished since its last announcement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BuildAnnouncement {
    pub finished: PrefetchRequest,
    /// Accepted files of unfinished segments, for each index.
    pub files: Vec<(Arc<IndexSpec>, Vec<FileRef>)>,
}

/// Asks every query node to load its share of a build's files, and returns when those that are
/// alive have done so, or after `timeout`. It fails only if a node finds a file damaged.
pub async fn prefetch_segments(
    store: &Store,
    transport: &dyn PeerTransport,
    request: PrefetchRequest,
    timeout: Duration,
) -> Result<()> {
    send_to_all_nodes(store, transport, &PeerRequest::Prefetch(request), timeout).await
}

/// Asks every query node to start loading its share of `announcement`, and does not wait for that.
pub async fn announce_build_files(
    store: &Store,
    transport: &dyn PeerTransport,
    announcement: BuildAnnouncement,
) {
    let request = PeerRequest::Announce(announcement);
    drop(send_to_all_nodes(store, transport, &request, PING_TIMEOUT).await);
}

/// Asks every query node to index `rows`, which are about to be added to `table`, and returns when those
/// that are alive have done so, or after `timeout`.
pub async fn prefetch_fragments(
    store: &Store,
    transport: &dyn PeerTransport,
    table: &str,
    rows: NewRows,
    timeout: Duration,
) {
    let request = PeerRequest::PrefetchFragments(table.into(), rows);
    drop(send_to_all_nodes(store, transport, &request, timeout).await);
}

async fn send_to_all_nodes(
    store: &Store,
    transport: &dyn PeerTransport,
    request: &PeerRequest,
    timeout: Duration,
) -> Result<()> {
    let (environment, request) = (store.environment(), &codec::encode(request));
    let send_to_node = |url: String| async move {
        let wait_until_silent = async {
            let ping = || send_request(transport, &url, codec::encode(&PeerRequest::Ping));
            while let Some(Ok(_)) = environment.timeout(PING_TIMEOUT, ping()).await {
                environment.sleep(PING_TIMEOUT).await;
            }
        };
        let response = tokio::select! {
            biased;
            response = send_request(transport, &url, request.clone()) => response,
            () = wait_until_silent => return Ok(()),
        };
        if let Ok(Err(error)) = response {
            tracing::warn!(url, %error, "a query node did not prefetch a build's files");
            if matches!(error.kind, ErrorKind::DamagedFile { .. }) {
                return Err(error);
            }
        }
        Ok(())
    };
    let send = async {
        let nodes = list_query_nodes(store).await.unwrap_or_default();
        try_join_all(nodes.into_iter().map(|node| send_to_node(node.url))).await
    };
    let result = environment.timeout(timeout, send).await;
    result.transpose().map(drop)
}
