//! Encodes assigned rows: a record for each, and a copy for each of its lists.

use bytemuck::{bytes_of, cast_slice, cast_slice_mut};
use stagedex_core::Metric;
use twox_hash::XxHash3_64;

use super::assign::RowPartitions;
use super::record::{CopyDetails, append_halves};
use crate::kernels::{RecordFactors, TileFormat};
use crate::list::{EXTRA_COPY_BIT, ListFormat};
use crate::matrix::Matrix;
use crate::model::VectorModel;
use crate::outlier_test::get_whitened_dimension;
use crate::refine_file::{CodeFactors, RefineCode};
use crate::row_record::{BandFactors, PARTITION_BYTES};
use crate::shape::Band;
use crate::simd::Kernels;

pub struct EncodedRow<'a> {
    pub row: u32,
    pub partitions: RowPartitions,
    /// In the code space.
    pub vector: &'a [f32],
    /// Present if the model has a projection.
    pub refine_record: Option<&'a [u8]>,
}

/// A row less one centroid.
#[derive(Clone, Copy)]
struct Residual<'a> {
    /// The row and the centroid in the code space.
    vector: &'a [f32],
    origin: &'a [f32],
    /// These two are of the whole residual, in the model's space.
    squared_norm: f32,
    radial_component: f32,
}

impl<'a> Residual<'a> {
    /// `full_vector` is the row in the model's space.
    #[inline]
    fn new(
        model: &'a VectorModel,
        vector: &'a [f32],
        full_vector: &[f32],
        centroid: usize,
        buffer: &'a mut Vec<f32>,
    ) -> Self {
        let mut radial_component = 0.0;
        if model.metric() == Metric::Dot {
            // Subtracting the vectors before multiplying them keeps a short residual precise.
            let mut values = model.decode_centroids(centroid..centroid + 1).into_owned();
            buffer.clear();
            buffer.extend(
                full_vector
                    .iter()
                    .zip(&values)
                    .map(|(value, centroid)| value - centroid),
            );
            let inverse_norm = model
                .compute_centroid_norms(centroid)
                .get_inverse_uncentered();
            values
                .iter_mut()
                .zip(&model.origin)
                .for_each(|(value, origin)| *value = (*value - origin) * inverse_norm);
            radial_component = model.kernels.compute_dot(buffer, &values);
        }
        let squared_norm = model.compute_centroid_distance(full_vector, centroid);
        Self {
            vector,
            origin: model.get_code_centroid(centroid, buffer),
            squared_norm,
            radial_component,
        }
    }

    /// Appends the planes of `bands`, and returns their scales. The last band of a projected code stands
    /// for all that the others leave.
    #[inline]
    fn encode_bands<const COUNT: usize>(
        self,
        kernels: Kernels,
        bands: [Band; COUNT],
        words: &mut Vec<u32>,
    ) -> [f32; COUNT] {
        let mut rest = self.squared_norm;
        bands.map(|band| {
            if band.length == 0 {
                return 0.0;
            }
            let sums = kernels.encode_band(band, self.vector, self.origin, words);
            let squared_norm = if band.length < band.dimension {
                rest
            } else {
                sums.squared_norm
            };
            rest -= squared_norm;
            sums.compute_scale(band, squared_norm)
        })
    }
}

/// Builds the form in which a copy is shuffled.
struct CopyEncoder {
    kernels: Kernels,
    format: TileFormat,
    words: Vec<u32>,
    head_code: Vec<i8>,
    copy: Vec<u8>,
}

impl CopyEncoder {
    #[inline]
    fn encode_copy(&mut self, residual: Residual<'_>, row_word: u32, code_hash: u32) -> &[u8] {
        self.words.clear();
        let factors = self.format.encode_factors(RecordFactors {
            radius: residual.squared_norm.sqrt(),
            scales: residual.encode_bands(self.kernels, self.format.bands, &mut self.words),
            radial_component: residual.radial_component,
        });
        self.words.extend([factors, row_word]);
        let head = &residual.vector[..self.head_code.len()];
        let head_step = self
            .kernels
            .encode_difference(head, residual.origin, &mut self.head_code)
            .step;
        self.copy.clear();
        self.copy.extend_from_slice(cast_slice(&self.words));
        self.copy.extend_from_slice(bytes_of(&CopyDetails {
            code_hash,
            head_step,
        }));
        append_halves(&self.head_code, &mut self.copy);
        &self.copy
    }
}

pub struct RowEncoder<'a> {
    model: &'a VectorModel,
    copies: CopyEncoder,
    full_vectors: Vec<f32>,
    centroid_buffer: Vec<f32>,
    words: Vec<u32>,
    // For each row, what the outlier test needs, and the hash of its 8-bit code.
    leading_values: Vec<f32>,
    squared_norms: Vec<f32>,
    code_hashes: Vec<u32>,
}

