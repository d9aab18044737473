//! Divides a long scan among threads.

use stagedex_core::{Result, inherit_job, split_by_bytes};

/// A thread is started only for this much work, in nanoseconds.
const MIN_THREAD_NANOSECONDS: u64 = 2_000_000;

/// Splits `items` into at most `thread_count` consecutive chunks of similar duration, and returns
/// the result of `scan_chunk` for each. New threads inherit the priority and the job of the calling one.
pub fn scan_in_parallel<T: Sync, R: Send>(
    items: &[T],
    thread_count: usize,
    estimate_nanoseconds: impl Fn(&T) -> f64,
    scan_chunk: impl Fn(&[T]) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let get_cost = |item: &T| estimate_nanoseconds(item) as u64;
    let mean_cost = items.iter().map(get_cost).sum::<u64>() / thread_count.max(1) as u64;
    // Every chunk but the last then exceeds the mean.
    let max_cost = mean_cost + items.iter().map(get_cost).max().unwrap_or(0);
    let mut chunks = split_by_bytes(items, max_cost.max(MIN_THREAD_NANOSECONDS), get_cost);
    let first_chunk = chunks.next();
    let scan_chunk = &scan_chunk;
    std::thread::scope(|scope| {
        let threads: Vec<_> = chunks
            .map(|chunk| scope.spawn(inherit_job(move || scan_chunk(chunk))))
            .collect();
        let results = threads.into_iter().map(|thread| {
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        first_chunk
            .map(scan_chunk)
            .into_iter()
            .chain(results)
            .collect()
    })
}
