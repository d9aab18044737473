//! Sends the work in each file to a node that holds the file.
//!
//! Work in an index file goes to the first of its owners that has the file in memory, in the order
//! of its route. A node that has just started, or has no room for a secondary
//! replica, therefore delays no query. If none has the file, the primary reads it, or else the
//! secondary, or else this node. Each file's work is taken from exactly one answer, however many
//! nodes did it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join, try_join_all};
use stagedex_core::{Error, ErrorKind, Result, codec};

use super::Peer;
use super::placement::{Owner, Placement};
use super::protocol::{
    PeerRequest, Shard, ShardItem, ShardOperation, ShardQuery, ShardResult, count_rows,
};
use super::routing::Route;
use crate::PeerTransport;
use crate::compute::is_low_priority_thread;
use crate::context::Context;
use crate::node::Node;
use crate::search::SelectedRows;
use crate::snapshot::Snapshot;

/// A peer that is alive but slow, as with a cold cache, gets this long before a second node starts.
const SLOW_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A scan gets this much longer for each row.
const SLOW_ROW_TIMEOUT: Duration = Duration::from_micros(20);
/// Reading more rows than this takes about as long as noticing a silent peer.
const MAX_CHEAP_ROW_COUNT: u64 = 20_000;
/// How often items that wait for a silent peer are dispatched again, and how often a request
/// checks whether its peer has lost the store.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

type PlacedItem = (ShardItem, Route);

struct FanOut {
    node: Arc<Node>,
    snapshot: Arc<Snapshot>,
    transport: Arc<dyn PeerTransport>,
    placement: Arc<Placement>,
    query: Arc<ShardQuery>,
    /// Whether the work can itself make peers silent, by saturating their network or cores. It then
    /// waits out their grace period, since each hedge would spread over more nodes and silence them.
    is_expensive: bool,
}

/// The owners that have not done some items.
#[derive(Clone, Default)]
struct History {
    failed: Vec<Owner>,
    /// They did not have the files in memory.
    cold: Vec<Owner>,
}

impl Context<'_> {
    /// Applies `operation` to `items`, and returns results that cover each item once.
    pub async fn fan_out(
        &self,
        rows: &SelectedRows<'_>,
        operation: ShardOperation,
        items: Vec<ShardItem>,
    ) -> Result<Vec<ShardResult>> {
        let cluster = self.node.cluster.as_ref();
        let cluster = cluster.ok_or_else(|| Error::internal("the node has no peers"))?;
        let fan_out = FanOut {
            node: self.node.clone(),
            snapshot: self.snapshot.clone(),
            transport: cluster.options.transport.clone(),
            placement: cluster.get_placement(),
            is_expensive: is_low_priority_thread() || count_rows(&items) > MAX_CHEAP_ROW_COUNT,
            query: Arc::new(ShardQuery {
                table: self.snapshot.version.table.clone(),
                record: self.snapshot.version.record,
                filter: rows.filter.map(String::from),
                operation,
                is_long: is_low_priority_thread(),
            }),
        };
        let (mut local_items, mut other_items) = (Vec::new(), Vec::new());
        let uses_both_replicas = matches!(&fan_out.query.operation,
            ShardOperation::ReadColumns { columns, .. }
                if self.are_columns_replicated(columns, fan_out.placement.peers.len() + 1));
        let routes = self.route_items(&fan_out.placement, &items, uses_both_replicas)?;
        for (item, route) in items.into_iter().zip(routes) {
            match route.candidates[0] == Owner::Local && !self.is_cold(&item)? {
                true => local_items.push(item),
                false => other_items.push((item, route)),
            }
        }
        // A task gathers the answers, so that the query resumes once and not for each.
        let query = fan_out.query.clone();
        let other_results = (!other_items.is_empty()).then(|| {
            let dispatch = async move {
                fan_out
                    .dispatch_items(other_items, History::default())
                    .await
            };
            let (task, results) = dispatch.remote_handle();
            self.node.runtime.spawn(task);
            results
        });
        let local_result = (!local_items.is_empty())
            .then(|| self.read_shard(&query.operation, local_items, &rows.mask));
        let local_result = local_result.transpose()?;
        let mut results = match other_results {
            // A long computation has a thread of its own, which only cancellation can interrupt.
            Some(results) if is_low_priority_thread() => self.wait_for(results)??,
            Some(results) => results.await?,
            None => Vec::new(),
        };
        results.extend(local_result);
        Ok(results)
    }
}

