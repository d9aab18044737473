//! Assigns and encodes a range of the table.
//!
//! A shuffle task writes the record files of its rows, which are final, and sends the rows' copies to
//! the partition tasks.

use bytes::Bytes;
use stagedex_core::{Result, RowAddress, RowChecksum, TaskOutput};
use stagedex_index::{KeyColumnBuilder, RowBatch};

use super::assign::Assigner;
use super::buckets::Buckets;
use super::exchange::RowFileWriter;
use super::neighbor_filter::RowTile;
use super::neighbors::NeighborSearch;
use super::partition::MAX_FILE_BYTES;
use super::record::{RowLabels, get_copy_bytes};
use super::refine_scan::RefineScan;
use super::report::ShuffleReport;
use super::row_encoder::{EncodedRow, RowEncoder};
use super::step::Step;
use crate::kernels::QuantizedRows;
use crate::matrix::Matrix;
use crate::model::VectorModel;
use crate::refine_file::{RefineCode, get_refine_bytes};
use crate::row_map::{FileRows, RowSpan};
use crate::row_record::get_record_bytes;
use crate::segment_files::{RECORD_FILE_PREFIX, RECORD_HEADER_BYTES};
use crate::simd::prefetch;
use crate::transform::{MAX_NORM, ZEROS};

/// The rows that are assigned at once, if the centroids fit in the cache.
const SMALL_BLOCK_ROW_COUNT: usize = 2048;
const MAX_SMALL_BLOCK_BYTES: usize = 4 << 20;
/// The rows whose full vectors are held at once.
const TILE_ROW_COUNT: usize = 8;

/// Returns the number of rows that are assigned at once. Each block reads all int8 centroids from
/// memory, so the blocks of a large model have half of their size.
fn get_block_row_count(model: &VectorModel) -> usize {
    let vector_bytes = model.shape.get_code_dimension() * size_of::<f32>();
    let centroid_bytes = model.partition_count() * model.shape.get_routing_dimension();
    let small_row_count = SMALL_BLOCK_ROW_COUNT.min(MAX_SMALL_BLOCK_BYTES / vector_bytes);
    small_row_count.max(centroid_bytes / 2 / vector_bytes)
}

/// Rows that are not assigned yet.
#[derive(Default)]
struct Block {
    /// In the code space.
    vectors: Vec<f32>,
    routing_rows: QuantizedRows,
    /// The last few rows, in the model's space, and their squared norms.
    tile: Vec<f32>,
    squared_norms: Vec<f32>,
    /// Empty if the model has no projection.
    refine_records: Vec<u8>,
    /// The number and the address of each row.
    rows: Vec<(u32, RowAddress)>,
    keys: KeyColumnBuilder,
}

/// The content of the next record file.
#[derive(Default)]
struct Records {
    content: Vec<u8>,
    rows: Vec<u32>,
    keys: KeyColumnBuilder,
}

struct Shuffler<'a> {
    step: Step<'a>,
    model: &'a VectorModel,
    assigner: Assigner<'a>,
    encoder: RowEncoder<'a>,
    neighbor_search: Option<NeighborSearch<'a>>,
    block: Block,
    block_row_count: usize,
    buckets: Buckets,
    records: Records,
    /// The expected number of rows between two flushes.
    buffer_row_count: usize,
    buffered_bytes: u64,
    writer: RowFileWriter,
    report: ShuffleReport,
    /// The index of the span of the latest row.
    span_index: usize,
    /// The rows that get no copy.
    excluded_rows: RowChecksum,
}

/// The output's first file is a [`ShuffleReport`].
pub fn shuffle_rows(step: Step<'_>) -> Result<TaskOutput> {
    let (plan, model) = (step.plan, &step.open_model()?);
    let (mut shuffler, transform) = (Shuffler::new(step, model)?, &model.header.transform);
    let mut refine_scan = RefineScan::new(step, true);
    if model.shape.is_projected {
        refine_scan.scan_rows(step.slices, &[&plan.key_column], |batch, records| {
            shuffler.add_batch(batch, |row, vectors| {
                records.get(row + TILE_ROW_COUNT).inspect(|it| prefetch(it));
                RefineCode::decode(records[row], transform)?.append_vector(&model.origin, vectors);
                Some(records[row])
            })
        })?;
    } else {
        let columns = [plan.key_column.as_str(), &plan.column];
        step.context
            .rows()
            .scan_rows(step.slices, &columns, &mut |batch| {
                let column = crate::vectors::VectorColumn::new(&batch.columns[1], plan.metric)?;
                shuffler.add_batch(&batch, |row, vectors| {
                    transform.append_row(model.kernels, column.get_vector(row)?, vectors);
                    Some(&[])
                })
            })?;
    }
    shuffler.encode_block()?;
    shuffler.flush_buffers()?;
    let Shuffler {
        mut report,
        writer,
        neighbor_search,
        excluded_rows,
        ..
    } = shuffler;
    report.neighbors = neighbor_search
        .map(NeighborSearch::finish)
        .unwrap_or_default();
    let mut output = writer.into_output(excluded_rows);
    output.files.insert(0, report.write(step)?);
    output.files.extend(report.record_files);
    output.derived_files = refine_scan.written_files.unwrap_or_default();
    Ok(output)
}

