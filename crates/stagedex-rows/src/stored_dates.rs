//! Checks stored dates before their column widens to a timestamp.
//!
//! A date that no timestamp holds ends the widening of its column. Release 0.3.0 recorded only that
//! such a date exceeds the range of nanoseconds, as `9999-12-31` does too.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::temporal_conversions::MICROSECONDS_IN_DAY;
use arrow_array::types::Date32Type;
use stagedex_core::{
    Column, ColumnType, Error, FileSource, Fragment, FragmentSlice, Result, Schema,
};
use stagedex_index::RowSource;

use crate::{FragmentCache, RowReader};

pub(crate) fn exceeds_microsecond_range(days: i32) -> bool {
    MICROSECONDS_IN_DAY.checked_mul(days.into()).is_none()
}

/// Returns the columns of `table_schema` that may hold a date that their type in `widened` does not.
pub fn list_unchecked_date_columns<'a>(table_schema: &'a Schema, widened: &Schema) -> Vec<&'a str> {
    let is_unchecked = |column: &&Column| {
        let widened = widened.find_column(&column.name);
        column.widening_limits.exceeds_nanosecond_range
            && matches!(&column.column_type, ColumnType::Arrow(name) if name == "Date32")
            && widened.is_ok_and(|(_, widened)| widened.column_type != column.column_type)
    };
    let columns = table_schema.columns.iter().filter(is_unchecked);
    columns.map(|column| column.name.as_str()).collect()
}

/// Fails if `fragments` have a date that its column in `widened` does not hold. Deleted rows count,
/// because filters decode them too.
pub fn check_stored_dates(
    table_schema: &Arc<Schema>,
    widened: &Schema,
    fragments: &[Arc<Fragment>],
    files: &dyn FileSource,
) -> Result<()> {
    let rows =
        RowReader::new(table_schema.clone(), files, FragmentCache::new(0)).with_deleted_rows();
    let slices = Vec::from_iter(fragments.iter().cloned().map(FragmentSlice::from));
    for name in list_unchecked_date_columns(table_schema, widened) {
        rows.scan_rows(&slices, &[name], &mut |batch| {
            let dates = batch.columns[0].as_primitive::<Date32Type>();
            if dates.iter().flatten().any(exceeds_microsecond_range) {
                return Err(Error::invalid_input(format!(
                    "column {name:?} has type Date32 and holds a date, such as infinity, that no \
                     timestamp holds; send dates, or first overwrite that date with an update and \
                     then rebuild the indexes with purge"
                )));
            }
            Ok(())
        })?;
    }
    Ok(())
}
