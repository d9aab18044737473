//! The terms of a segment that start with one character, with their document frequencies.
//!
//! Prefixes and edits keep the first character, so a query needs only these. The first query merges them
//! from the parts' dictionaries, and later ones find them in the cache.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use stagedex_core::{Result, memory, record_steps};
use stagedex_index::{SearchContext, compute_object_key, get_file_key};

use super::deleted_rows::DeletedDocuments;
use super::open_part::PartLocation;
use super::request::TextSegment;
use super::stored_part::read_prefix_records;
use crate::format::dictionary::visit_prefixed_terms;
use crate::format::frequency_table::add_counts;
use crate::format::part::{FileKind, PartHeader, TextPart};
use crate::format::postings::PayloadReader;

/// Distinct terms in ascending order.
#[derive(Default)]
pub struct Vocabulary {
    bytes: Vec<u8>,
    /// The end of each term in `bytes`.
    ends: Vec<usize>,
    /// For each term, for each column of the index.
    frequencies: Vec<u64>,
    column_count: usize,
}

impl Vocabulary {
    /// The frequencies omit the segment's deleted rows, unless those have term counts.
    pub fn load(
        segment: &TextSegment<'_>,
        initial: char,
        column_count: usize,
        cache: &dyn SearchContext,
    ) -> Result<Arc<Self>> {
        let deleted_rows = segment
            .deleted_rows
            .filter(|it| it.get_term_counts().is_none());
        let files = &segment.segment.files;
        let key = compute_object_key((
            "vocabulary",
            initial,
            files.iter().map(get_file_key).fold(0, u128::wrapping_add),
            deleted_rows.and_then(|rows| rows.compute_key(&(0..=u32::MAX))),
        ));
        if let Some(vocabulary) = segment.context.find_typed_object(key) {
            return Ok(vocabulary);
        }
        let segment = &TextSegment {
            deleted_rows,
            ..*segment
        };
        let file_indexes =
            (0..files.len()).filter(|&index| FileKind::from_file(&files[index]).is_part());
        let parts = file_indexes.map(|file_index| PartLocation {
            segment,
            segment_index: 0,
            file_index,
        });
        let reader = VocabularyReader {
            prefix: initial.to_string(),
            column_count,
            cache,
        };
        let mut vocabulary = reader.read_parts(&Vec::from_iter(parts))?;
        let size_bytes = vocabulary.shrink_to_fit();
        let vocabulary = Arc::new(vocabulary);
        segment
            .context
            .insert_object(key, vocabulary.clone(), size_bytes);
        Ok(vocabulary)
    }

    pub fn term_count(&self) -> usize {
        self.ends.len()
    }

    #[inline]
    pub fn get_term(&self, index: usize) -> &[u8] {
        let start = index
            .checked_sub(1)
            .map_or(0, |previous| self.ends[previous]);
        &self.bytes[start..self.ends[index]]
    }

    /// Returns the term's frequency in each column of the index.
    #[inline]
    pub fn get_frequencies(&self, index: usize) -> &[u64] {
        &self.frequencies[index * self.column_count..][..self.column_count]
    }

    /// Returns the indexes of the terms that start with `prefix`.
    pub fn find_prefix(&self, prefix: &[u8]) -> Range<usize> {
        let start = self.skip_terms(0, |term| term < prefix);
        start..self.skip_terms(start, |term| term.starts_with(prefix))
    }

    /// Returns the first index from `start` whose term is not skipped. No skipped term may follow it.
    pub fn skip_terms(&self, mut start: usize, is_skipped: impl Fn(&[u8]) -> bool) -> usize {
        let is_skipped = |index| index < self.term_count() && is_skipped(self.get_term(index));
        let mut step = 1;
        while is_skipped(start + step - 1) {
            (start, step) = (start + step, step * 2);
        }
        while step > 1 {
            step /= 2;
            start += step * usize::from(is_skipped(start + step - 1));
        }
        start
    }

    /// `term` must be greater than the last term.
    fn add_term(&mut self, term: &[u8], frequencies: &[u64]) -> Result<()> {
        record_steps(term.len() + frequencies.len())?;
        memory::try_reserve(&mut self.bytes, term.len())?;
        memory::try_reserve(&mut self.ends, 1)?;
        memory::try_reserve(&mut self.frequencies, frequencies.len())?;
        self.bytes.extend_from_slice(term);
        self.ends.push(self.bytes.len());
        self.frequencies.extend_from_slice(frequencies);
        self.column_count = frequencies.len();
        Ok(())
    }

