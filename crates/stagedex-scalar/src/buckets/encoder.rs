//! Maps a column's values to ascending buckets with similar numbers of rows, and to sub-buckets that
//! divide the range of a bucket evenly. A code is the pair of both.

use arrow_array::ArrayRef;
use stagedex_core::Result;

use crate::order_encoder::OrderEncoder;
use crate::value::{Value, ValueSet, visit_values};

/// The buckets of values are below this one.
pub(super) const NULL_BUCKET: u8 = 254;
pub(super) const UNKNOWN_BUCKET: u8 = 255;
/// The searches of this many numbers are interleaved, since each is a chain of dependent loads.
const LANE_COUNT: usize = 8;

pub(super) struct ValueEncoder {
    /// The smallest value of each bucket but the first.
    boundaries: Vec<Value<'static>>,
    /// The same for a column of numbers, padded with `i128::MAX`. A search among these has no branch.
    numbers: Box<[i128; 256]>,
    scales: Vec<BucketScale>,
}

struct BucketScale {
    encoder: OrderEncoder,
    /// The number of low bits of the encoder's result that a sub-bucket ignores.
    shift: u32,
    last_sub_bucket: u8,
}

impl BucketScale {
    fn new(start: &Value<'_>, end: &Value<'_>) -> Self {
        let encoder = OrderEncoder::new(start, end);
        let max_distance = encoder.encode_value(end).saturating_sub(1);
        let shift = (u64::BITS - u8::BITS).saturating_sub(max_distance.leading_zeros());
        Self {
            encoder,
            shift,
            last_sub_bucket: (max_distance >> shift) as u8,
        }
    }

    #[inline]
    fn find_sub_bucket(&self, value: &Value<'_>) -> u8 {
        self.scale_distance(self.encoder.encode_value(value))
    }

    #[inline(always)]
    fn scale_distance(&self, distance: u64) -> u8 {
        (distance >> self.shift).min(self.last_sub_bucket.into()) as u8
    }
}

impl ValueEncoder {
    pub fn from_samples(mut samples: Vec<Value<'static>>) -> Self {
        samples.sort_unstable();
        let boundaries = choose_boundaries(&samples);
        let numbers = std::array::from_fn(|index| match boundaries.get(index) {
            Some(&Value::Number(number)) => number,
            _ => i128::MAX,
        });
        let [min, max] = [samples.first(), samples.last()].map(|it| it.unwrap_or(&Value::MIN));
        let bounds = [min]
            .into_iter()
            .chain(&boundaries)
            .zip(boundaries.iter().chain([max]));
        Self {
            numbers: Box::new(numbers),
            scales: bounds
                .map(|(start, end)| BucketScale::new(start, end))
                .collect(),
            boundaries,
        }
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.boundaries[..])
            + size_of_val(&self.numbers[..])
            + size_of_val(&self.scales[..])
    }

    pub fn count_sub_buckets(&self, bucket: u8) -> f64 {
        f64::from(self.scales[usize::from(bucket)].last_sub_bucket) + 1.0
    }

    fn encode_value(&self, value: &Value<'_>) -> [u8; 2] {
        let bucket = self.boundaries.partition_point(|point| point <= value);
        [bucket as u8, self.scales[bucket].find_sub_bucket(value)]
    }

    /// Appends the code of each row of `array` to `codes`.
    pub fn encode_array(&self, array: &ArrayRef, codes: &mut Vec<[u8; 2]>) -> Result<()> {
        let (mut numbers, mut rows, mut count) = ([0; LANE_COUNT], [0; LANE_COUNT], 0);
        let mut row = codes.len();
        codes.resize(row + array.len(), [NULL_BUCKET, 0]);
        visit_values(array, |value| {
            match value {
                Some(Value::Number(number)) => {
                    (numbers[count], rows[count]) = (number, row);
                    count = (count + 1) % LANE_COUNT;
                    if count == 0 {
                        self.encode_numbers(&numbers, &rows, codes);
                    }
                }
                Some(value) => codes[row] = self.encode_value(&value),
                None => {}
            }
            row += 1;
        })?;
        self.encode_numbers(&numbers, &rows[..count], codes);
        Ok(())
    }

    /// Stores the result of [`Self::encode_value`] for each of `numbers` at its index in `rows`.
    fn encode_numbers(&self, numbers: &[i128; LANE_COUNT], rows: &[usize], codes: &mut [[u8; 2]]) {
        let mut buckets = [0u8; LANE_COUNT];
        for bit in (0..u8::BITS).rev() {
            for (bucket, number) in buckets.iter_mut().zip(numbers) {
                let point = self.numbers[usize::from(*bucket | ((1 << bit) - 1))];
                *bucket |= u8::from(point <= *number) << bit;
            }
        }
        for ((&row, &number), bucket) in rows.iter().zip(numbers).zip(buckets) {
            let bucket = bucket.min(self.boundaries.len() as u8);
            let scale = &self.scales[usize::from(bucket)];
            codes[row] = [
                bucket,
                scale.scale_distance(scale.encoder.encode_number(number)),
            ];
        }
    }

    /// Iterates over inclusive ranges of codes that contain those of all `values`.
    pub fn encode_ranges(&self, values: &ValueSet) -> impl Iterator<Item = [[u8; 2]; 2]> {
        let ranges = values
            .iterate_ranges()
            .filter(|range| range.start < range.end);
        ranges.map(|range| {
            let last = if let Value::Number(end) = range.end {
                self.encode_value(&Value::Number(end - 1))
            } else {
                let bucket = self.boundaries.partition_point(|point| point < range.end);
                [bucket as u8, self.scales[bucket].find_sub_bucket(range.end)]
            };
            [self.encode_value(range.start), last]
        })
    }
}

