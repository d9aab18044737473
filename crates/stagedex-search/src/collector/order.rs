//! `order_by`: the first matches in the order of some columns.

use std::cmp::{Ordering, Reverse};
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{Result, RowAddress, Schema, record_steps};
use stagedex_index::Hit;
use stagedex_scalar::{ColumnValues, NULL_CODE, Value, ValueType};

use super::column_reader::{ColumnReader, ValueBatch, ValueCollector};
use super::first_rows::FirstRows;
use super::row_collector::{RowCollector, ShardRows};
use crate::api::{MAX_SORT_COLUMN_COUNT, SortColumn};

/// The work to decode and compare the values of one row.
const ROW_STEP_COUNT: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Order {
    pub columns: Vec<SortColumn>,
    row_count: usize,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum SortValue<'a> {
    Ascending(Value<'a>),
    Descending(Reverse<Value<'a>>),
    Null,
}

type SortKey = Box<[SortValue<'static>]>;

#[derive(Serialize, Deserialize)]
pub(super) struct SortedHit(SortKey, Hit);

impl<'a> SortValue<'a> {
    fn new(value: Option<Value<'a>>, is_descending: bool) -> Self {
        match value {
            Some(value) if is_descending => Self::Descending(Reverse(value)),
            Some(value) => Self::Ascending(value),
            None => Self::Null,
        }
    }

    fn into_owned(self) -> SortValue<'static> {
        match self {
            Self::Ascending(value) => SortValue::Ascending(value.into_owned()),
            Self::Descending(Reverse(value)) => SortValue::Descending(Reverse(value.into_owned())),
            Self::Null => SortValue::Null,
        }
    }
}

impl Order {
    pub fn new(schema: &Schema, columns: &[SortColumn], row_count: usize) -> Result<Self> {
        for SortColumn { column, .. } in columns {
            ValueType::for_scalar_column(schema, column)?;
        }
        let columns = columns.to_vec();
        Ok(Self { columns, row_count })
    }

    pub fn needs_rows(&self) -> bool {
        self.row_count > 0
    }

    pub fn is_descending(&self) -> bool {
        self.columns[0].descending
    }

    pub fn start_shard<'a>(
        &'a self,
        shard: ShardRows<'a>,
        results: &'a mut Vec<SortedHit>,
    ) -> Result<Box<dyn RowCollector + 'a>> {
        let names = Vec::from_iter(self.columns.iter().map(|it| it.column.as_str()));
        let value_types = names.iter().map(|name| ValueType::new(shard.schema, name));
        let collector = SortCollector {
            order: self,
            shard,
            value_types: value_types.collect::<Result<_>>()?,
            first_rows: FirstRows::new(self.row_count),
            accepted_codes: None,
            results,
        };
        Ok(Box::new(ColumnReader::new(shard, names, collector)?))
    }

    /// Returns the first of the `hits` of all shards.
    pub fn merge_hits(&self, mut hits: Vec<SortedHit>) -> Vec<Hit> {
        self.keep_first_hits(&mut hits);
        hits.into_iter().map(|SortedHit(_, hit)| hit).collect()
    }

    fn keep_first_hits(&self, hits: &mut Vec<SortedHit>) {
        hits.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.break_tie(&b.1)));
        hits.truncate(self.row_count);
    }
}

struct SortCollector<'a> {
    order: &'a Order,
    shard: ShardRows<'a>,
    value_types: Vec<ValueType>,
    first_rows: FirstRows<SortKey>,
    /// The result of [`Self::get_accepted_codes`] for some values of the first column.
    accepted_codes: Option<(Arc<ColumnValues>, RangeInclusive<u64>)>,
    results: &'a mut Vec<SortedHit>,
}

