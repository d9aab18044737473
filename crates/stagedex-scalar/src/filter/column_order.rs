//! Compares two columns, also after only one of them has widened.

use std::cmp::Ordering;

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result};

use super::column_operand::ColumnOperand;
use super::time_text::{compare_values, convert_to_instant};
use crate::value::{Domain, Value};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ColumnOrder {
    /// The types are equal, and one column is the key, whose text is never compared as a time.
    Key,
    /// The types are equal.
    Values,
    /// One column has integers, and the other floats.
    Numbers { is_left_float: bool },
    /// The nanoseconds of each column's unit. Dates as text have 1.
    Instants([i64; 2]),
}

impl ColumnOrder {
    /// Returns `None` if the columns cannot be compared.
    pub(super) fn new(left: &ColumnOperand, right: &ColumnOperand) -> Option<Self> {
        let find_unit = |column: &ColumnOperand| match Domain::from_type(&column.data_type)? {
            Domain::Instant { unit_nanoseconds } => Some(unit_nanoseconds),
            Domain::Text if column.is_untyped => Some(1),
            _ => None,
        };
        Some(
            match [
                Domain::from_type(&left.data_type)?,
                Domain::from_type(&right.data_type)?,
            ] {
                [first, second] if first == second && (left.is_key || right.is_key) => Self::Key,
                [first, second] if first == second => Self::Values,
                [Domain::Float, Domain::Exact { scale: 0 }] => Self::Numbers {
                    is_left_float: true,
                },
                [Domain::Exact { scale: 0 }, Domain::Float] => Self::Numbers {
                    is_left_float: false,
                },
                _ => Self::Instants([find_unit(left)?, find_unit(right)?]),
            },
        )
    }

    /// Fails if one column has times without a zone, which a comparison reads as UTC, and the other has
    /// another zone, in which a literal would be read.
    pub(super) fn check_zones(left: &ColumnOperand, right: &ColumnOperand) -> Result<()> {
        for (local, zoned) in [(left, right), (right, left)] {
            if let DataType::Timestamp(_, Some(zone)) = &zoned.data_type
                && !is_utc(zone)
                && !matches!(local.data_type, DataType::Timestamp(_, Some(_)))
                && !local.takes_any_type
            {
                return Err(Error::invalid_input(format!(
                    "columns {:?} and {:?} cannot be compared, because the former has no time zone \
                     and the latter has {zone:?}; compare with a literal, or store both with a zone",
                    local.name, zoned.name
                )));
            }
        }
        Ok(())
    }

    /// Returns `None` if a value stands for null, as the empty string does beside a time.
    #[inline]
    pub fn compare_values(self, left: &Value<'_>, right: &Value<'_>) -> Option<Ordering> {
        Some(match (self, left, right) {
            (Self::Key, ..) => left.cmp(right),
            (
                Self::Numbers {
                    is_left_float: true,
                },
                &Value::Number(rank),
                &Value::Number(integer),
            ) => compare_float(rank, integer),
            (Self::Numbers { .. }, &Value::Number(integer), &Value::Number(rank)) => {
                compare_float(rank, integer).reverse()
            }
            (Self::Instants([left_unit, right_unit]), ..) => {
                count_nanoseconds(left, left_unit)?.cmp(&count_nanoseconds(right, right_unit)?)
            }
            _ => compare_values(left, right),
        })
    }
}

/// Whether `zone` is a zero offset, or a name of UTC or GMT in the time zone database.
fn is_utc(zone: &str) -> bool {
    let name = zone.trim_start_matches("Etc/");
    let name = name.trim_end_matches(['+', '-', '0', ':']);
    ["", "UTC", "UCT", "Universal", "Zulu", "GMT", "Greenwich"].contains(&name)
}

/// Compares the float with `rank` and `integer` exactly. NaN is the greatest.
fn compare_float(rank: i128, integer: i128) -> Ordering {
    let float = Value::decode_float(rank);
    if float.is_nan() {
        return Ordering::Greater;
    }
    // The cast saturates, and no decimal reaches the limits of `i128`.
    let whole = float.floor();
    (whole as i128, float > whole).cmp(&(integer, false))
}

fn count_nanoseconds(value: &Value<'_>, unit_nanoseconds: i64) -> Option<i128> {
    match value {
        Value::Number(count) => Some(count * i128::from(unit_nanoseconds)),
        text => count_nanoseconds(&convert_to_instant(text)?, 1),
    }
}
