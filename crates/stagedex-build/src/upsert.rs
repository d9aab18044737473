//! An import that upserts: it writes the fragments, and workers find the rows that they replace.
//!
//! | Rule | Without it |
//! | --- | --- |
//! | It commits only after every fragment of the latest version is matched | A concurrent write, or a compaction, leaves two rows of one key |
//! | A later round omits the rows that are already discarded | A discarded row replaces a later write, and its key is lost |
//! | A restore is a conflict | It misses the revived rows of fragments that it has matched |

use stagedex_core::{Error, FragmentId, Result, Schema, codec};
use stagedex_table::{Change, Head, Manifest};

use crate::build_kind::{BuildKind, BuildView};
use crate::import::{Import, link_to_fragments};
use crate::job::Job;
use crate::join_plan::JoinPlanner;
use crate::{JobPlan, LoggedBuild, MatchParameters, MatchedRows, ROW_MATCH_STAGE};

pub(crate) struct UpsertingImport(pub Import);

fn list_match_jobs(logged: &LoggedBuild) -> impl Iterator<Item = &Job> {
    logged.list_stage_jobs(ROW_MATCH_STAGE)
}

/// Returns the union of the accepted outputs.
pub(crate) fn collect_matched_rows(logged: &LoggedBuild) -> Result<MatchedRows> {
    let mut matched = MatchedRows::default();
    for accepted in list_match_jobs(logged).flat_map(Job::list_accepted) {
        let output: MatchedRows = codec::decode(&accepted.output.metadata)?;
        matched.replaced.add_rows(output.replaced);
        matched.discarded.add_rows(output.discarded);
    }
    Ok(matched)
}

impl UpsertingImport {
    /// Plans the join of the source with itself, unless that is planned, and with the fragments of the
    /// latest version that no job has matched.
    fn plan_matches(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let (logged, latest) = (view.logged, &view.latest);
        let is_first_round = list_match_jobs(logged).next().is_none();
        let discarded = collect_matched_rows(logged)?.discarded;
        let has_repeats =
            self.0.request.if_greater.is_none() && discarded.0.values().any(|it| !it.is_empty());
        if has_repeats && !self.0.has_row_order(view)? {
            return Err(Error::invalid_input(
                "the snapshot repeats a key, and its rows have no order; set if_greater to the column that selects the row to keep",
            ));
        }
        // Ids ascend with commits, and each round has matched all that preceded it.
        let matched_ids = list_match_jobs(logged).filter_map(|job| job.fragment_ids.max());
        let ids = matched_ids.max().map_or(0, |id| id + 1)..FragmentId::MAX;
        let stored = Vec::from_iter(latest.fragments.iterate_range(ids).cloned());
        if stored.is_empty() && !is_first_round {
            return Ok(Vec::new());
        }
        let rows = self.0.collect_rows(view)?;
        if rows.fragments.is_empty() {
            return Ok(Vec::new());
        }
        let schema = &view.merge_schema(&rows.schema)?;
        let source = rows.create_fragments(schema, 0)?;
        let if_greater = &self.0.request.if_greater;
        let missing_columns = self.list_missing_columns(view, schema)?;
        let mut planner = JoinPlanner::new(schema, if_greater.as_deref())?;
        let mut plans = Vec::new();
        for group in planner.split_groups(&source) {
            for finds_repeats in [true, false].into_iter().filter(|it| is_first_round || !it) {
                let targets = if finds_repeats { &source } else { &stored };
                let Some(plan) = planner.plan_scan(ROW_MATCH_STAGE, &group, targets)? else {
                    continue;
                };
                let plan = plan.with_parameters(&MatchParameters {
                    source: group.fragments.to_vec(),
                    discarded_rows: discarded.select_fragments(group.fragments),
                    finds_repeats,
                    if_greater: if_greater.clone(),
                    missing_columns: missing_columns.clone(),
                });
                plans.extend(
                    link_to_fragments(logged, vec![plan])
                        .into_iter()
                        .map(|plan| JobPlan {
                            first_new_ordinal: finds_repeats.then_some(0),
                            is_catch_up: !is_first_round,
                            ..plan
                        }),
                );
            }
        }
        Ok(plans)
    }

    /// Includes the columns of `schema` that were added after the base version.
    fn list_missing_columns(&self, view: &BuildView<'_>, schema: &Schema) -> Result<Vec<String>> {
        let (mut names, base) = (self.0.list_missing_columns(view)?, &self.0.base.schema);
        let optional = schema.columns.iter().filter(|column| column.is_optional);
        let added = optional.filter(|column| base.find_column(&column.name).is_err());
        names.extend(added.map(|column| column.name.clone()));
        Ok(names)
    }

    /// Whether the complete jobs have matched every fragment of the latest version.
    pub fn has_matched_latest(&self, view: &BuildView<'_>) -> Result<bool> {
        let is_restored = view.latest.restore_version > self.0.base.version.number;
        Ok(!is_restored && view.logged.is_complete() && self.plan_matches(view)?.is_empty())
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
        let mut plans = self.0.plan_round(view)?;
        if list_match_jobs(view.logged).next().is_none() {
            plans.extend(self.plan_matches(view)?);
        }
        Ok(plans)
    }

    fn plan_catch_up(&self, view: &BuildView<'_>, min_row_count: u64) -> Result<Vec<JobPlan>> {
        if list_match_jobs(view.logged).map(Job::is_complete).min() != Some(true) {
            return Ok(Vec::new());
        }
        let plans = self.plan_matches(view)?;
        let is_large = plans
            .iter()
            .any(|plan| plan.shards[0].rows.end >= min_row_count);
        Ok(if is_large { plans } else { Vec::new() })
    }

    /// Returns the new rows as an append. The commit adds the deletions.
    fn create_change(&self, view: &BuildView<'_>) -> Result<Change> {
        self.0.create_change(view)
    }
}
