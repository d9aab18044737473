//! SQL predicates over a table's columns.

mod array_function;
mod column_operand;
mod column_order;
mod evaluate;
mod literal;
mod parse;
mod pattern;
mod simplify;
mod text_match;
mod time_text;
mod tokens;

use arrow_array::ArrayRef;
use arrow_buffer::BooleanBuffer;
use serde::{Deserialize, Serialize};
use stagedex_core::{Key, Result, Schema};

use self::column_order::ColumnOrder;
pub(crate) use self::evaluate::{MAX_COMPARED_RANGE_COUNT, compare_columns};
pub use self::literal::Literal;
pub(crate) use self::literal::parse_instant;
pub(crate) use self::pattern::Pattern;
pub use self::text_match::TextMatch;
pub(crate) use self::time_text::{
    TimeTextTest, convert_to_instant, find_nearby_texts, normalize_time_text,
};
use crate::value::{Value, ValueSet};

/// Fails if the work must stop.
pub(crate) type CheckCancellation<'a> = &'a dyn Fn() -> Result<()>;

/// A predicate whose columns and literals have been checked against a schema. The default is true.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Filter {
    columns: Vec<String>,
    pub(crate) root: Predicate,
    text_matches: Vec<TextMatch>,
}

/// A predicate with every `NOT` pushed into its leaves. In that form, SQL's unknown can be
/// treated as false throughout. Columns are indexes into [`Filter::columns`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Predicate {
    /// True if it has no operands.
    All(Vec<Predicate>),
    /// False if it has no operands.
    Any(Vec<Predicate>),
    Column(usize, Test),
    /// An index into [`Filter::text_matches`].
    TextMatch(usize),
    /// False if either column is null. `results` are those for less, equal and greater.
    Compare {
        columns: [usize; 2],
        results: [bool; 3],
        order: ColumnOrder,
    },
}

/// A test of one value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Test {
    IsNull,
    IsNotNull,
    In(ValueSet),
    Like(Pattern),
    TimeText(Box<TimeTextTest>),
    /// Whether a list has an element in `values`. It is false for a null list, also if negated.
    HasAny {
        values: ValueSet,
        is_negated: bool,
    },
}

impl Default for Filter {
    fn default() -> Self {
        Self {
            columns: Vec::new(),
            text_matches: Vec::new(),
            root: Predicate::All(Vec::new()),
        }
    }
}

impl Filter {
    /// Parses comparisons, `AND`, `OR`, `NOT`, `IN`, `BETWEEN`, `IS NULL`, `LIKE`, `ILIKE`,
    /// `array_has`, `array_has_any`, `array_has_all` and `text_match`.
    pub fn parse(text: &str, schema: &Schema) -> Result<Self> {
        let parse = || parse::convert_filter(&tokens::parse_expression(text)?, schema);
        parse().map_err(|error| error.with_context("invalid filter"))
    }

    /// Returns the filter `column = value`, which never compares strings as times.
    pub fn from_value(column: &str, value: Value<'static>) -> Self {
        let range = (value.clone(), value.get_successor());
        Self::from_values(column, ValueSet::from_ranges(vec![range]))
    }

    pub(crate) fn from_values(column: &str, values: ValueSet) -> Self {
        Self {
            columns: vec![column.into()],
            root: Predicate::Column(0, Test::In(values)),
            text_matches: Vec::new(),
        }
    }

    /// Returns the keys in ascending order, if the filter equals `key_column IN (keys)`. `example` is any
    /// key of the table.
    pub fn convert_to_keys(&self, key_column: &str, example: &Key) -> Option<Vec<Key>> {
        self.list_tested_keys(&self.root, key_column, example)
    }

    /// Like [`Self::convert_to_keys`], if the filter equals `key_column IN (keys) AND` any other test.
    pub fn list_possible_keys(&self, key_column: &str, example: &Key) -> Option<Vec<Key>> {
        let Predicate::All(operands) = &self.root else {
            return None;
        };
        (operands.iter()).find_map(|it| self.list_tested_keys(it, key_column, example))
    }

    fn list_tested_keys(
        &self,
        test: &Predicate,
        key_column: &str,
        example: &Key,
    ) -> Option<Vec<Key>> {
        let Predicate::Column(column, Test::In(values)) = test else {
            return None;
        };
        let values = (self.columns[*column] == key_column).then_some(values)?;
        values.list_keys(matches!(example, Key::Unsigned(_)))
    }

