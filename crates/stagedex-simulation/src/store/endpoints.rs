//! A store of several endpoints, each of which is a directory of the one simulated store.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::ready;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::prefix::PrefixStore;
use stagedex_storage::Store;

use super::SimulatedStore;
use crate::Node;

const DIRECTORY_PREFIX: &str = "endpoint-";
const PACKET_BYTES: usize = 64 << 10;

/// Returns the endpoint that holds the object at `path` of the simulated store.
pub fn get_endpoint_index(path: &str) -> Option<usize> {
    let (directory, _) = path.split_once('/')?;
    directory.strip_prefix(DIRECTORY_PREFIX)?.parse().ok()
}

/// An endpoint's outgoing queue, in which the responses take turns.
pub(super) struct Uplink {
    bytes_per_second: f64,
    /// When the last queued packet will have been sent.
    idle_time: Duration,
}

impl Node {
    /// Like [`Self::store`], with `endpoint_count` endpoints.
    pub fn create_store_with_endpoints(&self, endpoint_count: usize) -> Store {
        let create_client = |index| {
            let directory = format!("{DIRECTORY_PREFIX}{index}");
            Arc::new(PrefixStore::new(self.object_store_client(), directory)) as _
        };
        let clients = (0..endpoint_count).map(create_client).collect();
        Store::new_with_endpoints(clients, self.environment())
    }
}

impl SimulatedStore {
    /// Limits the bytes that the endpoint at `index` sends in all of its responses together.
    pub fn limit_endpoint_rate(&self, index: usize, bytes_per_second: f64) {
        let uplink = Uplink {
            bytes_per_second,
            idle_time: Duration::ZERO,
        };
        self.state.lock().uplinks.insert(index, uplink);
    }

    /// Returns the chunks in which `body` of the object at `path` arrives.
    pub(super) fn stream_body(&self, path: &str, body: Bytes) -> BoxStream<'static, Bytes> {
        let is_limited = |index: &usize| self.state.lock().uplinks.contains_key(index);
        let Some(index) = get_endpoint_index(path).filter(is_limited) else {
            return stream::once(ready(body)).boxed();
        };
        let store = self.clone();
        let offsets = stream::iter((0..body.len()).step_by(PACKET_BYTES));
        let send_packet = move |offset: usize| {
            let packet = body.slice(offset..body.len().min(offset + PACKET_BYTES));
            let (mut state, now) = (store.state.lock(), store.executor.now());
            let uplink = state.uplinks.get_mut(&index).expect("limits stay");
            let duration = Duration::from_secs_f64(packet.len() as f64 / uplink.bytes_per_second);
            uplink.idle_time = uplink.idle_time.max(now) + duration;
            let sleep = store.executor.sleep(uplink.idle_time - now);
            async move {
                sleep.await;
                packet
            }
        };
        offsets.then(send_packet).boxed()
    }
}
