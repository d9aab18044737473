//! Orders the rows of a list so that those of each leaf are near each other, and encodes the leaves.

use bytemuck::cast_slice;
use stagedex_core::Result;

use super::balanced_clusters::{BalancedCluster, find_balanced_clusters};
use super::shuffled_rows::{RowPosition, ShuffledRows};
use super::step::Step;
use crate::kernels::{MAX_TILED_CENTROID_COUNT, QuantizedRows, RecordFactors, TileFormat};
use crate::list::LEAF_ROW_COUNT;
use crate::simd::Kernels;
use crate::transform::ZEROS;

pub struct LeafWriter<'a> {
    pub step: Step<'a>,
    pub source: &'a ShuffledRows,
    pub format: &'a TileFormat,
}

impl LeafWriter<'_> {
    /// Reorders `rows`, which are those of one list, and appends the tiles of its leaves to `content`.
    pub fn write_leaves(&self, rows: &mut [RowPosition], content: &mut Vec<u8>) -> Result<()> {
        let (leaf_length, mut words) = (LEAF_ROW_COUNT as usize, Vec::new());
        let leaf_bytes = leaf_length * (4 * self.format.bands[0].length + 128);
        let max_leaf_count =
            (self.step.plan.window_bytes as usize / leaf_bytes).clamp(16, MAX_TILED_CENTROID_COUNT);
        let leaf_count = rows.len().div_ceil(leaf_length);
        for rows in
            rows.chunks_mut(leaf_length * leaf_count.div_ceil(leaf_count.div_ceil(max_leaf_count)))
        {
            self.cluster_rows(rows, &mut words)?;
        }
        let records = cast_slice(&words).chunks_exact(self.format.record_bytes);
        self.format.append_tiles(&Vec::from_iter(records), content);
        Ok(())
    }

    /// Reorders `rows` into leaves, and appends the records of those to `words`.
    fn cluster_rows(&self, rows: &mut [RowPosition], words: &mut Vec<u32>) -> Result<()> {
        let (kernels, dimension) = (Kernels::detect(), self.format.bands[0].length);
        let (mut residuals, mut code, mut vector) = (
            QuantizedRows::default(),
            vec![0; dimension],
            vec![0.0; dimension],
        );
        let mut factors = Vec::with_capacity(rows.len());
        for (index, row) in rows.iter().enumerate() {
            self.source.prefetch_copy(rows, index);
            let copy = self.source.get_copy(row);
            copy.decode_head(&mut code);
            kernels.decode_difference(&ZEROS, &code, copy.get_details().head_step, &mut vector);
            residuals.push_row(kernels, &vector, &ZEROS[..dimension]);
            factors.push(copy.get_factors());
        }
        let sizes = Vec::from_iter(rows.chunks(LEAF_ROW_COUNT as usize).map(<[_]>::len));
        let report_progress = &|| self.step.context.report_progress();
        let mut reordered = Vec::with_capacity(rows.len());
        for cluster in find_balanced_clusters(&residuals, dimension, &sizes, report_progress)? {
            reordered.extend(cluster.members.iter().map(|&row| rows[row]));
            self.append_record(cluster, &factors, words);
        }
        rows.copy_from_slice(&reordered);
        Ok(())
    }

    /// A leaf's code is that of the mean of its rows' heads, and its radius their root mean square, so
    /// that its estimate is the mean distance of its rows.
    fn append_record(
        &self,
        leaf: BalancedCluster,
        row_factors: &[RecordFactors],
        words: &mut Vec<u32>,
    ) {
        let (band, weight, mut mean) = (
            self.format.bands[0],
            (leaf.members.len() as f32).recip(),
            leaf.sum,
        );
        mean.iter_mut().for_each(|sum| *sum *= weight);
        let sums = Kernels::detect().encode_band(band, &mean, &ZEROS, words);
        let members = leaf.members.iter().map(|&row| row_factors[row]);
        let squared_radius: f32 = members.clone().map(|it| weight * it.radius.powi(2)).sum();
        // The mean of a few rows is near them by chance. Without this correction, the leaves of short
        // lists would have little spread, and so lose against full leaves whose rows are farther.
        let squared_spread = squared_radius - (1.0 - weight) * sums.squared_norm;
        words.push(self.format.encode_factors(RecordFactors {
            radius: squared_radius.sqrt(),
            scales: [
                sums.compute_scale(band, 0.0),
                squared_spread.max(0.0).sqrt(),
            ],
            radial_component: members.map(|it| weight * it.radial_component).sum(),
        }));
    }
}
