//! The executor, nodes and network behave as documented.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stagedex_simulation::{Network, NetworkFaults, Simulation, StoreFaults, run_seeds};
use tokio::sync::watch;

const SECOND: Duration = Duration::from_secs(1);

/// Writers that one `watch` channel wakes together, under store faults.
fn run_writers(seed: u64) -> u64 {
    let simulation = Simulation::new(seed);
    simulation
        .object_store()
        .set_faults(StoreFaults::with_probability(0.05));
    let (ticks, _) = watch::channel(0_u32);
    for index in 0..8 {
        let node = simulation.add_node(&format!("writer-{index}"));
        let (store, mut ticks) = (node.store(), ticks.subscribe());
        node.spawn(async move {
            while ticks.changed().await.is_ok() {
                _ = store.put_record("shared", &index).await;
            }
        });
    }
    for tick in 0..30 {
        ticks.send_replace(tick);
        simulation.run_for(SECOND);
    }
    simulation.get_trace_hash()
}

#[test]
fn a_seed_replays_identically() {
    run_seeds(0..20, |seed| {
        assert_eq!(run_writers(seed), run_writers(seed));
        assert_ne!(run_writers(seed), run_writers(seed + 1));
    });
}

#[test]
fn paused_and_killed_nodes_make_no_progress() {
    let simulation = Simulation::new(1);
    let node = simulation.add_node("counter");
    let count = Arc::new(AtomicU64::new(0));
    let (environment, task_count) = (node.environment(), count.clone());
    let task = node.spawn(async move {
        loop {
            environment.sleep(SECOND).await;
            task_count.fetch_add(1, Ordering::Relaxed);
        }
    });
    let start = node.environment().now();
    simulation.run_for(Duration::from_millis(3500));
    node.pause_for(40 * SECOND);
    simulation.run_for(39 * SECOND);
    assert_eq!(count.load(Ordering::Relaxed), 3);
    assert_eq!(node.environment().now() - start, simulation.now());
    simulation.run_for(Duration::from_millis(1500));
    assert_eq!(count.load(Ordering::Relaxed), 4);
    node.kill();
    assert!(simulation.block_on(task).is_none());
    assert_eq!(Arc::strong_count(&count), 1);
}

#[test]
fn a_wall_clock_jump_leaves_other_clocks_alone() {
    let simulation = Simulation::new(1);
    let node = simulation.add_node("node");
    let (environment, start) = (node.environment(), node.environment().now());
    node.shift_wall_clock(-3600);
    assert_eq!(environment.now(), start);
    let expected = simulation.environment().get_unix_time() - 3600 * SECOND;
    assert_eq!(environment.get_unix_time(), expected);
}

#[test]
fn dropping_the_simulation_frees_tasks_and_observers() {
    let marker = Arc::new(());
    let simulation = Simulation::new(1);
    let owned = (marker.clone(), simulation.handle());
    simulation.object_store().add_observer(move |_| _ = &owned);
    let (task_marker, handle) = (marker.clone(), simulation.handle());
    simulation.add_node("node").spawn(async move {
        handle.sleep(Duration::MAX).await;
        drop(task_marker);
    });
    simulation.run_for(SECOND);
    assert_eq!(Arc::strong_count(&marker), 3);
    drop(simulation);
    assert_eq!(Arc::strong_count(&marker), 1);
}

#[test]
#[should_panic(expected = "deadlock")]
fn a_deadlock_panics() {
    Simulation::new(1).block_on(std::future::pending::<()>());
}

#[test]
fn messages_wait_through_a_one_way_partition_and_keep_their_order() {
    let simulation = Simulation::new(1);
    let (client, server) = (simulation.add_node("client"), simulation.add_node("server"));
    let network = Network::<u32, u32>::default();
    let mut listener = network.listen(&server, "server");
    simulation.block_on(async {
        let mut client_end = network.connect(&client, "server").await.unwrap();
        let mut server_end = listener.receive().await.unwrap();
        simulation.set_link_blocked(&client, &server, true);
        (0..50).for_each(|number| client_end.sender.send(number).unwrap());
        server_end.sender.send(7).unwrap();
        assert_eq!(client_end.receiver.receive().await, Some(7));
        let environment = simulation.environment();
        let receive = environment.timeout(60 * SECOND, server_end.receiver.receive());
        assert_eq!(receive.await, None);
        simulation.heal();
        client.kill();
        for expected in (0..50).map(Some).chain([None]) {
            assert_eq!(server_end.receiver.receive().await, expected);
        }
    });
}

#[test]
fn calls_hang_on_a_paused_server_and_fail_on_a_reset_or_a_dead_one() {
    let simulation = Simulation::new(1);
    let (client, server) = (simulation.add_node("client"), simulation.add_node("server"));
    let network = Network::<u32, u32>::default();
    network.serve(&server, "server", |number| async move { number + 1 });
    let call = || network.call(&client, "server", 1);
    simulation.block_on(async {
        server.pause_for(40 * SECOND);
        assert_eq!(call().await, Ok(2));
        assert!(simulation.now() > 40 * SECOND);
        simulation.set_network_faults(NetworkFaults {
            reset_probability: 1.0,
            ..NetworkFaults::default()
        });
        assert!(call().await.unwrap_err().message.contains("closed"));
        server.kill();
        assert!(call().await.unwrap_err().message.contains("refused"));
    });
}
