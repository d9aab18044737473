//! Moves a request to another node when one fails or stops responding.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either, select};
use stagedex_core::{Error, ErrorKind, Result};

use crate::peer::Peer;
use crate::peers::Peers;

/// Ends a forwarded request that has no timeout, if its node stays unresponsive.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_secs(60);

/// `Internal` is also the error of a misconfigured node, such as one that the store denies.
fn can_other_node_succeed(error: &Error) -> bool {
    error.is_retryable() || matches!(error.kind, ErrorKind::NotCached | ErrorKind::Internal)
}

/// Returns the result of `attempt`, or of the future of `create_fallback`.
///
/// The fallback starts when `attempt` fails, and then receives its error, or when `hedge` ends. In
/// that case `attempt` keeps running, since its node may only be slow.
pub(crate) async fn run_with_fallback<T, F: Future<Output = Result<T>>>(
    attempt: impl Future<Output = Result<T>>,
    hedge: impl Future<Output = ()>,
    create_fallback: impl FnOnce(Option<&Error>) -> Option<F>,
) -> Result<T> {
    let mut attempt = std::pin::pin!(attempt);
    let error = match select(&mut attempt, std::pin::pin!(hedge)).await {
        Either::Left((Err(error), _)) if can_other_node_succeed(&error) => Some(error),
        Either::Left((result, _)) => return result,
        Either::Right(_) => None,
    };
    let fallback = match (create_fallback(error.as_ref()), error) {
        (None, Some(error)) => return Err(error),
        (None, None) => return attempt.await,
        (Some(fallback), Some(_)) => return fallback.await,
        (Some(fallback), None) => fallback,
    };
    match select(attempt, std::pin::pin!(fallback)).await {
        Either::Left((Err(error), fallback)) if can_other_node_succeed(&error) => fallback.await,
        Either::Right((Err(error), attempt))
            if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Internal) =>
        {
            attempt.await.or(Err(error))
        }
        Either::Left((result, _)) | Either::Right((result, _)) => result,
    }
}

impl Peers {
    /// Calls `send` with the URL of a random query node, and of further ones after a failure, or
    /// after `hedge_delay` without an answer.
    pub async fn forward_request<'a, T: Send + 'a>(
        self: &Arc<Self>,
        hedge_delay: Duration,
        send: &'a (dyn Fn(String) -> BoxFuture<'a, Result<T>> + Sync),
    ) -> Result<T> {
        // The known nodes keep serving while the store is unreachable.
        let _ = self.discover_if_isolated().await;
        let mut peers = self.list_live_peers();
        peers.sort_by_cached_key(|peer| {
            let is_ready = peer
                .get_status()
                .is_some_and(|status| status.accepts_queries());
            let random = self.environment().generate_random();
            (!peer.is_available(), peer.is_suspected(), !is_ready, random)
        });
        self.try_peers(&peers, hedge_delay, send).await
    }

    async fn wait_until_lost(&self, peer: &Peer) {
        while peer.get_outage_duration() < UNRESPONSIVE_TIMEOUT {
            self.environment().sleep(UNRESPONSIVE_TIMEOUT / 8).await;
        }
    }

    fn try_peers<'a, 'b: 'a, T: Send + 'b>(
        &'a self,
        peers: &'a [Arc<Peer>],
        hedge_delay: Duration,
        send: &'b (dyn Fn(String) -> BoxFuture<'b, Result<T>> + Sync),
    ) -> BoxFuture<'a, Result<T>> {
        Box::pin(async move {
            let Some((peer, other_peers)) = peers.split_first() else {
                return Err(Error::unavailable("no query node is running"));
            };
            let hedge = async {
                let suspicion = peer.ping_until(Peer::is_suspected);
                self.environment().timeout(hedge_delay, suspicion).await;
            };
            let attempt = async {
                let url = &peer.address.url;
                match select(
                    send(url.clone()),
                    std::pin::pin!(self.wait_until_lost(peer)),
                )
                .await
                {
                    Either::Left((result, _)) => result,
                    Either::Right(_) => Err(Error::unavailable(format!("{url} does not respond"))),
                }
            };
            run_with_fallback(attempt, hedge, |error| {
                // Nodes share the load evenly, so repeating a refused query multiplies an overload.
                let is_refused = error.is_some_and(|error| error.kind == ErrorKind::Overloaded);
                (!is_refused && !other_peers.is_empty()).then(|| {
                    self.metrics.failovers.inc();
                    self.try_peers(other_peers, hedge_delay, send)
                })
            })
            .await
        })
    }
}
