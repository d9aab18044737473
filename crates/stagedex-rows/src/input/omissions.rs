//! Which values the rows of an input omit, as opposed to giving them as null.

use std::collections::BTreeMap;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, RecordBatch};
use arrow_buffer::BooleanBuffer;
use arrow_schema::DataType;
use serde_json::Value;

/// The metadata key of a Boolean field that is no column. Its value names a column, and the field
/// is true in the rows that omit that column.
const MARKER_KEY: &str = "stagedex:omits";
/// The metadata key that makes a marker apply to a field of a struct column. Its value is a JSON array
/// of field names, outermost first.
const MARKER_FIELD_KEY: &str = "stagedex:omits_field";

/// The name of a column, and then those of nested struct fields, if any.
pub type FieldPath = Vec<String>;

/// For each column or struct field, a bit for each row that is set if the row omits it.
pub type Omissions = BTreeMap<FieldPath, BooleanBuffer>;

/// Validated rows, in which each omitted value is null.
pub struct PartialRows {
    pub rows: RecordBatch,
    /// Only of the columns that some row omits.
    pub omissions: Omissions,
}

/// Returns the values of the nested struct field `field_names` of `column`.
pub fn find_field_values<'a>(column: &'a ArrayRef, field_names: &[String]) -> Option<&'a ArrayRef> {
    let mut names = field_names.iter();
    names.try_fold(column, |values, name| {
        values.as_struct_opt()?.column_by_name(name)
    })
}

/// Adds each struct field that some objects among `values`, which are those of `path`, lack.
pub(super) fn add_omitted_fields(
    omissions: &mut Omissions,
    path: &[String],
    data_type: &DataType,
    values: &mut dyn Iterator<Item = &Value>,
) {
    let DataType::Struct(fields) = data_type else {
        return;
    };
    let values: Vec<_> = values.collect();
    if !values.iter().any(|value| value.is_object()) {
        return;
    }
    for field in fields {
        let name = field.name();
        let path = [path, std::slice::from_ref(name)].concat();
        let field_values = &mut values.iter().map(|&value| &value[name]);
        add_omitted_fields(omissions, &path, field.data_type(), field_values);
        let is_omitted = |value: &&Value| value.is_object() && value.get(name).is_none();
        omissions.insert(path, values.iter().map(is_omitted).collect());
    }
}

/// Removes the marker fields from `rows`, and returns their content.
pub(super) fn extract_markers(rows: &mut RecordBatch) -> Omissions {
    let mut omissions = Omissions::new();
    for (index, field) in rows.schema().fields().iter().enumerate().rev() {
        if let Some(name) = field.metadata().get(MARKER_KEY)
            && let Some(marker) = rows.column(index).as_boolean_opt()
        {
            let field_names = field.metadata().get(MARKER_FIELD_KEY);
            let field_names = field_names.and_then(|names| serde_json::from_str(names).ok());
            let path = [vec![name.clone()], field_names.unwrap_or_default()].concat();
            omissions.insert(path, marker.values().clone());
            rows.remove_column(index);
        }
    }
    omissions
}
