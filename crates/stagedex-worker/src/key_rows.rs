//! Finds all rows of some keys, with their values in the column of `if_greater`.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, UInt32Array, new_empty_array};
use stagedex_build::{MATCHED_ROW_BYTES, RowSet};
use stagedex_core::{Error, ErrorKind, Fragment, FragmentSlice, Key, Result, RowAddress, Schema};
use stagedex_index::{
    KeyColumn, KeyColumnBuilder, RowBatch, RowSource, get_arrow_type, narrow_key_search,
    scan_key_rows,
};
use stagedex_rows::measure_array;
use stagedex_scalar::create_slices;
use stagedex_writer::{find_invalid_order_value, find_order_column};

use crate::context::AttemptFiles;
use crate::memory::MIB;

/// A search may always use this much, since the task's other data does not shrink with it.
const MIN_SEARCH_BYTES: u64 = 16 * MIB;

/// Returns the first column of `batch`.
pub(crate) fn read_keys(batch: &RowBatch) -> Result<KeyColumn> {
    let mut keys = KeyColumnBuilder::default();
    keys.extend_from_array(&batch.columns[0])?;
    Ok(keys.build())
}

/// Passes rows to its argument.
pub(crate) type RowScan<'a> = &'a dyn Fn(&mut dyn FnMut(RowBatch) -> Result<()>) -> Result<()>;

/// A copy of the strings releases the pages around them.
pub(crate) fn compact_strings(values: ArrayRef) -> ArrayRef {
    match values.as_string_view_opt() {
        Some(strings) => Arc::new(strings.gc()),
        None => values,
    }
}

/// Returns `key` for an error message.
pub(crate) fn format_key(key: &Key) -> String {
    match key {
        Key::Signed(number) => number.to_string(),
        Key::Unsigned(number) => number.to_string(),
        Key::Text(text) => format!("{:?}", String::from_iter(text.chars().take(200))),
    }
}

/// Fails if the second column of `batch`, which is `if_greater` in the source, has a null or NaN.
pub(crate) fn check_source_values(batch: &RowBatch, if_greater: &str) -> Result<()> {
    let Some(row) = find_invalid_order_value(&batch.columns[1])? else {
        return Ok(());
    };
    Err(Error::invalid_input(format!(
        "if_greater needs a value of column {if_greater:?} in every row, but that of key {} is null, \
         NaN or omitted",
        format_key(&read_keys(batch)?.get_key(row))
    )))
}

/// Returns the slices of those of `fragments`, which are in ascending order, that have one of `rows`.
pub(crate) fn select_slices(fragments: &[Arc<Fragment>], rows: &RowSet) -> Vec<FragmentSlice> {
    let selected = rows.0.iter().filter_map(|(id, offsets)| {
        let index = fragments.binary_search_by_key(id, |it| it.id).ok()?;
        Some(create_slices(&fragments[index], offsets))
    });
    selected.flatten().collect()
}

/// Passes `keys` to `visit` in batches of at most `max_key_count`. After `TooLarge`, it repeats the keys
/// of that batch, and continues with half as many in each.
pub(crate) fn visit_key_batches(
    mut keys: &[Key],
    mut max_key_count: usize,
    mut visit: impl FnMut(&[Key]) -> Result<()>,
) -> Result<()> {
    while !keys.is_empty() {
        let (batch, remaining_keys) = keys.split_at(max_key_count.min(keys.len()));
        match visit(batch) {
            Ok(()) => keys = remaining_keys,
            Err(error) if error.kind == ErrorKind::TooLarge && batch.len() > 1 => {
                max_key_count = batch.len().div_ceil(2);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

pub(crate) struct KeySearch<'a> {
    pub files: &'a AttemptFiles,
    pub reader: &'a dyn RowSource,
    pub schema: &'a Schema,
    pub if_greater: &'a str,
}

/// The live rows of the keys of one search.
pub(crate) struct KeyRows {
    pub values: ArrayRef,
    /// In ascending order of `key_index`.
    rows: Vec<KeyRow>,
    pub size_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct KeyRow {
    key_index: u32,
    /// In [`KeyRows::values`].
    pub value_index: usize,
    pub address: RowAddress,
}

impl KeySearch<'_> {
    /// Returns the rows of `keys`, which are distinct and ascending, in `fragments`. The task already
    /// holds `held_bytes`. Fails with `TooLarge` if the worker cannot hold the rows of several keys.
    pub fn find_rows(
        &self,
        keys: &[Key],
        fragments: &[Arc<Fragment>],
        held_bytes: u64,
    ) -> Result<KeyRows> {
        self.collect_rows(keys, held_bytes, &|visit| {
            let slices = narrow_key_search(keys, fragments, self.files)?;
            let columns = [&*self.schema.key, self.if_greater];
            scan_key_rows(keys, &slices, &columns, self.reader, visit)
        })
    }

    /// Like [`Self::find_rows`], among the keys and values of `scan`.
    pub fn collect_rows(
        &self,
        keys: &[Key],
        held_bytes: u64,
        scan: RowScan<'_>,
    ) -> Result<KeyRows> {
        let column = &self.schema.columns[find_order_column(self.schema, self.if_greater)?];
        let mut arrays = vec![new_empty_array(&get_arrow_type(&column.column_type)?)];
        let require_bytes = |row_bytes: u64| {
            let search_bytes = MATCHED_ROW_BYTES * keys.len() as u64 + row_bytes;
            let memory = &self.files.memory;
            if keys.len() > 1
                && search_bytes > MIN_SEARCH_BYTES
                && !memory.can_reserve_task_bytes(held_bytes + search_bytes)?
            {
                let message = format!("the rows of {} keys exceed --memory-limit", keys.len());
                return Err(Error::new(ErrorKind::TooLarge, message));
            }
            memory.require_task_bytes(held_bytes + search_bytes)
        };
        require_bytes(0)?;
        let key_indexes = HashMap::<_, u32>::from_iter(keys.iter().zip(0..));
        let (mut rows, mut size_bytes) = (Vec::new(), 0);
        scan(&mut |batch| {
            let (batch_keys, mut offsets) = (read_keys(&batch)?, Vec::new());
            for (offset, &address) in batch.addresses.iter().enumerate() {
                if let Some(&key_index) = key_indexes.get(&batch_keys.get_key(offset)) {
                    offsets.push(offset as u32);
                    rows.push(KeyRow {
                        key_index,
                        value_index: rows.len(),
                        address,
                    });
                }
            }
            if offsets.is_empty() {
                return Ok(());
            }
            let offsets = UInt32Array::from(offsets);
            let values = arrow_select::take::take(&batch.columns[1], &offsets, None);
            let values = compact_strings(values.map_err(Error::internal)?);
            size_bytes +=
                2 * (measure_array(&values) + (offsets.len() * size_of::<KeyRow>()) as u64);
            arrays.push(values);
            require_bytes(size_bytes)
        })?;
        rows.sort_by_key(|row| row.key_index);
        let arrays = Vec::from_iter(arrays.iter().map(Arc::as_ref));
        Ok(KeyRows {
            values: arrow_select::concat::concat(&arrays).map_err(Error::internal)?,
            rows,
            size_bytes,
        })
    }
}

impl KeyRows {
    /// Returns the rows of the key at `key_index` of the search.
    pub fn list_rows(&self, key_index: usize) -> &[KeyRow] {
        let find_start = |index| (self.rows).partition_point(|it| (it.key_index as usize) < index);
        &self.rows[find_start(key_index)..find_start(key_index + 1)]
    }
}
