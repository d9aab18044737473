//! The job that rewrites fragments, and the table that its outputs give.
//!
//! It is the first job of its build. The jobs that are planned from it index the new fragments under
//! ordinals that continue the table's ids, and the commit maps those to the ids that it assigns.

use std::sync::Arc;

use stagedex_core::{Error, Fragment, FragmentId, Result, Schema, codec};
use stagedex_table::{Change, Compaction, Manifest, NewFragment, NewRows, Rewrite};

use crate::compaction_policy::SourceGroup;
use crate::job::Job;
use crate::protocol::COMPACTION_STAGE;
use crate::sharding::{ShardMap, count_live_bytes};
use crate::{JobPlan, LoggedBuild};

/// What a task needs for its scan, besides its rows.
const SCAN_MEMORY_BYTES: u64 = 80 << 20;

/// Returns the job that rewrites each of `groups`, if there are any. The `metadata` of a task's
/// output is the stored encoding of a `Vec<NewFragment>`, which has the live rows in their order.
pub(crate) fn plan_rewrites(schema: &Arc<Schema>, groups: &[SourceGroup]) -> Option<JobPlan> {
    JobPlan::from_fragment_groups(schema, COMPACTION_STAGE, groups, |group| {
        let bytes: u64 = group.iter().map(|f| count_live_bytes(f)).sum();
        // An encoder holds the columns, and at the end also the file. `bytes` is an estimate.
        SCAN_MEMORY_BYTES + bytes * 5 / 2
    })
}

/// A complete compaction job.
pub(crate) struct CompactedFragments<'a> {
    job: &'a Job,
    pub rewrites: Vec<Rewrite>,
    fragments: Vec<NewFragment>,
}

impl<'a> CompactedFragments<'a> {
    /// Returns `None` unless the build has a complete compaction job.
    pub fn from_log(logged: &'a LoggedBuild) -> Result<Option<Self>> {
        let Some(job) = logged.find_compaction_job().filter(|job| job.is_complete()) else {
            return Ok(None);
        };
        let (mut rewrites, mut fragments) = (Vec::new(), Vec::new());
        for (task, accepted) in job.plan.graph.tasks.iter().zip(job.list_accepted()) {
            let sources = job.rows.slice_fragments(&task.rows).to_vec();
            let outputs: Vec<NewFragment> = codec::decode_stored(&accepted.output.metadata)?;
            let row_count: u64 = outputs.iter().map(|f| u64::from(f.row_count)).sum();
            let expected: u64 = sources.iter().map(|f| f.count_live_rows()).sum();
            if row_count != expected {
                return Err(Error::internal(format!(
                    "attempt {} rewrote {row_count} rows, expected {expected}",
                    accepted.attempt
                )));
            }
            rewrites.push(Rewrite {
                sources,
                output_row_counts: outputs.iter().map(|f| f.row_count).collect(),
            });
            fragments.extend(outputs);
        }
        Ok(Some(Self {
            job,
            rewrites,
            fragments,
        }))
    }

    fn collect_rows(&self) -> NewRows {
        NewRows {
            schema: Schema::clone(&self.job.plan.schema),
            fragments: self.fragments.clone(),
            segments: Vec::new(),
        }
    }

    /// Returns `manifest` with the new fragments, and without their sources and the segments of
    /// those. Each new fragment is added to the shard of a source.
    fn replace_sources(&self, manifest: &Manifest, shard_map: &mut ShardMap) -> Result<Manifest> {
        let source_ids = &self.job.fragment_ids;
        let mut compacted = manifest.clone();
        for id in source_ids {
            compacted.fragments.remove(id);
        }
        for index in &mut compacted.indexes {
            index
                .segments
                .retain(|entry| entry.segment.fragment_ids.is_disjoint(source_ids));
        }
        let fragments = self
            .collect_rows()
            .create_fragments(&manifest.schema, manifest.next_fragment_id)?;
        let rewrites = self.rewrites.iter();
        let groups =
            rewrites.flat_map(|rewrite| rewrite.output_row_counts.iter().map(|_| &rewrite.sources));
        for (fragment, sources) in fragments.iter().zip(groups) {
            if let Some(shard_index) = sources
                .iter()
                .find_map(|source| shard_map.find_shard(source.id))
            {
                shard_map.insert_fragment(fragment, shard_index);
            }
        }
        compacted.fragments.extend(fragments);
        Ok(compacted)
    }
}

/// Calls `plan_jobs` with the table as the build's compaction, if it has one, leaves `manifest`.
pub(crate) fn plan_after_compaction(
    logged: &LoggedBuild,
    manifest: &Manifest,
    mut shard_map: ShardMap,
    plan_jobs: impl FnOnce(&Manifest, ShardMap) -> Result<Vec<JobPlan>>,
) -> Result<Vec<JobPlan>> {
    let Some(compacted) = CompactedFragments::from_log(logged)? else {
        return plan_jobs(manifest, shard_map);
    };
    let mut plans = plan_jobs(
        &compacted.replace_sources(manifest, &mut shard_map)?,
        shard_map,
    )?;
    for plan in &mut plans {
        plan.first_new_ordinal = Some(manifest.next_fragment_id);
        plan.inputs.push(compacted.job.to_input());
    }
    Ok(plans)
}

/// Adds the build's compaction, if it has one, to `change`. It lacks the deletions since its plan.
pub(crate) fn add_compaction(logged: &LoggedBuild, change: Change) -> Result<Change> {
    let Some(compacted) = CompactedFragments::from_log(logged)? else {
        return Ok(change);
    };
    let mut rows = compacted.collect_rows();
    for job in logged.list_jobs() {
        job.attach_derived_files(&mut rows.fragments);
    }
    let count_rows =
        |source: &Arc<Fragment>| -> (FragmentId, u64) { (source.id, source.count_live_rows()) };
    let compaction = Compaction {
        sources: compacted
            .job
            .plan
            .fragments
            .iter()
            .map(count_rows)
            .collect(),
        rows,
        deletions: Vec::new(),
    };
    Ok(Change::Compact(compaction, Box::new(change)))
}
