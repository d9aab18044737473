//! The query relative to each centroid, and the error model of the codes under that centroid.
//!
//! A row is `c + r` for a centroid `c`. With `y = q - c`, its distance is `|y|² + |r|² - 2 y·r`. Under
//! dot, `y` is the part of `q` that is orthogonal to the uncentered `c`, and the distance is `-q·c`,
//! less `y·r` and a multiple of the radial component of `r`. Only `y·r` is estimated.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};
use foldhash::HashMap;
use stagedex_core::prefetch_pages;

use super::band_model::BandModel;
use super::prepared_query::PreparedQuery;
use super::query_vector::{Estimate, REFINE_ERROR};
use crate::compact_centroid::CompactCentroid;
use crate::item::Item;
use crate::kernels::{
    BandTerms, CentroidValues, QueryBand, RecordQueries, RecordTerms, Residual, Tile, TileQueries,
    TileTerms,
};
use crate::list::{List, ListFormat};
use crate::matrix::Matrix;
use crate::outlier_test::get_whitened_dimension;
use crate::row_record::read_partition;
use crate::shape::{Band, WORD_VALUE_COUNT};
use crate::simd::LANE_COUNT;
use crate::transform::ZEROS;

/// A leaf's score is the distance of a row whose offset from the leaf's mean has this cosine with `y`.
pub const LEAF_COSINE: f32 = 0.4;
/// The error of the int8 projection of a row and of its centroid, relative to their norm.
const PROJECTION_ERROR: f32 = 0.025;
/// The query's tail counts as at least this share of `|y|²`, which covers the rounding of the axes.
const MIN_TAIL_SHARE: f32 = 0.01;
/// Covers the rounding of a stored radius.
const RADIUS_MARGIN: f32 = 1.002;
/// Bounds the memory of the cached anchors.
const MAX_CODE_BYTES: usize = 4 << 20;
const NO_PREVIOUS_INDEX: (u32, u32) = (u32::MAX, 0);

#[derive(Clone, Copy)]
pub struct Anchor {
    pub centroid: u32,
    /// That of the centroid.
    pub distance: f32,
    /// `|y|²`.
    pub squared_norm: f32,
    /// Under dot, the cosine between the query and the uncentered centroid.
    cosine: f32,
    head: QueryBand,
    /// The standard deviation that codes inherit from the vectors that they encode.
    input_deviation: f32,
    /// Many anchors rescore no row, so their [`RecordTerms`] and further codes are computed on first use.
    has_record_terms: bool,
}

