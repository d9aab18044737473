//! Detects that many documents of a part tie, and finds them without scoring them.
//!
//! A **class** is the documents with the same clauses, frequencies and norms, which tie under any
//! statistics. Rounded bounds cannot separate them from better documents, but their lists can. The lists of
//! a phrase only bound its frequency, so its class also has documents with lower scores, or with none.
//! See `journal/text-ties.md`.

use foldhash::HashMap;

use super::bm25::{ClauseMatch, RowMatches};
use super::clause::{ClauseTerm, PartClauses};
use super::document_set::{DocumentSet, split_windows};
use crate::format::bit_packing::LANE_COUNT;
use crate::format::document_list::DocumentList;
use crate::format::part::PartHeader;
use crate::format::postings::Postings;
use crate::memory::reserve_values;

/// Most searches score fewer documents of a part, in addition to twice their limit, and count none.
const MIN_CLASS_LENGTH: usize = 32;

/// Scoring a document costs as much as inserting about this many postings into a set, or all passes over
/// this many of its words.
const SCORE_POSTING_COUNT: u64 = 128;

/// Bounds the memory of the counts.
const MAX_COUNTED_CLASS_COUNT: usize = 4096;

/// Up to this frequency, rounding never gives a lower frequency a higher score.
const MAX_CLASS_FREQUENCY: u32 = 255;

/// Counts the scored documents of each class in one part.
#[derive(Default)]
pub struct ClassCounter {
    /// The number of further documents that are scored before any is counted.
    uncounted_count: usize,
    limit: usize,
    /// The count at which scoring a class has cost as much as finding its documents.
    min_count: Option<usize>,
    counts: HashMap<RowMatches, usize>,
    /// The classes that have reached `min_count`.
    pub large_classes: Vec<RowMatches>,
}

impl ClassCounter {
    pub fn start_part(&mut self, limit: usize, is_enabled: bool) {
        (self.limit, self.min_count) = (limit, None);
        self.uncounted_count = match is_enabled {
            true => limit.saturating_mul(2).saturating_add(MIN_CLASS_LENGTH),
            false => usize::MAX,
        };
        self.large_classes.clear();
        if !self.counts.is_empty() {
            self.counts = HashMap::default();
        }
    }

    #[inline(always)]
    pub fn count_document(
        &mut self,
        header: &PartHeader,
        clauses: &PartClauses<'_>,
        matches: impl Iterator<Item = ClauseMatch>,
    ) {
        match self.uncounted_count.checked_sub(1) {
            Some(count) => self.uncounted_count = count,
            None => self.increment_count(header, clauses, matches.collect()),
        }
    }

    #[inline(never)]
    fn increment_count(
        &mut self,
        header: &PartHeader,
        clauses: &PartClauses<'_>,
        class: RowMatches,
    ) {
        let min_count = *self.min_count.get_or_insert_with(|| {
            let cost = estimate_class_cost(header, clauses) / SCORE_POSTING_COUNT;
            MIN_CLASS_LENGTH + self.limit + cost as usize
        });
        if self.counts.len() >= MAX_COUNTED_CLASS_COUNT {
            self.counts.clear();
        }
        let count = self.counts.entry(class.clone()).or_default();
        *count += 1;
        if *count == min_count && class.iter().all(|it| it.frequency <= MAX_CLASS_FREQUENCY) {
            self.large_classes.push(class);
        }
    }
}

/// Estimates the cost of [`find_class_documents`], in postings.
fn estimate_class_cost(header: &PartHeader, clauses: &PartClauses<'_>) -> u64 {
    let set_cost = u64::from(header.document_count / 64);
    let get_list_cost = |list: &DocumentList<'_>| match list.as_bitmap() {
        Some(_) => 0,
        None => u64::from(list.length()),
    };
    let terms = clauses.clauses.iter().flat_map(|it| clauses.get_terms(it));
    let costs = terms.map(|ClauseTerm { postings, .. }| {
        set_cost + get_list_cost(&postings.documents) + u64::from(postings.header.repeat_count)
    });
    set_cost + costs.sum::<u64>()
}

/// Returns the documents of the class with the matches `class`, or `None` if the part is invalid.
pub fn find_class_documents(
    header: &PartHeader,
    clauses: &PartClauses<'_>,
    class: &RowMatches,
) -> Option<DocumentSet> {
    let find_match = |clause_index: usize| {
        let mut matches = class.iter();
        matches.find(|it| it.clause_index as usize == clause_index)
    };
    let column_norms = clauses
        .clauses
        .iter()
        .filter_map(|clause| Some((clause.column_index, find_match(clause.clause_index)?.norm)));
    let column_norms = Vec::from_iter(column_norms);
    let mut documents = DocumentSet::new(header.document_count);
    header.norms.visit_runs(|range, norms| {
        if column_norms.iter().all(|&(it, norm)| norms[it] == norm) {
            documents.insert_range(range);
        }
    })?;
    for clause in &clauses.clauses {
        let terms = clauses.get_terms(clause);
        let frequency = find_match(clause.clause_index).map_or(0, |it| it.frequency);
        if frequency > 0 {
            let required = collect_clause(header, terms, frequency);
            documents.intersect_words(required.as_words().iter().copied());
        }
        documents.remove_set(&collect_clause(header, terms, frequency + 1));
    }
    Some(documents)
}

/// Returns the documents that have all terms of any clause.
pub fn collect_possible_matches(header: &PartHeader, clauses: &PartClauses<'_>) -> DocumentSet {
    let mut documents = DocumentSet::new(header.document_count);
    for clause in &clauses.clauses {
        documents.insert_set(&collect_clause(header, clauses.get_terms(clause), 1));
    }
    documents
}

/// Returns the documents that have each of `terms` at least `min_frequency` times.
fn collect_clause(
    header: &PartHeader,
    terms: &[ClauseTerm<'_>],
    min_frequency: u32,
) -> DocumentSet {
    let collect = |term: &ClauseTerm<'_>| collect_term(header, &term.postings, min_frequency);
    let mut documents = collect(&terms[0]);
    for term in &terms[1..] {
        documents.intersect_words(collect(term).as_words().iter().copied());
    }
    documents
}

fn collect_term(header: &PartHeader, postings: &Postings<'_>, min_frequency: u32) -> DocumentSet {
    let mut documents = DocumentSet::new(header.document_count);
    let (buffer, frequencies) = (&mut Vec::new(), &mut Vec::new());
    match (min_frequency, &postings.repeats) {
        (1, _) => documents.insert_list(&postings.documents, buffer),
        (2, Some(repeats)) => documents.insert_list(repeats, buffer),
        (_, Some(repeats)) if min_frequency <= postings.header.max_frequency => {
            for window in split_windows(header.document_count, repeats.length()) {
                let ranks = repeats.decode_range(window, buffer);
                let values = reserve_values(frequencies, ranks.len().next_multiple_of(LANE_COUNT));
                postings.decode_frequencies(ranks.start, values.as_chunks_mut().0);
                let pairs = buffer[..ranks.len()].iter().zip(&*values);
                let frequent = pairs.filter(|&(_, &frequency)| frequency >= min_frequency);
                documents.insert_documents(frequent.map(|(&document, _)| document));
            }
        }
        _ => {}
    }
    documents
}
