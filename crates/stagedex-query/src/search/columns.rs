//! Reads the requested columns of hits, here or on the nodes that hold their fragments.

use std::collections::BTreeMap;

use arrow_array::{Array, ArrayRef, RecordBatch};
use arrow_ipc::reader::StreamReader;
use arrow_ipc::writer::StreamWriter;
use arrow_schema::ArrowError;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result, RowAddress};
use stagedex_index::Hit;

use crate::cache::Admission;
use crate::cluster::{ShardItem, ShardOperation};
use crate::context::Context;

/// Columns of some rows, as they travel between nodes.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedRows {
    addresses: Vec<RowAddress>,
    /// An Arrow IPC stream of one batch.
    stream: Bytes,
}

impl Context<'_> {
    pub(super) async fn take_columns(
        &self,
        columns: &[&str],
        hits: &[Hit],
        admission: Admission,
    ) -> Result<Vec<ArrayRef>> {
        if columns.is_empty() {
            return Ok(Vec::new());
        }
        let mut addresses: Vec<_> = hits.iter().map(|hit| hit.address).collect();
        if hits.is_empty() || !self.are_columns_sharded(columns) {
            (columns.iter()).try_for_each(|column| self.record_column_use(column, hits.len()))?;
            return self.take_local_columns(columns, &addresses, admission);
        }
        addresses.sort_unstable();
        let runs = (addresses.iter()).map(|a| (a.fragment_id(), a.offset()..a.offset() + 1));
        let operation = ShardOperation::ReadColumns {
            columns: columns.iter().map(ToString::to_string).collect(),
            admission,
        };
        let items = ShardItem::group_rows(runs);
        let rows = self.select_rows(None)?;
        let results = self.fan_out(&rows, operation, items).await?;
        let parts = results.into_iter().filter_map(|result| result.rows);
        merge_rows(parts, hits, columns.len()).map_err(Error::internal)
    }

    pub fn encode_local_columns(
        &self,
        columns: &[&str],
        addresses: Vec<RowAddress>,
        admission: Admission,
    ) -> Result<EncodedRows> {
        let arrays = self.take_local_columns(columns, &addresses, admission)?;
        let encode = || {
            let batch = RecordBatch::try_from_iter(columns.iter().zip(arrays))?;
            let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
            writer.write(&batch)?;
            writer.into_inner()
        };
        let stream = encode().map_err(Error::internal)?.into();
        Ok(EncodedRows { addresses, stream })
    }

    fn take_local_columns(
        &self,
        columns: &[&str],
        addresses: &[RowAddress],
        admission: Admission,
    ) -> Result<Vec<ArrayRef>> {
        let fragments = &self.snapshot.manifest().fragments;
        (self.create_row_reader(admission)).take_rows(fragments, addresses, columns)
    }
}

/// Returns the columns of `parts` in the order of `hits`.
fn merge_rows(
    parts: impl Iterator<Item = EncodedRows>,
    hits: &[Hit],
    column_count: usize,
) -> Result<Vec<ArrayRef>, ArrowError> {
    let create_error = || ArrowError::IpcError("a peer omitted a row".into());
    let (mut batches, mut positions) = (Vec::new(), BTreeMap::new());
    for (part_index, part) in parts.enumerate() {
        let batch = StreamReader::try_new(&part.stream[..], None)?.next();
        batches.push(batch.ok_or_else(create_error)??);
        positions.extend(
            part.addresses
                .into_iter()
                .zip((0..).map(|row| (part_index, row))),
        );
    }
    let order = hits.iter().map(|hit| positions.get(&hit.address).copied());
    let order = order.collect::<Option<Vec<_>>>().ok_or_else(create_error)?;
    let merge_column = |index| {
        let arrays: Vec<&dyn Array> = batches.iter().map(|batch| &**batch.column(index)).collect();
        arrow_select::interleave::interleave(&arrays, &order)
    };
    (0..column_count).map(merge_column).collect()
}
