//! Makes the query nodes stop serving a dropped table, also those that cannot read its head.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stagedex_core::Result;

use crate::peer::Peer;
use crate::peers::Peers;
use crate::protocol::Request;
use crate::publisher::broadcast_request;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const REGISTRATION_CHECK_INTERVAL: Duration = Duration::from_secs(2);

impl Peers {
    /// Tells the live nodes once that `incarnation` of `table` was dropped.
    pub fn announce_drop(&self, table: &str, incarnation: u64) {
        let table = table.into();
        broadcast_request(self, Request::InvalidateIncarnation { table, incarnation });
    }

    /// Tells every node that may still be running that `table` was dropped. Returns the URLs of
    /// those that have not confirmed it after `timeout`.
    pub async fn confirm_drop(
        self: &Arc<Self>,
        table: &str,
        timeout: Duration,
    ) -> Result<BTreeSet<String>> {
        // A listing has no checksum, so a damaged one can hide a node.
        futures::try_join!(self.discover_peers(), self.discover_peers())?;
        let request = &Request::InvalidateTable(table.into());
        let confirmations = self.list_known_peers().into_iter().map(async |peer| {
            let delivery = async {
                tokio::select! {
                    biased;
                    () = self.deliver_request(&peer, request) => {}
                    () = self.wait_until_unregistered(&peer) => {}
                }
            };
            let is_delivered = self
                .environment()
                .timeout(timeout, delivery)
                .await
                .is_some();
            (!is_delivered).then(|| peer.address.url.clone())
        });
        Ok(join_all(confirmations)
            .await
            .into_iter()
            .flatten()
            .collect())
    }

    /// Returns once `peer` has answered `request`, or another process has.
    async fn deliver_request(&self, peer: &Peer, request: &Request) {
        let environment = self.environment();
        while !peer.is_replaced() {
            let attempt = peer.send_request::<()>(request, false);
            if environment.timeout(REQUEST_TIMEOUT, attempt).await == Some(Ok(())) {
                return;
            }
            environment.sleep(RETRY_DELAY).await;
        }
    }

    async fn wait_until_unregistered(&self, peer: &Peer) {
        // Most nodes answer within this delay, which saves the requests to the store.
        self.environment().sleep(RETRY_DELAY).await;
        while self.measure_registration(peer).await != Ok(Duration::ZERO) {
            self.environment().sleep(REGISTRATION_CHECK_INTERVAL).await;
        }
    }
}
