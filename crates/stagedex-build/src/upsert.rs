//! An import that upserts: it writes the fragments, and workers find the rows that they replace.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | It commits only after every fragment of the latest version is matched | A concurrent write, or a compaction, leaves two rows of one key |
//! | A row replaces all stored rows of its key, or none | A skipped row deletes the lesser rows of a repeated key |
//! | A skipped row is compared again when a stored row of its key is deleted | The commit fits no serial order with that delete |
//! | A restore is a conflict | It misses the revived rows of fragments that it has matched |

use stagedex_core::{Error, FragmentId, Result};
use stagedex_table::{Change, Head, Manifest, NewRows};

use crate::build_kind::{BuildKind, BuildView};
use crate::import::{Import, link_to_fragments};
use crate::job::Job;
use crate::join_plan::JoinPlanner;
use crate::replacement::list_missing_columns;
use crate::resolved_rows::{decode_comparison_message, decode_outputs};
use crate::row_selection::{plan_selection, translate_discarded_rows};
use crate::{
    JobPlan, LoggedBuild, MatchOutput, MatchParameters, MatchedRows, ROW_MATCH_STAGE, Recheck,
    RowSet,
};

pub(crate) struct UpsertingImport(pub Import);

fn list_match_jobs(logged: &LoggedBuild) -> impl Iterator<Item = &Job> {
    logged.list_stage_jobs(ROW_MATCH_STAGE)
}

/// What the accepted tasks have found.
#[derive(Default)]
struct Matches {
    repeated: RowSet,
    replaced: RowSet,
    skipped: RowSet,
    /// The rows of the source that the first round found greater than one stored row, and not than
    /// another. `replaced` is wrong for their keys until a later round has rechecked them.
    undecided: RowSet,
}

impl Matches {
    fn from_log(logged: &LoggedBuild) -> Result<Self> {
        Self::from_jobs(list_match_jobs(logged))
    }

    fn from_jobs<'a>(jobs: impl Iterator<Item = &'a Job>) -> Result<Self> {
        let (mut matches, mut applied) = (Self::default(), RowSet::default());
        for job in jobs {
            for output in decode_outputs::<MatchOutput>(job) {
                let output = output?;
                if job.plan.is_catch_up {
                    applied.remove_rows(&output.skipped);
                    matches.skipped.remove_rows(&output.applied);
                    matches.replaced.remove_rows(&output.kept);
                } else {
                    applied.add_rows(output.applied);
                }
                matches.repeated.add_rows(output.repeated);
                matches.replaced.add_rows(output.replaced);
                matches.skipped.add_rows(output.skipped);
            }
        }
        matches.skipped.remove_rows(&matches.repeated);
        matches.undecided = matches.skipped.intersect_rows(&applied);
        Ok(matches)
    }

    fn into_matched_rows(mut self) -> MatchedRows {
        self.skipped.add_rows(self.repeated);
        MatchedRows {
            replaced: self.replaced,
            discarded: self.skipped,
        }
    }
}

/// Returns the rows of the source that the jobs with a number below `end_number` discard.
pub(crate) fn collect_discarded_rows(logged: &LoggedBuild, end_number: u32) -> Result<RowSet> {
    let jobs = list_match_jobs(logged).take_while(|job| job.number < end_number);
    Ok(Matches::from_jobs(jobs)?.into_matched_rows().discarded)
}

/// Returns the version of the last round if it skipped a row, and `latest` may have lost a row since.
fn find_outdated_version(view: &BuildView<'_>, matches: &Matches) -> Result<Option<u64>> {
    let job = list_match_jobs(view.logged).last();
    let Some(job) = job.filter(|_| matches.skipped.count_rows() > 0) else {
        return Ok(None);
    };
    let version = decode_comparison_message::<MatchParameters>(&job.plan.graph.parameters)?.version;
    Ok((version < view.latest.row_version).then_some(version))
}

