//! Reads of a store whose latency is tens of seconds, or that is silent.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use stagedex_simulation::Fault;
use stagedex_table::ReadTarget;

use crate::cluster::*;
use crate::reads::resolve_number;

#[test]
fn store_that_answers_within_a_minute_never_lifts_the_staleness_limit() {
    for latency in [SECOND * 11, SECOND * 25, SECOND * 55] {
        run_scenario(async move |cluster| {
            let (node, reader) = cluster.start_reader();
            resolve_number(&reader, ReadTarget::Bounded).await;
            node.pause();
            let (objects, id) = (cluster.simulation.object_store(), node.id());
            objects.add_persistent_rule(Fault::Delay(latency), move |request| request.node == id);
            cluster.append_rows(1).await;
            cluster.simulation.sleep(MINUTE * 3).await;
            node.resume();
            let lease = reader.resolve_version(TABLE, ReadTarget::Bounded, MINUTE * 5);
            let staleness = lease.await.unwrap().staleness();
            assert!(staleness <= SECOND * 2 + latency * 2, "{staleness:?}");
            let lease = reader.resolve_version(TABLE, ReadTarget::Strong, MINUTE * 5);
            assert_eq!(lease.await.unwrap().record().id.number, 2);
        });
    }
}

#[test]
fn old_version_is_pinned_on_a_very_slow_store() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let (node, reader) = cluster.start_reader();
        resolve_number(&reader, ReadTarget::Bounded).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        objects.add_persistent_rule(Fault::Delay(SECOND * 15), move |request| request.node == id);
        let lease = reader.resolve_version(TABLE, ReadTarget::Exact(1), MINUTE * 3);
        assert_eq!(lease.await.unwrap().record().id.number, 1);
    });
}

#[test]
fn first_query_of_a_followed_table_waits_at_most_16_s_for_a_silent_store() {
    for outage_seconds in (0..240).step_by(7) {
        run_scenario(async move |cluster| {
            let (node, reader) = cluster.start_reader();
            let _follower = reader.follow_table(TABLE);
            cluster.simulation.sleep(MINUTE * 2 - SECOND).await;
            let (objects, id) = (cluster.simulation.object_store(), node.id());
            objects.add_persistent_rule(Fault::Delay(HOUR), move |request| request.node == id);
            cluster.simulation.sleep(SECOND * outage_seconds).await;
            let lease = reader.resolve_version(TABLE, ReadTarget::Bounded, SECOND * 16);
            assert_eq!(lease.await.unwrap().record().id.number, 1);
        });
    }
}

#[test]
fn short_pauses_during_a_silent_outage_delay_a_query_by_at_most_one_second() {
    for interval_seconds in [5, 20, 45] {
        run_scenario(async move |cluster| {
            let (node, reader) = cluster.start_reader();
            resolve_number(&reader, ReadTarget::Bounded).await;
            let (objects, id) = (cluster.simulation.object_store(), node.id());
            objects.add_persistent_rule(Fault::Delay(HOUR), move |request| request.node == id);
            for _ in 0..4 {
                cluster.simulation.sleep(SECOND * interval_seconds).await;
                node.pause();
                cluster.simulation.sleep(SECOND).await;
                node.resume();
                let lease = reader.resolve_version(TABLE, ReadTarget::Bounded, SECOND);
                assert_eq!(lease.await.unwrap().record().id.number, 1);
            }
        });
    }
}

#[test]
fn silent_outage_that_ends_during_a_pause_is_not_assumed_to_continue() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        resolve_number(&reader, ReadTarget::Bounded).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        let end_time = cluster.simulation.now() + SECOND * 45;
        let simulation = cluster.simulation.clone();
        objects.add_persistent_rule(Fault::Delay(HOUR), move |request| {
            request.node == id && simulation.now() <= end_time
        });
        cluster.simulation.sleep(SECOND * 45).await;
        node.pause();
        cluster.append_rows(1).await;
        cluster.simulation.sleep(SECOND).await;
        node.resume();
        assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 2);
    });
}

#[test]
fn earlier_outage_does_not_excuse_a_long_pause_on_a_slow_store() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        resolve_number(&reader, ReadTarget::Bounded).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        let end_time = cluster.simulation.now() + SECOND * 28;
        let simulation = cluster.simulation.clone();
        objects.add_persistent_rule(Fault::Delay(HOUR), move |request| {
            request.node == id && simulation.now() <= end_time
        });
        objects.add_persistent_rule(Fault::Delay(SECOND * 7 / 10), move |it| it.node == id);
        cluster.simulation.sleep(SECOND * 28).await;
        node.pause();
        cluster.append_rows(1).await;
        cluster.simulation.sleep(SECOND * 22).await;
        node.resume();
        assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 2);
    });
}

#[test]
fn refused_polls_do_not_excuse_a_later_pause_or_idle_period_on_a_slow_store() {
    for is_idle in [false, true] {
        run_scenario(async move |cluster| {
            let (node, reader) = cluster.start_reader();
            let _follower = reader.follow_table(TABLE);
            resolve_number(&reader, ReadTarget::Bounded).await;
            // The table is idle after 60 s, and then has a poll every 30 s.
            let idle_duration = SECOND * if is_idle { 65 } else { 0 };
            cluster.simulation.sleep(idle_duration).await;
            let (objects, id) = (cluster.simulation.object_store(), node.id());
            let end_time = cluster.simulation.now() + SECOND * 28;
            let simulation = cluster.simulation.clone();
            objects.add_persistent_rule(Fault::Fail, move |request| {
                request.node == id && simulation.now() <= end_time
            });
            objects.add_persistent_rule(Fault::Delay(SECOND * 7 / 10), move |it| it.node == id);
            cluster.append_rows(1).await;
            cluster.simulation.sleep(SECOND * 27).await;
            if !is_idle {
                node.pause();
            }
            cluster.simulation.sleep(SECOND * 22).await;
            node.resume();
            assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 2);
        });
    }
}

