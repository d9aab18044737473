//! The keys of an upsert or an update, and the search for the rows that they replace.

use stagedex_core::{FragmentSlice, Key, Result, RowAddress};
use stagedex_index::{KeyColumn, KeyColumnBuilder, RowSource, scan_key_rows};

use crate::order_column::OrderColumn;

/// A row of the table, and the kept row of the request that has its key.
#[derive(Clone, Copy)]
pub(crate) struct KeyMatch {
    pub stored: RowAddress,
    /// Its fragment id is an index in the argument of [`KeySet::new`].
    pub input: RowAddress,
}

/// Distinct keys in ascending order, each with its kept row in the request.
pub(crate) struct KeySet {
    pub keys: Vec<Key>,
    pub rows: Vec<RowAddress>,
}

impl KeySet {
    /// `columns` are the keys of each part of a request. Of the rows of one key, the last is kept, or
    /// with `order` the first of the greatest. `visit_repeat` receives the key, a row that is not kept,
    /// and the row that supersedes it.
    pub fn new(
        columns: &[KeyColumn],
        order: Option<&OrderColumn>,
        mut visit_repeat: impl FnMut(&Key, RowAddress, RowAddress) -> Result<()>,
    ) -> Result<Self> {
        let is_greater = order.map(OrderColumn::compare_rows).transpose()?;
        let mut result = Ok(());
        let mut entries = Vec::with_capacity(columns.iter().map(KeyColumn::row_count).sum());
        for (index, column) in (0..).zip(columns) {
            let rows = 0..column.row_count();
            entries
                .extend(rows.map(|row| (column.get_key(row), RowAddress::new(index, row as u32))));
        }
        entries.sort_unstable();
        entries.dedup_by(|later, kept| {
            let is_duplicate = later.0 == kept.0;
            if is_duplicate && result.is_ok() {
                if is_greater.as_ref().is_none_or(|test| test(later.1, kept.1)) {
                    std::mem::swap(&mut kept.1, &mut later.1);
                }
                result = visit_repeat(&kept.0, later.1, kept.1);
            }
            is_duplicate
        });
        result.map(|()| Self {
            rows: entries.iter().map(|&(_, row)| row).collect(),
            keys: entries.into_iter().map(|(key, _)| key).collect(),
        })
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
        let (mut matches, mut index) = (Vec::new(), 0);
        scan_key_rows(&self.keys, slices, &[key_column], rows, &mut |batch| {
            let mut keys = KeyColumnBuilder::default();
            keys.extend_from_array(&batch.columns[0])?;
            let keys = keys.build();
            for (row, &stored) in batch.addresses.iter().enumerate() {
                // In an ordered fragment, a key mostly has the same `index` as the previous one.
                let key = keys.get_key(row);
                let (lower, upper) = self.keys.split_at(index);
                if lower.last().is_some_and(|it| *it >= key)
                    || upper.first().is_some_and(|it| *it < key)
                {
                    index = self.keys.partition_point(|it| *it < key);
                }
                if self.keys.get(index) == Some(&key) {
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
