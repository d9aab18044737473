//! The statistics of the deleted rows of a loaded segment, which a search subtracts.

use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{Error, Result, RowAddress};
use stagedex_index::SharedObject;

use super::query::TextQuery;
use super::statistics::TextStatistics;
use crate::format::dictionary::find_payloads;
use crate::format::document_list::DocumentList;
use crate::format::part::TextPart;
use crate::format::postings::PayloadReader;

/// The exact length of each value of a segment. The norms have only approximate ones.
pub struct DocumentLengths {
    /// Each part, with a length for each of its documents and columns.
    parts: Vec<(Arc<TextPart>, Vec<u32>)>,
}

pub struct DeletedRows {
    parts: Vec<DeletedDocuments>,
}

struct DeletedDocuments {
    part: Arc<TextPart>,
    documents: RoaringBitmap,
    /// For each column of the index.
    token_counts: Vec<u64>,
}

fn create_error() -> Error {
    Error::internal("the postings of a local text segment are invalid")
}

fn decode_list<'a>(
    list: &DocumentList<'_>,
    part: &TextPart,
    buffer: &'a mut Vec<u32>,
) -> &'a [u32] {
    let ranks = list.decode_range(0..part.header.document_count, buffer);
    &buffer[..ranks.len()]
}

/// Returns the sum of the term frequencies of each document and column of `part`.
fn compute_lengths(part: &TextPart) -> Option<Vec<u32>> {
    let (document_count, column_count) =
        (part.header.document_count, part.header.token_counts.len());
    let mut lengths = vec![0; document_count as usize * column_count];
    let (mut reader, mut buffer) = (PayloadReader::default(), Vec::new());
    part.dictionary.visit_terms(|_, payload| {
        reader.visit_postings(payload, document_count, |postings| {
            let lengths = &mut lengths[postings.header.column_index as usize..];
            for &document in decode_list(&postings.documents, part, &mut buffer) {
                lengths[document as usize * column_count] += 1;
            }
            let Some(repeats) = &postings.repeats else {
                return;
            };
            for (&document, rank) in decode_list(repeats, part, &mut buffer).iter().zip(0..) {
                lengths[document as usize * column_count] +=
                    postings.get_repeat_frequency(rank) - 1;
            }
        })
    })?;
    Some(lengths)
}

impl DocumentLengths {
    /// `open_files` has every part of a segment that this process built.
    pub fn new(open_files: impl Iterator<Item = SharedObject>) -> Result<Self> {
        let parts = open_files.filter_map(|object| object.downcast::<TextPart>().ok());
        let parts = parts.map(|part| compute_lengths(&part).map(|lengths| (part, lengths)));
        let parts = parts.collect::<Option<_>>().ok_or_else(create_error)?;
        Ok(Self { parts })
    }

    /// Excludes the parts, which the segment holds too.
    pub fn size_bytes(&self) -> u64 {
        let sizes = self
            .parts
            .iter()
            .map(|(_, lengths)| size_of_val(&lengths[..]));
        sizes.sum::<usize>() as u64
    }

    pub fn collect_deleted_rows(&self, is_deleted: impl Fn(RowAddress) -> bool) -> DeletedRows {
        let parts = self.parts.iter().map(|(part, lengths)| {
            let mut token_counts = vec![0; part.header.token_counts.len()];
            let mut documents = RoaringBitmap::new();
            for (lengths, document) in lengths.chunks(token_counts.len()).zip(0..) {
                if is_deleted(part.get_address(document)) {
                    documents.insert(document);
                    for (sum, &length) in token_counts.iter_mut().zip(lengths) {
                        *sum += u64::from(length);
                    }
                }
            }
            DeletedDocuments {
                part: Arc::clone(part),
                documents,
                token_counts,
            }
        });
        DeletedRows {
            parts: parts.collect(),
        }
    }
}

impl DeletedRows {
    pub(super) fn compute_statistics(&self, query: &TextQuery) -> Result<TextStatistics> {
        let mut statistics = TextStatistics::new(query);
        for part in &self.parts {
            part.add_statistics(query, &mut statistics)
                .ok_or_else(create_error)?;
        }
        Ok(statistics)
    }
}

impl DeletedDocuments {
    fn add_statistics(&self, query: &TextQuery, statistics: &mut TextStatistics) -> Option<()> {
        statistics.add_rows(query, self.documents.len(), &self.token_counts)?;
        let (mut reader, mut buffer) = (PayloadReader::default(), Vec::new());
        let payloads = find_payloads([&self.part.dictionary].into_iter(), &query.terms);
        for (term_index, &payload) in payloads.iter().enumerate() {
            let Some(payload) = payload else { continue };
            reader.visit_postings(payload, self.part.header.document_count, |postings| {
                if let Some(column) = query.find_column(postings.header.column_index) {
                    statistics.document_frequencies[column * payloads.len() + term_index] +=
                        self.count_common_documents(&postings.documents, &mut buffer) as u64;
                }
            })?;
        }
        Some(())
    }

    /// Iterates over the smaller of the two sets.
    fn count_common_documents(&self, list: &DocumentList<'_>, buffer: &mut Vec<u32>) -> usize {
        if self.documents.len() < list.length().into() {
            let is_listed = |&document: &u32| list.locate_document(document).1;
            self.documents.iter().filter(is_listed).count()
        } else {
            let documents = decode_list(list, &self.part, buffer).iter();
            let is_deleted = |&&document: &&u32| self.documents.contains(document);
            documents.filter(is_deleted).count()
        }
    }
}
