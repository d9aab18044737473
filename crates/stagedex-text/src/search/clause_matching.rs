//! Finds all documents of one part that match a query, without scores.

use stagedex_core::Result;

use super::clause::{Clause, PartClauses};
use super::distinct_terms::{Assignment, SharedTerms};
use super::document_set::{DocumentSet, split_windows};
use super::match_set::{MatchSet, SPARSE_DIVISOR};
use super::open_part::OpenPart;
use super::phrase::PhraseMatcher;
use super::query::TextQuery;
use super::selection::Selection;
use super::step::ListKind;
use crate::instruction_set::run_kernel;

/// The documents of a token that at most one in this many has are looked up in the other tokens' lists.
const MIN_LOOKUP_DIVISOR: u32 = 32;

/// A batch of phrase tests makes at most about this many lookups.
const MAX_BATCH_LOOKUP_COUNT: usize = 8192;

/// Holds scratch space.
#[derive(Default)]
pub struct ClauseMatcher {
    selection: Selection,
    phrase_matcher: PhraseMatcher,
    buffer: Vec<u32>,
}

impl ClauseMatcher {
    pub fn count_buffer_bytes(&self) -> usize {
        size_of::<u32>() * self.buffer.capacity()
            + self.selection.count_buffer_bytes()
            + self.phrase_matcher.count_buffer_bytes()
    }

    /// Returns the documents that have each of `tokens`, which are some of the query's required ones. If there
    /// are none, it returns those that match any clause.
    pub fn find_documents(
        &mut self,
        query: &TextQuery,
        tokens: &[Vec<usize>],
        part: &OpenPart<'_>,
        clauses: &PartClauses<'_>,
    ) -> Result<MatchSet> {
        let count_postings = |group: &Vec<&Clause>| -> u64 {
            let terms = group.iter().map(|clause| &clauses.get_terms(clause)[0]);
            terms
                .map(|it| u64::from(it.postings.documents.length()))
                .sum()
        };
        let mut groups = group_clauses(query, tokens, clauses);
        groups.sort_by_cached_key(count_postings);
        let (capacity, mut other_groups) = (part.header.document_count, &groups[1..]);
        let first_count = count_postings(&groups[0]);
        let matches = if !tokens.is_empty() && first_count <= (capacity / SPARSE_DIVISOR).into() {
            let documents = self.list_clauses(clauses, &groups[0], capacity);
            self.retain_groups(part, clauses, other_groups, documents)?
        } else {
            let mut matches = self.unite_clauses(query, part, clauses, &groups[0])?;
            let max_lookup_count = capacity / MIN_LOOKUP_DIVISOR;
            while let [group, rest @ ..] = other_groups
                && first_count > max_lookup_count.into()
                && matches.count_documents() > max_lookup_count
            {
                let documents = self.unite_clauses(query, part, clauses, group)?;
                matches.intersect_words(documents.as_words().iter().copied());
                other_groups = rest;
            }
            match other_groups {
                [] => matches.into(),
                _ => self.retain_groups(part, clauses, other_groups, matches.list_documents())?,
            }
        };
        let has_all_tokens = tokens.len() == query.required_tokens.len();
        match SharedTerms::new(query).filter(|_| has_all_tokens && !matches.is_empty()) {
            Some(shared) => {
                let matches = matches.into_bitmap();
                let result = self.require_distinct_terms(query, part, clauses, &shared, &matches);
                result.map(MatchSet::from)
            }
            None => Ok(matches),
        }
    }

    /// Returns the documents of `group`, whose clauses are terms, in ascending order.
    fn list_clauses(
        &mut self,
        clauses: &PartClauses<'_>,
        group: &[&Clause],
        document_count: u32,
    ) -> Vec<u32> {
        let mut documents = Vec::new();
        for clause in group {
            let terms = clauses.get_terms(clause);
            documents.extend(self.selection.intersect_lists(terms, &(0..document_count)));
        }
        // Only an invalid list provides documents outside the part.
        documents.retain(|&document| document < document_count);
        documents.sort();
        documents.dedup();
        documents
    }

    /// Returns those of the ascending `documents` that each of `groups` has.
    fn retain_groups(
        &mut self,
        part: &OpenPart<'_>,
        clauses: &PartClauses<'_>,
        groups: &[Vec<&Clause>],
        mut documents: Vec<u32>,
    ) -> Result<MatchSet> {
        for group in groups {
            part.location.segment.context.check_cancellation()?;
            self.retain_matches(clauses, group, &mut documents);
        }
        Ok(MatchSet::from_list(documents, part.header.document_count))
    }

