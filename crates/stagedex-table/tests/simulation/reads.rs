//! Freshness, usage rights and pins.

use std::time::Duration;

use futures::future::{join, join_all};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_simulation::Fault;
use stagedex_table::*;

use crate::cluster::*;

async fn resolve_version(reader: &TableReader, target: ReadTarget) -> Result<VersionLease> {
    reader.resolve_version(TABLE, target, SECOND * 30).await
}

async fn resolve_number(reader: &TableReader, target: ReadTarget) -> u64 {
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
fn steady_reads_neither_write_nor_wait() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        let swaps = (cluster.simulation.object_store()).add_rule(Fault::Fail, move |r| {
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
fn bounded_reads_survive_an_outage_for_half_of_pin_ttl() {
    run_scenario(async |cluster| {
        let (node, reader) = cluster.start_reader();
        resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
        node.set_store_reachable(false);
        let outage_start = cluster.simulation.now();
        for index in 1..=29 {
            let arrival = outage_start + SECOND * 10 * index;
            (cluster.simulation.sleep(arrival - cluster.simulation.now())).await;
            let lease = resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
            assert!(lease.staleness() >= cluster.simulation.now() - outage_start);
            assert!(cluster.simulation.now() - arrival <= Duration::from_millis(400));
        }
        for target in [ReadTarget::Strong, ReadTarget::Bounded] {
            assert_eq!(
                get_error_kind(resolve_version(&reader, target).await),
                ErrorKind::Unavailable
            );
        }
        node.set_store_reachable(true);
        cluster.simulation.sleep(SECOND * 5).await;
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
fn bounded_read_is_fresh_as_soon_as_an_outage_ends() {
    for outage_tenths in 10..60 {
        run_scenario(async move |cluster| {
            let (node, reader) = cluster.start_reader();
            resolve_version(&reader, ReadTarget::Bounded).await.unwrap();
            node.set_store_reachable(false);
            cluster.append_rows(1).await;
            cluster.simulation.sleep(SECOND / 10 * outage_tenths).await;
            node.set_store_reachable(true);
            assert_eq!(resolve_number(&reader, ReadTarget::Bounded).await, 2);
        });
    }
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
        let rule = (cluster.simulation.object_store())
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
fn right_counts_from_the_sending_of_the_pin() {
    run_scenario(async |cluster| {
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        let (node, reader) = cluster.start_reader();
        let rule = (cluster.simulation.object_store()).add_rule(Fault::HoldResponse, is_head_swap);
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
fn shorter_pin_ttl_waits_for_the_rights_of_the_longer_one() {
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
