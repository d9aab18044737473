//! Imports: builds whose tasks write fragments, and whose commit is an append.
//!
//! The fragments are written by a sequence of rounds of one job each. Each round is planned from the
//! logged outputs of the earlier ones, so leases, the log and the sweep treat it like any other
//! build. With `auto_index`, a further round builds the segments of the new fragments. The other modes
//! build on this one.

use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Error, ErrorKind, Result};
use stagedex_table::{Change, Head, Index, Manifest, NewRows, RowSegments};

use crate::build_kind::{BuildKind, BuildView};
use crate::job::Job;
use crate::resolution_tasks::{HISTORY_STAGE, RESOLUTION_STAGE};
use crate::row_match::ROW_MATCH_STAGE;
use crate::row_segments::plan_row_segments;
use crate::row_selection::{REWRITE_STAGE, SELECTION_STAGE, Selection};
use crate::{
    CoordinatorOptions, FieldPath, ImportPlanner, ImportRequest, JobPlan, LoggedBuild, RoundOutputs,
};

/// A rebuild that commits first makes an import index its rows again. After this many rounds, the
/// import leaves that to `auto_index`.
pub(crate) const MAX_INDEX_ROUND_COUNT: u32 = 3;

pub(crate) fn get_import_planner(options: &CoordinatorOptions) -> Result<&dyn ImportPlanner> {
    let refuse = || Error::new(ErrorKind::Forbidden, "this coordinator runs no imports");
    options.import_planner.as_deref().ok_or_else(refuse)
}

/// Returns the jobs of [`ImportPlanner::plan_round`].
pub(crate) fn list_fragment_jobs(logged: &LoggedBuild) -> impl Iterator<Item = &Job> {
    const OTHER_STAGES: [&str; 5] = [
        HISTORY_STAGE,
        RESOLUTION_STAGE,
        ROW_MATCH_STAGE,
        SELECTION_STAGE,
        REWRITE_STAGE,
    ];
    let is_fragment_job = |Job { plan, .. }: &&Job| {
        !plan.has_index()
            && plan.fragments.is_empty()
            && !OTHER_STAGES.contains(&plan.get_first_stage())
    };
    logged.list_jobs().filter(is_fragment_job)
}

/// Returns the jobs from whose outputs the fragments of the commit follow.
fn list_committed_jobs(logged: &LoggedBuild) -> Vec<&Job> {
    let selection = Selection::find_rewritten(logged).into_iter();
    let jobs = list_fragment_jobs(logged).chain(selection.flat_map(Selection::list_jobs));
    jobs.collect()
}

pub(crate) fn list_outputs<'a>(jobs: impl IntoIterator<Item = &'a Job>) -> Vec<RoundOutputs> {
    let list = |job: &Job| {
        job.list_accepted()
            .map(|accepted| accepted.output.clone())
            .collect()
    };
    jobs.into_iter().map(list).collect()
}

/// Makes `plans` number the new fragments from 0, and depend on the rounds that wrote them.
pub(crate) fn link_to_fragments(logged: &LoggedBuild, plans: Vec<JobPlan>) -> Vec<JobPlan> {
    link_to_jobs(&Vec::from_iter(list_fragment_jobs(logged)), plans)
}

/// Like [`link_to_fragments`], for the fragments of `jobs`.
pub(crate) fn link_to_jobs(jobs: &[&Job], mut plans: Vec<JobPlan>) -> Vec<JobPlan> {
    for plan in &mut plans {
        plan.first_new_ordinal = Some(0);
        plan.inputs = jobs.iter().map(|job| job.to_input()).collect();
    }
    plans
}

/// Whether `plan` builds segments of the fragments of `jobs`.
fn indexes_fragments_of(jobs: &[&Job], plan: &JobPlan) -> bool {
    let inputs = plan.inputs.iter().map(|input| input.job);
    plan.has_index() && inputs.eq(jobs.iter().map(|job| job.number))
}

pub(crate) struct Import {
    pub request: ImportRequest,
    pub base: Arc<Manifest>,
}

impl Import {
    /// Returns all rows of the source.
    pub fn collect_rows(&self, view: &BuildView<'_>) -> Result<NewRows> {
        self.collect_job_rows(view, &Vec::from_iter(list_fragment_jobs(view.logged)))
    }

