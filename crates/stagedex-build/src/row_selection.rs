//! Keeps the rows that an upserting import discards from changing the table's types.
//!
//! An import chooses its schema from all rows, since they are matched only once they are written. If
//! that schema differs from the table's, up to two further rounds follow the matches:
//!
//! ```text
//! select    chooses a schema from the rows that are not discarded
//! rewrite   writes those rows again, if that schema is another one
//! ```
//!
//! The commit then has the rewritten fragments, but later matches still read the first ones. Both rounds
//! are repeated if such a match makes an excluded row apply, or discards one that the schema may depend on.

use stagedex_core::{Result, RowAddress};
use stagedex_table::NewFragment;

use crate::build_kind::BuildView;
use crate::import::{Import, get_import_planner, link_to_jobs, list_fragment_jobs, list_outputs};
use crate::job::Job;
use crate::upsert::collect_discarded_rows;
use crate::{JobPlan, LoggedBuild, RowSet};

pub const SELECTION_STAGE: &str = "select";
pub const REWRITE_STAGE: &str = "rewrite";

/// After this many selections, a further discarded row starts none. Steady writers discard rows of every
/// task in each catch-up, and a selection can outlast the time for which they wait.
const MAX_SELECTION_COUNT: usize = 2;

/// The last job of [`SELECTION_STAGE`], and the job of [`REWRITE_STAGE`] that was planned from it.
pub(crate) struct Selection<'a> {
    select_job: &'a Job,
    rewrite_job: Option<&'a Job>,
}

impl<'a> Selection<'a> {
    fn find_last(logged: &'a LoggedBuild) -> Option<Self> {
        let select_job = logged.list_stage_jobs(SELECTION_STAGE).last()?;
        let mut rewrite_jobs = logged.list_stage_jobs(REWRITE_STAGE);
        Some(Self {
            select_job,
            rewrite_job: rewrite_jobs.find(|job| job.number > select_job.number),
        })
    }

    /// Returns the last selection if its fragments replace the first ones.
    pub fn find_rewritten(logged: &'a LoggedBuild) -> Option<Self> {
        Self::find_last(logged).filter(|it| it.rewrite_job.is_some_and(Job::is_complete))
    }

    pub fn list_jobs(self) -> impl Iterator<Item = &'a Job> {
        std::iter::once(self.select_job).chain(self.rewrite_job)
    }

    fn collect_excluded_rows(&self, logged: &LoggedBuild) -> Result<RowSet> {
        collect_discarded_rows(logged, self.select_job.number)
    }

    /// Whether to repeat it, since its schema may depend on one of the rows that are now `discarded`.
    fn is_outdated(
        &self,
        import: &Import,
        view: &BuildView<'_>,
        discarded: &RowSet,
    ) -> Result<bool> {
        let mut rows = discarded.clone();
        rows.remove_rows(&self.collect_excluded_rows(view.logged)?);
        let selection_count = view.logged.list_stage_jobs(SELECTION_STAGE).count();
        if rows.count_rows() == 0 || selection_count >= MAX_SELECTION_COUNT {
            return Ok(false);
        }
        let rounds = list_outputs(list_fragment_jobs(view.logged).chain([self.select_job]));
        get_import_planner(view.options)?.may_change_selection(&import.base.schema, &rounds, &rows)
    }
}

/// Returns the round that must precede the commit of `import`, if any. All jobs are complete, and have
/// decided each key.
pub(crate) fn plan_selection(import: &Import, view: &BuildView<'_>) -> Result<Option<JobPlan>> {
    let (logged, schema) = (view.logged, &import.base.schema);
    let mut jobs = Vec::from_iter(list_fragment_jobs(logged));
    let mut excluded = collect_discarded_rows(logged, u32::MAX)?;
    match Selection::find_last(logged) {
        None if excluded.count_rows() == 0 => return Ok(None),
        None => {}
        Some(selection) if selection.is_outdated(import, view, &excluded)? => {}
        Some(selection) if selection.rewrite_job.is_none() => {
            excluded = selection.collect_excluded_rows(logged)?;
            jobs.push(selection.select_job);
        }
        Some(selection) => {
            let mut applied = selection.collect_excluded_rows(logged)?;
            applied.remove_rows(&excluded);
            if applied.count_rows() == 0 {
                return Ok(None);
            }
        }
    }
    let Some(graph) = get_import_planner(view.options)?.plan_selection(
        &import.request,
        schema,
        &list_outputs(jobs.iter().copied()),
        &excluded,
        view.fleet.task_memory_bytes,
    )?
    else {
        return Ok(None);
    };
    graph.validate(0, 1)?;
    let plan = JobPlan::new_without_index(schema.clone(), Vec::new(), graph);
    Ok(link_to_jobs(&jobs, vec![plan]).pop())
}

/// Returns the addresses in the fragments `committed` of the rows that `import` has `discarded`.
pub(crate) fn translate_discarded_rows(
    import: &Import,
    view: &BuildView<'_>,
    discarded: RowSet,
    committed: &[NewFragment],
) -> Result<RowSet> {
    let Some(selection) = Selection::find_rewritten(view.logged) else {
        return Ok(discarded);
    };
    let excluded = selection.collect_excluded_rows(view.logged)?;
    let count_rows =
        |fragments: &[NewFragment]| Vec::from_iter(fragments.iter().map(|it| it.row_count));
    Ok(translate_rows(
        discarded,
        &excluded,
        &count_rows(&import.collect_rows(view)?.fragments),
        &count_rows(committed),
    ))
}

/// Maps `rows` from fragments with `row_counts` to fragments with `new_row_counts`, which have the same
/// rows in the same order, apart from `excluded`.
fn translate_rows(
    mut rows: RowSet,
    excluded: &RowSet,
    row_counts: &[u32],
    new_row_counts: &[u32],
) -> RowSet {
    rows.remove_rows(excluded);
    let (mut translated, mut first_row) = (RowSet::default(), 0);
    let (mut new_id, mut new_first_row) = (0, 0);
    for (id, &row_count) in (0..).zip(row_counts) {
        let excluded_offsets = excluded.0.get(&id);
        for offset in rows.0.get(&id).into_iter().flatten() {
            let row =
                first_row + u64::from(offset) - excluded_offsets.map_or(0, |it| it.rank(offset));
            while row >= new_first_row + u64::from(new_row_counts[new_id]) {
                new_first_row += u64::from(new_row_counts[new_id]);
                new_id += 1;
            }
            translated.insert(RowAddress::new(new_id as u32, (row - new_first_row) as u32));
        }
        first_row += u64::from(row_count) - excluded_offsets.map_or(0, |it| it.len());
    }
    translated
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_rows(addresses: &[(u32, u32)]) -> RowSet {
        let mut rows = RowSet::default();
        for &(id, offset) in addresses {
            rows.insert(RowAddress::new(id, offset));
        }
        rows
    }

    #[test]
    fn rows_are_translated_across_excluded_rows_and_fragment_boundaries() {
        let excluded = create_rows(&[(0, 1), (1, 0), (1, 1), (2, 2)]);
        let rows = create_rows(&[(0, 0), (0, 1), (0, 2), (2, 1), (2, 3)]);
        let translated = translate_rows(rows, &excluded, &[3, 2, 4], &[1, 3, 1]);
        assert_eq!(
            translated.0,
            create_rows(&[(0, 0), (1, 0), (1, 2), (2, 0)]).0
        );
    }
}