/// A cache of anchors. An index is valid until [`Self::limit_memory`].
pub struct Anchors<'a> {
    query: &'a PreparedQuery<'a>,
    pub format: ListFormat,
    leaf_band: BandModel,
    scan_bands: [BandModel; 2],
    rescore_bands: Option<([Band; 3], [BandModel; 3])>,
    rounding_variances: [f32; 2],
    /// A row's score is its estimate less this many standard deviations.
    deviation_count: f32,
    indexes: HashMap<u32, u32>,
    /// The centroids that have an index, but no anchor yet.
    missing: Vec<u32>,
    /// The centroid and the result of the last call of [`Self::reserve_index`].
    previous: (u32, u32),
    anchors: Vec<Anchor>,
    row_terms: Vec<TileTerms>,
    leaf_terms: Vec<TileTerms>,
    record_terms: Vec<RecordTerms>,
    codes: Vec<i32>,
    code_length: usize,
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
        let (format, create_model) = (ListFormat::new(shape, query.is_dot), |band| {
            BandModel::new(band, query)
        });
        let rescore_bands = shape.is_projected.then(|| shape.get_rescore_bands());
        Self {
            query,
            format,
            leaf_band: create_model(format.leaves.bands[0]),
            scan_bands: format.rows.bands.map(create_model),
            rescore_bands: rescore_bands.map(|bands| (bands, bands.map(create_model))),
            rounding_variances: format.rows.get_rounding_variances(),
            deviation_count,
            indexes: HashMap::with_capacity_and_hasher(capacity, Default::default()),
            missing: Vec::new(),
            previous: NO_PREVIOUS_INDEX,
            anchors: Vec::with_capacity(capacity),
            row_terms: Vec::with_capacity(capacity),
            leaf_terms: Vec::with_capacity(capacity),
            record_terms: Vec::with_capacity(capacity),
            codes: Vec::with_capacity(capacity * code_length),
            code_length,
            created_count: 0,
        }
    }

    /// Multiplies the margins of the lower bounds by `factor`. No anchor may exist yet.
    pub fn widen_bounds(&mut self, factor: f32) {
        debug_assert_eq!(self.created_count, 0);
        self.deviation_count *= factor;
    }

    pub fn limit_memory(&mut self) {
        if size_of_val(&self.codes[..]) + size_of_val(&self.anchors[..]) > MAX_CODE_BYTES {
            self.previous = NO_PREVIOUS_INDEX;
            self.indexes.clear();
            self.anchors.clear();
            self.row_terms.clear();
            self.leaf_terms.clear();
            self.record_terms.clear();
            self.codes.clear();
        }
    }

    /// Returns the index of the anchor of each of `centroids`.
    pub fn find_indexes(&mut self, centroids: impl ExactSizeIterator<Item = u32>) -> Vec<u32> {
        let mut indexes = vec![0; centroids.len()];
        for (index, centroid) in indexes.iter_mut().zip(centroids) {
            *index = self.reserve_index(centroid);
        }
        self.create_reserved_anchors();
        indexes
    }

    /// Returns the index of the anchor of `centroid`, which exists after [`Self::create_reserved_anchors`].
    #[inline(always)]
    pub fn reserve_index(&mut self, centroid: u32) -> u32 {
        if centroid != self.previous.0 {
            let index = match self.indexes.get(&centroid) {
                Some(&index) => index,
                None => self.insert_index(centroid),
            };
            self.previous = (centroid, index);
        }
        self.previous.1
    }

    #[inline(never)]
    fn insert_index(&mut self, centroid: u32) -> u32 {
        let index = (self.anchors.len() + self.missing.len()) as u32;
        self.missing.push(centroid);
        self.indexes.insert(centroid, index);
        index
    }

    pub fn create_reserved_anchors(&mut self) {
        let (model, mut missing) = (self.query.model, std::mem::take(&mut self.missing));
        let get_record = |&it: &u32| model.get_centroid_records(it as usize..it as usize + 1);
        prefetch_pages(missing.iter().map(get_record));
        self.codes
            .resize((self.anchors.len() + missing.len()) * self.code_length, 0);
        let mut upcoming = missing.iter();
        for (index, &centroid) in missing.iter().enumerate() {
            for &upcoming in upcoming.by_ref().take(if index == 0 { 3 } else { 1 }) {
                model.prefetch_centroid(upcoming as usize);
            }
            self.push_anchor(centroid);
        }
        missing.clear();
        self.missing = missing;
    }

    #[inline]
    pub fn get_anchor(&self, index: u32) -> &Anchor {
        &self.anchors[index as usize]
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

    /// Returns the margin in the score of a leaf whose rows are `relative_spread` times as far from their
    /// mean as the query is from the centroid. Under dot, the query counts with the length of a row.
    #[inline]
    pub fn compute_leaf_margin(&self, index: u32, list: &List, relative_spread: f32) -> f32 {
        let (anchor, mut scale) = (self.get_anchor(index), self.query.get_product_weight());
        if self.query.is_dot {
            let norms = self.query.model.get_centroid_norms(list.centroid as usize);
            scale *= norms.uncentered.hypot(list.max_radius);
        }
        scale * LEAF_COSINE * relative_spread * anchor.squared_norm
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

    /// Estimates the distances of rows from their records. The model must have a projection.
    pub fn score_records(&mut self, records: &[&[u8]]) -> Vec<Estimate> {
        self.limit_memory();
        let (bands, models) = self.rescore_bands.expect("the model has a projection");
        let indexes = self.find_indexes(records.iter().map(|record| read_partition(record)));
        for &index in &indexes {
            if !self.get_anchor(index).has_record_terms {
                self.compute_record_terms(index as usize, &models);
            }
        }
        let queries = RecordQueries {
            bands,
            terms: &self.record_terms,
            codes: cast_slice(&self.codes),
            code_length: self.code_length * size_of::<i32>(),
        };
        let mut scores = Vec::with_capacity(records.len());
        self.query
            .model
            .kernels
            .score_records(&queries, records, &indexes, &mut scores);
        scores
            .into_iter()
            .map(|[distance, deviation]| Estimate::new(distance, deviation))
            .collect()
    }

    /// Returns whether the query fails the outlier test as a row of the partition of an anchor.
    pub fn is_outlier(&self, index: u32) -> bool {
        let (model, anchor) = (self.query.model, self.get_anchor(index));
        let Some(test) = &model.outlier_test else {
            return false;
        };
        let values = create_residual(self.query, anchor, 0..get_whitened_dimension(model.shape))
            .compute_values();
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

    /// Writes the code of `band` of `y`, for the `anchor` at `index`.
    #[inline(always)]
    fn encode_band(&mut self, index: usize, anchor: &Anchor, band: Band) -> QueryBand {
        let code = &mut cast_slice_mut(&mut self.codes[index * self.code_length..])[band.values()];
        self.query
            .model
            .kernels
            .quantize_query(&create_residual(self.query, anchor, band.values()), code)
    }

    /// Like [`Self::encode_band`], for a sample of what remains of `y` beside bands with `other_square`.
    #[inline(always)]
    fn encode_tail(
        &mut self,
        index: usize,
        anchor: &Anchor,
        model: BandModel,
        other_square: f32,
    ) -> BandTerms {
        model.create_terms(QueryBand {
            squared_norm: (anchor.squared_norm - other_square)
                .max(MIN_TAIL_SHARE * anchor.squared_norm),
            ..self.encode_band(index, anchor, model.band)
        })
    }

    fn compute_record_terms(&mut self, index: usize, models: &[BandModel; 3]) {
        self.anchors[index].has_record_terms = true;
        let anchor = self.anchors[index];
        let middle = self.encode_band(index, &anchor, models[1].band);
        let tail_terms = self.encode_tail(
            index,
            &anchor,
            models[2],
            anchor.head.squared_norm + middle.squared_norm,
        );
        self.record_terms[index] = RecordTerms {
            base: anchor.distance,
            bias_weight: if self.query.is_dot {
                -anchor.cosine
            } else {
                1.0
            },
            base_deviation: anchor.input_deviation,
            bands: [
                models[0].create_terms(anchor.head),
                models[1].create_terms(middle),
                tail_terms,
            ],
        };
    }

    fn push_anchor(&mut self, centroid: u32) {
        let (query, index, weight) = (
            self.query,
            self.anchors.len(),
            self.query.get_product_weight(),
        );
        let distance = query.compute_centroid_distance(centroid);
        let (mut squared_norm, mut cosine, mut norm, mut squared_error) =
            (distance, 0.0, query.norm, 0.0);
        if query.is_dot {
            let norms = query.model.get_centroid_norms(centroid as usize);
            cosine = (-distance - query.origin_product) * norms.get_inverse_uncentered();
            (squared_norm, norm) = ((1.0 - cosine * cosine).max(1e-6), norms.centered);
        }
        if query.model.shape.is_projected {
            squared_error =
                (PROJECTION_ERROR * norm).powi(2) + (REFINE_ERROR * query.refine_norm).powi(2);
        }
        let input_deviation = query.compute_deviation(2.0 * distance, squared_error, norm);
        let mut anchor = Anchor {
            centroid,
            distance,
            squared_norm,
            cosine,
            head: QueryBand::default(),
            input_deviation,
            has_record_terms: false,
        };
        let head = self.encode_band(index, &anchor, self.scan_bands[0].band);
        anchor.head = head;
        let mut scan_terms = [self.scan_bands[0].create_terms(head), BandTerms::default()];
        if query.model.shape.is_projected {
            scan_terms[1] = self.encode_tail(index, &anchor, self.scan_bands[1], head.squared_norm);
        }

        let [scale_variance, radial_variance] = self.rounding_variances;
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
                ..self.leaf_band.create_terms(head)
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
        self.record_terms.push(RecordTerms::default());
        self.anchors.push(anchor);
        self.created_count += 1;
    }
}

/// Returns `range` of `y` in the code space.
#[inline(always)]
fn create_residual<'a>(
    query: &'a PreparedQuery<'_>,
    anchor: &Anchor,
    range: Range<usize>,
) -> Residual<'a> {
    let (model, index) = (query.model, anchor.centroid as usize);
    let (centroid, step) = match model.get_compact_centroid(index) {
        Some(CompactCentroid { projected, .. }) => (
            CentroidValues::Bytes(&projected.code[range.clone()]),
            projected.step,
        ),
        None => (
            CentroidValues::Floats(&model.get_centroid(index)[range.clone()]),
            1.0,
        ),
    };
    let (origin, factor) = match query.is_dot {
        true => (
            &query.code_origin[range.clone()],
            anchor.cosine * model.get_centroid_norms(index).get_inverse_uncentered(),
        ),
        false => (&ZEROS[..range.len()], 1.0),
    };
    Residual {
        query: &query.code_vector[range],
        origin,
        origin_factor: factor,
        centroid,
        centroid_factor: factor * step,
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
) {
    for index in 0..record_count.div_ceil(LANE_COUNT) {
        tiles.push(Tile::new(
            content,
            index * LANE_COUNT..record_count,
            record_bytes,
            anchor,
        ));
    }
}

/// Returns the scores that a search gives the leaves of `list`, which is in the file `content`.
pub fn score_list_leaves(anchors: &mut Anchors<'_>, list: &List, content: &[u8]) -> Vec<f32> {
    let (anchor, format) = (
        anchors.find_indexes([list.centroid].into_iter())[0],
        anchors.format,
    );
    let (mut tiles, mut scores, leaf_count) =
        (Vec::new(), Default::default(), list.count_leaves() as usize);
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
        .score_tiles(&anchors.get_leaf_queries(), &tiles, 0.0, &mut scores);
    let [mut scores, _] = scores;
    scores.truncate(leaf_count);
    scores
}