    fn collect_job_rows(&self, view: &BuildView<'_>, jobs: &[&Job]) -> Result<NewRows> {
        let planner = get_import_planner(view.options)?;
        let rounds = list_outputs(jobs.iter().copied());
        let mut rows = planner.collect_rows(&self.base.schema, &rounds)?;
        rows.fragments.retain(|fragment| fragment.row_count > 0);
        rows.add_optional_columns(&view.latest.schema);
        Ok(rows)
    }

    /// Returns the next round that writes the fragments, or `None` if all are written.
    pub fn plan_fragments(&self, view: &BuildView<'_>) -> Result<Option<JobPlan>> {
        let (request, schema) = (&self.request, &self.base.schema);
        let planner = get_import_planner(view.options)?;
        // This leader may allow less than the one that accepted the request.
        planner.authorize_request(request)?;
        let (rounds, memory_bytes) = (
            list_outputs(list_fragment_jobs(view.logged)),
            view.fleet.task_memory_bytes,
        );
        let Some(graph) = planner.plan_round(request, schema, &rounds, memory_bytes)? else {
            return Ok(None);
        };
        graph.validate(0, 1)?;
        let plan = JobPlan::new_without_index(schema.clone(), Vec::new(), graph);
        Ok(link_to_fragments(view.logged, vec![plan]).pop())
    }

    pub fn has_row_order(&self, view: &BuildView<'_>) -> Result<bool> {
        get_import_planner(view.options)?
            .has_row_order(&list_outputs(list_fragment_jobs(view.logged)))
    }

    /// See [`ImportPlanner::list_missing_columns`].
    pub fn list_missing_columns(&self, view: &BuildView<'_>) -> Result<Vec<FieldPath>> {
        let planner = get_import_planner(view.options)?;
        planner.list_missing_columns(
            &self.request,
            &self.base.schema,
            &list_outputs(list_fragment_jobs(view.logged)),
        )
    }

    /// Plans the segments of each index of the latest version that has none yet.
    fn plan_segments(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let (latest, jobs) = (&view.latest, list_committed_jobs(view.logged));
        let is_planned = |index: &Index| {
            view.logged.list_jobs().any(|Job { plan, .. }| {
                plan.spec.name == index.spec.name
                    && plan.extended_build == Some(index.build_id)
                    && indexes_fragments_of(&jobs, plan)
            })
        };
        let indexes = Vec::from_iter(latest.indexes.iter().filter(|index| !is_planned(index)));
        let round_count = (view.logged).count_rounds(|plan| indexes_fragments_of(&jobs, plan));
        if !latest.auto_index || indexes.is_empty() || round_count >= MAX_INDEX_ROUND_COUNT {
            return Ok(Vec::new());
        }
        let rows = self.collect_job_rows(view, &jobs)?;
        let plans = plan_row_segments(view.options, view.fleet, latest, &indexes, &rows)?;
        Ok(link_to_jobs(&jobs, plans))
    }
}

impl BuildKind for Import {
    /// An import commits by the rules of an append. One that waits for a client also ends at a restore
    /// or a replacement, which may have brought the same rows.
    fn check_conflict(&self, head: &Head, latest: &Manifest, base_version: u64) -> Result<()> {
        if self.request.publish.is_auto() {
            return Ok(());
        }
        head.check_build_conflict(latest, base_version, &[])
    }

    fn get_staged_timeout(&self) -> Result<Option<Duration>> {
        let request = &self.request;
        request.publish.resolve_timeout(request.staged_timeout_ms)
    }

    fn plan_round(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        match self.plan_fragments(view)? {
            Some(plan) => Ok(vec![plan]),
            None => self.plan_segments(view),
        }
    }

    fn create_change(&self, view: &BuildView<'_>) -> Result<Change> {
        let jobs = list_committed_jobs(view.logged);
        let mut rows = self.collect_job_rows(view, &jobs)?;
        for job in view.logged.list_jobs() {
            if indexes_fragments_of(&jobs, &job.plan) {
                job.attach_derived_files(&mut rows.fragments);
            }
        }
        for index in &view.latest.indexes {
            let built = view.logged.collect_index_part(&index.spec, |plan| {
                plan.extended_build == Some(index.build_id) && indexes_fragments_of(&jobs, plan)
            });
            if !built.segments.is_empty() {
                rows.segments.push(RowSegments {
                    index_name: built.spec.name,
                    build_id: index.build_id,
                    segments: built.segments,
                });
            }
        }
        Ok(Change::Append(rows))
    }
}
