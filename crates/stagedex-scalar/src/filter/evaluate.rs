//! Evaluates a [`Predicate`] on a batch of rows.

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef};
use arrow_buffer::{BooleanBuffer, BooleanBufferBuilder};
use stagedex_core::Result;
use stagedex_index::RowBatch;

use super::time_text::compare_values;
use super::{CheckCancellation, Filter, Predicate, Test};
use crate::value::{Value, ValueSet, cast_lists, convert_to_numbers, visit_values};

/// With more ranges than this, a binary search for each row is faster than a pass for each range.
const MAX_COMPARED_RANGE_COUNT: usize = 8;

impl Filter {
    /// Returns the rows for which the filter is true. `batch` starts with [`Self::columns`].
    pub(crate) fn evaluate_batch(
        &self,
        batch: &RowBatch,
        check_cancellation: CheckCancellation<'_>,
    ) -> Result<BooleanBuffer> {
        let rows = BooleanBuffer::new_set(batch.addresses.len());
        self.root
            .select_rows(&batch.columns, &rows, check_cancellation)
    }
}

impl Predicate {
    /// Returns those of `rows` for which the predicate is true.
    fn select_rows(
        &self,
        arrays: &[ArrayRef],
        rows: &BooleanBuffer,
        check_cancellation: CheckCancellation<'_>,
    ) -> Result<BooleanBuffer> {
        if rows.count_set_bits() == 0 {
            return Ok(rows.clone());
        }
        check_cancellation()?;
        let select =
            |operand: &Self, rows: &_| operand.select_rows(arrays, rows, check_cancellation);
        let matches = match self {
            Self::All(operands) => {
                let mut operands = operands.iter();
                operands.try_fold(rows.clone(), |rows, operand| select(operand, &rows))?
            }
            Self::Any(operands) => {
                let mut rejected = rows.clone();
                for operand in operands {
                    rejected = &rejected ^ &select(operand, &rejected)?;
                }
                !&rejected
            }
            Self::Column(column, test) => {
                test.evaluate(&arrays[*column], rows, check_cancellation)?
            }
            Self::Compare {
                columns,
                results,
                has_key,
            } => {
                let [mut left, mut right] = [(); 2].map(|()| Vec::with_capacity(rows.len()));
                visit_values(&arrays[columns[0]], |value| left.push(value))?;
                visit_values(&arrays[columns[1]], |value| right.push(value))?;
                BooleanBuffer::collect_bool(rows.len(), |row| {
                    let pair = left[row].as_ref().zip(right[row].as_ref());
                    pair.is_some_and(|(left, right)| {
                        let ordering = if *has_key {
                            left.cmp(right)
                        } else {
                            compare_values(left, right)
                        };
                        results[(ordering as i8 + 1) as usize]
                    })
                })
            }
        };
        Ok(rows & &matches)
    }
}

impl Test {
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
        && let Some(numbers) = convert_to_numbers(array)?
    {
        return Ok(&compare_numbers(&numbers, values) & &get_validity(array));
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
