//! Scans blocks of rows with their short codes, and rescores the candidates with longer ones.
//!
//! A row is a candidate if its estimate, less a multiple of the estimate's own standard deviation,
//! is within the bound. The work therefore adapts to the limit, the filter and the data.

mod rescore;

use std::num::NonZero;
use std::ops::Range;

use stagedex_core::Result;
use stagedex_index::SearchContext;

use super::open_segment::{OpenFile, RangeBatch};
use super::partition_order::RankedPartition;
use super::pool::Pool;
use super::prepared_query::PreparedQuery;
use super::probe_rule::{Cluster, RADIUS_MARGIN};
use crate::legacy::calibration::Thresholds;
use crate::legacy::directory::List;
use crate::legacy::kernels::{
    BLOCK_ROW_COUNT, Candidate, EXTENSION_DEVIATION, ExtensionQuery, LookupTable, ScanBlock,
    get_block_bytes, read_block_factors,
};
use crate::legacy::layout::Layout;
use crate::legacy::quantizer::CodeShape;
use crate::search::request::SearchStatistics;
use crate::search::round_trips::plan_round_trips;

/// The number of blocks that are scanned with one bound.
const CHUNK_BLOCK_COUNT: usize = 16;
/// Without a bound, every row of a chunk is a candidate.
const UNBOUNDED_CHUNK_BLOCK_COUNT: usize = 3;
/// Growing a vector copies it to memory that is not in the cache.
const RESERVED_COUNT: usize = 512;
const MAX_CANDIDATE_COUNT: usize = 1 << 18;
/// Bounds the blocks that a search of files that are not loaded holds at once.
pub const MAX_BATCH_BYTES: usize = 32 << 20;
/// Reading this many bytes takes about as long as a round trip to a cloud store.
const MAX_READ_AHEAD_BYTES: usize = 16 << 20;
const CANCELLATION_CHECK_BYTES: usize = 1 << 20;
/// The scan lowers its bounds by this many times [`OpenList::input_deviation`].
const INPUT_DEVIATION_COUNT: f32 = 3.0;
/// A squared tail norm up to this many times the typical one is ordinary.
const MAX_ORDINARY_TAIL_RATIO: f32 = 2.5;
/// The norm of a projected residual, divided by its scale.
const NORM_PER_SCALE: f32 = std::f32::consts::FRAC_2_PI;
/// Rescoring one row costs about as much as scanning this many more bytes than its code has.
pub const RANDOM_ACCESS_BYTES: usize = 1024;

/// A list of which a search scans some rows.
#[derive(Clone, Copy)]
pub struct OpenList<'a> {
    pub file: &'a OpenFile<'a>,
    pub list: List,
    pub partition_rank: f32,
    pub centroid_distance: f32,
    /// The standard deviation of a scan's estimate, divided by the row's scale.
    pub unit_deviation: f32,
    /// The same for the part of an extended estimate that the projection keeps.
    extension_deviation: f32,
    /// The standard deviation of the other part, divided by the norm of the row's tail.
    tail_deviation: f32,
    /// The squared norm of the tail of the query's residual.
    tail_square: f32,
    /// The result of [`compute_excess_tail`] for the query.
    excess_tail: f32,
    /// The result of [`PreparedQuery::compute_input_deviation`].
    input_deviation: f32,
    /// What the scan subtracts from every lower bound because of those two.
    scan_slack: f32,
}

impl OpenList<'_> {
    pub fn get_cluster(&self) -> Cluster {
        Cluster {
            distance: self.centroid_distance,
            radius: self.list.max_radius,
        }
    }
}

/// The rows to scan of one block.
#[derive(Clone, Copy)]
struct QueuedBlock {
    list: u32,
    first_row: u32,
    mask: u64,
}

impl QueuedBlock {
    /// Returns the smallest range that has the selected rows.
    fn get_rows(&self) -> Range<usize> {
        let first_row = self.first_row as usize;
        first_row + self.mask.trailing_zeros() as usize..first_row + self.mask.ilog2() as usize + 1
    }
}

/// The rows that were scanned under a finite bound, and those that passed it.
#[derive(Clone, Copy, Default)]
pub struct ScanCounts {
    row_count: usize,
    pub candidate_count: usize,
}

impl ScanCounts {
    pub fn subtract(self, earlier: Self) -> Self {
        Self {
            row_count: self.row_count - earlier.row_count,
            candidate_count: self.candidate_count - earlier.candidate_count,
        }
    }

