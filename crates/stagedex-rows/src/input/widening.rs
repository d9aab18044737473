//! Finds the inferred integer columns that an input turns into floats, or fixes as integers.
//!
//! JSON writes the price 80.00 as `80`, so integers in the first append do not prove an integer
//! column. Such a column is `Int64` with [`Column::can_widen`] until an input has a fraction, which
//! makes it `Float64`, or an integer that `f64` may round, which clears the flag.

use arrow_array::cast::AsArray;
use arrow_array::types::Float64Type;
use arrow_array::{Array, ArrayRef};
use arrow_schema::{DataType, FieldRef};
use serde_json::Value;
use stagedex_core::{Column, ColumnType, Result};

use super::descriptor::Input;
use super::json_numbers::MAX_EXACT_INTEGER;
use super::survey::ColumnSurvey;
use crate::leaves::{count_leaves, list_child_types, map_leaf_types, visit_leaves};

/// What the numbers of an input require of one leaf of a column.
#[derive(Clone, Copy, Default)]
struct LeafNumbers {
    has_fraction: bool,
    has_large_integer: bool,
}

impl LeafNumbers {
    fn add_number(&mut self, number: f64) {
        // The fractional part of NaN and of infinity is NaN.
        self.has_fraction |= number.fract() != 0.0 || number.abs() > u64::MAX as f64;
        self.has_large_integer |= number.abs() >= MAX_EXACT_INTEGER;
    }

    fn add_text(&mut self, text: &str) {
        if let Ok(integer) = text.parse::<i64>() {
            self.add_number(integer as f64);
        }
    }
}

pub(super) struct NumberSurvey {
    data_type: DataType,
    leaves: Vec<LeafNumbers>,
}

impl ColumnSurvey for NumberSurvey {
    fn new(_: &Column, data_type: DataType, _: &Input) -> Option<Self> {
        has_int64_leaf(&data_type).then(|| Self {
            leaves: vec![LeafNumbers::default(); count_leaves(&data_type)],
            data_type,
        })
    }

    /// A fraction, an exponent, an object, an escape, or 16 digits, which may be quoted.
    fn get_value_pattern(&self) -> &'static str {
        r#"(?:[-0-9\s,nul\[\]]|"-?[0-9]*")*(?:[.eE{]|"?-?[0-9]{16}|"\\)"#
    }

    fn add_json_value(&mut self, value: &Value) {
        add_value(value, &self.data_type, &mut self.leaves);
    }

    fn add_array(&mut self, _: &FieldRef, array: &ArrayRef) -> Result<()> {
        visit_leaves(array, &self.data_type, 0, &mut |index, values| {
            add_array(values, &mut self.leaves[index]);
        });
        Ok(())
    }

    fn widen_column(self, column: &mut Column) -> Result<()> {
        let mut leaves = self.leaves.iter();
        let data_type = map_leaf_types(&self.data_type, &mut |leaf_type| {
            let numbers = leaves.next().expect("there is one entry for each leaf");
            if *leaf_type == DataType::Int64 && numbers.has_fraction {
                return DataType::Float64;
            }
            column.can_widen &= *leaf_type != DataType::Int64 || !numbers.has_large_integer;
            leaf_type.clone()
        });
        column.column_type = ColumnType::Arrow(data_type.to_string());
        Ok(())
    }
}

pub(super) fn has_int64_leaf(data_type: &DataType) -> bool {
    *data_type == DataType::Int64 || list_child_types(data_type).any(has_int64_leaf)
}

fn add_array(values: &dyn Array, numbers: &mut LeafNumbers) {
    if values.data_type().is_string()
        && let Ok(texts) = arrow_cast::cast(values, &DataType::Utf8View)
    {
        let texts = texts.as_string_view().iter().flatten();
        texts.for_each(|text| numbers.add_text(text));
    }
    if values.data_type().is_numeric()
        && let Ok(floats) = arrow_cast::cast(values, &DataType::Float64)
    {
        let floats = floats.as_primitive::<Float64Type>().iter().flatten();
        floats.for_each(|number| numbers.add_number(number));
    }
}

/// `leaves` starts with the entries of the leaves of `data_type`.
fn add_value(value: &Value, data_type: &DataType, mut leaves: &mut [LeafNumbers]) {
    match (value, data_type) {
        (Value::Number(number), DataType::Int64) => {
            leaves[0].add_number(number.as_f64().unwrap_or_default());
        }
        (Value::String(text), DataType::Int64) => leaves[0].add_text(text),
        (Value::Array(items), DataType::List(item)) => {
            for value in items {
                add_value(value, item.data_type(), leaves);
            }
        }
        (Value::Object(entries), DataType::Struct(fields)) => {
            for field in fields {
                if let Some(value) = entries.get(field.name()) {
                    add_value(value, field.data_type(), leaves);
                }
                leaves = &mut leaves[count_leaves(field.data_type())..];
            }
        }
        _ => {}
    }
}
