//! Classifies one field of CSV by its spelling.

use std::sync::LazyLock;

use regex::Regex;

use super::csv::is_json;
use super::json_times::{TimeParts, is_placeholder};
use super::number_text::{is_float, is_number, keeps_float_digits, may_be_code};
use super::text_values::is_non_finite_word;

/// No formatted number or date is longer.
const MAX_FORMATTED_BYTES: usize = 48;
/// What MySQL, SQL Server, R and spreadsheets write for null.
const NULL_MARKERS: [&str; 5] = [r"\N", "NULL", "NA", "N/A", "#N/A"];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum FieldClass {
    Boolean,
    Nested,
    Integer,
    Float,
    NonFinite,
    /// A float with more digits than `f64` preserves.
    LongFloat,
    /// Such as `1,234.50`, `1,5`, `$5` or `5%`.
    FormattedNumber,
    /// Such as `1,234` or `1.234`, in a file with semicolons.
    AmbiguousNumber,
    /// A date or a timestamp.
    Date,
    /// Such as `3/4/2024` or `4 Mar 2024`.
    FormattedDate,
    /// Such as `31.01.24` or `2024.01.31`, which may also be a version or another code.
    DateOrCode,
    /// One of [`NULL_MARKERS`].
    NullMarker,
    /// Such as `-` or `unknown`.
    Placeholder,
    /// Such as `007`, `+4930123456`, `12e3`, `A17`, or an integer of over 64 bits.
    Code,
    Text,
}

pub(super) const CLASS_COUNT: usize = FieldClass::Text as usize + 1;

impl FieldClass {
    pub fn classify_field(field: &str) -> Self {
        let trimmed = field.trim_ascii();
        if is_number(trimmed) {
            return match is_float(trimmed) {
                false if trimmed.parse::<i64>().is_ok() || trimmed.parse::<u64>().is_ok() => {
                    Self::Integer
                }
                false => Self::Code,
                true if may_be_code(trimmed) => Self::Code,
                true if keeps_float_digits(trimmed) => Self::Float,
                true => Self::LongFloat,
            };
        }
        if field.eq_ignore_ascii_case("true") || field.eq_ignore_ascii_case("false") {
            Self::Boolean
        } else if field.starts_with('[') && is_json(field) {
            Self::Nested
        } else if is_non_finite_word(trimmed) {
            Self::NonFinite
        } else if NULL_MARKERS.contains(&trimmed) {
            Self::NullMarker
        } else if trimmed.is_empty() || is_placeholder(trimmed) {
            Self::Placeholder
        } else if !trimmed.bytes().any(|byte| byte.is_ascii_digit()) {
            Self::Text
        } else if is_date(field) {
            Self::Date
        } else {
            Self::classify_text(trimmed)
        }
    }

