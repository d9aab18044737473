//! A build that a client requested: it creates or replaces whole indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use roaring::RoaringBitmap;
use stagedex_core::{Error, IndexSpec, Result};
use stagedex_table::{Change, Manifest, TableDemand};

use crate::build_kind::{BuildKind, BuildView};
use crate::catch_up::{create_shard_map, plan_catch_up};
use crate::compaction::{plan_after_compaction, plan_rewrites};
use crate::compaction_policy::select_rebuild_groups;
use crate::erasure::is_purged_job;
use crate::planning::{ModelInputs, RoundPlanner, count_row_ranges};
use crate::query_sample::{QuerySamples, list_unplanned_columns};
use crate::scheduler::FleetSummary;
use crate::sharding::{ShardFragments, ShardMap};
use crate::{BuildRequest, CoordinatorOptions, JobPlan, LoggedBuild};

/// Jobs that run beside a compaction give each shard a second segment. With fewer tasks they would
/// save little time, and that segment would be a large part of a query's cost.
const MIN_OVERLAPPED_TASK_COUNT: usize = 8;

pub(crate) struct IndexBuild {
    request: BuildRequest,
    specs: Vec<Arc<IndexSpec>>,
    base_row_count: u64,
}

/// Counts deleted rows too.
fn count_stored_rows(manifest: &Manifest) -> u64 {
    let row_counts = manifest.fragments.iter().map(|it| u64::from(it.row_count));
    row_counts.sum()
}

impl IndexBuild {
    pub fn new(request: BuildRequest, base: &Manifest) -> Result<Self> {
        let specs = request
            .resolve_indexes(base)?
            .into_iter()
            .map(Arc::new)
            .collect();
        Ok(Self {
            request,
            specs,
            base_row_count: count_stored_rows(base),
        })
    }

    /// Returns the indexes to plan on `manifest`. A purge whose request names no index also adopts
    /// those that were added after its base version, because it must replace every index.
    fn list_specs<'a>(&'a self, manifest: &'a Manifest) -> Vec<&'a Arc<IndexSpec>> {
        let mut specs = Vec::from_iter(&self.specs);
        if self.request.purge && self.request.indexes.is_empty() {
            let names = self.list_index_names();
            let current = manifest.indexes.iter().map(|index| &index.spec);
            specs.extend(current.filter(|spec| !names.contains(&spec.name.as_str())));
        }
        specs
    }

    /// Plans any compaction, and then each index over the fragments of `manifest`, because the
    /// rewritten ones do not exist yet.
    pub fn preview_plan(
        &self,
        options: &CoordinatorOptions,
        fleet: FleetSummary,
        manifest: &Manifest,
    ) -> Result<Vec<JobPlan>> {
        self.count_row_ranges(options)?;
        let mut plans = Vec::from_iter(self.plan_compaction_job(options, manifest)?);
        let shard_map = self.choose_shards(options, manifest);
        plans.extend(self.plan_indexes(
            options,
            fleet,
            manifest,
            shard_map,
            &LoggedBuild::default(),
            &QuerySamples::new(),
        )?);
        Ok(plans)
    }

    fn plan_compaction_job(
        &self,
        options: &CoordinatorOptions,
        manifest: &Manifest,
    ) -> Result<Option<JobPlan>> {
        let purge = self.request.purge;
        self.check_purge(manifest)?;
        if !purge && (manifest.indexes.is_empty() || !self.replaces_all_indexes(manifest)) {
            return Ok(None);
        }
        let mut shard_map = self.choose_shards(options, manifest);
        let groups = select_rebuild_groups(&manifest.fragments.to_vec(), &mut shard_map, purge);
        Ok(plan_rewrites(&manifest.schema, &groups))
    }

