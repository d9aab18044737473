//! Plans how a replacement with `if_greater` resolves the writes after its `since_version`.
//!
//! A catch-up is a series of rounds. Workers read the writes up to the latest version, which is then the
//! *resolved* version. They apply the filters of its deletes that list no keys to the source, if there are
//! any. They resolve each key that these writes have changed, and index the stored fragments that keep a
//! row. The first catch-up finds the keys' rows by a [`crate::key_shuffle`] of both sides, which also shows
//! the stored rows that are greater. A later one searches for them.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | All rounds of a catch-up use the rows of the resolved version | A staged query sees a part of a later write |
//! | One task decides on all rows of a key, in the source and in the table | Each side of a repeated key drops a row of the other |
//! | A written row is followed through compactions by its position, not by its key | An obsolete row of a repeated key stays |
//! | A key is resolved again after any change of its rows, on either side | A write is lost if a round precedes the delete of the row that replaced it |

use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Error, FileRef, FragmentId, Result, Schema, TaskSpec, codec, split_by_bytes};
use stagedex_table::{Manifest, NewRows};

use crate::build_kind::BuildView;
use crate::catch_up::plan_current_jobs;
use crate::catch_up_schedule::LARGE_ROUND_ROW_COUNT;
use crate::import::link_to_fragments;
use crate::job::Job;
use crate::join_plan::{GROUP_BYTES, MATCHED_ROW_BYTES};
use crate::key_shuffle::{KeyShuffle, plan_shuffle};
use crate::resolution_tasks::{
    FILTER_STAGE, FilterParameters, HISTORY_STAGE, HistoryOutput, HistoryParameters, KeySelection,
    RESOLUTION_STAGE, ResolutionParameters, ResolvedKeys, extend_columns,
};
use crate::resolved_rows::{
    Decisions, collect_compacted_ids, collect_filtered_rows, collect_written_rows,
    covers_compacted_fragment, decode_history_end, decode_outputs,
};
use crate::{FieldPath, JobPlan};

const MAX_HISTORY_TASK_COUNT: u64 = 256;
const MIN_TASK_VERSION_COUNT: u64 = 2;
/// What a task needs besides the keys that it holds.
const TASK_MEMORY_BYTES: u64 = 96 << 20;
/// Reading the writes of one version takes about as long as indexing this many rows.
const VERSION_ROW_COUNT: u64 = LARGE_ROUND_ROW_COUNT / 20;
const FILTERED_ROWS_PER_TASK: u64 = 2 << 20;
/// A round has a task for each thread of the fleet, within these limits on its keys. Each key costs
/// several reads, and each task those of both lists of fragments.
const MIN_TASK_KEY_COUNT: u64 = 256;
const MAX_TASK_KEY_COUNT: u64 = 1 << 19;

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

