//! Faults at random times, and faults of a leader as it sends a decisive request.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use stagedex_build::{AttemptId, LeaderRecord, LogEntry, LogRecord};
use stagedex_simulated_cluster::CoordinatorNode;
use stagedex_simulation::{Fault, NetworkFaults, Node, Operation, Request, StoreFaults};
use stagedex_storage::decode_record;
use stagedex_table::{TableLayout, TableObject};

use crate::system::world::{MINUTE, SECOND, TABLE, World};

const PAUSE: Duration = Duration::from_secs(40);
const LEASE_PATH: &str = "cluster/leader";
/// Few builds have a round after a seal, so the rate of a run would rarely damage its outputs.
const DAMAGE_RATE_AFTER_SEAL: f64 = 0.2;

/// Injects faults until `healing_time`, and then ends them all. Each run draws its own rates.
pub async fn inject_faults(world: &Arc<World>) {
    let simulation = &world.simulation;
    let draw_rate = |rates: [f64; 4]| world.choose_element(&rates).unwrap();
    simulation.object_store().set_faults(StoreFaults {
        max_delay: MINUTE * 15,
        latency: SECOND / 1000..=SECOND / simulation.draw_range(10..100),
        ..StoreFaults::with_probability(draw_rate([0.0, 0.001, 0.005, 0.02]))
    });
    simulation.set_network_faults(NetworkFaults {
        reset_probability: draw_rate([0.0, 0.0, 0.001, 0.01]),
        ..NetworkFaults::default()
    });
    vary_attempts(world);
    damage_new_files(world, draw_rate([0.0, 0.01, 0.03, 0.08]));
    let rate = draw_rate([0.0, 0.002, 0.005, 0.015]);
    for delay in [SECOND / 100, SECOND * 15, PAUSE + SECOND * 10, MINUTE * 12] {
        let world = world.clone();
        let predicate = move |request: &Request| fail_sender(&world, request, rate / 4.0, delay);
        simulation
            .object_store()
            .add_persistent_rule(Fault::Delay(delay), predicate);
    }
    let max_delay = SECOND * simulation.draw_range(6..40);
    let random_faults = async {
        while world.wait_for_next_step(max_delay).await {
            inject_random_fault(world);
        }
    };
    let healing = async {
        simulation
            .sleep(world.healing_time - simulation.now())
            .await;
        simulation.heal();
    };
    join(join(random_faults, request_cleanups(world)), healing).await;
}

/// Fails the leader as it seals a build, so that writes can commit before a successor does.
pub fn fail_leaders_at_seals(world: &Arc<World>) {
    let shared = world.clone();
    world.simulation.object_store().add_observer(move |event| {
        let object = TableLayout::new(TABLE).parse_path(&event.path);
        let (Some(TableObject::Log(_)), Some(body)) = (object, &event.body) else {
            return;
        };
        let record: LogRecord = decode_record(&event.path, body).unwrap();
        if record.entries.contains(&LogEntry::Seal) {
            let world = shared.clone();
            shared.simulation.spawn(async move {
                for CoordinatorNode { node, coordinator } in world.list_coordinators() {
                    if coordinator.get_epoch() == Some(record.epoch) {
                        fail_node(&world, &node);
                    }
                }
            });
        }
    });
}

/// Runs extra passes, also on a leader that has been replaced, so that they race other work.
async fn request_cleanups(world: &World) {
    while world.wait_for_next_step(SECOND * 10).await {
        for CoordinatorNode { node, coordinator } in world.list_coordinators() {
            let dry_run = world.simulation.draw_bool(0.1);
            node.spawn(async move { coordinator.run_cleanup(dry_run).await });
        }
    }
}

fn vary_attempts(world: &Arc<World>) {
    let shared = world.clone();
    world.script.add_callback(move |attempt, behavior| {
        let simulation = &shared.simulation;
        behavior.compute_time = simulation.draw_range(Duration::ZERO..SECOND / 5);
        behavior.ignores_cancellation = simulation.draw_bool(0.5);
        match simulation.draw_range(0..150) {
            _ if shared.is_healed() => {}
            0..4 => behavior.stall_time = simulation.draw_range(SECOND..SECOND * 5),
            4 => {
                simulation.add_mark("worker paused in a task");
                attempt.worker.pause_for(PAUSE);
            }
            _ => {}
        }
    });
}