#[test]
fn lost_poll_of_an_idle_table_does_not_excuse_the_time_before_it() {
    static IS_STALE: AtomicBool = AtomicBool::new(false);
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        let _follower = reader.follow_table(TABLE);
        resolve_number(&reader, ReadTarget::Bounded).await;
        // The table is idle after 60 s, and its next poll is at 90 s.
        cluster.simulation.sleep(SECOND * 65).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        let query_time = cluster.simulation.now() + SECOND * 54;
        let (end_time, simulation) = (query_time - SECOND * 27, cluster.simulation.clone());
        objects.add_persistent_rule(Fault::Delay(HOUR), move |request| {
            request.node == id && simulation.now() <= end_time
        });
        objects.add_persistent_rule(Fault::Delay(SECOND), move |it| it.node == id);
        cluster.append_rows(1).await;
        let simulation = &cluster.simulation;
        simulation.sleep(query_time - simulation.now()).await;
        let number = resolve_number(&reader, ReadTarget::Bounded).await;
        IS_STALE.fetch_or(number != 2, Relaxed);
    });
    assert!(!IS_STALE.load(Relaxed), "A39: the old version was served");
}

#[test]
#[should_panic(expected = "A11")]
fn first_read_after_ten_idle_minutes_does_not_wait_for_a_slow_store() {
    // `run_scenario` replaces the message of a panic.
    static HAS_WAITED: AtomicBool = AtomicBool::new(false);
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        let _follower = reader.follow_table(TABLE);
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        objects.add_persistent_rule(Fault::Delay(SECOND * 2), move |it| it.node == id);
        resolve_number(&reader, ReadTarget::Strong).await;
        let measure_wait_time = async |idle_duration| {
            cluster.simulation.sleep(idle_duration).await;
            let start_time = cluster.simulation.now();
            resolve_number(&reader, ReadTarget::Bounded).await;
            cluster.simulation.now() - start_time
        };
        assert!(measure_wait_time(SECOND * 20).await.is_zero());
        let wait_time = measure_wait_time(MINUTE * 11 + SECOND * 20).await;
        HAS_WAITED.fetch_or(wait_time > SECOND, Relaxed);
    });
    assert!(!HAS_WAITED.load(Relaxed), "A11: the read waited");
}

#[test]
fn outage_of_an_idle_table_does_not_excuse_the_time_after_it() {
    for is_paused in [false, true] {
        run_scenario(async move |cluster| {
            let (node, reader) = cluster.start_reader();
            let _follower = reader.follow_table(TABLE);
            cluster.simulation.sleep(SECOND * 65).await;
            let (objects, id) = (cluster.simulation.object_store(), node.id());
            objects.add_persistent_rule(Fault::Delay(SECOND), move |it| it.node == id);
            node.set_store_reachable(false);
            cluster.append_rows(1).await;
            cluster.simulation.sleep(SECOND * 87).await;
            if is_paused {
                node.pause();
            }
            node.set_store_reachable(true);
            cluster.simulation.sleep(SECOND * 20).await;
            node.resume();
            assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 2);
        });
    }
}

#[test]
fn recovery_with_a_high_latency_is_noticed_before_the_lost_polls_time_out() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        resolve_number(&reader, ReadTarget::Bounded).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        objects.add_persistent_rule(Fault::Delay(SECOND * 5), move |it| it.node == id);
        node.set_store_reachable(false);
        cluster.append_rows(1).await;
        cluster.simulation.sleep(SECOND * 20).await;
        node.set_store_reachable(true);
        cluster.simulation.sleep(SECOND * 25).await;
        assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 2);
    });
}

#[test]
fn node_with_hundreds_of_idle_tables_notices_a_slow_recovery() {
    check_slow_recovery(300);
}

#[test]
fn node_with_thousands_of_idle_tables_notices_a_slow_recovery() {
    check_slow_recovery(2000);
}

fn check_slow_recovery(table_count: usize) {
    run_scenario(async move |cluster| {
        let (node, reader) = cluster.start_reader();
        let follow_table = |index| reader.follow_table(&format!("table-{index}"));
        let _followers: Vec<_> = (0..table_count).map(follow_table).collect();
        cluster.simulation.sleep(SECOND * 2).await;
        let _follower = reader.follow_table(TABLE);
        cluster.simulation.sleep(SECOND * 20).await;
        let (objects, id) = (cluster.simulation.object_store(), node.id());
        objects.add_persistent_rule(Fault::Delay(SECOND * 2), move |it| it.node == id);
        node.set_store_reachable(false);
        cluster.append_rows(1).await;
        cluster.simulation.sleep(SECOND * 15).await;
        node.set_store_reachable(true);
        cluster.simulation.sleep(SECOND * 40).await;
        assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 2);
    });
}
