//! Selects the documents of one list of a clause: those in a window, or those among candidates.

use std::ops::Range;

use super::bound_units::{apply_factor, compute_increment};
use super::candidates::Candidates;
use super::clause::ClauseTerm;
use super::factors::PartFactors;
use super::kernels::PADDING_LENGTH;
use super::step::{ListKind, Step};
use crate::format::bit_packing::LANE_COUNT;
use crate::format::document_list::DocumentList;
use crate::instruction_set::run_kernel;
use crate::memory::reserve_values;

#[inline(always)]
fn get_list<'a, 'b>(term: &'a ClauseTerm<'b>, kind: ListKind) -> &'a DocumentList<'b> {
    match (kind, &term.postings.repeats) {
        (ListKind::Repeats, Some(repeats)) => repeats,
        _ => &term.postings.documents,
    }
}

#[derive(Default)]
struct ListMatcher {
    buffer: Vec<u16>,
    matches: Vec<u32>,
}

impl ListMatcher {
    /// Returns the index of each of `documents` that `list` contains. Inlined, its loops would lack
    /// registers.
    #[inline(never)]
    fn match_documents(&mut self, list: &DocumentList<'_>, documents: &[u32]) -> &[u32] {
        let matches = reserve_values(&mut self.matches, documents.len());
        let count = run_kernel(
            #[inline(always)]
            || list.match_documents(documents, &mut self.buffer, matches),
        );
        &matches[..count]
    }
}

/// Each array is scratch space, of which the first `count` values are valid.
#[derive(Default)]
pub struct Selection {
    documents: Vec<u32>,
    /// The index of each document among the candidates, if it was selected from those.
    indexes: Vec<u32>,
    /// For each repeat, the smallest frequency of the terms. Finally the bound of each document.
    values: Vec<u32>,
    count: usize,
    factors: Vec<u32>,
    matcher: ListMatcher,
}

impl Selection {
    pub fn count_buffer_bytes(&self) -> usize {
        let buffers = [&self.documents, &self.indexes, &self.matcher.matches];
        size_of::<u32>() * buffers.map(Vec::capacity).iter().sum::<usize>()
    }