/// Returns whether to delay `request` by `delay`. Its sender then also suffers a fault.
fn fail_sender(world: &Arc<World>, request: &Request, rate: f64, delay: Duration) -> bool {
    let rate = match request.operation {
        Operation::Delete => rate * 8.0,
        Operation::Create | Operation::Update | Operation::List if request.path() != LEASE_PATH => {
            rate
        }
        _ => return false,
    };
    if world.is_healed() || !world.simulation.draw_bool(rate) {
        return false;
    }
    let (world, sender, is_delete) = (
        world.clone(),
        request.node,
        request.operation == Operation::Delete,
    );
    world.simulation.clone().spawn(async move {
        let mut nodes = world
            .list_coordinators()
            .into_iter()
            .map(|entry| entry.node);
        let Some(node) = nodes.find(|node| node.id() == sender) else {
            return;
        };
        let epoch = world.model.lock().head.epoch;
        fail_node(&world, &node);
        world.simulation.sleep(delay).await;
        if world.model.lock().head.epoch > epoch {
            world.simulation.add_mark(if is_delete {
                "delete delayed past a takeover"
            } else {
                "write delayed past a takeover"
            });
        }
    });
    true
}

fn inject_random_fault(world: &Arc<World>) {
    let simulation = &world.simulation;
    let coordinators = world.list_coordinators();
    let leaders = coordinators
        .iter()
        .filter(|entry| entry.coordinator.get_epoch().is_some());
    let groups: [Vec<Node>; 4] = [
        leaders.map(|entry| entry.node.clone()).collect(),
        coordinators
            .iter()
            .map(|entry| entry.node.clone())
            .collect(),
        world.list_workers(),
        world.list_client_nodes(),
    ];
    let choose_node = |group: usize| {
        let mut nodes = groups[group].clone();
        nodes.retain(|node| !node.is_killed());
        world.choose_element(&nodes)
    };
    let Some(node) = choose_node(simulation.draw_range(0..groups.len())) else {
        return;
    };
    match simulation.draw_range(0..20) {
        0..10 => fail_node(world, &node),
        10..12 => {
            let (Some(leader), peer) = (choose_node(0), node) else {
                return;
            };
            let (from, to) = if simulation.draw_bool(0.5) {
                (leader, peer)
            } else {
                (peer, leader)
            };
            simulation.add_mark("one-way partition");
            simulation.set_link_blocked(&from, &to, true);
            undo_later(world, move |world| {
                world.simulation.set_link_blocked(&from, &to, false)
            });
        }
        12 => {
            simulation.add_mark("clock jumped");
            node.shift_wall_clock(simulation.draw_range(-1_000_000..1_000_000));
        }
        13 => {
            simulation.add_mark("store outage");
            simulation.object_store().set_available(false);
            undo_later(world, |world| {
                world.simulation.object_store().set_available(true)
            });
        }
        14 | 15 => damage_lease(world),
        _ => {
            let paths = simulation.object_store().list_paths("tables/");
            let mut paths: Vec<_> = paths
                .iter()
                .filter(|path| can_damage(world, path))
                .collect();
            let is_log = simulation.draw_bool(0.4);
            paths.retain(|path| path.contains("/logs/") == is_log);
            let Some(path) = world.choose_element(&paths) else {
                return;
            };
            damage_table_object(world, path);
            // Only a successor reads the log.
            if let Some(leader) = choose_node(0).filter(|_| is_log) {
                fail_node(world, &leader);
            }
        }
    }
}

fn draw_fault_duration(world: &World) -> Duration {
    match world.simulation.draw_range(0..10) {
        0..3 => world.simulation.draw_range(Duration::ZERO..SECOND * 15),
        3..9 => PAUSE,
        _ => world.simulation.draw_range(PAUSE..MINUTE * 20),
    }
}

/// Calls `undo` after a random time, and at the latest when the faults end.
fn undo_later(world: &Arc<World>, undo: impl FnOnce(&World) + Send + 'static) {
    let remaining_time = world.healing_time.saturating_sub(world.simulation.now());
    let delay = world
        .simulation
        .sleep(draw_fault_duration(world).min(remaining_time));
    let shared = world.clone();
    world.simulation.spawn(async move {
        delay.await;
        undo(&shared);
    });
}

