//! The rows that a table format, such as Delta Lake or Iceberg, sees in one of its Parquet files.
//!
//! A file may have older names and narrower types than the table, lack its partition columns and the
//! columns that were added later, and hold deleted rows.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{
    Array, ArrayRef, BinaryViewArray, BooleanArray, Decimal128Array, Float64Array, Int64Array,
    RecordBatch, StringViewArray, StructArray, UInt32Array, new_null_array,
};
use arrow_schema::{ArrowError, DataType, Field, FieldRef, Fields};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result};

use super::batches::RawBatch;
use super::conversion::{convert_values, is_convertible};
use super::extra_casts::{list_children, replace_children};
use super::local_times::cast_strictly;
use super::schema_checks::check_unique_names;
use crate::column_type::{canonicalize_type, get_item_type};
use crate::leaves::count_leaves;
use crate::measure_array;

/// The memory of one string, be it null.
const VIEW_BYTES: u64 = 16;

pub struct TableView {
    pub columns: Vec<MappedField>,
    /// Positions count the file's rows from 0.
    pub deleted_positions: RoaringTreemap,
}

/// A column of the table, or a field of one of its structs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MappedField {
    pub name: String,
    /// Finds the field in a file that has field ids.
    pub id: Option<i32>,
    /// Find the field otherwise.
    pub file_names: Vec<String>,
    pub mapped_type: MappedType,
    /// Whether it is an error if a file lacks the field.
    pub is_required: bool,
    /// The value in a file that lacks the field.
    pub default: Option<Constant>,
}

impl MappedField {
    /// Gives every row `value`, whatever the file has.
    pub fn set_constant(&mut self, value: Option<Constant>) {
        (self.id, self.is_required, self.default) = (None, false, value);
        self.file_names.clear();
    }

