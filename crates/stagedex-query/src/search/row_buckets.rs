//! Keeps the bucket of each row's scalar value in the order of a vector segment's files.
//!
//! A filtered search reads that one byte of each row, and the vectors of only the rows that may
//! match. See `journal/query-filters.md`.

use stagedex_core::{FileRef, IndexKind, Result, Segment};
use stagedex_vector::{FileProbes, PartitionFile, SelectedBuckets, VectorSegment};

use crate::cache::{Admission, CacheKey, compute_object_key};
use crate::context::Context;
use crate::mask::{BucketRange, RowMask};
use crate::snapshot::{compute_segment_key, count_file_bytes};

impl Context<'_> {
    /// Computes the buckets of the open files of the vector segments among `segments`, for each
    /// scalar segment among them that has all of their rows.
    pub fn warm_up_buckets(&self, segments: &[(&IndexKind, &Segment)]) -> Result<()> {
        let cache = &self.node.cache;
        let scalars = segments.iter().filter(|(kind, segment)| {
            matches!(kind, IndexKind::Scalar { .. })
                && self.has_ranks(count_file_bytes(&segment.files))
        });
        for (_, scalar) in scalars {
            let scalar_key = compute_segment_key(scalar);
            let vectors = segments.iter().filter(|(kind, vector)| {
                matches!(kind, IndexKind::Vector { .. }) && covers_rows(scalar, vector)
            });
            let missing = vectors
                .flat_map(|(_, vector)| &vector.files)
                .filter_map(|file| {
                    let key = get_buckets_key(scalar_key, file);
                    let is_missing = cache.find_object::<Vec<u8>>(key).is_none();
                    Some((
                        key,
                        is_missing.then(|| cache.find_open_file::<PartitionFile>(file))??,
                    ))
                });
            (self.node.bulk).for_each(&Vec::from_iter(missing), usize::MAX, |(key, file)| {
                let ranks =
                    self.load_ranks(scalar_key, scalar, self.get_files(Admission::Always))?;
                let compute = || {
                    Ok((
                        ranks.list_buckets(file.iterate_addresses()),
                        file.row_count() as u64,
                    ))
                };
                cache.get_object(*key, compute).map(drop)
            })?;
        }
        Ok(())
    }

    /// Returns what preselects the rows of `mask` in `probes` of `segment`, as far as it is warm.
    pub(super) fn select_buckets(
        &self,
        (segment, opened): (&Segment, &VectorSegment),
        probes: &[FileProbes],
        mask: &RowMask,
    ) -> Option<SelectedBuckets> {
        let mut ranges = mask.bucket_ranges.iter().flatten();
        let range = ranges.find(|range| covers_rows(&range.segment, segment))?;
        let mut files = vec![None; opened.partition_files().len()];
        let first_index = segment.files.len() - files.len();
        for index in probes.iter().map(|probes| probes.file_index as usize) {
            let key = get_buckets_key(range.segment_key, segment.files.get(index)?);
            *files.get_mut(index.checked_sub(first_index)?)? = self.node.cache.find_object(key);
        }
        let buckets = range.buckets.clone();
        Some(SelectedBuckets { files, buckets })
    }

    pub(super) fn is_largest_vector_segment_preselected(&self, ranges: &[BucketRange]) -> bool {
        let views = self.snapshot.indexes.iter();
        let views = views.filter(|view| matches!(view.index.spec.kind, IndexKind::Vector { .. }));
        let mut largest =
            views.filter_map(|view| Some(&view.index.segments[view.segments.first()?.position]));
        largest.any(|entry| {
            ranges
                .iter()
                .any(|range| covers_rows(&range.segment, &entry.segment))
        })
    }
}

/// Whether each live row of `vector` is in `scalar`, in any version that has both.
fn covers_rows(scalar: &Segment, vector: &Segment) -> bool {
    vector.fragment_ids.is_subset(&scalar.fragment_ids)
}

fn get_buckets_key(scalar_key: CacheKey, partition_file: &FileRef) -> CacheKey {
    compute_object_key(("buckets", scalar_key, partition_file))
}
