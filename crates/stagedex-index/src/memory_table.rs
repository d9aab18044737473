//! A table in memory, for tests and benchmarks of index types.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow_array::{BooleanArray, RecordBatch};
use arrow_schema::DataType;
use arrow_select::filter::filter_record_batch;
use stagedex_core::{
    ColumnType, DeletionFile, Error, Fragment, FragmentSlice, MemoryFiles, Result, RowAddress,
    RowSpace, Schema,
};

use crate::{RowBatch, RowSource};

const BATCH_ROW_COUNT: usize = 4096;

/// Holds one fragment for each record batch; a fragment's id is the batch's index.
pub struct MemoryTable {
    pub schema: Schema,
    pub batches: Vec<RecordBatch>,
    pub deleted_rows: BTreeSet<RowAddress>,
}

impl MemoryTable {
    /// The columns of `batches` must have the types that [`crate::get_arrow_type`] returns.
    pub fn new(key: &str, batches: Vec<RecordBatch>) -> Self {
        let fields = batches.iter().take(1).flat_map(|b| b.schema_ref().fields());
        let columns = fields.map(|field| {
            let column_type = match field.data_type() {
                DataType::Utf8View => ColumnType::Text,
                &DataType::FixedSizeList(_, size) => ColumnType::new_vector(size as u32),
                other => ColumnType::Arrow(other.to_string()),
            };
            (field.name(), column_type)
        });
        let schema = Schema::new(key).with_columns(columns);
        Self {
            schema,
            batches,
            deleted_rows: BTreeSet::new(),
        }
    }

    pub fn create_row_space(&self) -> RowSpace {
        let fragments = (0..).zip(&self.batches).map(|(id, batch)| {
            let file = MemoryFiles::default().insert(&format!("unused-{id}"), &[]);
            let addresses = RowAddress::new(id, 0)..RowAddress::new(id + 1, 0);
            let deletions = DeletionFile::new(
                file.clone(),
                self.deleted_rows.range(addresses).copied().collect(),
            );
            let columns = batch.columns().iter();
            Arc::new(Fragment {
                id,
                file: file.clone(),
                row_count: batch.num_rows() as u32,
                column_bytes: columns.map(|c| c.get_buffer_memory_size() as u64).collect(),
                deletions: (deletions.rows.row_count > 0).then_some(deletions),
                key_range: None,
                has_sorted_keys: false,
                derived_files: Vec::new(),
            })
        });
        RowSpace::new(fragments.collect())
    }
}

impl RowSource for MemoryTable {
    fn scan_rows(
        &self,
        slices: &[FragmentSlice],
        columns: &[&str],
        visit: &mut dyn FnMut(RowBatch) -> Result<()>,
    ) -> Result<()> {
        let find_index = |name: &&str| Ok(self.schema.find_column(name)?.0);
        let indexes: Vec<_> = columns.iter().map(find_index).collect::<Result<_>>()?;
        for FragmentSlice { fragment, offsets } in slices {
            let batch = self.batches[fragment.id as usize].project(&indexes);
            let batch = batch.map_err(Error::internal)?;
            for start in offsets.clone().step_by(BATCH_ROW_COUNT) {
                let offsets = (start..offsets.end).take(BATCH_ROW_COUNT);
                let addresses = offsets.map(|offset| RowAddress::new(fragment.id, offset));
                let is_live = |address: &RowAddress| {
                    fragment.deletions.is_none() || !self.deleted_rows.contains(address)
                };
                let mask: BooleanArray = addresses.clone().map(|a| Some(is_live(&a))).collect();
                let live = filter_record_batch(&batch.slice(start as usize, mask.len()), &mask);
                visit(RowBatch {
                    addresses: addresses.filter(is_live).collect(),
                    columns: live.map_err(Error::internal)?.columns().to_vec(),
                })?;
            }
        }
        Ok(())
    }
}
