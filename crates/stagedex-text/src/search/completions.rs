//! Finds the completions of a prefix in the rows that a query selects, if those lack some of the table's first.
//!
//! The **selected** rows pass the filter and, under `and`, have the other words.
//! See `journal/text-alternatives.md`.

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use stagedex_core::{Result, memory};

use super::alternatives::{AlternativeCounts, Alternatives};
use super::clause::PartClauses;
use super::clause_matching::ClauseMatcher;
use super::expansion::TermExpansion;
use super::open_part::OpenPart;
use super::part_set::PartSet;
use super::query::TextQuery;
use super::request::TextSegment;
use super::selected_documents::SelectedDocuments;
use super::stored_part::read_prefix_records;
use crate::format::dictionary::visit_prefixed_terms;
use crate::format::postings::PayloadReader;

/// The search for further completions of one term.
#[derive(Clone, Serialize, Deserialize)]
pub struct CompletionLookup {
    pub(super) expansion: TermExpansion,
    /// The index among the terms of the query without alternatives.
    pub(super) term_index: usize,
}

/// The result of a [`CompletionLookup`] in some shards.
#[derive(Serialize, Deserialize)]
pub struct CompletionCounts {
    /// The indexes among the query's terms of the term's alternatives that no selected row has.
    absent_terms: HashSet<usize>,
    /// The term's other completions, by their selected rows. It is empty if `absent_terms` is.
    others: AlternativeCounts,
}

impl CompletionCounts {
    pub fn count_entries(&self) -> usize {
        self.others.count_entries()
    }
}

impl CompletionLookup {
    /// `counts` must cover every row of the version once. If the selected rows lack one of the term's
    /// `alternatives`, this adds their first other completions. Returns `false` if longer lists must be counted.
    pub fn add_completions(
        &self,
        counts: &[CompletionCounts],
        alternatives: &mut Alternatives,
    ) -> bool {
        let is_absent = |index| counts.iter().all(|it| it.absent_terms.contains(index));
        if !counts.iter().flat_map(|it| &it.absent_terms).any(is_absent) {
            return true;
        }
        let lists = Vec::from_iter(counts.iter().map(|it| &it.others));
        let completions = AlternativeCounts::choose_first(&lists);
        completions
            .map(|it| alternatives.0[self.term_index].extend(it))
            .is_some()
    }
}

/// Runs a [`CompletionLookup`] in two passes over the same segments.
pub struct CompletionCounter<'a> {
    lookup: &'a CompletionLookup,
    query: &'a TextQuery,
    /// The required tokens, without that of the term.
    other_tokens: Vec<Vec<usize>>,
    absent_terms: HashSet<usize>,
    /// The selected rows of each other completion, summed over the searched columns.
    counts: HashMap<Vec<u8>, u64>,
    matcher: ClauseMatcher,
}

impl<'a> CompletionCounter<'a> {
    /// `query` has the alternatives that the whole table gives.
    pub fn new(lookup: &'a CompletionLookup, query: &'a TextQuery) -> Self {
        let is_own = |&index: &usize| query.term_origins[index].index as usize == lookup.term_index;
        let other_tokens = query.required_tokens.iter();
        let other_tokens = other_tokens.filter(|indexes| !indexes.iter().any(is_own));
        Self {
            lookup,
            query,
            other_tokens: other_tokens.cloned().collect(),
            absent_terms: (0..query.term_origins.len()).filter(is_own).collect(),
            counts: HashMap::default(),
            matcher: ClauseMatcher::default(),
        }
    }

    /// Whether the selected rows so far lack one of the term's alternatives.
    pub fn has_absent_terms(&self) -> bool {
        !self.absent_terms.is_empty()
    }