impl FanOut {
    fn dispatch_items(
        &self,
        items: Vec<PlacedItem>,
        history: History,
    ) -> BoxFuture<'_, Result<Vec<ShardResult>>> {
        let is_usable = |owner: &Owner| match *owner {
            Owner::Local => true,
            Owner::Peer(index) => {
                let peer = &self.placement.peers[index as usize];
                !history.failed.contains(owner) && (!peer.is_suspect() || self.is_waiting_for(peer))
            }
        };
        let mut shards: BTreeMap<(Owner, bool), Vec<PlacedItem>> = BTreeMap::new();
        let mut delayed_items = Vec::new();
        let environment = self.node.environment();
        let may_return = |owner: &Owner| {
            matches!(*owner, Owner::Peer(index) if !history.failed.contains(owner)
                && self.placement.peers[index as usize].is_in_grace_period(environment.now()))
        };
        for item in items {
            let Route {
                candidates,
                primary,
            } = item.1;
            let mut owners = [primary].into_iter().chain(candidates).filter(is_usable);
            let is_index_file = matches!(item.0, ShardItem::IndexFile { .. });
            let is_warm = |owner: &Owner| {
                !history.cold.contains(owner) && self.may_hold_file(*owner, &item.0)
            };
            let warm_candidates = match is_index_file {
                true => &candidates[..],
                false if self.is_expensive => &[],
                false => &candidates[..2],
            };
            let key = match warm_candidates
                .iter()
                .copied()
                .filter(is_usable)
                .find(is_warm)
            {
                Some(owner) => (owner, true),
                None if is_index_file && candidates[..2].iter().any(may_return) => {
                    delayed_items.push(item);
                    continue;
                }
                None => (owners.next().unwrap_or(Owner::Local), false),
            };
            shards.entry(key).or_default().push(item);
        }
        let calls = shards
            .into_iter()
            .map(|((owner, skips_cold_files), items)| {
                self.call_owner(owner, skips_cold_files, items, history.clone())
            });
        let results = try_join_all(calls.collect::<Vec<_>>());
        let retry_later = async move {
            if delayed_items.is_empty() {
                return Ok(Vec::new());
            }
            environment.sleep(RETRY_INTERVAL).await;
            self.dispatch_items(delayed_items, history).await
        };
        async {
            let (results, later_results) = try_join(results, retry_later).await?;
            Ok(results.into_iter().flatten().chain(later_results).collect())
        }
        .boxed()
    }

    fn is_waiting_for(&self, silent_peer: &Peer) -> bool {
        self.is_expensive && silent_peer.is_in_grace_period(self.node.environment().now())
    }

    /// Returns false if `owner` is known to skip `item`.
    fn may_hold_file(&self, owner: Owner, item: &ShardItem) -> bool {
        item.find_file(&self.snapshot)
            .is_ok_and(|file| match owner {
                Owner::Local => {
                    matches!(item, ShardItem::Rows { .. })
                        || self.node.cache.is_file_in_memory(file)
                }
                Owner::Peer(index) => {
                    let cold_files = self.placement.peers[index as usize].cold_files.read();
                    !cold_files.contains(&file.checksum)
                }
            })
    }

    async fn call_owner(
        &self,
        owner: Owner,
        skips_cold_files: bool,
        items: Vec<PlacedItem>,
        history: History,
    ) -> Result<Vec<ShardResult>> {
        let node = &self.node;
        let shard = Shard {
            query: self.query.clone(),
            items: items.iter().map(|(item, _)| item.clone()).collect(),
            skips_cold_files,
        };
        let Owner::Peer(index) = owner else {
            let result = node.run_shard(self.snapshot.version.clone(), shard);
            return (self.complete_result(result.await?, owner, &items, history)).await;
        };
        let peer = &self.placement.peers[index as usize];
        let slow_timeout =
            SLOW_REQUEST_TIMEOUT + SLOW_ROW_TIMEOUT.mul_f64(count_rows(&shard.items) as f64);
        let request = codec::encode(&PeerRequest::Shard(shard));
        let mut call = pin!(peer.send_request(&*self.transport, request));
        let (environment, start_time) = (node.environment(), node.environment().now());
        let silence = async {
            peer.wait_until_silent(environment, &*self.transport).await;
            while self.is_waiting_for(peer) {
                peer.wait_until_silent(environment, &*self.transport).await;
            }
        };
        // Such a peer still answers pings, but this request may be waiting for a read.
        let store_loss = async {
            loop {
                environment.sleep(RETRY_INTERVAL).await;
                if peer.is_store_unreachable() && !node.is_store_unreachable() {
                    break;
                }
            }
        };
        let (timely_response, is_silent) = tokio::select! {
            biased;
            response = &mut call => (Some(response), false),
            silence = environment.timeout(slow_timeout, silence) => (None, silence.is_some()),
            () = store_loss => (None, false),
        };
        peer.record_response_time(environment.now() - start_time);
        let try_other_owners = || {
            let mut history = history.clone();
            // A silent peer is avoided anyway, until it answers again.
            history.failed.extend((!is_silent).then_some(owner));
            self.dispatch_items(items.clone(), history)
        };
        let result = match timely_response {
            Some(Ok(result)) => result,
            // Moving the work elsewhere would spread the overload.
            Some(Err(error)) if error.kind == ErrorKind::Overloaded => return Err(error),
            Some(Err(error)) => {
                tracing::debug!(url = peer.url, %error, "a peer failed its part of a query");
                return try_other_owners().await;
            }
            None => tokio::select! {
                biased;
                Ok(result) = call => result,
                results = try_other_owners() => return results,
            },
        };
        self.complete_result(result, owner, &items, history).await
    }

    /// Returns `result`, and the results of those of `items` that `owner` skipped.
    async fn complete_result(
        &self,
        result: ShardResult,
        owner: Owner,
        items: &[PlacedItem],
        mut history: History,
    ) -> Result<Vec<ShardResult>> {
        if result.skipped_items.is_empty() {
            return Ok(vec![result]);
        }
        history.cold.push(owner);
        let skipped = result.skipped_items.iter().map(|&i| items.get(i).cloned());
        let skipped = skipped.collect::<Option<Vec<_>>>();
        let skipped = skipped.ok_or_else(|| Error::internal("a peer skipped an unknown item"))?;
        if let Owner::Peer(index) = owner {
            let files = skipped
                .iter()
                .flat_map(|(item, _)| item.find_file(&self.snapshot));
            let cold_files = &self.placement.peers[index as usize].cold_files;
            cold_files.write().extend(files.map(|file| file.checksum));
        }
        let mut results = self.dispatch_items(skipped, history).await?;
        results.push(result);
        Ok(results)
    }
}
