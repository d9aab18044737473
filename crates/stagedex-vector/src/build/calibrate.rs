//! Chooses the cheapest search parameters that reach the target recall for the held-out rows.
//!
//! Partition tasks surveyed their files for each of those rows, so no partition file is read.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stagedex_core::{Metric, Result};

use super::plan::TAIL_QUERY_COUNT;
use super::query_report::QueryReport;
use super::report::Report;
use super::simulated_search::{PartitionSizes, SimulatedSearch};
use super::step::Step;
use super::threshold_search::ThresholdSearch;
use crate::calibration::{CALIBRATED_LIMIT, Calibration, DEFAULT_MAX_CROWDING};
use crate::model::VectorModel;
use crate::search::SurveyedRow;

/// With fewer queries, the measurement says too little, and the search is exhaustive.
const MIN_QUERY_COUNT: usize = 64;
// A segment that holds out rows only for its tail error must keep its inherited calibration.
const _: () = assert!(TAIL_QUERY_COUNT < MIN_QUERY_COUNT as u64);
/// Which is better depends on the data; see `journal/vector-cascade.md`.
const RADIUS_WEIGHTS: [f32; 2] = [0.0, 0.5];
/// Rows whose typical centroid distance is within this fraction of their model's have not drifted.
const MAX_UNDRIFTED_CHANGE: f32 = 0.08;
/// If the 8-bit codes lose this share of what the target allows, the original vectors rank the hits.
const MAX_CODE_LOSS_SHARE: f32 = 0.5;
/// A query that resembles the rows almost never has a crowding of this many times the codes' loss.
const CROWDING_PER_LOSS: f32 = 200.0;
/// The loss from one draw varies by a tenth, and the scanned rows with it.
const CODE_ERROR_DRAW_COUNT: usize = 8;

