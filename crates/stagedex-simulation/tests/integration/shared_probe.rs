//! Start-up probes of many coordinators, on a store of several endpoints.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use stagedex_core::Result;
use stagedex_simulation::{Fault, Operation, Simulation, get_endpoint_index, run_seeds};

const ENDPOINT_COUNT: usize = 20;
const WRITES_PER_PROBE: u64 = 96;
const BROKEN_INDEX: Option<usize> = Some(7);

/// Starts `count` coordinators at once. Returns the result and the number of writes of each.
fn run_probes(simulation: &Simulation, count: usize) -> Vec<(Result<()>, u64)> {
    let probe = async |index| {
        let node = simulation.add_node(&format!("coordinator-{index}"));
        let store = node.create_store_with_endpoints(ENDPOINT_COUNT);
        let result = store.probe_conditional_writes().await;
        (result, store.get_counters().put_count)
    };
    simulation.block_on(join_all((0..count).map(probe)))
}

fn assert_lone_coordinator_races_everywhere(simulation: &Simulation) {
    let (result, write_count) = run_probes(simulation, 1).remove(0);
    assert_eq!(result, Ok(()));
    assert!(write_count >= ENDPOINT_COUNT as u64 * WRITES_PER_PROBE);
}

#[test]
fn coordinators_that_start_together_share_their_races() {
    let results = run_probes(&Simulation::new(1), 50);
    assert!(results.iter().all(|(result, _)| result.is_ok()));
    let write_count: u64 = results.iter().map(|(_, count)| count).sum();
    let unshared_count = 50 * ENDPOINT_COUNT as u64 * WRITES_PER_PROBE;
    assert!(write_count < unshared_count / 8, "{write_count}");
}

#[test]
fn every_coordinator_refuses_an_endpoint_that_broke_after_it_passed() {
    run_seeds(0..4, |seed| {
        let simulation = Simulation::new(seed);
        assert_lone_coordinator_races_everywhere(&simulation);
        let (objects, mut paths) = (simulation.object_store().clone(), BTreeSet::new());
        // Losing the first write lets a second create succeed, as a missing lock would.
        simulation.object_store().add_observer(move |event| {
            let is_race = event.path.contains("/probe/");
            let is_broken = get_endpoint_index(&event.path) == BROKEN_INDEX;
            if is_race && is_broken && paths.insert(event.path.clone()) {
                objects.remove_object(&event.path);
            }
        });
        for (result, _) in run_probes(&simulation, 8) {
            let error = result.unwrap_err();
            assert!(error.message.contains("instead of exactly one"), "{error}");
        }
    });
}

#[test]
fn race_that_began_before_a_coordinator_started_does_not_count_for_it() {
    let simulation = Simulation::new(1);
    let node = simulation.add_node("earlier");
    let (node_id, store) = (node.id(), node.create_store_with_endpoints(2));
    let objects = simulation.object_store();
    let rule = objects.add_persistent_rule(Fault::HoldRequest, move |request| {
        request.node == node_id && request.operation == Operation::List
    });
    node.spawn(async move { store.probe_conditional_writes().await });
    simulation.run_for(Duration::from_secs(1));
    let later_probes = (0..8).map(|index| {
        let node = simulation.add_node(&format!("later-{index}"));
        let store = node.create_store_with_endpoints(2);
        node.spawn(async move {
            store.probe_conditional_writes().await.unwrap();
            store.get_counters().put_count
        })
    });
    let later_probes = Vec::from_iter(later_probes);
    simulation.run_for(Duration::from_secs(1));
    rule.release();
    simulation.block_on(join_all(later_probes));
    #[derive(serde::Deserialize)]
    struct Status {
        passed_number: u64,
    }
    let read_number = |path: &String| {
        let (_, store_path) = path.split_once('/').unwrap();
        let object = objects.get_object(path).unwrap();
        let status: Status = stagedex_storage::decode_record(store_path, &object).unwrap();
        status.passed_number
    };
    let numbers = objects.list_paths("");
    assert_eq!(numbers.iter().map(read_number).max(), Some(2));
}

#[test]
fn killed_coordinator_and_damaged_status_block_no_later_probe() {
    let simulation = Simulation::new(1);
    let (node, objects) = (simulation.add_node("killed"), simulation.object_store());
    let store = node.create_store_with_endpoints(ENDPOINT_COUNT);
    let rule = objects.add_rule(Fault::DropRequest, |request| {
        request.operation == Operation::Update && request.path().ends_with("probe-status")
    });
    node.spawn(async move { store.probe_conditional_writes().await });
    simulation.block_on(rule.wait_until_matched());
    node.kill();
    assert_lone_coordinator_races_everywhere(&simulation);
    for path in objects.list_paths("") {
        assert!(objects.corrupt_object(&path));
    }
    assert_lone_coordinator_races_everywhere(&simulation);
}

#[test]
fn coordinator_refuses_an_endpoint_whose_conditions_are_not_atomic_for_it_alone() {
    run_seeds(0..8, |seed| {
        let simulation = Simulation::new(seed);
        let nodes = (0..8).map(|index| simulation.add_node(&format!("coordinator-{index}")));
        let nodes = Vec::from_iter(nodes);
        let (objects, mut paths) = (simulation.object_store().clone(), BTreeSet::new());
        let affected_id = nodes[7].id();
        simulation.object_store().add_observer(move |event| {
            let is_race = event.node == affected_id && event.path.contains("/probe/");
            let is_broken = get_endpoint_index(&event.path) == BROKEN_INDEX;
            if is_race && is_broken && paths.insert(event.path.clone()) {
                objects.remove_object(&event.path);
            }
        });
        let mut results = simulation.block_on(join_all(nodes.iter().map(async |node| {
            let store = node.create_store_with_endpoints(ENDPOINT_COUNT);
            store.probe_conditional_writes().await
        })));
        let error = results.pop().unwrap().unwrap_err();
        assert!(error.message.contains("instead of exactly one"), "{error}");
        assert!(results.iter().all(Result::is_ok), "{results:?}");
    });
}
