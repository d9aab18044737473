//! Plans how a replacement with `if_greater` resolves the writes after its `since_version`.
//!
//! Each catch-up has three rounds. Workers read the writes up to the latest version, which is then the
//! *resolved* version. They compare its new fragments with the source, and index those that keep a row.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | All three rounds use the rows of the resolved version | A staged query sees a part of a later write |
//! | A stored row stays if it was written or is greater, unless a row of the source replaces it | A new key is lost, or an obsolete one stays |
//! | A written row is followed through compactions by its position, not by its key | An obsolete row of a repeated key stays |
//! | A deleted row of the source replaces nothing | A key that is written again after its delete is lost |
//! | After a delete by filter, the replaced rows are compared again | A write is lost if a round precedes the delete of the row that replaced it |

use std::collections::BTreeMap;
use std::sync::Arc;

use stagedex_core::{Error, Fragment, FragmentId, Result, Schema, TaskSpec, codec};
use stagedex_table::{Manifest, NewRows, RowRanges, VersionRecord};

use crate::build_kind::BuildView;
use crate::catch_up::plan_catch_up;
use crate::catch_up_schedule::LARGE_ROUND_ROW_COUNT;
use crate::import::link_to_fragments;
use crate::job::Job;
use crate::join_plan::JoinPlanner;
use crate::resolution_tasks::{
    HISTORY_STAGE, HistoryOutput, HistoryParameters, RESOLUTION_STAGE, ResolutionParameters,
    ResolvedRows, extend_columns,
};
use crate::{JobPlan, LoggedBuild, MatchedRows, RowSet};

const MAX_HISTORY_TASK_COUNT: u64 = 256;
const MIN_TASK_VERSION_COUNT: u64 = 2;
const HISTORY_MEMORY_BYTES: u64 = 96 << 20;
/// Reading the writes of one version takes about as long as indexing this many rows.
const VERSION_ROW_COUNT: u64 = LARGE_ROUND_ROW_COUNT / 20;

fn decode_history(job: &Job) -> impl Iterator<Item = Result<HistoryOutput>> {
    let outputs = job.list_accepted();
    outputs.map(|accepted| codec::decode(&accepted.output.metadata))
}

/// Returns the output of the last task of `job`, which is complete.
fn decode_history_end(job: &Job) -> Result<HistoryOutput> {
    let last = job.list_accepted().last();
    let last = last.ok_or_else(|| Error::internal("the history job has no output"))?;
    codec::decode(&last.output.metadata)
}

/// Returns the last version whose writes `logged`, which is complete, has read.
pub(crate) fn find_resolved_version(logged: &LoggedBuild) -> Result<Option<VersionRecord>> {
    let job = logged.list_stage_jobs(HISTORY_STAGE).last();
    let output = job.map(decode_history_end).transpose()?;
    Ok(output.map(|output| output.last_version))
}

/// The `replaced` rows of a fragment are those of the last round that compared it.
fn collect_resolved_rows(logged: &LoggedBuild) -> Result<ResolvedRows> {
    let (mut rows, mut rounds) = (ResolvedRows::default(), BTreeMap::new());
    for job in logged.list_stage_jobs(RESOLUTION_STAGE) {
        for id in &job.fragment_ids {
            if rounds.insert(id, job.round) != Some(job.round) {
                rows.replaced.0.remove(&id);
            }
        }
        for accepted in job.list_accepted() {
            let output: ResolvedRows = codec::decode(&accepted.output.metadata)?;
            rows.deleted.add_rows(output.deleted);
            rows.lesser.add_rows(output.lesser);
            rows.greater.add_rows(output.greater);
            rows.replaced.add_rows(output.replaced);
        }
    }
    Ok(rows)
}

/// Returns the rows that were written after `since_version`, at their addresses in the resolved version.
fn collect_written_rows(logged: &LoggedBuild) -> Result<RowRanges> {
    let mut rows = RowRanges::new();
    for output in logged
        .list_stage_jobs(HISTORY_STAGE)
        .flat_map(decode_history)
    {
        let output = output?;
        for (id, row_count) in output.written_fragments {
            rows.entry(id).or_default().push(0..row_count);
        }
        for row_move in &output.row_moves {
            row_move.translate_rows(&mut rows)?;
        }
    }
    Ok(rows)
}

