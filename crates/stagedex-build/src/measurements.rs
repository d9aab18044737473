//! The measurements that a build's outcome keeps for estimates. This crate does not interpret them.

use bytes::Bytes;
use stagedex_core::{Result, codec};
use stagedex_table::{Operation, TransactionState};

use crate::build_state::summarize_jobs;
use crate::driver::Driver;
use crate::job::Job;
use crate::term::Term;
use crate::{BuildProgress, JobPlan, StageStatus};

/// A build of indexes that is about to commit.
pub struct FinishedBuild {
    /// All jobs except `catch_up_jobs`.
    pub jobs: Vec<JobPlan>,
    pub catch_up_jobs: Vec<JobPlan>,
    /// Those of `jobs`.
    pub stages: Vec<StageStatus>,
    /// The mean size of the fleet at the times of the build's leases.
    pub thread_count: u32,
    pub worker_count: u64,
    /// Whether the table has no index yet.
    pub is_first_build: bool,
    /// Since submission.
    pub elapsed_ms: u64,
}

pub type MeasurementEncoder = dyn Fn(&FinishedBuild) -> Result<Bytes> + Send + Sync;

/// Returns the `summary` of the outcome of a build whose jobs are complete.
pub(crate) fn encode_commit_summary(driver: &Driver<'_>) -> Bytes {
    let Driver { term, build, .. } = driver;
    let progress = term.get_progress(&build.scope.table, build.transaction.id);
    let mut progress = progress.unwrap_or_default();
    if build.transaction.operation == Operation::Build {
        match (term.options.encode_measurements)(&describe_finished_build(driver, &progress)) {
            Ok(measurements) => progress.measurements = measurements,
            Err(error) => tracing::warn!(%error, "cannot encode the measurements of a build"),
        }
    }
    if build.transaction.operation == Operation::Import {
        let row_count = driver
            .kind
            .count_discarded_rows(driver.create_view().logged);
        progress.discarded_row_count = row_count.ok();
    }
    codec::encode_stored(&progress)
}

fn describe_finished_build(driver: &Driver<'_>, progress: &BuildProgress) -> FinishedBuild {
    let (view, counters) = (driver.create_view(), progress.counters);
    let (catch_up_jobs, jobs): (Vec<_>, Vec<_>) = view
        .logged
        .list_jobs()
        .partition(|job| job.plan.is_catch_up);
    let list_plans = |jobs: &[&Job]| jobs.iter().map(|job| JobPlan::clone(&job.plan)).collect();
    let (worker_count, age) = driver.term.dispatcher.inspect(|scheduler| {
        (
            scheduler.count_workers(),
            scheduler.get_build_age(driver.key, driver.term.environment.now()),
        )
    });
    let thread_count = counters.thread_count_sum as f64 / counters.granted_count.max(1) as f64;
    let now_ms = driver.term.environment.get_unix_time().as_millis() as u64;
    let staged_ms = driver
        .find_staging()
        .map_or(0, |it| now_ms.saturating_sub(it.timestamp_ms));
    FinishedBuild {
        stages: summarize_jobs(jobs.iter().copied()),
        jobs: list_plans(&jobs),
        catch_up_jobs: list_plans(&catch_up_jobs),
        thread_count: thread_count.round().max(1.0) as u32,
        worker_count: worker_count.max(1) as u64,
        is_first_build: view.latest.indexes.is_empty(),
        elapsed_ms: (age.as_millis() as u64).saturating_sub(staged_ms),
    }
}

/// Returns the id and the measurements of each recorded build that committed, oldest first.
pub(crate) async fn list_measurements(term: &Term, table: &str) -> Result<Vec<(String, Bytes)>> {
    let decode_measurements = |state| match state {
        TransactionState::Closed(outcome) if outcome.result.is_ok() => {
            let progress: BuildProgress = codec::decode_stored(&outcome.summary).ok()?;
            Some((outcome.transaction.id.to_string(), progress.measurements))
        }
        _ => None,
    };
    let states = term.leader.list_builds(table).await?;
    Ok(states.into_iter().filter_map(decode_measurements).collect())
}
