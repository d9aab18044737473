//! Reads the keys of hits from files that may or may not be loaded.

use stagedex_core::{FileSource, Key, Result, memory};
use stagedex_index::{KeyColumn, StoredKeyColumn, read_stored_keys};

pub enum KeySource<'a> {
    Loaded(&'a KeyColumn),
    Stored(StoredKeyColumn),
}

/// Each of `rows` is a key column and an index into it.
pub fn read_keys(rows: &[(KeySource<'_>, usize)], files: &dyn FileSource) -> Result<Vec<Key>> {
    let requests = rows.iter().filter_map(|(source, row)| match source {
        KeySource::Loaded(_) => None,
        KeySource::Stored(column) => Some((column, *row)),
    });
    let mut stored_keys = read_stored_keys(&Vec::from_iter(requests), files)?.into_iter();
    let keys = rows.iter().filter_map(|(source, row)| match source {
        KeySource::Loaded(column) => Some(column.get_key(*row)),
        KeySource::Stored(_) => stored_keys.next(),
    });
    keys.map(|key| memory::check_growth().map(|()| key))
        .collect()
}