    fn is_constant(&self) -> bool {
        self.id.is_none() && self.file_names.is_empty()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MappedType {
    /// The notation of a canonical Arrow type that is not nested.
    Leaf(String),
    /// Stored as 16 bytes, and read as text, so that it can be a key.
    Uuid,
    List(Box<Self>),
    Map(Box<[Self; 2]>),
    Struct(Vec<MappedField>),
}

impl MappedType {
    fn to_arrow(&self) -> Result<DataType> {
        Ok(match self {
            Self::Leaf(notation) => notation.parse().map_err(Error::invalid_input)?,
            Self::Uuid => DataType::Utf8View,
            Self::List(item) => DataType::new_list(item.to_arrow()?, true),
            Self::Map(types) => {
                let key = Field::new("key", types[0].to_arrow()?, false);
                let fields = vec![key, Field::new("value", types[1].to_arrow()?, true)];
                DataType::Map(Field::new_struct("entries", fields, false).into(), false)
            }
            Self::Struct(fields) => {
                let convert = |field: &MappedField| {
                    Ok(Field::new(&field.name, field.mapped_type.to_arrow()?, true))
                };
                DataType::Struct(fields.iter().map(convert).collect::<Result<_>>()?)
            }
        })
    }
}

/// A value from a table's metadata, whose type is that of its field.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Constant {
    Boolean(bool),
    /// Also a date or a time, in the units of its type.
    Integer(i64),
    Float(f64),
    /// Unscaled.
    Decimal(i128),
    Text(String),
    Binary(Vec<u8>),
    Uuid(u128),
}

impl Constant {
    /// Returns an array of one row.
    fn to_array(&self, data_type: &DataType) -> Result<ArrayRef, ArrowError> {
        let array: ArrayRef = match self {
            Self::Boolean(value) => Arc::new(BooleanArray::from(vec![*value])),
            Self::Integer(value) => Arc::new(Int64Array::from(vec![*value])),
            Self::Float(value) => Arc::new(Float64Array::from(vec![*value])),
            Self::Decimal(value) => {
                let &DataType::Decimal128(precision, scale) = data_type else {
                    return Err(ArrowError::CastError(format!("{data_type} is no decimal")));
                };
                let values = Decimal128Array::from(vec![*value]);
                Arc::new(values.with_precision_and_scale(precision, scale)?)
            }
            Self::Text(value) => Arc::new(StringViewArray::from(vec![value.as_str()])),
            Self::Binary(value) => {
                let values: ArrayRef = Arc::new(BinaryViewArray::from(vec![&value[..]]));
                return convert_values(&values, values.data_type(), data_type);
            }
            Self::Uuid(value) => Arc::new(StringViewArray::from(vec![format_uuid(*value)])),
        };
        cast_strictly(&array, data_type)
    }
}

fn format_uuid(value: u128) -> String {
    let mut text = format!("{value:032x}");
    for offset in [20, 16, 12, 8] {
        text.insert(offset, '-');
    }
    text
}

/// Turns an array of the file into one of the table's type.
enum Conversion {
    Leaf(DataType),
    Uuid,
    List(Box<Self>),
    Map(Box<[Self; 2]>),
    Struct(Vec<PlannedField>),
}

struct PlannedField {
    name: String,
    source: FieldSource,
}

enum FieldSource {
    /// The name of the field in the file.
    File(String, Conversion),
    /// An array of one row.
    Constant(ArrayRef),
}

/// Returns the bytes that the constants among `fields` add to a row whose lists have one item.
fn measure_constants(fields: &[PlannedField]) -> u64 {
    let sizes = fields.iter().map(|field| match &field.source {
        FieldSource::File(_, conversion) => conversion.measure_constants(),
        FieldSource::Constant(value) => {
            count_leaves(value.data_type()) as u64 * VIEW_BYTES + measure_array(value)
        }
    });
    sizes.sum()
}

fn parse_field_id(field: &Field) -> Option<i32> {
    field
        .metadata()
        .get(PARQUET_FIELD_ID_META_KEY)?
        .parse()
        .ok()
}

/// Finds each of `fields` among `file_fields`.
fn plan_fields(fields: &[MappedField], file_fields: &Fields) -> Result<Vec<PlannedField>> {
    check_unique_names(file_fields)?;
    let ids = file_fields
        .iter()
        .map(|field| parse_field_id(field).zip(Some(field)));
    let fields_by_id: HashMap<i32, &FieldRef> = ids.flatten().collect();
    if fields_by_id.is_empty()
        && fields.iter().any(|field| field.id.is_some())
        && fields.iter().all(|field| field.file_names.is_empty())
    {
        return Err(Error::invalid_input(
            "the file has no field ids, and the table has no name mapping",
        ));
    }
    let find_by_name = |name: &String| {
        let lowercase = name.to_lowercase();
        let find_any_case = || {
            file_fields
                .iter()
                .find(|it| it.name().to_lowercase() == lowercase)
        };
        let exact = file_fields.find(name).map(|(_, field)| field);
        // Names that differ only in case are one column in Delta Lake, whose fields have no ids here.
        exact.or_else(|| {
            fields
                .iter()
                .all(|it| it.id.is_none())
                .then(find_any_case)?
        })
    };
    let plan_field = |field: &MappedField| {
        let file_field = match field.id {
            Some(id) if !fields_by_id.is_empty() => fields_by_id.get(&id).copied(),
            _ => field.file_names.iter().find_map(find_by_name),
        };
        if let Some(file_field) = file_field {
            let conversion = plan_conversion(&field.mapped_type, file_field.data_type())?;
            return Ok(FieldSource::File(file_field.name().clone(), conversion));
        }
        if field.is_required {
            return Err(Error::invalid_input(
                "it is required, but the file lacks it",
            ));
        }
        let data_type = field.mapped_type.to_arrow()?;
        Ok(FieldSource::Constant(match &field.default {
            Some(value) => value.to_array(&data_type).map_err(|_| {
                // Arrow's error may quote the value.
                Error::invalid_input(format!(
                    "its partition or default value is not of type {data_type}"
                ))
            })?,
            None => new_null_array(&data_type, 1),
        }))
    };
    let planned = fields.iter().map(|field| {
        let name = field.name.clone();
        let source = plan_field(field).map_err(|it| it.with_context(format!("column {name:?}")))?;
        Ok(PlannedField { name, source })
    });
    planned.collect()
}

fn plan_conversion(mapped_type: &MappedType, file_type: &DataType) -> Result<Conversion> {
    use DataType::*;
    let target = mapped_type.to_arrow()?;
    let is_leaf_convertible = || match (canonicalize_type(file_type, &Null), &target) {
        // INT96 has no zone, and some writers do not mark strings.
        (Ok(Timestamp(..)), Timestamp(..)) | (Ok(BinaryView), Utf8View) => true,
        (Ok(source), _) => is_convertible(&source, &target),
        (Err(_), _) => false,
    };
    Ok(match (mapped_type, file_type) {
        (_, Null) | (MappedType::Uuid, Utf8) => Conversion::Leaf(target),
        (MappedType::Leaf(_), _) if is_leaf_convertible() => Conversion::Leaf(target),
        (MappedType::Uuid, FixedSizeBinary(16)) => Conversion::Uuid,
        (MappedType::List(item), List(file_item)) => {
            Conversion::List(plan_conversion(item, file_item.data_type())?.into())
        }
        (MappedType::Map(types), Map(entries, _))
            if let Struct(pair) = entries.data_type()
                && pair.len() == 2 =>
        {
            let [key, value] = [0, 1].map(|it| plan_conversion(&types[it], pair[it].data_type()));
            Conversion::Map([key?, value?].into())
        }
        (MappedType::Struct(fields), Struct(file_fields)) => {
            Conversion::Struct(plan_fields(fields, file_fields)?)
        }
        _ => {
            return Err(Error::invalid_input(format!(
                "the file has type {file_type}, but its table has {target}"
            )));
        }
    })
}

impl Conversion {
    fn measure_constants(&self) -> u64 {
        match self {
            Self::Leaf(_) | Self::Uuid => 0,
            Self::List(item) => item.measure_constants(),
            Self::Map(conversions) => conversions.iter().map(Self::measure_constants).sum(),
            Self::Struct(fields) => measure_constants(fields),
        }
    }

