//! Scores tiles of leaves or of rows against the query's residual from their centroid.

use std::ops::Range;

use bytemuck::{cast, pod_read_unaligned};
use stagedex_core::{prefetch_offset, prefetch_pages};

use super::band_code::{BandTerms, LOW_BITS};
use super::tile_format::{Field, TILE_PADDING_BYTES, TileFormat, count_code_words};
use crate::shape::{Band, specialize_bands};
use crate::simd::{LANE_COUNT, Lanes, Simd, define_kernel};

/// How far the loads are ahead of the scan.
const PREFETCH_BYTES: usize = 6000;
/// The number of tiles whose addresses are translated together.
const TRANSLATED_TILE_COUNT: usize = 32;
const CACHE_LINE_BYTES: usize = 64;
const EVEN_BITS: u32 = 0x5555_5555;
/// A 16-bit sum takes four products for each word, of at most 12 * 63.
const MAX_SUMMED_WORD_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub struct Tile<'a> {
    /// Starts with the tile, and has [`TILE_PADDING_BYTES`] after it.
    pub content: &'a [u8],
    pub record_count: u16,
    /// One bit for each record that is to be scored.
    pub mask: u16,
    /// An index into the arrays of [`TileQueries`].
    pub query: u32,
    /// Copied to each [`ScannedRow`].
    pub tag: u32,
}

impl<'a> Tile<'a> {
    /// Selects all records of the first tile of `records`, among the tiles in `content`.
    #[inline]
    pub fn new(content: &'a [u8], records: Range<usize>, record_bytes: usize, query: u32) -> Self {
        let count = records.len().min(LANE_COUNT);
        Self {
            content: &content[records.start * record_bytes..],
            record_count: count as u16,
            mask: u16::MAX >> (LANE_COUNT - count),
            query,
            tag: 0,
        }
    }
}

/// With `r` a record's radius, its score is `base + square_weight * r * r`, plus `radial_weight` times
/// its radial component, less what its bands take off, less the root of its variance.
#[derive(Clone, Copy, Debug, Default)]
pub struct TileTerms {
    pub base: f32,
    pub square_weight: f32,
    pub radial_weight: f32,
    pub bands: [BandTerms; 2],
    /// The variance also has `r * r` times this.
    pub radius_variance: f32,
}

/// The residuals of one query from several centroids.
#[derive(Clone, Copy)]
pub struct TileQueries<'a> {
    pub format: &'a TileFormat,
    pub terms: &'a [TileTerms],
    /// For each, `code_length` groups of four bytes.
    pub codes: &'a [i32],
    pub code_length: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScannedRow {
    pub lower_bound: f32,
    /// By how much the estimate exceeds `lower_bound`.
    pub margin: f32,
    pub tag: u32,
    /// The last word of the record.
    pub row_word: u32,
}

#[inline(always)]
fn read_words<S: Simd>(tile: &Tile<'_>, index: usize) -> S::Integers {
    let start = index * usize::from(tile.record_count) * size_of::<u32>();
    pod_read_unaligned(&tile.content[start..start + TILE_PADDING_BYTES])
}

/// Returns the bits of `words` that are set in `mask`.
#[inline(always)]
fn mask_words<S: Simd>(simd: S, words: S::Integers, mask: u32) -> S::Integers {
    simd.and_integers(words, simd.splat_integer(mask as i32))
}

