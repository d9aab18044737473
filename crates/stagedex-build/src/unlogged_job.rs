//! Runs jobs on the workers without a log. Their caller repeats them after a change of leader.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stagedex_core::{Error, Result, Schema, Stage, TaskGraph, TaskSpec};

use crate::scheduler::{BuildKey, NewBuild, Scheduler};
use crate::term::Term;
use crate::{AttemptCounters, BuildScope, JobPlan, LogEntry, LoggedBuild};

const WORKER_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Independent tasks that write nothing.
pub(crate) struct UnloggedJob {
    pub scope: BuildScope,
    pub stage: Stage,
    /// The parameters of the graph.
    pub parameters: Bytes,
    /// The parameters and the `memory_bytes` of each task.
    pub tasks: Vec<(Bytes, u64)>,
}

/// Cancels the job's attempts when its request ends.
struct ScheduledJob<'a>(&'a Term, BuildKey);

impl Drop for ScheduledJob<'_> {
    fn drop(&mut self) {
        self.0.dispatcher.remove_build(self.1);
    }
}

impl UnloggedJob {
    /// Returns the output of each task, in order. It waits while no worker is connected.
    pub async fn run_tasks(self, term: &Term) -> Result<Vec<Bytes>> {
        let create_task = |(parameters, memory_bytes)| TaskSpec {
            stage: 0,
            dependencies: Vec::new(),
            rows: 0..0,
            range_index: 0,
            memory_bytes,
            parameters,
        };
        let graph = TaskGraph {
            parameters: self.parameters,
            stages: vec![self.stage],
            tasks: self.tasks.into_iter().map(create_task).collect(),
            segment_count: 1,
            model_task: None,
        };
        let plan = JobPlan::new_without_index(Arc::new(Schema::new("")), Vec::new(), graph);
        let logged = run_unlogged_jobs(term, self.scope, vec![plan], false).await?;
        let attempts = logged.list_jobs().flat_map(|job| job.list_accepted());
        Ok(attempts.map(|it| it.output.metadata.clone()).collect())
    }
}

/// Returns the jobs of `plans` once they are complete. See [`NewBuild::is_auto_index`].
pub(crate) async fn run_unlogged_jobs(
    term: &Term,
    scope: BuildScope,
    plans: Vec<JobPlan>,
    is_auto_index: bool,
) -> Result<LoggedBuild> {
    let dispatcher = &term.dispatcher;
    let key = dispatcher.add_build(NewBuild {
        logged: LoggedBuild::from_entries([LogEntry::Plan(plans)]),
        scope: Arc::new(scope),
        counters: AttemptCounters::default(),
        is_auto_index,
        replaced_index_names: Vec::new(),
        age: Duration::ZERO,
    });
    let _job = ScheduledJob(term, key);
    let poll = |scheduler: &mut Scheduler| match scheduler.get_failure(key) {
        Some(error) => Some(Err(error.clone())),
        None => scheduler.take_log_entries(key).map(Ok),
    };
    let find_complete = |scheduler: &Scheduler| {
        let logged = scheduler.get_logged_build(key)?;
        logged.is_complete().then(|| logged.clone())
    };
    loop {
        if let Some(logged) = dispatcher.inspect(find_complete) {
            return Ok(logged);
        }
        let (entries, _) = dispatcher.wait_until(key, poll).await?;
        dispatcher.update(|scheduler, now| scheduler.apply_log_entries(now, key, entries));
    }
}

/// Runs `work`, which waits for jobs of `scope`. Fails with `NotFound` as soon as no worker responds
/// and progresses.
pub(crate) async fn run_until_stalled<T>(
    term: &Term,
    scope: &BuildScope,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let wait_for_stall = async {
        let is_progressing = |it: &Scheduler| it.has_healthy_workers() && !it.is_stalled(scope);
        while term.dispatcher.inspect(is_progressing) {
            term.environment.sleep(WORKER_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        () = wait_for_stall => Err(Error::not_found("no worker of the leader makes progress")),
        result = work => result,
    }
}
