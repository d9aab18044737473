//! `key <> x` and `key NOT IN (...)`, which key ranges cannot decide if the keys are scattered.

use stagedex_core::Result;

use super::scope::FilterScope;
use super::{FilterSources, Matcher};
use crate::filter::Filter;
use crate::row_set::RowSet;
use crate::value::ValueSet;

/// With one key for this many rows, reading the keys' rows takes a tenth of the time of a scan.
const ROWS_PER_KEY: u64 = 4096;
/// This many keys are looked up in a scope of any size.
const MIN_KEY_LIMIT: u64 = 64;
/// A lookup may also list the rows near a key's.
const MAX_CANDIDATES_PER_KEY: u64 = 256;

/// The few keys that a test rejects.
pub(super) struct ExcludedKeys {
    values: ValueSet,
    /// It assumes one row for each key.
    pub expected_row_count: u64,
}

fn compute_key_limit(scope: &FilterScope) -> u64 {
    MIN_KEY_LIMIT.max(scope.fragments.row_count() / ROWS_PER_KEY)
}

impl ExcludedKeys {
    /// `accepted` are the keys that pass the test.
    pub fn new(accepted: &ValueSet, scope: &FilterScope) -> Option<Self> {
        (accepted.is_unbounded() && scope.get_blocks().has_scattered_keys()).then_some(())?;
        let values = accepted.clone().complement_if(true);
        let key_count = values.list_values()?.len() as u64;
        (key_count <= compute_key_limit(scope)).then(|| Self {
            values,
            expected_row_count: key_count.min(scope.fragments.row_count()),
        })
    }

    /// Returns the rows that have the keys, unless that needs a long scan.
    pub fn find_rows(
        &self,
        scope: &FilterScope,
        sources: FilterSources<'_>,
    ) -> Result<Option<RowSet>> {
        let filter = Filter::from_values(&scope.schema.key, self.values.clone());
        let matcher = Matcher::new(&filter, scope, sources)?;
        let is_quick =
            matcher.counts.count_candidates() <= MAX_CANDIDATES_PER_KEY * compute_key_limit(scope);
        is_quick.then(|| matcher.collect_matches()).transpose()
    }
}
