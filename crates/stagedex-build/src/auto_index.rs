//! `auto_index`: merges the small segments and tiny fragments of appends, and covers fragments that have none.
//! It also writes the key lookups that are too large for a write, even for a table that has it turned off.

use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_table::{
    Change, Index, IndexSegment, IndexUpdate, Manifest, NewIndex, Operation, TableState,
};

use crate::build_kind::{BuildKind, BuildView};
use crate::compaction::{plan_after_compaction, plan_rewrites};
use crate::compaction_policy::select_tiny_groups;
use crate::job::Job;
use crate::merge_policy::{iterate_live_fragments, select_fragments};
use crate::planning::RoundPlanner;
use crate::protocol::COMPACTION_STAGE;
use crate::scheduler::Scheduler;
use crate::sharding::ShardMap;
use crate::term::Term;
use crate::{JobPlan, LoggedBuild};

pub(crate) fn is_auto_index_due(state: &TableState) -> bool {
    let Some(manifest) = state
        .manifest
        .as_ref()
        .filter(|manifest| manifest.auto_index)
    else {
        return false;
    };
    let is_compaction_due = || {
        let first_id = state.head.find_first_compactable_id();
        first_id.is_some_and(|id| !select_tiny_groups(manifest, id).is_empty())
    };
    !state.head.has_open_transaction(Operation::AutoIndex)
        && (iterate_due_indexes(manifest).next().is_some() || is_compaction_due())
}

pub(crate) fn is_key_lookup_merge_due(term: &Term, state: &TableState) -> bool {
    // A table that has no other work for `auto_index` gets no further version until a write searches it.
    let is_searched = state.head.latest.is_some_and(|version| {
        version.operation.is_row_write() && version.operation != Operation::Append
    });
    let needs_merge = |manifest: &Arc<Manifest>| {
        let planner = RoundPlanner {
            options: &term.options,
            schema: &manifest.schema,
            fleet: term.dispatcher.inspect(Scheduler::summarize_fleet),
            task_row_count: None,
        };
        (is_searched || manifest.auto_index && !manifest.indexes.is_empty())
            && planner.plan_key_lookup_merges(manifest).is_some()
    };
    !state.head.has_open_transaction(Operation::AutoIndex)
        && state.manifest.as_ref().is_some_and(needs_merge)
}

fn iterate_due_indexes(manifest: &Manifest) -> impl Iterator<Item = &Index> {
    // An uncovered fragment makes its index due in any shard.
    let mut shard_map = ShardMap::new(1);
    manifest.indexes.iter().filter(move |index| {
        manifest.auto_index
            && !select_fragments(manifest, index, index.count_shards(), &mut shard_map).is_empty()
    })
}

pub(crate) struct AutoIndex {
    pub base: Arc<Manifest>,
    /// See [`Term::key_lookup_retry_times`].
    pub merges_key_lookups: bool,
}

impl AutoIndex {
    /// Returns the update that adds `built` to `index`. It replaces each segment whose remaining
    /// fragments the new ones cover or the build compacts, and so also each that has none.
    fn create_update(&self, index: &Index, built: NewIndex, logged: &LoggedBuild) -> IndexUpdate {
        let mut coverage: RoaringBitmap = built
            .segments
            .iter()
            .flat_map(|s| &s.fragment_ids)
            .collect();
        coverage.extend(
            logged
                .find_compaction_job()
                .iter()
                .flat_map(|job| &job.fragment_ids),
        );
        let is_replaced = |entry: &&IndexSegment| {
            iterate_live_fragments(&self.base, &entry.segment).all(|f| coverage.contains(f.id))
        };
        let replaced = index.segments.iter().filter(is_replaced);
        IndexUpdate {
            name: built.spec.name,
            build_id: index.build_id,
            replaced_segments: replaced.map(|entry| entry.id).collect(),
            new_segments: built.segments,
            derived_files: built.derived_files,
        }
    }
}

impl BuildKind for AutoIndex {
    fn list_index_names(&self) -> Vec<&str> {
        iterate_due_indexes(&self.base)
            .map(|index| index.spec.name.as_str())
            .collect()
    }

    fn plan_compaction(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let Some(first_id) = view.first_compactable_id.filter(|_| self.base.auto_index) else {
            return Ok(Vec::new());
        };
        let groups = select_tiny_groups(&self.base, first_id);
        Ok(Vec::from_iter(plan_rewrites(&self.base.schema, &groups)))
    }

    fn plan_round(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        let is_planned = |job: &Job| job.plan.get_first_stage() != COMPACTION_STAGE;
        if view.logged.list_jobs().any(is_planned) {
            return Ok(Vec::new());
        }
        let planner = RoundPlanner {
            options: view.options,
            schema: &self.base.schema,
            fleet: view.fleet,
            task_row_count: None,
        };
        let plan_jobs = |manifest: &Manifest, mut shard_map| {
            let mut plans = Vec::new();
            let indexes = manifest.indexes.iter().zip(&self.base.indexes);
            for (index, base_index) in indexes.filter(|_| manifest.auto_index) {
                let shards =
                    select_fragments(manifest, index, base_index.count_shards(), &mut shard_map);
                plans.extend(planner.plan_extension(&self.base, base_index, &shards)?);
            }
            if self.merges_key_lookups {
                plans.extend(planner.plan_key_lookup_merges(manifest));
            }
            Ok(plans)
        };
        let shard_map = ShardMap::from_manifest(&self.base);
        let plans = plan_after_compaction(view.logged, &self.base, shard_map, plan_jobs)?;
        if plans.is_empty() {
            return Err(Error::new(
                ErrorKind::Cancelled,
                "no fragment is left to index",
            ));
        }
        Ok(plans)
    }

    fn create_change(&self, view: &BuildView<'_>) -> Result<Change> {
        let mut updates = Vec::new();
        for index in &self.base.indexes {
            let built = view.logged.collect_index(&index.spec, Some(index.build_id));
            if !built.segments.is_empty() {
                updates.push(self.create_update(index, built, view.logged));
            }
        }
        let key_lookups = view.logged.list_key_lookups();
        if !key_lookups.is_empty() {
            updates.push(IndexUpdate::from_derived_files(key_lookups));
        }
        Ok(Change::AutoIndex(updates))
    }
}
