//! Separates the files that a build publishes from those that only its tasks read.

use std::sync::Mutex;

use bytes::Bytes;
use stagedex_core::*;
use stagedex_index::*;

pub struct RecordingContext<'a> {
    pub path_prefix: String,
    pub table: &'a MemoryTable,
    pub files: &'a MemoryFiles,
    pub final_files: &'a Mutex<Vec<FileRef>>,
}

impl TaskContext for RecordingContext<'_> {
    fn files(&self) -> &dyn FileSource {
        self.files
    }

    fn rows(&self) -> &dyn RowSource {
        self.table
    }

    fn write_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef> {
        let file = self.write_intermediate_file(name, chunks)?;
        self.final_files.lock().unwrap().push(file.clone());
        Ok(file)
    }

    fn write_intermediate_file(&self, name: &str, chunks: Vec<Bytes>) -> Result<FileRef> {
        let path = format!("{}-{name}", self.path_prefix);
        Ok(self.files.insert(&path, &chunks))
    }

    fn report_progress(&self) -> Result<()> {
        Ok(())
    }
}
