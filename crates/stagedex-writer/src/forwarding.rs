//! Decides which small writes a node forwards to the leader's groups, and forwards them.
//!
//! A write commits alone until its table is contended, so the leader carries no rows of other tables.
//! The node then forwards the table's writes until it has had none for [`IDLE_TIMEOUT`].
//!
//! A write that changes the schema commits alone. Concurrent writes tend to need the same change, so a
//! node runs one of them at a time, and forwards the others again after it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use moka::sync::Cache;
use stagedex_core::{Error, ErrorKind, Result, SharedEnvironment};
use stagedex_table::Committed;

use crate::commit::{Regrouping, create_regrouping_error};
use crate::edit_queues::{QUEUE_TIMEOUT, create_queue_error};
use crate::small_write::{GroupClient, GroupOutcome, SmallWrite};
use crate::table_states::TableStates;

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
    schema_changes: TableStates<SchemaChanges>,
}

/// The forwarded writes of one table that commit alone because they change its schema.
#[derive(Default)]
struct SchemaChanges {
    /// Held by the one that runs.
    lock: tokio::sync::Mutex<()>,
    /// The number of those after which the table may have had another schema.
    count: AtomicU64,
}

/// Whether a copy of a write that had no definite reply can still commit.
#[derive(Default)]
pub(crate) struct PendingCopies(AtomicBool);

impl PendingCopies {
    /// Records that a transaction has opened with the write's idempotency key, which fences them.
    pub fn record_fence(&self) {
        self.0.store(false, Ordering::Relaxed);
    }

