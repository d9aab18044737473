//! The durable state of a build: a deterministic function of the entries of its log.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use stagedex_core::{IndexSpec, Segment, TaskAssignment};
use stagedex_table::{NewIndex, TransactionId};

use crate::job::Job;
use crate::protocol::COMPACTION_STAGE;
use crate::resolved_rows::DecisionCache;
use crate::{AcceptedAttempt, AttemptId, JobInput, JobPlan, StageStatus, TaskId};

/// A decision about a build. An entry whose precondition does not hold has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogEntry {
    /// Adds a round of jobs, if all of their inputs are accepted.
    Plan(Vec<JobPlan>),
    /// Accepts an attempt, if its task is runnable and its generation is current.
    Accept(AcceptedAttempt),
    /// Invalidates an accepted attempt, its dependents and the jobs that were planned from them,
    /// unless its job is sealed.
    Invalidate(AttemptId),
    /// Seals all jobs so far, if they are complete. Only a sealed job may be committed.
    Seal,
    /// Lets the sealed jobs be invalidated again. Their accepted attempts never become garbage, since
    /// a staged query or a delayed commit may refer to them.
    Unseal,
}

/// How an entry changed the set of runnable tasks.
pub(crate) enum RunnableChange {
    /// These tasks became runnable.
    Released(Vec<TaskId>),
    /// Jobs or generations changed, so the caller must call `restart_tracking`.
    Restructured,
}

/// The plans, generations and accepted attempts of a build.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LoggedBuild {
    pub(crate) decision_cache: DecisionCache,
    next_round: usize,
    jobs: Vec<Job>,
    sealed_job_count: u32,
    /// The attempts of the jobs that were unsealed.
    retained_attempts: HashSet<AttemptId>,
}

impl LoggedBuild {
    pub fn from_entries(entries: impl IntoIterator<Item = LogEntry>) -> Self {
        let mut build = Self::default();
        for entry in entries {
            build.apply_entry(entry);
        }
        build
    }

    pub(crate) fn apply_entry(&mut self, entry: LogEntry) -> RunnableChange {
        match entry {
            LogEntry::Plan(plans) if plans.iter().all(|plan| self.has_inputs(plan)) => {
                self.add_round(plans);
                return RunnableChange::Restructured;
            }
            LogEntry::Accept(accepted) if self.is_acceptable(&accepted.attempt) => {
                let job = accepted.attempt.task.job;
                let tasks = self.jobs[job as usize].accept_attempt(accepted).into_iter();
                return RunnableChange::Released(tasks.map(|task| TaskId { job, task }).collect());
            }
            LogEntry::Invalidate(attempt)
                if self.is_accepted(&attempt) && !self.is_job_sealed(attempt.task.job) =>
            {
                self.invalidate_task(attempt.task);
                return RunnableChange::Restructured;
            }
            LogEntry::Seal if self.is_complete() => self.sealed_job_count = self.jobs.len() as u32,
            LogEntry::Unseal => self.unseal_jobs(),
            _ => {}
        }
        RunnableChange::Released(Vec::new())
    }

    fn unseal_jobs(&mut self) {
        let jobs = &self.jobs[..std::mem::take(&mut self.sealed_job_count) as usize];
        let jobs = jobs.iter().filter(|job| !job.is_discarded);
        let attempts = jobs.flat_map(Job::list_accepted).map(|it| it.attempt);
        self.retained_attempts.extend(attempts);
    }

    fn add_round(&mut self, plans: Vec<JobPlan>) {
        for plan in plans {
            self.jobs
                .push(Job::new(self.jobs.len() as u32, plan, self.next_round));
        }
        self.next_round += 1;
    }

    fn invalidate_task(&mut self, task: TaskId) {
        self.jobs[task.job as usize].invalidate_task(task.task);
        for number in task.job as usize + 1..self.jobs.len() {
            if !self.has_inputs(&self.jobs[number].plan) {
                self.jobs[number].is_discarded = true;
            }
        }
    }

    fn has_inputs(&self, plan: &JobPlan) -> bool {
        plan.inputs.iter().all(|JobInput { job, tasks }| {
            self.get_job(*job)
                .is_some_and(|job| job.has_accepted_all(tasks.clone()))
        })
    }

    /// Whether the build has jobs, and all of them are sealed.
    pub fn is_sealed(&self) -> bool {
        self.list_jobs()
            .last()
            .is_some_and(|job| self.is_job_sealed(job.number))
    }

