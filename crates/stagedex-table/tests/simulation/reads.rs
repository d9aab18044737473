//! Read targets, leases and pins.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_simulation::Fault;
use stagedex_table::*;

use crate::cluster::*;

pub async fn resolve_version(reader: &TableReader, target: ReadTarget) -> Result<VersionLease> {
    reader.resolve_version(TABLE, target, SECOND * 30).await
}

pub async fn resolve_number(reader: &TableReader, target: ReadTarget) -> u64 {
    resolve_version(reader, target)
        .await
        .unwrap()
        .record()
        .id
        .number
}

#[test]
fn each_target_resolves_its_version() {
    run_scenario(async |cluster| {
        let (_, reader) = cluster.start_reader();
        assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 1);
        cluster.append_rows(1).await;
        assert_eq!(resolve_number(&reader, ReadTarget::Strong).await, 2);
        cluster.append_rows(1).await;
        assert_eq!(resolve_number(&reader, ReadTarget::Exact(3)).await, 3);
        let waiting = resolve_number(&reader, ReadTarget::MinVersion(4));
        assert_eq!(join(waiting, cluster.append_rows(1)).await.0, 4);
        cluster.append_rows(1).await;
        cluster.simulation.sleep(SECOND).await;
        assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 5);

        for (target, expected) in [
            (ReadTarget::Exact(0), ErrorKind::Expired),
            (ReadTarget::Exact(6), ErrorKind::Expired),
            (ReadTarget::MinVersion(6), ErrorKind::Unavailable),
        ] {
            assert_eq!(
                get_error_kind(resolve_version(&reader, target).await),
                expected
            );
        }
    });
}

#[test]
fn new_table_is_visible_at_once() {
    run_scenario(async |cluster| {
        let (_, reader) = cluster.start_reader();
        let read = || reader.resolve_version("new", ReadTarget::Bounded, MINUTE);
        assert_eq!(get_error_kind(read().await), ErrorKind::NotFound);
        let create = cluster.client.create_table("new", "id", true, None);
        create.await.unwrap();
        read().await.unwrap();
        cluster.client.drop_table("new", None).await.unwrap();
        reader.invalidate_table("new");
        assert_eq!(get_error_kind(read().await), ErrorKind::NotFound);
    });
}

#[test]
fn steady_exact_reads_renew_their_pin_in_the_background() {
    run_scenario(async |cluster| {
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        let (_, reader) = cluster.start_reader();
        let (target, sequence) = (
            ReadTarget::Exact(version.number),
            cluster.get_head().sequence,
        );
        join_all((0..50).map(|_| resolve_number(&reader, target))).await;
        assert_eq!(cluster.get_head().sequence, sequence + 1);
        let reads = async {
            for _ in 0..120 {
                cluster.simulation.sleep(SECOND * 30).await;
                let start = cluster.simulation.now();
                let lease = resolve_version(&reader, target).await.unwrap();
                assert_eq!(cluster.simulation.now(), start);
                cluster.check_files(&lease).await;
            }
        };
        join(reads, cluster.run_cleanup_for(HOUR)).await;
    });
}

#[test]
fn concurrent_reads_of_different_versions_share_one_swap() {
    run_scenario(async |cluster| {
        for _ in 0..40 {
            cluster.append_rows(1).await;
        }
        let (_, reader) = cluster.start_reader();
        let sequence = cluster.get_head().sequence;
        let reads = (1..=30).map(|number| resolve_number(&reader, ReadTarget::Exact(number)));
        assert_eq!(join_all(reads).await, Vec::from_iter(1..=30));
        let head = cluster.get_head();
        assert_eq!((head.sequence, head.pins.len()), (sequence + 1, 30));
    });
}

#[test]
fn version_outlives_its_last_use_by_pin_ttl_and_then_expires() {
    run_scenario(async |cluster| {
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        cluster.run_cleanup_for(MINUTE * 10).await;
        let (node, reader) = cluster.start_reader();
        let target = ReadTarget::Exact(version.number);
        let lease = resolve_version(&reader, target).await.unwrap();
        let files = lease.list_files().await.unwrap();
        node.kill();
        cluster.run_cleanup_for(MINUTE * 10).await;
        assert!(files.iter().all(|file| cluster.has_object(&file.path)));
        cluster.run_cleanup_for(MINUTE * 10).await;
        assert!(!cluster.has_object(&lease.manifest().fragments[0].file.path));
        let result = resolve_version(&cluster.start_reader().1, target).await;
        assert_eq!(get_error_kind(result), ErrorKind::Expired);
        assert!(cluster.get_head().pins.is_empty());
    });
}

