//! Scores the records of single rows against the query's residuals from their centroids.

use bytemuck::{cast, pod_read_unaligned};

use super::band_code::{BandTerms, LOW_BITS};
use crate::row_record::{BandFactors, split_record};
use crate::shape::Band;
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
    let mut sums = [simd.splat_integer(0); PLANE_COUNT];
    for (index, &values) in query.iter().enumerate() {
        for plane in 0..PLANE_COUNT {
            let words = simd.spread_words(pod_read_unaligned(&planes[plane][index]));
            sums[plane] = simd.dot_bytes(
                sums[plane],
                simd.and_integers(words, simd.splat_integer(LOW_BITS as i32)),
                cast(values),
            );
        }
    }
    let mut totals = sums[0];
    for (plane, &sum) in sums.iter().enumerate().skip(1) {
        totals = simd.add_integers(totals, simd.shift_left(sum, plane as i32));
    }
    simd.convert_to_floats(totals)
}

define_kernel! {
    /// Appends the distance of each of `records`, and its standard deviation. `indexes` has the index of
    /// each in the arrays of `queries`.
    fn score_records(simd, queries: &RecordQueries<'_>, records: &[&[u8]], indexes: &[u32], scores: &mut Vec<[f32; 2]>) {
        let [head, middle, tail] = queries.bands;
        for (record, &index) in records.iter().zip(indexes) {
            let (terms, query) = (&queries.terms[index as usize], &queries.codes[index as usize * queries.code_length..]);
            let (factors, code) = split_record::<BandFactors>(record);
            let pairs = &mut code.as_chunks().0;
            let products = [
                multiply_levels::<S, 3>(simd, &query[head.values()], pairs),
                multiply_levels::<S, 1>(simd, &query[middle.values()], pairs),
                multiply_levels::<S, 1>(simd, &query[tail.values()], pairs),
            ];
            let (mut sums, mut distance) = (simd.splat(0.0), terms.base + terms.bias_weight * factors.bias);
            // The product of two squared distances can exceed the range of `f32`.
            let mut variance = f64::from(terms.base_deviation).powi(2);
            for ((terms, scale), products) in terms.bands.iter().zip(factors.get_scales()).zip(products) {
                sums = simd.multiply_add(products, simd.splat(scale * terms.factor), sums);
                distance -= scale * terms.offset;
                variance += f64::from(scale * scale) * f64::from(terms.variance);
            }
            scores.push([distance - simd.reduce_sum(sums), variance.sqrt() as f32]);
        }
    }
}
