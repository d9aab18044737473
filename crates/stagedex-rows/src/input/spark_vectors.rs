//! Spark's `VectorUDT`, which Parquet stores as a struct of a dense or a sparse vector.

use std::sync::Arc;

use arrow_array::builder::{Float64Builder, ListBuilder};
use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int8Type, Int32Type};
use arrow_array::{Array, ArrayRef, StructArray};
use arrow_schema::DataType;

use super::value_errors::ValueError;

const SPARSE_TYPE: i8 = 0;
const DENSE_TYPE: i8 = 1;

pub(super) fn is_spark_vector(data_type: &DataType) -> bool {
    let DataType::Struct(fields) = data_type else {
        return false;
    };
    let is_list_of = |index: usize, item_type: DataType| matches!(fields[index].data_type(), DataType::List(item) if *item.data_type() == item_type);
    let names = fields.iter().map(|field| field.name());
    names.eq(["type", "size", "indices", "values"])
        && *fields[0].data_type() == DataType::Int8
        && *fields[1].data_type() == DataType::Int32
        && is_list_of(2, DataType::Int32)
        && is_list_of(3, DataType::Float64)
}

/// Returns the dimension of the vector at `row`, or `None` if it is null or invalid.
pub(super) fn find_dimension(vectors: &StructArray, row: usize) -> Option<usize> {
    let is_valid = |index: usize| vectors.is_valid(row) && vectors.column(index).is_valid(row);
    let length = match vectors.column(0).as_primitive::<Int8Type>().value(row) {
        SPARSE_TYPE if (0..4).all(is_valid) => {
            vectors.column(1).as_primitive::<Int32Type>().value(row)
        }
        DENSE_TYPE if is_valid(0) && is_valid(3) => {
            vectors.column(3).as_list::<i32>().value_length(row)
        }
        _ => return None,
    };
    length.try_into().ok()
}

fn list_elements(vectors: &StructArray, row: usize, dimension: usize) -> Option<Vec<Option<f64>>> {
    let values = vectors.column(3).as_list::<i32>().value(row);
    let values = values.as_primitive::<Float64Type>();
    if vectors.column(0).as_primitive::<Int8Type>().value(row) == DENSE_TYPE {
        return Some(values.iter().collect());
    }
    let indexes = vectors.column(2).as_list::<i32>().value(row);
    let indexes = indexes.as_primitive::<Int32Type>();
    let is_ascending = indexes.values().is_sorted_by(|left, right| left < right);
    let mut elements = vec![Some(0.0); dimension];
    for (index, value) in indexes.iter().zip(values) {
        *elements.get_mut(usize::try_from(index?).ok()?)? = value;
    }
    (is_ascending && indexes.len() == values.len()).then_some(elements)
}

/// Returns `vectors`, which must have `dimension`, as lists of all of their elements.
pub(super) fn expand_vectors(
    vectors: &StructArray,
    dimension: usize,
) -> Result<ArrayRef, ValueError> {
    let mut lists = ListBuilder::new(Float64Builder::new());
    for row in 0..vectors.len() {
        if vectors.is_null(row) {
            lists.append_null();
            continue;
        }
        let has_dimension = find_dimension(vectors, row) == Some(dimension);
        let elements = has_dimension.then(|| list_elements(vectors, row, dimension));
        lists.append_value(elements.flatten().ok_or_else(|| ValueError {
            row,
            message: format!("the value is not a valid Spark vector of dimension {dimension}"),
        })?);
    }
    Ok(Arc::new(lists.finish()))
}
