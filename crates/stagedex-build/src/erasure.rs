//! Removes the deleted rows that a rebuild's own compaction does not reach. See `journal/erasure.md`.

use stagedex_core::Result;
use stagedex_table::{Change, Manifest, Operation, TableState};

use crate::JobPlan;
use crate::auto_index::AutoIndex;
use crate::build_kind::{BuildKind, BuildView};
use crate::compaction::{plan_after_compaction, plan_rewrites};
use crate::compaction_policy::select_rebuild_groups;
use crate::planning::RoundPlanner;
use crate::sharding::{ShardMap, fold_shards};

pub(crate) fn has_overdue_fragments(manifest: &Manifest) -> bool {
    manifest.iterate_overdue_fragments().next().is_some()
}

/// Whether an [`OverdueCompaction`] should start, even in a table that has `auto_index` turned off.
pub(crate) fn is_overdue_compaction_due(state: &TableState) -> bool {
    state.manifest.as_deref().is_some_and(has_overdue_fragments)
        && !state.head.has_open_rebuild()
        && !state.head.has_open_transaction(Operation::AutoIndex)
}

/// Whether a purge has committed since `plan`, which covers a fragment that `latest` lacks. Its build,
/// which was staged, must omit its segments: they have purged values, or rows that have moved.
pub(crate) fn is_purged_job(plan: &JobPlan, latest: &Manifest) -> bool {
    plan.purge_version < latest.erasure.purge_version
        && (plan.fragments.iter()).any(|it| latest.find_fragment(it.id).is_none())
}

/// An `auto_index` transaction that rewrites [`Manifest::iterate_overdue_fragments`], and builds their
/// segments again. If it may not compact, it does the usual work of `auto_index`.
pub(crate) struct OverdueCompaction(pub AutoIndex);

impl BuildKind for OverdueCompaction {
    fn list_index_names(&self) -> Vec<&str> {
        self.0.list_index_names()
    }

    fn plan_compaction(&self, _: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let base = &self.0.base;
        let sources = Vec::from_iter(base.iterate_overdue_fragments().cloned());
        let groups = select_rebuild_groups(&sources, &mut ShardMap::from_manifest(base), true);
        Ok(Vec::from_iter(plan_rewrites(&base.schema, &groups)))
    }

    fn plan_round(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let (base, logged) = (&self.0.base, view.logged);
        if logged.find_unindexed_compaction().is_none() {
            return self.0.plan_round(view);
        }
        let planner = RoundPlanner {
            options: view.options,
            schema: &base.schema,
            fleet: view.fleet,
            task_row_count: None,
        };
        let plan_jobs = |manifest: &Manifest, mut shard_map: ShardMap| {
            let mut plans = Vec::new();
            for (index, base_index) in manifest.indexes.iter().zip(&base.indexes) {
                let (mut fragments, coverage) = (
                    manifest.list_uncovered_fragments(index),
                    base_index.compute_coverage(),
                );
                fragments.retain(|it| it.id >= base.next_fragment_id || coverage.contains(it.id));
                let shards = shard_map.group_fragments(&fragments);
                let shards = fold_shards(shards, base_index.count_shards());
                plans.extend(planner.plan_extension(base, base_index, &shards)?);
            }
            Ok(plans)
        };
        plan_after_compaction(logged, base, ShardMap::from_manifest(base), plan_jobs)
    }

    fn create_change(&self, view: &BuildView<'_>) -> Result<Change> {
        self.0.create_change(view)
    }
}
