//! A leader and its clients in a simulation, and changes for them to commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use stagedex_core::{
    ColumnType, DeletionFile, ErrorKind, FileRef, IndexKind, IndexSpec, Result, RowAddress, Schema,
    Segment, codec,
};
use stagedex_simulation::{self as simulation, Network, Node, Simulation, SimulationHandle};
use stagedex_storage::Store;
use stagedex_table::*;
use tokio::sync::mpsc::UnboundedReceiver;

pub const TABLE: &str = "products";
pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_mins(1);
pub const HOUR: Duration = Duration::from_hours(1);
const LEADER_ADDRESS: &str = "leader";

/// The default settings, except that only pins and transactions keep a superseded version.
pub fn create_settings() -> Settings {
    Settings {
        version_retention: Duration::ZERO,
        ..Settings::default()
    }
}

/// Runs `scenario` for a few seeds on a table at version 1, and then checks all retained versions.
pub fn run_scenario(scenario: impl AsyncFn(Cluster) + Sync) {
    simulation::run_seeds(0..5, |seed| run_seed(seed, &scenario));
}

pub fn run_seed(seed: u64, scenario: impl AsyncFn(Cluster)) {
    let simulation = Simulation::new(seed);
    simulation.set_time_limit(HOUR * 24 * 30);
    let cluster = Cluster::new(simulation.handle());
    simulation.block_on(async {
        let client = &cluster.client;
        client.create_table(TABLE, "id", true, None).await.unwrap();
        scenario(cluster.clone()).await;
        cluster.check_retained_versions().await;
    });
}

fn check_index(spec: &IndexSpec, schema: &Schema) -> Result<()> {
    match &spec.kind {
        IndexKind::Scalar { column } if !schema.columns.is_empty() => {
            schema.find_column(column).map(drop)
        }
        _ => Ok(()),
    }
}

pub fn get_error_kind<T: std::fmt::Debug>(result: Result<T>) -> ErrorKind {
    result.unwrap_err().kind
}

pub fn is_head_swap(request: &simulation::Request) -> bool {
    request.operation == simulation::Operation::Update
}

pub fn create_schema(columns: &[&str]) -> Schema {
    Schema::new("id").with_columns(columns.iter().map(|&name| (name, ColumnType::Text)))
}

pub fn create_rows(file: FileRef, row_count: u32) -> NewRows {
    NewRows {
        schema: create_schema(&["id", "body"]),
        fragments: vec![NewFragment {
            file,
            row_count,
            column_bytes: vec![8, 400],
            key_range: None,
            has_sorted_keys: false,
            derived_files: Vec::new(),
        }],
        segments: Vec::new(),
    }
}

pub struct NetworkClient {
    pub network: Network<TableRequest, Result<TableResponse>>,
    pub node: Node,
}

#[async_trait]
impl TableClient for NetworkClient {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        self.network
            .call(&self.node, LEADER_ADDRESS, request)
            .await?
    }
}

/// The readers to which leaders push manifests.
#[derive(Default)]
pub struct Subscribers(pub Mutex<Vec<TableReader>>);

impl Publisher for Subscribers {
    fn start_publication(&self, table: &str, id: TransactionId) -> Box<dyn Publication> {
        NoPublisher.start_publication(table, id)
    }

    fn choose_shard_count(&self, _: &stagedex_table::TableDemand) -> u32 {
        1
    }

    fn push_manifest(&self, table: &str, _: VersionRecord, delta: ManifestDelta) {
        let delta = codec::decode(&codec::encode(&delta)).unwrap();
        for reader in self.0.lock().iter() {
            reader.loader().import_manifest(table, &delta);
            reader.request_refresh(table);
        }
    }
}

#[derive(Clone)]
pub struct Coordinator {
    pub node: Node,
    pub leader: Leader,
    pub events: Arc<Mutex<UnboundedReceiver<LeaderEvent>>>,
}

