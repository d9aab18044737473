//! What the logged jobs of a replacement with `if_greater` have found. See [`crate::resolution`].

use std::sync::Arc;

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;
use stagedex_core::{Error, Fragment, Result, codec};
use stagedex_table::{Manifest, RowRanges, VersionRecord};

use crate::job::Job;
use crate::resolution_tasks::{
    FILTER_STAGE, HISTORY_STAGE, HistoryOutput, RESOLUTION_STAGE, ResolvedRows, SourceDeletions,
};
use crate::{AttemptId, JobPlan, LoggedBuild, MatchedRows, RowSet};

/// Decodes the logged parameters or output of a task that compares an import with stored rows. Those of
/// 0.5.0 are shorter, and hold decisions on single rows, from which those on keys cannot be derived.
pub fn decode_comparison_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes).map_err(|cause| {
        Error::invalid_input(format!(
            "an earlier release compared this import with the table's rows; no row was changed, so \
             repeat it with `stagedex build retry` ({cause})"
        ))
    })
}

/// Decodes the `metadata` of each accepted task of `job`.
pub(crate) fn decode_outputs<T: DeserializeOwned>(job: &Job) -> impl Iterator<Item = Result<T>> {
    let outputs = job.list_accepted();
    outputs.map(|accepted| decode_comparison_message(&accepted.output.metadata))
}

/// Returns the output of the last task of `job`, which is complete.
pub(crate) fn decode_history_end(job: &Job) -> Result<HistoryOutput> {
    let last = job.list_accepted().last();
    let last = last.ok_or_else(|| Error::internal("the history job has no output"))?;
    decode_comparison_message(&last.output.metadata)
}

/// Returns the last version whose writes `logged`, which is complete, has read.
pub(crate) fn find_resolved_version(logged: &LoggedBuild) -> Result<Option<VersionRecord>> {
    let job = logged.list_stage_jobs(HISTORY_STAGE).last();
    let output = job.map(decode_history_end).transpose()?;
    Ok(output.map(|output| output.last_version))
}

/// Returns the rows of `resolved` that were written after `since_version`.
pub(crate) fn collect_written_rows(logged: &LoggedBuild, resolved: &Manifest) -> Result<RowSet> {
    let mut ranges = RowRanges::new();
    let jobs = logged.list_stage_jobs(HISTORY_STAGE);
    for output in jobs.flat_map(decode_outputs::<HistoryOutput>) {
        let output = output?;
        for (id, row_count) in output.written_fragments {
            ranges.entry(id).or_default().push(0..row_count);
        }
        for row_move in &output.row_moves {
            row_move.translate_rows(&mut ranges)?;
        }
    }
    ranges.retain(|&id, _| resolved.find_fragment(id).is_some());
    let mut rows = RowSet::default();
    for (id, ranges) in ranges {
        let offsets = rows.0.entry(id).or_default();
        for range in ranges {
            offsets.insert_range(range);
        }
    }
    Ok(rows)
}

/// Returns the fragments that were compacted after `since_version`, up to the resolved version.
pub(crate) fn collect_compacted_ids(logged: &LoggedBuild) -> Result<RoaringBitmap> {
    let (jobs, mut ids) = (logged.list_stage_jobs(HISTORY_STAGE), RoaringBitmap::new());
    for output in jobs.flat_map(decode_outputs::<HistoryOutput>) {
        ids.extend(output?.compacted_ids);
    }
    Ok(ids)
}

/// Whether the commit must omit the segments of `plan`, whose statistics would count moved rows twice.
pub(crate) fn covers_compacted_fragment(plan: &JobPlan, compacted_ids: &RoaringBitmap) -> bool {
    plan.first_new_ordinal.is_none()
        && plan
            .fragments
            .iter()
            .any(|it| compacted_ids.contains(it.id))
}

/// Returns the rows of the source that the filters of `jobs` match.
pub(crate) fn collect_filtered_rows<'a>(jobs: impl Iterator<Item = &'a Job>) -> Result<RowSet> {
    let mut rows = RowSet::default();
    for output in jobs.flat_map(decode_outputs) {
        rows.add_rows(output?);
    }
    Ok(rows)
}

/// The last decision on each row. Without one, a row of the source stays, and a stored one does not.
#[derive(Clone, Default)]
pub(crate) struct Decisions {
    /// Those whose outputs it has, in order.
    attempts: Vec<AttemptId>,
    pub deletions: SourceDeletions,
    kept_stored_rows: RowSet,
    dropped_source_rows: RowSet,
}

