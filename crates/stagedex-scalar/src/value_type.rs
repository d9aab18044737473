//! What a query that sorts or counts a column's values must know about their type.

use std::sync::Arc;

use arrow_array::{
    ArrayRef, Decimal128Array, Decimal256Array, Float64Array, Int32Array, Int64Array,
    StringViewArray, UInt64Array,
};
use arrow_schema::{DECIMAL128_MAX_PRECISION, DataType};
use stagedex_core::{Error, Result, Schema};
use stagedex_index::get_arrow_type;

use crate::blocks::{ColumnValues, NULL_CODE};
use crate::filter::{Literal, find_nearby_texts, normalize_time_text};
use crate::value::{Domain, Value, find_element_type};

pub struct ValueType {
    /// That of the values, or of the elements of a list.
    data_type: DataType,
    is_list: bool,
    /// Whether strings that are dates or timestamps compare as times.
    compares_times: bool,
}

impl ValueType {
    /// Fails unless the values or list elements of the column `name` have an order.
    pub fn new(schema: &Schema, name: &str) -> Result<Self> {
        let column_type = get_arrow_type(&schema.find_column(name)?.1.column_type)?;
        let element_type = find_element_type(&column_type);
        if element_type.is_none() && Domain::from_type(&column_type).is_none() {
            return Err(Error::invalid_input(format!(
                "column {name:?} has type {column_type}, whose values have no order"
            )));
        }
        let (is_list, data_type) = (element_type.is_some(), element_type.unwrap_or(column_type));
        let compares_times = !is_list && data_type == DataType::Utf8View && name != schema.key;
        Ok(Self {
            data_type,
            is_list,
            compares_times,
        })
    }

    /// Like [`Self::new`], but also fails for a column of lists.
    pub fn for_scalar_column(schema: &Schema, name: &str) -> Result<Self> {
        let value_type = Self::new(schema, name)?;
        if value_type.is_list {
            return Err(Error::invalid_input(format!(
                "column {name:?} holds lists, which have no order"
            )));
        }
        Ok(value_type)
    }

    /// Returns a value whose order is that of `value` in a filter.
    #[inline]
    pub fn get_sort_key<'a>(&self, value: Value<'a>) -> Value<'a> {
        let time = self.compares_times.then(|| normalize_time_text(&value));
        time.flatten().unwrap_or(value)
    }

    /// Returns the least sort key that is not less than `literal`.
    pub fn convert_bound(&self, literal: &Literal) -> Result<Value<'static>> {
        let range = literal.find_equal_range(&self.data_type)?;
        let (start, _) = range.ok_or_else(|| Error::invalid_input("a bound must not be null"))?;
        Ok(self.get_sort_key(start))
    }

    /// Returns the literal of a JSON string, which is the only exact form of a long number.
    pub fn create_string_literal(&self, text: &str) -> Literal {
        if self.data_type.is_numeric() {
            Literal::Number(text.into())
        } else {
            Literal::Text(text.into())
        }
    }

    /// Whether the codes of `values` have the order of their sort keys.
    pub fn has_sorted_codes(&self, values: &ColumnValues) -> bool {
        !self.compares_times || !values.has_time_texts()
    }

    /// Returns the code up to which all sort keys are less than `key`, and the one after which all are
    /// greater.
    pub fn locate_sort_key(&self, values: &ColumnValues, key: &Value<'_>) -> [u64; 2] {
        let bounds = match key {
            _ if self.has_sorted_codes(values) => Some((key.clone(), key.get_successor())),
            Value::Text(text) => str::from_utf8(text).ok().and_then(find_nearby_texts),
            Value::Number(_) => None,
        };
        match bounds.filter(|(start, end)| start <= key && key < end) {
            Some((start, end)) => [start, end].map(|bound| values.find_last_code_below(&bound)),
            None => [NULL_CODE, values.max_code()],
        }
    }

    /// Returns `values` in the type of the column, or of its list elements.
    pub fn create_array(&self, values: &[Value<'_>]) -> Result<ArrayRef> {
        let numbers = values.iter().filter_map(|value| match value {
            &Value::Number(number) => Some(number),
            Value::Text(_) => None,
        });
        let texts = values.iter().filter_map(|value| match value {
            Value::Text(text) => Some(&text[..]),
            Value::Number(_) => None,
        });
        let data_type = &self.data_type;
        let array: ArrayRef = match Domain::from_type(data_type) {
            Some(Domain::Text) => Arc::new(StringViewArray::from_iter_values(
                texts.map(String::from_utf8_lossy),
            )),
            Some(Domain::WideExact { .. }) => Arc::new(
                Decimal256Array::from_iter(texts.map(Value::decode_wide_units))
                    .with_data_type(data_type.clone()),
            ),
            Some(Domain::Exact { scale }) if data_type.is_decimal() => {
                let widest = DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale);
                Arc::new(Decimal128Array::from_iter_values(numbers).with_data_type(widest))
            }
            Some(Domain::Float) => Arc::new(Float64Array::from_iter_values(
                numbers.map(Value::decode_float),
            )),
            _ if data_type.is_unsigned_integer() => {
                Arc::new(UInt64Array::from_iter_values(numbers.map(|it| it as u64)))
            }
            _ if data_type.primitive_width() == Some(4) => {
                Arc::new(Int32Array::from_iter_values(numbers.map(|it| it as i32)))
            }
            _ => Arc::new(Int64Array::from_iter_values(numbers.map(|it| it as i64))),
        };
        arrow_cast::cast(&array, data_type).map_err(Error::internal)
    }
}
