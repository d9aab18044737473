//! Bounded reads under a slow store, an outage and a pause, and tables without queries.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use stagedex_core::ErrorKind;
use stagedex_simulation::{Fault, Node, Rule, StoreFaults};
use stagedex_table::*;

use crate::cluster::*;
use crate::reads::{resolve_number, resolve_version};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Delays and counts all requests of `node`.
pub fn delay_requests(cluster: &Cluster, node: &Node, latency: Duration) -> Rule {
    let (objects, id) = (cluster.simulation.object_store(), node.id());
    objects.add_persistent_rule(Fault::Delay(latency), move |request| request.node == id)
}

async fn start_warm_reader(cluster: &Cluster) -> (Node, TableReader) {
    let (node, reader) = cluster.start_reader();
    resolve_number(&reader, ReadTarget::Bounded).await;
    (node, reader)
}

pub fn read_without_waiting(reader: &TableReader) -> VersionLease {
    let result = resolve_version(reader, ReadTarget::Bounded).now_or_never();
    result.expect("a warm bounded read does not wait").unwrap()
}

/// Reads every 20 ms beside one append every 300 ms, after the store has become slow. Checks that
/// `staleness` is truthful, and returns its maximum.
async fn measure_staleness(cluster: &Cluster, latency: Duration, is_pushed: bool) -> Duration {
    let warm_reader = start_warm_reader(cluster).await;
    measure_reader_staleness(cluster, warm_reader, latency, is_pushed).await
}

/// Like [`measure_staleness`], for a reader that has read the table.
pub async fn measure_reader_staleness(
    cluster: &Cluster,
    (node, reader): (Node, TableReader),
    latency: Duration,
    is_pushed: bool,
) -> Duration {
    let simulation = &cluster.simulation;
    cluster
        .subscribers
        .0
        .lock()
        .extend(is_pushed.then(|| reader.clone()));
    delay_requests(cluster, &node, latency);
    let appends = async {
        for _ in 0..50 {
            join(cluster.append_rows(1), simulation.sleep(MILLISECOND * 300)).await;
        }
    };
    let reads = async {
        let (mut history, mut max_staleness) = (Vec::new(), Duration::ZERO);
        let is_slow = latency >= MILLISECOND * 500;
        let staleness_limit = MAX_STALENESS + latency * 2 * u32::from(is_slow);
        // The time at which the last result was known to be the latest version.
        let mut view_time = simulation.now();
        for _ in 0..1000 {
            simulation.sleep(MILLISECOND * 20).await;
            history.push((simulation.now(), cluster.get_head().latest.unwrap().id));
            let arrival_time = simulation.now();
            // Without a push, a read may wait only if the last result is now too stale.
            let is_fresh = arrival_time - view_time <= staleness_limit;
            let lease = if is_pushed || latency < MILLISECOND * 250 || is_fresh {
                read_without_waiting(&reader)
            } else {
                resolve_version(&reader, ReadTarget::Bounded).await.unwrap()
            };
            // A read waits only for polls that are already running, or for the next one.
            assert!(simulation.now() - arrival_time <= latency * 3 + MILLISECOND * 400);
            let successor = history.iter().find(|(_, id)| *id > lease.record().id);
            assert!(successor.is_none_or(|(time, _)| arrival_time - *time <= lease.staleness()));
            max_staleness = max_staleness.max(lease.staleness());
            view_time = arrival_time - lease.staleness();
        }
        max_staleness
    };
    let (max_staleness, ()) = join(reads, appends).await;
    println!("latency {latency:?}, is_pushed {is_pushed}: staleness {max_staleness:?}");
    max_staleness
}

#[test]
fn bounded_reads_do_not_wait_for_a_slow_store() {
    for (latency_ms, limit_ms) in [
        (0, 1000),
        (400, 1000),
        (470, 1000),
        (700, 2400),
        (2000, 5000),
        (3500, 8000),
        (7000, 15_000),
    ] {
        run_scenario(async move |cluster| {
            let staleness = measure_staleness(&cluster, MILLISECOND * latency_ms, true).await;
            assert!(staleness <= MILLISECOND * limit_ms, "{staleness:?}");
        });
    }
}

#[test]
fn staleness_keeps_its_limit_if_a_manifest_was_not_pushed() {
    // The delay is added to the store's own latency of up to 30 ms.
    for (latency_ms, limit_ms) in [
        (200, 1000),
        (400, 1000),
        (460, 1000),
        (1970, 5000),
        (2000, 5060),
    ] {
        run_scenario(async move |cluster| {
            // The head, the manifest and a new chunk are read in sequence.
            let staleness = measure_staleness(&cluster, MILLISECOND * latency_ms, false).await;
            assert!(staleness <= MILLISECOND * limit_ms, "{staleness:?}");
        });
    }
}