    /// Returns the share of the rows that passed, which is 1 if none was scanned.
    pub fn compute_share(self) -> f64 {
        (self.candidate_count + 1) as f64 / (self.row_count + 1) as f64
    }
}

pub struct Scanner<'a> {
    pub query: &'a PreparedQuery<'a>,
    pub context: &'a dyn SearchContext,
    scan_deviations: f32,
    table: LookupTable,
    /// `None` unless the model has a projection.
    extension_query: Option<ExtensionQuery>,
    /// The typical norm of a row's tail, divided by its scale.
    tail_ratio: f32,
    /// Up to this many rows of a block are rescored without scanning it.
    max_sparse_count: u32,
    pub lists: Vec<OpenList<'a>>,
    blocks: Vec<QueuedBlock>,

    candidates: Vec<Candidate>,

    /// Whether the file of any list is not loaded.
    pub is_reading: bool,

    /// The uniform lists that have more selected rows than were queued.
    pub truncated_lists: Vec<u32>,
    /// The number of rows that were passed to a filter.
    pub tested_row_count: usize,
    pub bounded_counts: ScanCounts,
    /// The share of the uncertainty from aligned tails that counts as a standard deviation.
    pub alignment_weight: f32,
    /// Whether the lower bounds must hold for a row whose tail is parallel to the query's.
    pub assumes_parallel_tails: bool,
    pub pool: Pool,
    pub statistics: SearchStatistics,
}

impl<'a> Scanner<'a> {
    pub fn new(
        query: &'a PreparedQuery<'a>,
        limit: usize,
        bound: f32,
        context: &'a dyn SearchContext,
    ) -> Self {
        let shape = query.model.shape;
        let (quantizer, kernels) = (query.model.quantizer(), query.model.kernels);
        Self {
            query,
            context,
            scan_deviations: Thresholds::EXHAUSTIVE.scan_deviations,
            table: quantizer.create_lookup_table(kernels, query.scan_vector()),
            extension_query: query
                .model
                .projection()
                .map(|_| ExtensionQuery::new(kernels, query.scan_vector())),
            tail_ratio: query
                .model
                .projection()
                .map_or(0.0, |it| it.parameters.tail_ratio),
            max_sparse_count: ((get_block_bytes(shape.get_scan_bytes()) - 1)
                / get_sparse_row_bytes(shape)) as u32,
            lists: Vec::new(),
            blocks: Vec::new(),

            candidates: Vec::new(),

            is_reading: false,

            truncated_lists: Vec::new(),
            tested_row_count: 0,
            bounded_counts: ScanCounts::default(),
            alignment_weight: 1.0,
            assumes_parallel_tails: false,
            pool: Pool::new(limit, bound),
            statistics: SearchStatistics::default(),
        }
    }

    /// Allocates what the search of a large segment usually needs.
    pub fn reserve_buffers(&mut self) {
        self.lists.reserve(RESERVED_COUNT);
        self.blocks.reserve(RESERVED_COUNT);
        self.candidates.reserve(RESERVED_COUNT);
    }

    /// No rows may be queued.
    pub fn set_thresholds(&mut self, thresholds: &Thresholds) {
        self.scan_deviations = thresholds.scan_deviations;
        if self.extension_query.is_some() {
            self.pool.deviation_count = thresholds.extension_deviations;
        }
    }

    /// Forgets the rows found so far but keeps the bounds, for a scan that finds the rows again.
    pub fn clear_rows(&mut self) {
        self.pool.clear();

        self.truncated_lists.clear();
    }

    /// Returns the list's index in `self.lists`. `ranked` is its partition, if that has a rank.
    pub fn open_list(
        &mut self,
        file: &'a OpenFile<'a>,
        list: &'a List,
        partition_rank: f32,
        ranked: Option<RankedPartition>,
    ) -> u32 {
        self.is_reading |= file.loaded.is_none();
        let previous = self
            .lists
            .last()
            .filter(|it| it.list.partition == list.partition);
        let opened = match previous {
            Some(&previous) => previous,
            None => self.measure_partition(file, list, ranked),
        };
        let input_deviation = self
            .query
            .compute_input_deviation(list, opened.centroid_distance);
        let tail_factor = if self.query.is_dot {
            list.max_radius
        } else {
            self.query.get_product_weight()
        };
        self.lists.push(OpenList {
            file,
            list: *list,
            partition_rank,
            input_deviation,
            scan_slack: opened.excess_tail * tail_factor + INPUT_DEVIATION_COUNT * input_deviation,
            ..opened
        });
        self.lists.len() as u32 - 1
    }

