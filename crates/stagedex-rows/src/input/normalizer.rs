//! Validates decoded batches against a table's schema, and converts them to its types.

use arrow_array::{Array, ArrayRef, RecordBatch, new_null_array};
use arrow_buffer::BooleanBuffer;
use arrow_schema::{DataType, Field, Fields, SchemaRef};
use stagedex_core::{Error, Result, Schema};

use super::batches::{InputPart, MAX_BATCH_BYTES, RawBatch, RawBatches, check_row_size};
use super::conversion::{convert_column, is_convertible};
use super::descriptor::Input;
use super::expansion::TOTAL_LIMIT;
use super::format::InputFormat;
use super::omissions::{Omissions, PartialRows, find_field_values};
use super::schema_checks::{check_unique_field_names, check_unique_names};
use super::schema_inference::{create_dimension_error, is_pandas_index};
use super::value_errors::{ValueError, format_location};
use super::vectors::ConversionRules;
use crate::array_size::{measure_array, measure_null};
use crate::column_type::{canonicalize_type, get_item_type};
use crate::{create_arrow_schema, format_column_type};

const MAX_BATCH_ROW_COUNT: u64 = 8192;
/// The slots of null vectors, and of the flat columns that an update or an upsert omits, cost little
/// more than zeroing them. So only this fraction of them counts against [`TOTAL_LIMIT`].
const NULL_COLUMN_DIVISOR: u64 = 64;
/// Other extension types are stored as their storage types, which hold their values.
const PANDAS_PERIOD: &str = "pandas.period";

/// Whether an input may lack a column of the table that is not optional.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum MissingColumns {
    Refuse,
    Allow,
}

/// Where a table's column is in the input.
struct SourceColumn {
    /// `None` for a column of nulls.
    index: Option<usize>,
    canonical_type: DataType,
    /// Present if the type does not fit the table's column, so that only nulls are valid.
    type_error: Option<Error>,
}

pub(super) struct Normalizer {
    batches: RawBatches,
    schema: Schema,
    arrow_schema: SchemaRef,
    missing_columns: MissingColumns,
    format: InputFormat,
    /// For each column of `schema`.
    rules: Vec<ConversionRules>,
    /// Empty until the first row, since an input without rows may have any columns.
    sources: Vec<SourceColumn>,
    /// The current batch, and the index in it of the next row.
    current: Option<(RawBatch, usize)>,
    next_row: u64,
    max_row_count: usize,
    input_bytes: u64,
    decoded_bytes: u64,
}

impl Normalizer {
    pub fn new(
        batches: RawBatches,
        schema: &Schema,
        missing_columns: MissingColumns,
        input: &Input,
        part: &InputPart,
    ) -> Result<Self> {
        let arrow_schema = create_arrow_schema(schema)?;
        // A null takes no room in the input, but a whole slot after conversion.
        let fields = arrow_schema.fields().iter();
        let slot_bytes = fields.map(|field| measure_null(field.data_type()).max(16));
        let max_row_count = MAX_BATCH_BYTES / slot_bytes.sum::<u64>().max(1);
        let rules = schema.columns.iter().map(|column| ConversionRules {
            quotes_values: !input.is_imported(),
            requires_exact_vectors: input.exact_vector_names.contains(&column.name),
            is_declared_list: input.view.is_some(),
        });
        Ok(Self {
            batches,
            schema: schema.clone(),
            arrow_schema,
            missing_columns,
            format: input.format,
            rules: rules.collect(),
            sources: Vec::new(),
            current: None,
            next_row: part.first_row,
            max_row_count: max_row_count.clamp(1, MAX_BATCH_ROW_COUNT) as usize,
            input_bytes: part.stored_bytes.min(input.source.len()),
            decoded_bytes: 0,
        })
    }

