//! The inverse of a scalar segment: the position of each row in the segment's order of values.
//!
//! The rows that pass a test are ranges of positions. A search can therefore test a row at once,
//! and never pays for the matches that it does not visit.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use stagedex_core::{FileSource, FragmentId, Result, Segment};

use crate::Filter;
use crate::filter::{Predicate, Test};
use crate::index::Part;

/// The rank of a row that the segment lacks.
const NO_RANK: u32 = u32::MAX;

/// The rank of each row of each fragment. The rows that follow the last indexed one are absent.
pub type SegmentRanks = BTreeMap<FragmentId, Arc<[u32]>>;

/// `segment` must have fewer than `u32::MAX` rows.
pub fn compute_ranks(segment: &Segment, files: &dyn FileSource) -> Result<SegmentRanks> {
    let (mut ranks, mut first_rank) = (BTreeMap::<_, Vec<u32>>::new(), 0);
    for part in Part::open_all(&segment.files, files)? {
        part.visit_span_ranks(first_rank, NO_RANK, |fragment_id, offset, span_ranks| {
            let ranks = ranks.entry(fragment_id).or_default();
            ranks.resize(ranks.len().max(offset + span_ranks.len()), NO_RANK);
            ranks[offset..][..span_ranks.len()].copy_from_slice(span_ranks);
        })?;
        first_rank += part.row_count();
    }
    Ok((ranks.into_iter().map(|(id, ranks)| (id, ranks.into()))).collect())
}

/// A filter that is one test of one column.
pub struct ColumnTest<'a> {
    pub column: &'a str,
    test: &'a Test,
}

impl Filter {
    pub fn to_column_test(&self) -> Option<ColumnTest<'_>> {
        let mut predicate = &self.root;
        while let Predicate::All(operands) | Predicate::Any(operands) = predicate
            && let [operand] = &operands[..]
        {
            predicate = operand;
        }
        let Predicate::Column(index, test) = predicate else {
            return None;
        };
        let column = self.columns()[*index];
        Some(ColumnTest { column, test })
    }
}

impl ColumnTest<'_> {
    /// Returns the ranks of the rows that pass, as ascending and disjoint ranges.
    pub fn find_ranks(&self, segment: &Segment, files: &dyn FileSource) -> Result<Vec<Range<u32>>> {
        let (mut ranges, mut first_rank) = (Vec::new(), 0);
        for part in Part::open_without_rows(&segment.files, files)? {
            let shift = |range: Range<u32>| first_rank + range.start..first_rank + range.end;
            ranges.extend(part.find_positions(self.test)?.into_iter().map(shift));
            first_rank += part.row_count();
        }
        Ok(ranges)
    }
}
