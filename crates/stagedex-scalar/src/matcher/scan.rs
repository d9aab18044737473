//! Evaluates a filter on slices of fragments. It reads only the columns of the tests that neither an index,
//! a key range nor loaded values decide.

use std::collections::BTreeMap;
use std::ops::Range;

use arrow_array::ArrayRef;
use arrow_buffer::BooleanBuffer;
use roaring::RoaringBitmap;
use stagedex_core::{FragmentId, FragmentSlice, Result, RowAddress, record_steps};
use stagedex_index::RowSource;

use super::Matcher;
use super::node::{Lookup, Node};
use crate::filter::CheckCancellation;
use crate::row_set::RowSet;
use crate::value::Truth;

/// Testing one row costs about as much as comparing this many consecutive codes.
const CODES_PER_ROW_TEST: usize = 32;
/// Bounds the rows that are tested between checks for cancellation.
const MAX_BATCH_LENGTH: u32 = 1 << 16;

/// Ascending rows of one fragment.
struct Batch<'a> {
    position: usize,
    fragment_id: FragmentId,
    /// From the first row to the last.
    offsets: Range<u32>,
    /// The rows, unless they are all of `offsets`.
    sparse_addresses: Option<&'a [RowAddress]>,
    /// For each column of the filter, its values if it was read.
    arrays: &'a [Option<ArrayRef>],
}

impl Batch<'_> {
    fn count_rows(&self) -> usize {
        self.sparse_addresses.map_or(self.offsets.len(), <[_]>::len)
    }

    #[inline]
    fn get_address(&self, row: usize) -> RowAddress {
        match self.sparse_addresses {
            Some(addresses) => addresses[row],
            None => RowAddress::new(self.fragment_id, self.offsets.start + row as u32),
        }
    }

    fn find_members(&self, set: &RowSet) -> BooleanBuffer {
        let Some(offsets) = set.get_offsets(self.fragment_id) else {
            return BooleanBuffer::new_unset(self.count_rows());
        };
        if let Some(addresses) = self.sparse_addresses {
            return BooleanBuffer::collect_bool(addresses.len(), |row| {
                offsets.contains(addresses[row].offset())
            });
        }
        let mut bytes = vec![0u8; self.offsets.len().div_ceil(8)];
        offsets.range(self.offsets.clone()).for_each(|offset| {
            let row = (offset - self.offsets.start) as usize;
            bytes[row / 8] |= 1 << (row % 8);
        });
        BooleanBuffer::new(bytes.into(), 0, self.offsets.len())
    }

    /// Returns those of `rows` for which `node` is true.
    fn select_rows(
        &self,
        node: &Node<'_>,
        rows: BooleanBuffer,
        check_cancellation: CheckCancellation<'_>,
    ) -> Result<BooleanBuffer> {
        let row_count = rows.count_set_bits();
        if row_count == 0 {
            return Ok(rows);
        }
        check_cancellation()?;
        let select = |rows, operand| self.select_rows(operand, rows, check_cancellation);
        let (lookup, test) = match node {
            Node::All(operands) => return operands.iter().try_fold(rows, select),
            Node::Any(operands) => {
                let mut rejected = rows.clone();
                for operand in operands {
                    rejected = &rejected ^ &select(rejected.clone(), operand)?;
                }
                return Ok(&rows ^ &rejected);
            }
            Node::Test(Lookup::Included(set), _) => return Ok(&rows & &self.find_members(set)),
            Node::Test(Lookup::Excluded(set, _), _) => return Ok(&rows & &!&self.find_members(set)),
            Node::Test(lookup, test) => (lookup, test),
        };
        match lookup.classify_fragment(self.position, self.fragment_id) {
            Truth::True => return Ok(rows),
            Truth::False => return Ok(BooleanBuffer::new_unset(rows.len())),
            Truth::Undecided => {}
        }
        let columns = test.predicate.get_own_columns().iter();
        let arrays: Option<Vec<_>> = columns
            .map(|&column| self.arrays[column].as_ref())
            .collect();
        if let Some(arrays) = arrays {
            return Ok(&rows
                & &test
                    .predicate
                    .test_arrays(&arrays, &rows, check_cancellation)?);
        }
        if self.sparse_addresses.is_none()
            && row_count >= CODES_PER_ROW_TEST.max(rows.len() / CODES_PER_ROW_TEST)
            && let Some(matches) = test.test_range(self.position, &self.offsets)
        {
            return Ok(&rows & &matches);
        }
        let mut bytes = vec![0u8; rows.len().div_ceil(8)];
        for row in rows.set_indices() {
            record_steps(CODES_PER_ROW_TEST)?;
            let truth = node.classify_row(self.position, self.get_address(row));
            bytes[row / 8] |= u8::from(truth == Truth::True) << (row % 8);
        }
        Ok(BooleanBuffer::new(bytes.into(), 0, rows.len()))
    }
}

