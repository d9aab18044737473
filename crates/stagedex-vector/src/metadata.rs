//! The content of [`Segment::metadata`].

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{Metric, Result, Segment, codec};

use crate::calibration::{Calibration, MIN_CALIBRATED_ROW_COUNT};
use crate::legacy;
use crate::shape::CodeShape;
use crate::transform::{MAX_DIMENSION, get_padded_dimension};

/// The metadata of format 2 starts with `FF FF`, and that of format 1 with a dimension of at most two
/// bytes, the last of which is below `80`.
const PREFIX: [u8; 2] = [0xFF, 0x83];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SegmentMetadata {
    /// Zero if the table had no schema.
    pub dimension: usize,
    pub metric: Metric,
    /// Whether the model has a projection, so that a search reads refine files.
    pub is_projected: bool,
    pub partition_count: usize,
    /// The number of vectors that the model was trained for.
    pub model_row_count: u64,
    /// The typical squared distance of a row from its centroid, or zero if it is unknown.
    pub centroid_distance: f32,
    /// The number of indexed vectors.
    pub row_count: u64,
    /// The number of scan codes in all lists.
    pub copy_count: u64,
    /// The number of rows that may have a copy in any segment of the same build. Only the build that
    /// trained the model marks them, so it is `None` for other segments.
    #[serde(default)]
    pub marked_row_count: Option<u64>,
    pub calibration: Calibration,
    #[serde(skip)]
    pub(crate) legacy: Option<legacy::SegmentMetadata>,
}

impl SegmentMetadata {
    pub fn decode(segment: &Segment) -> Result<Self> {
        match segment.metadata.strip_prefix(&PREFIX) {
            Some(content) => codec::decode_stored(content),
            None => legacy::decode_metadata(segment),
        }
    }

    pub(crate) fn encode(&self) -> Bytes {
        [&PREFIX, &codec::encode_stored(self)[..]].concat().into()
    }

    /// Returns whether the segment has storage format 1 or 2.
    pub fn is_legacy(&self) -> bool {
        self.legacy.is_some()
    }

    /// Returns the calibration of the largest measured segment of an index, with the lowest recall that
    /// any segment measured. It is `None` if the measurements do not stand for the index: if they cover
    /// under half of its rows, or if a segment has the search of format 1 or 2.
    pub fn summarize_calibrations(segments: &[Self]) -> Option<Calibration> {
        let is_measured = |it: &&Self| !it.is_legacy() && it.calibration.recall.is_some();
        let measured = segments.iter().filter(is_measured);
        let row_count: u64 = segments.iter().map(|it| it.row_count).sum();
        if segments.iter().any(|it| it.is_legacy() && it.row_count > 0)
            || 2 * measured.clone().map(|it| it.row_count).sum::<u64>() < row_count
        {
            return None;
        }
        let recalls = measured.clone().filter_map(|it| it.calibration.recall);
        Some(Calibration {
            recall: recalls.reduce(f32::min),
            ..measured.max_by_key(|it| it.row_count)?.calibration
        })
    }

    /// Returns whether so many queries are ranked by the table's own vectors that a commit waits for those.
    pub fn needs_original_vectors(&self) -> bool {
        self.calibration.has_undecided_queries
            || self.calibration.max_crowding == 0.0
            // Nothing was measured, and the vectors take little memory.
            || self.model_row_count < MIN_CALIBRATED_ROW_COUNT
    }

    pub(crate) fn get_shape(&self) -> CodeShape {
        CodeShape::new(
            get_padded_dimension(self.dimension.min(MAX_DIMENSION)),
            self.is_projected,
        )
    }
}
