//! Which strings stand for exactly one value of a type other than text.

use arrow_array::temporal_conversions::NANOSECONDS_IN_DAY;
use arrow_cast::parse::string_to_time_nanoseconds;
use arrow_schema::{DataType, TimeUnit};
use stagedex_index::time_text::{
    has_invalid_offset, is_repeated_time, normalize_spelling, parse_instant,
};

use super::json_times::{exceeds_nanoseconds, has_offset, is_nonexistent_time};
use super::precision::{count_nanosecond_digits, get_decimal_scale, parse_decimal};
use crate::column_type::is_instant_type;

/// How BigQuery, PostgreSQL and pandas write the floats that JSON lacks, in lowercase.
const NON_FINITE_WORDS: [&str; 5] = ["nan", "inf", "-inf", "infinity", "-infinity"];

pub(super) fn is_non_finite_word(text: &str) -> bool {
    let mut words = NON_FINITE_WORDS.iter();
    words.any(|word| word.eq_ignore_ascii_case(text))
}

/// Whether Arrow's cast of `text` to `data_type`, if it succeeds, loses and invents nothing.
pub(super) fn is_exact_text(text: &str, data_type: &DataType) -> bool {
    if let Some(scale) = get_decimal_scale(data_type) {
        return parse_decimal(text, scale).is_some();
    }
    if data_type.is_integer() {
        // `007` is a code, not the integer 7.
        return text.parse::<i128>().is_ok_and(|it| it.to_string() == text);
    }
    if data_type.is_floating() {
        return is_non_finite_word(text);
    }
    // The parsers of times skip the whitespace around them.
    let text = &*normalize_spelling(text.trim());
    let has_precision =
        |unit| parse_instant(text).is_none_or(|nanoseconds| is_whole_units(nanoseconds, unit));
    match data_type {
        _ if exceeds_nanoseconds(text) || is_nonexistent_time(text, data_type) => false,
        _ if is_instant_type(data_type) && has_invalid_offset(text) => false,
        _ if is_instant_type(data_type) && is_repeated_time(text) => false,
        _ if lacks_zone(data_type) && has_offset(text) => false,
        DataType::Timestamp(unit, _) => has_precision(*unit),
        DataType::Date64 => has_precision(TimeUnit::Millisecond),
        DataType::Date32 => parse_instant(text)
            .is_none_or(|nanoseconds| nanoseconds % i128::from(NANOSECONDS_IN_DAY) == 0),
        DataType::Time32(unit) | DataType::Time64(unit) => {
            // The cast would take digits such as `0930` for a count of units.
            string_to_time_nanoseconds(text)
                .is_ok_and(|nanoseconds| is_whole_units(nanoseconds.into(), *unit))
        }
        _ => false,
    }
}

pub(super) fn lacks_zone(data_type: &DataType) -> bool {
    is_instant_type(data_type) && !matches!(data_type, DataType::Timestamp(_, Some(_)))
}

fn is_whole_units(nanoseconds: i128, unit: TimeUnit) -> bool {
    nanoseconds % 10i128.pow(count_nanosecond_digits(unit)) == 0
}
