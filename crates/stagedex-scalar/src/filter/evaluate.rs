//! Evaluates the tests of a [`Predicate`] on Arrow arrays and on single values.

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef};
use arrow_buffer::{BooleanBuffer, BooleanBufferBuilder};
use stagedex_core::{Error, Result};

use super::{CheckCancellation, ColumnOrder, Predicate, Test};
use crate::value::{Value, ValueSet, cast_lists, convert_to_numbers, fits_64_bits, visit_values};

/// With more ranges than this, a binary search for each row is faster than a pass for each range.
pub(crate) const MAX_COMPARED_RANGE_COUNT: usize = 8;

impl Predicate {
    /// Returns those of `rows` for which it is true. `arrays` has all columns of its filter.
    pub(super) fn select_rows(
        &self,
        arrays: &[ArrayRef],
        rows: BooleanBuffer,
    ) -> Result<BooleanBuffer> {
        match self {
            _ if rows.count_set_bits() == 0 => Ok(rows),
            Self::All(operands) => {
                (operands.iter()).try_fold(rows, |rows, it| it.select_rows(arrays, rows))
            }
            Self::Any(operands) => {
                let mut rejected = rows.clone();
                for operand in operands {
                    rejected = &rejected ^ &operand.select_rows(arrays, rejected.clone())?;
                }
                Ok(&rows ^ &rejected)
            }
            _ => {
                let arrays = Vec::from_iter(self.get_own_columns().iter().map(|&it| &arrays[it]));
                Ok(&rows & &self.test_arrays(&arrays, &rows, &stagedex_core::check_job)?)
            }
        }
    }

    /// Evaluates a predicate without operands. `arrays` has [`Self::get_own_columns`], and the result is
    /// arbitrary outside `rows`.
    pub fn test_arrays(
        &self,
        arrays: &[&ArrayRef],
        rows: &BooleanBuffer,
        check_cancellation: CheckCancellation<'_>,
    ) -> Result<BooleanBuffer> {
        match self {
            Self::Column(_, test) => test.evaluate(arrays[0], rows, check_cancellation),
            Self::Compare { results, order, .. } => {
                let [mut left, mut right] = [(); 2].map(|()| Vec::with_capacity(rows.len()));
                visit_values(arrays[0], |value| left.push(value))?;
                visit_values(arrays[1], |value| right.push(value))?;
                Ok(BooleanBuffer::collect_bool(rows.len(), |row| {
                    compare_columns([left[row].as_ref(), right[row].as_ref()], *results, *order)
                }))
            }
            _ => Err(Error::internal("the predicate tests no column")),
        }
    }
}

/// Evaluates a [`Predicate::Compare`] on the `values` of one row.
#[inline]
pub(crate) fn compare_columns(
    values: [Option<&Value<'_>>; 2],
    results: [bool; 3],
    order: ColumnOrder,
) -> bool {
    let [Some(left), Some(right)] = values else {
        return false;
    };
    (order.compare_values(left, right)).is_some_and(|it| results[(it as i8 + 1) as usize])
}

impl Test {
    /// Whether `value` passes or, if it is a list's element, is among those that the test names. A pattern
    /// requires [`super::Pattern::is_match_quick`].
    #[inline]
    pub fn accepts_value(&self, value: &Value<'_>) -> bool {
        match self {
            Self::IsNull => false,
            Self::IsNotNull => true,
            Self::In(values) | Self::HasAny { values, .. } => values.contains(value),
            Self::Like(pattern) => {
                matches!(value, Value::Text(text) if pattern.match_short_text(text))
            }
            Self::TimeText(test) => test.contains(value),
        }
    }

    /// The result is arbitrary outside `rows`.
    fn evaluate(
        &self,
        column: &ArrayRef,
        rows: &BooleanBuffer,
        check_cancellation: CheckCancellation<'_>,
    ) -> Result<BooleanBuffer> {
        match self {
            Self::IsNull => Ok(!&get_validity(column)),
            Self::IsNotNull => Ok(get_validity(column)),
            Self::In(values) => find_members(column, values),
            Self::Like(pattern) => {
                let texts = column.as_string_view();
                let is_needed = |row| rows.value(row) && texts.is_valid(row);
                let get_text = |row| Ok(is_needed(row).then(|| texts.value(row).as_bytes()));
                pattern.match_texts(texts.len(), get_text, check_cancellation)
            }
            Self::TimeText(test) => select_values(column, |text| test.contains(text)),
            Self::HasAny { values, is_negated } => {
                let lists = cast_lists(column)?;
                let (members, offsets) = (find_members(lists.values(), values)?, lists.offsets());
                Ok(BooleanBuffer::collect_bool(lists.len(), |row| {
                    let mut elements = offsets[row] as usize..offsets[row + 1] as usize;
                    lists.is_valid(row) && elements.any(|index| members.value(index)) != *is_negated
                }))
            }
        }
    }
}

fn find_members(array: &ArrayRef, values: &ValueSet) -> Result<BooleanBuffer> {
    if values
        .iterate_ranges()
        .nth(MAX_COMPARED_RANGE_COUNT)
        .is_none()
        && fits_64_bits(array.data_type())
    {
        return Ok(&compare_numbers(&convert_to_numbers(array)?, values) & &get_validity(array));
    }
    select_values(array, |value| values.contains(value))
}

fn select_values(
    array: &ArrayRef,
    is_member: impl Fn(&Value<'_>) -> bool,
) -> Result<BooleanBuffer> {
    let mut members = BooleanBufferBuilder::new(array.len());
    visit_values(array, |value| {
        members.append(value.is_some_and(|value| is_member(&value)));
    })?;
    Ok(members.finish())
}

fn compare_numbers(numbers: &[i64], values: &ValueSet) -> BooleanBuffer {
    let clamp_bound = |bound: &Value<'_>| {
        let end = i128::from(i64::MAX) + 1;
        match bound {
            Value::Number(number) => (*number).clamp(i64::MIN.into(), end),
            Value::Text(_) => end,
        }
    };
    let mut members = BooleanBuffer::new_unset(numbers.len());
    for range in values.iterate_ranges() {
        let (start, end) = (clamp_bound(range.start), clamp_bound(range.end));
        if start < end {
            let (start, max_distance) = (start as i64, (end - start - 1) as u64);
            let is_member = |row: usize| numbers[row].wrapping_sub(start) as u64 <= max_distance;
            members = &members | &BooleanBuffer::collect_bool(numbers.len(), is_member);
        }
    }
    members
}

fn get_validity(column: &dyn Array) -> BooleanBuffer {
    match column.logical_nulls() {
        Some(nulls) => nulls.into_inner(),
        None => BooleanBuffer::new_set(column.len()),
    }
}
