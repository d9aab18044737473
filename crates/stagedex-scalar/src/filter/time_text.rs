//! Compares the dates and timestamps in a string column as times.
//!
//! As text, `2024-01-31T12:00:00Z` would be greater than `2024-01-31 13:00:00`. The two orders differ
//! only between values with nearby dates, so only those are parsed.

use std::cmp::Ordering;

use arrow_array::temporal_conversions::{NANOSECONDS_IN_DAY, date32_to_datetime};
use serde::{Deserialize, Serialize};
use stagedex_index::time_text::{DATE_LENGTH, parse_instant, parse_standard_instant};

use super::literal::EqualRange;
use crate::value::{Value, ValueSet};

/// An offset from UTC is less than a day, so values with more distant dates have the order of those.
const NEARBY_DAY_COUNT: i128 = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TimeTextTest {
    /// The accepted values, apart from the times among `nearby_texts`.
    pub texts: ValueSet,
    pub nearby_texts: ValueSet,
    /// The accepted ones of those times, in nanoseconds since the Unix epoch.
    pub instants: ValueSet,
}

impl TimeTextTest {
    pub fn contains(&self, text: &Value<'_>) -> bool {
        if self.nearby_texts.contains(text)
            && let Some(instant) = convert_to_instant(text)
        {
            return self.instants.contains(&instant);
        }
        self.texts.contains(text)
    }

    /// Returns a superset of the accepted values.
    pub fn compute_possible_texts(&self) -> ValueSet {
        ValueSet::from_union(vec![self.texts.clone(), self.nearby_texts.clone()])
    }

    /// Returns the accepted values outside `nearby_texts`.
    pub fn compute_distant_texts(&self) -> ValueSet {
        let distant_texts = self.nearby_texts.clone().complement_if(true);
        ValueSet::from_intersection(vec![self.texts.clone(), distant_texts])
    }
}

/// Returns the nanoseconds since the Unix epoch, if `value` is the text of a date or a timestamp.
pub(crate) fn convert_to_instant(value: &Value<'_>) -> Option<Value<'static>> {
    let Value::Text(text) = value else {
        return None;
    };
    parse_standard_instant(str::from_utf8(text).ok()?).map(Value::Number)
}

/// Returns the time `value` as text in UTC, whose order is that of the times. Midnight is a date.
pub(crate) fn normalize_time_text(value: &Value<'_>) -> Option<Value<'static>> {
    let Value::Number(instant) = convert_to_instant(value)? else {
        return None;
    };
    let day_length = i128::from(NANOSECONDS_IN_DAY);
    match (
        format_day(instant.div_euclid(day_length))?,
        instant.rem_euclid(day_length),
    ) {
        (Value::Text(date), nanoseconds @ 1..) => Some(Value::Text(
            [&date, format!("T{nanoseconds:014}").as_bytes()]
                .concat()
                .into(),
        )),
        (date, _) => Some(date),
    }
}

/// Compares two values of one type, as times if both are the texts of times.
pub(super) fn compare_values(left: &Value<'_>, right: &Value<'_>) -> Ordering {
    let instants = convert_to_instant(left).zip(convert_to_instant(right));
    instants.map_or_else(|| left.cmp(right), |(left, right)| left.cmp(&right))
}

/// Returns the texts whose order relative to the time `text` may differ from that of their times.
pub(crate) fn find_nearby_texts(text: &str) -> Option<EqualRange> {
    let day = parse_instant(text.get(..DATE_LENGTH)?)? / i128::from(NANOSECONDS_IN_DAY);
    // A year before 0 starts with `-`, as no time does.
    let start = format_day(day - NEARBY_DAY_COUNT)?.max(Value::Text(b"0".into()));
    Some((start, format_day(day + NEARBY_DAY_COUNT + 1)?))
}

/// Returns the text of the date that is `day` days after the Unix epoch.
pub(super) fn format_day(day: i128) -> Option<Value<'static>> {
    let date = date32_to_datetime(day.try_into().ok()?)?.date().to_string();
    // A year after 9999 starts with `+`, which is less than every digit.
    if date.starts_with('+') {
        return Some(Value::from_prefix_end("9999"));
    }
    Some(Value::Text(date.into_bytes().into()))
}
