//! A predicate whose tests have been looked up in the indexes and key ranges of a scope.

use stagedex_core::{Result, RowAddress};
use stagedex_index::SearchContext;

use super::indexed_test::IndexedTest;
use super::key_ranges::KeyRange;
use super::key_test::KeyTest;
use super::row_counts::RowCounts;
use super::scope::FilterScope;
use crate::filter::{Filter, Predicate, Test};
use crate::value::Truth;

/// Later operands are seldom evaluated, or test the same columns.
const PREFETCHED_OPERAND_COUNT: usize = 3;

pub(super) enum Node<'a> {
    /// The first operand has the fewest candidates.
    All(Vec<Node<'a>>),
    Any(Vec<Node<'a>>),
    Indexed(IndexedTest<'a>),
    Key(KeyTest<'a>),
    /// Only the rows themselves decide it.
    Unindexed,
}

impl<'a> Node<'a> {
    pub fn new(
        filter: &'a Filter,
        scope: &'a FilterScope,
        context: &dyn SearchContext,
    ) -> Result<(Self, RowCounts)> {
        let columns = filter.columns();
        let look_up = |column| IndexedTest::look_up_column(filter, column, scope, context);
        let tests = columns.iter().copied().enumerate().map(look_up);
        let mut builder = NodeBuilder {
            scope,
            context,
            key_index: columns.iter().position(|&name| name == scope.schema.key),
            tests: tests
                .map(|tests| tests.map(Vec::into_iter))
                .collect::<Result<_>>()?,
        };
        builder.convert_predicate(&filter.root)
    }

    /// Returns counts that do not depend on the cache. They ignore key orders, and the order of
    /// operands, which follows from those.
    pub fn count_rows_repeatably(&self, row_count: u64) -> RowCounts {
        let count_operands = |operands: &[Self]| {
            let counts = operands
                .iter()
                .map(|it| it.count_rows_repeatably(row_count));
            let mut counts: Vec<_> = counts.collect();
            counts.sort_by_key(|it| {
                let match_counts = [it.min_match_count, it.max_match_count].map(f64::to_bits);
                (it.count_candidates(), it.scanned_count, match_counts)
            });
            counts
        };
        match self {
            Self::All(operands) => {
                RowCounts::intersect_operands(&count_operands(operands), row_count)
            }
            Self::Any(operands) => RowCounts::unite_operands(&count_operands(operands), row_count),
            Self::Indexed(test) => test.count_rows(),
            Self::Key(test) => test.count_rows_repeatably(),
            Self::Unindexed => RowCounts::for_fragments(0, row_count),
        }
    }

    /// `position` is that of the row's fragment.
    #[inline]
    pub fn classify_row(&self, position: usize, address: RowAddress) -> Truth {
        match self {
            Self::Indexed(test) => test.classify_row(position, address),
            Self::Key(test) => test.classify_row(position, address.offset()),
            _ => self.combine_operands(|operand| operand.classify_row(position, address)),
        }
    }

    /// Starts to load what [`Self::classify_row`] will read into the processor's cache.
    #[inline]
    pub fn prefetch_row(&self, position: usize, address: RowAddress) {
        match self {
            Self::Indexed(test) => test.prefetch_row(position, address),
            Self::All(operands) | Self::Any(operands) => {
                for operand in operands.iter().take(PREFETCHED_OPERAND_COUNT) {
                    operand.prefetch_row(position, address);
                }
            }
            Self::Key(_) | Self::Unindexed => {}
        }
    }

    /// Returns what holds for all rows whose keys are in `range`.
    pub fn classify_keys(&self, range: &KeyRange) -> Truth {
        match self {
            Self::Key(test) => test.classify_keys(range),
            _ => self.combine_operands(|operand| operand.classify_keys(range)),
        }
    }

    /// Returns `Undecided` for a node without operands.
    #[inline]
    fn combine_operands(&self, classify: impl Fn(&Self) -> Truth) -> Truth {
        let (operands, mut result, dominant) = match self {
            Self::All(operands) => (operands, Truth::True, Truth::False),
            Self::Any(operands) => (operands, Truth::False, Truth::True),
            _ => return Truth::Undecided,
        };
        for truth in operands.iter().map(classify) {
            if truth == dominant {
                return dominant;
            } else if truth == Truth::Undecided {
                result = truth;
            }
        }
        result
    }
}

struct NodeBuilder<'a, 'c> {
    scope: &'a FilterScope,
    context: &'c dyn SearchContext,
    key_index: Option<usize>,
    /// The remaining tests of each column of the filter. A column without an index has none.
    tests: Vec<std::vec::IntoIter<IndexedTest<'a>>>,
}

impl<'a> NodeBuilder<'a, '_> {
    fn convert_predicate(&mut self, predicate: &'a Predicate) -> Result<(Node<'a>, RowCounts)> {
        if let Predicate::Column(index, _) = predicate
            && let Some(test) = self.tests[*index].next()
        {
            let counts = test.count_rows();
            return Ok((Node::Indexed(test), counts));
        }
        let row_count = self.scope.fragments.row_count();
        Ok(match predicate {
            Predicate::All(operands) => {
                let (operands, operand_counts) = self.convert_operands(operands)?;
                let counts = RowCounts::intersect_operands(&operand_counts, row_count);
                (Node::All(operands), counts)
            }
            Predicate::Any(operands) => {
                let (operands, operand_counts) = self.convert_operands(operands)?;
                let counts = RowCounts::unite_operands(&operand_counts, row_count);
                (Node::Any(operands), counts)
            }
            Predicate::Column(index, Test::In(values)) if Some(*index) == self.key_index => {
                let (test, counts) = KeyTest::new(values, self.scope, self.context)?;
                (Node::Key(test), counts)
            }
            _ => (Node::Unindexed, RowCounts::for_fragments(0, row_count)),
        })
    }

    /// Returns the operands in ascending order of their candidates.
    fn convert_operands(
        &mut self,
        operands: &'a [Predicate],
    ) -> Result<(Vec<Node<'a>>, Vec<RowCounts>)> {
        let nodes = operands
            .iter()
            .map(|operand| self.convert_predicate(operand));
        let mut nodes = nodes.collect::<Result<Vec<_>>>()?;
        nodes.sort_by_key(|(_, counts)| counts.count_candidates());
        Ok(nodes.into_iter().unzip())
    }
}