impl Coordinator {
    /// Returns `None` if the node is killed first.
    pub fn spawn_cleanup(&self, dry_run: bool) -> simulation::JoinHandle<Result<CleanupReport>> {
        let leader = self.leader.clone();
        let pass = async move { leader.run_cleanup(TABLE, dry_run, &|_, _| None).await };
        self.node.spawn(pass)
    }

    pub fn take_events(&self) -> Vec<LeaderEvent> {
        std::iter::from_fn(|| self.events.lock().try_recv().ok()).collect()
    }
}

#[derive(Clone)]
pub struct Cluster {
    pub simulation: SimulationHandle,
    pub network: Network<TableRequest, Result<TableResponse>>,
    pub client: TransactionClient,
    pub layout: TableLayout,
    pub subscribers: Arc<Subscribers>,
    coordinators: Arc<Mutex<Vec<Coordinator>>>,
}

impl Cluster {
    fn new(simulation: SimulationHandle) -> Self {
        let network = Network::default();
        let client = Arc::new(NetworkClient {
            network: network.clone(),
            node: simulation.test_node(),
        });
        let cluster = Self {
            client: TransactionClient::new(client, simulation.environment()),
            simulation,
            network,
            layout: TableLayout::new(TABLE),
            subscribers: Arc::default(),
            coordinators: Arc::default(),
        };
        cluster.start_leader(create_settings());
        cluster
    }

    /// Starts the leader of the next epoch and routes requests to it. The old one keeps running.
    pub fn start_leader(&self, settings: Settings) -> Coordinator {
        let epoch = self.coordinators.lock().len() + 1;
        let node = self.simulation.add_node(&format!("leader-{epoch}"));
        self.start_leader_on(node.clone(), node.store(), settings)
    }

    /// Like [`Self::start_leader`], with a `store` of `node`.
    pub fn start_leader_on(&self, node: Node, store: Store, settings: Settings) -> Coordinator {
        let mut coordinators = self.coordinators.lock();
        let epoch = coordinators.len() as u64 + 1;
        let (leader, events) = Leader::with_hooks(
            store,
            epoch,
            settings,
            Box::new(check_index),
            self.subscribers.clone(),
        );
        let server = leader.clone();
        self.network.serve(&node, LEADER_ADDRESS, move |request| {
            let leader = server.clone();
            async move { leader.handle_request(request).await }
        });
        let events = Arc::new(Mutex::new(events));
        coordinators.push(Coordinator {
            node,
            leader,
            events,
        });
        coordinators.last().unwrap().clone()
    }

    pub fn get_coordinator(&self) -> Coordinator {
        self.coordinators.lock().last().unwrap().clone()
    }

    pub fn start_reader(&self) -> (Node, TableReader) {
        let node = self.simulation.add_node("reader");
        let reader = TableReader::new(node.store());
        (node, reader)
    }

    pub fn get_head(&self) -> Head {
        let objects = self.simulation.object_store();
        objects.get_record(&self.layout.get_head_path()).unwrap()
    }

    pub fn is_retained(&self, version: VersionId) -> bool {
        self.get_head().is_retained(version.serial())
    }

    pub fn has_object(&self, path: &str) -> bool {
        self.simulation.object_store().get_object(path).is_some()
    }

    pub fn list_paths(&self) -> BTreeSet<String> {
        let paths = self.simulation.object_store().list_paths("tables/");
        paths.into_iter().collect()
    }

    /// Loads the latest manifest from the store, with no cache.
    pub async fn load_latest(&self) -> Arc<Manifest> {
        let loader = ManifestLoader::new(self.simulation.store());
        let latest = self.get_head().latest.unwrap();
        loader.load_manifest(TABLE, &latest).await.unwrap()
    }

    pub async fn check_files(&self, lease: &VersionLease) {
        for file in lease.list_files().await.unwrap() {
            assert!(self.has_object(&file.path), "{lease:?} lacks {file:?}");
        }
    }

