//! Clients that change the table, and repeat a request under its key until they get an answer.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::join;
use roaring::RoaringBitmap;
use stagedex_core::{
    ColumnType, DeletionFile, ErrorKind, FileRef, Result, RowAddress, Segment, codec,
};
use stagedex_simulated_cluster::{Row, create_schema, read_fragment};
use stagedex_simulation::Node;
use stagedex_storage::Store;
use stagedex_table::{
    Change, CommitRequest, CommitResponse, Committed, Fingerprint, ManifestLoader, NewFragment,
    NewRows, OpenRequest, Operation, RowSegments, RowUpdate, TableClient, TableLayout,
    TableRequest, TableResponse, Transaction, TransactionClient, TransactionId, TransactionStatus,
    VersionRecord,
};

use crate::system::rows::Intent;
use crate::system::world::{MINUTE, SECOND, TABLE, World};

const KEY_COUNT: u8 = 24;

/// The new deletion files, and the rows that were live in their fragments.
type Evaluation = (Vec<(u32, DeletionFile)>, Vec<Row>);

pub async fn run_writer(world: &Arc<World>, slot: usize) {
    while world.wait_for_next_step(SECOND * 8).await {
        let intent = draw_intent(world);
        let key = world.model.lock().register_intent(intent.clone());
        let request = send_until_answered(world, slot, &intent, &key);
        if world.simulation.draw_bool(0.15) {
            join(
                request,
                send_until_answered(world, (slot + 1) % 3, &intent, &key),
            )
            .await;
        } else {
            request.await;
        }
    }
}

fn draw_intent(world: &World) -> Intent {
    let simulation = &world.simulation;
    let Some(latest) = world.model.lock().head.latest else {
        let auto_index = simulation.draw_bool(0.7);
        return Intent::Create { auto_index };
    };
    let first_key = simulation.draw_range(0..KEY_COUNT);
    let keys = first_key..first_key + simulation.draw_range(1..=6);
    let rows = keys
        .clone()
        .map(|key| (key, simulation.draw_range(0..u64::MAX)));
    match simulation.draw_range(0..134) {
        0..40 => Intent::Append(rows.collect()),
        40..70 => Intent::Upsert(rows.collect()),
        70..92 => Intent::Delete(keys.collect()),
        92..98 => Intent::Restore(simulation.draw_range(1..=latest.id.number)),
        98..100 => Intent::Drop,
        100..103 => Intent::DropIndex("vector"),
        103..106 => Intent::DropIndex("scalar"),
        106..109 => Intent::AddColumn,
        124..134 => Intent::RestoreIndexes(simulation.draw_range(1..=latest.id.number)),
        _ => Intent::Update(keys.collect(), simulation.draw_range(0..u64::MAX)),
    }
}

/// Sends `intent` from the client in `slot`. If that is killed, the request may be abandoned.
pub async fn send_until_answered(world: &Arc<World>, slot: usize, intent: &Intent, key: &str) {
    loop {
        let node = world.get_client(slot).node;
        let writer = Writer::new(world, &node, intent.clone(), key.into());
        match node.spawn(async move { writer.send_intent().await }).await {
            None if world.simulation.draw_bool(0.5) => return,
            Some(Ok(acknowledged)) => {
                let result = world
                    .model
                    .lock()
                    .get_result(key)
                    .expect("promise 2: no commit");
                assert!(
                    acknowledged.is_none_or(|actual| actual == result),
                    "promise 2"
                );
                return;
            }
            Some(Err(error)) if !error.is_retryable() => {
                let is_refusal = matches!(
                    error.kind,
                    ErrorKind::Conflict | ErrorKind::NotFound | ErrorKind::Expired
                ) || error.message.contains("has no columns yet");
                return assert!(is_refusal, "{intent:?} failed: {error}");
            }
            _ => world
                .simulation
                .add_mark("write repeated after an unknown outcome"),
        }
    }
}

/// Delivers some requests a second time, up to ten minutes later.
struct ReplayingClient {
    world: Arc<World>,
    inner: Arc<dyn TableClient>,
}