    /// Whether the outputs of the job with this `number` can no longer be invalidated.
    pub fn is_job_sealed(&self, number: u32) -> bool {
        number < self.sealed_job_count
    }

    /// Whether every task of every current job has an accepted attempt.
    pub fn is_complete(&self) -> bool {
        self.list_jobs().all(Job::is_complete)
    }

    /// Whether the files of `attempt` can never become part of the build. Once true, it is true
    /// after any further entries.
    pub fn is_garbage(&self, attempt: &AttemptId) -> bool {
        let Some(job) = self.jobs.get(attempt.task.job as usize) else {
            return false;
        };
        if self.retained_attempts.contains(attempt) {
            return false;
        }
        let task = attempt.task.task;
        let is_superseded = |generation: u32| generation > attempt.generation;
        let is_other_attempt = |accepted: &AcceptedAttempt| {
            accepted.attempt.generation == attempt.generation && accepted.attempt != *attempt
        };
        job.is_discarded
            || job.get_generation(task).is_some_and(is_superseded)
            || job.get_accepted(task).is_some_and(is_other_attempt)
    }

    /// Whether `attempt` belongs to the current generation of a runnable task.
    pub(crate) fn is_acceptable(&self, attempt: &AttemptId) -> bool {
        self.get_runnable_generation(attempt.task) == Some(attempt.generation)
    }

    fn is_accepted(&self, attempt: &AttemptId) -> bool {
        let job = self.get_job(attempt.task.job);
        let accepted = job.and_then(|job| job.get_accepted(attempt.task.task));
        accepted.is_some_and(|accepted| accepted.attempt == *attempt)
    }

    /// Returns the generation of `task` if it is runnable.
    pub(crate) fn get_runnable_generation(&self, task: TaskId) -> Option<u32> {
        let job = self.get_job(task.job)?;
        let generation = job.get_generation(task.task)?;
        job.is_runnable(task.task).then_some(generation)
    }

    /// Returns the job with number `job`, unless it is discarded.
    pub(crate) fn get_job(&self, job: u32) -> Option<&Job> {
        let job = self.jobs.get(job as usize)?;
        (!job.is_discarded).then_some(job)
    }

    pub(crate) fn list_jobs(&self) -> impl Iterator<Item = &Job> {
        (0..self.jobs.len() as u32).filter_map(|job| self.get_job(job))
    }

    /// Returns the jobs whose first stage is `stage`.
    pub(crate) fn list_stage_jobs(&self, stage: &'static str) -> impl Iterator<Item = &Job> {
        (self.list_jobs()).filter(move |job| job.plan.get_first_stage() == stage)
    }

    pub(crate) fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    pub(crate) fn find_compaction_job(&self) -> Option<&Job> {
        self.get_job(0)
            .filter(|job| job.plan.get_first_stage() == COMPACTION_STAGE)
    }

    /// Returns the compaction job, unless a current job was planned from its outputs.
    pub(crate) fn find_unindexed_compaction(&self) -> Option<&Job> {
        let is_indexed = self
            .list_jobs()
            .any(|job| job.plan.first_new_ordinal.is_some());
        self.find_compaction_job().filter(|_| !is_indexed)
    }

    /// Returns the jobs that build segments.
    pub(crate) fn list_index_jobs(&self) -> impl Iterator<Item = &Job> {
        self.list_jobs().filter(|job| job.plan.has_index())
    }

    /// Returns the jobs that build segments, and that no later job replaces.
    pub(crate) fn list_unreplaced_jobs(&self) -> impl Iterator<Item = &Job> {
        let mut replaced_numbers = BTreeMap::<&str, RoaringBitmap>::new();
        for Job { plan, .. } in self.list_index_jobs() {
            let numbers = replaced_numbers.entry(&plan.spec.name).or_default();
            numbers.insert_range(plan.replaced_jobs.clone());
        }
        self.list_index_jobs().filter(move |job| {
            !(job.plan.is_catch_up && replaced_numbers[&*job.plan.spec.name].contains(job.number))
        })
    }

    /// Counts the rounds that have a current job for which `is_match` is true.
    pub(crate) fn count_rounds(&self, is_match: impl Fn(&JobPlan) -> bool) -> u32 {
        let jobs = self.list_jobs().filter(|job| is_match(&job.plan));
        BTreeSet::from_iter(jobs.map(|job| job.round)).len() as u32
    }

