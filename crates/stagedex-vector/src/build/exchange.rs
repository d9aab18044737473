//! Intermediate files that consist of numbered sections, one for each consumer.
//!
//! A file starts with the offsets of its sections, so that no task output and no coordinator holds
//! an offset for each pair of producer and consumer. Files of rows with few sections instead have a
//! [`SectionIndex`] in their task's output.

use std::ops::Range;

use bytemuck::pod_collect_to_vec;
use bytes::Bytes;
use stagedex_core::{Error, FileRef, Result, RowChecksum, TaskOutput, codec, split_by_bytes};

use super::section_index::{MAX_INDEXED_SECTION_COUNT, SectionIndex};
use super::step::{Step, convert_to_bytes};
use crate::segment_files::has_file_prefix;

const ROW_FILE_PREFIX: &str = "shuffle-";
const OFFSET_BYTES: u64 = size_of::<u64>() as u64;
/// Bounds the memory of the blocks that are read for offsets.
const MAX_OFFSET_READ_COUNT: usize = 256;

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

/// Writes the exchange files of a shuffle or merge task.
#[derive(Default)]
pub struct RowFileWriter {
    files: Vec<FileRef>,
    /// One for each file, or none if the files have too many sections.
    indexes: Vec<SectionIndex>,
}

impl RowFileWriter {
    /// All files of a task have the same number of `sections`.
    pub fn write_file(&mut self, step: Step<'_>, sections: Sections) -> Result<()> {
        let chunks = if sections.len() <= MAX_INDEXED_SECTION_COUNT {
            let (index, chunks) = SectionIndex::encode(sections);
            self.indexes.push(index);
            chunks
        } else {
            encode_sections(sections)
        };
        let name = format!("{ROW_FILE_PREFIX}{}", self.files.len());
        let file = step.context.write_intermediate_file(&name, chunks)?;
        self.files.push(file);
        Ok(())
    }

    pub fn into_output(self, rows: RowChecksum) -> TaskOutput {
        TaskOutput {
            files: self.files,
            metadata: if self.indexes.is_empty() {
                Bytes::new()
            } else {
                codec::encode(&self.indexes)
            },
            rows,
            derived_files: Vec::new(),
        }
    }
}

/// The sections that a task reads from one file.
struct FilePart<'a> {
    file: &'a FileRef,
    /// The start of each section, and then the end of the last.
    offsets: Vec<u64>,
    index: Option<SectionIndex>,
}

impl FilePart<'_> {
    fn get_range(&self) -> Range<u64> {
        self.offsets[0]..self.offsets[self.offsets.len() - 1]
    }

    /// Returns the content of each section, or `None` if one fails its checksum.
    fn split_sections(&self, first_section: u32, mut bytes: Bytes) -> Option<Vec<Bytes>> {
        let split_section = |(section, ends): (u32, &[u64])| {
            let content = bytes.split_to((ends[1] - ends[0]) as usize);
            match &self.index {
                Some(index) => index.verify_section(section, content),
                None => Some(content),
            }
        };
        let sections = (first_section..).zip(self.offsets.windows(2));
        sections.map(split_section).collect()
    }
}

/// Reads the offsets of `sections` from the start of each of `files`.
fn read_offsets<'a>(
    step: Step<'_>,
    files: &[&'a FileRef],
    sections: &Range<u32>,
) -> Result<Vec<FilePart<'a>>> {
    let range =
        u64::from(sections.start) * OFFSET_BYTES..(u64::from(sections.end) + 1) * OFFSET_BYTES;
    let mut parts = Vec::new();
    for files in files.chunks(MAX_OFFSET_READ_COUNT) {
        let requests: Vec<_> = files.iter().map(|&file| (file, range.clone())).collect();
        let offsets = step.context.files().read_ranges(&requests)?;
        parts.extend(files.iter().zip(offsets).map(|(file, offsets)| FilePart {
            file,
            offsets: pod_collect_to_vec(&offsets),
            index: None,
        }));
    }
    Ok(parts)
}

