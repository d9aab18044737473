//! The disk tier: one sparse local file for each cached object.
//!
//! A local file holds one checksum for each block, then the blocks. Nothing is synced or locked,
//! because a torn, stale or damaged block fails its checksum and counts as a miss.
//! The blocks are table data, so only the process's user may read them.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use stagedex_core::{AlignedBuffer, Error, FileRef, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::get_file_key;
use super::lru::{CacheKey, EvictionPolicy, LruMap};
use super::sparse_file::{BLOCK_BYTES, get_block_range};

const FILE_EXTENSION: &str = "blocks";
const CHECKSUM_BYTES: u64 = 8;
const PAGE_BYTES: u64 = 4096;
/// Blocks that would exceed this backlog are not written, so a slow disk never delays a query.
const MAX_QUEUED_BYTES: u64 = 256 << 20;

pub(crate) struct DiskCache {
    directory: PathBuf,
    files: LruMap<()>,
    queued_bytes: AtomicU64,
    writer: rayon::ThreadPool,
    pub damaged_read_count: AtomicU64,
}

impl DiskCache {
    /// Opens `directory` and adopts the files that an earlier process left in it.
    pub fn open(directory: &Path, capacity_bytes: u64) -> Result<Self> {
        let eviction_directory = directory.to_owned();
        let remove_file = move |key| drop(fs::remove_file(get_path(&eviction_directory, key)));
        let writer = rayon::ThreadPoolBuilder::new()
            .num_threads(1)
            .thread_name(|_| "cache-writer".into());
        let cache = Self {
            directory: directory.to_owned(),
            files: LruMap::new(capacity_bytes, Box::new(remove_file)),
            queued_bytes: AtomicU64::new(0),
            writer: writer.build().map_err(Error::internal)?,
            damaged_read_count: AtomicU64::new(0),
        };
        cache.adopt_files().map_err(|error| {
            let directory = directory.display();
            Error::invalid_input(format!("cannot use cache directory {directory}: {error}"))
        })?;
        Ok(cache)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.files.get_total_bytes()
    }

    /// Returns the content of `bytes`, which must be whole blocks, if all of it is present.
    pub fn read_blocks(&self, file: &FileRef, bytes: &Range<u64>) -> Option<Bytes> {
        let key = get_file_key(file);
        let (local_file, checksums) = self.open_blocks(key, bytes)?;
        let mut content = AlignedBuffer::new_zeroed((bytes.end - bytes.start) as usize);
        let offset = get_content_offset(file) + bytes.start;
        let is_intact = local_file.read_exact_at(&mut content, offset).is_ok()
            && compute_checksums(key, bytes, &content).eq(checksums);
        if !is_intact {
            tracing::warn!(path = %file.path, "a damaged cache entry is fetched again");
            self.damaged_read_count.fetch_add(1, Relaxed);
        }
        is_intact.then(|| content.into_bytes())
    }

    /// Writes `content`, the whole blocks at `bytes`, in the background.
    pub fn queue_write(self: &Arc<Self>, file: &FileRef, bytes: Range<u64>, content: Bytes) {
        let length = content.len() as u64;
        if self.queued_bytes.load(Relaxed) + length > MAX_QUEUED_BYTES {
            return;
        }
        self.queued_bytes.fetch_add(length, Relaxed);
        let (cache, file) = (self.clone(), file.clone());
        self.writer.spawn(move || {
            cache.write_blocks(&file, &bytes, &content);
            cache.queued_bytes.fetch_sub(length, Relaxed);
        });
    }

    #[cfg(test)]
    pub fn wait_for_writes(&self) {
        while self.queued_bytes.load(Relaxed) > 0 {
            std::thread::yield_now();
        }
    }

