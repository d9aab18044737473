//! Computes the distances of projected rows from the refine files beside their fragments.

use stagedex_core::{Result, RowAddress};

use super::pool::{Neighbor, Pool};
use super::scanner::Scanner;
use crate::refine_file::{create_refine_request, find_refine_file};
use crate::search::query_vector::Estimate;
use crate::search::request::SearchScope;
use crate::simd::prefetch_unaligned;

/// The size of the codes that one read fetches at most.
const MAX_READ_BYTES: usize = 2 << 20;
/// With more rows within their errors of the hits, the lowest estimates are mostly error.
const MAX_NEIGHBORS_PER_HIT: usize = 4;
/// Independent tails make one estimate in three million too far by this many deviations.
const ALIGNED_DEVIATION_COUNT: f32 = 5.0;

/// The result of a scan, with the most precise distances that codes give.
pub struct RefinedRows {
    pub neighbors: Vec<Neighbor>,
    /// The segment's index and the address of each projected row that has no refine file.
    pub missing_rows: Vec<(usize, RowAddress)>,
    /// The bound by which the scan rejected rows.
    pub bound: f32,
    /// The bound according to the refine codes, if enough rows have them.
    refined_bound: Option<f32>,
    /// The largest result of [`measure_tail_error`].
    pub tail_error: f32,
}

impl RefinedRows {
    /// Returns whether `bound` may be nearer than the last hit is, because it came from the lowest of
    /// many estimates.
    pub fn is_bound_uncertain(&self, limit: usize) -> bool {
        self.neighbors.len() > MAX_NEIGHBORS_PER_HIT * limit
            || self.refined_bound.is_some_and(|it| it > self.bound)
    }
}

/// Takes the rows from the pool of `scanner`, and refines their distances if they are projected.
pub fn refine_neighbors(scanner: &mut Scanner<'_>, scope: &SearchScope<'_>) -> Result<RefinedRows> {
    let (query, model) = (scanner.query, scanner.query.model);
    let (candidates, bound) = (scanner.pool.take_neighbors(), scanner.pool.bound);
    if !model.shape.is_projected {
        return Ok(RefinedRows {
            neighbors: candidates,
            missing_rows: Vec::new(),
            bound,
            refined_bound: None,
            tail_error: 0.0,
        });
    }
    let (mut neighbors, mut requests, mut missing_rows) = (Vec::new(), Vec::new(), Vec::new());
    for neighbor in candidates {
        let segment_index = scanner.get_file(neighbor.candidate.list).segment_index;
        let (rows, offset) = (
            scope.segments[segment_index].rows,
            neighbor.address.offset(),
        );
        let derived_files = rows.get_derived_files(neighbor.address.fragment_id());
        if let Some(file) = find_refine_file(derived_files, scope.column_id, offset) {
            requests.push(create_refine_request(
                file,
                query.vector.len(),
                offset..offset + 1,
            ));
            neighbors.push(neighbor);
        } else {
            missing_rows.push((segment_index, neighbor.address));
        }
    }
    scanner.statistics.refined_row_count += neighbors.len() as u64;
    scanner.statistics.scanned_bytes += (neighbors.len() * query.vector.len()) as u64;
    let mut pool = Pool::new(scanner.pool.limit, f32::INFINITY);
    let mut tail_error = 0.0f32;
    let batch_length = MAX_READ_BYTES / query.vector.len();
    for (neighbors, requests) in neighbors
        .chunks(batch_length)
        .zip(requests.chunks(batch_length))
    {
        scanner.context.check_cancellation()?;
        let records = scanner.context.files().read_ranges(requests)?;
        records
            .iter()
            .take(2)
            .for_each(|record| prefetch_unaligned(record));
        for (index, (&neighbor, record)) in neighbors.iter().zip(&records).enumerate() {
            prefetch_unaligned(records.get(index + 2).map_or(&[][..], |next| next));
            if let Some(distance) = query.score_refine_record(record) {
                tail_error = tail_error.max(measure_tail_error(neighbor.distance, distance, bound));
                pool.push(Neighbor {
                    distance,
                    ..neighbor
                });
            }
        }
    }
    Ok(RefinedRows {
        neighbors: pool.take_neighbors(),
        missing_rows,
        bound,
        refined_bound: Some(pool.bound).filter(|it| it.is_finite()),
        tail_error,
    })
}

/// Returns by how much `projected` exceeds `refined` if the row is within `bound` mainly because its
/// tail is aligned with the query's, and otherwise zero. The estimates may have rejected more such
/// rows. A near-duplicate of the query has an aligned tail too, but is near in the projection.
pub fn measure_tail_error(projected: Estimate, refined: Estimate, bound: f32) -> f32 {
    let error = projected.value - refined.value;
    let is_aligned = error > ALIGNED_DEVIATION_COUNT * projected.deviation.hypot(refined.deviation);
    if is_aligned && error > bound - projected.value {
        error
    } else {
        0.0
    }
}
