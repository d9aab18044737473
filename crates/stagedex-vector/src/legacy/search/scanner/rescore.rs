//! Rescores the candidates of a scan with their 8-bit residuals or, if projected, their extensions.

use bytemuck::cast_slice;
use smallvec::{SmallVec, smallvec};
use stagedex_core::{Result, RowAddress};

use super::{CANCELLATION_CHECK_BYTES, NORM_PER_SCALE, Scanner, compute_excess_tail};
use crate::legacy::kernels::{Candidate, ExtensionFactors, ExtensionQuery};
use crate::legacy::layout::{Layout, Section, Sections};
use crate::legacy::search::open_segment::RangeBatch;
use crate::legacy::search::pool::Neighbor;
use crate::search::query_vector::Estimate;
use crate::simd::{prefetch, prefetch_unaligned};

/// The first batch has this many more rows than the limit if their codes must be read.
const MIN_READ_COUNT: usize = 256;
/// The most copies that are filtered between two checks of the cancellation.
const MAX_FILTERED_COUNT: usize = 1 << 14;
const RESCORED_GROWTH: usize = 4;

/// The distance of two tails is uncertain beyond this many times that which training saw,
const MAX_USUAL_TAIL_RATIO: f32 = 1.1;
/// by this share of the rest (`journal/vector-cascade.md`).
const ALIGNED_TAIL_SHARE: f32 = 0.2;
/// The size of the codes whose loads are in flight.
const PREFETCH_BYTES: usize = 4096;

/// Most batches fit on the stack, which unlike a new allocation is in the processor's cache.
type RowValues<T> = SmallVec<[T; 32]>;

impl<'a> Scanner<'a> {
    /// Queues the first copies of one vector that pass the filter. They are in order of key, so no
    /// later one can be a hit. Near-duplicates have equal codes too, which the ranking checks for.
    pub(super) fn queue_copies(&mut self, list: u32) -> Result<()> {
        let mut rows = self.lists[list as usize].list.rows();
        let (mut selected, mut chunk_length) = (Vec::new(), self.pool.limit + 1);
        while selected.len() <= self.pool.limit && !rows.is_empty() {
            self.context.check_cancellation()?;
            let chunk = rows.by_ref().take(chunk_length);
            let chunk: Vec<_> = chunk
                .map(|row| Candidate::without_estimate(list, row))
                .collect();
            let copies = chunk.iter().zip(self.filter_rows(&chunk)?);
            selected.extend(copies.filter_map(|(copy, address)| address.map(|_| copy.row)));
            chunk_length = (RESCORED_GROWTH * chunk_length).min(MAX_FILTERED_COUNT);
        }
        if selected.len() > self.pool.limit {
            self.truncated_lists.push(list);
        }
        selected.truncate(self.pool.limit);
        self.queue_listed_rows(list, &selected);
        Ok(())
    }

    /// The best candidates go first. They tighten the bound, which then excludes most others.
    pub(super) fn rescore_candidates(&mut self) -> Result<()> {
        let mut candidates = std::mem::take(&mut self.candidates);
        self.prune_candidates(&mut candidates);
        if candidates
            .iter()
            .any(|it| self.get_file(it.list).is_filter_first)
        {
            let mut addresses = self.filter_rows(&candidates)?.into_iter();
            candidates.retain(|_| addresses.next().flatten().is_some());
        }
        let mut count = self.pool.limit + MIN_READ_COUNT;
        while !candidates.is_empty() {
            let mut start = 0;
            if candidates.len() / 4 > count && candidates.iter().any(Candidate::has_estimate) {
                start = candidates.len() - count;
                candidates.select_nth_unstable_by(start, |a, b| b.compare_lower_bounds(a));
            }
            for chunk in
                candidates[start..].chunks(CANCELLATION_CHECK_BYTES / self.query.vector.len())
            {
                self.rescore_rows(chunk)?;
            }
            candidates.truncate(start);
            self.prune_candidates(&mut candidates);
            count *= RESCORED_GROWTH;
        }
        self.candidates = candidates;
        Ok(())
    }

