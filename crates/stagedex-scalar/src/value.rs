//! One ordered domain for the values of all comparable column types.

use std::borrow::Cow;
use std::ops::Range;

use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Decimal256Type, Float64Type, Int64Type, UInt64Type};
use arrow_array::{Array, ArrayRef, ArrowPrimitiveType, ListArray};
use arrow_buffer::{ScalarBuffer, i256};
use arrow_schema::{DECIMAL128_MAX_PRECISION, DataType, Field, TimeUnit};
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Key, Result};

/// Values of one column all have the same variant, and compare as they do in SQL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value<'a> {
    /// An integer, a boolean, a count of decimal or time units, or the rank of a float.
    Number(i128),
    /// UTF-8, or the result of [`Value::from_wide_units`].
    Text(#[serde(with = "text_bytes")] Cow<'a, [u8]>),
}

/// Encodes a text as one slice, instead of byte by byte.
mod text_bytes {
    use std::borrow::Cow;

    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(text: &[u8], output: S) -> Result<S::Ok, S::Error> {
        output.serialize_bytes(text)
    }

    pub fn deserialize<'de, 'a, D: Deserializer<'de>>(input: D) -> Result<Cow<'a, [u8]>, D::Error> {
        Ok(Vec::from(bytes::Bytes::deserialize(input)?).into())
    }
}

impl Value<'_> {
    /// No value of any column is less than `MIN` or greater than `MAX`.
    pub const MIN: Value<'static> = Value::Number(i128::MIN);
    pub const MAX: Value<'static> = Value::Text(Cow::Borrowed(&[u8::MAX]));

    pub fn from_key(key: &Key) -> Value<'static> {
        match key {
            &Key::Signed(key) => Value::Number(key.into()),
            &Key::Unsigned(key) => Value::Number(key.into()),
            Key::Text(key) => Value::Text(key.clone().into_bytes().into()),
        }
    }

    /// Returns a bound above all text that starts with `prefix`, and below all greater text. No
    /// UTF-8 text has the byte 255.
    pub fn from_prefix_end(prefix: &str) -> Value<'static> {
        Value::Text([prefix.as_bytes(), &[u8::MAX]].concat().into())
    }

    pub fn into_owned(self) -> Value<'static> {
        match self {
            Self::Number(number) => Value::Number(number),
            Self::Text(text) => Value::Text(text.into_owned().into()),
        }
    }

    /// Ranks `value` among floats. Both zeros are equal, and NaN is the greatest value.
    pub fn from_float(value: f64) -> Self {
        let magnitude = i128::from(value.abs().to_bits());
        Self::Number(match value {
            _ if value.is_nan() => i128::from(u64::MAX),
            _ if value < 0.0 => -magnitude,
            _ => magnitude,
        })
    }

    /// Encodes a count of decimal units as bytes with the same order. The first byte, 0, keeps them
    /// below [`Self::MAX`] and from being read as a time.
    pub fn from_wide_units(units: i256) -> Self {
        let bytes = units.wrapping_sub(i256::MIN).to_be_bytes();
        Self::Text([&[0][..], &bytes].concat().into())
    }

    /// The inverse of [`Self::from_wide_units`].
    pub(crate) fn decode_wide_units(bytes: &[u8]) -> Option<i256> {
        Some(i256::from_be_bytes(*bytes.last_chunk()?).wrapping_add(i256::MIN))
    }

    /// The inverse of [`Self::from_float`].
    pub(crate) fn decode_float(rank: i128) -> f64 {
        f64::from_bits(rank.unsigned_abs() as u64).copysign(rank as f64)
    }

    /// Returns the least value that is greater than `self`.
    pub fn get_successor(&self) -> Value<'static> {
        match self {
            Self::Number(number) => Value::Number(number.saturating_add(1)),
            Self::Text(text) => Value::Text([text, &[0][..]].concat().into()),
        }
    }
}

