//! The values of one column in row order, as integer codes that have the order of the values.

use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

use arrow_array::{Array, ArrayRef};
use arrow_buffer::{BooleanBuffer, Buffer};
use stagedex_core::{Column, Error, FragmentSlice, Result, prefetch_value};
use stagedex_index::{RowSource, compute_object_key, get_arrow_type};
use wide::u8x16;

use super::row_blocks::RowBlock;
use crate::dictionary::{DictionaryBuilder, NULL_ID, SortedDictionary};
use crate::filter::convert_to_instant;
use crate::value::{
    Domain, Value, ValueSet, cast_lists, convert_to_numbers, find_element_type, fits_64_bits,
};

/// The code of a null. It is also the only code of a null list.
pub const NULL_CODE: u64 = 0;
/// Stands for a null while numbers are collected. A block that has this number gets a dictionary.
const NULL_NUMBER: i64 = i64::MIN;

pub struct ColumnValues {
    codes: Codes,
    /// For lists, the index in `codes` of each row's first element, and then their end. The codes of a list
    /// are distinct, and omit its nulls.
    list_starts: Option<Vec<u32>>,
    encoding: Encoding,
    max_code: u64,
    has_time_texts: OnceLock<bool>,
}

enum Encoding {
    /// A code is the distance of a result of [`convert_to_numbers`] from `base`.
    Distance { base: i64, is_float: bool },
    /// A code is one more than the value's index.
    Dictionary(SortedDictionary),
}

enum Codes {
    U8(Vec<u8>),
    U16(Vec<u16>),
    U32(Vec<u32>),
    U64(Vec<u64>),
}

/// Evaluates `$body` with `$name` bound to the vector of `$codes`.
macro_rules! with_codes {
    ($codes:expr, $name:ident => $body:expr) => {
        match $codes {
            Codes::U8($name) => $body,
            Codes::U16($name) => $body,
            Codes::U32($name) => $body,
            Codes::U64($name) => $body,
        }
    };
}

impl Codes {
    fn new(codes: impl Iterator<Item = u64>, max_code: u64) -> Self {
        match max_code.checked_ilog2().unwrap_or(0) {
            0..8 => Self::U8(codes.map(|code| code as u8).collect()),
            8..16 => Self::U16(codes.map(|code| code as u16).collect()),
            16..32 => Self::U32(codes.map(|code| code as u32).collect()),
            _ => Self::U64(codes.collect()),
        }
    }
}

#[inline]
fn widen_code(code: impl Into<u64>) -> u64 {
    code.into()
}

/// Some rows of one column.
struct ColumnScan<'a> {
    name: &'a str,
    is_list: bool,
    slices: &'a [FragmentSlice],
    rows: &'a dyn RowSource,
}

impl ColumnScan<'_> {
    /// Returns the items that `encode` gives for the values or list elements, and the starts of lists.
    fn collect_items<T: Copy + Ord>(
        &self,
        null: T,
        mut encode: impl FnMut(&ArrayRef) -> Result<Vec<T>>,
    ) -> Result<(Vec<T>, Option<Vec<u32>>)> {
        let row_count = self.slices.iter().map(|slice| slice.offsets.len()).sum();
        let (mut items, mut list_starts) =
            (Vec::with_capacity(row_count), self.is_list.then(|| vec![0]));
        self.rows
            .scan_rows(self.slices, &[self.name], &mut |batch| {
                let Some(starts) = &mut list_starts else {
                    items.extend(encode(&batch.columns[0])?);
                    return Ok(());
                };
                let lists = cast_lists(&batch.columns[0])?;
                let mut elements = encode(lists.values())?;
                for (row, &[start, end]) in lists.offsets().array_windows().enumerate() {
                    if lists.is_null(row) {
                        items.push(null);
                    } else {
                        let list = &mut elements[start as usize..end as usize];
                        list.sort_unstable();
                        let distinct = list.chunk_by(PartialEq::eq).map(|run| run[0]);
                        items.extend(distinct.filter(|&item| item != null));
                    }
                    starts.push(u32::try_from(items.len()).map_err(Error::internal)?);
                }
                Ok(())
            })?;
        list_starts.iter_mut().for_each(Vec::shrink_to_fit);
        Ok((items, list_starts))
    }

    /// Returns `None` if a value is [`NULL_NUMBER`].
    fn encode_distances(&self, is_float: bool) -> Result<Option<ColumnValues>> {
        let mut is_ambiguous = false;
        let (numbers, list_starts) = self.collect_items(NULL_NUMBER, |array| {
            let mut numbers = convert_to_numbers(array)?.to_vec();
            let nulls = array.logical_nulls();
            let null_rows = nulls.map_or(BooleanBuffer::new_unset(0), |nulls| !nulls.inner());
            null_rows.set_indices().for_each(|row| numbers[row] = 0);
            is_ambiguous |= numbers.contains(&NULL_NUMBER);
            null_rows
                .set_indices()
                .for_each(|row| numbers[row] = NULL_NUMBER);
            Ok(numbers)
        })?;
        let values = numbers.iter().filter(|&&number| number != NULL_NUMBER);
        let base = values.min().map_or(0, |min| min - 1);
        let encode = |&number: &i64| number.max(base).abs_diff(base);
        let max_code = numbers.iter().max().map_or(NULL_CODE, encode);
        Ok((!is_ambiguous).then(|| ColumnValues {
            codes: Codes::new(numbers.iter().map(encode), max_code),
            list_starts,
            encoding: Encoding::Distance { base, is_float },
            max_code,
            has_time_texts: OnceLock::new(),
        }))
    }

    fn encode_dictionary(&self, is_text: bool) -> Result<ColumnValues> {
        let mut builder = DictionaryBuilder::default();
        let (ids, list_starts) =
            self.collect_items(NULL_ID, |array| builder.intern_values(array))?;
        let (dictionary, indexes) = builder.sort_values(is_text)?;
        let encode = |&id: &u32| {
            indexes
                .get(id as usize)
                .map_or(NULL_CODE, |&index| u64::from(index) + 1)
        };
        let max_code = indexes.len() as u64;
        Ok(ColumnValues {
            codes: Codes::new(ids.iter().map(encode), max_code),
            list_starts,
            encoding: Encoding::Dictionary(dictionary),
            max_code,
            has_time_texts: OnceLock::new(),
        })
    }
}

