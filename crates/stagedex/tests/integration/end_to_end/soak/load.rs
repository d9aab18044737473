//! Writes, builds, queries and faults at constant rates.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use stagedex::api::BuildState;
use stagedex::local_cluster::{ProcessInfo, Role};
use tokio::time::{Instant, sleep};

use super::repeat_until;
use crate::common::wait::wait_until;
use crate::end_to_end::cluster::{ResultRow, TABLE, TestCluster};

const BLOCK_ROW_COUNT: u64 = 1000;
const TABLE_BLOCK_COUNT: u64 = 60;
/// Only this worker is killed or paused, so that the others can show a leak.
pub const PREEMPTIBLE_WORKER_INDEX: usize = 0;
const PAUSE_DURATION: Duration = Duration::from_secs(40);

/// The kind of orphan that each transaction leaves, by the transaction's id.
pub type Orphans = BTreeMap<String, &'static str>;

pub struct Load<'a> {
    cluster: &'a TestCluster,
    orphans: RefCell<Orphans>,
}

fn get_block_ids(block: u64) -> Range<u64> {
    block * BLOCK_ROW_COUNT..(block + 1) * BLOCK_ROW_COUNT
}

impl<'a> Load<'a> {
    pub async fn prepare(cluster: &'a TestCluster) -> Self {
        for block in 0..TABLE_BLOCK_COUNT {
            cluster.append_rows(get_block_ids(block)).await;
        }
        cluster.build_indexes("cosine", None).await;
        let orphans = RefCell::default();
        Self { cluster, orphans }
    }

    pub fn get_orphans(&self) -> Orphans {
        self.orphans.borrow().clone()
    }

    pub async fn run(&self, deadline: Instant) {
        let query_nodes = self.cluster.processes.list_role(Role::QueryNode);
        let queries = query_nodes
            .iter()
            .map(|node| self.send_queries(node, deadline));
        let replace = async |round| self.replace_rows(round).await;
        let rebuild = async |round| self.rebuild_indexes(round).await;
        let abandon = async |_| self.abandon_append().await;
        let (query_counts, write_round_count, build_round_count, append_count) = tokio::join!(
            join_all(queries),
            repeat_until(deadline, Duration::from_secs(3), replace),
            repeat_until(deadline, Duration::from_secs(20), rebuild),
            repeat_until(deadline, Duration::from_mins(5), abandon),
        );
        println!(
            "{query_counts:?} queries, {write_round_count} rounds of three writes, \
             {build_round_count} rounds of builds, {append_count} abandoned appends"
        );
    }

    /// Appends a block, upserts another, and deletes the oldest.
    async fn replace_rows(&self, round: u64) {
        let (cluster, client) = (self.cluster, &self.cluster.client);
        cluster
            .append_rows(get_block_ids(round + TABLE_BLOCK_COUNT))
            .await;
        let rows = cluster.encode_rows(get_block_ids(round + TABLE_BLOCK_COUNT / 2));
        client.upsert(TABLE, rows).await.unwrap();
        let filter = format!("id < {}", get_block_ids(round).end);
        let deletion = client.delete_rows(TABLE, &filter).await.unwrap();
        assert_eq!(deletion.row_count, BLOCK_ROW_COUNT);
    }

    /// Commits one build, in turn beside each cause of orphans.
    async fn rebuild_indexes(&self, round: u64) {
        let cluster = self.cluster;
        let submit = async || cluster.submit_build("cosine", Some(2000)).await;
        let mut build_ids = vec![submit().await];
        let worker = &cluster.processes.list_role(Role::Worker)[PREEMPTIBLE_WORKER_INDEX];
        match round % 8 {
            1 => build_ids.push(submit().await),
            3 if self.pause_if_busy(worker, &build_ids[0]).await => {
                cluster.processes.kill_process(worker).await.unwrap();
                cluster.processes.start_process(worker).await.unwrap();
            }
            5 if self.pause_if_busy(worker, &build_ids[0]).await => {
                let build = cluster.client.abort_build(TABLE, &build_ids[0]).await;
                if build.unwrap().state == BuildState::Aborted {
                    build_ids.push(submit().await);
                }
                sleep(PAUSE_DURATION).await;
                cluster.processes.resume_process(worker).await.unwrap();
            }
            _ => {}
        }
        let mut committed_count = 0;
        for build_id in build_ids {
            let build = cluster.wait_for_build(&build_id).await;
            let kind = match build.state {
                BuildState::Committed => None,
                BuildState::Conflict => Some("refused build"),
                BuildState::Aborted => Some("aborted build with a paused worker"),
                _ => panic!("{build:?}"),
            };
            committed_count += u32::from(kind.is_none());
            self.orphans
                .borrow_mut()
                .extend(kind.map(|kind| (build_id, kind)));
        }
        assert!(committed_count > 0);
    }

    /// Pauses `worker` while it holds a task of the build. Returns false if the build ends first.
    async fn pause_if_busy(&self, worker: &ProcessInfo, build_id: &str) -> bool {
        let (client, processes) = (&self.cluster.client, &self.cluster.processes);
        let mut is_busy = false;
        wait_until("a task or the end of the build", async || {
            let workers = client.get_cluster().await.unwrap().workers;
            is_busy = workers.iter().any(|listed| {
                let mut tasks = listed.tasks.iter();
                Some(listed.pid) == worker.pid && tasks.any(|task| task.build_id == build_id)
            });
            is_busy || client.get_build(TABLE, build_id).await.unwrap().state != BuildState::Running
        })
        .await;
        if is_busy {
            processes.pause_process(worker).await.unwrap();
        }
        is_busy
    }

    async fn abandon_append(&self) {
        let client = &self.cluster.client;
        let id = client.open_transaction(TABLE).await.unwrap().transaction_id;
        let rows = self.cluster.encode_rows(get_block_ids(0));
        client.upload_part(TABLE, &id, 0, rows).await.unwrap();
        self.orphans.borrow_mut().insert(id, "abandoned append");
    }

    /// Sends each kind of query in turn, without retries, and returns their count.
    async fn send_queries(&self, node: &ProcessInfo, deadline: Instant) -> u64 {
        let client = self.cluster.processes.create_client_for(&node.url);
        let client = client.with_retry_timeout(Duration::ZERO);
        repeat_until(deadline, Duration::from_millis(20), async |index| {
            let vector = self.cluster.generator.generate_vector_query(index);
            let text = self.cluster.generator.generate_text_query(index);
            let request = match index % 4 {
                0 => json!({"vector": vector, "columns": ["title"]}),
                1 => json!({"vector": vector, "filter": format!("id != {index}")}),
                2 => json!({"vector": vector, "text": text}),
                _ => json!({"filter": "category >= 0"}),
            };
            let request = serde_json::from_value(request).unwrap();
            let response = client.query(TABLE, &request).await.unwrap();
            let rows: Vec<ResultRow> = response.decode_rows().unwrap();
            let ids: BTreeSet<_> = rows.iter().map(|row| row.id).collect();
            assert_eq!((rows.len(), ids.len()), (10, 10), "{request:?}: {rows:?}");
        })
        .await
    }
}
