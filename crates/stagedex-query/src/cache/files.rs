//! Reads of byte ranges through the memory tier, the disk tier and the store.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{FileRef, FileSource, RangeRequest, Result};

use super::lru::{Entry, EvictionPolicy, IDLE_TIME};
use super::sparse_file::{BLOCK_BYTES, SparseFile, get_block_range, get_byte_range};
use super::{Cache, CacheValue, ENTRY_OVERHEAD_BYTES, get_file_key};
use crate::compute::release_slot_during;

/// Longer ranges are split, so that their parts load concurrently.
const MAX_REQUEST_BLOCK_COUNT: usize = (4 << 20) / BLOCK_BYTES as usize;
/// Bounds the temporary memory of loading a whole file.
pub(crate) const PREFETCH_STEP_BYTES: u64 = 16 << 20;

/// Blocks until the next step of a load may start, and returns its size in bytes.
pub(crate) type WaitForStep<'a> = &'a (dyn Fn() -> u64 + Sync);

/// What a read may evict to make room for its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Admission {
    /// The least recently used entries.
    Always,
    /// Only entries that have been idle, so that a scan cannot flush the working set.
    IfIdleSpace,
}

impl Admission {
    fn get_policy(self) -> EvictionPolicy {
        match self {
            Self::Always => EvictionPolicy::ANY,
            Self::IfIdleSpace => EvictionPolicy::after(IDLE_TIME),
        }
    }
}

/// A range of a file in the memory tier. The file is not evicted while this exists.
struct FileView {
    entry: Arc<Entry<CacheValue>>,
    range: Range<u64>,
}

impl FileView {
    fn get_file(&self) -> &SparseFile {
        match &self.entry.value {
            CacheValue::File(file) => file,
            CacheValue::Object(_) => unreachable!("a file key never equals an object key"),
        }
    }

    fn is_loaded(&self) -> bool {
        self.get_file().get_bytes(&self.range).is_some()
    }
}

impl AsRef<[u8]> for FileView {
    fn as_ref(&self) -> &[u8] {
        let bytes = self.get_file().get_bytes(&self.range);
        bytes.expect("only a loaded view is returned")
    }
}

impl FileSource for Cache {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        self.read_with_admission(requests, Admission::Always)
    }
}

