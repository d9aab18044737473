//! Indexes the rows of an open transaction on the workers, with one segment for each shard.
//!
//! The files belong to that transaction, so its commit publishes them, and otherwise cleanup removes them.
//! See `journal/appended-segments.md`.

use std::sync::Arc;

use stagedex_core::{Error, Result};
use stagedex_table::{Change, Index, IndexedRows, Manifest, NewRows, RowSegments, SegmentRequest};

use crate::coverage::ExpectedChecksums;
use crate::final_files::FinalFiles;
use crate::planning::RoundPlanner;
use crate::scheduler::{FleetSummary, Scheduler};
use crate::sharding::{ShardMap, fold_shards};
use crate::supervisor::fence_table;
use crate::term::Term;
use crate::unlogged_job::{run_unlogged_jobs, run_until_stalled};
use crate::{BuildScope, CoordinatorOptions, JobPlan};

/// Plans the segments of `indexes`, which are of `manifest`, over `rows`, whose ids are their positions.
pub(crate) fn plan_row_segments(
    options: &CoordinatorOptions,
    fleet: FleetSummary,
    manifest: &Manifest,
    indexes: &[&Index],
    rows: &NewRows,
) -> Result<Vec<JobPlan>> {
    let planner = RoundPlanner {
        options,
        schema: &Arc::new(rows.schema.clone()),
        fleet,
        task_row_count: None,
    };
    let fragments = rows.create_fragments(&rows.schema, 0)?;
    let shards = ShardMap::from_manifest(manifest)
        .without_fragments()
        .group_fragments(&fragments);
    let mut plans = Vec::new();
    for index in indexes {
        let shards = fold_shards(shards.clone(), index.count_shards());
        plans.extend(planner.plan_extension(manifest, index, &shards)?);
    }
    Ok(plans)
}

/// Builds the segments of each index of the latest version. Fails as soon as no worker progresses.
pub(crate) async fn index_rows(term: &Arc<Term>, request: SegmentRequest) -> Result<IndexedRows> {
    let SegmentRequest {
        table,
        transaction,
        mut rows,
    } = request;
    let scope = BuildScope { table, transaction };
    let work = async {
        let state = fence_table(term, &scope.table).await?;
        let is_open = state.head.transactions.contains_key(&transaction);
        let latest = state.manifest.filter(|_| is_open);
        let latest = latest
            .ok_or_else(|| Error::conflict(format!("transaction {transaction} has closed")))?;
        rows.add_optional_columns(&latest.schema);
        let fleet = term.dispatcher.inspect(Scheduler::summarize_fleet);
        let indexes = Vec::from_iter(&latest.indexes);
        let plans = plan_row_segments(&term.options, fleet, &latest, &indexes, &rows)?;
        let logged = run_unlogged_jobs(term, scope.clone(), plans, true).await?;
        let mut checksums = ExpectedChecksums::new(term.environment.clone());
        checksums.check_coverage(&logged).await?;
        let collect = |index: &Index| logged.collect_index(&index.spec, Some(index.build_id));
        let built = Vec::from_iter(latest.indexes.iter().map(collect));
        let (files, change) = (FinalFiles::default(), Change::Build(built.clone()));
        if let Some(error) = files.find_damaged_files(term, &scope, &change).await?.pop() {
            return Err(error);
        }
        let segments = built.into_iter().zip(indexes).map(|(built, index)| {
            let entry = RowSegments {
                index_name: built.spec.name,
                build_id: index.build_id,
                segments: built.segments,
            };
            (entry, built.derived_files)
        });
        Ok(IndexedRows {
            version: *state.head.get_latest()?,
            segments: segments.collect(),
        })
    };
    run_until_stalled(term, &scope, work).await
}
