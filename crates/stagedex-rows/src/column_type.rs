//! The canonical spelling of each Arrow type that a table can hold.

use std::sync::Arc;

use arrow_schema::{DataType, Field, FieldRef, Fields, SchemaRef};
use stagedex_core::{ColumnType, Error, Result, Schema};
use stagedex_index::get_arrow_type;

use crate::leaves::map_leaf_types;

pub(crate) const MAX_NESTING_DEPTH: usize = 16;
pub(crate) const MAX_DIMENSION: usize = 65_536;

/// Returns the Arrow schema of decoded rows. Every field is nullable.
pub fn create_arrow_schema(schema: &Schema) -> Result<SchemaRef> {
    let fields = schema.columns.iter().map(|column| {
        let data_type = get_arrow_type(&column.column_type)?;
        Ok(Field::new(&column.name, data_type, true))
    });
    let fields: Fields = fields.collect::<Result<_>>()?;
    Ok(Arc::new(arrow_schema::Schema::new(fields)))
}

/// Returns the name of `column_type` for users, such as `Text`, `Vector(64)` or `Int64`.
pub fn format_column_type(column_type: &ColumnType) -> String {
    match column_type {
        ColumnType::Text => "Text".into(),
        ColumnType::Vector { dimension, .. } => format!("Vector({dimension})"),
        ColumnType::Arrow(name) => name.clone(),
    }
}

/// Whether `data_type` is a date or a timestamp.
pub(crate) fn is_instant_type(data_type: &DataType) -> bool {
    matches!(
        data_type,
        DataType::Date32 | DataType::Date64 | DataType::Timestamp(..)
    )
}

/// Returns the item type of any kind of list.
pub(crate) fn get_item_type(data_type: &DataType) -> Option<&DataType> {
    match data_type {
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            Some(item.data_type())
        }
        _ => None,
    }
}

/// Removes what differs between writers of the same values: offset widths, dictionaries,
/// nullability and the names of list items. The type `Null` becomes `null_type`.
pub(crate) fn canonicalize_type(data_type: &DataType, null_type: &DataType) -> Result<DataType> {
    canonicalize_nested_type(data_type, null_type, 0)
}

fn canonicalize_nested_type(
    data_type: &DataType,
    null_type: &DataType,
    depth: usize,
) -> Result<DataType> {
    use DataType::*;
    if depth > MAX_NESTING_DEPTH {
        let message = format!("the type is nested more than {MAX_NESTING_DEPTH} levels deep");
        return Err(Error::invalid_input(message));
    }
    let unsupported = || Error::invalid_input(format!("type {data_type} is not supported"));
    let convert_child = |name: &str, child: &FieldRef| -> Result<Field> {
        let child_type = canonicalize_nested_type(child.data_type(), null_type, depth + 1)?;
        Ok(Field::new(name, child_type, true))
    };
    Ok(match data_type {
        Null => null_type.clone(),
        Utf8 | LargeUtf8 | Utf8View => Utf8View,
        Binary | LargeBinary | BinaryView => BinaryView,
        Dictionary(_, values) if !values.is_nested() => {
            canonicalize_nested_type(values, null_type, depth + 1)?
        }
        List(item) | LargeList(item) | FixedSizeList(item, _) => {
            List(convert_child(Field::LIST_FIELD_DEFAULT_NAME, item)?.into())
        }
        Struct(fields) if !fields.is_empty() => {
            let fields = fields
                .iter()
                .map(|field| convert_child(field.name(), field));
            Struct(fields.collect::<Result<_>>()?)
        }
        Map(entries, _) => match entries.data_type() {
            Struct(fields) if fields.len() == 2 => {
                let key = convert_child("key", &fields[0])?.with_nullable(false);
                let fields = vec![key, convert_child("value", &fields[1])?];
                Map(Field::new_struct("entries", fields, false).into(), false)
            }
            _ => return Err(unsupported()),
        },
        Interval(_) => return Err(unsupported()),
        Boolean | FixedSizeBinary(1..=1024) => data_type.clone(),
        _ if data_type.is_primitive() => data_type.clone(),
        _ => return Err(unsupported()),
    })
}

/// Returns the type to declare to other Arrow readers, many of which do not support views.
pub fn replace_view_types(data_type: &DataType) -> DataType {
    map_leaf_types(data_type, &mut |leaf| match leaf {
        DataType::Utf8View => DataType::Utf8,
        DataType::BinaryView => DataType::Binary,
        other => other.clone(),
    })
}

/// Returns the type of the entry `name` of an object, if `data_type` is a map or has that field.
pub(crate) fn get_entry_type<'a>(data_type: &'a DataType, name: &str) -> Option<&'a DataType> {
    match data_type {
        DataType::Struct(fields) => Some(fields.find(name)?.1.data_type()),
        DataType::Map(pair, _) => match pair.data_type() {
            DataType::Struct(fields) => Some(fields.last()?.data_type()),
            _ => None,
        },
        _ => None,
    }
}
