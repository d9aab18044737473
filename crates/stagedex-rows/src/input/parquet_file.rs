//! Reads a Parquet file, one row group at a time, in batches of bounded size.

use std::fmt::Display;
use std::ops::Range;

use arrow_schema::{DataType, FieldRef, Fields, Schema, SchemaRef, TimeUnit};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, RowGroups,
};
use parquet::arrow::{FieldLevels, ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::Type as PhysicalType;
use parquet::column::page::{PageIterator, PageReader};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use stagedex_core::{Error, Result};

use super::batches::{InputPart, RawBatch, RawBatches};
use super::pandas_metadata::check_range_index;
use super::parquet_calendars::LegacyColumns;
use super::parquet_int96::Int96Survey;
use super::parquet_pages::{
    BoundedPageReader, DECODED_VALUE_BYTES, MAX_BATCH_ROW_COUNT, PageBudget,
};
use super::parquet_schema::read_schema;
use super::parquet_zones::restore_time_zones;
use super::source::Source;
use crate::column_type::{canonicalize_type, get_item_type};
use crate::leaves::map_leaf_types;

const BATCH_BYTES: u64 = 4 << 20;

fn report_invalid(cause: impl Display) -> Error {
    Error::invalid_input(format!("not a valid Parquet file: {cause}"))
}

/// Returns the decoded footer, and its memory.
fn read_metadata(source: &Source) -> Result<(ArrowReaderMetadata, u64)> {
    let (schema, footer_bytes) = read_schema(source).map_err(report_invalid)?;
    let _allocation = source.require_memory(0, 0, footer_bytes)?;
    let options = ArrowReaderOptions::new().with_parquet_schema(schema);
    let metadata = ArrowReaderMetadata::load(source, options).map_err(report_invalid)?;
    Ok((metadata, footer_bytes))
}

pub(super) fn read_arrow_schema(source: &Source) -> Result<SchemaRef> {
    let (metadata, _) = read_metadata(source)?;
    let schema = Schema::new(restore_time_zones(&metadata));
    Ok(schema
        .with_metadata(metadata.schema().metadata().clone())
        .into())
}

pub(super) fn split_parts(source: &Source, part_bytes: u64) -> Result<Vec<InputPart>> {
    let (metadata, _) = read_metadata(source)?;
    let mut parts: Vec<InputPart> = Vec::new();
    let (mut first_row, mut bytes) = (0u64, 0u64);
    for (index, row_group) in metadata.metadata().row_groups().iter().enumerate() {
        let stored_bytes = row_group.compressed_size() as u64;
        match parts.last_mut() {
            Some(part) if bytes < part_bytes => {
                part.row_groups.end += 1;
                part.stored_bytes = part.stored_bytes.saturating_add(stored_bytes);
            }
            _ => {
                let row_groups = index..index + 1;
                parts.push(InputPart {
                    first_row,
                    stored_bytes,
                    row_groups,
                });
                bytes = 0;
            }
        }
        first_row = first_row.saturating_add(row_group.num_rows() as u64);
        // The declared size may lie; the stored one keeps the number of parts in proportion.
        let decoded_bytes =
            (row_group.total_byte_size() as u64).min(stored_bytes.saturating_mul(16));
        bytes = bytes.saturating_add(decoded_bytes);
    }
    Ok(parts)
}

/// Reads `part`, or the whole file. `column_names` selects columns; the default is all.
pub(super) fn read_batches(
    source: &Source,
    part: Option<&InputPart>,
    column_names: Option<&[String]>,
) -> Result<RawBatches> {
    let (metadata, footer_bytes) = read_metadata(source)?;
    if metadata.metadata().file_metadata().num_rows() > 0 {
        check_range_index(metadata.schema())?;
    }
    let all_row_groups = 0..metadata.metadata().num_row_groups();
    let row_groups = part.map_or(all_row_groups, |part| part.row_groups.clone());
    let fields = restore_time_zones(&metadata);
    let roots = (0..fields.len())
        .filter(|&root| column_names.is_none_or(|names| names.contains(fields[root].name())));
    let projection = ProjectionMask::roots(metadata.parquet_schema(), roots.clone());
    if column_names.is_some() && roots.count() == 0 {
        return Ok(Box::new(std::iter::empty()));
    }
    let units = (0..metadata.parquet_schema().num_columns())
        .map(|leaf| choose_int96_unit(source, metadata.metadata(), row_groups.clone(), leaf));
    let mut units = units.collect::<Result<Vec<_>>>()?.into_iter();
    let hints: Fields = fields
        .iter()
        .map(|field| choose_decoded_type(field, &mut units))
        .collect();
    let levels = parquet_to_arrow_field_levels(metadata.parquet_schema(), projection, Some(&hints))
        .map_err(report_invalid)?;
    let legacy_columns = LegacyColumns::new(metadata.metadata().file_metadata(), &fields);
    let source = source.clone();
    let batches = row_groups.flat_map(move |index| {
        let row_group = RowGroupPages {
            source: &source,
            metadata: metadata.metadata(),
            row_group: metadata.metadata().row_group(index),
            budget: PageBudget::new(footer_bytes),
        };
        row_group
            .read_batches(&levels)
            .unwrap_or_else(|error| Box::new(std::iter::once(Err(report_invalid(error)))))
    });
    Ok(Box::new(batches.map(move |batch| {
        batch.and_then(|batch| legacy_columns.check_rows(&batch.rows).map(|()| batch))
    })))
}

/// Decoding strings as views keeps a dictionary's entries from being copied for each row.
/// `int96_units` has an item for each leaf column.
fn choose_decoded_type(
    field: &FieldRef,
    int96_units: &mut impl Iterator<Item = Option<TimeUnit>>,
) -> FieldRef {
    let is_vector = get_item_type(field.data_type()).is_some_and(DataType::is_floating);
    let data_type = match canonicalize_type(field.data_type(), &DataType::Null) {
        Ok(data_type) if !is_vector => data_type,
        _ => field.data_type().clone(),
    };
    let data_type = map_leaf_types(&data_type, &mut |leaf| match (
        leaf,
        int96_units.next().flatten(),
    ) {
        (DataType::Timestamp(_, zone), Some(unit)) => DataType::Timestamp(unit, zone.clone()),
        _ => leaf.clone(),
    });
    field.as_ref().clone().with_data_type(data_type).into()
}

/// Returns the unit that holds the values of the column `leaf`, or `None` if it is not INT96.
fn choose_int96_unit(
    source: &Source,
    metadata: &ParquetMetaData,
    row_groups: Range<usize>,
    leaf: usize,
) -> Result<Option<TimeUnit>> {
    let column = metadata.file_metadata().schema_descr().column(leaf);
    if column.physical_type() != PhysicalType::INT96 {
        return Ok(None);
    }
    let mut survey = Int96Survey::default();
    for row_group in metadata.row_groups()[row_groups]
        .iter()
        .filter(|group| group.num_rows() > 0)
    {
        let (budget, row_count) = (PageBudget::default(), row_group.num_rows() as usize);
        let pages =
            BoundedPageReader::new(source, row_group.column(leaf), row_count, budget.clone());
        for page in pages.map_err(report_invalid)? {
            let budget_error = budget.finish_batch();
            page.and_then(|page| survey.add_page(&page, &column))
                .map_err(|error| budget_error.unwrap_or_else(|| report_invalid(error)))?;
        }
    }
    let unit = survey.choose_unit().ok_or_else(|| {
        Error::invalid_input(format!(
            "column {}: its INT96 timestamps have both fractions of a microsecond and years \
             outside 1677 to 2262, which no 64-bit timestamp holds; write them in microseconds",
            column.path()
        ))
    });
    unit.map(Some)
}

struct RowGroupPages<'a> {
    source: &'a Source,
    metadata: &'a ParquetMetaData,
    row_group: &'a RowGroupMetaData,
    budget: PageBudget,
}

