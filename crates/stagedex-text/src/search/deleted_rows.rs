//! The statistics of a part's rows that a version lacks, which a search subtracts.

use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::Result;
use stagedex_index::{SearchContext, compute_object_key, get_file_key};

use super::document_set::{DocumentSet, split_windows};
use super::open_part::{OpenPart, PartLocation};
use super::query::TextQuery;
use super::statistics::TextStatistics;
use super::term_counts::TermCounts;
use crate::format::bit_packing::{read_bits, unpack_value};
use crate::format::column_totals::ColumnTotals;
use crate::format::document_list::DocumentList;
use crate::format::list_matching::test_bitmap;
use crate::format::part::{PartHeader, TextPart};
use crate::format::postings::PayloadReader;
use crate::instruction_set::run_kernel;
use crate::memory::reserve_values;

/// The number of deleted documents that one call matches against a list.
const MATCH_BATCH_LENGTH: usize = 2048;

/// Matching a deleted document against a list costs about as much as testing this many postings.
const MATCH_COST: u32 = 8;

/// A list that is no bitmap has at most a 16th of the documents, so larger sets are never matched.
const MIN_SPARSE_DIVISOR: u32 = 16 * MATCH_COST;

/// The rows of a segment that the statistics omit.
pub trait DeletedRows: Sync {
    /// Returns a key that identifies the omitted rows of the fragments with `ordinals`, or `None` if
    /// there are none. It does no I/O.
    fn compute_key(&self, ordinals: &RangeInclusive<u32>) -> Option<u128>;

    /// Returns the deleted offsets of the fragment with `ordinal`, or `None` to omit all of its rows.
    fn load_offsets(&self, ordinal: u32) -> Result<Option<Arc<RoaringBitmap>>>;

    /// Returns counts whose sum is that of all omitted rows. Without them, a search intersects its
    /// lists with those rows, which takes several times as long as the rest of it.
    fn get_term_counts(&self) -> Option<&[Arc<TermCounts>]> {
        None
    }
}

/// A part, with its content if it is loaded.
pub(super) type PartSource<'a> = (PartLocation<'a>, &'a PartHeader, Option<&'a TextPart>);

#[derive(Default)]
pub(super) struct DeletedDocuments {
    pub documents: DocumentSet,
    /// The same in ascending order, unless they are too many to be matched against a list.
    sorted_documents: Vec<u32>,
    pub document_count: u32,
    /// For each column of the index.
    pub columns: Vec<ColumnTotals>,
}

/// Scratch space of [`DeletedDocuments::count_common_documents`].
pub(super) type CountBuffers = (Vec<u32>, Vec<u16>);

/// Returns the rows of a part that `load_offsets` selects, which is like [`DeletedRows::load_offsets`].
pub(super) fn list_part_rows<T: Deref<Target = RoaringBitmap>>(
    header: &PartHeader,
    load_offsets: impl Fn(u32) -> Result<Option<T>>,
) -> Result<Vec<u32>> {
    let (mut selected, mut ordinal, mut offsets) = (Vec::new(), None, None);
    for (rows, first_address) in header.addresses.iterate_ranges() {
        if ordinal.replace(first_address.fragment_id()) != Some(first_address.fragment_id()) {
            offsets = load_offsets(first_address.fragment_id())?;
        }
        let start = first_address.offset();
        match &offsets {
            Some(offsets) => {
                let offsets = offsets.range(start..start.saturating_add(rows.len() as u32));
                selected.extend(offsets.map(|offset| rows.start + (offset - start)));
            }
            None => selected.extend(rows),
        }
    }
    Ok(selected)
}

