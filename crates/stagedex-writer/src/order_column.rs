//! The column of `if_greater`, whose values decide whether a new row replaces a stored one.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Float64Type;
use arrow_array::{Array, ArrayRef, RecordBatch, new_empty_array};
use arrow_cast::cast;
use arrow_ord::ord::{DynComparator, make_comparator};
use arrow_schema::{DataType, SortOptions};
use arrow_select::concat::concat;
use stagedex_core::{Error, Result, RowAddress, Schema};
use stagedex_index::{KeyColumn, get_arrow_type};
use stagedex_rows::Input;

use crate::key_budget::KeyBudget;
use crate::text_order::compare_texts;

/// Fails unless `schema` has a column `name` whose values have an order. Returns its index.
pub fn find_order_column(schema: &Schema, name: &str) -> Result<usize> {
    let (index, column) = schema
        .find_column(name)
        .map_err(|it| it.with_context("if_greater"))?;
    let data_type = get_arrow_type(&column.column_type)?;
    if data_type.is_numeric()
        || data_type.is_temporal()
        || data_type.is_string()
        || data_type.is_null()
    {
        return Ok(index);
    }
    Err(Error::invalid_input(format!(
        "if_greater must name a column of numbers, times or strings, but {name:?} has type {}",
        stagedex_rows::format_column_type(&column.column_type)
    )))
}

/// Gives floats one type, one zero and a positive NaN, so that their total order is that of filters.
fn normalize_values(values: &ArrayRef) -> Result<ArrayRef> {
    if !values.data_type().is_floating() {
        return Ok(values.clone());
    }
    let values = cast(values, &DataType::Float64).map_err(Error::internal)?;
    let normalize = |value: f64| {
        if value.is_nan() {
            f64::NAN
        } else {
            value + 0.0
        }
    };
    Ok(Arc::new(
        values
            .as_primitive::<Float64Type>()
            .unary::<_, Float64Type>(normalize),
    ))
}

/// Returns the index of the first of `values` that is null or NaN.
pub fn find_invalid_order_value(values: &ArrayRef) -> Result<Option<usize>> {
    let (normalized, nulls) = (normalize_values(values)?, values.logical_nulls());
    let floats = normalized.as_primitive_opt::<Float64Type>();
    Ok((0..values.len()).find(|&index| {
        nulls.as_ref().is_some_and(|it| it.is_null(index))
            || floats.is_some_and(|it| it.value(index).is_nan())
    }))
}

/// Returns the order of an element of `left` and one of `right`, which have one type. Null is the least.
pub fn compare_order_values(left: &ArrayRef, right: &ArrayRef) -> Result<DynComparator> {
    if left.data_type().is_string() {
        let convert = |values| {
            let strings = cast(values, &DataType::Utf8View).map_err(Error::internal)?;
            Result::Ok(strings.as_string_view().clone())
        };
        let (left, right) = (convert(left)?, convert(right)?);
        return Ok(Box::new(move |left_index, right_index| {
            match (left.is_valid(left_index), right.is_valid(right_index)) {
                (true, true) => compare_texts(left.value(left_index), right.value(right_index)),
                (has_left, has_right) => has_left.cmp(&has_right),
            }
        }));
    }
    let options = SortOptions::default().nulls_first();
    make_comparator(&normalize_values(left)?, &normalize_values(right)?, options)
        .map_err(Error::internal)
}

/// Returns the column `name` of `rows`, which have `schema`. Fails if a value is null or NaN.
pub(crate) fn extract_order_values(
    rows: &RecordBatch,
    schema: &Schema,
    name: &str,
) -> Result<ArrayRef> {
    let values = rows.column(find_order_column(schema, name)?);
    if find_invalid_order_value(values)?.is_some() {
        return Err(Error::invalid_input(format!(
            "if_greater needs a value of column {name:?} in every row, but one is null, NaN or omitted"
        )));
    }
    // A copy of the strings releases the buffers around them.
    Ok(values
        .as_string_view_opt()
        .map_or_else(|| values.clone(), |it| Arc::new(it.gc())))
}

/// Returns the column `name` of all rows of `input`, and charges it to `budget`.
pub(crate) fn read_order_values(
    input: &Input,
    schema: &Schema,
    name: &str,
    budget: &KeyBudget,
) -> Result<ArrayRef> {
    let column = &schema.columns[find_order_column(schema, name)?];
    let mut arrays = vec![new_empty_array(&get_arrow_type(&column.column_type)?)];
    for part in input.split_parts(u64::MAX)? {
        for batch in input.read_partial_rows(&part, schema)? {
            let values = extract_order_values(&batch?.rows, schema, name)?;
            budget.charge_keys(&values)?;
            arrays.push(values);
        }
    }
    concat(&Vec::from_iter(arrays.iter().map(Arc::as_ref))).map_err(Error::internal)
}

/// The values of the rows of one request.
pub(crate) struct OrderColumn {
    pub name: String,
    values: ArrayRef,
    /// The index in `values` of the first row of each part.
    part_starts: Vec<usize>,
}

impl OrderColumn {
    /// `keys` are those of each part of the request, as for [`crate::key_set::KeySet::new`].
    pub fn new(name: &str, values: ArrayRef, keys: &[KeyColumn]) -> Self {
        let mut end = 0;
        let get_start = |part: &KeyColumn| {
            end += part.row_count();
            end - part.row_count()
        };
        Self {
            name: name.into(),
            values,
            part_starts: keys.iter().map(get_start).collect(),
        }
    }

    /// Returns a test of whether a row of the request replaces the one at an index of `stored`.
    /// The type of `stored` may be wider than that of the request.
    pub fn compare_with(
        &self,
        stored: &ArrayRef,
    ) -> Result<impl Fn(RowAddress, usize) -> bool + use<'_>> {
        let values = cast(&self.values, stored.data_type()).map_err(Error::internal)?;
        let compare = compare_order_values(&values, stored)?;
        Ok(move |row, stored_index| compare(self.locate_row(row), stored_index).is_gt())
    }

    /// Returns a test of whether one row of the request has a greater value than another.
    pub fn compare_rows(&self) -> Result<impl Fn(RowAddress, RowAddress) -> bool> {
        let is_greater = self.compare_with(&self.values)?;
        Ok(move |row, other| is_greater(row, self.locate_row(other)))
    }

    fn locate_row(&self, row: RowAddress) -> usize {
        self.part_starts[row.fragment_id() as usize] + row.offset() as usize
    }
}