/// Returns the inner products of `query` with the levels of one or two planes, which start at
/// `first_words`. Their words are rearranged into two words, each byte of which has four levels.
#[inline(always)]
fn multiply_planes<S: Simd, const PLANE_COUNT: usize>(
    simd: S,
    tile: &Tile<'_>,
    first_words: [usize; PLANE_COUNT],
    query: &[[i32; 8]],
) -> S::Integers {
    let level_bits = LOW_BITS * ((1 << PLANE_COUNT) - 1);
    // A level is multiplied where it is in its byte, which saves a shift. A 16-bit sum has room for that
    // only in the low four bits.
    let max_level_shift = if S::HAS_BYTE_DOT { 8 } else { 4 };
    let mut sums = [simd.splat_integer(0); 4];
    for (index, values) in query.iter().enumerate() {
        let low = read_words::<S>(tile, first_words[0] + index);
        let (mut halves, mut half_offset) = ([low, simd.shift_right(low, 4)], 4);
        if let Some(first_word) = first_words.get(1) {
            let high = read_words::<S>(tile, first_word + index);
            halves[0] = simd.add_integers(
                mask_words(simd, low, EVEN_BITS),
                mask_words(simd, simd.shift_left(high, 1), !EVEN_BITS),
            );
            halves[1] = simd.add_integers(
                mask_words(simd, simd.shift_right(low, 1), EVEN_BITS),
                mask_words(simd, high, !EVEN_BITS),
            );
            half_offset = 1;
        }
        for (half, words) in halves.into_iter().enumerate() {
            for (field, sum) in sums.iter_mut().enumerate() {
                let shift = PLANE_COUNT * field;
                let level_shift = shift % max_level_shift;
                let words = simd.shift_right(words, (shift - level_shift) as i32);
                let levels = mask_words(simd, words, level_bits << level_shift);
                let values = simd.splat_integer(values[shift + half * half_offset]);
                *sum = match S::HAS_BYTE_DOT {
                    true => simd.dot_bytes(*sum, levels, values),
                    false => simd.dot_byte_pairs(*sum, levels, values),
                };
            }
        }
    }
    let mut totals = simd.splat_integer(0);
    for (field, mut sum) in sums.into_iter().enumerate() {
        if !S::HAS_BYTE_DOT {
            sum = simd.sum_halves(sum);
        }
        let level_shift = PLANE_COUNT * field % max_level_shift;
        totals = simd.add_integers(totals, simd.shift_right_signed(sum, level_shift as i32));
    }
    totals
}

/// Returns the inner products of `query` with the levels of `band`, whose planes start at `first_word`.
#[inline(always)]
fn multiply_band<S: Simd>(
    simd: S,
    tile: &Tile<'_>,
    band: Band,
    first_word: usize,
    query: &[i32],
) -> S::Floats {
    let word_count = band.count_plane_words();
    let query = &query[band.start / 4..].as_chunks().0[..word_count];
    let mut products = simd.splat_integer(0);
    for index in 0..word_count.div_ceil(MAX_SUMMED_WORD_COUNT) {
        let start = index * MAX_SUMMED_WORD_COUNT;
        let query = &query[start..word_count.min(start + MAX_SUMMED_WORD_COUNT)];
        for pair in 0..band.bit_count.div_ceil(2) {
            let first = first_word + 2 * pair * word_count + start;
            let terms = match 2 * pair + 1 < band.bit_count {
                true => multiply_planes(simd, tile, [first, first + word_count], query),
                false => multiply_planes(simd, tile, [first], query),
            };
            products = simd.add_integers(products, simd.shift_left(terms, 2 * pair as i32));
        }
    }
    simd.convert_to_floats(products)
}

/// Returns whether [`multiply_selected_records`] applies to `tile`, and is faster than [`multiply_band`].
/// A selective filter and the short lists of appended segments give such tiles.
#[inline(always)]
fn is_sparse<S: Simd>(tile: &Tile<'_>, bands: [Band; 2]) -> bool {
    let max_record_count = if S::HAS_BYTE_DOT { 1 } else { 3 };
    (bands[0].count_plane_words() | bands[1].count_plane_words()).is_multiple_of(2)
        && tile.mask.count_ones() <= max_record_count
}