    fn create_planner<'a>(
        &self,
        options: &'a CoordinatorOptions,
        fleet: FleetSummary,
        manifest: &'a Manifest,
    ) -> RoundPlanner<'a> {
        // The leader admits the tasks of the base version. If the table has since more than doubled,
        // each task reads more rows instead.
        let growth = count_stored_rows(manifest).div_ceil(2 * self.base_row_count.max(1));
        let task_row_count = self.request.task_row_count;
        RoundPlanner {
            options,
            schema: &manifest.schema,
            fleet,
            task_row_count: task_row_count.map(|count| count.saturating_mul(growth.max(1))),
        }
    }

    /// Plans each index over the fragments of `manifest` that its jobs in `logged` do not cover.
    fn plan_indexes(
        &self,
        options: &CoordinatorOptions,
        fleet: FleetSummary,
        manifest: &Manifest,
        mut shard_map: ShardMap,
        logged: &LoggedBuild,
        query_samples: &QuerySamples,
    ) -> Result<Vec<JobPlan>> {
        let all_shards = shard_map.group_fragments(&manifest.fragments.to_vec());
        let (planner, mut plans) = (self.create_planner(options, fleet, manifest), Vec::new());
        for spec in self.list_specs(manifest) {
            let jobs = logged
                .list_jobs()
                .filter(|job| job.plan.spec.name == spec.name);
            let jobs = Vec::from_iter(jobs);
            let covered_ids = jobs.iter().flat_map(|job| &job.fragment_ids).collect();
            let shards = ensure_one_shard(exclude_fragments(&all_shards, &covered_ids));
            // A leader of another release may have resolved the logged definition.
            let spec = jobs.first().map_or(spec, |job| &job.plan.spec);
            let model = ModelInputs::from_query_samples(spec, manifest, query_samples);
            plans.extend(planner.plan_segments(spec, &shards, model)?);
        }
        if self.replaces_all_indexes(manifest) {
            plans.extend(planner.plan_key_lookups(manifest));
        }
        Ok(plans)
    }

    /// If `compaction` leaves threads idle, plans the indexes without a model over the fragments
    /// that it keeps. A second segment of an index with a model would double a query's lists.
    fn plan_beside_compaction(
        &self,
        view: &BuildView<'_>,
        compaction: &JobPlan,
    ) -> Result<Vec<JobPlan>> {
        let mut shard_map = self.choose_shards(view.options, &view.latest);
        let all_shards = shard_map.group_fragments(&view.latest.fragments.to_vec());
        let source_ids = compaction.fragments.iter().map(|it| it.id).collect();
        let (shards, mut plans) = (exclude_fragments(&all_shards, &source_ids), Vec::new());
        // Later jobs take their shards from these, so none may be missing.
        if compaction.graph.tasks.len() >= view.fleet.parallelism as usize
            || shards.len() < all_shards.len()
        {
            return Ok(plans);
        }
        let planner = self.create_planner(view.options, view.fleet, &view.latest);
        let has_no_model = |spec: &&Arc<IndexSpec>| !view.options.planner.shares_model(spec);
        for spec in self.specs.iter().filter(has_no_model) {
            let jobs = planner.plan_segments(spec, &shards, ModelInputs::default())?;
            if jobs
                .iter()
                .all(|job| job.graph.tasks.len() >= MIN_OVERLAPPED_TASK_COUNT)
            {
                plans.extend(jobs);
            }
        }
        Ok(plans)
    }

    /// A compaction or a purge must replace every index. A staged build lets later builds add one, and
    /// may itself be published during a purge.
    fn plan_adopted_indexes(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let (logged, latest) = (view.logged, &view.latest);
        let is_planned = |name: &str| logged.list_jobs().any(|job| job.plan.spec.name == name);
        let specs = latest.indexes.iter().map(|index| &index.spec);
        let specs = Vec::from_iter(specs.filter(|spec| !is_planned(&spec.name)));
        if specs.is_empty() || (!self.request.purge && logged.find_compaction_job().is_none()) {
            return Ok(Vec::new());
        }
        plan_after_compaction(
            logged,
            latest,
            create_shard_map(view),
            |manifest, mut shard_map| {
                let shards = shard_map.group_fragments(&manifest.fragments.to_vec());
                let shards = ensure_one_shard(shards);
                let planner = self.create_planner(view.options, view.fleet, manifest);
                let mut plans = Vec::new();
                for spec in specs {
                    plans.extend(planner.plan_segments(spec, &shards, Default::default())?);
                }
                Ok(plans)
            },
        )
    }

    fn replaces_all_indexes(&self, manifest: &Manifest) -> bool {
        let specs = self.list_specs(manifest);
        manifest
            .indexes
            .iter()
            .all(|index| specs.iter().any(|spec| spec.name == index.spec.name))
    }

    fn check_purge(&self, manifest: &Manifest) -> Result<()> {
        if self.request.purge && !self.replaces_all_indexes(manifest) {
            let names = Vec::from_iter(manifest.indexes.iter().map(|index| &index.spec.name));
            return Err(Error::invalid_input(format!(
                "purge requires a build of all indexes of the table, which are {names:?}"
            )));
        }
        Ok(())
    }

    /// Returns the current map if possible, because query nodes then keep all that they hold of each
    /// fragment, and the segments of other indexes stay within one shard each.
    fn choose_shards(&self, options: &CoordinatorOptions, manifest: &Manifest) -> ShardMap {
        let current = ShardMap::from_manifest(manifest);
        let shard_count = match self.request.shard_count {
            Some(shard_count) => shard_count,
            None if self.replaces_all_indexes(manifest) => options
                .publisher
                .choose_shard_count(&self.estimate_demand(options, manifest)),
            None => return current,
        };
        let shard_count = shard_count.min(manifest.fragments.len() as u32);
        let is_exact = self.request.shard_count.is_some() || manifest.indexes.is_empty();
        if current.is_suitable(shard_count, is_exact) {
            return current;
        }
        current.reshard_fragments(&manifest.fragments.to_vec(), shard_count)
    }

    /// Returns what the table will need of the query tier, and the shard count that the build chooses.
    pub fn preview_shards(
        &self,
        options: &CoordinatorOptions,
        manifest: &Manifest,
    ) -> (TableDemand, u32) {
        (
            self.estimate_demand(options, manifest),
            self.choose_shards(options, manifest).count_shards(),
        )
    }

    fn estimate_demand(&self, options: &CoordinatorOptions, manifest: &Manifest) -> TableDemand {
        TableDemand {
            replica_count: self.request.replica_count.unwrap_or(manifest.replica_count),
            ..estimate_demand(options, manifest, self.list_specs(manifest))
        }
    }
}

