//! The query relative to each centroid, and the error model of the codes under that centroid.
//!
//! A row is `c + r` for a centroid `c`. With `y = q - c`, its distance is `|y|² + |r|² - 2 y·r`. Under
//! dot, `y` is the part of `q` that is orthogonal to the uncentered `c`, and the distance is `-q·c`,
//! less `y·r` and a multiple of the radial component of `r`. Only `y·r` is estimated. In a band of
//! `n` dimensions whose code keeps the share `f` of the variance, the estimate is unbiased and has the
//! variance `|y|² |r|² (1 / f - 1) / n`, with the norms of that band. The only randomness is that of
//! the band's axes, so this holds for any row and any query.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};
use foldhash::HashMap;

use super::prepared_query::PreparedQuery;
use super::query_vector::{Estimate, REFINE_ERROR};
use crate::item::Item;
use crate::kernels::{BandTerms, Tile, TileQueries, TileTerms};
use crate::list::{List, ListFormat};
use crate::matrix::Matrix;
use crate::outlier_test::get_whitened_dimension;
use crate::row_record::{BandFactors, split_record};
use crate::shape::{Band, WORD_VALUE_COUNT};
use crate::simd::LANE_COUNT;

/// A leaf's score is the distance of a row whose offset from the leaf's mean has this cosine with `y`.
const LEAF_COSINE: f32 = 0.4;
/// The error of the int8 projection of a row and of its centroid, relative to their norm.
const PROJECTION_ERROR: f32 = 0.025;
/// The query's tail counts as at least this share of `|y|²`, which covers the rounding of the axes.
const MIN_TAIL_SHARE: f32 = 0.01;
/// Covers the rounding of a stored radius.
const RADIUS_MARGIN: f32 = 1.002;
/// Bounds the memory of the cached anchors.
const MAX_CODE_BYTES: usize = 4 << 20;

#[derive(Clone, Copy)]
pub struct Anchor {
    pub centroid: u32,
    /// That of the centroid.
    pub distance: f32,
    /// `|y|²`.
    pub squared_norm: f32,
    /// Under dot, the cosine between the query and the uncentered centroid.
    cosine: f32,
    /// That of the code of `y`.
    step: f32,
    /// The standard deviation that codes inherit from the vectors that they encode.
    input_deviation: f32,
    rescore_terms: [BandTerms; 3],
}

/// A cache of anchors. An index is valid until [`Self::limit_memory`].
pub struct Anchors<'a> {
    query: &'a PreparedQuery<'a>,
    pub format: ListFormat,
    rescore_bands: Option<[Band; 3]>,
    /// A row's score is its estimate less this many standard deviations.
    deviation_count: f32,
    indexes: HashMap<u32, u32>,
    anchors: Vec<Anchor>,
    row_terms: Vec<TileTerms>,
    leaf_terms: Vec<TileTerms>,
    codes: Vec<i32>,
    code_length: usize,
    buffer: Vec<f32>,
    pub created_count: usize,
}

impl<'a> Anchors<'a> {
    pub fn new(query: &'a PreparedQuery<'a>, deviation_count: f32, capacity: usize) -> Self {
        let shape = query.model.shape;
        let code_length = shape
            .get_code_dimension()
            .next_multiple_of(WORD_VALUE_COUNT)
            / size_of::<i32>();
        let capacity = capacity.min(MAX_CODE_BYTES / size_of::<i32>() / code_length);
        Self {
            query,
            format: ListFormat::new(shape, query.is_dot),
            rescore_bands: shape.is_projected.then(|| shape.get_rescore_bands()),
            deviation_count,
            indexes: HashMap::with_capacity_and_hasher(capacity, Default::default()),
            anchors: Vec::with_capacity(capacity),
            row_terms: Vec::with_capacity(capacity),
            leaf_terms: Vec::with_capacity(capacity),
            codes: Vec::with_capacity(capacity * code_length),
            code_length,
            buffer: Vec::new(),
            created_count: 0,
        }
    }

    pub fn limit_memory(&mut self) {
        if size_of_val(&self.codes[..]) + size_of_val(&self.anchors[..]) > MAX_CODE_BYTES {
            self.indexes.clear();
            self.anchors.clear();
            self.row_terms.clear();
            self.leaf_terms.clear();
            self.codes.clear();
        }
    }

    /// Returns the index of the anchor of each of `centroids`.
    pub fn find_indexes(&mut self, centroids: impl Iterator<Item = u32>) -> Vec<u32> {
        let (mut missing, first_index) = (Vec::new(), self.anchors.len());
        let find_index = |centroid| {
            *self.indexes.entry(centroid).or_insert_with(|| {
                missing.push(centroid);
                (first_index + missing.len() - 1) as u32
            })
        };
        let indexes = centroids.map(find_index).collect();
        let mut upcoming = missing.iter();
        for (index, &centroid) in missing.iter().enumerate() {
            for &upcoming in upcoming.by_ref().take(if index == 0 { 3 } else { 1 }) {
                self.query.model.prefetch_centroid(upcoming as usize);
            }
            self.push_anchor(centroid);
        }
        indexes
    }

