//! Estimates the distances of candidates from their records, and passes on those that may be hits.
//!
//! Each stage passes its rows to the next when it holds too many, so memory is bounded even if the
//! codes cannot tell millions of rows apart.

use bytemuck::cast_slice;
use bytes::Bytes;
use stagedex_core::Result;

use super::anchors::Anchors;
use super::excluded_rows::ExcludedRows;
use super::open_segment::{ContentBatch, OpenSegment, read_records};
use super::pool::{Candidate, Neighbor, Pool};
use super::prepared_query::{PartitionScores, PreparedQuery};
use super::query_vector::Estimate;
use super::ranking::Ranking;
use super::refine::Refiner;
use crate::item::Item;
use crate::list::List;
use crate::refine_file::CodeFactors;
use crate::row_record::{read_partition, split_record};
use crate::simd::LANE_COUNT;

/// The number of loaded records whose cache misses overlap. Each batch tightens the bound of the next.
const LOADED_BATCH_LENGTH: usize = 64;
/// The same for candidates that seldom tighten it.
const UNORDERED_BATCH_LENGTH: usize = 192;
/// A candidate is likely to tighten the bound if it is within that with this share of its margin added.
const PROMISING_MARGIN_SHARE: f32 = 0.6;
/// The rows that are read, tested or listed between two checks of the cancellation.
pub const MAX_BATCH_LENGTH: usize = 4096;
/// The rows that a stage holds beyond twice the limit.
const MAX_EXTRA_ROW_COUNT: usize = 1 << 12;

/// A uniform list of which only the first selected rows were rescored.
struct TruncatedList {
    segment: u32,
    list: List,
    /// In ascending order.
    first_rows: Vec<u32>,
}

pub struct Rescorer<'a, 'b, 'c> {
    pub query: &'a PreparedQuery<'a>,
    pub segments: &'a [OpenSegment<'b>],
    pub ranking: &'a mut Ranking<'c>,
    pub anchors: Anchors<'a>,
    pub pool: Pool,
    excluded_rows: ExcludedRows,
    refiner: Refiner<'a, 'b>,
    truncated_lists: Vec<TruncatedList>,
    /// Whether a record was in a file that is not loaded. Larger batches then save round trips.
    is_reading: bool,
}

