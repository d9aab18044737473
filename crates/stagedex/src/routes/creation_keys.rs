//! Binds the idempotency key of `POST /tables` to a table name.
//!
//! A table's head records the keys of that table alone, so it cannot see that a key was first used
//! to create another table. A record therefore lists each transaction that may commit under the key,
//! before its commit. Another name takes the key only once none of them can commit.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_storage::{ObjectInfo, Payload, Store};
use stagedex_table::{Fingerprint, Rejection, TransactionClient, TransactionId, TransactionStatus};

const DIRECTORY: &str = "cluster/creation-keys";
const RETENTION: Duration = Duration::from_hours(24);
const MAX_ATTEMPT_COUNT: usize = 32;

#[derive(Serialize, Deserialize)]
struct Claim {
    table: String,
    /// Empty if an earlier release wrote the record. The key then stays bound.
    transactions: Vec<TransactionId>,
    /// Unix time on the writer's clock, or zero if an earlier release wrote the record.
    #[serde(default)]
    timestamp_ms: u64,
}

impl Claim {
    fn decode(payload: &Payload) -> Result<Self> {
        payload.decode().or_else(|_| {
            Ok(Self {
                table: payload.decode_versioned::<String, String>()?,
                transactions: Vec::new(),
                timestamp_ms: 0,
            })
        })
    }

    /// Aborts the open transactions. Fails with a conflict if one has committed, or may have.
    async fn release(&self, client: &TransactionClient) -> Result<()> {
        let conflict = Error::conflict(format!(
            "the Idempotency-Key was already used for table {:?}",
            self.table
        ));
        if self.transactions.is_empty() {
            return Err(conflict);
        }
        for &id in &self.transactions {
            let outcome = match client.keep_alive(&self.table, id).await {
                Ok(TransactionStatus::Closed(outcome)) => outcome,
                Ok(TransactionStatus::Open(_)) => {
                    let cause = "its Idempotency-Key was used for another table";
                    let rejection = Rejection::Aborted(cause.into());
                    client
                        .abort(&self.table, id, rejection, Bytes::new())
                        .await?
                }
                Err(error) if error.is_retryable() => return Err(error),
                // Its outcome has expired, or its table has been dropped.
                Err(_) => return Err(conflict),
            };
            if outcome.result.is_ok() {
                return Err(conflict);
            }
        }
        Ok(())
    }
}

/// Lets the open `transaction` of `table` commit under `idempotency_key`. Fails with a conflict if that
/// key has created another table.
pub(super) async fn claim_key(
    store: &Store,
    client: &TransactionClient,
    idempotency_key: &str,
    table: &str,
    transaction: TransactionId,
) -> Result<()> {
    let hash = u128::from_be_bytes(Fingerprint::compute(idempotency_key.as_bytes()).0);
    let path = format!("{DIRECTORY}/{hash:032x}");
    let mut next = Claim {
        table: table.into(),
        transactions: vec![transaction],
        timestamp_ms: store.environment().get_unix_time().as_millis() as u64,
    };
    // Whatever the outcome of a write, the record decides.
    let _ = store.create_record(&path, &next).await?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let Some(record) = store.read_payload(&path).await? else {
            break;
        };
        let claim = Claim::decode(&record.value)?;
        if claim.table != table {
            claim.release(client).await?;
            next.transactions = vec![transaction];
        } else if claim.transactions.is_empty() || claim.transactions.contains(&transaction) {
            spawn_expiry(store.clone(), path, record.modified_time);
            return Ok(());
        } else {
            next.transactions = [claim.transactions, vec![transaction]].concat();
        }
        let _ = store.update_record(&path, &next, &record.version).await?;
    }
    Err(Error::unavailable("cannot record the Idempotency-Key"))
}

fn spawn_expiry(store: Store, path: String, claim_time: Duration) {
    tokio::spawn(async move {
        if let Err(error) = run_expiry(&store, &path, claim_time).await {
            tracing::warn!(%error, "cannot delete expired idempotency keys");
        }
    });
}

/// `claim_time` is the timestamp of the record at `path`. No timestamp has a checksum, so a second
/// response confirms each.
async fn run_expiry(store: &Store, path: &str, claim_time: Duration) -> Result<()> {
    match store.get_object_info(path).await? {
        Some(claim) => {
            let node_time = store.environment().get_unix_time();
            delete_expired_keys(store, claim.modified_time.min(claim_time), node_time).await
        }
        None => Ok(()),
    }
}

