//! What a client does to a simulated cluster, and the check of its indexes.

use std::sync::Arc;
use std::time::Duration;

use stagedex_build::{BuildRequest, BuildState, BuildStatus, ImportRequest};
use stagedex_core::{Error, Fragment, Result, RowAddress, codec};
use stagedex_simulation::Node;
use stagedex_storage::Store;
use stagedex_table::{
    Change, CommitRequest, Committed, Head, Manifest, ManifestLoader, NewRows, OpenRequest,
    Operation, TableLayout, TransactionClient, TransactionStatus,
};

use crate::fake_rows::{generate_rows, write_fragment};
use crate::{
    Row, SimulatedCluster, StartedAttempt, create_build_request, create_schema, list_live_rows,
    read_segment_rows,
};

const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// Appends one fragment of the result of `create_rows`, whose declared size is larger by `extra_bytes`.
async fn append_fragment(
    client: &TransactionClient,
    store: &Store,
    table: &str,
    create_rows: impl FnOnce() -> Vec<Row>,
    extra_bytes: u64,
) -> Result<Committed> {
    let status = client.open(table, OpenRequest::new(Operation::Append, None));
    let id = match status.await? {
        TransactionStatus::Open(open) => open.transaction.id,
        TransactionStatus::Closed(outcome) => return outcome.to_result(),
    };
    let path = TableLayout::new(table).get_file_path(id, "rows");
    let mut fragment = write_fragment(store, &path, &create_rows()).await?;
    fragment.column_bytes[1] += extra_bytes;
    let change = Change::Append(NewRows {
        schema: create_schema(),
        fragments: vec![fragment],
        segments: Vec::new(),
    });
    let outcome = client.commit_and_close(table, CommitRequest::new(id, change));
    outcome.await?.to_result()
}

impl SimulatedCluster {
    pub async fn create_table(&self, table: &str, auto_index: bool) -> Result<Committed> {
        let client = self.create_client(&self.simulation.test_node());
        client.create_table(table, "id", auto_index, None).await
    }

    /// Appends one fragment of `row_count` rows, as `node`.
    pub async fn append_rows(&self, node: &Node, table: &str, row_count: u32) -> Result<Committed> {
        append_fragment(
            &self.create_client(node),
            &node.store(),
            table,
            || generate_rows(&node.store(), row_count),
            0,
        )
        .await
    }

    pub async fn append_given_rows(&self, table: &str, rows: &[Row]) -> Result<Committed> {
        let node = self.simulation.test_node();
        append_fragment(
            &self.create_client(&node),
            &node.store(),
            table,
            || rows.to_vec(),
            0,
        )
        .await
    }

    /// Appends a fragment that counts as too large to be merged with others.
    pub async fn append_large_fragment(&self, table: &str, row_count: u32) -> Result<Committed> {
        self.append_padded_fragment(table, row_count, 100 << 20)
            .await
    }

    /// Appends a fragment that counts as `extra_bytes` larger than its rows.
    pub async fn append_padded_fragment(
        &self,
        table: &str,
        row_count: u32,
        extra_bytes: u64,
    ) -> Result<Committed> {
        let node = self.simulation.test_node();
        append_fragment(
            &self.create_client(&node),
            &node.store(),
            table,
            || generate_rows(&node.store(), row_count),
            extra_bytes,
        )
        .await
    }

    /// Submits [`create_build_request`] of `index_names` under a new idempotency key.
    pub async fn submit_build(&self, table: &str, index_names: &[&str]) -> Result<BuildStatus> {
        self.submit_request(table, &create_build_request(index_names))
            .await
    }

    /// Submits `request` under a new idempotency key.
    pub async fn submit_request(&self, table: &str, request: &BuildRequest) -> Result<BuildStatus> {
        let key = self.simulation.draw_range(0..u64::MAX).to_string();
        self.call_leader(|leader| {
            let (table, request, key) = (table.to_owned(), request.clone(), key.clone());
            async move { leader.submit_build(&table, request, Some(&key)).await }
        })
        .await
    }

