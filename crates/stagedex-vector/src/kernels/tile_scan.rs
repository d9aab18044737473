//! Scores tiles of leaves or of rows against the query's residual from their centroid.

use std::ops::Range;

use bytemuck::{cast, pod_read_unaligned};
use stagedex_core::{prefetch_pages, prefetch_value};

use super::band_code::{BandTerms, LOW_BITS};
use super::tile_format::{Field, TILE_PADDING_BYTES, TileFormat};
use crate::shape::Band;
use crate::simd::{LANE_COUNT, Lanes, Simd, define_kernel};

/// How far the loads are ahead of the scan.
const PREFETCH_BYTES: usize = 6000;
/// The number of tiles whose addresses are translated together.
const TRANSLATED_TILE_COUNT: usize = 32;
const CACHE_LINE_BYTES: usize = 64;
const EVEN_BITS: u32 = 0x5555_5555;
/// A 16-bit sum takes four products for each word. Those of two planes are at most 3 * 63, and those of
/// one plane at most 63, which allows the 128 words of the longest vector.
const MAX_PAIRED_WORD_COUNT: usize = 32;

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
) -> S::Floats {
    let level_bits = LOW_BITS * ((1 << PLANE_COUNT) - 1);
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
                let values = simd.splat_integer(values[shift + half * half_offset]);
                *sum = if S::HAS_BYTE_DOT {
                    // A 32-bit sum has room for unshifted levels, which saves a third of the instructions.
                    simd.dot_bytes(*sum, mask_words(simd, words, level_bits << shift), values)
                } else {
                    let words = simd.shift_right(words, shift as i32);
                    simd.dot_byte_pairs(*sum, mask_words(simd, words, level_bits), values)
                };
            }
        }
    }
    let mut totals = simd.splat_integer(0);
    for sum in sums {
        totals = if S::HAS_BYTE_DOT {
            simd.add_integers(simd.shift_left(totals, PLANE_COUNT as i32), sum)
        } else {
            simd.add_integers(totals, simd.sum_halves(sum))
        };
    }
    let scale = if S::HAS_BYTE_DOT {
        1 << (3 * PLANE_COUNT)
    } else {
        1
    };
    simd.multiply(
        simd.convert_to_floats(totals),
        simd.splat(1.0 / scale as f32),
    )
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
    let (mut products, mut plane) = (simd.splat(0.0), band.bit_count);
    if plane % 2 == 1 {
        plane -= 1;
        products = multiply_planes(simd, tile, [first_word + plane * word_count], query);
    }
    while plane > 0 {
        (products, plane) = (simd.multiply(products, simd.splat(4.0)), plane - 2);
        for (index, query) in query.chunks(MAX_PAIRED_WORD_COUNT).enumerate() {
            let first = first_word + plane * word_count + index * MAX_PAIRED_WORD_COUNT;
            let terms = multiply_planes(simd, tile, [first, first + word_count], query);
            products = simd.add(products, terms);
        }
    }
    products
}

#[inline(always)]
fn decode_field<S: Simd>(simd: S, words: S::Integers, field: Field) -> S::Floats {
    let bits = mask_words(simd, words, field.mask);
    simd.multiply(simd.convert_to_floats(bits), simd.splat(field.unit))
}

