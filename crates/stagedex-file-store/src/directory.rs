//! The files of the data directory, and every call that makes them durable.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, IoSlice, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;

use crate::object::{Object, ObjectMetadata, Trailer};

const TEMPORARY_SUFFIX: &str = ".tmp";
const NUMBER_LENGTH: usize = 16;
const MAX_RESERVED_INODE_COUNT: u64 = 4096;

/// The path of a file that is removed on drop unless it has been committed.
pub(crate) struct TemporaryPath(Option<PathBuf>);

impl TemporaryPath {
    pub fn open(&self) -> io::Result<File> {
        File::open(self.as_path())
    }

    fn as_path(&self) -> &Path {
        self.0.as_ref().expect("only a commit takes the path")
    }
}

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        if let Some(path) = &self.0 {
            // The next start removes the file if this fails.
            _ = fs::remove_file(path);
        }
    }
}

pub(crate) struct TemporaryFile {
    pub path: TemporaryPath,
    pub file: File,
}

impl TemporaryFile {
    pub fn append(&mut self, chunks: &[Bytes]) -> io::Result<()> {
        let chunks = chunks.iter().filter(|chunk| !chunk.is_empty());
        let mut slices: Vec<_> = chunks.map(|chunk| IoSlice::new(chunk)).collect();
        let mut slices = &mut slices[..];
        while !slices.is_empty() {
            match self.file.write_vectored(slices)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                length => IoSlice::advance_slices(&mut slices, length),
            }
        }
        Ok(())
    }
}

pub(crate) struct Directory {
    path: PathBuf,
    handle: File,
    _lock: File,
    next_number: AtomicU64,
    has_failed: AtomicBool,
    /// Whether the file system is in memory, where no call waits for a disk.
    pub is_in_memory: bool,
}

impl Directory {
    /// Locks `data_directory`, removes temporary files and returns every object file in it, in
    /// the order of their commits.
    pub fn open(data_directory: &Path) -> io::Result<(Self, Vec<Object>)> {
        let path = std::path::absolute(data_directory)?.join("objects");
        let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&path)?;
        let lock = File::create(data_directory.join("lock"))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::Error(error) => error,
            TryLockError::WouldBlock => io::Error::new(
                io::ErrorKind::ResourceBusy,
                "another store process is using it",
            ),
        })?;
        // A killed process may have left a rename that is visible but not yet durable.
        for directory in path.ancestors().take(missing_count.max(1) + 1) {
            File::open(directory)?.sync_all()?;
        }
        let (objects, next_number) = scan_objects(&path)?;
        let handle = File::open(&path)?;
        let directory = Self {
            is_in_memory: is_in_memory(&handle)?,
            path,
            handle,
            _lock: lock,
            next_number: next_number.into(),
            has_failed: false.into(),
        };
        Ok((directory, objects))
    }

    /// Fails if a new file of `size_bytes` would leave less than `reserved_bytes`, or take a reserved inode.
    pub fn check_free_space(&self, size_bytes: u64, reserved_bytes: u64) -> io::Result<()> {
        let statistics = rustix::fs::fstatvfs(&self.handle)?;
        let available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        // A file system without a limit reports no inodes.
        let reserved_inode_count = MAX_RESERVED_INODE_COUNT.min(statistics.f_files / 4);
        let message = if available_bytes.saturating_sub(reserved_bytes) < size_bytes {
            format!(
                "the object has {size_bytes} bytes; {available_bytes} are free, and \
                 {reserved_bytes} are reserved"
            )
        } else if statistics.f_favail < reserved_inode_count {
            format!(
                "{} inodes are free, and {reserved_inode_count} are reserved",
                statistics.f_favail
            )
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::StorageFull, message))
    }

    pub fn create_temporary_file(&self) -> io::Result<TemporaryFile> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let path = self.get_path(number, TEMPORARY_SUFFIX);
        let file = File::create_new(&path)?;
        let path = TemporaryPath(Some(path));
        Ok(TemporaryFile { path, file })
    }

    /// Durably gives a file, whose content is already durable, a sequence above all earlier ones.
    pub fn commit_file(&self, mut path: TemporaryPath) -> io::Result<u64> {
        self.check_health()?;
        let sequence = self.next_number.fetch_add(1, Ordering::Relaxed);
        fs::rename(path.as_path(), self.get_path(sequence, ""))?;
        path.0 = None;
        self.sync()?;
        Ok(sequence)
    }

    pub fn open_file(&self, sequence: u64) -> io::Result<File> {
        File::open(self.get_path(sequence, ""))
    }

    /// The removal is durable after the next [`Self::sync`].
    pub fn remove_file(&self, sequence: u64) -> io::Result<()> {
        match fs::remove_file(self.get_path(sequence, "")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.check_health()?;
        let result = self.handle.sync_all();
        result.inspect_err(|_| self.has_failed.store(true, Ordering::SeqCst))
    }

    /// After a failed [`Self::sync`], the disk may disagree with the index in memory, and a second
    /// one may succeed without writing the lost changes.
    pub fn check_health(&self) -> io::Result<()> {
        if self.has_failed.load(Ordering::SeqCst) {
            let message = "an update of the data directory failed; restart the store to write";
            return Err(io::Error::other(message));
        }
        Ok(())
    }

    fn get_path(&self, number: u64, suffix: &str) -> PathBuf {
        self.path.join(format!("{number:0NUMBER_LENGTH$x}{suffix}"))
    }
}

/// Returns the objects by ascending sequence, and the first number that no file uses.
fn scan_objects(path: &Path) -> io::Result<(Vec<Object>, u64)> {
    let mut objects = Vec::new();
    let mut next_number = 0;
    for entry in fs::read_dir(path)? {
        let path = entry?.path();
        let name = path.file_name().and_then(|name| name.to_str());
        let parts = name.and_then(|name| name.split_at_checked(NUMBER_LENGTH));
        let (digits, suffix) = parts.unwrap_or_default();
        match (u64::from_str_radix(digits, 16), suffix) {
            (Ok(_), TEMPORARY_SUFFIX) => fs::remove_file(&path)?,
            (Ok(sequence), "") => {
                next_number = next_number.max(sequence + 1);
                match ObjectMetadata::read_trailer(&File::open(&path)?)? {
                    Trailer::Valid(metadata) => objects.push(Object { sequence, metadata }),
                    Trailer::Corrected(metadata) => {
                        tracing::warn!(?path, key = ?metadata.key, "recovered a damaged trailer");
                        objects.push(Object { sequence, metadata });
                    }
                    // Skipping it could present a head as missing, an older one as current, or
                    // the source of an import as complete.
                    Trailer::Damaged => {
                        let message = format!(
                            "{} is damaged; restore it from a backup. Its key is unknown, and \
                             without it a table may be lost",
                            path.display()
                        );
                        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                    }
                }
            }
            _ => {}
        }
    }
    objects.sort_unstable_by_key(|object| object.sequence);
    Ok((objects, next_number))
}

#[cfg(target_os = "linux")]
fn is_in_memory(directory: &File) -> io::Result<bool> {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    Ok(rustix::fs::fstatfs(directory)?.f_type == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_directory: &File) -> io::Result<bool> {
    Ok(false)
}
