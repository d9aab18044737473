//! One job's reads: from memory, else from local disk, else from the store.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use stagedex_core::timing::{TimePart, measure_wait};
use stagedex_core::{
    Cancellation, Error, ErrorKind, FileSource, RangeRequest, Result, copy_aligned, memory,
};

use crate::disk_extent::DiskExtent;
use crate::extents::{Extent, LoadedContent};
use crate::job_slot::{JobSlot, WaitCause, WaitGuard};
use crate::objects::{CreateObject, Object, ObjectEntry, PendingObject};
use crate::shared::{HUGE_PAGE_BYTES, Shared, align_range};

/// What a job does about content that the cache lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreAccess {
    /// It fails with [`ErrorKind::NotCached`].
    Forbidden,
    /// It reads the store, and keeps the content.
    Cached,
    /// It reads the store, and keeps the content only in free memory, so a scan evicts nothing.
    Uncached,
}

#[derive(Clone, Copy)]
pub struct CacheReader<'a> {
    cache: &'a Shared,
    access: StoreAccess,
    cancellation: &'a Cancellation,
    slot: Option<&'a dyn JobSlot>,
    /// Set if the buffers become part of an object, which is charged for them.
    object: Option<&'a PendingObject>,
}

impl<'a> CacheReader<'a> {
    pub(crate) fn new(
        cache: &'a Shared,
        access: StoreAccess,
        cancellation: &'a Cancellation,
        slot: Option<&'a dyn JobSlot>,
    ) -> Self {
        Self {
            cache,
            access,
            cancellation,
            slot,
            object: None,
        }
    }

    pub fn find_object(&self, key: u128) -> Option<Object> {
        self.cache.objects.find_object(key)
    }

    /// Returns the object of `key`. If it is not cached, one caller runs `create`.
    pub fn get_object(&self, key: u128, create: &mut CreateObject<'_>) -> Result<Object> {
        if let Some(object) = self.find_object(key) {
            return Ok(object);
        }
        self.check_store_access("an object")?;
        let entry = self.create_object(key, create)?;
        let object = entry.find_value().map(|(object, _)| object.clone());
        self.cache.memory.retain_entry(entry);
        Ok(object.expect("a created entry has a value"))
    }

    /// Keeps `object` until it is evicted, unless `key` has one. It never waits.
    pub fn insert_object(&self, key: u128, object: Object, size_bytes: u64) {
        let (entry, memory) = (self.cache.objects.get_entry(key), &self.cache.memory);
        if let Some(_guard) = entry.try_start_creation() {
            memory.fill_entry(&entry, (object, Arc::default()), size_bytes);
            memory.retain_entry(entry.clone());
        }
    }

    /// Returns the entry of `key`, after one thread has run `create` for it.
    pub(crate) fn create_object(
        &self,
        key: u128,
        create: &mut CreateObject<'_>,
    ) -> Result<Arc<ObjectEntry>> {
        let entry = self.cache.objects.get_entry(key);
        if entry.try_start_creation().is_none() && entry.find_value().is_none() {
            let _wait = WaitGuard::new(self.slot, WaitCause::Store)?;
            entry.wait_for_creation(self.cancellation)?;
        }
        self.cache.fill_entry_once(&entry, self.cancellation, || {
            let pending = PendingObject::default();
            let (object, size_bytes) = create(&CacheReader {
                access: StoreAccess::Uncached,
                object: Some(&pending),
                ..*self
            })?;
            Ok(((object, pending.token), size_bytes))
        })?;
        Ok(entry)
    }

    fn check_store_access(&self, name: &str) -> Result<()> {
        if self.access == StoreAccess::Forbidden {
            let message = format!("{name} is not cached");
            return Err(Error::new(ErrorKind::NotCached, message));
        }
        Ok(())
    }

