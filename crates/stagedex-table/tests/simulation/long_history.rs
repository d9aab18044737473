//! Tables with thousands of retained versions, whose references cleanup has summarized.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::join_all;
use stagedex_simulation::{Fault, StoreFaults, run_seeds};
use stagedex_table::*;

use crate::cluster::*;
use crate::freshness::delay_requests;

const SPAN_LENGTH: usize = 1024;

/// Commits `count` versions, each with a data file that one of the next versions replaces.
async fn commit_versions(cluster: &Cluster, count: usize) {
    for _ in 0..count {
        if cluster.simulation.draw_bool(0.2) {
            cluster.replace_rows().await;
        } else {
            cluster.append_rows(1).await;
        }
    }
}

/// Pins version `number` until the sender is dropped.
async fn pin_version(cluster: &Cluster, number: u64) -> (VersionLease, oneshot::Sender<()>) {
    let (_, reader) = cluster.start_reader();
    let lease = reader.resolve_version(TABLE, ReadTarget::Exact(number), MINUTE);
    let (lease, (sender, receiver)) = (lease.await.unwrap(), oneshot::channel());
    let pinned = lease.clone();
    let pin = async move {
        pinned
            .protect(async { Ok(receiver.await) })
            .await
            .map(|_| drop(reader))
    };
    cluster.simulation.spawn(pin);
    (lease, sender)
}

async fn repair_head(cluster: &Cluster, settings: Settings) {
    let objects = cluster.simulation.object_store();
    let manifest = cluster.get_head().latest.map(|it| it.manifest);
    objects.remove_object(&cluster.layout.get_head_path());
    cluster.start_leader(settings);
    let report = cluster
        .spawn_repair(false, manifest)
        .await
        .unwrap()
        .unwrap();
    assert_eq!(report.state, RepairState::Repaired);
}

fn list_summaries(cluster: &Cluster) -> Vec<String> {
    let paths = cluster.list_paths().into_iter();
    paths.filter(|path| path.contains("/references/")).collect()
}

/// Checks that the files of each retained version exist, and returns the other files.
async fn list_unreferenced_files(cluster: &Cluster) -> BTreeSet<String> {
    let (store, stored_paths) = (cluster.simulation.store(), cluster.list_paths());
    let (reader, loader) = (TableReader::new(store.clone()), ManifestLoader::new(store));
    let mut paths = stored_paths.clone();
    for version in reader.list_versions(TABLE).await.unwrap() {
        let manifest = loader.load_manifest(TABLE, &version).await.unwrap();
        for file in manifest.iterate_files() {
            assert!(
                stored_paths.contains(&*file.path),
                "{version:?} lacks {file:?}"
            );
            paths.remove(&*file.path);
        }
    }
    paths.retain(|path| path.contains("/files/"));
    paths
}

#[test]
fn new_leader_reads_no_summarized_version_to_delete_an_orphan() {
    run_seed(1, async |cluster| {
        cluster.start_leader(Settings::default());
        let old_build = cluster.prepare_build("index", &[]).await;
        cluster.commit_transaction(old_build.clone()).await.unwrap();
        commit_versions(&cluster, 6 * SPAN_LENGTH + 20).await;
        cluster.run_cleanup().await;
        assert_eq!(list_summaries(&cluster).len(), 6);

        let orphan = cluster.write_file(old_build.transaction).await;
        let id = cluster.start_leader(Settings::default()).node.id();
        let objects = cluster.simulation.object_store();
        let requests =
            objects.add_persistent_rule(Fault::Delay(Duration::ZERO), move |it| it.node == id);
        let report = cluster.run_cleanup().await;
        assert!(requests.match_count() < 100, "{}", requests.match_count());
        assert!(
            report
                .garbage
                .iter()
                .any(|it| it.path.ends_with(&*orphan.path))
        );
        assert_eq!(list_unreferenced_files(&cluster).await, [].into());
    });
}

#[test]
fn versions_before_a_repair_are_summarized_too() {
    run_seed(4, async |cluster| {
        cluster.start_leader(Settings::default());
        commit_versions(&cluster, 3 * SPAN_LENGTH + 20).await;
        cluster.run_cleanup().await;
        repair_head(&cluster, Settings::default()).await;
        cluster.run_cleanup().await;
        assert_eq!(list_summaries(&cluster).len(), 3);
        let node = cluster.start_leader(Settings::default()).node;
        let requests = delay_requests(&cluster, &node, Duration::ZERO);
        cluster.run_cleanup().await;
        assert!(requests.match_count() < 100, "{}", requests.match_count());
        assert_eq!(list_unreferenced_files(&cluster).await, [].into());
    });
}

#[test]
fn pinned_version_keeps_its_files_when_its_span_expires_after_a_repair() {
    run_seed(5, async |cluster| {
        let settings = Settings {
            version_retention: HOUR,
            ..Settings::default()
        };
        commit_versions(&cluster, SPAN_LENGTH + 20).await;
        repair_head(&cluster, settings).await;
        let (lease, _pin) = pin_version(&cluster, 500).await;
        cluster.run_cleanup().await;
        assert_eq!(list_summaries(&cluster).len(), 1);
        cluster.run_cleanup_for(HOUR * 2).await;
        assert_eq!(list_summaries(&cluster), [""; 0]);
        cluster.check_files(&lease).await;
        assert_eq!(list_unreferenced_files(&cluster).await, [].into());
    });
}

