//! A reader with so many tables in use that their polls share listings of the heads.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stagedex_simulation::{Fault, Node, Operation, get_endpoint_index};
use stagedex_table::{Leader, MAX_STALENESS, ReadTarget, Settings, TableReader, TransactionClient};

use crate::cluster::*;
use crate::freshness::{delay_requests, measure_reader_staleness, read_without_waiting};
use crate::reads::{resolve_number, resolve_version};

const MILLISECOND: Duration = Duration::from_millis(1);
const OTHER_TABLE_COUNT: usize = 20;

/// Returns a reader that has read `TABLE`, and `other_count` further tables.
async fn start_busy_reader(cluster: &Cluster, other_count: usize) -> (Node, TableReader) {
    let (node, reader) = cluster.start_reader();
    let names = Vec::from_iter((0..other_count).map(|index| format!("table-{index}")));
    join_all(names.iter().map(async |name| {
        let created = cluster.client.create_table(name, "id", true, None);
        created.await.unwrap();
        let read = reader.resolve_version(name, ReadTarget::Bounded, SECOND);
        read.await.unwrap();
    }))
    .await;
    resolve_number(&reader, ReadTarget::Bounded).await;
    cluster.simulation.sleep(SECOND).await;
    (node, reader)
}

#[test]
fn request_count_does_not_grow_with_the_tables_in_use() {
    run_seed(0, async |cluster| {
        let (node, reader) = start_busy_reader(&cluster, 200).await;
        let requests = delay_requests(&cluster, &node, Duration::ZERO);
        for _ in 0..100 {
            cluster.simulation.sleep(SECOND / 10).await;
            assert!(read_without_waiting(&reader).staleness() <= MAX_STALENESS);
        }
        assert!((39..=41).contains(&requests.match_count()));
    });
}

#[test]
fn bounded_reads_keep_their_limit_on_a_slow_store() {
    // At 400 ms, a listing and a read of the changed head exceed the limit, so a query may wait.
    for (latency_ms, limit_ms, is_pushed) in [
        (0, 1000, false),
        (100, 1000, false),
        (300, 1000, false),
        (400, 1000, false),
        (300, 1000, true),
        // With the delay of its batch, a listing then takes over 500 ms.
        (470, 2100, true),
        (700, 2400, true),
        (2000, 5000, true),
    ] {
        run_scenario(async move |cluster| {
            let reader = start_busy_reader(&cluster, OTHER_TABLE_COUNT).await;
            let latency = MILLISECOND * latency_ms;
            let staleness = measure_reader_staleness(&cluster, reader, latency, is_pushed).await;
            assert!(staleness <= MILLISECOND * limit_ms, "{staleness:?}");
        });
    }
}

#[test]
fn bounded_reads_keep_their_limit_if_the_heads_fill_many_pages() {
    run_seed(0, async |cluster| {
        // These are listed before the tables in use, which are too many to read each head.
        for index in 0..5000 {
            let (store, path) = (cluster.simulation.store(), format!("heads/idle-{index}"));
            store.put_record(&path, &()).await.unwrap();
        }
        let reader = start_busy_reader(&cluster, 500).await;
        let staleness = measure_reader_staleness(&cluster, reader, MILLISECOND * 200, true).await;
        assert!(staleness <= MAX_STALENESS, "{staleness:?}");
    });
}

#[test]
fn listings_that_fail_or_hang_do_not_raise_the_staleness() {
    for fault in [Fault::Fail, Fault::DropRequest] {
        run_scenario(async move |cluster| {
            let reader = start_busy_reader(&cluster, OTHER_TABLE_COUNT).await;
            let (objects, id) = (cluster.simulation.object_store(), reader.0.id());
            let listings = objects.add_persistent_rule(fault, move |request| {
                request.node == id && request.operation == Operation::List
            });
            let staleness = measure_reader_staleness(&cluster, reader, Duration::ZERO, false).await;
            assert!(staleness <= MAX_STALENESS, "{staleness:?}");
            assert!(listings.match_count() > 0);
        });
    }
}

