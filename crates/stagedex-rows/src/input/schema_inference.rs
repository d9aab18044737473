//! Derives a table's schema from the first input that has rows.

use std::iter::once;

use arrow_array::cast::AsArray;
use arrow_array::types::Float64Type;
use arrow_array::{Array, new_empty_array};
use arrow_schema::{DataType, Field, FieldRef, Fields};
use parquet::arrow::ArrowSchemaConverter;
use stagedex_core::{ColumnType, Error, Result, Schema, VectorElementType};
use stagedex_index::get_arrow_type;
use stagedex_index::time_text::has_invalid_offset;

use super::batches::RawBatch;
use super::descriptor::Input;
use super::embeddings::{ListSample, create_vector_type, is_embedding_name};
use super::ipc;
use super::json_times::TimeParts;
use super::parquet_file::{ParquetFile, Selection};
use super::precision::get_decimal_scale;
use super::schema_checks::{check_unique_field_names, check_unique_names, create_schema};
use super::spark_vectors::{find_dimension, is_spark_vector};
use super::time_survey::is_narrow_time;
use super::vectors::ListRows;
use super::widening::has_int64_leaf;
use crate::column_type::{MAX_DIMENSION, canonicalize_type, get_item_type};
use crate::convert_to_json;
use crate::leaves::{list_child_types, map_leaf_types, visit_leaves};

const PANDAS_INDEX_NAME: &str = "__index_level_0__";

/// The metadata key of a field whose type a client inferred. The Python client sets it for dicts.
const INFERRED_TYPE_KEY: &str = "stagedex:inferred";

pub(super) fn is_inferred(field: &Field) -> bool {
    field.metadata().contains_key(INFERRED_TYPE_KEY)
}

/// Whether `field` is pandas' unnamed integer index, which only filtered or shuffled frames have
/// unless it holds data. The first append stores it. In later ones it is optional, and it is ignored
/// if the table lacks it.
pub(super) fn is_pandas_index(field: &Field) -> bool {
    field.name() == PANDAS_INDEX_NAME && field.data_type().is_integer()
}

/// A column of an Arrow or Parquet input.
pub(super) struct InputColumn {
    pub field: FieldRef,
    /// Present for a list that may hold embeddings.
    sample: Option<ListSample>,
    /// The dimension of the first value of a column of Spark's vectors.
    spark_dimension: Option<usize>,
    /// For each leaf. Present for an inferred string that has held only times.
    time_parts: Vec<Option<TimeParts>>,
}

impl InputColumn {
    pub fn new(field: &FieldRef) -> Self {
        let is_candidate = get_item_type(field.data_type())
            .is_some_and(|item| item.is_floating() || (item.is_integer() && is_inferred(field)));
        let mut time_parts = Vec::new();
        map_leaf_types(field.data_type(), &mut |leaf| {
            time_parts
                .push((is_inferred(field) && *leaf == DataType::Utf8).then(TimeParts::default));
            leaf.clone()
        });
        Self {
            field: field.clone(),
            spark_dimension: None,
            time_parts,
            sample: is_candidate.then(ListSample::default),
        }
    }

    fn is_narrow(&self) -> bool {
        matches!(
            get_item_type(self.field.data_type()),
            Some(DataType::Float16 | DataType::Float32)
        )
    }

    /// Returns the dimension of a column whose type and name already make it a vector.
    fn get_declared_dimension(&self) -> Option<usize> {
        let &DataType::FixedSizeList(_, length) = self.field.data_type() else {
            return None;
        };
        (self.is_narrow() || is_embedding_name(self.field.name())).then_some(length as usize)
    }

    fn needs_rows(&self) -> bool {
        let needs_lists =
            |sample: &ListSample| sample.needs_lists(self.field.name(), self.is_narrow());
        let needs_lists = self.get_declared_dimension().is_none()
            && self.sample.as_ref().is_some_and(needs_lists);
        let needs_dimension =
            self.spark_dimension.is_none() && is_spark_vector(self.field.data_type());
        needs_lists || needs_dimension || self.time_parts.iter().any(Option::is_some)
    }

