//! Estimates how many selected rows a search has passed, from a systematic sample of their positions.
//!
//! The sample depends only on the index and on earlier estimates, and its rows get the exact test, so
//! prefilters change no estimate.

use std::iter::successors;
use std::ops::Range;

use stagedex_core::Result;

use super::open_segment::OpenSegment;
use crate::list::{EXTRA_COPY_BIT, List};

/// The sample has about this many selected rows, or up to twice as many, for each doubling of the count.
const SAMPLE_COUNT: f32 = 48.0;
/// A round aims at the root of 2. The difference covers the error of the sample, and uneven lists.
const MIN_ROUND_GROWTH: f32 = 1.2;
const MAX_STRIDE: f32 = (1 << 24) as f32;

#[derive(Clone, Default)]
pub struct SelectedCount {
    /// Sets the stride. With `None` nothing is sampled, and all rows count.
    expected_count: Option<f32>,
    /// A power of two.
    stride: u32,
    /// The segment and the row number of each sample that was not tested yet.
    samples: Vec<(u32, u32)>,
    row_count: u64,
    selected_count: f32,
    /// Those of the selected rows that are in appended segments.
    appended_count: f32,
    /// The rows of lists that their radius excluded. They count like the other rows.
    pruned_count: u64,
    /// The estimate at the end of the last round.
    round_count: f32,
}

impl SelectedCount {
    /// The first round is expected to pass `expected_count` selected rows.
    pub fn new(expected_count: f32) -> Self {
        let mut count = Self::default();
        count.set_expected_count(expected_count);
        count
    }

    fn set_expected_count(&mut self, count: f32) {
        self.expected_count = Some(count);
        self.stride = 1 << ((count / SAMPLE_COUNT).clamp(1.0, MAX_STRIDE) as u32).ilog2();
    }

    /// Adds `rows` of `list`, and returns those of them that the caller must pass to [`Self::push_sample`]
    /// unless a prefilter rejects them.
    #[inline]
    pub fn add_rows(
        &mut self,
        segment: &OpenSegment<'_>,
        list: &List,
        rows: Range<u32>,
    ) -> impl Iterator<Item = u32> + use<> {
        self.row_count += rows.len() as u64;
        let mut first_row = rows.end;
        if self.expected_count.is_none() || segment.selects_all_rows() {
            self.add_selected_rows(segment, rows.len() as f32);
        } else {
            // The offset differs between lists, so that short ones are sampled in proportion.
            let offset = (list.centroid + segment.index as u32).wrapping_mul(0x9E37_79B9) >> 8;
            let skipped_count = offset.wrapping_sub(rows.start) & (self.stride - 1);
            first_row = rows.start.saturating_add(skipped_count);
        }
        // `step_by` would divide, once for each leaf.
        let stride = self.stride;
        successors(Some(first_row), move |row| row.checked_add(stride))
            .take_while(move |&row| row < rows.end)
    }

    #[inline]
    fn add_selected_rows(&mut self, segment: &OpenSegment<'_>, count: f32) {
        self.selected_count += count;
        if segment.is_appended() {
            self.appended_count += count;
        }
    }

    /// Adds rows that a prefilter has rejected.
    pub fn add_rejected_rows(&mut self, row_count: usize) {
        self.row_count += row_count as u64;
    }

    pub fn add_pruned_rows(&mut self, row_count: usize) {
        self.pruned_count += row_count as u64;
    }

    /// `segment` is an index into the segments of one model.
    #[inline]
    pub fn push_sample(&mut self, segment: u32, row_word: u32) {
        self.samples.push((segment, row_word & !EXTRA_COPY_BIT));
    }

    /// Tests the new samples.
    pub fn update_estimate(&mut self, segments: &[OpenSegment<'_>]) -> Result<()> {
        self.samples.sort_by_key(|&(segment, _)| segment);
        let samples = std::mem::take(&mut self.samples);
        for samples in samples.chunk_by(|a, b| a.0 == b.0) {
            let segment = &segments[samples[0].0 as usize];
            segment.context.check_cancellation()?;
            let addresses = segment.select_rows(samples.iter().map(|it| it.1))?;
            let count = addresses.iter().flatten().count() as f32;
            self.add_selected_rows(segment, count * self.stride as f32);
        }
        if let Some(count) = self.expected_count {
            self.set_expected_count(self.selected_count.max(count / 2.0));
        }
        Ok(())
    }

    pub fn get_estimate(&self) -> f32 {
        self.selected_count * (1.0 + self.pruned_count as f32 / self.row_count.max(1) as f32)
    }

    pub fn get_appended_share(&self) -> f32 {
        self.appended_count / self.selected_count.max(1.0)
    }

    /// Returns whether the rows since the last round are enough for another.
    pub fn has_grown(&self) -> bool {
        self.get_estimate() > MIN_ROUND_GROWTH * self.round_count
    }

    pub fn finish_round(&mut self) {
        self.round_count = self.get_estimate();
    }
}
