//! The repair of column ids that were used twice, or that the next added column would use again.
//!
//! Each schema of format 1 numbers its columns from 0, so a restored schema can have ids beyond the
//! table's `next_column_id`. Release 0.3.0 gave them to added columns, which then shared derived files.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use stagedex_core::IndexKind;

use crate::{Manifest, NewRows};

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
        let is_ambiguous =
            |file: &stagedex_core::DerivedFile| ambiguous_ids.contains(&file.column_id);
        self.fragments.update_fragments(
            |fragment| fragment.derived_files.iter().any(is_ambiguous),
            |fragment| fragment.derived_files.retain(|file| !is_ambiguous(file)),
        );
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

impl NewRows {
    /// Returns the rows without what [`Manifest::repair_column_ids`] removes from `table`. A transaction
    /// that was open during the repair still has the shared ids in its schema.
    pub(super) fn omit_ambiguous_files(&self, table: &Manifest) -> Cow<'_, Self> {
        let mut rows = Cow::Borrowed(self);
        for ambiguous in self.schema.iterate_ambiguous_columns() {
            let rows = rows.to_mut();
            for fragment in &mut rows.fragments {
                let files = &mut fragment.derived_files;
                files.retain(|file| file.column_id != ambiguous.id);
            }
            rows.segments.retain(|entry| {
                let kind = table
                    .find_index(&entry.index_name)
                    .map(|index| &index.spec.kind);
                !matches!(kind, Some(IndexKind::Vector { column, .. }) if *column == ambiguous.name)
            });
        }
        rows
    }
}