    pub fn add_rows(&mut self, array: &dyn Array) -> Result<()> {
        visit_leaves(array, self.field.data_type(), 0, &mut |index, values| {
            if let (Some(parts), Some(texts)) =
                (self.time_parts[index], values.as_string_opt::<i32>())
            {
                self.time_parts[index] =
                    texts.iter().flatten().try_fold(parts, TimeParts::add_text);
            }
        });
        if self.spark_dimension.is_none() && is_spark_vector(array.data_type()) {
            self.spark_dimension =
                (0..array.len()).find_map(|row| find_dimension(array.as_struct(), row));
        }
        let is_narrow = self.is_narrow();
        let Some(sample) = &mut self.sample else {
            return Ok(());
        };
        for row in (0..array.len()).filter(|&row| array.is_valid(row)) {
            if !sample.needs_lists(self.field.name(), is_narrow) {
                break;
            }
            let values = arrow_cast::cast(&ListRows(array).get_list(row), &DataType::Float64);
            sample.add_list(
                values
                    .map_err(Error::internal)?
                    .as_primitive::<Float64Type>()
                    .iter(),
            );
        }
        Ok(())
    }

    /// Whether the column may hold vectors, but has none that shows their dimension.
    pub fn lacks_dimension(&self) -> bool {
        self.sample.as_ref().is_some_and(|it| !it.has_values()) && self.infer_type().is_err()
    }

    pub fn infer_type(&self) -> Result<ColumnType> {
        let (name, data_type) = (self.field.name(), self.field.data_type());
        if let Some(dimension @ 1..=MAX_DIMENSION) = self.spark_dimension {
            return create_vector_type(dimension, VectorElementType::Float32);
        }
        let Some(sample) = &self.sample else {
            let mut time_parts = self.time_parts.iter().copied();
            time_parts
                .clone()
                .flatten()
                .try_for_each(|parts| parts.check_empty_text(name))?;
            let data_type = map_leaf_types(data_type, &mut |leaf| {
                let parts = time_parts.next().flatten();
                parts.map_or_else(|| leaf.clone(), TimeParts::get_arrow_type)
            });
            return create_column_type(name, &data_type);
        };
        let dimension = self.get_declared_dimension();
        if let Some(dimension) = dimension.or_else(|| sample.find_dimension(name, self.is_narrow()))
        {
            let element_type = match get_item_type(data_type) {
                Some(DataType::Float16) => VectorElementType::Float16,
                _ => VectorElementType::Float32,
            };
            return create_vector_type(dimension, element_type)
                .map_err(|error| error.with_context(format!("column {name:?}")));
        }
        if !sample.has_values() && (self.is_narrow() || is_embedding_name(name)) {
            return Err(create_dimension_error().with_context(format!("column {name:?}")));
        }
        create_column_type(name, data_type)
    }
}

pub(super) fn create_dimension_error() -> Error {
    Error::invalid_input(
        "every vector is null or empty, so the dimension is unknown; include one vector in the \
         first append, or create the table with a schema",
    )
}

/// Whether `field` has the type `Null`, or is a list of it.
pub(super) fn is_untyped(field: &Field) -> bool {
    get_item_type(field.data_type())
        .unwrap_or(field.data_type())
        .is_null()
}

/// Returns `None` if `input` has no rows.
pub(super) fn infer_stream_schema(input: &Input, key: &str) -> Result<Option<Schema>> {
    let is_empty = |batch: &Result<RawBatch>| matches!(batch, Ok(it) if it.rows.num_rows() == 0);
    let mut batches = ipc::read_batches(&input.source).skip_while(is_empty);
    let Some(first) = batches.next().transpose()? else {
        return Ok(None);
    };
    let columns = create_columns(first.rows.schema_ref().fields(), key)?;
    infer_schema(columns, once(Ok(first)).chain(batches), input, key).map(Some)
}

