//! Scans lists: estimates distances from 4-bit codes, and reranks with 8-bit residuals.
//!
//! A row is reranked if its estimate, less a multiple of the estimate's own standard deviation,
//! can enter the result. The work therefore adapts to the limit, the filter and the data.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stagedex_core::{Metric, Result, RowAddress};
use stagedex_index::RowFilter;

use super::top_k::{TopK, clamp_overflow};
use super::{PreparedQuery, Probe};
use crate::kernels::{BLOCK_ROW_COUNT, BlockPrefetcher, Candidate, LookupTable, ScanTerms};
use crate::model::VectorModel;
use crate::partition_file::{PartitionFile, RowDetails};
use crate::simd::prefetch;

/// The number of rows that are scanned with one bound, before their candidates are reranked.
const CHUNK_ROW_COUNT: usize = 16 * BLOCK_ROW_COUNT;
const UNBOUNDED_CHUNK_ROW_COUNT: usize = 3 * BLOCK_ROW_COUNT;
/// Candidates of several lists are reranked together once there are this many, so that their cache
/// misses overlap.
const MIN_RERANK_COUNT: usize = 24;
/// The same for preselected rows, which need no bound.
const MIN_SELECTED_COUNT: usize = 512;
/// The size of the residuals whose loads are in flight during reranking.
const PREFETCH_BYTES: usize = 2048;

/// A row of a result. Distances are internal ones.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Neighbor {
    /// The index of the row's list in a scan, or the number that the caller gave the row's file.
    pub file: u32,
    pub row: u32,
    pub distance: f32,
    /// The distance according to the 4-bit code.
    pub estimate: f32,
    /// The standard deviation of `estimate`.
    pub deviation: f32,
    /// The squared error of the row's 8-bit code.
    pub squared_error: f32,
}

pub struct Scanner<'a> {
    pub(super) model: &'a VectorModel,
    pub(super) query: &'a PreparedQuery,
    pub(super) filter: &'a dyn RowFilter,
    /// Whether most rows pass `filter`.
    is_filter_loose: bool,
    rerank_deviations: f32,
    table: LookupTable,
    prefetcher: BlockPrefetcher<'a>,
    pub(super) neighbors: TopK<Neighbor>,
}

/// The values that all rows of a list share.
#[derive(Clone, Copy)]
pub(super) struct ListScan<'a> {
    index: u32,
    centroid: &'a [f32],
    centroid_distance: f32,
    /// The standard deviation of an estimate, divided by the row's scale.
    unit_deviation: f32,
}

/// A list to scan.
pub(super) struct ProbedList<'a> {
    pub file: &'a PartitionFile,
    pub probe: &'a Probe,
    /// The rows that may pass the filter, if they are so few that they are reranked without a scan.
    pub selected_rows: Option<Vec<u32>>,
}

/// What reranking needs of a list whose file is in memory.
struct OpenList<'a> {
    file: &'a PartitionFile,
    details: &'a [RowDetails],
    scan: ListScan<'a>,
}

impl<'a> OpenList<'a> {
    fn new(file: &'a PartitionFile, scan: ListScan<'a>) -> Self {
        let details = file.details();
        Self {
            file,
            details,
            scan,
        }
    }
}

impl<'a> Scanner<'a> {
    pub fn new(
        model: &'a VectorModel,
        query: &'a PreparedQuery,
        filter: &'a dyn RowFilter,
        limit: usize,
        max_distance: f32,
        rerank_deviations: f32,
    ) -> Self {
        Self {
            model,
            query,
            filter,
            is_filter_loose: filter.selectivity() > 0.5,
            rerank_deviations,
            table: model
                .quantizer()
                .create_lookup_table(model.kernels, &query.vector),
            prefetcher: BlockPrefetcher::default(),
            neighbors: TopK::new(limit, max_distance),
        }
    }