#[test]
fn damaged_swapped_and_missing_summaries_are_computed_again() {
    run_seed(2, async |cluster| {
        cluster.start_leader(Settings::default());
        commit_versions(&cluster, 4 * SPAN_LENGTH).await;
        cluster.run_cleanup().await;
        let (paths, objects) = (list_summaries(&cluster), cluster.simulation.object_store());
        let store = cluster.simulation.store();
        let other = store.read_payload(&paths[0]).await.unwrap().unwrap().value;
        store.put_payload(&paths[1], other).await.unwrap();
        store
            .write_file(&paths[2], vec!["text".into()])
            .await
            .unwrap();
        objects.remove_object(&paths[3]);
        cluster.start_leader(Settings::default());
        cluster.run_cleanup().await;
        assert_eq!(list_summaries(&cluster), paths);
        assert_eq!(list_unreferenced_files(&cluster).await, [].into());

        cluster.client.drop_table(TABLE, None).await.unwrap();
        cluster.start_leader(create_settings());
        cluster.run_cleanup_for(MINUTE * 30).await;
        assert_eq!(list_summaries(&cluster), [""; 0]);
        assert!(
            cluster
                .list_paths()
                .iter()
                .all(|it| !it.contains("/files/"))
        );
    });
}

/// Versions expire inside and across spans, beside pins, restores, repairs, takeovers, and passes
/// that faults or kills interrupt.
async fn run_random_history(cluster: Cluster) {
    let simulation = &cluster.simulation;
    let settings = Settings {
        version_retention: MINUTE * simulation.draw_range(0..90),
        ..Settings::default()
    };
    cluster.start_leader(settings);
    let mut leases = Vec::new();
    for _ in 0..14 {
        commit_versions(&cluster, simulation.draw_range(0..500)).await;
        let reader = TableReader::new(simulation.store());
        let versions = reader.list_versions(TABLE).await.unwrap();
        let number = versions[simulation.draw_range(0..versions.len())].id.number;
        match simulation.draw_range(0..9) / 2 {
            4 => repair_head(&cluster, settings).await,
            0 => leases.push(pin_version(&cluster, number).await),
            1 => drop(
                cluster
                    .client
                    .restore_table(TABLE, number, None)
                    .await
                    .unwrap(),
            ),
            2 => drop(leases.pop()),
            _ => drop(cluster.start_leader(settings)),
        }
        simulation
            .sleep(simulation.draw_range(SECOND..MINUTE * 12))
            .await;
        if simulation.draw_bool(0.3) {
            let objects = simulation.object_store();
            objects.set_faults(StoreFaults::with_probability(0.03));
            let coordinator = cluster.get_coordinator();
            coordinator.spawn_cleanup(simulation.draw_bool(0.2));
            simulation
                .sleep(simulation.draw_range(Duration::ZERO..SECOND * 20))
                .await;
            coordinator.node.kill();
            simulation.heal();
            cluster.start_leader(settings);
        }
        cluster.run_cleanup().await;
        for (lease, _) in &leases {
            cluster.check_files(lease).await;
        }
        list_unreferenced_files(&cluster).await;
    }
    cluster.run_cleanup().await;
    cluster.run_cleanup().await;
    // A repair keeps all files of a commit that it may have discarded, until its version expires.
    let (head, mut paths) = (cluster.get_head(), list_unreferenced_files(&cluster).await);
    for (id, serial) in &head.discarded_transactions {
        assert!(head.is_retained(*serial), "{id} is held for {serial}");
        paths.retain(|path| !path.contains(&format!("/{id}/")));
    }
    assert_eq!(paths, [].into());
}

#[test]
fn sweep_of_a_random_history_is_exact() {
    run_seeds(0..8, |seed| run_seed(seed, run_random_history));
}

/// In this history, a failed swap of the last commit directly precedes a repair.
#[test]
fn sweep_is_exact_beside_the_files_that_a_repair_keeps() {
    run_seed(8_000_109, run_random_history);
}

#[test]
fn pages_of_versions_have_the_held_ones_and_read_only_their_chunks() {
    run_seed(3, async |cluster| {
        commit_versions(&cluster, 10).await;
        let _leases = join_all([3, 7].map(|number| pin_version(&cluster, number))).await;
        let (_, reader) = cluster.start_reader();
        cluster.run_cleanup_for(MINUTE * 20).await;
        commit_versions(&cluster, 4 * SPAN_LENGTH).await;
        let latest = cluster.get_head().latest.unwrap().id.number;
        let read_numbers = async |cursor, limit| {
            let page = reader
                .read_version_page(TABLE, cursor, limit)
                .await
                .unwrap();
            assert_eq!(page.retained_count, latest - 8);
            Vec::from_iter(page.versions.iter().map(|it| it.id.number))
        };
        assert_eq!(
            read_numbers(VersionCursor::After(0), 4).await,
            [3, 7, 11, 12]
        );
        assert_eq!(read_numbers(VersionCursor::After(3), 2).await, [7, 11]);
        assert_eq!(read_numbers(VersionCursor::Before(12), 2).await, [7, 11]);
        assert_eq!(read_numbers(VersionCursor::Before(3), 2).await, [0; 0]);

        let (node, reader) = cluster.start_reader();
        let (id, objects) = (node.id(), cluster.simulation.object_store());
        let requests =
            objects.add_persistent_rule(Fault::Delay(Duration::ZERO), move |it| it.node == id);
        let page = reader.read_version_page(TABLE, VersionCursor::Before(u64::MAX), 100);
        let numbers = page
            .await
            .unwrap()
            .versions
            .into_iter()
            .map(|it| it.id.number);
        assert!(numbers.eq(latest - 99..=latest));
        assert!(requests.match_count() <= 4, "{}", requests.match_count());
    });
}
