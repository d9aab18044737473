//! Sorts one bucket by partition and writes its partition files.

use bytes::Bytes;
use stagedex_core::{Metric, Result, TaskOutput};

use super::copy_marks::CodeHashes;
use super::exchange::read_row_sections;
use super::leaves::LeafWriter;
use super::report::{PartitionFiles, Report};
use super::shuffled_rows::{RowPosition, ShuffledRows, separate_long_residuals};
use super::step::Step;
use super::survey::Surveyor;
use crate::kernels::TILE_PADDING_BYTES;
use crate::list::{EXTRA_COPY_BIT, List, ListFormat};
use crate::segment_files::PARTITION_FILE_PREFIX;

pub const MAX_FILE_BYTES: usize = 64 << 20;

/// The output's first files are a [`Report`], the [`PartitionFiles`] and any file of [`CodeHashes`].
pub fn write_partitions(step: Step<'_>, section: u32) -> Result<TaskOutput> {
    let model = &step.open_model()?;
    let (surveyor, format) = (
        Surveyor::new(step, model)?,
        &ListFormat::new(model.shape, model.metric() == Metric::Dot),
    );
    let (mut output, mut report) = (TaskOutput::default(), Report::default());
    let (mut written, mut hashes) = (PartitionFiles::default(), CodeHashes::new(step, model));
    // A bucket far above its expected size arrives in several batches. Its partitions then have one
    // list in each, which keeps memory bounded whatever the skew.
    read_row_sections(step, section..section + 1, |mut sections| {
        let (rows, mut positions) =
            ShuffledRows::parse(sections.swap_remove(0), model.shape, format.rows)?;
        if let Some(hashes) = &mut hashes {
            hashes.add_rows(&positions);
        }
        let file_count = (positions.len() * format.rows.record_bytes).div_ceil(MAX_FILE_BYTES);
        let file_row_count = positions.len().div_ceil(file_count);
        for positions in positions.chunks_mut(file_row_count) {
            let content = Vec::with_capacity(positions.len() * format.rows.record_bytes * 9 / 8);
            let mut writer = FileWriter {
                step,
                rows: &rows,
                format,
                lists: Vec::new(),
                content,
            };
            for partition_rows in positions.chunk_by_mut(|a, b| a.partition == b.partition) {
                writer.add_partition(partition_rows)?;
            }
            let FileWriter {
                lists, mut content, ..
            } = writer;
            content.resize(content.len() + TILE_PADDING_BYTES, 0);
            let first_copies = positions
                .iter()
                .filter(|it| it.row_word & EXTRA_COPY_BIT == 0);
            output.rows += first_copies.map(|it| it.address).collect();
            let survey = surveyor.survey_file(&lists, positions, &content)?;
            let name = format!("{PARTITION_FILE_PREFIX}{}", written.files.len());
            let file = step.context.write_file(&name, vec![Bytes::from(content)])?;
            report.append(Report {
                leaf_count: lists.iter().map(|it| u64::from(it.count_leaves())).sum(),
                copy_count: positions.len() as u64,
                survey,
            });
            written.append(PartitionFiles {
                files: vec![file],
                lists,
                ..PartitionFiles::default()
            });
        }
        Ok(())
    })?;
    let mut hash_file = None;
    if let Some(hashes) = hashes {
        (written.marked_rows, hash_file) = hashes.finish(step)?;
    }
    output.files.push(report.write(step)?);
    output.files.push(step.write_value("lists", &written)?);
    output.files.extend(hash_file);
    output.files.extend(written.files);
    Ok(output)
}

/// Arranges the copies of one partition file in lists.
struct FileWriter<'a> {
    step: Step<'a>,
    rows: &'a ShuffledRows,
    format: &'a ListFormat,
    lists: Vec<List>,
    content: Vec<u8>,
}

impl FileWriter<'_> {
    /// Reorders `positions`, which are the file's next rows, and adds their lists.
    fn add_partition(&mut self, mut positions: &mut [RowPosition]) -> Result<()> {
        while !positions.is_empty() {
            // A long residual would dominate the score of its leaf, and the radius of its list.
            let count = separate_long_residuals(positions);
            for (row_count, is_uniform) in self.rows.separate_duplicates(&mut positions[..count]) {
                self.add_list(&mut positions[..row_count], is_uniform)?;
                positions = &mut positions[row_count..];
            }
        }
        self.step.context.report_progress()
    }

    fn add_list(&mut self, positions: &mut [RowPosition], is_uniform: bool) -> Result<()> {
        self.lists.push(List {
            centroid: positions[0].partition,
            file: 0,
            byte_offset: self.content.len() as u32,
            first_position: self
                .lists
                .last()
                .map_or(0, |last| last.first_position + last.row_count),
            row_count: positions.len() as u32,
            max_radius: positions.iter().map(|it| it.radius).fold(0.0, f32::max),
            is_uniform: is_uniform.into(),
        });
        if !is_uniform {
            let writer = LeafWriter {
                step: self.step,
                source: self.rows,
                format: &self.format.leaves,
            };
            writer.write_leaves(positions, &mut self.content)?;
        }
        let records = Vec::from_iter(positions.iter().map(|it| self.rows.get_copy(it).content));
        self.format.rows.append_tiles(&records, &mut self.content);
        Ok(())
    }
}
