//! What the writes of a group need to know about the table's rows.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use arrow_array::{Array, ArrayRef};
use futures::future::try_join_all;
use stagedex_core::{Error, ErrorKind, Key, Result, RowAddress};
use stagedex_table::Manifest;

use super::decoding::{
    Action, DecodedWrite, MAX_GROUP_BYTES, MAX_WRITE_BYTES, MAX_WRITE_ROW_COUNT,
};
use super::member::Decision;
use crate::deletion_files::RowOffsets;
use crate::key_set::KeySet;
use crate::row_search::{RowSearch, find_fragments};
use crate::transaction::WriteTransaction;

/// The plan knows only the mean size of a value. A group whose values exceed this is halved.
const MAX_READ_BYTES: u64 = 2 * MAX_GROUP_BYTES;

/// By the index of a column in the schema.
type ColumnRows = BTreeMap<usize, BTreeSet<RowAddress>>;

#[derive(Default)]
pub(super) struct StoredRows {
    /// The live rows of every key that a write lists, in ascending order.
    pub rows_by_key: HashMap<Key, Vec<RowAddress>>,
    /// The rows that match each filter, by the index of its write.
    pub filter_matches: BTreeMap<usize, RowOffsets>,
    /// The writes whose values were not read, by index.
    pub excluded_writes: BTreeMap<usize, Decision>,
    /// By the index of a column, ascending addresses and their values.
    columns: BTreeMap<usize, (Arc<[RowAddress]>, ArrayRef)>,
}

impl StoredRows {
    pub async fn read_rows(
        transaction: &WriteTransaction<'_>,
        manifest: &Arc<Manifest>,
        writes: Vec<Arc<DecodedWrite>>,
    ) -> Result<Self> {
        let search = transaction.search_rows(manifest, 0, move |search| {
            let mut stored = Self::find_rows(search, &writes)?;
            Ok((stored.plan_reads(search.manifest, &writes)?, stored))
        });
        let (column_rows, mut stored) = search.await?;
        let mut columns_by_rows = BTreeMap::<Arc<[RowAddress]>, Vec<usize>>::new();
        for (index, rows) in column_rows {
            columns_by_rows
                .entry(rows.into_iter().collect())
                .or_default()
                .push(index);
        }
        let reads = columns_by_rows.into_iter().map(|(rows, indexes)| {
            transaction.search_rows(manifest, 0, move |search| {
                let get_name = |&index: &usize| search.manifest.schema.columns[index].name.as_str();
                let names = Vec::from_iter(indexes.iter().map(get_name));
                let arrays = search.rows.take_limited_rows(
                    &find_fragments(search.manifest, &rows),
                    &rows,
                    &names,
                    Some(MAX_READ_BYTES),
                )?;
                let arrays = arrays.ok_or_else(|| {
                    let message =
                        format!("the stored values of a group exceed {MAX_READ_BYTES} bytes");
                    Error::new(ErrorKind::TooLarge, message)
                })?;
                let columns = arrays.into_iter().map(|values| (rows.clone(), values));
                Ok(Vec::from_iter(indexes.into_iter().zip(columns)))
            })
        });
        stored.columns = try_join_all(reads).await?.into_iter().flatten().collect();
        Ok(stored)
    }

    /// Returns an array that has the value of `row` in the column `column_index`, and its index.
    pub fn locate_value(
        &self,
        column_index: usize,
        row: RowAddress,
    ) -> Result<(&dyn Array, usize)> {
        let column = self.columns.get(&column_index);
        let value =
            column.and_then(|(rows, values)| Some((&**values, rows.binary_search(&row).ok()?)));
        value.ok_or_else(|| {
            Error::internal(format!("column {column_index} of {row:?} was not read"))
        })
    }

    fn find_rows(search: &RowSearch<'_>, writes: &[Arc<DecodedWrite>]) -> Result<Self> {
        let keys = BTreeSet::from_iter(writes.iter().flat_map(|it| it.action.list_keys()));
        let keys = KeySet::from_keys(keys.into_iter().cloned().collect());
        let mut rows = vec![Vec::new(); keys.keys.len()];
        if !rows.is_empty() {
            for found in search.match_keys(&keys)? {
                rows[found.input.offset() as usize].push(found.stored);
            }
        }
        let mut stored = Self {
            rows_by_key: keys.keys.into_iter().zip(rows).collect(),
            ..Self::default()
        };
        let filters = writes
            .iter()
            .enumerate()
            .filter_map(|(index, write)| match &write.action {
                Action::DeleteMatches(filter) => Some((index, filter)),
                _ => None,
            });
        let (indexes, filters): (Vec<usize>, Vec<_>) = filters.unzip();
        stored.filter_matches = indexes
            .into_iter()
            .zip(search.match_filters(&filters)?)
            .collect();
        Ok(stored)
    }

    /// Returns the values to read, and excludes the writes that need too many.
    fn plan_reads(
        &mut self,
        manifest: &Manifest,
        writes: &[Arc<DecodedWrite>],
    ) -> Result<ColumnRows> {
        let estimate_bytes = |&(column_index, row): &(usize, RowAddress)| {
            let fragment = manifest.find_fragment(row.fragment_id());
            fragment.map_or(0, |it| {
                it.column_bytes[column_index].div_ceil(it.row_count.into())
            })
        };
        let (mut column_rows, mut group_bytes) = (ColumnRows::new(), 0);
        for (index, write) in writes.iter().enumerate() {
            if group_bytes > MAX_GROUP_BYTES {
                self.excluded_writes.insert(index, Decision::Deferred);
                continue;
            }
            let values = self.list_needed_values(write)?;
            let Some(values) =
                values.filter(|it| it.iter().map(estimate_bytes).sum::<u64>() <= MAX_WRITE_BYTES)
            else {
                self.excluded_writes.insert(index, Decision::Declined);
                continue;
            };
            for value @ (column_index, row) in values {
                if column_rows.entry(column_index).or_default().insert(row) {
                    group_bytes += estimate_bytes(&value);
                }
            }
        }
        Ok(column_rows)
    }

    /// Returns the column index and the row of each stored value that `write` omits or compares with,
    /// or `None` if its keys have too many rows.
    fn list_needed_values(&self, write: &DecodedWrite) -> Result<Option<Vec<(usize, RowAddress)>>> {
        let (Action::Upsert(edit) | Action::Update(edit)) = &write.action else {
            return Ok(Some(Vec::new()));
        };
        let rows = edit.keys.keys.iter().flat_map(|key| &self.rows_by_key[key]);
        if rows.clone().nth(MAX_WRITE_ROW_COUNT).is_some() {
            return Ok(None);
        }
        let omitted_names = edit.batch.omissions.keys().map(|path| &path[0]);
        let mut values = Vec::new();
        for name in BTreeSet::from_iter(omitted_names.chain(edit.order.iter().map(|it| &it.name))) {
            let (column_index, _) = write.schema.find_column(name)?;
            values.extend(rows.clone().map(|&row| (column_index, row)));
        }
        Ok(Some(values))
    }
}
