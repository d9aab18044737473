//! Translates the fields and the values of Iceberg's metadata.

use std::collections::HashMap;

use arrow_schema::{DataType, TimeUnit};
use iceberg::spec::{
    Literal, MappedField as NameEntry, NameMapping, NestedField, PrimitiveLiteral, PrimitiveType,
    Type,
};
use stagedex_core::{Error, Result};
use stagedex_rows::{Constant, MappedField, MappedType};

use crate::iceberg_manifests::{PartitionValue, decode_decimal};

/// The names of each field id in files without ids, which were added to the table as they were.
#[derive(Default)]
pub(crate) struct FileNames(HashMap<i32, Vec<String>>);

impl FileNames {
    pub fn new(mapping: Option<&NameMapping>) -> Self {
        let mut names = Self::default();
        for entry in mapping.into_iter().flat_map(NameMapping::fields) {
            names.add_entry(entry);
        }
        names
    }

    fn add_entry(&mut self, entry: &NameEntry) {
        self.0
            .extend(entry.field_id().map(|id| (id, entry.names().to_vec())));
        for child in entry.fields() {
            self.add_entry(child);
        }
    }

    pub fn map_field(&self, field: &NestedField) -> Result<MappedField> {
        let map_field = || {
            Ok::<_, Error>(MappedField {
                name: field.name.clone(),
                id: Some(field.id),
                file_names: self.0.get(&field.id).cloned().unwrap_or_default(),
                mapped_type: self.map_type(&field.field_type)?,
                is_required: field.required && field.initial_default.is_none(),
                default: field
                    .initial_default
                    .as_ref()
                    .map(convert_literal)
                    .transpose()?,
            })
        };
        map_field().map_err(|error| error.with_context(format!("column {:?}", field.name)))
    }

    fn map_type(&self, field_type: &Type) -> Result<MappedType> {
        let unsupported = || Error::invalid_input(format!("type {field_type} is not supported"));
        let utc = Some("UTC".into());
        let leaf_type = match field_type {
            Type::List(list) => {
                return Ok(MappedType::List(
                    self.map_type(&list.element_field.field_type)?.into(),
                ));
            }
            Type::Map(map) => {
                let [key, value] =
                    [&map.key_field, &map.value_field].map(|it| self.map_type(&it.field_type));
                return Ok(MappedType::Map([key?, value?].into()));
            }
            Type::Struct(fields) => {
                let fields = fields.fields().iter().map(|field| self.map_field(field));
                return Ok(MappedType::Struct(fields.collect::<Result<_>>()?));
            }
            Type::Variant(_) => return Err(unsupported()),
            Type::Primitive(primitive) => match *primitive {
                PrimitiveType::Uuid => return Ok(MappedType::Uuid),
                PrimitiveType::Boolean => DataType::Boolean,
                PrimitiveType::Int => DataType::Int32,
                PrimitiveType::Long => DataType::Int64,
                PrimitiveType::Float => DataType::Float32,
                PrimitiveType::Double => DataType::Float64,
                PrimitiveType::Decimal { precision, scale } => DataType::Decimal128(
                    precision.try_into().map_err(|_| unsupported())?,
                    scale.try_into().map_err(|_| unsupported())?,
                ),
                PrimitiveType::Date => DataType::Date32,
                PrimitiveType::Time => DataType::Time64(TimeUnit::Microsecond),
                PrimitiveType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
                PrimitiveType::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, utc),
                PrimitiveType::TimestampNs => DataType::Timestamp(TimeUnit::Nanosecond, None),
                PrimitiveType::TimestamptzNs => DataType::Timestamp(TimeUnit::Nanosecond, utc),
                PrimitiveType::String => DataType::Utf8View,
                PrimitiveType::Binary => DataType::BinaryView,
                PrimitiveType::Fixed(length) => {
                    DataType::FixedSizeBinary(length.try_into().map_err(|_| unsupported())?)
                }
            },
        };
        Ok(MappedType::Leaf(leaf_type.to_string()))
    }
}

/// Returns the value that an identity partition gives to `column`.
pub(crate) fn convert_partition_value(
    partition: PartitionValue<'_>,
    column: &NestedField,
) -> Result<Option<Constant>> {
    use PrimitiveType as T;
    let convert = |value| match (column.field_type.as_primitive_type()?, value) {
        (T::Boolean, value @ Constant::Boolean(_))
        | (T::Int | T::Long | T::Date, value @ Constant::Integer(_))
        | (T::Float | T::Double, value @ Constant::Float(_))
        | (T::Decimal { .. }, value @ Constant::Decimal(_))
        | (T::String | T::Uuid, value @ Constant::Text(_))
        | (T::Binary | T::Fixed(_), value @ Constant::Binary(_)) => Some(value),
        // An `int` is a date from before its column became a timestamp.
        (
            T::Time | T::Timestamp | T::Timestamptz | T::TimestampNs | T::TimestamptzNs,
            value @ Constant::Integer(_),
        ) if !partition.is_int => Some(value),
        (T::Decimal { .. }, Constant::Binary(bytes)) => {
            decode_decimal(&bytes).map(Constant::Decimal)
        }
        (T::Uuid, Constant::Binary(bytes)) => {
            Some(Constant::Uuid(u128::from_be_bytes(bytes.try_into().ok()?)))
        }
        _ => None,
    };
    let reject = || {
        let (name, field_type) = (&partition.field.name, &column.field_type);
        Error::invalid_input(format!(
            "partition {name:?}: its value is not of type {field_type}"
        ))
    };
    let value = partition
        .value
        .map(|value| convert(value).ok_or_else(reject));
    value.transpose()
}

fn convert_literal(literal: &Literal) -> Result<Constant> {
    Ok(match literal.as_primitive_literal() {
        Some(PrimitiveLiteral::Boolean(value)) => Constant::Boolean(value),
        Some(PrimitiveLiteral::Int(value)) => Constant::Integer(value.into()),
        Some(PrimitiveLiteral::Long(value)) => Constant::Integer(value),
        Some(PrimitiveLiteral::Float(value)) => Constant::Float(value.0.into()),
        Some(PrimitiveLiteral::Double(value)) => Constant::Float(value.0),
        Some(PrimitiveLiteral::String(value)) => Constant::Text(value),
        Some(PrimitiveLiteral::Binary(value)) => Constant::Binary(value),
        Some(PrimitiveLiteral::Int128(value)) => Constant::Decimal(value),
        Some(PrimitiveLiteral::UInt128(value)) => Constant::Uuid(value),
        _ => {
            return Err(Error::invalid_input(
                "a default value of a nested type is not supported",
            ));
        }
    })
}
