//! Divides a query node's memory and local disk.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use stagedex_cache::CacheOptions;
use stagedex_core::memory::MemoryPool;
use stagedex_core::{Error, ErrorKind};
use stagedex_rows::DecoderDemand;

/// The memory outside the cache, unless `--memory-limit` is below twice or above nine times this.
const USUAL_WORKING_BYTES: u64 = 1 << 30;
/// What the allocator does not count: code, stacks, and the partly used pages of each thread.
const PROCESS_BYTES: u64 = 112 << 20;
/// Rounded sizes and the gaps between allocations take a further fraction of the limit.
const FRAGMENTATION_DIVISOR: u64 = 32;
/// The part of those two that stays free for the growth between two checks: a size, plus a fraction of the limit.
const MIN_MARGIN_BYTES: u64 = 24 << 20;
const MARGIN_DIVISOR: u64 = 128;
const MIN_WORKING_BYTES: u64 = 512 << 20;
const MIN_MEMORY_LIMIT: ByteSize = ByteSize(MIN_WORKING_BYTES + (64 << 20));
const RESIDENT_SIZE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// How long the allocator keeps freed memory while there is room. Faulting it in again stalls queries.
const RETENTION_TIME: Duration = Duration::from_secs(15);
/// The memory of the machine that no `--cache-size` takes.
const RESERVED_BYTES: u64 = 2 << 30;

#[derive(Debug, Default, clap::Args)]
pub(super) struct QueryMemoryArgs {
    /// A directory on local disk for what queries read by ranges. It survives restarts [default: memory only]
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// The most data that the node caches [default: half of the memory, and half of the file system of --cache-dir]
    #[arg(long, value_name = "SIZE")]
    cache_size: Option<ByteSize>,
    /// The limit on the memory of the whole process, at least 576MiB [default: the memory cache's size, plus the larger of 1GiB and an eighth of it]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory_limit)]
    memory_limit: Option<ByteSize>,
}

pub(super) struct MemoryPlan {
    pub cache: CacheOptions,
    /// For everything but the cache: running queries, loads, uploads and responses.
    pub working_bytes: u64,
}

impl MemoryPlan {
    pub fn get_limit_bytes(&self) -> u64 {
        self.cache.memory_bytes + self.working_bytes
    }

    pub fn create_pool(&self) -> MemoryPool {
        let limit_bytes = self.get_limit_bytes();
        MemoryPool::new(limit_bytes - PROCESS_BYTES - limit_bytes / FRAGMENTATION_DIVISOR)
    }

    /// Returns the memory for which writes choose their fragment size and their parallelism.
    pub fn get_write_bytes(&self) -> u64 {
        (self.working_bytes - PROCESS_BYTES) / 5 * 2
    }

    /// Disables huge pages if `working_bytes` is below [`USUAL_WORKING_BYTES`]. With them, the heap of
    /// each thread has 2 MiB more resident, which the 88 load threads alone raise above [`PROCESS_BYTES`].
    pub fn select_page_size(&self) {
        if self.working_bytes < USUAL_WORKING_BYTES {
            crate::system::disable_huge_pages();
            // Otherwise the allocator returns only whole huge pages to the kernel.
            mimalloc::option_set_enabled(mimalloc::sys::mi_option_allow_thp, false);
        }
    }

    /// Refuses inputs whose pages exceed the limit, and starts a thread that keeps freed memory from
    /// filling it. That also charges `pool` for the fragmentation that exceeds its allowance, and ends
    /// with the process.
    pub fn watch_resident_size(&self, pool: MemoryPool) {
        let (limit_bytes, write_bytes) = (self.get_limit_bytes(), self.get_write_bytes());
        stagedex_rows::limit_decoder_memory(move |demand| {
            check_decoder_memory(demand, limit_bytes, write_bytes / 2)
        });
        let max_resident_bytes = self.cache.memory_bytes + self.working_bytes / 2;
        let margin_bytes = MIN_MARGIN_BYTES + limit_bytes / MARGIN_DIVISOR;
        let allowance_bytes = limit_bytes - pool.get_limit_bytes() - margin_bytes;
        std::thread::spawn(move || {
            let mut previous_bytes = 0;
            loop {
                // Memory that is freed during a sample is no overhead, nor is that of a single sample.
                let allocated_bytes = MemoryPool::get_allocated_bytes();
                let resident_bytes =
                    stagedex_worker::limit_retained_memory(max_resident_bytes, RETENTION_TIME);
                let allocated_bytes = allocated_bytes.max(MemoryPool::get_allocated_bytes());
                let overhead_bytes = resident_bytes
                    .unwrap_or(0)
                    .saturating_sub(allocated_bytes + allowance_bytes);
                pool.record_overhead(overhead_bytes.min(previous_bytes));
                previous_bytes = overhead_bytes;
                std::thread::sleep(RESIDENT_SIZE_CHECK_INTERVAL);
            }
        });
    }
}

