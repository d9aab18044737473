//! A table in an in-memory store, written through the real commit protocol, with a copy of its
//! rows for brute-force comparison.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow_array::builder::{FixedSizeListBuilder, Float32Builder};
use arrow_array::{Int64Array, RecordBatch, StringViewArray};
use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use stagedex_cache::CacheOptions;
use stagedex_core::{
    ColumnType, DeletionFile, FileRef, Fragment, IndexKind, IndexSpec, MemoryFiles, Metric,
    PlanRequest, Result, RowAddress, RowSpace, Schema, Segment, SystemEnvironment,
};
use stagedex_index::{IndexType, LayeredFiles, build_segment_locally};
use stagedex_query::{QueryEngine, QueryEngineOptions};
use stagedex_rows::{FragmentCache, FragmentEncoder, create_arrow_schema};
use stagedex_search::{Consistency, OutputFormat, QueryOutput, QueryRequest, QueryResponse};
use stagedex_storage::object_store::ObjectStoreExt;
use stagedex_storage::object_store::memory::InMemory;
use stagedex_storage::{EncodedFile, Store};
use stagedex_table::{
    Change, CommitRequest, Leader, Manifest, NewFragment, NewIndex, NewRows, OpenRequest,
    Operation, ReadTarget, RowUpdate, Settings, TableLayout, TableReader, TransactionClient,
    TransactionId, TransactionStatus,
};

use crate::network::Network;

pub const LARGE_CACHE_BYTES: u64 = 4 << 30;
pub const TABLE: &str = "products";
pub const DIMENSION: usize = 32;

#[derive(Clone, Debug)]
pub struct Row {
    pub id: i64,
    pub vector: Option<Vec<f32>>,
    pub title: String,
    pub category: i64,
}

/// Returns a point of one of 50 clusters.
pub fn generate_vector(random: &mut StdRng) -> Vec<f32> {
    let mut center = StdRng::seed_from_u64(random.random_range(0..50));
    let components =
        (0..DIMENSION).map(|_| center.random_range(-1.0..1.0) + random.random_range(-0.4..0.4));
    components.collect()
}

pub fn generate_words(random: &mut StdRng, count: usize) -> String {
    let words = (0..count).map(|_| format!("w{}", 300_f64.powf(random.random()) as u32));
    words.collect::<Vec<_>>().join(" ")
}

pub fn generate_rows(ids: Range<i64>) -> Vec<Row> {
    let random = &mut StdRng::seed_from_u64(ids.start as u64);
    let generate_row = |id| Row {
        id,
        vector: random.random_bool(0.98).then(|| generate_vector(random)),
        title: generate_words(random, 1 + id as usize % 12),
        category: random.random_range(0..100),
    };
    ids.map(generate_row).collect()
}

pub fn create_vector_spec(metric: Metric) -> IndexSpec {
    let (column, partition_count) = ("embedding".into(), None);
    create_spec(
        "vectors",
        IndexKind::Vector {
            column,
            metric,
            partition_count,
            quantizer: None,
            target_recall: None,
        },
    )
}

pub fn create_text_spec(name: &str) -> IndexSpec {
    let (columns, tokenizer, positions) = (vec!["title".into()], None, true);
    create_spec(
        name,
        IndexKind::Text {
            columns,
            tokenizer,
            positions,
            tokenizer_version: stagedex_core::TOKENIZER_VERSION,
        },
    )
}

pub fn create_all_specs(metric: Metric) -> Vec<IndexSpec> {
    let scalar = create_spec(
        "categories",
        IndexKind::Scalar {
            column: "category".into(),
        },
    );
    vec![
        create_vector_spec(metric),
        create_text_spec("words"),
        scalar,
    ]
}

fn create_spec(name: &str, kind: IndexKind) -> IndexSpec {
    IndexSpec {
        name: name.into(),
        kind,
    }
}

