//! What a coordinator is started with.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stagedex_table::{NoPublisher, Publisher, Settings};

use crate::{ImportPlanner, MeasurementEncoder, SegmentPlanner};

#[derive(Clone)]
pub struct CoordinatorOptions {
    /// The URL at which other processes reach this coordinator. No other process may use it.
    pub url: String,
    pub settings: Settings,
    pub planner: Arc<dyn SegmentPlanner>,
    /// Without it, every import is refused.
    pub import_planner: Option<Arc<dyn ImportPlanner>>,
    /// The smallest ranged read that uses the store efficiently. The default suits a cloud store.
    pub min_read_bytes: u64,
    /// The time from an append until `auto_index` starts.
    pub auto_index_delay: Duration,
    /// Runs the tasks of `auto_index` in the leader while no worker responds.
    pub fallback_executor: Option<Arc<dyn crate::TaskExecutor>>,
    /// Reaches the query tier.
    pub publisher: Arc<dyn Publisher>,
    /// The upper limit on the bytes of a build's final files that the leader reads and verifies
    /// before the commit. The workers verify the others.
    pub max_verified_bytes: u64,
    /// While a build runs, the workers verify its accepted index files in batches of at least this size.
    pub min_early_check_bytes: u64,
    /// The upper limit on the row ranges into which `task_row_count` splits the indexes of one
    /// build, and those of all running builds. Each is a task that the leader holds in memory.
    pub max_row_range_count: u32,
    /// Returns what the outcome of a build keeps for later estimates.
    pub encode_measurements: Arc<MeasurementEncoder>,
}

impl CoordinatorOptions {
    pub fn new(url: String, settings: Settings, planner: Arc<dyn SegmentPlanner>) -> Self {
        Self {
            url,
            settings,
            planner,
            import_planner: None,
            min_read_bytes: 4 << 20,
            auto_index_delay: Duration::from_secs(1),
            fallback_executor: None,
            publisher: Arc::new(NoPublisher),
            max_verified_bytes: 32 << 20,
            min_early_check_bytes: 64 << 20,
            max_row_range_count: 1_000_000,
            encode_measurements: Arc::new(|_| Ok(Bytes::new())),
        }
    }
}
