//! Reads the values of one column for some rows.

use stagedex_core::{Result, RowAddress, memory, record_steps};
use stagedex_scalar::Value;

use super::column_reader::{ColumnReader, ValueBatch, ValueCollector};
use super::row_collector::{RowCollector, ShardRows};

/// It omits the rows that are null.
pub(crate) type RowValues = Vec<(RowAddress, Value<'static>)>;

/// Returns the size of an owned copy of `value`.
pub(crate) fn count_value_bytes(value: &Value<'_>) -> usize {
    match value {
        Value::Text(text) => size_of::<Value<'_>>() + text.len(),
        Value::Number(_) => size_of::<Value<'_>>(),
    }
}

/// Appends the values of the scalar `column` at those of the ascending `addresses` that are in `shard`.
pub(crate) fn read_values(
    shard: ShardRows<'_>,
    column: &str,
    addresses: &[RowAddress],
    values: &mut RowValues,
) -> Result<()> {
    let mut reader = ColumnReader::new(shard, vec![column], values)?;
    for group in addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
        if let Some(position) = shard.view.fragments.find_position(group[0].fragment_id()) {
            reader.collect_rows(
                position,
                &Vec::from_iter(group.iter().map(|it| it.offset())),
            )?;
        }
    }
    reader.finish_shard()
}

impl ValueCollector for &mut RowValues {
    fn collect_values(&mut self, batch: &ValueBatch<'_>) -> Result<()> {
        let values = &batch.columns[0];
        memory::try_reserve(self, batch.rows.len())?;
        for (&offset, &row) in batch.offsets.iter().zip(batch.rows) {
            if let Some(value) = values.decode_value(values.get_code(row)) {
                record_steps(count_value_bytes(&value))?;
                self.push((
                    RowAddress::new(batch.fragment_id, offset),
                    value.into_owned(),
                ));
            }
        }
        Ok(())
    }

    fn finish_shard(&mut self) -> Result<()> {
        Ok(())
    }
}
