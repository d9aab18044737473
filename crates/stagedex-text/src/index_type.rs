//! The text index's implementation of the contract of all index types.

use std::sync::Arc;

use stagedex_core::{
    Error, FileRef, FileSource, Fragment, IndexSpec, PlanRequest, QueryBytes, Result, RowAddress,
    Schema, Segment, TaskAssignment, TaskGraph, TaskOutput,
};
use stagedex_index::{FileAccess, IndexType, SearchContext, SharedObject, TaskContext};

use crate::build;
use crate::format::loading::{load_frequency_table, load_part, read_addresses};
use crate::format::part::{FileKind, PositionsLocation, TextPart, create_postings_error};
use crate::format::positions::PositionBytes;
use crate::format::verification::verify_part;

/// The memory of a small loaded part beyond its content.
const PART_OVERHEAD_BYTES: u64 = 8192;

/// A row's key and its entry in the map of documents to rows.
const RESIDENT_ROW_BYTES: u64 = 8;

/// The index type of [`stagedex_core::IndexKind::Text`].
pub struct TextIndex;

impl IndexType for TextIndex {
    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph> {
        build::plan_segment(request)
    }

    fn estimate_query_bytes(
        &self,
        spec: &IndexSpec,
        schema: &Schema,
        fragments: &[Arc<Fragment>],
    ) -> QueryBytes {
        let sum_fragments = |get_bytes: &dyn Fn(&Fragment) -> u64| {
            fragments
                .iter()
                .map(|fragment| get_bytes(fragment))
                .sum::<u64>()
        };
        let columns = spec
            .kind
            .columns()
            .iter()
            .flat_map(|name| schema.find_column(name));
        let text_bytes: u64 = columns
            .map(|(index, _)| sum_fragments(&|fragment| fragment.column_bytes[index]))
            .sum();
        // Word pairs take about as much as a tenth more text.
        let pair_bytes = u64::from(text_bytes >= build::MIN_PAIRED_TEXT_BYTES) * text_bytes / 10;
        QueryBytes {
            resident_bytes: (text_bytes + pair_bytes) / 4
                + sum_fragments(&|fragment| u64::from(fragment.row_count) * RESIDENT_ROW_BYTES),
            range_bytes: (text_bytes + pair_bytes) / 7,
            derived_bytes: 0,
        }
    }

    fn run_task(&self, task: &TaskAssignment, context: &dyn TaskContext) -> Result<TaskOutput> {
        build::run_task(task, context)
    }

    fn get_file_access(&self, file: &FileRef) -> FileAccess {
        let length = file.content_length;
        match FileKind::from_file(file) {
            FileKind::Part => FileAccess::Resident {
                memory_bytes: length + length / 256 + PART_OVERHEAD_BYTES,
            },
            FileKind::Format1Part => FileAccess::Resident {
                memory_bytes: length + PART_OVERHEAD_BYTES,
            },
            FileKind::FrequencyTable => FileAccess::Replicated {
                memory_bytes: length,
            },
            FileKind::Positions => FileAccess::Ranges,
        }
    }

    fn is_segment_finished(&self, segment: &Segment) -> bool {
        segment.files.last().map(FileKind::from_file) == Some(FileKind::FrequencyTable)
    }

    fn open_file(&self, file: &FileRef, files: &dyn FileSource) -> Result<(SharedObject, u64)> {
        if FileKind::from_file(file) == FileKind::FrequencyTable {
            let table = load_frequency_table(file, files)?;
            return Ok((Arc::new(table), file.content_length));
        }
        let part = load_part(file, files)?;
        let size_bytes = part.size_bytes;
        Ok((Arc::new(part), size_bytes))
    }

    fn visit_addresses(
        &self,
        segment: &Segment,
        file_index: usize,
        context: &dyn SearchContext,
        visit: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()> {
        let file = &segment.files[file_index];
        let kind = FileKind::from_file(file);
        if kind == FileKind::Part && context.find_open_file::<TextPart>(file).is_none() {
            // The part may have no room in memory, and its rows are a small fraction of it.
            visit(&read_addresses(file, context.files())?);
        } else if kind.is_part() {
            let part: Arc<TextPart> = context.get_open_file(self, file)?;
            visit(&part.header.list_addresses(&part.rows));
        }
        Ok(())
    }

    fn visit_file_rows(
        &self,
        segment: &Segment,
        file_index: usize,
        files: &dyn FileSource,
        visit: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()> {
        let file = &segment.files[file_index];
        let part = match FileKind::from_file(file) {
            FileKind::Part | FileKind::Format1Part => load_part(file, files)?,
            FileKind::FrequencyTable => {
                let dictionary = load_frequency_table(file, files)?.dictionary;
                let result = dictionary.visit_terms(|_, _| Some(()));
                return result
                    .ok_or_else(|| Error::damaged_file(&file.path, "its terms are invalid"));
            }
            // It is checked with its part.
            FileKind::Positions => return Ok(()),
        };
        let mut positions = part.positions.clone();
        if part.header.sections.positions == PositionsLocation::NextFile {
            let next_file = segment
                .files
                .get(file_index + 1)
                .ok_or_else(|| Error::damaged_file(&file.path, "it has no positions"))?;
            positions = Some(PositionBytes {
                offset: 0,
                bytes: files.read_file(next_file)?,
            });
        }
        verify_part(&part, positions.as_ref()).ok_or_else(|| create_postings_error(file))?;
        visit(&part.header.addresses.iter().collect::<Vec<_>>());
        Ok(())
    }
}
