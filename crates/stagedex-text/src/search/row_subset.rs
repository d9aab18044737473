//! Restricts a search to some rows of the table, without an exact test of every match.

use std::ops::Range;
use std::sync::Arc;

use stagedex_core::{FileRef, FragmentId, RowAddress};
use stagedex_index::{Prefilter, RowFilter, SearchContext, compute_object_key, get_file_key};

use super::document_set::DocumentSet;
use super::request::TextSegment;
use crate::format::bit_packing::unpack_value;
use crate::format::part::TextPart;
use crate::format::part_writer::pack_array;

/// Disjoint, ascending ranges of addresses that hold fragment ids.
#[derive(Debug)]
pub(super) struct RowSubset(pub Vec<Range<u64>>);

impl RowSubset {
    /// Returns the parts of `addresses` that are in the subset.
    fn intersect_range(&self, addresses: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let Range { start, end } = addresses;
        self.0[self.0.partition_point(|range| range.end <= start)..]
            .iter()
            .take_while(move |range| range.start < end)
            .map(move |range| range.start.max(start)..range.end.min(end))
    }

    fn has_any(&self, first: RowAddress, length: u64) -> bool {
        let mut ranges = self.intersect_range(first.0..first.0.saturating_add(length));
        ranges.next().is_some()
    }

    pub fn overlaps_fragment(&self, id: FragmentId) -> bool {
        self.has_any(RowAddress::new(id, 0), u32::MAX.into())
    }
}

/// The rows of `subset` that pass the filter of `segment`.
pub(super) struct SubsetFilter<'a> {
    pub subset: &'a RowSubset,
    pub segment: TextSegment<'a>,
}

impl RowFilter for SubsetFilter<'_> {
    fn contains(&self, address: RowAddress) -> bool {
        self.subset.has_any(self.get_table_address(address), 1)
            && self.segment.filter.contains(address)
    }

    fn get_table_address(&self, address: RowAddress) -> RowAddress {
        self.segment.filter.get_table_address(address)
    }

    fn selectivity(&self) -> f64 {
        self.segment.filter.selectivity()
    }

    fn open_prefilter(&self, file_index: usize) -> Option<Box<dyn Prefilter + '_>> {
        let file = &self.segment.segment.files[file_index];
        let part: Arc<TextPart> = self.segment.context.find_open_file(file)?;
        let mut row_ranges = Vec::new();
        for (rows, first_address) in part.header.addresses.iterate_ranges() {
            let start = self.get_table_address(first_address).0;
            let get_row = |address: u64| rows.start as usize + (address - start) as usize;
            let ranges = self
                .subset
                .intersect_range(start..start.saturating_add(rows.len() as u64));
            row_ranges.extend(ranges.map(|range| get_row(range.start)..get_row(range.end)));
        }
        let document_count = part.header.document_count as usize;
        let row_count: usize = row_ranges.iter().map(Range::len).sum();
        if row_count == document_count {
            return self.segment.filter.open_prefilter(file_index);
        }
        let mut prefilter = DocumentSet::default();
        if row_count > 0 {
            let documents = load_row_documents(&part, file, self.segment.context);
            let get_document =
                |row| unpack_value(&documents, part.header.get_row_width(), row as u32);
            prefilter = DocumentSet::new(part.header.document_count);
            prefilter.insert_documents(row_ranges.into_iter().flatten().map(get_document));
        }
        Some(Box::new(prefilter))
    }
}

/// Returns the packed document of each row of `part`, and keeps them in `cache` if it has room.
fn load_row_documents(part: &TextPart, file: &FileRef, cache: &dyn SearchContext) -> Arc<Vec<u8>> {
    let key = compute_object_key(("row documents", get_file_key(file)));
    cache.find_typed_object(key).unwrap_or_else(|| {
        let mut documents = vec![0; part.header.document_count as usize];
        for document in 0..part.header.document_count {
            documents[part.get_row(document) as usize] = document;
        }
        let packed = Arc::new(pack_array(documents, part.header.get_row_width()));
        cache.insert_object(key, packed.clone(), packed.capacity() as u64);
        packed
    })
}