impl ColumnValues {
    /// A new type or id gives the same stored values another meaning.
    pub fn compute_column_key(column: &Column) -> u128 {
        compute_object_key((
            "column values",
            column.id,
            &column.name,
            &column.column_type,
        ))
    }

    /// Returns the key under which searches look for a column's values in `block`.
    pub fn get_key(column_key: u128, block: &RowBlock) -> u128 {
        column_key ^ block.key
    }

    /// Estimates [`Self::count_bytes`] from the decoded size of the column, as if all values were distinct.
    pub fn estimate_bytes(block: &RowBlock, column_bytes: u64) -> u64 {
        column_bytes + 2 * block.row_count
    }

    /// Reads `column`, whose values or list elements have an order. The rows of `slices` are numbered from 0,
    /// and `rows` must include the deleted ones.
    pub fn compute(
        column: &Column,
        slices: &[FragmentSlice],
        rows: &dyn RowSource,
    ) -> Result<Self> {
        let data_type = get_arrow_type(&column.column_type)?;
        let element_type = find_element_type(&data_type);
        let scan = ColumnScan {
            name: &column.name,
            is_list: element_type.is_some(),
            slices,
            rows,
        };
        let data_type = element_type.unwrap_or(data_type);
        if fits_64_bits(&data_type)
            && let Some(values) = scan.encode_distances(data_type.is_floating())?
        {
            return Ok(values);
        }
        scan.encode_dictionary(
            Domain::from_type(&data_type).is_some_and(|domain| domain.has_text_values()),
        )
    }

    pub fn count_bytes(&self) -> u64 {
        let list_bytes = self.list_starts.as_deref().map_or(0, size_of_val);
        let dictionary_bytes = self
            .find_dictionary()
            .map_or(0, SortedDictionary::count_bytes);
        let code_bytes = with_codes!(&self.codes, codes => size_of_val(&codes[..]));
        (code_bytes + list_bytes + dictionary_bytes) as u64
    }

    pub fn max_code(&self) -> u64 {
        self.max_code
    }

    /// Returns the size of one code.
    pub(crate) fn get_code_bytes(&self) -> usize {
        with_codes!(&self.codes, codes => codes.first().map_or(0, size_of_val))
    }

    pub(crate) fn is_list(&self) -> bool {
        self.list_starts.is_some()
    }

    pub(crate) fn find_dictionary(&self) -> Option<&SortedDictionary> {
        match &self.encoding {
            Encoding::Dictionary(dictionary) => Some(dictionary),
            Encoding::Distance { .. } => None,
        }
    }

    /// Returns the code at `index`, which is the row unless the column holds lists.
    #[inline]
    pub fn get_code(&self, index: u32) -> u64 {
        with_codes!(&self.codes, codes => widen_code(codes[index as usize]))
    }

