//! Plans the first comparison of a replacement with the table, as a join that is partitioned by key.
//!
//! Each side is read once, in whatever order its keys are. One task then has all rows of a key.

use std::sync::Arc;

use stagedex_core::{Error, FileRef, Fragment, Result, Schema, codec, split_by_bytes};

use crate::job::Job;
use crate::join_plan::{GROUP_BYTES, MATCHED_ROW_BYTES, SCAN_MEMORY_BYTES};
use crate::resolved_rows::decode_outputs;
use crate::{
    JobPlan, KeyPartition, LoggedBuild, PARTITION_STAGE, PartitionLengths, PartitionParameters,
};

/// What one task writes. It needs up to three times as much memory, or else writes several files.
const TASK_OUTPUT_BYTES: u64 = 96 << 20;
/// The requests for a fragment cost as much as writing this many bytes.
const MIN_FRAGMENT_BYTES: u64 = 128 << 10;
const ADDRESS_BYTES: u64 = 8;

/// Returns the job for `source`, and that for `stored` unless it is empty.
pub(crate) fn plan_shuffle(
    schema: &Arc<Schema>,
    if_greater: &str,
    source: &[Arc<Fragment>],
    stored: &[Arc<Fragment>],
) -> Result<Vec<JobPlan>> {
    let (key_index, value_index) = (
        schema.find_column(&schema.key)?.0,
        schema.find_column(if_greater)?.0,
    );
    let count_bytes = |fragments: &[Arc<Fragment>], row_bytes: u64| -> u64 {
        let count = |it: &Arc<Fragment>| {
            it.column_bytes[key_index]
                + it.column_bytes[value_index]
                + row_bytes * u64::from(it.row_count)
        };
        fragments.iter().map(count).sum()
    };
    let held_bytes =
        count_bytes(source, MATCHED_ROW_BYTES).max(count_bytes(stored, MATCHED_ROW_BYTES));
    let plan_side = |(fragments, is_source): (&[Arc<Fragment>], bool)| {
        let groups = split_by_bytes(fragments, TASK_OUTPUT_BYTES, |it| {
            MIN_FRAGMENT_BYTES.max(count_bytes(std::slice::from_ref(it), ADDRESS_BYTES))
        });
        let groups = Vec::from_iter(groups.map(<[_]>::to_vec));
        let get_memory = |group: &[_]| {
            SCAN_MEMORY_BYTES + 3 * TASK_OUTPUT_BYTES.min(count_bytes(group, ADDRESS_BYTES))
        };
        let mut plan = JobPlan::from_fragment_groups(schema, PARTITION_STAGE, &groups, get_memory)?;
        plan.first_new_ordinal = is_source.then_some(0);
        Some(plan.with_parameters(&PartitionParameters {
            if_greater: if_greater.into(),
            partition_count: held_bytes.div_ceil(GROUP_BYTES).max(1) as u32,
            is_source,
        }))
    };
    Ok([(source, true), (stored, false)]
        .into_iter()
        .filter_map(plan_side)
        .collect())
}

/// The complete jobs of [`plan_shuffle`].
pub(crate) struct KeyShuffle<'a> {
    pub source: &'a Job,
    stored: Option<&'a Job>,
}

impl<'a> KeyShuffle<'a> {
    /// Returns the last one.
    pub fn from_log(logged: &'a LoggedBuild) -> Option<Self> {
        let list_jobs = || logged.list_stage_jobs(PARTITION_STAGE);
        let source = list_jobs()
            .filter(|it| it.plan.first_new_ordinal.is_some())
            .last()?;
        let stored = list_jobs().find(|it| it.round == source.round && it.number != source.number);
        Some(Self { source, stored })
    }

