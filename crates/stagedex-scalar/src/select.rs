//! Finds the rows of a table version that match a filter.

use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Error, FileSource, Fragment, FragmentSlice, Result, Segment};
use stagedex_index::RowSource;

use crate::filter::Predicate;
use crate::index::Part;
use crate::{Filter, RowSet};

/// Candidates this close together are scanned as one slice.
const MAX_SLICE_GAP: u32 = 256;

/// The segments of a scalar index on `column`. They cover disjoint sets of fragments.
#[derive(Clone, Debug)]
pub struct ColumnIndex<'a> {
    pub column: &'a str,
    pub segments: Vec<&'a Segment>,
}

#[derive(Clone, Debug)]
pub struct Selection {
    /// Every live matching row. It may also hold matching rows that were deleted after they were
    /// indexed, which the caller masks.
    pub rows: RowSet,
    /// The live rows of the fragments that no index narrowed, and that were scanned whole.
    pub scanned_row_count: u64,
}

/// Returns the rows of `fragments` that match `filter`. `indexes` may be empty.
pub fn select_rows(
    filter: &Filter,
    fragments: &[Arc<Fragment>],
    indexes: &[ColumnIndex<'_>],
    files: &dyn FileSource,
    rows: &dyn RowSource,
) -> Result<Selection> {
    let columns = filter.columns();
    let find_index = |column: &&str| indexes.iter().find(|index| index.column == *column);
    let lookup = Lookup {
        indexes: columns.iter().map(find_index).collect(),
        fragment_ids: fragments.iter().map(|fragment| fragment.id).collect(),
        files,
    };
    let mut candidates = lookup.find_candidates(&filter.root)?;
    let (mut matches, mut slices, mut scanned_row_count) = (RowSet::default(), Vec::new(), 0);
    for fragment in fragments {
        let offsets = candidates.rows.take_offsets(fragment.id);
        if candidates.exact.contains(fragment.id) {
            matches.insert_offsets(fragment.id, offsets);
        } else if candidates.narrowed.contains(fragment.id) {
            append_slices(fragment, &offsets, &mut slices);
        } else {
            scanned_row_count += fragment.count_live_rows();
            slices.push(fragment.clone().into());
        }
    }
    rows.scan_rows(&slices, &columns, &mut |batch| {
        if let Some(first) = batch.addresses.first() {
            let mask = filter.evaluate_batch(&batch)?;
            let offsets = mask.set_indices().map(|row| batch.addresses[row].offset());
            let offsets = RoaringBitmap::from_sorted_iter(offsets).map_err(Error::internal)?;
            matches.insert_offsets(first.fragment_id(), offsets);
        }
        Ok(())
    })?;
    Ok(Selection {
        rows: matches,
        scanned_row_count,
    })
}

fn append_slices(
    fragment: &Arc<Fragment>,
    offsets: &RoaringBitmap,
    slices: &mut Vec<FragmentSlice>,
) {
    let first_index = slices.len();
    for offset in offsets {
        match slices[first_index..].last_mut() {
            Some(last) if offset - last.offsets.end <= MAX_SLICE_GAP => {
                last.offsets.end = offset + 1
            }
            _ => slices.push(FragmentSlice {
                fragment: fragment.clone(),
                offsets: offset..offset + 1,
            }),
        }
    }
}

/// What the indexes tell about a predicate.
#[derive(Default)]
struct Candidates {
    rows: RowSet,
    /// The fragments in which every matching row is in `rows`.
    narrowed: RoaringBitmap,
    /// The subset of `narrowed` in which every row of `rows` matches.
    exact: RoaringBitmap,
}

impl Candidates {
    fn intersect(mut self, mut other: Self) -> Self {
        for id in &other.narrowed {
            let (own, others) = (self.rows.take_offsets(id), other.rows.take_offsets(id));
            let is_narrowed = self.narrowed.contains(id);
            (self.rows).insert_offsets(id, if is_narrowed { own & others } else { others });
        }
        self.narrowed |= other.narrowed;
        self.exact &= other.exact;
        self
    }

    fn unite(mut self, other: Self) -> Self {
        self.rows |= other.rows;
        self.narrowed &= other.narrowed;
        self.exact &= other.exact;
        self
    }
}

struct Lookup<'a> {
    /// The index of each of the filter's columns.
    indexes: Vec<Option<&'a ColumnIndex<'a>>>,
    fragment_ids: RoaringBitmap,
    files: &'a dyn FileSource,
}

impl Lookup<'_> {
    fn find_candidates(&self, predicate: &Predicate) -> Result<Candidates> {
        let decide = |fragment_ids: RoaringBitmap, rows| Candidates {
            rows,
            narrowed: fragment_ids.clone(),
            exact: fragment_ids,
        };
        let fold = |operands: &[Predicate], empty, combine: fn(_, _) -> _| {
            let mut results = operands.iter().map(|operand| self.find_candidates(operand));
            let first = results.next().unwrap_or(Ok(empty))?;
            results.try_fold(first, |left, right| Ok(combine(left, right?)))
        };
        match predicate {
            Predicate::All(operands) => {
                fold(operands, Candidates::default(), Candidates::intersect)
            }
            Predicate::Any(operands) => {
                let none = decide(self.fragment_ids.clone(), RowSet::default());
                fold(operands, none, Candidates::unite)
            }
            Predicate::Compare { .. } => Ok(Candidates::default()),
            Predicate::Column(column, test) => {
                let (mut covered, mut rows) = (RoaringBitmap::new(), RowSet::default());
                for segment in self.indexes[*column]
                    .iter()
                    .flat_map(|index| &index.segments)
                {
                    if segment.fragment_ids.is_disjoint(&self.fragment_ids) {
                        continue;
                    }
                    covered |= &segment.fragment_ids;
                    for (part, positions) in Part::open_matches(&segment.files, test, self.files)? {
                        part.find_rows(&positions, &mut rows)?;
                    }
                }
                Ok(decide(covered, rows))
            }
        }
    }
}
