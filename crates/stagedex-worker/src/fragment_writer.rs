//! Writes the rows of one attempt as fragments.

use arrow_array::RecordBatch;
use stagedex_build::Lease;
use stagedex_core::{FileRef, Result};
use stagedex_rows::FragmentEncoder;
use stagedex_table::NewFragment;
use stagedex_writer::{StoredColumns, finish_fragment};

use crate::context::AttemptFiles;
use crate::memory::MIB;

/// An encoder holds the columns of its fragment, and at the end also the file.
pub(crate) const FRAGMENT_COPY_COUNT: u64 = 2;

/// The size of a fragment on a worker that has no memory for larger ones.
pub(crate) const MIN_FRAGMENT_BYTES: u64 = 16 * MIB;

pub(crate) struct FragmentWriter<'a> {
    lease: &'a Lease,
    files: &'a AttemptFiles,
    columns: StoredColumns<'a>,
    fragment_bytes: u64,
    encoder: Option<FragmentEncoder>,
    fragments: Vec<NewFragment>,
}

impl<'a> FragmentWriter<'a> {
    /// A fragment ends with the batch that brings its decoded size to `fragment_bytes`.
    pub fn new(
        lease: &'a Lease,
        files: &'a AttemptFiles,
        columns: StoredColumns<'a>,
        fragment_bytes: u64,
    ) -> Self {
        Self {
            lease,
            files,
            columns,
            fragment_bytes,
            encoder: None,
            fragments: Vec::new(),
        }
    }

    pub fn write_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        if !self.columns.can_store_batch(batch) {
            self.upload_fragment()?;
            // An encoder without rows is not uploaded.
            self.encoder = None;
        }
        let encoder = match &mut self.encoder {
            Some(encoder) => encoder,
            None => self.encoder.insert(self.columns.create_encoder(batch)?),
        };
        encoder.push_batch(&self.columns.project_batch(batch)?)?;
        if encoder.count_bytes() >= self.fragment_bytes {
            self.upload_fragment()?;
        }
        self.files.resume_computing()
    }

    /// Returns the fragments in the order of their rows. None is empty.
    pub fn finish(mut self) -> Result<Vec<NewFragment>> {
        self.upload_fragment()?;
        Ok(self.fragments)
    }

    fn upload_fragment(&mut self) -> Result<()> {
        let Some(encoder) = self.encoder.take_if(|encoder| encoder.row_count() > 0) else {
            return Ok(());
        };
        let name = format!("data.{}.parquet", self.fragments.len());
        let path = self.files.get_file_path(self.lease, &name);
        let (file, mut fragment) = finish_fragment(encoder, &path)?;
        self.columns.complete_column_bytes(&mut fragment);
        self.files.upload_file(file)?;
        self.fragments.push(fragment);
        Ok(())
    }
}

/// Returns the `files` of the task that wrote `fragments`.
pub(crate) fn list_fragment_files(fragments: &[NewFragment]) -> Vec<FileRef> {
    let files = fragments.iter().flat_map(|fragment| {
        let derived_files = fragment.derived_files.iter().map(|derived| &derived.file);
        derived_files.chain([&fragment.file])
    });
    files.cloned().collect()
}