/// The budget of writes covers a decoder of up to `reserved_bytes`. A larger one may use whatever memory
/// is free, apart from as much as it adds, up to `reserved_bytes`, for the encoder of those rows.
fn check_decoder_memory(
    demand: DecoderDemand,
    limit_bytes: u64,
    reserved_bytes: u64,
) -> stagedex_core::Result<()> {
    let max_bytes =
        limit_bytes.saturating_sub(demand.pending_bytes + reserved_bytes.min(demand.pending_bytes));
    if demand.total_bytes <= reserved_bytes
        || stagedex_worker::measure_allocated_bytes(max_bytes).unwrap_or(0) < max_bytes
    {
        return Ok(());
    }
    let (kind, remedy) = if demand.total_bytes + reserved_bytes + PROCESS_BYTES > limit_bytes {
        (ErrorKind::TooLarge, "raise that limit")
    } else {
        (
            ErrorKind::Overloaded,
            "repeat the request later, raise that limit",
        )
    };
    let message = format!(
        "decoding it takes {} at once, which this node does not have free within its --memory-limit \
         of {}; {remedy}, or write the file with smaller pages or batches, or fewer row groups",
        ByteSize(demand.total_bytes),
        ByteSize(limit_bytes)
    );
    Err(Error::new(kind, message))
}

fn parse_memory_limit(text: &str) -> Result<ByteSize> {
    let limit: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    ensure!(
        limit >= MIN_MEMORY_LIMIT,
        "a query node needs at least {MIN_MEMORY_LIMIT}"
    );
    Ok(limit)
}

impl QueryMemoryArgs {
    pub fn plan_memory(&self, machine_bytes: u64) -> MemoryPlan {
        let cache_size = self.cache_size.map(|size| size.as_u64());
        let limit = self.memory_limit.map(|size| size.as_u64());
        let max_cache_bytes = match limit {
            Some(limit) => {
                limit
                    - (limit / 2)
                        .clamp(MIN_WORKING_BYTES, USUAL_WORKING_BYTES)
                        .max(limit / 9)
            }
            // A disk cache needs the kernel's page cache.
            None if cache_size.is_none() || self.cache_dir.is_some() => machine_bytes / 2,
            None => (machine_bytes / 2).max((machine_bytes / 4 * 3).saturating_sub(RESERVED_BYTES)),
        };
        let memory_bytes = max_cache_bytes.min(cache_size.unwrap_or(u64::MAX));
        let plan_disk = |directory: &PathBuf| {
            let bytes = cache_size.unwrap_or_else(|| measure_file_system(directory) / 2);
            (directory.clone(), bytes)
        };
        MemoryPlan {
            cache: CacheOptions {
                memory_bytes,
                disk: self.cache_dir.as_ref().map(plan_disk),
            },
            working_bytes: match limit {
                Some(limit) => limit - memory_bytes,
                None => USUAL_WORKING_BYTES.max(memory_bytes / 8),
            },
        }
    }
}

/// Returns the bytes that the file system of `directory`, which may not exist yet, can hold.
fn measure_file_system(directory: &Path) -> u64 {
    let mut paths = directory.ancestors().chain([Path::new(".")]);
    let statistics = paths.find_map(|path| rustix::fs::statvfs(path).ok());
    statistics.map_or(0, |it| {
        (it.f_blocks - it.f_bfree + it.f_bavail) * it.f_frsize
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_without_room_for_a_cache_is_refused() {
        assert_eq!(parse_memory_limit("576MiB").unwrap(), ByteSize::mib(576));
        let message = parse_memory_limit("512MiB").unwrap_err().to_string();
        assert!(message.contains("at least 576"), "{message}");
    }

    #[test]
    fn cache_and_working_memory_add_up_to_the_limit() {
        for (cache_size, memory_limit, expected) in [
            (None, None, [16384, 2048]),
            (Some(100), None, [100, 1024]),
            (Some(99_999), None, [22528, 2816]),
            (None, Some(18432), [16384, 2048]),
            (Some(99_999), Some(4096), [3072, 1024]),
            (None, Some(1200), [600, 600]),
            (None, Some(600), [88, 512]),
        ] {
            let args = QueryMemoryArgs {
                cache_size: cache_size.map(ByteSize::mib),
                memory_limit: memory_limit.map(ByteSize::mib),
                ..QueryMemoryArgs::default()
            };
            let plan = args.plan_memory(32 << 30);
            let actual = [plan.cache.memory_bytes, plan.working_bytes];
            assert_eq!(actual.map(|bytes| bytes >> 20), expected);
        }
    }
}
