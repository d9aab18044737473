use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, RwLock};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stagedex_cache::{Cache, CacheOptions, Medium, Object, Pin, StoreAccess};
use stagedex_core::{
    BUFFER_ALIGNMENT, Cancellation, Error, ErrorKind, FileRef, FileSource, MemoryFiles,
    RangeRequest, Result,
};

const BLOCK_BYTES: u64 = 64 << 10;
const BLOCKED_PATH: &str = "blocked";

#[derive(Default)]
struct CountingStore {
    files: MemoryFiles,
    request_count: AtomicUsize,
    /// While it is locked for writing, reads of [`BLOCKED_PATH`] wait.
    read_lock: RwLock<()>,
}

impl FileSource for CountingStore {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        self.request_count.fetch_add(requests.len(), Relaxed);
        std::thread::yield_now();
        if requests.iter().any(|(file, _)| &*file.path == BLOCKED_PATH) {
            drop(self.read_lock.read());
        }
        self.files.read_ranges(requests)
    }
}

impl CountingStore {
    fn add_file(&self, path: &str, length: u64) -> FileRef {
        let mut content = vec![0; length as usize];
        StdRng::seed_from_u64(length).fill(&mut content[..]);
        self.files.insert(path, &[content.into()])
    }

    fn open_cache(self: &Arc<Self>, memory_bytes: u64, disk: Option<(&Path, u64)>) -> Cache {
        let disk = disk.map(|(directory, capacity_bytes)| (directory.into(), capacity_bytes));
        Cache::open(self.clone(), CacheOptions { memory_bytes, disk }).unwrap()
    }

    fn take_request_count(&self) -> usize {
        self.request_count.swap(0, Relaxed)
    }
}

fn read_file(cache: &Cache, access: StoreAccess, file: &FileRef) -> Result<Bytes> {
    let cancellation = Cancellation::default();
    cache.create_reader(access, &cancellation).read_file(file)
}

fn is_cached(cache: &Cache, file: &FileRef) -> bool {
    let result = read_file(cache, StoreAccess::Forbidden, file);
    let result = result.inspect_err(|error| assert_eq!(error.kind, ErrorKind::NotCached));
    result.is_ok()
}

fn pin_file(cache: &Cache, file: &FileRef, medium: Medium) -> Pin {
    let range = 0..file.content_length;
    let pin = cache.pin_ranges(file, &[range], medium, &Cancellation::default());
    pin.unwrap()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = directory.read_dir().unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn warm_read_makes_no_request_and_no_copy() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", 3 * BLOCK_BYTES);
    let (cache, cancellation) = (store.open_cache(1 << 30, None), Cancellation::default());
    assert!(!is_cached(&cache, &file));
    let whole = read_file(&cache, StoreAccess::Cached, &file).unwrap();
    let reader = cache.create_reader(StoreAccess::Forbidden, &cancellation);
    let part = reader.read_range(&file, 100..BLOCK_BYTES + 5).unwrap();
    assert_eq!(part.as_ptr(), whole[100..].as_ptr());
    assert_eq!(store.take_request_count(), 1);
}

#[test]
fn pinned_content_is_evicted_only_after_its_pin_is_dropped() {
    let store = Arc::new(CountingStore::default());
    let files = ["a", "b", "c"].map(|path| store.add_file(path, BLOCK_BYTES));
    let cache = store.open_cache(5 * BLOCK_BYTES / 2, None);
    let read_other_files = || {
        for file in files[1..].iter().cycle().take(6) {
            read_file(&cache, StoreAccess::Cached, file).unwrap();
            assert!(cache.get_statistics().memory_bytes <= 5 * BLOCK_BYTES / 2);
        }
    };
    read_other_files();
    let pin = pin_file(&cache, &files[0], Medium::Memory);
    read_other_files();
    assert!(is_cached(&cache, &files[0]));
    drop(pin);
    assert!(is_cached(&cache, &files[0]));
    read_other_files();
    assert!(!is_cached(&cache, &files[0]));
}

