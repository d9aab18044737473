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
        self.discover_peers().await?;
        let request = &Request::InvalidateTable(table.into());
        let confirmations = self.list_known_peers().into_iter().map(async |peer| {
            let delivery = self.deliver_request(&peer, request);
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

    /// Returns once `peer` has answered `request`, or is known to have exited.
    async fn deliver_request(&self, peer: &Peer, request: &Request) {
        let environment = self.environment();
        while !peer.has_left() {
            let attempt = async {
                peer.send_request::<()>(request, false).await.is_ok() || peer.has_exited().await
            };
            if environment.timeout(REQUEST_TIMEOUT, attempt).await == Some(true) {
                return;
            }
            environment.sleep(RETRY_DELAY).await;
        }
    }
}