/// The transform may have shortened a vector with a larger `squared_norm`.
#[inline]
pub fn is_encodable(squared_norm: f32) -> bool {
    squared_norm < (MAX_NORM / 2.0).powi(2)
}

/// Appends `vectors`, which are in the model's space, in the code space and in the routing space.
#[inline]
pub fn append_code_rows(
    model: &VectorModel,
    vectors: Matrix<'_>,
    code_vectors: &mut Vec<f32>,
    routing_rows: &mut QuantizedRows,
) {
    let start = code_vectors.len();
    match &model.projection {
        Some(projection) => projection.append_rows(vectors, code_vectors),
        None => code_vectors.extend_from_slice(vectors.values),
    }
    let center = &ZEROS[..model.shape.get_routing_dimension()];
    for vector in code_vectors[start..].chunks_exact(model.shape.get_code_dimension()) {
        routing_rows.push_row(model.kernels, &vector[..center.len()], center);
    }
}

impl<'a> Shuffler<'a> {
    fn new(step: Step<'a>, model: &'a VectorModel) -> Result<Self> {
        let (plan, shape, mut report) = (step.plan, model.shape, ShuffleReport::default());
        let (first_row, mut row_count) = (
            step.first_row - plan.shard_starts[step.range_index as usize],
            0,
        );
        for slice in step.slices.iter().filter(|slice| !slice.offsets.is_empty()) {
            report.rows.spans.push(RowSpan {
                first_row: first_row as u32 + row_count as u32,
                first_address: RowAddress::new(slice.fragment.id, slice.offsets.start),
                row_count: slice.offsets.len() as u32,
            });
            row_count += slice.offsets.len();
        }
        let copy_bytes = shape.get_copy_count() * get_copy_bytes(shape);
        let buffer_row_count =
            row_count.min(plan.batch_bytes as usize / (copy_bytes + get_record_bytes(shape)));
        let (block_row_count, mut block) = (get_block_row_count(model), Block::default());
        let reserved_count = block_row_count.min(row_count) + TILE_ROW_COUNT;
        block
            .vectors
            .reserve_exact(reserved_count * shape.get_code_dimension());
        block.refine_records.reserve_exact(
            usize::from(shape.is_projected) * reserved_count * get_refine_bytes(shape.dimension),
        );
        Ok(Self {
            step,
            model,
            assigner: Assigner::new(model),
            encoder: RowEncoder::new(model),
            neighbor_search: NeighborSearch::new(step, model, step.read_held_out_rows()?),
            block,
            block_row_count,
            buckets: Buckets::new(
                &model.header.partition_weights,
                plan.count_buckets(step.range_index),
                buffer_row_count * copy_bytes,
            ),
            records: Records::default(),
            buffer_row_count,
            buffered_bytes: 0,
            writer: RowFileWriter::default(),
            report,
            span_index: 0,
            excluded_rows: RowChecksum::default(),
        })
    }

    /// Rows arrive in the order of the spans.
    #[inline]
    fn find_row_number(&mut self, address: RowAddress) -> u32 {
        loop {
            let span = &self.report.rows.spans[self.span_index];
            let index = address.0.wrapping_sub(span.first_address.0);
            if index < span.row_count.into() {
                return span.first_row + index as u32;
            }
            self.span_index += 1;
        }
    }