    #[inline]
    pub fn get_anchor(&self, index: u32) -> &Anchor {
        &self.anchors[index as usize]
    }

    #[inline]
    fn get_code(&self, index: u32) -> &[i8] {
        cast_slice(&self.codes[index as usize * self.code_length..][..self.code_length])
    }

    pub fn get_row_queries(&self) -> TileQueries<'_> {
        TileQueries {
            format: &self.format.rows,
            terms: &self.row_terms,
            codes: &self.codes,
            code_length: self.code_length,
        }
    }

    pub fn get_leaf_queries(&self) -> TileQueries<'_> {
        TileQueries {
            format: &self.format.leaves,
            terms: &self.leaf_terms,
            ..self.get_row_queries()
        }
    }

    /// Returns a distance that no row of `list` is below, by the triangle inequality.
    #[inline]
    pub fn compute_min_distance(&self, index: u32, list: &List) -> f32 {
        let (anchor, radius) = (self.get_anchor(index), RADIUS_MARGIN * list.max_radius);
        let distance = if self.query.is_dot {
            anchor.distance - radius
        } else {
            (anchor.distance.sqrt() - radius).max(0.0).powi(2)
        };
        distance - 2.0 * self.deviation_count * anchor.input_deviation
    }

    /// Orders `lists` of outliers as partitions are ordered. Each follows the index of its segment.
    pub fn sort_lists(&mut self, lists: &mut [(u32, &List)]) {
        self.limit_memory();
        self.find_indexes(lists.iter().map(|(_, list)| list.centroid));
        let radius_weight = if self.query.is_dot { LEAF_COSINE } else { 0.0 };
        lists.sort_by_cached_key(|(_, list)| {
            let distance = self.get_anchor(self.indexes[&list.centroid]).distance;
            Item::new(distance - radius_weight * list.max_radius, 0)
        });
    }

    /// Estimates the distance of a row from its record. The model must have a projection.
    #[inline]
    pub fn score_record(&self, index: u32, record: &[u8]) -> Estimate {
        let (anchor, (factors, code)) =
            (self.get_anchor(index), split_record::<BandFactors>(record));
        let bands = self
            .rescore_bands
            .as_ref()
            .expect("the model has a projection");
        let sums = self
            .query
            .model
            .kernels
            .multiply_bands(bands, self.get_code(index), code);
        let bias_weight = if self.query.is_dot {
            -anchor.cosine
        } else {
            1.0
        };
        let mut distance = anchor.distance + bias_weight * factors.bias;
        // The product of two squared distances can exceed the range of `f32`.
        let mut variance = f64::from(anchor.input_deviation).powi(2);
        for ((terms, scale), sum) in anchor
            .rescore_terms
            .iter()
            .zip(factors.get_scales())
            .zip(sums)
        {
            distance -= scale * (terms.factor * sum + terms.offset);
            variance += f64::from(scale * scale) * f64::from(terms.variance);
        }
        Estimate::new(distance, variance.sqrt() as f32)
    }

    /// Returns whether the query fails the outlier test as a row of the partition of an anchor.
    pub fn is_outlier(&self, index: u32) -> bool {
        let (model, anchor) = (self.query.model, self.get_anchor(index));
        let Some(test) = &model.outlier_test else {
            return false;
        };
        let code = &self.get_code(index)[..get_whitened_dimension(model.shape)];
        let values = Vec::from_iter(code.iter().map(|&it| anchor.step * f32::from(it)));
        let score =
            test.score_residuals(Matrix::new(&values, values.len()), &[anchor.squared_norm])[0];
        let mut max_score = test.limits.query * model.get_usual_squared_radius(anchor.centroid);
        if self.query.is_dot {
            // The query counts with the length at which its residual is orthogonal to the centroid.
            max_score *= (anchor.cosine
                / model
                    .get_centroid_norms(anchor.centroid as usize)
                    .uncentered)
                .max(0.0)
                .powi(2);
        }
        score > max_score
    }

    /// Appends the code of `y`, and returns its step and [`Anchor::cosine`].
    fn push_code(&mut self, centroid: usize, distance: f32) -> (f32, f32) {
        let (query, model, start) = (self.query, self.query.model, self.codes.len());
        self.codes.resize(start + self.code_length, 0);
        let code = cast_slice_mut(&mut self.codes[start..]);
        let origin = model.get_code_centroid(centroid, &mut self.buffer);
        if !query.is_dot {
            return (
                model
                    .kernels
                    .quantize_query(&query.code_vector, origin, code),
                0.0,
            );
        }
        let inverse_norm = model.get_centroid_norms(centroid).get_inverse_uncentered();
        let cosine = (-distance - query.origin_product) * inverse_norm;
        let pairs = origin.iter().zip(&query.code_origin);
        let parallel =
            Vec::from_iter(pairs.map(|(value, origin)| cosine * inverse_norm * (value - origin)));
        (
            model
                .kernels
                .quantize_query(&query.code_vector, &parallel, code),
            cosine,
        )
    }

    fn push_anchor(&mut self, centroid: u32) {
        let (query, model) = (self.query, self.query.model);
        let distance = query.compute_centroid_distance(centroid);
        let (step, cosine) = self.push_code(centroid as usize, distance);
        let squared_norm = if query.is_dot {
            (1.0 - cosine * cosine).max(1e-6)
        } else {
            distance
        };
        let (code, weight) = (
            self.get_code(self.anchors.len() as u32),
            query.get_product_weight(),
        );
        let sum_band = |band: Band| {
            let [sum, square] = model.kernels.sum_code(&code[band.values()]);
            (sum, square * step * step)
        };
        let create_terms = |band: Band, (sum, squared_norm): (f32, f32)| {
            let factor = weight * step * band.get_unit_scale();
            let dimension = query.error_dimension.min(band.dimension as f32);
            let variance =
                squared_norm * (1.0 - band.get_kept_share()) / dimension + step * step / 12.0;
            BandTerms {
                factor,
                offset: -factor * band.get_middle_level() * sum,
                variance: weight * weight * variance / band.get_kept_share(),
            }
        };
        let create_tail_terms = |band: Band, other_square: f32| {
            create_terms(
                band,
                (
                    sum_band(band).0,
                    (squared_norm - other_square).max(MIN_TAIL_SHARE * squared_norm),
                ),
            )
        };

        let [head_band, tail_band] = self.format.rows.bands;
        let head = sum_band(head_band);
        let mut scan_terms = [create_terms(head_band, head), BandTerms::default()];
        let (mut rescore_terms, mut squared_error) = (<[BandTerms; 3]>::default(), 0.0);
        let norm = if query.is_dot {
            model.get_centroid_norms(centroid as usize).centered
        } else {
            query.norm
        };
        if let Some(bands) = self.rescore_bands {
            let middle = sum_band(bands[1]);
            scan_terms[1] = create_tail_terms(tail_band, head.1);
            rescore_terms = [
                create_terms(bands[0], head),
                create_terms(bands[1], middle),
                create_tail_terms(bands[2], head.1 + middle.1),
            ];
            squared_error =
                (PROJECTION_ERROR * norm).powi(2) + (REFINE_ERROR * query.refine_norm).powi(2);
        }
        let input_deviation = query.compute_deviation(2.0 * distance, squared_error, norm);

        let [scale_variance, radial_variance] = self.format.rows.get_rounding_variances();
        let squared_count = self.deviation_count.powi(2);
        let row_terms = TileTerms {
            base: distance - self.deviation_count * input_deviation,
            square_weight: if query.is_dot {
                0.0
            } else {
                RADIUS_MARGIN.recip()
            },
            radial_weight: -cosine,
            bands: scan_terms.map(|it| BandTerms {
                variance: squared_count * it.variance,
                ..it
            }),
            radius_variance: squared_count
                * (weight * weight * squared_norm * scale_variance + radial_variance),
        };
        let spread_terms = BandTerms {
            variance: (weight * LEAF_COSINE).powi(2) * squared_norm,
            ..BandTerms::default()
        };
        let bands = [
            BandTerms {
                variance: 0.0,
                ..create_terms(self.format.leaves.bands[0], head)
            },
            spread_terms,
        ];
        self.leaf_terms.push(TileTerms {
            base: distance,
            bands,
            radius_variance: 0.0,
            ..row_terms
        });
        self.row_terms.push(row_terms);
        self.anchors.push(Anchor {
            centroid,
            distance,
            squared_norm,
            cosine,
            step,
            input_deviation,
            rescore_terms,
        });
        self.created_count += 1;
    }
}