    fn prune_candidates(&mut self, candidates: &mut Vec<Candidate>) {
        let bound = self.get_scan_bound();
        candidates.retain(|candidate| candidate.can_enter(bound));
    }

    fn rescore_rows(&mut self, candidates: &[Candidate]) -> Result<()> {
        if candidates.len() > MIN_READ_COUNT {
            self.context.check_cancellation()?;
        }
        let code_bytes = self.query.model.shape.get_residual_bytes();
        self.statistics.scanned_bytes += (candidates.len() * code_bytes) as u64;
        // The factors of an 8-bit residual are in the row's details.
        let refined = if self.extension_query.is_none() {
            candidates
        } else {
            &[]
        };
        self.statistics.refined_row_count += refined.len() as u64;
        let code_batch = self.read_rows(candidates, Layout::locate_residuals)?;
        let details_batch = self.read_rows(refined, Layout::locate_details)?;
        let codes = self.list_rows(&code_batch, candidates, |file| file.residuals);
        let details = self.list_rows(&details_batch, refined, |file| file.details);
        let prefetch_row = |index: usize| {
            codes.get(index).inspect(|it| prefetch_unaligned(it));
            details.get(index).inspect(|it| prefetch_unaligned(it));
        };
        let prefetch_count = PREFETCH_BYTES / (code_bytes + 64) + 1;
        (0..prefetch_count).for_each(prefetch_row);
        let mut neighbors = RowValues::new();
        for (index, (&candidate, code)) in candidates.iter().zip(&codes).enumerate() {
            prefetch_row(index + prefetch_count);
            let neighbor = Neighbor {
                candidate,
                address: RowAddress(0),
                distance: match &self.extension_query {
                    Some(query) => self.extend_estimate(query, &candidate, code),
                    None => self.refine_row(&candidate, cast_slice(code), details[index]),
                },
            };
            if self.pool.admits(&neighbor) {
                neighbors.push(neighbor);
            }
        }
        self.add_neighbors(&mut neighbors)
    }

    /// Empties `neighbors`, and adds those that pass their filter to the pool, with their addresses.
    fn add_neighbors(&mut self, neighbors: &mut RowValues<Neighbor>) -> Result<()> {
        if neighbors.is_empty() {
            return Ok(());
        }
        let candidates: RowValues<_> = neighbors.iter().map(|it| it.candidate).collect();
        for (neighbor, address) in neighbors.drain(..).zip(self.filter_rows(&candidates)?) {
            if let Some(address) = address {
                self.pool.push(Neighbor {
                    address,
                    ..neighbor
                });
            }
        }
        Ok(())
    }

    /// Reads from one section the rows of those of `candidates` whose files are not loaded.
    fn read_rows(
        &self,
        candidates: &[Candidate],
        locate_section: fn(Layout) -> Section,
    ) -> Result<RangeBatch> {
        let rows = candidates.iter().take_while(|_| self.is_reading);
        let rows = rows.map(|it| (self.get_file(it.list), it.row));
        let find_range = |&layout: &Layout, row| locate_section(layout).find_item(row);
        RangeBatch::read(self.context.files(), rows, find_range)
    }

