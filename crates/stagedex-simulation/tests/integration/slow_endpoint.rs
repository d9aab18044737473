//! Reads from and writes to a store of several endpoints, of which one is slow or down.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use stagedex_core::{FileRef, Result};
use stagedex_simulation::{Fault, JoinHandle, Simulation, get_endpoint_index};
use stagedex_storage::{CHECKSUM_BLOCK_SIZE, Store};

const SECOND: Duration = Duration::from_secs(1);
const FILE_BYTES: u64 = 512 << 10;
const SLOW_BYTES_PER_SECOND: f64 = 3e6;
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns one file of each of two endpoints. The first endpoint is slow.
fn set_up_files() -> (Simulation, [FileRef; 2]) {
    let simulation = Simulation::new(1);
    let store = simulation.test_node().create_store_with_endpoints(2);
    let mut files = [0, 1].map(|ordinal| {
        let path = store.choose_path("file", ordinal, |prefix| format!("{prefix}{ordinal}"));
        let write = store.write_file(&path, vec![vec![1; FILE_BYTES as usize].into()]);
        simulation.block_on(write).unwrap()
    });
    files.sort_by_key(|file| store.select_endpoint(&file.path));
    let objects = simulation.object_store();
    objects.limit_endpoint_rate(0, SLOW_BYTES_PER_SECOND);
    (simulation, files)
}

fn add_reader(simulation: &Simulation, name: &str) -> Store {
    let store = simulation.add_node(name).create_store_with_endpoints(2);
    store.with_retry_timeout(RETRY_TIMEOUT)
}

/// Starts `count` reads of `file` at once.
fn spawn_reads(
    simulation: &Simulation,
    store: &Store,
    file: &FileRef,
    count: usize,
) -> JoinHandle<Vec<Result<usize>>> {
    let (store, file) = (store.clone(), file.clone());
    let read = move |_| {
        let (store, file) = (store.clone(), file.clone());
        async move { Ok(store.read_file(&file).await?.len()) }
    };
    simulation.spawn(stream::iter(0..count).map(read).buffered(count).collect())
}

fn measure_duration<T>(simulation: &Simulation, future: impl Future<Output = T>) -> (T, Duration) {
    let start_time = simulation.now();
    (simulation.block_on(future), simulation.now() - start_time)
}

#[test]
fn slow_endpoint_delivers_its_full_rate_to_many_readers() {
    const NODE_COUNT: usize = 10;
    const READ_COUNT: usize = 64;
    for is_hedged in [false, true] {
        let (simulation, [slow_file, _]) = set_up_files();
        let stores = Vec::from_iter((0..NODE_COUNT).map(|index| {
            let store = add_reader(&simulation, &format!("node-{index}"));
            match is_hedged {
                true => store.with_low_latency(),
                false => store,
            }
        }));
        let reads = stores
            .iter()
            .map(|store| spawn_reads(&simulation, store, &slow_file, READ_COUNT));
        let (results, duration) = measure_duration(&simulation, join_all(reads));
        let expected = Some(vec![Ok(FILE_BYTES as usize); READ_COUNT]);
        assert_eq!(results, vec![expected; NODE_COUNT]);
        let total_bytes = (NODE_COUNT * READ_COUNT) as f64 * FILE_BYTES as f64;
        let min_seconds = total_bytes / SLOW_BYTES_PER_SECOND;
        assert!(duration.as_secs_f64() < 1.05 * min_seconds, "{duration:?}");
        assert!(stores.iter().all(|it| it.get_counters().retry_count == 0));
    }
}

#[test]
fn reads_that_wait_for_a_slow_endpoint_delay_no_other_request() {
    let (simulation, [slow_file, fast_file]) = set_up_files();
    let store = add_reader(&simulation, "node");
    // More than the process may have in flight, and longer than their retry timeout.
    let slow_reads = spawn_reads(&simulation, &store, &slow_file, 300);
    simulation.run_for(10 * SECOND);
    let (result, duration) = measure_duration(&simulation, store.read_file(&fast_file));
    assert!(result.is_ok() && duration < SECOND / 10, "{duration:?}");
    let short_read = store.read_range(&slow_file, 0..CHECKSUM_BLOCK_SIZE);
    let (result, duration) = measure_duration(&simulation, short_read);
    assert!(result.is_ok() && duration < SECOND / 2, "{duration:?}");
    let (result, duration) = measure_duration(&simulation, store.check_endpoints());
    assert!(result.is_ok() && duration < SECOND / 2, "{duration:?}");
    let results = simulation.block_on(slow_reads).unwrap();
    assert!(results.iter().all(Result::is_ok));
    assert_eq!(store.get_counters().retry_count, 0);
}

