//! Runs the tasks of `verify` on the workers or, if they are absent or slower, as expensive jobs of this node.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use stagedex_core::{Error, FileRef, Result, memory};
use stagedex_storage::Store;
use stagedex_table::VersionRecord;
use stagedex_tier::{Cost, Session};
use stagedex_verify::{Verification, VerifyOutput, VerifyTask, run_task};
use tokio::runtime::Handle;

use crate::backend::SearchBackend;

/// This node starts tasks itself for this long, before it offers the rest to the workers again.
const LOCAL_WORK_DURATION: Duration = Duration::from_secs(10);
/// What one node verifies in a second.
const LOCAL_BYTES_PER_SECOND: f64 = 260e6;
const MIN_WORKER_TIMEOUT: Duration = Duration::from_secs(1);
/// A job of the workers returns all of its outputs or none, so a round has up to this many jobs. The
/// leader starts the tasks of one after those of another, so an outage loses few outputs.
const MAX_JOB_COUNT: usize = 16;
const MIN_JOB_TASK_COUNT: usize = 4;

/// The workers of the cluster.
#[async_trait]
pub trait VerifyWorkers: Sync {
    /// Returns the output of each of `tasks`. Fails promptly if there is no leader or no worker.
    async fn run_verify_tasks(
        &self,
        table: &str,
        version: VersionRecord,
        tasks: &[VerifyTask],
    ) -> Result<Vec<VerifyOutput>>;
}

pub(crate) struct Verifier<'a> {
    pub session: &'a Session<SearchBackend>,
    pub backend: &'a SearchBackend,
    pub store: &'a Store,
    pub workers: Option<&'a dyn VerifyWorkers>,
    /// The number of tasks that this node runs at once.
    pub parallelism: usize,
}

impl Verifier<'_> {
    /// Returns the defects of `version`, which is that of the session. It fails only if it cannot
    /// tell, as in an outage.
    pub async fn verify_version(&self, table: &str, version: VersionRecord) -> Result<Vec<String>> {
        let mut verification = Verification::new(self.session.snapshot().manifest().clone());
        while let Some(mut tasks) = verification.plan_round() {
            while !tasks.is_empty() {
                if let Some(workers) = self.workers {
                    let cost_bytes = tasks.iter().map(|task| task.read_cost_bytes).sum();
                    let jobs = run_jobs(workers, table, version, &mut tasks, &mut verification);
                    match self.wait_for_workers(cost_bytes, jobs).await {
                        Ok(()) => break,
                        Err(error) => tracing::info!(table, %error, "verifying without workers"),
                    }
                }
                self.run_some_tasks(&mut tasks, &mut verification).await?;
            }
        }
        Ok(verification.list_errors())
    }

    /// Workers may be busy, and lose their results with their leader. So if this node could soon
    /// finish tasks of `cost_bytes` itself, it waits for their `job` only for as long as that would take.
    async fn wait_for_workers<T>(
        &self,
        cost_bytes: u64,
        job: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let local_duration = Duration::from_secs_f64(cost_bytes as f64 / LOCAL_BYTES_PER_SECOND);
        if local_duration > LOCAL_WORK_DURATION {
            return job.await;
        }
        let timeout = local_duration.max(MIN_WORKER_TIMEOUT);
        let result = self.store.environment().timeout(timeout, job).await;
        result.ok_or_else(|| Error::unavailable(format!("the workers took over {timeout:.1?}")))?
    }

    /// Removes and runs at least one of `tasks`, if there are any.
    async fn run_some_tasks(
        &self,
        tasks: &mut Vec<VerifyTask>,
        verification: &mut Verification,
    ) -> Result<()> {
        let environment = self.store.environment();
        let deadline = environment.now() + LOCAL_WORK_DURATION;
        let first_tasks = tasks.split_off(tasks.len().saturating_sub(self.parallelism));
        let mut running = FuturesUnordered::from_iter(
            first_tasks
                .into_iter()
                .map(|task| self.run_local_task(task)),
        );
        while let Some(output) = running.next().await {
            verification.add_output(output?);
            if environment.now() < deadline
                && let Some(task) = tasks.pop()
            {
                running.push(self.run_local_task(task));
            }
        }
        Ok(())
    }

    async fn run_local_task(&self, task: VerifyTask) -> Result<VerifyOutput> {
        let cost = Cost {
            cpu_time: Duration::from_millis(250),
            ..Cost::default()
        };
        let run = |permit| {
            let (manifest, task) = (self.session.snapshot().manifest().clone(), task.clone());
            let (store, runtime) = (self.store.clone(), Handle::current());
            self.backend.pools.run_job(permit, move |cancellation| {
                memory::try_grow(task.memory_bytes)?;
                let read_object = |file: &FileRef| {
                    cancellation.check()?;
                    memory::receive_bytes(file.size_bytes, || {
                        runtime.block_on(store.read_unverified_object(file))
                    })
                };
                run_task(
                    &manifest,
                    &task,
                    &store.create_file_source(runtime.clone()),
                    &read_object,
                )
            })
        };
        let start_attempt = || self.session.run_job(cost, run);
        self.backend
            .memory
            .run_job(Duration::MAX, start_attempt)
            .await
    }
}

/// Runs `tasks` on the `workers`, until the first job fails. At any time, including after a cancellation,
/// `tasks` has exactly those whose output `verification` lacks.
async fn run_jobs(
    workers: &dyn VerifyWorkers,
    table: &str,
    version: VersionRecord,
    tasks: &mut Vec<VerifyTask>,
    verification: &mut Verification,
) -> Result<()> {
    let job_task_count = tasks.len().div_ceil(MAX_JOB_COUNT).max(MIN_JOB_TASK_COUNT);
    let jobs = Vec::from_iter(tasks.chunks(job_task_count).map(<[_]>::to_vec));
    let mut unfinished = BTreeMap::from_iter(jobs.iter().enumerate());
    let mut running = FuturesUnordered::new();
    for (&index, &job) in &unfinished {
        let outputs = workers.run_verify_tasks(table, version, job);
        running.push(outputs.map_ok(move |outputs| (index, outputs)));
    }
    while let Some((index, outputs)) = running.try_next().await? {
        for output in outputs {
            verification.add_output(output);
        }
        unfinished.remove(&index);
        tasks.clear();
        unfinished
            .values()
            .for_each(|it| tasks.extend_from_slice(it));
    }
    Ok(())
}