impl<'a, 'b, 'c> Rescorer<'a, 'b, 'c> {
    pub fn new(
        query: &'a PreparedQuery<'a>,
        segments: &'a [OpenSegment<'b>],
        ranking: &'a mut Ranking<'c>,
        anchors: Anchors<'a>,
        pool: Pool,
    ) -> Self {
        let refiner = Refiner::new(query, segments, pool.hit_count);
        Self {
            excluded_rows: ExcludedRows::new(query.model.shape, ranking.limit),
            query,
            segments,
            ranking,
            anchors,
            pool,
            refiner,
            truncated_lists: Vec::new(),
            is_reading: false,
        }
    }

    /// Rescores `candidates`, starting with those that are likely to tighten the bound.
    pub fn rescore_in_order(&mut self, candidates: &[Candidate]) -> Result<()> {
        let bound = self.pool.bound;
        // The promising ones, the others within the bound, and those beyond it. A branch would be unpredictable.
        let mut groups = [(); 3].map(|()| (vec![0u32; candidates.len()], 0));
        for (candidate, index) in candidates.iter().zip(0..) {
            let is_unpromising =
                candidate.lower_bound + PROMISING_MARGIN_SHARE * candidate.margin > bound;
            let (indexes, count) = &mut groups
                [usize::from(is_unpromising) + usize::from(candidate.lower_bound > bound)];
            indexes[*count] = index;
            *count += 1;
        }
        let [promising, others, distant] =
            groups.each_ref().map(|(indexes, count)| &indexes[..*count]);
        // The last group matters only to the near partitions, and the others rule out most of it.
        for (sorted, unordered) in [(promising, others), (distant, &[])] {
            let mut indexes = self.sort_candidates(candidates, sorted);
            indexes.extend_from_slice(unordered);
            let batch = indexes.iter().map(|&index| &candidates[index as usize]);
            self.rescore_batches(batch, unordered.len())?;
        }
        Ok(())
    }

    /// Returns those of `indexes` whose `candidates` may be admitted, in order of their lower bounds.
    fn sort_candidates(&self, candidates: &[Candidate], indexes: &[u32]) -> Vec<u32> {
        let mut order = Vec::with_capacity(indexes.len());
        for &index in indexes {
            let candidate = &candidates[index as usize];
            if self.pool.may_admit(candidate) {
                order.push(Item::new(candidate.lower_bound, index));
            }
        }
        order.sort_unstable();
        order.iter().map(|it| it.id()).collect()
    }

    pub fn rescore_candidates(&mut self, candidates: &[Candidate]) -> Result<()> {
        self.rescore_batches(candidates.iter(), 0)
    }

    /// The last `unordered_count` of `candidates` seldom tighten the bound.
    fn rescore_batches<'d>(
        &mut self,
        mut candidates: impl ExactSizeIterator<Item = &'d Candidate>,
        unordered_count: usize,
    ) -> Result<()> {
        let mut batch = Vec::with_capacity(candidates.len().min(UNORDERED_BATCH_LENGTH));
        loop {
            let max_count = match self.is_reading {
                false if candidates.len() <= unordered_count => UNORDERED_BATCH_LENGTH,
                false => LOADED_BATCH_LENGTH,
                true if self.pool.bound.is_finite() => MAX_BATCH_LENGTH,
                true => (2 * self.ranking.limit).clamp(LOADED_BATCH_LENGTH, MAX_BATCH_LENGTH),
            };
            batch.clear();
            while batch.len() < max_count
                && let Some(candidate) = candidates.next()
            {
                if self.pool.may_admit(candidate) && !self.excluded_rows.contains(candidate) {
                    batch.push(*candidate);
                }
            }
            if batch.is_empty() {
                return Ok(());
            }
            self.rescore_batch(&batch)?;
        }
    }

    fn rescore_batch(&mut self, batch: &[Candidate]) -> Result<()> {
        self.ranking.context.check_cancellation()?;
        let (mut buffers, mut admitted) = (Vec::new(), Vec::new());
        let records = self.read_records(batch, &mut buffers)?;
        let distances = self.score_records(&records);
        for ((candidate, record), distance) in batch.iter().zip(records).zip(distances) {
            if self.pool.excludes(distance) {
                self.excluded_rows.insert(candidate);
            } else if self
                .pool
                .admits(candidate, read_partition(record), distance)
            {
                admitted.push((*candidate, distance, read_partition(record)));
            }
        }
        drop(buffers);
        for run in admitted.chunk_by(|a, b| a.0.segment == b.0.segment) {
            let addresses = self.segments[run[0].0.segment as usize]
                .select_rows(run.iter().map(|it| it.0.row))?;
            for (&(candidate, distance, partition), address) in run.iter().zip(addresses) {
                if let Some(address) = address {
                    let neighbor = Neighbor {
                        candidate,
                        address,
                        distance,
                    };
                    self.push_neighbor(neighbor, partition)?;
                }
            }
        }
        Ok(())
    }

    fn push_neighbor(&mut self, neighbor: Neighbor, partition: u32) -> Result<()> {
        self.pool.push(neighbor, partition);
        let max_count = 2 * self.ranking.limit + MAX_EXTRA_ROW_COUNT;
        if self.pool.neighbors.len() < 2 * max_count {
            return Ok(());
        }
        self.pool.prune_neighbors();
        if self.pool.neighbors.len() > max_count {
            self.refiner.refine_pool(&mut self.pool, self.ranking)?;
            if self.refiner.neighbors.len() > max_count {
                self.rank_neighbors()?;
            }
        }
        Ok(())
    }

    /// Returns the record of each of `candidates`, and keeps those that are not loaded in `buffers`.
    fn read_records<'d>(
        &mut self,
        candidates: &[Candidate],
        buffers: &'d mut Vec<Bytes>,
    ) -> Result<Vec<&'d [u8]>>
    where
        'a: 'd,
    {
        let rows = candidates
            .iter()
            .map(|it| (&self.segments[it.segment as usize], it.row));
        let (records, is_reading) = read_records(rows, buffers)?;
        self.is_reading |= is_reading;
        self.ranking.statistics.scanned_bytes +=
            (records.len() * records.first().map_or(0, |it| it.len())) as u64;
        Ok(records)
    }

    /// Returns the scores of each candidate's partition. The model must have a projection, and another
    /// metric than dot.
    pub fn score_partitions(&mut self, candidates: &[Candidate]) -> Result<Vec<PartitionScores>> {
        let (model, vector, mut scores) = (
            self.query.model,
            self.query.routing_vector(),
            Vec::with_capacity(candidates.len()),
        );
        while scores.len() < candidates.len() {
            self.ranking.context.check_cancellation()?;
            let count = if self.is_reading {
                MAX_BATCH_LENGTH
            } else {
                LOADED_BATCH_LENGTH
            };
            let (batch, mut buffers) = (
                &candidates[scores.len()..candidates.len().min(scores.len() + count)],
                Vec::new(),
            );
            let records = self.read_records(batch, &mut buffers)?;
            let partitions = records.iter().map(|it| read_partition(it) as usize);
            partitions
                .clone()
                .for_each(|it| model.prefetch_routing_centroid(it));
            for partition in partitions {
                let centroid = model.get_compact_centroid(partition);
                let centroid = centroid.expect("the model has a projection").projected;
                let distance = centroid.compute_distance(model.kernels, vector);
                scores.push(self.query.score_partition(partition, distance));
            }
        }
        self.ranking.statistics.scanned_bytes += (scores.len() * vector.len()) as u64;
        Ok(scores)
    }

    fn score_records(&mut self, records: &[&[u8]]) -> Vec<Estimate> {
        self.ranking.statistics.rescored_row_count += records.len() as u64;
        if self.query.model.shape.is_projected {
            return self.anchors.score_records(records);
        }
        records
            .iter()
            .map(|it| score_residual(self.query, it))
            .collect()
    }

    /// Rescores the first selected rows of those uniform `lists` whose vector may be a hit. Their rows
    /// are in order of key, so no later one can be. Each list follows the index of its segment.
    pub fn rescore_uniform_lists(&mut self, lists: &[(u32, &List)]) -> Result<()> {
        if lists.is_empty() {
            return Ok(());
        }
        let (format, mut batch, mut buffers) = (
            self.anchors.format,
            ContentBatch::with_capacity(lists.len()),
            Vec::new(),
        );
        for &(segment, list) in lists {
            let first_tile = 0..list.row_count.min(LANE_COUNT as u32);
            batch.push_range(
                self.segments[segment as usize].get_list_file(list)?,
                format.locate_rows(list, first_tile),
            )?;
        }
        let contents = batch.read_contents(self.ranking.context.files(), &mut buffers)?;
        let first_rows = contents
            .iter()
            .filter_map(|content| format.iterate_row_words(content).next());
        let create_candidate = |(&(segment, _), word): (&(u32, _), u32)| {
            Candidate::without_bound(segment, word & !crate::list::EXTRA_COPY_BIT)
        };
        let candidates = Vec::from_iter(lists.iter().zip(first_rows).map(create_candidate));
        let records = self.read_records(&candidates, &mut buffers)?;
        let mut estimates = Vec::from_iter(self.score_records(&records).into_iter().zip(lists));
        drop(buffers);
        estimates.sort_by(|a, b| a.0.value.total_cmp(&b.0.value));
        for (distance, &(segment, list)) in estimates {
            if distance.add_deviations(-self.pool.deviation_count) <= self.pool.bound {
                self.rescore_first_copies(segment, list)?;
            }
        }
        Ok(())
    }

    fn rescore_first_copies(&mut self, segment: u32, list: &List) -> Result<()> {
        let (opened, limit) = (&self.segments[segment as usize], self.ranking.limit);
        let (mut first_rows, mut start) = (Vec::new(), 0);
        while first_rows.len() <= limit && start < list.row_count {
            self.ranking.context.check_cancellation()?;
            let end = list
                .row_count
                .min(start + start.clamp(LANE_COUNT as u32, MAX_BATCH_LENGTH as u32));
            let rows = opened.read_list_rows(&self.anchors.format, list, start..end)?;
            let addresses = opened.select_rows(rows.iter().copied())?;
            first_rows.extend(
                rows.into_iter()
                    .zip(addresses)
                    .filter_map(|(row, address)| address.map(|_| row)),
            );
            start = end;
        }
        if first_rows.len() > limit {
            first_rows.truncate(limit);
            first_rows.sort_unstable();
            self.truncated_lists.push(TruncatedList {
                segment,
                list: *list,
                first_rows: first_rows.clone(),
            });
        }
        self.rescore_candidates(&Vec::from_iter(
            first_rows
                .into_iter()
                .map(|row| Candidate::without_bound(segment, row)),
        ))
    }

    /// Refines the remaining rows, and returns the distance of the last hit.
    pub fn refine_neighbors(&mut self) -> Result<f32> {
        self.refiner.refine_pool(&mut self.pool, self.ranking)?;
        self.ranking.statistics.scanned_bytes +=
            (self.anchors.created_count * self.query.model.centroid_bytes) as u64;
        Ok(self.refiner.distances.limit)
    }

    /// Moves the refined rows to the ranking, with all rows of a truncated list of near-duplicates.
    pub fn rank_neighbors(&mut self) -> Result<()> {
        for TruncatedList {
            segment,
            list,
            first_rows,
        } in &self.truncated_lists
        {
            let is_in_list = |it: &&Neighbor| {
                it.candidate.segment == *segment
                    && first_rows.binary_search(&it.candidate.row).is_ok()
            };
            let (opened, neighbors) = (
                &self.segments[*segment as usize],
                &mut self.refiner.neighbors,
            );
            let Some(first) = neighbors.iter().find(is_in_list) else {
                continue;
            };
            let addresses = neighbors
                .iter()
                .filter(is_in_list)
                .map(|it| it.address)
                .collect();
            if self.ranking.check_copies(
                self.query,
                opened.index,
                addresses,
                first.distance,
                list.row_count,
            )? {
                continue;
            }
            neighbors.retain(|neighbor| !is_in_list(&neighbor));
            for start in (0..list.row_count).step_by(MAX_BATCH_LENGTH) {
                let positions = start
                    ..list
                        .row_count
                        .min(start.saturating_add(MAX_BATCH_LENGTH as u32));
                let rows = opened.read_list_rows(&self.anchors.format, list, positions)?;
                let addresses = opened.select_rows(rows.into_iter())?.into_iter().flatten();
                self.ranking
                    .add_exact_rows(opened.index, addresses.collect())?;
            }
        }
        self.refiner.rank_neighbors(self.ranking)
    }
}

/// Returns the distance of a row from the 8-bit code in its record.
#[inline]
pub fn score_residual(query: &PreparedQuery<'_>, record: &[u8]) -> Estimate {
    let (model, partition) = (query.model, read_partition(record) as usize);
    let (factors, code) = split_record::<CodeFactors>(record);
    let (code, step, centroid) = (
        cast_slice(code),
        factors.get_step(),
        model.get_centroid(partition),
    );
    let squared_error = factors.get_squared_error(step, code.len());
    if query.is_dot {
        let product = model.kernels.compute_dot(&query.vector, centroid)
            + step * model.kernels.compute_code_dot(&query.vector, code);
        return query.create_estimate(
            -product,
            squared_error,
            model.get_centroid_norms(partition).centered,
        );
    }
    let distance = model
        .kernels
        .compute_code_distance(&query.vector, centroid, code, step);
    query.create_estimate(distance - squared_error, squared_error, 0.0)
}