/// How a column's values map to [`Value`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Domain {
    Boolean,
    /// Integers and decimals, counted in units of `10^-scale`.
    Exact {
        scale: i8,
    },
    /// Decimals whose units may exceed 128 bits.
    WideExact {
        scale: i8,
    },
    Float,
    /// Dates and timestamps, counted in units of `unit_nanoseconds` since the Unix epoch.
    Instant {
        unit_nanoseconds: i64,
    },
    TimeOfDay {
        unit_nanoseconds: i64,
    },
    Text,
}

impl Domain {
    /// Whether its values are [`Value::Text`].
    pub fn has_text_values(&self) -> bool {
        matches!(self, Self::Text | Self::WideExact { .. })
    }

    /// Returns `None` for a type that has no order, such as a list.
    pub fn from_type(data_type: &DataType) -> Option<Self> {
        let get_nanoseconds = |unit: &TimeUnit| match unit {
            TimeUnit::Second => 1_000_000_000,
            TimeUnit::Millisecond => 1_000_000,
            TimeUnit::Microsecond => 1_000,
            TimeUnit::Nanosecond => 1,
        };
        let create_instant = |unit_nanoseconds| Self::Instant { unit_nanoseconds };
        Some(match data_type {
            DataType::Boolean => Self::Boolean,
            DataType::Utf8View => Self::Text,
            &DataType::Decimal256(precision, scale) if precision > DECIMAL128_MAX_PRECISION => {
                Self::WideExact { scale }
            }
            &DataType::Decimal32(_, scale)
            | &DataType::Decimal64(_, scale)
            | &DataType::Decimal128(_, scale)
            | &DataType::Decimal256(_, scale) => Self::Exact { scale },
            DataType::Date32 => create_instant(86_400 * 1_000_000_000),
            DataType::Date64 => create_instant(1_000_000),
            DataType::Timestamp(unit, _) => create_instant(get_nanoseconds(unit)),
            DataType::Time32(unit) | DataType::Time64(unit) => Self::TimeOfDay {
                unit_nanoseconds: get_nanoseconds(unit),
            },
            _ if data_type.is_integer() => Self::Exact { scale: 0 },
            _ if data_type.is_floating() => Self::Float,
            _ => return None,
        })
    }
}

/// Returns the type in which the elements of a list column are compared, if they have an order.
pub(crate) fn find_element_type(data_type: &DataType) -> Option<DataType> {
    let (DataType::List(element) | DataType::LargeList(element)) = data_type else {
        return None;
    };
    match element.data_type() {
        DataType::Utf8 | DataType::LargeUtf8 => Some(DataType::Utf8View),
        other => Domain::from_type(other).map(|_| other.clone()),
    }
}

/// Converts a list column to a list of its [`find_element_type`].
pub(crate) fn cast_lists(array: &ArrayRef) -> Result<ListArray> {
    let element_type = find_element_type(array.data_type())
        .ok_or_else(|| Error::internal(format!("type {} is no list", array.data_type())))?;
    let list_type = DataType::List(Field::new_list_field(element_type, true).into());
    let lists = arrow_cast::cast(array, &list_type).map_err(Error::internal)?;
    Ok(lists.as_list().clone())
}

/// Whether [`convert_to_numbers`] accepts `data_type`, which has an order.
pub(crate) fn fits_64_bits(data_type: &DataType) -> bool {
    !matches!(data_type, DataType::Utf8View | DataType::UInt64) && !data_type.is_decimal()
}

/// Returns the numbers that [`visit_values`] gives. That of a null is arbitrary,
/// and that of NaN is `i64::MAX`, which also exceeds those of all other floats.
pub(crate) fn convert_to_numbers(array: &ArrayRef) -> Result<ScalarBuffer<i64>> {
    let data_type = array.data_type();
    let cast = |target| arrow_cast::cast(array, &target).map_err(Error::internal);
    if data_type.is_floating() {
        let convert = |&value: &f64| {
            let magnitude = value.abs().to_bits() as i64;
            let rank = if value < 0.0 { -magnitude } else { magnitude };
            if value.is_nan() { i64::MAX } else { rank }
        };
        let floats = cast(DataType::Float64)?;
        let floats = floats.as_primitive::<Float64Type>().values();
        return Ok(floats.iter().map(convert).collect());
    }
    let integers = cast(DataType::Int64)?;
    Ok(integers.as_primitive::<Int64Type>().values().clone())
}

