//! Where a segment stores the lists of each centroid, and the record of each row.

use std::ops::Range;

use bytemuck::{cast_slice, pod_collect_to_vec};
use bytes::Bytes;
use roaring::RoaringBitmap;
use stagedex_core::{Error, FileRef, FileSource, Result, Segment, codec, prefetch_offset};

use crate::file_references::FileReferences;
use crate::list::List;
use crate::row_map::{AddressMap, RecordFileIndex, RowMap};
use crate::segment_files::{DIRECTORY_FILE_INDEX, FIRST_PARTITION_FILE_INDEX};

pub const MAX_PARTITION_COUNT: u32 = 1 << 20;

// See `ResidentFile` for the alignment.
#[repr(align(64))]
pub struct Directory {
    /// Sorted by centroid.
    pub lists: Vec<List>,
    pub rows: RowMap,
    pub addresses: AddressMap,
    pub record_files: RecordFileIndex,
    pub file_references: FileReferences,
    /// See [`crate::SegmentMetadata::marked_row_count`].
    pub marked_rows: RoaringBitmap,
    pub leaf_count: u64,
    /// The first list of each bucket of centroids, followed by the list count.
    bucket_starts: Vec<u32>,
    /// A centroid's bucket is `centroid >> bucket_shift`, so that few lists need few buckets.
    bucket_shift: u32,
}

impl Directory {
    /// Returns the chunks of a directory file. `lists` are sorted by centroid.
    pub fn encode(rows: &RowMap, lists: &[List], marked_rows: &RoaringBitmap) -> Vec<Bytes> {
        let lists = codec::encode(&(rows, Bytes::copy_from_slice(cast_slice(lists))));
        let marks = (!marked_rows.is_empty()).then(|| codec::encode(marked_rows));
        [lists].into_iter().chain(marks).collect()
    }

    /// Returns the directory with its size in memory.
    pub fn load(file: &FileRef, files: &dyn FileSource) -> Result<(Self, u64)> {
        let directory = Self::parse(&files.read_file(file)?);
        let directory =
            directory.ok_or_else(|| Error::damaged_file(&file.path, "it is not a directory"))?;
        let size_bytes = size_of_val(&directory.lists[..])
            + size_of_val(&directory.bucket_starts[..])
            + size_of_val(&directory.rows.spans[..])
            + directory.marked_rows.serialized_size()
            + directory.record_files.heap_bytes()
            + directory.rows.heap_bytes();
        Ok((directory, size_bytes as u64))
    }

    fn parse(content: &[u8]) -> Option<Self> {
        let ((rows, lists), marks): ((RowMap, Bytes), _) = codec::decode_prefix(content).ok()?;
        let marked_rows = match marks {
            [] => RoaringBitmap::new(),
            marks => codec::decode(marks).ok()?,
        };
        let lists: Vec<List> = pod_collect_to_vec(&lists);
        if !lists.is_sorted_by_key(|list| list.centroid)
            || lists.iter().any(|list| list.row_count == 0)
        {
            return None;
        }
        // Most buckets of a small segment are empty, so most lookups read none of its lists.
        let last_centroid = lists.last().map_or(0, |last| last.centroid as usize);
        let bucket_shift = (last_centroid / (8 * lists.len() + 1)).max(1).ilog2();
        let mut bucket_starts = vec![0; (last_centroid >> bucket_shift) + 2];
        for list in &lists {
            bucket_starts[(list.centroid >> bucket_shift) as usize + 1] += 1;
        }
        for bucket in 1..bucket_starts.len() {
            bucket_starts[bucket] += bucket_starts[bucket - 1];
        }
        Some(Self {
            leaf_count: lists
                .iter()
                .map(|list| u64::from(list.count_leaves()))
                .sum(),
            addresses: AddressMap::new(rows.spans.clone()),
            file_references: FileReferences::default(),
            record_files: RecordFileIndex::new(&rows.files),
            lists,
            rows,
            marked_rows,
            bucket_starts,
            bucket_shift,
        })
    }

    /// Passes the lists of each of `centroids` to `visit`. It goes over them three times, so that their
    /// cache misses overlap.
    #[inline]
    pub fn visit_lists<'a>(&'a self, centroids: &[u32], mut visit: impl FnMut(&'a List)) {
        let get_bucket = |centroid: u32| (centroid >> self.bucket_shift) as usize;
        let find_range = |centroid: u32| match self.bucket_starts.get(get_bucket(centroid)..) {
            Some(&[start, end, ..]) => start as usize..end as usize,
            _ => 0..0,
        };
        for &centroid in centroids {
            prefetch_offset(&self.bucket_starts, get_bucket(centroid));
        }
        for &centroid in centroids {
            prefetch_offset(&self.lists, find_range(centroid).start);
        }
        for &centroid in centroids {
            let lists = self.lists[find_range(centroid)].iter();
            lists
                .filter(|list| list.centroid == centroid)
                .for_each(&mut visit);
        }
    }

    /// Returns the lists of outliers, for a model with `partition_count` partitions.
    pub fn get_outlier_lists(&self, partition_count: usize) -> &[List] {
        &self.lists[self
            .lists
            .partition_point(|list| (list.centroid as usize) < partition_count)..]
    }

    /// Returns the positions of the partition files in the files of `segment`. Fails unless this is
    /// a directory of that many files, for a model with `centroid_count` centroids.
    pub fn locate_partition_files(
        &self,
        segment: &Segment,
        centroid_count: usize,
    ) -> Result<Range<usize>> {
        let end = segment.files.len().saturating_sub(self.rows.files.len());
        let is_in_model = self
            .lists
            .last()
            .is_none_or(|last| (last.centroid as usize) < centroid_count);
        if end < FIRST_PARTITION_FILE_INDEX || !is_in_model {
            return Err(create_directory_error(segment));
        }
        Ok(FIRST_PARTITION_FILE_INDEX..end)
    }
}

#[cold]
pub fn create_directory_error(segment: &Segment) -> Error {
    Error::damaged_file(
        &segment.files[DIRECTORY_FILE_INDEX].path,
        "it is not this segment's directory",
    )
}

#[cold]
pub fn create_file_error(file: &FileRef) -> Error {
    Error::damaged_file(&file.path, "it does not fit its segment")
}