/// What the commit makes of the rows of the resolved version and of the source.
pub(crate) struct KeptRows {
    /// Those of the resolved version in which a row stays.
    pub fragments: Vec<Arc<Fragment>>,
    /// The rows of `fragments` and of the source that the commit deletes.
    pub deleted: MatchedRows,
}

impl KeptRows {
    /// `logged` has compared all fragments of `resolved`.
    pub fn from_log(logged: &LoggedBuild, resolved: &Manifest) -> Result<Self> {
        let mut rows = collect_resolved_rows(logged)?;
        rows.deleted.add_rows(rows.lesser);
        let mut written = collect_written_rows(logged)?;
        let compared = logged.list_stage_jobs(RESOLUTION_STAGE);
        let compared = compared.flat_map(|job| &job.plan.fragments);
        let row_counts = BTreeMap::from_iter(compared.map(|it| (it.id, it.count_live_rows())));
        let (mut fragments, mut replaced) = (Vec::new(), RowSet::default());
        for fragment in &resolved.fragments {
            let id = fragment.id;
            let mut offsets = rows.replaced.0.remove(&id).unwrap_or_default();
            let mut kept = rows.greater.0.remove(&id).unwrap_or_default();
            for range in written.remove(&id).unwrap_or_default() {
                kept.insert_range(range);
            }
            kept -= &offsets;
            if kept.is_empty() || row_counts.get(&id) == Some(&offsets.len()) {
                continue;
            }
            offsets.insert_range(0..fragment.row_count);
            offsets -= kept;
            fragments.push(fragment.clone());
            if !offsets.is_empty() {
                replaced.0.insert(id, offsets);
            }
        }
        Ok(Self {
            fragments,
            deleted: MatchedRows {
                replaced,
                discarded: rows.deleted,
            },
        })
    }
}

pub(crate) struct ResolutionPlanner<'a> {
    view: &'a BuildView<'a>,
    if_greater: &'a str,
    schema: Arc<Schema>,
    rows: NewRows,
}

impl<'a> ResolutionPlanner<'a> {
    /// `rows` are those of the source.
    pub fn new(view: &'a BuildView<'a>, if_greater: &'a str, rows: NewRows) -> Result<Self> {
        Ok(Self {
            view,
            if_greater,
            schema: view.merge_schema(&rows.schema)?,
            rows,
        })
    }

    /// Whether the writes that `view` has yet to resolve amount to `min_row_count` rows.
    pub fn is_catch_up_due(view: &BuildView<'_>, min_row_count: u64) -> bool {
        let Some(resolved) = view.find_outdated_resolution() else {
            return false;
        };
        let version_count = view.latest.version.number - resolved.version.number;
        let ids = resolved.next_fragment_id..FragmentId::MAX;
        let fragments = view.latest.fragments.iterate_range(ids);
        let row_count: u64 = fragments.map(|it| it.count_live_rows()).sum();
        view.logged.is_complete() && row_count + version_count * VERSION_ROW_COUNT >= min_row_count
    }

    /// Returns the job that reads the writes after the resolved version, or else after `since_version`.
    pub fn plan_history(&self, since_version: u64) -> JobPlan {
        let resolved = self.view.resolved;
        let first_version = resolved.map_or(since_version, |it| it.version.number);
        let last_version = self.view.latest.version.number;
        let step = (last_version - first_version).div_ceil(MAX_HISTORY_TASK_COUNT);
        let step = step.max(MIN_TASK_VERSION_COUNT);
        let mut plan = JobPlan::new_without_rows(&self.schema, HISTORY_STAGE, HISTORY_MEMORY_BYTES);
        plan.is_catch_up = resolved.is_some();
        let tasks = &mut Arc::make_mut(&mut plan.graph).tasks;
        let create_task = |first_version| TaskSpec {
            parameters: codec::encode(&HistoryParameters {
                if_greater: self.if_greater.into(),
                since_version,
                first_version,
                last_version: last_version.min(first_version + step),
            }),
            ..tasks[0].clone()
        };
        let starts = first_version..last_version.max(first_version + 1);
        *tasks = starts.step_by(step as usize).map(create_task).collect();
        plan
    }

