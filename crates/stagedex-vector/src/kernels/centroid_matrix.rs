//! Approximate distances from vectors to a set of centroids, by an int8 matrix product.
//!
//! Both sides are quantized relative to an origin among the centroids, and each vector has its own
//! step, so neither a large offset nor an outlier costs the other vectors any precision.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast, cast_slice_mut};

use super::quantized_rows::{QuantizedRows, WORD_BYTES};
use super::scalar_code::{MAX_HALF_NORM, Quantization, SEGMENT_LENGTH, quantize};
use crate::matrix::Matrix;
use crate::simd::{
    Kernels, LANE_COUNT, Lanes, Simd, as_lanes, as_lanes_mut, define_kernel, prefetch,
};
use crate::transform::ZEROS;

const TILE_CENTROID_COUNT: usize = 2 * LANE_COUNT;
const TILE_ROW_COUNT: usize = 8;
const SEGMENT_WORD_COUNT: usize = SEGMENT_LENGTH / WORD_BYTES;
/// The number of rows whose 16-bit sums fit in AVX2's registers.
const NARROW_ROW_COUNT: usize = 2;
/// Three standard deviations of the rounding error of `2 * a.b`, for one-dimensional unit vectors.
const RELATIVE_ERROR: f32 = 0.08;

/// Four consecutive dimensions of each centroid of a tile.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct TileWords([[i32; LANE_COUNT]; 2]);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct TileFactors {
    /// Cancels the offset of 128 that makes a row's bytes unsigned.
    initial_sums: [[i32; LANE_COUNT]; 2],
    steps: [Lanes; 2],
    /// Infinite for padding, which is therefore never nearest.
    squared_norms: [Lanes; 2],
}

pub struct CentroidMatrix {
    kernels: Kernels,
    origin: Vec<f32>,
    /// The largest distance of a centroid from the origin.
    radius: f32,
    words: Vec<TileWords>,
    factors: Vec<TileFactors>,
    /// The words of each tile up to its last nonzero one, which halves the work of a triangular matrix.
    used_word_counts: Vec<usize>,
    /// The 16-bit form of [`TileFactors::initial_sums`], for each segment of each tile.
    segment_sums: Vec<TileWords>,
}

/// Buffers that [`CentroidMatrix`] reuses between calls.
#[derive(Default, Clone)]
pub struct DistanceScratch {
    rows: QuantizedRows,
    distances: Vec<f32>,
}

impl CentroidMatrix {
    pub fn new(kernels: Kernels, centroids: Matrix<'_>) -> Self {
        Self::with_origin(kernels, centroids, &centroids.estimate_median(15))
    }

    pub fn with_origin(kernels: Kernels, centroids: Matrix<'_>, origin: &[f32]) -> Self {
        let word_count = origin.len() / WORD_BYTES;
        let tile_count = centroids.row_count().div_ceil(TILE_CENTROID_COUNT);
        let padding = TileFactors {
            squared_norms: [[f32::INFINITY; LANE_COUNT]; 2],
            ..Zeroable::zeroed()
        };
        let mut factors = vec![padding; tile_count];
        let mut words = vec![TileWords::zeroed(); tile_count * word_count];
        let (mut code, mut radius) = (vec![0i32; word_count], 0.0f32);
        for (index, centroid) in centroids.rows().enumerate() {
            let quantization =
                kernels.quantize_centroid(centroid, origin, cast_slice_mut(&mut code));
            radius = radius.max(quantization.squared_norm.sqrt());
            let (tile, column) = (index / TILE_CENTROID_COUNT, index % TILE_CENTROID_COUNT);
            factors[tile].steps.as_flattened_mut()[column] = quantization.step;
            factors[tile].squared_norms.as_flattened_mut()[column] = quantization.squared_norm;
            for (words, &word) in words[tile * word_count..].iter_mut().zip(&code) {
                words.0.as_flattened_mut()[column] = word;
            }
        }
        let mut segment_sums = Vec::new();
        for (words, factors) in words.chunks_exact(word_count).zip(&mut factors) {
            kernels.compute_initial_sums(words, factors, &mut segment_sums);
        }
        let count_used_words = |words: &[TileWords]| {
            let is_zero = |it: &&TileWords| it.0 == [[0; LANE_COUNT]; 2];
            words.len() - words.iter().rev().take_while(is_zero).count()
        };
        Self {
            kernels,
            used_word_counts: words
                .chunks_exact(word_count)
                .map(count_used_words)
                .collect(),
            origin: origin.to_vec(),
            radius,
            words,
            factors,
            segment_sums,
        }
    }

