//! Workers that run the real worker loop over a socket each, but whose tasks read no rows.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stagedex_build::{AttemptControl, Lease, TaskExecutor, Worker, WorkerCapacity};
use stagedex_core::{Result, RowAddress, TaskOutput, codec};
use stagedex_storage::{EncodedFile, Store};
use tokio::task::JoinSet;

use stagedex::WebSocketConnector;

/// The stages that together cover each row once for each index.
const COVERING_STAGES: [&str; 3] = ["shuffle", "text", "scalar"];
/// The stages whose outputs list the files of their inputs.
const LISTING_STAGES: [&str; 3] = ["calibrate", "text_collect", "scalar_finish"];
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct SimulatedExecutor {
    pub store: Store,
    pub capacity: WorkerCapacity,
    pub task_duration: Duration,
    /// Whether each task writes a file, which is empty.
    pub writes_files: bool,
}

#[async_trait]
impl TaskExecutor for SimulatedExecutor {
    fn get_capacity(&self) -> WorkerCapacity {
        self.capacity
    }

    async fn run_attempt(&self, lease: Lease, control: Arc<AttemptControl>) -> Result<TaskOutput> {
        let mut remaining_time = self.task_duration;
        while !remaining_time.is_zero() {
            let interval = remaining_time.min(PROGRESS_INTERVAL);
            tokio::time::sleep(interval).await;
            control.report_progress()?;
            remaining_time -= interval;
        }
        let mut output = TaskOutput::default();
        if LISTING_STAGES.contains(&&*lease.stage) {
            let inputs = lease.assignment.inputs.iter().flatten();
            output.files = inputs.flat_map(|input| input.files.clone()).collect();
            return Ok(output);
        }
        if COVERING_STAGES.contains(&&*lease.stage) {
            for slice in &lease.assignment.slices {
                let get_address = |offset| RowAddress::new(slice.fragment.id, offset);
                output.rows += slice.offsets.clone().map(get_address).collect();
            }
        }
        let encoded = EncodedFile::encode(&lease.get_file_path("part"), Vec::new(), 0);
        if self.writes_files {
            output.files.push(self.store.upload_file(encoded).await?)
        } else {
            // Messages and log entries keep their size.
            output.metadata = codec::encode(&encoded.file)
        }
        Ok(output)
    }
}

/// Dropping it stops the workers.
pub(super) struct SimulatedFleet {
    connector: Arc<WebSocketConnector>,
    workers: JoinSet<std::convert::Infallible>,
}

impl SimulatedFleet {
    pub fn start(executor: SimulatedExecutor, worker_count: u32) -> Result<Self> {
        let connector = Arc::new(WebSocketConnector::new(&executor.store, None, None)?);
        let executor = Arc::new(executor);
        let create_worker = |pid| Worker {
            store: executor.store.clone(),
            connector: connector.clone(),
            executor: executor.clone(),
            host: "simulated".into(),
            pid,
            health: Default::default(),
        };
        let workers = (0..worker_count).map(|pid| create_worker(pid).run());
        Ok(Self {
            workers: workers.collect(),
            connector,
        })
    }

    pub fn is_connected(&self) -> bool {
        self.connector.count_connections() == self.workers.len()
    }
}
