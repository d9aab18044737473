//! Finds the documents of a window whose score bounds reach a minimum, without merging lists.
//!
//! It costs about a nanosecond for each posting, and needs neither frequencies nor norms.

use super::candidates::Candidate;

/// The most documents of a window.
pub const WINDOW_LENGTH: u32 = 1 << 15;
/// The minimum score in the integer unit of the sums.
const MIN_SUM: u16 = 256;

/// A score, rounded up to the unit of the sums.
#[derive(Clone, Copy)]
pub struct Weight(u16);

impl Weight {
    /// Whether a document needs no other posting to become a candidate.
    pub fn is_sufficient(self) -> bool {
        self.0 == MIN_SUM
    }
}

#[derive(Default)]
pub struct BoundAccumulator {
    /// Indexed by document, modulo the length. A value below `zero` is of an earlier window.
    sums: Vec<u16>,
    /// It rises for each window, which saves clearing `sums`.
    zero: u16,
    units_per_score: f64,
    candidates: Vec<Candidate>,
}

impl BoundAccumulator {
    /// `min_score` must be positive.
    pub fn start_window(&mut self, min_score: f64) {
        self.zero += MIN_SUM;
        if self.sums.is_empty() || self.zero > u16::MAX - 2 * MIN_SUM {
            self.sums.clear();
            self.sums.resize(WINDOW_LENGTH as usize, 0);
            self.zero = 0;
        }
        self.units_per_score = f64::from(MIN_SUM) / min_score;
        self.candidates.clear();
    }

    #[inline]
    pub fn compute_weight(&self, score: f64) -> Weight {
        Weight(((score * self.units_per_score) as u16).min(MIN_SUM - 1) + 1)
    }

    /// Adds the weight that `get_weight` returns for each of `postings` to the posting's document.
    #[inline]
    pub fn add_postings<P>(
        &mut self,
        postings: impl Iterator<Item = P>,
        get_weight: impl Fn(&Self, P) -> (u32, Weight),
    ) {
        let mut sums = std::mem::take(&mut self.sums);
        let (window, zero) = (&mut sums[..WINDOW_LENGTH as usize], self.zero);
        for posting in postings {
            let (document, Weight(weight)) = get_weight(self, posting);
            let sum = &mut window[(document % WINDOW_LENGTH) as usize];
            *sum = (*sum).max(zero) + weight;
            if *sum >= zero + MIN_SUM {
                *sum = zero;
                self.add_candidate(document);
            }
        }
        self.sums = sums;
    }

    #[cold]
    fn add_candidate(&mut self, document: u32) {
        let score = 0.0;
        self.candidates.push(Candidate { document, score });
    }

    /// Returns the window's candidates in ascending order, each with a score of 0.
    pub fn finish_window(&mut self) -> &mut Vec<Candidate> {
        self.candidates.sort_by_key(|candidate| candidate.document);
        self.candidates.dedup_by_key(|candidate| candidate.document);
        &mut self.candidates
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn candidates_are_the_documents_whose_sum_nearly_reaches_the_minimum() {
        let (random, mut accumulator) =
            (&mut StdRng::seed_from_u64(1), BoundAccumulator::default());
        // Enough windows for `zero` to start again twice.
        for _ in 0..600 {
            let (start, min_score) = (
                random.random_range(0..3) * WINDOW_LENGTH,
                random.random_range(1.0..9.0),
            );
            accumulator.start_window(min_score);
            let mut sums = [0.0; 50];
            for _ in 0..100 {
                let (index, score) = (random.random_range(0..50), random.random_range(0.5..3.0));
                sums[index as usize] += score;
                let get_weight =
                    |sums: &BoundAccumulator, ()| (start + index, sums.compute_weight(score));
                accumulator.add_postings(std::iter::once(()), get_weight);
            }
            let documents = Vec::from_iter(accumulator.finish_window().iter().map(|c| c.document));
            assert!(documents.is_sorted_by(|left, right| left < right));
            for (document, sum) in (start..).zip(sums) {
                let is_candidate = documents.contains(&document);
                assert!(is_candidate || sum < min_score);
                assert!(!is_candidate || sum > 0.95 * min_score);
            }
        }
    }
}
