//! Plans how a replacement with `if_greater` resolves the writes after its `since_version`.
//!
//! A catch-up is a series of rounds. Workers read the writes up to the latest version, which is then the
//! *resolved* version. They apply the filters of its deletes to the source, if there are any. They
//! resolve each key that these writes have changed, and index the stored fragments that keep a row. The
//! first catch-up also compares the source with all stored rows, to find the keys of the greater ones.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | All rounds of a catch-up use the rows of the resolved version | A staged query sees a part of a later write |
//! | One task decides on all rows of a key, in the source and in the table | Each side of a repeated key drops a row of the other |
//! | A written row is followed through compactions by its position, not by its key | An obsolete row of a repeated key stays |
//! | A key is resolved again after any change of its rows, on either side | A write is lost if a round precedes the delete of the row that replaced it |

use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{FileRef, FragmentId, Result, Schema, TaskSpec, codec, split_by_bytes};
use stagedex_table::{Manifest, NewRows};

use crate::build_kind::BuildView;
use crate::catch_up::plan_catch_up;
use crate::catch_up_schedule::LARGE_ROUND_ROW_COUNT;
use crate::import::link_to_fragments;
use crate::job::Job;
use crate::join_plan::{JoinPlanner, MATCHED_ROW_BYTES};
use crate::resolution_tasks::{
    COMPARISON_STAGE, ComparisonParameters, FILTER_STAGE, FilterParameters, HISTORY_STAGE,
    HistoryOutput, HistoryParameters, KeySelection, RESOLUTION_STAGE, ResolutionParameters,
    extend_columns,
};
use crate::resolved_rows::{
    Decisions, KeptRows, collect_filtered_rows, collect_greater_rows, collect_written_rows,
    decode_history_end, decode_outputs,
};
use crate::{FieldPath, JobPlan, RowSet};

const MAX_HISTORY_TASK_COUNT: u64 = 256;
const MIN_TASK_VERSION_COUNT: u64 = 2;
/// What a task needs besides the keys that it holds.
const TASK_MEMORY_BYTES: u64 = 96 << 20;
/// Reading the writes of one version takes about as long as indexing this many rows.
const VERSION_ROW_COUNT: u64 = LARGE_ROUND_ROW_COUNT / 20;
const FILTERED_ROWS_PER_TASK: u64 = 2 << 20;
/// A task takes no further fragment or file once it would exceed this many keys.
const RESOLVED_KEYS_PER_TASK: u64 = 1 << 19;

/// Where a task of [`RESOLUTION_STAGE`] finds some of its keys.
enum KeyInput {
    Stored(FragmentId, RoaringBitmap),
    Source(FragmentId, RoaringBitmap),
    /// With its number of keys.
    Deletes(FileRef, u64),
}

impl KeyInput {
    fn count_keys(&self) -> u64 {
        match self {
            Self::Stored(_, offsets) | Self::Source(_, offsets) => offsets.len(),
            Self::Deletes(_, key_count) => *key_count,
        }
    }
}

fn create_selection(inputs: &[KeyInput]) -> KeySelection {
    let mut selection = KeySelection::default();
    for input in inputs {
        match input {
            KeyInput::Stored(id, rows) => _ = selection.stored_rows.0.insert(*id, rows.clone()),
            KeyInput::Source(id, rows) => _ = selection.source_rows.0.insert(*id, rows.clone()),
            KeyInput::Deletes(file, _) => selection.delete_files.push(file.clone()),
        }
    }
    selection
}

/// The files of some history jobs.
#[derive(Default)]
struct DeleteFiles {
    /// Each with its number of keys, which is not 0.
    with_keys: Vec<(FileRef, u64)>,
    with_filters: Vec<FileRef>,
}

