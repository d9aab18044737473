//! The cache directory and its budget.
//!
//! A file that no pin needs stays until its room is needed or it is idle, so a restarted node finds
//! its content again. The files hold table data, so only the process's user may read them.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Weak;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use stagedex_core::{Error, Result};

const FILE_EXTENSION: &str = "blocks";

#[derive(Default)]
struct LocalFile {
    size_bytes: u64,
    user_count: usize,
    /// Alive while memory holds an object that was made from the file.
    object: Weak<()>,
    is_idle: bool,
}

impl LocalFile {
    fn has_object(&self) -> bool {
        self.object.strong_count() > 0
    }
}

#[derive(Default)]
struct State {
    files: BTreeMap<u128, LocalFile>,
    used_bytes: u64,
    user_count: u64,
}

/// The start of each running operation, the oldest first.
#[derive(Default)]
pub(crate) struct PendingOperations(Mutex<Vec<Instant>>);

impl PendingOperations {
    /// Runs `operation`, which a faulty disk may block for any time.
    pub fn track_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        self.0.lock().push(start_time);
        let result = operation();
        let mut times = self.0.lock();
        if let Some(index) = times.iter().position(|&time| time == start_time) {
            times.remove(index);
        }
        result
    }

    /// Returns the age of the operation that `older_count` others precede, or zero.
    pub fn measure_age(&self, older_count: usize) -> Duration {
        let times = self.0.lock();
        times
            .get(older_count)
            .map_or(Duration::ZERO, Instant::elapsed)
    }
}

pub(crate) struct Disk {
    directory: PathBuf,
    capacity_bytes: u64,
    /// Further files are opened for each read.
    max_descriptor_count: u64,
    state: Mutex<State>,
    pub reads: PendingOperations,
    pub writes: PendingOperations,
}

impl Disk {
    pub fn open(directory: PathBuf, capacity_bytes: u64) -> Result<Self> {
        let disk = Self {
            directory,
            capacity_bytes,
            max_descriptor_count: getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4,
            state: Mutex::default(),
            reads: PendingOperations::default(),
            writes: PendingOperations::default(),
        };
        disk.adopt_files().map_err(|error| {
            let directory = disk.directory.display();
            Error::invalid_input(format!("cannot use cache directory {directory}: {error}"))
        })?;
        Ok(disk)
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().used_bytes
    }

    pub fn get_path(&self, key: u128) -> PathBuf {
        self.directory.join(format!("{key:032x}.{FILE_EXTENSION}"))
    }

    /// Keeps the file `key` until [`Self::release_file`], and makes room for it. Returns whether
    /// the caller may keep it open.
    pub fn acquire_file(&self, key: u128, size_bytes: u64) -> bool {
        let state = &mut *self.state.lock();
        let file = state.files.entry(key).or_default();
        state.used_bytes += size_bytes;
        state.used_bytes -= std::mem::replace(&mut file.size_bytes, size_bytes);
        (file.user_count, file.is_idle) = (file.user_count + 1, false);
        state.user_count += 1;
        self.enforce_capacity(state);
        state.user_count <= self.max_descriptor_count
    }

    pub fn release_file(&self, key: u128) {
        let mut state = self.state.lock();
        state.user_count -= 1;
        if let Some(file) = state.files.get_mut(&key) {
            file.user_count -= 1;
        }
    }

    /// Whether the file `key` exists, or would replace only files that nothing needs.
    pub fn has_spare_room(&self, key: u128, size_bytes: u64) -> bool {
        let state = &mut *self.state.lock();
        if state.files.contains_key(&key) {
            return true;
        }
        let is_full = |used_bytes| used_bytes + size_bytes > self.capacity_bytes;
        if is_full(state.used_bytes) {
            self.remove_unused_files(state, |file, bytes| is_full(bytes) && !file.has_object());
        }
        !is_full(state.used_bytes)
    }

    /// Keeps the file `key` while `object` is alive, unless a pin needs its room.
    pub fn link_object(&self, key: u128, object: Weak<()>) {
        if let Some(file) = self.state.lock().files.get_mut(&key) {
            file.object = object;
        }
    }

    /// Removes the files that nothing has used since the last call.
    pub fn remove_idle_files(&self) {
        self.remove_unused_files(&mut self.state.lock(), |file, _| {
            !file.has_object() && std::mem::replace(&mut file.is_idle, true)
        });
    }

    fn enforce_capacity(&self, state: &mut State) {
        for has_object in [false, true] {
            if state.used_bytes > self.capacity_bytes {
                self.remove_unused_files(state, |file, used_bytes| {
                    used_bytes > self.capacity_bytes && file.has_object() == has_object
                });
            }
        }
    }

    /// `is_removed` receives each unused file, and the current size of all files.
    fn remove_unused_files(
        &self,
        state: &mut State,
        is_removed: impl Fn(&mut LocalFile, u64) -> bool,
    ) {
        state.files.retain(|&key, file| {
            let is_removed = file.user_count == 0 && is_removed(file, state.used_bytes);
            if is_removed {
                state.used_bytes -= file.size_bytes;
                // The file does not exist if its creation failed.
                let _ = fs::remove_file(self.get_path(key));
            }
            !is_removed
        });
    }

    fn adopt_files(&self) -> io::Result<()> {
        let mut builder = DirBuilder::new();
        builder.recursive(true).mode(0o700);
        builder.create(&self.directory)?;
        let mut state = self.state.lock();
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let stem = path.file_stem().unwrap_or_default().to_string_lossy();
            // Any other file belongs to the user, and must never be removed.
            if let Ok(key) = u128::from_str_radix(&stem, 16)
                && path == self.get_path(key)
            {
                match File::open(&path).and_then(|file| file.metadata()) {
                    Ok(metadata) => {
                        state.used_bytes += metadata.len();
                        state.files.entry(key).or_default().size_bytes = metadata.len();
                    }
                    Err(error) => {
                        let is_removed = fs::remove_file(&path).is_ok();
                        let path = path.display();
                        tracing::warn!(%path, %error, is_removed, "a file of --cache-dir is unreadable");
                    }
                }
            }
        }
        self.enforce_capacity(&mut state);
        Ok(())
    }
}
