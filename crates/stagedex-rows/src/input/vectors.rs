//! Converts any list of numbers to validated `f32` vectors.

use std::ops::Range;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type};
use arrow_array::{Array, ArrayRef, FixedSizeListArray, Float32Array};
use arrow_buffer::NullBuffer;
use arrow_schema::{DataType, FieldRef};

use super::embeddings::{MIN_DIMENSION, fits_float32};
use super::spark_vectors::expand_vectors;
use super::value_errors::ValueError;

#[derive(Clone, Copy)]
pub(super) struct ConversionRules {
    /// Whether an error may quote the invalid value.
    pub quotes_values: bool,
    /// Whether a vector refuses an element whose digits `f32` would lose.
    pub requires_exact_vectors: bool,
    /// Whether a table format declares the column as a list.
    pub is_declared_list: bool,
}

/// Any kind of Arrow list.
pub(super) struct ListRows<'a>(pub &'a dyn Array);

impl ListRows<'_> {
    fn get_elements(&self) -> &ArrayRef {
        match self.0.data_type() {
            DataType::List(_) => self.0.as_list::<i32>().values(),
            DataType::LargeList(_) => self.0.as_list::<i64>().values(),
            _ => self.0.as_fixed_size_list().values(),
        }
    }

    pub fn get_list(&self, row: usize) -> ArrayRef {
        let range = self.get_range(row);
        self.get_elements().slice(range.start, range.len())
    }

    /// Returns the indexes of the elements of `row`.
    pub fn get_range(&self, row: usize) -> Range<usize> {
        let get_offset = |row: usize| match self.0.data_type() {
            DataType::List(_) => self.0.as_list::<i32>().offsets()[row] as usize,
            DataType::LargeList(_) => self.0.as_list::<i64>().offsets()[row] as usize,
            _ => row * self.0.as_fixed_size_list().value_length() as usize,
        };
        get_offset(row)..get_offset(row + 1)
    }
}

/// Whether a vector can hold `integer` unchanged. From 2^53 on, `integer` itself may be rounded.
pub(super) fn is_exact_element(integer: f64) -> bool {
    f64::from(integer as f32) == integer && integer.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64
}

/// `array` has rows, which are lists of numbers or Spark's vectors. An empty list is a null vector,
/// which becomes zeros under a null bit.
pub(super) fn convert_vectors(
    array: &dyn Array,
    item: &FieldRef,
    dimension: usize,
    rules: ConversionRules,
) -> Result<ArrayRef, ValueError> {
    if let Some(vectors) = array.as_struct_opt() {
        // The type declares a vector, as an embedding's name does.
        let rules = ConversionRules {
            requires_exact_vectors: false,
            ..rules
        };
        return convert_vectors(&expand_vectors(vectors, dimension)?, item, dimension, rules);
    }
    let lists = ListRows(array);
    let (start, end) = (
        lists.get_range(0).start,
        lists.get_range(array.len() - 1).end,
    );
    let original = lists.get_elements().slice(start, end - start);
    let converted = arrow_cast::cast(&original, &DataType::Float32);
    let converted = converted.map_err(|error| ValueError {
        row: 0,
        message: error.to_string(),
    })?;
    let elements = converted.as_primitive::<Float32Type>();
    let has_integers = original.data_type().is_integer();
    let must_keep_digits =
        rules.requires_exact_vectors && *original.data_type() != DataType::Float32;
    let doubles = (has_integers || must_keep_digits)
        .then(|| arrow_cast::cast(&original, &DataType::Float64).ok())
        .flatten();
    let has_vector = |row| array.is_valid(row) && !lists.get_range(row).is_empty();
    let nulls = NullBuffer::from_iter((0..array.len()).map(has_vector));
    let nulls = Some(&nulls).filter(|nulls| nulls.null_count() > 0);

    let refuses_empty_list =
        rules.requires_exact_vectors && (rules.is_declared_list || dimension < MIN_DIMENSION);

    // Without null vectors, the elements are already contiguous.
    let mut padded = Vec::with_capacity(nulls.map_or(0, |_| array.len() * dimension));
    for row in 0..array.len() {
        if !has_vector(row) {
            if refuses_empty_list && array.is_valid(row) {
                let message = "the list is empty, but earlier rows made the column a vector; create \
                     the table with a schema that declares the column as a list to keep it, or as a \
                     vector to store it as null";
                let message = message.into();
                return Err(ValueError { row, message });
            }
            padded.resize(padded.len() + dimension, 0.0);
            continue;
        }
        let range = lists.get_range(row);
        let range = range.start - start..range.end - start;
        if range.len() != dimension {
            let message = format!(
                "the vector has dimension {}, expected {dimension}; if the column holds no \
                 embeddings, declare it as List(Float64) in the table's schema",
                range.len()
            );
            return Err(ValueError { row, message });
        }
        let vector = &elements.values()[range.clone()];
        // Folding, unlike `all`, is vectorized.
        let is_finite = vector
            .iter()
            .fold(true, |all, value| all & value.is_finite());
        let is_invalid =
            |&index: &usize| elements.is_null(index) || !elements.value(index).is_finite();
        if (!is_finite || elements.null_count() > 0)
            && let Some(index) = range.clone().find(is_invalid)
        {
            let problem = describe_element(&original, index, rules);
            let message = format!("element {} of the vector is {problem}", index - range.start);
            return Err(ValueError { row, message });
        }
        if let Some(doubles) = &doubles {
            let doubles = &doubles.as_primitive::<Float64Type>().values()[range];
            check_rounding(doubles, has_integers).map_err(|message| ValueError { row, message })?;
        }
        if nulls.is_some() {
            padded.extend_from_slice(vector);
        }
    }
    let values = nulls.map_or_else(|| elements.values().clone(), |_| padded.into());
    let values = Arc::new(Float32Array::new(values, None));
    Ok(Arc::new(FixedSizeListArray::new(
        item.clone(),
        dimension as i32,
        values,
        nulls.cloned(),
    )))
}

/// Fails if `f32` would change one of `elements` if they `are_integers`, or else lose a digit of one.
fn check_rounding(elements: &[f64], are_integers: bool) -> Result<(), String> {
    let (fits, problem): (fn(f64) -> bool, _) = if are_integers {
        (is_exact_element, "is an integer that float32 would round")
    } else {
        (
            fits_float32,
            "has digits that float32 would lose, but an earlier part of this append made the column \
             a vector; create the table with a schema that declares the column as List(Float64) to \
             keep them, or as a vector to round them",
        )
    };
    match elements.iter().position(|&element| !fits(element)) {
        Some(index) => Err(format!("element {index} of the vector {problem}")),
        None => Ok(()),
    }
}

fn describe_element(elements: &dyn Array, index: usize, rules: ConversionRules) -> String {
    let element = arrow_cast::cast(&elements.slice(index, 1), &DataType::Float64).ok();
    match element.and_then(|element| element.as_primitive::<Float64Type>().iter().next()?) {
        None => "null".into(),
        Some(value) if value.is_nan() => "NaN".into(),
        Some(value) if value.is_infinite() => "infinity".into(),
        Some(value) if rules.quotes_values => {
            format!("{value:e}, which is outside the range of float32")
        }
        Some(_) => "outside the range of float32".into(),
    }
}
