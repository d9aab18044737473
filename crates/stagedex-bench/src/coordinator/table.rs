//! A table of any size whose fragments are empty objects with the metadata of generated rows.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use stagedex_core::{ColumnType, Key, Schema};
use stagedex_generator::split_range;
use stagedex_storage::Store;
use stagedex_table::{
    Change, CommitRequest, NewFragment, NewRows, OpenRequest, Operation, TableLayout,
    TransactionClient, TransactionStatus,
};

use stagedex::commands::demo::TABLE;

/// The size of the fragments that an append of generated rows writes.
const FRAGMENT_BYTES: u64 = 84 << 20;
const CONCURRENT_WRITE_COUNT: usize = 64;

/// Returns the mean size of each column of a generated row.
fn list_row_bytes(schema: &Schema) -> Vec<u64> {
    let columns = schema.columns.iter();
    let sizes = columns.map(|column| match (&column.column_type, &*column.name) {
        (ColumnType::Vector { dimension, .. }, _) => 4 * u64::from(*dimension),
        (ColumnType::Text, "title") => 48,
        (ColumnType::Text, _) => 360,
        _ => 8,
    });
    sizes.collect()
}

/// Opens an append of the rows with `ids` to a table that has a schema, and writes its objects.
pub(super) async fn prepare_append(
    client: &TransactionClient,
    store: &Store,
    ids: std::ops::Range<u64>,
) -> Result<(CommitRequest, u64)> {
    let request = OpenRequest::new(Operation::Append, None);
    let TransactionStatus::Open(open) = client.open(TABLE, request).await? else {
        bail!("a new transaction is already closed");
    };
    let schema = open.schema.context("the table has no schema")?;
    let (id, row_bytes) = (open.transaction.id, &list_row_bytes(&schema));
    let fragment_ids = split_range(ids, FRAGMENT_BYTES / row_bytes.iter().sum::<u64>());
    let writes = stream::iter(fragment_ids).map(|ids| async move {
        let path = TableLayout::new(TABLE).get_file_path(id, &format!("{}.parquet", ids.start));
        let row_count = ids.end - ids.start;
        anyhow::Ok(NewFragment {
            file: store.write_file(&path, Vec::new()).await?,
            row_count: row_count as u32,
            column_bytes: row_bytes.iter().map(|bytes| bytes * row_count).collect(),
            has_sorted_keys: true,
            key_range: Some((
                Key::Signed(ids.start as i64),
                Key::Signed(ids.end as i64 - 1),
            )),
            derived_files: Vec::new(),
        })
    });
    let fragments: Vec<_> = writes
        .buffered(CONCURRENT_WRITE_COUNT)
        .try_collect()
        .await?;
    let fragment_count = fragments.len() as u64;
    let change = Change::Append(NewRows {
        schema: Arc::unwrap_or_clone(schema),
        fragments,
        segments: Vec::new(),
    });
    Ok((CommitRequest::new(id, change), fragment_count))
}