impl DeleteFiles {
    fn from_jobs(history: &[&Job]) -> Result<Self> {
        let mut files = Self::default();
        for job in history {
            for (accepted, output) in job.list_accepted().zip(decode_outputs(job)) {
                let (output, task_files): (HistoryOutput, _) = (output?, &accepted.output.files);
                let counted = task_files.iter().cloned().zip(output.key_counts);
                files.with_keys.extend(counted.filter(|it| it.1 > 0));
                if output.has_filters {
                    files.with_filters.extend_from_slice(task_files);
                }
            }
        }
        Ok(files)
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
        let mut plan = JobPlan::new_without_rows(&self.schema, HISTORY_STAGE, TASK_MEMORY_BYTES);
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
    /// The source has no values for `missing_columns`.
    pub fn plan_round(
        &self,
        resolved: &Manifest,
        missing_columns: Vec<FieldPath>,
    ) -> Result<Vec<JobPlan>> {
        let logged = self.view.logged;
        let previous = logged.list_stage_jobs(RESOLUTION_STAGE).last();
        let is_pending = |job: &&Job| previous.is_none_or(|it| it.number < job.number);
        let (pending, earlier): (Vec<&Job>, Vec<&Job>) =
            logged.list_stage_jobs(HISTORY_STAGE).partition(is_pending);
        let Some(last_history) = pending.last() else {
            return self.plan_segments(resolved);
        };
        let files = DeleteFiles::from_jobs(&pending)?;
        let filter_jobs = Vec::from_iter(logged.list_stage_jobs(FILTER_STAGE).filter(is_pending));
        let is_filtered = filter_jobs.iter().any(|it| it.number > last_history.number);
        let mut plans = Vec::new();
        if !is_filtered && (previous.is_none() || !files.with_filters.is_empty()) {
            plans.extend(self.plan_filters(files.with_filters, previous.is_none())?);
            if previous.is_none() {
                plans.extend(self.plan_comparison(resolved)?);
            }
        } else {
            let written_rows = collect_written_rows(logged, resolved)?;
            let (mut stored, mut source) = (RowSet::default(), RowSet::default());
            if let Some(job) = earlier.last() {
                let ids = decode_history_end(job)?.next_fragment_id..FragmentId::MAX;
                for fragment in resolved.fragments.iterate_range(ids) {
                    let offsets = stored.0.entry(fragment.id).or_default();
                    offsets.insert_range(0..fragment.row_count);
                }
                source = collect_filtered_rows(filter_jobs.into_iter())?;
            } else {
                stored = collect_greater_rows(logged)?;
                stored.add_rows(written_rows.clone());
            }
            let parameters = ResolutionParameters {
                if_greater: self.if_greater.into(),
                version: resolved.version.number,
                source: self.rows.create_fragments(&self.schema, 0)?,
                written_rows,
                deletions: Decisions::from_log(logged)?.deletions,
                delete_files: files.with_keys.iter().map(|it| it.0.clone()).collect(),
                missing_columns,
            };
            let inputs = (stored.0.into_iter().map(|it| KeyInput::Stored(it.0, it.1)))
                .chain(source.0.into_iter().map(|it| KeyInput::Source(it.0, it.1)))
                .chain((files.with_keys.into_iter()).map(|it| KeyInput::Deletes(it.0, it.1)));
            plans.push(self.plan_keys(&Vec::from_iter(inputs), &parameters));
        }
        let mut plans = link_to_fragments(logged, plans);
        for plan in &mut plans {
            if plan.get_first_stage() != FILTER_STAGE {
                plan.first_new_ordinal = None;
            }
            plan.is_catch_up = previous.is_some();
            let inputs = pending.iter().chain(&previous);
            plan.inputs.extend(inputs.map(|job| job.to_input()));
        }
        Ok(plans)
    }

    /// Returns the job that applies the filters of `delete_files` to the source.
    fn plan_filters(
        &self,
        delete_files: Vec<FileRef>,
        checks_values: bool,
    ) -> Result<Option<JobPlan>> {
        let source = self.rows.create_fragments(&self.schema, 0)?;
        let groups = split_by_bytes(&source, FILTERED_ROWS_PER_TASK, |it| it.row_count.into());
        let groups = Vec::from_iter(groups.map(<[_]>::to_vec));
        let get_memory = |_: &[_]| TASK_MEMORY_BYTES;
        let plan = JobPlan::from_fragment_groups(&self.schema, FILTER_STAGE, &groups, get_memory);
        let parameters = FilterParameters {
            checked_column: checks_values.then(|| self.if_greater.into()),
            delete_files,
        };
        Ok(plan.map(|plan| plan.with_parameters(&parameters)))
    }

    /// Returns the jobs that join the source with the rows of `resolved`.
    fn plan_comparison(&self, resolved: &Manifest) -> Result<Vec<JobPlan>> {
        let source = self.rows.create_fragments(&self.schema, 0)?;
        // The key of a written row is resolved in any case.
        let written_rows = collect_written_rows(self.view.logged, resolved)?;
        let mut stored = resolved.fragments.to_vec();
        stored.retain(|it| written_rows.count_fragment_rows(it.id) < it.row_count.into());
        let stored = Vec::from_iter(stored.iter().map(|it| extend_columns(it, &self.schema)));
        let mut planner = JoinPlanner::new(&self.schema, Some(self.if_greater))?;
        let mut plans = Vec::new();
        for group in planner.split_groups(&source) {
            let plan = planner.plan_scan(COMPARISON_STAGE, &group, &stored)?;
            plans.extend(plan.map(|plan| {
                plan.with_parameters(&ComparisonParameters {
                    if_greater: self.if_greater.into(),
                    source: group.fragments.to_vec(),
                })
            }));
        }
        Ok(plans)
    }

    /// Returns the job that resolves the keys of `inputs`. It has a task even if there are none.
    fn plan_keys(&self, inputs: &[KeyInput], parameters: &ResolutionParameters) -> JobPlan {
        let mut plan = JobPlan::new_without_rows(&self.schema, RESOLUTION_STAGE, TASK_MEMORY_BYTES);
        let mut groups = Vec::from_iter(split_by_bytes(
            inputs,
            RESOLVED_KEYS_PER_TASK,
            KeyInput::count_keys,
        ));
        groups.resize(groups.len().max(1), &[]);
        let tasks = &mut Arc::make_mut(&mut plan.graph).tasks;
        let create_task = |inputs: &[KeyInput]| {
            let key_count: u64 = inputs.iter().map(KeyInput::count_keys).sum();
            TaskSpec {
                parameters: codec::encode(&create_selection(inputs)),
                memory_bytes: TASK_MEMORY_BYTES
                    + 2 * MATCHED_ROW_BYTES * key_count.min(RESOLVED_KEYS_PER_TASK),
                ..tasks[0].clone()
            }
        };
        *tasks = groups.into_iter().map(create_task).collect();
        plan.with_parameters(parameters)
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
