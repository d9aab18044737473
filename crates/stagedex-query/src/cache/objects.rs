//! Objects derived from immutable files, such as opened index segments.

use std::any::Any;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use stagedex_core::{Error, FileRef, Result};
use tokio::sync::Notify;

use super::{Cache, CacheKey, CacheValue, ENTRY_OVERHEAD_BYTES, get_file_key};
use crate::compute::release_slot_during;

#[derive(Default)]
pub(super) struct ObjectSlot {
    object: OnceLock<Arc<dyn Any + Send + Sync>>,
    /// Held while the object is created, so that one thread does the work.
    creation_lock: Mutex<()>,
    creation_ended: Notify,
}

/// Wakes the callers of [`Cache::wait_for_creation`], also if the creation panics.
struct NotifyOnDrop<'a>(&'a Notify);

impl Drop for NotifyOnDrop<'_> {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

impl ObjectSlot {
    /// An object is not evicted, and stays accounted for, while anyone else refers to it.
    pub fn is_in_use(&self) -> bool {
        self.object
            .get()
            .is_some_and(|object| Arc::strong_count(object) > 1)
    }
}

impl Cache {
    /// Returns the object of `key` if it is cached.
    pub fn find_object<T: Any + Send + Sync>(&self, key: CacheKey) -> Option<Arc<T>> {
        let entry = self.memory.get(key)?;
        let CacheValue::Object(slot) = &entry.value else {
            return None;
        };
        slot.object.get()?.clone().downcast().ok()
    }

    /// Returns the object of `key`. If it is not cached, one caller runs `create`, which returns
    /// the object and its heap size without buffers from this cache. A failure is not cached.
    pub fn get_object<T: Any + Send + Sync>(
        &self,
        key: CacheKey,
        create: impl FnOnce() -> Result<(T, u64)>,
    ) -> Result<Arc<T>> {
        self.get_dependent_object(key, None, create)
    }

    /// Waits, without holding a thread, if another job is creating the object of `key`. Returns
    /// whether it waited.
    pub async fn wait_for_creation(&self, key: CacheKey) -> bool {
        let entry = self.memory.get(key);
        let Some(CacheValue::Object(slot)) = entry.as_ref().map(|entry| &entry.value) else {
            return false;
        };
        let creation_ended = slot.creation_ended.notified();
        let is_being_created = slot.creation_lock.is_locked() && slot.object.get().is_none();
        if is_being_created {
            creation_ended.await;
        }
        is_being_created
    }

    /// Returns the object that `open` makes of all of `file` without copying it.
    pub fn open_file<T: Any + Send + Sync>(
        &self,
        file: &FileRef,
        open: impl FnOnce() -> Result<T>,
    ) -> Result<Arc<T>> {
        self.get_dependent_object(get_opened_file_key(file), Some(get_file_key(file)), || {
            let object = open()?;
            // Without room for the file, the object holds a buffer of its own.
            let is_shared = self.is_file_loaded(file);
            Ok((object, if is_shared { 0 } else { file.content_length }))
        })
    }

    /// Returns the object of [`Self::open_file`], if `file` is open.
    pub fn find_open_file<T: Any + Send + Sync>(&self, file: &FileRef) -> Option<Arc<T>> {
        self.find_object(get_opened_file_key(file))
    }

    /// Whether [`Self::open_file`] would need no read.
    pub fn is_file_in_memory(&self, file: &FileRef) -> bool {
        let is_open = self.memory.get(get_opened_file_key(file)).is_some_and(
            |entry| matches!(&entry.value, CacheValue::Object(slot) if slot.object.get().is_some()),
        );
        is_open || self.is_file_loaded(file)
    }

    fn get_dependent_object<T: Any + Send + Sync>(
        &self,
        key: CacheKey,
        dependency: Option<CacheKey>,
        create: impl FnOnce() -> Result<(T, u64)>,
    ) -> Result<Arc<T>> {
        if let Some(object) = self.find_object(key) {
            return Ok(object);
        }
        let entry = (self.memory).insert_dependent(
            key,
            CacheValue::Object(ObjectSlot::default()),
            dependency,
        );
        if let CacheValue::Object(slot) = &entry.value {
            release_slot_during(|| {
                // It is dropped after the lock is released.
                let _notifier = NotifyOnDrop(&slot.creation_ended);
                let _guard = slot.creation_lock.lock();
                if slot.object.get().is_none() {
                    let (object, size_bytes) = create()?;
                    entry.set_bytes(size_bytes + ENTRY_OVERHEAD_BYTES);
                    slot.object.get_or_init(|| Arc::new(object));
                    self.memory.enforce_capacity();
                }
                Ok(())
            })?;
        }
        let object = self.find_object(key);
        object.ok_or_else(|| Error::internal(format!("cache key {key:x} has another type")))
    }
}

pub(super) fn get_opened_file_key(file: &FileRef) -> CacheKey {
    !get_file_key(file)
}
