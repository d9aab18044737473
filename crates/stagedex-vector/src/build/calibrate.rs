//! Chooses the fraction of the leaves that every search scans at least.
//!
//! It simulates searches that scan a fixed fraction. A real search goes on for as long as it finds near
//! rows, so its recall is at least the simulated one. The users' sampled queries may then widen that.

use foldhash::HashMap;
use stagedex_core::Result;

use super::neighbors::{Neighbor, Neighbors, PLANTING_TRIAL_COUNT, QueryNeighbors};
use super::report::Report;
use super::simulated_search::{IndexSize, RowScores, SimulatedSearch};
use super::step::Step;
use super::survey::{LeafSample, RouteSample, SurveyedCopy};
use crate::calibration::{CALIBRATED_LIMIT, Calibration, DEFAULT_MAX_CROWDING, QueryCalibration};
use crate::matrix::find_quantile;
use crate::model::VectorModel;
use crate::search::prepared_query::PreparedQuery;
use crate::search::query_vector::REFINE_ERROR;
use crate::search::ranking::is_small_product_imprecise;
use crate::search::uncertainty::{ValueEstimate, estimate_misranked_count, is_order_uncertain};
use crate::search::{Anchors, MIN_SCANNED_ROW_COUNT, OUTLIER_QUERY_WIDENING};

/// With fewer queries, the measurement says too little.
const MIN_QUERY_COUNT: usize = 32;
/// The share of the allowed loss that the choice of leaves may cause, for real neighbors and for
/// planted ones.
const ROUTING_LOSS_SHARE: f32 = 0.5;
const PLANTED_LOSS_SHARE: f32 = 0.3;
/// About the share that lower bounds cause.
const BOUND_LOSS_SHARE: f32 = 0.1;
/// The table may have no families, so planted neighbors widen the searches only in proportion to what
/// a family would lose, and by at most this factor.
const MAX_PLANTED_WIDENING: f32 = 16.0;
/// Every query pays for the widening that sampled queries cause.
const MAX_SAMPLED_WIDENING: f32 = 4.0;
/// This share of the queries has hits at a usual distance.
const USUAL_QUERY_SHARE: f32 = 0.9;
const FRACTION_GROWTH: f32 = 1.15;
/// If the 8-bit codes lose this share of what the target allows, the original vectors rank the hits.
const MAX_CODE_LOSS_SHARE: f32 = 0.4;
/// A query that resembles the rows almost never has a crowding of this many times the codes' loss.
const CROWDING_PER_LOSS: f32 = 200.0;

/// The copies of each row, by query, shard and row number.
type CopyMap<'a> = HashMap<(u32, u32, u32), Vec<&'a SurveyedCopy>>;

