//! The memory pool, against an independent allocator that counts every byte of the process. Each
//! test therefore holds `ALLOCATOR_LOCK`.

use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use peak_alloc::PeakAlloc;
use rand::prelude::*;
use stagedex_core::memory::{self, CountingAllocator, ExternalAllocation, MemoryPool};
use stagedex_core::{Cancellation, ErrorKind, Result};

#[global_allocator]
static ALLOCATOR: CountingAllocator<PeakAlloc> = CountingAllocator(PeakAlloc);
static ALLOCATOR_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

const MIB: u64 = 1 << 20;
const LIMIT_BYTES: u64 = 64 * MIB;
const WAIT_TIMEOUT: Duration = Duration::from_secs(600);

fn allocate_reserved(size_bytes: u64) -> Result<Vec<u8>> {
    memory::try_grow(size_bytes)?;
    Ok(black_box(Vec::with_capacity(size_bytes as usize)))
}

/// Grows in small steps, and only checks for cancellation.
fn allocate_unreserved(size_bytes: u64) -> Result<Vec<Vec<u8>>> {
    let allocate_step = |_| {
        Cancellation::default().check()?;
        Ok(black_box(Vec::with_capacity(4096)))
    };
    (0..size_bytes / 4096).map(allocate_step).collect()
}

#[tokio::test]
async fn usage_equals_the_allocated_bytes_after_threads_end() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::default());
    let allocate_buffers = |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let mut buffer = vec![0u8; random.random_range(1..20_000)];
        buffer.resize(random.random_range(1..60_000), 1);
        buffer
    };
    let run_thread = |seed| std::thread::spawn(move || allocate_buffers(seed)).join();
    let mut buffers = Vec::from_iter((0..1000).map(run_thread));
    for _ in 0..2 {
        let expected_bytes = PeakAlloc.current_usage() as u64;
        assert!(pool.get_statistics().used_bytes.abs_diff(expected_bytes) < MIB);
        buffers.clear();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_jobs_all_finish_within_the_limit() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::new(LIMIT_BYTES));
    PeakAlloc.reset_peak_usage();
    let run_attempt = async |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let [first_bytes, second_bytes] = [(); 2].map(|()| random.random_range(0..20 * MIB));
        let first_step = memory::inherit_account(move || allocate_unreserved(first_bytes));
        let _buffers = tokio::task::spawn_blocking(first_step).await.unwrap()?;
        let _buffer = allocate_reserved(second_bytes)?;
        tokio::task::yield_now().await;
        Ok(())
    };
    for round in 0..8u64 {
        let run_job = |seed: u64| pool.run_job(WAIT_TIMEOUT, move || run_attempt(8 * round + seed));
        futures::future::try_join_all((0..8).map(run_job))
            .await
            .unwrap();
    }
    let (statistics, peak_bytes) = (pool.get_statistics(), PeakAlloc.peak_usage() as u64);
    assert!(peak_bytes <= LIMIT_BYTES, "{peak_bytes}");
    assert!(statistics.refusal_count > 0 && statistics.used_bytes < 2 * MIB);
    assert_eq!(statistics.job_bytes, 0);
}

#[tokio::test]
async fn job_that_cannot_fit_alone_is_too_large() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::new(LIMIT_BYTES));
    let attempts: [fn() -> Result<()>; 4] = [
        || allocate_reserved(u64::MAX).map(drop),
        || allocate_unreserved(2 * LIMIT_BYTES).map(drop),
        || memory::receive_bytes(LIMIT_BYTES, || Ok(())),
        || {
            let _mapping = ExternalAllocation::new(LIMIT_BYTES);
            memory::check_growth()
        },
    ];
    for attempt in attempts {
        let result = pool.run_job(WAIT_TIMEOUT, async || attempt()).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::TooLarge);
        assert!(pool.get_statistics().used_bytes < 2 * MIB);
    }
}

#[tokio::test]
async fn stalled_job_delays_only_the_jobs_that_do_not_fit_beside_it() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::new(LIMIT_BYTES));
    let account = pool.create_account();
    let buffer = account.charge_call(|| allocate_reserved(40 * MIB)).unwrap();
    let attempt_count = &AtomicU32::new(0);
    let run_job = |size_mib, timeout| {
        pool.run_job(timeout, move || async move {
            attempt_count.fetch_add(1, Relaxed);
            allocate_unreserved(size_mib * MIB).map(drop)
        })
    };
    assert_eq!(run_job(16, WAIT_TIMEOUT).now_or_never(), Some(Ok(())));
    let error = run_job(30, Duration::ZERO).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Overloaded);
    let mut waiting_job = Box::pin(run_job(30, WAIT_TIMEOUT));
    assert!((&mut waiting_job).now_or_never().is_none());
    assert!(pool.get_statistics().used_bytes < 42 * MIB);
    drop((buffer, account));
    assert_eq!(
        (waiting_job.await, attempt_count.load(Relaxed)),
        (Ok(()), 4)
    );
}

#[tokio::test]
async fn small_job_grows_after_a_large_one_has_filled_the_pool() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::new(LIMIT_BYTES));
    let large_account = pool.create_account();
    let allocate_step = || large_account.charge_call(|| allocate_reserved(MIB / 8).ok());
    let buffers = Vec::from_iter(std::iter::from_fn(allocate_step));
    assert!(buffers.len() > 8 * 60);
    let small_account = pool.create_account();
    assert!(small_account.charge_call(|| allocate_reserved(MIB)).is_ok());
}

