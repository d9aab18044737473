use std::os::unix::fs::MetadataExt;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use futures::FutureExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stagedex_core::{BUFFER_ALIGNMENT, Error, ErrorKind, MemoryFiles, RangeRequest};

use super::sparse_file::BLOCK_BYTES;
use super::*;

#[derive(Default)]
struct CountingStore {
    files: MemoryFiles,
    request_count: AtomicUsize,
}

impl FileSource for CountingStore {
    fn read_ranges(&self, requests: &[RangeRequest<'_>]) -> Result<Vec<Bytes>> {
        self.request_count.fetch_add(requests.len(), Relaxed);
        std::thread::yield_now();
        self.files.read_ranges(requests)
    }
}

impl CountingStore {
    fn add_file(&self, path: &str, length: u64) -> FileRef {
        let mut content = vec![0; length as usize];
        StdRng::seed_from_u64(length).fill(&mut content[..]);
        self.files.insert(path, &[content.into()])
    }
}

#[test]
fn warm_read_makes_no_request_and_no_copy() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", 3 * BLOCK_BYTES);
    let cache = Cache::new(store.clone(), 1 << 30, None).unwrap();
    let whole = cache.read_file(&file).unwrap();
    let part = cache.read_range(&file, 100..BLOCK_BYTES + 5).unwrap();
    assert_eq!(part.as_ptr(), whole[100..].as_ptr());
    assert_eq!(store.request_count.load(Relaxed), 1);
}

#[test]
fn index_files_displace_rows_and_rows_do_not_displace_them() {
    let store = Arc::new(CountingStore::default());
    let [index, first_rows, second_rows] = ["a", "b", "c"].map(|p| store.add_file(p, BLOCK_BYTES));
    let cache = Cache::new(store.clone(), 5 * BLOCK_BYTES / 2, None).unwrap();
    let read_rows = || [&first_rows, &second_rows].map(|file| cache.read_file(file).unwrap().len());
    read_rows();
    assert!(cache.prefetch_into_memory(&index, &|| BLOCK_BYTES).unwrap());
    std::thread::sleep(Duration::from_millis(50));
    read_rows();
    assert!(cache.is_file_in_memory(&index));
}

#[test]
fn waiter_resumes_when_a_creation_ends_in_any_way() {
    let cache = &Cache::new(Arc::new(CountingStore::default()), 1 << 20, None).unwrap();
    for result in [Err(Error::internal("test")), Ok((7, 0))] {
        assert_eq!(cache.wait_for_creation(1).now_or_never(), Some(false));
        let barrier = &std::sync::Barrier::new(2);
        let create = move || {
            barrier.wait();
            barrier.wait();
            result
        };
        std::thread::scope(|scope| {
            scope.spawn(|| cache.get_object::<u32>(1, create));
            barrier.wait();
            let mut waiter = std::pin::pin!(cache.wait_for_creation(1));
            let early_result = waiter.as_mut().now_or_never();
            barrier.wait();
            assert_eq!(early_result, None);
            assert!(pollster::block_on(waiter));
        });
    }
    assert_eq!(cache.find_object(1), Some(Arc::new(7_u32)));
}

#[test]
fn idle_entries_are_freed_unless_their_file_is_kept() {
    const IDLE_TIME: Duration = Duration::from_millis(100);
    let store = Arc::new(CountingStore::default());
    let [served, superseded] = ["a", "b"].map(|path| store.add_file(path, BLOCK_BYTES));
    let cache = Cache::new(store.clone(), 1 << 30, None).unwrap();
    let open_file = |file| drop(cache.open_file(file, || cache.read_file(file)).unwrap());
    open_file(&served);
    let served_bytes = cache.get_statistics().memory_bytes;
    open_file(&superseded);
    cache.evict_idle(Duration::from_hours(1), []);
    assert!(cache.has_file(&superseded));

    std::thread::sleep(IDLE_TIME * 2);
    cache.evict_idle(IDLE_TIME, [&served]);
    assert!(cache.has_file(&served) && !cache.has_file(&superseded));
    assert_eq!(cache.get_statistics().memory_bytes, served_bytes);
}

#[test]
fn concurrent_misses_share_one_request() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", 2 * BLOCK_BYTES);
    let cache = Cache::new(store.clone(), 1 << 30, None).unwrap();
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| cache.read_range(&file, 5..50).unwrap());
        }
    });
    assert_eq!(store.request_count.load(Relaxed), 1);
}

#[test]
fn small_ranges_that_bypass_memory_share_their_block() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", 2 * BLOCK_BYTES);
    let directory = tempfile::tempdir().unwrap();
    let disk = Some((directory.path(), 1 << 20));
    let cache = Cache::new(store.clone(), BLOCK_BYTES / 2, disk).unwrap();
    let requests = Vec::from_iter(
        (0..1000)
            .rev()
            .map(|index| (&file, index * 128..index * 128 + 8)),
    );
    assert_eq!(
        cache.read_ranges(&requests),
        store.files.read_ranges(&requests)
    );
    assert_eq!(store.request_count.load(Relaxed), 2);
}

