//! Decodes Avro values. They borrow their bytes, and the items of an array are decoded on demand, so
//! that a record takes no more memory than its schema.

use stagedex_core::{Error, Result};

use crate::avro_schema::{BinaryType, Field, Type};

/// Bounds the time for types such as `null`, whose values take no bytes.
const MAX_VALUES_PER_BYTE: u64 = 16;

pub(crate) enum Value<'a> {
    Null,
    Boolean(bool),
    Int(i32),
    Long(i64),
    Float(f64),
    String(&'a [u8]),
    Binary(&'a [u8]),
    /// Unscaled, in big-endian two's complement.
    Decimal(&'a [u8]),
    /// The type of the items, and the encoding of the array.
    Array(&'a Type, &'a [u8]),
    Record(Record<'a>),
}

pub(crate) struct Record<'a> {
    fields: &'a [Field],
    values: Vec<Value<'a>>,
}

/// The id of a field, and its name. Writers escape the names that Avro does not allow.
#[derive(Clone, Copy)]
pub(crate) struct FieldKey<'a>(pub i32, pub &'a str);

impl FieldKey<'_> {
    pub fn report_invalid(self) -> Error {
        let Self(id, name) = self;
        Error::invalid_input(format!(
            "the field {name:?} with id {id} is missing or has an invalid value"
        ))
    }
}

impl<'a> Record<'a> {
    /// Finds the field by its id. Its name counts only if no field has that id.
    pub fn find_value(&self, FieldKey(id, name): FieldKey<'_>) -> Option<&Value<'a>> {
        let index = self.fields.iter().position(|it| it.id == Some(id.into()));
        let index = index.or_else(|| self.fields.iter().position(|it| it.name == name))?;
        Some(&self.values[index])
    }

    /// Returns `None` for a null or a missing field. Fails if `convert` rejects the value.
    pub fn get_optional<'r, T>(
        &'r self,
        key: FieldKey<'_>,
        convert: impl FnOnce(&'r Value<'a>) -> Option<T>,
    ) -> Result<Option<T>> {
        match self.find_value(key) {
            None | Some(Value::Null) => Ok(None),
            Some(value) => convert(value).map(Some).ok_or_else(|| key.report_invalid()),
        }
    }

    pub fn get_required<'r, T>(
        &'r self,
        key: FieldKey<'_>,
        convert: impl FnOnce(&'r Value<'a>) -> Option<T>,
    ) -> Result<T> {
        let value = self.get_optional(key, convert)?;
        value.ok_or_else(|| key.report_invalid())
    }

    /// Calls `visit` with each item of the array `key`, unless it is null or missing.
    pub fn visit_items(
        &self,
        key: FieldKey<'_>,
        mut visit: impl FnMut(Value<'a>) -> Result<()>,
    ) -> Result<()> {
        let array = self.get_optional(key, |value| match *value {
            Value::Array(item_type, bytes) => Some((item_type, bytes)),
            _ => None,
        })?;
        array.map_or(Ok(()), |(item_type, bytes)| {
            Decoder::new(bytes).read_blocks(|decoder| visit(decoder.read_value(item_type)?))
        })
    }
}

impl<'a> Value<'a> {
    pub fn to_integer<T: TryFrom<i64>>(&self) -> Option<T> {
        match *self {
            Self::Int(value) => i64::from(value).try_into().ok(),
            Self::Long(value) => value.try_into().ok(),
            _ => None,
        }
    }

    pub fn as_bytes(&self) -> Option<&'a [u8]> {
        match *self {
            Self::String(bytes) | Self::Binary(bytes) => Some(bytes),
            _ => None,
        }
    }

    pub fn as_text(&self) -> Option<&'a str> {
        str::from_utf8(self.as_bytes()?).ok()
    }

    pub fn as_record(&self) -> Option<&Record<'a>> {
        match self {
            Self::Record(record) => Some(record),
            _ => None,
        }
    }
}

pub(crate) fn report_corrupt() -> Error {
    Error::invalid_input("its Avro content is corrupt or truncated")
}

pub(crate) struct Decoder<'a> {
    bytes: &'a [u8],
    remaining_value_count: u64,
}

impl<'a> Decoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        let remaining_value_count = MAX_VALUES_PER_BYTE * bytes.len() as u64;
        Self {
            bytes,
            remaining_value_count,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn read_fixed(&mut self, size: usize) -> Result<&'a [u8]> {
        self.bytes.split_off(..size).ok_or_else(report_corrupt)
    }

    fn read_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.read_fixed(N)?.try_into().expect("it has N bytes"))
    }

    fn read_long(&mut self) -> Result<i64> {
        let mut zigzag = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let [byte] = self.read_array()?;
            zigzag |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
            }
        }
        Err(report_corrupt())
    }

    pub fn read_length(&mut self) -> Result<usize> {
        self.read_long()?.try_into().map_err(|_| report_corrupt())
    }

    pub fn read_bytes(&mut self) -> Result<&'a [u8]> {
        let size = self.read_length()?;
        self.read_fixed(size)
    }

    /// Calls `read_item` for each item of an array or a map.
    pub fn read_blocks(
        &mut self,
        mut read_item: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        loop {
            let count = self.read_long()?;
            if count == 0 {
                return Ok(());
            }
            if count < 0 {
                // The size of the block.
                self.read_long()?;
            }
            (0..count.unsigned_abs()).try_for_each(|_| read_item(self))?;
        }
    }

    pub fn read_value(&mut self, value_type: &'a Type) -> Result<Value<'a>> {
        self.decode_value(value_type, true)
    }

    /// Without `is_used`, a record has no values.
    fn decode_value(&mut self, value_type: &'a Type, is_used: bool) -> Result<Value<'a>> {
        let remaining_count = self.remaining_value_count.checked_sub(1);
        self.remaining_value_count = remaining_count.ok_or_else(|| {
            let message = format!("it has more than {MAX_VALUES_PER_BYTE} values for each byte");
            Error::invalid_input(message)
        })?;
        Ok(match value_type {
            Type::Null => Value::Null,
            Type::Boolean => Value::Boolean(self.read_array()? != [0]),
            Type::Int => Value::Int(self.read_long()?.try_into().map_err(|_| report_corrupt())?),
            Type::Long => Value::Long(self.read_long()?),
            Type::Float => Value::Float(f32::from_le_bytes(self.read_array()?).into()),
            Type::Double => Value::Float(f64::from_le_bytes(self.read_array()?)),
            Type::String => Value::String(self.read_bytes()?),
            &Type::Binary(BinaryType {
                fixed_size,
                is_decimal,
            }) => {
                let size = fixed_size.map_or_else(|| self.read_length(), Ok)?;
                let bytes = self.read_fixed(size)?;
                if is_decimal {
                    Value::Decimal(bytes)
                } else {
                    Value::Binary(bytes)
                }
            }
            Type::Array(item_type) => {
                let bytes = self.bytes;
                self.read_blocks(|decoder| decoder.decode_value(item_type, false).map(drop))?;
                Value::Array(item_type, &bytes[..bytes.len() - self.bytes.len()])
            }
            Type::Union(variants) => {
                let variant = variants.get(self.read_length()?);
                self.decode_value(variant.ok_or_else(report_corrupt)?, is_used)?
            }
            Type::Record(fields) => {
                let mut values = Vec::new();
                for field in fields {
                    let value = self.decode_value(&field.field_type, is_used)?;
                    values.extend(is_used.then_some(value));
                }
                Value::Record(Record { fields, values })
            }
        })
    }
}