/// Reads take 200 ms, so the slots do not suffice for a read of each head every second.
#[test]
fn slow_listings_do_not_lift_the_limit_and_become_rare() {
    run_seed(0, async |cluster| {
        let (node, reader) = start_busy_reader(&cluster, 1000).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        let listings = objects.add_persistent_rule(Fault::Delay(SECOND * 5), move |request| {
            request.node == id && request.operation == Operation::List
        });
        objects.add_persistent_rule(Fault::Delay(MILLISECOND * 200), move |request| {
            request.node == id && request.operation != Operation::List
        });
        for _ in 0..20 {
            let version = cluster.append_rows(1).await;
            cluster.simulation.sleep(MILLISECOND * 1010).await;
            let start_time = cluster.simulation.now();
            let lease = resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
            assert!(
                lease.staleness() <= MAX_STALENESS,
                "{:?}",
                lease.staleness()
            );
            assert_eq!(lease.record().id, version);
            assert!(cluster.simulation.now() - start_time <= MILLISECOND * 1200);
        }
        // Each of the two ranges would otherwise have had over 80.
        assert!(listings.match_count() <= 50, "{}", listings.match_count());
    });
}

/// Delays the requests of `node` by the deciles of a log-normal distribution with a sigma of 0.35.
fn delay_requests_randomly(cluster: &Cluster, node: &Node, median: Duration, seed: u64) {
    let percentages = [56, 70, 79, 87, 96, 104, 114, 127, 144, 178];
    let random = Arc::new(Mutex::new(StdRng::seed_from_u64(seed)));
    for (index, percentage) in percentages.into_iter().enumerate() {
        let (objects, id, random) = (cluster.simulation.object_store(), node.id(), random.clone());
        // The first rule that matches applies.
        let probability = 1.0 / (percentages.len() - index) as f64;
        objects.add_persistent_rule(Fault::Delay(median * percentage / 100), move |request| {
            request.node == id && random.lock().unwrap().random_bool(probability)
        });
    }
}

#[test]
fn bounded_reads_do_not_wait_for_a_slow_store_of_varying_latency() {
    for (seed, (table_count, median_ms)) in (0..).zip([(600, 700), (600, 1500), (100, 2000)]) {
        run_seed(seed, async move |cluster| {
            let (node, reader) = start_busy_reader(&cluster, table_count).await;
            let median = MILLISECOND * median_ms;
            delay_requests_randomly(&cluster, &node, median, seed);
            // This exceeds the time for which the first slow reads count.
            for step in 0..300 {
                cluster.simulation.sleep(SECOND / 10).await;
                for name in (step % 10..table_count).step_by(10) {
                    let name = format!("table-{name}");
                    let read = reader.resolve_version(&name, ReadTarget::Bounded, SECOND);
                    let result = read.now_or_never();
                    let result = result.unwrap_or_else(|| panic!("{name} waits in step {step}"));
                    assert!(result.unwrap().staleness() <= MAX_STALENESS + 2 * median * 178 / 100);
                }
            }
        });
    }
}

#[test]
fn fast_reads_beside_a_slow_one_neither_lower_the_limit_nor_suspend_listings() {
    run_seed(0, async |cluster| {
        let (node, reader) = start_busy_reader(&cluster, 600).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        let delay = |latency_ms| Fault::Delay(MILLISECOND * latency_ms);
        let listings = objects.add_persistent_rule(delay(1200), move |request| {
            request.node == id && request.operation == Operation::List
        });
        // The first read is a probe, and the later ones overtake it.
        objects.add_rule(delay(750), move |request| request.node == id);
        objects.add_persistent_rule(delay(300), move |request| request.node == id);
        for step in 0..250 {
            cluster.simulation.sleep(MILLISECOND * 20).await;
            for name in (0..600).step_by(20).map(|index| format!("table-{index}")) {
                let read = reader.resolve_version(&name, ReadTarget::Bounded, SECOND);
                let result = read.now_or_never();
                let result = result.unwrap_or_else(|| panic!("{name} waits in step {step}"));
                assert!(result.unwrap().staleness() <= MAX_STALENESS + MILLISECOND * 1500);
            }
        }
        assert!(listings.match_count() >= 19, "{}", listings.match_count());
    });
}

/// The store serves one request at a time, and finishes those that were cancelled.
#[test]
#[should_panic(expected = "A109")]
fn listings_do_not_saturate_a_store_that_is_fast_enough_for_the_reads() {
    run_seed(0, async |cluster| {
        let (node, reader) = start_busy_reader(&cluster, 1000).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        let end_time = Arc::new(Mutex::new(Duration::ZERO));
        for latency in (0..=100).rev().map(|index| MILLISECOND * 100 * index) {
            let (end_time, environment) = (end_time.clone(), node.environment());
            objects.add_persistent_rule(Fault::Delay(latency), move |request| {
                let (mut end_time, now) = (end_time.lock().unwrap(), environment.now());
                let service_time = match request.operation {
                    Operation::List => MILLISECOND * 400,
                    _ => MILLISECOND / 10,
                };
                let new_end_time = now.max(*end_time) + service_time;
                let is_match = request.node == id && new_end_time - now >= latency;
                if is_match {
                    *end_time = new_end_time;
                }
                is_match
            });
        }
        for _ in 0..100 {
            cluster.simulation.sleep(SECOND / 10).await;
            let lease = resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
            let staleness = lease.staleness();
            assert!(staleness <= MAX_STALENESS, "A109: {staleness:?}");
        }
    });
}

