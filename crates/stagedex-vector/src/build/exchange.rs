//! Intermediate files that consist of numbered sections, one for each consumer.
//!
//! A file starts with the offsets of its sections, so that no task output and no coordinator holds
//! an offset for each pair of producer and consumer.

use std::ops::Range;

use bytemuck::pod_collect_to_vec;
use bytes::Bytes;
use stagedex_core::{Result, TaskOutput};

use super::step::{Step, convert_to_bytes};

const OFFSET_BYTES: u64 = size_of::<u64>() as u64;
/// Bounds the memory of offsets and the number of concurrent reads.
const MAX_BATCH_FILE_COUNT: usize = 256;

/// For each section, the buffers whose concatenation is its content.
pub type Sections = Vec<Vec<Bytes>>;

/// Returns the buffers whose concatenation is the file.
pub fn encode_sections(sections: Sections) -> Vec<Bytes> {
    let mut offsets = vec![(sections.len() as u64 + 1) * OFFSET_BYTES];
    for (index, buffers) in sections.iter().enumerate() {
        offsets.push(
            offsets[index]
                + buffers
                    .iter()
                    .map(|buffer| buffer.len() as u64)
                    .sum::<u64>(),
        );
    }
    let buffers = sections
        .into_iter()
        .flatten()
        .filter(|buffer| !buffer.is_empty());
    [convert_to_bytes(offsets)]
        .into_iter()
        .chain(buffers)
        .collect()
}

/// Reads `sections` of every input file, and passes them to `visit` in batches of at most
/// `batch_bytes`, or of one file's share if that is larger.
pub fn read_sections(
    step: Step<'_>,
    sections: Range<u32>,
    batch_bytes: u64,
    mut visit: impl FnMut(Sections) -> Result<()>,
) -> Result<()> {
    let source = step.context.files();
    let offset_range =
        u64::from(sections.start) * OFFSET_BYTES..(u64::from(sections.end) + 1) * OFFSET_BYTES;
    let files: Vec<_> = step.inputs.iter().flat_map(|input| &input.files).collect();
    let (mut batch, mut buffered_bytes) = (vec![Vec::new(); sections.len()], 0);
    for files in files.chunks(MAX_BATCH_FILE_COUNT) {
        let requests: Vec<_> = files
            .iter()
            .map(|&file| (file, offset_range.clone()))
            .collect();
        let offsets = source
            .read_ranges(&requests)?
            .into_iter()
            .map(|bytes| pod_collect_to_vec::<u8, u64>(&bytes));
        let parts = files
            .iter()
            .zip(offsets)
            .map(|(&file, offsets)| (file, offsets[0]..offsets[sections.len()], offsets));
        let mut parts = parts.filter(|(_, range, _)| !range.is_empty()).peekable();
        while parts.peek().is_some() {
            step.context.report_progress()?;
            let mut reserve_bytes = |range: &Range<u64>| {
                let fits =
                    buffered_bytes == 0 || buffered_bytes + range.end - range.start <= batch_bytes;
                buffered_bytes += if fits { range.end - range.start } else { 0 };
                fits
            };
            let taken: Vec<_> =
                std::iter::from_fn(|| parts.next_if(|(_, range, _)| reserve_bytes(range)))
                    .collect();
            let requests: Vec<_> = taken
                .iter()
                .map(|(file, range, _)| (*file, range.clone()))
                .collect();
            for (mut content, (_, _, offsets)) in
                source.read_ranges(&requests)?.into_iter().zip(&taken)
            {
                for (buffers, ends) in batch.iter_mut().zip(offsets.windows(2)) {
                    buffers.extend(
                        (ends[1] > ends[0]).then(|| content.split_to((ends[1] - ends[0]) as usize)),
                    );
                }
            }
            if parts.peek().is_some() {
                visit(std::mem::replace(
                    &mut batch,
                    vec![Vec::new(); sections.len()],
                ))?;
                buffered_bytes = 0;
            }
        }
    }
    if buffered_bytes > 0 {
        visit(batch)
    } else {
        Ok(())
    }
}

/// Concatenates each of `sections` over the inputs.
pub fn merge_sections(step: Step<'_>, sections: Range<u32>) -> Result<TaskOutput> {
    let mut output = TaskOutput::default();
    read_sections(step, sections, step.plan.batch_bytes, |batch| {
        let name = format!("merge-{}", output.files.len());
        let file = (step.context).write_intermediate_file(&name, encode_sections(batch))?;
        output.files.push(file);
        Ok(())
    })?;
    Ok(output)
}