/// Like [`multiply_band`], for only the records in the mask of `tile`.
#[inline(always)]
fn multiply_selected_records<S: Simd>(
    simd: S,
    tile: &Tile<'_>,
    band: Band,
    first_word: usize,
    query: &[i32],
) -> S::Floats {
    let (word_count, stride) = (band.count_plane_words(), usize::from(tile.record_count));
    let query = &query[band.start / 4..].as_chunks::<LANE_COUNT>().0[..word_count / 2];
    let (words, lanes) = (tile.content.as_chunks().0, get_lane_indexes::<S>());
    let (mut products, mut mask) = (simd.splat(0.0), tile.mask);
    while mask != 0 {
        let (lane, mut sums) = (mask.trailing_zeros() as usize, simd.splat_integer(0));
        for plane in (0..band.bit_count).rev() {
            sums = simd.add_integers(sums, sums);
            for (index, &values) in query.iter().enumerate() {
                let start = (first_word + plane * word_count + 2 * index) * stride + lane;
                let bits =
                    simd.spread_words(cast([words[start], words[start + stride]] as [[u8; 4]; 2]));
                sums = simd.dot_bytes(sums, mask_words(simd, bits, LOW_BITS), cast(values));
            }
        }
        let product = simd.splat(simd.reduce_sum(simd.convert_to_floats(sums)));
        products = simd.select_less(lanes, simd.splat(lane as f32), products, product);
        mask &= mask - 1;
    }
    products
}

#[inline(always)]
fn get_lane_indexes<S: Simd>() -> S::Floats {
    cast::<Lanes, _>(std::array::from_fn(|lane| lane as f32))
}

#[inline(always)]
fn decode_field<S: Simd>(simd: S, words: S::Integers, field: Field) -> S::Floats {
    let bits = mask_words(simd, words, field.mask);
    simd.multiply(simd.convert_to_floats(bits), simd.splat(field.unit))
}

/// Returns the score of each selected record, and the root of its variance. An overflow gives the lowest score,
/// which excludes nothing.
#[inline(always)]
fn score_tile<S: Simd>(
    simd: S,
    queries: &TileQueries<'_>,
    bands: [Band; 2],
    tile: &Tile<'_>,
) -> [S::Floats; 2] {
    let (format, terms) = (queries.format, &queries.terms[tile.query as usize]);
    let query = &queries.codes[tile.query as usize * queries.code_length..];
    let products = if is_sparse::<S>(tile, bands) {
        [
            multiply_selected_records(simd, tile, bands[0], 0, query),
            match bands[1].length {
                0 => simd.splat(0.0),
                _ => multiply_selected_records(simd, tile, bands[1], bands[0].count_words(), query),
            },
        ]
    } else {
        [
            multiply_band(simd, tile, bands[0], 0, query),
            multiply_band(simd, tile, bands[1], bands[0].count_words(), query),
        ]
    };
    let factors = read_words::<S>(tile, count_code_words(bands));
    let radii = cast(simd.shift_right(mask_words(simd, factors, format.radius_mask), 1));
    let radial_weight = simd.splat(terms.radial_weight);
    let mut sums = simd.multiply_add(
        radii,
        simd.splat(terms.square_weight),
        simd.splat(-terms.radial_weight),
    );
    sums = simd.multiply_add(
        decode_field(simd, factors, format.radial_field),
        radial_weight,
        sums,
    );
    let mut variances = simd.splat(terms.radius_variance);
    for index in 0..2 {
        let (band, terms) = (bands[index], terms.bands[index]);
        let scales = decode_field(simd, factors, format.scale_fields[index]);
        variances = simd.multiply_add(
            simd.multiply(scales, scales),
            simd.splat(terms.variance),
            variances,
        );
        if band.length > 0 {
            let products = simd.multiply_add(
                products[index],
                simd.splat(-terms.factor),
                simd.splat(-terms.offset),
            );
            sums = simd.multiply_add(products, scales, sums);
        }
    }
    let margins = simd.square_root(variances);
    let scores = simd.multiply_add(radii, simd.subtract(sums, margins), simd.splat(terms.base));
    [
        simd.minimum(
            simd.maximum(scores, simd.splat(f32::MIN)),
            simd.splat(f32::MAX),
        ),
        simd.multiply(radii, margins),
    ]
}

#[inline(always)]
fn prefetch_lines(content: &[u8], length: usize) {
    for line in 0..length.div_ceil(CACHE_LINE_BYTES) {
        prefetch_offset(content, line * CACHE_LINE_BYTES);
    }
    prefetch_offset(content, length - 1);
}

#[inline(always)]
fn prefetch_tile(tile: &Tile<'_>, record_bytes: usize) {
    // The constant length of a full tile unrolls the loop.
    match usize::from(tile.record_count) {
        LANE_COUNT => prefetch_lines(tile.content, LANE_COUNT * record_bytes),
        record_count => prefetch_lines(tile.content, record_count * record_bytes),
    }
}

