//! Compares one column with literals.

use std::cmp::Ordering::{self, Equal, Greater, Less};

use arrow_schema::DataType;
use stagedex_core::{Error, Result};
use stagedex_index::time_text::parse_standard_instant;

use super::literal::{EqualRange, Literal};
use super::simplify::combine;
use super::time_text::find_nearby_texts;
use super::{Predicate, Test, TimeTextTest};
use crate::value::{Value, ValueSet};

pub(super) const FALSE: Predicate = Predicate::Any(Vec::new());

pub(super) struct ColumnOperand {
    pub index: usize,
    pub name: String,
    pub data_type: DataType,
    /// Whether the column is text whose values are all dates or empty.
    pub is_date_text: bool,
    /// Whether the column has held only nulls, empty lists, empty strings and dates.
    pub is_untyped: bool,
    pub takes_any_type: bool,
    pub is_key: bool,
}

impl ColumnOperand {
    pub fn find_equal_range(&self, literal: &Literal) -> Result<Option<EqualRange>> {
        if self.is_date_text
            && let Some(range) = literal.find_date_text_range()
        {
            return Ok(Some(range));
        }
        let range = match (literal, &self.data_type) {
            (Literal::Instant(_), DataType::Utf8View) if self.is_untyped => literal
                .find_equal_range(&DataType::Date32)
                .map(|_| literal.find_date_text_range()),
            (Literal::Instant(_), DataType::Utf8View) => Err(Error::invalid_input(
                "a DATE or TIMESTAMP literal cannot be compared with a string column, which may \
                 hold values that are not times; use a plain string literal, or \
                 create the table with a schema that declares a date or timestamp type",
            )),
            _ => literal.find_equal_range(&self.data_type),
        };
        range.map_err(|error| error.with_context(format!("column {:?}", self.name)))
    }

    /// True if the column's value is in the set that `create_set` makes of the values that equal each of
    /// `literals`, other than `NULL`.
    pub fn create_predicate(
        &self,
        literals: &[Literal],
        create_set: impl Fn(Vec<EqualRange>) -> ValueSet,
    ) -> Result<Predicate> {
        let ranges = literals
            .iter()
            .filter_map(|literal| self.find_equal_range(literal).transpose());
        let mut values = create_set(ranges.collect::<Result<_>>()?);
        if self.data_type == DataType::Utf8View && !self.is_key {
            if !self.is_untyped {
                return Ok(self.compare_time_texts(literals, create_set, values));
            }
            // An empty string is then null, as in a date or timestamp column.
            if literals
                .iter()
                .any(|literal| matches!(literal, Literal::Instant(_)))
            {
                values = remove_empty_text(values);
            }
        }
        Ok(Predicate::Column(self.index, Test::In(values)))
    }

    /// Tests for `texts`, but compares values and `literals` that both are times as times.
    fn compare_time_texts(
        &self,
        literals: &[Literal],
        create_set: impl Fn(Vec<EqualRange>) -> ValueSet,
        texts: ValueSet,
    ) -> Predicate {
        let convert_time = |literal: &Literal| {
            let Literal::Text(text) = literal else {
                return None;
            };
            let instant = parse_standard_instant(text)?;
            let range = (Value::Number(instant), Value::Number(instant + 1));
            Some((range, find_nearby_texts(text)?))
        };
        let (instants, nearby_texts): (Vec<_>, Vec<_>) =
            literals.iter().filter_map(convert_time).unzip();
        if instants.is_empty() {
            return Predicate::Column(self.index, Test::In(texts));
        }
        let test = TimeTextTest {
            texts,
            nearby_texts: ValueSet::from_ranges(nearby_texts),
            instants: create_set(instants),
        };
        // The redundant first test is merged with others of the column, as the bounds of a range are.
        let tests = [
            Test::In(test.compute_possible_texts()),
            Test::TimeText(test.into()),
        ];
        combine(
            true,
            tests.map(|test| Predicate::Column(self.index, test)).into(),
        )
    }

    /// True if the column's value compares to `literal` as one of `orderings`, which `is_negated`
    /// says are the complement of those of the filter's operator.
    pub fn compare_to(
        &self,
        literal: &Literal,
        orderings: &[Ordering],
        is_negated: bool,
    ) -> Result<Predicate> {
        if *literal == Literal::Null {
            return Ok(FALSE);
        }
        let [less, equal, greater] = [Less, Equal, Greater].map(|o| orderings.contains(&o));
        // The empty string is neither before nor after a date.
        let is_date_order =
            less != greater && self.is_date_text && literal.find_date_text_range().is_some();
        self.create_predicate(std::slice::from_ref(literal), |mut ranges| {
            let (start, end) = ranges.remove(0);
            let values = match (less == greater, less == equal) {
                (true, _) => ValueSet::from_ranges(vec![(start, end)]).complement_if(less),
                (false, true) => ValueSet::from_end(end).complement_if(greater),
                (false, false) => ValueSet::from_end(start).complement_if(greater),
            };
            if is_date_order {
                remove_empty_text(values.complement_if(is_negated)).complement_if(is_negated)
            } else {
                values
            }
        })
    }
}

fn remove_empty_text(values: ValueSet) -> ValueSet {
    let empty_text = ValueSet::from_end(Value::Text(Vec::new().into()).get_successor());
    ValueSet::from_intersection(vec![values, empty_text.complement_if(true)])
}
