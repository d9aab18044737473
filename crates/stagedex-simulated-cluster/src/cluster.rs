//! Starts coordinators and workers on simulated nodes, and finds the leader among them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stagedex_build::{Coordinator, CoordinatorOptions, Worker};
use stagedex_core::Result;
use stagedex_simulation::{Node, SimulationHandle};
use stagedex_table::{Settings, TableClient, TransactionClient};

use crate::fake_index::FakeExecutor;
use crate::fake_rows::FakeImportPlanner;
use crate::transport::{Networks, Transport, relay_socket};
use crate::{FakePlanner, FakeTier, TaskScript};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct CoordinatorNode {
    pub node: Node,
    pub coordinator: Coordinator,
}

impl CoordinatorNode {
    /// Runs `request` on the coordinator's node. Returns `None` if the node is killed first.
    pub async fn call<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        request: impl FnOnce(Coordinator) -> F,
    ) -> Option<T> {
        self.node.spawn(request(self.coordinator.clone())).await
    }
}

/// A handle to a cluster. Its operations run on the simulation's test node.
#[derive(Clone)]
pub struct SimulatedCluster {
    pub simulation: SimulationHandle,
    /// The options of coordinators that are added later, except for `url`.
    pub options: CoordinatorOptions,
    pub script: Arc<TaskScript>,
    pub tier: FakeTier,
    networks: Networks,
    coordinators: Arc<Mutex<Vec<CoordinatorNode>>>,
    workers: Arc<Mutex<Vec<Node>>>,
}

impl SimulatedCluster {
    /// Returns a cluster without nodes.
    pub fn new(simulation: SimulationHandle, settings: Settings) -> Self {
        let tier = FakeTier::new(simulation.clone(), settings.max_publish_wait);
        Self {
            simulation,
            options: CoordinatorOptions {
                publisher: Arc::new(tier.clone()),
                import_planner: Some(Arc::new(FakeImportPlanner)),
                ..CoordinatorOptions::new(String::new(), settings, Arc::new(FakePlanner))
            },
            tier,
            script: Arc::default(),
            networks: Networks::default(),
            coordinators: Arc::default(),
            workers: Arc::default(),
        }
    }

    /// Starts a coordinator whose URL is the name of its node.
    pub fn add_coordinator(&self) -> CoordinatorNode {
        let url = format!("coordinator-{}", self.coordinators.lock().len());
        self.add_coordinator_at(&url)
    }

    /// Starts a coordinator at `url`, which may be that of a killed one.
    pub fn add_coordinator_at(&self, url: &str) -> CoordinatorNode {
        let node = self.simulation.add_node(url);
        let options = CoordinatorOptions {
            url: url.into(),
            ..self.options.clone()
        };
        let coordinator =
            Coordinator::start(node.store(), options).expect("the settings are valid");
        let entry = CoordinatorNode { node, coordinator };
        let coordinator = entry.coordinator.clone();
        self.networks
            .tables
            .serve(&entry.node, url, move |request| {
                let coordinator = coordinator.clone();
                async move { coordinator.send_request(request).await }
            });
        let mut listener = self.networks.workers.listen(&entry.node, url);
        let CoordinatorNode { node, coordinator } = entry.clone();
        entry.node.spawn(async move {
            while let Some(socket) = listener.receive().await {
                // A standby refuses by dropping the connection.
                let _ = coordinator.attach_worker(relay_socket(&node, socket));
            }
        });
        self.coordinators.lock().push(entry.clone());
        entry
    }

    /// Starts a worker with one thread. Its `pid` in the cluster view is its node's id.
    pub fn add_worker(&self) -> Node {
        let name = format!("worker-{}", self.workers.lock().len());
        let node = self.simulation.add_node(&name);
        let health = tokio::sync::watch::Sender::default();
        let worker = Worker {
            store: node.store(),
            connector: self.create_transport(&node),
            executor: Arc::new(FakeExecutor {
                simulation: self.simulation.clone(),
                node: node.clone(),
                store: node.store(),
                script: self.script.clone(),
                health: health.clone(),
                thread: tokio::sync::Mutex::default(),
            }),
            host: name,
            pid: node.id() as u32,
            health,
        };
        node.spawn(worker.run());
        self.workers.lock().push(node.clone());
        node
    }

    /// Returns all coordinators that were added, killed ones included.
    pub fn list_coordinators(&self) -> Vec<CoordinatorNode> {
        self.coordinators.lock().clone()
    }

    /// Returns all workers that were added, killed ones included.
    pub fn list_workers(&self) -> Vec<Node> {
        self.workers.lock().clone()
    }

    /// Returns a client through which `node` reaches the leader over the network.
    pub fn create_client(&self, node: &Node) -> TransactionClient {
        TransactionClient::new(self.create_transport(node), node.environment())
    }

    /// Returns the client below [`Self::create_client`], which makes one attempt of each request.
    pub fn create_table_client(&self, node: &Node) -> Arc<dyn TableClient> {
        self.create_transport(node)
    }

    fn create_transport(&self, node: &Node) -> Arc<Transport> {
        Arc::new(Transport {
            node: node.clone(),
            store: node.store(),
            networks: self.networks.clone(),
        })
    }

    /// Returns the running coordinator that leads with the highest epoch, once there is one.
    pub async fn wait_for_leader(&self) -> CoordinatorNode {
        let find_leader = || {
            let mut leaders = self.list_coordinators();
            leaders.retain(|CoordinatorNode { node, coordinator }| {
                !node.is_killed() && !node.is_paused() && coordinator.get_epoch().is_some()
            });
            leaders
                .into_iter()
                .max_by_key(|leader| leader.coordinator.get_epoch())
        };
        self.wait_until(find_leader).await
    }

    /// Runs `request` on the leader, again after each timeout, death or retryable error.
    pub async fn call_leader<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        request: impl Fn(Coordinator) -> F,
    ) -> Result<T> {
        let timeout = self.options.settings.lease_timeout;
        loop {
            let leader = self.wait_for_leader().await;
            let environment = self.simulation.environment();
            match environment.timeout(timeout, leader.call(&request)).await {
                Some(Some(result)) if !result.as_ref().is_err_and(|error| error.is_retryable()) => {
                    return result;
                }
                _ => self.simulation.sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Calls `poll` until it returns a value.
    pub async fn wait_until<T>(&self, mut poll: impl FnMut() -> Option<T>) -> T {
        loop {
            match poll() {
                Some(output) => return output,
                None => self.simulation.sleep(POLL_INTERVAL).await,
            }
        }
    }
}
