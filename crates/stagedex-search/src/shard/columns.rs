//! Reads and encodes the requested columns and highlights of hits.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow_array::ArrayRef;
use stagedex_core::{Result, RowAddress, split_by_bytes};
use stagedex_index::{SearchContext, scan_in_parallel};

use super::highlights::encode_highlights;
use super::task_context::{StepCounts, TaskContext};
use crate::output::OutputFormat;
use crate::projection::{ProjectedRows, Projection};
use crate::result_limit::check_column_bytes;
use crate::snapshot::sum_column_bytes;

/// About this much is read and encoded at once.
const CHUNK_BYTES: u64 = 1 << 20;
/// Reading one scattered value costs about as much as encoding this many bytes.
const VALUE_OVERHEAD_BYTES: u64 = 512;
const NANOSECONDS_PER_BYTE: f64 = 3.0;

/// Projects those of the ascending `addresses` that are in the task's shards.
pub(super) fn project_rows(
    context: &TaskContext<'_>,
    projection: &Projection,
    addresses: &[RowAddress],
    format: OutputFormat,
) -> Result<ProjectedRows> {
    let mut rows = ProjectedRows::default();
    if !projection.columns.is_empty() {
        rows.parts = encode_chunks(
            context,
            "columns",
            &projection.columns,
            addresses,
            |addresses, arrays| {
                let part = format.encode_rows(addresses, &projection.columns, arrays)?;
                Ok((part.column_bytes, part))
            },
        )?;
    }
    if !projection.highlights.is_empty() {
        let columns = projection.list_highlighted_columns();
        let chunks = encode_chunks(
            context,
            "highlight",
            &columns,
            addresses,
            |addresses, arrays| {
                let objects = encode_highlights(&projection.highlights, &arrays, &context.cache)?;
                let size_bytes = objects.iter().map(|object| object.len() as u64).sum();
                Ok((
                    size_bytes,
                    Vec::from_iter(addresses.iter().copied().zip(objects)),
                ))
            },
        )?;
        rows.highlights = chunks.into_iter().flatten().collect();
    }
    Ok(rows)
}

/// Reads `columns` in chunks of rows. `encode_rows` returns the size of its result, and that result.
fn encode_chunks<T: Send>(
    context: &TaskContext<'_>,
    step_name: &str,
    columns: &[String],
    addresses: &[RowAddress],
    encode_rows: impl Fn(&[RowAddress], Vec<ArrayRef>) -> Result<(u64, T)> + Sync,
) -> Result<Vec<T>> {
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
        let (part_bytes, part) = encode_rows(&addresses, arrays)?;
        let earlier_bytes = column_bytes.fetch_add(part_bytes, Relaxed);
        check_column_bytes(earlier_bytes + part_bytes, rows.len())?;
        Ok(part)
    };
    let estimate = |_: &_| CHUNK_BYTES as f64 * NANOSECONDS_PER_BYTE;
    let encode_group = |chunks: &[_]| chunks.iter().map(encode_chunk).collect::<Result<Vec<_>>>();
    let parts = scan_in_parallel(&chunks, context.thread_count, estimate, encode_group)?;
    context.finish_step(step, step_name, || StepCounts::from_rows(rows.len()));
    Ok(parts.into_iter().flatten().collect())
}