/// Lets a catch-up decode only its own outputs. Clones share it, and it is no part of a log's value.
#[derive(Clone, Default)]
pub(crate) struct DecisionCache(Arc<Mutex<Arc<Decisions>>>);

impl PartialEq for DecisionCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for DecisionCache {}

impl std::fmt::Debug for DecisionCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("DecisionCache")
    }
}

impl Decisions {
    pub fn from_log(logged: &LoggedBuild) -> Result<Arc<Self>> {
        let is_filter = |job: &Job| job.plan.get_first_stage() == FILTER_STAGE;
        let jobs = logged.list_jobs();
        let jobs = jobs.filter(|it| is_filter(it) || it.plan.get_first_stage() == RESOLUTION_STAGE);
        let outputs =
            Vec::from_iter(jobs.flat_map(|job| job.list_accepted().map(move |it| (job, it))));
        let mut rows = logged.decision_cache.0.lock();
        let attempts = outputs.iter().map(|(_, accepted)| &accepted.attempt);
        if !attempts.take(rows.attempts.len()).eq(&rows.attempts) {
            *rows = Arc::default();
        }
        for (job, accepted) in &outputs[rows.attempts.len()..] {
            let (rows, metadata) = (Arc::make_mut(&mut rows), &accepted.output.metadata);
            match is_filter(job) {
                true => (rows.deletions.deleted).add_rows(decode_comparison_message(metadata)?),
                false => rows.apply_output(decode_comparison_message(metadata)?),
            }
            rows.attempts.push(accepted.attempt);
        }
        Ok(rows.clone())
    }

    fn apply_output(&mut self, output: ResolvedRows) {
        self.deletions.deleted.add_rows(output.deletions.deleted);
        (self.deletions.of_matched_keys).add_rows(output.deletions.of_matched_keys);
        (self.deletions.of_updated_keys).add_rows(output.deletions.of_updated_keys);
        (self.kept_stored_rows).remove_rows(&output.dropped_stored_rows);
        self.kept_stored_rows.add_rows(output.kept_stored_rows);
        (self.dropped_source_rows).remove_rows(&output.kept_source_rows);
        (self.dropped_source_rows).add_rows(output.dropped_source_rows);
    }

    /// Returns the fragments of `resolved` in which a row stays.
    pub fn list_kept_fragments(&self, resolved: &Manifest) -> Vec<Arc<Fragment>> {
        let ids = self.kept_stored_rows.0.keys();
        ids.filter_map(|&id| resolved.find_fragment(id).cloned())
            .collect()
    }

    /// Returns the rows of the source that the commit deletes.
    pub fn collect_discarded_rows(&self) -> RowSet {
        let mut rows = self.dropped_source_rows.clone();
        rows.add_rows(self.deletions.deleted.clone());
        rows
    }
}

/// What the commit makes of the rows of the resolved version and of the source.
pub(crate) struct KeptRows {
    /// Those of the resolved version in which a row stays.
    pub fragments: Vec<Arc<Fragment>>,
    /// The rows of `fragments` and of the source that the commit deletes.
    pub deleted: MatchedRows,
}

impl KeptRows {
    /// `logged` has resolved all writes up to `resolved`.
    pub fn from_log(logged: &LoggedBuild, resolved: &Manifest) -> Result<Self> {
        let decisions = Decisions::from_log(logged)?;
        let (fragments, mut replaced) =
            (decisions.list_kept_fragments(resolved), RowSet::default());
        for fragment in &fragments {
            let (id, mut offsets) = (fragment.id, RoaringBitmap::new());
            offsets.insert_range(0..fragment.row_count);
            offsets -= &decisions.kept_stored_rows.0[&id];
            if !offsets.is_empty() {
                replaced.0.insert(id, offsets);
            }
        }
        Ok(Self {
            fragments,
            deleted: MatchedRows {
                replaced,
                discarded: decisions.collect_discarded_rows(),
            },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolved_rows_of_0_5_ask_for_a_retry() {
        let logged = codec::encode(&<[RowSet; 4]>::default());
        let result = decode_comparison_message::<ResolvedRows>(&logged);
        assert!(result.is_err_and(|error| error.to_string().contains("stagedex build retry")));
    }
}