impl SortCollector<'_> {
    /// Returns the codes of the first column's `values` that may not be after the cutoff.
    fn get_accepted_codes(&mut self, values: &Arc<ColumnValues>) -> RangeInclusive<u64> {
        if let Some((_, codes)) = self
            .accepted_codes
            .as_ref()
            .filter(|it| Arc::ptr_eq(&it.0, values))
        {
            return codes.clone();
        }
        let locate = |key| self.value_types[0].locate_sort_key(values, key);
        let codes = match self.first_rows.cutoff().map(|key| &key[0]) {
            Some(SortValue::Ascending(key)) => NULL_CODE + 1..=locate(key)[1],
            Some(SortValue::Descending(Reverse(key))) => {
                locate(key)[0].saturating_add(1)..=values.max_code()
            }
            Some(SortValue::Null) | None => NULL_CODE..=values.max_code(),
        };
        self.accepted_codes = Some((values.clone(), codes.clone()));
        codes
    }

    /// Returns the indexes of the rows of `batch` that its first column does not exclude.
    fn preselect_rows(&mut self, batch: &ValueBatch<'_>) -> Vec<usize> {
        let (values, row_count) = (&batch.columns[0], self.order.row_count);
        let (min, max) = self.get_accepted_codes(values).into_inner();
        let (mut ranks, mut indexes, mut index) = (Vec::new(), Vec::new(), 0);
        let is_descending = self.order.is_descending();
        values.visit_codes(batch.rows, |code| {
            if min <= code && code <= max {
                // In both directions, null has the greatest rank.
                ranks.push(if is_descending {
                    !code
                } else {
                    code.wrapping_sub(1)
                });
                indexes.push(index);
            }
            index += 1;
        });
        if ranks.len() > 2 * row_count && self.value_types[0].has_sorted_codes(values) {
            let max_rank = *ranks.clone().select_nth_unstable(row_count - 1).1;
            let mut ranks = ranks.into_iter();
            indexes.retain(|_| ranks.next() <= Some(max_rank));
        }
        indexes
    }

    fn iterate_values<'b>(
        &'b self,
        batch: &'b ValueBatch<'_>,
        codes: &'b [u64],
    ) -> impl Iterator<Item = SortValue<'b>> {
        batch.columns.iter().enumerate().map(|(index, values)| {
            let value = values.decode_value(codes[index]);
            let key = value.map(|value| self.value_types[index].get_sort_key(value));
            SortValue::new(key, self.order.columns[index].descending)
        })
    }
}

impl ValueCollector for SortCollector<'_> {
    fn needs_fragment(
        &mut self,
        position: usize,
        first_column: Option<&Arc<ColumnValues>>,
    ) -> bool {
        if let Some(cutoff) = self.first_rows.cutoff()
            && self.order.columns[0].column == self.shard.schema.key
        {
            let is_descending = self.order.is_descending();
            let bounds = self.shard.view.filter_scope.get_key_bounds(position);
            return SortValue::new(
                Some(bounds[usize::from(is_descending)].clone()),
                is_descending,
            ) <= cutoff[0];
        }
        first_column.is_none_or(|values| !self.get_accepted_codes(values).is_empty())
    }

    fn collect_values(&mut self, batch: &ValueBatch<'_>) -> Result<()> {
        let (mut earlier_rows, mut tied_addresses, mut last_comparison) =
            (Vec::new(), Vec::new(), None);
        for index in self.preselect_rows(batch) {
            record_steps(ROW_STEP_COUNT)?;
            let get_code = |column| {
                batch
                    .columns
                    .get(column)
                    .map_or(NULL_CODE, |it: &Arc<ColumnValues>| {
                        it.get_code(batch.rows[index])
                    })
            };
            let codes: [_; MAX_SORT_COLUMN_COUNT] = std::array::from_fn(get_code);
            let ordering = match (last_comparison, self.first_rows.cutoff()) {
                (_, None) => Ordering::Less,
                (Some((last_codes, ordering)), _) if last_codes == codes => ordering,
                (_, Some(cutoff)) => {
                    let mut orderings = self
                        .iterate_values(batch, &codes)
                        .zip(cutoff)
                        .map(|(value, last)| value.cmp(last));
                    orderings
                        .find(|ordering| ordering.is_ne())
                        .unwrap_or(Ordering::Equal)
                }
            };
            last_comparison = Some((codes, ordering));
            let address = RowAddress::new(batch.fragment_id, batch.offsets[index]);
            match ordering {
                Ordering::Less => {
                    let key = self
                        .iterate_values(batch, &codes)
                        .map(SortValue::into_owned)
                        .collect();
                    earlier_rows.push((key, address));
                }
                Ordering::Equal => tied_addresses.push(address),
                Ordering::Greater => {}
            }
        }
        if self
            .first_rows
            .add_compared_rows(earlier_rows, &tied_addresses)
        {
            self.accepted_codes = None;
        }
        Ok(())
    }

    fn finish_shard(&mut self) -> Result<()> {
        let rows = self.first_rows.read_keys(self.shard)?.into_iter();
        self.results
            .extend(rows.map(|(key, hit)| SortedHit(key, hit)));
        self.order.keep_first_hits(self.results);
        Ok(())
    }
}