    /// Returns the round that follows the last history job, or none once `resolved` can be committed.
    pub fn plan_round(&self, resolved: &Manifest) -> Result<Vec<JobPlan>> {
        let logged = self.view.logged;
        let previous = logged.list_stage_jobs(RESOLUTION_STAGE).last();
        let (compared, pending): (Vec<&Job>, Vec<&Job>) = logged
            .list_stage_jobs(HISTORY_STAGE)
            .partition(|job| previous.is_some_and(|it| it.number > job.number));
        if pending.is_empty() {
            return self.plan_segments(resolved);
        }
        let first_id = match compared.last() {
            Some(job) => decode_history_end(job)?.next_fragment_id,
            None => 0,
        };
        let stored = resolved.fragments.iterate_range(first_id..FragmentId::MAX);
        let mut targets = self.list_reopened_fragments(resolved, &pending)?;
        targets.extend(stored.map(|it| extend_columns(it, &self.schema)));
        let plans = self.plan_comparison(&targets, &pending, previous.is_none())?;
        let mut plans = link_to_fragments(logged, plans);
        for plan in &mut plans {
            (plan.first_new_ordinal, plan.is_catch_up) = (None, previous.is_some());
            let inputs = pending.iter().chain(&previous);
            plan.inputs.extend(inputs.map(|job| job.to_input()));
        }
        Ok(plans)
    }

    /// Returns the compared fragments of `resolved` in which a row may stay after all, because a filter
    /// of `history` can delete the source's row that replaced it. A delete by key also deletes that row.
    fn list_reopened_fragments(
        &self,
        resolved: &Manifest,
        history: &[&Job],
    ) -> Result<Vec<Arc<Fragment>>> {
        let outputs = history.iter().flat_map(|job| decode_history(job));
        if !outputs
            .collect::<Result<Vec<_>>>()?
            .iter()
            .any(|it| it.has_filters)
        {
            return Ok(Vec::new());
        }
        let logged = self.view.logged;
        let (rows, written) = (
            collect_resolved_rows(logged)?,
            collect_written_rows(logged)?,
        );
        let may_keep_rows =
            |id: &&FragmentId| written.contains_key(id) || rows.greater.0.contains_key(id);
        let ids = rows.replaced.0.keys().filter(may_keep_rows);
        let fragments = ids.filter_map(|&id| resolved.find_fragment(id));
        Ok(Vec::from_iter(
            fragments.map(|it| extend_columns(it, &self.schema)),
        ))
    }

    /// Returns at least one job. They apply the deletes of `history` to the source, and compare it with
    /// `stored`. The first round also checks every value of the source.
    fn plan_comparison(
        &self,
        stored: &[Arc<Fragment>],
        history: &[&Job],
        is_first_round: bool,
    ) -> Result<Vec<JobPlan>> {
        let outputs = history.iter().flat_map(|job| job.list_accepted());
        let delete_files = Vec::from_iter(outputs.flat_map(|it| it.output.files.clone()));
        let deleted = collect_resolved_rows(self.view.logged)?.deleted;
        let source = self.rows.create_fragments(&self.schema, 0)?;
        let mut planner = JoinPlanner::new(&self.schema, Some(self.if_greater))?;
        let mut plans = Vec::new();
        for group in planner.split_groups(&source) {
            let is_required = is_first_round || !delete_files.is_empty() || plans.is_empty();
            let plan = planner.plan_scan(RESOLUTION_STAGE, &group, stored)?;
            let plan_deletes =
                || JobPlan::new_without_rows(&self.schema, RESOLUTION_STAGE, group.memory_bytes);
            let plan = plan.or_else(|| is_required.then(plan_deletes));
            plans.extend(plan.map(|plan| {
                plan.with_parameters(&ResolutionParameters {
                    if_greater: self.if_greater.into(),
                    source: group.fragments.to_vec(),
                    deleted_rows: deleted.select_fragments(group.fragments),
                    delete_files: delete_files.clone(),
                })
            }));
        }
        Ok(plans)
    }

    /// Returns the jobs that index the kept fragments with the models of the source's segments.
    fn plan_segments(&self, resolved: &Manifest) -> Result<Vec<JobPlan>> {
        let kept = KeptRows::from_log(self.view.logged, resolved)?.fragments;
        let latest = Arc::new(Manifest {
            schema: self.schema.clone(),
            fragments: (kept.iter().map(|it| extend_columns(it, &self.schema))).collect(),
            layout_cache: Default::default(),
            ..resolved.clone()
        });
        let view = BuildView {
            latest,
            resolved: None,
            ..*self.view
        };
        let mut plans = plan_catch_up(&view, None, 1)?;
        let indexes = &self.view.latest.indexes;
        plans.retain(|plan| indexes.iter().any(|index| index.spec == plan.spec));
        Ok(plans)
    }
}
