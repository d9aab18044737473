//! Assigns and encodes a range of the table, and writes it with one section for each bucket.

use stagedex_core::{Result, RowAddress, RowChecksum, TaskOutput};
use stagedex_index::{KeyColumnBuilder, RowBatch};

use super::assign::Assigner;
use super::exchange::encode_sections;
use super::record::{Chunk, RecordEncoder, get_record_bytes};
use super::step::Step;
use crate::matrix::Matrix;
use crate::model::VectorModel;
use crate::simd::prefetch;
use crate::vectors::VectorColumn;

/// The most rows that are assigned at once. More rows give each group fuller matrix tiles.
const MAX_BLOCK_ROW_COUNT: usize = 2048;
const MAX_BLOCK_BYTES: usize = 4 << 20;
/// The size of the centroids whose loads are in flight during encoding.
const PREFETCH_BYTES: usize = 1024;

/// Divides the partitions, in order, into buckets of about equal weight in the sample.
struct BucketMap {
    /// The first bucket of each partition, and the number of buckets over which it is spread.
    spans: Vec<(u32, u32)>,
}

impl BucketMap {
    fn new(weights: &[f32], bucket_count: u32) -> Self {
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
    fn find_bucket(&self, partition: u32, address: RowAddress) -> usize {
        let (first, count) = self.spans[partition as usize];
        let hash = RowChecksum::from(address).hash_sum >> 32;
        first as usize + ((hash * u64::from(count)) >> 32) as usize
    }
}

#[derive(Default)]
struct Bucket {
    records: Vec<u8>,
    keys: KeyColumnBuilder,
}

struct Shuffler<'a> {
    step: Step<'a>,
    model: &'a VectorModel,
    assigner: Assigner<'a>,
    encoder: RecordEncoder<'a>,
    bucket_map: BucketMap,
    buckets: Vec<Bucket>,
    /// The expected size of one bucket's records, which avoids most reallocation.
    bucket_capacity: usize,
    buffered_bytes: u64,
    /// The transformed vectors of one block.
    vectors: Vec<f32>,
    output: TaskOutput,
}

pub fn shuffle_rows(step: Step<'_>) -> Result<TaskOutput> {
    let (plan, model) = (step.plan, &step.open_model()?);
    let row_count: usize = step.slices.iter().map(|slice| slice.offsets.len()).sum();
    let buffer_bytes =
        (row_count * get_record_bytes(plan.padded_dimension())).min(plan.batch_bytes as usize);
    let mut shuffler = Shuffler {
        step,
        model,
        assigner: Assigner::new(model),
        encoder: RecordEncoder::new(model),
        bucket_map: BucketMap::new(&model.header.partition_weights, plan.bucket_count),
        buckets: (0..plan.bucket_count).map(|_| Bucket::default()).collect(),
        bucket_capacity: buffer_bytes * 5 / 4 / plan.bucket_count as usize,
        buffered_bytes: 0,
        vectors: Vec::new(),
        output: TaskOutput::default(),
    };
    let columns = [plan.column.as_str(), &plan.key_column];
    step.context
        .rows()
        .scan_rows(step.slices, &columns, &mut |batch| {
            shuffler.add_batch(&batch)
        })?;
    shuffler.flush_buckets()?;
    Ok(shuffler.output)
}

impl Shuffler<'_> {
    fn add_batch(&mut self, batch: &RowBatch) -> Result<()> {
        let (plan, model) = (self.step.plan, self.model);
        let column = VectorColumn::new(&batch.columns[0], plan.metric)?;
        let mut keys = KeyColumnBuilder::default();
        keys.extend_from_array(&batch.columns[1])?;
        let keys = keys.build();
        self.buffered_bytes += keys.as_bytes().len() as u64;
        let mut rows = Vec::with_capacity(batch.addresses.len());
        for (row, &address) in batch.addresses.iter().enumerate() {
            match column.get_vector(row) {
                Some(vector) => rows.push((row, vector)),
                None => self.output.rows += address.into(),
            }
        }
        let prefetch_count = PREFETCH_BYTES.div_ceil(plan.get_vector_bytes() as usize);
        for block in
            rows.chunks(MAX_BLOCK_ROW_COUNT.min(MAX_BLOCK_BYTES / plan.get_vector_bytes() as usize))
        {
            self.step.context.report_progress()?;
            self.vectors.clear();
            for (_, vector) in block {
                model
                    .header
                    .transform
                    .append_row(model.kernels, vector, &mut self.vectors);
            }
            let vectors = Matrix::new(&self.vectors, plan.padded_dimension());
            let partitions = self.assigner.assign_rows(vectors);
            // In a loop of their own, the cache misses of the bucket map overlap.
            let find_bucket = |(&partition, &(row, _)): (&u32, &(usize, _))| {
                self.bucket_map.find_bucket(partition, batch.addresses[row])
            };
            let bucket_indexes: Vec<_> = partitions.iter().zip(block).map(find_bucket).collect();
            for (index, (&partition, &(row, _))) in partitions.iter().zip(block).enumerate() {
                if let Some(&upcoming) = partitions.get(index + prefetch_count) {
                    prefetch(model.centroids().get_row(upcoming as usize));
                }
                let vector = vectors.get_row(index);
                let address = batch.addresses[row];
                let bucket = &mut self.buckets[bucket_indexes[index]];
                if bucket.records.is_empty() {
                    bucket.records.reserve(self.bucket_capacity);
                }
                let record = self.encoder.encode_row(vector, partition, address);
                bucket.records.extend_from_slice(record);
                bucket.keys.push_from_column(&keys, row);
                self.buffered_bytes += record.len() as u64;
            }
        }
        if self.buffered_bytes > plan.batch_bytes {
            self.flush_buckets()?;
        }
        Ok(())
    }

    fn flush_buckets(&mut self) -> Result<()> {
        if std::mem::take(&mut self.buffered_bytes) == 0 {
            return Ok(());
        }
        let sections = self.buckets.iter_mut().map(std::mem::take).map(
            |Bucket { records, keys }| match records.is_empty() {
                true => Vec::new(),
                false => Chunk {
                    records: records.into(),
                    keys: keys.build(),
                }
                .into_buffers(),
            },
        );
        let name = format!("shuffle-{}", self.output.files.len());
        let chunks = encode_sections(sections.collect());
        let file = self.step.context.write_intermediate_file(&name, chunks)?;
        self.output.files.push(file);
        Ok(())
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