    fn convert_array(&self, array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        let mismatch = || ArrowError::CastError(format!("unexpected {}", array.data_type()));
        let get_child = || list_children(array).pop().ok_or_else(mismatch);
        match self {
            Self::Leaf(target) => {
                let source = canonicalize_type(array.data_type(), &DataType::Null);
                convert_values(array, &source.map_err(|_| mismatch())?, target)
            }
            Self::Uuid => {
                let values = array.as_fixed_size_binary_opt().ok_or_else(mismatch)?;
                let format = |bytes: &[u8]| Some(u128::from_be_bytes(bytes.try_into().ok()?));
                let texts = values.iter().map(|bytes| format(bytes?).map(format_uuid));
                Ok(Arc::new(StringViewArray::from_iter(texts)))
            }
            Self::List(item) => replace_children(array, &[item.convert_array(&get_child()?)?]),
            Self::Map(conversions) => {
                let map = array.as_map_opt().ok_or_else(mismatch)?;
                let keys = conversions[0].convert_array(map.keys())?;
                let values = conversions[1].convert_array(map.values())?;
                replace_children(array, &[replace_children(map.entries(), &[keys, values])?])
            }
            Self::Struct(fields) => {
                let structs = array.as_struct_opt().ok_or_else(mismatch)?;
                Ok(Arc::new(convert_struct(fields, structs)?))
            }
        }
    }
}

fn convert_struct(fields: &[PlannedField], array: &StructArray) -> Result<StructArray, ArrowError> {
    let names = array.column_names().into_iter();
    let children: HashMap<&str, &ArrayRef> = names.zip(array.columns()).collect();
    let (mut arrow_fields, mut columns) = (Vec::new(), Vec::new());
    for PlannedField { name, source } in fields {
        let column = match source {
            FieldSource::Constant(value) => {
                arrow_select::take::take(value, &UInt32Array::from_value(0, array.len()), None)?
            }
            FieldSource::File(file_name, conversion) => {
                let child = children.get(file_name.as_str());
                let converted = child.map(|child| conversion.convert_array(child).ok());
                // Arrow's error may quote a value.
                converted.flatten().ok_or_else(|| {
                    ArrowError::CastError(format!("the table's type of {name:?} lacks a value"))
                })?
            }
        };
        arrow_fields.push(Field::new(name, column.data_type().clone(), true));
        columns.push(column);
    }
    let nulls = array.nulls().cloned();
    StructArray::try_new_with_length(arrow_fields.into(), columns, nulls, array.len())
}

/// How some columns of a view follow from one file.
pub(super) struct ViewPlan {
    view: Arc<TableView>,
    columns: Vec<PlannedField>,
}

impl ViewPlan {
    /// `file_fields` have the field ids and the types of Parquet. `names` selects columns of `view`.
    pub fn new(
        view: &Arc<TableView>,
        file_fields: &Fields,
        names: Option<&[String]>,
    ) -> Result<Self> {
        let mut columns = plan_fields(&view.columns, file_fields)?;
        columns.retain(|column| names.is_none_or(|names| names.contains(&column.name)));
        for column in &mut columns {
            // Nulls without a type leave it to a later file whether the column holds vectors.
            if let FieldSource::Constant(value) = &mut column.source
                && get_item_type(value.data_type()).is_some_and(DataType::is_floating)
            {
                *value = new_null_array(&DataType::Null, 1);
            }
        }
        Ok(Self {
            view: view.clone(),
            columns,
        })
    }