    /// Returns all runnable tasks. Later entries report the tasks that they release.
    pub(crate) fn restart_tracking(&mut self) -> Vec<TaskId> {
        let mut runnable_tasks = Vec::new();
        for (job, state) in (0..).zip(&mut self.jobs) {
            if !state.is_discarded {
                let tasks = state.restart_tracking().into_iter();
                runnable_tasks.extend(tasks.map(|task| TaskId { job, task }));
            }
        }
        runnable_tasks
    }

    /// # Panics
    /// If `task` is not runnable.
    pub(crate) fn create_assignment(&self, task: TaskId) -> TaskAssignment {
        let job = &self.jobs[task.job as usize];
        let get_output = |dependency| {
            let accepted = job.get_accepted(dependency);
            accepted.expect("the task is runnable").output.clone()
        };
        let JobPlan {
            graph,
            spec,
            schema,
            ..
        } = &*job.plan;
        graph.create_assignment(task.task, spec, schema, &job.rows, get_output)
    }

    /// Returns the accepted attempt that wrote the file at `path`, unless its job is sealed. Later
    /// tasks may list the file too.
    pub(crate) fn find_producer(&self, path: &str) -> Option<AttemptId> {
        let mut attempts = self.list_jobs().flat_map(Job::list_accepted);
        let producer = attempts.find(|AcceptedAttempt { output, .. }| {
            let derived_files = output
                .derived_files
                .iter()
                .map(|(_, derived)| &derived.file);
            derived_files
                .chain(&output.files)
                .any(|file| &*file.path == path)
        })?;
        (!self.is_job_sealed(producer.attempt.task.job)).then_some(producer.attempt)
    }

    /// Returns the segments of the complete jobs.
    pub fn list_segments(&self) -> Vec<Segment> {
        let jobs = self.list_jobs().filter(|job| job.is_complete());
        jobs.flat_map(Job::list_segments).collect()
    }

    /// Returns what has been built so far of the index `spec`, which is new or of `extended_build`.
    pub(crate) fn collect_index(
        &self,
        spec: &IndexSpec,
        extended_build: Option<TransactionId>,
    ) -> NewIndex {
        self.collect_index_part(spec, |plan| plan.extended_build == extended_build)
    }

    /// Returns what the jobs for which `is_match` is true have built so far of the index `spec`.
    pub(crate) fn collect_index_part(
        &self,
        spec: &IndexSpec,
        is_match: impl Fn(&JobPlan) -> bool,
    ) -> NewIndex {
        let mut index = NewIndex {
            spec: spec.clone(),
            segments: Vec::new(),
            derived_files: Vec::new(),
        };
        for job in self.list_unreplaced_jobs() {
            if *job.plan.spec == *spec && is_match(&job.plan) {
                index.segments.extend(job.list_segments());
                index.derived_files.extend(job.list_derived_files());
            }
        }
        index
    }

    pub(crate) fn summarize_stages(&self) -> Vec<StageStatus> {
        summarize_jobs(self.list_jobs())
    }
}

pub(crate) fn summarize_jobs<'a>(jobs: impl Iterator<Item = &'a Job>) -> Vec<StageStatus> {
    let mut statuses: Vec<StageStatus> = Vec::new();
    let stages = jobs.flat_map(|job| job.plan.graph.stages.iter().zip(&job.stages));
    for (stage, statistics) in stages.filter(|(_, statistics)| statistics.task_count > 0) {
        let position = statuses.iter().position(|status| status.name == stage.name);
        let index = position.unwrap_or_else(|| {
            statuses.push(StageStatus {
                name: stage.name.clone(),
                ..StageStatus::default()
            });
            statuses.len() - 1
        });
        let status = &mut statuses[index];
        status.task_count += statistics.task_count;
        status.completed_task_count += statistics.completed_task_count;
        status.task_time_ms += statistics.task_time_us / 1000;
        let start_ms = statistics.first_start_us.map(|start_us| start_us / 1000);
        status.start_ms = status.start_ms.into_iter().chain(start_ms).min();
        status.end_ms = status.end_ms.max(Some(statistics.last_end_us / 1000));
    }
    for status in &mut statuses {
        let is_complete = status.completed_task_count == status.task_count;
        status.end_ms = status.end_ms.filter(|_| is_complete);
    }
    statuses
}