impl Matcher<'_> {
    /// Returns the matches among `slices`, which are in the scope.
    pub(super) fn scan_slices(
        &self,
        slices: &[FragmentSlice],
        rows: &dyn RowSource,
    ) -> Result<RowSet> {
        let names = self.filter.columns();
        let mut slices_by_columns = BTreeMap::<_, Vec<_>>::new();
        for group in slices.chunk_by(|a, b| a.fragment.id == b.fragment.id) {
            let (id, mut columns) = (group[0].fragment.id, Vec::new());
            list_read_columns(&self.root, self.get_position(id), id, &mut columns);
            columns.sort_unstable();
            columns.dedup();
            slices_by_columns
                .entry(columns)
                .or_default()
                .extend_from_slice(group);
        }
        let mut matches = RowSet::default();
        for (columns, slices) in slices_by_columns {
            let mut arrays = vec![None; names.len()];
            if columns.is_empty() {
                for FragmentSlice { fragment, offsets } in slices {
                    for start in offsets.clone().step_by(MAX_BATCH_LENGTH as usize) {
                        let offsets =
                            start..offsets.end.min(start.saturating_add(MAX_BATCH_LENGTH));
                        matches.insert_offsets(
                            fragment.id,
                            self.test_batch(fragment.id, offsets, None, &arrays)?,
                        );
                    }
                }
                continue;
            }
            let read_names = Vec::from_iter(columns.iter().map(|&column| names[column]));
            rows.scan_rows(&slices, &read_names, &mut |batch| {
                let addresses = &batch.addresses[..];
                let Some((first, last)) = addresses.first().zip(addresses.last()) else {
                    return Ok(());
                };
                for (&column, array) in columns.iter().zip(batch.columns) {
                    arrays[column] = Some(array);
                }
                let (id, offsets) = (first.fragment_id(), first.offset()..last.offset() + 1);
                let sparse_addresses = (addresses.len() < offsets.len()).then_some(addresses);
                matches
                    .insert_offsets(id, self.test_batch(id, offsets, sparse_addresses, &arrays)?);
                arrays.fill(None);
                Ok(())
            })?;
        }
        Ok(matches)
    }

    fn get_position(&self, fragment_id: FragmentId) -> usize {
        let position = self.scope.fragments.find_position(fragment_id);
        position.expect("a scanned fragment is in the scope")
    }

    /// Returns the offsets of the matches. The parameters are the fields of [`Batch`].
    fn test_batch(
        &self,
        fragment_id: FragmentId,
        offsets: Range<u32>,
        sparse_addresses: Option<&[RowAddress]>,
        arrays: &[Option<ArrayRef>],
    ) -> Result<RoaringBitmap> {
        let batch = Batch {
            position: self.get_position(fragment_id),
            fragment_id,
            offsets,
            sparse_addresses,
            arrays,
        };
        let all_rows = BooleanBuffer::new_set(batch.count_rows());
        let bits = batch.select_rows(&self.root, all_rows, &|| {
            self.sources.context.check_cancellation()
        })?;
        let byte_count = if sparse_addresses.is_some() {
            0
        } else {
            bits.len() / 8
        };
        let mut matches =
            RoaringBitmap::from_lsb0_bytes(batch.offsets.start, &bits.sliced()[..byte_count]);
        let other_rows = (8 * byte_count..bits.len()).filter(|&row| bits.value(row));
        matches.extend(other_rows.map(|row| batch.get_address(row).offset()));
        Ok(matches)
    }
}

/// Appends the columns that `node` must read of the fragment at `position`, which has the id `id`.
fn list_read_columns(node: &Node<'_>, position: usize, id: FragmentId, columns: &mut Vec<usize>) {
    match node {
        Node::All(operands) | Node::Any(operands) => {
            operands
                .iter()
                .for_each(|operand| list_read_columns(operand, position, id, columns));
        }
        Node::Test(Lookup::Index(test), _)
            if test.coverage.find_segment_index(position).is_some() => {}
        Node::Test(Lookup::Excluded(..), _) => {}
        Node::Test(lookup, test) => {
            if lookup.classify_fragment(position, id) == Truth::Undecided
                && test.classify_row(position, 0) == Truth::Undecided
            {
                columns.extend(test.predicate.get_own_columns());
            }
        }
    }
}
