//! The exact lengths of a part's values. A norm rounds a length above 40 down.

use serde::{Deserialize, Serialize};
use tantivy::fieldnorm::FieldNormReader;

use super::bit_packing::{compute_width, unpack_value};
use super::container::Section;
use super::part_writer::pack_array;

/// Locates each value's length minus the length of its norm. The default yields zeros.
#[derive(Default, Serialize, Deserialize)]
pub struct LengthRemainders {
    /// A packed value for each row and column, and padding.
    pub section: Section,
    pub width: u8,
}

impl LengthRemainders {
    /// Returns the content of the section, and its width. `lengths` is by row, then column.
    pub fn encode_section(mut lengths: Vec<u32>) -> (Vec<u8>, u8) {
        for length in &mut lengths {
            *length -= FieldNormReader::id_to_fieldnorm(FieldNormReader::fieldnorm_to_id(*length));
        }
        let width = compute_width(lengths.iter().copied().max().unwrap_or(0));
        (pack_array(lengths, width), width)
    }

    /// Returns the length of each column of `row`, which has `norms`. `content` is the section's.
    pub fn decode_lengths(
        &self,
        content: &[u8],
        row: u32,
        norms: &[u8],
    ) -> impl Iterator<Item = u32> {
        let first_index = row.wrapping_mul(norms.len() as u32);
        norms.iter().zip(0..).map(move |(&norm, column_index)| {
            let index = first_index.wrapping_add(column_index);
            let remainder = unpack_value(content, self.width.min(31), index);
            FieldNormReader::id_to_fieldnorm(norm).saturating_add(remainder)
        })
    }
}
