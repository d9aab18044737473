//! Under `and`, each word of a query needs a term of its own, although their alternatives may overlap.

use std::collections::{BTreeMap, BTreeSet};

use super::document_set::DocumentSet;
use super::query::TextQuery;

/// The required tokens that have an alternative in common with another.
pub struct SharedTerms {
    /// For each token, the indexes of the terms that no other token has.
    pub own_terms: Vec<Vec<usize>>,
    /// One index of each term that several tokens have.
    pub shared_terms: Vec<usize>,
    /// For each token, its indexes of `shared_terms`.
    choices: Vec<Vec<usize>>,
}

impl SharedTerms {
    /// Returns `None` if no term is shared.
    pub fn new(query: &TextQuery) -> Option<Self> {
        if query.term_origins.is_empty() || !query.terms.array_windows().any(|[a, b]| a == b) {
            return None;
        }
        // Two spellings with a common stem are a repeated word.
        let mut origins = BTreeSet::new();
        let tokens = query.required_tokens.iter().filter(|indexes| {
            let own = BTreeSet::from_iter(indexes.iter().map(|&it| query.term_origins[it].index));
            let is_new = own.is_disjoint(&origins);
            origins.extend(own);
            is_new
        });
        // Equal terms are adjacent, so the first index identifies a term.
        let find_first =
            |&index: &usize| query.terms.partition_point(|it| *it < query.terms[index]);
        let tokens =
            Vec::from_iter(tokens.map(|it| BTreeSet::from_iter(it.iter().map(find_first))));
        let mut token_counts = BTreeMap::<usize, usize>::new();
        for &index in tokens.iter().flatten() {
            *token_counts.entry(index).or_default() += 1;
        }
        token_counts.retain(|_, count| *count > 1);
        let shared_terms = Vec::from_iter(token_counts.into_keys());
        let (mut own_terms, mut choices) = (Vec::new(), Vec::new());
        for token in tokens {
            let find_shared = |index: &usize| shared_terms.binary_search(index).ok();
            let shared = Vec::from_iter(token.iter().filter_map(find_shared));
            if !shared.is_empty() {
                let is_own = |index: &usize| find_shared(index).is_none();
                own_terms.push(token.iter().copied().filter(is_own).collect());
                choices.push(shared);
            }
        }
        (!choices.is_empty()).then_some(Self {
            own_terms,
            shared_terms,
            choices,
        })
    }

    /// Whether each token can take another term of `document`. The sets are the documents of
    /// [`Self::own_terms`] and of [`Self::shared_terms`].
    pub fn has_assignment(
        &self,
        document: u32,
        [own, shared]: [&[DocumentSet]; 2],
        assignment: &mut Assignment,
    ) -> bool {
        assignment.owners.clear();
        let mut tokens = (0..own.len()).filter(|&token| !own[token].contains(document));
        tokens.all(|token| {
            assignment.visited_terms.clear();
            self.assign_token(token, &|term| shared[term].contains(document), assignment)
        })
    }

    /// Finds an augmenting path of a bipartite matching. Its depth is at most the number of tokens.
    fn assign_token(
        &self,
        token: usize,
        has_term: &impl Fn(usize) -> bool,
        assignment: &mut Assignment,
    ) -> bool {
        for &term in self.choices[token].iter().filter(|&&term| has_term(term)) {
            if assignment.visited_terms.contains(&term) {
                continue;
            }
            assignment.visited_terms.push(term);
            let Some(index) = assignment.owners.iter().position(|it| it.0 == term) else {
                assignment.owners.push((term, token));
                return true;
            };
            if self.assign_token(assignment.owners[index].1, has_term, assignment) {
                assignment.owners[index].1 = token;
                return true;
            }
        }
        false
    }
}

/// Scratch space.
#[derive(Default)]
pub struct Assignment {
    /// A shared term, and the token that has taken it.
    owners: Vec<(usize, usize)>,
    visited_terms: Vec<usize>,
}