#[tokio::test]
async fn guarantee_is_kept_from_other_jobs_and_counted_once() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::new(LIMIT_BYTES));
    let account = pool.reserve_account(40 * MIB).await;
    let has_room = |size_mib| pool.create_account().try_grow(size_mib * MIB).is_ok();
    assert_eq!([20, 30].map(has_room), [true, false]);
    let buffers = account
        .charge_call(|| allocate_unreserved(39 * MIB))
        .unwrap();
    assert_eq!([20, 30].map(has_room), [true, false]);
    account.charge_call(|| drop(buffers));
    assert_eq!([20, 30].map(has_room), [true, false]);
    drop(account);
    assert!(has_room(60));
}

#[tokio::test]
async fn cache_is_evicted_only_as_far_as_a_job_needs() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::new(LIMIT_BYTES));
    let cache = Arc::new(Mutex::new(vec![vec![0u8; MIB as usize]; 50]));
    let entries = cache.clone();
    pool.add_reclaimer(move |missing_bytes| {
        entries.lock().drain(..missing_bytes.div_ceil(MIB) as usize);
    });
    let job = pool.run_job(WAIT_TIMEOUT, async || allocate_unreserved(30 * MIB));
    assert!(job.await.is_ok());
    assert!((27..=32).contains(&cache.lock().len()));
    assert_eq!(pool.get_statistics().refusal_count, 0);
}

#[tokio::test]
async fn overhead_evicts_the_cache_and_limits_jobs_until_it_ends() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::new(LIMIT_BYTES));
    let cache = Arc::new(Mutex::new(vec![vec![0u8; MIB as usize]; 50]));
    let entries = cache.clone();
    pool.add_reclaimer(move |missing_bytes| {
        let mut entries = entries.lock();
        let length = entries
            .len()
            .saturating_sub(missing_bytes.div_ceil(MIB) as usize);
        entries.truncate(length);
    });
    pool.record_overhead(30 * MIB);
    assert!((30..=34).contains(&cache.lock().len()));
    let has_room = |size_mib| pool.create_account().try_grow(size_mib * MIB).is_ok();
    assert_eq!([20, 40].map(has_room), [true, false]);
    let job = pool.run_job(Duration::ZERO, async || allocate_reserved(40 * MIB));
    assert_eq!(job.await.unwrap_err().kind, ErrorKind::Overloaded);
    pool.record_overhead(0);
    assert!(has_room(40));
}

#[tokio::test]
async fn job_that_fits_without_another_job_and_the_overhead_is_not_too_large() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::new(LIMIT_BYTES));
    let account = pool.create_account();
    let _buffer = account.charge_call(|| allocate_reserved(10 * MIB)).unwrap();
    pool.record_overhead(10 * MIB);
    // The first lacks more than either of the two takes.
    for (size_mib, expected_kind) in [(58, ErrorKind::Overloaded), (64, ErrorKind::TooLarge)] {
        let job = pool.run_job(Duration::ZERO, async || allocate_reserved(size_mib * MIB));
        assert_eq!(job.await.unwrap_err().kind, expected_kind);
    }
}

#[tokio::test]
async fn job_without_a_wait_timeout_waits_for_the_overhead_but_not_for_another_job() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::new(LIMIT_BYTES));
    let start_attempt = async || allocate_reserved(40 * MIB).map(drop);
    let run_job = || pool.run_job_with_timeouts(Duration::ZERO, WAIT_TIMEOUT, start_attempt);
    pool.record_overhead(30 * MIB);
    let mut waiting_job = Box::pin(run_job());
    assert!((&mut waiting_job).now_or_never().is_none());
    pool.record_overhead(0);
    assert_eq!(waiting_job.await, Ok(()));

    let account = pool.create_account();
    let _buffer = account.charge_call(|| allocate_reserved(30 * MIB)).unwrap();
    let result = tokio::time::timeout(WAIT_TIMEOUT / 2, run_job()).await;
    assert_eq!(result.unwrap().unwrap_err().kind, ErrorKind::Overloaded);
}

#[tokio::test]
async fn waiting_job_has_priority_over_later_large_jobs_until_its_claim_expires() {
    let (_guard, pool) = (ALLOCATOR_LOCK.lock().await, MemoryPool::new(LIMIT_BYTES));
    let earlier_account = pool.create_account();
    let buffer = earlier_account.charge_call(|| allocate_reserved(45 * MIB));
    let start_time = Instant::now();
    let start_attempt = async || allocate_reserved(20 * MIB).map(drop);
    let mut waiting_job = Box::pin(pool.run_job(WAIT_TIMEOUT, start_attempt));
    // The claim expires only while the job is polled.
    assert!((&mut waiting_job).now_or_never().is_none());
    let max_claim_duration = start_time.elapsed();

    let grow_later_job = |size_mib| pool.create_account().try_grow(size_mib * MIB);
    assert_eq!(grow_later_job(8).unwrap_err().kind, ErrorKind::Overloaded);
    assert!(pool.reserve_account(8 * MIB).now_or_never().is_none());
    assert_eq!(grow_later_job(2), Ok(()));
    assert_eq!(earlier_account.try_grow(MIB), Ok(()));

    tokio::time::sleep(max_claim_duration + Duration::from_millis(10)).await;
    assert!((&mut waiting_job).now_or_never().is_none());
    assert_eq!(grow_later_job(8), Ok(()));
    drop((buffer, earlier_account));
    assert_eq!(waiting_job.await, Ok(()));
}
