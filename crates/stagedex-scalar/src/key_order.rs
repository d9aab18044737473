//! The rows of one fragment in the order of their keys, which a query node computes and keeps.
//!
//! A row's rank is its position in that order. Keys are represented by codes, which are monotonic in
//! them, so a lookup gives the ranks that match for certain and a few more that may.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use stagedex_core::{Error, Fragment, Key, Result};
use stagedex_index::{RowSource, get_file_key};

use crate::order_encoder::OrderEncoder;
use crate::value::{Value, visit_values};

/// Sorted keys keep one code for this many rows, since reading the rows between two is cheap.
const SORTED_STRIDE: u32 = 64;
/// A pass over keys with equal codes holds this fraction of the column, within the minimums below.
const PASS_SIZE_DIVISOR: usize = 8;
const MIN_PASS_BYTES: usize = 1 << 20;
const MIN_SLICE_LENGTH: usize = 8;

pub struct KeyOrder {
    encoder: OrderEncoder,
    row_count: u32,
    /// The code of every `stride`-th rank.
    codes: Vec<u64>,
    stride: u32,
    /// The offset of the row at each rank, unless the rows are sorted.
    offsets: Option<Vec<u32>>,
}

/// The ranks of the keys in one range of values.
#[derive(Clone)]
pub(crate) struct RankRange {
    pub possible: Range<u32>,
    /// Empty, or within `possible`.
    pub certain: Range<u32>,
}

fn create_encoder(fragment: &Fragment) -> OrderEncoder {
    let create =
        |(min, max): &(Key, Key)| OrderEncoder::new(&Value::from_key(min), &Value::from_key(max));
    fragment.key_range.as_ref().map(create).unwrap_or_default()
}

impl KeyOrder {
    /// Returns the key under which searches look for the order of `fragment`.
    pub fn get_key(fragment: &Fragment) -> u128 {
        !get_file_key(&fragment.file)
    }

    /// Assumes that only nearly consecutive integers are sorted.
    pub(crate) fn is_likely_sorted(fragment: &Fragment) -> bool {
        let distance = match fragment.key_range {
            Some((Key::Signed(min), Key::Signed(max))) => max.abs_diff(min),
            Some((Key::Unsigned(min), Key::Unsigned(max))) => max.abs_diff(min),
            _ => return false,
        };
        distance < 2 * u64::from(fragment.row_count)
    }

    /// Estimates [`Self::count_bytes`].
    pub fn estimate_bytes(fragment: &Fragment) -> u64 {
        if fragment.has_sorted_keys || Self::is_likely_sorted(fragment) {
            return 8 * u64::from(fragment.row_count.div_ceil(SORTED_STRIDE));
        }
        Self::count_unsorted_bytes(fragment)
    }

    /// Returns [`Self::count_bytes`] for the case that the keys of `fragment` are not sorted.
    pub fn count_unsorted_bytes(fragment: &Fragment) -> u64 {
        12 * u64::from(fragment.row_count)
    }

    /// `rows` must include the deleted rows of `fragment`. It never holds the whole key column.
    pub fn compute(
        fragment: &Arc<Fragment>,
        key_column: &str,
        rows: &dyn RowSource,
    ) -> Result<Self> {
        if let Some(order) = Self::compute_if_sorted(fragment, key_column, rows)? {
            return Ok(order);
        }
        let keys = KeyColumn {
            fragment,
            name: key_column,
            rows,
        };
        let encoder = create_encoder(fragment);
        let mut codes = Vec::with_capacity(fragment.row_count as usize);
        let mut text_bytes = 0;
        keys.scan_keys(|key| {
            codes.push(encoder.encode_value(&key));
            if let Value::Text(text) = key {
                text_bytes += text.len();
            }
        })?;
        let row_count = codes.len() as u32;
        let mut offsets = Vec::from_iter(0..row_count);
        offsets.sort_unstable_by_key(|&offset| (codes[offset as usize], offset));
        codes.sort_unstable();
        // Within a known range, different integers have different codes.
        if !matches!(
            fragment.key_range,
            Some((Key::Signed(_) | Key::Unsigned(_), _))
        ) {
            let pass_bytes = MIN_PASS_BYTES.max(text_bytes / PASS_SIZE_DIVISOR);
            keys.sort_ties(
                &codes,
                &mut offsets,
                encoder.get_prefix_length(),
                pass_bytes,
            )?;
        }
        Ok(Self {
            encoder,
            row_count,
            codes,
            stride: 1,
            offsets: Some(offsets),
        })
    }