/// Returns at least one task of [`RESOLUTION_STAGE`], each with its memory.
fn split_inputs(inputs: &[KeyInput], parallelism: u32) -> Vec<(ResolvedKeys, u64)> {
    let count_keys = |inputs: &[KeyInput]| inputs.iter().map(KeyInput::count_keys).sum::<u64>();
    let key_count = count_keys(inputs).div_ceil(parallelism.max(1).into());
    let key_count = key_count.clamp(MIN_TASK_KEY_COUNT, MAX_TASK_KEY_COUNT);
    let mut groups = Vec::from_iter(split_by_bytes(inputs, key_count, KeyInput::count_keys));
    groups.resize(groups.len().max(1), &[]);
    let create_task = |inputs| {
        let key_bytes = 2 * MATCHED_ROW_BYTES * count_keys(inputs).min(MAX_TASK_KEY_COUNT);
        (
            ResolvedKeys::Selection(create_selection(inputs)),
            TASK_MEMORY_BYTES + key_bytes,
        )
    };
    groups.into_iter().map(create_task).collect()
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
        // No writer waits for a staged import, and each of its catch-ups stores a whole change.
        let version_count = match view.is_staged {
            true => 0,
            false => view.latest.version.number - resolved.version.number,
        };
        let ids = resolved.next_fragment_id..FragmentId::MAX;
        let fragments = view.latest.fragments.iterate_range(ids);
        let row_count: u64 = fragments.map(|it| it.count_live_rows()).sum();
        view.logged.is_complete()
            && (row_count + version_count * VERSION_ROW_COUNT).max(1) >= min_row_count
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
        let is_usable = |it: &KeyShuffle<'_>| {
            previous.is_some()
                || it.source.number > last_history.number
                    && it.has_types_of(&self.schema, self.if_greater)
        };
        let shuffle = KeyShuffle::from_log(logged).filter(is_usable);
        let mut inputs = Vec::from_iter(pending.iter().chain(&previous).map(|it| it.to_input()));
        let mut plans = Vec::new();
        match shuffle {
            None if previous.is_some() => {
                return Err(Error::internal("the import has no key shuffle"));
            }
            None => {
                plans.extend(self.plan_filters(files.with_filters, true)?);
                let source = self.rows.create_fragments(&self.schema, 0)?;
                let stored = Vec::from_iter(
                    resolved
                        .fragments
                        .iter()
                        .map(|it| extend_columns(it, &self.schema)),
                );
                plans.extend(plan_shuffle(
                    &self.schema,
                    self.if_greater,
                    &source,
                    &stored,
                )?);
            }
            Some(_) if !is_filtered && !files.with_filters.is_empty() => {
                plans.extend(self.plan_filters(files.with_filters, false)?);
            }
            Some(shuffle) => {
                let mut parameters = ResolutionParameters {
                    if_greater: self.if_greater.into(),
                    version: resolved.version.number,
                    source_lists: shuffle.list_source_lists(),
                    partition_files: Default::default(),
                    written_rows: collect_written_rows(logged, resolved)?,
                    deletions: Decisions::from_log(logged)?.deletions.clone(),
                    delete_files: files.with_keys.iter().map(|it| it.0.clone()).collect(),
                    missing_columns,
                };
                let tasks = if let Some(job) = earlier.last() {
                    let ids = decode_history_end(job)?.next_fragment_id..FragmentId::MAX;
                    let stored = resolved.fragments.iterate_range(ids).map(|fragment| {
                        let mut offsets = RoaringBitmap::new();
                        offsets.insert_range(0..fragment.row_count);
                        KeyInput::Stored(fragment.id, offsets)
                    });
                    let source = collect_filtered_rows(filter_jobs.into_iter())?
                        .0
                        .into_iter();
                    let keys = stored
                        .chain(source.map(|it| KeyInput::Source(it.0, it.1)))
                        .chain(
                            (files.with_keys.into_iter()).map(|it| KeyInput::Deletes(it.0, it.1)),
                        );
                    split_inputs(&Vec::from_iter(keys), self.view.fleet.parallelism)
                } else {
                    inputs.extend(shuffle.iterate_jobs().map(Job::to_input));
                    let partitions;
                    (parameters.partition_files, partitions) = shuffle.collect_partitions()?;
                    let source_bytes = MATCHED_ROW_BYTES * shuffle.source.rows.row_count();
                    let memory_bytes = TASK_MEMORY_BYTES + GROUP_BYTES.min(2 * source_bytes);
                    Vec::from_iter(
                        partitions
                            .into_iter()
                            .map(|it| (ResolvedKeys::Partition(it), memory_bytes)),
                    )
                };
                plans.push(self.plan_keys(&tasks).with_parameters(&parameters));
            }
        }
        let ordinals = Vec::from_iter(plans.iter().map(|it| it.first_new_ordinal));
        let mut plans = link_to_fragments(logged, plans);
        for (plan, first_new_ordinal) in plans.iter_mut().zip(ordinals) {
            plan.first_new_ordinal = first_new_ordinal;
            plan.is_catch_up = previous.is_some();
            plan.inputs.extend_from_slice(&inputs);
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
        Ok(plan.map(|plan| JobPlan {
            first_new_ordinal: Some(0),
            ..plan.with_parameters(&parameters)
        }))
    }

    /// Returns the job that has a task for each of `tasks`, with that memory.
    fn plan_keys(&self, tasks: &[(ResolvedKeys, u64)]) -> JobPlan {
        let mut plan = JobPlan::new_without_rows(&self.schema, RESOLUTION_STAGE, TASK_MEMORY_BYTES);
        let specs = &mut Arc::make_mut(&mut plan.graph).tasks;
        let create_spec = |(keys, memory_bytes): &(ResolvedKeys, u64)| TaskSpec {
            parameters: codec::encode(keys),
            memory_bytes: *memory_bytes,
            ..specs[0].clone()
        };
        *specs = tasks.iter().map(create_spec).collect();
        plan
    }

    /// Returns the jobs that index the kept fragments with the models of the source's segments.
    fn plan_segments(&self, resolved: &Manifest) -> Result<Vec<JobPlan>> {
        let kept = Decisions::from_log(self.view.logged)?.list_kept_fragments(resolved);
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
        let (indexes, compacted_ids) = (
            &self.view.latest.indexes,
            collect_compacted_ids(view.logged)?,
        );
        let is_current = |Job { plan, .. }: &Job| {
            indexes.iter().any(|index| index.spec == plan.spec)
                && !covers_compacted_fragment(plan, &compacted_ids)
        };
        plan_current_jobs(&view, None, 1, &is_current)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_of_a_catch_up_spread_over_the_fleet() {
        let create_input = |id| KeyInput::Stored(id, RoaringBitmap::from_iter(0..170));
        for (fragment_count, parallelism, expected_count) in [
            (0, 400, 1),
            (30, 400, 30),
            (65_000, 400, 402),
            (65_000, 1, 22),
        ] {
            let inputs = Vec::from_iter((0..fragment_count).map(create_input));
            assert_eq!(split_inputs(&inputs, parallelism).len(), expected_count);
        }
    }
}