    /// Passes the codes of `rows` to `visit`, in order.
    #[inline]
    pub fn visit_codes(&self, rows: &[u32], mut visit: impl FnMut(u64)) {
        with_codes!(&self.codes, codes => match &self.list_starts {
            None => rows.iter().for_each(|&row| visit(widen_code(codes[row as usize]))),
            Some(starts) => for &row in rows {
                let indexes = starts[row as usize] as usize..starts[row as usize + 1] as usize;
                codes[indexes].iter().for_each(|&code| visit(widen_code(code)));
            },
        });
    }

    /// Whether any value is the text of a date or a timestamp.
    pub(crate) fn has_time_texts(&self) -> bool {
        let is_time = |code| {
            self.decode_value(code)
                .is_some_and(|it| convert_to_instant(&it).is_some())
        };
        *self.has_time_texts.get_or_init(|| {
            let [before, last] =
                [b"0", b":"].map(|bound| self.find_last_code_below(&Value::Text(bound.into())));
            (before..last).any(|code| is_time(code + 1))
        })
    }

    /// Returns the indexes of the codes of `rows`.
    #[inline]
    pub fn get_code_indexes(&self, rows: Range<u32>) -> Range<u32> {
        match &self.list_starts {
            Some(starts) => starts[rows.start as usize]..starts[rows.end as usize],
            None => rows,
        }
    }

    #[inline]
    pub(crate) fn prefetch_row(&self, row: u32) {
        match &self.list_starts {
            Some(starts) => prefetch_value(&starts[row as usize]),
            None => with_codes!(&self.codes, codes => prefetch_value(&codes[row as usize])),
        }
    }

    /// Returns `None` for [`NULL_CODE`].
    #[inline]
    pub fn decode_value(&self, code: u64) -> Option<Value<'_>> {
        let index = code.checked_sub(1)?;
        Some(match &self.encoding {
            Encoding::Dictionary(dictionary) => dictionary.get_value(index as usize),
            Encoding::Distance { base, is_float } => match base.wrapping_add_unsigned(code) {
                i64::MAX if *is_float => Value::from_float(f64::NAN),
                number => Value::Number(number.into()),
            },
        })
    }

    /// Returns the greatest code below which and at which all values are less than `bound`.
    pub fn find_last_code_below(&self, bound: &Value<'_>) -> u64 {
        let (mut low, mut high) = (NULL_CODE, self.max_code);
        while low < high {
            let middle = high - (high - low) / 2;
            if self
                .decode_value(middle)
                .is_some_and(|value| value < *bound)
            {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        low
    }

    /// Returns the codes of `values` as ascending, disjoint and non-empty ranges.
    pub(crate) fn encode_ranges(&self, values: &ValueSet) -> Vec<RangeInclusive<u64>> {
        let encode = |range: Range<&Value<'_>>| {
            let [before, last] =
                [range.start, range.end].map(|bound| self.find_last_code_below(bound));
            (before < last).then(|| before + 1..=last)
        };
        values.iterate_ranges().filter_map(encode).collect()
    }

    /// Returns which of the codes at `indexes` are in one of `ranges`, with one SIMD pass for each range.
    pub(crate) fn compare_codes(
        &self,
        indexes: Range<u32>,
        ranges: &[RangeInclusive<u64>],
    ) -> BooleanBuffer {
        let indexes = indexes.start as usize..indexes.end as usize;
        let mut masks = vec![0; indexes.len().div_ceil(16)];
        for range in ranges {
            with_codes!(&self.codes, codes => mark_codes(&codes[indexes.clone()], range, &mut masks));
        }
        BooleanBuffer::new(Buffer::from_vec(masks), 0, indexes.len())
    }
}

/// Sets the bit in `masks` of each of `codes` that is in `range`, whose bounds fit `T`.
fn mark_codes<T: Copy + Default + Ord + TryFrom<u64>>(
    codes: &[T],
    range: &RangeInclusive<u64>,
    masks: &mut [u16],
) {
    let [min, max] =
        [range.start(), range.end()].map(|&bound| T::try_from(bound).unwrap_or_default());
    let compare = |chunk: &[T; 16]| {
        let lanes = std::array::from_fn(|lane| {
            u8::from((chunk[lane] >= min) & (chunk[lane] <= max)).wrapping_neg()
        });
        (u8x16::from_array(lanes).to_bitmask() as u16).to_le()
    };
    let (chunks, remainder) = codes.as_chunks();
    std::iter::zip(&mut *masks, chunks).for_each(|(mask, chunk)| *mask |= compare(chunk));
    if let Some(mask) = masks.get_mut(chunks.len()) {
        let mut chunk = [T::default(); 16];
        chunk[..remainder.len()].copy_from_slice(remainder);
        *mask |= compare(&chunk);
    }
}
