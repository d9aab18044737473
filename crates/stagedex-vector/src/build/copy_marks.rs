//! Marks the rows whose 8-bit code another row of the build also has, in any shard.
//!
//! A partition task compares the rows of its bucket. All shards have the same buckets, so one more task
//! compares a section of a bucket across them. A row may be marked without having a copy.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice};
use bytes::{Buf, Bytes};
use roaring::RoaringBitmap;
use stagedex_core::{FileRef, Result, TaskOutput, codec};

use super::buckets::BucketMap;
use super::exchange::{encode_sections, read_file_sections};
use super::plan::Plan;
use super::shuffled_rows::RowPosition;
use super::step::{Step, create_output};
use crate::list::EXTRA_COPY_BIT;
use crate::model::VectorModel;

/// The position of the file of [`CodeHashes::finish`] in the output of a partition task.
pub const HASH_FILE_INDEX: usize = 2;
pub const HASH_BYTES: u64 = size_of::<HashedRow>() as u64;
/// About one unique row in this many passes the filter of [`visit_equal_rows`].
const FILTER_BITS_PER_ROW: usize = 16;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct HashedRow {
    code_hash: u32,
    /// The low bits suffice, because the partitions of a bucket are consecutive.
    partition: u16,
    row: u32,
}

impl HashedRow {
    #[inline]
    fn get_key(self) -> u64 {
        u64::from(self.partition) << 32 | u64::from(self.code_hash)
    }
}

/// Returns the expected size of the hashes of one shard's bucket.
pub fn estimate_hash_bytes(plan: &Plan) -> u64 {
    let copy_bytes = plan.shard_bytes.iter().sum::<u64>() / plan.row_count.max(1);
    let max_shard_bytes = plan.shard_bytes.iter().copied().fold(0, u64::max);
    plan.task_bytes.min(max_shard_bytes) / copy_bytes.max(1) * HASH_BYTES
}

/// Returns the number of tasks that compare one bucket across the shards. It is 0 if none is needed.
pub fn count_hash_sections(plan: &Plan) -> u32 {
    let shard_count = plan.shard_bytes.iter().filter(|&&it| it > 0).count() as u64;
    if plan.base.is_some() || shard_count < 2 {
        return 0;
    }
    // If all rows are copies, sorting them takes 1.6 times the memory of their hashes.
    (shard_count * estimate_hash_bytes(plan))
        .div_ceil((plan.task_bytes / 2).max(1))
        .max(1) as u32
}

/// Passes each group of two or more equal rows to `visit`, as their keys, indexes into `parts`, and
/// row numbers.
fn visit_equal_rows(parts: &[&[HashedRow]], visit: impl FnMut(&[(u64, u32, u32)])) {
    let row_count: usize = parts.iter().map(|part| part.len()).sum();
    // Sorting all rows takes several times as long as these two passes. Each element has the bits of
    // the hashes that occur, and of those that occur again.
    let mut filter = vec![[0u32; 2]; (row_count * FILTER_BITS_PER_ROW).div_ceil(32)];
    let word_count = filter.len() as u64;
    let locate_bit = |row: &HashedRow| {
        let word = (u64::from(row.code_hash) * word_count) >> 32;
        (word as usize, 1 << (row.code_hash % 32))
    };
    for (word, bit) in parts.iter().copied().flatten().map(locate_bit) {
        let [seen, repeated] = &mut filter[word];
        *repeated |= *seen & bit;
        *seen |= bit;
    }
    let mut candidates = Vec::new();
    for (part, index) in parts.iter().zip(0..) {
        let rows = part.iter().filter(|row| {
            let (word, bit) = locate_bit(row);
            filter[word][1] & bit != 0
        });
        candidates.extend(rows.map(|row| (row.get_key(), index, row.row)));
    }
    candidates.sort_unstable();
    let groups = candidates.chunk_by(|a, b| a.0 == b.0);
    groups.filter(|group| group.len() > 1).for_each(visit);
}

/// The rows of one partition task.
pub struct CodeHashes {
    buckets: BucketMap,
    rows: Vec<HashedRow>,
    marked_rows: RoaringBitmap,
}

impl CodeHashes {
    /// Returns `None` for a segment that reuses a model. Other builds have rows of that model too.
    pub fn new(step: Step<'_>, model: &VectorModel) -> Option<Self> {
        step.plan.base.is_none().then(|| Self {
            buckets: BucketMap::new(
                &model.header.partition_weights,
                step.plan.count_buckets(step.range_index),
            ),
            rows: Vec::new(),
            marked_rows: RoaringBitmap::new(),
        })
    }

