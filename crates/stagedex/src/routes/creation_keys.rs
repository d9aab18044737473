//! Binds the idempotency key of `POST /tables` to a table name.
//!
//! A table's head records the keys of that table alone, so it cannot see that a key was first used
//! to create another table.

use std::time::Duration;

use stagedex_core::{Error, Result};
use stagedex_storage::{ObjectInfo, Record, Store};
use stagedex_table::Fingerprint;

const DIRECTORY: &str = "cluster/creation-keys";
const RETENTION: Duration = Duration::from_hours(24);

/// Fails with a conflict if `idempotency_key` was used for a table other than `table`.
pub(super) async fn claim_key(store: &Store, idempotency_key: &str, table: &str) -> Result<()> {
    let hash = u128::from_be_bytes(Fingerprint::compute(idempotency_key.as_bytes()).0);
    let path = format!("{DIRECTORY}/{hash:032x}");
    // Whatever the outcome of the write, the record decides.
    let _ = store.create_record(&path, table).await?;
    let record: Option<Record<String>> = store.read_versioned_record::<String, _>(&path).await?;
    let record = record.ok_or_else(|| Error::unavailable("cannot record the Idempotency-Key"))?;
    if record.value != table {
        let message = format!(
            "the Idempotency-Key was already used for table {:?}",
            record.value
        );
        return Err(Error::conflict(message));
    }
    let store = store.clone();
    tokio::spawn(async move {
        if let Err(error) = run_expiry(&store, &path, record.modified_time).await {
            tracing::warn!(%error, "cannot delete expired idempotency keys");
        }
    });
    Ok(())
}

/// `claim_time` is the timestamp of the record at `path`. No timestamp has a checksum, so a second
/// response confirms each.
async fn run_expiry(store: &Store, path: &str, claim_time: Duration) -> Result<()> {
    match store.get_object_info(path).await? {
        Some(claim) => delete_expired_keys(store, claim.modified_time.min(claim_time)).await,
        None => Ok(()),
    }
}

/// `store_time` is a lower bound of the store's clock.
async fn delete_expired_keys(store: &Store, store_time: Duration) -> Result<()> {
    let is_expired = |object: &ObjectInfo| object.modified_time + RETENTION < store_time;
    for object in store.list(DIRECTORY).await?.into_iter().filter(is_expired) {
        let current = store.get_object_info(&object.path).await?;
        if current.as_ref().is_some_and(is_expired) {
            store.delete(&[object.path]).await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use stagedex_core::ErrorKind;

    use super::*;

    #[tokio::test]
    async fn key_is_bound_until_it_expires() {
        let store = Store::new_in_memory();
        claim_key(&store, "key", "first").await.unwrap();
        let claim_time = store.list(DIRECTORY).await.unwrap()[0].modified_time;
        delete_expired_keys(&store, claim_time + RETENTION)
            .await
            .unwrap();
        claim_key(&store, "key", "first").await.unwrap();
        let error = claim_key(&store, "key", "second").await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict);

        delete_expired_keys(&store, claim_time + 2 * RETENTION)
            .await
            .unwrap();
        claim_key(&store, "key", "second").await.unwrap();
    }
}
