//! The distinct values of a column, stored as bytes.

use std::hash::BuildHasher;

use arrow_array::ArrayRef;
use hashbrown::HashTable;
use stagedex_core::{Error, Result, check_job, memory};

use crate::value::{Value, visit_values};

/// The id of a null.
pub(crate) const NULL_ID: u32 = u32::MAX - 1;

/// Returns the zigzag encoding of `number` and the count of its significant bytes.
#[inline]
pub(crate) fn encode_number(number: i128) -> ([u8; 16], usize) {
    let zigzag = (number << 1 ^ number >> 127) as u128;
    (
        zigzag.to_le_bytes(),
        16 - zigzag.leading_zeros() as usize / 8,
    )
}

#[inline]
pub(crate) fn decode_value(bytes: &[u8], is_text: bool) -> Value<'_> {
    if is_text {
        return Value::Text(bytes.into());
    }
    let zigzag = bytes
        .iter()
        .rev()
        .fold(0, |sum, &byte| sum << 8 | u128::from(byte));
    Value::Number((zigzag >> 1) as i128 ^ -((zigzag & 1) as i128))
}

/// Values in ascending order.
pub(crate) struct SortedDictionary {
    pub bytes: Vec<u8>,
    /// The start in `bytes` of each value, and then their end.
    pub starts: Vec<u32>,
    is_text: bool,
    max_length: usize,
}

impl SortedDictionary {
    #[inline]
    pub fn get_value(&self, index: usize) -> Value<'_> {
        let range = self.starts[index] as usize..self.starts[index + 1] as usize;
        decode_value(&self.bytes[range], self.is_text)
    }

    /// The size of the longest value.
    pub fn max_length(&self) -> usize {
        self.max_length
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.starts[..])
    }
}

/// Distinct byte strings, numbered in order of first occurrence.
#[derive(Default)]
pub(crate) struct DictionaryBuilder {
    bytes: Vec<u8>,
    ends: Vec<usize>,
    /// The low hash bits and the id of each string.
    table: HashTable<(u32, u32)>,
    hasher: foldhash::fast::RandomState,
}

impl DictionaryBuilder {
    /// Returns the size of the distinct values.
    pub fn count_value_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Also returns the index in the dictionary of each id.
    pub fn sort_values(&self, is_text: bool) -> Result<(SortedDictionary, Vec<u32>)> {
        let mut order: Vec<u32> = (0..self.ends.len() as u32).collect();
        order.sort_unstable_by_key(|&id| decode_value(self.get(id), is_text));
        check_job()?;
        memory::try_grow((self.bytes.len() + 2 * size_of_val(&order[..])) as u64)?;
        let mut indexes = vec![0; order.len()];
        let (mut bytes, mut starts) = (
            Vec::with_capacity(self.bytes.len()),
            Vec::with_capacity(order.len() + 1),
        );
        starts.push(0);
        for (index, id) in (0..).zip(order) {
            indexes[id as usize] = index;
            bytes.extend_from_slice(self.get(id));
            starts.push(u32::try_from(bytes.len()).map_err(Error::internal)?);
        }
        let lengths = starts.array_windows().map(|[start, end]| end - start);
        let max_length = lengths.max().unwrap_or(0) as usize;
        Ok((
            SortedDictionary {
                bytes,
                starts,
                is_text,
                max_length,
            },
            indexes,
        ))
    }

    fn get(&self, id: u32) -> &[u8] {
        let start = id.checked_sub(1).map_or(0, |id| self.ends[id as usize]);
        &self.bytes[start..self.ends[id as usize]]
    }

    /// Returns the id of each of `values`, or `NULL_ID`.
    pub fn intern_values(&mut self, values: &ArrayRef) -> Result<Vec<u32>> {
        let (mut ids, mut status) = (memory::try_allocate(values.len())?, Ok(()));
        visit_values(values, |value| {
            ids.push(match value {
                None => NULL_ID,
                Some(Value::Text(text)) => {
                    if status.is_ok() && text.len() > self.bytes.capacity() - self.bytes.len() {
                        status = memory::try_reserve(&mut self.bytes, text.len());
                    }
                    if status.is_ok() {
                        self.intern(&text)
                    } else {
                        NULL_ID
                    }
                }
                Some(Value::Number(number)) => {
                    let (bytes, length) = encode_number(number);
                    self.intern(&bytes[..length])
                }
            });
        })?;
        status?;
        Ok(ids)
    }

    #[inline]
    pub fn intern(&mut self, value: &[u8]) -> u32 {
        // The table takes its bucket from the low bits and its tag from the high bits.
        let widen = |hash: u32| u64::from(hash) << 32 | u64::from(hash);
        let hash = self.hasher.hash_one(value) as u32;
        if let Some(&(_, id)) = self
            .table
            .find(widen(hash), |&(_, id)| self.get(id) == value)
        {
            return id;
        }
        let id = self.ends.len() as u32;
        self.bytes.extend_from_slice(value);
        self.ends.push(self.bytes.len());
        self.table
            .insert_unique(widen(hash), (hash, id), |&(hash, _)| widen(hash));
        id
    }
}