/// Returns `None` if too few held-out rows have neighbors.
pub fn calibrate_segment(
    step: Step<'_>,
    model: &VectorModel,
    report: &Report,
    routes: &[Vec<RouteSample>],
    neighbors: &Neighbors,
) -> Result<Option<Calibration>> {
    let (mut copies, mut leaf_samples) = (CopyMap::default(), vec![Vec::new(); routes.len()]);
    for copy in &report.survey.copies {
        copies
            .entry((copy.query, copy.shard, copy.row))
            .or_default()
            .push(copy);
    }
    for LeafSample {
        query,
        route_index,
        weight,
        scores,
    } in &report.survey.leaves
    {
        leaf_samples[*query as usize]
            .extend(scores.iter().map(|&score| (score, *route_index, *weight)));
    }
    let (mut searches, mut codes) = (Vec::new(), CodePrecision::default());
    let (mut sampled_searches, mut sampled_codes) = (Vec::new(), CodePrecision::default());
    let (mut hit_distances, mut sampled_hit_distances) = (Vec::new(), Vec::new());
    let held_out = step.read_held_out_rows()?;
    let queries = Vec::from_iter(held_out.iterate_queries());
    let size = IndexSize {
        partition_count: model.partition_count() as f32,
        leaf_count: report.leaf_count as f32,
        leaf_share: model.shape.get_leaf_share(),
    };
    for (index, ((route, neighbors), mut leaves)) in routes
        .iter()
        .zip(&neighbors.0)
        .zip(leaf_samples)
        .enumerate()
    {
        let Some(hits) = neighbors.nearest.get(..CALIBRATED_LIMIT) else {
            continue;
        };
        let find_copies = |it: &Neighbor| {
            copies
                .get(&(index as u32, it.shard, it.row))
                .map_or(&[][..], Vec::as_slice)
        };
        let (query, is_sampled) = (
            &PreparedQuery::new(model, queries[index].0),
            queries[index].1.is_none(),
        );
        let is_outlier = is_sampled && is_outlier_query(query, route[0].partition);
        let (searches, codes, hit_distances) = match is_sampled {
            true => (
                &mut sampled_searches,
                &mut sampled_codes,
                &mut sampled_hit_distances,
            ),
            false => (&mut searches, &mut codes, &mut hit_distances),
        };
        hit_distances.push(hits[CALIBRATED_LIMIT - 1].distance);
        codes.add_query(query, neighbors, |it| {
            find_copies(it)
                .iter()
                .map(|copy| copy.radius)
                .fold(f32::MAX, f32::min)
        });
        let get_scores = |it: &Neighbor| -> Option<RowScores> {
            let scores = find_copies(it).iter().map(|copy| copy.scores);
            if !is_sampled {
                // Outliers have a search of their own, and so widen nobody else's.
                return scores.collect();
            }
            let outlier_scores = (is_outlier || query.is_dot).then_some(([f32::MIN; 2], f32::MIN));
            Some(scores.filter_map(|it| it.or(outlier_scores)).collect())
        };
        leaves.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let [hits, planted] =
            [hits, &neighbors.planted].map(|rows| rows.iter().filter_map(get_scores).collect());
        searches.push(SimulatedSearch {
            route,
            leaves,
            hits,
            planted,
            size,
            widening: if is_outlier {
                OUTLIER_QUERY_WIDENING
            } else {
                1.0
            },
        });
    }
    if searches.len() < MIN_QUERY_COUNT {
        return Ok(None);
    }

    let mut calibration = Calibration::create_unmeasured(step.plan.target_recall);
    let (allowed_loss, query_count) = (calibration.get_allowed_loss(), searches.len() as f32);
    let mut code_loss = codes.misranked_count / (CALIBRATED_LIMIT as f32 * query_count);

    calibration.max_crowding = DEFAULT_MAX_CROWDING.max(CROWDING_PER_LOSS * code_loss);
    if code_loss >= MAX_CODE_LOSS_SHARE * allowed_loss {
        (calibration.max_crowding, code_loss) = (0.0, 0.0);
    }
    // With fewer than 1%, the original vectors are not worth delaying a commit.
    calibration.has_undecided_queries = codes.undecided_count > 0.01 * query_count;
    calibration.shard_count = step.plan.shard_bytes.iter().filter(|&&it| it > 0).count() as u32;
    let (fraction, routing_loss) = choose_fraction(step, model, report, &searches, allowed_loss)?;
    calibration.scanned_fraction = fraction;
    calibration.recall = Some(1.0 - routing_loss - code_loss - BOUND_LOSS_SHARE * allowed_loss);
    // The widening covers the queries that are like a sufficient sample.
    let distances = [hit_distances, sampled_hit_distances].into_iter();
    calibration.max_usual_hit_distance = distances
        .filter(|it| it.len() >= MIN_QUERY_COUNT)
        .map(|mut it| find_quantile(&mut it, USUAL_QUERY_SHARE))
        .reduce(f32::max);
    let base = step.plan.base.as_ref();
    calibration.sampled_queries = base.and_then(|it| it.metadata.calibration.sampled_queries);
    calibration.inherited_widening = step.plan.inherited_widening;
    if !sampled_searches.is_empty() {
        // A few queries do not show that the earlier ones have become rare.
        let is_small = sampled_searches.len() < MIN_QUERY_COUNT;
        let min_widening = calibration.inherited_widening.take().filter(|_| is_small);
        let (widening, mut missed_count) = choose_widening(
            &sampled_searches,
            fraction,
            min_widening.unwrap_or(1.0),
            allowed_loss,
        );
        if calibration.max_crowding > 0.0 {
            missed_count += sampled_codes.misranked_count;
        }
        let loss = missed_count / (CALIBRATED_LIMIT * sampled_searches.len()) as f32;
        let recall = (1.0 - loss - BOUND_LOSS_SHARE * allowed_loss).max(0.0);
        calibration.sampled_queries = Some(QueryCalibration { widening, recall });
    }
    if let Some(widening) = calibration.get_widening() {
        calibration.scanned_fraction = (widening * fraction).min(1.0);
    }
    Ok(Some(calibration))
}

fn is_outlier_query(query: &PreparedQuery<'_>, nearest_partition: u32) -> bool {
    let mut anchors = Anchors::new(query, 0.0, 1);
    let indexes = anchors.find_indexes([nearest_partition].into_iter());
    anchors.is_outlier(indexes[0])
}

