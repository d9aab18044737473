//! The statistics of a part's rows that a version lacks, which a search subtracts.

use std::ops::RangeInclusive;
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::Result;
use stagedex_index::{SearchContext, compute_object_key, get_file_key};

use super::open_part::{OpenPart, PartLocation};
use super::query::TextQuery;
use super::statistics::TextStatistics;
use crate::format::bit_packing::unpack_value;
use crate::format::column_totals::ColumnTotals;
use crate::format::document_list::DocumentList;
use crate::format::part::{PartHeader, TextPart};
use crate::format::postings::PayloadReader;
use crate::instruction_set::run_kernel;
use crate::memory::reserve_values;

/// The number of deleted documents that one call matches against a list.
const MATCH_BATCH_LENGTH: usize = 2048;

/// A lookup among the deleted documents costs about as much as matching this many of them.
const LOOKUP_COST: u64 = 2;

/// The number of consecutive documents that are decoded at once.
const WINDOW_LENGTH: u32 = 1 << 16;

/// The rows of a segment that the statistics omit.
pub trait DeletedRows: Sync {
    /// Returns a key that identifies the omitted rows of the fragments with `ordinals`, or `None` if
    /// there are none. It does no I/O.
    fn compute_key(&self, ordinals: &RangeInclusive<u32>) -> Option<u128>;

    /// Returns the deleted offsets of the fragment with `ordinal`, or `None` to omit all of its rows.
    fn load_offsets(&self, ordinal: u32) -> Result<Option<Arc<RoaringBitmap>>>;
}

/// A part, with its content if it is loaded.
pub(super) type PartSource<'a> = (PartLocation<'a>, &'a PartHeader, Option<&'a TextPart>);

#[derive(Default)]
pub(super) struct DeletedDocuments {
    documents: RoaringBitmap,
    /// For each column of the index.
    columns: Vec<ColumnTotals>,
}

/// Returns a bit for each row of the part, or `None` if `deleted_rows` has none of them.
fn load_row_bits(header: &PartHeader, deleted_rows: &dyn DeletedRows) -> Result<Option<Vec<u64>>> {
    let mut words = vec![0u64; header.document_count.div_ceil(64) as usize];
    let mut insert_row = |row: u32| words[row as usize / 64] |= 1 << (row % 64);
    let (mut ordinal, mut offsets) = (None, None);
    for (rows, first_address) in header.addresses.iterate_ranges() {
        if ordinal.replace(first_address.fragment_id()) != Some(first_address.fragment_id()) {
            offsets = deleted_rows.load_offsets(first_address.fragment_id())?;
        }
        let start = first_address.offset();
        match &offsets {
            Some(offsets) => offsets
                .range(start..start.saturating_add(rows.len() as u32))
                .for_each(|offset| insert_row(rows.start + (offset - start))),
            None => rows.for_each(&mut insert_row),
        }
    }
    Ok(words.iter().any(|&word| word != 0).then_some(words))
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
                let row_bits = load_row_bits(header, deleted_rows)?;
                if row_bits.is_some() && loaded.is_none() {
                    let sections = header.list_length_sections();
                    requests.extend(sections.map(|section| (location.file(), section)));
                }
                missing.push((index, key, row_bits));
            }
        }
        let mut contents = Vec::new().into_iter();
        if !requests.is_empty() {
            contents = parts[0].0.files().read_ranges(&requests)?.into_iter();
        }
        for (index, key, row_bits) in missing {
            let (location, header, loaded) = parts[index];
            let mut result = Self::default();
            if let Some(row_bits) = row_bits {
                let [rows, remainders] = match loaded {
                    Some(part) => [part.rows.clone(), part.length_remainders.clone()],
                    None => std::array::from_fn(|_| contents.next().unwrap_or_default()),
                };
                result = Self::from_sections(location, header, &row_bits, [&rows, &remainders])?;
            }
            // A container's capacity is up to twice its length.
            let size_bytes =
                2 * result.documents.serialized_size() + size_of_val(&result.columns[..]);
            let result = results[index].insert(Arc::new(result));
            cache.insert_object(key, result.clone(), size_bytes as u64);
        }
        for result in &mut results {
            result.take_if(|result| result.documents.is_empty());
        }
        Ok(results)
    }

    /// Takes the content of [`PartHeader::list_length_sections`].
    fn from_sections(
        location: PartLocation<'_>,
        header: &PartHeader,
        row_bits: &[u64],
        [packed_rows, packed_remainders]: [&[u8]; 2],
    ) -> Result<Self> {
        let mut columns = vec![ColumnTotals::default(); header.columns.len()];
        let (mut documents, mut window) = (RoaringBitmap::new(), Vec::new());
        let (width, document_count) = (header.get_row_width(), header.document_count);
        let remainders = &header.sections.length_remainders;
        for start in (0..document_count).step_by(WINDOW_LENGTH as usize) {
            location.segment.context.check_cancellation()?;
            for document in start..document_count.min(start + WINDOW_LENGTH) {
                let row = unpack_value(packed_rows, width, document).min(document_count - 1);
                if row_bits[row as usize / 64] & (1 << (row % 64)) == 0 {
                    continue;
                }
                window.push(document);
                let norms = header.norms.find_norms(document);
                let norms = norms.ok_or_else(|| location.create_error())?;
                let lengths = remainders.decode_lengths(packed_remainders, row, norms);
                for (totals, length) in columns.iter_mut().zip(lengths) {
                    totals.row_count += u64::from(length > 0);
                    totals.token_count += u64::from(length);
                }
            }
            documents.extend(window.drain(..));
        }
        Ok(Self { documents, columns })
    }

    pub fn add_statistics(
        &self,
        query: &TextQuery,
        part: &OpenPart<'_>,
        statistics: &mut TextStatistics,
    ) -> Result<()> {
        let create_error = || part.location.create_error();
        statistics
            .add_rows(query, self.documents.len(), &self.columns)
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
                        self.count_common_documents(list, document_count, &mut buffers) as u64;
                }
            });
            result.ok_or_else(create_error)?;
        }
        Ok(())
    }

    /// Iterates over the cheaper of the two sets.
    fn count_common_documents(
        &self,
        list: &DocumentList<'_>,
        document_count: u32,
        (values, matches, scratch): &mut (Vec<u32>, Vec<u32>, Vec<u16>),
    ) -> usize {
        let mut count = 0;
        if u64::from(list.length()) * LOOKUP_COST < self.documents.len() {
            for start in (0..document_count).step_by(WINDOW_LENGTH as usize) {
                let end = document_count.min(start + WINDOW_LENGTH);
                let length = list.decode_range(start..end, values).len();
                let is_deleted = |&&document: &&u32| self.documents.contains(document);
                count += values.iter().take(length).filter(is_deleted).count();
            }
            return count;
        }
        let mut documents = self.documents.iter();
        loop {
            values.clear();
            values.extend(documents.by_ref().take(MATCH_BATCH_LENGTH));
            if values.is_empty() {
                return count;
            }
            let matches = reserve_values(matches, values.len());
            count += run_kernel(
                #[inline(always)]
                || list.match_documents(values, scratch, matches),
            );
        }
    }
}
