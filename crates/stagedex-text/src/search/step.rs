//! The lists of a query in one part, and the bound of those that are not read yet.
//!
//! A clause has two lists. All of its documents get the score of one occurrence, and its repeats
//! get an increment. For a phrase, each list is the intersection of those of its terms.

use std::ops::{AddAssign, SubAssign};

use super::bm25::Weights;
use super::bound_units::{BoundUnits, FACTOR_SCALE, apply_factor, compute_max_increment};
use super::clause::{ClauseTerm, PartClauses};
use super::factors::PartFactors;
use super::kernels::CandidateTest;

/// Summing this many documents of a bitmap costs about as much as summing one posting.
const BITMAP_POSTING_DOCUMENT_COUNT: u32 = 128;

/// The lists of a query with this many terms are ordered by the cost of their sums. That order makes
/// bitmaps essential, which is 6 times slower for a single word.
const MIN_LONG_QUERY_TERM_COUNT: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ListKind {
    Documents,
    Repeats,
}

/// One list of one clause.
#[derive(Clone, Copy)]
pub struct Step {
    /// An index of [`PartClauses::clauses`].
    pub clause: u32,
    pub kind: ListKind,
    /// The index among the query's columns.
    pub column: u32,
    pub posting_count: u32,
    /// The cost of summing the list, in postings.
    pub sum_cost: u32,
    max_frequency: u32,
    pub weight: u16,
    pub bound: ListBound,
}

impl Step {
    /// Replaces `steps` with the lists of `clauses`, in ascending order of bound for each posting.
    #[inline(always)]
    pub fn list_steps(
        clauses: &PartClauses<'_>,
        (weights, units, factors): (&Weights, &BoundUnits, &PartFactors),
        steps: &mut Vec<Self>,
    ) {
        steps.clear();
        for (clause, index) in clauses.clauses.iter().zip(0..) {
            let terms = clauses.get_terms(clause);
            let (mut repeat_count, mut max_frequency) = (u32::MAX, u32::MAX);
            for term in terms {
                repeat_count = repeat_count.min(term.postings.header.repeat_count);
                max_frequency = max_frequency.min(term.postings.header.max_frequency);
            }
            let sum_cost = match terms {
                [term] if term.postings.documents.as_bitmap().is_some() => factors
                    .document_count
                    .div_ceil(BITMAP_POSTING_DOCUMENT_COUNT),
                _ => terms[0].postings.documents.length(),
            };
            let step = Self {
                sum_cost,
                clause: index,
                kind: ListKind::Documents,
                column: weights.clauses[clause.clause_index].column as u32,
                posting_count: terms[0].postings.documents.length(),
                max_frequency,
                weight: 0,
                bound: ListBound::default(),
            };
            steps.push(step);
            if repeat_count > 0 {
                steps.push(Self {
                    kind: ListKind::Repeats,
                    posting_count: repeat_count,
                    sum_cost: repeat_count,
                    ..step
                });
            }
        }
        for step in &mut *steps {
            step.set_units(clauses, units, factors);
        }
        let is_long_query =
            weights.clauses.len() >= MIN_LONG_QUERY_TERM_COUNT * weights.average_lengths.len();
        steps.sort_unstable_by_key(|step| {
            let ListBound { weights, constant } = step.bound;
            // A short document has a factor of about a half.
            let bound = weights[0] + weights[1] + 2 * constant;
            let cost = if is_long_query {
                step.sum_cost
            } else {
                step.posting_count
            };
            (bound as f32 / cost as f32).to_bits()
        });
        Self::share_group_bounds(steps, clauses, (weights, units, factors));
    }

    /// Only the best of a term's alternatives in a column scores. So this reduces the bound of each of their
    /// lists to its excess over the earlier ones, and every prefix of `steps` still sums to a bound.
    #[inline(always)]
    pub fn share_group_bounds(
        steps: &mut [Self],
        clauses: &PartClauses<'_>,
        (weights, units, factors): (&Weights, &BoundUnits, &PartFactors),
    ) {
        if !weights.has_groups {
            return;
        }
        let mut max_bounds = Vec::<[ListBound; 2]>::new();
        for step in steps {
            step.set_units(clauses, units, factors);
            let group = weights.clauses[clauses.clauses[step.clause as usize].clause_index].group;
            let index = group as usize * weights.average_lengths.len() + step.column as usize;
            max_bounds.resize(max_bounds.len().max(index + 1), Default::default());
            let max_bound = &mut max_bounds[index][step.kind as usize];
            step.bound = step.bound.compute_excess(*max_bound);
            *max_bound += step.bound;
        }
    }

    #[inline(always)]
    pub fn compute_sum_cost(steps: &[Self]) -> u64 {
        steps.iter().map(|step| u64::from(step.sum_cost)).sum()
    }

    #[inline(always)]
    pub fn set_units(
        &mut self,
        clauses: &PartClauses<'_>,
        units: &BoundUnits,
        factors: &PartFactors,
    ) {
        self.weight = units.clause_weights[clauses.clauses[self.clause as usize].clause_index];
        self.bound = ListBound::default();
        let mut columns = factors.tracked_columns.iter();
        if self.kind == ListKind::Repeats {
            self.bound.constant = compute_max_increment(self.weight, self.max_frequency).into();
        } else if let Some(index) = columns.position(|&column| column == self.column as usize) {
            self.bound.weights[index] = self.weight.into();
        } else {
            self.bound.constant =
                apply_factor(self.weight, factors.get_max_factor(self.column)).into();
        }
    }

    #[inline(always)]
    pub fn with_terms<'a, 'b>(
        &'a self,
        clauses: &'a PartClauses<'b>,
    ) -> (&'a Self, &'a [ClauseTerm<'b>]) {
        (
            self,
            clauses.get_terms(&clauses.clauses[self.clause as usize]),
        )
    }
}

/// The most that some lists add to a document, as a function of its factors.
#[derive(Clone, Copy, Default)]
pub struct ListBound {
    /// For each of [`PartFactors::tracked_columns`].
    weights: [u32; 2],
    constant: u32,
}

impl ListBound {
    #[inline(always)]
    pub fn sum_steps(steps: &[Step]) -> Self {
        let mut sum = Self::default();
        for step in steps {
            sum += step.bound;
        }
        sum
    }

    fn compute_excess(self, other: Self) -> Self {
        Self {
            weights: [0, 1].map(|index| self.weights[index].saturating_sub(other.weights[index])),
            constant: self.constant.saturating_sub(other.constant),
        }
    }

    /// `factors` are those of the tracked columns.
    #[inline(always)]
    pub fn evaluate_pair(self, factors: [u16; 2]) -> f32 {
        let test = self.create_test(0);
        f32::from(factors[0]) * test.weights[0] + f32::from(factors[1]) * test.weights[1]
            - test.min_bound
    }

    /// Returns the test of whether a candidate that lacks these lists can reach `min_bound`.
    #[inline(always)]
    pub fn create_test(self, min_bound: u16) -> CandidateTest {
        CandidateTest {
            weights: [
                self.weights[0] as f32 / FACTOR_SCALE,
                self.weights[1] as f32 / FACTOR_SCALE,
            ],
            min_bound: f32::from(min_bound) - self.constant as f32,
        }
    }
}

impl AddAssign for ListBound {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        self.weights[0] += other.weights[0];
        self.weights[1] += other.weights[1];
        self.constant += other.constant;
    }
}

impl SubAssign for ListBound {
    #[inline(always)]
    fn sub_assign(&mut self, other: Self) {
        self.weights[0] -= other.weights[0];
        self.weights[1] -= other.weights[1];
        self.constant -= other.constant;
    }
}
