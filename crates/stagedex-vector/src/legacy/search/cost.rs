//! Estimates of the CPU time and memory of searches.

use stagedex_core::Segment;

use crate::legacy::calibration::CALIBRATED_LIMIT;
use crate::legacy::directory::{FIRST_PARTITION_FILE_INDEX, SegmentMetadata};
use crate::legacy::projection::get_code_shape;
use crate::legacy::quantizer::CodeShape;
use crate::search::request::VectorQuery;
use crate::transform::{MAX_DIMENSION, get_padded_dimension};

/// The time to compare a byte of codes or centroids with a query. Memory bandwidth limits it.
pub const BYTE_NANOSECONDS: f64 = 0.08;
/// The time for each row of a segment with unmeasured tails, most of whose lists have one row.
const UNMEASURED_ROW_NANOSECONDS: f64 = 500.0;
/// The size of a row's factors, address and integer key.
const FORMAT_1_ROW_BYTES: usize = 28;
/// The scanned rows grow with about this power of the last hit's rank among all rows.
const RANK_EXPONENT: f64 = 0.4;
/// A prefilter or the row positions keep a filtered search within about this factor of another.
const MAX_FILTER_FACTOR: f64 = 3.0;

/// Estimates the time that a search spends in a segment that is loaded.
pub fn estimate_segment_nanoseconds(
    query: &VectorQuery,
    metadata: &SegmentMetadata,
    row_count: u64,
    selectivity: f64,
) -> f64 {
    let filter_factor = selectivity.powf(-RANK_EXPONENT).min(MAX_FILTER_FACTOR);
    let unmeasured_count = u64::from(metadata.has_unmeasured_tails()) * row_count;
    filter_factor * estimate_scan_nanoseconds(query, metadata, row_count)
        + UNMEASURED_ROW_NANOSECONDS * unmeasured_count as f64
}

/// Estimates the time that a search without a filter spends in one segment.
pub fn estimate_scan_nanoseconds(
    query: &VectorQuery,
    metadata: &SegmentMetadata,
    row_count: u64,
) -> f64 {
    let limit_ratio = (query.limit as f64 / CALIBRATED_LIMIT as f64).max(1.0);
    let fraction = match query.nprobes {
        Some(nprobes) => f64::from(nprobes) / metadata.partition_count.max(1) as f64,
        None => f64::from(metadata.calibration.scanned_fraction) * limit_ratio.powf(RANK_EXPONENT),
    };
    let row_bytes = get_shape(metadata).get_scan_bytes() + size_of::<u32>();
    fraction.min(1.0) * row_count as f64 * row_bytes as f64 * BYTE_NANOSECONDS
}

/// Returns the number of rows. For format 1, it follows from the size of the partition files.
pub fn count_rows(segment: &Segment, metadata: &SegmentMetadata) -> u64 {
    metadata.row_count.unwrap_or_else(|| {
        let files = segment.files.iter().skip(FIRST_PARTITION_FILE_INDEX);
        let shape = get_shape(metadata);
        let row_bytes = shape.get_residual_bytes() + shape.get_scan_bytes() + FORMAT_1_ROW_BYTES;
        files.map(|file| file.content_length).sum::<u64>() / row_bytes as u64
    })
}

fn get_shape(metadata: &SegmentMetadata) -> CodeShape {
    let dimension = get_padded_dimension(metadata.dimension.min(MAX_DIMENSION));
    get_code_shape(dimension, metadata.refine_column_id.is_some())
}
