//! What the steps of one task share: the shards, the readers and the profile.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use stagedex_cache::StoreAccess;
use stagedex_core::{Error, Result};

use crate::collector::ShardRows;
use crate::context::{CacheContext, CachedRows, JobState};
use crate::profile::StepProfile;
use crate::snapshot::{ShardView, Snapshot};
use crate::task::Job;

pub(super) struct TaskContext<'a> {
    pub snapshot: &'a Snapshot,
    pub shard_indexes: &'a [u32],
    pub thread_count: usize,
    pub cache: CacheContext<'a>,
    /// For a few rows, which later queries may need too.
    pub point_rows: CachedRows<'a>,
    /// For scans, which must not displace cached content.
    pub scanned_rows: CachedRows<'a>,
    /// Never reads the store.
    pub local_rows: CachedRows<'a>,
    /// See [`StepProfile::tested_row_count`].
    pub tested_row_count: AtomicU64,
    steps: Mutex<Vec<StepProfile>>,
}

/// The time, the read bytes and the tested rows at the start of a step.
pub(super) struct StepStart(Instant, u64, u64);

#[derive(Default)]
pub(super) struct StepCounts {
    pub row_count: usize,
    pub scanned_row_count: u64,
    pub refined_row_count: u64,
    /// Bytes of open files. Ranges are counted as they are read.
    pub scanned_bytes: u64,
}

impl StepCounts {
    pub fn from_rows(row_count: usize) -> Self {
        Self {
            row_count,
            ..Self::default()
        }
    }
}

impl<'a> TaskContext<'a> {
    pub fn new(
        snapshot: &'a Snapshot,
        shard_indexes: &'a [u32],
        job: &Job<'_>,
        state: &'a JobState<'a>,
    ) -> Result<Self> {
        let shard_count = snapshot.shard_count();
        if shard_indexes.iter().any(|&index| index >= shard_count) {
            return Err(Error::internal(format!(
                "shard_indexes is {shard_indexes:?}, but the version has {shard_count} shards"
            )));
        }
        let create_rows = |access| CachedRows {
            context: state.create_context(if job.may_read_store {
                access
            } else {
                StoreAccess::Forbidden
            }),
            schema: snapshot.schema(),
        };
        let point_rows = create_rows(StoreAccess::Cached);
        Ok(Self {
            snapshot,
            shard_indexes,
            thread_count: job.thread_count,
            cache: point_rows.context,
            point_rows,
            scanned_rows: create_rows(StoreAccess::Uncached),
            local_rows: create_rows(StoreAccess::Forbidden),
            tested_row_count: AtomicU64::new(0),
            steps: Mutex::default(),
        })
    }

    pub fn get_shard_rows<'b>(&'b self, view: &'b ShardView) -> ShardRows<'b> {
        ShardRows {
            schema: self.snapshot.schema(),
            view,
            cache: &self.cache,
            rows: &self.scanned_rows,
            thread_count: self.thread_count,
        }
    }

    pub fn has_all_shards(&self) -> bool {
        self.shard_indexes.len() == self.snapshot.views.len()
    }

    pub fn start_step(&self) -> StepStart {
        let tested_row_count = self.tested_row_count.load(Relaxed);
        StepStart(
            Instant::now(),
            self.cache.count_read_bytes(),
            tested_row_count,
        )
    }

    pub fn finish_step(
        &self,
        start: StepStart,
        name: &str,
        get_counts: impl FnOnce() -> StepCounts,
    ) {
        let (StepStart(start_time, read_bytes, tested_row_count), counts) = (start, get_counts());
        self.steps.lock().push(StepProfile {
            shards: self.shard_indexes.to_vec(),
            scanned_row_count: counts.scanned_row_count,
            refined_row_count: counts.refined_row_count,
            tested_row_count: self.tested_row_count.load(Relaxed) - tested_row_count,
            read_bytes: counts.scanned_bytes + self.cache.count_read_bytes() - read_bytes,
            ..StepProfile::new(name, start_time, counts.row_count)
        });
    }

    pub fn into_steps(self) -> Vec<StepProfile> {
        self.steps.into_inner()
    }
}
