//! Lets the query nodes index new rows before their commit. See `journal/uncovered-fragments.md`.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stagedex_core::Result;
use stagedex_query::prefetch_fragments;
use stagedex_storage::Store;
use stagedex_table::{Change, NewRows, TableClient, TableCommand, TableRequest, TableResponse};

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

fn find_new_rows(command: &TableCommand) -> Option<&NewRows> {
    match command {
        TableCommand::Commit(request) => match &request.change {
            Change::Append(rows) => Some(rows),
            Change::Update(update) => update.new_rows.as_ref(),
            _ => None,
        },
        _ => None,
    }
}

#[async_trait]
impl TableClient for PrefetchingTableClient {
    async fn send_request(&self, request: TableRequest) -> Result<TableResponse> {
        if let Some(rows) = find_new_rows(&request.command)
            && PREFETCHED_BYTES.contains(&rows.fragments.iter().map(|f| f.file.size_bytes).sum())
        {
            let (table, rows) = (&request.table, rows.clone());
            prefetch_fragments(&self.store, &self.client, table, rows, PREFETCH_TIMEOUT).await;
        }
        TableClient::send_request(&*self.leader, request).await
    }
}
