//! Recognizes dates and timestamps among JSON strings.

use std::sync::LazyLock;

use arrow_array::timezone::Tz;
use arrow_cast::parse::string_to_datetime;
use arrow_schema::{DataType, TimeUnit};
use regex::bytes::Regex;
use stagedex_core::{Error, Result};
use stagedex_index::time_text::{
    DATE_LENGTH, get_zone, is_skipped_time, is_zone_abbreviation, normalize_spelling,
    parse_instant, parse_standard_instant,
};

const MICROSECOND_DIGIT_COUNT: usize = 6;
const NANOSECOND_DIGIT_COUNT: usize = 9;

/// What programs write for a missing time, in lowercase.
const PLACEHOLDERS: [&str; 14] = [
    "-",
    "n/a",
    "na",
    "nan",
    "nat",
    "never",
    "none",
    "null",
    "unknown",
    "infinity",
    "-infinity",
    r"\n",
    "0000-00-00",
    "0000-00-00 00:00:00",
];

pub(super) fn is_placeholder(text: &str) -> bool {
    let mut words = PLACEHOLDERS.iter();
    words.any(|word| word.eq_ignore_ascii_case(text))
}

/// The parts that some RFC 3339 dates and timestamps have.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct TimeParts {
    pub has_time: bool,
    pub has_zone: bool,
    pub has_nanoseconds: bool,
    /// An empty string is no placeholder: it must not end the widening of a column.
    pub has_placeholder: bool,
    has_empty_text: bool,
}

impl TimeParts {
    /// Adds the parts of `text`. Returns `None` if it is ordinary text. A placeholder or a timestamp
    /// that no column holds is not, so that a column of times is refused for it instead of
    /// being compared as text.
    pub fn add_text(mut self, text: &str) -> Option<Self> {
        if text.is_empty() || is_placeholder(text) {
            self.has_placeholder |= !text.is_empty();
            self.has_empty_text |= text.is_empty();
            return Some(self);
        }
        let text = &normalize_spelling(text);
        (parse_standard_instant(text).is_some() || has_timestamp_syntax(text)).then_some(())?;
        Some(Self {
            has_time: self.has_time || text.len() > DATE_LENGTH,
            has_zone: self.has_zone || !get_zone(text).is_empty(),
            has_nanoseconds: self.has_nanoseconds
                || get_fraction(text).len() > MICROSECOND_DIGIT_COUNT,
            ..self
        })
    }

    /// A timestamp column stores an empty string as null, so that type is not inferred beside one.
    pub fn check_empty_text(self, column_name: &str) -> Result<()> {
        if self.has_time && self.has_empty_text {
            return Err(Error::invalid_input(format!(
                "column {column_name:?}: it has timestamps and empty strings; send null for a missing \
                 time, or create the table with a schema that declares a timestamp or a string"
            )));
        }
        Ok(())
    }

    /// Dates alone stay text, which has the same order.
    pub fn get_arrow_type(self) -> DataType {
        if !self.has_time {
            return DataType::Utf8View;
        }
        let unit = if self.has_nanoseconds {
            TimeUnit::Nanosecond
        } else {
            TimeUnit::Microsecond
        };
        DataType::Timestamp(unit, self.has_zone.then(|| "UTC".into()))
    }
}

/// Whether `text` is spelled as a timestamp, even with an era, a year after 9999, a field that is out
/// of range, padding, or a zone that is ambiguous, such as `PST` or `GMT+8`, whose sign POSIX inverts.
fn has_timestamp_syntax(text: &str) -> bool {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        let (date, era) = (r"[-+]?\d{4,6}-\d\d-\d\d", r"(?: BC| \(BC\))");
        let offset = r"(?:[-+]\d\d?(?::?[0-5]\d){0,2})";
        let named_offset = format!("(?:(?i:UTC|GMT){offset}?)");
        let zone = format!(r"(?: ?(?:Z|{offset}))?(?: ?(?i:[AP]M))?(?: ?{named_offset})?");
        // Without seconds, an offset alone may end a range of hours.
        let minute_zone = format!(r"(?: ?(?i:[AP]M))?(?: ?{named_offset})?");
        let seconds = r"(?::\d\d(?:\.\d*)?)";
        let time = format!(
            r"[T ]\d\d:\d\d(?:{seconds}{zone}|{minute_zone}|{seconds}?{offset}\[{named_offset}\])"
        );
        let pattern = format!("(?-u)^ *{date}(?:{era}|{era}?{time}{era}?) *$");
        Regex::new(&pattern).expect("the pattern is valid")
    });
    let with_abbreviation = text
        .rsplit_once(' ')
        .filter(|(_, word)| is_zone_abbreviation(word));
    PATTERN.is_match(with_abbreviation.map_or(text, |(time, _)| time).as_bytes())
}

/// Whether `text` is a time that 64 bits of nanoseconds cannot hold.
pub(super) fn exceeds_nanosecond_range(text: &str) -> bool {
    parse_instant(text).is_some_and(|nanoseconds| i64::try_from(nanoseconds).is_err())
}

/// Whether the timestamp `text` has a zone that differs from UTC.
pub(super) fn has_offset(text: &str) -> bool {
    let text = &normalize_spelling(text);
    let zone = get_zone(text);
    !zone.is_empty()
        && parse_instant(text[..text.len() - zone.len()].trim_end()) != parse_instant(text)
}

/// Whether `text` is a leap second, or a local time that its zone or that of `data_type` skips. The
/// parsers would return another time.
pub(super) fn is_nonexistent_time(text: &str, data_type: &DataType) -> bool {
    if matches!(data_type, DataType::Time32(_) | DataType::Time64(_)) {
        let seconds = text.split(':').nth(2);
        return seconds.is_some_and(|seconds| seconds.starts_with("60"));
    }
    let text = &normalize_spelling(text);
    let local_text = text[..text.len() - get_zone(text).len()].trim_end();
    let zone = match data_type {
        DataType::Timestamp(_, Some(zone)) => zone,
        _ => "UTC",
    };
    let parse_in_utc = || string_to_datetime(&"+00:00".parse::<Tz>().ok()?, local_text).ok();
    let is_leap_second = local_text.contains("60")
        && parse_in_utc().is_some_and(|time| time.timestamp_subsec_nanos() >= 1_000_000_000);
    is_leap_second || is_skipped_time(text, zone)
}

/// Whether `text` has a fraction of a nanosecond, which the parsers would drop.
pub(super) fn exceeds_nanoseconds(text: &str) -> bool {
    get_fraction(&normalize_spelling(text)).len() > NANOSECOND_DIGIT_COUNT
}

/// Returns the digits after the decimal point, without trailing zeros.
fn get_fraction(text: &str) -> &str {
    let (_, rest) = text.split_once('.').unwrap_or_default();
    rest[..rest.bytes().take_while(u8::is_ascii_digit).count()].trim_end_matches('0')
}