    /// Returns the squared distances from `vector` to the centroids, followed by infinite padding,
    /// and a bound on the error of those that are small.
    pub fn compute_distances<'a>(
        &self,
        vector: &[f32],
        scratch: &'a mut DistanceScratch,
    ) -> (&'a [f32], f32) {
        scratch
            .rows
            .assign_query(self.kernels, vector, &self.origin);
        let (row, squared_norm) = (
            scratch.rows.quantizations[0],
            scratch.rows.get_squared_norm(0),
        );
        self.resize_scratch(scratch);
        self.kernels.multiply_row(self, row.into(), scratch);
        let error = self.get_relative_error() * squared_norm;
        (&scratch.distances[..self.get_padded_count()], error)
    }

    /// Returns a bound on the error of a small distance, relative to the row's squared norm.
    pub fn get_relative_error(&self) -> f32 {
        RELATIVE_ERROR / (self.origin.len() as f32).sqrt()
    }

    /// Returns minus the inner products of `vector` with the centroids, followed by padding, and a
    /// bound on their error.
    pub fn compute_negated_dots<'a>(
        &self,
        vector: &[f32],
        scratch: &'a mut DistanceScratch,
    ) -> (&'a [f32], f32) {
        scratch
            .rows
            .assign_query(self.kernels, vector, &ZEROS[..vector.len()]);
        let terms = RowTerms {
            product_factor: -scratch.rows.quantizations[0].step,
            norm_factor: 0.0,
            offset: -self.kernels.compute_dot(vector, &self.origin),
        };
        self.resize_scratch(scratch);
        self.kernels.multiply_row(self, terms, scratch);
        let norm = scratch.rows.get_squared_norm(0).sqrt();
        let error = 0.5 * self.get_relative_error() * norm * self.radius;
        (&scratch.distances[..self.get_padded_count()], error)
    }

    /// Calls `visit(row, centroid, squared_distance)` for the `count` nearest centroids of each of
    /// `rows` of `vectors`. `count` must not exceed the number of centroids.
    #[inline]
    pub fn visit_nearest(
        &self,
        vectors: Matrix<'_>,
        rows: &[u32],
        count: usize,
        scratch: &mut DistanceScratch,
        mut visit: impl FnMut(u32, usize, f32),
    ) {
        let mut quantized = std::mem::take(&mut scratch.rows);
        let indexes: [u32; TILE_ROW_COUNT] = std::array::from_fn(|index| index as u32);
        for rows in rows.chunks(TILE_ROW_COUNT) {
            let tile = rows.iter().map(|&row| vectors.get_row(row as usize));
            quantized.assign(self.kernels, tile, &self.origin);
            let visit_index =
                |index, centroid, distance| visit(rows[index as usize], centroid, distance);
            self.visit_nearest_quantized(
                &quantized,
                &indexes[..rows.len()],
                count,
                scratch,
                visit_index,
            );
        }
        scratch.rows = quantized;
    }

    /// Like [`Self::visit_nearest`], for rows that were quantized relative to this matrix's origin.
    #[inline]
    pub fn visit_nearest_quantized(
        &self,
        quantized: &QuantizedRows,
        rows: &[u32],
        count: usize,
        scratch: &mut DistanceScratch,
        mut visit: impl FnMut(u32, usize, f32),
    ) {
        self.resize_scratch(scratch);
        let distances = &mut scratch.distances[..TILE_ROW_COUNT * self.get_padded_count()];
        let index_mask = self.get_padded_count().next_power_of_two() as u32 - 1;
        let mut upcoming_rows = rows.iter().skip(TILE_ROW_COUNT);
        for rows in rows.chunks(TILE_ROW_COUNT) {
            for &row in upcoming_rows.by_ref().take(TILE_ROW_COUNT) {
                prefetch(quantized.get_words(row as usize));
            }
            self.kernels
                .multiply_rows(self, quantized, rows, Output::SquaredDistance, distances);
            let mut minima = self.kernels.find_tagged_minima(distances, index_mask);
            for remaining_count in (0..count).rev() {
                for (&row, minimum) in rows.iter().zip(minima) {
                    visit(row, (minimum.to_bits() & index_mask) as usize, minimum);
                }
                if remaining_count > 0 {
                    minima = self.kernels.find_next_minima(distances, minima);
                }
            }
        }
    }

    /// Calls `visit(row, squared_distances)` for each of `rows`, which were quantized relative to
    /// this matrix's origin. The distances are followed by infinite padding.
    #[inline]
    pub fn visit_distances(
        &self,
        quantized: &QuantizedRows,
        rows: &[u32],
        scratch: &mut DistanceScratch,
        mut visit: impl FnMut(u32, &mut [f32]),
    ) {
        self.resize_scratch(scratch);
        for rows in rows.chunks(TILE_ROW_COUNT) {
            self.kernels.multiply_rows(
                self,
                quantized,
                rows,
                Output::SquaredDistance,
                &mut scratch.distances,
            );
            let distances = scratch.distances.chunks_exact_mut(self.get_padded_count());
            for (&row, distances) in rows.iter().zip(distances) {
                visit(row, distances);
            }
        }
    }

    /// Appends the inner products of each of `vectors` with the centroids, both relative to the
    /// origin, and with the padding.
    pub fn append_products(&self, vectors: Matrix<'_>, products: &mut Vec<f32>) {
        let mut quantized = QuantizedRows::default();
        for tile in vectors.split_rows(TILE_ROW_COUNT) {
            quantized.assign(self.kernels, tile.rows(), &self.origin);
            self.append_quantized_products(&quantized, 0..tile.row_count(), products);
        }
    }

    /// Like [`Self::append_products`], for `rows` that were quantized relative to this matrix's origin.
    pub fn append_quantized_products(
        &self,
        quantized: &QuantizedRows,
        rows: Range<usize>,
        products: &mut Vec<f32>,
    ) {
        let count = self.get_padded_count();
        for first_row in rows.clone().step_by(TILE_ROW_COUNT) {
            let indexes: [u32; TILE_ROW_COUNT] = std::array::from_fn(|it| (first_row + it) as u32);
            let (tile, start) = (
                &indexes[..TILE_ROW_COUNT.min(rows.end - first_row)],
                products.len(),
            );
            products.resize(start + TILE_ROW_COUNT * count, 0.0);
            let outputs = &mut products[start..];
            self.kernels
                .multiply_rows(self, quantized, tile, Output::InnerProduct, outputs);
            products.truncate(start + tile.len() * count);
        }
    }

    #[inline(always)]
    fn get_tile_words(&self, tile: usize) -> &[TileWords] {
        let word_count = self.origin.len() / WORD_BYTES;
        &self.words[tile * word_count..][..self.used_word_counts[tile]]
    }

    fn get_padded_count(&self) -> usize {
        self.factors.len() * TILE_CENTROID_COUNT
    }

    fn resize_scratch(&self, scratch: &mut DistanceScratch) {
        let length = scratch
            .distances
            .len()
            .max(TILE_ROW_COUNT * self.get_padded_count());
        scratch.distances.resize(length, 0.0);
    }
}