impl RowGroupPages<'_> {
    fn choose_batch_row_count(&self) -> usize {
        let mut bytes = 0u64;
        for column in self.row_group.columns() {
            let value_bytes = (column.num_values() as u64).saturating_mul(DECODED_VALUE_BYTES);
            bytes = bytes.saturating_add(value_bytes.max(column.uncompressed_size() as u64));
        }
        let row_bytes = (bytes / self.num_rows().max(1) as u64).max(1);
        (BATCH_BYTES / row_bytes).clamp(1, MAX_BATCH_ROW_COUNT) as usize
    }

    fn read_batches(self, levels: &FieldLevels) -> Result<RawBatches, ParquetError> {
        let (expected_row_count, mut row_count) = (self.num_rows(), 0);
        if expected_row_count == 0 {
            return Ok(Box::new(std::iter::empty()));
        }
        let batch_row_count = self.choose_batch_row_count();
        let mut reader = ParquetRecordBatchReader::try_new_with_row_groups(
            levels,
            &self,
            batch_row_count,
            None,
        )?;
        let budget = self.budget;
        Ok(Box::new(std::iter::from_fn(move || {
            let batch = reader.next();
            let budget_error = budget.finish_batch();
            match batch {
                Some(Ok(rows)) => {
                    row_count += rows.num_rows();
                    Some(Ok(RawBatch::from(rows)))
                }
                Some(Err(error)) => {
                    Some(Err(budget_error.unwrap_or_else(|| report_invalid(error))))
                }
                None if row_count == expected_row_count => None,
                None => Some(Err(report_invalid(format!(
                    "a row group has {row_count} rows, but declares {expected_row_count}"
                )))),
            }
        })))
    }
}

impl RowGroups for RowGroupPages<'_> {
    fn num_rows(&self) -> usize {
        self.row_group.num_rows() as usize
    }

    fn column_chunks(&self, index: usize) -> Result<Box<dyn PageIterator>, ParquetError> {
        let column = self.row_group.column(index);
        let pages =
            BoundedPageReader::new(self.source, column, self.num_rows(), self.budget.clone());
        Ok(Box::new(SingleChunk(Some(Box::new(pages?)))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.row_group))
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.metadata
    }
}

struct SingleChunk(Option<Box<dyn PageReader>>);

impl Iterator for SingleChunk {
    type Item = Result<Box<dyn PageReader>, ParquetError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageIterator for SingleChunk {}
