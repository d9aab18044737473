//! Finds the documents of a window whose score bounds reach a minimum, without merging lists.
//!
//! It costs about a nanosecond for each posting, and needs neither frequencies nor norms.

use super::candidates::Candidate;

/// The most documents of a window. Their sums fit in the L1 cache.
pub const WINDOW_LENGTH: u32 = 1 << 14;
/// The minimum score in the integer unit of the sums. A smaller sum plus a weight fits in a `u8`.
const MIN_SUM: u8 = 128;

/// Rounds scores up to the unit of the sums.
#[derive(Clone, Copy)]
pub struct WeightScale(f64);

impl WeightScale {
    /// `min_score` must be positive.
    pub fn new(min_score: f64) -> Self {
        Self(f64::from(MIN_SUM) / min_score)
    }

    #[inline]
    pub fn compute_weight(self, score: f64) -> Weight {
        Weight(((score * self.0) as u8).min(MIN_SUM - 1) + 1)
    }
}

#[derive(Clone, Copy)]
pub struct Weight(u8);

impl Weight {
    /// Whether a document needs no other posting to become a candidate.
    pub fn is_sufficient(self) -> bool {
        self.0 == MIN_SUM
    }
}

#[derive(Default)]
pub struct BoundAccumulator {
    /// Indexed by document, modulo the length.
    sums: Vec<u8>,
    candidates: Vec<Candidate>,
}

impl BoundAccumulator {
    pub fn start_window(&mut self) {
        self.sums.clear();
        self.sums.resize(WINDOW_LENGTH as usize, 0);
        self.candidates.clear();
    }

    /// Adds a weight to each of some documents. Inlined, its loop would lack registers.
    #[inline(never)]
    pub fn add_weights(&mut self, weights: impl Iterator<Item = (u32, Weight)>) {
        let sums = &mut self.sums[..WINDOW_LENGTH as usize];
        for (document, Weight(weight)) in weights {
            let sum = &mut sums[(document % WINDOW_LENGTH) as usize];
            *sum += weight;
            if *sum >= MIN_SUM {
                std::hint::cold_path();
                *sum = 0;
                let score = 0.0;
                self.candidates.push(Candidate { document, score });
            }
        }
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
        for _ in 0..100 {
            let (start, min_score) = (
                random.random_range(0..3) * WINDOW_LENGTH,
                random.random_range(1.0..9.0),
            );
            accumulator.start_window();
            let mut sums = [0.0; 50];
            for _ in 0..100 {
                let (index, score) = (random.random_range(0..50), random.random_range(0.5..3.0));
                sums[index as usize] += score;
                let weight = WeightScale::new(min_score).compute_weight(score);
                accumulator.add_weights(std::iter::once((start + index, weight)));
            }
            let documents = Vec::from_iter(accumulator.finish_window().iter().map(|c| c.document));
            assert!(documents.is_sorted_by(|left, right| left < right));
            for (document, sum) in (start..).zip(sums) {
                let is_candidate = documents.contains(&document);
                assert!(is_candidate || sum < min_score);
                assert!(!is_candidate || sum > 0.9 * min_score);
            }
        }
    }
}
