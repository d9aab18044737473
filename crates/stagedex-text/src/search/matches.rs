//! Enumerates and counts all rows that match a query, without scores.

use roaring::RoaringBitmap;
use stagedex_core::{FragmentId, Result, RowAddress};
use stagedex_index::{Prefilter, SearchContext};

use super::clause::PartClauses;
use super::clause_matching::ClauseMatcher;
use super::deleted_rows::DeletedDocuments;
use super::document_set::DocumentSet;
use super::open_part::OpenPart;
use super::part_set::PartSet;
use super::query::TextQuery;
use super::request::TextSegment;
use crate::format::bit_packing::unpack_value;

/// The most rows of one call of a visitor.
const BATCH_LENGTH: usize = 4096;

/// Rows are sorted if at most one in this many matches, and otherwise inserted into a bitmap.
const MIN_SORT_DIVISOR: u32 = 1024;

/// A bitmap of all rows is cheaper than their addresses if more than one in this many matches.
const DENSE_DIVISOR: u32 = 64;

/// The documents of one part that match a query, and pass the prefilter of its segment.
pub struct PartMatches<'a> {
    part: &'a OpenPart<'a>,
    documents: DocumentSet,
}

/// Passes the matches of each part of `segments` that may have any to `visit`, in no particular order.
pub fn visit_text_matches(
    query: &TextQuery,
    segments: &[TextSegment<'_>],
    visit: &mut dyn FnMut(PartMatches<'_>) -> Result<()>,
) -> Result<()> {
    if query.terms.is_empty() {
        return Ok(());
    }
    let (parts, mut matcher) = (PartSet::open(query, segments)?, ClauseMatcher::default());
    let payloads = parts.find_loaded_payloads();
    parts.visit_parts(&parts.open_loaded_parts(&payloads), |parts| {
        let mut clauses = PartClauses::new(query);
        for part in parts {
            let result = clauses.load_part(query, part);
            result.ok_or_else(|| part.location.create_error())?;
            if clauses.clauses.is_empty() {
                continue;
            }
            let matches = matcher.find_documents(query, &query.required_tokens, part, &clauses)?;
            let matches = matches.apply_prefilter(part.open_prefilter().as_deref());
            if !matches.is_empty() {
                let documents = matches.into_bitmap();
                visit(PartMatches { part, documents })?;
            }
        }
        Ok(())
    })
}

impl PartMatches<'_> {
    /// Removes the segment's deleted rows, and returns a bit for each position of the part's file.
    /// Returns `None` if only the segment's filter knows the deleted rows. `cache` keeps them.
    fn select_live_positions(&mut self, cache: &dyn SearchContext) -> Result<Option<&[u64]>> {
        let part = self.part;
        if part.is_excerpt || part.location.segment.deleted_rows.is_none() {
            return Ok(None);
        }
        let source = (part.location, part.header, part.loaded);
        if let [Some(deleted)] = &DeletedDocuments::load_all(&[source], cache)?[..] {
            self.documents.remove_set(&deleted.documents);
        }
        Ok(Some(self.documents.as_words()))
    }

    /// Counts the matches that pass the segment's filter. Unless `has_filter`, that must reject only
    /// deleted rows, and no address is computed.
    pub fn count_rows(mut self, has_filter: bool, cache: &dyn SearchContext) -> Result<u64> {
        if !has_filter && self.select_live_positions(cache)?.is_some() {
            return Ok(self.documents.count_documents().into());
        }
        let mut row_count = 0;
        self.visit_rows(&mut |rows| {
            row_count += rows.len() as u64;
            Ok(())
        })?;
        Ok(row_count)
    }

    /// Passes the matches that pass the segment's filter to `visit`, in ascending order. Their
    /// addresses hold fragment ids.
    pub fn visit_rows(&self, visit: &mut dyn FnMut(&[RowAddress]) -> Result<()>) -> Result<()> {
        let (segment, mut addresses) = (self.part.location.segment, Vec::new());
        for rows in self.list_rows()?.chunks(BATCH_LENGTH) {
            addresses.clear();
            addresses.extend(self.part.header.addresses.iterate_addresses(rows));
            segment.filter.retain_ascending_rows(&mut addresses);
            // This also reports a failed test of the filter.
            segment.context.check_cancellation()?;
            for group in addresses.chunk_by_mut(|a, b| a.fragment_id() == b.fragment_id()) {
                let id = segment.filter.get_table_address(group[0]).fragment_id();
                for address in group {
                    *address = RowAddress::new(id, address.offset());
                }
            }
            visit(&addresses)?;
        }
        Ok(())
    }

    /// Whether [`Self::visit_unfiltered_offsets`] is faster than [`Self::visit_rows`].
    pub fn is_dense(&self) -> bool {
        self.documents.count_documents() > self.part.header.document_count / DENSE_DIVISOR
    }

    /// Passes fragment ids with the offsets of their matches to `visit`. The segment's filter only
    /// selects the fragments, so the offsets include those of deleted rows.
    pub fn visit_unfiltered_offsets(
        &self,
        visit: &mut dyn FnMut(FragmentId, RoaringBitmap),
    ) -> Result<()> {
        let (segment, header) = (self.part.location.segment, self.part.header);
        let rows = DocumentSet::from_documents(header.document_count, self.map_documents()?);
        for (range, first) in header.addresses.iterate_ranges() {
            let mut words = vec![0u64; range.len().div_ceil(64)];
            rows.select_positions(range.start as usize..range.end as usize, &mut words);
            let offsets =
                RoaringBitmap::from_lsb0_bytes(first.offset(), bytemuck::cast_slice(&words));
            let is_selected = |offset| {
                segment
                    .filter
                    .contains(RowAddress::new(first.fragment_id(), offset))
            };
            if offsets.iter().any(is_selected) {
                visit(
                    segment.filter.get_table_address(first).fragment_id(),
                    offsets,
                );
            }
        }
        segment.context.check_cancellation()
    }

    /// Returns the part's row of each match, in ascending order.
    fn list_rows(&self) -> Result<Vec<u32>> {
        let (mut rows, document_count) = (self.map_documents()?, self.part.header.document_count);
        if rows.len() as u32 <= document_count / MIN_SORT_DIVISOR {
            rows.sort_unstable();
            return Ok(rows);
        }
        Ok(DocumentSet::from_documents(document_count, rows).list_documents())
    }

    /// Returns the part's row of each match, in the order of the documents.
    fn map_documents(&self) -> Result<Vec<u32>> {
        let (header, mut rows) = (self.part.header, self.documents.list_documents());
        if rows.is_empty() {
            return Ok(rows);
        }
        let packed_rows = self.part.load_packed_rows()?;
        let (width, document_count) = (header.get_row_width(), header.document_count);
        for row in &mut rows {
            *row = unpack_value(&packed_rows, width, *row).min(document_count - 1);
        }
        Ok(rows)
    }
}
