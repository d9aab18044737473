//! Bursts of queries or appends that overload one node.

use std::sync::Arc;

use futures::future::join_all;
use rand::Rng;

use super::{MAX_ATTEMPT_TIMEOUT, Workload};
use crate::history::{Event, Fault, Query, Request, Write};

const MAX_BURST_DELAY_MS: u64 = 16_000;
/// Twice the documented limit of concurrent uploads on a node.
const BURST_APPEND_COUNT: usize = 128;

impl Workload {
    pub(super) async fn run_bursts(self: Arc<Self>) {
        let mut random = self.create_random();
        while self.is_running() {
            let (node, start) = (self.choose_node(), self.recorder.get_time());
            if random.random() {
                let reads = (0..self.options.burst_query_count).map(|_| {
                    let query = self.generate_query(&mut random);
                    self.send_read(node, Request::Query(Query { limit: 10, ..query }))
                });
                join_all(reads).await;
            } else {
                join_all((0..BURST_APPEND_COUNT).map(|_| self.append_unless_refused(node))).await;
            }
            self.recorder.record_event(&Event::Fault(Fault {
                description: format!("burst at {node}"),
                start,
                end: self.recorder.get_time(),
                is_overload: true,
                ..Fault::default()
            }));
            self.sleep_up_to(MAX_BURST_DELAY_MS).await;
        }
    }

    /// An append that gets 429 is not repeated, so its row must never appear.
    async fn append_unless_refused(&self, node: &str) {
        let request = Request::Write(Write::Append(self.allocate_rows(1)));
        let key = self.allocate_key();
        let reply = self
            .send_once(node, &request, Some(&key), MAX_ATTEMPT_TIMEOUT)
            .await;
        if reply.is_indefinite() && !reply.has_status(429) {
            self.send_until_definite(&request, Some(&key)).await;
        }
    }
}