fn create_schema() -> Schema {
    let integer = || ColumnType::Arrow("Int64".into());
    let vector = ColumnType::new_vector(DIMENSION as u32);
    let columns = [
        ("id", integer()),
        ("embedding", vector),
        ("title", ColumnType::Text),
        ("category", integer()),
    ];
    Schema::new("id").with_columns(columns)
}

fn create_batch(rows: &[Row]) -> RecordBatch {
    let item = arrow_schema::Field::new_list_field(arrow_schema::DataType::Float32, false);
    let mut vectors =
        FixedSizeListBuilder::new(Float32Builder::new(), DIMENSION as i32).with_field(item);
    for row in rows {
        vectors
            .values()
            .append_slice(row.vector.as_deref().unwrap_or(&[0.0; DIMENSION]));
        vectors.append(row.vector.is_some());
    }
    let columns: Vec<arrow_array::ArrayRef> = vec![
        Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.id))),
        Arc::new(vectors.finish()),
        Arc::new(StringViewArray::from_iter_values(
            rows.iter().map(|row| &row.title),
        )),
        Arc::new(Int64Array::from_iter_values(
            rows.iter().map(|row| row.category),
        )),
    ];
    RecordBatch::try_new(create_arrow_schema(&create_schema()).unwrap(), columns).unwrap()
}

/// Runs `json` with strong consistency unless it says otherwise.
pub async fn run_query(engine: &QueryEngine, json: Value) -> Result<QueryResponse> {
    let mut request: QueryRequest = serde_json::from_value(json).unwrap();
    request.consistency.get_or_insert(Consistency::Strong);
    run_request(engine, TABLE, request).await
}

pub async fn run_request(
    engine: &QueryEngine,
    table: &str,
    request: QueryRequest,
) -> Result<QueryResponse> {
    match engine.run_query(table, request, OutputFormat::Json).await? {
        QueryOutput::Json(response) => Ok(response),
        QueryOutput::Arrow(_) => panic!("the output is not JSON"),
    }
}

/// Returns the options of an engine that is a tier by itself.
pub fn create_options(cache_bytes: u64) -> QueryEngineOptions {
    QueryEngineOptions {
        thread_count: 2,
        cache: CacheOptions {
            memory_bytes: cache_bytes,
            disk: None,
        },
        file_store: None,
        memory: Default::default(),
        tier_directory: format!("tier-{}", rand::random::<u64>()),
        zone: None,
        has_loopback_url: true,
        advertised_url: "node".into(),
        transport: Arc::new(Network::default()),
    }
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll)
        .await
        .expect("the condition never held");
}

pub struct Fixture {
    pub store: Store,
    pub objects: Arc<InMemory>,
    pub leader: Leader,
    pub client: TransactionClient,
    pub engine: QueryEngine,
    /// Every row that was appended.
    pub rows: Vec<(RowAddress, Row)>,
    pub deleted: BTreeSet<RowAddress>,
}

impl Fixture {
    pub async fn new() -> Self {
        Self::with_settings(Settings::default()).await
    }

    pub async fn with_settings(settings: Settings) -> Self {
        let objects = Arc::new(InMemory::new());
        let store = Store::new(objects.clone(), Arc::new(SystemEnvironment));
        let (leader, _) = Leader::new(store.clone(), 1, settings);
        let client = TransactionClient::new(Arc::new(leader.clone()), store.environment().clone());
        client.create_table(TABLE, "id", false, None).await.unwrap();
        let engine = QueryEngine::start(store.clone(), create_options(LARGE_CACHE_BYTES))
            .await
            .unwrap();
        let (rows, deleted) = Default::default();
        Self {
            store,
            objects,
            leader,
            client,
            engine,
            rows,
            deleted,
        }
    }

    /// Starts another engine, which has an empty cache and its own request counters.
    pub async fn start_engine(&self, cache_bytes: u64) -> QueryEngine {
        let store = Store::new(self.objects.clone(), Arc::new(SystemEnvironment));
        QueryEngine::start(store, create_options(cache_bytes))
            .await
            .unwrap()
    }

