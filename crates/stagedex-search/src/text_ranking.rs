//! Merges the text results of the shards.

use serde::{Deserialize, Serialize};
use stagedex_core::{Result, RowAddress};
use stagedex_index::Hit;
use stagedex_text::{TextOutcome, TextRequest, TextResult, keep_best_hits, merge_text_results};

use crate::text_plan::TextPlan;

/// The text results of some shards.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TextCandidates {
    /// For each source of the plan. It is empty after a search for `summed_hits`.
    pub source_results: Vec<Vec<TextResult>>,
    /// The best rows by the sum of the scores of several sources.
    pub summed_hits: Vec<Hit>,
}

pub(crate) enum TextRanking {
    Hits(Vec<Hit>),
    /// The search must run again. The request of each source has exact statistics.
    Repeat(Vec<TextRequest>),
}

impl TextCandidates {
    pub fn add_candidates(&mut self, other: Self) {
        let source_count = self.source_results.len().max(other.source_results.len());
        self.source_results.resize_with(source_count, Vec::new);
        for (results, other_results) in self.source_results.iter_mut().zip(other.source_results) {
            results.extend(other_results);
        }
        self.summed_hits.extend(other.summed_hits);
    }

    pub fn list_addresses(&mut self) -> Vec<RowAddress> {
        let results = self.source_results.iter_mut().flatten();
        let addresses =
            results.flat_map(|result| result.iterate_hits_mut().map(|(_, hit)| hit.address));
        addresses
            .chain(self.summed_hits.iter().map(|hit| hit.address))
            .collect()
    }

    /// The candidates must be those of all shards.
    pub fn rank_rows(mut self, plan: &TextPlan, limit: usize) -> Result<TextRanking> {
        if self.source_results.is_empty() {
            keep_best_hits(&mut self.summed_hits, limit);
            return Ok(TextRanking::Hits(self.summed_hits));
        }
        if let [source] = &plan.sources[..] {
            return Ok(
                match merge_text_results(&source.request, self.source_results.remove(0))? {
                    TextOutcome::Hits(hits) => TextRanking::Hits(hits),
                    TextOutcome::Repeat(request) => TextRanking::Repeat(vec![*request]),
                },
            );
        }
        let sources = plan.sources.iter().zip(&self.source_results);
        let requests =
            sources.map(|(source, results)| source.request.with_statistics(results, limit));
        Ok(TextRanking::Repeat(requests.collect()))
    }
}