#[test]
fn slow_query_completes_although_its_table_is_dropped() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let lease = resolve_version(&cluster.start_reader().1, ReadTarget::Strong)
            .await
            .unwrap();
        let query = lease.protect(async {
            cluster.client.drop_table(TABLE, None).await?;
            cluster.run_cleanup_for(HOUR).await;
            cluster.check_files(&lease).await;
            Ok(())
        });
        query.await.unwrap();
        cluster.run_cleanup_for(MINUTE * 25).await;
        assert_eq!(cluster.list_paths(), [].into());
    });
}

#[test]
fn lease_counts_from_the_sending_of_the_pin() {
    run_scenario(async |cluster| {
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        let (node, reader) = cluster.start_reader();
        let rule = cluster
            .simulation
            .object_store()
            .add_rule(Fault::HoldResponse, is_head_swap);
        let target = ReadTarget::Exact(version.number);
        let query = node.spawn(async move { reader.resolve_version(TABLE, target, HOUR).await });
        rule.wait_until_matched().await;
        node.pause();
        rule.release();
        cluster.run_cleanup_for(MINUTE * 20).await;
        assert!(!cluster.is_retained(version));
        node.resume();
        assert_eq!(get_error_kind(query.await.unwrap()), ErrorKind::Expired);
    });
}

/// The race: each swap of the reader reaches the store after the leader has made another.
#[test]
fn pin_of_a_distant_node_outlasts_steady_commits() {
    run_scenario(async |cluster| {
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        let (node, reader) = cluster.start_reader();
        reader.set_leader(cluster.client.clone());
        let (store, node_id) = (cluster.simulation.object_store(), node.id());
        let _rule = store.add_persistent_rule(Fault::Delay(SECOND * 2), move |request| {
            request.node == node_id && is_head_swap(request)
        });
        let swap_steadily = async {
            loop {
                let request = OpenRequest::new(Operation::Append, None);
                let status = cluster.client.open(TABLE, request).await.unwrap();
                let id = TransactionState::from(status).transaction().id;
                let rejection = Rejection::Aborted(String::new());
                let abort = cluster
                    .client
                    .abort(TABLE, id, rejection, Default::default());
                abort.await.unwrap();
                cluster.simulation.sleep(SECOND).await;
            }
        };
        let query = async {
            let target = ReadTarget::Exact(version.number);
            let lease = reader.resolve_version(TABLE, target, SECOND * 10).await;
            let work = async {
                cluster.run_cleanup_for(MINUTE * 25).await;
                Ok(())
            };
            lease.unwrap().protect(work).await.unwrap();
        };
        tokio::select! {
            biased;
            () = query => {}
            () = swap_steadily => {}
        }
        assert!(cluster.is_retained(version));
    });
}

#[test]
fn contended_pin_does_not_wait_for_a_leader_that_does_not_answer() {
    run_scenario(async |cluster| {
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        cluster.get_coordinator().node.pause();
        let (node, reader) = cluster.start_reader();
        reader.set_leader(cluster.client.clone());
        let (store, node_id) = (cluster.simulation.object_store(), node.id());
        let lose_swaps = async {
            for _ in 0..3 {
                let swap = store.add_rule(Fault::HoldRequest, move |request| {
                    request.node == node_id && is_head_swap(request)
                });
                swap.wait_until_matched().await;
                let (path, next) = (cluster.layout.get_head_path(), cluster.get_head());
                let (writer, next) = (cluster.simulation.store(), next.create_successor());
                writer.put_record(&path, &next).await.unwrap();
                swap.release();
            }
        };
        let query = reader.resolve_version(TABLE, ReadTarget::Exact(version.number), SECOND);
        tokio::join!(biased; lose_swaps, async { query.await.unwrap() });
        cluster.get_coordinator().node.resume();
    });
}

#[test]
fn missing_file_of_an_expired_version_is_not_damage() {
    run_scenario(async |cluster| {
        let lease = resolve_version(&cluster.start_reader().1, ReadTarget::Strong)
            .await
            .unwrap();
        let fail = || lease.protect::<()>(async { Err(Error::damaged_file("path", "missing")) });
        assert!(matches!(
            get_error_kind(fail().await),
            ErrorKind::DamagedFile { .. }
        ));
        cluster.append_rows(1).await;
        cluster.run_cleanup_for(MINUTE * 20).await;
        assert_eq!(get_error_kind(fail().await), ErrorKind::Expired);
    });
}

