//! An import that replaces all rows: it writes the fragments, and then builds every index on them.

use std::sync::Arc;
use std::time::Duration;

use roaring::MultiOps;
use stagedex_core::{Error, Fragment, Result, split_by_bytes};
use stagedex_table::{Change, Head, Index, Manifest, NewRows, Replacement, Resolution};

use crate::build_kind::{BuildKind, BuildView};
use crate::import::{Import, link_to_fragments};
use crate::index_build::estimate_demand;
use crate::planning::{ModelInputs, RoundPlanner};
use crate::query_sample::list_unplanned_columns;
use crate::resolution::ResolutionPlanner;
use crate::resolved_rows::{Decisions, collect_compacted_ids, covers_compacted_fragment};
use crate::sharding::ShardMap;
use crate::{COLUMN_CHECK_STAGE, FieldPath, JobPlan, KEY_LOOKUP_STAGE, LoggedBuild};

/// The decoded bytes that one task of the column check reads, and the least that a fragment counts as.
const CHECKED_BYTES_PER_TASK: u64 = 256 << 20;
const MIN_CHECKED_FRAGMENT_BYTES: u64 = 4 << 20;
const COLUMN_CHECK_MEMORY_BYTES: u64 = 80 << 20;

/// Returns the columns that the source of `import` lacks, including those added after its base version.
pub(crate) fn list_missing_columns(
    import: &Import,
    view: &BuildView<'_>,
) -> Result<Vec<FieldPath>> {
    let (mut names, base) = (import.list_missing_columns(view)?, &import.base.schema);
    let optional = view
        .latest
        .schema
        .columns
        .iter()
        .filter(|column| column.is_optional);
    let added = optional.filter(|column| base.find_column(&column.name).is_err());
    names.extend(added.map(|column| vec![column.name.clone()]));
    Ok(names)
}

pub(crate) struct ReplacingImport {
    import: Import,
    since_version: u64,
}

impl ReplacingImport {
    pub fn new(import: Import) -> Self {
        let since_version = import.request.since_version;
        Self {
            since_version: since_version.unwrap_or(import.base.version.number),
            import,
        }
    }

    /// Returns the job that fails if a column which the source lacks has a value in the base version. A
    /// later value is a conflict, or under `if_greater` fails the task that drops its row.
    fn plan_column_check(&self, view: &BuildView<'_>) -> Result<Option<JobPlan>> {
        let (names, base) = (self.import.list_missing_columns(view)?, &self.import.base);
        let schema = &base.schema;
        let positions = names.iter().map(|path| Ok(schema.find_column(&path[0])?.0));
        let positions: Vec<usize> = positions.collect::<Result<_>>()?;
        let count_bytes = |fragment: &Arc<Fragment>| -> u64 {
            positions
                .iter()
                .filter_map(|&it| fragment.column_bytes.get(it))
                .sum()
        };
        let mut fragments = base.fragments.to_vec();
        fragments.retain(|fragment| count_bytes(fragment) > 0);
        let groups = split_by_bytes(&fragments, CHECKED_BYTES_PER_TASK, |fragment| {
            count_bytes(fragment).max(MIN_CHECKED_FRAGMENT_BYTES)
        });
        let groups = Vec::from_iter(groups.map(<[_]>::to_vec));
        let get_memory = |_: &[_]| COLUMN_CHECK_MEMORY_BYTES;
        let plan = JobPlan::from_fragment_groups(schema, COLUMN_CHECK_STAGE, &groups, get_memory);
        Ok(plan.map(|plan| plan.with_parameters(&names)))
    }

    /// Returns the rows of the source, with the derived files that the jobs have written for them.
    fn collect_rows(&self, view: &BuildView<'_>) -> Result<NewRows> {
        let mut rows = self.import.collect_rows(view)?;
        for job in view.logged.list_jobs() {
            job.attach_derived_files(&mut rows.fragments);
        }
        Ok(rows)
    }