    pub fn iterate_jobs(&self) -> impl Iterator<Item = &'a Job> {
        [self.source].into_iter().chain(self.stored)
    }

    /// Whether its values of the key and of `if_greater` have the types of `schema`.
    pub fn has_types_of(&self, schema: &Schema, if_greater: &str) -> bool {
        [&*schema.key, if_greater].into_iter().all(|name| {
            let [planned, current] =
                [&*self.source.plan.schema, schema].map(|it| it.find_column(name).ok());
            planned.map(|it| &it.1.column_type) == current.map(|it| &it.1.column_type)
        })
    }

    /// See [`crate::ResolutionParameters::source_lists`].
    pub fn list_source_lists(&self) -> Vec<FileRef> {
        let outputs = self.source.list_accepted();
        outputs
            .filter_map(|it| it.output.files.last().cloned())
            .collect()
    }

    /// Returns [`crate::ResolutionParameters::partition_files`], and each partition.
    pub fn collect_partitions(&self) -> Result<([Vec<FileRef>; 2], Vec<KeyPartition>)> {
        let PartitionParameters {
            partition_count, ..
        } = codec::decode(&self.source.plan.graph.parameters)?;
        let create_partition = |index| KeyPartition {
            index,
            partition_count,
            ranges: Default::default(),
        };
        let mut partitions = Vec::from_iter((0..partition_count).map(create_partition));
        let mut files = <[Vec<FileRef>; 2]>::default();
        for (side, job) in self.iterate_jobs().enumerate() {
            for (accepted, lengths) in job
                .list_accepted()
                .zip(decode_outputs::<PartitionLengths>(job))
            {
                for (file, lengths) in accepted.output.files.iter().zip(lengths?) {
                    let mut end = 0;
                    for (partition, length) in partitions.iter_mut().zip(lengths) {
                        partition.ranges[side].push(end..end + u64::from(length));
                        end += u64::from(length);
                    }
                    if end != file.content_length {
                        return Err(Error::internal(format!(
                            "the partitions of {:?} have {end} bytes",
                            file.path
                        )));
                    }
                    files[side].push(file.clone());
                }
            }
        }
        Ok((files, partitions))
    }
}

#[cfg(test)]
mod tests {
    use stagedex_core::{ColumnType, Key, MemoryFiles};

    use super::*;

    fn create_fragment(id: u32, row_count: u32, keys: std::ops::Range<u64>) -> Arc<Fragment> {
        Arc::new(Fragment {
            id,
            file: MemoryFiles::default().insert("data", &[]),
            row_count,
            column_bytes: vec![8 * u64::from(row_count); 2],
            deletions: None,
            key_range: Some((Key::Unsigned(keys.start), Key::Unsigned(keys.end - 1))),
            has_sorted_keys: false,
            derived_files: Vec::new(),
        })
    }

    /// The table has 2 billion rows, and the files of six hours of three groups a second.
    #[test]
    fn full_size_comparison_reads_each_fragment_once_in_any_order_of_keys() {
        const ALL_KEYS: std::ops::Range<u64> = 0..2_000_000_000;
        let mut schema = Schema::new("id");
        for name in ["id", "updated_at"] {
            schema.add_column(name, ColumnType::Arrow("UInt64".into()));
        }
        for is_ordered in [true, false] {
            let create_large_fragment = |id| {
                let start = u64::from(id) * 25_000;
                create_fragment(
                    id,
                    25_000,
                    if is_ordered {
                        start..start + 25_000
                    } else {
                        ALL_KEYS
                    },
                )
            };
            let source = Vec::from_iter((0..80_000).map(create_large_fragment));
            let written = (80_000..145_000).map(|id| create_fragment(id, 170, ALL_KEYS));
            let stored = Vec::from_iter(source.iter().cloned().chain(written));
            let plans =
                plan_shuffle(&Arc::new(schema.clone()), "updated_at", &source, &stored).unwrap();
            assert!(plans.iter().map(|it| &it.fragments).eq([&source, &stored]));
            let parameters: PartitionParameters =
                codec::decode(&plans[0].graph.parameters).unwrap();
            let tasks = Vec::from_iter(plans.iter().flat_map(|it| &it.graph.tasks));
            assert!(tasks.iter().all(|it| it.memory_bytes <= 400 << 20));
            let partition_count = parameters.partition_count as usize;
            assert!((1000..1200).contains(&partition_count), "{partition_count}");
            assert!(
                tasks.len() * partition_count <= 1_300_000,
                "{} tasks",
                tasks.len()
            );
        }
    }
}