    /// Returns the content of the rows for which [`Self::read_rows`] returned `batch`.
    #[inline]
    fn list_rows<'b>(
        &self,
        batch: &'b RangeBatch,
        candidates: &[Candidate],
        get_section: impl Fn(&Sections) -> Section,
    ) -> RowValues<&'b [u8]>
    where
        'a: 'b,
    {
        let mut cursor = batch.create_cursor();
        let take_row = |candidate: &Candidate| {
            let file = self.get_file(candidate.list);
            cursor.take_range(file, get_section(&file.sections).find_item(candidate.row))
        };
        candidates.iter().map(take_row).collect()
    }

    fn read_addresses(&self, candidates: &[Candidate]) -> Result<RowValues<RowAddress>> {
        let batch = self.read_rows(candidates, Layout::locate_details)?;
        let contents = self.list_rows(&batch, candidates, |file| file.details);
        contents.iter().for_each(|content| prefetch(content));
        let rows = candidates.iter().zip(contents);
        Ok(rows
            .map(|(it, content)| self.get_file(it.list).layout.decode_address(content))
            .collect())
    }

    /// Returns the address of each of `candidates` that passes its filter.
    fn filter_rows(&mut self, candidates: &[Candidate]) -> Result<RowValues<Option<RowAddress>>> {
        self.tested_row_count += candidates.len();
        let addresses = self.read_addresses(candidates)?;
        let (mut matches, mut start): (RowValues<_>, _) = (smallvec![false; candidates.len()], 0);
        let get_segment = |candidate: &Candidate| self.get_file(candidate.list).segment_index;
        for run in candidates.chunk_by(|a, b| get_segment(a) == get_segment(b)) {
            let (filter, end) = (self.get_file(run[0].list).filter, start + run.len());
            filter.test_rows(&addresses[start..end], &mut matches[start..end]);
            start = end;
        }
        let rows = addresses.into_iter().zip(matches);
        Ok(rows
            .map(|(address, is_match)| is_match.then_some(address))
            .collect())
    }

    #[inline]
    fn extend_estimate(
        &self,
        query: &ExtensionQuery,
        candidate: &Candidate,
        extension: &[u8],
    ) -> Estimate {
        let (list, factors) = (
            &self.lists[candidate.list as usize],
            ExtensionFactors::read(extension),
        );
        let product =
            self.query.get_product_weight() * candidate.scale * query.compute_product(extension);
        let variance = (candidate.scale * list.extension_deviation).powi(2)
            + (factors.tail_norm * list.tail_deviation).powi(2)
            + list.input_deviation.powi(2);
        let distance = self.get_scan_estimate(candidate) + factors.bias - product;
        let mut uncertainty = 0.0;
        if !self.query.is_dot {
            // The estimate takes the two tails for orthogonal. If they are longer than those of rows
            // this near usually differ by, both may be in one cluster that the centroid is not in.
            let tail_distance = list.tail_square + factors.tail_norm.powi(2);
            let usual_distance = MAX_USUAL_TAIL_RATIO
                * (self.tail_ratio / NORM_PER_SCALE).powi(2)
                * (distance - tail_distance).max(0.0);
            uncertainty = ALIGNED_TAIL_SHARE * (tail_distance - usual_distance).max(0.0);
        }
        if list.excess_tail > 0.0 {
            // The cosine between the excess tails is anywhere from 0 to 1.
            let row_excess =
                compute_excess_tail(factors.tail_norm, candidate.scale * self.tail_ratio);
            let product = self.query.get_product_weight() * (list.excess_tail * row_excess).sqrt();
            uncertainty = uncertainty.max(0.5 * product);
        }
        if self.assumes_parallel_tails {
            // The pool's lower bound subtracts `uncertainty` once, and once more for each deviation.
            let max_product =
                self.query.get_product_weight() * list.tail_square.sqrt() * factors.tail_norm;
            uncertainty = uncertainty.max(max_product / (1.0 + self.pool.deviation_count));
        }
        Estimate::new(
            distance - uncertainty,
            variance.sqrt() + self.alignment_weight * uncertainty,
        )
    }

    #[inline]
    fn refine_row(&self, candidate: &Candidate, code: &[i8], details: &[u8]) -> Estimate {
        let (model, query) = (self.query.model, &self.query.vector);
        let list = &self.lists[candidate.list as usize];
        let details = list.file.layout.decode_details(details);
        let distance = if self.query.is_dot {
            list.centroid_distance - details.step * model.kernels.compute_code_dot(query, code)
        } else {
            let centroid = model.get_centroid(list.list.partition as usize);
            model
                .kernels
                .compute_code_distance(query, centroid, code, details.step)
                - details.squared_error
        };
        self.query
            .finish_distance(distance, details.squared_error, list.list.partition)
    }
}