#[test]
fn shorter_pin_ttl_waits_for_the_leases_of_the_longer_one() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let (node, reader) = cluster.start_reader();
        let lease = resolve_version(&reader, ReadTarget::Strong).await.unwrap();
        node.pause();
        for _ in 0..2 {
            let settings = Settings {
                pin_ttl: Duration::from_secs(10),
                ..create_settings()
            };
            let leader = cluster.start_leader(settings).leader;
            leader.fence_table(TABLE).await.unwrap();
        }
        cluster.replace_rows().await;
        cluster.run_cleanup_for(MINUTE * 10).await;
        cluster.check_files(&lease).await;
        cluster.run_cleanup_for(MINUTE * 5).await;
        assert!(!cluster.is_retained(lease.record().id));

        let version = cluster.replace_rows().await;
        cluster.replace_rows().await;
        cluster.run_cleanup_for(MINUTE * 5).await;
        assert!(!cluster.is_retained(version));
    });
}

/// Starts a leader, which runs two passes that are 5 minutes apart.
async fn run_short_term(cluster: &Cluster, pin_ttl: Duration) {
    cluster.start_leader(Settings {
        pin_ttl,
        ..create_settings()
    });
    cluster.run_cleanup_for(MINUTE * 5).await;
}

#[test]
fn short_terms_add_up_to_the_expiry_delay_and_a_pin_restarts_it() {
    run_scenario(async |cluster| {
        let unused = cluster.append_rows(1).await;
        let pinned = cluster.replace_rows().await;
        cluster.replace_rows().await;
        for _ in 0..2 {
            run_short_term(&cluster, MINUTE * 10).await;
        }
        assert!(cluster.is_retained(unused));
        let (node, reader) = cluster.start_reader();
        resolve_version(&reader, ReadTarget::Exact(pinned.number))
            .await
            .unwrap();
        node.kill();
        run_short_term(&cluster, MINUTE * 10).await;
        assert!(!cluster.is_retained(unused));
        run_short_term(&cluster, MINUTE * 10).await;
        assert!(cluster.is_retained(pinned));
        for _ in 0..2 {
            run_short_term(&cluster, MINUTE * 10).await;
        }
        assert!(!cluster.is_retained(pinned));
        let sequence = cluster.get_head().sequence;
        cluster.run_cleanup_for(HOUR).await;
        assert_eq!(cluster.get_head().sequence, sequence);
    });
}

/// A reader that sees an earlier pin only now takes a lease of the new duration from it.
#[test]
fn longer_pin_ttl_restarts_the_expiry_delay() {
    run_scenario(async |cluster| {
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        for _ in 0..2 {
            run_short_term(&cluster, MINUTE * 10).await;
        }
        for _ in 0..5 {
            run_short_term(&cluster, MINUTE * 20).await;
        }
        assert!(cluster.is_retained(version));
        run_short_term(&cluster, MINUTE * 20).await;
        assert!(!cluster.is_retained(version));
    });
}

#[test]
fn shorter_pin_ttl_applies_at_once_to_later_versions_only() {
    run_scenario(async |cluster| {
        run_short_term(&cluster, HOUR).await;
        cluster.append_rows(1).await;
        let (node, reader) = cluster.start_reader();
        let lease = resolve_version(&reader, ReadTarget::Strong).await.unwrap();
        node.pause();
        run_short_term(&cluster, MINUTE).await;
        let later = cluster.replace_rows().await;
        cluster.replace_rows().await;
        cluster.run_cleanup().await;
        assert!(cluster.is_retained(later));
        cluster.run_cleanup_for(MINUTE * 5).await;
        assert!(!cluster.is_retained(later));
        cluster.run_cleanup_for(MINUTE * 75).await;
        cluster.check_files(&lease).await;
        cluster.run_cleanup_for(MINUTE * 10).await;
        assert!(!cluster.is_retained(lease.record().id));
        assert!(cluster.get_head().held_serials.is_empty());
    });
}

