//! A predicate without operands, decided by the loaded values of its columns.

use std::ops::Range;
use std::sync::Arc;

use arrow_buffer::BooleanBuffer;

use crate::blocks::{ColumnValues, LoadedColumn, NULL_CODE};
use crate::filter::{MAX_COMPARED_RANGE_COUNT, Predicate, Test, compare_columns};
use crate::value::{Truth, ValueSet};

/// The time of a scan for each byte of codes that it compares, and for each row that it tests alone.
const CODE_BYTE_NANOSECONDS: f64 = 0.2;
const ROW_NANOSECONDS: f64 = 6.0;

pub(super) struct ValueTest<'a> {
    pub predicate: &'a Predicate,
    /// All columns of the filter.
    pub columns: Arc<[LoadedColumn<'a>]>,
}

impl ValueTest<'_> {
    /// Returns the values of the block of the fragment at `position` and its first row, if they decide `test`.
    #[inline]
    fn find_values(
        &self,
        column: usize,
        test: &Test,
        position: usize,
    ) -> Option<(&ColumnValues, u32)> {
        let (values, first_row) = self.columns[column].find_values(position)?;
        let is_supported = match test {
            Test::Like(pattern) => pattern.is_match_quick(values.find_dictionary()?.max_length()),
            _ => true,
        };
        is_supported.then_some((values, first_row))
    }

    /// It is `Undecided` for all rows of the fragment at `position`, or for none.
    #[inline]
    pub fn classify_row(&self, position: usize, offset: u32) -> Truth {
        self.decide_row(position, offset)
            .map_or(Truth::Undecided, Truth::from)
    }

    fn decide_row(&self, position: usize, offset: u32) -> Option<bool> {
        match self.predicate {
            Predicate::Column(column, test) => {
                let (values, first_row) = self.find_values(*column, test, position)?;
                let row = first_row + offset;
                let codes = values
                    .get_code_indexes(row..row + 1)
                    .map(|index| values.get_code(index));
                Some(test_codes(test, values, codes))
            }
            Predicate::Compare {
                columns,
                results,
                order,
            } => {
                let [left, right] = columns.map(|column| {
                    let (values, first_row) = self.columns[column].find_values(position)?;
                    Some(values.decode_value(values.get_code(first_row + offset)))
                });
                Some(compare_columns(
                    [left?.as_ref(), right?.as_ref()],
                    *results,
                    *order,
                ))
            }
            Predicate::All(_) | Predicate::Any(_) | Predicate::TextMatch(_) => None,
        }
    }

    #[inline]
    pub fn prefetch_row(&self, position: usize, offset: u32) {
        for &column in self.predicate.get_own_columns() {
            if let Some((values, first_row)) = self.columns[column].find_values(position) {
                values.prefetch_row(first_row + offset);
            }
        }
    }

    /// Estimates the time to scan one row of the fragment at `position`, if loaded values decide it.
    pub fn estimate_scan(&self, position: usize) -> Option<f64> {
        let Predicate::Column(column, test) = self.predicate else {
            return self.decide_row(position, 0).map(|_| 2.0 * ROW_NANOSECONDS);
        };
        let (values, _) = self.find_values(*column, test, position)?;
        Some(match test {
            Test::In(_) | Test::IsNull | Test::IsNotNull if !values.is_list() => {
                values.get_code_bytes() as f64 * CODE_BYTE_NANOSECONDS
            }
            _ => ROW_NANOSECONDS,
        })
    }

    /// Tests all of `offsets` in the fragment at `position`, if that is far faster than testing each.
    pub fn test_range(&self, position: usize, offsets: &Range<u32>) -> Option<BooleanBuffer> {
        let Predicate::Column(column, test) = self.predicate else {
            return None;
        };
        let (values, first_row) = self.find_values(*column, test, position)?;
        let rows = first_row + offsets.start..first_row + offsets.end;
        let indexes = values.get_code_indexes(rows.clone());
        let find_members = |members: &ValueSet| {
            let has_few_ranges = members
                .iterate_ranges()
                .nth(MAX_COMPARED_RANGE_COUNT)
                .is_none();
            has_few_ranges
                .then(|| values.compare_codes(indexes.clone(), &values.encode_ranges(members)))
        };
        let find_nulls = || values.compare_codes(indexes.clone(), &[NULL_CODE..=NULL_CODE]);
        let look_up_codes = || {
            (values.max_code() < rows.len() as u64).then(|| {
                let test_code = |code| test_codes(test, values, std::iter::once(code));
                let results: Vec<_> = (0..=values.max_code()).map(test_code).collect();
                let get_result = |row| results[values.get_code(rows.start + row as u32) as usize];
                BooleanBuffer::collect_bool(rows.len(), get_result)
            })
        };
        match test {
            Test::HasAny {
                values: members,
                is_negated: false,
            } => {
                let members = find_members(members)?;
                Some(BooleanBuffer::collect_bool(rows.len(), |row| {
                    let row = rows.start + row as u32;
                    let is_member = |index| members.value((index - indexes.start) as usize);
                    values.get_code_indexes(row..row + 1).any(is_member)
                }))
            }
            _ if values.is_list() => None,
            Test::IsNull => Some(find_nulls()),
            Test::IsNotNull => Some(!&find_nulls()),
            Test::In(members) => find_members(members).or_else(look_up_codes),
            _ => look_up_codes(),
        }
    }
}

/// `codes` are those of one row of `values`.
#[inline]
fn test_codes(test: &Test, values: &ColumnValues, codes: impl Iterator<Item = u64>) -> bool {
    let is_negated = matches!(
        test,
        Test::HasAny {
            is_negated: true,
            ..
        }
    );
    for code in codes {
        match values.decode_value(code) {
            None => return matches!(test, Test::IsNull),
            Some(value) if test.accepts_value(&value) => return !is_negated,
            Some(_) => {}
        }
    }
    is_negated || matches!(test, Test::IsNotNull)
}