fn fail_node(world: &Arc<World>, node: &Node) {
    let (simulation, node) = (&world.simulation, node.clone());
    if node.is_killed() || world.is_healed() {
        return;
    }
    let name = match simulation.draw_range(0..10) {
        0..4 => {
            node.pause_for(draw_fault_duration(world));
            "node paused"
        }
        4 => {
            node.set_store_reachable(false);
            undo_later(world, move |_| node.set_store_reachable(true));
            "node cut off from the store"
        }
        5 => {
            node.set_nodes_reachable(false);
            undo_later(world, move |_| node.set_nodes_reachable(true));
            "node cut off from other nodes"
        }
        6 => {
            node.isolate();
            replace_node(world, node);
            "node killed without closing its connections"
        }
        _ => {
            replace_node(world, node);
            "node killed"
        }
    };
    simulation.add_mark(name);
}

/// Kills `node` and starts a process of the same role later. Clients restart by themselves.
fn replace_node(world: &Arc<World>, node: Node) {
    node.kill();
    undo_later(world, move |world| match node.name() {
        "client" => {}
        name if name.starts_with("worker") => drop(world.add_worker()),
        url if world.simulation.draw_bool(0.5) => drop(world.add_coordinator_at(url)),
        _ => drop(world.add_coordinator()),
    });
}

fn damage_lease(world: &World) {
    let (simulation, store) = (&world.simulation, world.simulation.object_store());
    let lease = store.get_object(LEASE_PATH);
    if lease.is_none_or(|lease| decode_record::<LeaderRecord>(LEASE_PATH, &lease).is_err()) {
        return;
    }
    if simulation.draw_bool(0.5) {
        store.remove_object(LEASE_PATH);
        simulation.add_mark("lease lost");
    } else {
        store.corrupt_object(LEASE_PATH);
        simulation.add_mark("lease corrupted");
    }
}

/// Damages some task outputs as they are written.
fn damage_new_files(world: &Arc<World>, rate: f64) {
    let shared = world.clone();
    world.simulation.object_store().add_observer(move |event| {
        if event.body.is_none() || !event.path.contains("/files/") {
            return;
        }
        let rate = if is_file_after_seal(&shared, &event.path) {
            DAMAGE_RATE_AFTER_SEAL
        } else {
            rate
        };
        if shared.simulation.draw_bool(rate) && can_damage(&shared, &event.path) {
            damage_table_object(&shared, &event.path);
        }
    });
}

/// Whether `path` is a file of a build whose log has a seal.
fn is_file_after_seal(world: &World, path: &str) -> bool {
    let object = TableLayout::new(TABLE).parse_path(path);
    matches!(object, Some(TableObject::File(id, _)) if world.model.lock().logs.has_seal(id))
}

/// Whether `path` is a log record or a task output that the system must be able to do without.
fn can_damage(world: &World, path: &str) -> bool {
    let model = world.model.lock();
    let is_recoverable = match TableLayout::new(TABLE).parse_path(path) {
        Some(TableObject::Log(id)) => !model.head.is_closed(id),
        Some(TableObject::File(id, name)) => {
            !model.head.is_closed(id)
                && AttemptId::parse_file_name(name)
                    .is_some_and(|attempt| model.logs.can_recompute_task(id, attempt.task))
        }
        _ => false,
    };
    is_recoverable && !world.is_healed()
}

fn damage_table_object(world: &World, path: &str) {
    if is_file_after_seal(world, path) {
        world
            .simulation
            .add_mark("output of a round after a seal damaged");
    }
    let (simulation, mut model) = (&world.simulation, world.model.lock());
    let is_lost = simulation.draw_bool(0.5);
    if is_lost {
        simulation.object_store().remove_object(path)
    } else {
        simulation.object_store().corrupt_object(path)
    };
    if model.damaged_paths.insert(path.into())
        && let Some(TableObject::File(id, name)) = TableLayout::new(TABLE).parse_path(path)
        && AttemptId::parse_file_name(name).is_some_and(|it| model.logs.was_sealed(id, &it))
    {
        model.paths_damaged_after_seal.insert(path.into());
    }
    let [lost, corrupted] = match TableLayout::new(TABLE).parse_path(path) {
        Some(TableObject::Log(id)) => {
            model.logs.record_damage(id);
            ["log record lost", "log record corrupted"]
        }
        _ if path.ends_with("-shuffle") => {
            ["intermediate file lost", "intermediate file corrupted"]
        }
        _ => ["final file lost", "final file corrupted"],
    };
    simulation.add_mark(if is_lost { lost } else { corrupted });
}