    /// Returns the size in bytes.
    fn shrink_to_fit(&mut self) -> u64 {
        self.bytes.shrink_to_fit();
        self.ends.shrink_to_fit();
        self.frequencies.shrink_to_fit();
        (size_of::<Self>()
            + self.bytes.len()
            + size_of_val(&self.ends[..])
            + size_of_val(&self.frequencies[..])) as u64
    }

    fn merge_terms(sources: [Self; 2]) -> Result<Self> {
        let [left, right] = &sources;
        let mut merged = Self {
            bytes: memory::try_allocate(left.bytes.len() + right.bytes.len())?,
            ends: memory::try_allocate(left.ends.len() + right.ends.len())?,
            frequencies: memory::try_allocate(left.frequencies.len() + right.frequencies.len())?,
            column_count: 0,
        };
        let (mut indexes, mut sums) = ([0; 2], Vec::new());
        loop {
            let find_term = |side: usize| {
                (indexes[side] < sources[side].term_count())
                    .then(|| sources[side].get_term(indexes[side]))
            };
            let (term, sides) = match (find_term(0), find_term(1)) {
                (None, None) => return Ok(merged),
                (Some(term), None) => (term, 0..1),
                (None, Some(term)) => (term, 1..2),
                (Some(left), Some(right)) => match left.cmp(right) {
                    Ordering::Less => (left, 0..1),
                    Ordering::Equal => (left, 0..2),
                    Ordering::Greater => (right, 1..2),
                },
            };
            sums.clear();
            for side in sides {
                add_counts(&mut sums, sources[side].get_frequencies(indexes[side]));
                indexes[side] += 1;
            }
            merged.add_term(term, &sums)?;
        }
    }
}

struct VocabularyReader<'a> {
    prefix: String,
    column_count: usize,
    cache: &'a dyn SearchContext,
}

impl VocabularyReader<'_> {
    fn read_parts(&self, parts: &[PartLocation<'_>]) -> Result<Vocabulary> {
        self.cache.check_cancellation()?;
        match parts {
            [] => Ok(Vocabulary::default()),
            &[location] => self.read_part(location),
            _ => {
                let (left, right) = parts.split_at(parts.len() / 2);
                Vocabulary::merge_terms([self.read_parts(left)?, self.read_parts(right)?])
            }
        }
    }

    fn read_part(&self, location: PartLocation<'_>) -> Result<Vocabulary> {
        let (file, prefix) = (location.file(), self.prefix.as_bytes());
        let part: Arc<TextPart> = match location.segment.context.find_open_file(file) {
            Some(part) => part,
            // The terms of format 1 have no order.
            None if FileKind::from_file(file) == FileKind::Format1Part => {
                location.convert_part()?
            }
            None => {
                let (footer, records) = read_prefix_records(location, prefix)?;
                return self.count_terms(location, &footer.header, None, &records);
            }
        };
        self.count_terms(
            location,
            &part.header,
            Some(&part),
            part.dictionary.find_records(prefix),
        )
    }

    fn count_terms(
        &self,
        location: PartLocation<'_>,
        header: &PartHeader,
        loaded: Option<&TextPart>,
        records: &[u8],
    ) -> Result<Vocabulary> {
        let deleted =
            DeletedDocuments::load_all(&[(location, header, loaded)], self.cache)?.remove(0);
        let (mut vocabulary, mut frequencies) = (Vocabulary::default(), vec![0; self.column_count]);
        let (mut reader, mut buffers) = (PayloadReader::default(), Default::default());
        let mut status = Ok(());
        let result = visit_prefixed_terms(records, self.prefix.as_bytes(), |term, payload| {
            frequencies.fill(0);
            reader.read_headers(payload)?;
            for column in &reader.headers {
                *frequencies.get_mut(column.column_index as usize)? =
                    column.document_frequency.into();
            }
            if let Some(deleted) = &deleted {
                reader.visit_postings(payload, header.document_count, |postings| {
                    let count = deleted.count_common_documents(
                        &postings.documents,
                        header.document_count,
                        &mut buffers,
                    );
                    let frequency = &mut frequencies[postings.header.column_index as usize];
                    *frequency = u64::saturating_sub(*frequency, count.into());
                })?;
            }
            status = vocabulary.add_term(term, &frequencies);
            status.as_ref().ok().copied()
        });
        status?;
        result.ok_or_else(|| location.create_error())?;
        vocabulary.shrink_to_fit();
        Ok(vocabulary)
    }
}
