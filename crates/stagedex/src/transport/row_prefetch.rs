//! Lets the query nodes load new fragments before their commit. See `journal/fleet-scaling.md`.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stagedex_core::{FileRef, Result};
use stagedex_query::prefetch_fragments;
use stagedex_storage::Store;
use stagedex_table::{Change, TableClient, TableCommand, TableRequest, TableResponse};

use super::{LeaderClient, NodeClient};

/// A node reads fewer bytes in one request after the commit, and more not within the timeout.
const PREFETCHED_BYTES: RangeInclusive<u64> = 1 << 20..=256 << 20;
/// The longest delay of a commit.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// Passes a writer's requests to the leader.
pub(crate) struct PrefetchingTableClient {
    pub leader: Arc<LeaderClient>,
    pub store: Store,
    pub client: NodeClient,
}

fn list_new_files(command: &TableCommand) -> Vec<FileRef> {
    let rows = match command {
        TableCommand::Commit(request) => match &request.change {
            Change::Append(rows) => Some(rows),
            Change::Update(update) => update.new_rows.as_ref(),
            _ => None,
        },
        _ => None,
    };
    let fragments = rows.into_iter().flat_map(|rows| &rows.fragments);
    fragments.map(|fragment| fragment.file.clone()).collect()
}

#[async_trait]
impl TableClient for PrefetchingTableClient {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        let (table, files) = (&request.table, list_new_files(&request.command));
        if PREFETCHED_BYTES.contains(&files.iter().map(|file| file.size_bytes).sum()) {
            prefetch_fragments(&self.store, &self.client, table, files, PREFETCH_TIMEOUT).await;
        }
        TableClient::send_request(&*self.leader, request).await
    }
}
