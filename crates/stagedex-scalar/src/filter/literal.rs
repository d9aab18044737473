//! Converts SQL literals to the values of a column, without rounding.

use std::str::FromStr;

use arrow_array::temporal_conversions::NANOSECONDS_IN_DAY;
use arrow_array::timezone::Tz;
use arrow_buffer::i256;
use arrow_cast::parse::{string_to_datetime, string_to_time_nanoseconds};
use arrow_schema::DataType;
use bigdecimal::{BigDecimal, RoundingMode, Signed, ToPrimitive};
use sqlparser::ast::{self, Expr, UnaryOperator};
use stagedex_core::{Error, Result};
use stagedex_index::time_text::{self, get_zone, has_invalid_offset, resolve_local_time};

use super::time_text::format_day;
use crate::value::{Domain, Value};

/// Bounds the work of exact decimal arithmetic.
const MAX_NUMBER_DIGITS: u64 = 400;

#[derive(Clone, Debug, PartialEq)]
pub enum Literal {
    Null,
    Boolean(bool),
    Number(String),
    Text(String),
    /// A string after `DATE`, `DATETIME` or `TIMESTAMP`.
    Instant(String),
}

/// The half-open range of a column's values that equal a literal. It is empty if the column's
/// type cannot represent the literal, as for 2.5 and an integer column.
pub(crate) type EqualRange = (Value<'static>, Value<'static>);

impl Literal {
    pub(crate) fn from_expression(expression: &Expr) -> Result<Self> {
        let unsupported =
            || Error::invalid_input(format!("expected a literal, found {expression}"));
        let value = match expression {
            Expr::Nested(inner) => return Self::from_expression(inner),
            Expr::UnaryOp { op, expr } => {
                return match (op, Self::from_expression(expr)?) {
                    (UnaryOperator::Plus, number @ Self::Number(_)) => Ok(number),
                    (UnaryOperator::Minus, Self::Number(digits)) => {
                        Ok(Self::Number(format!("-{digits}")))
                    }
                    _ => Err(unsupported()),
                };
            }
            Expr::Value(value) => &value.value,
            Expr::TypedString(typed) => &typed.value.value,
            _ => return Err(unsupported()),
        };
        match value {
            ast::Value::Null => Ok(Self::Null),
            ast::Value::Boolean(value) => Ok(Self::Boolean(*value)),
            ast::Value::Number(digits, _) => Ok(Self::Number(digits.clone())),
            ast::Value::SingleQuotedString(text) if has_instant_type(expression) => {
                check_date_literal(expression, text)?;
                Ok(Self::Instant(text.clone()))
            }
            ast::Value::SingleQuotedString(text) => Ok(Self::Text(text.clone())),
            _ => Err(unsupported()),
        }
    }

    /// Returns the range for a text column of dates, if this is a timestamp. As text, `2024-01-31`
    /// would be less than `2024-01-31 00:00:00`.
    pub(crate) fn find_date_text_range(&self) -> Option<EqualRange> {
        let (Value::Number(start), Value::Number(end)) =
            self.find_equal_range(&DataType::Date32).ok()??
        else {
            return None;
        };
        format_day(start).zip(format_day(end))
    }

    /// Returns `None` for `NULL`, with which every comparison is unknown.
    pub(crate) fn find_equal_range(&self, data_type: &DataType) -> Result<Option<EqualRange>> {
        let create_point = |value: Value<'static>| (value.clone(), value.get_successor());
        let range = match (self, Domain::from_type(data_type)) {
            (Self::Null, _) => return Ok(None),
            (&Self::Boolean(value), Some(Domain::Boolean)) => {
                create_point(Value::Number(value.into()))
            }
            (Self::Text(text), Some(Domain::Text)) => {
                create_point(Value::Text(text.clone().into_bytes().into()))
            }
            (Self::Number(digits), Some(Domain::Exact { scale })) => parse_exact(digits, scale)?,
            (Self::Number(digits), Some(Domain::WideExact { scale })) => {
                parse_wide_exact(digits, scale)?
            }
            (Self::Number(digits), Some(Domain::Float)) => {
                create_point(Value::from_float(parse_float(digits, data_type)?))
            }
            (
                Self::Text(text) | Self::Instant(text),
                Some(Domain::Instant { unit_nanoseconds }),
            ) => divide_exactly(parse_instant(text, data_type)?, unit_nanoseconds),
            (Self::Text(text), Some(Domain::TimeOfDay { unit_nanoseconds })) => {
                let nanoseconds = string_to_time_nanoseconds(text).map_err(Error::invalid_input)?;
                divide_exactly(nanoseconds.into(), unit_nanoseconds)
            }
            _ => {
                return Err(Error::invalid_input(format!(
                    "type {data_type} cannot be compared with {self:?}"
                )));
            }
        };
        Ok(Some(range))
    }
}

fn has_instant_type(expression: &Expr) -> bool {
    let Expr::TypedString(typed) = expression else {
        return false;
    };
    // The prefixes also cover variants such as `DATETIME` and `TIMESTAMPTZ`.
    let type_name = typed.data_type.to_string().to_ascii_uppercase();
    type_name.starts_with("DATE") || type_name.starts_with("TIMESTAMP")
}