    /// Returns the filter that is true for the rows of any of `filters`.
    pub fn from_union(filters: impl IntoIterator<Item = Self>) -> Self {
        let (mut union, mut operands) = (Self::default(), Vec::new());
        for mut filter in filters {
            let indexes = Vec::from_iter(filter.columns.iter().map(|it| union.add_column(it)));
            (filter.root).translate_indexes(&indexes, union.text_matches.len());
            union.text_matches.append(&mut filter.text_matches);
            operands.push(filter.root);
        }
        union.root = simplify::combine(false, operands);
        union
    }

    /// Returns which of `row_count` rows match. `arrays` has their values of [`Self::columns`]. Fails if
    /// the filter has [`Self::text_matches`].
    pub fn test_rows(&self, arrays: &[ArrayRef], row_count: usize) -> Result<BooleanBuffer> {
        (self.root).select_rows(arrays, BooleanBuffer::new_set(row_count))
    }

    /// Makes the filter false for the rows whose `column` has one of `values`.
    pub fn exclude_values(&mut self, column: &str, values: impl Iterator<Item = Value<'static>>) {
        let index = self.add_column(column);
        let ranges = values.map(|value| (value.clone(), value.get_successor()));
        let others = ValueSet::from_ranges(ranges.collect()).complement_if(true);
        let tests = [Test::In(others), Test::IsNull].map(|test| Predicate::Column(index, test));
        self.root = simplify::combine(true, vec![self.root.clone(), Predicate::Any(tests.into())]);
    }

    /// Makes the filter false for the rows of one more entry of [`crate::FilterSources::text_match_rows`],
    /// as a negated call would. Unlike a test of their keys, it needs no values.
    pub fn exclude_listed_rows(&mut self) {
        let predicate = Predicate::TextMatch(self.text_matches.len());
        self.text_matches.push(TextMatch {
            column: String::new(),
            text: String::new(),
            is_negated: true,
        });
        self.root = simplify::combine(true, vec![self.root.clone(), predicate]);
    }

    /// Returns the index of `name` in [`Self::columns`].
    fn add_column(&mut self, name: &str) -> usize {
        let index = self.columns.iter().position(|known| known == name);
        index.unwrap_or_else(|| {
            self.columns.push(name.into());
            self.columns.len() - 1
        })
    }

    /// The distinct columns that the filter reads.
    pub fn columns(&self) -> Vec<&str> {
        self.columns.iter().map(String::as_str).collect()
    }

    /// The calls whose rows the caller must find. Their columns are not among [`Self::columns`].
    pub fn text_matches(&self) -> &[TextMatch] {
        &self.text_matches
    }

    /// Returns the number of tests that remain after those of one column have been merged.
    pub fn count_tests(&self) -> usize {
        let mut count = 0;
        self.root.visit_leaves(&mut |_| count += 1);
        count
    }

    /// Estimates the time to decode and evaluate one row of a scan.
    pub fn estimate_row_nanoseconds(&self) -> f64 {
        let mut nanoseconds = 2.0;
        self.root.visit_leaves(&mut |leaf| {
            nanoseconds += match leaf {
                Predicate::Column(_, Test::Like(_) | Test::TimeText(_) | Test::HasAny { .. }) => {
                    50.0
                }
                _ => 3.0,
            };
        });
        nanoseconds
    }
}

impl Predicate {
    /// Returns the columns that the predicate tests, without those of its operands.
    pub fn get_own_columns(&self) -> &[usize] {
        match self {
            Self::Column(column, _) => std::slice::from_ref(column),
            Self::Compare { columns, .. } => columns,
            Self::All(_) | Self::Any(_) | Self::TextMatch(_) => &[],
        }
    }

    /// Replaces the index of each column by its entry in `column_indexes`, and shifts those of calls.
    fn translate_indexes(&mut self, column_indexes: &[usize], first_text_match_index: usize) {
        match self {
            Self::All(operands) | Self::Any(operands) => {
                for operand in operands {
                    operand.translate_indexes(column_indexes, first_text_match_index);
                }
            }
            Self::Column(column, _) => *column = column_indexes[*column],
            Self::Compare { columns, .. } => *columns = columns.map(|it| column_indexes[it]),
            Self::TextMatch(index) => *index += first_text_match_index,
        }
    }

    /// Passes each predicate without operands to `visit`, from left to right.
    pub fn visit_leaves<'a>(&'a self, visit: &mut dyn FnMut(&'a Self)) {
        match self {
            Self::All(operands) | Self::Any(operands) => {
                operands
                    .iter()
                    .for_each(|operand| operand.visit_leaves(visit));
            }
            leaf => visit(leaf),
        }
    }
}
