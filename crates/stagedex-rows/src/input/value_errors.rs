//! Errors that name one value of an input.

use stagedex_core::Error;

/// A problem with the value at index `row` of an array.
pub(super) struct ValueError {
    pub(super) row: usize,
    pub(super) message: String,
}

/// Returns the location of a value. Rows count from 0 and lines from 1.
pub(super) fn format_location(row: u64, line_number: Option<u64>, column: Option<&str>) -> String {
    let line = line_number.map(|line| format!(" (line {line})"));
    let column = column.map(|name| format!(", column {name:?}"));
    format!(
        "row {row}{}{}",
        line.unwrap_or_default(),
        column.unwrap_or_default()
    )
}

pub(super) fn report_unexpected(value: &impl ToString, expected: &str) -> Error {
    Error::invalid_input(format!(
        "found {:.60}, expected {expected}",
        value.to_string()
    ))
}
