//! What differs between a build of indexes, `auto_index` and an import.

use std::sync::Arc;
use std::time::Duration;

use stagedex_core::{Result, Schema};
use stagedex_table::{Change, Head, Manifest};

use crate::query_sample::QuerySamples;
use crate::scheduler::FleetSummary;
use crate::upsert::UpsertingImport;
use crate::{CoordinatorOptions, JobPlan, LoggedBuild};

/// The state from which a driver takes its next step.
pub(crate) struct BuildView<'a> {
    pub options: &'a CoordinatorOptions,
    pub fleet: FleetSummary,
    pub logged: &'a LoggedBuild,
    pub latest: Arc<Manifest>,
    /// For a replacement with `if_greater`, the last version whose writes a complete job has read.
    pub resolved: Option<&'a Arc<Manifest>>,
    /// See [`stagedex_table::Head::find_first_compactable_id`].
    pub first_compactable_id: Option<stagedex_core::FragmentId>,
    pub query_samples: &'a QuerySamples,
    pub is_staged: bool,
}

impl<'a> BuildView<'a> {
    /// Returns the schema that the latest version has after a commit of rows with `schema`.
    pub fn merge_schema(&self, schema: &Schema) -> Result<Arc<Schema>> {
        Ok(Arc::new(match self.latest.schema.columns.is_empty() {
            true => schema.clone(),
            false => self.latest.schema.merge_types(schema)?,
        }))
    }

    /// Returns the resolved version, if rows have changed since.
    pub fn find_outdated_resolution(&self) -> Option<&'a Arc<Manifest>> {
        (self.resolved).filter(|it| it.version.number < self.latest.row_version)
    }
}

pub(crate) trait BuildKind: Send + Sync {
    /// Returns the indexes whose build or drop, like a restore, ends this one in a conflict.
    fn list_index_names(&self) -> Vec<&str> {
        Vec::new()
    }

    fn as_upsert(&self) -> Option<&UpsertingImport> {
        None
    }

    /// Whether the commit is stale unless the build has compared every row of the latest version.
    fn compares_stored_rows(&self) -> bool {
        false
    }

    /// Fails with `Conflict` if the build, whose base has the number `base_version`, can never commit.
    fn check_conflict(&self, head: &Head, latest: &Manifest, base_version: u64) -> Result<()> {
        head.check_build_conflict(latest, base_version, &self.list_index_names())
    }

    /// Returns the indexes that `logged` builds besides those of [`Self::list_index_names`].
    fn list_adopted_index_names(&self, _logged: &LoggedBuild) -> Vec<String> {
        Vec::new()
    }

    /// Returns the `replica_count` that the commit gives the table.
    fn get_replica_count(&self) -> Option<u32> {
        None
    }

    /// Returns for how long the build may stay staged, or `None` if it commits without a client.
    fn get_staged_timeout(&self) -> Result<Option<Duration>> {
        Ok(None)
    }

    /// Returns the row ranges that the request's `task_row_count` makes of the base version. Fails
    /// if the leader cannot hold that many tasks.
    fn count_row_ranges(&self, _options: &CoordinatorOptions) -> Result<u32> {
        Ok(0)
    }

    /// Returns the columns of the vector indexes that the build trains, and that `logged` has not planned.
    fn list_sampled_columns(&self, _logged: &LoggedBuild) -> Vec<&str> {
        Vec::new()
    }

    /// Whether the build waits until it may compact.
    fn must_compact(&self) -> bool {
        false
    }

    /// Returns the build's first round, if it should rewrite fragments. Its first job does that.
    fn plan_compaction(&self, _view: &BuildView<'_>) -> Result<Vec<JobPlan>> {
        Ok(Vec::new())
    }

    /// Returns the jobs that must follow those so far, once all of them or the compaction is complete.
    /// Without any, the build may commit.
    fn plan_round(&self, view: &BuildView<'_>) -> Result<Vec<JobPlan>>;

    /// Returns the jobs that index the rows that the commit would leave uncovered, if there are at
    /// least `min_row_count` and the jobs can start.
    fn plan_catch_up(&self, _view: &BuildView<'_>, _min_row_count: u64) -> Result<Vec<JobPlan>> {
        Ok(Vec::new())
    }

    /// Returns how many rows of an import's source its commit omits.
    fn count_discarded_rows(&self, _logged: &LoggedBuild) -> Result<u64> {
        Ok(0)
    }

    /// Returns the change that the accepted tasks amount to, apart from a compaction.
    fn create_change(&self, view: &BuildView<'_>) -> Result<Change>;
}