/// Returns `None` if too few held-out rows have known neighbors, or if the base segment's parameters
/// fit. A search routes once for all segments with the same parameters.
pub fn calibrate_segment(
    step: Step<'_>,
    model: &VectorModel,
    report: &Report,
) -> Result<Option<Calibration>> {
    let exhaustive = Calibration::create_exhaustive(step.plan.target_recall);
    let (partition_count, is_dot) = (model.partition_count(), model.metric() == Metric::Dot);
    let table_sizes = PartitionSizes::new(report.lists.iter(), partition_count, is_dot);
    let mut shard_lists = vec![Vec::new(); step.plan.shard_bytes.len()];
    for list in &report.lists {
        shard_lists[report.files[list.file as usize].range_index as usize].push(list);
    }
    let measure_shard =
        |lists: Vec<_>| PartitionSizes::new(lists.into_iter(), partition_count, is_dot);
    let shard_sizes: Vec<_> = shard_lists.into_iter().map(measure_shard).collect();
    let shard_count = shard_sizes
        .iter()
        .filter(|it| it.total_row_count > 0.0)
        .count();

    let surveys: Vec<_> = report
        .queries
        .iter()
        .map(QueryReport::merge_shards)
        .collect();
    // The neighbors of rows that have drifted out of the projection are unknown.
    let truncated_count = surveys.iter().filter(|it| it.is_truncated()).count();
    if step.plan.base.is_some() && 2 * truncated_count > surveys.len() {
        return Ok(None);
    }
    let (mut table_searches, mut shard_searches) = (Vec::new(), Vec::new());
    // Every shard's task must arrive at the same parameters.
    let (mut random, mut lost_count) = (SmallRng::seed_from_u64(0), 0);
    for (index, (query, survey)) in report.queries.iter().zip(surveys).enumerate() {
        let mut rows: Vec<_> = survey
            .rows
            .iter()
            .filter(|it| !it.is_copy_of_query())
            .collect();
        rows.sort_by(|a, b| a.distance.value.total_cmp(&b.distance.value));
        let Some(hits) = rows.get(..CALIBRATED_LIMIT) else {
            continue;
        };
        for _ in 0..CODE_ERROR_DRAW_COUNT {
            lost_count += count_misranked_rows(&rows, &mut random);
        }
        let expected: Vec<_> = hits.iter().map(|row| row.address).collect();
        let simulate =
            |survey, sizes| SimulatedSearch::new(survey, sizes, is_dot, &expected, index);
        table_searches.push(simulate(survey, &table_sizes));
        for (shard, survey) in query.list_shards().filter(|_| shard_count > 1) {
            shard_searches.push(simulate(survey.clone(), &shard_sizes[shard]));
        }
    }
    if table_searches.len() < MIN_QUERY_COUNT {
        return Ok(None);
    }
    let centroid_distance = find_median(&table_searches, SimulatedSearch::find_centroid_distance);
    let base = step.plan.base.as_ref().filter(|_| !is_dot);
    let base_distance = base.map(|base| base.metadata.calibration.centroid_distance);
    if base_distance.is_some_and(|it| (centroid_distance / it - 1.0).abs() < MAX_UNDRIFTED_CHANGE) {
        return Ok(None);
    }

    let mut parameters = exhaustive.parameters;
    parameters.shard_count = shard_count as u32;
    parameters.min_excess = find_median(&table_searches, SimulatedSearch::compute_excess);
    for search in table_searches.iter_mut().chain(&mut shard_searches) {
        search.min_excess = parameters.min_excess;
    }
    let mut code_loss = lost_count as f32
        / (CODE_ERROR_DRAW_COUNT * CALIBRATED_LIMIT * table_searches.len()) as f32;
    parameters.max_crowding = DEFAULT_MAX_CROWDING.max(CROWDING_PER_LOSS * code_loss);
    if code_loss >= MAX_CODE_LOSS_SHARE * (1.0 - parameters.target_recall) {
        (parameters.max_crowding, code_loss) = (0.0, 0.0);
    }
    let radius_weights = &RADIUS_WEIGHTS[..if is_dot { 1 } else { RADIUS_WEIGHTS.len() }];
    let search = ThresholdSearch::new(step, model.shape, &table_searches, code_loss);
    let Some(table) = search.find_cheapest(radius_weights)? else {
        return Ok(Some(Calibration {
            parameters,
            ..exhaustive
        }));
    };
    let search = ThresholdSearch::new(step, model.shape, &shard_searches, code_loss);
    let shard = search.find_cheapest(&[table.radius_weight])?;
    parameters.table = table.thresholds;
    parameters.shard = shard.map_or(table.thresholds, |shard| shard.thresholds);
    if is_dot {
        // Queries unlike the rows lose recall at a shard's own thresholds (`journal/vector-probing.md`).
        parameters.shard = parameters
            .shard
            .combine_with(parameters.table, f32::midpoint);
    }
    parameters.radius_weight = table.radius_weight;
    Ok(Some(Calibration {
        parameters,
        scanned_fraction: table.scanned_fraction,
        probed_partition_count: table.probed_partition_count,
        centroid_distance,
        recall: Some(table.recall),
    }))
}

fn find_median<T>(items: &[T], get_value: fn(&T) -> f32) -> f32 {
    let mut values: Vec<_> = items.iter().map(get_value).collect();
    *values
        .select_nth_unstable_by(items.len() / 2, f32::total_cmp)
        .1
}

/// Returns how many of the first ten of `rows` the 8-bit codes rank too far. Their distances come
/// from these codes, so it ranks them with one more such error, which loses as many rows as the real
/// one does.
fn count_misranked_rows(rows: &[&SurveyedRow], random: &mut impl Rng) -> usize {
    let mut values = Vec::new();
    for copies in rows.chunk_by(|a, b| a.distance.value == b.distance.value) {
        // The sum of three uniform values has variance 1.
        let noise: f32 = (0..3).map(|_| random.random_range(-1.0..1.0)).sum();
        values.extend(copies.iter().map(|row| row.distance.add_deviations(noise)));
    }
    let last_value = *values
        .clone()
        .select_nth_unstable_by(CALIBRATED_LIMIT - 1, f32::total_cmp)
        .1;
    values[..CALIBRATED_LIMIT]
        .iter()
        .filter(|&&value| value > last_value)
        .count()
}