/// Calls `visit` with the value of each row in order; `None` is null.
#[inline]
pub(crate) fn visit_values<'a>(
    array: &'a ArrayRef,
    mut visit: impl FnMut(Option<Value<'a>>),
) -> Result<()> {
    fn convert_integer(value: impl Into<i128>) -> Value<'static> {
        Value::Number(value.into())
    }
    match array.data_type() {
        DataType::Utf8View => {
            let values = array.as_string_view().iter();
            values.for_each(|text| visit(text.map(|text| Value::Text(text.as_bytes().into()))));
            Ok(())
        }
        DataType::UInt64 => {
            visit_cast::<UInt64Type>(array, &DataType::UInt64, convert_integer, visit)
        }
        data_type @ &DataType::Decimal256(precision, _) if precision > DECIMAL128_MAX_PRECISION => {
            visit_cast::<Decimal256Type>(array, data_type, Value::from_wide_units, visit)
        }
        &DataType::Decimal32(_, scale)
        | &DataType::Decimal64(_, scale)
        | &DataType::Decimal128(_, scale)
        | &DataType::Decimal256(_, scale) => {
            let widest = DataType::Decimal128(38, scale);
            visit_cast::<Decimal128Type>(array, &widest, convert_integer, visit)
        }
        data_type if data_type.is_floating() => {
            visit_cast::<Float64Type>(array, &DataType::Float64, Value::from_float, visit)
        }
        _ => visit_cast::<Int64Type>(array, &DataType::Int64, convert_integer, visit),
    }
}

#[inline]
fn visit_cast<'a, T: ArrowPrimitiveType>(
    array: &ArrayRef,
    data_type: &DataType,
    convert: impl Fn(T::Native) -> Value<'static>,
    mut visit: impl FnMut(Option<Value<'a>>),
) -> Result<()> {
    let array = arrow_cast::cast(array, data_type).map_err(Error::internal)?;
    let values = array.as_primitive::<T>().iter();
    values.for_each(|value| visit(value.map(&convert)));
    Ok(())
}

/// What is known about a predicate without reading the rows. `AND` is the minimum, and `OR` the
/// maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Truth {
    False,
    Undecided,
    True,
}

impl From<bool> for Truth {
    #[inline]
    fn from(is_true: bool) -> Self {
        if is_true { Self::True } else { Self::False }
    }
}

/// A set of non-null values, as the sorted points at which membership flips.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ValueSet {
    /// Whether values below the first boundary are members.
    starts_inside: bool,
    boundaries: Vec<Value<'static>>,
}

impl ValueSet {
    /// Like [`Self::list_values`], for the values of a key column.
    pub fn list_keys(&self, is_unsigned: bool) -> Option<Vec<Key>> {
        let convert_value = |value| match value {
            Value::Text(key) => String::from_utf8(key.into_owned()).ok().map(Key::Text),
            Value::Number(key) if is_unsigned => key.try_into().ok().map(Key::Unsigned),
            Value::Number(key) => key.try_into().ok().map(Key::Signed),
        };
        self.list_values()?.into_iter().map(convert_value).collect()
    }

    /// Whether it has the lowest and the highest values, as the complement of a list has.
    pub fn is_unbounded(&self) -> bool {
        self.starts_inside && self.boundaries.len().is_multiple_of(2)
    }

