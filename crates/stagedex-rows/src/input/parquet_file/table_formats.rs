//! What Delta Lake and Iceberg need of a Parquet input besides its rows.

use std::collections::BTreeSet;

use arrow_array::RecordBatch;
use arrow_schema::{DataType, FieldRef, Fields};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use stagedex_core::Result;

use super::{Input, ParquetFile, report_invalid};
use crate::leaves::map_leaf_types;

const MAX_STORED_BATCH_ROW_COUNT: u64 = 1024;

impl ParquetFile {
    fn get_stored_metadata(&self) -> Result<ArrowReaderMetadata> {
        let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
        ArrowReaderMetadata::try_new(self.metadata.metadata().clone(), options)
            .map_err(report_invalid)
    }
}

impl Input {
    /// Returns the footer of this Parquet input, with the types of Parquet instead of its writer's.
    pub fn read_stored_metadata(&self) -> Result<ArrowReaderMetadata> {
        ParquetFile::open(self)?.get_stored_metadata()
    }

    /// Returns `projection` in the types of [`Self::read_stored_metadata`], but with strings as views.
    /// It has the limits of other reads, and no validation. It may panic on a corrupt file.
    pub fn read_stored_columns(
        &self,
        projection: ProjectionMask,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>> + Send + use<>> {
        let file = ParquetFile::open(self)?;
        let use_views = |field: &FieldRef| {
            let data_type = map_leaf_types(field.data_type(), &mut |leaf| match leaf {
                DataType::Utf8 => DataType::Utf8View,
                DataType::Binary => DataType::BinaryView,
                _ => leaf.clone(),
            });
            field.as_ref().clone().with_data_type(data_type)
        };
        let hints = Fields::from_iter(
            file.get_stored_metadata()?
                .schema()
                .fields()
                .iter()
                .map(use_views),
        );
        let (schema, row_groups) = (
            file.metadata.parquet_schema(),
            0..file.get_row_groups().len(),
        );
        let leaves = (0..schema.num_columns()).filter(|&leaf| projection.leaf_included(leaf));
        let source = file.plan_reads(row_groups.clone(), &Vec::from_iter(leaves), false);
        let levels = parquet_to_arrow_field_levels(schema, projection, Some(&hints));
        let levels = levels.map_err(report_invalid)?;
        let batches = file.read_row_groups(source, row_groups, levels, MAX_STORED_BATCH_ROW_COUNT);
        Ok(batches.map(|batch| Ok(batch?.rows)))
    }

    /// Returns the columns of this input's view that are null only because its file lacks them.
    pub fn list_absent_columns(&self) -> Result<BTreeSet<String>> {
        if self.view.is_none() {
            return Ok(BTreeSet::new());
        }
        let plan = ParquetFile::open(self).and_then(|file| file.plan_view(None));
        let plan = plan.map_err(|error| error.with_context(&self.name))?;
        Ok(plan
            .iter()
            .flat_map(|it| it.list_absent_columns())
            .cloned()
            .collect())
    }
}
