//! Where a segment stores the rows of each partition, and the segment's metadata.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of_mut, try_cast_slice};
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, FileRef, FileSource, Metric, Result, Segment, codec};

use crate::legacy::calibration::{Calibration, Format1Calibration, MIN_CALIBRATED_ROW_COUNT};
use crate::legacy::kernels::BLOCK_ROW_COUNT;
use crate::legacy::layout::Layout;

pub const MAX_PARTITION_COUNT: u32 = 1 << 20;

/// The positions in [`Segment::files`]. A segment without rows has no files.
pub const MODEL_FILE_INDEX: usize = 0;
pub const DIRECTORY_FILE_INDEX: usize = 1;
pub const FIRST_PARTITION_FILE_INDEX: usize = 2;

/// Consecutive rows of one partition in one file. A large partition has several lists.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct List {
    pub partition: u32,
    /// Counts partition files only.
    pub file: u32,
    pub first_row: u32,
    pub row_count: u32,
    /// The largest distance of a row from the centroid.
    pub max_radius: f32,
    /// 1 if all rows have the same codes, as copies of one vector do; otherwise 0.
    pub is_uniform: u32,
    /// A sublist is the list's rows in one block, and has a sub-centroid. A short list has none.
    pub first_sublist: u32,
    pub sublist_count: u32,
}

/// The size of a [`List`] of format 1, which lacked the last two fields.
const FORMAT_1_LIST_BYTES: usize = 24;
const SUBLIST_ROW_COUNT: u32 = BLOCK_ROW_COUNT as u32;

impl List {
    pub fn sublists(&self) -> Range<usize> {
        self.first_sublist as usize..self.first_sublist as usize + self.sublist_count as usize
    }

    pub fn rows(&self) -> Range<u32> {
        self.first_row..self.first_row + self.row_count
    }

    pub fn count_blocks(&self) -> u32 {
        self.find_sublist(self.rows().end - 1) + 1
    }

    /// Returns the index, within the list, of the sublist that has `row`.
    #[inline]
    pub fn find_sublist(&self, row: u32) -> u32 {
        row / SUBLIST_ROW_COUNT - self.first_row / SUBLIST_ROW_COUNT
    }

    #[inline]
    pub fn get_sublist_rows(&self, index: u32) -> Range<u32> {
        let start = (self.first_row / SUBLIST_ROW_COUNT + index) * SUBLIST_ROW_COUNT;
        let end = start.saturating_add(SUBLIST_ROW_COUNT);
        start.max(self.first_row)..end.min(self.rows().end)
    }
}

// See `PartitionFile` for the alignment.
#[repr(align(64))]
pub struct Directory {
    /// Sorted by partition.
    pub lists: Vec<List>,
    pub row_count: u64,
    /// The largest radius of a list. One that overflowed counts as `f32::MAX`.
    pub max_radius: f32,
    /// One for each partition file. Use one only through [`Layout::match_shape`].
    pub layouts: Vec<Layout>,
    /// The first list of each bucket of partitions, followed by the list count.
    bucket_starts: Vec<u32>,
    /// A partition's bucket is `partition >> bucket_shift`, so that few lists need few buckets.
    bucket_shift: u32,
    /// Has the bit of each partition with a list, modulo the number of bits, which is a power of two.
    /// A small segment lacks most partitions, and this tells so with a predictable branch.
    partition_bits: Vec<u64>,
}

impl Directory {
    pub fn new(layouts: Vec<Layout>, mut lists: Vec<List>) -> Self {
        lists.sort_by_key(|list| list.partition);
        let last_partition = lists.last().map_or(0, |last| last.partition as usize);
        let bucket_shift = (last_partition / (2 * lists.len() + 1)).max(1).ilog2();
        let mut bucket_starts = vec![0; (last_partition >> bucket_shift) + 2];
        for list in &lists {
            bucket_starts[(list.partition >> bucket_shift) as usize + 1] += 1;
        }
        for bucket in 1..bucket_starts.len() {
            bucket_starts[bucket] += bucket_starts[bucket - 1];
        }
        let word_count = lists.len().min(last_partition / 64 + 1).next_power_of_two();
        let mut partition_bits = vec![0; word_count];
        for list in &lists {
            partition_bits[list.partition as usize / 64 % word_count] |= 1 << (list.partition % 64);
        }
        Self {
            row_count: lists.iter().map(|list| u64::from(list.row_count)).sum(),
            max_radius: lists
                .iter()
                .map(|list| list.max_radius.min(f32::MAX))
                .fold(0.0, f32::max),
            lists,
            layouts,
            bucket_starts,
            bucket_shift,
            partition_bits,
        }
    }

    pub fn open(file: &FileRef, files: &dyn FileSource) -> Result<Self> {
        let content = files.read_file(file)?;
        let parts = match file.format_version {
            1 => parse_format_1(&content),
            _ => parse_directory(&content),
        };
        let is_valid = |(layouts, lists): &(Vec<Layout>, Vec<List>)| {
            lists.iter().all(|list| {
                layouts.get(list.file as usize).is_some_and(|layout| {
                    list.partition < MAX_PARTITION_COUNT
                        && (1..=layout.row_count.saturating_sub(list.first_row))
                            .contains(&list.row_count)
                        && [0, list.count_blocks()].contains(&list.sublist_count)
                        && list.sublists().end <= layout.sublist_count as usize
                })
            })
        };
        let create_error = || Error::damaged_file(&file.path, "it is not a directory");
        let (layouts, lists) = parts.filter(is_valid).ok_or_else(create_error)?;
        Ok(Self::new(layouts, lists))
    }