    /// The first column of `batch` is the key. `append_vector` appends a row in the model's space and
    /// returns its refine record, or returns `None` if the row has no vector.
    fn add_batch<'b>(
        &mut self,
        batch: &RowBatch,
        append_vector: impl Fn(usize, &mut Vec<f32>) -> Option<&'b [u8]>,
    ) -> Result<()> {
        let mut keys = KeyColumnBuilder::default();
        keys.extend_from_array(&batch.columns[0])?;
        let (keys, shape) = (keys.build(), self.model.shape);
        self.buffered_bytes += ((1 + shape.get_copy_count()) * keys.as_bytes().len()) as u64;
        for (index, &address) in batch.addresses.iter().enumerate() {
            let start = self.block.tile.len();
            let Some(refine_record) = append_vector(index, &mut self.block.tile) else {
                self.excluded_rows += address.into();
                continue;
            };
            let vector = &self.block.tile[start..];
            let squared_norm = self.model.kernels.compute_dot(vector, vector);
            if !is_encodable(squared_norm) {
                self.block.tile.truncate(start);
                self.report.rows.unencoded_rows.push(address);
                self.excluded_rows += address.into();
                continue;
            }
            let (row, block) = (self.find_row_number(address), &mut self.block);
            block.refine_records.extend_from_slice(refine_record);
            block.squared_norms.push(squared_norm);
            block.rows.push((row, address));
            block.keys.push_from_column(&keys, index);
            if block.rows.len() == self.block_row_count {
                self.encode_block()?;
            } else if block.tile.len() == TILE_ROW_COUNT * shape.dimension {
                self.convert_tile();
            }
        }
        // Large keys must not accumulate in the block.
        if self.buffered_bytes > self.step.plan.batch_bytes {
            self.encode_block()?;
            self.flush_buffers()?;
        } else if self.records.content.len() >= MAX_FILE_BYTES {
            self.write_record_file()?;
        }
        self.step.context.report_progress()
    }

    /// Converts the block's last rows to the code space, and compares them with the calibration queries.
    fn convert_tile(&mut self) {
        let (model, block) = (self.model, &mut self.block);
        let vectors = Matrix::new(&block.tile, model.shape.dimension);
        append_code_rows(model, vectors, &mut block.vectors, &mut block.routing_rows);
        if let Some(search) = self
            .neighbor_search
            .as_mut()
            .filter(|_| !block.tile.is_empty())
        {
            let tile = RowTile {
                vectors,
                squared_norms: &block.squared_norms,
                routing_rows: &block.routing_rows,
            };
            search.add_rows(tile, &block.rows[block.rows.len() - vectors.row_count()..]);
        }
        block.tile.clear();
        block.squared_norms.clear();
    }

    /// Moves the block's rows to the records and to their buckets.
    fn encode_block(&mut self) -> Result<()> {
        if self.block.rows.is_empty() {
            return Ok(());
        }
        self.step.context.report_progress()?;
        self.convert_tile();
        let (shape, block, records) = (self.model.shape, &mut self.block, &mut self.records);
        let keys = std::mem::take(&mut block.keys).build();
        let vectors = Matrix::new(&block.vectors, shape.get_code_dimension());
        let mut refine_records = block
            .refine_records
            .chunks_exact(get_refine_bytes(shape.dimension));
        let create_row = |((vector, &(row, _)), partitions)| EncodedRow {
            row,
            partitions,
            vector,
            refine_record: refine_records.next(),
        };
        let rows = Vec::from_iter(
            vectors
                .rows()
                .zip(&block.rows)
                .zip(self.assigner.assign_rows(vectors, &block.routing_rows))
                .map(create_row),
        );
        if records.content.is_empty() {
            records.content.reserve(
                (self.buffer_row_count * get_record_bytes(shape)).min(MAX_FILE_BYTES) * 9 / 8,
            );
        }
        for start in (0..rows.len()).step_by(TILE_ROW_COUNT) {
            let tile = &rows[start..rows.len().min(start + TILE_ROW_COUNT)];
            self.encoder
                .encode_rows(tile, &mut records.content, |index, centroid, copy| {
                    self.buckets.push_copy(
                        centroid,
                        copy,
                        block.rows[start + index].1,
                        &keys,
                        start + index,
                    );
                    self.buffered_bytes += (copy.len() + RowLabels::ROW_MEMORY_BYTES) as u64;
                });
        }
        for (index, row) in rows.iter().enumerate() {
            records.rows.push(row.row);
            records.keys.push_from_column(&keys, index);
        }
        self.buffered_bytes +=
            (rows.len() * (get_record_bytes(shape) + 2 * size_of::<u32>())) as u64;
        block.vectors.clear();
        block.routing_rows.clear();
        block.refine_records.clear();
        block.rows.clear();
        Ok(())
    }

    fn write_record_file(&mut self) -> Result<()> {
        let Records {
            content,
            rows,
            keys,
        } = std::mem::take(&mut self.records);
        if rows.is_empty() {
            return Ok(());
        }
        let keys_offset = ((RECORD_HEADER_BYTES + content.len()) as u64).to_le_bytes();
        let chunks = vec![
            Bytes::copy_from_slice(&keys_offset),
            content.into(),
            keys.build().as_bytes().clone(),
        ];
        let name = format!("{RECORD_FILE_PREFIX}{}", self.report.record_files.len());
        self.report
            .record_files
            .push(self.step.context.write_file(&name, chunks)?);
        self.report.rows.files.push(FileRows::new(&rows));
        Ok(())
    }

    fn flush_buffers(&mut self) -> Result<()> {
        if std::mem::take(&mut self.buffered_bytes) == 0 {
            return Ok(());
        }
        self.write_record_file()?;
        self.writer
            .write_file(self.step, self.buckets.take_sections())
    }
}
