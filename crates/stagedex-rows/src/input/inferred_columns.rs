//! Applies the rules of JSON Lines to Arrow columns whose types a client inferred from untyped values,
//! and matches the struct fields of the other columns by name.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, NullArray, RecordBatch, StructArray};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use arrow_schema::{DataType, Field, Fields};
use stagedex_core::{Error, Result, Schema};
use stagedex_index::get_arrow_type;

use super::batches::{RawBatch, RawBatches};
use super::extra_casts::{list_children, replace_children};
use super::omissions::{FieldPath, Omissions};
use super::schema_checks::check_unique_names;
use super::schema_inference::is_inferred;
use crate::column_type::canonicalize_type;
use crate::leaves::{has_struct, list_child_types};

/// The metadata key of a column whose structs were untyped objects, such as the dicts in a data frame.
const OBJECTS_KEY: &str = "stagedex:objects";

/// In each inferred column, matches the fields of structs to those of `schema` by name. The rows omit
/// each column that a batch lacks.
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
            let rules = AlignmentRules { has_objects: true };
            array = align_array(&array, None, &target, &path, rules, &mut batch.omissions)?;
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

/// Matches the fields of structs to those of `schema` by name, in the columns that are not inferred.
pub(super) fn align_typed_columns(batches: RawBatches, schema: &Schema) -> RawBatches {
    let schema = schema.clone();
    Box::new(batches.map(move |batch| align_typed_batch(batch?, &schema)))
}

fn align_typed_batch(mut batch: RawBatch, schema: &Schema) -> Result<RawBatch> {
    let mut fields = batch.rows.schema_ref().fields().to_vec();
    let (mut arrays, mut has_changed) = (batch.rows.columns().to_vec(), false);
    for (field, array) in fields.iter_mut().zip(&mut arrays) {
        if has_struct(field.data_type())
            && let Ok((_, column)) = schema.find_column(field.name())
            && let target = get_arrow_type(&column.column_type)?
            && canonicalize_type(field.data_type(), &DataType::Null)
                .ok()
                .as_ref()
                != Some(&target)
        {
            let rules = AlignmentRules {
                has_objects: field.metadata().contains_key(OBJECTS_KEY),
            };
            let path = vec![column.name.clone()];
            *array = align_array(array, None, &target, &path, rules, &mut batch.omissions)?;
            *field = Arc::new(Field::clone(field).with_data_type(array.data_type().clone()));
            has_changed = true;
        }
    }
    if has_changed {
        let arrow_schema = Arc::new(arrow_schema::Schema::new(fields));
        batch.rows = RecordBatch::try_new(arrow_schema, arrays).map_err(Error::invalid_input)?;
    }
    Ok(batch)
}

fn list_names(fields: &Fields) -> impl Iterator<Item = &String> {
    fields.iter().map(|field| field.name())
}

#[derive(Clone, Copy)]
struct AlignmentRules {
    /// Whether the values were untyped objects, whose fields may be absent or in any order.
    has_objects: bool,
}

/// Returns `array` itself where it does not fit `target`, so that validation reports that.
/// `parent_nulls` are those of the enclosing structs.
fn align_array(
    array: &ArrayRef,
    parent_nulls: Option<&NullBuffer>,
    target: &DataType,
    path: &FieldPath,
    rules: AlignmentRules,
    omissions: &mut Omissions,
) -> Result<ArrayRef> {
    use DataType::*;
    // A list or a map is replaced whole, so its items omit nothing.
    let align_items = |items: &ArrayRef, target: &DataType| {
        align_array(items, None, target, path, rules, &mut Omissions::new())
    };
    match (array.data_type(), target) {
        (List(_) | LargeList(_) | FixedSizeList(..), List(item) | Map(item, _)) => {
            let items = align_items(&list_children(array)[0], item.data_type())?;
            replace_children(array, &[items]).map_err(Error::invalid_input)
        }
        (Map(..), Map(entry, _)) => {
            let entries = array.as_map().entries();
            let children = entries
                .columns()
                .iter()
                .zip(list_child_types(entry.data_type()));
            let children = children.map(|(child, target)| align_items(child, target));
            replace_children(entries, &children.collect::<Result<Vec<_>>>()?)
                .and_then(|entries| replace_children(array, &[entries]))
                .map_err(Error::invalid_input)
        }
        (Struct(source), Struct(fields))
            if (rules.has_objects || list_names(source).eq(list_names(fields)))
                && source
                    .iter()
                    .all(|field| fields.find(field.name()).is_some())
                && check_unique_names(source).is_ok()
                && check_unique_names(fields).is_ok() =>
        {
            align_struct(
                array.as_struct(),
                parent_nulls,
                fields,
                path,
                rules,
                omissions,
            )
        }
        _ => Ok(array.clone()),
    }
}

fn align_struct(
    array: &StructArray,
    parent_nulls: Option<&NullBuffer>,
    target_fields: &Fields,
    path: &FieldPath,
    rules: AlignmentRules,
    omissions: &mut Omissions,
) -> Result<ArrayRef> {
    let nulls = NullBuffer::union(parent_nulls, array.nulls());
    let is_valid = nulls.clone().map_or_else(
        || BooleanBuffer::new_set(array.len()),
        NullBuffer::into_inner,
    );
    let (mut fields, mut children) = (Vec::new(), Vec::new());
    for field in target_fields {
        let path = [path, std::slice::from_ref(field.name())].concat();
        let child = if let Some(child) = array.column_by_name(field.name()) {
            align_array(
                child,
                nulls.as_ref(),
                field.data_type(),
                &path,
                rules,
                omissions,
            )?
        } else {
            omissions.insert(path, is_valid.clone());
            Arc::new(NullArray::new(array.len()))
        };
        // The metadata names the extension type, which validation checks.
        let source = array.fields().find(field.name());
        let metadata = source.map(|(_, source)| source.metadata().clone());
        let aligned_field = Field::new(field.name(), child.data_type().clone(), true);
        fields.push(aligned_field.with_metadata(metadata.unwrap_or_default()));
        children.push(child);
    }
    Ok(Arc::new(StructArray::new(fields.into(), children, nulls)))
}
