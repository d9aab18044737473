//! Reads and encodes the requested columns of hits.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use stagedex_core::{Result, RowAddress, split_by_bytes};
use stagedex_index::{SearchContext, scan_in_parallel};

use super::task_context::{StepCounts, TaskContext};
use crate::output::{EncodedRows, OutputFormat};
use crate::result_limit::check_column_bytes;
use crate::snapshot::sum_column_bytes;

/// About this much is read and encoded at once.
const CHUNK_BYTES: u64 = 1 << 20;
/// Reading one scattered value costs about as much as encoding this many bytes.
const VALUE_OVERHEAD_BYTES: u64 = 512;
const NANOSECONDS_PER_BYTE: f64 = 3.0;

/// Returns the columns of those of the ascending `addresses` that are in the task's shards.
pub(super) fn read_columns(
    context: &TaskContext<'_>,
    columns: &[String],
    addresses: &[RowAddress],
    format: OutputFormat,
) -> Result<Vec<EncodedRows>> {
    let (step, snapshot) = (context.start_step(), context.snapshot);
    let (mut rows, mut fragments) = (Vec::new(), Vec::new());
    for group in addresses.chunk_by(|a, b| a.fragment_id() == b.fragment_id()) {
        let fragment = context.shard_indexes.iter().find_map(|&index| {
            let set = &snapshot.views[index as usize].fragments;
            Some(&set.fragments()[set.find_position(group[0].fragment_id())?])
        });
        if let Some(fragment) = fragment {
            let column_bytes = sum_column_bytes(snapshot.schema(), &fragment.column_bytes, columns);
            let row_bytes = column_bytes / u64::from(fragment.row_count)
                + columns.len() as u64 * VALUE_OVERHEAD_BYTES;
            rows.extend(group.iter().map(|&address| (address, row_bytes)));
            fragments.push(fragment.clone());
        }
    }
    let chunks: Vec<_> = split_by_bytes(&rows, CHUNK_BYTES, |&(_, bytes)| bytes).collect();
    // The pages of a large result must not displace cached content.
    let source = if chunks.len() > 1 {
        &context.scanned_rows
    } else {
        &context.point_rows
    };
    // Estimates by the mean row miss long rows and null vectors, so this counts what it has read.
    let column_bytes = AtomicU64::new(0);
    let encode_chunk = |chunk: &&[(RowAddress, u64)]| {
        context.cache.check_cancellation()?;
        let addresses: Vec<_> = chunk.iter().map(|&(address, _)| address).collect();
        let arrays = source.create_reader().take_rows(
            &fragments,
            &addresses,
            &Vec::from_iter(columns.iter().map(String::as_str)),
        )?;
        let part = format.encode_rows(&addresses, columns, arrays)?;
        let earlier_bytes = column_bytes.fetch_add(part.column_bytes, Relaxed);
        check_column_bytes(earlier_bytes + part.column_bytes, rows.len())?;
        Ok(part)
    };
    let estimate = |_: &_| CHUNK_BYTES as f64 * NANOSECONDS_PER_BYTE;
    let encode_chunks = |chunks: &[_]| chunks.iter().map(encode_chunk).collect::<Result<Vec<_>>>();
    let parts = scan_in_parallel(&chunks, context.thread_count, estimate, encode_chunks)?;
    context.finish_step(step, "columns", || StepCounts::from_rows(rows.len()));
    Ok(parts.into_iter().flatten().collect())
}
