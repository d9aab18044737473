//! The cluster and the assertions that the scenarios share.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use stagedex_build::{BuildRequest, BuildState, BuildStatus, LogEntry, LogRecord};
use stagedex_simulated_cluster::{SimulatedCluster, check_indexes, create_build_request};
use stagedex_simulation::{Operation, Request, Simulation, run_seeds};
use stagedex_table::{Head, Manifest, ReadTarget, Settings, TableReader};

pub const TABLE: &str = "products";
pub const INDEXES: [&str; 2] = ["vector", "scalar"];
pub const LEASE_TIMEOUT: Duration = Duration::from_secs(10);
pub const PAUSE: Duration = Duration::from_secs(40);

#[derive(Clone, Copy)]
pub struct Shape {
    pub worker_count: usize,
    /// A task reads 100 rows.
    pub row_count: u32,
    pub auto_index: bool,
}

pub const SMALL: Shape = Shape {
    worker_count: 4,
    row_count: 800,
    auto_index: false,
};

pub const AUTO_INDEXED: Shape = Shape {
    auto_index: true,
    ..SMALL
};

pub fn is_fully_covered(manifest: &Manifest) -> bool {
    let mut indexes = manifest.indexes.iter();
    indexes.all(|index| manifest.list_uncovered_fragments(index).is_empty())
}

/// Two coordinators, connected workers, and a table at version 2.
pub struct Fixture(pub SimulatedCluster);

impl Deref for Fixture {
    type Target = SimulatedCluster;

    fn deref(&self) -> &SimulatedCluster {
        &self.0
    }
}

/// Runs `scenario` for each of the default seeds.
pub fn run_scenario(shape: Shape, scenario: impl AsyncFn(&Fixture) + Sync) {
    run_seeds(0..12, |seed| run_once(seed, shape, &scenario));
}

pub fn run_once<T>(seed: u64, shape: Shape, scenario: impl AsyncFnOnce(&Fixture) -> T) -> T {
    let simulation = Simulation::new(seed);
    simulation.set_time_limit(Duration::from_hours(1));
    let fixture = Fixture(SimulatedCluster::new(
        simulation.handle(),
        Settings::default(),
    ));
    simulation.block_on(async {
        fixture.add_coordinator();
        fixture.add_coordinator();
        fixture.create_table(TABLE, shape.auto_index).await.unwrap();
        for _ in 0..shape.worker_count {
            fixture.add_worker();
        }
        fixture.append_fragment(shape.row_count).await;
        fixture
            .sleep(simulation.draw_range(Duration::from_secs(1)..LEASE_TIMEOUT))
            .await;
        scenario(&fixture).await
    })
}

impl Fixture {
    pub async fn sleep(&self, duration: Duration) {
        self.simulation.sleep(duration).await;
    }

    pub async fn append_fragment(&self, row_count: u32) {
        let node = self.simulation.test_node();
        self.append_rows(&node, TABLE, row_count).await.unwrap();
    }

    /// Builds `names` in `shard_count` shards, and returns the committed version.
    pub async fn build_shards(&self, names: &[&str], shard_count: Option<u32>) -> Arc<Manifest> {
        let request = BuildRequest {
            shard_count,
            ..create_build_request(names)
        };
        let status = self.submit_request(TABLE, &request).await.unwrap();
        self.load_committed_manifest(&status.build_id).await
    }

    /// Returns the version that the build committed, after checking its indexes.
    pub async fn load_committed_manifest(&self, build_id: &str) -> Arc<Manifest> {
        let status = self.expect_state(build_id, BuildState::Committed).await;
        let (store, target) = (
            self.simulation.store(),
            ReadTarget::Exact(status.committed_version.unwrap()),
        );
        let reader = TableReader::new(store.clone());
        let lease = reader.resolve_version(TABLE, target, PAUSE).await.unwrap();
        check_indexes(&store, lease.manifest()).await.unwrap();
        lease.manifest().clone()
    }

    /// Submits a build of `INDEXES` and returns its id.
    pub async fn submit_default_build(&self) -> String {
        self.submit_build(TABLE, &INDEXES).await.unwrap().build_id
    }

    pub async fn expect_state(&self, build_id: &str, expected: BuildState) -> BuildStatus {
        let status = self.wait_for_build(TABLE, build_id).await.unwrap();
        assert_eq!(status.state, expected, "{status:?}");
        status
    }

    pub async fn expect_commit(&self, build_id: &str) -> BuildStatus {
        let status = self.expect_state(build_id, BuildState::Committed).await;
        assert!(
            status
                .stages
                .iter()
                .all(|stage| stage.completed_task_count == stage.task_count)
        );
        let manifest = self.verify_latest().await;
        assert!(
            manifest
                .indexes
                .iter()
                .any(|index| index.build_id.to_string() == build_id)
        );
        status
    }

    /// Runs a build to its commit, and returns the time from submission until then.
    pub async fn time_build(&self) -> Duration {
        let submitted_at = self.simulation.now();
        let build_id = self.submit_default_build().await;
        self.expect_state(&build_id, BuildState::Committed).await;
        let elapsed = self.simulation.now() - submitted_at;
        self.expect_commit(&build_id).await;
        elapsed
    }

    pub async fn verify_latest(&self) -> Arc<Manifest> {
        let manifest = self.load_latest_manifest(TABLE).await.unwrap();
        check_indexes(&self.simulation.store(), &manifest)
            .await
            .unwrap();
        manifest
    }

    /// Runs a cleanup pass, and returns the paths of its garbage.
    pub async fn clean_up(&self, dry_run: bool) -> Vec<String> {
        let report = self.call_leader(|leader| async move {
            let mut cleanups = leader.run_cleanup(dry_run).await?;
            cleanups.retain(|cleanup| cleanup.table == TABLE);
            cleanups.remove(0).result
        });
        let garbage = report.await.unwrap().garbage;
        garbage.into_iter().map(|garbage| garbage.path).collect()
    }

    /// Returns the paths of the table's files whose name contains `pattern`.
    pub fn find_files(&self, pattern: &str) -> Vec<String> {
        let mut paths = self
            .simulation
            .object_store()
            .list_paths("tables/products/files/");
        paths.retain(|path| path.rsplit('/').next().unwrap().contains(pattern));
        paths
    }

    /// Asserts that one pass leaves no log, and no task output outside the latest version.
    pub async fn expect_no_orphans(&self) {
        self.clean_up(false).await;
        let manifest = self.verify_latest().await;
        let files = manifest
            .iterate_files()
            .filter(|file| file.path.contains("-g"));
        let expected: BTreeSet<String> = files.map(|file| file.path.to_string()).collect();
        assert_eq!(BTreeSet::from_iter(self.find_files("-g")), expected);
        assert!(
            self.simulation
                .object_store()
                .list_paths("tables/products/logs/")
                .is_empty()
        );
    }
}

/// Returns the entries of the log record that `request` creates.
pub fn decode_entries(request: &Request) -> Vec<LogEntry> {
    let is_log = request.operation == Operation::Create && request.path().contains("/logs/");
    let record = is_log
        .then(|| request.decode_record::<LogRecord>())
        .flatten();
    record.map(|record| record.entries).unwrap_or_default()
}

/// Whether `request` is a swap of the head that publishes a build.
pub fn is_commit_swap(request: &Request) -> bool {
    let is_swap = request.operation == Operation::Update && request.path().starts_with("heads/");
    let head = is_swap.then(|| request.decode_record::<Head>()).flatten();
    head.and_then(|head| head.latest?.build_id).is_some()
}
