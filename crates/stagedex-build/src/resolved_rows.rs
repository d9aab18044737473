//! What the logged jobs of a replacement with `if_greater` have found. See [`crate::resolution`].

use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;
use stagedex_core::{Error, Fragment, Result, codec};
use stagedex_table::{Manifest, RowRanges, VersionRecord};

use crate::job::Job;
use crate::resolution_tasks::{
    COMPARISON_STAGE, ComparedRows, FILTER_STAGE, HISTORY_STAGE, HistoryOutput, RESOLUTION_STAGE,
    ResolvedRows, SourceDeletions,
};
use crate::{LoggedBuild, MatchedRows, RowSet};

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

/// Returns the stored rows that are greater than all rows of their key in the source, which has some.
pub(crate) fn collect_greater_rows(logged: &LoggedBuild) -> Result<RowSet> {
    let (mut greater, mut not_greater) = (RowSet::default(), RowSet::default());
    let jobs = logged.list_stage_jobs(COMPARISON_STAGE);
    for output in jobs.flat_map(decode_outputs::<ComparedRows>) {
        let output = output?;
        greater.add_rows(output.greater);
        not_greater.add_rows(output.not_greater);
    }
    greater.remove_rows(&not_greater);
    Ok(greater)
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
#[derive(Default)]
pub(crate) struct Decisions {
    pub deletions: SourceDeletions,
    kept_stored_rows: RowSet,
    dropped_source_rows: RowSet,
}

impl Decisions {
    pub fn from_log(logged: &LoggedBuild) -> Result<Self> {
        let mut rows = Self::default();
        rows.deletions.deleted = collect_filtered_rows(logged.list_stage_jobs(FILTER_STAGE))?;
        let jobs = logged.list_stage_jobs(RESOLUTION_STAGE);
        for output in jobs.flat_map(decode_outputs::<ResolvedRows>) {
            let output = output?;
            rows.deletions.deleted.add_rows(output.deletions.deleted);
            (rows.deletions.of_matched_keys).add_rows(output.deletions.of_matched_keys);
            (rows.deletions.of_updated_keys).add_rows(output.deletions.of_updated_keys);
            (rows.kept_stored_rows).remove_rows(&output.dropped_stored_rows);
            rows.kept_stored_rows.add_rows(output.kept_stored_rows);
            (rows.dropped_source_rows).remove_rows(&output.kept_source_rows);
            (rows.dropped_source_rows).add_rows(output.dropped_source_rows);
        }
        Ok(rows)
    }

    /// Returns the rows of the source that the commit deletes.
    pub fn into_discarded_rows(mut self) -> RowSet {
        self.dropped_source_rows.add_rows(self.deletions.deleted);
        self.dropped_source_rows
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
        let (mut fragments, mut replaced) = (Vec::new(), RowSet::default());
        for (&id, kept) in &decisions.kept_stored_rows.0 {
            let Some(fragment) = resolved.find_fragment(id) else {
                continue;
            };
            let mut offsets = RoaringBitmap::new();
            offsets.insert_range(0..fragment.row_count);
            offsets -= kept;
            fragments.push(fragment.clone());
            if !offsets.is_empty() {
                replaced.0.insert(id, offsets);
            }
        }
        Ok(Self {
            fragments,
            deleted: MatchedRows {
                replaced,
                discarded: decisions.into_discarded_rows(),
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