impl Cache {
    pub fn read_with_admission(
        &self,
        requests: &[RangeRequest<'_>],
        admission: Admission,
    ) -> Result<Vec<Bytes>> {
        let views = requests.iter().map(|request| self.create_view(request));
        let views: Vec<FileView> = views.collect::<Result<_>>()?;
        if views.iter().all(FileView::is_loaded) {
            return Ok(views.into_iter().map(Bytes::from_owner).collect());
        }
        release_slot_during(|| {
            while self.load_missing_blocks(requests, &views, admission.get_policy())? {
                for view in &views {
                    (view.get_file()).wait_for_blocks(get_block_range(&view.range));
                }
                // A block is missing again if the thread that claimed it failed.
                if views.iter().all(FileView::is_loaded) {
                    break;
                }
            }
            self.read_past_memory(requests, views)
        })
    }

    /// Loads all of `file` into memory and evicts what `policy` allows. Returns whether it fits.
    pub(super) fn load_whole_file(
        &self,
        file: &FileRef,
        policy: EvictionPolicy,
        wait_for_step: WaitForStep<'_>,
    ) -> Result<bool> {
        let whole_file = self.create_view(&(file, 0..file.content_length))?;
        (whole_file.get_file().is_prefetched).store(true, Relaxed);
        if whole_file.is_loaded() {
            return Ok(true);
        }
        self.expect_whole_file(&whole_file);
        let (content, length, mut offset) = (whole_file.get_file(), file.content_length, 0);
        while content.find_missing_offset(offset).is_some() {
            let step_bytes = wait_for_step();
            // Another thread may have loaded blocks during the wait.
            let start = content.find_missing_offset(offset).unwrap_or(length);
            offset = length.min(start + step_bytes);
            let request = (file, start..offset);
            let view = [self.create_view(&request)?];
            if !self.load_missing_blocks(&[request], &view, policy)? {
                return Ok(false);
            }
        }
        content.wait_for_blocks(get_block_range(&whole_file.range));
        content.collapse_pages();
        Ok(true)
    }

    /// Copies the blocks of `file` that the disk tier lacks to it, if there is a disk tier.
    pub fn prefetch_onto_disk(&self, file: &FileRef) -> Result<()> {
        let Some(disk) = &self.disk else {
            return Ok(());
        };
        for (_, bytes) in split_file(file).filter(|(_, bytes)| !disk.has_blocks(file, bytes)) {
            let content = self.store.read_range(file, bytes.clone())?;
            self.store_read_bytes
                .fetch_add(content.len() as u64, Relaxed);
            disk.write_blocks(file, &bytes, &content);
        }
        Ok(())
    }

    pub(super) fn is_file_loaded(&self, file: &FileRef) -> bool {
        let (entry, range) = (self.memory.get(get_file_key(file)), 0..file.content_length);
        entry.is_some_and(|entry| FileView { entry, range }.is_loaded())
    }

    fn expect_whole_file(&self, view: &FileView) {
        // A file that loads only in part would hold more memory than its blocks are charged.
        if view.range.end <= self.memory.capacity_bytes() / 4 {
            view.get_file().set_huge_pages(true);
        }
    }

    fn create_view(&self, (file, range): &RangeRequest<'_>) -> Result<FileView> {
        file.check_range(range)?;
        let key = get_file_key(file);
        let entry = match self.memory.get(key) {
            Some(entry) => entry,
            None => {
                let value = CacheValue::File(SparseFile::new(file.content_length)?);
                let entry = self.memory.insert(key, value);
                (self.memory).reserve_bytes(&entry, ENTRY_OVERHEAD_BYTES, EvictionPolicy::ANY);
                entry
            }
        };
        let range = range.clone();
        Ok(FileView { entry, range })
    }

    /// Loads the blocks that no other thread is loading. Returns whether all of them had room.
    fn load_missing_blocks(
        &self,
        requests: &[RangeRequest<'_>],
        views: &[FileView],
        policy: EvictionPolicy,
    ) -> Result<bool> {
        let (mut claims, mut block_requests, mut has_room) = (Vec::new(), Vec::new(), true);
        for (&(file, _), view) in requests.iter().zip(views) {
            let blocks = get_block_range(&view.range);
            if view.range == (0..file.content_length) {
                self.expect_whole_file(view);
            }
            for claim in (view.get_file()).claim_blocks(blocks, MAX_REQUEST_BLOCK_COUNT) {
                let bytes = claim.get_byte_range();
                let length = bytes.end - bytes.start;
                has_room = has_room && self.memory.reserve_bytes(&view.entry, length, policy);
                if has_room {
                    block_requests.push((file, bytes));
                    claims.push((claim, &view.entry, length));
                }
            }
        }
        match self.fetch_blocks(&block_requests) {
            Ok(contents) => {
                for ((claim, ..), content) in claims.into_iter().zip(contents) {
                    claim.fill(&content);
                }
                Ok(has_room)
            }
            Err(error) => {
                for (_, entry, length) in claims {
                    entry.release_bytes(length);
                }
                Err(error)
            }
        }
    }

    /// Returns the loaded views, and reads the others without keeping them in memory.
    fn read_past_memory(
        &self,
        requests: &[RangeRequest<'_>],
        views: Vec<FileView>,
    ) -> Result<Vec<Bytes>> {
        let views = views.into_iter();
        let mut buffers: Vec<_> =
            (views.map(|view| view.is_loaded().then(|| Bytes::from_owner(view)))).collect();
        let missing: Vec<usize> = (0..buffers.len())
            .filter(|&i| buffers[i].is_none())
            .collect();
        let widen_request = |&index: &usize| {
            let (file, range) = requests[index].clone();
            match self.disk {
                Some(_) => (
                    file,
                    get_byte_range(&get_block_range(&range), file.content_length),
                ),
                None => (file, range),
            }
        };
        // Thousands of small ranges, such as keys, can lie in one block.
        let mut wide_requests: Vec<_> = missing.iter().map(widen_request).collect();
        wide_requests.sort_unstable_by_key(get_sort_key);
        wide_requests.dedup();
        let contents = self.fetch_blocks(&wide_requests)?;
        for index in missing {
            let (range, wide_request) = (&requests[index].1, widen_request(&index));
            let key = get_sort_key(&wide_request);
            let content =
                &contents[wide_requests.partition_point(|other| get_sort_key(other) < key)];
            let start = (range.start - wide_request.1.start) as usize;
            buffers[index] = Some(content.slice(start..start + (range.end - range.start) as usize));
        }
        Ok(buffers.into_iter().flatten().collect())
    }

    /// Reads from the disk tier, which needs whole blocks, or else from the store.
    fn fetch_blocks(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        let read_disk = |(file, range): &RangeRequest<'_>| {
            let content = self.disk.as_ref()?.read_blocks(file, range)?;
            self.disk_read_bytes
                .fetch_add(content.len() as u64, Relaxed);
            Some(content)
        };
        let mut buffers: Vec<_> = requests.iter().map(read_disk).collect();
        let missing: Vec<usize> = (0..buffers.len())
            .filter(|&i| buffers[i].is_none())
            .collect();
        if !missing.is_empty() {
            let store_requests: Vec<_> = missing.iter().map(|&i| requests[i].clone()).collect();
            for (index, content) in missing
                .into_iter()
                .zip(self.store.read_ranges(&store_requests)?)
            {
                self.store_read_bytes
                    .fetch_add(content.len() as u64, Relaxed);
                if let Some(disk) = &self.disk {
                    let (file, range) = requests[index].clone();
                    disk.queue_write(file, range, content.clone());
                }
                buffers[index] = Some(content);
            }
        }
        Ok(buffers.into_iter().flatten().collect())
    }
}

fn get_sort_key<'a>((file, range): &RangeRequest<'a>) -> (&'a FileRef, u64, u64) {
    (file, range.start, range.end)
}

fn split_file(file: &FileRef) -> impl Iterator<Item = RangeRequest<'_>> {
    let starts = (0..file.content_length).step_by(PREFETCH_STEP_BYTES as usize);
    starts.map(move |start| {
        (
            file,
            start..file.content_length.min(start + PREFETCH_STEP_BYTES),
        )
    })
}