/// Gives each frequent value a bucket of its own, and divides the others evenly among the rest.
fn choose_boundaries(sorted_samples: &[Value<'static>]) -> Vec<Value<'static>> {
    let mut bucket_size = 1;
    loop {
        let (mut boundaries, mut size) = (Vec::new(), 0);
        for run in sorted_samples.chunk_by(PartialEq::eq) {
            if run.len() >= bucket_size {
                boundaries.push(run[0].clone());
            }
            size += run.len();
            if size >= bucket_size {
                boundaries.push(run[0].get_successor());
                size = 0;
            }
        }
        boundaries.dedup();
        if boundaries.len() < usize::from(NULL_BUCKET) {
            return boundaries;
        }
        bucket_size += bucket_size.div_ceil(8);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow_array::{Float64Array, Int64Array, StringViewArray, UInt64Array};

    use super::*;

    #[test]
    fn codes_of_an_array_equal_those_of_its_values() {
        for (row_count, distinct_count) in [(0, 1), (5, 3), (1003, 20), (5001, u64::MAX)] {
            let create_number = |row: u64| {
                let number = row.wrapping_mul(0x9E37_79B9_7F4A_7C15) % distinct_count;
                (row % 7 != 3).then_some(number)
            };
            let numbers = (0..row_count).map(create_number);
            let arrays: [ArrayRef; 4] = [
                Arc::new(UInt64Array::from_iter(numbers.clone())),
                Arc::new(Int64Array::from_iter(
                    numbers.clone().map(|it| Some(it? as i64)),
                )),
                Arc::new(Float64Array::from_iter(
                    numbers.clone().map(|it| it.map(f64::from_bits)),
                )),
                Arc::new(StringViewArray::from_iter(
                    numbers.map(|it| Some(it?.to_string())),
                )),
            ];
            for array in arrays {
                let mut values = Vec::new();
                visit_values(&array, |value| values.push(value.map(Value::into_owned))).unwrap();
                let samples = values.iter().step_by(2).flatten().cloned();
                let encoder = ValueEncoder::from_samples(samples.collect());
                let mut expected = vec![[1, 2]];
                expected.extend(values.iter().map(|value| {
                    value
                        .as_ref()
                        .map_or([NULL_BUCKET, 0], |it| encoder.encode_value(it))
                }));
                let mut actual = vec![[1, 2]];
                encoder.encode_array(&array, &mut actual).unwrap();
                assert_eq!(actual, expected);
            }
        }
    }
}
