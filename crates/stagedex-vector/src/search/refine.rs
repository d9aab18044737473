//! Computes the most precise distances that codes give, and passes the rows to the ranking.

use stagedex_core::{Result, prefetch_pages};

use super::keys::read_keys;
use super::open_segment::OpenSegment;
use super::pool::{Neighbor, Pool};
use super::prepared_query::PreparedQuery;
use super::ranking::{Ranking, RowLocation};
use super::round_trips::read_in_round_trips;
use super::smallest_values::SmallestValues;
use super::uncertainty::CROWDING_DEVIATION_COUNT;
use crate::refine_file::{create_refine_request, find_refine_file};
use crate::simd::prefetch_unaligned;

/// The size of the codes that one read fetches at most.
const MAX_READ_BYTES: usize = 2 << 20;

pub struct Refiner<'a, 'b> {
    query: &'a PreparedQuery<'a>,
    segments: &'a [OpenSegment<'b>],
    /// Its limit is the distance of the last hit.
    pub distances: SmallestValues,
    pub neighbors: Vec<Neighbor>,
}

impl<'a, 'b> Refiner<'a, 'b> {
    pub fn new(
        query: &'a PreparedQuery<'a>,
        segments: &'a [OpenSegment<'b>],
        limit: usize,
    ) -> Self {
        Self {
            query,
            segments,
            distances: SmallestValues::new(limit),
            neighbors: Vec::new(),
        }
    }

    /// Takes the rows of `pool`. It reads refine codes in two batches: of the rows that the estimates
    /// leave as possible hits, and then of those that the refined distances still do.
    pub fn refine_pool(&mut self, pool: &mut Pool, ranking: &mut Ranking<'_>) -> Result<()> {
        pool.prune_neighbors();
        let mut pending = std::mem::take(&mut pool.neighbors);
        if self.query.model.shape.is_projected {
            let mut estimates = self.distances.clone();
            pending
                .iter()
                .for_each(|it| estimates.push(it.distance.value));
            let mut limit = estimates.limit;
            for _ in 0..2 {
                let batch = pending.extract_if(.., |it| {
                    it.distance.add_deviations(-pool.deviation_count) <= limit
                });
                self.read_refine_codes(&Vec::from_iter(batch), ranking)?;
                limit = self.distances.limit;
            }
        } else {
            pending
                .into_iter()
                .for_each(|neighbor| self.push_neighbor(neighbor));
        }

        let limit = self.distances.limit;
        self.neighbors
            .retain(|it| it.distance.add_deviations(-CROWDING_DEVIATION_COUNT) <= limit);
        Ok(())
    }

    /// Moves the refined rows to `ranking`.
    pub fn rank_neighbors(&mut self, ranking: &mut Ranking<'_>) -> Result<()> {
        let (neighbors, files) = (std::mem::take(&mut self.neighbors), ranking.context.files());
        let locate_key = |it: &Neighbor| {
            self.segments[it.candidate.segment as usize].locate_key(it.candidate.row)
        };
        ranking.add_estimated_rows(
            self.query,
            neighbors,
            |it| (self.locate_row(it), it.distance),
            |neighbors| {
                read_keys(
                    &neighbors
                        .iter()
                        .map(locate_key)
                        .collect::<Result<Vec<_>>>()?,
                    files,
                )
            },
        )
    }

    fn locate_row(&self, neighbor: &Neighbor) -> RowLocation {
        (
            self.segments[neighbor.candidate.segment as usize].index,
            neighbor.address,
        )
    }

    fn push_neighbor(&mut self, neighbor: Neighbor) {
        self.distances.push(neighbor.distance.add_deviations(1.0));
        self.neighbors.push(neighbor);
    }

    fn read_refine_codes(
        &mut self,
        neighbors: &[Neighbor],
        ranking: &mut Ranking<'_>,
    ) -> Result<()> {
        let dimension = self.query.vector.len();
        for neighbors in neighbors.chunks(MAX_READ_BYTES / dimension) {
            ranking.context.check_cancellation()?;
            let (mut refined, mut requests, mut rows_without_code) =
                (Vec::new(), Vec::new(), Vec::new());
            for neighbor in neighbors {
                let (rows, offset) = (
                    self.segments[neighbor.candidate.segment as usize].rows,
                    neighbor.address.offset(),
                );
                let derived_files = rows.get_derived_files(neighbor.address.fragment_id());
                if let Some(file) = find_refine_file(derived_files, ranking.scope.column_id, offset)
                {
                    requests.push(create_refine_request(file, dimension, offset..offset + 1));
                    refined.push(*neighbor);
                } else {
                    rows_without_code.push(self.locate_row(neighbor));
                }
            }
            ranking.rank_exactly(rows_without_code)?;
            ranking.statistics.refined_row_count += refined.len() as u64;
            ranking.statistics.scanned_bytes += (refined.len() * dimension) as u64;
            let records = read_in_round_trips(ranking.context.files(), &requests)?;
            prefetch_pages(records.iter().map(|record| &record[..]));
            records
                .iter()
                .take(2)
                .for_each(|record| prefetch_unaligned(record));
            for (index, (neighbor, record)) in refined.into_iter().zip(&records).enumerate() {
                prefetch_unaligned(records.get(index + 2).map_or(&[][..], |next| next));
                if let Some(distance) = self.query.score_refine_record(record) {
                    self.push_neighbor(Neighbor {
                        distance,
                        ..neighbor
                    });
                }
            }
        }
        Ok(())
    }
}
