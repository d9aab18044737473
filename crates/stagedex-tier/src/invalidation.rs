//! Makes the query nodes stop serving a dropped table, also those that cannot read its head.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use stagedex_core::Result;

use crate::peer::{PROBE_TIMEOUT, Peer};
use crate::peers::{FAILED_POLL_DELAY, Peers};
use crate::protocol::Request;
use crate::publisher::broadcast_request;
use crate::registration::Registration;

const REGISTRATION_CHECK_INTERVAL: Duration = Duration::from_secs(2);

impl Peers {
    /// Tells the live nodes once that `incarnation` of `table` was dropped.
    pub fn announce_drop(&self, table: &str, incarnation: u64) {
        let table = table.into();
        broadcast_request(self, Request::InvalidateIncarnation { table, incarnation });
    }

    /// Tells every node that may still be running that `table` was dropped. Returns the URLs of
    /// those that have not confirmed it after `timeout`, or the paths of their unreadable records.
    pub async fn confirm_drop(
        self: &Arc<Self>,
        table: &str,
        timeout: Duration,
    ) -> Result<BTreeSet<String>> {
        let objects = self
            .store
            .list_confirmed(&self.get_record_directory())
            .await?;
        let unreadable_paths = self.add_listed_peers(objects).await?;
        let (request, environment) = (&Request::InvalidateTable(table.into()), self.environment());
        let known_nodes = self.list_known_peers().into_iter().map(async |peer| {
            let result = environment
                .timeout(timeout, self.invalidate_peer(&peer, request))
                .await;
            result.is_none().then(|| peer.address.url.clone())
        });
        let unknown_nodes = unreadable_paths.into_iter().map(async |path| {
            let result = environment
                .timeout(timeout, self.invalidate_unknown_peer(&path, request))
                .await;
            result.is_none().then_some(path)
        });
        let (urls, paths) = join(join_all(known_nodes), join_all(unknown_nodes)).await;
        Ok(urls.into_iter().chain(paths).flatten().collect())
    }

    /// Returns once `peer` has received `request`, or can no longer serve a stale version.
    async fn invalidate_peer(&self, peer: &Peer, request: &Request) {
        tokio::select! {
            biased;
            () = self.deliver_request(peer, request) => {}
            () = self.wait_until_unregistered(peer) => {}
        }
    }

    /// Like [`Self::invalidate_peer`], for the node whose record at `path` is unreadable.
    async fn invalidate_unknown_peer(self: &Arc<Self>, path: &str, request: &Request) {
        loop {
            self.environment().sleep(REGISTRATION_CHECK_INTERVAL).await;
            match self.read_registration(path).await {
                Ok(Registration::Readable(record)) => {
                    let peer = self.add_peer(&record.address);
                    return self.invalidate_peer(&peer, request).await;
                }
                Ok(Registration::Absent) => return,
                Ok(Registration::Unreadable) | Err(_) => {}
            }
        }
    }

    /// Returns once `peer` has answered `request`, or another process has.
    async fn deliver_request(&self, peer: &Peer, request: &Request) {
        let environment = self.environment();
        while !peer.is_replaced() {
            let attempt = peer.send_request::<()>(request, false);
            if environment.timeout(PROBE_TIMEOUT, attempt).await == Some(Ok(())) {
                return;
            }
            environment.sleep(FAILED_POLL_DELAY).await;
        }
    }

    async fn wait_until_unregistered(&self, peer: &Peer) {
        // Most nodes answer within this delay, which saves the requests to the store.
        self.environment().sleep(FAILED_POLL_DELAY).await;
        while self.measure_registration(peer).await != Ok(Duration::ZERO) {
            self.environment().sleep(REGISTRATION_CHECK_INTERVAL).await;
        }
    }
}
