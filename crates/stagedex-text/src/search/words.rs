//! Top-k search for any of several words: MaxScore over windows of documents.
//!
//! A clause is one term in one column. The clauses with the lowest maximum scores are optional
//! while those scores sum to less than the threshold: a row that has only them cannot be a hit.
//! Each window scores the other, essential clauses a block at a time, and then probes the optional
//! clauses for just the rows that can still reach the threshold.
//!
//! With frequent words, the threshold is soon so high that a hit needs several clauses, and nearly
//! every essential posting is scored and probed in vain. Such a window instead sums the bounds of
//! the blocks of most clauses, and probes all clauses for the few rows whose sum is high enough.
//! See `journal/text-search.md`.

use std::ops::Range;

use stagedex_core::Result;

use super::TextQuery;
use super::accumulator::{BoundAccumulator, WINDOW_LENGTH, WeightScale};
use super::bm25::{ColumnWeights, Scorer};
use super::candidates::{Candidate, CandidateUnion, retain_candidates};
use super::collector::HitCollector;
use crate::TextPart;
use crate::format::posting_cursor::PostingCursor;
use crate::format::posting_list::PostingList;

/// A window is sized for about this many essential postings, which fit in the L1 or L2 cache.
const WINDOW_POSTING_COUNT: u64 = 2048;

/// A window also has at least about this many postings for each essential clause.
const WINDOW_CLAUSE_POSTING_COUNT: u64 = 64;

/// Rough costs in nanoseconds: of a posting that is merged or probed, of one whose bound or score
/// is summed, of a row that is probed far from the previous one, and of a clause in a window.
const MERGE_COST: f64 = 16.0;
const BOUND_COST: f64 = 1.5;
const SCORE_COST: f64 = 4.0;
const PROBE_COST: f64 = 250.0;
const WINDOW_COST: f64 = 120.0;
/// Estimating the cost of the sums takes cubic time.
const MAX_SUMMED_CLAUSE_COUNT: usize = 24;

struct Clause<'a> {
    list: PostingList<'a>,
    cursor: PostingCursor<'a>,
    /// It runs ahead of `cursor`, in the windows that sum bounds.
    summing_cursor: Option<Box<PostingCursor<'a>>>,
    scorer: Scorer<'a>,
    max_score: f64,
    /// The sum of the maximum scores of this clause and of all before it.
    cumulative_max_score: f64,
}

/// `union` and `accumulator` are reused buffers.
pub fn search_part<'a>(
    part: &'a TextPart,
    query: &TextQuery,
    weights: &[ColumnWeights],
    (union, accumulator): (&mut CandidateUnion, &mut BoundAccumulator),
    collector: &mut HitCollector<'a>,
) -> Result<()> {
    let mut clauses = create_clauses(part, query, weights)?;
    let max_score = sum_max_scores(&clauses);
    let (mut start, row_count) = (0, part.row_count());
    let (mut planned_score, mut first_summed) = (0.0, None);
    while start < row_count {
        let min_score = collector.get_min_score();
        let optional_count = clauses.partition_point(|c| c.cumulative_max_score < min_score);
        if optional_count == clauses.len() {
            break;
        }
        if min_score > planned_score {
            planned_score = min_score;
            first_summed = choose_first_summed(&clauses, optional_count, min_score, row_count);
        }
        let (end, candidates, probed_count);
        if let Some(first) = first_summed {
            (end, probed_count) = (start + WINDOW_LENGTH, clauses.len());
            let scale = WeightScale::new(min_score - sum_max_scores(&clauses[..first]));
            accumulator.start_window();
            for clause in &mut clauses[first..] {
                clause.add_bounds(start..end, row_count, scale, accumulator);
            }
            candidates = accumulator.finish_window();
        } else {
            let essential = &mut clauses[optional_count..];
            (end, probed_count) = (
                start + choose_window_length(essential, row_count),
                optional_count,
            );
            union.clear();
            for clause in essential.iter_mut().rev() {
                let min_clause_score = min_score - (max_score - clause.max_score);
                clause.add_candidates(start..end, min_clause_score, union);
            }
            candidates = union.merge_all();
        }
        for clause in clauses[..probed_count].iter_mut().rev() {
            retain_candidates(candidates, min_score - clause.cumulative_max_score);
            clause.add_scores(candidates);
        }
        collector.offer_candidates(part, candidates)?;
        start = end;
    }
    let mut cursors = (clauses.iter()).flat_map(|c| [Some(&c.cursor), c.summing_cursor.as_deref()]);
    cursors.try_for_each(|cursor| cursor.map_or(Ok(()), |cursor| part.check_cursor(cursor)))
}

