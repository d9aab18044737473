//! Query nodes in a simulation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stagedex_core::timing::TimeParts;
use stagedex_core::{Error, Result};
use stagedex_simulation::{Network, NetworkFaults, Node, SimulationHandle};
use stagedex_table::{ReadTarget, TableReader};
use stagedex_tier::{Capacity, Cost, DEFAULT_TIER_DIRECTORY, Tier, TierOptions, Transport};

use crate::backend::{COLUMN, FakeBackend};
use crate::host::HostTransport;

pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const NODE_MEMORY_BYTES: u64 = 1_000_000_000;
pub const THREAD_COUNT: usize = 2;
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);

pub struct SimulatedTransport(pub Network<Bytes, Bytes>, pub Node);

#[async_trait]
impl Transport for SimulatedTransport {
    async fn send_request(&self, url: &str, request: Bytes, _: bool) -> Result<Bytes> {
        self.0.call(&self.1, url, request).await
    }
}

#[derive(Clone)]
pub struct QueryNode {
    pub node: Node,
    pub tier: Arc<Tier<FakeBackend>>,
    pub backend: FakeBackend,
    reader: TableReader,
}

impl QueryNode {
    /// Panics unless the result has each fragment of its version once. `None` if the node is killed.
    pub async fn run_query(
        &self,
        table: &str,
        estimate: Duration,
        cpu_time: Duration,
    ) -> Option<Result<()>> {
        let query = self.run_planned_query(table, Duration::ZERO, estimate, cpu_time);
        Some(query.await?.map(drop))
    }

    pub async fn measure_planning_wait(&self, table: &str) -> Duration {
        let lease = self
            .reader
            .resolve_version(table, ReadTarget::Bounded, QUERY_TIMEOUT);
        let session = self
            .tier
            .start_session(table, &lease.await.unwrap(), Duration::MAX);
        let job = session.run_job(Cost::default(), async |it| Ok(it.get_wait_time()));
        job.await.unwrap()
    }

    /// Acts as a query that reads [`COLUMN`].
    pub async fn record_read_column(&self, table: &str) {
        let lease = self
            .reader
            .resolve_version(table, ReadTarget::Bounded, QUERY_TIMEOUT);
        let session = self
            .tier
            .start_session(table, &lease.await.unwrap(), Duration::MAX);
        session.record_read_columns([COLUMN]);
    }

    /// Like [`Self::run_query`]. A node with a host first computes for `plan_time`.
    pub async fn run_planned_query(
        &self,
        table: &str,
        plan_time: Duration,
        estimate: Duration,
        cpu_time: Duration,
    ) -> Option<Result<TimeParts>> {
        let (
            Self {
                node,
                tier,
                reader,
                backend,
            },
            table,
        ) = (self.clone(), table.to_owned());
        let query = async move {
            let (environment, target) = (node.environment(), ReadTarget::Bounded);
            let lease = reader
                .resolve_version(&table, target, QUERY_TIMEOUT)
                .await?;
            let session = tier.start_session(&table, &lease, environment.now() + QUERY_TIMEOUT);
            session.record_query();
            if let Some(host) = backend.host.get() {
                let plan = async |_permit| Ok(host.run_search(plan_time).await);
                session.run_job(Cost::default(), plan).await?;
            }
            let shard_indexes = Vec::from_iter(0..session.snapshot().len() as u32);
            let cost = Cost {
                cpu_time: estimate,
                ..Cost::default()
            };
            let results = session.run_task(cpu_time, &shard_indexes, cost);
            let results = environment.timeout(QUERY_TIMEOUT, results).await;
            let mut ids = results
                .ok_or_else(|| Error::unavailable("timeout"))??
                .concat();
            ids.sort_unstable();
            let expected = lease.manifest().fragments.iter().map(|it| it.id);
            assert_eq!(ids, Vec::from_iter(expected));
            Ok(session.get_times().parts)
        };
        self.node.spawn(query).await
    }
}

#[derive(Clone)]
pub struct Cluster {
    pub simulation: SimulationHandle,
    pub network: Network<Bytes, Bytes>,
    pub cold_task_count: Arc<AtomicU64>,
    /// Nodes are put in the zones in turn. With 0 they have none.
    pub zone_count: usize,
    pub thread_count: usize,
    nodes: Arc<Mutex<BTreeMap<usize, QueryNode>>>,
}

