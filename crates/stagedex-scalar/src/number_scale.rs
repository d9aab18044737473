//! Converts the values of a column of numbers or times to floats.

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result, Schema};
use stagedex_index::get_arrow_type;

use crate::filter::{convert_to_instant, parse_instant};
use crate::value::{Domain, Value};

const NANOSECONDS_PER_SECOND: f64 = 1e9;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct NumberScale(Unit);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Unit {
    FloatRank,
    /// The number of units in 1.
    Decimal(f64),
    /// The seconds of one unit.
    Time(f64),
    /// Dates that JSON or CSV stored as text.
    DateText,
}

impl NumberScale {
    /// Fails unless the column `name` holds numbers, dates or timestamps.
    pub fn new(schema: &Schema, name: &str) -> Result<Self> {
        let (_, column) = schema.find_column(name)?;
        let data_type = get_arrow_type(&column.column_type)?;
        Ok(Self(match Domain::from_type(&data_type) {
            Some(Domain::Text) if column.is_untyped() && column.widening_limits.has_date_text => {
                Unit::DateText
            }
            Some(Domain::Float) => Unit::FloatRank,
            Some(Domain::Exact { scale } | Domain::WideExact { scale }) => {
                Unit::Decimal(10f64.powi(scale.into()))
            }
            Some(Domain::Instant { unit_nanoseconds }) => {
                Unit::Time(unit_nanoseconds as f64 / NANOSECONDS_PER_SECOND)
            }
            _ => {
                return Err(Error::invalid_input(format!(
                    "column {name:?} has type {data_type}; it must hold numbers, dates or timestamps"
                )));
            }
        }))
    }

    /// Returns the seconds since the Unix epoch of `text`, as a filter on the column `name` reads it.
    pub fn parse_time(schema: &Schema, name: &str, text: &str) -> Result<f64> {
        let data_type = get_arrow_type(&schema.find_column(name)?.1.column_type)?;
        Ok(parse_instant(text, &data_type)? as f64 / NANOSECONDS_PER_SECOND)
    }

    pub fn is_time(self) -> bool {
        matches!(self.0, Unit::Time(_) | Unit::DateText)
    }

    /// A time becomes its seconds since the Unix epoch.
    #[inline]
    pub fn convert_value(self, value: &Value<'_>) -> f64 {
        let count_units = || match value {
            &Value::Number(units) => {
                i64::try_from(units).map_or_else(|_| convert_large_units(units), |it| it as f64)
            }
            Value::Text(bytes) => {
                let text = Value::decode_wide_units(bytes).map(|units| units.to_string());
                text.and_then(|text| text.parse().ok()).unwrap_or(f64::NAN)
            }
        };
        match (self.0, value) {
            (Unit::FloatRank, &Value::Number(rank)) => Value::decode_float(rank),
            (Unit::FloatRank, _) => f64::NAN,
            (Unit::Decimal(divisor), _) => count_units() / divisor,
            (Unit::Time(seconds), _) => count_units() * seconds,
            (Unit::DateText, _) => match convert_to_instant(value) {
                Some(Value::Number(nanoseconds)) => nanoseconds as f64 / NANOSECONDS_PER_SECOND,
                _ => f64::NAN,
            },
        }
    }
}

/// This conversion is a library call, which must stay out of the path of small numbers.
#[cold]
#[inline(never)]
fn convert_large_units(units: i128) -> f64 {
    units as f64
}
