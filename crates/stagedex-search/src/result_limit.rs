//! Refuses a result that is too large for a response, or for the node's memory.

use stagedex_cache::Cache;
use stagedex_core::{Error, ErrorKind, Result};

use crate::output::OutputFormat;

/// The largest size of the columns of one response.
pub(crate) const MAX_COLUMN_BYTES: u64 = 512 << 20;

#[derive(Clone)]
pub(crate) struct ResultLimit {
    pub cache: Cache,
    /// What the copies of one result may take outside the cache.
    pub memory_bytes: u64,
}

impl ResultLimit {
    /// Makes room in the cache for the copies of `encoded_bytes` that do not fit outside it.
    pub fn check_memory(&self, format: OutputFormat, encoded_bytes: u64) -> Result<()> {
        // The shards' parts and the response. Arrow also decodes the parts.
        let copy_count = match format {
            OutputFormat::Json => 2,
            OutputFormat::Arrow => 3,
        };
        let excess_bytes = (copy_count * encoded_bytes).saturating_sub(self.memory_bytes);
        if excess_bytes == 0 || self.cache.make_room(excess_bytes) {
            return Ok(());
        }
        let message = format!(
            "a response of {encoded_bytes} bytes or more does not fit in the query node's \
             --memory-limit, so lower limit or request fewer columns"
        );
        Err(Error::new(ErrorKind::TooLarge, message))
    }
}

pub(crate) fn check_column_bytes(column_bytes: u64, row_count: usize) -> Result<()> {
    if column_bytes <= MAX_COLUMN_BYTES {
        return Ok(());
    }
    let message = format!(
        "the requested columns of {row_count} rows hold about {column_bytes} bytes or more; the \
         limit is {MAX_COLUMN_BYTES}, so lower limit or request fewer columns"
    );
    Err(Error::new(ErrorKind::TooLarge, message))
}
