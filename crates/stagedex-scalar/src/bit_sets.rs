//! Evaluates a filter through its indexes alone, to one uncompressed bit set for each fragment.
//!
//! A search tests rows one by one, so it needs this form, and going through compressed sets costs
//! many times as much for each match.

use std::sync::Arc;

use stagedex_core::{FileSource, Fragment, Result};

use crate::filter::Predicate;
use crate::index::Part;
use crate::{ColumnIndex, Filter};

/// The bit sets of some fragments, low bits first. A set without members may have no words.
pub(crate) struct BitSets<'a> {
    fragments: &'a [Arc<Fragment>],
    words: Vec<Vec<u64>>,
}

impl BitSets<'_> {
    /// Returns the set of `fragment_id`, if it is one of the fragments.
    pub fn find_words(&mut self, fragment_id: u32) -> Option<&mut [u64]> {
        let index = (self.fragments).binary_search_by_key(&fragment_id, |fragment| fragment.id);
        let (fragment, words) = (&self.fragments[index.ok()?], &mut self.words[index.ok()?]);
        words.resize(fragment.row_count.div_ceil(64) as usize, 0);
        Some(words)
    }

    fn combine(&mut self, other: Self, operator: fn(u64, u64) -> u64) {
        for (words, others) in self.words.iter_mut().zip(other.words) {
            words.resize(words.len().max(others.len()), 0);
            let others = others.into_iter().chain(std::iter::repeat(0));
            (words.iter_mut().zip(others)).for_each(|(word, other)| *word = operator(*word, other));
        }
    }
}

/// Returns the matching rows of each of `fragments`, which are in ascending order of id. Like
/// [`crate::Selection::rows`], they may include deleted rows. The result is `None` unless the
/// filter only tests columns of `indexes`, which must cover the fragments.
pub fn select_bit_sets(
    filter: &Filter,
    fragments: &[Arc<Fragment>],
    indexes: &[ColumnIndex<'_>],
    files: &dyn FileSource,
) -> Result<Option<Vec<Vec<u64>>>> {
    let find_index = |column: &&str| indexes.iter().find(|index| index.column == *column);
    let indexes: Option<Vec<_>> = filter.columns().iter().map(find_index).collect();
    let Some(indexes) = indexes.filter(|_| has_only_tests(&filter.root)) else {
        return Ok(None);
    };
    Ok(Some(
        evaluate(&filter.root, fragments, &indexes, files)?.words,
    ))
}

fn has_only_tests(predicate: &Predicate) -> bool {
    match predicate {
        Predicate::All(operands) | Predicate::Any(operands) => {
            !operands.is_empty() && operands.iter().all(has_only_tests)
        }
        Predicate::Column(..) => true,
        Predicate::Compare { .. } => false,
    }
}

fn evaluate<'a>(
    predicate: &Predicate,
    fragments: &'a [Arc<Fragment>],
    indexes: &[&ColumnIndex<'_>],
    files: &dyn FileSource,
) -> Result<BitSets<'a>> {
    let (operands, operator): (_, fn(u64, u64) -> u64) = match predicate {
        Predicate::All(operands) => (operands, |left, right| left & right),
        Predicate::Any(operands) => (operands, |left, right| left | right),
        Predicate::Compare { .. } => unreachable!("the predicate has only tests"),
        Predicate::Column(column, test) => {
            let words = vec![Vec::new(); fragments.len()];
            let mut sets = BitSets { fragments, words };
            for segment in &indexes[*column].segments {
                for (part, positions) in Part::open_matches(&segment.files, test, files)? {
                    part.set_bits(&positions, &mut sets)?;
                }
            }
            return Ok(sets);
        }
    };
    let mut sets = evaluate(&operands[0], fragments, indexes, files)?;
    for operand in &operands[1..] {
        sets.combine(evaluate(operand, fragments, indexes, files)?, operator);
    }
    Ok(sets)
}