#[test]
fn slow_store_gets_a_bounded_number_of_reads() {
    run_seed(0, async |cluster| {
        let (node, reader) = start_busy_reader(&cluster, 200).await;
        let requests = delay_requests(&cluster, &node, SECOND * 2);
        for _ in 0..100 {
            cluster.simulation.sleep(SECOND / 10).await;
            assert!(read_without_waiting(&reader).staleness() <= SECOND * 5);
        }
        // A read for each poll would make 8,000.
        assert!(requests.match_count() < 4000, "{}", requests.match_count());
    });
}

#[test]
fn strong_read_sees_a_commit_that_follows_a_listing() {
    run_scenario(async |cluster| {
        let (node, reader) = start_busy_reader(&cluster, OTHER_TABLE_COUNT).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        let listings = objects.add_persistent_rule(Fault::HoldResponse, move |request| {
            request.node == id && request.operation == Operation::List
        });
        listings.wait_until_matched().await;
        let version = cluster.append_rows(1).await;
        listings.release();
        assert_eq!(
            resolve_number(&reader, ReadTarget::Strong).await,
            version.number
        );
    });
}

#[test]
fn reads_are_served_through_an_outage_but_not_stale_after_a_pause() {
    run_scenario(async |cluster| {
        let (node, reader) = start_busy_reader(&cluster, OTHER_TABLE_COUNT).await;
        node.set_store_reachable(false);
        cluster.append_rows(1).await;
        for _ in 0..100 {
            cluster.simulation.sleep(SECOND / 10).await;
            assert_eq!(read_without_waiting(&reader).record().id.number, 1);
        }
        node.set_store_reachable(true);
        cluster.simulation.sleep(SECOND).await;
        assert_eq!(read_without_waiting(&reader).record().id.number, 2);

        cluster.simulation.sleep(SECOND * 20).await;
        node.pause_for(SECOND * 5);
        cluster.append_rows(1).await;
        cluster.simulation.sleep(SECOND * 2).await;
        let lease = resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
        assert_eq!(lease.record().id.number, 3);
    });
}

/// Most of the tables get no slot, and so no read of their own.
#[test]
fn tables_without_a_slot_are_served_through_a_long_outage() {
    run_seed(0, async |cluster| {
        let (node, reader) = start_busy_reader(&cluster, 300).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        objects.add_persistent_rule(Fault::DropRequest, move |request| request.node == id);
        for _ in 0..1500 {
            cluster.simulation.sleep(SECOND / 10).await;
            for name in (0..300).map(|index| format!("table-{index}")) {
                let read = reader.resolve_version(&name, ReadTarget::Bounded, SECOND);
                assert!(read.now_or_never().is_some_and(|it| it.is_ok()), "{name}");
            }
        }
    });
}

#[test]
fn hung_endpoint_neither_delays_nor_outdates_the_reads_of_another() {
    run_seed(0, async |cluster| {
        let node = cluster.simulation.add_node("reader");
        let store = node.create_store_with_endpoints(2);
        let leader = Leader::new(store.clone(), 1, Settings::default()).0;
        let client = TransactionClient::new(Arc::new(leader), node.environment());
        let reader = TableReader::new(store.clone());
        let mut names = Vec::from_iter((0..400).map(|index| format!("table-{index}")));
        join_all(names.iter().map(async |name| {
            client.create_table(name, "id", true, None).await.unwrap();
            let read = reader.resolve_version(name, ReadTarget::Bounded, SECOND);
            read.await.unwrap();
        }))
        .await;
        cluster.simulation.sleep(SECOND * 2).await;
        let objects = cluster.simulation.object_store();
        objects.add_persistent_rule(Fault::DropRequest, |request| {
            get_endpoint_index(request.path()) == Some(1)
        });
        names.retain(|name| store.select_endpoint(&format!("heads/{name}")) == 0);
        assert!((100..300).contains(&names.len()));
        for _ in 0..150 {
            cluster.simulation.sleep(SECOND / 10).await;
            for name in &names {
                let read = reader.resolve_version(name, ReadTarget::Bounded, SECOND);
                assert!(read.now_or_never().unwrap().unwrap().staleness() <= MAX_STALENESS);
            }
        }
    });
}
