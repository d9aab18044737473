//! The planners that a coordinator is given. They do no I/O.

use std::sync::Arc;

use stagedex_core::{
    Fragment, IndexSpec, PlanRequest, QueryBytes, Result, Schema, TaskAssignment, TaskGraph,
    TaskOutput,
};
use stagedex_table::{Manifest, NewRows};

use crate::{ImportRequest, RowSet};

/// Maps an index definition to a task graph.
pub trait SegmentPlanner: Send + Sync + 'static {
    /// Validates the request's index definition, and plans a segment for each of its shards.
    fn plan_segment(&self, request: &PlanRequest<'_>) -> Result<TaskGraph>;

    /// Returns the fragments of each key lookup that a build of a table with `fragments` writes.
    fn plan_key_lookups(
        &self,
        _schema: &Schema,
        _fragments: &[Arc<Fragment>],
    ) -> Vec<Vec<Arc<Fragment>>> {
        Vec::new()
    }

    /// Returns the fragments of each key lookup that `auto_index` writes, of at most `max_row_count` rows.
    fn plan_key_lookup_merges(
        &self,
        _schema: &Schema,
        _fragments: &[Arc<Fragment>],
        _max_row_count: u64,
    ) -> Vec<Vec<Arc<Fragment>>> {
        Vec::new()
    }

    /// Whether one graph builds all shards of the index. Otherwise each request has one shard.
    fn shares_model(&self, spec: &IndexSpec) -> bool;

    /// Estimates what query nodes hold of an index of all rows of `manifest`.
    fn estimate_query_bytes(&self, spec: &IndexSpec, manifest: &Manifest) -> QueryBytes;
}

/// The accepted outputs of one round of an import, in task order.
pub type RoundOutputs = Vec<Arc<TaskOutput>>;

/// The name of a column, and then those of nested struct fields, if any.
pub type FieldPath = Vec<String>;

/// Plans the rounds that write the fragments of an import. `schema` is that of its base version.
pub trait ImportPlanner: Send + Sync + 'static {
    /// Fails unless the operator allows imports from `request.source`.
    fn authorize_request(&self, request: &ImportRequest) -> Result<()>;

    /// Returns the round that follows `rounds`, or `None` if all fragments are written.
    fn plan_round(
        &self,
        request: &ImportRequest,
        schema: &Schema,
        rounds: &[RoundOutputs],
        task_memory_bytes: u64,
    ) -> Result<Option<TaskGraph>>;

    /// Returns the next round that keeps `excluded_rows` from widening `schema`, if one is needed. They
    /// are addresses in the fragments of [`Self::plan_round`], whose `rounds` may be followed by that of
    /// [`crate::SELECTION_STAGE`].
    fn plan_selection(
        &self,
        _request: &ImportRequest,
        _schema: &Schema,
        _rounds: &[RoundOutputs],
        _excluded_rows: &RowSet,
        _task_memory_bytes: u64,
    ) -> Result<Option<TaskGraph>> {
        Ok(None)
    }

    /// Whether the last of `rounds`, which is of [`crate::SELECTION_STAGE`], may have chosen another schema
    /// if it had also excluded `rows`.
    fn may_change_selection(
        &self,
        _schema: &Schema,
        _rounds: &[RoundOutputs],
        _rows: &RowSet,
    ) -> Result<bool> {
        Ok(false)
    }

    /// Returns the columns of `schema` that no object has, once `rounds` are complete. For an upsert of
    /// plain objects, it returns those that any lacks. It also returns the struct fields that a row omits.
    fn list_missing_columns(
        &self,
        _request: &ImportRequest,
        _schema: &Schema,
        _rounds: &[RoundOutputs],
    ) -> Result<Vec<FieldPath>> {
        Ok(Vec::new())
    }

    /// Whether the source of `rounds` has a last row for each key. A snapshot of a table has no order,
    /// nor have objects whose names are ambiguous.
    fn has_row_order(&self, _rounds: &[RoundOutputs]) -> Result<bool> {
        Ok(true)
    }

    /// Returns the locations that the task reads, or none if this planner did not plan it.
    fn list_inputs(&self, assignment: &TaskAssignment) -> Vec<String>;

    /// Returns the rows that `rounds` have written last, without segments.
    fn collect_rows(&self, schema: &Schema, rounds: &[RoundOutputs]) -> Result<NewRows>;
}
