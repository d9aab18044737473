//! Applies the rules of JSON Lines to Arrow columns whose types a client inferred from untyped values.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, ListArray, NullArray, RecordBatch, StringArray, StructArray};
use arrow_buffer::BooleanBuffer;
use arrow_schema::{DataType, Field, Fields};
use stagedex_core::{Error, Result, Schema};
use stagedex_index::get_arrow_type;

use super::schema_inference::check_unique_names;
use super::{FieldPath, Omissions, RawBatch, RawBatches};
use crate::column_type::is_instant_type;

/// The metadata key of such a column's field. The Python client sets it for dicts.
const INFERRED_TYPE_KEY: &str = "stagedex:inferred";

pub(super) fn is_inferred(field: &Field) -> bool {
    field.metadata().contains_key(INFERRED_TYPE_KEY)
}

/// In each inferred column, matches the fields of structs to those of `schema` by name, and replaces
/// empty strings with null where `schema` has times. The rows omit each column that a batch lacks.
pub(super) fn align_inferred_columns(batches: RawBatches, schema: &Schema) -> RawBatches {
    let schema = schema.clone();
    Box::new(batches.map(move |batch| align_batch(batch?, &schema)))
}

fn align_batch(mut batch: RawBatch, schema: &Schema) -> Result<RawBatch> {
    let fields = batch.rows.schema_ref().fields().clone();
    if !fields.iter().any(|field| is_inferred(field)) {
        return Ok(batch);
    }
    let mut columns = Vec::new();
    for (field, array) in fields.iter().zip(batch.rows.columns()) {
        let mut array = array.clone();
        if is_inferred(field)
            && let Ok((_, column)) = schema.find_column(field.name())
        {
            let (target, path) = (
                get_arrow_type(&column.column_type)?,
                vec![column.name.clone()],
            );
            array = align_array(&array, &target, &path, &mut batch.omissions);
        }
        columns.push((field.name(), array));
    }
    let row_count = batch.rows.num_rows();
    for column in &schema.columns {
        if fields.find(&column.name).is_none() {
            let is_omitted = BooleanBuffer::new_set(row_count);
            batch
                .omissions
                .insert(vec![column.name.clone()], is_omitted);
            columns.push((&column.name, Arc::new(NullArray::new(row_count))));
        }
    }
    batch.rows = RecordBatch::try_from_iter(columns).map_err(Error::internal)?;
    Ok(batch)
}

/// Returns `array` itself where it does not fit `target`, so that validation reports that.
fn align_array(
    array: &ArrayRef,
    target: &DataType,
    path: &FieldPath,
    omissions: &mut Omissions,
) -> ArrayRef {
    match (array.data_type(), target) {
        (DataType::Utf8, _) if is_instant_type(target) => {
            let texts = array.as_string::<i32>().iter();
            let texts = texts.map(|text| text.filter(|text| !text.is_empty()));
            Arc::new(StringArray::from_iter(texts))
        }
        (DataType::List(_), DataType::List(item)) => {
            let (_, offsets, items, nulls) = array.as_list::<i32>().clone().into_parts();
            // A list is replaced whole, so its items omit nothing.
            let items = align_array(&items, item.data_type(), path, &mut Omissions::new());
            let field = Field::new_list_field(items.data_type().clone(), true);
            Arc::new(ListArray::new(field.into(), offsets, items, nulls))
        }
        (DataType::Struct(source), DataType::Struct(fields))
            if source
                .iter()
                .all(|field| fields.find(field.name()).is_some())
                && check_unique_names(fields).is_ok() =>
        {
            Arc::new(align_struct(array.as_struct(), fields, path, omissions))
        }
        _ => array.clone(),
    }
}

fn align_struct(
    array: &StructArray,
    target_fields: &Fields,
    path: &FieldPath,
    omissions: &mut Omissions,
) -> StructArray {
    let (mut fields, mut children) = (Vec::new(), Vec::new());
    for field in target_fields {
        let path = [path, std::slice::from_ref(field.name())].concat();
        let child = if let Some(child) = array.column_by_name(field.name()) {
            align_array(child, field.data_type(), &path, omissions)
        } else {
            let is_valid = BooleanBuffer::collect_bool(array.len(), |row| array.is_valid(row));
            omissions.insert(path, is_valid);
            Arc::new(NullArray::new(array.len()))
        };
        fields.push(Field::new(field.name(), child.data_type().clone(), true));
        children.push(child);
    }
    StructArray::new(fields.into(), children, array.nulls().cloned())
}