#[derive(Clone, Copy)]
pub enum Output {
    SquaredDistance,
    InnerProduct,
}

/// An output is `product_factor * sum * centroid step + norm_factor * centroid norm + offset`.
#[derive(Clone, Copy, Default)]
pub struct RowTerms {
    product_factor: f32,
    norm_factor: f32,
    offset: f32,
}

impl From<Quantization> for RowTerms {
    /// Returns the terms of the squared distance.
    #[inline(always)]
    fn from(row: Quantization) -> Self {
        Self {
            product_factor: -2.0 * row.step,
            norm_factor: 1.0,
            offset: row.squared_norm,
        }
    }
}

define_kernel! {
    fn quantize_centroid(simd, centroid: &[f32], origin: &[f32], code: &mut [i8]) -> Quantization {
        quantize(simd, [centroid, origin], 63.0, MAX_HALF_NORM, code)
    }
}

define_kernel! {
    /// Sets the initial sums of the tile `words`, and appends those of its segments.
    fn compute_initial_sums(simd, words: &[TileWords], factors: &mut TileFactors, segment_sums: &mut Vec<TileWords>) {
        let (zeros, ones) = (simd.splat_integer(0), simd.splat_integer(0x0101_0101));
        let mut totals = [zeros; 2];
        for words in words.chunks(SEGMENT_WORD_COUNT) {
            let mut sums = [zeros; 2];
            for half in 0..2 {
                for words in words {
                    sums[half] = simd.dot_byte_pairs(sums[half], ones, cast(words.0[half]));
                }
                totals[half] = simd.subtract_integers(totals[half], simd.shift_left(simd.sum_halves(sums[half]), 7));
            }
            let sums: [i16; 2 * TILE_CENTROID_COUNT] = cast(sums);
            segment_sums.push(cast(sums.map(|sum| sum.wrapping_mul(-128))));
        }
        factors.initial_sums = cast(totals);
    }
}