#[test]
fn expired_version_of_a_dropped_table_does_not_hide_that_of_its_successor() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        cluster.run_cleanup_for(HOUR).await;
        let (_, reader) = cluster.start_reader();
        let resolve_version = |target| reader.resolve_version(TABLE, target, MINUTE);
        resolve_version(ReadTarget::Bounded).await.unwrap();
        cluster.client.drop_table(TABLE, None).await.unwrap();
        let created = cluster.client.create_table(TABLE, "id", true, None).await;
        let lease = resolve_version(ReadTarget::Exact(1)).await.unwrap();
        assert_eq!(lease.record().id, created.unwrap().version);
    });
}

#[test]
fn write_that_races_the_creation_of_a_table_is_not_read_from_its_predecessor() {
    run_scenario(async |cluster| {
        cluster.append_rows(1).await;
        let (_, reader) = cluster.start_reader();
        resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
        cluster.client.drop_table(TABLE, None).await.unwrap();
        let write_and_read = async {
            while cluster.get_head().latest.is_none() {
                cluster.simulation.sleep(SECOND / 1000).await;
            }
            let version = cluster.append_rows(1).await;
            let lease = resolve_version(&reader, ReadTarget::MinVersion(version.number)).await;
            assert_eq!(lease.unwrap().record().id, version);
        };
        let create = cluster.client.create_table(TABLE, "id", true, None);
        tokio::join!(biased; create, write_and_read).0.unwrap();
    });
}

#[test]
fn version_number_is_not_resolved_in_a_dropped_table_during_an_outage() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
        node.set_store_reachable(false);
        cluster.client.drop_table(TABLE, None).await.unwrap();
        let create = cluster.client.create_table(TABLE, "id", true, None);
        create.await.unwrap();
        cluster.simulation.sleep(SECOND * 5).await;
        for target in [ReadTarget::MinVersion(1), ReadTarget::Exact(1)] {
            let result = resolve_version(&reader, target).await;
            assert_eq!(get_error_kind(result), ErrorKind::Unavailable);
        }
    });
}

/// Throttles a swap within a second of the last one that passed, as GCS does.
fn limit_swap_rate(cluster: &Cluster) {
    let environment = cluster.simulation.environment();
    let next_swap_time = Arc::new(Mutex::new(Duration::ZERO));
    cluster
        .simulation
        .object_store()
        .add_persistent_rule(Fault::Fail, move |request| {
            let (now, mut next_swap_time) = (environment.now(), next_swap_time.lock());
            if is_head_swap(request) && now >= *next_swap_time {
                *next_swap_time = now + SECOND;
                return false;
            }
            is_head_swap(request)
        });
}

#[test]
fn nodes_share_pins_at_one_swap_a_second() {
    run_seed(0, async |cluster| {
        let simulation = &cluster.simulation;
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        limit_swap_rate(&cluster);
        let sequence = cluster.get_head().sequence;
        let run_queries = async |_| {
            let (_, reader) = cluster.start_reader();
            let mut max_latency = Duration::ZERO;
            for _ in 0..40 {
                let start = simulation.now();
                resolve_number(&reader, ReadTarget::Exact(version.number)).await;
                max_latency = max_latency.max(simulation.now() - start);
                simulation
                    .sleep(simulation.draw_range(SECOND..SECOND * 19))
                    .await;
            }
            max_latency
        };
        let append = async {
            let start = simulation.now();
            cluster.append_rows(1).await;
            simulation.now() - start
        };
        let (latencies, append_duration) = join(join_all((0..48).map(run_queries)), append).await;
        let max_latency = latencies.into_iter().max().unwrap();
        let pin_count = cluster.get_head().sequence - sequence - 2;
        println!("{pin_count} pins; slowest query: {max_latency:?}; append: {append_duration:?}");
        assert!(pin_count <= 4 && max_latency < SECOND * 2 && append_duration < SECOND * 5);
    });
}

#[test]
fn shared_pin_counts_from_the_last_read_that_lacked_it() {
    run_scenario(async |cluster| {
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        let target = ReadTarget::Exact(version.number);
        let (node, reader) = cluster.start_reader();
        resolve_number(&reader, ReadTarget::Bounded).await;
        node.pause();
        resolve_number(&cluster.start_reader().1, target).await;
        cluster.run_cleanup_for(MINUTE * 10).await;
        node.resume();
        let lease = resolve_version(&reader, target).await.unwrap();
        cluster.run_cleanup_for(MINUTE * 10).await;
        assert!(cluster.is_retained(version));
        cluster.check_files(&lease).await;
    });
}