    fn measure_partition(
        &mut self,
        file: &'a OpenFile<'a>,
        list: &'a List,
        ranked: Option<RankedPartition>,
    ) -> OpenList<'a> {
        let (query, model) = (self.query, self.query.model);
        let exact = ranked.filter(|_| model.shape.is_projected);
        let centroid_distance = match exact {
            Some(exact) => exact.distance,
            None => {
                self.statistics.scanned_bytes += model.centroid_bytes as u64;
                query.compute_centroid_distance(list.partition)
            }
        };
        // The squared norms of the vector that residuals are multiplied by, and of its projection.
        let full_square = if query.is_dot { 1.0 } else { centroid_distance };
        let (mut scan_square, mut tail_deviation, mut excess_tail) = (full_square, 0.0, 0.0);
        if let Some(projection) = model.projection() {
            let vector = query.scan_vector();
            scan_square = match exact {
                Some(exact) => exact.compute_scan_distance(),
                None if query.is_dot => model.kernels.compute_dot(vector, vector),
                None => query.compute_scan_distance(list.partition),
            };
            let tail_norm = (full_square - scan_square).max(0.0).sqrt();
            tail_deviation = tail_norm * projection.parameters.tail_deviation;
            let scale = scan_square.sqrt() / NORM_PER_SCALE;
            excess_tail = compute_excess_tail(tail_norm, scale * self.tail_ratio);
        }
        let (weight, rounding_variance) = (
            query.get_product_weight(),
            self.table.get_rounding_deviation().powi(2),
        );
        let scan_variance = scan_square * model.quantizer().deviation.powi(2)
            + (tail_deviation * self.tail_ratio).powi(2);
        let extension_variance =
            scan_square * EXTENSION_DEVIATION.powi(2) / model.shape.scan_dimension as f32;
        OpenList {
            file,
            list: *list,
            partition_rank: 1.0,
            centroid_distance,
            unit_deviation: weight * (scan_variance + rounding_variance).sqrt(),
            extension_deviation: weight * (extension_variance + rounding_variance).sqrt(),
            tail_deviation: weight * tail_deviation,
            tail_square: (full_square - scan_square).max(0.0),
            excess_tail,
            input_deviation: 0.0,
            scan_slack: 0.0,
        }
    }

    /// Returns `false` if the radius of an open list excludes all its rows.
    pub fn can_have_hits(&self, list: u32) -> bool {
        let list = &self.lists[list as usize];
        let (cluster, bound) = (
            list.get_cluster(),
            self.pool.bound + INPUT_DEVIATION_COUNT * list.input_deviation,
        );
        let reachable_distance =
            RADIUS_MARGIN * (bound.max(0.0).sqrt() + cluster.radius.min(f32::MAX));
        self.query.is_dot || cluster.distance.min(f32::MAX) <= reachable_distance.powi(2)
    }

    /// Estimates the median radius of the first rows of the first open list that has `min_row_count`
    /// rows. It is zero without such a list.
    pub fn estimate_median_radius(&self, min_row_count: u64) -> Result<f32> {
        let is_long = |it: &&OpenList<'_>| u64::from(it.list.row_count) >= min_row_count;
        let Some(OpenList { file, list, .. }) = self.lists.iter().find(is_long) else {
            return Ok(0.0);
        };
        let (model, start) = (self.query.model, list.first_row as usize);
        let row_count = BLOCK_ROW_COUNT.min(list.row_count as usize);
        let range = file.layout.find_blocks(&(start..start + row_count));
        let requests = std::iter::once((*file, range.clone()));
        let batch = RangeBatch::read(self.context.files(), requests, |_, range| range)?;
        let blocks = batch.create_cursor().take_range(file, range);
        let read_scale = |index| {
            let row = start % BLOCK_ROW_COUNT + index;
            read_block_factors(blocks, row, model.shape.get_scan_bytes()).get_scale()
        };
        let mut scales: Vec<_> = (0..row_count).map(read_scale).collect();
        let scale = *scales
            .select_nth_unstable_by(row_count / 2, f32::total_cmp)
            .1;
        Ok(scale
            * model
                .quantizer()
                .estimate_norm_per_scale()
                .hypot(self.tail_ratio))
    }

    /// Returns the distance of a candidate of the latest scan, according to its short code.
    #[inline]
    pub fn get_scan_estimate(&self, candidate: &Candidate) -> f32 {
        let list = &self.lists[candidate.list as usize];
        candidate.lower_bound
            + list.scan_slack
            + self.scan_deviations * candidate.scale * list.unit_deviation
    }

    /// Queues all rows of an open list.
    pub fn queue_list(&mut self, index: u32) -> Result<()> {
        let list = self.lists[index as usize].list;
        if list.is_uniform != 0 {
            return self.queue_copies(index);
        }
        self.queue_rows(index, list.rows());
        Ok(())
    }

    /// Queues `rows` of an open list.
    #[inline]
    pub fn queue_rows(&mut self, list: u32, rows: Range<u32>) {
        let rows = rows.start as usize..rows.end as usize;
        let start = rows.start / BLOCK_ROW_COUNT * BLOCK_ROW_COUNT;
        for first_row in (start..rows.end).step_by(BLOCK_ROW_COUNT) {
            let from_start = u64::MAX << rows.start.saturating_sub(first_row);
            let until_end = u64::MAX >> (first_row + BLOCK_ROW_COUNT).saturating_sub(rows.end);
            self.queue_block(list, first_row as u32, from_start & until_end);
        }
    }

    /// Queues the ascending `rows` of an open list.
    pub fn queue_listed_rows(&mut self, list: u32, rows: &[u32]) {
        let length = BLOCK_ROW_COUNT as u32;
        for rows in rows.chunk_by(|a, b| a / length == b / length) {
            let mask = rows.iter().fold(0, |mask, row| mask | 1 << (row % length));
            self.queue_block(list, rows[0] / length * length, mask);
        }
    }

    /// Queues the rows of `mask` in the block that starts at `first_row`.
    #[inline]
    fn queue_block(&mut self, list: u32, first_row: u32, mask: u64) {
        self.statistics.scanned_row_count += u64::from(mask.count_ones());
        if mask.count_ones() > self.max_sparse_count {
            self.blocks.push(QueuedBlock {
                list,
                first_row,
                mask,
            });
            return;
        }
        let rows = iterate_set_bits(mask).map(|bit| first_row + bit as u32);
        self.candidates
            .extend(rows.map(|row| Candidate::without_estimate(list, row)));
    }

    /// Scans all queued rows, and rescores or defers their candidates.
    pub fn scan_queued_rows(&mut self) -> Result<()> {
        let mut blocks = std::mem::take(&mut self.blocks);
        for batch in blocks.chunks(MAX_BATCH_BYTES / self.get_block_bytes()) {
            self.scan_batch(batch)?;
        }
        blocks.clear();
        self.blocks = blocks;
        self.rescore_candidates()
    }

    /// Only a row's extension has the norm of its tail, so a scan cannot bound a parallel one.
    #[inline]
    fn get_scan_bound(&mut self) -> f32 {
        if self.assumes_parallel_tails {
            f32::INFINITY
        } else {
            self.pool.get_scan_bound()
        }
    }

    fn get_block_bytes(&self) -> usize {
        get_block_bytes(self.table.entries.len())
    }

    #[inline]
    pub fn get_file(&self, list: u32) -> &'a OpenFile<'a> {
        self.lists[list as usize].file
    }

    /// Reads all that rescoring may need of `blocks` with the blocks themselves, if that is little.
    /// Later reads then find it in the cache.
    fn read_ahead(&self, blocks: &[QueuedBlock]) -> Result<()> {
        if blocks.len() * BLOCK_ROW_COUNT * self.query.model.shape.get_residual_bytes()
            > MAX_READ_AHEAD_BYTES
        {
            return Ok(());
        }
        let mut requests = Vec::new();
        for run in blocks.chunk_by(are_adjacent) {
            let (file, rows) = (self.get_file(run[0].list), get_run_rows(run));
            if file.loaded.is_none() {
                let ranges = [
                    file.layout.find_blocks(&rows),
                    file.layout.find_residuals(&rows),
                    file.layout.find_details(&rows),
                ];
                requests.extend(ranges.map(|range| (file.file, range)));
            }
        }
        if plan_round_trips(&requests).len() > 1 {
            return Ok(());
        }
        self.context.files().prefetch_ranges(&requests)
    }

    fn scan_batch(&mut self, queued: &[QueuedBlock]) -> Result<()> {
        if self.is_reading {
            self.read_ahead(queued)?;
        }
        // Only a read gains from joining blocks, and whether they are adjacent is unpredictable.
        let runs = queued.chunk_by(|a, b| self.is_reading && are_adjacent(a, b));
        let read_runs = runs.clone().take_while(|_| self.is_reading);
        let files = read_runs.map(|run| (self.get_file(run[0].list), run));
        let find_range = |layout: &Layout, run| layout.find_blocks(&get_run_rows(run));
        let batch = RangeBatch::read(self.context.files(), files, find_range)?;
        let (mut cursor, block_bytes) = (batch.create_cursor(), self.get_block_bytes());
        let sum_factor = -self.query.get_product_weight() * self.table.step;
        let mut blocks = Vec::with_capacity(queued.len());
        for run in runs {
            let list = &self.lists[run[0].list as usize];
            let first_block = run[0].first_row as usize / BLOCK_ROW_COUNT;
            let range = list
                .file
                .sections
                .blocks
                .find_items(&(first_block..first_block + run.len()));
            let content = cursor.take_range(list.file, range);
            for (index, block) in run.iter().enumerate() {
                blocks.push(ScanBlock {
                    content: &content[index * block_bytes..][..block_bytes],
                    mask: block.mask,
                    list: block.list,
                    first_row: block.first_row,
                    offset: list.centroid_distance - list.scan_slack,
                    scale_factor: -sum_factor * self.table.zero_sum
                        - self.scan_deviations * list.unit_deviation,
                });
            }
        }
        self.statistics.scanned_bytes += (blocks.len() * block_bytes) as u64;
        for blocks in blocks.chunks(CANCELLATION_CHECK_BYTES / block_bytes) {
            self.context.check_cancellation()?;
            self.scan_blocks(blocks, sum_factor)?;
        }
        Ok(())
    }

    fn scan_blocks(&mut self, mut blocks: &[ScanBlock<'_>], sum_factor: f32) -> Result<()> {
        let kernels = self.query.model.kernels;

        ScanBlock::prefetch_first(blocks);
        while !blocks.is_empty() {
            let bound = self.get_scan_bound();
            let count = blocks.len().min(if bound < f32::INFINITY {
                CHUNK_BLOCK_COUNT
            } else {
                UNBOUNDED_CHUNK_BLOCK_COUNT
            });
            let (table, candidates) = (&self.table, &mut self.candidates);
            let earlier_count = candidates.len();
            kernels.scan_masked_blocks(table, blocks, count, sum_factor, bound, candidates);
            if bound < f32::INFINITY {
                let row_counts = blocks[..count]
                    .iter()
                    .map(|it| it.mask.count_ones() as usize);
                self.bounded_counts.row_count += row_counts.sum::<usize>();
                self.bounded_counts.candidate_count += candidates.len() - earlier_count;
            }
            blocks = &blocks[count..];
            if self.candidates.len() >= MAX_CANDIDATE_COUNT {
                self.rescore_candidates()?;
            }
        }
        Ok(())
    }
}

