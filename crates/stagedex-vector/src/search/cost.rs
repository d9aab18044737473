//! Estimates of the CPU time and memory of searches.

use std::time::Duration;

use stagedex_core::{Result, Segment};

use super::request::VectorQuery;
use crate::calibration::CALIBRATED_LIMIT;
use crate::directory::{FIRST_PARTITION_FILE_INDEX, SegmentMetadata};
use crate::projection::get_code_shape;
use crate::quantizer::CodeShape;
use crate::transform::{MAX_DIMENSION, get_padded_dimension};

/// The time to compare a byte of codes or centroids with a query. Memory bandwidth limits it.
pub const BYTE_NANOSECONDS: f64 = 0.08;
const ROUTING_NANOSECONDS: f64 = 40_000.0;
const SEGMENT_NANOSECONDS: f64 = 3_000.0;
/// The time for each row of a segment with unmeasured tails, most of whose lists have one row.
const UNMEASURED_ROW_NANOSECONDS: f64 = 500.0;
const HIT_NANOSECONDS: f64 = 1_000.0;
const HIT_BYTES: u64 = 512;
const BASE_BYTES: u64 = 1 << 20;
/// The size of a row's factors, address and integer key.
const FORMAT_1_ROW_BYTES: usize = 28;
/// The scanned rows grow with about this power of the last hit's rank among all rows.
const RANK_EXPONENT: f64 = 0.4;
/// A prefilter or the row positions keep a filtered search within about this factor of another.
const MAX_FILTER_FACTOR: f64 = 3.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SearchCost {
    pub cpu_time: Duration,
    pub memory_bytes: u64,
}

/// Estimates the cost of a search of `segments` that are loaded.
pub fn estimate_search_cost(
    query: &VectorQuery,
    segments: &[(&Segment, SegmentMetadata)],
    selectivity: f64,
) -> Result<SearchCost> {
    let filter_factor = selectivity.powf(-RANK_EXPONENT).min(MAX_FILTER_FACTOR);
    let mut nanoseconds = ROUTING_NANOSECONDS + HIT_NANOSECONDS * query.limit as f64;
    for (segment, metadata) in segments {
        let scan_nanoseconds =
            estimate_scan_nanoseconds(query, metadata, count_rows(segment, metadata));
        nanoseconds += SEGMENT_NANOSECONDS + filter_factor * scan_nanoseconds;
        if metadata.has_unmeasured_tails() {
            nanoseconds += UNMEASURED_ROW_NANOSECONDS * count_rows(segment, metadata) as f64;
        }
    }
    Ok(SearchCost {
        cpu_time: Duration::from_nanos(nanoseconds as u64),
        memory_bytes: BASE_BYTES + HIT_BYTES * query.limit as u64,
    })
}

/// Estimates the CPU time of an [`super::ExactSearch`] of rows that are already in memory.
pub fn estimate_exact_nanoseconds(dimension: usize, row_count: u64) -> f64 {
    row_count as f64 * (5.0 + 0.2 * dimension as f64)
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