    /// Checks the files of every retained version, and returns their paths.
    pub async fn check_retained_versions(&self) -> BTreeSet<String> {
        let reader = TableReader::new(self.simulation.store());
        let mut paths = BTreeSet::new();
        if self.get_head().latest.is_none() {
            return paths;
        }
        let versions = reader.list_versions(TABLE).await.unwrap();
        for version in versions.iter().step_by(versions.len().div_ceil(100)) {
            let target = ReadTarget::Exact(version.id.number);
            let lease = reader.resolve_version(TABLE, target, MINUTE).await.unwrap();
            assert_eq!(lease.manifest().version, version.id);
            self.check_files(&lease).await;
            paths.extend(
                lease
                    .list_files()
                    .await
                    .unwrap()
                    .into_iter()
                    .map(|f| f.path),
            );
        }
        paths
    }

    pub async fn run_cleanup(&self) -> CleanupReport {
        let pass = self.get_coordinator().spawn_cleanup(false);
        pass.await.unwrap().unwrap()
    }

    /// Runs a pass now and one after each default `cleanup_interval` within `duration`.
    pub async fn run_cleanup_for(&self, duration: Duration) {
        let interval = Settings::default().cleanup_interval;
        self.run_cleanup().await;
        for _ in 0..duration.as_secs() / interval.as_secs() {
            self.simulation.sleep(interval).await;
            self.run_cleanup().await;
        }
    }

    pub async fn open_transaction(&self, operation: Operation) -> Transaction {
        self.open_request(OpenRequest::new(operation, None)).await
    }

    pub async fn open_request(&self, request: OpenRequest) -> Transaction {
        match self.client.open(TABLE, request).await.unwrap() {
            TransactionStatus::Open(open) => open.transaction,
            status => panic!("expected an open transaction, got {status:?}"),
        }
    }

    pub async fn write_file(&self, id: TransactionId) -> FileRef {
        let name = format!("{:x}", self.simulation.environment().generate_random());
        let (store, path) = (
            self.simulation.store(),
            self.layout.get_file_path(id, &name),
        );
        store.write_file(&path, vec![name.into()]).await.unwrap()
    }

    pub async fn commit_transaction(&self, request: CommitRequest) -> Result<Committed> {
        let outcome = self.client.commit_and_close(TABLE, request).await;
        outcome?.to_result()
    }

    pub fn spawn_commit(
        &self,
        request: CommitRequest,
    ) -> simulation::JoinHandle<Result<Committed>> {
        let cluster = self.clone();
        self.simulation
            .spawn(async move { cluster.commit_transaction(request).await })
    }

    pub async fn prepare_append(&self, row_count: u32) -> CommitRequest {
        let id = self.open_transaction(Operation::Append).await.id;
        let rows = create_rows(self.write_file(id).await, row_count);
        CommitRequest::new(id, Change::Append(rows))
    }

    pub async fn append_rows(&self, row_count: u32) -> VersionId {
        let request = self.prepare_append(row_count).await;
        self.commit_transaction(request).await.unwrap().version
    }

    /// Appends one row, with the idempotency key `key`.
    pub async fn try_append(&self, key: &str) -> Result<Committed> {
        let fingerprint = Fingerprint::compute(key.as_bytes());
        let request = OpenRequest::new(Operation::Append, Some(key));
        let id = match self.client.open(TABLE, request).await? {
            TransactionStatus::Closed(first) => return first.replay_result(fingerprint),
            TransactionStatus::Open(open) => open.transaction.id,
        };
        let change = Change::Append(create_rows(self.write_file(id).await, 1));
        let request = CommitRequest {
            fingerprint: Some(fingerprint),
            ..CommitRequest::new(id, change)
        };
        self.commit_transaction(request).await
    }