#[test]
fn random_reads_of_files_larger_than_the_cache_are_right_and_bounded() {
    let store = Arc::new(CountingStore::default());
    let lengths = [0, 1000, BLOCK_BYTES, 3 * BLOCK_BYTES + 7, 9 * BLOCK_BYTES];
    let files = lengths.map(|length| store.add_file(&length.to_string(), length));
    let directory = tempfile::tempdir().unwrap();
    let capacity = 4 * BLOCK_BYTES;
    for disk in [None, Some((directory.path(), 2 * capacity))] {
        let cache = Cache::new(store.clone(), capacity, disk).unwrap();
        let check_reads = |seed| {
            let mut random = StdRng::seed_from_u64(seed);
            for _ in 0..100 {
                let requests = [(); 3].map(|()| {
                    let file = &files[random.random_range(0..files.len())];
                    let start = random.random_range(0..=file.content_length);
                    (
                        file,
                        start..random.random_range(start..=file.content_length),
                    )
                });
                let buffers = cache.read_ranges(&requests).unwrap();
                assert!(buffers == store.files.read_ranges(&requests).unwrap());
                for (buffer, (_, range)) in buffers.iter().zip(&requests) {
                    let base = buffer.as_ptr().addr().wrapping_sub(range.start as usize);
                    assert_eq!(base % BUFFER_ALIGNMENT, 0);
                }
                let statistics = cache.get_statistics();
                assert!(statistics.memory_bytes <= capacity, "{statistics:?}");
                assert!(statistics.disk_bytes <= 2 * capacity, "{statistics:?}");
            }
        };
        std::thread::scope(|scope| {
            for seed in 0..4 {
                scope.spawn(move || check_reads(seed));
            }
        });
    }
}

#[test]
fn disk_tier_survives_a_restart_and_refetches_damaged_entries() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", BLOCK_BYTES + 10);
    let directory = tempfile::tempdir().unwrap();
    let read_after_restart = || {
        let cache = Cache::new(store.clone(), 1 << 30, Some((directory.path(), 1 << 30))).unwrap();
        assert!(cache.read_file(&file).unwrap() == store.files.read_file(&file).unwrap());
        cache.disk.as_ref().unwrap().wait_for_writes();
        store.request_count.swap(0, Relaxed)
    };
    assert_eq!([read_after_restart(), read_after_restart()], [1, 0]);
    let path = directory
        .path()
        .read_dir()
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let mut content = std::fs::read(&path).unwrap();
    *content.last_mut().unwrap() ^= 1;
    for damaged_content in [&content[..], &content[..5000], &[]] {
        std::fs::write(&path, damaged_content).unwrap();
        assert_eq!([read_after_restart(), read_after_restart()], [1, 0]);
    }
}

#[test]
fn disk_tier_is_private_to_its_user() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", 10);
    let parent_directory = tempfile::tempdir().unwrap();
    let directory = parent_directory.path().join("cache");
    let cache = Cache::new(store, 1 << 30, Some((&directory, 1 << 30))).unwrap();
    cache.read_file(&file).unwrap();
    cache.disk.as_ref().unwrap().wait_for_writes();
    let entry = directory.read_dir().unwrap().next().unwrap().unwrap();
    for path in [directory, entry.path()] {
        assert_eq!(path.metadata().unwrap().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn scan_does_not_evict_the_working_set() {
    let store = Arc::new(CountingStore::default());
    let hot_file = store.add_file("hot", 2 * BLOCK_BYTES);
    let scanned_file = store.add_file("scanned", 2 * BLOCK_BYTES);
    let cache = Cache::new(store.clone(), 3 * BLOCK_BYTES, None).unwrap();
    assert!(
        cache
            .prefetch_into_memory(&hot_file, &|| BLOCK_BYTES)
            .unwrap()
    );
    let scan = [(&scanned_file, 0..scanned_file.content_length)];
    cache
        .read_with_admission(&scan, Admission::IfIdleSpace)
        .unwrap();
    store.request_count.store(0, Relaxed);
    cache.read_file(&hot_file).unwrap();
    assert_eq!(store.request_count.load(Relaxed), 0);
}

#[test]
fn failures_are_not_cached() {
    let store = Arc::new(CountingStore::default());
    let file = store.add_file("a", 100);
    store.files.retain(&[]);
    let cache = Cache::new(store.clone(), 1 << 20, None).unwrap();
    let error = cache.read_file(&file).unwrap_err();
    assert_eq!(error.kind, ErrorKind::DamagedFile { path: "a".into() });
    store.add_file("a", 100);
    assert_eq!(cache.read_file(&file).unwrap().len(), 100);

    assert!(
        cache
            .get_object::<u8>(1, || Err(Error::unavailable("down")))
            .is_err()
    );
    assert_eq!(*cache.get_object(1, || Ok((7_u8, 1))).unwrap(), 7);
    assert_eq!(*cache.get_object(1, || Ok((8_u8, 1))).unwrap(), 7);
}