    /// Returns the buffer of each request that lies within an extent that was loaded for a pin.
    fn read_loaded(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Option<Bytes>>> {
        let mut buffers = Vec::with_capacity(requests.len());
        let (mut pending_reads, mut disk_read_bytes) = (Vec::new(), 0);
        let bypasses_disk = LazyCell::new(|| {
            self.slot.is_some_and(JobSlot::may_bypass_disk) && self.cache.is_disk_congested()
        });
        for (index, (file, range)) in requests.iter().enumerate() {
            file.check_range(range)?;
            let Some(extent) = self.cache.extents.find_loaded(file, range) else {
                buffers.push(None);
                continue;
            };
            let relative_range = extent.intersect_range(range);
            let buffer = match extent.entry.find_value() {
                Some(LoadedContent::Memory(content)) => Some(content.slice(relative_range)),
                Some(LoadedContent::Disk(_)) if *bypasses_disk => {
                    buffers.push(None);
                    continue;
                }
                Some(LoadedContent::Disk(content)) => {
                    memory::try_grow(range.end - range.start)?;
                    disk_read_bytes += range.end - range.start;
                    content.start_read(relative_range)
                }
                None => None,
            };
            if buffer.is_none() {
                pending_reads.push((index, extent));
            }
            buffers.push(buffer);
        }
        if !pending_reads.is_empty() {
            let _wait = WaitGuard::new(self.slot, WaitCause::Disk)?;
            // The device has been working on all of these concurrently.
            self.cache.disk_waits.track_operation(|| {
                for (index, extent) in pending_reads {
                    if let Some(LoadedContent::Disk(content)) = extent.entry.find_value() {
                        buffers[index] = self.read_disk(&requests[index], &extent, content)?;
                    }
                }
                Ok::<_, Error>(())
            })?;
        }
        if disk_read_bytes > 0 {
            let counter = &self.cache.disk_read_bytes;
            counter.fetch_add(disk_read_bytes, Relaxed);
        }
        Ok(buffers)
    }

    /// Repairs damaged blocks from the store. Returns `None` if the disk cannot hold them.
    fn read_disk(
        &self,
        (file, range): &RangeRequest<'_>,
        extent: &Extent<LoadedContent>,
        content: &DiskExtent,
    ) -> Result<Option<Bytes>> {
        memory::try_grow(range.end - range.start)?;
        let range = extent.intersect_range(range);
        if let Some(buffer) = measure_wait(TimePart::Disk, || content.read_range(range.clone())) {
            return Ok(Some(buffer));
        }
        self.check_store_access(&file.path)?;
        let _wait = WaitGuard::new(self.slot, WaitCause::Store)?;
        self.cache
            .repair_range((file, extent.range.start), content, range)
    }

    /// Reads whole blocks, which concurrent and later reads share.
    fn read_blocks(&self, requests: &[&RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let cover = |(file, range): &&RangeRequest<'_>| self.cache.extents.cover_range(file, range);
        let covers: Vec<_> = requests.iter().map(cover).collect();
        loop {
            let missing: Vec<_> = std::iter::zip(requests, &covers)
                .flat_map(|((file, _), cover)| cover.iter().map(|extent| (*file, extent)))
                .filter(|(_, extent)| extent.entry.find_value().is_none())
                .map(|(file, extent)| ((file, extent.range.clone()), extent))
                .collect();
            let Some(((file, _), _)) = missing.first() else {
                break;
            };
            self.check_store_access(&file.path)?;
            let _wait = WaitGuard::new(self.slot, WaitCause::Store)?;
            self.cache.store_waits.track_operation(|| {
                self.fetch_extents(&missing)?;
                let mut extents = missing.iter();
                extents.try_for_each(|(_, it)| it.entry.wait_for_creation(self.cancellation))
            })?;
        }
        // The thread that fetched a shared extent may not have kept it.
        for extent in covers.iter().flatten() {
            let size_bytes = extent.range.end - extent.range.start;
            if extent.entry.is_uncharged() && self.keeps_content(size_bytes) {
                let memory = &self.cache.memory;
                memory.retain_uncharged_entry(&extent.entry, size_bytes);
            }
        }
        let buffers = std::iter::zip(requests, &covers);
        let buffers = buffers.map(|((_, range), cover)| join_extents(cover, range));
        buffers.collect()
    }

    fn keeps_content(&self, size_bytes: u64) -> bool {
        self.access == StoreAccess::Cached
            || (self.object.is_none() && self.cache.memory.has_room(size_bytes))
    }

    /// Fetches those of `extents` that no other thread is fetching.
    fn fetch_extents(&self, extents: &[(RangeRequest<'_>, &Extent<Bytes>)]) -> Result<()> {
        let (mut requests, mut claims) = (Vec::new(), Vec::new());
        for (request, extent) in extents {
            if let Some(guard) = extent.entry.try_start_creation() {
                requests.push(request.clone());
                claims.push((&extent.entry, guard));
            }
        }
        let memory = &self.cache.memory;
        for ((entry, _guard), content) in claims.into_iter().zip(self.cache.read_store(&requests)?)
        {
            let size_bytes = content.len() as u64;
            let is_kept = self.keeps_content(size_bytes);
            memory.fill_entry(entry, content, if is_kept { size_bytes } else { 0 });
            if is_kept {
                memory.retain_entry(entry.clone());
            }
        }
        Ok(())
    }
}

impl FileSource for CacheReader<'_> {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        self.cancellation.check()?;
        let mut buffers = self.read_loaded(requests)?;
        let (mut missing_requests, mut missing_buffers) = (Vec::new(), Vec::new());
        for (request, buffer) in requests.iter().zip(&mut buffers) {
            if buffer.is_some() {
                continue;
            }
            let length = request.1.end - request.1.start;
            if let Some(object) = self.object
                && length >= HUGE_PAGE_BYTES.min(request.0.content_length)
            {
                let _wait = WaitGuard::new(self.slot, WaitCause::Store)?;
                *buffer = Some(
                    self.cache
                        .read_for_object(request, object, self.cancellation)?,
                );
            } else {
                missing_requests.push(request);
                missing_buffers.push(buffer);
            }
        }
        let contents = self.read_blocks(&missing_requests)?;
        for (buffer, content) in missing_buffers.into_iter().zip(contents) {
            *buffer = Some(content);
        }
        Ok(buffers.into_iter().flatten().collect())
    }

    /// Skips what is on local disk, where reading only the needed parts is cheaper.
    fn prefetch_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<()> {
        let mut requests = requests.to_vec();
        requests.retain(|(file, range)| self.cache.extents.find_loaded(file, range).is_none());
        self.read_ranges(&requests).map(drop)
    }
}

/// Returns the content of `range`, without a copy if one extent holds it.
fn join_extents(extents: &[Extent<Bytes>], range: &Range<u64>) -> Result<Bytes> {
    let slice = |extent: &Extent<Bytes>, range| {
        let content = extent.entry.find_value().expect("the extent was fetched");
        content.slice(extent.intersect_range(range))
    };
    if let [extent] = extents {
        return Ok(slice(extent, range));
    }
    memory::try_grow(range.end - range.start)?;
    let aligned = align_range(range);
    let chunks: Vec<_> = extents.iter().map(|it| slice(it, &aligned)).collect();
    Ok(copy_aligned(&chunks).slice((range.start - aligned.start) as usize..))
}