    /// The first pass finds one selected row for each alternative, which a wide selection has early.
    pub fn find_alternatives(&mut self, segments: &[TextSegment<'_>]) -> Result<()> {
        let term_count = self.query.terms.len();
        self.visit_selections(segments, |counter, clauses, selected| {
            for clause in &clauses.clauses {
                let (index, terms) = (clause.clause_index % term_count, clauses.get_terms(clause));
                if counter.absent_terms.contains(&index)
                    && selected.count_documents(&terms[0].postings.documents, 1)? > 0
                {
                    counter.absent_terms.remove(&index);
                }
            }
            Ok(())
        })
    }

    /// The second pass reads the lists of all other completions, in the parts that have selected rows.
    pub fn count_completions(&mut self, segments: &[TextSegment<'_>]) -> Result<()> {
        let (lookup, query) = (self.lookup, self.query);
        let entries = query.terms.iter().zip(&query.term_origins);
        let entries = entries.filter(|(_, origin)| origin.index as usize == lookup.term_index);
        let alternatives = HashSet::from_iter(entries.map(|(term, _)| term.as_bytes()));
        self.visit_selections(segments, |counter, _, selected| {
            for prefix in lookup.expansion.get_prefixes(lookup.term_index) {
                counter.count_prefix(prefix.as_bytes(), &alternatives, selected)?;
            }
            Ok(())
        })
    }

    /// Returns the first `limit` of the counted completions.
    pub fn finish_counts(self, limit: usize) -> Result<CompletionCounts> {
        let CompletionLookup {
            expansion,
            term_index,
        } = self.lookup;
        memory::try_grow((self.counts.len() * 2 * size_of::<(&[u8], u8, u64)>()) as u64)?;
        let entries = self.counts.iter().filter_map(|(term, &count)| {
            let cost = expansion.find_completion_cost(*term_index, term)?;
            Some((&term[..], cost, count))
        });
        Ok(CompletionCounts {
            others: AlternativeCounts::new(entries.collect(), limit),
            absent_terms: self.absent_terms,
        })
    }

    /// Visits each part that may have selected rows, while an alternative is absent.
    fn visit_selections(
        &mut self,
        segments: &[TextSegment<'_>],
        mut visit: impl FnMut(&mut Self, &PartClauses<'_>, &mut SelectedDocuments<'_>) -> Result<()>,
    ) -> Result<()> {
        let query = self.query;
        PartSet::open(query, segments)?.visit_whole_parts(|part| {
            if !self.has_absent_terms() {
                return Ok(());
            }
            let mut clauses = PartClauses::new(query);
            let result = clauses.load_part(query, part);
            result.ok_or_else(|| part.location.create_error())?;
            let matches = (!self.other_tokens.is_empty())
                .then(|| (self.matcher).find_documents(query, &self.other_tokens, part, &clauses));
            match SelectedDocuments::new(part, matches.transpose()?) {
                Some(mut selected) => visit(self, &clauses, &mut selected),
                None => Ok(()),
            }
        })
    }

    fn count_prefix(
        &mut self,
        prefix: &[u8],
        alternatives: &HashSet<&[u8]>,
        selected: &mut SelectedDocuments<'_>,
    ) -> Result<()> {
        let part: &OpenPart<'_> = selected.part;
        let stored_records;
        let records = match part.loaded {
            Some(loaded) => loaded.dictionary.find_records(prefix),
            None => {
                stored_records = read_prefix_records(part.location, prefix)?.1;
                &stored_records[..]
            }
        };
        let (mut reader, mut result, mut lists) = (PayloadReader::default(), Ok(()), Vec::new());
        let walk = visit_prefixed_terms(records, prefix, |term, payload| {
            if alternatives.contains(term) {
                return Some(());
            }
            reader.visit_postings(payload, part.header.document_count, |postings| {
                let column = self.query.find_column(postings.header.column_index);
                lists.extend(column.map(|_| postings.documents));
            })?;
            result = lists.drain(..).try_for_each(|list| {
                self.add_count(term, selected.count_documents(&list, u64::MAX)?)
            });
            result.is_ok().then_some(())
        });
        result?;
        walk.ok_or_else(|| part.location.create_error())
    }

    fn add_count(&mut self, term: &[u8], count: u64) -> Result<()> {
        if count == 0 {
            return Ok(());
        }
        if let Some(sum) = self.counts.get_mut(term) {
            *sum += count;
            return Ok(());
        }
        if self.counts.len() == self.counts.capacity() {
            memory::try_grow((3 * self.counts.len() * size_of::<(Vec<u8>, u64)>()) as u64)?;
        }
        self.counts.insert(term.to_vec(), count);
        Ok(())
    }
}
