//! Writers, readers, takeovers and cleanup together, under seeded faults.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{join_all, join4};
use stagedex_core::{ErrorKind, Result};
use stagedex_simulation::{SimulationHandle, StoreFaults, run_seeds};
use stagedex_table::*;

use crate::cluster::*;

const FAULT_DURATION: Duration = Duration::from_mins(50);

/// Sends a copy of some requests up to 20 minutes later.
struct DuplicatingClient {
    inner: Arc<NetworkClient>,
    simulation: SimulationHandle,
}

#[async_trait]
impl TableClient for DuplicatingClient {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        let simulation = &self.simulation;
        if simulation.draw_bool(0.2) {
            let delay = simulation.sleep(simulation.draw_range(Duration::ZERO..MINUTE * 20));
            let (client, copy) = (self.inner.clone(), request.clone());
            simulation.spawn(async move {
                delay.await;
                client.send_request(copy).await
            });
        }
        self.inner.send_request(request).await
    }
}

struct Workload {
    cluster: Cluster,
    /// The acknowledged version and the row count of each append, by idempotency key.
    appends: RefCell<BTreeMap<String, Committed>>,
    /// The content that readers saw for each version.
    manifests: RefCell<BTreeMap<VersionId, Arc<Manifest>>>,
}

impl Workload {
    /// Sleeps for up to `max_delay`, and returns whether the faults continue.
    async fn wait_for_next_step(&self, max_delay: Duration) -> bool {
        let simulation = &self.cluster.simulation;
        simulation
            .sleep(simulation.draw_range(Duration::ZERO..max_delay))
            .await;
        simulation.now() < FAULT_DURATION
    }

    /// Two writers share each `name`, and so repeat each other's requests.
    async fn run_appends(&self, name: usize) {
        for number in 0.. {
            if !self.wait_for_next_step(MINUTE * 2).await {
                return;
            }
            let key = format!("{name}-{number}");
            let committed = loop {
                match self.cluster.try_append(&key).await {
                    Err(error) => assert!(error.is_retryable(), "{error}"),
                    Ok(committed) => break committed,
                }
            };
            assert_eq!(
                *self.appends.borrow_mut().entry(key).or_insert(committed),
                committed
            );
        }
    }

    /// Each build makes the files of the previous one garbage.
    async fn run_builds(&self) {
        while self.wait_for_next_step(MINUTE * 4).await {
            let request = self.cluster.prepare_build("index", &[]).await;
            self.wait_for_next_step(MINUTE).await;
            if let Err(error) = self.cluster.commit_transaction(request).await {
                assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
            }
        }
    }

    async fn run_queries(&self) {
        let (cluster, simulation) = (&self.cluster, &self.cluster.simulation);
        let (node, reader) = cluster.start_reader();
        while self.wait_for_next_step(MINUTE * 3).await {
            let latest = cluster.get_head().latest.unwrap().id.number;
            let target = match simulation.draw_range(0..4) {
                0 => ReadTarget::Bounded,
                1 => ReadTarget::Strong,
                2 => ReadTarget::MinVersion(latest),
                _ => ReadTarget::Exact(simulation.draw_range(1..=latest)),
            };
            let reader = reader.clone();
            let query = async move { reader.resolve_version(TABLE, target, MINUTE).await };
            let lease = match node.spawn(query).await.unwrap() {
                Ok(lease) => lease,
                Err(error) if error.is_retryable() => continue,
                Err(error) => {
                    assert!(matches!(target, ReadTarget::Exact(_)), "{error}");
                    assert_eq!(error.kind, ErrorKind::Expired, "{error}");
                    continue;
                }
            };
            let manifest = lease.manifest();
            match target {
                ReadTarget::Bounded => {}
                ReadTarget::Exact(number) => assert_eq!(manifest.version.number, number),
                _ => assert!(manifest.version.number >= latest),
            }
            let first = self
                .manifests
                .borrow_mut()
                .insert(manifest.version, manifest.clone());
            assert!(first.is_none_or(|first| first == *manifest));
            if simulation.draw_bool(0.3) {
                node.pause_for(simulation.draw_range(SECOND..MINUTE * 9));
                simulation.sleep(Settings::default().pin_ttl).await;
            }
            assert!(cluster.is_retained(manifest.version));
            let data_files = manifest.fragments.iter().map(|fragment| &fragment.file);
            let index_files = manifest.indexes.iter().flat_map(Index::iterate_files);
            for file in data_files.chain(index_files) {
                assert!(cluster.has_object(&file.path), "{lease:?} lacks {file:?}");
            }
        }
    }

    async fn run_coordinators(&self) {
        let (cluster, simulation) = (&self.cluster, &self.cluster.simulation);
        while self.wait_for_next_step(MINUTE * 3).await {
            let coordinator = cluster.get_coordinator();
            coordinator.spawn_cleanup(false);
            if simulation.draw_bool(0.07) {
                self.wait_for_next_step(SECOND * 2).await;
                match simulation.draw_range(0..3) {
                    0 => coordinator.node.kill(),
                    1 => coordinator
                        .node
                        .pause_for(simulation.draw_range(SECOND..MINUTE * 20)),
                    _ => {}
                }
                cluster.start_leader(create_settings());
            }
        }
    }
}

async fn run_workload(mut cluster: Cluster) {
    let simulation = cluster.simulation.clone();
    let client = Arc::new(DuplicatingClient {
        inner: Arc::new(NetworkClient {
            network: cluster.network.clone(),
            node: simulation.test_node(),
        }),
        simulation: simulation.clone(),
    });
    let client = TransactionClient::new(client, simulation.environment());
    cluster.client = client.with_retry_timeout(HOUR);
    simulation
        .object_store()
        .set_faults(StoreFaults::with_probability(0.03));
    let workload = Workload {
        cluster: cluster.clone(),
        appends: RefCell::default(),
        manifests: RefCell::default(),
    };
    join4(
        join_all((0..4).map(|writer| workload.run_appends(writer / 2))),
        join_all((0..2).map(|_| workload.run_builds())),
        join_all((0..2).map(|_| workload.run_queries())),
        workload.run_coordinators(),
    )
    .await;

    // Delayed requests may arrive for 20 minutes, and orphans must be gone an hour after that.
    simulation.heal();
    cluster.run_cleanup_for(MINUTE * 80).await;
    let row_count = cluster.load_latest().await.count_live_rows();
    assert_eq!(row_count, workload.appends.borrow().len() as u64);
    assert_eq!(cluster.get_head().transactions, [].into());
    let needed = cluster.check_retained_versions().await;
    let paths = cluster.list_paths();
    let unneeded: Vec<_> = paths.difference(&needed).collect();
    // The archive's record, and one chunk each of versions, builds and other outcomes.
    let is_archive = unneeded.len() <= 4 && unneeded.iter().all(|p| p.contains("/metadata/"));
    assert!(is_archive, "{unneeded:?}");
}

#[test]
fn promises_hold_under_random_faults() {
    run_seeds(0..100, |seed| run_seed(seed, run_workload));
}

#[test]
fn seed_replays_identically() {
    let hashes = RefCell::new(Vec::new());
    for _ in 0..2 {
        run_seed(3, async |cluster| {
            run_workload(cluster.clone()).await;
            hashes
                .borrow_mut()
                .push(cluster.simulation.get_trace_hash());
        });
    }
    assert_eq!(hashes.borrow()[0], hashes.borrow()[1]);
}
