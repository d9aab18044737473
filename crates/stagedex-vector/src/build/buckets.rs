//! Buffers the copies of a shuffle task by the partition task that will read them.

use stagedex_core::{RowAddress, RowChecksum};
use stagedex_index::{KeyColumn, KeyColumnBuilder};

use super::exchange::Sections;
use super::record::{Chunk, RowLabels};

/// Divides the partitions, in order, into buckets of about equal weight in the sample.
pub struct BucketMap {
    /// The first bucket of each partition, and the number of buckets over which it is spread.
    /// It is empty if there is one bucket, so that a small build does not pay for a large model.
    spans: Vec<(u32, u32)>,
}

impl BucketMap {
    pub fn new(weights: &[f32], bucket_count: u32) -> Self {
        if bucket_count == 1 {
            return Self { spans: Vec::new() };
        }
        let total: f64 = weights.iter().copied().map(f64::from).sum();
        let mut end = 0.0;
        let get_span = |&weight: &f32| {
            let width = f64::from(weight) / total * f64::from(bucket_count);
            end += width;
            let count = (width.round() as u32).clamp(1, bucket_count);
            let first = (end - (width + f64::from(count)) / 2.0).round() as u32;
            (first.min(bucket_count - count), count)
        };
        Self {
            spans: weights.iter().map(get_span).collect(),
        }
    }

    #[inline]
    pub fn has_several_buckets(&self, partition: u32) -> bool {
        let span = self.spans.get(partition as usize);
        span.is_some_and(|&(_, count)| count > 1)
    }

    #[inline]
    fn find_bucket(&self, partition: u32, address: RowAddress) -> usize {
        // The lists of outliers follow the partitions, and each joins the bucket of an arbitrary one.
        let index = partition as usize;
        let get_outlier_span = || {
            self.spans
                .get((index * 7919).checked_rem(self.spans.len())?)
        };
        let (first, count) = *self
            .spans
            .get(index)
            .or_else(get_outlier_span)
            .unwrap_or(&(0, 1));
        let hash = RowChecksum::from(address).hash_sum >> 32;
        first as usize + ((hash * u64::from(count)) >> 32) as usize
    }
}

#[derive(Default)]
struct Bucket {
    records: Vec<u8>,
    labels: RowLabels,
    keys: KeyColumnBuilder,
}

pub struct Buckets {
    map: BucketMap,
    buckets: Vec<Bucket>,
    /// The expected size of one bucket's copies, which avoids most reallocation.
    bucket_capacity: usize,
}

impl Buckets {
    /// `weights` are those of the partitions, and `buffer_bytes` is the expected size of all copies.
    pub fn new(weights: &[f32], bucket_count: u32, buffer_bytes: usize) -> Self {
        Self {
            map: BucketMap::new(weights, bucket_count),
            buckets: (0..bucket_count).map(|_| Bucket::default()).collect(),
            bucket_capacity: buffer_bytes * 5 / 4 / bucket_count as usize,
        }
    }

    /// Adds a copy under `centroid` of the row at `address`, whose key is at `key_index` of `keys`.
    #[inline]
    pub fn push_copy(
        &mut self,
        centroid: u32,
        copy: &[u8],
        address: RowAddress,
        keys: &KeyColumn,
        key_index: usize,
    ) {
        let bucket = &mut self.buckets[self.map.find_bucket(centroid, address)];
        if bucket.records.is_empty() {
            bucket.records.reserve(self.bucket_capacity);
        }
        bucket.records.extend_from_slice(copy);
        bucket.labels.push_row(address, centroid);
        bucket.keys.push_from_column(keys, key_index);
    }

    /// Empties the buckets.
    pub fn take_sections(&mut self) -> Sections {
        let encode_bucket = |bucket: Bucket| {
            if bucket.records.is_empty() {
                return Vec::new();
            }
            let chunk = Chunk {
                records: bucket.records.into(),
                labels: bucket.labels.encode(),
                keys: bucket.keys.build(),
            };
            chunk.into_buffers()
        };
        self.buckets
            .iter_mut()
            .map(std::mem::take)
            .map(encode_bucket)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_partition_is_spread_over_its_share_of_buckets() {
        let map = BucketMap::new(&[1.0, 1.0, 1.0, 1.0, 8.0, 1.0, 1.0, 1.0, 1.0], 8);
        let expected = [
            (0, 1),
            (0, 1),
            (1, 1),
            (1, 1),
            (2, 4),
            (6, 1),
            (6, 1),
            (7, 1),
            (7, 1),
        ];
        assert_eq!(map.spans, expected);
    }
}
