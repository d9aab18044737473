//! The files, cached objects and cancellation signal that a search may use.

use std::any::{Any, type_name};
use std::collections::HashMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow_buffer::ToByteSlice;
use parking_lot::Mutex;
use stagedex_core::{DeletionFile, Error, FileRef, FileSource, Result, Segment};
use twox_hash::XxHash3_128;

use crate::IndexType;

pub type SharedObject = Arc<dyn Any + Send + Sync>;

/// Reads through the given source, and returns an object with the number of bytes that it holds,
/// file content included.
pub type CreateObject<'a> = dyn FnMut(&dyn FileSource) -> Result<(SharedObject, u64)> + 'a;

/// How a query node holds an index file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileAccess {
    /// Opened and kept in memory by the owners of its shard.
    Resident { memory_bytes: u64 },
    /// Like `Resident`, but with every shard of the table.
    Replicated { memory_bytes: u64 },
    /// Read by ranges from local disk, else from memory, else from the store.
    Ranges,
}

/// What a search may use. Any call may fail with `NotCached`, which a search returns unchanged.
pub trait SearchContext: Sync {
    /// Ranges from memory, without a copy, from local disk or from the store. Batch them.
    fn files(&self) -> &dyn FileSource;

    fn find_object(&self, key: u128) -> Option<SharedObject>;

    /// Returns the object of `key`, which is created once and then cached.
    fn get_object(&self, key: u128, create: &mut CreateObject<'_>) -> Result<SharedObject>;

    /// Offers the cache an `object` of `size_bytes` that a search has made itself.
    fn insert_object(&self, _key: u128, _object: SharedObject, _size_bytes: u64) {}

    /// Fails at the deadline, or when the job is cancelled. Call it at least once for each
    /// millisecond of work.
    fn check_cancellation(&self) -> Result<()>;

    /// Reserves `additional_bytes` before a buffer grows by them; see [`stagedex_core::memory`].
    /// [`Self::check_cancellation`] covers growth in small steps.
    fn try_grow(&self, additional_bytes: u64) -> Result<()> {
        stagedex_core::memory::try_grow(additional_bytes)
    }
}

impl dyn SearchContext + '_ {
    pub fn find_typed_object<T: Any + Send + Sync>(&self, key: u128) -> Option<Arc<T>> {
        self.find_object(key)?.downcast().ok()
    }

    /// Like [`SearchContext::get_object`], for an object of type `T`.
    pub fn get_typed_object<T: Any + Send + Sync>(
        &self,
        key: u128,
        mut create: impl FnMut(&dyn FileSource) -> Result<(T, u64)>,
    ) -> Result<Arc<T>> {
        downcast_object(self.get_object(key, &mut |files| {
            let (object, size_bytes) = create(files)?;
            Ok((Arc::new(object), size_bytes))
        })?)
    }

    /// Returns the result of [`IndexType::open_file`] for `file`, if it is loaded.
    pub fn find_open_file<T: Any + Send + Sync>(&self, file: &FileRef) -> Option<Arc<T>> {
        self.find_typed_object(get_file_key(file))
    }

    /// Returns the result of [`IndexType::open_file`] for `file`, and loads it if necessary.
    pub fn get_open_file<T: Any + Send + Sync>(
        &self,
        index_type: &dyn IndexType,
        file: &FileRef,
    ) -> Result<Arc<T>> {
        let mut open_file = |files: &dyn FileSource| index_type.open_file(file, files);
        downcast_object(self.get_object(get_file_key(file), &mut open_file)?)
    }
}

fn downcast_object<T: Any + Send + Sync>(object: SharedObject) -> Result<Arc<T>> {
    let create_error = |_| Error::internal(format!("cached object is no {}", type_name::<T>()));
    object.downcast().map_err(create_error)
}

/// Collects what [`Hash`] writes, because [`Hasher`] has no result of 128 bits.
struct HashedBytes(Vec<u8>);

impl Hasher for HashedBytes {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        XxHash3_128::oneshot(&self.0) as u64
    }
}

/// Hashes `description` to the key of a cached object. Objects are loaded before their commit, so
/// `description` must contain neither a version number nor a fragment id.
pub fn compute_object_key(description: impl Hash) -> u128 {
    let mut hasher = HashedBytes(Vec::with_capacity(256));
    description.hash(&mut hasher);
    XxHash3_128::oneshot(&hasher.0)
}

/// Returns the key under which the result of [`IndexType::open_file`] is cached.
pub fn get_file_key(file: &FileRef) -> u128 {
    XxHash3_128::oneshot_with_seed(file.checksum, file.path.as_bytes())
}

/// Returns the key of the decoded offsets of `deletions`.
pub fn get_deletion_key(deletions: &DeletionFile) -> u128 {
    let bytes = deletions.inline_offsets.to_byte_slice();
    deletions.file.as_ref().map_or(0, get_file_key) ^ XxHash3_128::oneshot(bytes)
}

/// A context that keeps every object and is never cancelled, for tests and builds.
pub struct MemoryContext<'a> {
    files: &'a dyn FileSource,
    objects: Mutex<HashMap<u128, SharedObject>>,
}

impl<'a> MemoryContext<'a> {
    pub fn new(files: &'a dyn FileSource) -> Self {
        let objects = Mutex::default();
        Self { files, objects }
    }

    /// Opens the resident and replicated files of `segment`, as the owner of its shard does.
    pub fn load_segment(&self, index_type: &dyn IndexType, segment: &Segment) -> Result<()> {
        for file in &segment.files {
            if index_type.get_file_access(file) != FileAccess::Ranges {
                let mut open_file = |files: &dyn FileSource| index_type.open_file(file, files);
                self.get_object(get_file_key(file), &mut open_file)?;
            }
        }
        Ok(())
    }
}

impl SearchContext for MemoryContext<'_> {
    fn files(&self) -> &dyn FileSource {
        self.files
    }

    fn find_object(&self, key: u128) -> Option<SharedObject> {
        self.objects.lock().get(&key).cloned()
    }

    fn get_object(&self, key: u128, create: &mut CreateObject<'_>) -> Result<SharedObject> {
        if let Some(object) = self.find_object(key) {
            return Ok(object);
        }
        let (object, _) = create(self.files)?;
        Ok(self.objects.lock().entry(key).or_insert(object).clone())
    }

    fn check_cancellation(&self) -> Result<()> {
        stagedex_core::check_job()
    }
}
