//! Gives the fields that a data file lacks the values of its partition.

use stagedex_rows::{Constant, MappedField, MappedType};

use crate::snapshot::{TableFile, TableLayout};

/// Returns the fields of `layout`, with the partition values of `file` as their defaults.
pub(crate) fn apply_partition_values(layout: &TableLayout, file: &TableFile) -> Vec<MappedField> {
    let mut fields = layout.fields.clone();
    for (index, value) in &file.partition_values {
        set_value(&mut fields[*index], value.as_ref());
        if let Some(id) = layout.fields[*index].id
            && *index >= layout.column_count
        {
            for field in &mut fields {
                set_nested_value(field, id, value.as_ref());
            }
        }
    }
    fields
}

fn set_value(field: &mut MappedField, value: Option<&Constant>) {
    match value {
        Some(value) => (field.is_required, field.default) = (false, Some(value.clone())),
        // Without a default, the field would count as omitted instead of null.
        None => field.set_constant(None),
    }
}

/// Returns whether the field `id` is a descendant of `parent`.
fn set_nested_value(parent: &mut MappedField, id: i32, value: Option<&Constant>) -> bool {
    let MappedType::Struct(children) = &mut parent.mapped_type else {
        return false;
    };
    let is_found = children.iter_mut().any(|child| {
        if child.id != Some(id) {
            return set_nested_value(child, id, value);
        }
        set_value(child, value);
        true
    });
    // A struct that the file lacks is null, which would drop `value`.
    parent.is_required |= is_found && value.is_some();
    is_found
}