    pub async fn query(&self, json: Value) -> QueryResponse {
        run_query(&self.engine, json).await.unwrap()
    }

    pub fn iterate_live_rows(&self) -> impl Iterator<Item = &Row> {
        let rows = self
            .rows
            .iter()
            .filter(|(address, _)| !self.deleted.contains(address));
        rows.map(|(_, row)| row)
    }

    pub async fn load_manifest(&self) -> Arc<Manifest> {
        let reader = TableReader::new(self.store.clone());
        let lease = reader.resolve_version(TABLE, ReadTarget::Strong, Duration::from_secs(30));
        lease.await.unwrap().manifest().clone()
    }

    /// Commits `rows` as fragments of `fragment_row_count` rows.
    pub async fn append(&mut self, rows: &[Row], fragment_row_count: usize) {
        let (transaction, rows) = self.prepare_append(rows, fragment_row_count).await;
        self.commit(transaction, Change::Append(rows)).await;
    }

    /// Writes the fragments of [`Self::append`], which the caller must commit next.
    pub async fn prepare_append(
        &mut self,
        rows: &[Row],
        fragment_row_count: usize,
    ) -> (TransactionId, NewRows) {
        let transaction = self.open_transaction(Operation::Append).await;
        let first_id = self.load_manifest().await.next_fragment_id;
        let mut fragments = Vec::new();
        for (id, rows) in (first_id..).zip(rows.chunks(fragment_row_count)) {
            let mut encoder = FragmentEncoder::new(&create_schema()).unwrap();
            encoder.push_batch(&create_batch(rows)).unwrap();
            let encoded = encoder.finish().unwrap();
            let path = TableLayout::new(TABLE).get_file_path(transaction, &id.to_string());
            let file = EncodedFile::encode(&path, encoded.chunks.clone(), encoded.footer_length);
            let file = self.store.upload_file(file).await.unwrap();
            let Fragment {
                file,
                row_count,
                column_bytes,
                key_range,
                has_sorted_keys,
                ..
            } = encoded.into_fragment(id, file);
            fragments.push(NewFragment {
                file,
                row_count,
                column_bytes,
                key_range,
                has_sorted_keys,
                derived_files: Vec::new(),
            });
            self.rows.extend(
                (0..)
                    .map(|offset| RowAddress::new(id, offset))
                    .zip(rows.to_vec()),
            );
        }
        let schema = create_schema();
        (
            transaction,
            NewRows {
                schema,
                fragments,
                segments: Vec::new(),
            },
        )
    }

    pub async fn delete(&mut self, is_deleted: impl Fn(&Row) -> bool) {
        let transaction = self.open_transaction(Operation::Delete).await;
        let manifest = self.load_manifest().await;
        let rows = self.rows.iter().filter(|(_, row)| is_deleted(row));
        self.deleted.extend(rows.map(|(address, _)| address));
        let mut deletions = Vec::new();
        for id in manifest.fragments.iter().map(|fragment| fragment.id) {
            let addresses = self
                .deleted
                .range(RowAddress::new(id, 0)..RowAddress::new(id + 1, 0));
            let offsets: roaring::RoaringBitmap = addresses.clone().map(|a| a.offset()).collect();
            if !offsets.is_empty() {
                let content = DeletionFile::encode_offsets(&offsets);
                let file = self.write_file(transaction, &id.to_string(), content).await;
                deletions.push((id, DeletionFile::new(file, addresses.copied().collect())));
            }
        }
        let evaluated_version = manifest.version.number;
        let update = RowUpdate {
            evaluated_version,
            derived_files: Vec::new(),
            new_rows: None,
            deletions,
            row_count: 0,
        };
        self.commit(transaction, Change::Update(update)).await;
    }

    pub async fn build(&self, specs: Vec<IndexSpec>) {
        let (transaction, indexes) = self.prepare_build(specs, usize::MAX).await;
        self.commit(transaction, Change::Build(indexes)).await;
    }