impl DeletedDocuments {
    /// Returns those of each of `parts` that has any, and keeps them in `cache`. The parts have one
    /// context, and a loaded one needs no read of its file.
    pub fn load_all(
        parts: &[PartSource<'_>],
        cache: &dyn SearchContext,
    ) -> Result<Vec<Option<Arc<Self>>>> {
        let mut results: Vec<Option<Arc<Self>>> = vec![None; parts.len()];
        let (mut missing, mut requests) = (Vec::new(), Vec::new());
        for (index, (location, header, loaded)) in parts.iter().enumerate() {
            let Some((deleted_rows, key)) = location.find_deleted_rows(header) else {
                continue;
            };
            let key = compute_object_key(("deleted documents", get_file_key(location.file()), key));
            results[index] = cache.find_typed_object(key);
            if results[index].is_none() {
                cache.check_cancellation()?;
                let rows = list_part_rows(header, |ordinal| deleted_rows.load_offsets(ordinal))?;
                let row_set = (!rows.is_empty())
                    .then(|| DocumentSet::from_documents(header.document_count, rows));
                if row_set.is_some() && loaded.is_none() {
                    let sections = header.list_length_sections();
                    requests.extend(sections.map(|section| (location.file(), section)));
                }
                missing.push((index, key, row_set));
            }
        }
        let mut contents = Vec::new().into_iter();
        if !requests.is_empty() {
            contents = parts[0].0.files().read_ranges(&requests)?.into_iter();
        }
        for (index, key, row_set) in missing {
            let (location, header, loaded) = parts[index];
            let mut result = Self::default();
            if let Some(row_set) = row_set {
                let [rows, remainders] = match loaded {
                    Some(part) => [part.rows.clone(), part.length_remainders.clone()],
                    None => std::array::from_fn(|_| contents.next().unwrap_or_default()),
                };
                cache.check_cancellation()?;
                result = Self::from_sections(header, &row_set, [&rows, &remainders])
                    .ok_or_else(|| location.create_error())?;
            }
            let size_bytes = size_of_val(result.documents.as_words())
                + size_of_val(&result.sorted_documents[..])
                + size_of_val(&result.columns[..]);
            let result = results[index].insert(Arc::new(result));
            cache.insert_object(key, result.clone(), size_bytes as u64);
        }
        for result in &mut results {
            result.take_if(|result| result.document_count == 0);
        }
        Ok(results)
    }

    /// Takes the content of [`PartHeader::list_length_sections`]. Returns `None` if the part is invalid.
    pub fn from_sections(
        header: &PartHeader,
        row_set: &DocumentSet,
        [packed_rows, packed_remainders]: [&[u8]; 2],
    ) -> Option<Self> {
        let mut columns = vec![ColumnTotals::default(); header.columns.len()];
        let (width, document_count) = (header.get_row_width(), header.document_count);
        let (remainders, mut documents) = (&header.sections.length_remainders, Vec::new());
        for document in 0..document_count {
            let row = unpack_value(packed_rows, width, document).min(document_count - 1);
            if !row_set.contains(row) {
                continue;
            }
            documents.push(document);
            let norms = header.norms.find_norms(document)?;
            let lengths = remainders.decode_lengths(packed_remainders, row, norms);
            for (totals, length) in columns.iter_mut().zip(lengths) {
                totals.add_length(length);
            }
        }
        let is_sparse = documents.len() as u32 <= document_count / MIN_SPARSE_DIVISOR;
        Some(Self {
            document_count: documents.len() as u32,
            sorted_documents: if is_sparse {
                documents.clone()
            } else {
                Vec::new()
            },
            documents: DocumentSet::from_documents(document_count, documents),
            columns,
        })
    }

    pub fn add_statistics(
        &self,
        query: &TextQuery,
        part: &OpenPart<'_>,
        statistics: &mut TextStatistics,
    ) -> Result<()> {
        let create_error = || part.location.create_error();
        statistics
            .add_rows(query, self.document_count.into(), &self.columns)
            .ok_or_else(create_error)?;
        let (document_count, payloads) = (part.header.document_count, part.payloads);
        let (mut reader, mut buffers) = (PayloadReader::default(), Default::default());
        for (term_index, &payload) in payloads.iter().enumerate() {
            let Some(payload) = payload else { continue };
            part.location.segment.context.check_cancellation()?;
            let result = reader.visit_postings(payload, document_count, |postings| {
                if let Some(column) = query.find_column(postings.header.column_index) {
                    let list = &postings.documents;
                    statistics.document_frequencies[column * payloads.len() + term_index] +=
                        u64::from(self.count_common_documents(list, document_count, &mut buffers));
                }
            });
            result.ok_or_else(create_error)?;
        }
        Ok(())
    }

    /// Iterates over the cheaper of the two sets. `part_document_count` is that of the whole part.
    pub fn count_common_documents(
        &self,
        list: &DocumentList<'_>,
        part_document_count: u32,
        (values, scratch): &mut CountBuffers,
    ) -> u32 {
        if self.document_count == part_document_count {
            return list.length();
        }
        let mut count = 0;
        run_kernel(
            #[inline(always)]
            || {
                if let Some(bitmap) = list.as_bitmap() {
                    for (index, word) in self.documents.as_words().iter().enumerate() {
                        count += (word & read_bits(bitmap.as_bytes(), index * 64)).count_ones();
                    }
                } else if (1..list.length() / MATCH_COST)
                    .contains(&(self.sorted_documents.len() as u32))
                {
                    for batch in self.sorted_documents.chunks(MATCH_BATCH_LENGTH) {
                        let matches = reserve_values(values, batch.len());
                        count += list.match_documents(batch, scratch, matches) as u32;
                    }
                } else {
                    let bitmap = bytemuck::cast_slice(self.documents.as_words());
                    for window in split_windows(part_document_count, list.length()) {
                        let length = list.decode_range(window, values).len();
                        for group in values[..length].chunks(64) {
                            count += test_bitmap(bitmap, group).count_ones();
                        }
                    }
                }
            },
        );
        count
    }
}
