//! A predicate whose tests have been looked up in the indexes and key ranges of a scope.

use std::borrow::Cow;
use std::sync::Arc;

use stagedex_core::{FragmentId, Result, RowAddress};

use super::excluded_keys::ExcludedKeys;
use super::indexed_test::IndexedTest;
use super::key_ranges::KeyRange;
use super::key_test::KeyTest;
use super::row_counts::RowCounts;
use super::scope::FilterScope;
use super::value_test::ValueTest;
use super::{FilterSources, LISTED_ROW_NANOSECONDS};
use crate::blocks::LoadedColumn;
use crate::filter::{Filter, Predicate, Test};
use crate::row_set::RowSet;
use crate::value::Truth;

/// Later operands are seldom evaluated, or test the same columns.
const PREFETCHED_OPERAND_COUNT: usize = 3;
/// The time of a scan for each row that it tests against a set of rows.
const ROW_SET_NANOSECONDS: f64 = 0.5;

pub(super) enum Node<'a> {
    /// The first operand has the fewest candidates.
    All(Vec<Node<'a>>),
    Any(Vec<Node<'a>>),
    /// The values decide what the lookup does not, and the remaining rows are read.
    Test(Lookup<'a>, ValueTest<'a>),
}

/// What can list the candidates of a test.
pub(super) enum Lookup<'a> {
    Index(IndexedTest<'a>),
    Key(KeyTest<'a>),
    /// All matches.
    Included(&'a RowSet),
    /// All rows that do not match, and an estimate of their number that does not depend on the cache.
    Excluded(Cow<'a, RowSet>, u64),
    None,
}

impl Lookup<'_> {
    /// Returns what holds for all rows of the fragment at `position`, which has the id `id`.
    pub fn classify_fragment(&self, position: usize, id: FragmentId) -> Truth {
        match self {
            Self::Key(test) => test.classify_fragment(position),
            Self::Excluded(rows, _) if rows.get_offsets(id).is_none() => Truth::True,
            _ => Truth::Undecided,
        }
    }
}

impl<'a> Node<'a> {
    pub fn new(
        filter: &'a Filter,
        scope: &'a FilterScope,
        sources: FilterSources<'a>,
    ) -> Result<(Self, RowCounts)> {
        let (columns, context) = (filter.columns(), sources.context);
        let look_up = |column| IndexedTest::look_up_column(filter, column, scope, context);
        let tests = columns.iter().copied().enumerate().map(look_up);
        let open_column = |name: &&str| {
            Ok(LoadedColumn::new(
                scope.schema.find_column(name)?.1,
                scope.get_blocks(),
                context,
            ))
        };
        let mut builder = NodeBuilder {
            filter,
            sources,
            columns: columns.iter().map(open_column).collect::<Result<_>>()?,
            scope,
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
            Self::Test(Lookup::Index(test), _) => test.count_rows(),
            Self::Test(Lookup::Key(test), _) => test.count_rows_repeatably(),
            Self::Test(Lookup::Included(rows), _) => RowCounts::for_listed_rows(rows.count_rows()),
            Self::Test(Lookup::Excluded(_, count), _) => {
                RowCounts::for_excluded_rows(*count, row_count)
            }
            Self::Test(Lookup::None, _) => RowCounts::for_fragments(0, row_count),
        }
    }

    /// `position` is that of the row's fragment.
    #[inline]
    pub fn classify_row(&self, position: usize, address: RowAddress) -> Truth {
        let Self::Test(lookup, value_test) = self else {
            return self.combine_operands(|operand| operand.classify_row(position, address));
        };
        let truth = match lookup {
            Lookup::Index(test) => test.classify_row(position, address),
            Lookup::Key(test) => test.classify_row(position, address.offset()),
            Lookup::Included(rows) => rows.contains(address).into(),
            Lookup::Excluded(rows, _) => (!rows.contains(address)).into(),
            Lookup::None => Truth::Undecided,
        };
        if truth == Truth::Undecided {
            return value_test.classify_row(position, address.offset());
        }
        truth
    }

    /// Estimates the time to scan one row of the fragment at `position`. Returns `None` if most scans
    /// would read a column.
    pub fn estimate_loaded_scan(&self, position: usize) -> Option<f64> {
        match self {
            Self::All(operands) | Self::Any(operands) => operands
                .iter()
                .map(|it| it.estimate_loaded_scan(position))
                .sum(),
            Self::Test(Lookup::Key(test), _) => test.are_ranges_decisive().then_some(0.0),
            Self::Test(Lookup::Index(_), test) => test
                .estimate_scan(position)
                .or(Some(LISTED_ROW_NANOSECONDS)),
            Self::Test(Lookup::Included(_) | Lookup::Excluded(..), _) => Some(ROW_SET_NANOSECONDS),
            Self::Test(Lookup::None, test) => test.estimate_scan(position),
        }
    }

    /// Starts to load what [`Self::classify_row`] will read into the processor's cache.
    #[inline]
    pub fn prefetch_row(&self, position: usize, address: RowAddress) {
        match self {
            Self::Test(Lookup::Index(test), _) => test.prefetch_row(position, address),
            Self::All(operands) | Self::Any(operands) => {
                for operand in operands.iter().take(PREFETCHED_OPERAND_COUNT) {
                    operand.prefetch_row(position, address);
                }
            }
            Self::Test(Lookup::None, test) => test.prefetch_row(position, address.offset()),
            Self::Test(..) => {}
        }
    }

    /// Returns what holds for all rows of the fragment at `position`, which has the id `id`.
    pub fn classify_fragment(&self, position: usize, id: FragmentId) -> Truth {
        match self {
            Self::Test(lookup, _) => lookup.classify_fragment(position, id),
            _ => self.combine_operands(|operand| operand.classify_fragment(position, id)),
        }
    }

    /// Returns what holds for all rows whose keys are in `range`.
    pub fn classify_keys(&self, range: &KeyRange) -> Truth {
        match self {
            Self::Test(Lookup::Key(test), _) => test.classify_keys(range),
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

struct NodeBuilder<'a> {
    scope: &'a FilterScope,
    sources: FilterSources<'a>,
    columns: Arc<[LoadedColumn<'a>]>,
    filter: &'a Filter,
    key_index: Option<usize>,
    /// The remaining tests of each column of the filter. A column without an index has none.
    tests: Vec<std::vec::IntoIter<IndexedTest<'a>>>,
}

impl<'a> NodeBuilder<'a> {
    fn convert_predicate(&mut self, predicate: &'a Predicate) -> Result<(Node<'a>, RowCounts)> {
        // The test of a row cannot fail, and compiling a pattern can take 10 ms and 1 MiB.
        if let Predicate::Column(_, Test::Like(pattern)) = predicate {
            self.sources.context.check_cancellation()?;
            pattern.precompile_regex();
        }
        if let Predicate::Column(index, _) = predicate
            && let Some(test) = self.tests[*index].next()
        {
            let counts = test.count_rows();
            return Ok((self.create_test(Lookup::Index(test), predicate), counts));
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
            &Predicate::TextMatch(index) => {
                let rows = &self.sources.text_match_rows[index];
                let lookup = if self.filter.text_matches()[index].is_negated {
                    Lookup::Excluded(Cow::Borrowed(rows), rows.count_rows())
                } else {
                    Lookup::Included(rows)
                };
                let node = self.create_test(lookup, predicate);
                let counts = node.count_rows_repeatably(row_count);
                (node, counts)
            }
            Predicate::Column(index, Test::In(values)) if Some(*index) == self.key_index => {
                if let Some(keys) = ExcludedKeys::new(values, self.scope)
                    && let Some(rows) = keys.find_rows(self.scope, self.sources)?
                {
                    let counts = RowCounts::for_excluded_rows(rows.count_rows(), row_count);
                    let lookup = Lookup::Excluded(Cow::Owned(rows), keys.expected_row_count);
                    return Ok((self.create_test(lookup, predicate), counts));
                }
                let (test, counts) = KeyTest::new(values, self.scope, self.sources.context)?;
                (self.create_test(Lookup::Key(test), predicate), counts)
            }
            _ => (
                self.create_test(Lookup::None, predicate),
                RowCounts::for_fragments(0, row_count),
            ),
        })
    }

    fn create_test(&self, lookup: Lookup<'a>, predicate: &'a Predicate) -> Node<'a> {
        let columns = self.columns.clone();
        Node::Test(lookup, ValueTest { predicate, columns })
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
