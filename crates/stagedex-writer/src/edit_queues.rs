//! Bounds the upserts, updates and deletes of one table that commit outside a write group.
//!
//! They commit one at a time, and each that waits for the leader costs the head an entry and every
//! query node a preview. One that waits here costs neither.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stagedex_core::{Error, ErrorKind, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_ACTIVE_EDIT_COUNT: usize = 16;
/// As long as a request to the leader is retried.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(60);

/// One queue for each table that has a request. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct EditQueues(Arc<Mutex<BTreeMap<String, Weak<Semaphore>>>>);

impl EditQueues {
    pub async fn acquire_permit(&self, table: &str) -> Result<OwnedSemaphorePermit> {
        let permit = self.get_semaphore(table).acquire_owned();
        let permit = tokio::time::timeout(QUEUE_TIMEOUT, permit).await;
        let permit = permit.map_err(|_| {
            let message = format!(
                "the request waited {QUEUE_TIMEOUT:?} for earlier writes of table {table:?}, and \
                 had no effect; combine writes into fewer requests"
            );
            Error::new(ErrorKind::Overloaded, message)
        })?;
        permit.map_err(Error::internal)
    }

    fn get_semaphore(&self, table: &str) -> Arc<Semaphore> {
        let mut queues = self.0.lock();
        queues
            .get(table)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| {
                queues.retain(|_, queue| queue.strong_count() > 0);
                let semaphore = Arc::new(Semaphore::new(MAX_ACTIVE_EDIT_COUNT));
                queues.insert(table.into(), Arc::downgrade(&semaphore));
                semaphore
            })
    }
}
