//! The form of a filter that tests codes, and so selects a superset of its rows.

use std::ops::Range;
use std::sync::Arc;

use stagedex_index::Prefilter;

use super::position_test::{MAX_WORD_COUNT, PositionTest, WORD_LENGTH, iterate_bits};
use super::row_buckets::{ColumnCodes, RowBuckets};
use super::value_codes::{BucketTest, SubBucketTest, ValueCodes};
use crate::filter::{Filter, Predicate, Test};

/// A test that more than this fraction of the rows pass costs more than it saves.
const MAX_SELECTIVITY: f64 = 0.7;
/// Bounds the work for each row.
const MAX_TEST_COUNT: usize = 32;
/// A test that more than this fraction of the rows reach waits longer for its codes than it takes
/// to load all of them ahead.
const MIN_PREFETCHED_FRACTION: f64 = 0.002;

pub struct BucketFilter {
    test: Box<dyn PositionTest>,
    /// The fraction of the rows that pass, if the columns are independent.
    selectivity: f64,
    test_count: usize,
}

/// The tests of a conjunction.
#[derive(Default)]
struct Operands {
    scans: Vec<BucketFilter>,
    /// They take a cache miss for each row, so they follow all `scans`.
    refinements: Vec<BucketFilter>,
}

impl BucketFilter {
    /// `columns` has the codes of each of [`Filter::columns`], where they are known. Returns `None`
    /// if they reject too few rows.
    pub fn new(filter: &Filter, columns: &[Option<Arc<RowBuckets>>]) -> Option<Self> {
        Self::from_predicate(&filter.root, columns)
    }

    /// Returns the prefilter of the segment's `file_index`-th file.
    pub fn open_prefilter(&self, file_index: usize) -> Box<dyn Prefilter + '_> {
        let test = &*self.test;
        Box::new(FilePrefilter { test, file_index })
    }

    fn from_test((test, selectivity): (impl PositionTest + 'static, f64)) -> Self {
        Self {
            test: Box::new(test),
            selectivity,
            test_count: 1,
        }
    }

    fn from_predicate(predicate: &Predicate, columns: &[Option<Arc<RowBuckets>>]) -> Option<Self> {
        let mut operands = Operands::default();
        operands.add_predicate(predicate, columns);
        operands
            .scans
            .sort_by(|a, b| a.selectivity.total_cmp(&b.selectivity));
        let mut conjunction = Conjunction::default();
        let (mut selectivity, mut test_count) = (1.0, 0);
        for operand in operands.scans.into_iter().chain(operands.refinements) {
            if operand.selectivity <= MAX_SELECTIVITY
                && test_count + operand.test_count <= MAX_TEST_COUNT
            {
                conjunction.prefetched_count += usize::from(selectivity > MIN_PREFETCHED_FRACTION);
                selectivity *= operand.selectivity;
                test_count += operand.test_count;
                conjunction.tests.push(operand.test);
            }
        }
        let test = if conjunction.tests.len() > 1 {
            Box::new(conjunction)
        } else {
            conjunction.tests.pop()?
        };
        Some(Self {
            test,
            selectivity,
            test_count,
        })
    }

    /// Returns `None` if any of `operands` is, or if they have too many tests.
    fn from_alternatives(operands: impl Iterator<Item = Option<Self>>) -> Option<Self> {
        let (mut tests, mut rejected_fraction, mut test_count) = (Vec::new(), 1.0, 0);
        for operand in operands {
            let operand = operand.filter(|it| test_count + it.test_count <= MAX_TEST_COUNT)?;
            rejected_fraction *= 1.0 - operand.selectivity;
            test_count += operand.test_count;
            tests.push(operand.test);
        }
        Some(Self {
            test: if tests.len() == 1 {
                tests.pop()?
            } else {
                Box::new(Disjunction(tests))
            },
            selectivity: 1.0 - rejected_fraction,
            test_count,
        })
    }
}

impl Operands {
    fn add_predicate(&mut self, predicate: &Predicate, columns: &[Option<Arc<RowBuckets>>]) {
        match predicate {
            Predicate::All(operands) => {
                for operand in operands {
                    self.add_predicate(operand, columns);
                }
            }
            Predicate::Any(operands) => {
                let operands = operands
                    .iter()
                    .map(|operand| BucketFilter::from_predicate(operand, columns));
                self.scans.extend(BucketFilter::from_alternatives(operands));
            }
            Predicate::Column(index, test) => match (columns[*index].as_deref(), test) {
                (Some(RowBuckets(ColumnCodes::Values(codes))), _) => {
                    self.add_value_test(test, codes)
                }
                (
                    Some(RowBuckets(ColumnCodes::Lists(signatures))),
                    Test::HasAny {
                        values,
                        is_negated: false,
                    },
                ) => {
                    if let Some(values) = values.list_values() {
                        let tests = values.iter().map(|value| signatures.create_test(value));
                        let operands = tests.map(BucketFilter::from_test).map(Some);
                        self.scans.extend(BucketFilter::from_alternatives(operands));
                    }
                }
                _ => {}
            },
            Predicate::Compare { .. } | Predicate::TextMatch(_) => {}
        }
    }

