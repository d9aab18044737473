//! Finds the inputs of the exact scores of a batch of documents.

use stagedex_core::Result;

use super::bm25::ClauseMatch;
use super::clause::PartClauses;
use super::open_part::OpenPart;
use super::phrase::PhraseMatcher;
use super::selection::Selection;
use super::step::ListKind;

#[derive(Clone, Copy)]
struct BatchMatch {
    /// The index of the document in the batch.
    index: usize,
    column_index: usize,
    clause_match: ClauseMatch,
}

#[derive(Default)]
pub struct BatchScorer {
    /// In order of clause, and finally of document.
    matches: Vec<BatchMatch>,
    selection: Selection,
    phrase_matcher: PhraseMatcher,
}

impl BatchScorer {
    pub fn count_buffer_bytes(&self) -> usize {
        size_of::<BatchMatch>() * self.matches.capacity() + self.phrase_matcher.count_buffer_bytes()
    }

    /// Finds the matches of `documents`, which ascend.
    #[inline(always)]
    pub fn find_matches(
        &mut self,
        part: &OpenPart<'_>,
        clauses: &PartClauses<'_>,
        documents: &[u32],
    ) -> Result<()> {
        self.matches.clear();
        for clause in &clauses.clauses {
            let terms = clauses.get_terms(clause);
            let (documents, indexes) =
                self.selection
                    .select_matches(terms, ListKind::Documents, documents);
            let mut add_match = |rank: usize, frequency| {
                let clause_match = ClauseMatch {
                    clause_index: clause.clause_index as u32,
                    frequency,
                    norm: 0,
                };
                if frequency > 0 {
                    self.matches.push(BatchMatch {
                        index: indexes[rank] as usize,
                        column_index: clause.column_index,
                        clause_match,
                    });
                }
            };
            let alternatives = clauses.get_alternatives(clause);
            if let ([term], []) = (terms, alternatives) {
                for (rank, &document) in documents.iter().enumerate() {
                    add_match(rank, term.postings.find_repeat_frequency(document));
                }
            } else if !documents.is_empty() {
                self.phrase_matcher.count_matches(
                    part,
                    terms,
                    alternatives,
                    clauses.get_skip_terms(clause),
                    documents,
                    add_match,
                )?;
            }
        }
        self.matches.sort_unstable_by_key(|entry| {
            (entry.index as u64) << 32 | u64::from(entry.clause_match.clause_index)
        });
        for group in self
            .matches
            .chunk_by_mut(|left, right| left.index == right.index)
        {
            let norms = part.header.norms.find_norms(documents[group[0].index]);
            let norms = norms.ok_or_else(|| part.location.create_error())?;
            for entry in group {
                entry.clause_match.norm = norms[entry.column_index];
            }
        }
        Ok(())
    }

    /// Returns the index and the matches of each document of the last batch that has any.
    pub fn iterate_results(
        &self,
    ) -> impl Iterator<Item = (usize, impl Iterator<Item = ClauseMatch> + Clone)> {
        let groups = self
            .matches
            .chunk_by(|left, right| left.index == right.index);
        groups.map(|group| (group[0].index, group.iter().map(|entry| entry.clause_match)))
    }
}