#[test]
fn idle_content_is_freed_unless_it_is_pinned() {
    let store = Arc::new(CountingStore::default());
    let files = ["a", "b", "c", "d"].map(|path| store.add_file(path, 100));
    let [pinned, used, idle, on_disk] = &files;
    let directory = tempfile::tempdir().unwrap();
    let cache = store.open_cache(1 << 30, Some((directory.path(), 1 << 30)));
    let _pin = pin_file(&cache, pinned, Medium::Memory);
    drop(pin_file(&cache, on_disk, Medium::Disk));
    read_file(&cache, StoreAccess::Cached, idle).unwrap();
    for _ in 0..2 {
        read_file(&cache, StoreAccess::Cached, used).unwrap();
        cache.evict_idle_content();
    }
    let actual = files.map(|file| is_cached(&cache, &file));
    assert_eq!(actual, [true, true, false, false]);
    assert!(list_files(directory.path()).is_empty());
}

#[test]
fn concurrent_misses_and_ranges_of_one_block_share_a_request() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", 2 * BLOCK_BYTES);
    let (cache, cancellation) = (store.open_cache(1 << 30, None), Cancellation::default());
    let reader = cache.create_reader(StoreAccess::Cached, &cancellation);
    let requests = Vec::from_iter((0..1000).map(|index| (&file, index * 128..index * 128 + 8)));
    let expected = store.files.read_ranges(&requests);
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| assert_eq!(reader.read_ranges(&requests), expected));
        }
    });
    assert_eq!(store.take_request_count(), 2);
}

#[test]
fn read_keeps_the_blocks_that_it_shares_with_the_creation_of_an_object() {
    for access in [StoreAccess::Cached, StoreAccess::Uncached] {
        let store = Arc::new(CountingStore::default());
        let [file, blocked_file] = ["a", BLOCKED_PATH].map(|it| store.add_file(it, BLOCK_BYTES));
        let cache = store.open_cache(1 << 30, None);
        let wait_for_requests = |count| {
            while store.request_count.load(Relaxed) < count {
                std::thread::yield_now();
            }
        };
        std::thread::scope(|scope| {
            let _guard = store.read_lock.write().unwrap();
            scope.spawn(|| read_file(&cache, StoreAccess::Cached, &blocked_file).unwrap());
            wait_for_requests(1);
            // The creation fetches `file`, and holds its block while it waits for `blocked_file`.
            scope.spawn(|| {
                let pin = cache.pin_object(1, &Cancellation::default(), &mut |files| {
                    files.read_ranges(&[(&file, 0..10), (&blocked_file, 0..10)])?;
                    Ok((Arc::new(()), 0))
                });
                drop(pin.unwrap());
            });
            wait_for_requests(2);
            read_file(&cache, access, &file).unwrap();
        });
        assert!(is_cached(&cache, &file), "{access:?}");
        assert_eq!(store.take_request_count(), 2);
        let used_bytes = cache.get_statistics().memory_bytes;
        assert!((2 * BLOCK_BYTES..2 * BLOCK_BYTES + 1000).contains(&used_bytes));
        cache.evict_bytes(used_bytes);
        assert_eq!(cache.get_statistics().memory_bytes, 0);
    }
}