    /// Writes the documents of `window` that the lists of all `terms` contain, with their bounds,
    /// to `output`.
    #[inline(never)]
    pub fn select_window(
        &mut self,
        (step, terms): (&Step, &[ClauseTerm<'_>]),
        window: &Range<u32>,
        factors: &PartFactors,
        output: &mut Candidates,
    ) {
        run_kernel(
            #[inline(always)]
            || {
                self.decode_window(terms, step.kind, window);
                self.compute_bounds(step, factors);
            },
        );
        std::mem::swap(&mut self.documents, &mut output.documents);
        std::mem::swap(&mut self.values, &mut output.sums);
        output.count = self.count;
    }

    /// Returns the documents of `window` that have all `terms`.
    #[inline(never)]
    pub fn intersect_lists(&mut self, terms: &[ClauseTerm<'_>], window: &Range<u32>) -> &[u32] {
        run_kernel(
            #[inline(always)]
            || self.decode_window(terms, ListKind::Documents, window),
        );
        &self.documents[..self.count]
    }

    /// Returns those of `documents`, which ascend and are at least one, that the lists of all
    /// `terms` contain, and their indexes.
    #[inline(always)]
    pub fn select_matches(
        &mut self,
        terms: &[ClauseTerm<'_>],
        kind: ListKind,
        documents: &[u32],
    ) -> (&[u32], &[u32]) {
        let matches = self
            .matcher
            .match_documents(get_list(&terms[0], kind), documents);
        self.count = matches.len();
        let selected = reserve_values(&mut self.documents, self.count);
        let indexes = reserve_values(&mut self.indexes, self.count);
        for (rank, &index) in matches.iter().enumerate() {
            (selected[rank], indexes[rank]) = (documents[index as usize], index);
        }
        self.retain_matches(&terms[1..], kind);
        (&self.documents[..self.count], &self.indexes[..self.count])
    }

    /// Adds its bound to each of `candidates` that the lists of all `terms` contain.
    #[inline(always)]
    pub fn add_to_candidates(
        &mut self,
        (step, terms): (&Step, &[ClauseTerm<'_>]),
        factors: &PartFactors,
        candidates: &mut Candidates,
    ) {
        let documents = &candidates.documents[..candidates.count];
        if self
            .select_matches(terms, step.kind, documents)
            .0
            .is_empty()
        {
            return;
        }
        if step.kind == ListKind::Repeats {
            self.look_up_frequencies(terms);
        }
        self.compute_bounds(step, factors);
        for (&index, bound) in self.indexes[..self.count].iter().zip(&self.values) {
            candidates.sums[index as usize] += bound;
        }
    }

    /// Adds the bound of one occurrence to each of `candidates`.
    #[inline(always)]
    pub fn add_to_all(&mut self, step: &Step, factors: &PartFactors, candidates: &mut Candidates) {
        self.count = candidates.count;
        std::mem::swap(&mut self.documents, &mut candidates.documents);
        self.compute_bounds(step, factors);
        std::mem::swap(&mut self.documents, &mut candidates.documents);
        for (sum, bound) in candidates.sums.iter_mut().zip(&self.values[..self.count]) {
            *sum += bound;
        }
    }

    #[inline(always)]
    fn decode_window(&mut self, terms: &[ClauseTerm<'_>], kind: ListKind, window: &Range<u32>) {
        let list = get_list(&terms[0], kind);
        if let [_, second, other_terms @ ..] = terms
            && let Some(first) = list.as_bitmap()
            && let Some(second) = get_list(second, kind).as_bitmap()
        {
            self.count = first.decode_intersection(second, window.clone(), &mut self.documents);
            self.retain_matches(other_terms, kind);
        } else {
            let ranks = list.decode_range(window.clone(), &mut self.documents);
            self.count = ranks.len();
            if let ([term], ListKind::Repeats) = (terms, kind) {
                let frequencies =
                    reserve_values(&mut self.values, self.count.next_multiple_of(LANE_COUNT));
                return term
                    .postings
                    .decode_frequencies(ranks.start, frequencies.as_chunks_mut().0);
            }
            self.retain_matches(&terms[1..], kind);
        }
        if kind == ListKind::Repeats {
            self.look_up_frequencies(terms);
        }
    }

    #[inline(always)]
    fn retain_matches(&mut self, terms: &[ClauseTerm<'_>], kind: ListKind) {
        for term in terms {
            if self.count == 0 {
                return;
            }
            let documents = &mut self.documents[..self.count];
            let matches = self
                .matcher
                .match_documents(get_list(term, kind), documents);
            let indexes = reserve_values(&mut self.indexes, self.count);
            for (rank, &index) in matches.iter().enumerate() {
                (documents[rank], indexes[rank]) =
                    (documents[index as usize], indexes[index as usize]);
            }
            self.count = matches.len();
        }
    }

    fn look_up_frequencies(&mut self, terms: &[ClauseTerm<'_>]) {
        let frequencies = reserve_values(&mut self.values, self.count);
        frequencies.fill(u32::MAX);
        run_kernel(
            #[inline(always)]
            || {
                for &ClauseTerm { postings, .. } in terms {
                    for (frequency, &document) in frequencies.iter_mut().zip(&self.documents) {
                        *frequency = postings.find_repeat_frequency(document).min(*frequency);
                    }
                }
            },
        );
    }

    #[inline(always)]
    fn compute_bounds(&mut self, step: &Step, part_factors: &PartFactors) {
        let (length, weight) = (self.count + PADDING_LENGTH, step.weight);
        let factors = reserve_values(&mut self.factors, length);
        let documents = reserve_values(&mut self.documents, length);
        part_factors.gather_factors([step.column as usize], documents, factors);
        let values = reserve_values(
            &mut self.values,
            self.count.next_multiple_of(PADDING_LENGTH),
        );
        let groups = values.as_chunks_mut::<PADDING_LENGTH>().0.iter_mut();
        for (group, factors) in groups.zip(factors.as_chunks::<PADDING_LENGTH>().0) {
            let mut values = *group;
            if step.kind == ListKind::Documents {
                for (value, &factor) in values.iter_mut().zip(factors) {
                    *value = apply_factor(weight, factor as u16).into();
                }
            } else {
                for (value, &factor) in values.iter_mut().zip(factors) {
                    *value = compute_increment(weight, factor as u16, *value).into();
                }
            }
            *group = values;
        }
    }
}
