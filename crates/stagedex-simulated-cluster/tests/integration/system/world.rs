//! The cluster, the clients' nodes and the schedule of one run.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use stagedex_simulated_cluster::SimulatedCluster;
use stagedex_simulation::{Node, SimulationHandle};
use stagedex_table::{Settings, TableReader};

use crate::system::model::Model;

pub const TABLE: &str = "products";
pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_mins(1);
pub const HOUR: Duration = Duration::from_hours(1);
const BURST_DURATION: Duration = Duration::from_secs(40);

/// The process of a writer or a query node.
#[derive(Clone)]
pub struct Client {
    pub node: Node,
    pub reader: TableReader,
}

impl Client {
    pub fn new(node: Node) -> Self {
        let reader = TableReader::new(node.store());
        Self { node, reader }
    }
}

pub struct World {
    cluster: SimulatedCluster,
    pub model: Arc<Mutex<Model>>,
    /// When the faults and the workload end.
    pub healing_time: Duration,
    /// Whether some builds wait for a client to publish them.
    pub stages_builds: AtomicBool,
    burst_interval: Duration,
    clients: Mutex<Vec<Client>>,
}

impl Deref for World {
    type Target = SimulatedCluster;

    fn deref(&self) -> &SimulatedCluster {
        &self.cluster
    }
}

impl World {
    pub fn start(simulation: SimulationHandle) -> Arc<Self> {
        // No run lasts for the default retention time, so most runs use a shorter one.
        let mut settings = Settings::default();
        let retentions = [
            Duration::ZERO,
            Duration::ZERO,
            MINUTE * 20,
            settings.version_retention,
        ];
        settings.version_retention = retentions[simulation.draw_range(0..retentions.len())];
        let cluster = SimulatedCluster::new(simulation.clone(), settings);
        cluster.tier.lock().load_time = simulation.draw_range(Duration::ZERO..SECOND / 5);
        cluster.tier.lock().max_shard_bytes = Some(simulation.draw_range(20..200));

        let model = Arc::new(Mutex::new(Model::new(
            simulation.clone(),
            settings,
            cluster.tier.clone(),
        )));
        let (store, observer) = (simulation.object_store(), model.clone());
        store.set_accepts_update_of_missing_key(simulation.draw_bool(0.5));
        store.add_observer(move |event| observer.lock().observe_event(event));
        let observer = model.clone();
        cluster
            .script
            .add_callback(move |attempt, _| observer.lock().observe_attempt(attempt));

        for _ in 0..simulation.draw_range(1..=3) {
            cluster.add_coordinator();
        }
        for _ in 0..simulation.draw_range(1..=4) {
            cluster.add_worker();
        }
        let clients = (0..5).map(|_| Client::new(simulation.add_node("client")));
        let clients = Mutex::new(clients.collect());
        let burst_interval = simulation.draw_range(BURST_DURATION..MINUTE * 12);
        Arc::new(Self {
            healing_time: burst_interval * simulation.draw_range(1..=5) + BURST_DURATION,
            stages_builds: AtomicBool::new(false),
            burst_interval,
            cluster,
            model,
            clients,
        })
    }

    pub fn is_healed(&self) -> bool {
        self.simulation.now() >= self.healing_time
    }

    pub async fn sleep_up_to(&self, max_delay: Duration) {
        let delay = self.simulation.draw_range(Duration::ZERO..=max_delay);
        self.simulation.sleep(delay).await;
    }

    /// Sleeps for up to `max_delay` within bursts, and returns whether the workload continues.
    pub async fn wait_for_next_step(&self, max_delay: Duration) -> bool {
        loop {
            self.sleep_up_to(max_delay).await;
            let phase = self.simulation.now().as_nanos() % self.burst_interval.as_nanos();
            let phase = Duration::from_nanos_u128(phase);
            if phase < BURST_DURATION || self.is_healed() {
                return !self.is_healed();
            }
            self.simulation.sleep(self.burst_interval - phase).await;
        }
    }

    pub fn choose_element<T: Clone>(&self, elements: &[T]) -> Option<T> {
        let count = elements.len();
        (count > 0).then(|| elements[self.simulation.draw_range(0..count)].clone())
    }

    /// Returns the client in `slot`, which is a new process if the previous one was killed.
    pub fn get_client(&self, slot: usize) -> Client {
        let client = &mut self.clients.lock()[slot];
        if client.node.is_killed() {
            *client = Client::new(self.simulation.add_node("client"));
        }
        client.clone()
    }

    pub fn list_client_nodes(&self) -> Vec<Node> {
        self.clients.lock().iter().map(|c| c.node.clone()).collect()
    }
}
