//! Leaders whose store has several endpoints, of which one is slow or lost.

use std::sync::Arc;
use std::time::Duration;

use stagedex_build::{Coordinator, CoordinatorOptions};
use stagedex_simulated_cluster::FakePlanner;
use stagedex_simulation::{Fault, NodeId, Rule, Simulation, get_endpoint_index, run_seeds};
use stagedex_table::Settings;

const ENDPOINT_COUNT: usize = 4;
const LEASE_TIMEOUT: Duration = Duration::from_secs(10);

struct Cluster {
    simulation: Simulation,
    /// The first one leads.
    coordinators: [(NodeId, Coordinator); 3],
    /// The endpoints that do not hold the lease.
    data_indexes: Vec<usize>,
}

impl Cluster {
    fn start(seed: u64) -> Self {
        let simulation = Simulation::new(seed);
        let coordinators = ["a", "b", "c"].map(|name| {
            let node = simulation.add_node(name);
            let settings = Settings {
                lease_timeout: LEASE_TIMEOUT,
                ..Settings::default()
            };
            let options = CoordinatorOptions::new(name.to_owned(), settings, Arc::new(FakePlanner));
            let store = node.create_store_with_endpoints(ENDPOINT_COUNT);
            let coordinator = Coordinator::start(store, options).unwrap();
            simulation.run_for(LEASE_TIMEOUT / 8);
            (node.id(), coordinator)
        });
        let paths = simulation.object_store().list_paths("");
        let lease_path = paths.iter().find(|it| it.ends_with("cluster/leader"));
        let lease_index = get_endpoint_index(lease_path.unwrap());
        let data_indexes = (0..ENDPOINT_COUNT).filter(|&it| Some(it) != lease_index);
        Self {
            simulation,
            coordinators,
            data_indexes: data_indexes.collect(),
        }
    }

    /// Applies `fault` to the requests of some coordinators to `data_indexes[data_index]`.
    fn add_fault(&self, fault: Fault, data_index: usize, coordinator_indexes: &[usize]) -> Rule {
        let endpoint_index = Some(self.data_indexes[data_index]);
        let nodes = Vec::from_iter(coordinator_indexes.iter().map(|&i| self.coordinators[i].0));
        self.simulation
            .object_store()
            .add_persistent_rule(fault, move |request| {
                nodes.contains(&request.node)
                    && get_endpoint_index(request.path()) == endpoint_index
            })
    }

    fn list_epochs_after(&self, duration: Duration) -> [Option<u64>; 3] {
        self.simulation.run_for(duration);
        self.coordinators.each_ref().map(|(_, it)| it.get_epoch())
    }
}

#[test]
fn leader_stays_while_an_endpoint_fails_for_all_and_after_it_recovers() {
    run_seeds(0..8, |seed| {
        let slow_response = Fault::Delay(LEASE_TIMEOUT * 3);
        for fault in [slow_response, Fault::DropRequest, Fault::Fail] {
            let cluster = Cluster::start(seed);
            let rule = cluster.add_fault(fault, 0, &[0, 1, 2]);
            let duration = LEASE_TIMEOUT * 20 + LEASE_TIMEOUT * seed as u32 / 8;
            assert_eq!(cluster.list_epochs_after(duration), [Some(1), None, None]);
            rule.disable();
            assert_eq!(cluster.list_epochs_after(duration), [Some(1), None, None]);
        }
    });
}

#[test]
fn only_a_standby_that_reaches_all_endpoints_replaces_a_leader_that_lost_one() {
    run_seeds(0..8, |seed| {
        for fault in [Fault::DropRequest, Fault::Fail] {
            let cluster = Cluster::start(seed);
            let _rules = [
                cluster.add_fault(fault, 0, &[0]),
                cluster.add_fault(fault, 1, &[1]),
            ];
            let epochs = cluster.list_epochs_after(LEASE_TIMEOUT * 4);
            assert!(matches!(epochs, [None, None, Some(_)]), "{epochs:?}");
            assert_eq!(cluster.list_epochs_after(LEASE_TIMEOUT * 20), epochs);
        }
    });
}