/// Returns the score of each record, and the root of its variance. An overflow gives the lowest score,
/// which excludes nothing.
#[inline(always)]
fn score_tile<S: Simd>(simd: S, queries: &TileQueries<'_>, tile: &Tile<'_>) -> [S::Floats; 2] {
    let (format, terms) = (queries.format, &queries.terms[tile.query as usize]);
    let query = &queries.codes[tile.query as usize * queries.code_length..];
    let factors = read_words::<S>(tile, format.factor_index);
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
    let (mut variances, mut first_word) = (simd.splat(terms.radius_variance), 0);
    for index in 0..2 {
        let (band, terms) = (format.bands[index], terms.bands[index]);
        let scales = decode_field(simd, factors, format.scale_fields[index]);
        variances = simd.multiply_add(
            simd.multiply(scales, scales),
            simd.splat(terms.variance),
            variances,
        );
        if band.length > 0 {
            let products = multiply_band(simd, tile, band, first_word, query);
            let products = simd.multiply_add(
                products,
                simd.splat(-terms.factor),
                simd.splat(-terms.offset),
            );
            sums = simd.multiply_add(products, scales, sums);
            first_word += band.count_words();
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

/// Starts the loads of the tiles that follow `tiles[index]`. A leaf is too short for the hardware
/// prefetcher.
#[inline(always)]
fn prefetch_tiles(tiles: &[Tile<'_>], index: usize, distance: usize, record_bytes: usize) {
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
    }
    let start = if index == 0 { 0 } else { index + distance };
    for tile in &tiles[start.min(tiles.len())..tiles.len().min(index + distance + 1)] {
        let (length, mut offset) = (usize::from(tile.record_count) * record_bytes, 0);
        while offset < length + CACHE_LINE_BYTES {
            prefetch_value(&tile.content[offset.min(length - 1)]);
            offset += CACHE_LINE_BYTES;
        }
    }
}

define_kernel! {
    /// Appends 16 scores for each of `tiles`. Those beyond a tile's records are infinite. The second
    /// vector gets the same scores with `margin_share` of their margins added.
    fn score_tiles(simd, queries: &TileQueries<'_>, tiles: &[Tile<'_>], margin_share: f32, scores: &mut [Vec<f32>; 2]) {
        let record_bytes = queries.format.record_bytes;
        let distance = PREFETCH_BYTES.div_ceil(LANE_COUNT * record_bytes);
        let lanes = cast::<Lanes, _>(std::array::from_fn(|lane| lane as f32));
        for (index, tile) in tiles.iter().enumerate() {
            prefetch_tiles(tiles, index, distance, record_bytes);
            let count = simd.splat(tile.record_count.into());
            let [values, margins] = score_tile(simd, queries, tile);
            let values = simd.select_less(lanes, count, values, simd.splat(f32::INFINITY));
            scores[0].extend_from_slice(&cast::<_, Lanes>(values));
            scores[1].extend_from_slice(&cast::<_, Lanes>(simd.multiply_add(margins, simd.splat(margin_share), values)));
        }
    }
}

define_kernel! {
    /// Appends the selected records of `tiles` whose scores are at most `bound`, or are below the one of
    /// `limits` at their tag with `margin_share` of their margins added.
    fn scan_tiles(simd, queries: &TileQueries<'_>, tiles: &[Tile<'_>], bound: f32, limits: &[f32], margin_share: f32, rows: &mut Vec<ScannedRow>) {
        let record_bytes = queries.format.record_bytes;
        let distance = PREFETCH_BYTES.div_ceil(LANE_COUNT * record_bytes);
        for (index, tile) in tiles.iter().enumerate() {
            prefetch_tiles(tiles, index, distance, record_bytes);
            let [scores, margins] = score_tile(simd, queries, tile);
            let is_below_limit = simd.compare_less(simd.multiply_add(margins, simd.splat(margin_share), scores), simd.splat(limits[tile.tag as usize]));
            let mut mask = tile.mask & (!simd.compare_less(simd.splat(bound), scores) | is_below_limit);
            if mask == 0 {
                continue;
            }
            let [scores, margins]: [Lanes; 2] = cast([scores, margins]);
            let row_words: [u32; LANE_COUNT] = cast(read_words::<S>(tile, queries.format.factor_index + 1));
            while mask != 0 {
                let lane = mask.trailing_zeros() as usize % LANE_COUNT;
                rows.push(ScannedRow { lower_bound: scores[lane], margin: margins[lane], tag: tile.tag, row_word: row_words[lane] });
                mask &= mask - 1;
            }
        }
    }
}