#[test]
fn random_reads_are_correct_and_aligned_on_every_medium() {
    let store = Arc::new(CountingStore::default());
    let lengths = [0, 1000, BLOCK_BYTES, 3 * BLOCK_BYTES + 7, 9 << 20];
    let files = lengths.map(|length| store.add_file(&length.to_string(), length));
    let (directory, cancellation) = (tempfile::tempdir().unwrap(), Cancellation::default());
    for medium in [None, Some(Medium::Memory), Some(Medium::Disk)] {
        let cache = store.open_cache(4 * BLOCK_BYTES, Some((directory.path(), 1 << 30)));
        let pin_end = |file: &FileRef| {
            let range = file.content_length / 7..file.content_length;
            Some(cache.pin_ranges(file, &[range], medium?, &cancellation))
        };
        let pins: Result<Vec<_>> = files.iter().filter_map(pin_end).collect();
        let check_reads = |seed, access| {
            let mut random = StdRng::seed_from_u64(seed);
            for _ in 0..100 {
                let requests = [(); 3].map(|()| {
                    let file = &files[random.random_range(0..files.len())];
                    let start = random.random_range(0..=file.content_length);
                    let end =
                        start + (random.random_range(0..1 << 19) >> random.random_range(0..19));
                    (file, start..end.min(file.content_length))
                });
                let reader = cache.create_reader(access, &cancellation);
                let buffers = reader.read_ranges(&requests).unwrap();
                assert!(buffers == store.files.read_ranges(&requests).unwrap());
                for (buffer, (_, range)) in buffers.iter().zip(&requests) {
                    let base = buffer.as_ptr().addr().wrapping_sub(range.start as usize);
                    assert!(range.is_empty() || base % BUFFER_ALIGNMENT == 0);
                }
            }
        };
        std::thread::scope(|scope| {
            for seed in 0..2 {
                scope.spawn(move || check_reads(seed, StoreAccess::Cached));
                scope.spawn(move || check_reads(seed, StoreAccess::Uncached));
            }
        });
        drop(pins.unwrap());
        assert!(cache.get_statistics().memory_bytes <= 4 * BLOCK_BYTES);
    }
}

#[test]
fn disk_content_survives_a_restart_and_damage_is_repaired() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", BLOCK_BYTES + 10);
    let directory = tempfile::tempdir().unwrap();
    let read_after_restart = || {
        let cache = store.open_cache(0, Some((directory.path(), 1 << 30)));
        let _pin = pin_file(&cache, &file, Medium::Disk);
        let content = read_file(&cache, StoreAccess::Cached, &file);
        assert!(content == store.files.read_file(&file));
        store.take_request_count()
    };
    assert_eq!([read_after_restart(), read_after_restart()], [1, 0]);
    let path = &list_files(directory.path())[0];
    let mut content = std::fs::read(path).unwrap();
    content[3000] ^= 1;
    for damaged_content in [&content[..], &content[..5000], &[]] {
        std::fs::write(path, damaged_content).unwrap();
        assert_eq!([read_after_restart(), read_after_restart()], [1, 0]);
    }
}

#[test]
fn full_disk_removes_only_unpinned_files_of_the_cache() {
    let store = Arc::new(CountingStore::default());
    let files = ["a", "b", "c"].map(|path| store.add_file(path, BLOCK_BYTES));
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("notes.blocks"), "text").unwrap();
    let cache = store.open_cache(0, Some((directory.path(), 5 * BLOCK_BYTES / 2)));
    let _first_pin = pin_file(&cache, &files[0], Medium::Disk);
    drop(pin_file(&cache, &files[1], Medium::Disk));
    let _last_pin = pin_file(&cache, &files[2], Medium::Disk);
    let actual = files.map(|file| is_cached(&cache, &file));
    assert_eq!(actual, [true, false, true]);
    assert_eq!(list_files(directory.path()).len(), 3);
    assert!(directory.path().join("notes.blocks").exists());
}