    pub fn add_rows(&mut self, positions: &[RowPosition]) {
        for position in positions {
            if position.row_word & EXTRA_COPY_BIT != 0 {
                continue;
            }
            // No task has all rows of such a partition.
            if self.buckets.has_several_buckets(position.partition) {
                self.marked_rows.insert(position.row_word);
            } else {
                self.rows.push(HashedRow {
                    code_hash: position.code_hash,
                    partition: position.partition as u16,
                    row: position.row_word,
                });
            }
        }
    }

    /// Returns the marked rows and, if the build has several shards, a file with one row for each code.
    pub fn finish(mut self, step: Step<'_>) -> Result<(RoaringBitmap, Option<FileRef>)> {
        let mut omitted_rows = RoaringBitmap::new();
        visit_equal_rows(&[&self.rows], |group| {
            self.marked_rows.extend(group.iter().map(|it| it.2));
            omitted_rows.extend(group[1..].iter().map(|it| it.2));
        });
        let section_count = count_hash_sections(step.plan);
        if section_count == 0 {
            return Ok((self.marked_rows, None));
        }
        // A section is the index of the shard, and its rows.
        let mut sections = vec![step.range_index.to_le_bytes().to_vec(); section_count as usize];
        for row in self.rows.iter().filter(|it| !omitted_rows.contains(it.row)) {
            // The lowest bits select a bit of the filter.
            let section = row.code_hash / u32::BITS % section_count;
            sections[section as usize].extend_from_slice(bytes_of(row));
        }
        let sections = sections.into_iter().map(|it| vec![Bytes::from(it)]);
        let chunks = encode_sections(sections.collect());
        let file = step.context.write_intermediate_file("hashes", chunks)?;
        Ok((self.marked_rows, Some(file)))
    }
}

/// Compares `section` of the inputs, which are the partition tasks of one bucket. The output's file has a
/// section with the marked rows of each shard.
pub fn mark_copies(step: Step<'_>, section: u32) -> Result<TaskOutput> {
    let files = Vec::from_iter(step.inputs.iter().map(|it| &it.files[HASH_FILE_INDEX]));
    let (mut shards, mut contents) = (Vec::new(), Vec::new());
    read_file_sections(step, &files, section..section + 1, u64::MAX, |mut batch| {
        for mut content in batch.swap_remove(0) {
            shards.push(content.get_u32_le());
            contents.push(content);
        }
        Ok(())
    })?;
    let parts = Vec::from_iter(contents.iter().map(|content| cast_slice(content)));
    let mut marked_rows = vec![RoaringBitmap::new(); step.plan.shard_bytes.len()];
    visit_equal_rows(&parts, |group| {
        for &(_, part, row) in group {
            marked_rows[shards[part as usize] as usize].insert(row);
        }
    });
    write_marks(step, &marked_rows)
}

/// Unites the marks of the inputs.
pub fn merge_marks(step: Step<'_>) -> Result<TaskOutput> {
    let mut marked_rows = vec![RoaringBitmap::new(); step.plan.shard_bytes.len()];
    read_marks(step, step.inputs, 0, &mut marked_rows)?;
    write_marks(step, &marked_rows)
}

fn write_marks(step: Step<'_>, marked_rows: &[RoaringBitmap]) -> Result<TaskOutput> {
    let sections = marked_rows
        .iter()
        .map(|rows| Vec::from_iter((!rows.is_empty()).then(|| codec::encode(rows))));
    let chunks = encode_sections(sections.collect());
    let file = step.context.write_intermediate_file("marks", chunks)?;
    Ok(create_output(file))
}

/// Adds the marks of `outputs` to `marked_rows`, which are those of the shards from `first_shard` on.
pub fn read_marks(
    step: Step<'_>,
    outputs: &[Arc<TaskOutput>],
    first_shard: u32,
    marked_rows: &mut [RoaringBitmap],
) -> Result<()> {
    let files = Vec::from_iter(outputs.iter().map(|it| &it.files[0]));
    let sections = first_shard..first_shard + marked_rows.len() as u32;
    read_file_sections(step, &files, sections, step.plan.window_bytes, |batch| {
        for (rows, contents) in marked_rows.iter_mut().zip(batch) {
            for content in contents {
                *rows |= codec::decode::<RoaringBitmap>(&content)?;
            }
        }
        Ok(())
    })
}
