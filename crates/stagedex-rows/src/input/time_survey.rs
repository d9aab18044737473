//! Widens an inferred date to a timestamp, and microseconds to nanoseconds.

use arrow_array::ArrayRef;
use arrow_array::cast::AsArray;
use arrow_array::temporal_conversions::NANOSECONDS_IN_DAY;
use arrow_array::types::{Date32Type, Int64Type};
use arrow_cast::parse::Parser;
use arrow_schema::{DataType, FieldRef, TimeUnit};
use serde_json::Value;
use stagedex_core::{Column, ColumnType, Error, Result};

use super::descriptor::Input;
use super::json_times::{TimeParts, exceeds_nanosecond_range};
use super::precision::count_nanosecond_digits;
use super::survey::ColumnSurvey;
use crate::column_type::canonicalize_type;
use crate::stored_dates::exceeds_microsecond_range;

pub(super) fn is_narrow_time(data_type: &DataType) -> bool {
    matches!(
        data_type,
        DataType::Date32 | DataType::Timestamp(TimeUnit::Microsecond, _)
    )
}

pub(super) struct TimeSurvey {
    data_type: DataType,
    parts: TimeParts,
    exceeds_nanosecond_range: bool,
    /// Such a date, like DuckDB's `infinity`, fits no timestamp to which a column can widen.
    exceeds_microsecond_range: bool,
    /// A JSON number counts the column's unit, which must therefore not change.
    has_number: bool,
}

impl TimeSurvey {
    fn add_text(&mut self, text: &str) {
        let parts = self.parts.add_text(text);
        self.parts = parts.unwrap_or(self.parts);
        // A date column also takes spellings such as `+10999-12-31`, whose range is unknown here.
        self.exceeds_nanosecond_range |= parts.is_none() || exceeds_nanosecond_range(text);
        if parts.is_none()
            && let Some(days) = Date32Type::parse(text.trim())
        {
            self.exceeds_microsecond_range |= exceeds_microsecond_range(days);
        }
    }
}

impl ColumnSurvey for TimeSurvey {
    fn new(_: &Column, data_type: DataType, _: &Input) -> Option<Self> {
        is_narrow_time(&data_type).then(|| Self {
            data_type,
            parts: TimeParts::default(),
            exceeds_nanosecond_range: false,
            exceeds_microsecond_range: false,
            has_number: false,
        })
    }

    /// A number, a year outside 1700 to 2199, an escape, or more precision than the column has.
    fn get_value_pattern(&self) -> &'static str {
        if self.data_type == DataType::Date32 {
            r#"[-0-9]|"(?:[^12"]|1[^7-9]|2[^01]|[^"]{11})"#
        } else {
            r#"[-0-9]|"(?:[^12"]|1[^7-9]|2[^01]|[^"]*(?:\\|\.[0-9]{6}0*[1-9]))"#
        }
    }

    fn add_json_value(&mut self, value: &Value) {
        self.has_number |= value.is_number();
        if let Some(text) = value.as_str() {
            self.add_text(text);
        }
    }

    fn add_array(&mut self, field: &FieldRef, array: &ArrayRef) -> Result<()> {
        let source_type = canonicalize_type(field.data_type(), &DataType::Null)?;
        let cast = |array: &ArrayRef, target: &DataType| {
            arrow_cast::cast(array, target).map_err(Error::invalid_input)
        };
        let unit_nanoseconds = match &source_type {
            DataType::Date32 => NANOSECONDS_IN_DAY,
            DataType::Date64 => 1_000_000,
            DataType::Timestamp(unit, zone) => {
                self.parts.has_time = true;
                self.parts.has_zone |= zone.is_some();
                10i64.pow(count_nanosecond_digits(*unit))
            }
            DataType::Utf8View => {
                for text in cast(array, &source_type)?.as_string_view().iter().flatten() {
                    self.add_text(text);
                }
                return Ok(());
            }
            _ => return Ok(()),
        };
        let times = cast(&cast(array, &source_type)?, &DataType::Int64)?;
        for time in times.as_primitive::<Int64Type>().iter().flatten() {
            match time.checked_mul(unit_nanoseconds) {
                Some(nanoseconds) => self.parts.has_nanoseconds |= nanoseconds % 1000 != 0,
                None => {
                    self.exceeds_nanosecond_range = true;
                    self.exceeds_microsecond_range |=
                        time.checked_mul(unit_nanoseconds / 1000).is_none();
                }
            }
        }
        Ok(())
    }

    fn widen_column(self, column: &mut Column) -> Result<()> {
        if self.has_number || self.exceeds_microsecond_range {
            column.can_widen = false;
            return Ok(());
        }
        column.widening_limits.exceeds_nanosecond_range |= self.exceeds_nanosecond_range;
        let mut parts = self.parts;
        parts.has_nanoseconds &= !column.widening_limits.exceeds_nanosecond_range;
        let data_type = match self.data_type {
            DataType::Date32 if parts.has_time => parts.get_arrow_type(),
            DataType::Timestamp(_, zone) if parts.has_nanoseconds => {
                DataType::Timestamp(TimeUnit::Nanosecond, zone)
            }
            unchanged => unchanged,
        };
        column.column_type = ColumnType::Arrow(data_type.to_string());
        Ok(())
    }
}