    /// Returns `false` for most partitions without a list.
    #[inline]
    pub fn may_have_partition(&self, partition: u32) -> bool {
        let index = (partition as usize / 64) & (self.partition_bits.len() - 1);
        self.partition_bits[index] >> (partition % 64) & 1 != 0
    }

    /// Returns the positions in `self.lists` of the lists of `partition`.
    #[inline]
    pub fn find_list_indexes(&self, partition: u32) -> impl Iterator<Item = u32> {
        let bucket = match self
            .bucket_starts
            .get((partition >> self.bucket_shift) as usize..)
        {
            Some(&[start, end, ..]) => start..end,
            _ => 0..0,
        };
        bucket.filter(move |&index| {
            self.bucket_shift == 0 || self.lists[index as usize].partition == partition
        })
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.lists[..])
            + size_of_val(&self.layouts[..])
            + size_of_val(&self.bucket_starts[..])
            + size_of_val(&self.partition_bits[..])
    }
}

fn parse_directory(content: &[u8]) -> Option<(Vec<Layout>, Vec<List>)> {
    let (&file_count, content) = content.split_first_chunk()?;
    let layout_bytes = u32::from_le_bytes(file_count) as usize * size_of::<Layout>();
    let (layouts, lists) = content.split_at_checked(layout_bytes)?;
    Some((
        try_cast_slice(layouts).ok()?.to_vec(),
        try_cast_slice(lists).ok()?.to_vec(),
    ))
}

/// Format 1 has only lists, from which the layouts follow.
fn parse_format_1(content: &[u8]) -> Option<(Vec<Layout>, Vec<List>)> {
    let (entries, []) = content.as_chunks::<FORMAT_1_LIST_BYTES>() else {
        return None;
    };
    let (mut lists, mut row_counts) = (vec![List::zeroed(); entries.len()], vec![0; entries.len()]);
    for (list, entry) in lists.iter_mut().zip(entries) {
        bytes_of_mut(list)[..entry.len()].copy_from_slice(entry);
        let row_count = row_counts.get_mut(list.file as usize)?;
        *row_count = list.first_row.checked_add(list.row_count)?.max(*row_count);
    }
    row_counts.truncate(lists.iter().map(|list| list.file as usize + 1).max()?);
    Some((
        row_counts.into_iter().map(Layout::for_format_1).collect(),
        lists,
    ))
}

/// Precedes the metadata of format 2. That of format 1 starts with a dimension of at most two bytes.
const METADATA_PREFIX: [u8; 2] = [0xFF; 2];

/// The content of [`Segment::metadata`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SegmentMetadata {
    /// Zero if the table had no schema.
    pub dimension: usize,
    pub metric: Metric,
    pub partition_count: usize,
    /// The number of vectors that the model was trained for.
    pub model_row_count: u64,
    /// The number of indexed vectors. Format 1 did not store it.
    pub row_count: Option<u64>,
    /// If the model has a projection, the id of the column whose refine files a search reads.
    pub refine_column_id: Option<u32>,
    pub calibration: Calibration,
    /// Build logs hold the other fields in a positional encoding, so this is encoded apart from them.
    #[serde(skip)]
    pub query_statistics: QueryStatistics,
}

/// What the searches for the held-out rows showed. Releases before 0.4.0 did not store it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct QueryStatistics {
    /// The median squared distance of the last hit, or zero if it is unknown.
    pub hit_distance: f32,
    /// Whether the codes did not decide the hits of several searches.
    pub has_undecided_queries: bool,
    /// The median error of the projected distance of a hit whose tail is aligned with the query's, or
    /// zero if such hits are rare.
    pub tail_error: f32,
}

impl SegmentMetadata {
    /// Returns whether the segment is projected, and too small for a reliable
    /// [`QueryStatistics::tail_error`], which misses families that span segments. The tail of any row may
    /// then be aligned with a query's.
    pub(crate) fn has_unmeasured_tails(&self) -> bool {
        self.refine_column_id.is_some()
            && self.calibration.recall.is_none()
            && self
                .row_count
                .is_some_and(|count| count < MIN_CALIBRATED_ROW_COUNT)
    }

    pub fn decode(segment: &Segment) -> Result<Self> {
        if let Some(content) = segment.metadata.strip_prefix(&METADATA_PREFIX) {
            return Ok(Self {
                query_statistics: codec::decode_stored(content)?,
                ..codec::decode_stored(content)?
            });
        }
        let (dimension, metric, partition_count, model_row_count, calibration) =
            codec::decode(&segment.metadata)?;
        Ok(Self {
            dimension,
            metric,
            partition_count,
            model_row_count,
            row_count: None,
            refine_column_id: None,
            calibration: Format1Calibration::convert_calibration(calibration, metric),
            query_statistics: QueryStatistics::default(),
        })
    }
}
