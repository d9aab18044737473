//! A table on an in-memory store, with a real leader whose commits a test can hold.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use serde_json::Value;
use stagedex_core::{Result, RowChecksum};
use stagedex_index::RowSource;
use stagedex_rows::{FragmentCache, InputFormat, convert_to_json};
use stagedex_storage::Store;
use stagedex_table::*;
use stagedex_writer::{RowBody, Writer, WriterOptions};
use tokio::sync::oneshot;

pub const TABLE: &str = "table";

pub struct Cluster {
    pub store: Store,
    pub leader: Leader,
    pub client: TransactionClient,
}

impl Cluster {
    pub async fn new() -> Self {
        Self::with_auto_index(false).await
    }

    pub async fn with_auto_index(auto_index: bool) -> Self {
        Self::with_settings(auto_index, Settings::default()).await
    }

    pub async fn with_settings(auto_index: bool, settings: Settings) -> Self {
        let store = Store::new_in_memory();
        let (leader, _) = Leader::new(store.clone(), 1, settings);
        let client = TransactionClient::new(Arc::new(leader.clone()), store.environment().clone());
        client
            .create_table(TABLE, "id", auto_index, None)
            .await
            .unwrap();
        Self {
            store,
            leader,
            client,
        }
    }

    pub fn create_writer(&self) -> Writer {
        Writer::new(
            self.store.clone(),
            Arc::new(self.leader.clone()),
            WriterOptions::default(),
        )
    }

    /// Starts `write`, and returns once it has sent its first commit, which is held until the
    /// returned future is awaited.
    pub async fn hold_commit<
        T: Send + 'static,
        W: FnOnce(Writer) -> F,
        F: Future<Output = T> + Send + 'static,
    >(
        &self,
        write: W,
    ) -> impl Future<Output = T> + use<T, W, F> {
        let (sender, arrival) = oneshot::channel();
        let client = HoldingClient {
            leader: self.leader.clone(),
            arrival: Mutex::new(Some(sender)),
        };
        let writer = Writer::new(
            self.store.clone(),
            Arc::new(client),
            WriterOptions::default(),
        );
        let task = tokio::spawn(write(writer));
        let release = arrival.await.unwrap();
        async move {
            release.send(()).unwrap();
            task.await.unwrap()
        }
    }

    pub async fn read_manifest(&self, target: ReadTarget) -> Arc<Manifest> {
        let reader = TableReader::new(self.store.clone());
        let lease = reader
            .resolve_version(TABLE, target, Duration::from_secs(30))
            .await;
        lease.unwrap().manifest().clone()
    }

    /// Returns `[id, value]` of each live row, in order of address.
    pub async fn read_rows(&self, target: ReadTarget) -> Value {
        let manifest = self.read_manifest(target).await;
        let files = self
            .store
            .create_file_source(tokio::runtime::Handle::current());
        let scan = move || {
            let reader = stagedex_rows::RowReader::new(
                manifest.schema.clone(),
                &files,
                FragmentCache::new(0),
            );
            let slices: Vec<_> = manifest.fragments.iter().cloned().map(Into::into).collect();
            let (mut rows, mut checksum) = (Vec::new(), RowChecksum::default());
            let columns = ["id", "value"]
                .into_iter()
                .take(manifest.schema.columns.len());
            reader.scan_rows(&slices, &columns.collect::<Vec<_>>(), &mut |batch| {
                let pairs = convert_to_json(&batch.columns[0])?
                    .into_iter()
                    .zip(convert_to_json(&batch.columns[1])?);
                rows.extend(pairs.map(|(id, value)| vec![id, value]));
                checksum += batch.addresses.into_iter().collect();
                Ok(())
            })?;
            stagedex_core::RowSpace::new(manifest.fragments.to_vec()).check_coverage(checksum)?;
            Result::<Value>::Ok(rows.into())
        };
        tokio::task::spawn_blocking(scan).await.unwrap().unwrap()
    }
}

struct HoldingClient {
    leader: Leader,
    arrival: Mutex<Option<oneshot::Sender<oneshot::Sender<()>>>>,
}

#[async_trait]
impl TableClient for HoldingClient {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        let is_commit = matches!(request.command, TableCommand::Commit(_));
        let arrival = self.arrival.lock().unwrap().take_if(|_| is_commit);
        if let Some(arrival) = arrival {
            let (release, released) = oneshot::channel();
            arrival.send(release).unwrap();
            released.await.unwrap();
        }
        self.leader.send_request(request).await
    }
}

/// Returns `rows`, an array of `[id, value]`, as JSON Lines.
pub fn create_body(rows: Value) -> RowBody {
    let rows = rows.as_array().unwrap().iter();
    let text: String = rows
        .map(|row| format!("{{\"id\": {}, \"value\": {}}}\n", row[0], row[1]))
        .collect();
    RowBody::from_bytes("rows.jsonl", InputFormat::JsonLines, text.into())
}

/// Returns `rows`, an array of objects, as JSON Lines.
pub fn create_object_body(rows: Value) -> RowBody {
    let lines: Vec<_> = rows
        .as_array()
        .unwrap()
        .iter()
        .map(Value::to_string)
        .collect();
    RowBody::from_bytes(
        "rows.jsonl",
        InputFormat::JsonLines,
        lines.join("\n").into(),
    )
}
