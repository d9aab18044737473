//! Reads a Parquet file, one row group at a time, in batches of bounded size.

mod table_formats;

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_schema::{DataType, FieldRef, Fields, Schema, TimeUnit};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader, RowGroups,
};
use parquet::arrow::{
    FieldLevels, ProjectionMask, parquet_to_arrow_field_levels, parquet_to_arrow_schema,
};
use parquet::basic::Type as PhysicalType;
use parquet::column::page::{PageIterator, PageReader};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use stagedex_core::{Error, Result};

use super::batches::{InputPart, RawBatch, RawBatches};
use super::descriptor::Input;
use super::embeddings::SAMPLE_LIST_COUNT;
use super::pandas_metadata::check_range_index;
use super::parquet_calendars::LegacyColumns;
use super::parquet_int96::Int96Survey;
use super::parquet_pages::{
    BoundedPageReader, DECODED_VALUE_BYTES, MAX_BATCH_ROW_COUNT, PageBudget,
};
use super::parquet_schema::read_schema;
use super::parquet_zones::restore_time_zones;
use super::remote_file::{MAX_BLOCK_BYTES, compute_buffer_bytes};
use super::source::Source;
use super::table_view::{TableView, ViewPlan};
use crate::column_type::{canonicalize_type, get_item_type};
use crate::leaves::map_leaf_types;

const BATCH_BYTES: u64 = 4 << 20;
const SAMPLE_BLOCK_BYTES: u64 = 1280 << 10;

fn report_invalid(cause: impl Display) -> Error {
    Error::invalid_input(format!("not a valid Parquet file: {cause}"))
}

/// Which rows and columns of a file are read. The default is all.
#[derive(Clone, Copy, Default)]
pub(super) struct Selection<'a> {
    pub part: Option<&'a InputPart>,
    pub column_names: Option<&'a [String]>,
    /// Whether the reader probably stops after the first batch.
    pub is_sample: bool,
}

pub(super) struct ParquetFile {
    source: Source,
    metadata: ArrowReaderMetadata,
    /// The memory of `metadata`.
    footer_bytes: u64,
    fields: Fields,
    view: Option<Arc<TableView>>,
}

impl ParquetFile {
    pub fn open(input: &Input) -> Result<Self> {
        let source = input.source.clone();
        let (schema, footer_bytes) = read_schema(&source).map_err(report_invalid)?;
        let _allocation = source.require_memory(0, 0, footer_bytes)?;
        let options = ArrowReaderOptions::new().with_parquet_schema(schema);
        let metadata = ArrowReaderMetadata::load(&source, options).map_err(report_invalid)?;
        Ok(Self {
            fields: restore_time_zones(&metadata),
            view: input.view.clone(),
            source,
            metadata,
            footer_bytes,
        })
    }

    pub fn get_arrow_schema(&self) -> Schema {
        Schema::new(self.fields.clone()).with_metadata(self.metadata.schema().metadata().clone())
    }

    fn get_row_groups(&self) -> &[RowGroupMetaData] {
        self.metadata.metadata().row_groups()
    }

    /// Returns the byte ranges of the columns `leaves` of `row_group`.
    fn list_chunks(&self, row_group: &RowGroupMetaData, leaves: &[usize]) -> Vec<Range<u64>> {
        let leaves = leaves.iter().filter(|_| row_group.num_rows() != 0);
        let ranges = leaves.map(|&leaf| row_group.column(leaf).byte_range());
        let end = self.source.len();
        ranges
            .map(|(start, length)| start.min(end)..start.saturating_add(length).min(end))
            .collect()
    }

    fn plan_reads(&self, row_groups: Range<usize>, leaves: &[usize], is_sample: bool) -> Source {
        let chunks = self.get_row_groups()[row_groups].iter();
        let chunks = chunks.map(|row_group| self.list_chunks(row_group, leaves));
        let max_block_bytes = if is_sample {
            SAMPLE_BLOCK_BYTES
        } else {
            MAX_BLOCK_BYTES
        };
        self.source.plan_reads(chunks.collect(), max_block_bytes)
    }