#[async_trait]
impl TableClient for ReplayingClient {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        let world = self.world.clone();
        if !world.is_healed() && world.simulation.draw_bool(0.05) {
            let request = request.clone();
            self.world.simulation.spawn(async move {
                world
                    .sleep_up_to(MINUTE * 10 / world.simulation.draw_range(1..=100))
                    .await;
                world.simulation.add_mark("request duplicated");
                let client = world.create_table_client(&world.simulation.test_node());
                client.send_request(request).await
            });
        }
        self.inner.send_request(request).await
    }
}

pub struct Writer {
    pub world: Arc<World>,
    pub store: Store,
    client: TransactionClient,
    intent: Intent,
    key: String,
}

impl Writer {
    fn new(world: &Arc<World>, node: &Node, intent: Intent, key: String) -> Self {
        let (world, inner) = (world.clone(), world.create_table_client(node));
        let client = Arc::new(ReplayingClient {
            world: world.clone(),
            inner,
        });
        let client = TransactionClient::new(client, node.environment());
        Self {
            world,
            store: node.store(),
            client,
            intent,
            key,
        }
    }

    /// A drop is acknowledged without a result.
    async fn send_intent(&self) -> Result<Option<Committed>> {
        let (client, key) = (&self.client, Some(self.key.as_str()));
        let committed = match self.intent {
            Intent::Drop => return client.drop_table(TABLE, key).await.map(|_| None),
            Intent::Create { auto_index } => {
                client.create_table(TABLE, "id", auto_index, key).await
            }
            Intent::Restore(version) => client.restore_table(TABLE, version, key).await,
            Intent::DropIndex(name) => client.drop_index(TABLE, name, key).await,
            _ => match client
                .open(TABLE, OpenRequest::new(self.intent.get_operation(), key))
                .await?
            {
                TransactionStatus::Closed(first) => first.replay_result(self.compute_fingerprint()),
                TransactionStatus::Open(open) => {
                    let work = self.change_rows(&open.transaction);
                    client.keep_alive_during(TABLE, &open, work).await
                }
            },
        };
        committed.map(Some)
    }

    fn compute_fingerprint(&self) -> Fingerprint {
        Fingerprint::compute(self.key.as_bytes())
    }

    async fn write_rows(&self, transaction: &Transaction, live_rows: &[Row]) -> Result<NewRows> {
        let (id, rows) = (transaction.id, self.intent.list_new_rows(live_rows));
        let mut fragments = Vec::new();
        for rows in rows.chunks(4) {
            fragments.push(NewFragment {
                file: self.write_file(id, codec::encode(rows)).await?,
                row_count: rows.len() as u32,
                column_bytes: vec![8, 8],
                key_range: None,
                has_sorted_keys: false,
                derived_files: Vec::new(),
            });
        }
        Ok(NewRows {
            schema: create_schema(),
            // Without segments, the rows are left to `auto_index`.
            segments: self
                .write_segments(transaction, &fragments)
                .await
                .unwrap_or_default(),
            fragments,
        })
    }

    async fn change_rows(&self, transaction: &Transaction) -> Result<Committed> {
        if let Intent::RestoreIndexes(number) = self.intent {
            return self.restore_indexes(transaction, number).await;
        }
        let (id, mut rows) = (transaction.id, self.write_rows(transaction, &[]).await?);
        let mut version = transaction.base.expect("the table exists");
        loop {
            let change = match transaction.operation {
                Operation::Append => Change::Append(rows.clone()),
                Operation::AddColumn => Change::AddColumn {
                    name: self.key.clone(),
                    column_type: ColumnType::Text,
                },
                operation => {
                    let (deletions, live_rows) = self.evaluate_version(id, &version).await?;
                    if operation == Operation::Update {
                        rows = self.write_rows(transaction, &live_rows).await?;
                    }
                    Change::Update(RowUpdate {
                        evaluated_version: version.id.number,
                        derived_files: Vec::new(),
                        new_rows: Some(rows.clone()),
                        deletions,
                        row_count: 0,
                    })
                }
            };
            match self.commit_change(id, change).await? {
                CommitResponse::Closed(outcome) => return outcome.to_result(),
                CommitResponse::Stale { latest } | CommitResponse::StaleSegments { latest } => {
                    version = latest
                }
            }
            self.world.simulation.add_mark("update evaluated again");
        }
    }