    /// Returns the values in ascending order, unless there are infinitely many or a long run of them.
    pub fn list_values(&self) -> Option<Vec<Value<'static>>> {
        const MAX_RUN_LENGTH: usize = 64;
        let (ranges, []) = self.boundaries.as_chunks() else {
            return None;
        };
        let mut values = Vec::new();
        for [start, end] in ranges {
            let run =
                std::iter::successors(Some(start.clone()), |value| Some(value.get_successor()));
            let length = run
                .clone()
                .take(MAX_RUN_LENGTH)
                .position(|value| value == *end)?;
            values.extend(run.take(length));
        }
        (!self.starts_inside).then_some(values)
    }

    /// The values below `end`.
    pub fn from_end(end: Value<'static>) -> Self {
        Self {
            starts_inside: true,
            boundaries: vec![end],
        }
    }

    /// The union of half-open ranges.
    pub fn from_ranges(mut ranges: Vec<(Value<'static>, Value<'static>)>) -> Self {
        ranges.retain(|(start, end)| start < end);
        ranges.sort_unstable();
        let mut boundaries: Vec<Value> = Vec::new();
        for (start, end) in ranges {
            match boundaries.last_mut() {
                Some(last) if *last >= start => *last = end.max(last.clone()),
                _ => boundaries.extend([start, end]),
            }
        }
        Self {
            starts_inside: false,
            boundaries,
        }
    }

    pub fn complement_if(mut self, is_negated: bool) -> Self {
        self.starts_inside ^= is_negated;
        self
    }

    /// The values that are in all of `sets`.
    pub fn from_intersection(sets: Vec<Self>) -> Self {
        let mut outside_count = sets.iter().filter(|set| !set.starts_inside).count() as isize;
        let starts_inside = outside_count == 0;
        let mut changes = Vec::new();
        for set in sets {
            let steps = if set.starts_inside { [1, -1] } else { [-1, 1] };
            changes.extend(set.boundaries.into_iter().zip(steps.into_iter().cycle()));
        }
        changes.sort_unstable();
        let mut boundaries = Vec::new();
        for group in changes.chunk_by(|a, b| a.0 == b.0) {
            let was_inside = outside_count == 0;
            outside_count += group.iter().map(|(_, step)| step).sum::<isize>();
            if was_inside != (outside_count == 0) {
                boundaries.push(group[0].0.clone());
            }
        }
        Self {
            starts_inside,
            boundaries,
        }
    }

    /// The values that are in any of `sets`.
    pub fn from_union(sets: Vec<Self>) -> Self {
        let complements = sets.into_iter().map(|set| set.complement_if(true));
        Self::from_intersection(complements.collect()).complement_if(true)
    }

    #[inline]
    pub fn contains(&self, value: &Value<'_>) -> bool {
        self.starts_inside ^ (self.count_boundaries_up_to(value) % 2 == 1)
    }

    /// Returns whether the values from `min` to `max`, inclusive, are members.
    pub fn classify_range(&self, min: &Value<'_>, max: &Value<'_>) -> Truth {
        let count = self.count_boundaries_up_to(min);
        if self.boundaries.get(count).is_some_and(|next| next <= max) {
            return Truth::Undecided;
        }
        Truth::from(self.starts_inside ^ (count % 2 == 1))
    }

    #[inline]
    fn count_boundaries_up_to(&self, value: &Value<'_>) -> usize {
        self.boundaries.partition_point(|point| point <= value)
    }

    /// Iterates over the members as ascending, disjoint, half-open ranges.
    pub fn iterate_ranges(&self) -> impl Iterator<Item = Range<&Value<'static>>> {
        self.iterate_ranges_within(&Value::MIN, &Value::MAX)
    }

    /// Like [`Self::iterate_ranges`], for the ranges that have a value from `min` to `max`.
    pub fn iterate_ranges_within<'a>(
        &'a self,
        min: &'a Value<'static>,
        max: &'a Value<'static>,
    ) -> impl Iterator<Item = Range<&'a Value<'static>>> {
        let count = self.count_boundaries_up_to(min);
        let start = self
            .contains(min)
            .then(|| self.boundaries[..count].last().unwrap_or(&Value::MIN));
        let mut points = start.into_iter().chain(&self.boundaries[count..]);
        let ranges =
            std::iter::from_fn(move || Some(points.next()?..points.next().unwrap_or(&Value::MAX)));
        ranges.take_while(move |range| range.start <= max)
    }
}
