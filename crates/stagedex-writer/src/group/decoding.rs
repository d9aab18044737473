//! The validation of a small write against one schema.

use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_select::concat::concat_batches;
use stagedex_core::{Error, ErrorKind, Key, Result, Schema};
use stagedex_index::{KeyColumn, KeyColumnBuilder};
use stagedex_rows::{Input, InputFormat, Omissions, PartialRows, create_arrow_schema};
use stagedex_scalar::Filter;
use stagedex_table::{Manifest, Operation};

use crate::key_set::KeySet;
use crate::omitted_values::OmittedValues;
use crate::order_column::{OrderColumn, extract_order_values};
use crate::row_merge::check_repeat;
use crate::row_search::{count_column_bytes, list_searched_keys, parse_filter};
use crate::small_write::{GroupOutcome, SmallWrite, WriteContent, compute_schema_fingerprint};
use crate::value_batches::measure_batch;

/// The limit on the decoded rows of one write, and on the stored values that it reads.
pub(super) const MAX_WRITE_BYTES: u64 = 4 << 20;
pub(super) const MAX_WRITE_ROW_COUNT: usize = 4096;
/// A group takes no further write once its new rows, or the stored values that it reads, have this size.
pub(super) const MAX_GROUP_BYTES: u64 = 32 << 20;

pub(super) struct DecodedWrite {
    pub schema: Arc<Schema>,
    pub action: Action,
    /// The text of a delete's filter.
    pub filter: Option<String>,
    /// The size of the rows that the write adds or scans.
    pub size_bytes: u64,
}

pub(super) enum Action {
    Append(RecordBatch, KeyColumn),
    Upsert(EditRows),
    Update(EditRows),
    DeleteKeys(Vec<Key>),
    DeleteMatches(Filter),
}

/// The rows of an upsert or an update, as one part.
pub(super) struct EditRows {
    pub batch: PartialRows,
    pub keys: KeySet,
    pub order: Option<OrderColumn>,
}

impl Action {
    /// Returns the keys whose stored rows the write may replace or delete.
    pub fn list_keys(&self) -> &[Key] {
        match self {
            Self::Upsert(rows) | Self::Update(rows) => &rows.keys.keys,
            Self::DeleteKeys(keys) => keys,
            Self::Append(..) | Self::DeleteMatches(_) => &[],
        }
    }
}

