//! Draws the training sample and the calibration queries from a range of the table.

use std::collections::BTreeSet;
use std::ops::Range;

use bytemuck::cast_slice;
use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use stagedex_core::{FileRef, FragmentSlice, Metric, Result, RowAddress, TaskOutput, codec};

use super::exchange::encode_sections;
use super::plan::QUERY_COUNT;
use super::refine_scan::RefineScan;
use super::step::{Step, convert_to_bytes, create_output};
use crate::matrix::Matrix;
use crate::model::VectorModel;
use crate::refine_file::{RefineCode, has_refine_files};
use crate::simd::Kernels;
use crate::vectors::{VectorColumn, normalize};

/// The sections of a sample file: an encoded `Vec<HeldOutRow>`, and rows of `f32`.
pub const HELD_OUT_SECTION: u32 = 0;
pub const TOP_LEVEL_SECTION: u32 = 1;

/// Longer runs of consecutive rows would miss clusters of an ordered table; shorter ones would read
/// most of its pages.
const SHORT_RUN_ROW_COUNT: u64 = 32;
/// Files are read in checksummed blocks, of which a run of this size uses most.
const LONG_RUN_BYTES: u64 = 256 << 10;
/// A task draws a large share in parts of this size, so that it holds only one as `f32` vectors.
const MAX_PART_BYTES: u64 = 32 << 20;
/// A large part has longer runs, whose gaps are then too long to be read with them.
const MAX_LONG_RUN_COUNT: u64 = 32;
/// With fewer long runs, an ordered table cannot be told from an unordered one.
const MIN_LONG_RUN_COUNT: u64 = 8;
/// With shorter gaps between runs, every page is read anyway.
const MIN_GAP_BYTES: u64 = 256 << 10;
/// One task that mistakes its rows for ordered delays the build, and a build has hundreds.
const ORDER_TEST_COUNT: usize = 4096;
/// An unordered table gives 0.5, with a standard deviation of 0.008.
const MAX_UNORDERED_FRACTION: f64 = 0.566;

/// A row that training does not see, and that calibration uses as a query.
#[derive(Clone, Serialize, Deserialize)]
pub struct HeldOutRow {
    pub address: RowAddress,
    pub vector: Vec<f32>,
}

/// The queries of calibration.
#[derive(Default, Serialize, Deserialize)]
pub struct HeldOutRows {
    pub rows: Vec<HeldOutRow>,
    /// The principal axes along which a planted neighbor keeps its own values, in the model's space. A
    /// segment that reuses a model has none.
    pub planting_axes: Vec<f32>,
    /// Recent queries of the table's users.
    pub sampled_queries: Vec<Vec<f32>>,
}

impl HeldOutRows {
    /// Iterates over the rows, with their addresses, and then over the sampled queries.
    pub fn iterate_queries(&self) -> impl Iterator<Item = (&[f32], Option<RowAddress>)> {
        let rows = self
            .rows
            .iter()
            .map(|row| (&row.vector[..], Some(row.address)));
        rows.chain(
            self.sampled_queries
                .iter()
                .map(|vector| (&vector[..], None)),
        )
    }
}

fn count_rows(step: Step<'_>) -> u64 {
    let lengths = step.slices.iter().map(|slice| slice.offsets.len() as u64);
    lengths.sum()
}

/// Returns how many of `count` rows of the table fall to this task.
fn get_share(step: Step<'_>, count: u64) -> u64 {
    (count * count_rows(step)).div_ceil(step.plan.row_count)
}

fn draw_held_out_rows(step: Step<'_>, random: &mut impl Rng) -> Result<Vec<HeldOutRow>> {
    let (row_count, count) = (
        count_rows(step),
        get_share(step, step.plan.held_out_row_count),
    );
    let mut rows = Vec::new();
    visit_vectors(
        step,
        &select_slices(step, &draw_runs(row_count, count, 1, random)),
        |address, vector| {
            let vector = vector.to_vec();
            rows.push(HeldOutRow { address, vector })
        },
    )?;
    Ok(rows)
}

/// Writes the held-out rows that calibration uses.
pub fn write_queries(
    step: Step<'_>,
    mut rows: Vec<HeldOutRow>,
    planting_axes: Vec<f32>,
    sampled_queries: Vec<Vec<f32>>,
) -> Result<FileRef> {
    // A frequent duplicate is an easy query, which would inflate the measured recall.
    let mut distinct_vectors = BTreeSet::new();
    rows.retain(|row| distinct_vectors.insert(cast_slice::<_, u32>(&row.vector).to_vec()));
    rows.shuffle(&mut step.create_random());
    rows.truncate(QUERY_COUNT);
    step.write_value(
        "held-out",
        &HeldOutRows {
            rows,
            planting_axes,
            sampled_queries,
        },
    )
}