    pub fn read_batch(&mut self) -> Result<Option<PartialRows>> {
        let (raw, start) = loop {
            match self.current.take() {
                Some((raw, start)) if start < raw.rows.num_rows() => break (raw, start),
                _ => match self.batches.next().transpose()? {
                    Some(raw) => self.current = Some((raw, 0)),
                    None => return Ok(None),
                },
            }
        };
        if self.sources.is_empty() {
            self.sources = match_columns(
                raw.rows.schema_ref().fields(),
                &self.schema,
                self.missing_columns,
                self.format,
            )?;
        }
        let locate = |row: usize, column: Option<&str>| {
            let line_number = raw.line_numbers.get(start + row).copied();
            let row_index = raw.row_indexes.get(start + row).copied();
            format_location(
                row_index.unwrap_or(self.next_row + row as u64),
                line_number,
                column,
            )
        };
        let arrays = self.slice_columns(&raw.rows, start);
        let arrays = arrays.map_err(|error| error.with_context(locate(0, None)))?;
        let mut columns = Vec::with_capacity(arrays.len());
        for (((array, source), &rules), field) in arrays
            .iter()
            .zip(&self.sources)
            .zip(&self.rules)
            .zip(self.arrow_schema.fields())
        {
            if let Some(error) = &source.type_error
                && array.logical_null_count() < array.len()
            {
                return Err(error
                    .clone()
                    .with_context(format!("column {:?}", field.name())));
            }
            let mut converted =
                convert_column(array, &source.canonical_type, field.data_type(), rules);
            if *field.name() == self.schema.key {
                converted = converted.and_then(check_keys);
            }
            let converted = converted.map_err(|ValueError { row, message }| {
                Error::invalid_input(message).with_context(locate(row, Some(field.name())))
            })?;
            let has_cheap_nulls = match field.data_type() {
                DataType::FixedSizeList(..) => true,
                DataType::Struct(_) => false,
                _ => self.missing_columns == MissingColumns::Allow,
            };
            self.decoded_bytes += if has_cheap_nulls && converted.null_count() == converted.len() {
                measure_array(&converted).div_ceil(NULL_COLUMN_DIVISOR)
            } else {
                measure_array(&converted)
            };
            columns.push(converted);
        }
        TOTAL_LIMIT.check_size(self.input_bytes, self.decoded_bytes)?;
        let batch = RecordBatch::try_new(self.arrow_schema.clone(), columns);
        let batch = batch.map_err(Error::internal)?;
        self.next_row += batch.num_rows() as u64;
        let omissions = self.find_omissions(&raw.omissions, start, &batch);
        self.current = Some((raw, start + batch.num_rows()));
        Ok(Some(PartialRows {
            rows: batch,
            omissions,
        }))
    }

    /// `rows` begin at the row `start` of the batch that `marked` describes.
    fn find_omissions(&self, marked: &Omissions, start: usize, rows: &RecordBatch) -> Omissions {
        let columns = self
            .schema
            .columns
            .iter()
            .zip(&self.sources)
            .zip(rows.columns());
        let mut omissions = Omissions::new();
        for ((column, source), values) in columns {
            let column_path = vec![column.name.clone()];
            if source.index.is_none() {
                omissions.insert(column_path, BooleanBuffer::new_set(values.len()));
                continue;
            }
            let markers = marked.range(column_path..);
            for (path, is_marked) in markers.take_while(|(path, _)| path[0] == column.name) {
                if let Some(nulls) =
                    find_field_values(values, &path[1..]).and_then(Array::logical_nulls)
                {
                    let is_omitted = &is_marked.slice(start, values.len()) & &!nulls.inner();
                    omissions.insert(path.clone(), is_omitted);
                }
            }
        }
        omissions.retain(|_, is_omitted| is_omitted.count_set_bits() > 0);
        omissions
    }