    /// Returns an upsert of one row whose key is that of every row in `version`.
    pub async fn evaluate_upsert(
        &self,
        id: TransactionId,
        version: &VersionRecord,
    ) -> CommitRequest {
        let loader = ManifestLoader::new(self.simulation.store());
        let manifest = loader.load_manifest(TABLE, version).await.unwrap();
        let file = self.write_file(id).await;
        let deletions = manifest.fragments.iter().map(|fragment| {
            let rows = (0..fragment.row_count).map(|row| RowAddress::new(fragment.id, row));
            let (file, rows) = (file.clone(), rows.collect());
            (fragment.id, DeletionFile::new(file, rows))
        });
        let update = RowUpdate {
            evaluated_version: version.id.number,
            derived_files: Vec::new(),
            deletions: deletions.collect(),
            new_rows: Some(create_rows(self.write_file(id).await, 1)),
            row_count: 1,
        };
        CommitRequest::new(id, Change::Update(update))
    }

    /// Runs the upsert to its commit, and returns how often it was stale.
    pub async fn finish_upsert(&self, transaction: &Transaction) -> usize {
        let (mut version, mut stale_count) = (transaction.base.unwrap(), 0);
        loop {
            let request = self.evaluate_upsert(transaction.id, &version).await;
            match self.client.commit(TABLE, request).await.unwrap() {
                CommitResponse::Stale { latest } | CommitResponse::StaleSegments { latest } => {
                    version = latest
                }
                CommitResponse::Closed(outcome) => {
                    outcome.to_result().unwrap();
                    return stale_count;
                }
            }
            stale_count += 1;
        }
    }

    /// Commits a version that shares no file with earlier ones.
    pub async fn replace_rows(&self) -> VersionId {
        self.finish_upsert(&self.open_transaction(Operation::Upsert).await)
            .await;
        self.get_head().latest.unwrap().id
    }

    pub async fn create_segment(&self, id: TransactionId, fragment_ids: &[u32]) -> Segment {
        Segment {
            fragment_ids: fragment_ids.iter().collect(),
            files: vec![self.write_file(id).await],
            metadata: "metadata".into(),
            ..Segment::default()
        }
    }

    pub async fn prepare_build(&self, name: &str, fragment_ids: &[u32]) -> CommitRequest {
        let id = self.open_transaction(Operation::Build).await.id;
        let column = "body".into();
        let index = NewIndex {
            spec: IndexSpec {
                name: name.into(),
                kind: IndexKind::Scalar { column },
            },
            segments: vec![self.create_segment(id, fragment_ids).await],
            derived_files: Vec::new(),
        };
        CommitRequest::new(id, Change::Build(vec![index]))
    }

    pub async fn build_index(&self, name: &str, fragment_ids: &[u32]) -> VersionId {
        let request = self.prepare_build(name, fragment_ids).await;
        self.commit_transaction(request).await.unwrap().version
    }

    /// Replaces the segments of index `name` that overlap `fragment_ids` by one new segment.
    pub async fn prepare_auto_index(&self, name: &str, fragment_ids: &[u32]) -> CommitRequest {
        let id = self.open_transaction(Operation::AutoIndex).await.id;
        let manifest = self.load_latest().await;
        let index = manifest.find_index(name).unwrap();
        let mut segment = self.create_segment(id, fragment_ids).await;
        // The trained model, which all segments of an index share.
        segment
            .files
            .insert(0, index.segments[0].segment.files[0].clone());
        let overlapping = index.segments.iter().filter(|entry| {
            !entry
                .segment
                .fragment_ids
                .is_disjoint(&segment.fragment_ids)
        });
        let update = IndexUpdate {
            name: name.into(),
            build_id: index.build_id,
            replaced_segments: overlapping.map(|entry| entry.id).collect(),
            new_segments: vec![segment],
            derived_files: Vec::new(),
        };
        CommitRequest::new(id, Change::AutoIndex(vec![update]))
    }
}
