//! The keys of an upsert or an update, and the search for the rows that they replace.

use stagedex_core::{FragmentSlice, Key, Result, RowAddress};
use stagedex_index::{KeyColumn, KeyColumnBuilder, RowSource};

/// A row of the table, and the last row of the request that has its key.
#[derive(Clone, Copy)]
pub(crate) struct KeyMatch {
    pub stored: RowAddress,
    /// Its fragment id is an index in the argument of [`KeySet::new`].
    pub input: RowAddress,
}

/// Distinct keys in ascending order, each with its last row in the request.
pub(crate) struct KeySet {
    pub keys: Vec<Key>,
    rows: Vec<RowAddress>,
}

impl KeySet {
    /// `columns` are the keys of each part of a request. For a key that occurs again, `visit_repeat`
    /// receives the key, the earlier row and the later row.
    pub fn new(
        columns: Vec<KeyColumn>,
        mut visit_repeat: impl FnMut(&Key, RowAddress, RowAddress),
    ) -> Self {
        let mut entries = Vec::with_capacity(columns.iter().map(KeyColumn::row_count).sum());
        for (index, column) in (0..).zip(columns) {
            let rows = 0..column.row_count();
            entries
                .extend(rows.map(|row| (column.get_key(row), RowAddress::new(index, row as u32))));
        }
        entries.sort_unstable();
        entries.dedup_by(|later, kept| {
            let is_duplicate = later.0 == kept.0;
            if is_duplicate {
                visit_repeat(&later.0, std::mem::replace(&mut kept.1, later.1), later.1);
            }
            is_duplicate
        });
        Self {
            rows: entries.iter().map(|&(_, row)| row).collect(),
            keys: entries.into_iter().map(|(key, _)| key).collect(),
        }
    }

    /// `keys` are distinct and in ascending order.
    pub fn from_keys(keys: Vec<Key>) -> Self {
        Self {
            rows: (0..keys.len() as u64).map(RowAddress).collect(),
            keys,
        }
    }

    /// Returns the live rows of `slices` whose key is in this set.
    pub fn find_rows(
        &self,
        key_column: &str,
        slices: &[FragmentSlice],
        rows: &dyn RowSource,
    ) -> Result<Vec<KeyMatch>> {
        let mut matches = Vec::new();
        rows.scan_rows(slices, &[key_column], &mut |batch| {
            let mut keys = KeyColumnBuilder::default();
            keys.extend_from_array(&batch.columns[0])?;
            let keys = keys.build();
            for (row, &stored) in batch.addresses.iter().enumerate() {
                if let Ok(index) = self.keys.binary_search(&keys.get_key(row)) {
                    matches.push(KeyMatch {
                        stored,
                        input: self.rows[index],
                    });
                }
            }
            Ok(())
        })?;
        Ok(matches)
    }
}
