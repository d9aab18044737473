//! Tiles: up to 16 short codes that are scored together, one in each lane.
//!
//! A record is 32-bit words: the planes of two bands, the packed [`RecordFactors`], and perhaps a row
//! number. A tile has the first words of its records, then the second words, and so on. All tiles of
//! a sequence but the last have 16 records.

use crate::shape::Band;
use crate::simd::LANE_COUNT;

/// Scoring a tile reads up to this many bytes after it, and ignores them.
pub const TILE_PADDING_BYTES: usize = LANE_COUNT * size_of::<u32>();
/// The largest scale of a band, relative to the radius. A sampled band's scale varies by a tenth.
const MAX_SCALE_RATIO: f32 = 1.6;

#[derive(Clone, Copy, Debug)]
pub struct RecordFactors {
    /// The norm of the residual.
    pub radius: f32,
    /// That of each band. For a leaf, the second is the spread of its rows.
    pub scales: [f32; 2],
    /// Only under dot, the component of the residual along the uncentered centroid.
    pub radial_component: f32,
}

/// Bits of the factors' word, whose value is `unit * (word & mask) * radius`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Field {
    pub mask: u32,
    pub unit: f32,
}

impl Field {
    fn new(shift: u32, bit_count: u32, max_value: f32) -> Self {
        let mask = ((1u32 << bit_count) - 1) << shift;
        Self {
            mask,
            unit: max_value / mask.max(1) as f32,
        }
    }

    #[inline]
    fn encode_ratio(self, ratio: f32) -> u32 {
        let half_step = 0.5 * (self.mask & self.mask.wrapping_neg()) as f32;
        ((ratio / self.unit + half_step) as u32).min(self.mask) & self.mask
    }

    fn get_rounding_variance(self) -> f32 {
        (self.unit * (self.mask & self.mask.wrapping_neg()) as f32).powi(2) / 12.0
    }
}

/// Returns the number of a record's words that precede its factors.
#[inline(always)]
pub fn count_code_words(bands: [Band; 2]) -> usize {
    bands[0].count_words() + bands[1].count_words()
}

#[derive(Clone, Copy, Debug)]
pub struct TileFormat {
    pub bands: [Band; 2],
    pub record_bytes: usize,
    /// The index of the factors among a record's words.
    pub factor_index: usize,
    /// The upper bits of the factors are those of the radius, without its sign and rounded up.
    pub(super) radius_mask: u32,
    pub(super) scale_fields: [Field; 2],
    /// One plus the cosine between the residual and the uncentered centroid.
    pub(super) radial_field: Field,
}

impl TileFormat {
    pub fn new(bands: [Band; 2], is_dot: bool, has_row_number: bool) -> Self {
        // Under dot the radius is no term of the distance, and so needs few bits.
        let (radial_bits, scale_bits) = if is_dot { (9, 6) } else { (0, 7) };
        let factor_index = count_code_words(bands);
        Self {
            bands,
            record_bytes: (factor_index + 1 + usize::from(has_row_number)) * size_of::<u32>(),
            factor_index,
            radius_mask: u32::MAX << (radial_bits + 2 * scale_bits),
            scale_fields: [1, 0]
                .map(|it| Field::new(radial_bits + it * scale_bits, scale_bits, MAX_SCALE_RATIO)),
            radial_field: Field::new(0, radial_bits, 2.0),
        }
    }

    #[inline]
    pub fn encode_factors(&self, factors: RecordFactors) -> u32 {
        let radius_bits =
            (factors.radius.to_bits() << 1).saturating_add(!self.radius_mask) & self.radius_mask;
        let inverse_radius = f32::from_bits(radius_bits >> 1).max(1e-30).recip();
        radius_bits
            | self.scale_fields[0].encode_ratio(factors.scales[0] * inverse_radius)
            | self.scale_fields[1].encode_ratio(factors.scales[1] * inverse_radius)
            | self
                .radial_field
                .encode_ratio(1.0 + factors.radial_component * inverse_radius)
    }

    #[inline]
    pub fn decode_factors(&self, word: u32) -> RecordFactors {
        let radius = f32::from_bits((word & self.radius_mask) >> 1);
        let decode_field = |field: Field| field.unit * (word & field.mask) as f32 * radius;
        RecordFactors {
            radius,
            scales: self.scale_fields.map(decode_field),
            radial_component: decode_field(self.radial_field) - radius,
        }
    }

    /// Returns the variances that rounding adds to a scale and to the radial component, relative to
    /// the squared radius.
    pub fn get_rounding_variances(&self) -> [f32; 2] {
        [self.scale_fields[0], self.radial_field].map(Field::get_rounding_variance)
    }

    /// Appends the tiles of `records`, each of which starts with the words of one record.
    pub fn append_tiles(&self, records: &[&[u8]], content: &mut Vec<u8>) {
        let start = content.len();
        content.resize(start + records.len() * self.record_bytes, 0);
        let tiles = content[start..].chunks_mut(LANE_COUNT * self.record_bytes);
        for (records, tile) in records.chunks(LANE_COUNT).zip(tiles) {
            let tile = tile.as_chunks_mut::<4>().0;
            for (lane, record) in records.iter().enumerate() {
                for (index, &word) in record[..self.record_bytes].as_chunks().0.iter().enumerate() {
                    tile[index * records.len() + lane] = word;
                }
            }
        }
    }
}