    fn can_commit(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Returns the response to a write that ends with `error`. A refusal must have no effect.
    pub fn qualify_error(&self, error: Error) -> Error {
        if self.can_commit() {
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
            schema_changes: TableStates::default(),
        }
    }

    pub fn is_contended(&self, table: &str) -> bool {
        self.fencing_tokens.get(table).is_some()
    }

    pub fn record_contention(&self, table: &str, fencing_token: u64) {
        self.fencing_tokens.insert(table.into(), fencing_token);
    }

    /// Commits `write` in a group, or by `commit_alone` if the owner declines it.
    pub async fn commit_write<F: Future<Output = Result<Committed>>>(
        &self,
        write: &SmallWrite,
        copies: &PendingCopies,
        commit_alone: impl Fn(Regrouping) -> F,
    ) -> Result<Committed> {
        let changes = (self.schema_changes).get_or_create(&write.table, SchemaChanges::default);
        let mut deadline = None;
        loop {
            let change_count = changes.count.load(Ordering::Relaxed);
            let schema = match self.forward_write(write.clone(), copies).await? {
                GroupOutcome::Committed(committed) => return Ok(committed),
                GroupOutcome::Failed(error) => return Err(error),
                GroupOutcome::Declined => return commit_alone(Regrouping::Never).await,
                GroupOutcome::ChangesSchema(schema) => schema,
            };
            let now = self.environment.now();
            let timeout = deadline.get_or_insert(now + QUEUE_TIMEOUT).checked_sub(now);
            let create_error = || create_queue_error(&write.table);
            let lock =
                (self.environment).timeout(timeout.ok_or_else(create_error)?, changes.lock.lock());
            let _guard = lock.await.ok_or_else(create_error)?;
            if changes.count.load(Ordering::Relaxed) != change_count {
                continue;
            }
            let result = commit_alone(Regrouping::UnlessSchema(schema)).await;
            let is_regrouped = result.as_ref().err() == Some(&create_regrouping_error());
            if result.is_ok() || is_regrouped {
                changes.count.fetch_add(1, Ordering::Relaxed);
            }
            if !is_regrouped {
                return result;
            }
        }
    }

    /// Sends copies of `write` until one has a definite reply. `Failed` is returned as an error.
    async fn forward_write(
        &self,
        mut write: SmallWrite,
        copies: &PendingCopies,
    ) -> Result<GroupOutcome> {
        let deadline = self.environment.now() + RETRY_TIMEOUT;
        loop {
            write.identity.fencing_token = self.fencing_tokens.get(&write.table).unwrap_or(0);
            let error = match self.client.submit_write(write.clone()).await {
                Ok(reply) => {
                    self.record_contention(&write.table, reply.fencing_token);
                    match reply.outcome {
                        GroupOutcome::Failed(error) => error,
                        outcome => return Ok(outcome),
                    }
                }
                Err(error) => error,
            };
            if !error.is_retryable() || error.kind == ErrorKind::Overloaded && !copies.can_commit()
            {
                return Err(error);
            }
            copies.0.store(true, Ordering::Relaxed);
            if self.environment.now() >= deadline {
                return Err(error);
            }
            self.environment.sleep(RETRY_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use futures::future::join_all;
    use stagedex_simulation::{Simulation, run_seeds};
    use stagedex_table::{Fingerprint, GroupedWrite, Operation, VersionId};

    use super::*;
    use crate::small_write::{GroupReply, WriteContent};

    const COMMIT_DURATION: Duration = Duration::from_millis(300);

    /// A table whose first write that commits alone makes the change that all writes need.
    struct ModelTable {
        environment: SharedEnvironment,
        is_widened: AtomicBool,
        /// Writes that commit alone do so one at a time.
        reservation: tokio::sync::Mutex<()>,
        single_commit_count: AtomicU64,
    }

    fn create_result() -> Committed {
        Committed {
            version: VersionId {
                incarnation: 0,
                number: 1,
            },
            row_count: 1,
            sequence: 0,
            undone_version_count: 0,
        }
    }

    #[async_trait]
    impl GroupClient for ModelTable {
        async fn submit_write(&self, _: SmallWrite) -> Result<GroupReply> {
            let outcome = match self.is_widened.load(Ordering::Relaxed) {
                true => GroupOutcome::Committed(create_result()),
                false => GroupOutcome::ChangesSchema(Fingerprint::compute(b"narrow")),
            };
            let delay = Duration::from_millis(self.environment.generate_random() % 500);
            self.environment.sleep(delay).await;
            Ok(GroupReply {
                outcome,
                fencing_token: 1,
            })
        }
    }

    impl ModelTable {
        async fn commit_alone(&self, is_valid: bool, regrouping: Regrouping) -> Result<Committed> {
            let _guard = self.reservation.lock().await;
            self.environment.sleep(COMMIT_DURATION).await;
            if !is_valid {
                return Err(Error::invalid_input("the row is invalid"));
            }
            if self.is_widened.swap(true, Ordering::Relaxed) && regrouping != Regrouping::Never {
                return Err(create_regrouping_error());
            }
            self.single_commit_count.fetch_add(1, Ordering::Relaxed);
            Ok(create_result())
        }
    }

    #[test]
    fn concurrent_writes_of_several_nodes_change_the_schema_in_one_commit() {
        let write = &SmallWrite {
            table: "table".into(),
            identity: GroupedWrite {
                key_hash: Fingerprint::compute(b"key"),
                fingerprint: Fingerprint::compute(b"body"),
                operation: Operation::Upsert,
                row_count: 0,
                fencing_token: 0,
            },
            content: WriteContent::Filter(String::new()),
        };
        run_seeds(0..10, |seed| {
            let simulation = Simulation::new(seed);
            let environment = simulation.handle().environment();
            let table = &Arc::new(ModelTable {
                environment: environment.clone(),
                is_widened: AtomicBool::default(),
                reservation: tokio::sync::Mutex::default(),
                single_commit_count: AtomicU64::default(),
            });
            let nodes = &[(); 3].map(|()| Forwarder::new(table.clone(), environment.clone()));
            let send_write = |index: usize| async move {
                let (is_valid, copies) = (!index.is_multiple_of(10), PendingCopies::default());
                let commit = |regrouping| table.commit_alone(is_valid, regrouping);
                let result = nodes[index % 3].commit_write(write, &copies, commit).await;
                assert!(result.is_ok() || !is_valid, "{result:?}");
            };
            let start_time = environment.now();
            simulation.block_on(join_all((0..1000).map(send_write)));
            assert_eq!(table.single_commit_count.load(Ordering::Relaxed), 1);
            assert!(environment.now() - start_time < 20 * COMMIT_DURATION);
        });
    }
}