    pub async fn commit_change(&self, id: TransactionId, change: Change) -> Result<CommitResponse> {
        let request = CommitRequest {
            fingerprint: Some(self.compute_fingerprint()),
            ..CommitRequest::new(id, change)
        };
        self.client.commit(TABLE, request).await
    }

    /// Mostly returns a segment of `fragments` for each index of the base version.
    async fn write_segments(
        &self,
        transaction: &Transaction,
        fragments: &[NewFragment],
    ) -> Result<Vec<RowSegments>> {
        let (simulation, mut entries) = (&self.world.simulation, Vec::new());
        if fragments.is_empty() || simulation.draw_bool(0.4) {
            return Ok(entries);
        }
        let loader = ManifestLoader::new(self.store.clone());
        let base = loader
            .load_manifest(TABLE, &transaction.base.expect("the table exists"))
            .await?;
        let rows = (0..).zip(fragments).flat_map(|(ordinal, fragment)| {
            (0..fragment.row_count).map(move |offset| RowAddress::new(ordinal, offset))
        });
        let content = codec::encode(&Vec::from_iter(rows));
        let shard_index = simulation.draw_range(0..base.count_shards());
        for index in base.indexes.iter().filter(|_| base.auto_index) {
            let model = index
                .iterate_files()
                .find(|file| file.path.ends_with("-model"));
            let mut files = Vec::from_iter(model.cloned());
            files.push(self.write_file(transaction.id, content.clone()).await?);
            let segment = Segment {
                fragment_ids: (0..fragments.len() as u32).collect(),
                files,
                shard_index,
                ..Segment::default()
            };
            entries.push(RowSegments {
                index_name: index.spec.name.clone(),
                build_id: index.build_id,
                segments: vec![segment],
            });
        }
        Ok(entries)
    }

    async fn evaluate_version(
        &self,
        id: TransactionId,
        version: &VersionRecord,
    ) -> Result<Evaluation> {
        self.explain_failure(id, self.write_deletions(id, version).await)
    }

    /// Replaces an error by the outcome of transaction `id`, if that was refused or aborted.
    pub fn explain_failure<T>(&self, id: TransactionId, result: Result<T>) -> Result<T> {
        match self.world.model.lock().outcomes.get(&id) {
            // A closed transaction no longer holds the versions that it reads.
            Some(outcome) if result.is_err() && outcome.result.is_err() => {
                Err(outcome.to_result().unwrap_err())
            }
            _ => result,
        }
    }

    async fn write_deletions(
        &self,
        id: TransactionId,
        version: &VersionRecord,
    ) -> Result<Evaluation> {
        let loader = ManifestLoader::new(self.store.clone());
        let manifest = loader.load_manifest(TABLE, version).await?;
        let updates = manifest.fragments.iter().map(|fragment| async move {
            let live_rows = read_fragment(&self.store, fragment).await?;
            let mut offsets = RoaringBitmap::from_iter(0..fragment.row_count);
            let kept = live_rows
                .iter()
                .filter(|(_, row)| !self.intent.is_deleting(*row));
            offsets -= RoaringBitmap::from_iter(kept.map(|(offset, _)| offset));
            if live_rows
                .iter()
                .all(|(offset, _)| !offsets.contains(*offset))
            {
                return Ok(None);
            }
            let file = self
                .write_file(id, DeletionFile::encode_offsets(&offsets))
                .await?;
            let rows = offsets
                .iter()
                .map(|offset| RowAddress::new(fragment.id, offset))
                .collect();
            Result::Ok(Some((
                (fragment.id, DeletionFile::new(file, rows)),
                live_rows,
            )))
        });
        let updates = futures::future::try_join_all(updates.collect::<Vec<_>>()).await?;
        let (deletions, rows): (_, Vec<_>) = updates.into_iter().flatten().unzip();
        Ok((
            deletions,
            rows.into_iter().flatten().map(|(_, row)| row).collect(),
        ))
    }

    async fn write_file(&self, id: TransactionId, content: bytes::Bytes) -> Result<FileRef> {
        let name = format!("{:x}", self.store.environment().generate_random());
        let path = TableLayout::new(TABLE).get_file_path(id, &name);
        self.store.write_file(&path, vec![content]).await
    }
}
