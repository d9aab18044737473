//! The repair of column ids that were used twice, or that the next added column would use again.
//!
//! Each schema of format 1 numbers its columns from 0, so a restored schema can have ids beyond the
//! table's `next_column_id`. Release 0.3.0 gave them to added columns, which then shared derived files.

use std::collections::BTreeSet;
use std::sync::Arc;

use stagedex_core::IndexKind;

use crate::Manifest;

impl Manifest {
    pub fn has_valid_column_ids(&self) -> bool {
        let schema = &self.schema;
        let mut ids = schema.columns.iter().map(|column| column.id);
        ids.all(|id| id < schema.next_column_id)
            && schema.iterate_ambiguous_columns().next().is_none()
    }

    /// Gives a new id to each column that shares one. Nothing tells which of them a derived file is
    /// of, so those files are removed, with the vector segments that may have been built from them.
    #[must_use]
    pub(super) fn repair_column_ids(mut self) -> Self {
        if self.has_valid_column_ids() {
            return self;
        }
        let ambiguous = self.schema.iterate_ambiguous_columns();
        let ambiguous_ids: BTreeSet<u32> = ambiguous.map(|column| column.id).collect();
        for index in &mut self.indexes {
            if let IndexKind::Vector { column, .. } = &index.spec.kind
                && let Ok((_, column)) = self.schema.find_column(column)
                && ambiguous_ids.contains(&column.id)
            {
                index.segments.clear();
            }
        }
        for fragment in &mut self.fragments {
            let files = &mut Arc::make_mut(fragment).derived_files;
            files.retain(|file| !ambiguous_ids.contains(&file.column_id));
        }
        let schema = Arc::make_mut(&mut self.schema);
        let ids = schema.columns.iter().map(|column| column.id + 1);
        schema.next_column_id = ids.fold(schema.next_column_id, u32::max);
        for column in &mut schema.columns {
            if ambiguous_ids.contains(&column.id) {
                column.id = schema.next_column_id;
                schema.next_column_id += 1;
            }
        }
        self
    }
}