/// Returns the inner products of `ROW_COUNT` `codes` with the centroids `words`, plus
/// `initial_sums`. If `IS_NARROW`, each lane is two 16-bit sums.
#[inline(always)]
fn sum_products<S: Simd, const ROW_COUNT: usize, const IS_NARROW: bool>(
    simd: S,
    codes: &[&[i32]],
    words: &[TileWords],
    first_word: usize,
    initial_sums: [S::Integers; 2],
) -> [[S::Integers; 2]; ROW_COUNT] {
    let codes: [&[i32]; ROW_COUNT] =
        std::array::from_fn(|row| &codes[row][first_word..][..words.len()]);
    let mut sums = [initial_sums; ROW_COUNT];
    for (word, &centroids) in words.iter().enumerate() {
        let centroids: [S::Integers; 2] = cast(centroids);
        for row in 0..ROW_COUNT {
            // SAFETY: each element of `codes` was sliced to the length of `words`.
            let code = simd.splat_integer(unsafe { *codes[row].get_unchecked(word) });
            for half in 0..2 {
                sums[row][half] = match IS_NARROW {
                    true => simd.dot_byte_pairs(sums[row][half], code, centroids[half]),
                    false => simd.dot_bytes(sums[row][half], code, centroids[half]),
                };
            }
        }
    }
    sums
}

/// Returns the inner products of the first `row_count` `codes` with the centroids of `tile`, with one
/// multiplication for each byte. The 16-bit sums wrap, but by [`MAX_HALF_NORM`] they end in range.
#[inline(always)]
fn sum_segments<S: Simd>(
    simd: S,
    matrix: &CentroidMatrix,
    tile: usize,
    codes: &[&[i32]; TILE_ROW_COUNT],
    row_count: usize,
) -> [[S::Integers; 2]; TILE_ROW_COUNT] {
    let segments = matrix.get_tile_words(tile).chunks(SEGMENT_WORD_COUNT);
    let segment_sums = &matrix.segment_sums[tile * matrix.origin.len().div_ceil(SEGMENT_LENGTH)..];
    let mut totals = [[simd.splat_integer(0); 2]; TILE_ROW_COUNT];
    // A segment stays in the L1 cache for all rows.
    for (segment, (words, &initial_sums)) in segments.zip(segment_sums).enumerate() {
        let first_word = segment * SEGMENT_WORD_COUNT;
        let row_groups = codes.as_chunks::<NARROW_ROW_COUNT>().0.iter();
        let row_groups = row_groups.zip(totals.as_chunks_mut::<NARROW_ROW_COUNT>().0);
        for (codes, totals) in row_groups.take(row_count.div_ceil(NARROW_ROW_COUNT)) {
            let sums = sum_products::<S, NARROW_ROW_COUNT, true>(
                simd,
                codes,
                words,
                first_word,
                cast(initial_sums),
            );
            for (total, &sum) in totals
                .as_flattened_mut()
                .iter_mut()
                .zip(sums.as_flattened())
            {
                *total = simd.add_integers(*total, simd.sum_halves(sum));
            }
        }
    }
    totals
}

/// Converts one row's inner products with the centroids of a tile to outputs.
#[inline(always)]
fn convert_sums<S: Simd>(
    simd: S,
    sums: [S::Integers; 2],
    factors: &TileFactors,
    terms: RowTerms,
) -> [Lanes; 2] {
    let mut outputs = [[0.0; LANE_COUNT]; 2];
    for half in 0..2 {
        let products = simd.multiply(
            simd.convert_to_floats(sums[half]),
            cast(factors.steps[half]),
        );
        let norms = simd.multiply_add(
            cast(factors.squared_norms[half]),
            simd.splat(terms.norm_factor),
            simd.splat(terms.offset),
        );
        outputs[half] = cast(simd.multiply_add(products, simd.splat(terms.product_factor), norms));
    }
    outputs
}