impl UpsertingImport {
    /// Plans the join of the source with itself, unless that is planned, and with the changes of the
    /// latest version that no job has matched.
    fn plan_matches(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let (logged, latest) = (view.logged, &view.latest);
        let is_first_round = list_match_jobs(logged).next().is_none();
        let (matches, if_greater) = (Matches::from_log(logged)?, &self.0.request.if_greater);
        let has_repeats = if_greater.is_none() && matches.repeated.count_rows() > 0;
        if has_repeats && !self.0.has_row_order(view)? {
            return Err(Error::invalid_input(
                "the source repeats a key, and its rows have no order: it is a snapshot, or its names sort \
                 differently by the value of their numbers and by their characters; set if_greater to the \
                 column that selects the row to keep",
            ));
        }
        // Ids ascend with commits, and each round has matched all that preceded it.
        let matched_ids = list_match_jobs(logged).filter_map(|job| job.fragment_ids.max());
        let ids = matched_ids.max().map_or(0, |id| id + 1)..FragmentId::MAX;
        let stored = Vec::from_iter(latest.fragments.iterate_range(ids).cloned());
        let outdated_version = find_outdated_version(view, &matches)?;
        let needs_recheck = outdated_version.is_some() || matches.undecided.count_rows() > 0;
        if stored.is_empty() && !is_first_round && !needs_recheck {
            return Ok(Vec::new());
        }
        let rows = self.0.collect_rows(view)?;
        if rows.fragments.is_empty() {
            return Ok(Vec::new());
        }
        let schema = &view.merge_schema(&rows.schema)?;
        let source = rows.create_fragments(schema, 0)?;
        let missing_columns = list_missing_columns(&self.0, view)?;
        let mut planner = JoinPlanner::new(schema, if_greater.as_deref())?;
        let mut plans = Vec::new();
        for group in planner.split_groups(&source) {
            let mut add_plan = |plan: Option<JobPlan>, finds_repeats: bool, recheck: Recheck| {
                let Some(plan) = plan else { return };
                let plan = plan.with_parameters(&MatchParameters {
                    source: group.fragments.to_vec(),
                    repeated_rows: matches.repeated.select_fragments(group.fragments),
                    finds_repeats,
                    if_greater: if_greater.clone(),
                    missing_columns: missing_columns.clone(),
                    version: latest.version.number,
                    recheck: (if_greater.is_some() && !is_first_round).then_some(recheck),
                });
                let linked = link_to_fragments(logged, vec![plan]).into_iter();
                plans.extend(linked.map(|plan| JobPlan {
                    first_new_ordinal: finds_repeats.then_some(0),
                    is_catch_up: !is_first_round,
                    ..plan
                }));
            };
            for finds_repeats in [true, false].into_iter().filter(|it| is_first_round || !it) {
                let targets = if finds_repeats { &source } else { &stored };
                let plan = planner.plan_scan(ROW_MATCH_STAGE, &group, targets)?;
                add_plan(plan, finds_repeats, Recheck::default());
            }
            let has_skipped_rows = matches
                .skipped
                .select_fragments(group.fragments)
                .count_rows()
                > 0;
            let recheck = Recheck {
                source_rows: matches.undecided.select_fragments(group.fragments),
                previous_version: outdated_version.filter(|_| has_skipped_rows),
            };
            if recheck.previous_version.is_some() || recheck.source_rows.count_rows() > 0 {
                let plan = JobPlan::new_without_rows(schema, ROW_MATCH_STAGE, group.memory_bytes);
                add_plan(Some(plan), false, recheck);
            }
        }
        Ok(plans)
    }

    /// Returns what the commit of `rows` deletes. They are those of [`BuildKind::create_change`].
    pub fn collect_matched_rows(
        &self,
        view: &BuildView<'_>,
        rows: &NewRows,
    ) -> Result<MatchedRows> {
        let mut matched = Matches::from_log(view.logged)?.into_matched_rows();
        matched.discarded =
            translate_discarded_rows(&self.0, view, matched.discarded, &rows.fragments)?;
        Ok(matched)
    }

    /// Whether the complete jobs have matched every fragment of the latest version, and have written
    /// every row that applies.
    pub fn has_matched_latest(&self, view: &BuildView<'_>) -> Result<bool> {
        let is_restored = view.latest.restore_version > self.0.base.version.number;
        Ok(!is_restored
            && view.logged.is_complete()
            && self.plan_matches(view)?.is_empty()
            && plan_selection(&self.0, view)?.is_none())
    }
}

impl BuildKind for UpsertingImport {
    fn as_upsert(&self) -> Option<&Self> {
        Some(self)
    }

    fn compares_stored_rows(&self) -> bool {
        true
    }

    fn check_conflict(&self, head: &Head, latest: &Manifest, base_version: u64) -> Result<()> {
        head.check_build_conflict(latest, base_version, &[])
    }

    fn plan_round(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        if let Some(plan) = self.0.plan_fragments(view)? {
            return Ok(vec![plan]);
        }
        let is_first_round = list_match_jobs(view.logged).next().is_none();
        if is_first_round || Matches::from_log(view.logged)?.undecided.count_rows() > 0 {
            return Ok([self.0.plan_round(view)?, self.plan_matches(view)?].concat());
        }
        match plan_selection(&self.0, view)? {
            Some(plan) => Ok(vec![plan]),
            None => self.0.plan_round(view),
        }
    }

    fn plan_catch_up(&self, view: &BuildView<'_>, min_row_count: u64) -> Result<Vec<JobPlan>> {
        if list_match_jobs(view.logged).map(Job::is_complete).min() != Some(true) {
            return Ok(Vec::new());
        }
        let plans = self.plan_matches(view)?;
        let is_large = plans
            .iter()
            .any(|plan| plan.shards[0].rows.end.max(1) >= min_row_count);
        Ok(if is_large { plans } else { Vec::new() })
    }

    fn count_discarded_rows(&self, logged: &LoggedBuild) -> Result<u64> {
        Ok(collect_discarded_rows(logged, u32::MAX)?.count_rows())
    }

    /// Returns the new rows as an append. The commit adds the deletions.
    fn create_change(&self, view: &BuildView<'_>) -> Result<Change> {
        self.0.create_change(view)
    }
}