#[test]
fn window_grows_again_once_the_endpoint_is_fast() {
    let (simulation, [file, _]) = set_up_files();
    let store = add_reader(&simulation, "node");
    simulation.block_on(spawn_reads(&simulation, &store, &file, 64));
    let objects = simulation.object_store();
    objects.limit_endpoint_rate(0, f64::INFINITY);
    let _rule = objects.add_persistent_rule(Fault::Delay(SECOND / 5), |_| true);
    let reads = spawn_reads(&simulation, &store, &file, 256);
    // The smallest window would need 64 round trips.
    let (_, duration) = measure_duration(&simulation, reads);
    assert!(duration < 2 * SECOND, "{duration:?}");
}

#[test]
fn waiting_reads_of_a_lost_endpoint_fail_together() {
    let (simulation, [file, _]) = set_up_files();
    let store = add_reader(&simulation, "node");
    let objects = simulation.object_store();
    let rule = objects.add_persistent_rule(Fault::DropRequest, |request| {
        get_endpoint_index(request.path()) == Some(0)
    });
    let reads = spawn_reads(&simulation, &store, &file, 200);
    let (results, duration) = measure_duration(&simulation, reads);
    let is_outage = |it: &Result<_>| it.as_ref().is_err_and(|error| error.is_retryable());
    assert!(results.unwrap().iter().all(is_outage));
    // An attempt may wait for its timeout once in the window, and once more for the endpoint.
    assert!(duration < 2 * RETRY_TIMEOUT + SECOND, "{duration:?}");
    rule.disable();
    assert!(simulation.block_on(store.read_file(&file)).is_ok());
}

#[test]
fn unanswered_reads_of_one_table_delay_no_other_table() {
    let simulation = Simulation::new(1);
    let store = add_reader(&simulation, "node").with_low_latency();
    let [stalled_file, other_file] = ["a", "b"].map(|table| {
        // Equal ordinals select one endpoint.
        let path = store.choose_path("file", 0, |prefix| format!("tables/{table}/{prefix}file"));
        let write = store.write_file(&path, vec![vec![1; FILE_BYTES as usize].into()]);
        simulation.block_on(write).unwrap()
    });
    let objects = simulation.object_store();
    let _rule = objects.add_persistent_rule(Fault::DropRequest, |request| {
        request.path().contains("tables/a/")
    });
    let _stalled_reads = spawn_reads(&simulation, &store, &stalled_file, 100);
    for _ in 0..8 {
        simulation.run_for(5 * SECOND);
        let (result, duration) = measure_duration(&simulation, store.read_file(&other_file));
        assert!(result.is_ok() && duration < SECOND / 10, "{duration:?}");
    }
}

#[test]
fn new_files_avoid_a_slow_or_lost_endpoint_and_otherwise_fill_all_equally() {
    for (fault, is_avoided) in [
        (Fault::Delay(Duration::ZERO), false),
        (Fault::Delay(SECOND / 2), true),
        (Fault::DropRequest, true),
    ] {
        let simulation = Simulation::new(1);
        let store = simulation.add_node("node").create_store_with_endpoints(4);
        let objects = simulation.object_store();
        let _rule = objects.add_persistent_rule(fault, |request| {
            get_endpoint_index(request.path()) == Some(0)
        });
        let mut file_counts = [0; 4];
        for ordinal in 0..400 {
            let create_path = |prefix: &str| format!("{prefix}{ordinal}");
            let path = store.choose_responsive_path("file", ordinal, create_path);
            let (path, duration) = measure_duration(&simulation, path);
            assert!(duration < SECOND / 4, "{duration:?}");
            file_counts[store.select_endpoint(&path)] += 1;
        }
        let expected = if is_avoided { 0..=0 } else { 90..=110 };
        assert!(expected.contains(&file_counts[0]), "{file_counts:?}");
        assert!(file_counts[1..].iter().all(|it| (90..=150).contains(it)));
    }
}

#[test]
fn single_endpoint_gets_all_reads_at_once_however_long_they_take() {
    let simulation = Simulation::new(1);
    let store = simulation.add_node("node").store();
    let write = store.write_file("file", vec![vec![1; FILE_BYTES as usize].into()]);
    let file = simulation.block_on(write).unwrap();
    let objects = simulation.object_store();
    let _rule = objects.add_persistent_rule(Fault::Delay(2 * SECOND), |_| true);
    for _ in 0..3 {
        let reads = spawn_reads(&simulation, &store, &file, 100);
        assert!(measure_duration(&simulation, reads).1 < 3 * SECOND);
    }
}
