//! A query tier in which each shard loads its announced index files one after another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::{Mutex, MutexGuard};
use stagedex_core::Result;
use stagedex_simulation::SimulationHandle;
use stagedex_table::{
    Change, ManifestDelta, Publication, Publisher, TransactionId, VersionId, VersionRecord,
};

use crate::read_segment_rows;

#[derive(Default)]
pub struct TierState {
    /// The time for which one file occupies its shard.
    pub load_time: Duration,
    /// The resident bytes of one shard. Without a limit, there is one shard.
    pub max_shard_bytes: Option<u64>,
    /// Whether a wait also reads the files, and so finds damage.
    pub verifies_files: bool,
    /// Whether a rebuild must wait until this is false.
    pub lacks_capacity: bool,
    /// The current announcement of each publication.
    pub announcements: BTreeMap<(TransactionId, u64), Change>,
    /// When each file was first announced, and when it is loaded.
    pub file_times: BTreeMap<Arc<str>, (Duration, Duration)>,
    pub commits: BTreeMap<TransactionId, VersionId>,
    idle_times: BTreeMap<u32, Duration>,
    publication_count: u64,
}

#[derive(Clone)]
pub struct FakeTier {
    simulation: SimulationHandle,
    max_publish_wait: Duration,
    state: Arc<Mutex<TierState>>,
}

impl FakeTier {
    pub fn new(simulation: SimulationHandle, max_publish_wait: Duration) -> Self {
        Self {
            simulation,
            max_publish_wait,
            state: Arc::default(),
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, TierState> {
        self.state.lock()
    }
}

impl Publisher for FakeTier {
    fn start_publication(&self, _: &str, transaction: TransactionId) -> Box<dyn Publication> {
        let mut state = self.lock();
        state.publication_count += 1;
        Box::new(FakePublication {
            tier: self.clone(),
            key: (transaction, state.publication_count),
        })
    }

    fn choose_shard_count(&self, demand: &stagedex_table::TableDemand) -> u32 {
        demand
            .resident_bytes
            .div_ceil(self.lock().max_shard_bytes.unwrap_or(u64::MAX))
            .max(1) as u32
    }

    fn describe_capacity_wait(&self, _: &str, transaction: TransactionId) -> Option<String> {
        let state = self.lock();
        let mut announcements = state.announcements.iter();
        let is_waiting = state.lacks_capacity
            && announcements.any(|(key, change)| key.0 == transaction && is_rebuild(change));
        is_waiting.then(|| "no room".into())
    }

    fn push_manifest(&self, _: &str, _: VersionRecord, _: ManifestDelta) {}
}

fn is_rebuild(change: &Change) -> bool {
    match change {
        Change::Compact(_, change) => is_rebuild(change),
        change => matches!(change, Change::Build(_)),
    }
}

struct FakePublication {
    tier: FakeTier,
    key: (TransactionId, u64),
}

impl FakePublication {
    /// Returns the time at which all files of `change` are loaded.
    fn load_files(&self, change: &Change) -> Duration {
        let (now, state) = (self.tier.simulation.now(), &mut *self.tier.lock());
        let mut end_time = now;
        for segment in change.list_new_segments() {
            let idle_time = state.idle_times.entry(segment.shard_index).or_default();
            for file in &segment.files {
                let times = state.file_times.entry(file.path.clone());
                let (_, loaded_at) = times.or_insert_with(|| {
                    *idle_time = now.max(*idle_time) + state.load_time;
                    (now, *idle_time)
                });
                end_time = end_time.max(*loaded_at);
            }
        }
        state.announcements.insert(self.key, change.clone());
        end_time
    }
}

#[async_trait]
impl Publication for FakePublication {
    fn announce_change(&self, change: Change) {
        self.load_files(&change);
    }

    async fn prepare_change(&self, change: Change) -> Result<()> {
        let simulation = &self.tier.simulation;
        let delay = self.load_files(&change) - simulation.now();
        simulation
            .sleep(delay.min(self.tier.max_publish_wait))
            .await;
        while self.tier.lock().lacks_capacity && is_rebuild(&change) {
            simulation.sleep(Duration::from_millis(100)).await;
        }
        if self.tier.lock().verifies_files {
            for segment in change.list_new_segments() {
                read_segment_rows(&simulation.store(), segment).await?;
            }
        }
        Ok(())
    }

    fn record_commit(&self, version: VersionId) {
        self.tier.lock().commits.insert(self.key.0, version);
    }
}

impl Drop for FakePublication {
    fn drop(&mut self) {
        self.tier.lock().announcements.remove(&self.key);
    }
}