/// Like [`infer_stream_schema`], but reads only the columns whose values matter.
pub(super) fn infer_parquet_schema(input: &Input, key: &str) -> Result<Option<Schema>> {
    let file = ParquetFile::open(input)?;
    let Some(fields) = file.read_fields()? else {
        return Ok(None);
    };
    let columns = create_columns(&fields, key)?;
    let sampled = columns.iter().filter(|column| column.needs_rows());
    let names = Vec::from_iter(sampled.map(|column| column.field.name().clone()));
    let batches = file.read_batches(Selection {
        part: None,
        column_names: Some(&names),
        is_sample: true,
    })?;
    infer_schema(columns, batches, input, key).map(Some)
}

fn create_columns(fields: &Fields, key: &str) -> Result<Vec<InputColumn>> {
    check_unique_names(fields)?;
    let create_column = |field: &FieldRef| {
        let mut column = InputColumn::new(field);
        if field.name() == key {
            column.time_parts.fill(None);
            // Snowflake and Oracle export every integer as a decimal.
            if get_decimal_scale(field.data_type()) == Some(0) {
                column.field = Field::clone(field).with_data_type(DataType::Int64).into();
            }
        }
        column
    };
    Ok(fields.iter().map(create_column).collect())
}

/// Reads only as far as the lists that decide whether a column is a vector, and the first ordinary
/// text of each inferred string.
fn infer_schema(
    mut columns: Vec<InputColumn>,
    mut batches: impl Iterator<Item = Result<RawBatch>>,
    input: &Input,
    key: &str,
) -> Result<Schema> {
    while columns.iter().any(InputColumn::needs_rows)
        && let Some(batch) = batches.next().transpose()?
    {
        for column in columns.iter_mut().filter(|column| column.needs_rows()) {
            if let Some(array) = batch.rows.column_by_name(column.field.name()) {
                column.add_rows(array)?;
            }
        }
    }
    // If all vectors of an imported object are null or empty, another object decides their dimension.
    for column in columns.iter_mut().filter(|_| input.is_imported()) {
        if column.lacks_dimension() {
            *column =
                InputColumn::new(&Field::new(column.field.name(), DataType::Null, true).into());
        }
    }
    let types = columns
        .iter()
        .map(|column| Ok((column.field.name().clone(), column.infer_type()?)));
    let mut schema = create_schema(types.collect::<Result<_>>()?, key)?;
    for (column, InputColumn { field, .. }) in schema.columns.iter_mut().zip(&columns) {
        // The survey of untyped columns then decides whether text can widen.
        let may_widen =
            column.column_type == ColumnType::Text || has_wider_type(&column.column_type)?;
        column.can_widen =
            column.name != key && (is_untyped(field) || (is_inferred(field) && may_widen));
    }
    Ok(schema)
}

/// Whether later values may need a wider type than the inferred `column_type`.
pub(super) fn has_wider_type(column_type: &ColumnType) -> Result<bool> {
    let data_type = get_arrow_type(column_type)?;
    Ok(has_int64_leaf(&data_type) || is_narrow_time(&data_type))
}

/// Returns the type of a column that is not a vector. Untyped nulls become text.
pub(super) fn create_column_type(name: &str, data_type: &DataType) -> Result<ColumnType> {
    let add_name = |error: Error| error.with_context(format!("column {name:?}"));
    let canonical = canonicalize_type(data_type, &DataType::Utf8View).map_err(add_name)?;
    if canonical == DataType::Utf8View {
        return Ok(ColumnType::Text);
    }
    check_unique_field_names(&canonical).map_err(add_name)?;
    // A manifest stores the type as text, a fragment its values as Parquet, and a query as JSON.
    let arrow_schema = arrow_schema::Schema::new(vec![Field::new(name, canonical.clone(), true)]);
    let notation = canonical.to_string();
    if notation
        .parse::<DataType>()
        .is_ok_and(|parsed| parsed == canonical)
        && ArrowSchemaConverter::new().convert(&arrow_schema).is_ok()
        && !has_invalid_zone(&canonical)
        && convert_to_json(&new_empty_array(&canonical)).is_ok()
    {
        return Ok(ColumnType::Arrow(notation));
    }
    Err(add_name(Error::invalid_input(format!(
        "type {data_type} is not supported"
    ))))
}

fn has_invalid_zone(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(zone)) if has_invalid_offset(zone))
        || list_child_types(data_type).any(has_invalid_zone)
}
