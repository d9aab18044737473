//! What an index type implements, and what its tasks may call.

use std::sync::Arc;

use bytes::Bytes;
use stagedex_core::memory::MemoryAccount;
use stagedex_core::{
    ColumnType, Error, FileRef, FileSource, Fragment, IndexSpec, PlanRequest, QueryBytes, Result,
    RowAddress, Schema, Segment, TaskAssignment, TaskGraph, TaskOutput,
};

use crate::{FileAccess, RowSource, SearchContext, SharedObject};

pub trait IndexType: Send + Sync {
    /// Validates the request's index definition against its schema and plans one segment, without
    /// I/O. A table without a schema or without rows gives a valid, empty segment.
    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph>;

    /// Whether one graph builds the segments of all shards, with one model. Otherwise each request
    /// has one range of rows.
    fn shares_model(&self) -> bool {
        false
    }

    /// Estimates the size of an index of `fragments`. The default is that of its decoded columns.
    fn estimate_query_bytes(
        &self,
        spec: &IndexSpec,
        schema: &Schema,
        fragments: &[Arc<Fragment>],
    ) -> QueryBytes {
        let columns = spec.kind.columns().iter();
        let positions = columns.flat_map(|name| schema.find_column(name));
        let sizes = positions.flat_map(|(position, _)| {
            fragments
                .iter()
                .map(move |fragment| fragment.column_bytes[position])
        });
        QueryBytes {
            resident_bytes: sizes.sum(),
            ..QueryBytes::default()
        }
    }

    /// Runs one attempt of a task on the calling thread.
    fn run_task(&self, task: &TaskAssignment, context: &dyn TaskContext) -> Result<TaskOutput>;

    /// Decodes all of `segment` and passes the address of every indexed row to `visit`, once for
    /// each time that the row is stored.
    fn visit_rows(
        &self,
        segment: &Segment,
        files: &dyn FileSource,
        visit: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()> {
        (0..segment.files.len())
            .try_for_each(|file_index| self.visit_file_rows(segment, file_index, files, visit))
    }

    /// Does the part of [`Self::visit_rows`] that concerns `segment.files[file_index]`, so that
    /// files can be checked in parallel.
    fn visit_file_rows(
        &self,
        segment: &Segment,
        file_index: usize,
        files: &dyn FileSource,
        visit: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()>;

    /// Fails if `file` was built for a column whose values cannot be read as `column_type`.
    fn check_column_type(
        &self,
        _file: &FileRef,
        _column_type: &ColumnType,
        _files: &dyn FileSource,
    ) -> Result<()> {
        Ok(())
    }

    /// Returns how query nodes hold `file`. Files are announced before their segment exists, so
    /// this depends only on the file's name, format version and length.
    fn get_file_access(&self, _file: &FileRef) -> FileAccess {
        FileAccess::Ranges
    }

    /// Whether an announced `segment` certainly has all of its files. An unfinished one has no
    /// metadata, and no file of its last task.
    fn is_segment_finished(&self, segment: &Segment) -> bool {
        !segment.metadata.is_empty()
    }

    /// Reads and opens a resident or replicated file. Returns the object, which is cached under
    /// [`crate::get_file_key`], and the number of bytes that it holds.
    fn open_file(&self, file: &FileRef, _files: &dyn FileSource) -> Result<(SharedObject, u64)> {
        let path = &file.path;
        Err(Error::internal(format!("file {path} is not resident")))
    }

    /// Passes the address of the row at each position of `segment.files[file_index]` to `visit`, in
    /// order, and may load the file for that. These are the positions of a [`crate::Prefilter`]. A row may
    /// have several, and a position without a row has the address `RowAddress(u64::MAX)`.
    fn visit_addresses(
        &self,
        _segment: &Segment,
        _file_index: usize,
        _context: &dyn SearchContext,
        _visit: &mut dyn FnMut(&[RowAddress]),
    ) -> Result<()> {
        Ok(())
    }
}

/// The I/O of one task attempt.
pub trait TaskContext: Sync {
    fn files(&self) -> &dyn FileSource;

    fn rows(&self) -> &dyn RowSource;

    /// Writes the concatenation of `chunks`. `name` is unique within the task. The task can read the
    /// file at once, and the attempt succeeds only when it is durable.
    fn write_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef>;

    /// Like [`Self::write_file`], for a file that only later tasks of the graph read. Its ranges
    /// have no alignment.
    fn write_intermediate_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef> {
        self.write_file(name, chunks)
    }

    /// Raises the task's memory to `bytes`, for rows that are larger than its plan assumed. An
    /// error must end the task, which then runs again when that much is free.
    fn require_memory(&self, _bytes: u64) -> Result<()> {
        Ok(())
    }

    /// Fails with `TooLarge` if the worker cannot hold `bytes` for the task even alone. Unlike those of
    /// [`Self::require_memory`], which may be a worst case, they are what the task does need.
    fn check_memory(&self, _bytes: u64) -> Result<()> {
        Ok(())
    }

    /// Returns the account that must limit a step which could take `max_bytes`, or `None` if it needs no
    /// limit. The task must have passed at least those bytes to [`Self::require_memory`].
    fn find_memory_account(&self, _max_bytes: u64) -> Result<Option<MemoryAccount>> {
        Ok(MemoryAccount::find_current())
    }

    /// Reports that the task advanced, and fails if the attempt was cancelled. Call it at least
    /// every 100 ms of computation.
    fn report_progress(&self) -> Result<()>;
}
