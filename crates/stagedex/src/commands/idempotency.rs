//! Makes the repeat of a write command safe.

use anyhow::{Result, ensure};

use super::ClientArgs;
use crate::api::generate_idempotency_key;
use crate::client::{Client, ClientError};

#[derive(Debug, clap::Args)]
pub(super) struct IdempotencyArgs {
    /// A repeat of the command with this key completes the first write, or returns its result [default: random]
    #[arg(long, global = true, value_name = "KEY", value_parser = parse_idempotency_key)]
    idempotency_key: Option<String>,
}

impl IdempotencyArgs {
    /// Calls `write` with a client that sends the command's key, and with that key. If the outcome
    /// is unknown, the error names the key.
    pub async fn run_write(
        &self,
        args: &ClientArgs,
        write: impl AsyncFnOnce(&Client, &str) -> Result<()>,
    ) -> Result<()> {
        let key = self.idempotency_key.clone();
        let key = key.unwrap_or_else(generate_idempotency_key);
        let client = args.create_client()?.with_idempotency_key(key.clone());
        write(&client, &key).await.map_err(|error| {
            let is_unknown = |cause: &ClientError| {
                cause.is_retryable() || matches!(cause, ClientError::InvalidResponse(_))
            };
            if client.has_connected() && error.downcast_ref().is_some_and(is_unknown) {
                return error.context(format!(
                    "the outcome is unknown, so repeat the command with --idempotency-key {key}"
                ));
            }
            error
        })
    }
}

/// Returns the key of the file `index` of a command whose key is `key`.
pub(super) fn derive_file_key(key: &str, index: usize) -> String {
    if index == 0 {
        return key.into();
    }
    let hash = stagedex_table::Fingerprint::compute(key.as_bytes());
    format!("{:032x}-{index}", u128::from_be_bytes(hash.0))
}

fn parse_idempotency_key(text: &str) -> Result<String> {
    ensure!(
        !text.trim().is_empty() && text.bytes().all(|byte| (b' '..=b'~').contains(&byte)),
        "expected printable ASCII characters"
    );
    Ok(text.into())
}