    /// Submits `request` under a new idempotency key.
    pub async fn submit_import(&self, table: &str, request: &ImportRequest) -> Result<BuildStatus> {
        let key = self.simulation.draw_range(0..u64::MAX).to_string();
        self.call_leader(|leader| {
            let (table, request, key) = (table.to_owned(), request.clone(), key.clone());
            async move { leader.submit_import(&table, request, Some(&key)).await }
        })
        .await
    }

    /// Returns the build's status once it is staged or final.
    pub async fn wait_for_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        loop {
            let status = self.call_leader(|leader| {
                let (table, build_id) = (table.to_owned(), build_id.to_owned());
                async move {
                    leader
                        .wait_for_build(&table, &build_id, LONG_POLL_TIMEOUT)
                        .await
                }
            });
            let status = status.await?;
            if status.state != BuildState::Running {
                return Ok(status);
            }
        }
    }

    pub async fn publish_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        self.call_leader(|leader| {
            let (table, build_id) = (table.to_owned(), build_id.to_owned());
            async move { leader.publish_build(&table, &build_id).await }
        })
        .await
    }

    pub async fn abort_build(&self, table: &str, build_id: &str) -> Result<BuildStatus> {
        self.call_leader(|leader| {
            let (table, build_id) = (table.to_owned(), build_id.to_owned());
            async move { leader.abort_build(&table, &build_id).await }
        })
        .await
    }

    /// Returns the first attempt of `stage`, once one has started.
    pub async fn wait_for_stage(&self, stage: &str) -> StartedAttempt {
        let find_attempt = || {
            let mut attempts = self.script.list_attempts().into_iter();
            attempts.find(|attempt| attempt.stage == stage)
        };
        self.wait_until(find_attempt).await
    }

    /// Returns the table's head as it is in the store now.
    pub fn get_head(&self, table: &str) -> Option<Head> {
        let path = TableLayout::new(table).get_head_path();
        self.simulation.object_store().get_record(&path)
    }

    pub async fn load_latest_manifest(&self, table: &str) -> Result<Arc<Manifest>> {
        let head = self.get_head(table).unwrap_or_else(|| Head::new(table));
        let loader = ManifestLoader::new(self.simulation.store());
        loader.load_manifest(table, head.get_latest()?).await
    }
}

/// Fails unless the derived files of `fragment`, if it has any, hold each of its rows once.
async fn check_derived_files(store: &Store, fragment: &Fragment) -> Result<()> {
    let (mut end, mut is_valid) = (0, true);
    for derived in &fragment.derived_files {
        let content = store.read_file(&derived.file).await?;
        if derived.encoding == "keys" {
            is_valid &= codec::decode::<Vec<_>>(&content)?.contains(&fragment.file.path);
            continue;
        }
        is_valid &= content == codec::encode(&(&fragment.file.path, end..derived.offsets.end));
        end = derived.offsets.end;
    }
    if is_valid && [0, fragment.row_count].contains(&end) {
        return Ok(());
    }
    Err(Error::internal(format!(
        "{fragment:?} has wrong derived files"
    )))
}

/// Reads all files of `manifest`. Fails unless each index holds each live row of its covered
/// fragments exactly once, and no row of another fragment.
pub async fn check_indexes(store: &Store, manifest: &Manifest) -> Result<()> {
    let mut live_rows = Vec::new();
    for fragment in &manifest.fragments {
        live_rows.extend(list_live_rows(store, &fragment.clone().into()).await?);
        check_derived_files(store, fragment).await?;
    }
    for index in &manifest.indexes {
        let mut indexed_rows = Vec::new();
        for entry in &index.segments {
            indexed_rows.extend(read_segment_rows(store, &entry.segment).await?);
        }
        indexed_rows.retain(|row| live_rows.binary_search(row).is_ok());
        indexed_rows.sort_unstable();
        let coverage = index.compute_coverage();
        let is_covered = |row: &&RowAddress| coverage.contains(row.fragment_id());
        if !live_rows.iter().filter(is_covered).eq(&indexed_rows) {
            return Err(Error::internal(format!(
                "index {:?} of version {} does not hold each covered row exactly once",
                index.spec.name, manifest.version.number
            )));
        }
    }
    Ok(())
}
