//! Gives an [untyped](Column::is_untyped) column the type of the first values that decide it.

use arrow_array::ArrayRef;
use arrow_array::cast::AsArray;
use arrow_schema::{DataType, FieldRef};
use serde_json::Value;
use stagedex_core::{Column, ColumnType, Error, Result, WideningLimits};

use super::descriptor::Input;
use super::embeddings::ListSample;
use super::format::InputFormat;
use super::json_inference::JsonType;
use super::json_times::exceeds_nanosecond_range;
use super::schema_checks::check_column_count;
use super::schema_inference::{
    InputColumn, create_column_type, has_wider_type, is_inferred, is_untyped,
};
use super::survey::ColumnSurvey;
use crate::column_type::{canonicalize_type, format_column_type};

/// Matches every JSON value but null and the days 1 to 28 of the years 1700 to 2199.
const NON_DATE_PATTERN: &str = concat!(
    r#"[^n"\s]|"(?:[^12]|1[^7-9]|2[^01]|\d{2,3}\D|\d{4}[^-]"#,
    r"|\d{4}-(?:[^01]|0[^1-9]|1[^0-2]|\d\d[^-])",
    r#"|\d{4}-\d\d-(?:[^0-2]|0[^1-9]|1\D|2[^0-8]|\d\d[^"]))"#,
);

#[derive(Default)]
pub(super) struct UntypedSurvey {
    column_name: String,
    stored_limits: WideningLimits,
    is_csv: bool,
    is_imported: bool,
    has_text: bool,
    has_date: bool,
    exceeds_nanosecond_range: bool,
    json_type: JsonType,
    json_field_count: usize,
    json_lists: ListSample,
    arrow_column: Option<InputColumn>,
}

impl ColumnSurvey for UntypedSurvey {
    fn new(column: &Column, _: DataType, input: &Input) -> Option<Self> {
        column.is_untyped().then(|| Self {
            column_name: column.name.clone(),
            stored_limits: column.widening_limits,
            is_csv: input.format == InputFormat::Csv,
            is_imported: input.is_imported(),
            ..Self::default()
        })
    }

    /// Any kind of value that the column has not held.
    fn get_value_pattern(&self) -> &'static str {
        if self.stored_limits.has_dates() {
            NON_DATE_PATTERN
        } else if self.stored_limits.has_date_text && !self.stored_limits.has_only_empty_fields {
            r#"[^n"\s]|"[^"]"#
        } else if self.stored_limits.has_empty_list {
            r"\[[^\]]"
        } else {
            r"[^n\s]"
        }
    }

    fn add_json_value(&mut self, value: &Value) {
        let result = self.json_type.add_value(value, &mut self.json_field_count);
        match (result, value) {
            (Ok(()), Value::Array(items))
                if self.json_lists.needs_lists(&self.column_name, false) =>
            {
                self.json_lists.add_list(items.iter().map(Value::as_f64));
            }
            (Ok(()), Value::String(text)) if self.json_type.is_untyped() => {
                self.has_text = true;
                self.has_date |= !text.is_empty();
                self.exceeds_nanosecond_range |= exceeds_nanosecond_range(text);
            }
            _ => {}
        }
    }

    fn add_array(&mut self, field: &FieldRef, array: &ArrayRef) -> Result<()> {
        if (self.stored_limits.has_date_text || is_inferred(field))
            && canonicalize_type(field.data_type(), &DataType::Null)? == DataType::Utf8View
        {
            let texts =
                arrow_cast::cast(array, &DataType::Utf8View).map_err(Error::invalid_input)?;
            for text in texts.as_string_view().iter().flatten() {
                if self.json_type == JsonType::Text(None) {
                    break;
                }
                self.add_json_value(&text.into());
            }
            return Ok(());
        }
        let column = self
            .arrow_column
            .get_or_insert_with(|| InputColumn::new(field));
        column.add_rows(array)
    }

    fn widen_column(self, column: &mut Column) -> Result<()> {
        check_column_count(self.json_field_count)?;
        // A vector cannot hold a stored empty list.
        let may_be_vector = !self.stored_limits.has_empty_list;
        let column_type = match &self.arrow_column {
            // Another object may give the dimension. If none does, decoding refuses the lists.
            Some(input) if may_be_vector && self.is_imported && input.lacks_dimension() => {
                return Ok(());
            }
            Some(input) if may_be_vector => input.infer_type()?,
            Some(input) => create_column_type(&column.name, input.field.data_type())?,
            None => {
                let lists = may_be_vector.then_some(&self.json_lists);
                self.json_type.get_column_type(&column.name, false, lists)?
            }
        };
        if self.arrow_column.is_none() && self.json_type == JsonType::Null {
            return Ok(());
        }
        if !column.allows_type(&column_type) {
            return Err(Error::invalid_input(format!(
                "column {:?}: the values have type {}, which cannot hold its earlier {}; change the \
                 values, or create the table with a schema that declares the column's type",
                column.name,
                format_column_type(&column_type),
                if may_be_vector {
                    "strings"
                } else {
                    "empty lists"
                },
            )));
        }
        let field = self.arrow_column.as_ref().map(|input| &*input.field);
        if field.map_or(self.json_type.is_untyped(), is_untyped) {
            column.widening_limits.merge_limits(WideningLimits {
                has_date_text: self.has_text,
                has_empty_list: column_type != ColumnType::Text,
                exceeds_nanosecond_range: self.exceeds_nanosecond_range,
                has_only_empty_text: !self.has_date,
                has_only_empty_fields: self.is_csv && !self.has_date,
            });
        } else {
            column.can_widen = field.is_none_or(is_inferred) && has_wider_type(&column_type)?;
        }
        column.column_type = column_type;
        Ok(())
    }
}