    /// Returns `None` without `if_greater`.
    fn create_resolution_planner<'a>(
        &'a self,
        view: &'a BuildView<'a>,
    ) -> Result<Option<ResolutionPlanner<'a>>> {
        let create = |name| ResolutionPlanner::new(view, name, self.collect_rows(view)?);
        self.import
            .request
            .if_greater
            .as_deref()
            .map(create)
            .transpose()
    }

    /// Plans each index of the latest version that no job builds as it is now defined, and at first the
    /// key lookups.
    fn plan_indexes(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let (logged, latest) = (view.logged, &view.latest);
        let is_planned = |index: &Index| logged.list_jobs().any(|job| job.plan.spec == index.spec);
        let is_first_plan = logged.list_index_jobs().next().is_none()
            && logged.list_stage_jobs(KEY_LOOKUP_STAGE).next().is_none();
        if !is_first_plan && latest.indexes.iter().all(is_planned) {
            return Ok(Vec::new());
        }
        let rows = self.import.collect_rows(view)?;
        let fragments = rows.create_fragments(&rows.schema, 0)?;
        if fragments.is_empty() {
            return Err(Error::invalid_input(format!(
                "source {} has no row; to empty the table, delete its rows",
                self.import.request.source
            )));
        }
        let mut source = Manifest {
            schema: Arc::new(rows.schema),
            fragments: fragments.iter().cloned().collect(),
            layout_cache: Default::default(),
            ..Manifest::clone(latest)
        };
        source.indexes.iter_mut().for_each(|it| it.segments.clear());
        let planned_shards = logged.list_index_jobs().flat_map(|job| &job.plan.shards);
        let shard_count = planned_shards.map(|it| it.shard_index + 1).max();
        let shard_count = shard_count.unwrap_or_else(|| {
            let mut demand = estimate_demand(view.options, &source, Vec::new());
            demand.current_shard_count = latest.count_shards();
            view.options.publisher.choose_shard_count(&demand)
        });
        let shards = ShardMap::new(shard_count).group_fragments(&fragments);
        let planner = RoundPlanner {
            options: view.options,
            schema: &source.schema,
            fleet: view.fleet,
            task_row_count: None,
        };
        let mut plans = Vec::new();
        for Index { spec, .. } in latest.indexes.iter().filter(|index| !is_planned(index)) {
            let model = ModelInputs::from_query_samples(spec, latest, view.query_samples);
            plans.extend(planner.plan_segments(spec, &shards, model)?);
        }
        if is_first_plan {
            plans.extend(planner.plan_key_lookups(&source));
        }
        Ok(link_to_fragments(logged, plans))
    }
}

impl BuildKind for ReplacingImport {
    fn compares_stored_rows(&self) -> bool {
        self.import.request.if_greater.is_some()
    }

    fn check_conflict(&self, _: &Head, latest: &Manifest, _: u64) -> Result<()> {
        match self.compares_stored_rows() {
            true => Ok(()),
            false => latest.check_replacement(self.since_version),
        }
    }

    fn get_staged_timeout(&self) -> Result<Option<Duration>> {
        self.import.get_staged_timeout()
    }

    fn list_sampled_columns(&self, logged: &LoggedBuild) -> Vec<&str> {
        list_unplanned_columns(self.import.base.indexes.iter().map(|it| &it.spec), logged)
    }

    fn plan_round(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        if let Some(plan) = self.import.plan_fragments(view)? {
            return Ok(vec![plan]);
        }
        let mut plans = self.plan_indexes(view)?;
        if view
            .logged
            .list_stage_jobs(COLUMN_CHECK_STAGE)
            .next()
            .is_none()
        {
            plans.extend(self.plan_column_check(view)?);
        }
        match (self.create_resolution_planner(view)?, view.resolved) {
            (Some(planner), None) => plans.push(planner.plan_history(self.since_version)),
            (Some(planner), Some(resolved)) if plans.is_empty() => {
                return planner.plan_round(resolved, list_missing_columns(&self.import, view)?);
            }
            _ => {}
        }
        Ok(plans)
    }

    fn plan_catch_up(&self, view: &BuildView<'_>, min_row_count: u64) -> Result<Vec<JobPlan>> {
        if !ResolutionPlanner::is_catch_up_due(view, min_row_count) {
            return Ok(Vec::new());
        }
        let planner = self.create_resolution_planner(view)?;
        let plan = planner.map(|planner| planner.plan_history(self.since_version));
        Ok(Vec::from_iter(plan))
    }

    fn count_discarded_rows(&self, logged: &LoggedBuild) -> Result<u64> {
        Ok(Decisions::from_log(logged)?
            .collect_discarded_rows()
            .count_rows())
    }

    fn create_change(&self, view: &BuildView<'_>) -> Result<Change> {
        let rows = self.collect_rows(view)?;
        let compacted_ids = collect_compacted_ids(view.logged)?;
        let collect_indexes = |is_of_source: bool| {
            let is_match = |plan: &JobPlan| {
                plan.first_new_ordinal.is_some() == is_of_source
                    && !covers_compacted_fragment(plan, &compacted_ids)
            };
            let indexes = view.latest.indexes.iter();
            let indexes = indexes.map(|it| view.logged.collect_index_part(&it.spec, is_match));
            Vec::from_iter(indexes.filter(|index| !index.segments.is_empty()))
        };
        // It is stale until the commit completes it.
        let create_resolution = || {
            let indexes = collect_indexes(false);
            let segments = indexes.iter().flat_map(|index| &index.segments);
            let kept_ids = segments.map(|segment| &segment.fragment_ids).union();
            Resolution {
                kept_ids: kept_ids.into_iter().collect(),
                first_new_id: view.resolved.map(|it| it.next_fragment_id),
                indexes,
                ..Resolution::default()
            }
        };
        Ok(Change::Replace(Replacement {
            since_version: self.since_version,
            rows,
            indexes: collect_indexes(true),
            resolution: self
                .compares_stored_rows()
                .then(create_resolution)
                .map(Box::new),
        }))
    }
}
