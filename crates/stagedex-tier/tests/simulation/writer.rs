//! A leader and a writer that publish changes of fake files.

use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{
    ColumnType, FileRef, IndexKind, IndexSpec, MemoryFiles, Result, Schema, Segment,
};
use stagedex_simulation::{Node, Simulation, run_seeds};
use stagedex_table::*;
use stagedex_tier::{DEFAULT_TIER_DIRECTORY, Peers, TierPublisher};

use crate::cluster::{Cluster, SimulatedTransport};

pub const TABLE: &str = "products";
pub const SHARD_BYTES: u64 = 300_000_000;
pub const SHARD_FILE_COUNT: usize = 10;
const INDEX: &str = "index";

/// Runs `scenario` on six ready nodes that hold [`TABLE`] in three shards.
pub fn run_scenario(scenario: impl AsyncFn(&Cluster, &Writer) + Sync) {
    run_seeds(0..3, |seed| {
        let simulation = Simulation::new(seed);
        let cluster = Cluster::new(simulation.handle());
        simulation.block_on(async {
            let writer = Writer::new(&cluster);
            writer.create_table(TABLE, 3).await;
            cluster.start_nodes(0..6).await;
            scenario(&cluster, &writer).await;
        });
    });
}

#[derive(Clone)]
pub struct Writer {
    pub node: Node,
    pub publisher: Arc<TierPublisher>,
    client: TransactionClient,
    reader: TableReader,
}

impl Writer {
    pub fn new(cluster: &Cluster) -> Self {
        let node = cluster.simulation.add_node("coordinator");
        let transport = Arc::new(SimulatedTransport(cluster.network.clone(), node.clone()));
        let peers = Peers::follow_tier(&node.store(), DEFAULT_TIER_DIRECTORY, transport);
        let publisher = Arc::new(TierPublisher(peers));
        let (leader, _) = Leader::with_hooks(
            node.store(),
            1,
            Settings::default(),
            Box::new(|_, _| Ok(())),
            publisher.clone(),
        );
        let leader = Arc::new(leader);
        let client = TransactionClient::new(leader, node.environment());
        Self {
            client: client.with_retry_timeout(Duration::from_hours(1)),
            reader: TableReader::new(cluster.simulation.store()),
            publisher,
            node,
        }
    }

    pub async fn create_table(&self, table: &str, shard_count: u32) {
        self.create_unindexed_table(table).await;
        self.rebuild_index(table, shard_count, SHARD_BYTES).await;
    }

    pub async fn create_unindexed_table(&self, table: &str) {
        self.client
            .create_table(table, "id", false, None)
            .await
            .unwrap();
        self.append_fragments(table, 12).await;
    }

    /// Appends a fragment, and then adds a segment of `segment_bytes` for it to the first shard.
    pub async fn add_segment(&self, segment_bytes: u64) {
        self.append_fragments(TABLE, 1).await;
        let transaction = self.open_transaction(TABLE, Operation::AutoIndex).await;
        let manifest = self.load_manifest(TABLE).await;
        let segment = Segment {
            fragment_ids: [manifest.next_fragment_id - 1].into(),
            files: vec![create_file(TABLE, transaction, "part", segment_bytes)],
            ..Segment::default()
        };
        let update = IndexUpdate {
            name: INDEX.into(),
            build_id: manifest.indexes[0].build_id,
            replaced_segments: Vec::new(),
            new_segments: vec![segment],
            derived_files: Vec::new(),
        };
        let change = Change::AutoIndex(vec![update]);
        self.publish_change(TABLE, transaction, change)
            .await
            .unwrap();
    }

    pub async fn rebuild_index(&self, table: &str, shard_count: u32, shard_bytes: u64) {
        let (transaction, change) = self
            .create_build(table, shard_count, shard_bytes, "part")
            .await;
        self.publish_change(table, transaction, change)
            .await
            .unwrap();
    }