pub(super) fn check_write_size(row_count: usize, size_bytes: u64) -> Result<()> {
    if row_count > MAX_WRITE_ROW_COUNT || size_bytes > MAX_WRITE_BYTES {
        let message =
            format!("a write of {row_count} rows and {size_bytes} bytes is too large for a group");
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    Ok(())
}

/// Returns the reply instead if `write` cannot join a group that commits after `manifest`. It blocks.
pub(super) fn decode_write(
    write: &SmallWrite,
    manifest: &Manifest,
) -> Result<DecodedWrite, GroupOutcome> {
    let decoded = decode_content(write, manifest).map_err(|_| GroupOutcome::Declined)?;
    decoded.ok_or_else(|| GroupOutcome::ChangesSchema(compute_schema_fingerprint(&manifest.schema)))
}

/// Returns `None` if `write` needs another schema.
fn decode_content(write: &SmallWrite, manifest: &Manifest) -> Result<Option<DecodedWrite>> {
    let schema = manifest.schema.clone();
    let (action, size_bytes) = match &write.content {
        WriteContent::Filter(text) => match parse_filter(text, manifest)? {
            (filter, _) if !filter.text_matches().is_empty() => {
                return Err(Error::invalid_input(
                    "the filter of a delete calls text_match",
                ));
            }
            (_, Some(keys)) => {
                let size_bytes = size_of_val(&*keys) as u64;
                (Action::DeleteKeys(keys), size_bytes)
            }
            (filter, None) if list_searched_keys(&filter, manifest).is_some() => {
                (Action::DeleteMatches(filter), text.len() as u64)
            }
            (filter, None) => {
                // Each test is one pass over its column. A constant filter still visits every row.
                let scan_bytes = count_column_bytes(manifest, 0, &filter)
                    .saturating_mul(filter.count_tests() as u64);
                let size_bytes = scan_bytes.max(manifest.count_live_rows());
                (Action::DeleteMatches(filter), size_bytes)
            }
        },
        WriteContent::Rows {
            name,
            content_type,
            partition_types,
            if_greater,
            bytes,
        } => {
            let format = InputFormat::from_content_type(content_type)?;
            let mut input = Input::from_bytes(name, format, bytes.clone())
                .with_partition_types(partition_types.clone());
            if write.identity.operation == Operation::Update {
                input = input.without_partitions();
            }
            let can_change =
                schema.columns.is_empty() || schema.columns.iter().any(|it| it.can_widen);
            if can_change && input.choose_schema(&schema)? != *schema {
                return Ok(None);
            }
            schema.find_column(&schema.key)?;
            decode_rows(
                &input,
                write.identity.operation,
                if_greater.as_deref(),
                &schema,
            )?
        }
    };
    schema.find_column(&schema.key)?;
    check_write_size(0, size_bytes)?;
    Ok(Some(DecodedWrite {
        schema,
        action,
        filter: match &write.content {
            WriteContent::Filter(text) => Some(text.to_string()),
            WriteContent::Rows { .. } => None,
        },
        size_bytes,
    }))
}

fn decode_rows(
    input: &Input,
    operation: Operation,
    if_greater: Option<&str>,
    schema: &Schema,
) -> Result<(Action, u64)> {
    let (rows, omitted_values) = read_rows(input, operation, schema)?;
    let (size_bytes, mut keys) = (measure_batch(&rows), KeyColumnBuilder::default());
    keys.extend_from_array(rows.column(schema.find_column(&schema.key)?.0))?;
    if operation == Operation::Append {
        return Ok((Action::Append(rows, keys.build()), size_bytes));
    }
    let keys = [keys.build()];
    let order = match if_greater {
        Some(name) => Some(OrderColumn::new(
            name,
            extract_order_values(&rows, schema, name)?,
            &keys,
        )),
        None => None,
    };
    let keys = KeySet::new(
        &keys,
        order.as_ref(),
        |key, ignored, kept| match operation {
            Operation::Update => {
                check_repeat(std::slice::from_ref(&omitted_values), key, ignored, kept)
            }
            _ => Ok(()),
        },
    )?;
    let omissions = omitted_values.into_omissions(rows.num_rows() as u32);
    let rows = EditRows {
        batch: PartialRows { rows, omissions },
        keys,
        order,
    };
    Ok(match operation {
        Operation::Update => (Action::Update(rows), size_bytes),
        _ => (Action::Upsert(rows), size_bytes),
    })
}

fn read_rows(
    input: &Input,
    operation: Operation,
    schema: &Schema,
) -> Result<(RecordBatch, OmittedValues)> {
    let (mut batches, mut omitted_values) = (Vec::new(), OmittedValues::default());
    let (mut row_count, mut size_bytes) = (0, 0);
    let mut add_batch = |PartialRows { rows, omissions }| {
        omitted_values.add_batch(row_count as u32, omissions);
        row_count += rows.num_rows();
        size_bytes += measure_batch(&rows);
        batches.push(rows);
        check_write_size(row_count, size_bytes)
    };
    for part in input.split_parts(u64::MAX)? {
        if operation == Operation::Append {
            for rows in input.read_part(&part, schema)? {
                add_batch(PartialRows {
                    rows: rows?,
                    omissions: Omissions::new(),
                })?;
            }
        } else {
            input
                .read_partial_rows(&part, schema)?
                .try_for_each(|batch| add_batch(batch?))?;
        }
    }
    let rows = concat_batches(&create_arrow_schema(schema)?, &batches);
    Ok((rows.map_err(Error::internal)?, omitted_values))
}
