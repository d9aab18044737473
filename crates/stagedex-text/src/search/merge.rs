//! Merges the results of several nodes, and proves that estimated statistics omitted no hit.

use stagedex_core::Result;
use stagedex_index::Hit;

use super::bm25::Weights;
use super::request::{Estimate, TextRequest, TextResult, keep_best_hits};
use super::statistics::TextStatistics;

/// Covers the rounding of `f32` scores.
pub(super) const ROUNDING_FACTOR: f64 = 1.0 + 1e-5;

/// With fewer local rows, the estimate of a term's frequency on other nodes is unreliable.
const MIN_RELIABLE_FREQUENCY: u64 = 1024;

/// Returns the number of hits that a search with estimated statistics needs, so that the proof
/// rarely fails. `total` is the estimate, of which `local` is the searched part.
pub fn choose_hit_count(
    request: &TextRequest,
    local: &TextStatistics,
    total: &TextStatistics,
) -> usize {
    let (limit, term_count) = (request.limit, request.query.terms.len());
    let max_hit_count = limit + limit / 4 + 8;
    let mut share = local.document_count as f64 / total.document_count.max(1) as f64;
    for term_index in 0..term_count {
        let [local_count, total_count]: [u64; 2] = [local, total].map(|statistics| {
            statistics.document_frequencies[term_index..]
                .iter()
                .step_by(term_count)
                .sum()
        });
        match local_count {
            0 => {}
            1..MIN_RELIABLE_FREQUENCY => return max_hit_count,
            _ => share = share.max(local_count as f64 / total_count as f64),
        }
    }
    // The number of hits on this node is about binomial, and rarely four deviations above its mean.
    let mean = limit as f64 * share;
    if share > 0.6 {
        return max_hit_count;
    }
    (mean + 4.0 * (mean * (1.0 - share)).sqrt()) as usize + 2
}

pub enum TextOutcome {
    /// By descending score, then key, then address.
    Hits(Vec<Hit>),
    /// The search must run again with this request, whose outcome is always `Hits`.
    Repeat(Box<TextRequest>),
}

/// `results` must together cover every segment of the version.
pub fn merge_text_results(request: &TextRequest, results: Vec<TextResult>) -> Result<TextOutcome> {
    let statistics = request.sum_counts(&results);
    let weights = Weights::new(&request.query, &statistics)?;
    let (mut hits, mut estimates) = (Vec::new(), Vec::new());
    for result in results {
        for mut hit in result.hits {
            if result.estimate.is_some() {
                hit.hit.value = (weights.score_row(hit.matches.into_iter()) * hit.factor).into();
            }
            hits.push(hit.hit);
        }
        estimates.extend(result.estimate);
    }
    keep_best_hits(&mut hits, request.limit);
    let last_score = hits
        .last()
        .filter(|_| hits.len() == request.limit)
        .map_or(0.0, |hit| hit.value);
    for estimate in &estimates {
        if estimate.max_omitted_score > 0.0 {
            let estimated_weights = Weights::new(&request.query, &estimate.statistics)?;
            if bound_omitted_score(estimate, &estimated_weights, &weights, request.max_factor)
                >= last_score
            {
                let statistics = Some(statistics);
                return Ok(TextOutcome::Repeat(Box::new(TextRequest {
                    statistics,
                    ..request.clone()
                })));
            }
        }
    }
    Ok(TextOutcome::Hits(hits))
}

/// Returns an upper bound on the exact score of a row that a search with `estimate` omitted.
///
/// The exact score of a clause exceeds its estimate by at most the ratio of the weights, times that
/// of the average lengths. The worst row has its estimated score in the clauses of highest ratio, and
/// the greatest boost.
fn bound_omitted_score(
    estimate: &Estimate,
    estimated: &Weights,
    exact: &Weights,
    max_factor: f32,
) -> f64 {
    let clauses = estimated
        .clauses
        .iter()
        .zip(&exact.clauses)
        .zip(&estimate.has_clauses);
    let clauses =
        clauses
            .filter(|(_, has_clause)| **has_clause)
            .map(|((clause, exact_clause), _)| {
                let length_ratio =
                    exact.average_lengths[clause.column] / estimated.average_lengths[clause.column];
                let max_score = f64::from(clause.weight).max(f64::MIN_POSITIVE);
                (
                    f64::from(exact_clause.weight * length_ratio.max(1.0)) / max_score,
                    max_score,
                )
            });
    let mut clauses: Vec<_> = clauses.collect();
    clauses.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
    let (mut remaining_score, mut bound) = (
        f64::from(estimate.max_omitted_score) / f64::from(max_factor),
        0.0,
    );
    for (ratio, max_score) in clauses {
        let score = max_score.min(remaining_score);
        remaining_score -= score;
        bound += score * ratio;
    }
    bound * f64::from(max_factor) * ROUNDING_FACTOR
}