/// Reads `sections` of every input file, which [`encode_sections`] encoded. Passes them to `visit`
/// in batches of at most `batch_bytes`, or of one file's share if that is larger.
pub fn read_sections(
    step: Step<'_>,
    sections: Range<u32>,
    batch_bytes: u64,
    visit: impl FnMut(Sections) -> Result<()>,
) -> Result<()> {
    let files: Vec<_> = step.inputs.iter().flat_map(|input| &input.files).collect();
    read_file_sections(step, &files, sections, batch_bytes, visit)
}

/// Like [`read_sections`], for `files`.
pub fn read_file_sections(
    step: Step<'_>,
    files: &[&FileRef],
    sections: Range<u32>,
    batch_bytes: u64,
    visit: impl FnMut(Sections) -> Result<()>,
) -> Result<()> {
    let parts = read_offsets(step, files, &sections)?;
    visit_parts(step, parts, sections, batch_bytes, visit)
}

/// Like [`read_sections`], for the files of [`RowFileWriter`].
pub fn read_row_sections(
    step: Step<'_>,
    sections: Range<u32>,
    visit: impl FnMut(Sections) -> Result<()>,
) -> Result<()> {
    let (unindexed, indexed): (Vec<_>, Vec<_>) = step
        .inputs
        .iter()
        .partition(|input| input.metadata.is_empty());
    let files: Vec<_> = unindexed
        .iter()
        .flat_map(|input| select_row_files(input))
        .collect();
    let mut parts = read_offsets(step, &files, &sections)?;
    for input in indexed {
        let indexes: Vec<SectionIndex> = codec::decode(&input.metadata)?;
        parts.extend(
            select_row_files(input)
                .zip(indexes)
                .map(|(file, index)| FilePart {
                    file,
                    offsets: index.list_offsets(sections.clone()),
                    index: Some(index),
                }),
        );
    }
    visit_parts(step, parts, sections, step.plan.batch_bytes, visit)
}

/// A shuffle task also outputs a report and record files.
fn select_row_files(output: &TaskOutput) -> impl Iterator<Item = &FileRef> {
    output
        .files
        .iter()
        .filter(|file| has_file_prefix(file, ROW_FILE_PREFIX))
}

fn visit_parts(
    step: Step<'_>,
    mut parts: Vec<FilePart<'_>>,
    sections: Range<u32>,
    batch_bytes: u64,
    mut visit: impl FnMut(Sections) -> Result<()>,
) -> Result<()> {
    let source = step.context.files();
    let count_bytes = |part: &FilePart<'_>| part.get_range().end - part.get_range().start;
    parts.retain(|part| count_bytes(part) > 0);
    for parts in split_by_bytes(&parts, batch_bytes, count_bytes) {
        step.context.report_progress()?;
        let requests: Vec<_> = parts
            .iter()
            .map(|part| (part.file, part.get_range()))
            .collect();
        let contents = if parts.iter().all(|part| part.index.is_some()) {
            source.read_unverified_ranges(&requests)?
        } else {
            source.read_ranges(&requests)?
        };
        let mut batch = vec![Vec::new(); sections.len()];
        for (part, bytes) in parts.iter().zip(contents) {
            let contents = match part.split_sections(sections.start, bytes) {
                Some(contents) => contents,
                // The file's own checksums tell damage in transit from damage in the store.
                None => {
                    let bytes = source.read_range(part.file, part.get_range())?;
                    let contents = part.split_sections(sections.start, bytes);
                    let cause = "a section fails its checksum";
                    contents.ok_or_else(|| Error::damaged_file(&part.file.path, cause))?
                }
            };
            for (buffers, content) in batch.iter_mut().zip(contents) {
                buffers.extend((!content.is_empty()).then_some(content));
            }
        }
        visit(batch)?;
    }
    Ok(())
}

/// Concatenates each of `sections` over the inputs.
pub fn merge_sections(step: Step<'_>, sections: Range<u32>) -> Result<TaskOutput> {
    let mut writer = RowFileWriter::default();
    read_row_sections(step, sections, |batch| writer.write_file(step, batch))?;
    Ok(writer.into_output(RowChecksum::default()))
}
