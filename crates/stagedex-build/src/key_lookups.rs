//! The job that writes the table's key lookups. See `journal/key-lookup.md`.

use std::sync::Arc;

use stagedex_core::{DerivedFile, Fragment, FragmentId};
use stagedex_table::Manifest;

use crate::planning::RoundPlanner;
use crate::{JobPlan, KEY_LOOKUP_STAGE, LoggedBuild};

/// The memory of a task for each row.
const ROW_BYTES: u64 = size_of::<u64>() as u64;

impl RoundPlanner<'_> {
    /// Returns `None` if the table needs no lookup. A task may exceed `task_memory_bytes`, because
    /// each further lookup costs every search. A worker that cannot hold it writes several.
    pub fn plan_key_lookups(&self, manifest: &Manifest) -> Option<JobPlan> {
        let planner = &self.options.planner;
        self.plan_lookup_job(&planner.plan_key_lookups(self.schema, &manifest.fragments.to_vec()))
    }

    /// Returns the merges that writers leave to `auto_index`. Every worker can hold each, because the
    /// lookups of a divided task would be due again.
    pub fn plan_key_lookup_merges(&self, manifest: &Manifest) -> Option<JobPlan> {
        self.plan_lookup_job(&self.options.planner.plan_key_lookup_merges(
            self.schema,
            &manifest.fragments.to_vec(),
            self.fleet.task_memory_bytes / ROW_BYTES,
        ))
    }

    fn plan_lookup_job(&self, groups: &[Vec<Arc<Fragment>>]) -> Option<JobPlan> {
        let compute_memory = |group: &[Arc<Fragment>]| {
            ROW_BYTES * group.iter().map(|it| u64::from(it.row_count)).sum::<u64>()
        };
        JobPlan::from_fragment_groups(self.schema, KEY_LOOKUP_STAGE, groups, compute_memory)
    }
}

impl LoggedBuild {
    /// Returns the key lookups of committed fragments that the build has written so far.
    pub(crate) fn list_key_lookups(&self) -> Vec<(FragmentId, DerivedFile)> {
        let jobs = self.list_jobs();
        let jobs = jobs.filter(|job| job.plan.get_first_stage() == KEY_LOOKUP_STAGE);
        jobs.flat_map(|job| job.list_derived_files()).collect()
    }
}