    fn add_value_test(&mut self, test: &Test, codes: &Arc<ValueCodes>) {
        let scan = BucketFilter::from_test(BucketTest::new(test, codes));
        if let Test::In(values) = test
            && scan.selectivity > 0.0
        {
            let (test, fraction) = SubBucketTest::new(values, codes);
            self.refinements
                .push(BucketFilter::from_test((test, fraction / scan.selectivity)));
        }
        self.scans.push(scan);
    }
}

#[derive(Default)]
struct Conjunction {
    tests: Vec<Box<dyn PositionTest>>,
    /// The number of first tests that many rows reach.
    prefetched_count: usize,
}

impl PositionTest for Conjunction {
    fn prefetch_rows(&self, file_index: usize, positions: &[u32]) {
        self.tests[0].prefetch_rows(file_index, positions);
    }

    fn retain_range(&self, file_index: usize, start: usize, words: &mut [u64]) {
        for test in &self.tests {
            test.retain_range(file_index, start, words);
        }
    }

    fn retain_rows(&self, file_index: usize, positions: &[u32], word: u64) -> u64 {
        self.tests.iter().fold(word, |word, test| {
            test.retain_rows(file_index, positions, word)
        })
    }

    fn prefetch_range(&self, file_index: usize, positions: Range<usize>) {
        for test in &self.tests[..self.prefetched_count] {
            test.prefetch_range(file_index, positions.clone());
        }
    }

    fn compute_max_fraction(&self, file_index: usize) -> f64 {
        let fractions = self
            .tests
            .iter()
            .map(|test| test.compute_max_fraction(file_index));
        fractions.fold(1.0, f64::min)
    }
}

struct Disjunction(Vec<Box<dyn PositionTest>>);

impl PositionTest for Disjunction {
    fn prefetch_rows(&self, file_index: usize, positions: &[u32]) {
        for test in &self.0 {
            test.prefetch_rows(file_index, positions);
        }
    }

    fn retain_range(&self, file_index: usize, start: usize, words: &mut [u64]) {
        let mut buffers = [[0; MAX_WORD_COUNT]; 2];
        let [candidates, accepted] = buffers.each_mut().map(|buffer| &mut buffer[..words.len()]);
        candidates.swap_with_slice(words);
        for test in &self.0 {
            accepted.copy_from_slice(candidates);
            test.retain_range(file_index, start, accepted);
            std::iter::zip(&mut *words, &*accepted).for_each(|(word, accepted)| *word |= accepted);
        }
    }

    fn retain_rows(&self, file_index: usize, positions: &[u32], word: u64) -> u64 {
        self.0.iter().fold(0, |accepted, test| {
            accepted | test.retain_rows(file_index, positions, word)
        })
    }

    fn prefetch_range(&self, file_index: usize, positions: Range<usize>) {
        for test in &self.0 {
            test.prefetch_range(file_index, positions.clone());
        }
    }

    fn compute_max_fraction(&self, file_index: usize) -> f64 {
        let fractions = self
            .0
            .iter()
            .map(|test| test.compute_max_fraction(file_index));
        fractions.sum::<f64>().min(1.0)
    }
}

struct FilePrefilter<'a> {
    test: &'a dyn PositionTest,
    file_index: usize,
}

impl Prefilter for FilePrefilter<'_> {
    fn select_positions(&self, positions: Range<usize>, words: &mut [u64]) {
        words.fill(u64::MAX);
        if let Some(last) = words.last_mut() {
            *last >>= positions.len().wrapping_neg() % WORD_LENGTH;
        }
        let starts = positions.step_by(MAX_WORD_COUNT * WORD_LENGTH);
        for (words, start) in words.chunks_mut(MAX_WORD_COUNT).zip(starts) {
            self.test.retain_range(self.file_index, start, words);
        }
    }

    fn may_contain(&self, position: usize) -> bool {
        self.test
            .retain_rows(self.file_index, &[position as u32], 1)
            != 0
    }

    fn retain_positions(&self, positions: &mut Vec<u32>) {
        self.test.prefetch_rows(self.file_index, positions);
        let mut count = 0;
        for start in (0..positions.len()).step_by(WORD_LENGTH) {
            let chunk = &positions[start..positions.len().min(start + WORD_LENGTH)];
            let all_bits = u64::MAX >> (WORD_LENGTH - chunk.len());
            for index in iterate_bits(self.test.retain_rows(self.file_index, chunk, all_bits)) {
                positions[count] = positions[start + index];
                count += 1;
            }
        }
        positions.truncate(count);
    }

    fn prefetch_positions(&self, positions: Range<usize>) {
        self.test.prefetch_range(self.file_index, positions);
    }

    fn compute_max_selectivity(&self) -> f64 {
        self.test.compute_max_fraction(self.file_index)
    }
}
