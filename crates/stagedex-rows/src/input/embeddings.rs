//! Decides whether a column of number lists holds embeddings.
//!
//! A vector column rounds to `f32` and refuses other lengths, whereas a list keeps every value. So a
//! column is a vector only on evidence, and never by its values if one of them would lose a digit.
//! See `journal/input-types.md`.

use stagedex_core::{ColumnType, Error, Result, VectorElementType};

use super::precision::keeps_digits;
use crate::column_type::MAX_DIMENSION;

pub(super) const SAMPLE_LIST_COUNT: usize = 128;
const NAME_SUFFIXES: [&str; 5] = ["embedding", "embed", "emb", "vector", "vec"];
/// The least dimension of an embedding that is recognized by its values.
pub(super) const MIN_DIMENSION: usize = 16;
/// The same for 8-bit quantized embeddings, whose values resemble counts.
const MIN_QUANTIZED_DIMENSION: usize = 64;
/// The upper limit on the elements of an embedding that is not normalized.
const MAX_MAGNITUDE: f64 = 32.0;
/// Magnitudes at which `f32` loses whole units and `f64` does not, such as those of ids and times.
const ID_MAGNITUDES: std::ops::Range<f64> = (1u64 << f32::MANTISSA_DIGITS) as f64..u64::MAX as f64;

/// Whether `name` is like `embedding`, `title_vectors` or `imageVec2`.
pub(super) fn is_embedding_name(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    let name = name.trim_end_matches(|character: char| !character.is_alphabetic());
    let name = name.strip_suffix('s').unwrap_or(name);
    NAME_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

pub(super) fn create_vector_type(
    dimension: usize,
    element_type: VectorElementType,
) -> Result<ColumnType> {
    if !(1..=MAX_DIMENSION).contains(&dimension) {
        let message =
            format!("the vector has dimension {dimension}, expected 1 to {MAX_DIMENSION}");
        return Err(Error::invalid_input(message));
    }
    Ok(ColumnType::Vector {
        dimension: dimension as u32,
        element_type,
    })
}

/// Whether `value` is an `f32`, or the text of one in its shortest form or at a fixed precision.
pub(super) fn fits_float32(value: f64) -> bool {
    let rounded = value as f32;
    keeps_digits(value, rounded.into()) || rounded.to_string().parse() == Ok(value)
}

/// A summary of the first non-null lists of a column.
#[derive(Clone, Default, PartialEq)]
pub(super) struct ListSample {
    lengths: Vec<usize>,
    /// The least and the greatest of the values and zero.
    min: f64,
    max: f64,
    has_fraction: bool,
    /// Whether a value has more than two decimals, as prices and most measurements do not.
    has_long_fraction: bool,
    has_rounded_value: bool,
    has_rounded_id: bool,
    /// Whether a value is neither an `f32` nor the decimal text of one. It covers later lists too.
    has_lost_digits: bool,
    /// Whether the sample is full, and its values are those of embeddings.
    has_full_evidence: bool,
    /// Whether the sample is full, and only equal lengths suggest embeddings, as for pairs of scores.
    has_weak_evidence: bool,
    /// Whether a list after the sample is empty. A vector would store it as null.
    has_later_empty_list: bool,
}

impl ListSample {
    fn is_full(&self) -> bool {
        self.lengths.len() == SAMPLE_LIST_COUNT
    }

    /// Whether more lists can change [`Self::find_dimension`], which takes the same parameters.
    pub fn needs_lists(&self, name: &str, is_narrow: bool) -> bool {
        !self.is_full()
            || (self.has_weak_evidence
                && is_narrow
                && !self.has_later_empty_list
                && !is_embedding_name(name))
            || (self.has_full_evidence
                && !(self.has_lost_digits || is_narrow || is_embedding_name(name)))
    }

    pub fn has_values(&self) -> bool {
        self.lengths.iter().any(|&length| length > 0)
    }

    /// Values that no vector can hold are no evidence, so that a column of embeddings is refused for
    /// them instead of becoming a list.
    pub fn add_list(&mut self, values: impl ExactSizeIterator<Item = Option<f64>>) {
        let length = values.len();
        let mut values = values.flatten().filter(|value| (*value as f32).is_finite());
        if self.is_full() {
            self.has_later_empty_list |= length == 0;
            self.has_lost_digits |= !values.all(fits_float32);
            return;
        }
        self.lengths.push(length);
        for value in values {
            let is_rounded = f64::from(value as f32) != value;
            self.min = self.min.min(value);
            self.max = self.max.max(value);
            self.has_fraction |= value.fract() != 0.0;
            self.has_long_fraction |= (value * 100.0).round() / 100.0 != value;
            self.has_rounded_value |= is_rounded;
            self.has_rounded_id |= is_rounded && ID_MAGNITUDES.contains(&value.abs());
            self.has_lost_digits = self.has_lost_digits || !fits_float32(value);
        }
        self.has_full_evidence = self.is_full() && self.find_dimension("", false).is_some();
        self.has_weak_evidence = self.is_full()
            && self
                .find_dimension("", true)
                .is_some_and(|it| it < MIN_DIMENSION);
    }

    /// Returns the dimension if the column `name` holds embeddings. `is_narrow` says that the
    /// input declares its elements as `f16` or `f32`, which a vector stores exactly.
    pub fn find_dimension(&self, name: &str, is_narrow: bool) -> Option<usize> {
        let lengths = || self.lengths.iter().copied().filter(|&length| length > 0);
        let count_lists = |length: usize| lengths().filter(|&other| other == length).count();
        // Of equally frequent lengths, this is the first.
        let dimension = lengths().rev().max_by_key(|&length| count_lists(length))?;
        let list_count = count_lists(dimension);
        let is_embedding = if is_embedding_name(name) {
            !self.has_rounded_id
        } else if dimension < MIN_DIMENSION {
            is_narrow && list_count == self.lengths.len() && !self.has_later_empty_list
        } else {
            2 * list_count >= lengths().count()
                && (is_narrow || self.has_embedding_values(dimension))
        };
        is_embedding.then_some(dimension)
    }

    fn has_embedding_values(&self, dimension: usize) -> bool {
        if self.has_lost_digits {
            return false;
        }
        if !self.has_fraction {
            return dimension >= MIN_QUANTIZED_DIMENSION
                && self.min >= i8::MIN.into()
                && self.max <= u8::MAX.into();
        }
        let has_both_signs = self.min < 0.0 && self.max > 0.0;
        let max_magnitude = if has_both_signs { MAX_MAGNITUDE } else { 1.0 };
        self.has_long_fraction
            && (!self.has_rounded_value || self.max.max(-self.min) <= max_magnitude)
    }
}