/// Returns what `manifest` needs of the query tier once `new_specs` are built.
pub(crate) fn estimate_demand<'a>(
    options: &CoordinatorOptions,
    manifest: &'a Manifest,
    new_specs: Vec<&'a Arc<IndexSpec>>,
) -> TableDemand {
    let fragments = manifest.fragments.iter();
    let mut demand = TableDemand {
        fragment_bytes: fragments
            .map(|it| it.estimate_loaded_bytes(&manifest.schema))
            .sum(),
        replica_count: manifest.replica_count,
        current_shard_count: manifest.count_shards(),
        is_indexed: !manifest.indexes.is_empty(),
        ..TableDemand::default()
    };
    let current = manifest.indexes.iter().map(|index| &index.spec);
    let specs = current.chain(new_specs).map(|spec| (&spec.name, spec));
    for spec in BTreeMap::from_iter(specs).into_values() {
        let bytes = options.planner.estimate_query_bytes(spec, manifest);
        demand.resident_bytes += bytes.resident_bytes;
        demand.index_range_bytes += bytes.range_bytes;
        demand.fragment_bytes += bytes.derived_bytes;
    }
    demand
}

/// Returns those of `shards` that have fragments besides `excluded_ids`, with only these.
fn exclude_fragments(
    shards: &[ShardFragments],
    excluded_ids: &RoaringBitmap,
) -> Vec<ShardFragments> {
    let mut shards = shards.to_vec();
    shards.retain_mut(|shard| {
        shard.fragments.retain(|it| !excluded_ids.contains(it.id));
        !shard.fragments.is_empty()
    });
    shards
}

/// Adds an empty shard if `shards` has none, since an index is committed only if it has a job.
fn ensure_one_shard(mut shards: Vec<ShardFragments>) -> Vec<ShardFragments> {
    if shards.is_empty() {
        shards.push(ShardFragments {
            shard_index: 0,
            fragments: Vec::new(),
        });
    }
    shards
}

fn set_purge_version(mut plans: Vec<JobPlan>, latest: &Manifest) -> Vec<JobPlan> {
    for plan in &mut plans {
        plan.purge_version = latest.erasure.purge_version;
    }
    plans
}

/// Whether the last purge has made a job obsolete, and no round has followed it.
fn has_unreplaced_purged_jobs(view: &BuildView<'_>) -> bool {
    let list_plans = || view.logged.list_index_jobs().map(|job| &job.plan);
    list_plans().all(|plan| plan.purge_version < view.latest.erasure.purge_version)
        && list_plans().any(|plan| is_purged_job(plan, &view.latest))
}

