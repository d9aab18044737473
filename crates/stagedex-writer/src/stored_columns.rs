//! The columns that the data files of one part store.
//!
//! A restore may remove an added column before a commit, and its name may return with another type.
//! Files find columns by name, so the commit succeeds only if none of them stores that column.

use arrow_array::RecordBatch;
use stagedex_core::{Error, Result, Schema};
use stagedex_rows::FragmentEncoder;
use stagedex_table::NewFragment;

pub struct StoredColumns<'a> {
    schema: &'a Schema,
    /// For each column of `schema`.
    are_stored: Vec<bool>,
}

fn has_values(batch: &RecordBatch, column_index: usize) -> bool {
    batch.column(column_index).logical_null_count() < batch.num_rows()
}

impl<'a> StoredColumns<'a> {
    /// With `omits_null_columns`, an optional column is stored from its first batch with a value on.
    pub fn new(schema: &'a Schema, omits_null_columns: bool) -> Self {
        let columns = schema.columns.iter();
        let are_stored = columns.map(|column| !(omits_null_columns && column.is_optional));
        Self {
            schema,
            are_stored: are_stored.collect(),
        }
    }

    /// Whether the last encoder has every column in which `batch` has a value.
    pub fn can_store_batch(&self, batch: &RecordBatch) -> bool {
        (0..self.are_stored.len()).all(|index| self.are_stored[index] || !has_values(batch, index))
    }

    /// Returns the encoder of a fragment that starts with `batch`.
    pub fn create_encoder(&mut self, batch: &RecordBatch) -> Result<FragmentEncoder> {
        for (index, is_stored) in self.are_stored.iter_mut().enumerate() {
            *is_stored = *is_stored || has_values(batch, index);
        }
        let columns = self
            .iterate_indexes()
            .map(|index| self.schema.columns[index].clone());
        FragmentEncoder::new(&Schema {
            columns: columns.collect(),
            ..Schema::new(&self.schema.key)
        })
    }

    /// Returns the columns of `batch` that the last encoder has.
    pub fn project_batch(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        if !self.can_store_batch(batch) {
            return Err(Error::internal(
                "batch has a value in a column that its encoder lacks",
            ));
        }
        batch
            .project(&Vec::from_iter(self.iterate_indexes()))
            .map_err(Error::internal)
    }

    /// Gives `fragment`, the result of the last encoder, a size of 0 for each column that it lacks.
    pub fn complete_column_bytes(&self, fragment: &mut NewFragment) {
        let stored_bytes =
            std::mem::replace(&mut fragment.column_bytes, vec![0; self.are_stored.len()]);
        for (index, bytes) in self.iterate_indexes().zip(stored_bytes) {
            fragment.column_bytes[index] = bytes;
        }
    }

    fn iterate_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.are_stored.len()).filter(|&index| self.are_stored[index])
    }
}