impl<'a> RowEncoder<'a> {
    pub fn new(model: &'a VectorModel) -> Self {
        let copies = CopyEncoder {
            kernels: model.kernels,
            format: ListFormat::new(model.shape, model.metric() == Metric::Dot).rows,
            words: Vec::new(),
            head_code: vec![0; model.shape.get_head_dimension()],
            copy: Vec::new(),
        };
        Self {
            model,
            copies,
            full_vectors: Vec::new(),
            centroid_buffer: Vec::new(),
            words: Vec::new(),
            leading_values: Vec::new(),
            squared_norms: Vec::new(),
            code_hashes: Vec::new(),
        }
    }

    /// Appends the records of a few `rows` to `records`, and passes each of their copies to `visit`,
    /// after the index of its row and its centroid.
    pub fn encode_rows(
        &mut self,
        rows: &[EncodedRow<'_>],
        records: &mut Vec<u8>,
        mut visit: impl FnMut(usize, u32, &[u8]),
    ) {
        let (model, whitened_dimension) = (self.model, get_whitened_dimension(self.model.shape));
        self.full_vectors.clear();
        self.leading_values.clear();
        self.squared_norms.clear();
        self.code_hashes.clear();
        for row in rows {
            model.prefetch_centroid(row.partitions.nearest as usize);
            match row
                .refine_record
                .and_then(|record| RefineCode::decode(record, &model.header.transform))
            {
                Some(code) => code.append_vector(&model.origin, &mut self.full_vectors),
                None => self.full_vectors.extend_from_slice(row.vector),
            }
        }
        let full_vectors = Matrix::new(&self.full_vectors, model.shape.dimension);
        for (index, (row, full_vector)) in rows.iter().zip(full_vectors.rows()).enumerate() {
            let partition = row.partitions.nearest;
            row.partitions
                .second
                .inspect(|&it| model.prefetch_centroid(it as usize));
            let residual = Residual::new(
                model,
                row.vector,
                full_vector,
                partition as usize,
                &mut self.centroid_buffer,
            );
            let start = records.len();
            records.extend_from_slice(&partition.to_le_bytes()[..PARTITION_BYTES]);
            append_record_code(model, residual, &mut self.words, records);
            let code_hash =
                XxHash3_64::oneshot(row.refine_record.unwrap_or(&records[start..])) as u32;
            visit(
                index,
                partition,
                self.copies.encode_copy(residual, row.row, code_hash),
            );
            let pairs = row.vector[..whitened_dimension].iter().zip(residual.origin);
            self.leading_values
                .extend(pairs.map(|(value, origin)| value - origin));
            self.squared_norms.push(residual.squared_norm);
            self.code_hashes.push(code_hash);
        }
        let leading_values = Matrix::new(&self.leading_values, whitened_dimension);
        let scores = model.outlier_test.as_ref().map(|test| {
            (
                test.score_residuals(leading_values, &self.squared_norms),
                test.limits.row,
            )
        });
        for (index, (row, full_vector)) in rows.iter().zip(full_vectors.rows()).enumerate() {
            let RowPartitions { nearest, second } = row.partitions;
            let is_outlier = scores.as_ref().is_some_and(|(scores, max_score)| {
                scores[index] > max_score * model.get_usual_squared_radius(nearest)
            });
            for centroid in [
                second,
                is_outlier.then(|| model.find_group_centroid(nearest)),
            ]
            .into_iter()
            .flatten()
            {
                let residual = Residual::new(
                    model,
                    row.vector,
                    full_vector,
                    centroid as usize,
                    &mut self.centroid_buffer,
                );
                visit(
                    index,
                    centroid,
                    self.copies.encode_copy(
                        residual,
                        row.row | EXTRA_COPY_BIT,
                        self.code_hashes[index],
                    ),
                );
            }
        }
    }
}

/// Appends the factors and the code of a record. `words` is a buffer.
#[inline]
fn append_record_code(
    model: &VectorModel,
    residual: Residual<'_>,
    words: &mut Vec<u32>,
    records: &mut Vec<u8>,
) {
    words.clear();
    if model.shape.is_projected {
        let scales = residual.encode_bands(model.kernels, model.shape.get_rescore_bands(), words);
        let bias = if model.metric() == Metric::Dot {
            residual.radial_component
        } else {
            residual.squared_norm
        };
        records.extend_from_slice(bytes_of(&BandFactors::new(bias, scales)));
    } else {
        words.resize(residual.vector.len() / size_of::<u32>(), 0);
        let factors = CodeFactors::encode(
            model.kernels,
            residual.vector,
            residual.origin,
            cast_slice_mut(words),
        );
        records.extend_from_slice(bytes_of(&factors));
    }
    records.extend_from_slice(cast_slice(words));
}
