//! Runs independent tasks that write nothing, and so need no log, on the workers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stagedex_core::{Result, Schema, Stage, TaskGraph, TaskSpec};

use crate::scheduler::{BuildKey, NewBuild, Scheduler};
use crate::term::Term;
use crate::{AttemptCounters, BuildScope, JobPlan, LogEntry, LoggedBuild};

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
        let dispatcher = &term.dispatcher;
        let key = dispatcher.add_build(NewBuild {
            logged: LoggedBuild::from_entries([LogEntry::Plan(vec![plan])]),
            scope: Arc::new(self.scope),
            counters: AttemptCounters::default(),
            is_auto_index: false,
            replaced_index_names: Vec::new(),
            age: Duration::ZERO,
        });
        let _job = ScheduledJob(term, key);
        let poll = |scheduler: &mut Scheduler| match scheduler.get_failure(key) {
            Some(error) => Some(Err(error.clone())),
            None => scheduler.take_log_entries(key).map(Ok),
        };
        loop {
            if let Some(outputs) = dispatcher.inspect(|scheduler| find_outputs(scheduler, key)) {
                return Ok(outputs);
            }
            let (entries, _) = dispatcher.wait_until(key, poll).await?;
            dispatcher.update(|scheduler, now| scheduler.apply_log_entries(now, key, entries));
        }
    }
}

fn find_outputs(scheduler: &Scheduler, key: BuildKey) -> Option<Vec<Bytes>> {
    let logged = scheduler.get_logged_build(key)?;
    let attempts = logged.list_jobs().flat_map(|job| job.list_accepted());
    let outputs = attempts.map(|attempt| attempt.output.metadata.clone());
    logged.is_complete().then(|| outputs.collect())
}