/// Appends the tiles of `record_count` records at the start of `content`.
#[inline]
pub fn push_tiles<'a>(
    content: &'a [u8],
    record_count: usize,
    record_bytes: usize,
    anchor: u32,
    tiles: &mut Vec<Tile<'a>>,
) -> Range<usize> {
    let start = tiles.len();
    for first in (0..record_count).step_by(LANE_COUNT) {
        let count = (record_count - first).min(LANE_COUNT);
        tiles.push(Tile {
            content: &content[first * record_bytes..],
            record_count: count as u16,
            mask: u16::MAX >> (LANE_COUNT - count),
            query: anchor,
            tag: 0,
        });
    }
    start..tiles.len()
}

/// Returns the scores that a search gives the leaves of `list`, which is in the file `content`.
pub fn score_list_leaves(anchors: &mut Anchors<'_>, list: &List, content: &[u8]) -> Vec<f32> {
    let (anchor, format) = (
        anchors.find_indexes([list.centroid].into_iter())[0],
        anchors.format,
    );
    let (mut tiles, mut scores, leaf_count) =
        (Vec::new(), Vec::new(), list.count_leaves() as usize);
    push_tiles(
        &content[list.byte_offset as usize..],
        leaf_count,
        format.leaves.record_bytes,
        anchor,
        &mut tiles,
    );
    anchors
        .query
        .model
        .kernels
        .score_tiles(&anchors.get_leaf_queries(), &tiles, &mut scores);
    scores.truncate(leaf_count);
    scores
}
