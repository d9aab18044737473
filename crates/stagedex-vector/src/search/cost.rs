//! Estimates of the CPU time of searches.

use std::time::Duration;

use super::request::VectorQuery;
use super::search_width::{
    estimate_probing_nanoseconds, estimate_rescoring_nanoseconds, estimate_widening,
    get_usual_fraction,
};
use crate::legacy;
use crate::metadata::SegmentMetadata;

const ROUTING_NANOSECONDS: f64 = 40_000.0;
const SEGMENT_NANOSECONDS: f64 = 3_000.0;
const HIT_NANOSECONDS: f64 = 1_000.0;

/// Estimates the CPU time of a search of `segments` that are loaded.
pub fn estimate_search_cost(
    query: &VectorQuery,
    segments: &[SegmentMetadata],
    selectivity: f64,
) -> Duration {
    let mut nanoseconds = ROUTING_NANOSECONDS + HIT_NANOSECONDS * query.limit as f64;
    for metadata in segments {
        nanoseconds +=
            SEGMENT_NANOSECONDS + estimate_segment_nanoseconds(query, metadata, selectivity);
    }
    Duration::from_nanos(nanoseconds as u64)
}

fn estimate_segment_nanoseconds(
    query: &VectorQuery,
    metadata: &SegmentMetadata,
    selectivity: f64,
) -> f64 {
    if let Some(legacy) = &metadata.legacy {
        return legacy::estimate_segment_nanoseconds(
            query,
            legacy,
            metadata.row_count,
            selectivity,
        );
    }
    let fraction = match query.nprobes {
        Some(nprobes) => f64::from(nprobes) / metadata.partition_count.max(1) as f64,
        None => {
            get_usual_fraction(metadata)
                * estimate_widening(metadata.get_shape(), query.limit, selectivity)
        }
    };
    estimate_probing_nanoseconds(metadata, metadata.copy_count, fraction, selectivity).min(
        estimate_rescoring_nanoseconds(metadata, selectivity * metadata.row_count as f64, fraction),
    )
}

/// Estimates the CPU time of an [`crate::ExactSearch`] of rows that are already in memory.
pub fn estimate_exact_nanoseconds(dimension: usize, row_count: u64) -> f64 {
    row_count as f64 * (5.0 + 0.2 * dimension as f64)
}