    /// Writes the files of a build with `segment_length` fragments in each segment.
    pub async fn prepare_build(
        &self,
        specs: Vec<IndexSpec>,
        segment_length: usize,
    ) -> (TransactionId, Vec<NewIndex>) {
        let transaction = self.open_transaction(Operation::Build).await;
        let manifest = self.load_manifest().await;
        let mut indexes = Vec::new();
        for spec in specs {
            let mut segments = Vec::new();
            for (position, fragments) in manifest
                .fragments
                .to_vec()
                .chunks(segment_length)
                .enumerate()
            {
                let memory = MemoryFiles::default();
                let prefix = TableLayout::new(TABLE)
                    .get_file_path(transaction, &format!("{}-{position}", spec.name));
                let build = || self.build_segment(&spec, fragments, &memory, &prefix);
                let mut segment = tokio::task::block_in_place(build);
                segment.shard_index = position as u32;
                for file in &mut segment.files {
                    let content = vec![memory.get(&file.path).unwrap()];
                    *file = self.store.write_file(&file.path, content).await.unwrap();
                }
                segments.push(segment);
            }
            indexes.push(NewIndex {
                spec,
                segments,
                derived_files: Vec::new(),
            });
        }
        (transaction, indexes)
    }

    pub async fn commit(&self, transaction: TransactionId, change: Change) {
        let request = CommitRequest::new(transaction, change);
        self.client
            .commit_and_close(TABLE, request)
            .await
            .unwrap()
            .result
            .unwrap();
    }

    /// Changes the stored bytes of `file`.
    pub async fn damage_file(&self, file: &FileRef, damage: impl FnOnce(&mut Vec<u8>)) {
        let mut object = self
            .store
            .read_unverified_object(file)
            .await
            .unwrap()
            .to_vec();
        damage(&mut object);
        self.objects
            .put(&(*file.path).into(), object.into())
            .await
            .unwrap();
    }

    fn build_segment(
        &self,
        spec: &IndexSpec,
        fragments: &[Arc<Fragment>],
        memory: &MemoryFiles,
        prefix: &str,
    ) -> Segment {
        let index_type: &dyn IndexType = match spec.kind {
            IndexKind::Vector { .. } => &stagedex_vector::VectorIndex,
            IndexKind::Text { .. } => &stagedex_text::TextIndex,
            IndexKind::Scalar { .. } => &stagedex_scalar::ScalarIndex,
        };
        let (schema, row_space) = (create_schema(), RowSpace::new(fragments.to_vec()));
        let request = PlanRequest {
            spec,
            schema: &schema,
            rows: &row_space,
            shard_row_ranges: row_space.as_single_shard(),
            base_segment: None,
            replaced_segment: None,
            query_sample: None,
            task_row_count: Some(1000),
            parallelism: 16,
            task_memory_bytes: 256 << 20,
            min_read_bytes: 1,
        };
        let fallback = &self
            .store
            .create_file_source(tokio::runtime::Handle::current());
        let rows = stagedex_rows::RowReader::new(
            create_schema().into(),
            fallback,
            FragmentCache::new(1 << 24),
        );
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(2)
            .build()
            .unwrap();
        let files = LayeredFiles { memory, fallback };
        pool.install(|| build_segment_locally(index_type, &request, &rows, &files, prefix))
            .unwrap()
    }

    async fn write_file(&self, transaction: TransactionId, name: &str, content: Bytes) -> FileRef {
        let path = TableLayout::new(TABLE).get_file_path(transaction, name);
        self.store.write_file(&path, vec![content]).await.unwrap()
    }

    async fn open_transaction(&self, operation: Operation) -> TransactionId {
        match self
            .client
            .open(TABLE, OpenRequest::new(operation, None))
            .await
            .unwrap()
        {
            TransactionStatus::Open(open) => open.transaction.id,
            TransactionStatus::Closed(outcome) => {
                panic!("a new transaction is closed: {outcome:?}")
            }
        }
    }
}
