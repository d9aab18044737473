//! The leaves of nested Arrow types and arrays, in depth-first order, which is also Parquet's.

use std::sync::Arc;

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_schema::{DataType, Field, FieldRef};

pub(crate) fn list_child_types(data_type: &DataType) -> impl Iterator<Item = &DataType> {
    use DataType::*;
    let fields = match data_type {
        List(field) | LargeList(field) | FixedSizeList(field, _) | Map(field, _) => {
            std::slice::from_ref(field)
        }
        Struct(fields) => &fields[..],
        _ => &[],
    };
    fields.iter().map(|field| field.data_type())
}

pub(crate) fn has_struct(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Struct(_)) || list_child_types(data_type).any(has_struct)
}

pub(crate) fn count_leaves(data_type: &DataType) -> usize {
    list_child_types(data_type)
        .map(count_leaves)
        .sum::<usize>()
        .max(1)
}

/// Returns `data_type` with each leaf replaced by the result of `convert`.
pub(crate) fn map_leaf_types(
    data_type: &DataType,
    convert: &mut dyn FnMut(&DataType) -> DataType,
) -> DataType {
    use DataType::*;
    let mut map_field = |field: &FieldRef| {
        Arc::new(Field::clone(field).with_data_type(map_leaf_types(field.data_type(), convert)))
    };
    match data_type {
        List(item) => List(map_field(item)),
        LargeList(item) => LargeList(map_field(item)),
        FixedSizeList(item, length) => FixedSizeList(map_field(item), *length),
        Map(entries, is_sorted) => Map(map_field(entries), *is_sorted),
        Struct(fields) => Struct(fields.iter().map(map_field).collect()),
        leaf => convert(leaf),
    }
}

/// Calls `visit` with the values of each leaf of `array`, and the index of its counterpart among
/// the leaves of `target`, counted from `first_index`. The values include those outside a slice of
/// a list.
pub(crate) fn visit_leaves(
    array: &dyn Array,
    target: &DataType,
    mut first_index: usize,
    visit: &mut dyn FnMut(usize, &dyn Array),
) {
    let child: &dyn Array = match array.data_type() {
        DataType::List(_) => array.as_list::<i32>().values(),
        DataType::LargeList(_) => array.as_list::<i64>().values(),
        DataType::FixedSizeList(..) => array.as_fixed_size_list().values(),
        DataType::Map(..) => array.as_map().entries(),
        DataType::Struct(_) => {
            let DataType::Struct(fields) = target else {
                return;
            };
            for field in fields {
                if let Some(child) = array.as_struct().column_by_name(field.name()) {
                    visit_leaves(child, field.data_type(), first_index, visit);
                }
                first_index += count_leaves(field.data_type());
            }
            return;
        }
        DataType::Dictionary(..) => {
            return visit_leaves(
                array.as_any_dictionary().values(),
                target,
                first_index,
                visit,
            );
        }
        _ => return visit(first_index, array),
    };
    if let Some(child_type) = list_child_types(target).next() {
        visit_leaves(child, child_type, first_index, visit);
    }
}

#[cfg(test)]
mod tests {
    use arrow_schema::TimeUnit;
    use stagedex_core::{ColumnType, Schema};

    use super::*;

    #[test]
    fn notation_has_the_leaf_count_of_its_type() {
        let create_struct = |child: &DataType| {
            let names = ["a", "", ": ", "\\", "\"", "\\\"", r#", "b": "#, "é\n'"];
            let fields = names.map(|name| Field::new(name, child.clone(), true));
            DataType::Struct(fields.into_iter().collect())
        };
        let create_map = |child: &DataType| {
            let fields = ["key", "value"].map(|it| Field::new(it, child.clone(), it == "value"));
            let entries = Field::new_struct("entries", fields.to_vec(), false);
            DataType::Map(entries.into(), false)
        };
        let mut types = vec![
            DataType::Int8,
            DataType::Decimal128(10, 2),
            DataType::Timestamp(TimeUnit::Microsecond, Some("+01:00".into())),
        ];
        for _ in 0..3 {
            for child in types.clone() {
                types.extend([create_struct(&child), create_map(&child)]);
                types.push(DataType::new_list(child, true));
            }
        }
        for data_type in types {
            let column = ("a", ColumnType::Arrow(data_type.to_string()));
            let leaf_count = Schema::new("id").with_columns([column]).count_leaves();
            assert_eq!(leaf_count, count_leaves(&data_type), "{data_type}");
        }
    }
}