impl BuildKind for IndexBuild {
    fn list_index_names(&self) -> Vec<&str> {
        self.specs.iter().map(|spec| spec.name.as_str()).collect()
    }

    fn get_replica_count(&self) -> Option<u32> {
        self.request.replica_count
    }

    fn get_staged_timeout(&self) -> Result<Option<Duration>> {
        let request = &self.request;
        request.publish.resolve_timeout(request.staged_timeout_ms)
    }

    fn list_adopted_index_names(&self, logged: &LoggedBuild) -> Vec<String> {
        let own_names = self.list_index_names();
        let names = logged.list_index_jobs().map(|job| &job.plan.spec.name);
        let names = names.filter(|name| !own_names.contains(&name.as_str()));
        BTreeSet::from_iter(names).into_iter().cloned().collect()
    }

    fn count_row_ranges(&self, options: &CoordinatorOptions) -> Result<u32> {
        let task_row_count = self.request.task_row_count;
        count_row_ranges(
            options,
            task_row_count,
            self.base_row_count,
            self.specs.len(),
        )
    }

    fn list_sampled_columns(&self, logged: &LoggedBuild) -> Vec<&str> {
        list_unplanned_columns(&self.specs, logged)
    }

    fn must_compact(&self) -> bool {
        self.request.purge
    }

    fn plan_compaction(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        // The submission passed these checks, so another build has added an index since.
        self.check_purge(&view.latest).map_err(Error::conflict)?;
        count_row_ranges(
            view.options,
            self.request.task_row_count,
            self.base_row_count,
            self.list_specs(&view.latest).len(),
        )
        .map_err(Error::conflict)?;
        let Some(compaction) = self.plan_compaction_job(view.options, &view.latest)? else {
            return Ok(Vec::new());
        };
        let mut plans = self.plan_beside_compaction(view, &compaction)?;
        plans.insert(0, compaction);
        Ok(set_purge_version(plans, &view.latest))
    }

    fn plan_round(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let logged = view.logged;
        let shard_map = if logged.list_index_jobs().next().is_none() {
            self.choose_shards(view.options, &view.latest)
        } else if logged.find_unindexed_compaction().is_some() {
            create_shard_map(view)
        } else if has_unreplaced_purged_jobs(view) {
            return self.plan_catch_up(view, 1);
        } else {
            return Ok(set_purge_version(
                self.plan_adopted_indexes(view)?,
                &view.latest,
            ));
        };
        let plans =
            plan_after_compaction(logged, &view.latest, shard_map, |manifest, shard_map| {
                self.plan_indexes(
                    view.options,
                    view.fleet,
                    manifest,
                    shard_map,
                    logged,
                    view.query_samples,
                )
            })?;
        Ok(set_purge_version(plans, &view.latest))
    }

    fn plan_catch_up(&self, view: &BuildView<'_>, min_row_count: u64) -> Result<Vec<JobPlan>> {
        plan_catch_up(view, self.request.task_row_count, min_row_count)
    }

    /// The definitions are those of the log, which a leader of another release may have resolved.
    fn create_change(&self, view: &BuildView<'_>) -> Result<Change> {
        let mut adopted_names = self.list_adopted_index_names(view.logged);
        // An index that was dropped after its adoption stays dropped.
        adopted_names.retain(|name| view.latest.find_index(name).is_some());
        let mut names = self.list_index_names();
        names.extend(adopted_names.iter().map(String::as_str));
        let indexes = names.into_iter().filter_map(|name| {
            let job = view
                .logged
                .list_jobs()
                .find(|job| job.plan.spec.name == name)?;
            let is_current = |plan: &JobPlan| !is_purged_job(plan, &view.latest);
            Some(view.logged.collect_index_part(&job.plan.spec, is_current))
        });
        let mut indexes = Vec::from_iter(indexes);
        // The commit attaches derived files to fragments, so any index can carry the key lookups.
        if let Some(index) = indexes.first_mut() {
            let jobs = view.logged.list_jobs().filter(|job| !job.plan.has_index());
            index
                .derived_files
                .extend(jobs.flat_map(|job| job.list_derived_files()));
        }
        Ok(Change::Build(indexes))
    }
}
