//! The job that writes the table's key lookups. See `journal/key-lookup.md`.

use std::sync::Arc;

use stagedex_core::Fragment;
use stagedex_table::Manifest;

use crate::planning::RoundPlanner;
use crate::{JobPlan, KEY_LOOKUP_STAGE};

impl RoundPlanner<'_> {
    /// Returns `None` if the table needs no lookup, or if a worker may be too small to sort one.
    /// Writers then merge them as needed.
    pub fn plan_key_lookups(&self, manifest: &Manifest) -> Option<JobPlan> {
        let groups = self
            .options
            .planner
            .plan_key_lookups(self.schema, &manifest.fragments.to_vec());
        let compute_memory = |group: &[Arc<Fragment>]| {
            size_of::<u64>() as u64 * group.iter().map(|it| u64::from(it.row_count)).sum::<u64>()
        };
        let job =
            JobPlan::from_fragment_groups(self.schema, KEY_LOOKUP_STAGE, &groups, compute_memory)?;
        let mut tasks = job.graph.tasks.iter();
        tasks
            .all(|task| task.memory_bytes <= self.fleet.task_memory_bytes)
            .then_some(job)
    }
}