    /// Like [`Self::classify_field`], but also knows the spellings of the locales that write semicolons,
    /// such as `1.250.000`, `12 500` and `31.01.24`. Beside commas, those may be codes.
    pub fn classify_localized_field(field: &str) -> Self {
        static NUMBER_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
            let (digits, unit) = (
                r"[1-9][0-9]{0,2}(?:(?:\.[0-9]{3})+|(?: [0-9]{3})+)",
                r"[ \u{A0}\u{202F}]?[%$¢-¥\u{20A0}-\u{20BF}][ \u{A0}\u{202F}]?",
            );
            let pattern = format!(r"^[-+\u{{2212}}]?(?:{unit})?{digits}(?:{unit})?$");
            Regex::new(&pattern).expect("the pattern is valid")
        });
        let trimmed = field.trim_ascii();
        match Self::classify_field(field) {
            Self::Code | Self::Text if NUMBER_PATTERN.is_match(trimmed) => Self::FormattedNumber,
            Self::DateOrCode => Self::FormattedDate,
            class => class,
        }
    }

    /// `text` has a digit, but is neither a plain number nor a date.
    fn classify_text(text: &str) -> Self {
        static PATTERNS: LazyLock<[(Regex, FieldClass); 6]> = LazyLock::new(|| {
            let [date, date_or_code] = create_date_patterns();
            let digits = r"[0-9]{1,3}(?:[,'\u{A0}\u{202F}][0-9]{3})+(?:[.,][0-9]+)?";
            let digits = format!(r"{digits}|[0-9]{{1,3}}(?:[. ][0-9]{{3}})+,[0-9]+");
            let (space, currency) = (r"[ \u{A0}\u{202F}]?", r"[$¢-¥\u{20A0}-\u{20BF}]");
            let amount = format!("(?:{digits}|[0-9]+(?:[.,][0-9]+)?)");
            let number = format!(
                r"[-+(\u{{2212}}]?(?:{currency}{space})?-?{amount}(?:{space}(?:%|{currency}))?\)?"
            );
            [
                (&*date, FieldClass::FormattedDate),
                (&*date_or_code, FieldClass::DateOrCode),
                (r"\+?[0-9]+|0[0-9][0-9.]*", FieldClass::Code),
                (&*number, FieldClass::FormattedNumber),
                // A quantity, such as `12 kg`.
                (r"[0-9.]+ [a-zA-Z]+", FieldClass::Text),
                (r"[+0-9a-zA-Z].*", FieldClass::Code),
            ]
            .map(|(pattern, class)| {
                let pattern = Regex::new(&format!("^(?:{pattern})$"));
                (pattern.expect("the pattern is valid"), class)
            })
        });
        let mut patterns = PATTERNS
            .iter()
            .filter(|_| text.len() <= MAX_FORMATTED_BYTES);
        let found = patterns.find(|(pattern, _)| pattern.is_match(text));
        found.map_or(Self::Text, |(_, class)| *class)
    }
}

/// Returns the patterns of [`FieldClass::FormattedDate`] and [`FieldClass::DateOrCode`].
fn create_date_patterns() -> [String; 2] {
    let (day, month) = ("(?:0?[1-9]|[12][0-9]|3[01])", "(?:0?[1-9]|1[0-2])");
    let (padded_day, padded_month) = (day.replace("0?", "0"), month.replace("0?", "0"));
    let (year, short_year) = ("(?:19|20)[0-9]{2}", "[0-9]{2}");
    let abbreviation = "(?i-u:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)";
    let month_name = format!("{abbreviation}[a-zA-Z]*[.]?");
    let weekday = "(?:(?i-u:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?";
    let (ordinal, separator) = (format!("{day}(?:st|nd|rd|th|[.])?"), "(?:[-/]|[.] ?)");
    let time = "[ T,]+[0-9]{1,2}[:.][0-9]{2}.*";
    let date_or_code = format!(
        "{padded_day}[-.]{padded_month}[-.]{short_year}|{padded_month}-{padded_day}-{short_year}\
         |{year}[.] ?{padded_month}[.] ?{padded_day}[.]?"
    );
    let date = format!(
        "(?:{day}{separator}{month}|{month}{separator}{day}){separator}{year}[.]?\
         |(?:{day}/{month}|{month}/{day})/{short_year}|{year}[-/][0-3]?[0-9][-/][0-3]?[0-9]\
         |{weekday}{ordinal}[-/ ]{month_name}[-/ ](?:{year}|{short_year})\
         |{weekday}{month_name}[- ]{ordinal},?[- ]{year}|{year}-{abbreviation}-{day}\
         |{year}[年년] ?{month}[月월] ?{day}[日일]"
    );
    let formatted_date = format!("(?:{date})(?:{time})?|(?:{date_or_code}){time}");
    [formatted_date, date_or_code]
}

fn is_date(field: &str) -> bool {
    /// Spares most fields the parser.
    static COMMON_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
        let date = r"\d{4}-(?:0[1-9]|1[0-2])-(?:0[1-9]|1\d|2[0-8])";
        let pattern = format!(r"(?-u)^{date}(?:[T ]\d\d:\d\d:\d\d(?:\.\d+)?Z?)?$");
        Regex::new(&pattern).expect("the pattern is valid")
    });
    COMMON_PATTERN.is_match(field)
        || (field.contains('-') && TimeParts::default().add_text(field).is_some())
}
