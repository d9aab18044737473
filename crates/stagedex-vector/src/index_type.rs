//! The vector index as the build and query engines see it.

use std::sync::Arc;

use stagedex_core::{
    FileRef, FileSource, Fragment, IndexSpec, PlanRequest, QueryBytes, Result, RowAddress, Schema,
    Segment, TaskAssignment, TaskGraph, TaskOutput,
};
use stagedex_index::{
    FileAccess, IndexType, SearchContext, SharedObject, TaskContext, get_file_key,
};

use crate::directory::Directory;
use crate::list::EXTRA_COPY_BIT;
use crate::model::VectorModel;
use crate::segment_files::{
    DIRECTORY_FILE_INDEX, DIRECTORY_FILE_NAME, MODEL_FILE_NAME, PARTITION_FILE_PREFIX,
    ResidentFile, has_file_prefix,
};
use crate::{build, file_check, legacy};

/// The addresses that stay in the processor's cache until they are visited.
const ADDRESS_BATCH_LENGTH: usize = 4096;

pub struct VectorIndex;

impl IndexType for VectorIndex {
    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph> {
        build::plan_graph(request)
    }

    fn shares_model(&self) -> bool {
        true
    }

    fn estimate_query_bytes(
        &self,
        spec: &IndexSpec,
        schema: &Schema,
        fragments: &[Arc<Fragment>],
    ) -> QueryBytes {
        build::estimate_query_bytes(spec, schema, fragments)
    }

    fn run_task(&self, task: &TaskAssignment, context: &dyn TaskContext) -> Result<TaskOutput> {
        build::run_task(task, context)
    }

    fn get_file_access(&self, file: &FileRef) -> FileAccess {
        let mut memory_bytes = file.content_length;
        if file.path.ends_with(MODEL_FILE_NAME) {
            // An opened model also has an int8 form of its centroids.
            memory_bytes += memory_bytes / 3;
            return FileAccess::Replicated { memory_bytes };
        }
        FileAccess::Resident { memory_bytes }
    }

    fn open_file(&self, file: &FileRef, files: &dyn FileSource) -> Result<(SharedObject, u64)> {
        if legacy::is_legacy_file(file) {
            legacy::open_file(file, files)
        } else if file.path.ends_with(MODEL_FILE_NAME) {
            VectorModel::load(file, files)
                .map(|(model, size_bytes)| (Arc::new(model) as _, size_bytes))
        } else if file.path.ends_with(DIRECTORY_FILE_NAME) {
            Directory::load(file, files)
                .map(|(directory, size_bytes)| (Arc::new(directory) as _, size_bytes))
        } else {
            Ok((
                Arc::new(ResidentFile::open(file, files)?),
                file.content_length,
            ))
        }
    }

    fn visit_addresses(
        &self,
        segment: &Segment,
        file_index: usize,
        context: &dyn SearchContext,
        visit: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()> {
        let file = &segment.files[file_index];
        if !has_file_prefix(file, PARTITION_FILE_PREFIX) {
            return Ok(());
        }
        if legacy::is_legacy_file(file) {
            let open_file =
                context.get_object(get_file_key(file), &mut |files| self.open_file(file, files))?;
            visit(&legacy::list_addresses(&open_file));
            return Ok(());
        }
        let directory: Arc<Directory> =
            context.get_open_file(self, &segment.files[DIRECTORY_FILE_INDEX])?;
        let resident: Arc<ResidentFile> = context.get_open_file(self, file)?;
        let words = file_check::list_row_words(segment, &directory, file_index, &resident.content)?;
        let get_address = |word: u32| {
            directory
                .rows
                .find_address(word & !EXTRA_COPY_BIT)
                .unwrap_or(RowAddress(u64::MAX))
        };
        for words in words.chunks(ADDRESS_BATCH_LENGTH) {
            visit(&Vec::from_iter(words.iter().copied().map(get_address)));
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
        if legacy::is_legacy_file(&segment.files[file_index]) {
            return legacy::visit_file_rows(segment, file_index, files, visit);
        }
        file_check::visit_file_rows(segment, file_index, files, visit)
    }
}