/// `prefix` is a prefix of a part's clauses.
fn sum_max_scores(prefix: &[Clause<'_>]) -> f64 {
    prefix.last().map_or(0.0, |c| c.cumulative_max_score)
}

/// Returns the index of the first clause whose bounds to sum, or `None` if merging is cheaper.
fn choose_first_summed(
    clauses: &[Clause<'_>],
    optional_count: usize,
    min_score: f64,
    row_count: u32,
) -> Option<usize> {
    let get_length = |clause: &Clause<'_>| f64::from(clause.list.document_frequency);
    let window_cost = f64::from(row_count.div_ceil(WINDOW_LENGTH)) * WINDOW_COST;
    let estimate_cost = |first: usize| {
        let (min_sum, mut cost) = (min_score - sum_max_scores(&clauses[..first]), 0.0);
        for (index, clause) in clauses.iter().enumerate().skip(first) {
            let typical_score = clause.scorer.get_typical_score();
            let mut posting_cost = match clause.max_score >= min_sum {
                true if typical_score >= min_sum => SCORE_COST + 2.0 * MERGE_COST,
                true => SCORE_COST,
                false => BOUND_COST,
            };
            // The bound of a block is about halfway between the typical score and the maximum.
            let get_bound = |c: &Clause<'_>| c.max_score.midpoint(c.scorer.get_typical_score());
            let partners = (clauses[index + 1..].iter())
                .filter(|other| get_bound(clause) + get_bound(other) >= min_sum);
            let match_rate = partners.map(get_length).sum::<f64>() / f64::from(row_count);
            posting_cost += (match_rate * PROBE_COST).min(2.0 * MERGE_COST);
            cost += window_cost + get_length(clause) * posting_cost;
        }
        cost
    };
    let merge_cost = clauses[optional_count..]
        .iter()
        .map(get_length)
        .sum::<f64>()
        * MERGE_COST;
    let firsts = clauses.len().saturating_sub(MAX_SUMMED_CLAUSE_COUNT)..=optional_count;
    let costs = firsts.map(|first| (first, estimate_cost(first)));
    let (first, cost) = costs.min_by(|left, right| left.1.total_cmp(&right.1))?;
    (cost < merge_cost).then_some(first)
}

fn choose_window_length(essential: &[Clause<'_>], document_count: u32) -> u32 {
    let total_count: u64 = (essential.iter())
        .map(|c| u64::from(c.list.document_frequency))
        .sum();
    let window_count =
        WINDOW_POSTING_COUNT.max(essential.len() as u64 * WINDOW_CLAUSE_POSTING_COUNT);
    document_count.div_ceil(total_count.div_ceil(window_count) as u32)
}

impl Clause<'_> {
    /// Adds the postings in `window` as one list, except for blocks below `min_score`. The rows of
    /// such a block cannot reach the threshold, so their incomplete scores do no harm.
    fn add_candidates(&mut self, window: Range<u32>, min_score: f64, union: &mut CandidateUnion) {
        let (cursor, scorer) = (&mut self.cursor, self.scorer);
        let mut target = window.start;
        while target < window.end
            && let Some(block_end) = cursor.seek_block(target)
        {
            if (min_score <= 0.0 || scorer.compute_max_score(cursor.get_block_bound()) >= min_score)
                && cursor.seek_document(target).is_some_and(|d| d < window.end)
            {
                union.extend_list(cursor.read_postings(window.end).map(|posting| Candidate {
                    document: posting.document,
                    score: scorer.score_posting(posting),
                }));
            }
            target = block_end;
        }
        union.end_list();
    }

    /// Adds the bound of each posting in `window`, or its score where the bound would suffice.
    fn add_bounds(
        &mut self,
        window: Range<u32>,
        row_count: u32,
        scale: WeightScale,
        sums: &mut BoundAccumulator,
    ) {
        let create_cursor = || Box::new(PostingCursor::new(self.list, row_count));
        let (cursor, scorer) = (
            self.summing_cursor.get_or_insert_with(create_cursor),
            self.scorer,
        );
        let mut target = window.start;
        while target < window.end
            && let Some(block_end) = cursor.seek_block(target)
            && cursor.seek_document(target).is_some()
        {
            let weight = scale.compute_weight(scorer.compute_max_score(cursor.get_block_bound()));
            if weight.is_sufficient() {
                let postings = cursor.read_postings(window.end);
                sums.add_weights(
                    postings
                        .map(|it| (it.document, scale.compute_weight(scorer.score_posting(it)))),
                );
            } else {
                let documents = cursor.get_documents(window.end).iter();
                sums.add_weights(documents.map(|&document| (document, weight)));
            }
            target = block_end;
        }
    }

    fn add_scores(&mut self, candidates: &mut [Candidate]) {
        for Candidate { document, score } in candidates {
            if self.cursor.seek_document(*document) == Some(*document) {
                *score += self.scorer.score_posting(self.cursor.read_posting());
            }
        }
    }
}

/// Returns the clauses that occur in `part`, in ascending order of maximum score.
fn create_clauses<'a>(
    part: &'a TextPart,
    query: &TextQuery,
    weights: &'a [ColumnWeights],
) -> Result<Vec<Clause<'a>>> {
    let mut lists = Vec::with_capacity(query.columns.len() * query.terms.len());
    for (name, weights) in query.columns.iter().zip(weights) {
        let column = part.find_column(name)?;
        for (term_index, term) in query.terms.iter().enumerate() {
            if let Some(list) = part.find_list(column, term)? {
                list.prefetch_start();
                let scorer = weights.create_term_scorer(term_index);
                lists.push((scorer.compute_max_score(list.bound), list, scorer));
            }
        }
    }
    lists.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
    let mut cumulative_max_score = 0.0;
    let clauses = lists.into_iter().map(|(max_score, list, scorer)| {
        cumulative_max_score += max_score;
        Clause {
            list,
            cursor: PostingCursor::new(list, part.row_count()),
            summing_cursor: None,
            scorer,
            max_score,
            cumulative_max_score,
        }
    });
    Ok(clauses.collect())
}
