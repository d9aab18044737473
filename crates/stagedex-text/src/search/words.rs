//! Top-k search for any of several words: MaxScore over windows of documents.
//!
//! A clause is one term in one column. The clauses with the lowest maximum scores are optional
//! while those scores sum to less than the threshold: a row that has only them cannot be a hit.
//! Each window scores the other, essential clauses a block at a time, and then probes the optional
//! clauses for just the rows that can still reach the threshold.

use std::ops::Range;

use stagedex_core::Result;

use super::TextQuery;
use super::bm25::{ColumnWeights, Scorer};
use super::candidates::{Candidate, CandidateUnion, retain_candidates};
use super::collector::HitCollector;
use crate::TextPart;
use crate::format::posting_cursor::PostingCursor;

/// A window is sized for about this many essential postings, which fit in the L1 or L2 cache.
const WINDOW_POSTING_COUNT: u64 = 2048;

/// A window also has at least about this many postings for each essential clause.
const WINDOW_CLAUSE_POSTING_COUNT: u64 = 64;

struct Clause<'a> {
    cursor: PostingCursor<'a>,
    scorer: Scorer<'a>,
    document_frequency: u32,
    max_score: f64,
    /// The sum of the maximum scores of this clause and of all before it.
    cumulative_max_score: f64,
}

/// `union` is a reused buffer.
pub fn search_part<'a>(
    part: &'a TextPart,
    query: &TextQuery,
    weights: &[ColumnWeights],
    union: &mut CandidateUnion,
    collector: &mut HitCollector<'a>,
) -> Result<()> {
    let mut clauses = create_clauses(part, query, weights)?;
    let max_score = clauses.last().map_or(0.0, |c| c.cumulative_max_score);
    let mut start = 0;
    while start < part.row_count() {
        let min_score = collector.get_min_score();
        let optional_count = clauses.partition_point(|c| c.cumulative_max_score < min_score);
        let (optional, essential) = clauses.split_at_mut(optional_count);
        if essential.is_empty() {
            break;
        }
        let end = start + choose_window_length(essential, part.row_count());
        union.clear();
        for clause in essential.iter_mut().rev() {
            let min_clause_score = min_score - (max_score - clause.max_score);
            clause.add_candidates(start..end, min_clause_score, union);
        }
        let candidates = union.merge_all();
        for clause in optional.iter_mut().rev() {
            retain_candidates(candidates, min_score - clause.cumulative_max_score);
            clause.add_scores(candidates);
        }
        collector.offer_candidates(part, candidates)?;
        start = end;
    }
    (clauses.iter()).try_for_each(|clause| part.check_cursor(&clause.cursor))
}

fn choose_window_length(essential: &[Clause<'_>], document_count: u32) -> u32 {
    let total_count: u64 = (essential.iter())
        .map(|c| u64::from(c.document_frequency))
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
            cursor: PostingCursor::new(list, part.row_count()),
            scorer,
            document_frequency: list.document_frequency,
            max_score,
            cumulative_max_score,
        }
    });
    Ok(clauses.collect())
}