/// Starts the loads of the tiles that follow `tiles[index]`, whose records have `word_count` words. A leaf
/// is too short for the hardware prefetcher.
#[inline(always)]
fn prefetch_tiles(tiles: &[Tile<'_>], index: usize, word_count: usize) {
    let record_bytes = word_count * size_of::<u32>();
    let distance = PREFETCH_BYTES.div_ceil(LANE_COUNT * record_bytes);
    if index.is_multiple_of(TRANSLATED_TILE_COUNT) {
        let start = if index == 0 {
            0
        } else {
            index + distance + TRANSLATED_TILE_COUNT
        };
        let end = tiles
            .len()
            .min(index + distance + 2 * TRANSLATED_TILE_COUNT);
        prefetch_pages(tiles[start.min(end)..end].iter().map(|tile| tile.content));
        if index == 0 {
            for tile in tiles.iter().take(distance) {
                prefetch_tile(tile, record_bytes);
            }
        }
    }
    if let Some(tile) = tiles.get(index + distance) {
        prefetch_tile(tile, record_bytes);
    }
}

define_kernel! {
    /// Appends 16 scores for each of `tiles`, whose masks must select all records. Those beyond a tile's
    /// records are infinite. The second vector gets the same scores with `margin_share` of their margins added.
    fn score_tiles(simd, queries: &TileQueries<'_>, tiles: &[Tile<'_>], margin_share: f32, scores: &mut [Vec<f32>; 2]) {
        let lanes = get_lane_indexes::<S>();
        specialize_bands!(queries.format.bands, [PROJECTED_768, UNPROJECTED_64].get_leaf_bands(), |bands| {
            for (index, tile) in tiles.iter().enumerate() {
                prefetch_tiles(tiles, index, count_code_words(bands) + 1);
                let count = simd.splat(tile.record_count.into());
                let [values, margins] = score_tile(simd, queries, bands, tile);
                let values = simd.select_less(lanes, count, values, simd.splat(f32::INFINITY));
                scores[0].extend_from_slice(&cast::<_, Lanes>(values));
                scores[1].extend_from_slice(&cast::<_, Lanes>(simd.multiply_add(margins, simd.splat(margin_share), values)));
            }
        });
    }
}

define_kernel! {
    /// Appends the selected records of `tiles` whose scores are at most `bound`, or are below the one of
    /// `limits` at their tag with `margin_share` of their margins added. Returns the numbers of the selected
    /// records and of all records.
    fn scan_tiles(simd, queries: &TileQueries<'_>, tiles: &[Tile<'_>], bound: f32, limits: &[f32], margin_share: f32, rows: &mut Vec<ScannedRow>) -> [u64; 2] {
        specialize_bands!(queries.format.bands, [PROJECTED_768, UNPROJECTED_64].get_scan_bands(), |bands| {
            for (index, tile) in tiles.iter().enumerate() {
                prefetch_tiles(tiles, index, count_code_words(bands) + 2);
                let [scores, margins] = score_tile(simd, queries, bands, tile);
                let is_below_limit = simd.compare_less(simd.multiply_add(margins, simd.splat(margin_share), scores), simd.splat(limits[tile.tag as usize]));
                let mut mask = tile.mask & (!simd.compare_less(simd.splat(bound), scores) | is_below_limit);
                if mask == 0 {
                    continue;
                }
                let [scores, margins]: [Lanes; 2] = cast([scores, margins]);
                let row_words: [u32; LANE_COUNT] = cast(read_words::<S>(tile, count_code_words(bands) + 1));
                while mask != 0 {
                    let lane = mask.trailing_zeros() as usize % LANE_COUNT;
                    rows.push(ScannedRow { lower_bound: scores[lane], margin: margins[lane], tag: tile.tag, row_word: row_words[lane] });
                    mask &= mask - 1;
                }
            }
        });
        let mut counts = [0; 2];
        for tile in tiles {
            counts[0] += u64::from(tile.mask.count_ones());
            counts[1] += u64::from(tile.record_count);
        }
        counts
    }
}