/// SQL would drop the time of day and the zone of a `DATE`, which a comparison here would use.
fn check_date_literal(expression: &Expr, text: &str) -> Result<()> {
    if let Expr::TypedString(typed) = expression
        && matches!(typed.data_type, ast::DataType::Date | ast::DataType::Date32)
        && let Ok(nanoseconds) = parse_instant(text.trim(), &DataType::Date32)
        && (nanoseconds % i128::from(NANOSECONDS_IN_DAY) != 0 || !get_zone(text.trim()).is_empty())
    {
        return Err(Error::invalid_input(format!(
            "DATE '{text:.60}' has a time of day or a zone; pass only the date, or use TIMESTAMP"
        )));
    }
    Ok(())
}

pub(super) fn parse_number(digits: &str) -> Result<BigDecimal> {
    let is_bounded =
        |number: &BigDecimal| number.fractional_digit_count().unsigned_abs() <= MAX_NUMBER_DIGITS;
    (digits.len() as u64 <= MAX_NUMBER_DIGITS)
        .then(|| BigDecimal::from_str(digits).ok().filter(is_bounded))
        .flatten()
        .ok_or_else(|| {
            Error::invalid_input(format!(
                "{digits:.40} is not a number of at most {MAX_NUMBER_DIGITS} digits"
            ))
        })
}

fn parse_exact(digits: &str, scale: i8) -> Result<EqualRange> {
    let number = parse_number(digits)?;
    let count_units = |mode| {
        let rounded = number.with_scale_round(scale.into(), mode);
        let (units, _) = rounded.into_bigint_and_exponent();
        let limit = [i128::MAX, i128::MIN][usize::from(units.is_negative())];
        Value::Number(units.to_i128().unwrap_or(limit))
    };
    let end = count_units(RoundingMode::Floor).get_successor();
    Ok((count_units(RoundingMode::Ceiling), end))
}

fn parse_wide_exact(digits: &str, scale: i8) -> Result<EqualRange> {
    let number = parse_number(digits)?;
    let count_units = |mode| {
        let (units, _) = number
            .with_scale_round(scale.into(), mode)
            .into_bigint_and_exponent();
        let limit = [i256::MAX, i256::MIN][usize::from(units.is_negative())];
        Value::from_wide_units(i256::from_string(&units.to_string()).unwrap_or(limit))
    };
    let end = count_units(RoundingMode::Floor).get_successor();
    Ok((count_units(RoundingMode::Ceiling), end))
}

/// Rounds to the column's precision, so that `price = 0.1` matches a stored 0.1.
fn parse_float(digits: &str, data_type: &DataType) -> Result<f64> {
    use arrow_array::types::Float16Type;
    use arrow_cast::parse::Parser;
    let number = match data_type {
        DataType::Float16 => Float16Type::parse(digits).map(f64::from),
        DataType::Float32 => f32::from_str(digits).ok().map(f64::from),
        _ => f64::from_str(digits).ok(),
    };
    number.ok_or_else(|| Error::invalid_input(format!("{digits:.40} is not a number")))
}

/// Returns nanoseconds since the Unix epoch. Text without an offset is in the column's time zone.
pub(crate) fn parse_instant(text: &str, data_type: &DataType) -> Result<i128> {
    if has_invalid_offset(&time_text::normalize_spelling(text)) {
        return Err(Error::invalid_input(format!(
            "the offset of the time '{text:.60}' has more than 59 minutes"
        )));
    }
    let zone = match data_type {
        DataType::Timestamp(_, Some(zone)) => zone,
        _ => "+00:00",
    };
    let (text, day_count) = split_calendar_cycles(text).unwrap_or((text.to_owned(), 0));
    let text = resolve_local_time(&text, zone);
    let zone = Tz::from_str(zone).map_err(Error::invalid_input)?;
    let instant = string_to_datetime(&zone, &text).map_err(Error::invalid_input)?;
    let seconds = i128::from(instant.timestamp()) + day_count * 86_400;
    Ok(seconds * 1_000_000_000 + i128::from(instant.timestamp_subsec_nanos()))
}

/// If the year of `text` has a sign, as in `+10000-01-31`, returns the same date in a year of four digits,
/// and the days from that to `text`. The calendar and a zone's last rules repeat every 400 years.
fn split_calendar_cycles(text: &str) -> Option<(String, i128)> {
    const CYCLE_YEARS: i128 = 400;
    const CYCLE_DAYS: i128 = 146_097;
    let digit_count = text.strip_prefix(['+', '-'])?.find('-')?;
    // The range of a timestamp in seconds has years of 12 digits.
    (4..=12).contains(&digit_count).then_some(())?;
    let (year, rest) = text.split_at(1 + digit_count);
    let year: i128 = year.parse().ok()?;
    let cycle_start = year - year.rem_euclid(CYCLE_YEARS);
    let cycle_count = (cycle_start - cycle_start.clamp(CYCLE_YEARS, 9200)) / CYCLE_YEARS;
    let text = format!("{:04}{rest}", year - cycle_count * CYCLE_YEARS);
    Some((text, cycle_count * CYCLE_DAYS))
}

fn divide_exactly(nanoseconds: i128, unit_nanoseconds: i64) -> EqualRange {
    let floor = nanoseconds.div_euclid(unit_nanoseconds.into());
    let has_remainder = nanoseconds.rem_euclid(unit_nanoseconds.into()) != 0;
    let ceiling = floor + i128::from(has_remainder);
    (Value::Number(ceiling), Value::Number(floor + 1))
}