define_kernel! {
    /// Computes the outputs of the one row of `scratch`.
    fn multiply_row(simd, matrix: &CentroidMatrix, terms: RowTerms, scratch: &mut DistanceScratch) {
        let codes = [scratch.rows.get_words(0)];
        let outputs = cast_slice_mut::<_, [Lanes; 2]>(&mut scratch.distances);
        for (tile, (factors, output)) in matrix.factors.iter().zip(outputs).enumerate() {
            let [sums] = sum_products::<S, 1, false>(simd, &codes, matrix.get_tile_words(tile), 0, cast(factors.initial_sums));
            *output = convert_sums(simd, sums, factors, terms);
        }
    }
}

define_kernel! {
    /// Computes the outputs of 1 to `TILE_ROW_COUNT` rows.
    fn multiply_rows(simd, matrix: &CentroidMatrix, quantized: &QuantizedRows, rows: &[u32], output: Output, distances: &mut [f32]) {
        let mut codes = [quantized.get_words(rows[0] as usize); TILE_ROW_COUNT];
        let mut terms = [RowTerms::default(); TILE_ROW_COUNT];
        for ((code, terms), &row) in codes.iter_mut().zip(&mut terms).zip(rows) {
            *code = quantized.get_words(row as usize);
            let row = quantized.quantizations[row as usize];
            *terms = match output {
                Output::SquaredDistance => row.into(),
                Output::InnerProduct => RowTerms { product_factor: row.step, ..RowTerms::default() },
            };
        }
        let (distances, tile_count) = (cast_slice_mut::<_, [Lanes; 2]>(distances), matrix.factors.len());
        for (tile, factors) in matrix.factors.iter().enumerate() {
            let sums = match S::HAS_BYTE_DOT {
                true => sum_products::<S, TILE_ROW_COUNT, false>(simd, &codes, matrix.get_tile_words(tile), 0, cast(factors.initial_sums)),
                false => sum_segments(simd, matrix, tile, &codes, rows.len()),
            };
            for row in 0..TILE_ROW_COUNT {
                distances[row * tile_count + tile] = convert_sums(simd, sums[row], factors, terms[row]);
            }
        }
    }
}

#[inline(always)]
fn reduce_rows<S: Simd>(simd: S, minima: [S::Floats; TILE_ROW_COUNT]) -> [f32; TILE_ROW_COUNT] {
    let mut reduced = [0.0; TILE_ROW_COUNT];
    for row in 0..TILE_ROW_COUNT {
        reduced[row] = simd.reduce_minimum(minima[row]);
    }
    reduced
}

define_kernel! {
    /// Replaces the bits `index_mask` of each of `distances` with its column, and returns the minimum
    /// of each row. Padding becomes NaN, which is never a minimum; without another value, the
    /// minimum is infinite and its column 0.
    fn find_tagged_minima(simd, distances: &mut [f32], index_mask: u32) -> [f32; TILE_ROW_COUNT] {
        let distances = as_lanes_mut(distances);
        let (length, value_mask) = (distances.len() / TILE_ROW_COUNT, simd.splat_integer(!index_mask as i32));
        let mut columns = cast::<[i32; LANE_COUNT], _>(std::array::from_fn(|lane| lane as i32));
        let mut minima = [simd.splat(f32::INFINITY); TILE_ROW_COUNT];
        for index in 0..length {
            for row in 0..TILE_ROW_COUNT {
                let lanes = &mut distances[row * length + index];
                let tagged = simd.add_integers(simd.and_integers(cast(*lanes), value_mask), columns);
                *lanes = cast(tagged);
                minima[row] = simd.minimum(cast(tagged), minima[row]);
            }
            columns = simd.add_integers(columns, simd.splat_integer(LANE_COUNT as i32));
        }
        reduce_rows(simd, minima)
    }
}

define_kernel! {
    /// Returns, for each row of tagged `distances`, the smallest value above `previous`.
    fn find_next_minima(simd, distances: &[f32], previous: [f32; TILE_ROW_COUNT]) -> [f32; TILE_ROW_COUNT] {
        let distances = as_lanes(distances);
        let length = distances.len() / TILE_ROW_COUNT;
        let mut minima = [simd.splat(f32::INFINITY); TILE_ROW_COUNT];
        for index in 0..length {
            for row in 0..TILE_ROW_COUNT {
                let lanes = cast(distances[row * length + index]);
                let smaller = simd.minimum(lanes, minima[row]);
                minima[row] = simd.select_less(simd.splat(previous[row]), lanes, smaller, minima[row]);
            }
        }
        reduce_rows(simd, minima)
    }
}
