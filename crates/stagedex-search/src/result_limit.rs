//! Refuses a result that is too large for a response.

use stagedex_core::{Error, ErrorKind, Key, Result};
use stagedex_index::Hit;

/// The largest size of the columns of one response.
pub(crate) const MAX_COLUMN_BYTES: u64 = 512 << 20;

/// Returns the total length of the string keys of `hits`.
pub(crate) fn count_key_bytes<'a>(hits: impl IntoIterator<Item = &'a Hit>) -> u64 {
    let lengths = hits.into_iter().map(|hit| match &hit.key {
        Key::Text(key) => key.len() as u64,
        Key::Signed(_) | Key::Unsigned(_) => 0,
    });
    lengths.sum()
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
