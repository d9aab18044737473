//! Counts the documents of many lists of one part that have some required tokens and pass the filter.

use bytes::Bytes;
use stagedex_core::{Result, RowAddress};
use stagedex_index::Prefilter;

use super::document_set::{DocumentSet, split_windows};
use super::match_set::MatchSet;
use super::open_part::OpenPart;
use crate::format::bit_packing::unpack_value;
use crate::format::document_list::DocumentList;
use crate::instruction_set::run_kernel;
use crate::memory::reserve_values;

/// The rows of the first test of the filter for one list. Each later test has four times as many.
const FIRST_BATCH_LENGTH: usize = 16;

/// Cancellation is checked once for this many lists.
const CHECK_INTERVAL: u64 = 256;

/// Looking a candidate up in a list costs as much as decoding and testing this many of its postings.
const LOOKUP_POSTING_COUNT: usize = 4;

/// Thousands of lists are tested against it, so even a sparse set has a bitmap.
struct Candidates {
    bitmap: DocumentSet,
    /// Set if they are sparse.
    list: Option<Vec<u32>>,
}

impl From<MatchSet> for Candidates {
    fn from(matches: MatchSet) -> Self {
        Self {
            list: matches.as_list().map(<[u32]>::to_vec),
            bitmap: matches.into_bitmap(),
        }
    }
}

pub struct SelectedDocuments<'a> {
    pub part: &'a OpenPart<'a>,
    /// Has all selected documents. `None` stands for all of the part.
    candidates: Option<Candidates>,
    /// The tests of the filter after which testing each of `candidates` once costs less. It is `None` once
    /// they have all passed it.
    remaining_test_count: Option<usize>,
    packed_rows: Option<Bytes>,
    list_count: u64,
    documents: Vec<u32>,
    buffers: (Vec<u32>, Vec<u16>),
}

impl<'a> SelectedDocuments<'a> {
    /// `matches` has the documents with the required tokens, if there are any. Returns `None` if no document
    /// can be selected.
    pub fn new(part: &'a OpenPart<'a>, matches: Option<MatchSet>) -> Option<Self> {
        let (prefilter, _) = part.choose_prefilter()?;
        let document_count = part.header.document_count;
        let candidates = match (matches, prefilter.as_deref()) {
            (Some(matches), prefilter) => Some(matches.apply_prefilter(prefilter)),
            (None, Some(prefilter)) => {
                let mut documents = DocumentSet::new(document_count);
                documents.insert_range(0..document_count);
                documents.apply_prefilter(prefilter);
                Some(documents.into())
            }
            (None, None) => None,
        };
        let count = (candidates.as_ref()).map_or(document_count, MatchSet::count_documents);
        (count > 0).then(|| Self {
            part,
            candidates: candidates.map(Candidates::from),
            remaining_test_count: Some(count as usize),
            packed_rows: None,
            list_count: 0,
            documents: Vec::new(),
            buffers: Default::default(),
        })
    }

    /// Counts the selected documents of `list`. It may stop once it has `max_count`.
    pub fn count_documents(&mut self, list: &DocumentList<'_>, max_count: u64) -> Result<u64> {
        self.list_count += 1;
        if self.list_count.is_multiple_of(CHECK_INTERVAL) {
            self.part.location.segment.context.check_cancellation()?;
        }
        if self.remaining_test_count == Some(0) {
            self.filter_candidates()?;
        }
        let (mut documents, mut count) = (std::mem::take(&mut self.documents), 0);
        let document_count = self.part.header.document_count;
        let candidates = self.candidates.as_ref().and_then(|it| it.list.as_deref());
        if let Some(candidates) =
            candidates.filter(|it| it.len() * LOOKUP_POSTING_COUNT < list.length() as usize)
        {
            documents.clear();
            if !candidates.is_empty() {
                let indexes = reserve_values(&mut self.buffers.0, candidates.len());
                let match_count = run_kernel(
                    #[inline(always)]
                    || list.match_documents(candidates, &mut self.buffers.1, indexes),
                );
                documents.extend(
                    indexes[..match_count]
                        .iter()
                        .map(|&it| candidates[it as usize]),
                );
            }
            count = self.count_passing(&documents, max_count)?;
        } else {
            for window in split_windows(document_count, list.length()) {
                let length = run_kernel(
                    #[inline(always)]
                    || list.decode_range(window, &mut self.buffers.0).len(),
                );
                // Only an invalid list provides documents outside the part.
                let decoded = self.buffers.0[..length].iter();
                documents.clear();
                documents.extend(decoded.filter(|&&it| it < document_count));
                if let Some(candidates) = &self.candidates {
                    candidates.bitmap.retain_positions(&mut documents);
                }
                count += self.count_passing(&documents, max_count - count)?;
                if count >= max_count {
                    break;
                }
            }
        }
        self.documents = documents;
        Ok(count)
    }

    fn count_passing(&mut self, mut documents: &[u32], max_count: u64) -> Result<u64> {
        if self.remaining_test_count.is_none() {
            return Ok(documents.len() as u64);
        }
        let (mut count, mut batch_length) = (0, FIRST_BATCH_LENGTH);
        while count < max_count && !documents.is_empty() {
            let batch;
            (batch, documents) = documents.split_at(batch_length.min(documents.len()));
            count += self.test_filter(batch)?.iter().filter(|&&it| it).count() as u64;
            self.remaining_test_count =
                (self.remaining_test_count).map(|it| it.saturating_sub(batch.len()));
            batch_length *= 4;
        }
        Ok(count)
    }

    /// Removes the candidates that fail the filter.
    fn filter_candidates(&mut self) -> Result<()> {
        let document_count = self.part.header.document_count;
        let mut selected = DocumentSet::new(document_count);
        for window in split_windows(document_count, document_count) {
            let mut documents = Vec::from_iter(window);
            if let Some(candidates) = &self.candidates {
                candidates.bitmap.retain_positions(&mut documents);
            }
            let results = documents.iter().zip(self.test_filter(&documents)?);
            selected.insert_documents(results.filter_map(|(&it, passes)| passes.then_some(it)));
        }
        self.candidates = Some(MatchSet::from(selected).into());
        self.remaining_test_count = None;
        Ok(())
    }

    fn test_filter(&mut self, documents: &[u32]) -> Result<Vec<bool>> {
        let OpenPart {
            location, header, ..
        } = self.part;
        if documents.is_empty() {
            return Ok(Vec::new());
        }
        let rows = match &self.packed_rows {
            Some(rows) => rows,
            None => self.packed_rows.insert(self.part.load_packed_rows()?),
        };
        let get_address = |&document: &u32| -> RowAddress {
            let row = unpack_value(rows, header.get_row_width(), document);
            (header.addresses).get_address(row.min(header.document_count - 1))
        };
        let addresses = Vec::from_iter(documents.iter().map(get_address));
        let mut results = vec![false; addresses.len()];
        location.segment.filter.test_rows(&addresses, &mut results);
        // This also reports a failed test of the filter.
        location.segment.context.check_cancellation()?;
        Ok(results)
    }
}