    /// Like [`Self::compute`], but returns `None` at the first batch of keys that is out of order.
    pub fn compute_if_sorted(
        fragment: &Arc<Fragment>,
        key_column: &str,
        rows: &dyn RowSource,
    ) -> Result<Option<Self>> {
        let encoder = create_encoder(fragment);
        let mut codes = Vec::with_capacity(fragment.row_count.div_ceil(SORTED_STRIDE) as usize);
        let (mut row_count, mut last_key, mut is_sorted) = (0, Value::MIN, true);
        let result = rows.scan_rows(&[fragment.clone().into()], &[key_column], &mut |batch| {
            let mut previous_key = last_key.clone();
            visit_values(&batch.columns[0], |key| {
                let key = key.unwrap_or(Value::MIN);
                is_sorted &= previous_key <= key;
                if row_count % SORTED_STRIDE == 0 {
                    codes.push(encoder.encode_value(&key));
                }
                row_count += 1;
                previous_key = key;
            })?;
            last_key = previous_key.into_owned();
            if is_sorted {
                Ok(())
            } else {
                Err(Error::internal("the keys are not sorted"))
            }
        });
        if !is_sorted {
            return Ok(None);
        }
        result?;
        Ok(Some(Self {
            encoder,
            row_count,
            codes,
            stride: SORTED_STRIDE,
            offsets: None,
        }))
    }

    pub fn count_bytes(&self) -> u64 {
        (size_of_val(&self.codes[..]) + self.offsets.as_deref().map_or(0, size_of_val)) as u64
    }

    pub(crate) fn is_sorted(&self) -> bool {
        self.offsets.is_none()
    }

    /// Rows with equal keys have ascending offsets.
    #[inline]
    pub(crate) fn get_offset(&self, rank: u32) -> u32 {
        self.offsets
            .as_ref()
            .map_or(rank, |offsets| offsets[rank as usize])
    }

    pub(crate) fn find_ranks(&self, values: Range<&Value<'_>>) -> RankRange {
        let (start, end) = (
            self.locate_bound(values.start),
            self.locate_bound(values.end),
        );
        RankRange {
            possible: start.start..end.end,
            certain: start.end..end.start,
        }
    }

    /// Returns ranks before which all keys are less than `bound`, and after which all are greater.
    pub(crate) fn locate_bound(&self, bound: &Value<'_>) -> Range<u32> {
        if *bound == Value::MIN {
            return 0..0;
        } else if *bound == Value::MAX {
            return self.row_count..self.row_count;
        }
        let code = self.encoder.encode_value(bound);
        let less_count = self.codes.partition_point(|&other| other < code);
        // Few codes are equal, so searching the next ones first saves cache misses.
        let later = &self.codes[less_count..];
        let equal_count = later.iter().take(4).position(|&other| other != code);
        let equal_count =
            equal_count.unwrap_or_else(|| later.partition_point(|&other| other == code));
        let start = (less_count as u32 * self.stride).saturating_sub(self.stride - 1);
        start
            ..self
                .row_count
                .min((less_count + equal_count) as u32 * self.stride)
    }
}

struct KeyColumn<'a> {
    fragment: &'a Arc<Fragment>,
    name: &'a str,
    rows: &'a dyn RowSource,
}

impl KeyColumn<'_> {
    fn scan_keys(&self, mut visit: impl FnMut(Value<'_>)) -> Result<()> {
        let slices = [self.fragment.clone().into()];
        self.rows.scan_rows(&slices, &[self.name], &mut |batch| {
            visit_values(&batch.columns[0], |key| visit(key.unwrap_or(Value::MIN)))
        })
    }

    /// Stably sorts by key each run of `offsets` with equal `codes`. All keys share `prefix_length`
    /// bytes. Each pass reads the next slice of the keys that are still tied, about `pass_bytes` in total.
    fn sort_ties(
        &self,
        codes: &[u64],
        offsets: &mut [u32],
        mut prefix_length: usize,
        pass_bytes: usize,
    ) -> Result<()> {
        const NO_SLOT: u32 = u32::MAX;
        let mut ties = Vec::from_iter(find_ties(codes, 0, |a, b| a == b));
        let (mut slots, mut slices) = (Vec::new(), Vec::new());
        while !ties.is_empty() {
            slots.clear();
            slots.resize(offsets.len(), NO_SLOT);
            let mut slot_count = 0;
            for rank in ties.iter().cloned().flatten() {
                slots[offsets[rank as usize] as usize] = slot_count as u32;
                slot_count += 1;
            }
            let length = MIN_SLICE_LENGTH.max(pass_bytes / slot_count);
            slices.clear();
            slices.reserve_exact(slot_count * length);
            slices.resize(slot_count * length, 0);
            let mut row_slots = slots.iter();
            self.scan_keys(|key| {
                if let Some(&slot) = row_slots.next().filter(|&&slot| slot != NO_SLOT) {
                    let slice = &mut slices[slot as usize * length..][..length];
                    let text = convert_to_text(key);
                    // No UTF-8 text has the byte 255, so adding 1 frees 0 to mark the end of a key.
                    for (target, byte) in slice.iter_mut().zip(text.iter().skip(prefix_length)) {
                        *target = byte.saturating_add(1);
                    }
                }
            })?;
            let get_slice =
                |&offset: &u32| &slices[slots[offset as usize] as usize * length..][..length];
            let is_tied =
                |a: &u32, b: &u32| get_slice(a)[length - 1] != 0 && get_slice(a) == get_slice(b);
            for ranks in std::mem::take(&mut ties) {
                let run = &mut offsets[ranks.start as usize..ranks.end as usize];
                run.sort_unstable_by_key(|offset| (get_slice(offset), *offset));
                ties.extend(find_ties(run, ranks.start, is_tied));
            }
            prefix_length += length;
        }
        Ok(())
    }
}

