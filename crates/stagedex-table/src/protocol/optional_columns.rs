//! Optional columns that new rows declare as null, and that their data files lack.

use std::borrow::Cow;

use stagedex_core::{Column, Schema};

use crate::NewRows;

impl NewRows {
    /// Declares as null the columns that `table` has gained since the rows were written, so that
    /// their segments can be built for an index of such a column.
    pub fn add_optional_columns(&mut self, table: &Schema) {
        if let Cow::Owned(rows) = self.omit_removed_columns(table) {
            *self = rows;
        }
        if !self.fragments.is_empty() {
            self.schema.add_optional_columns(table);
        }
        for fragment in &mut self.fragments {
            fragment.column_bytes.resize(self.schema.columns.len(), 0);
        }
    }

    /// Returns the rows without the columns that are only declared as null, and that a restore has
    /// removed from `table`.
    pub(super) fn omit_removed_columns(&self, table: &Schema) -> Cow<'_, Self> {
        let mut rows = Cow::Borrowed(self);
        for (index, column) in self.schema.columns.iter().enumerate().rev() {
            let is_same = |other: &Column| other.id == column.id && other.name == column.name;
            let mut sizes = self.fragments.iter().map(|f| f.column_bytes.get(index));
            let is_removed = column.is_optional
                && !self.fragments.is_empty()
                && sizes.all(|size| size == Some(&0))
                && !table.columns.iter().any(is_same);
            if is_removed {
                let rows = rows.to_mut();
                rows.schema.columns.remove(index);
                for fragment in &mut rows.fragments {
                    fragment.column_bytes.remove(index);
                    let files = &mut fragment.derived_files;
                    files.retain(|file| file.column_id != column.id);
                }
            }
        }
        rows
    }
}