#[test]
fn disk_content_is_private_to_its_user() {
    let store = Arc::new(CountingStore::default());
    let parent_directory = tempfile::tempdir().unwrap();
    let directory = parent_directory.path().join("cache");
    let cache = store.open_cache(0, Some((&directory, 1 << 30)));
    let _pin = pin_file(&cache, &store.add_file("a", 10), Medium::Disk);
    for path in [&directory, &list_files(&directory)[0]] {
        assert_eq!(path.metadata().unwrap().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn scan_does_not_evict_the_working_set() {
    let store = Arc::new(CountingStore::default());
    let [hot_file, scanned_file] = ["a", "b"].map(|path| store.add_file(path, 2 * BLOCK_BYTES));
    let cache = store.open_cache(3 * BLOCK_BYTES, None);
    read_file(&cache, StoreAccess::Cached, &hot_file).unwrap();
    read_file(&cache, StoreAccess::Uncached, &scanned_file).unwrap();
    assert!(is_cached(&cache, &hot_file));
}

#[test]
fn object_is_created_once_and_its_content_is_charged_once() {
    let store = Arc::new(CountingStore::default());
    let (cache, cancellation) = (store.open_cache(1 << 30, None), Cancellation::default());
    for (key, length) in [(1, 100_000), (2, 5 << 20)] {
        let file = store.add_file(&length.to_string(), length);
        let used_bytes = cache.get_statistics().memory_bytes;
        let create =
            &mut |files: &dyn FileSource| Ok((Arc::new(files.read_file(&file)?) as Object, length));
        let reader = cache.create_reader(StoreAccess::Forbidden, &cancellation);
        let error = reader.get_object(key, create).unwrap_err();
        assert_eq!(error.kind, ErrorKind::NotCached);
        let pin = cache.pin_object(key, &cancellation, create).unwrap();
        let object = reader.get_object(key, create).unwrap();
        assert!(object.downcast_ref() == Some(&store.files.read_file(&file).unwrap()));
        let added_bytes = cache.get_statistics().memory_bytes - used_bytes;
        assert_eq!(added_bytes, pin.count_memory_bytes());
        assert!((length..length + 1000).contains(&added_bytes));
    }
}

#[test]
fn failures_are_not_cached() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", 100);
    store.files.retain(&[]);
    let (cache, cancellation) = (store.open_cache(1 << 20, None), Cancellation::default());
    let reader = cache.create_reader(StoreAccess::Cached, &cancellation);
    let error = reader.read_file(&file).unwrap_err();
    assert_eq!(error.kind, ErrorKind::DamagedFile { path: "a".into() });
    store.add_file("a", 100);
    assert_eq!(reader.read_file(&file).unwrap().len(), 100);

    let get_number = |result: Result<u8>| {
        let object = reader.get_object(1, &mut |_| Ok((Arc::new(result.clone()?), 1)));
        object.ok().map(|object| *object.downcast::<u8>().unwrap())
    };
    let results = [Err(Error::unavailable("down")), Ok(7), Ok(8)];
    assert_eq!(results.map(get_number), [None, Some(7), Some(7)]);
}

#[test]
fn file_of_an_object_is_kept_for_a_restart_until_a_pin_needs_its_room() {
    let store = Arc::new(CountingStore::default());
    let [file, other_file] = ["a", "b"].map(|path| store.add_file(path, 3 << 20));
    let directory = tempfile::tempdir().unwrap();
    let open_after_restart = |pins_other_file: bool| {
        let cache = store.open_cache(1 << 30, Some((directory.path(), 4 << 20)));
        let create = &mut |files: &dyn FileSource| {
            assert!(files.read_file(&file) == store.files.read_file(&file));
            Ok((Arc::new(()) as Object, 0))
        };
        store.take_request_count();
        let _pin = cache
            .pin_object(1, &Cancellation::default(), create)
            .unwrap();
        let request_count = store.take_request_count();
        (0..2).for_each(|_| cache.evict_idle_content());
        if pins_other_file {
            drop(pin_file(&cache, &other_file, Medium::Disk));
        }
        request_count
    };
    assert_eq!([false, true, false].map(open_after_restart), [1, 0, 1]);
}

#[test]
fn unfinished_loads_together_evict_what_they_need() {
    let store = Arc::new(CountingStore::default());
    let files = ["a", "b", "c", "d"].map(|path| store.add_file(path, 2 << 20));
    let cache = store.open_cache(5 << 20, None);
    let (old_files, new_files) = files.split_at(2);
    for file in old_files {
        drop(pin_file(&cache, file, Medium::Memory));
    }
    let pin = cache.pin_object(1, &Cancellation::default(), &mut |source| {
        let contents = [
            source.read_file(&new_files[0])?,
            source.read_file(&new_files[1])?,
        ];
        assert!(!old_files.iter().any(|file| is_cached(&cache, file)));
        Ok((Arc::new(contents), 4 << 20))
    });
    assert_eq!(
        cache.get_statistics().memory_bytes,
        pin.unwrap().count_memory_bytes()
    );
}

#[test]
fn provided_content_serves_loads_and_is_freed_with_its_pin() {
    let (store, directory) = (
        Arc::new(CountingStore::default()),
        tempfile::tempdir().unwrap(),
    );
    let file = store.add_file("a", 8 * BLOCK_BYTES);
    let content = store.files.read_file(&file).unwrap();
    assert!(
        store
            .open_cache(BLOCK_BYTES, None)
            .pin_content(&file, content.clone())
            .is_none()
    );
    for medium in [Medium::Memory, Medium::Disk] {
        let cache = store.open_cache(1 << 30, Some((directory.path(), 1 << 30)));
        let (range, cancellation) = (1000..400_000, Cancellation::default());
        let provided = cache.pin_content(&file, content.clone());
        let pin = cache
            .pin_ranges(&file, std::slice::from_ref(&range), medium, &cancellation)
            .unwrap();
        drop(provided);
        let reader = cache.create_reader(StoreAccess::Forbidden, &cancellation);
        assert_eq!(
            reader.read_range(&file, range).unwrap(),
            content[1000..400_000]
        );
        assert_eq!(
            cache.get_statistics().memory_bytes,
            pin.count_memory_bytes()
        );
    }
    assert_eq!(store.take_request_count(), 0);
}

#[test]
fn inserted_object_needs_no_store_access_and_can_be_evicted() {
    let cache = Arc::new(CountingStore::default()).open_cache(3000, None);
    let cancellation = Cancellation::default();
    let reader = cache.create_reader(StoreAccess::Forbidden, &cancellation);
    for key in 0..3 {
        reader.insert_object(key, Arc::new(()), 1000);
    }
    assert_eq!(
        [0, 1, 2].map(|key| reader.find_object(key).is_some()),
        [false, true, true]
    );
}

#[test]
fn prefetch_reads_the_store_but_not_the_local_disk() {
    let (store, directory) = (
        Arc::new(CountingStore::default()),
        tempfile::tempdir().unwrap(),
    );
    let files = ["a", "b"].map(|path| store.add_file(path, BLOCK_BYTES));
    let cache = store.open_cache(1 << 30, Some((directory.path(), 1 << 30)));
    let (_pin, cancellation) = (
        pin_file(&cache, &files[0], Medium::Disk),
        Cancellation::default(),
    );
    let reader = cache.create_reader(StoreAccess::Cached, &cancellation);
    reader
        .prefetch_ranges(&files.each_ref().map(|file| (file, 0..BLOCK_BYTES)))
        .unwrap();
    assert!(is_cached(&cache, &files[1]));
    assert_eq!(cache.get_statistics().disk_read_bytes, 0);
}

#[test]
fn object_is_downloaded_once_if_its_copy_cannot_be_written() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", 3 << 20);
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("cache");
    let cache = store.open_cache(1 << 30, Some((&directory, 1 << 30)));
    std::fs::remove_dir_all(&directory).unwrap();
    let create = &mut |files: &dyn FileSource| {
        assert!(files.read_file(&file) == store.files.read_file(&file));
        Ok((Arc::new(()) as Object, 0))
    };
    drop(
        cache
            .pin_object(1, &Cancellation::default(), create)
            .unwrap(),
    );
    assert_eq!(store.take_request_count(), 1);
}

#[test]
fn interrupted_download_of_an_object_fails_and_leaves_no_usable_copy() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", 3 << 20);
    let directory = tempfile::tempdir().unwrap();
    let cache = store.open_cache(1 << 30, Some((directory.path(), 1 << 30)));
    cache.limit_load_steps(1 << 20);
    let create = &mut |files: &dyn FileSource| {
        assert!(files.read_file(&file)? == store.files.read_file(&file)?);
        Ok((Arc::new(()) as Object, 0))
    };
    let counted_store = store.clone();
    let fail_third_step =
        Cancellation::new(move || match counted_store.request_count.load(Relaxed) {
            ..2 => Ok(()),
            _ => Err(Error::internal("injected failure")),
        });
    let error = cache.pin_object(1, &fail_third_step, create).err().unwrap();
    assert_eq!(error.kind, ErrorKind::Internal);
    assert_eq!(store.take_request_count(), 2);
    drop(
        cache
            .pin_object(1, &Cancellation::default(), create)
            .unwrap(),
    );
    assert_eq!(store.take_request_count(), 3);
}