/// Returns the ranks of each run of several tied `items`, the first of which has `first_rank`.
fn find_ties<T>(
    items: &[T],
    first_rank: u32,
    is_tied: impl FnMut(&T, &T) -> bool,
) -> impl Iterator<Item = Range<u32>> {
    let mut end = first_rank;
    items.chunk_by(is_tied).filter_map(move |run| {
        let start = end;
        end += run.len() as u32;
        (run.len() > 1).then_some(start..end)
    })
}

/// Returns UTF-8 text that has the same order as `key`.
fn convert_to_text(key: Value<'_>) -> Cow<'_, [u8]> {
    match key {
        Value::Text(text) => text,
        Value::Number(number) => format!("{:032x}", number ^ i128::MIN).into_bytes().into(),
    }
}

#[cfg(test)]
mod tests {
    use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
    use stagedex_index::MemoryTable;

    use super::*;

    fn assert_order<T: Ord + Clone>(
        mut keys: Vec<T>,
        create_key: fn(T) -> Key,
        create_array: fn(Vec<T>) -> ArrayRef,
    ) {
        let mut inputs = vec![keys.clone()];
        keys.sort();
        let [min, max] = [0, keys.len() - 1]
            .map(|index| Fragment::truncate_key(&create_key(keys[index].clone())));
        inputs.push(keys.clone());
        // The only descent is between two batches.
        keys.rotate_right(4096);
        inputs.push(keys);
        for keys in inputs {
            let mut expected = Vec::from_iter(0..keys.len() as u32);
            expected.sort_by_key(|&offset| &keys[offset as usize]);
            let batch = RecordBatch::try_from_iter([("key", create_array(keys.clone()))]).unwrap();
            let table = MemoryTable::new("key", vec![batch]);
            for key_range in [None, Some((min.clone(), max.clone()))] {
                let mut fragment = table.create_row_space().fragments()[0].clone();
                Arc::make_mut(&mut fragment).key_range = key_range;
                let order = KeyOrder::compute(&fragment, "key", &table).unwrap();
                assert_eq!(order.is_sorted(), keys.is_sorted());
                let offsets = (0..order.row_count).map(|rank| order.get_offset(rank));
                assert!(offsets.eq(expected.iter().copied()));
                let codes = expected
                    .iter()
                    .step_by(order.stride as usize)
                    .map(|&offset| {
                        let key = create_key(keys[offset as usize].clone());
                        order.encoder.encode_value(&Value::from_key(&key))
                    });
                assert!(codes.eq(order.codes.iter().copied()));
            }
        }
    }

    #[test]
    fn order_of_integers_equals_a_stable_sort() {
        let keys = (0..10_000).map(|index| index * 7919 % 6007 - 3000);
        let keys = keys.chain([i64::MAX, i64::MIN, i64::MAX - 1]).collect();
        assert_order(keys, Key::Signed, |keys| Arc::new(Int64Array::from(keys)));
    }

    #[test]
    fn order_of_strings_with_long_common_prefixes_equals_a_stable_sort() {
        for prefix in [String::new(), "https://".into(), "€".repeat(100)] {
            let keys = (0..30_000).map(|index| {
                let suffix = ["", "\0", "\0\0", "a", "é", "\u{10FFFF}", "z"][index % 7];
                format!("{prefix}{}{suffix}", "x".repeat(index * 7919 % 401))
            });
            assert_order(keys.collect(), Key::Text, |keys| {
                Arc::new(StringViewArray::from(keys))
            });
        }
    }
}