/// Returns the smallest sufficient multiple of `fraction` for the `searches` of sampled queries, and the
/// number of hits that they then miss.
fn choose_widening(
    searches: &[SimulatedSearch<'_>],
    fraction: f32,
    min_widening: f32,
    allowed_loss: f32,
) -> (f32, f32) {
    // A few unusual queries must not slow a table that has hardly any others yet.
    let hit_count = CALIBRATED_LIMIT * searches.len().max(MIN_QUERY_COUNT);
    let mut widening = min_widening;
    loop {
        let counts = searches
            .iter()
            .map(|it| it.count_missed_hits(widening * fraction));
        let missed_count = counts.sum::<usize>() as f32;
        if missed_count <= ROUTING_LOSS_SHARE * allowed_loss * hit_count as f32
            || widening >= MAX_SAMPLED_WIDENING
        {
            return (widening, missed_count);
        }
        widening = MAX_SAMPLED_WIDENING.min(FRACTION_GROWTH * widening);
    }
}

/// Returns the smallest sufficient fraction, and the share of the hits that it misses.
fn choose_fraction(
    step: Step<'_>,
    model: &VectorModel,
    report: &Report,
    searches: &[SimulatedSearch<'_>],
    allowed_loss: f32,
) -> Result<(f32, f32)> {
    let copy_count = report.copy_count as f32;
    let hit_count = searches
        .iter()
        .map(|it| it.hits.len())
        .sum::<usize>()
        .max(1) as f32;
    let trial_count = PLANTING_TRIAL_COUNT as f32 * searches.len() as f32;
    let (mut fraction, mut max_fraction) = (
        MIN_SCANNED_ROW_COUNT * model.shape.get_copy_count() as f32 / copy_count,
        None,
    );
    while fraction < 1.0 {
        step.context.report_progress()?;
        // Even no miss leaves the uncertainty of one.
        let [mut hit_loss, mut planted_loss] = [hit_count.recip(), 0.0];
        for search in searches {
            let [hits, planted] = search.count_missed_rows(fraction);
            hit_loss += hits as f32 / hit_count;
            planted_loss += planted as f32 / trial_count;
        }
        if hit_loss <= ROUTING_LOSS_SHARE * allowed_loss {
            let excess = planted_loss / (PLANTED_LOSS_SHARE * allowed_loss);
            let max_fraction =
                *max_fraction.get_or_insert(excess.min(MAX_PLANTED_WIDENING) * fraction);
            if excess <= 1.0 || fraction >= max_fraction {
                return Ok((fraction, hit_loss));
            }
        }
        fraction *= FRACTION_GROWTH;
    }
    Ok((1.0, 0.0))
}

/// How well 8-bit codes rank the neighbors of the held-out rows.
#[derive(Default)]
struct CodePrecision {
    misranked_count: f32,
    undecided_count: f32,
}

impl CodePrecision {
    fn add_query(
        &mut self,
        query: &PreparedQuery<'_>,
        neighbors: &QueryNeighbors,
        get_radius: impl Fn(&Neighbor) -> f32,
    ) {
        let shape = query.model.shape;
        // A code's step follows its largest value, which grows slowly with the dimension.
        let relative_error = REFINE_ERROR * (shape.dimension as f32).log(768.0).min(1.0).sqrt();
        let get_estimate = |neighbor: &Neighbor| {
            let (mut code_norm, mut distance) = (get_radius(neighbor), neighbor.distance);
            if query.model.shape.is_projected && query.is_dot {
                code_norm = code_norm.hypot(distance + query.origin_product);
            } else if query.model.shape.is_projected {
                // The distance is from the refine code, whose error a search subtracts.
                code_norm = query.refine_norm;
                distance = (distance - (relative_error * code_norm).powi(2)).max(0.0);
            }
            let deviation = query.compute_deviation(
                distance,
                (relative_error * code_norm).powi(2),
                distance.abs(),
            );
            ValueEstimate {
                value: distance.into(),
                deviation: deviation.into(),
            }
        };
        let rows = Vec::from_iter(neighbors.nearest.iter().map(get_estimate));
        // Under dot and a selective filter, rows that are nearly orthogonal to the query are hits.
        let is_imprecise = |row: &ValueEstimate| {
            if query.is_dot {
                is_small_product_imprecise(query.value_factor * row.deviation)
            } else {
                row.is_imprecise(row.value)
            }
        };
        let is_uncertain = is_order_uncertain(&rows, CALIBRATED_LIMIT);
        self.undecided_count +=
            f32::from(is_uncertain || rows[..CALIBRATED_LIMIT].iter().any(is_imprecise));
        // The original vectors rank an uncertain order, and keys rank copies.
        let has_tie = rows
            .get(CALIBRATED_LIMIT)
            .is_some_and(|it| it.value == rows[CALIBRATED_LIMIT - 1].value);
        if !is_uncertain && !has_tie {
            self.misranked_count += estimate_misranked_count(&rows, CALIBRATED_LIMIT).0 as f32;
        }
    }
}