    /// Returns those of `matches` that have another term for each token.
    fn require_distinct_terms(
        &mut self,
        query: &TextQuery,
        part: &OpenPart<'_>,
        clauses: &PartClauses<'_>,
        terms: &SharedTerms,
        matches: &DocumentSet,
    ) -> Result<DocumentSet> {
        let (context, term_clauses) = (
            part.location.segment.context,
            list_term_clauses(query, clauses),
        );
        let mut unite_terms = |indexes: &[usize]| {
            context.try_grow(size_of_val(matches.as_words()) as u64)?;
            let group = indexes.iter().flat_map(|&index| &term_clauses[index]);
            self.unite_clauses(query, part, clauses, &Vec::from_iter(group.copied()))
        };
        let own = terms.own_terms.iter().map(|indexes| unite_terms(indexes));
        let own = own.collect::<Result<Vec<_>>>()?;
        let shared = terms.shared_terms.chunks(1).map(unite_terms);
        let shared = shared.collect::<Result<Vec<_>>>()?;
        let mut result = DocumentSet::new(part.header.document_count);
        let assignment = &mut Assignment::default();
        for batch in matches.list_documents().chunks(MAX_BATCH_LOOKUP_COUNT) {
            context.check_cancellation()?;
            let is_match =
                |&document: &u32| terms.has_assignment(document, [&own, &shared], assignment);
            result.insert_documents(batch.iter().copied().filter(is_match));
        }
        Ok(result)
    }

    fn unite_clauses(
        &mut self,
        query: &TextQuery,
        part: &OpenPart<'_>,
        clauses: &PartClauses<'_>,
        group: &[&Clause],
    ) -> Result<DocumentSet> {
        let (context, document_count) = (part.location.segment.context, part.header.document_count);
        let mut matches = DocumentSet::new(document_count);
        for clause in group {
            context.check_cancellation()?;
            let terms = clauses.get_terms(clause);
            if let ([term], []) = (terms, clauses.get_alternatives(clause)) {
                matches.insert_list(&term.postings.documents, &mut self.buffer);
                continue;
            }
            let batch_length = MAX_BATCH_LOOKUP_COUNT.div_ceil(query.phrases[0].len());
            for window in split_windows(document_count, terms[0].postings.documents.length()) {
                let mut candidates = self.selection.intersect_lists(terms, &window).to_vec();
                // Only an invalid list provides documents outside the part.
                candidates.retain(|&document| document < document_count);
                for batch in candidates.chunks(batch_length) {
                    context.check_cancellation()?;
                    let insert_match = |index: usize, frequency: u32| {
                        matches.insert_documents((frequency > 0).then_some(batch[index]));
                    };
                    run_kernel(
                        #[inline(always)]
                        || {
                            self.phrase_matcher.count_matches(
                                part,
                                terms,
                                clauses.get_alternatives(clause),
                                clauses.get_skip_terms(clause),
                                batch,
                                insert_match,
                            )
                        },
                    )?;
                }
            }
        }
        Ok(matches)
    }

    /// Keeps those of the ascending `documents` that one of `group`, whose clauses are terms, has.
    fn retain_matches(
        &mut self,
        clauses: &PartClauses<'_>,
        group: &[&Clause],
        documents: &mut Vec<u32>,
    ) {
        let mut is_match = vec![false; documents.len()];
        let batches = documents.chunks(MAX_BATCH_LOOKUP_COUNT);
        for (batch, is_match) in batches.zip(is_match.chunks_mut(MAX_BATCH_LOOKUP_COUNT)) {
            for clause in group {
                let terms = clauses.get_terms(clause);
                let (_, indexes) = self
                    .selection
                    .select_matches(terms, ListKind::Documents, batch);
                for &index in indexes {
                    is_match[index as usize] = true;
                }
            }
        }
        let mut is_match = is_match.into_iter();
        documents.retain(|_| is_match.next() == Some(true));
    }
}

/// Returns the clauses of each term of a query without phrases.
fn list_term_clauses<'a>(query: &TextQuery, clauses: &'a PartClauses<'_>) -> Vec<Vec<&'a Clause>> {
    let mut term_clauses = vec![Vec::new(); query.terms.len()];
    for clause in &clauses.clauses {
        term_clauses[clause.clause_index % query.terms.len()].push(clause);
    }
    term_clauses
}

/// Returns at least one group. A document matches if it matches a clause of every group.
fn group_clauses<'a>(
    query: &TextQuery,
    tokens: &[Vec<usize>],
    clauses: &'a PartClauses<'_>,
) -> Vec<Vec<&'a Clause>> {
    if tokens.is_empty() {
        return vec![clauses.clauses.iter().collect()];
    }
    let term_clauses = list_term_clauses(query, clauses);
    let list_clauses = |term_indexes: &Vec<usize>| {
        let clauses = term_indexes.iter().flat_map(|&index| &term_clauses[index]);
        clauses.copied().collect()
    };
    tokens.iter().map(list_clauses).collect()
}
