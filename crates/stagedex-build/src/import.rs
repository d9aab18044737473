//! Imports: builds whose tasks write fragments, and whose commit is an append.
//!
//! The fragments are written by a sequence of rounds of one job each. Each round is planned from the
//! logged outputs of the earlier ones, so leases, the log and the sweep treat it like any other
//! build. With `auto_index`, a further round builds the segments of the new fragments.

use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Error, ErrorKind, Result, Schema};
use stagedex_table::{Change, Index, NewRows, RowSegments};

use crate::build_kind::{BuildKind, BuildView};
use crate::job::Job;
use crate::planning::RoundPlanner;
use crate::sharding::{ShardMap, fold_shards};
use crate::{CoordinatorOptions, ImportPlanner, ImportRequest, JobPlan, LoggedBuild, RoundOutputs};

/// A rebuild that commits first makes an import index its rows again. After this many rounds, the
/// import leaves that to `auto_index`.
pub(crate) const MAX_INDEX_ROUND_COUNT: u32 = 3;

pub(crate) fn get_import_planner(options: &CoordinatorOptions) -> Result<&dyn ImportPlanner> {
    let refuse = || Error::new(ErrorKind::Forbidden, "this coordinator runs no imports");
    options.import_planner.as_deref().ok_or_else(refuse)
}

fn list_fragment_jobs(logged: &LoggedBuild) -> impl Iterator<Item = &Job> {
    logged.list_jobs().filter(|job| !job.plan.has_index())
}

fn list_outputs(logged: &LoggedBuild) -> Vec<RoundOutputs> {
    let list = |job: &Job| {
        job.list_accepted()
            .map(|accepted| accepted.output.clone())
            .collect()
    };
    list_fragment_jobs(logged).map(list).collect()
}

pub(crate) struct Import {
    pub request: ImportRequest,
    pub base_schema: Arc<Schema>,
}

impl Import {
    fn collect_rows(&self, view: &BuildView<'_>) -> Result<NewRows> {
        let planner = get_import_planner(view.options)?;
        let mut rows = planner.collect_rows(&self.base_schema, &list_outputs(view.logged))?;
        rows.fragments.retain(|fragment| fragment.row_count > 0);
        rows.add_optional_columns(&view.latest.schema);
        Ok(rows)
    }

    /// Plans the segments of each index of the latest version that has none yet.
    fn plan_segments(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let latest = &view.latest;
        let is_planned = |index: &Index| {
            view.logged.list_jobs().any(|Job { plan, .. }| {
                plan.spec.name == index.spec.name && plan.extended_build == Some(index.build_id)
            })
        };
        let indexes = Vec::from_iter(latest.indexes.iter().filter(|index| !is_planned(index)));
        let round_count = view.logged.count_rounds(JobPlan::has_index);
        if !latest.auto_index || indexes.is_empty() || round_count >= MAX_INDEX_ROUND_COUNT {
            return Ok(Vec::new());
        }
        let rows = self.collect_rows(view)?;
        let planner = RoundPlanner {
            options: view.options,
            schema: &Arc::new(rows.schema.clone()),
            fleet: view.fleet,
            task_row_count: None,
        };
        let fragments = rows.create_fragments(&rows.schema, 0)?;
        let shards = ShardMap::from_manifest(latest)
            .without_fragments()
            .group_fragments(&fragments);
        let mut plans = Vec::new();
        for index in indexes {
            let shards = fold_shards(shards.clone(), index.count_shards());
            plans.extend(planner.plan_extension(latest, index, &shards)?);
        }
        Ok(plans)
    }
}

impl BuildKind for Import {
    /// An import commits by the rules of an append.
    fn list_index_names(&self) -> Vec<&str> {
        Vec::new()
    }

    fn get_staged_timeout(&self) -> Result<Option<Duration>> {
        let request = &self.request;
        request.publish.resolve_timeout(request.staged_timeout_ms)
    }

    fn plan_round(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let Self {
            request,
            base_schema,
        } = self;
        let planner = get_import_planner(view.options)?;
        // This leader may allow less than the one that accepted the request.
        planner.authorize_request(request)?;
        let rounds = list_outputs(view.logged);
        let mut plans = match planner.plan_round(
            request,
            base_schema,
            &rounds,
            view.fleet.task_memory_bytes,
        )? {
            Some(graph) => {
                graph.validate(0, 1)?;
                vec![JobPlan::new_without_index(
                    base_schema.clone(),
                    Vec::new(),
                    graph,
                )]
            }
            None => self.plan_segments(view)?,
        };
        for plan in &mut plans {
            plan.first_new_ordinal = Some(0);
            plan.inputs = list_fragment_jobs(view.logged).map(Job::to_input).collect();
        }
        Ok(plans)
    }

    fn create_change(&self, view: &BuildView<'_>) -> Result<Change> {
        let mut rows = self.collect_rows(view)?;
        for job in view.logged.list_index_jobs() {
            job.attach_derived_files(&mut rows.fragments);
        }
        for index in &view.latest.indexes {
            let built = view.logged.collect_index(&index.spec, Some(index.build_id));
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