#[test]
fn bounded_reads_are_served_while_only_the_manifest_is_unreadable() {
    run_scenario(async |cluster| {
        let (node, reader) = start_warm_reader(&cluster).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        objects.add_persistent_rule(Fault::Delay(SECOND * 1000), move |request| {
            request.node == id && request.path().contains("/metadata/")
        });
        cluster.append_rows(1).await;
        cluster.simulation.sleep(SECOND * 2).await;
        for _ in 0..1000 {
            cluster.simulation.sleep(SECOND / 10).await;
            assert_eq!(read_without_waiting(&reader).record().id.number, 1);
        }
    });
}

#[test]
fn strong_read_succeeds_on_a_very_slow_store() {
    run_scenario(async |cluster| {
        let (node, reader) = start_warm_reader(&cluster).await;
        delay_requests(&cluster, &node, SECOND * 8);
        assert_eq!(resolve_number(&reader, ReadTarget::Strong).await, 1);
    });
}

#[test]
fn bounded_read_is_fresh_within_a_second_of_a_recovery() {
    for outage_tenths in 10..60 {
        run_scenario(async move |cluster| {
            let (node, reader) = start_warm_reader(&cluster).await;
            node.set_store_reachable(false);
            cluster.append_rows(1).await;
            for _ in 0..outage_tenths {
                cluster.simulation.sleep(SECOND / 10).await;
                assert_eq!(read_without_waiting(&reader).record().id.number, 1);
            }
            node.set_store_reachable(true);
            cluster.simulation.sleep(MILLISECOND * 350).await;
            let lease = read_without_waiting(&reader);
            assert_eq!(lease.record().id.number, 2);
            assert!(lease.staleness() <= SECOND);
        });
    }
}

#[test]
fn steady_reads_neither_write_nor_wait() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        let swaps = cluster
            .simulation
            .object_store()
            .add_rule(Fault::Fail, move |r| {
                r.node == node.id() && !r.body.is_empty()
            });
        resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
        for _ in 0..200 {
            cluster.append_rows(1).await;
            cluster.simulation.sleep(SECOND * 7).await;
            let start = cluster.simulation.now();
            let lease = resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
            lease.protect(async { Ok(()) }).await.unwrap();
            assert_eq!(cluster.simulation.now(), start);
            assert!(lease.staleness() <= SECOND);
        }
        assert_eq!(swaps.match_count(), 0);
    });
}

#[test]
fn bounded_reads_survive_an_outage_for_half_of_pin_ttl() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
        node.set_store_reachable(false);
        let outage_start = cluster.simulation.now();
        for index in 1..=29 {
            let arrival = outage_start + SECOND * 10 * index;
            cluster
                .simulation
                .sleep(arrival - cluster.simulation.now())
                .await;
            let lease = resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
            assert!(lease.staleness() >= cluster.simulation.now() - outage_start);
            assert_eq!(cluster.simulation.now(), arrival);
        }
        for target in [ReadTarget::Strong, ReadTarget::Bounded] {
            assert_eq!(
                get_error_kind(resolve_version(&reader, target).await),
                ErrorKind::Unavailable
            );
        }
        node.set_store_reachable(true);
        cluster.simulation.sleep(SECOND).await;
        assert!(
            resolve_version(&reader, ReadTarget::Bounded)
                .await
                .unwrap()
                .staleness()
                <= SECOND
        );
    });
}

#[test]
fn read_after_a_long_outage_does_not_get_an_error_from_before_it_arrived() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
        node.set_store_reachable(false);
        while resolve_version(&reader, ReadTarget::Bounded).await.is_ok() {
            cluster.simulation.sleep(SECOND * 10).await;
        }
        node.set_store_reachable(true);
        assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 1);
    });
}

#[test]
fn reader_that_was_paused_serves_no_stale_version() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
        let id = node.id();
        let rule = cluster
            .simulation
            .object_store()
            .add_rule(Fault::HoldResponse, move |request| request.node == id);
        rule.wait_until_matched().await;
        node.pause();
        cluster.append_rows(1).await;
        cluster.simulation.sleep(SECOND * 40).await;
        let query = node.spawn(async move { resolve_number(&reader, ReadTarget::Bounded).await });
        rule.release();
        node.resume();
        assert_eq!(query.await, Some(2));
    });
}

#[test]
fn pause_of_any_length_does_not_count_as_latency_of_the_store() {
    for latency in [Duration::ZERO, MILLISECOND * 400, SECOND * 2] {
        let limit = if latency > SECOND / 2 {
            SECOND + 2 * latency
        } else {
            SECOND
        };
        run_scenario(async move |cluster| {
            let simulation = &cluster.simulation;
            let (node, reader) = start_warm_reader(&cluster).await;
            delay_requests(&cluster, &node, latency);
            for pause_tenths in (1..15).chain([30, 60, 400]) {
                node.pause();
                simulation.sleep(SECOND / 10 * pause_tenths).await;
                node.resume();
                for _ in 0..100 {
                    let lease = resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
                    assert!(
                        lease.staleness() <= limit,
                        "after a pause of {pause_tenths} tenths"
                    );
                    simulation
                        .sleep(simulation.draw_range(MILLISECOND..MILLISECOND * 60))
                        .await;
                }
            }
        });
    }
}

