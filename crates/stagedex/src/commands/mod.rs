//! The client commands.

pub(crate) mod build;
mod build_compare;
pub(crate) mod build_plan;
pub(crate) mod cluster;
pub mod demo;
pub mod generate;
mod idempotency;
mod input_files;
pub mod output;
pub(crate) mod query;
pub(crate) mod rows;
pub(crate) mod table;

use anyhow::Result;
use serde::Serialize;

use crate::Secret;
use crate::client::Client;
use crate::http::TrustArgs;
use crate::secret::SecretParser;

/// The flags that every client command takes.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Connection")]
pub(crate) struct ClientArgs {
    /// The URL of any query node or coordinator; several, separated by commas, give failover
    #[arg(
        long,
        global = true,
        value_delimiter = ',',
        default_value = "http://127.0.0.1:7700"
    )]
    url: Vec<String>,
    /// The API key, if the cluster has one
    #[arg(long, global = true, value_name = "KEY", value_parser = SecretParser)]
    api_key: Option<Secret>,
    /// Print the API's response as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    trust: TrustArgs,
}

impl ClientArgs {
    fn create_client(&self) -> Result<Client> {
        let client = Client::with_authority(&self.url, self.trust.tls_ca.as_deref())?;
        Ok(client.with_api_key(self.api_key.clone()))
    }

    /// Prints `response` as JSON if that was requested, and otherwise as `format_text` gives it.
    fn print_response<T: Serialize>(
        &self,
        response: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        output::print_line(&if self.json {
            serde_json::to_string(response)?
        } else {
            format_text(response)
        })
    }
}