    /// Returns, in schema order, as many rows from `start` on as fit in one batch.
    fn slice_columns(&self, rows: &RecordBatch, start: usize) -> Result<Vec<ArrayRef>> {
        let mut row_count = self.max_row_count.min(rows.num_rows() - start);
        loop {
            let slice_column = |source: &SourceColumn| match source.index {
                Some(index) => rows.column(index).slice(start, row_count),
                None => new_null_array(&DataType::Null, row_count),
            };
            let arrays: Vec<_> = self.sources.iter().map(slice_column).collect();
            let sizes = arrays.iter().map(|array| measure_array(array));
            let bytes = sizes.fold(0, u64::saturating_add);
            if bytes <= MAX_BATCH_BYTES {
                return Ok(arrays);
            }
            if row_count == 1 {
                return check_row_size(bytes).map(|()| arrays);
            }
            row_count /= 2;
        }
    }
}

fn check_keys(keys: ArrayRef) -> Result<ArrayRef, ValueError> {
    match keys
        .nulls()
        .and_then(|nulls| nulls.iter().position(|is_valid| !is_valid))
    {
        Some(row) => Err(ValueError {
            row,
            message: "the key is null or missing".into(),
        }),
        None => Ok(keys),
    }
}

/// Finds each column of `schema` among `fields`, and refuses fields that would be lost.
fn match_columns(
    fields: &Fields,
    schema: &Schema,
    missing_columns: MissingColumns,
    format: InputFormat,
) -> Result<Vec<SourceColumn>> {
    check_unique_names(fields)?;
    for field in fields.iter().filter(|field| !is_pandas_index(field)) {
        schema.find_column(field.name())?;
    }
    let match_column = |column: &stagedex_core::Column| {
        let column_type = stagedex_index::get_arrow_type(&column.column_type)?;
        let Some((index, field)) = fields.find(&column.name) else {
            let may_be_missing =
                missing_columns == MissingColumns::Allow && column.name != schema.key;
            if may_be_missing
                || column.is_optional
                || is_pandas_index(&Field::new(&column.name, column_type, true))
            {
                return Ok(SourceColumn {
                    index: None,
                    canonical_type: DataType::Null,
                    type_error: None,
                });
            }
            return Err(Error::invalid_input(
                "the table has this column, but the input does not",
            ));
        };
        if has_pandas_period(field) {
            return Err(Error::invalid_input(format!(
                "type {PANDAS_PERIOD} is not supported, because its values are ordinals without \
                 their frequency; convert them with to_timestamp()"
            )));
        }
        let canonical_type = canonicalize_type(field.data_type(), &DataType::Null)?;
        let has_floats = get_item_type(&canonical_type).is_some_and(DataType::is_floating);
        let type_error = if column.takes_any_type() && has_floats {
            Some(create_dimension_error())
        } else if !is_convertible(&canonical_type, &column_type) {
            let (actual, expected) = (field.data_type(), format_column_type(&column.column_type));
            let message = format!("the type is {actual}, expected {expected}");
            Some(Error::invalid_input(message))
        } else if format.is_text() {
            // An earlier release could create such a column, whose fields JSON cannot tell apart.
            check_unique_field_names(&column_type).err()
        } else {
            None
        };
        if type_error.is_some() {
            return Ok(SourceColumn {
                index: Some(index),
                canonical_type: DataType::Null,
                type_error,
            });
        }
        Ok(SourceColumn {
            index: Some(index),
            canonical_type,
            type_error: None,
        })
    };
    let columns = schema.columns.iter().map(|column| {
        match_column(column)
            .map_err(|error| error.with_context(format!("column {:?}", column.name)))
    });
    columns.collect()
}

fn has_pandas_period(field: &Field) -> bool {
    use DataType::*;
    match field.data_type() {
        List(child) | LargeList(child) | FixedSizeList(child, _) | Map(child, _) => {
            has_pandas_period(child)
        }
        Struct(children) => children.iter().any(|child| has_pandas_period(child)),
        _ => field.extension_type_name() == Some(PANDAS_PERIOD),
    }
}
