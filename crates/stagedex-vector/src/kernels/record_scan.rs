//! Scores the records of single rows against the query's residuals from their centroids.

use bytemuck::{cast, pod_read_unaligned};

use super::band_code::{BandTerms, LOW_BITS};
use crate::row_record::{BandFactors, split_record};
use crate::shape::{Band, specialize_bands};
use crate::simd::{LANE_COUNT, Simd, define_kernel};

/// A record's distance is `base + bias_weight * bias`, less what its bands take off.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecordTerms {
    pub base: f32,
    pub bias_weight: f32,
    /// The standard deviation apart from that of the bands.
    pub base_deviation: f32,
    pub bands: [BandTerms; 3],
}

/// The residuals of one query from several centroids.
#[derive(Clone, Copy)]
pub struct RecordQueries<'a> {
    /// They have 3, 1 and 1 planes, and their lengths are multiples of 64.
    pub bands: [Band; 3],
    pub terms: &'a [RecordTerms],
    /// For each, `code_length` bytes.
    pub codes: &'a [i8],
    pub code_length: usize,
}

/// Removes the planes of a band from the start of `pairs`, and returns the products of their levels
/// with `query`, in partial sums.
#[inline(always)]
fn multiply_levels<S: Simd, const PLANE_COUNT: usize>(
    simd: S,
    query: &[i8],
    pairs: &mut &[[u8; 8]],
) -> S::Floats {
    let query = query.as_chunks::<{ 4 * LANE_COUNT }>().0;
    let planes: [_; PLANE_COUNT] =
        std::array::from_fn(|plane| &pairs[plane * query.len()..][..query.len()]);
    *pairs = &pairs[PLANE_COUNT * query.len()..];
    let mut sums = simd.splat_integer(0);
    for (index, &values) in query.iter().enumerate() {
        let mut levels = simd.splat_integer(0);
        for plane in planes.iter().rev() {
            let words = simd.spread_words(pod_read_unaligned(&plane[index]));
            let bits = simd.and_integers(words, simd.splat_integer(LOW_BITS as i32));
            levels = simd.add_integers(simd.add_integers(levels, levels), bits);
        }
        sums = simd.dot_bytes(sums, levels, cast(values));
    }
    simd.convert_to_floats(sums)
}

/// Returns the distance of `record`, and its standard deviation.
#[inline(always)]
fn score_record<S: Simd>(
    simd: S,
    [head, middle, tail]: [Band; 3],
    terms: &RecordTerms,
    query: &[i8],
    record: &[u8],
) -> [f32; 2] {
    let (factors, code) = split_record::<BandFactors>(record);
    let word_count = head.count_words() + middle.count_words() + tail.count_words();
    let (query, pairs) = (
        &query[..tail.values().end],
        &mut &code.as_chunks().0[..word_count / 2],
    );
    let products = [
        multiply_levels::<S, 3>(simd, &query[head.values()], pairs),
        multiply_levels::<S, 1>(simd, &query[middle.values()], pairs),
        multiply_levels::<S, 1>(simd, &query[tail.values()], pairs),
    ];
    let (mut sums, mut distance) = (
        simd.splat(0.0),
        terms.base + terms.bias_weight * factors.bias,
    );
    // The product of two squared distances can exceed the range of `f32`.
    let (mut variance, scales) = (
        f64::from(terms.base_deviation).powi(2),
        factors.get_scales(),
    );
    for band in 0..products.len() {
        let (terms, scale) = (terms.bands[band], scales[band]);
        sums = simd.multiply_add(products[band], simd.splat(scale * terms.factor), sums);
        distance -= scale * terms.offset;
        variance += f64::from(scale * scale) * f64::from(terms.variance);
    }
    [distance - simd.reduce_sum(sums), variance.sqrt() as f32]
}

define_kernel! {
    /// Appends the distance of each of `records`, and its standard deviation. `indexes` has the index of
    /// each in the arrays of `queries`.
    fn score_records(simd, queries: &RecordQueries<'_>, records: &[&[u8]], indexes: &[u32], scores: &mut Vec<[f32; 2]>) {
        specialize_bands!(queries.bands, [PROJECTED_768].get_rescore_bands(), |bands| {
            for (record, &index) in records.iter().zip(indexes) {
                let query = &queries.codes[index as usize * queries.code_length..];
                scores.push(score_record(simd, bands, &queries.terms[index as usize], query, record));
            }
        });
    }
}