    /// Returns the columns to read. Even constants need one, which gives the number of rows.
    pub fn list_file_names(&self, file_fields: &Fields) -> Vec<String> {
        let mut names = Vec::from_iter(self.columns.iter().filter_map(|it| match &it.source {
            FieldSource::File(name, _) => Some(name.clone()),
            FieldSource::Constant(_) => None,
        }));
        if names.is_empty() && !self.columns.is_empty() {
            names.extend(file_fields.first().map(|field| field.name().clone()));
        }
        names
    }

    /// Returns the bytes of each row that the size of the file does not show.
    pub fn measure_constants(&self) -> u64 {
        measure_constants(&self.columns)
    }

    /// Returns the columns that the file lacks, and that have neither a default nor a partition's value.
    pub fn list_absent_columns(&self) -> impl Iterator<Item = &String> {
        let constants = self
            .columns
            .iter()
            .filter(|it| matches!(it.source, FieldSource::Constant(_)));
        constants.map(|column| &column.name).filter(|name| {
            let mut columns = self.view.columns.iter();
            columns.any(|it| it.name == **name && it.default.is_none() && !it.is_constant())
        })
    }

    /// `rows` are consecutive ones of the file, from `first_position` on.
    pub fn convert_batch(&self, mut rows: RecordBatch, first_position: u64) -> Result<RawBatch> {
        let positions = first_position..first_position + rows.num_rows() as u64;
        let (deleted, mut row_indexes) = (&self.view.deleted_positions, Vec::new());
        if !deleted.is_empty() {
            let is_live = Vec::from_iter(positions.clone().map(|it| !deleted.contains(it)));
            row_indexes.extend(
                positions
                    .zip(&is_live)
                    .filter_map(|(it, live)| live.then_some(it)),
            );
            rows = arrow_select::filter::filter_record_batch(&rows, &is_live.into())
                .map_err(Error::internal)?;
        }
        let converted = convert_struct(&self.columns, &rows.into());
        Ok(RawBatch {
            row_indexes,
            ..RecordBatch::from(converted.map_err(Error::invalid_input)?).into()
        })
    }
}
