//! Bounds the upserts, updates and deletes of one table that commit outside a write group.
//!
//! They commit one at a time, and each that waits for the leader costs the head an entry and every
//! query node a preview. One that waits here costs neither.

use std::time::Duration;

use stagedex_core::{Error, ErrorKind, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::table_states::TableStates;

const MAX_ACTIVE_EDIT_COUNT: usize = 16;
/// As long as a request to the leader is retried.
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) fn create_queue_error(table: &str) -> Error {
    let message = format!(
        "the request waited {QUEUE_TIMEOUT:?} for earlier writes of table {table:?}, and had no \
         effect; combine writes into fewer requests"
    );
    Error::new(ErrorKind::Overloaded, message)
}

/// Clones share the queues.
#[derive(Clone, Default)]
pub(crate) struct EditQueues(TableStates<Semaphore>);

impl EditQueues {
    pub async fn acquire_permit(&self, table: &str) -> Result<OwnedSemaphorePermit> {
        let queue = (self.0).get_or_create(table, || Semaphore::new(MAX_ACTIVE_EDIT_COUNT));
        let permit = tokio::time::timeout(QUEUE_TIMEOUT, queue.acquire_owned()).await;
        let permit = permit.map_err(|_| create_queue_error(table))?;
        permit.map_err(Error::internal)
    }
}
