//! The locations that imports may read.

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_storage::SourceUrl;
use stagedex_table::TABLE_PREFIX;

/// The coordinator applies it to a request's source, and a worker to each file that a table names.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SourcePolicy {
    allowed_prefixes: Vec<SourceUrl>,
    own_tables: SourceUrl,
}

impl SourcePolicy {
    /// `store_url` locates the cluster's own tables, which are never a source.
    pub fn new(allowed_prefixes: Vec<SourceUrl>, store_url: &str) -> Result<Self> {
        Ok(Self {
            allowed_prefixes,
            own_tables: format!("{store_url}/{TABLE_PREFIX}").parse()?,
        })
    }

    pub fn authorize_url(&self, source: &SourceUrl) -> Result<()> {
        let mut prefixes = self.allowed_prefixes.iter();
        let cause = if !prefixes.any(|prefix| prefix.contains(source)) {
            "is not within the coordinator's --import-prefixes"
        } else if self.own_tables.contains(source) || source.contains(&self.own_tables) {
            "overlaps the cluster's own tables"
        } else {
            return Ok(());
        };
        Err(Error::new(
            ErrorKind::Forbidden,
            format!("source {source} {cause}"),
        ))
    }
}
