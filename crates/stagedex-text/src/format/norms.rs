//! The order of a part's documents, and their norms: lengths in tantivy's one-byte encoding.
//!
//! Documents are sorted by their norms, so the norms are stored once for each run of equal ones,
//! and a range of documents has a tight bound on its scores.

use std::cmp::Reverse;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tantivy::fieldnorm::FieldNormReader;

use super::bit_packing::{LANE_COUNT, PADDING_BYTES, compute_width};
use super::byte_coding::ByteWriter;
use super::document_list::DocumentList;
use super::list_layout::ListEncoder;
use crate::memory::prefetch_bytes;

/// The documents of a part are divided into at most this many granules of equal length.
pub const GRANULE_COUNT: usize = 1024;

/// A span is this many granules.
pub const SPAN_LENGTH: usize = 32;

/// A search rarely needs the granules of a smaller part, which lacks its rare terms.
const MIN_PREFETCHED_DOCUMENT_COUNT: u32 = 32_768;

/// Further columns would order only runs that are far shorter than a granule.
const MAX_SORT_COLUMN_COUNT: usize = 3;

/// Returns the indexes of the columns, from the most significant sort key to the least.
fn rank_columns(token_counts: &[u64]) -> Vec<usize> {
    let mut columns: Vec<_> = (0..token_counts.len()).collect();
    columns.sort_by_key(|&column| Reverse(token_counts[column]));
    columns
}

/// Returns the row of each document. `row_norms` has a norm for each row and column.
pub fn order_rows(row_norms: &[u8], token_counts: &[u64]) -> Vec<u32> {
    let column_count = token_counts.len();
    let mut rows: Vec<u32> = (0..(row_norms.len() / column_count) as u32).collect();
    let mut sorted = vec![0; rows.len()];
    let columns = rank_columns(token_counts);
    for rank in (0..column_count.min(MAX_SORT_COLUMN_COUNT)).rev() {
        // The direction alternates, so that the longest values of a run are not followed by the shortest.
        let get_norm = |row: u32| {
            let norms = &row_norms[row as usize * column_count..];
            let parity = columns[..rank]
                .iter()
                .fold(0, |parity, &column| parity ^ norms[column])
                & 1;
            usize::from(norms[columns[rank]] ^ parity.wrapping_neg())
        };
        let mut cursors = [0; 256];
        rows.iter().for_each(|&row| cursors[get_norm(row)] += 1);
        cursors
            .iter_mut()
            .fold(0, |start, count| start + std::mem::replace(count, start));
        for &row in &rows {
            let cursor = &mut cursors[get_norm(row)];
            sorted[*cursor] = row;
            *cursor += 1;
        }
        std::mem::swap(&mut rows, &mut sorted);
    }
    rows
}

#[derive(Serialize, Deserialize)]
pub struct NormRuns {
    /// The list of the last document of each run, and padding.
    last_documents: Bytes,
    /// A norm for each run and column.
    norms: Bytes,
}

impl NormRuns {
    /// `rows` is the result of [`order_rows`], and is not empty.
    pub fn encode(row_norms: &[u8], rows: &[u32]) -> Self {
        let column_count = row_norms.len() / rows.len();
        let get_norms = |row: u32| &row_norms[row as usize * column_count..][..column_count];
        let (mut last_documents, mut norms, mut end) = (Vec::new(), Vec::new(), 0);
        for run in rows.chunk_by(|&left, &right| get_norms(left).iter().eq(get_norms(right))) {
            end += run.len() as u32;
            last_documents.push(end - 1);
            norms.extend_from_slice(get_norms(run[0]));
        }
        let (run_count, mut writer) = (last_documents.len(), ByteWriter::default());
        last_documents.extend([0; LANE_COUNT]);
        ListEncoder::new(end).encode_list(&last_documents, run_count, &mut writer);
        writer.write_bytes(&[0; PADDING_BYTES]);
        Self {
            last_documents: writer.into_bytes().into(),
            norms: norms.into(),
        }
    }

    /// Returns `None` unless the runs cover exactly `document_count` documents.
    fn visit_runs(
        &self,
        document_count: u32,
        column_count: usize,
        mut visit: impl FnMut(Range<u32>, &[u8]),
    ) -> Option<()> {
        let run_count = u32::try_from(self.norms.len().checked_div(column_count)?).ok()?;
        let list =
            DocumentList::read_list(&mut &self.last_documents[..], run_count, document_count)?;
        let (mut last_documents, mut first) = (Vec::new(), 0);
        let decoded_count = list
            .decode_range(0..document_count, &mut last_documents)
            .len();
        for (&last, norms) in last_documents[..decoded_count]
            .iter()
            .zip(self.norms.chunks(column_count))
        {
            (first..document_count).contains(&last).then_some(())?;
            visit(first..last + 1, norms);
            first = last + 1;
        }
        (first == document_count).then_some(())
    }
}