    pub async fn create_build(
        &self,
        table: &str,
        shard_count: u32,
        shard_bytes: u64,
        file_suffix: &str,
    ) -> (TransactionId, Change) {
        let transaction = self.open_transaction(table, Operation::Build).await;
        let fragment_count = self.load_manifest(table).await.next_fragment_id;
        let create_segment = |shard_index| {
            let names = (0..SHARD_FILE_COUNT).map(|it| format!("{shard_index}-{it}-{file_suffix}"));
            let file_bytes = shard_bytes / SHARD_FILE_COUNT as u64;
            let files = names.map(|name| create_file(table, transaction, &name, file_bytes));
            Segment {
                fragment_ids: (shard_index..fragment_count)
                    .step_by(shard_count as usize)
                    .collect(),
                files: files.collect(),
                shard_index,
                ..Segment::default()
            }
        };
        let index = NewIndex {
            spec: IndexSpec {
                name: INDEX.into(),
                kind: IndexKind::Scalar {
                    column: "id".into(),
                },
            },
            segments: (0..shard_count).map(create_segment).collect(),
            derived_files: Vec::new(),
        };
        (transaction, Change::Build(vec![index]))
    }

    pub async fn publish_change(
        &self,
        table: &str,
        transaction: TransactionId,
        change: Change,
    ) -> Result<()> {
        let publication = self.publisher.start_publication(table, transaction);
        if matches!(change, Change::Build(_)) {
            publication.defer_displacement();
        }
        self.commit_change(table, transaction, change, publication)
            .await
    }

    pub async fn commit_change(
        &self,
        table: &str,
        transaction: TransactionId,
        change: Change,
        publication: Box<dyn Publication>,
    ) -> Result<()> {
        publication.prepare_change(change.clone()).await?;
        let request = CommitRequest::new(transaction, change);
        let outcome = self.client.commit_and_close(table, request).await?;
        publication.record_commit(outcome.to_result()?.version);
        Ok(())
    }

    pub async fn set_replica_count(&self, replica_count: u32) {
        let (transaction, change) = self.create_build(TABLE, 3, 1000, "part").await;
        let request = CommitRequest {
            replica_count: Some(replica_count),
            ..CommitRequest::new(transaction, change)
        };
        self.client
            .commit_and_close(TABLE, request)
            .await
            .unwrap()
            .to_result()
            .unwrap();
    }

    /// Commits an index with one file that no node can load, without waiting for the tier.
    pub async fn commit_damaged_index(&self, table: &str) {
        let (transaction, mut change) = self.create_build(table, 3, 1000, "part").await;
        if let Change::Build(indexes) = &mut change {
            indexes[0].segments[0].files[0] = create_file(table, transaction, "damaged", 100);
        }
        let request = CommitRequest::new(transaction, change);
        let outcome = self.client.commit_and_close(table, request).await;
        outcome.unwrap().to_result().unwrap();
    }

    pub async fn append_fragments(&self, table: &str, count: usize) {
        let transaction = self.open_transaction(table, Operation::Append).await;
        let create_fragment = |index: usize| NewFragment {
            file: create_file(table, transaction, &index.to_string(), 1000),
            row_count: 10,
            column_bytes: vec![80],
            key_range: None,
            has_sorted_keys: false,
            derived_files: Vec::new(),
        };
        let rows = NewRows {
            schema: Schema::new("id").with_columns([("id", ColumnType::Text)]),
            fragments: (0..count).map(create_fragment).collect(),
            segments: Vec::new(),
        };
        self.publish_change(table, transaction, Change::Append(rows))
            .await
            .unwrap();
    }

    async fn load_manifest(&self, table: &str) -> Arc<Manifest> {
        let lease = self
            .reader
            .resolve_version(table, ReadTarget::Strong, Duration::from_hours(1));
        lease.await.unwrap().manifest().clone()
    }

    async fn open_transaction(&self, table: &str, operation: Operation) -> TransactionId {
        match self
            .client
            .open(table, OpenRequest::new(operation, None))
            .await
        {
            Ok(TransactionStatus::Open(open)) => open.transaction.id,
            other => panic!("cannot open a transaction: {other:?}"),
        }
    }
}

pub fn create_file(
    table: &str,
    transaction: TransactionId,
    name: &str,
    size_bytes: u64,
) -> FileRef {
    let path = TableLayout::new(table).get_file_path(transaction, name);
    FileRef {
        size_bytes,
        content_length: size_bytes,
        ..MemoryFiles::default().insert(&path, &[])
    }
}
