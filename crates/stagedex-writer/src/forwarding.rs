//! Decides which small writes a node forwards to the leader's groups, and forwards them.
//!
//! A write commits alone until its table is contended, so the leader carries no rows of other tables.
//! The node then forwards the table's writes until it has had none for [`IDLE_TIMEOUT`].

use std::sync::Arc;
use std::time::Duration;

use moka::sync::Cache;
use stagedex_core::{Error, ErrorKind, Result, SharedEnvironment};
use stagedex_table::Committed;

use crate::small_write::{GroupClient, GroupOutcome, SmallWrite};

const IDLE_TIMEOUT: Duration = Duration::from_mins(1);
/// Covers a change of leader after a pause of 40 s.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Clones share all state.
#[derive(Clone)]
pub(crate) struct Forwarder {
    client: Arc<dyn GroupClient>,
    environment: SharedEnvironment,
    /// Has an entry for each contended table.
    fencing_tokens: Cache<String, u64>,
}

/// Whether a copy of a write that had no definite reply can still commit.
#[derive(Default)]
pub(crate) struct PendingCopies(bool);

impl PendingCopies {
    /// Records that a transaction has opened with the write's idempotency key, which fences them.
    pub fn record_fence(&mut self) {
        self.0 = false;
    }

    /// Returns the response to a write that ends with `error`. A refusal must have no effect.
    pub fn qualify_error(&self, error: Error) -> Error {
        if self.0 {
            Error::unavailable(error)
        } else {
            error
        }
    }
}

impl Forwarder {
    pub fn new(client: Arc<dyn GroupClient>, environment: SharedEnvironment) -> Self {
        Self {
            client,
            environment,
            fencing_tokens: Cache::builder().time_to_idle(IDLE_TIMEOUT).build(),
        }
    }

    pub fn is_contended(&self, table: &str) -> bool {
        self.fencing_tokens.get(table).is_some()
    }

    pub fn record_contention(&self, table: &str, fencing_token: u64) {
        self.fencing_tokens.insert(table.into(), fencing_token);
    }

    /// Sends copies of `write` until one has a definite reply. Returns `None` if it must commit alone.
    pub async fn forward_write(
        &self,
        mut write: SmallWrite,
        copies: &mut PendingCopies,
    ) -> Result<Option<Committed>> {
        let deadline = self.environment.now() + RETRY_TIMEOUT;
        loop {
            write.identity.fencing_token = self.fencing_tokens.get(&write.table).unwrap_or(0);
            let error = match self.client.submit_write(write.clone()).await {
                Ok(reply) => {
                    self.record_contention(&write.table, reply.fencing_token);
                    match reply.outcome {
                        GroupOutcome::Committed(committed) => return Ok(Some(committed)),
                        GroupOutcome::Declined => return Ok(None),
                        GroupOutcome::Failed(error) => error,
                    }
                }
                Err(error) => error,
            };
            if !error.is_retryable() || error.kind == ErrorKind::Overloaded && !copies.0 {
                return Err(error);
            }
            copies.0 = true;
            if self.environment.now() >= deadline {
                return Err(error);
            }
            self.environment.sleep(RETRY_DELAY).await;
        }
    }
}