#[test]
fn outage_that_ends_during_a_pause_is_not_assumed_to_continue() {
    run_scenario(async |cluster| {
        let (node, reader) = start_warm_reader(&cluster).await;
        node.set_store_reachable(false);
        cluster.simulation.sleep(SECOND * 10).await;
        node.pause();
        node.set_store_reachable(true);
        join(cluster.append_rows(1), cluster.simulation.sleep(SECOND)).await;
        node.resume();
        assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 2);
    });
}

#[test]
fn reordered_polls_never_lower_the_version() {
    run_scenario(async |cluster| {
        let (_, reader) = start_warm_reader(&cluster).await;
        cluster.subscribers.0.lock().push(reader.clone());
        cluster.simulation.object_store().set_faults(StoreFaults {
            latency: MILLISECOND..=SECOND,
            ..StoreFaults::default()
        });
        let appends = async {
            for _ in 0..100 {
                cluster.append_rows(1).await;
            }
        };
        let reads = async {
            let mut number = 1;
            while number <= 100 {
                cluster.simulation.sleep(MILLISECOND * 20).await;
                let previous = std::mem::replace(
                    &mut number,
                    read_without_waiting(&reader).record().id.number,
                );
                assert!(previous <= number);
            }
        };
        join(appends, reads).await;
    });
}

#[test]
fn concurrent_strong_reads_share_polls() {
    run_scenario(async |cluster| {
        let (node, reader) = start_warm_reader(&cluster).await;
        let requests = delay_requests(&cluster, &node, MILLISECOND * 100);
        let read = async |index| {
            cluster.simulation.sleep(MILLISECOND * index).await;
            resolve_number(&reader, ReadTarget::Strong).await
        };
        join_all((0..1000).map(read)).await;
        assert!(requests.match_count() <= 25, "{}", requests.match_count());
    });
}

#[test]
fn idle_table_is_followed_with_few_reads_and_its_first_query_is_fresh() {
    run_scenario(async |cluster| {
        let simulation = &cluster.simulation;
        let (node, reader) = cluster.start_reader();
        let requests = delay_requests(&cluster, &node, Duration::ZERO);
        let mut follower = reader.follow_table(TABLE);
        let mut expect_change = async |expected: Option<u64>, timeout| {
            let latest = simulation
                .environment()
                .timeout(timeout, follower.wait_for_change())
                .await;
            assert_eq!(
                latest.unwrap().map(|(record, _)| record.id.number),
                expected
            );
        };
        expect_change(Some(1), SECOND).await;
        simulation.sleep(HOUR).await;
        assert!(requests.match_count() <= 125, "{}", requests.match_count());

        cluster.append_rows(1).await;
        expect_change(Some(2), SECOND * 31).await;
        cluster.append_rows(1).await;
        simulation.sleep(SECOND).await;
        assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 3);
        expect_change(Some(3), Duration::ZERO).await;

        simulation.sleep(MINUTE * 2).await;
        cluster.subscribers.0.lock().push(reader.clone());
        cluster.append_rows(1).await;
        expect_change(Some(4), MILLISECOND * 31).await;
        cluster.client.drop_table(TABLE, None).await.unwrap();
        expect_change(None, SECOND * 31).await;
        cluster
            .client
            .create_table(TABLE, "id", true, None)
            .await
            .unwrap();
        expect_change(Some(1), MILLISECOND * 31).await;

        drop(follower);
        let request_count = requests.match_count();
        simulation.sleep(HOUR).await;
        assert_eq!(requests.match_count(), request_count);
    });
}

#[test]
fn first_query_of_a_followed_table_is_served_during_an_outage() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        let _follower = reader.follow_table(TABLE);
        cluster.simulation.sleep(HOUR).await;
        node.set_store_reachable(false);
        cluster.simulation.sleep(SECOND * 100).await;
        let lease = reader
            .resolve_version(TABLE, ReadTarget::Bounded, MILLISECOND * 600)
            .await;
        assert!(lease.unwrap().staleness() >= SECOND * 100);
    });
}

#[test]
fn first_read_after_a_pause_keeps_the_staleness_limit_on_a_slow_store() {
    for latency in [MILLISECOND * 3500, SECOND * 8] {
        run_scenario(async move |cluster| {
            let (node, reader) = start_warm_reader(&cluster).await;
            delay_requests(&cluster, &node, latency);
            resolve_number(&reader, ReadTarget::Strong).await;
            node.pause();
            cluster.append_rows(1).await;
            cluster.simulation.sleep(MINUTE).await;
            node.resume();
            let lease = reader.resolve_version(TABLE, ReadTarget::Bounded, MINUTE);
            assert_eq!(lease.await.unwrap().record().id.number, 2);
        });
    }
}