/// Returns the `timestamp_ms` of the record at `path`, or zero if that is missing or damaged.
async fn read_claim_time(store: &Store, path: &str) -> Result<Duration> {
    let claim = match store.read_payload(path).await {
        Ok(record) => record.and_then(|record| Claim::decode(&record.value).ok()),
        Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => None,
        Err(error) => return Err(error),
    };
    Ok(Duration::from_millis(claim.map_or(0, |it| it.timestamp_ms)))
}

/// `store_time` is a lower bound of the store's clock. Either clock may have stepped forward, so a
/// key must be older than [`RETENTION`] at `node_time` too.
async fn delete_expired_keys(
    store: &Store,
    store_time: Duration,
    node_time: Duration,
) -> Result<()> {
    let is_expired = |object: &ObjectInfo| object.modified_time + RETENTION < store_time;
    for object in store.list(DIRECTORY).await?.into_iter().filter(is_expired) {
        if read_claim_time(store, &object.path).await? + RETENTION >= node_time {
            continue;
        }
        let current = store.get_object_info(&object.path).await?;
        if current.as_ref().is_some_and(is_expired) {
            store.delete(&[object.path]).await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stagedex_core::Schema;
    use stagedex_table::{Change, CommitRequest, Leader, OpenRequest, Operation, TransactionState};

    use super::*;

    struct Fixture {
        store: Store,
        client: TransactionClient,
    }

    impl Fixture {
        fn new() -> Self {
            let store = Store::new_in_memory();
            let (leader, _) = Leader::new(store.clone(), 1, Default::default());
            let client = TransactionClient::new(Arc::new(leader), store.environment().clone());
            Self { store, client }
        }

        async fn open_and_claim(&self, table: &str) -> Result<TransactionId> {
            let request = OpenRequest::new(Operation::Create, None);
            let state = TransactionState::from(self.client.open(table, request).await?);
            let id = state.transaction().id;
            claim_key(&self.store, &self.client, "key", table, id).await?;
            Ok(id)
        }

        async fn commit_creation(&self, table: &str, id: TransactionId) -> Result<()> {
            let change = Change::Create {
                schema: Schema::new("id"),
                auto_index: true,
            };
            let request = CommitRequest::new(id, change);
            let outcome = self.client.commit_and_close(table, request).await?;
            outcome.to_result().map(drop)
        }

        async fn expect_bound_key(&self) {
            let error = self.open_and_claim("other").await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::Conflict, "{error}");
        }
    }

    #[tokio::test]
    async fn key_is_bound_until_it_expires() {
        let fixture = Fixture::new();
        let (store, id) = (
            &fixture.store,
            fixture.open_and_claim("first").await.unwrap(),
        );
        // The transaction that commits is not the last one of the record.
        fixture.open_and_claim("first").await.unwrap();
        fixture.commit_creation("first", id).await.unwrap();
        let claim_time = store.list(DIRECTORY).await.unwrap()[0].modified_time;
        let late_time = claim_time + 2 * RETENTION;
        for (store_time, node_time) in
            [(claim_time + RETENTION, late_time), (late_time, claim_time)]
        {
            delete_expired_keys(store, store_time, node_time)
                .await
                .unwrap();
            fixture.expect_bound_key().await;
        }
        fixture.client.drop_table("first", None).await.unwrap();
        fixture.expect_bound_key().await;

        delete_expired_keys(store, late_time, late_time)
            .await
            .unwrap();
        fixture.open_and_claim("second").await.unwrap();
    }

    #[tokio::test]
    async fn name_that_takes_a_key_fences_every_attempt_of_the_earlier_one() {
        let fixture = Fixture::new();
        let first = fixture.open_and_claim("first").await.unwrap();
        let repeat = fixture.open_and_claim("first").await.unwrap();
        let second = fixture.open_and_claim("second").await.unwrap();
        for id in [first, repeat] {
            fixture.commit_creation("first", id).await.unwrap_err();
        }
        fixture.commit_creation("second", second).await.unwrap();
        fixture.expect_bound_key().await;
    }

    #[tokio::test]
    async fn record_of_an_earlier_release_keeps_its_key_bound() {
        let fixture = Fixture::new();
        fixture.open_and_claim("first").await.unwrap();
        let path = fixture.store.list(DIRECTORY).await.unwrap().remove(0).path;
        fixture.store.put_record(&path, "first").await.unwrap();
        fixture.open_and_claim("first").await.unwrap();
        fixture.expect_bound_key().await;
    }
}
