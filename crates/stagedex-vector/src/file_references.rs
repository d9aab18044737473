//! Weak references to the loaded files of a segment.
//!
//! A search uses hundreds of record files. Each lookup in the cache hashes a path, and writes three counters
//! that all cores share. A weak reference writes one, and does not keep an evicted file in memory.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use stagedex_core::FileRef;

use crate::segment_files::ResidentFile;

/// One search in this many uses the cache, which would otherwise take the files for idle.
const LOOKUP_PERIOD: usize = 16;

#[derive(Clone)]
struct FileReference {
    /// See [`get_content_id`].
    content_id: [u64; 2],
    loaded: Weak<ResidentFile>,
}

/// Distinguishes the files of segments that share a directory file, as a damaged one might.
#[inline]
fn get_content_id(file: &FileRef) -> [u64; 2] {
    [file.checksum, file.content_length]
}

#[derive(Default)]
pub struct FileReferences {
    /// By the index of a file in its segment.
    slots: OnceLock<Vec<OnceLock<FileReference>>>,
    search_count: SearchCount,
}

/// The alignment keeps the counter off the cache lines that searches only read.
#[derive(Default)]
#[repr(align(64))]
struct SearchCount(AtomicUsize);

impl FileReferences {
    /// Returns whether a search that starts now may use [`Self::find_file`].
    pub fn start_search(&self) -> bool {
        !self
            .search_count
            .0
            .fetch_add(1, Relaxed)
            .is_multiple_of(LOOKUP_PERIOD)
    }

    #[inline]
    pub fn find_file(&self, files: &[FileRef], index: usize) -> Option<Arc<ResidentFile>> {
        let reference = self.slots.get()?.get(index)?.get()?;
        (reference.content_id == get_content_id(&files[index]))
            .then(|| reference.loaded.upgrade())?
    }

    /// A file that was evicted and loaded again keeps its dead reference, and so takes a lookup each time.
    pub fn insert_file(&self, files: &[FileRef], index: usize, loaded: &Arc<ResidentFile>) {
        let slots = self
            .slots
            .get_or_init(|| vec![OnceLock::new(); files.len()]);
        if let Some(slot) = slots.get(index) {
            slot.get_or_init(|| FileReference {
                content_id: get_content_id(&files[index]),
                loaded: Arc::downgrade(loaded),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use stagedex_core::MemoryFiles;

    use super::*;

    #[test]
    fn reference_is_to_one_content_and_ends_with_its_file() {
        let (references, source) = (FileReferences::default(), MemoryFiles::default());
        let files = ["short", "longer"].map(|it| source.insert(it, &[it.into()]));
        let loaded = Arc::new(ResidentFile::open(&files[1], &source).unwrap());
        references.insert_file(&files, 1, &loaded);
        assert!(references.find_file(&files, 0).is_none());
        assert!(Arc::ptr_eq(
            &references.find_file(&files, 1).unwrap(),
            &loaded
        ));
        assert!(
            references
                .find_file(&[files[1].clone(), files[0].clone()], 1)
                .is_none()
        );
        drop(loaded);
        assert!(references.find_file(&files, 1).is_none());
    }
}
