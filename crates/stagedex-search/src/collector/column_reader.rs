//! Gives a collector the values of its matches: loaded ones, or else values that it reads in batches.

use std::sync::Arc;

use stagedex_core::{FragmentId, FragmentSlice, Result};
use stagedex_scalar::{ColumnValues, LoadedColumn, create_slices};

use super::row_collector::{RowCollector, ShardRows};
use crate::row_slices::is_point_read_faster;
use crate::snapshot::sum_column_bytes;

/// Each read is twice as large as the last, within these bounds. A sort can skip fragments only after
/// its first rows.
const MIN_READ_BYTES: u64 = 256 << 10;
const MAX_READ_BYTES: u64 = 8 << 20;

/// Matches of one fragment.
pub(super) struct ValueBatch<'a> {
    pub columns: &'a [Arc<ColumnValues>],
    pub fragment_id: FragmentId,
    pub offsets: &'a [u32],
    /// The row in `columns` of each of `offsets`.
    pub rows: &'a [u32],
}

pub(super) trait ValueCollector {
    /// Like [`RowCollector::needs_fragment`]. `first_column` has the fragment's rows, if it is loaded.
    fn needs_fragment(
        &mut self,
        _position: usize,
        _first_column: Option<&Arc<ColumnValues>>,
    ) -> bool {
        true
    }

    /// Consecutive batches often have the same `columns`.
    fn collect_values(&mut self, batch: &ValueBatch<'_>) -> Result<()>;

    fn finish_shard(&mut self) -> Result<()>;
}

pub(super) struct ColumnReader<'a, C> {
    shard: ShardRows<'a>,
    names: Vec<&'a str>,
    loaded_columns: Vec<LoadedColumn<'a>>,
    collector: C,
    rows: Vec<u32>,
    pending: PendingRead,
    max_read_bytes: u64,
}

/// Matches whose values are not loaded.
#[derive(Default)]
struct PendingRead {
    slices: Vec<FragmentSlice>,
    row_count: u32,
    size_bytes: u64,
    /// The fragment's id, the offsets, and their rows among those of `slices`.
    batches: Vec<(FragmentId, Vec<u32>, Vec<u32>)>,
}

impl<'a, C: ValueCollector> ColumnReader<'a, C> {
    pub fn new(shard: ShardRows<'a>, names: Vec<&'a str>, collector: C) -> Result<Self> {
        let blocks = shard.view.filter_scope.get_blocks();
        let open_column = |name: &&str| {
            Ok(LoadedColumn::new(
                shard.schema.find_column(name)?.1,
                blocks,
                shard.cache,
            ))
        };
        Ok(Self {
            shard,
            loaded_columns: names.iter().map(open_column).collect::<Result<_>>()?,
            names,
            collector,
            rows: Vec::new(),
            pending: PendingRead::default(),
            max_read_bytes: MIN_READ_BYTES,
        })
    }

    fn defer_rows(&mut self, position: usize, offsets: &[u32]) {
        let (fragment, pending) = (
            &self.shard.view.fragments.fragments()[position],
            &mut self.pending,
        );
        let (span, first_row) = (
            offsets[0]..offsets[offsets.len() - 1] + 1,
            pending.row_count,
        );
        let rows = if is_point_read_faster(offsets.len() as u64, span.len() as u64) {
            pending
                .slices
                .extend(create_slices(fragment, offsets.iter().copied()));
            pending.row_count += offsets.len() as u32;
            pending.size_bytes += (offsets.len() * size_of::<FragmentSlice>()) as u64;
            (first_row..pending.row_count).collect()
        } else {
            pending.row_count += span.len() as u32;
            pending.slices.push(FragmentSlice {
                fragment: fragment.clone(),
                offsets: span,
            });
            offsets
                .iter()
                .map(|offset| offset - offsets[0] + first_row)
                .collect()
        };
        let column_bytes = sum_column_bytes(self.shard.schema, &fragment.column_bytes, &self.names);
        let row_bytes = column_bytes / u64::from(fragment.row_count) + size_of::<u64>() as u64;
        pending.size_bytes += u64::from(pending.row_count - first_row) * row_bytes;
        pending.batches.push((fragment.id, offsets.to_vec(), rows));
    }

    fn read_pending_rows(&mut self) -> Result<()> {
        let (shard, pending) = (self.shard, std::mem::take(&mut self.pending));
        if pending.batches.is_empty() {
            return Ok(());
        }
        shard.cache.try_grow(pending.size_bytes)?;
        let read_column = |name: &&str| {
            let (_, column) = shard.schema.find_column(name)?;
            ColumnValues::compute(column, &pending.slices, shard.rows).map(Arc::new)
        };
        let columns = &self
            .names
            .iter()
            .map(read_column)
            .collect::<Result<Vec<_>>>()?;
        for &(fragment_id, ref offsets, ref rows) in &pending.batches {
            shard.cache.check_cancellation()?;
            self.collector.collect_values(&ValueBatch {
                columns,
                fragment_id,
                offsets,
                rows,
            })?;
        }
        Ok(())
    }
}

impl<C: ValueCollector> RowCollector for ColumnReader<'_, C> {
    fn needs_fragment(&mut self, position: usize) -> bool {
        let values = self.loaded_columns[0].find_values(position);
        self.collector
            .needs_fragment(position, values.map(|(values, _)| values))
    }

    fn collect_rows(&mut self, position: usize, offsets: &[u32]) -> Result<()> {
        let find_values = |column: &LoadedColumn<'_>| Some(column.find_values(position)?.0.clone());
        let Some(columns) = &self
            .loaded_columns
            .iter()
            .map(find_values)
            .collect::<Option<Vec<_>>>()
        else {
            self.defer_rows(position, offsets);
            if self.pending.size_bytes < self.max_read_bytes {
                return Ok(());
            }
            self.max_read_bytes = MAX_READ_BYTES.min(2 * self.max_read_bytes);
            return self.read_pending_rows();
        };
        let view = self.shard.view;
        let (_, first_row) = view.filter_scope.get_blocks().locate_fragment(position);
        self.rows.clear();
        self.rows
            .extend(offsets.iter().map(|offset| first_row + offset));
        let fragment_id = view.fragments.fragments()[position].id;
        self.collector.collect_values(&ValueBatch {
            columns,
            fragment_id,
            offsets,
            rows: &self.rows,
        })
    }

    fn finish_shard(&mut self) -> Result<()> {
        self.read_pending_rows()?;
        self.collector.finish_shard()
    }
}