/// Returns the cost of scoring a row that is alone in its block, in scanned bytes.
pub fn get_sparse_row_bytes(shape: CodeShape) -> usize {
    if shape.is_projected {
        // An extension only corrects the scan's estimate.
        get_block_bytes(shape.get_scan_bytes())
    } else {
        shape.scan_dimension + RANDOM_ACCESS_BYTES
    }
}

/// Returns the part of a squared tail norm that training did not see. The tails of rows that have
/// drifted out of the projection are long, and may be aligned with each other.
#[inline]
fn compute_excess_tail(norm: f32, typical_norm: f32) -> f32 {
    (norm.powi(2) - MAX_ORDINARY_TAIL_RATIO * typical_norm.powi(2)).max(0.0)
}

/// Whether one range of a file has both blocks and nothing else.
fn are_adjacent(first: &QueuedBlock, second: &QueuedBlock) -> bool {
    first.list == second.list && first.first_row + BLOCK_ROW_COUNT as u32 == second.first_row
}

fn get_run_rows(run: &[QueuedBlock]) -> Range<usize> {
    run[0].get_rows().start..run[run.len() - 1].get_rows().end
}

#[inline]
fn iterate_set_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = NonZero::new(mask)?.trailing_zeros();
        mask &= mask - 1;
        Some(bit as usize)
    })
}
