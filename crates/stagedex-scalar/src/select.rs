//! Finds the rows that match a filter, for a caller without a cache.

use std::sync::Arc;

use stagedex_core::{Error, FileSource, Fragment, Result, Schema, Segment};
use stagedex_index::{Coverage, FragmentSet, MemoryContext, RowSource};

use crate::filter::Filter;
use crate::matcher::{FilterScope, FilterSources, Matcher};
use crate::row_set::RowSet;

/// The segments of a scalar index on `column`. They cover disjoint sets of fragments.
#[derive(Clone, Debug)]
pub struct ColumnIndex<'a> {
    pub column: &'a str,
    pub segments: Vec<&'a Segment>,
}

/// Returns every live row of `fragments` that matches `filter`, and possibly deleted ones, which the
/// caller masks. `indexes` may be empty.
pub fn select_rows(
    filter: &Filter,
    schema: &Schema,
    fragments: &[Arc<Fragment>],
    indexes: &[ColumnIndex<'_>],
    files: &dyn FileSource,
    rows: &dyn RowSource,
) -> Result<RowSet> {
    if !filter.text_matches().is_empty() {
        return Err(Error::invalid_input(
            "invalid filter: only the filter of a query may call text_match; query the keys first",
        ));
    }
    let fragments = Arc::new(FragmentSet::new(fragments.to_vec()));
    let is_needed = |segment: &&&Segment| {
        let mut ids = segment.fragment_ids.iter();
        ids.any(|id| fragments.find_position(id).is_some())
    };
    let create_coverage = |index: &ColumnIndex<'_>| {
        let segments = index.segments.iter().filter(is_needed);
        let segments = segments.map(|&segment| Arc::new(segment.clone()));
        let coverage = Coverage::new(&fragments, segments.collect());
        (index.column.to_owned(), Arc::new(coverage))
    };
    let indexes = indexes.iter().map(create_coverage).collect();
    let scope = FilterScope::new(Arc::new(schema.clone()), fragments, indexes);
    let sources = FilterSources {
        context: &MemoryContext::new(files),
        rows,
        cached_rows: rows,
        thread_count: 1,
        text_match_rows: &[],
    };
    Matcher::new(filter, &scope, sources)?.collect_matches()
}