pub struct PartNorms {
    runs: NormRuns,
    run_count: u32,
    document_count: u32,
    /// A document shifted right by this is the index of its granule.
    pub granule_shift: u8,
    column_count: usize,
    /// For each column and granule, a lower bound on the lengths above zero.
    min_lengths: Vec<u16>,
    /// For each column and span, the least of `min_lengths` from there to the end of the part.
    suffix_lengths: Vec<[u16; GRANULE_COUNT / SPAN_LENGTH]>,
}

impl PartNorms {
    /// Also returns the number of documents with a token in each column, or `None` if `runs` is invalid.
    pub fn open(
        runs: NormRuns,
        document_count: u32,
        column_count: usize,
    ) -> Option<(Self, Vec<u64>)> {
        let granule_shift = compute_width(document_count.checked_sub(1)? / GRANULE_COUNT as u32);
        let run_count = u32::try_from(runs.norms.len().checked_div(column_count)?).ok()?;
        let granule_count = ((document_count - 1) >> granule_shift) as usize + 1;
        let mut min_lengths = vec![u16::MAX; granule_count * column_count];
        let mut row_counts = vec![0; column_count];
        runs.visit_runs(document_count, column_count, |documents, norms| {
            let (first, last) = (documents.start, documents.end - 1);
            let granules = (first >> granule_shift) as usize..=(last >> granule_shift) as usize;
            for ((column, row_count), &norm) in min_lengths
                .chunks_mut(granule_count)
                .zip(&mut row_counts)
                .zip(norms)
                .filter(|(_, norm)| **norm > 0)
            {
                *row_count += u64::from(last - first + 1);
                let length =
                    u16::try_from(FieldNormReader::id_to_fieldnorm(norm)).unwrap_or(u16::MAX);
                column[granules.clone()]
                    .iter_mut()
                    .for_each(|min| *min = length.min(*min));
            }
        })?;
        let suffix_lengths = min_lengths.chunks(granule_count).map(|column| {
            let (mut lengths, mut min_length) = ([u16::MAX; _], u16::MAX);
            for (span, length) in column.chunks(SPAN_LENGTH).zip(&mut lengths).rev() {
                min_length = span.iter().copied().fold(min_length, u16::min);
                *length = min_length;
            }
            lengths
        });
        let suffix_lengths = suffix_lengths.collect();
        let norms = Self {
            runs,
            run_count,
            document_count,
            granule_shift,
            column_count,
            min_lengths,
            suffix_lengths,
        };
        Some((norms, row_counts))
    }

    pub fn size_bytes(&self) -> u64 {
        (self.runs.last_documents.len()
            + self.runs.norms.len()
            + size_of_val(&self.min_lengths[..])
            + size_of_val(&self.suffix_lengths[..])) as u64
    }

    /// Returns the norm of `document` in each column, or `None` if the runs are invalid.
    #[inline(always)]
    pub fn find_norms(&self, document: u32) -> Option<&[u8]> {
        let list = DocumentList::read_list(
            &mut &self.runs.last_documents[..],
            self.run_count,
            self.document_count,
        )?;
        let (run_index, column_count) =
            (list.locate_document(document).0 as usize, self.column_count);
        self.runs
            .norms
            .get(run_index * column_count..(run_index + 1) * column_count)
    }

    /// Passes the documents of each run and their norms to `visit`. Returns `None` if the runs are invalid.
    pub fn visit_runs(&self, visit: impl FnMut(Range<u32>, &[u8])) -> Option<()> {
        (self.runs).visit_runs(self.document_count, self.column_count, visit)
    }

    /// Returns a lower bound on the lengths above zero of each granule.
    #[inline(always)]
    pub fn get_min_lengths(&self, column_index: usize) -> &[u16] {
        let granule_count = ((self.document_count - 1) >> self.granule_shift) as usize + 1;
        &self.min_lengths[column_index * granule_count..][..granule_count]
    }

    /// Returns a lower bound on the lengths above zero from each span to the end of the part.
    #[inline(always)]
    pub fn get_suffix_lengths(&self, column_index: usize) -> &[u16] {
        &self.suffix_lengths[column_index]
    }

    #[inline(always)]
    pub fn prefetch_min_lengths(&self) {
        let prefetch_lengths = |lengths: &[u16]| {
            prefetch_bytes(bytemuck::cast_slice(lengths), 0, size_of_val(lengths))
        };
        prefetch_lengths(self.suffix_lengths.as_flattened());
        if self.document_count >= MIN_PREFETCHED_DOCUMENT_COUNT {
            prefetch_lengths(&self.min_lengths);
        }
    }
}
