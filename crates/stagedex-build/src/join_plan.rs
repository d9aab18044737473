//! Plans a join by key as a block nested loop: a task holds one group of fragments, and scans others.

use std::sync::Arc;

use stagedex_core::{Error, Fragment, Key, Result, Schema, split_by_bytes};

use crate::JobPlan;

/// The memory of one group, which takes this much for each row besides its values.
pub(crate) const GROUP_BYTES: u64 = 256 << 20;
pub const MATCHED_ROW_BYTES: u64 = 128;
pub(crate) const SCAN_MEMORY_BYTES: u64 = 80 << 20;
/// The rows that one task scans, and the least that a fragment counts as.
const SCANNED_ROWS_PER_TASK: u64 = 16 << 20;
const MIN_FRAGMENT_ROW_COUNT: u64 = 64 << 10;
/// The leader holds and logs each fragment once for each group that may have one of its keys.
const MAX_PLANNED_FRAGMENT_COUNT: usize = 2_000_000;

#[derive(Clone, Copy)]
pub(crate) struct KeyGroup<'a> {
    pub fragments: &'a [Arc<Fragment>],
    /// Of a task that holds them.
    pub memory_bytes: u64,
}

impl KeyGroup<'_> {
    /// Returns those of `fragments` whose range of keys overlaps that of the group.
    fn select_overlapping(&self, fragments: &[Arc<Fragment>]) -> Vec<Arc<Fragment>> {
        let ranges = self.fragments.iter().map(|it| it.key_range.as_ref());
        let range = ranges
            .collect::<Option<Vec<&(Key, Key)>>>()
            .and_then(|ranges| {
                let min = ranges.iter().map(|(min, _)| min).min()?;
                Some((min, ranges.iter().map(|(_, max)| max).max()?))
            });
        let may_overlap = |fragment: &&Arc<Fragment>| {
            let ranges = range.zip(fragment.key_range.as_ref());
            ranges.is_none_or(|((min, max), (first, last))| first <= max && min <= last)
        };
        fragments.iter().filter(may_overlap).cloned().collect()
    }
}

/// The joins of one round.
pub(crate) struct JoinPlanner {
    schema: Arc<Schema>,
    /// Of the columns that a task holds.
    column_indexes: Vec<usize>,
    scanned_fragment_count: usize,
}

impl JoinPlanner {
    pub fn new(schema: &Arc<Schema>, if_greater: Option<&str>) -> Result<Self> {
        let names = if_greater.into_iter().chain([&*schema.key]);
        let column_indexes = names.map(|name| Ok(schema.find_column(name)?.0));
        Ok(Self {
            schema: schema.clone(),
            column_indexes: column_indexes.collect::<Result<_>>()?,
            scanned_fragment_count: 0,
        })
    }

    pub fn split_groups<'a>(&self, fragments: &'a [Arc<Fragment>]) -> Vec<KeyGroup<'a>> {
        let count_bytes = |fragment: &Arc<Fragment>| {
            let value_bytes = self
                .column_indexes
                .iter()
                .map(|&it| fragment.column_bytes[it]);
            value_bytes.sum::<u64>() + MATCHED_ROW_BYTES * u64::from(fragment.row_count)
        };
        let create_group = |fragments: &'a [_]| KeyGroup {
            fragments,
            memory_bytes: SCAN_MEMORY_BYTES
                + GROUP_BYTES.min(fragments.iter().map(count_bytes).sum()),
        };
        Vec::from_iter(split_by_bytes(fragments, GROUP_BYTES, count_bytes).map(create_group))
    }

    /// Returns the job of `stage` that scans those of `fragments` that may have a key of `group`.
    pub fn plan_scan(
        &mut self,
        stage: &str,
        group: &KeyGroup<'_>,
        fragments: &[Arc<Fragment>],
    ) -> Result<Option<JobPlan>> {
        let fragments = group.select_overlapping(fragments);
        self.scanned_fragment_count += fragments.len();
        if self.scanned_fragment_count > MAX_PLANNED_FRAGMENT_COUNT {
            return Err(Error::invalid_input(format!(
                "the import would scan data files over {MAX_PLANNED_FRAGMENT_COUNT} times; upsert the \
                 source in parts, or import it with mode \"replace\" and without if_greater"
            )));
        }
        let tasks = split_by_bytes(&fragments, SCANNED_ROWS_PER_TASK, |fragment| {
            MIN_FRAGMENT_ROW_COUNT.max(fragment.row_count.into())
        });
        let tasks = Vec::from_iter(tasks.map(<[_]>::to_vec));
        let get_memory = |_: &[_]| group.memory_bytes;
        Ok(JobPlan::from_fragment_groups(
            &self.schema,
            stage,
            &tasks,
            get_memory,
        ))
    }
}