impl Cluster {
    pub fn new(simulation: SimulationHandle) -> Self {
        simulation.set_network_faults(NetworkFaults {
            latency: MILLISECOND / 10..=MILLISECOND,
            reset_probability: 0.0,
        });
        Self {
            simulation,
            network: Network::default(),
            cold_task_count: Arc::default(),
            zone_count: 0,
            thread_count: THREAD_COUNT,
            nodes: Arc::default(),
        }
    }

    /// Replaces the node `index`, which must not be running.
    pub async fn start_node(&self, index: usize) {
        self.start_node_with_memory(index, NODE_MEMORY_BYTES).await;
    }

    pub async fn start_node_with_memory(&self, index: usize, memory_bytes: u64) {
        self.join_node(index, memory_bytes, true).await;
    }

    /// Starts a node that reaches only the store.
    pub async fn start_isolated_node(&self, index: usize) {
        self.join_node(index, NODE_MEMORY_BYTES, false).await;
    }

    async fn join_node(&self, index: usize, memory_bytes: u64, reaches_nodes: bool) {
        let url = format!("query-{index}");
        let node = self.simulation.add_node(&url);
        node.set_nodes_reachable(reaches_nodes);
        let store = node.store();
        let backend = FakeBackend::new(store.clone(), self.cold_task_count.clone());
        let options = TierOptions {
            directory: DEFAULT_TIER_DIRECTORY.into(),
            url: url.clone(),
            has_loopback_url: false,
            zone: index
                .checked_rem(self.zone_count)
                .map(|it| format!("zone-{it}").into()),
            transport: Arc::new(HostTransport {
                own_index: index,
                nodes: Arc::downgrade(&self.nodes),
                fallback: SimulatedTransport(self.network.clone(), node.clone()),
            }),
            capacity: Capacity {
                memory_bytes,
                disk_bytes: 0,
                thread_count: self.thread_count,
            },
            memory: Default::default(),
        };
        let join = node.clone().spawn(async move {
            let reader = TableReader::new(store.clone());
            loop {
                let shared_backend = Arc::new(backend.clone());
                let join = Tier::join(&store, reader.clone(), shared_backend, options.clone());
                if let Ok(tier) = join.await.map(Arc::new) {
                    return QueryNode {
                        node,
                        tier,
                        backend,
                        reader,
                    };
                }
            }
        });
        let started = join.await.unwrap();
        let tier = started.tier.clone();
        self.network.serve(&started.node, &url, move |request| {
            let tier = tier.clone();
            async move { tier.handle_request(&request).await }
        });
        self.nodes.lock().insert(index, started);
    }

    pub async fn start_nodes(&self, indexes: impl Iterator<Item = usize>) {
        futures::future::join_all(indexes.map(|index| self.start_node(index))).await;
        self.wait_until_ready().await;
    }

    pub async fn stop_node(&self, index: usize) {
        let QueryNode { node, tier, .. } = self.get_node(index);
        node.spawn(async move { tier.leave().await }).await;
        // The server finishes the requests that are in flight.
        self.simulation.sleep(100 * MILLISECOND).await;
        self.kill_node(index);
    }

    pub fn kill_node(&self, index: usize) {
        self.nodes.lock().remove(&index).unwrap().node.kill();
    }

    pub fn get_node(&self, index: usize) -> QueryNode {
        self.nodes.lock()[&index].clone()
    }

    pub fn list_nodes(&self) -> Vec<QueryNode> {
        self.nodes.lock().values().cloned().collect()
    }

    pub async fn wait_until_ready(&self) {
        let deadline = self.simulation.now() + 60 * SECOND;
        while !self.list_nodes().iter().all(|node| node.tier.is_ready()) {
            assert!(self.simulation.now() < deadline, "a node is not ready");
            self.simulation.sleep(20 * MILLISECOND).await;
        }
    }

    pub async fn measure_duration(&self, operation: impl Future<Output = ()>) -> Duration {
        let start_time = self.simulation.now();
        operation.await;
        self.simulation.now() - start_time
    }
}