    /// Scans `lists` in order, and returns the number of rows that it examined.
    pub(super) fn scan_lists(
        &mut self,
        lists: &[ProbedList<'a>],
        check_cancellation: &dyn Fn() -> Result<()>,
    ) -> Result<u64> {
        let centroids = self.model.centroids();
        for list in lists {
            prefetch(centroids.get_row(list.probe.partition as usize));
        }
        let scanned =
            (lists.iter()).filter(|list| !list.probe.is_uniform && list.selected_rows.is_none());
        let scanned = scanned.map(|list| (list.file.blocks(), list.probe.get_rows()));
        self.prefetcher = BlockPrefetcher::new(self.table.entries.len(), scanned);
        let open_lists: Vec<_> = (lists.iter().zip(0..))
            .map(|(list, index)| {
                OpenList::new(list.file, self.start_list(index, list.probe.partition))
            })
            .collect();
        let (mut row_count, mut candidates) = (0, Vec::with_capacity(CHUNK_ROW_COUNT / 4));
        let mut selected = Vec::new();
        for (index, list) in lists.iter().enumerate() {
            check_cancellation()?;
            let Some(rows) = &list.selected_rows else {
                self.rerank_selected_rows(&open_lists, &mut selected);
                row_count += self.scan_list(&open_lists, index, list.probe, &mut candidates);
                continue;
            };
            selected.extend(
                rows.iter()
                    .map(|&row| Candidate::without_estimate(index as u32, row)),
            );
            row_count += rows.len();
            if selected.len() >= MIN_SELECTED_COUNT {
                self.rerank_selected_rows(&open_lists, &mut selected);
            }
        }
        self.rerank_selected_rows(&open_lists, &mut selected);
        self.rerank_candidates(&open_lists, &mut candidates);
        Ok(row_count as u64)
    }

    /// Scans one list that is in the processor's cache. `candidates` is a reusable buffer.
    pub fn scan_single_list(
        &mut self,
        file: &PartitionFile,
        probe: &Probe,
        candidates: &mut Vec<Candidate>,
    ) {
        let lists = [OpenList::new(file, self.start_list(0, probe.partition))];
        self.scan_list(&lists, 0, probe, candidates);
        self.rerank_candidates(&lists, candidates);
    }

    /// Returns the number of rows that it examined, and may leave some in `candidates`.
    fn scan_list(
        &mut self,
        lists: &[OpenList<'_>],
        index: usize,
        probe: &Probe,
        candidates: &mut Vec<Candidate>,
    ) -> usize {
        let (file, list) = (lists[index].file, &lists[index].scan);
        if probe.is_uniform {
            return self.scan_copies(file, list, probe);
        }
        let mut rows = probe.get_rows();
        // No Euclidean distance is negative, so `limit` exact matches end the scan.
        let is_dot = self.model.metric() == Metric::Dot;
        while !rows.is_empty() && (is_dot || self.neighbors.max_distance >= 0.0) {
            self.scan_chunk(list, file.blocks(), &mut rows, candidates);
            if candidates.len() >= MIN_RERANK_COUNT {
                self.rerank_candidates(lists, candidates);
            }
        }
        probe.rows.len() - rows.len()
    }

    pub(super) fn start_list(&self, index: u32, partition: u32) -> ListScan<'a> {
        let centroid = self.model.centroids().get_row(partition as usize);
        let centroid_distance = self.query.compute_distance(self.model, centroid);
        let squared_norm = match self.model.metric() {
            Metric::Dot => self.query.norm.powi(2),
            _ => centroid_distance,
        };
        let variance = squared_norm * self.model.quantizer().deviation.powi(2)
            + self.table.get_rounding_deviation().powi(2);
        ListScan {
            index,
            centroid,
            centroid_distance,
            unit_deviation: self.get_product_weight() * variance.sqrt(),
        }
    }

    /// Returns the factor of the inner product of query and residual in a distance.
    fn get_product_weight(&self) -> f32 {
        match self.model.metric() {
            Metric::Dot => 1.0,
            _ => 2.0,
        }
    }

    /// Removes a chunk from the start of `rows`, and appends its candidates.
    pub(super) fn scan_chunk(
        &mut self,
        list: &ListScan<'_>,
        blocks: &[u8],
        rows: &mut Range<usize>,
        candidates: &mut Vec<Candidate>,
    ) {
        let max_distance = self.neighbors.max_distance;
        // Without a bound, every row of the chunk is a candidate.
        let row_count = match max_distance < f32::INFINITY {
            true => CHUNK_ROW_COUNT,
            false => UNBOUNDED_CHUNK_ROW_COUNT,
        };
        let end = (rows.end).min(rows.start - rows.start % BLOCK_ROW_COUNT + row_count);
        let chunk = std::mem::replace(&mut rows.start, end)..end;
        let sum_factor = -self.get_product_weight() * self.table.step;
        let terms = ScanTerms {
            offset: list.centroid_distance,
            sum_factor,
            scale_factor: -sum_factor * self.table.zero_sum
                - self.rerank_deviations * list.unit_deviation,
            max_lower_bound: max_distance,
            list: list.index,
        };
        let (table, prefetcher) = (&self.table, &mut self.prefetcher);
        (self.model.kernels).scan_blocks(table, blocks, chunk, prefetcher, terms, candidates);
    }

    /// Adds copies of one vector until they no longer improve the result.
    fn scan_copies(&mut self, file: &PartitionFile, list: &ListScan<'_>, probe: &Probe) -> usize {
        let first_row = probe.rows.start as usize;
        let (residual, details) = (file.get_residual(first_row), file.details());
        let distance = self.compute_distance(list, residual, &details[first_row]);
        for (index, row) in probe.rows.clone().enumerate() {
            if distance > self.neighbors.max_distance {
                return index.max(1);
            }
            let details = &details[row as usize];
            if self.filter.contains(RowAddress(details.address)) {
                let neighbor = Neighbor {
                    file: list.index,
                    row,
                    distance,
                    estimate: distance,
                    deviation: 0.0,
                    squared_error: details.squared_error,
                };
                self.neighbors.push(distance, neighbor);
            }
        }
        probe.rows.len()
    }

    /// Returns the neighbors in no particular order.
    pub fn finish(self) -> impl Iterator<Item = Neighbor> + use<> {
        self.neighbors.into_items()
    }

    /// Empties `candidates`.
    fn rerank_candidates(&mut self, lists: &[OpenList<'_>], candidates: &mut Vec<Candidate>) {
        for candidate in candidates.iter() {
            prefetch(std::slice::from_ref(get_details(lists, candidate)));
        }
        if self.is_filter_loose {
            // These loads would otherwise wait for the filter's.
            for candidate in candidates.iter().take(self.count_prefetched_residuals()) {
                prefetch(get_residual(lists, candidate));
            }
        }
        candidates.retain(|candidate| {
            (self.filter).contains(RowAddress(get_details(lists, candidate).address))
        });
        let limit = self.neighbors.limit;
        if candidates.len() / 2 > limit {
            // The best candidates tighten the bound, which then excludes most others.
            candidates.select_nth_unstable_by(limit, Candidate::compare_lower_bounds);
            self.rerank_rows(lists, &candidates[..limit]);
            candidates.drain(..limit);
            candidates.retain(|candidate| candidate.can_enter(self.neighbors.max_distance));
        }
        self.rerank_rows(lists, candidates);
        candidates.clear();
    }

    /// Like [`Self::rerank_candidates`], for rows that mostly pass the filter, whose test is a cache
    /// miss. It is left to those that are near enough.
    fn rerank_selected_rows(&mut self, lists: &[OpenList<'_>], rows: &mut Vec<Candidate>) {
        let prefetch_row = |row: &Candidate| {
            prefetch(std::slice::from_ref(get_details(lists, row)));
            prefetch(get_residual(lists, row));
        };
        let mut upcoming = rows.iter();
        (upcoming.by_ref().take(self.count_prefetched_residuals())).for_each(prefetch_row);
        for row in rows.iter() {
            upcoming.next().into_iter().for_each(prefetch_row);
            let (residual, details) = (get_residual(lists, row), get_details(lists, row));
            let list = &lists[row.list as usize].scan;
            if self.compute_distance(list, residual, details) <= self.neighbors.max_distance
                && self.filter.contains(RowAddress(details.address))
            {
                self.rerank_row(list, row, residual, details);
            }
        }
        rows.clear();
    }

    fn count_prefetched_residuals(&self) -> usize {
        PREFETCH_BYTES / self.query.vector.len()
    }

    fn rerank_rows(&mut self, lists: &[OpenList<'_>], candidates: &[Candidate]) {
        let mut upcoming = candidates.iter().map(|next| get_residual(lists, next));
        (upcoming.by_ref().take(self.count_prefetched_residuals())).for_each(prefetch);
        for candidate in candidates {
            prefetch(upcoming.next().unwrap_or_default());
            let (residual, details) = (
                get_residual(lists, candidate),
                get_details(lists, candidate),
            );
            self.rerank_row(
                &lists[candidate.list as usize].scan,
                candidate,
                residual,
                details,
            );
        }
    }

    #[inline]
    pub(super) fn rerank_row(
        &mut self,
        list: &ListScan<'_>,
        candidate: &Candidate,
        residual: &[i8],
        details: &RowDetails,
    ) {
        if !candidate.can_enter(self.neighbors.max_distance) {
            return;
        }
        let distance = self.compute_distance(list, residual, details);
        if distance <= self.neighbors.max_distance {
            let deviation = candidate.scale * list.unit_deviation;
            let neighbor = Neighbor {
                file: list.index,
                row: candidate.row,
                distance,
                estimate: candidate.lower_bound + self.rerank_deviations * deviation,
                deviation,
                squared_error: details.squared_error,
            };
            self.neighbors.push(distance, neighbor);
        }
    }

    #[inline]
    fn compute_distance(&self, list: &ListScan<'_>, residual: &[i8], details: &RowDetails) -> f32 {
        let (kernels, query) = (self.model.kernels, &self.query.vector);
        if self.model.metric() == Metric::Dot {
            let product = details.step * kernels.compute_code_dot(query, residual);
            return clamp_overflow(list.centroid_distance - product);
        }
        // Without the row's own rounding error, the remaining error shrinks with the distance.
        let distance = kernels.compute_code_distance(query, list.centroid, residual, details.step)
            - details.squared_error;
        if distance < 0.01 * details.squared_error {
            0.0
        } else {
            clamp_overflow(distance)
        }
    }
}

#[inline]
fn get_details<'a>(lists: &[OpenList<'a>], candidate: &Candidate) -> &'a RowDetails {
    &lists[candidate.list as usize].details[candidate.row as usize]
}

#[inline]
fn get_residual<'a>(lists: &[OpenList<'a>], candidate: &Candidate) -> &'a [i8] {
    lists[candidate.list as usize]
        .file
        .get_residual(candidate.row as usize)
}