    pub fn split_parts(&self, part_bytes: u64) -> Vec<InputPart> {
        let leaves = Vec::from_iter(0..self.metadata.parquet_schema().num_columns());
        let mut parts: Vec<InputPart> = Vec::new();
        let (mut first_row, mut bytes) = (0u64, 0u64);
        for (index, row_group) in self.get_row_groups().iter().enumerate() {
            let stored_bytes = row_group.compressed_size() as u64;
            let buffer_bytes = compute_buffer_bytes(&self.list_chunks(row_group, &leaves));
            match parts.last_mut() {
                Some(part) if bytes < part_bytes => {
                    part.row_groups.end += 1;
                    part.stored_bytes = part.stored_bytes.saturating_add(stored_bytes);
                    part.buffer_bytes = part.buffer_bytes.max(buffer_bytes);
                }
                _ => {
                    let row_groups = index..index + 1;
                    parts.push(InputPart {
                        first_row,
                        stored_bytes,
                        buffer_bytes,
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
        parts
    }

    pub fn count_live_rows(&self, part: &InputPart) -> u64 {
        let row_groups = self.get_row_groups()[part.row_groups.clone()].iter();
        let row_count: u64 = row_groups.map(|it| it.num_rows() as u64).sum();
        let count_deleted_before = |end: u64| match (&self.view, end.checked_sub(1)) {
            (Some(view), Some(last)) => view.deleted_positions.rank(last),
            _ => 0,
        };
        row_count + count_deleted_before(part.first_row)
            - count_deleted_before(part.first_row + row_count)
    }

    /// Returns the fields of all batches, or `None` if the file has no rows.
    pub fn read_fields(&self) -> Result<Option<Fields>> {
        let row_counts = self.get_row_groups().iter().map(|it| it.num_rows() as u64);
        let row_count = row_counts.fold(0, u64::saturating_add);
        // A table may list positions beyond the file's end.
        let count_deleted = |view: &Arc<TableView>| view.deleted_positions.rank(row_count - 1);
        if row_count == 0 || self.view.as_ref().map(count_deleted) == Some(row_count) {
            return Ok(None);
        }
        let leaves = Vec::from_iter(0..self.metadata.parquet_schema().num_columns());
        let fields = self.choose_decoded_fields(0..self.get_row_groups().len(), &leaves)?;
        let rows = RecordBatch::new_empty(Schema::new(fields).into());
        let batch = match self.plan_view(None)? {
            Some(plan) => plan.convert_batch(rows, 0)?,
            None => rows.into(),
        };
        Ok(Some(batch.rows.schema_ref().fields().clone()))
    }

    /// Returns the type in which each column is decoded, if only `leaves` of `row_groups` are read.
    fn choose_decoded_fields(&self, row_groups: Range<usize>, leaves: &[usize]) -> Result<Fields> {
        if self.metadata.metadata().file_metadata().num_rows() > 0 && self.view.is_none() {
            check_range_index(self.metadata.schema())?;
        }
        let mut units = vec![None; self.metadata.parquet_schema().num_columns()];
        for &leaf in leaves {
            units[leaf] = self.choose_int96_unit(row_groups.clone(), leaf)?;
        }
        let (fields, mut units) = (self.fields.iter(), units.into_iter());
        Ok(fields
            .map(|field| choose_decoded_type(field, &mut units))
            .collect())
    }

    fn plan_view(&self, column_names: Option<&[String]>) -> Result<Option<ViewPlan>> {
        let Some(view) = &self.view else {
            return Ok(None);
        };
        // The writer's Arrow schema would replace the metadata that has the field ids.
        let schema = parquet_to_arrow_schema(self.metadata.parquet_schema(), None);
        ViewPlan::new(view, schema.map_err(report_invalid)?.fields(), column_names).map(Some)
    }

    pub fn read_batches(self, selection: Selection<'_>) -> Result<RawBatches> {
        let Some(plan) = self.plan_view(selection.column_names)? else {
            return self.read_stored_batches(selection);
        };
        let names = plan.list_file_names(&self.fields);
        let batches = self.read_stored_batches(Selection {
            column_names: Some(&names),
            ..selection
        })?;
        let mut position = selection.part.map_or(0, |part| part.first_row);
        let constant_bytes = plan.measure_constants();
        let slices = batches.flat_map(move |batch| match batch {
            Ok(batch) => Vec::from_iter(slice_batch(&batch.rows, constant_bytes).map(Ok)),
            Err(error) => vec![Err(error)],
        });
        Ok(Box::new(slices.map(move |rows| {
            let (rows, first_position) = (rows?, position);
            position += rows.num_rows() as u64;
            plan.convert_batch(rows, first_position)
        })))
    }

    fn read_stored_batches(self, selection: Selection<'_>) -> Result<RawBatches> {
        let all_row_groups = 0..self.get_row_groups().len();
        let row_groups = selection
            .part
            .map_or(all_row_groups, |part| part.row_groups.clone());
        let (schema, names) = (self.metadata.parquet_schema(), selection.column_names);
        let roots = (0..self.fields.len())
            .filter(|&root| names.is_none_or(|names| names.contains(self.fields[root].name())));
        let projection = ProjectionMask::roots(schema, roots);
        let leaves = (0..schema.num_columns()).filter(|&leaf| projection.leaf_included(leaf));
        let leaves = Vec::from_iter(leaves);
        let hints = self.choose_decoded_fields(row_groups.clone(), &leaves)?;
        if names.is_some() && leaves.is_empty() {
            return Ok(Box::new(std::iter::empty()));
        }
        let levels = parquet_to_arrow_field_levels(schema, projection, Some(&hints))
            .map_err(report_invalid)?;
        let file_metadata = self.metadata.metadata().file_metadata();
        let legacy_columns = LegacyColumns::new(file_metadata, &self.fields);
        let source = self.plan_reads(row_groups.clone(), &leaves, selection.is_sample);
        let max_row_count = if selection.is_sample {
            SAMPLE_LIST_COUNT as u64
        } else {
            MAX_BATCH_ROW_COUNT
        };
        let batches = self.read_row_groups(source, row_groups, levels, max_row_count);
        Ok(Box::new(batches.map(move |batch| {
            batch.and_then(|batch| legacy_columns.check_rows(&batch.rows).map(|()| batch))
        })))
    }

    /// `source` is the result of [`Self::plan_reads`] for `row_groups`.
    fn read_row_groups(
        self,
        source: Source,
        row_groups: Range<usize>,
        levels: FieldLevels,
        max_row_count: u64,
    ) -> impl Iterator<Item = Result<RawBatch>> + Send {
        row_groups.enumerate().flat_map(move |(ordinal, index)| {
            let row_group = RowGroupPages {
                source: &source,
                metadata: self.metadata.metadata(),
                row_group: &self.get_row_groups()[index],
                budget: PageBudget::new(self.footer_bytes),
            };
            let started = source.start_row_group(ordinal).map_err(ParquetError::from);
            started
                .and_then(|()| row_group.read_batches(&levels, max_row_count))
                .unwrap_or_else(|error| Box::new(std::iter::once(Err(report_invalid(error)))))
        })
    }

    /// Returns the unit that holds the values of the column `leaf`, or `None` if it is not INT96.
    fn choose_int96_unit(&self, row_groups: Range<usize>, leaf: usize) -> Result<Option<TimeUnit>> {
        let column = self.metadata.parquet_schema().column(leaf);
        if column.physical_type() != PhysicalType::INT96 {
            return Ok(None);
        }
        let source = self.plan_reads(row_groups.clone(), &[leaf], false);
        let mut survey = Int96Survey::default();
        for row_group in self.get_row_groups()[row_groups]
            .iter()
            .filter(|group| group.num_rows() > 0)
        {
            let (budget, row_count) = (PageBudget::default(), row_group.num_rows() as usize);
            let pages =
                BoundedPageReader::new(&source, row_group.column(leaf), row_count, budget.clone());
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
}

/// Splits `rows` so that each slice has room for `constant_bytes` more in each row.
fn slice_batch(rows: &RecordBatch, constant_bytes: u64) -> impl Iterator<Item = RecordBatch> {
    let row_count = rows.num_rows();
    let step = (BATCH_BYTES / constant_bytes.max(1)).max(1) as usize;
    let offsets = (0..row_count).step_by(step);
    offsets.map(move |offset| rows.slice(offset, step.min(row_count - offset)))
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

struct RowGroupPages<'a> {
    source: &'a Source,
    metadata: &'a ParquetMetaData,
    row_group: &'a RowGroupMetaData,
    budget: PageBudget,
}

impl RowGroupPages<'_> {
    fn choose_batch_row_count(&self, max_row_count: u64) -> usize {
        let mut bytes = 0u64;
        for column in self.row_group.columns() {
            let value_bytes = (column.num_values() as u64).saturating_mul(DECODED_VALUE_BYTES);
            bytes = bytes.saturating_add(value_bytes.max(column.uncompressed_size() as u64));
        }
        let row_bytes = (bytes / self.num_rows().max(1) as u64).max(1);
        (BATCH_BYTES / row_bytes).clamp(1, max_row_count) as usize
    }

    fn read_batches(
        self,
        levels: &FieldLevels,
        max_row_count: u64,
    ) -> Result<Box<dyn Iterator<Item = Result<RawBatch>> + Send>, ParquetError> {
        let (expected_row_count, mut row_count) = (self.num_rows(), 0);
        if expected_row_count == 0 {
            return Ok(Box::new(std::iter::empty()));
        }
        let batch_row_count = self.choose_batch_row_count(max_row_count);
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