pub fn draw_queries(step: Step<'_>) -> Result<TaskOutput> {
    write_queries(
        step,
        draw_held_out_rows(step, &mut step.create_random())?,
        Vec::new(),
        Vec::new(),
    )
    .map(create_output)
}

/// Draws the held-out rows and the small sample from which the top level is trained.
pub fn draw_top_level_sample(step: Step<'_>) -> Result<TaskOutput> {
    let mut random = step.create_random();
    let held_out = draw_held_out_rows(step, &mut random)?;
    let count = get_share(step, step.plan.top_level_row_count);
    let rows = draw_rows(
        step,
        None,
        count,
        SHORT_RUN_ROW_COUNT,
        &held_out,
        &mut random,
    )?;
    let sections = [codec::encode(&held_out), convert_to_bytes(rows)];
    let chunks = encode_sections(sections.map(|buffer| vec![buffer]).into());
    step.context
        .write_intermediate_file("sample", chunks)
        .map(create_output)
}

/// Passes the task's share of the sample from which the partitions are trained to `visit`, in parts,
/// and in the space of `model`.
pub fn visit_training_rows(
    step: Step<'_>,
    model: &VectorModel,
    mut visit: impl FnMut(Matrix<'_>) -> Result<()>,
) -> Result<()> {
    let (held_out, mut random) = (step.read_held_out_rows()?, step.create_random());
    let share_bytes = get_share(step, step.plan.sample_row_count) * step.plan.get_vector_bytes();
    let (row_count, part_count) = (count_rows(step), share_bytes.div_ceil(MAX_PART_BYTES));
    for part in 0..part_count {
        let rows = part * row_count / part_count..(part + 1) * row_count / part_count;
        let slices = &select_slices(step, &[rows]);
        let rows = draw_training_rows(Step { slices, ..step }, model, &held_out.rows, &mut random)?;
        visit(Matrix::new(&rows, model.shape.dimension))?;
    }
    Ok(())
}

fn draw_training_rows(
    step: Step<'_>,
    model: &VectorModel,
    held_out: &[HeldOutRow],
    random: &mut impl Rng,
) -> Result<Vec<f32>> {
    let count = get_share(step, step.plan.sample_row_count);
    let run_length = (LONG_RUN_BYTES / step.plan.get_vector_bytes())
        .clamp(count / MAX_LONG_RUN_COUNT, count / MIN_LONG_RUN_COUNT);
    if run_length > SHORT_RUN_ROW_COUNT {
        let rows = draw_rows(step, Some(model), count, run_length, held_out, random)?;
        if !is_ordered(Matrix::new(&rows, model.shape.dimension), random) {
            return Ok(rows);
        }
    }
    draw_rows(
        step,
        Some(model),
        count,
        SHORT_RUN_ROW_COUNT,
        held_out,
        random,
    )
}

/// Returns whether a row tends to be nearer to one that closely follows it than to a random one.
fn is_ordered(rows: Matrix<'_>, random: &mut impl Rng) -> bool {
    let (kernels, lag) = (Kernels::detect(), SHORT_RUN_ROW_COUNT as usize / 2);
    if rows.row_count() <= lag {
        // Long runs that find only nulls may have missed the vectors.
        return true;
    }
    let compare_distances = |_| {
        let row = random.random_range(0..rows.row_count() - lag);
        let [following, other] = [row + lag, random.random_range(0..rows.row_count())]
            .map(|other| kernels.compute_squared_distance(rows.get_row(row), rows.get_row(other)));
        f64::from(other.total_cmp(&following) as i8 + 1) / 2.0
    };
    let nearer_count: f64 = (0..ORDER_TEST_COUNT).map(compare_distances).sum();
    nearer_count > MAX_UNORDERED_FRACTION * ORDER_TEST_COUNT as f64
}

/// Returns about `count` vectors from runs of `run_length` rows. They are in the space of `model`
/// or, without one, only normalized under cosine.
fn draw_rows(
    step: Step<'_>,
    model: Option<&VectorModel>,
    count: u64,
    run_length: u64,
    held_out: &[HeldOutRow],
    random: &mut impl Rng,
) -> Result<Vec<f32>> {
    let (plan, row_count, run_count) = (step.plan, count_rows(step), count.div_ceil(run_length));
    let (runs, fraction) = match row_count / run_count * plan.get_vector_bytes() {
        MIN_GAP_BYTES.. => (
            draw_runs(row_count, run_count, count.div_ceil(run_count), random),
            1.0,
        ),
        _ => (
            draw_runs(row_count, 1, row_count, random),
            (count as f64 / row_count as f64).min(1.0),
        ),
    };
    let held_out_addresses: BTreeSet<_> = held_out.iter().map(|row| row.address).collect();
    let mut is_drawn =
        |address| random.random_bool(fraction) && !held_out_addresses.contains(&address);
    let mut rows = Vec::with_capacity((count as usize * 9 / 8 + 64) * plan.padded_dimension());
    let mut slices = select_slices(step, &runs);
    if let Some(model) = model.filter(|model| model.shape.is_projected) {
        let is_refined = |it: &mut FragmentSlice| has_refine_files(&it.fragment, plan.column_id);
        let refined: Vec<_> = slices.extract_if(.., is_refined).collect();
        RefineScan::new(step, false).scan_rows(&refined, &[], |batch, records| {
            let drawn = records
                .iter()
                .zip(&batch.addresses)
                .filter(|&(_, &it)| is_drawn(it));
            for code in
                drawn.filter_map(|(record, _)| RefineCode::decode(record, &model.header.transform))
            {
                code.append_vector(&model.origin, &mut rows);
            }
            step.context.report_progress()
        })?;
    }
    visit_vectors(step, &slices, |address, vector| {
        if !is_drawn(address) {
            return;
        }
        if let Some(model) = model {
            return model
                .header
                .transform
                .append_row(model.kernels, vector, &mut rows);
        }
        let start = rows.len();
        rows.extend_from_slice(vector);
        if plan.metric == Metric::Cosine {
            normalize(Kernels::detect(), &mut rows[start..]);
        }
    })?;
    Ok(rows)
}

/// Divides `0..row_count` into `run_count` strata, and returns one random run within each.
fn draw_runs(
    row_count: u64,
    run_count: u64,
    run_length: u64,
    random: &mut impl Rng,
) -> Vec<Range<u64>> {
    let draw_run = |index: u64| {
        let (start, end) = (
            index * row_count / run_count,
            (index + 1) * row_count / run_count,
        );
        let length = run_length.min(end - start);
        let start = random.random_range(start..=end - length);
        start..start + length
    };
    (0..run_count).map(draw_run).collect()
}

/// Returns the slices of `runs`, which number the rows of the task's slices.
fn select_slices(step: Step<'_>, runs: &[Range<u64>]) -> Vec<FragmentSlice> {
    let (mut slices, mut start) = (Vec::new(), 0);
    for FragmentSlice { fragment, offsets } in step.slices {
        let end = start + offsets.len() as u64;
        let to_offset = |row: u64| offsets.start + (row.clamp(start, end) - start) as u32;
        let runs = runs[runs.partition_point(|run| run.end <= start)..].iter();
        slices.extend(
            runs.take_while(|run| run.start < end)
                .map(|run| FragmentSlice {
                    fragment: fragment.clone(),
                    offsets: to_offset(run.start)..to_offset(run.end),
                }),
        );
        start = end;
    }
    slices
}

/// Visits the searchable vectors in `slices`.
fn visit_vectors(
    step: Step<'_>,
    slices: &[FragmentSlice],
    mut visit: impl FnMut(RowAddress, &[f32]),
) -> Result<()> {
    step.context
        .rows()
        .scan_rows(slices, &[&step.plan.column], &mut |batch| {
            let vectors = VectorColumn::new(&batch.columns[0], step.plan.metric)?;
            for (row, &address) in batch.addresses.iter().enumerate() {
                if let Some(vector) = vectors.get_vector(row) {
                    visit(address, vector);
                }
            }
            step.context.report_progress()
        })
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn order_is_detected_unless_it_spans_only_a_few_rows() {
        let mut random = SmallRng::seed_from_u64(1);
        for (cluster_row_count, expected) in [(1, false), (8, false), (100, true), (2000, true)] {
            let mut rows = Vec::new();
            for _ in 0..20_000 / cluster_row_count {
                let center = random.random_range(0.0..10.0);
                rows.extend((0..cluster_row_count).map(|_| center + random.random::<f32>()));
            }
            assert_eq!(is_ordered(Matrix::new(&rows, 1), &mut random), expected);
        }
        assert!(!is_ordered(Matrix::new(&[1.0; 1000], 1), &mut random));
    }
}
