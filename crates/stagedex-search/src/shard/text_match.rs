//! Finds the rows that decide each `text_match` of a filter.

use arrow_array::Array;
use stagedex_core::{Fragment, Result};
use stagedex_index::RowSource;
use stagedex_rows::FragmentMetadata;
use stagedex_scalar::{Filter, RowSet};

use super::selection::ShardSelection;
use super::task_context::{StepCounts, TaskContext};
use super::text;
use crate::plan::SourcePlan;
use crate::snapshot::ShardView;
use crate::text_plan::TextPlan;

/// The number of fragments whose footers are held at once.
const FOOTER_GROUP_LENGTH: usize = 128;

/// Returns [`stagedex_scalar::FilterSources::text_match_rows`] of the source's filter for one shard.
pub(super) fn find_listed_rows(
    context: &TaskContext<'_>,
    shard_index: u32,
    source: &SourcePlan,
) -> Result<Vec<RowSet>> {
    let mut row_sets = find_text_match_rows(
        context,
        shard_index,
        source.filter.as_ref(),
        &source.text_matches,
    )?;
    if let Some(address) = source.excluded_row {
        let mut rows = RowSet::default();
        if context.snapshot.find_shard_index(address.fragment_id()) == Some(shard_index) {
            rows.insert_addresses(&[address]);
        }
        row_sets.push(rows);
    }
    Ok(row_sets)
}

/// Returns the rows of each call of `filter` in one shard. `plans` has their searches.
pub(super) fn find_text_match_rows(
    context: &TaskContext<'_>,
    shard_index: u32,
    filter: Option<&Filter>,
    plans: &[TextPlan],
) -> Result<Vec<RowSet>> {
    let Some(filter) = filter.filter(|_| !plans.is_empty()) else {
        return Ok(Vec::new());
    };
    let (step, all_rows, mut row_sets) = (context.start_step(), Filter::default(), Vec::new());
    let shard = ShardSelection::new(context, shard_index, None, &all_rows, &[])?;
    for (call, text) in filter.text_matches().iter().zip(plans) {
        let mut rows = text::collect_unfiltered_matches(context, &shard, text)?;
        if call.is_negated {
            add_null_rows(context, shard.view, &call.column, &mut rows)?;
        }
        row_sets.push(rows);
    }
    context.finish_step(step, "text_match", || {
        StepCounts::from_rows(row_sets.iter().map(RowSet::count_rows).sum::<u64>() as usize)
    });
    Ok(row_sets)
}

/// The footers have the null rows of a string column. A list column is read.
fn add_null_rows(
    context: &TaskContext<'_>,
    view: &ShardView,
    name: &str,
    rows: &mut RowSet,
) -> Result<()> {
    let ((_, column), mut slices) = (context.snapshot.schema().find_column(name)?, Vec::new());
    for group in view.fragments.fragments().chunks(FOOTER_GROUP_LENGTH) {
        let fragments: Vec<&Fragment> = group.iter().map(|fragment| &**fragment).collect();
        for (fragment, footer) in group
            .iter()
            .zip(context.cache.load_footers(&fragments, &context.cache)?)
        {
            match footer.find_null_rows(column) {
                Some(offsets) => rows.insert_offsets(fragment.id, offsets.clone()),
                None => slices.push(fragment.clone().into()),
            }
        }
    }
    context
        .scanned_rows
        .scan_rows(&slices, &[name], &mut |mut batch| {
            let mut indexes = 0..;
            batch.addresses.retain(|_| {
                indexes
                    .next()
                    .is_some_and(|index| batch.columns[0].is_null(index))
            });
            rows.insert_addresses(&batch.addresses);
            Ok(())
        })
}
