//! Reads files from the store, past every cache.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use stagedex_core::{ErrorKind, FileRef, FileSource, RangeRequest, Result};
use stagedex_storage::verify_object;

/// Returns the stored object of a file, checksum table included, without verifying it.
pub type ReadObject<'a> = &'a (dyn Fn(&FileRef) -> Result<Bytes> + Sync);

/// Verifies every byte of each file that is read, and keeps only the last file in memory.
pub(crate) struct VerifiedFiles<'a> {
    read_object: ReadObject<'a>,
    last_file: Mutex<Option<(Arc<str>, Bytes)>>,
    read_paths: Mutex<BTreeSet<Arc<str>>>,
}

impl<'a> VerifiedFiles<'a> {
    pub fn new(read_object: ReadObject<'a>) -> Self {
        Self {
            read_object,
            last_file: Mutex::default(),
            read_paths: Mutex::default(),
        }
    }

    /// Verifies `file` unless it has been read before, with or without success.
    pub fn verify_file(&self, file: &FileRef) -> Result<()> {
        if !self.read_paths.lock().contains(&file.path) {
            self.load_file(file)?;
        }
        Ok(())
    }

    fn slice_file(&self, (file, range): &RangeRequest<'_>) -> Result<Bytes> {
        file.check_range(range)?;
        let content = self.load_file(file)?;
        Ok(content.slice(range.start as usize..range.end as usize))
    }

    fn load_file(&self, file: &FileRef) -> Result<Bytes> {
        let mut last_file = self.last_file.lock();
        last_file.take_if(|(path, _)| *path != file.path);
        if let Some((_, content)) = &*last_file {
            return Ok(content.clone());
        }
        self.read_paths.lock().insert(file.path.clone());
        let read_content = || verify_object(file, &(self.read_object)(file)?);
        let content = match read_content() {
            // As in the store's verified reads, only the response may be damaged.
            Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => read_content(),
            result => result,
        }?;
        *last_file = Some((file.path.clone(), content.clone()));
        Ok(content)
    }
}

impl FileSource for VerifiedFiles<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        requests.iter().map(|it| self.slice_file(it)).collect()
    }
}

/// The files of a segment during the check of one of them.
pub(crate) struct SegmentFiles<'a> {
    pub checked_file: &'a FileRef,
    /// Reads `checked_file`.
    pub checked: &'a VerifiedFiles<'a>,
    /// Reads the others, such as a directory, and keeps the last for the check of the next file.
    pub shared: &'a VerifiedFiles<'a>,
}

impl FileSource for SegmentFiles<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let read = |request: &RangeRequest<'_>| match request.0.path == self.checked_file.path {
            true => self.checked.slice_file(request),
            false => self.shared.slice_file(request),
        };
        requests.iter().map(read).collect()
    }
}
