//! The index of committed objects, and the atomic operations on it. Its methods block.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::slice;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use s3s::dto::ETagCondition;
use s3s::{S3Result, s3_error};

use crate::directory::{Directory, TemporaryFile};
use crate::error::convert_io_error;
use crate::key_locks::KeyLocks;
use crate::object::{Object, ObjectMetadata, find_table_directory, is_table_state};

/// Holds only objects that are durable.
pub(crate) type Index = BTreeMap<String, Arc<Object>>;

#[derive(Default)]
pub(crate) struct WriteCondition {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
}

pub(crate) fn matches_etag(condition: &ETagCondition, object: &Object) -> bool {
    condition
        .as_etag()
        .is_none_or(|etag| etag.value() == object.metadata.etag)
}

pub(crate) struct Bucket {
    pub directory: Directory,
    pub index: RwLock<Index>,
    locks: KeyLocks,
    /// The key and sequence of each replaced file that could not be removed. It would be the key's
    /// object again after a deletion and a restart.
    replaced_files: Mutex<Vec<(String, u64)>>,
    reserved_bytes: u64,
}

impl Bucket {
    pub fn open(data_directory: &Path, reserved_bytes: u64) -> io::Result<Self> {
        let (directory, objects) = Directory::open(data_directory)?;
        let bucket = Self {
            directory,
            index: RwLock::default(),
            locks: KeyLocks::default(),
            replaced_files: Mutex::default(),
            reserved_bytes,
        };
        for object in objects {
            bucket.insert_object(Arc::new(object));
        }
        Ok(bucket)
    }

    /// Makes the durable `object` that of its key, and removes the file that it replaces.
    fn insert_object(&self, object: Arc<Object>) {
        let key = object.metadata.key.clone();
        let replaced = self.index.write().insert(key.clone(), object);
        if let Some(replaced) = replaced
            && let Err(error) = self.directory.remove_file(replaced.sequence)
        {
            tracing::error!(?key, %error, "cannot remove a replaced file");
            self.replaced_files.lock().push((key, replaced.sequence));
        }
    }

    /// Repeats the failed removals of the files that `key` had. The caller holds its lock.
    fn remove_replaced_files(&self, key: &str) -> io::Result<()> {
        let mut files = self.replaced_files.lock();
        while let Some(index) = files.iter().position(|(file_key, _)| file_key == key) {
            self.directory.remove_file(files[index].1)?;
            files.swap_remove(index);
        }
        Ok(())
    }

    /// Runs `operation` on the blocking pool, where it completes even if the client disconnects.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> S3Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let bucket = self.clone();
        let task = tokio::task::spawn_blocking(move || operation(&bucket));
        task.await
            .map_err(|error| s3_error!(InternalError, "{error}"))?
    }

    /// Runs an operation that is slow only on a disk. In memory it costs less than a thread switch.
    pub async fn run_blocking_on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> S3Result<T> + Send + 'static,
    ) -> S3Result<T> {
        if self.directory.is_in_memory {
            operation(self)
        } else {
            self.run_blocking(operation).await
        }
    }

    /// [`Self::run_blocking_on_disk`] for one read or write of a file.
    pub async fn run_io<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> S3Result<T> {
        self.run_blocking_on_disk(|bucket| operation(bucket).map_err(convert_io_error))
            .await
    }

    pub fn get_object(&self, key: &str) -> S3Result<Arc<Object>> {
        self.index
            .read()
            .get(key)
            .cloned()
            .ok_or_else(|| s3_error!(NoSuchKey))
    }

    /// Opens the current object at `key`, after any write or delete that is in progress.
    pub fn open_object(&self, key: &String) -> S3Result<(Arc<Object>, File)> {
        let _guard = self.locks.lock(slice::from_ref(key));
        let object = self.get_object(key)?;
        match self.directory.open_file(object.sequence) {
            Ok(file) => Ok((object, file)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(s3_error!(NoSuchKey)),
            Err(error) => Err(convert_io_error(error)),
        }
    }

    /// Creates the file for a body of `size_bytes` at `key`. Large bodies may not use the reserve, and
    /// a table's small files only half of its bytes. The rest is for the records that drop a table,
    /// abort a build and let cleanup free space on a full disk, whatever their size.
    pub fn create_file(&self, key: &str, size_bytes: u64) -> io::Result<TemporaryFile> {
        const MAX_SMALL_SIZE: u64 = 256 << 10;
        if size_bytes > MAX_SMALL_SIZE && !is_table_state(key) {
            self.directory
                .check_free_space(size_bytes, self.reserved_bytes)?;
        } else if find_table_directory(key) == Some("files") && !key.ends_with("/keep-alive") {
            self.directory
                .check_free_space(size_bytes, self.reserved_bytes / 2)?;
        }
        self.directory.create_temporary_file()
    }

    /// Makes `body` the object at `metadata.key`, durably and atomically, if `condition` holds.
    pub fn commit(
        &self,
        mut body: TemporaryFile,
        metadata: ObjectMetadata,
        condition: &WriteCondition,
    ) -> S3Result<Arc<Object>> {
        // The check under the lock decides. This one saves a loser its fsync.
        self.check_condition(&metadata.key, condition)?;
        let trailer = metadata.encode_trailer().map_err(convert_io_error)?;
        body.append(&[trailer.into()]).map_err(convert_io_error)?;
        body.file.sync_all().map_err(convert_io_error)?;

        let key = metadata.key.clone();
        let _guard = self.locks.lock(slice::from_ref(&key));
        self.check_condition(&key, condition)?;
        let sequence = self.directory.commit_file(body.path);
        let sequence = sequence.map_err(convert_io_error)?;
        let object = Arc::new(Object { sequence, metadata });
        self.insert_object(object.clone());
        Ok(object)
    }

    /// Durably deletes those of `keys` that exist. An object that cannot be removed stays, and fails
    /// the call after the others have been deleted.
    pub fn delete(&self, keys: &[String]) -> io::Result<()> {
        let _guard = self.locks.lock(keys);
        let mut objects: Vec<_> = keys
            .iter()
            .filter_map(|key| self.get_object(key).ok())
            .collect();
        if objects.is_empty() {
            return Ok(());
        }
        let mut result = Ok(());
        let mut is_removed =
            |removal: io::Result<()>| removal.map_err(|it| result = Err(it)).is_ok();
        objects.retain(|object| is_removed(self.remove_replaced_files(&object.metadata.key)));
        // A replaced file whose removal is not durable could outlive its successor in a crash.
        self.directory.sync()?;
        objects.retain(|object| is_removed(self.directory.remove_file(object.sequence)));
        self.directory.sync()?;
        let mut index = self.index.write();
        for object in objects {
            index.remove(&object.metadata.key);
        }
        result
    }

    fn check_condition(&self, key: &str, condition: &WriteCondition) -> S3Result<()> {
        let current = self.get_object(key);
        if let (Some(excluded), Ok(object)) = (&condition.if_none_match, &current)
            && matches_etag(excluded, object)
        {
            return Err(s3_error!(PreconditionFailed, "If-None-Match failed"));
        }
        if let Some(expected) = &condition.if_match
            && !matches_etag(expected, &*current?)
        {
            return Err(s3_error!(PreconditionFailed, "If-Match failed"));
        }
        Ok(())
    }
}