    /// Writes `content`, the whole blocks at `bytes`. A failure costs only a later miss.
    pub fn write_blocks(&self, file: &FileRef, bytes: &Range<u64>, content: &[u8]) {
        let key = get_file_key(file);
        let entry = self.files.insert(key, ());
        let reserved_bytes = (content.len() as u64).next_multiple_of(PAGE_BYTES) + 2 * PAGE_BYTES;
        if !(self.files).reserve_bytes(&entry, reserved_bytes, EvictionPolicy::ANY) {
            return;
        }
        let mut options = File::options();
        let local_file = options.create(true).write(true).truncate(false).mode(0o600);
        let result = local_file
            .open(get_path(&self.directory, key))
            .and_then(|local_file| {
                let checksums = compute_checksums(key, bytes, content).flat_map(u64::to_le_bytes);
                local_file.write_all_at(content, get_content_offset(file) + bytes.start)?;
                local_file.write_all_at(&checksums.collect::<Vec<_>>(), get_checksum_offset(bytes))
            });
        let metadata = fs::metadata(get_path(&self.directory, key));
        entry.set_bytes(metadata.map_or(0, |metadata| get_allocated_bytes(&metadata)));
        if let Err(error) = result {
            tracing::warn!(path = %file.path, %error, "cannot write to the disk cache");
        }
    }

    pub fn has_blocks(&self, file: &FileRef, bytes: &Range<u64>) -> bool {
        self.open_blocks(get_file_key(file), bytes).is_some()
    }

    /// Returns the local file and the checksums of `bytes`, if all of its blocks are present.
    fn open_blocks(&self, key: CacheKey, bytes: &Range<u64>) -> Option<(File, Vec<u64>)> {
        self.files.get(key)?;
        let local_file = File::open(get_path(&self.directory, key)).ok()?;
        let checksums = read_checksums(&local_file, bytes).ok()?;
        (!checksums.contains(&0)).then_some((local_file, checksums))
    }

    fn adopt_files(&self) -> io::Result<()> {
        (DirBuilder::new().recursive(true).mode(0o700)).create(&self.directory)?;
        for directory_entry in fs::read_dir(&self.directory)? {
            let path = directory_entry?.path();
            let stem = path.file_stem().unwrap_or_default().to_string_lossy();
            // Any other file belongs to the user, and must never be evicted.
            if let Ok(key) = CacheKey::from_str_radix(&stem, 16)
                && path == get_path(&self.directory, key)
            {
                let size_bytes = get_allocated_bytes(&fs::metadata(&path)?);
                (self.files.insert(key, ())).set_bytes(size_bytes);
            }
        }
        self.files.enforce_capacity();
        Ok(())
    }
}

fn get_path(directory: &Path, key: CacheKey) -> PathBuf {
    directory.join(format!("{key:032x}.{FILE_EXTENSION}"))
}

fn get_allocated_bytes(metadata: &fs::Metadata) -> u64 {
    metadata.blocks() * 512
}

fn get_checksum_offset(bytes: &Range<u64>) -> u64 {
    bytes.start / BLOCK_BYTES * CHECKSUM_BYTES
}

fn get_content_offset(file: &FileRef) -> u64 {
    (file.content_length.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES).next_multiple_of(PAGE_BYTES)
}

/// Returns the stored checksum of each block of `bytes`; zero marks a block that is absent.
fn read_checksums(local_file: &File, bytes: &Range<u64>) -> io::Result<Vec<u64>> {
    let mut checksums = vec![[0; CHECKSUM_BYTES as usize]; get_block_range(bytes).len()];
    local_file.read_exact_at(checksums.as_flattened_mut(), get_checksum_offset(bytes))?;
    Ok(checksums.into_iter().map(u64::from_le_bytes).collect())
}

/// The seed binds each block to its file and position.
fn compute_checksums(
    key: CacheKey,
    bytes: &Range<u64>,
    content: &[u8],
) -> impl Iterator<Item = u64> {
    let blocks = get_block_range(bytes).zip(content.chunks(BLOCK_BYTES as usize));
    blocks.map(move |(index, block)| xxh3_64_with_seed(block, key as u64 ^ index as u64))
}
