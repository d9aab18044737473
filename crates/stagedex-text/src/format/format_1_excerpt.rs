//! Reads and converts only the lists of some terms from a part of format 1 that is not loaded.

use std::ops::Range;

use bytes::Bytes;
use stagedex_core::{FileRef, FileSource, Result, copy_aligned, split_by_bytes};
use stagedex_index::{
    KeyColumn, KeyColumnBuilder, SearchContext, compute_object_key, get_file_key,
    read_until_complete,
};
use twox_hash::XxHash3_64;

use super::addresses::AddressMap;
use super::bit_packing::PADDING_BYTES;
use super::byte_coding::read_term;
use super::column_totals::ColumnTotals;
use super::container::{FORMAT_1_MAGIC, Section, read_footers};
use super::format_1::{Footer, StoredList, compute_offset_mask, encode_part, visit_postings};
use super::loading::open_content;
use super::part::{TextPart, create_postings_error};

const SLOT_BYTES: usize = size_of::<u32>();
/// Half of the slots are empty, so a probe of more than 128 almost never occurs.
const SLOT_WINDOW_BYTES: u64 = 128 * SLOT_BYTES as u64;
/// No length of a list is stored, so its read grows until it is complete.
const FIRST_LIST_BYTES: u64 = 16 << 10;
const LIST_GROWTH: u64 = 4;
/// A read is rounded to blocks, and may include the gap to the next one.
const BUFFER_OVERHEAD_BYTES: u64 = 384 << 10;
/// The most bytes that a pass over all lists of a column holds, beyond one list.
const MAX_PASS_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy)]
pub struct Lookup {
    pub term_index: usize,
    pub column_index: usize,
}

pub struct Excerpt<'a> {
    file: &'a FileRef,
    files: &'a dyn FileSource,
    footer: Footer,
    /// In order of term, then column. Each content starts with its term.
    lists: Vec<(Lookup, Bytes)>,
}

impl<'a> Excerpt<'a> {
    /// `terms` and `column_indexes` ascend.
    pub fn read(
        file: &'a FileRef,
        files: &'a dyn FileSource,
        terms: &[String],
        column_indexes: &[usize],
    ) -> Result<Self> {
        let footer: Footer = read_footers(&[file], FORMAT_1_MAGIC, files)?.remove(0);
        if !footer.addresses.is_valid() || column_indexes.last() >= Some(&footer.columns.len()) {
            return Err(create_postings_error(file));
        }
        for column in &footer.columns {
            file.check_range(&column.dictionary)?;
            file.check_range(&column.lists)?;
        }
        let mut excerpt = Self {
            file,
            files,
            footer,
            lists: Vec::new(),
        };
        let lookups = (0..terms.len()).flat_map(|term_index| {
            column_indexes.iter().map(move |&column_index| Lookup {
                term_index,
                column_index,
            })
        });
        let candidates = excerpt.probe_dictionaries(terms, &Vec::from_iter(lookups))?;
        excerpt.lists = excerpt.read_lists(terms, &candidates)?;
        Ok(excerpt)
    }

    /// Returns the offset in the file of each list whose term has the hash of one of `lookups`.
    fn probe_dictionaries(
        &self,
        terms: &[String],
        lookups: &[Lookup],
    ) -> Result<Vec<(Lookup, u64)>> {
        let (mut probes, mut requests) = (Vec::new(), Vec::new());
        for &lookup in lookups {
            let term = terms[lookup.term_index].as_bytes();
            let hash = XxHash3_64::oneshot_with_seed(self.footer.hash_seed, term);
            let Range { start, end } = self.footer.columns[lookup.column_index].dictionary;
            let slot_count = (end - start) / SLOT_BYTES as u64;
            if slot_count > 0 {
                let first = start + (((hash >> 32) * slot_count) >> 32) * SLOT_BYTES as u64;
                probes.push((lookup, hash as u32, first));
                requests.push((self.file, first..end.min(first + SLOT_WINDOW_BYTES)));
            }
        }
        let windows = read_until_complete(self.files, &mut requests, |index, _, window| {
            let column = &self.footer.columns[probes[index].0.column_index];
            let has_empty_slot = window.as_chunks().0.contains(&[0; SLOT_BYTES]);
            (!has_empty_slot).then(|| column.dictionary.clone())
        })?;
        let mut candidates = Vec::new();
        for ((&(lookup, hash, first), (_, range)), window) in
            probes.iter().zip(requests).zip(windows)
        {
            let section = &self.footer.columns[lookup.column_index].lists;
            let offset_mask = compute_offset_mask(section);
            let (earlier, later) = window.split_at((first - range.start) as usize);
            let slots = later.as_chunks().0.iter().chain(earlier.as_chunks().0);
            for slot in slots
                .map(|&it| u32::from_le_bytes(it))
                .take_while(|&it| it != 0)
            {
                if (slot ^ hash) & !offset_mask == 0 {
                    let offset = section.start + u64::from((slot & offset_mask).wrapping_sub(1));
                    if offset >= section.end {
                        return Err(create_postings_error(self.file));
                    }
                    candidates.push((lookup, offset));
                }
            }
        }
        Ok(candidates)
    }

    /// Returns the content of those of `candidates` that have their lookup's term.
    fn read_lists(
        &self,
        terms: &[String],
        candidates: &[(Lookup, u64)],
    ) -> Result<Vec<(Lookup, Bytes)>> {
        let get_range = |&(lookup, start): &(Lookup, u64), length: u64| -> Section {
            start
                ..self.footer.columns[lookup.column_index]
                    .lists
                    .end
                    .min(start + length)
        };
        let create_request = |candidate| (self.file, get_range(candidate, FIRST_LIST_BYTES));
        let mut requests: Vec<_> = candidates.iter().map(create_request).collect();
        let has_term = |lookup: Lookup, mut content: &[u8]| {
            read_term(&mut content) == Some(terms[lookup.term_index].as_bytes())
        };
        let contents = read_until_complete(self.files, &mut requests, |index, _, content| {
            let lookup = candidates[index].0;
            has_term(lookup, content).then_some(())?;
            // A packed value is read correctly only if padding follows it.
            let remaining_bytes = visit_postings(
                &self.parse_list(lookup.column_index, content)?,
                |_| Some(()),
            );
            let is_complete = remaining_bytes.is_some_and(|bytes| bytes >= PADDING_BYTES);
            (!is_complete)
                .then(|| get_range(&candidates[index], LIST_GROWTH * content.len() as u64))
        })?;
        let lists = candidates.iter().map(|it| it.0).zip(contents);
        Ok(lists
            .filter(|(lookup, content)| has_term(*lookup, content))
            .collect())
    }

    fn parse_list<'b>(&self, column_index: usize, mut content: &'b [u8]) -> Option<StoredList<'b>> {
        Some(StoredList {
            term: read_term(&mut content)?,
            column_index,
            has_positions: self.footer.has_positions,
            content,
        })
    }

    /// Includes the parts of the read buffers that the lists keep allocated.
    pub fn estimate_memory_bytes(&self) -> u64 {
        let lengths = self.lists.iter().map(|(_, content)| content.len() as u64);
        lengths.map(|length| length + BUFFER_OVERHEAD_BYTES).sum()
    }

    /// Returns the number of rows of the whole part.
    pub fn get_row_count(&self) -> u32 {
        self.footer.addresses.row_count()
    }

    /// Returns the totals of each column of the whole part. Only those of `column_indexes` have a
    /// `row_count`, which the format does not store. It is counted once, and kept in `cache`.
    pub fn load_totals(
        &self,
        column_indexes: &[usize],
        cache: &dyn SearchContext,
    ) -> Result<Vec<ColumnTotals>> {
        let mut row_counts = vec![0; self.footer.columns.len()];
        for &index in column_indexes {
            let key = compute_object_key(("rows with tokens", get_file_key(self.file), index));
            row_counts[index] = *cache.get_typed_object(key, |files| {
                let row_count = self.count_rows_with_tokens(index, files, cache)?;
                Ok((row_count, size_of_val(&row_count) as u64))
            })?;
        }
        let token_counts = self.footer.list_token_counts();
        Ok(ColumnTotals::from_counts(&row_counts, &token_counts))
    }

    /// Reads the lists of a column until every row has occurred, or all of them.
    fn count_rows_with_tokens(
        &self,
        column_index: usize,
        files: &dyn FileSource,
        context: &dyn SearchContext,
    ) -> Result<u64> {
        let column = &self.footer.columns[column_index];
        let read_range = |range| {
            files
                .read_ranges(&[(self.file, range)])
                .map(|mut it| it.remove(0))
        };
        let (dictionary, section) = (read_range(column.dictionary.clone())?, &column.lists);
        let offsets = column.iterate_list_offsets(&dictionary);
        let offsets = offsets.map(|offset| section.end.min(section.start + u64::from(offset)));
        let mut offsets: Vec<_> = offsets.chain([section.end]).collect();
        offsets.sort_unstable();
        let ranges = Vec::from_iter(offsets.array_windows().map(|&[start, end]| start..end));
        let (mut has_tokens, mut row_count) = (vec![false; self.get_row_count() as usize], 0);
        for ranges in split_by_bytes(&ranges, MAX_PASS_BYTES, |range| range.end - range.start) {
            context.check_cancellation()?;
            let (start, end) = (ranges[0].start, ranges[ranges.len() - 1].end);
            let content = read_range(start..section.end.min(end + PADDING_BYTES as u64))?;
            let result = ranges.iter().try_for_each(|range| {
                let content = &content[(range.start - start) as usize..];
                let list = self.parse_list(column_index, content)?;
                let result = visit_postings(&list, |posting| {
                    let has_token = has_tokens.get_mut(posting.row as usize)?;
                    row_count += u64::from(!std::mem::replace(has_token, true));
                    Some(())
                });
                result.map(drop)
            });
            result.ok_or_else(|| create_postings_error(self.file))?;
            if row_count == has_tokens.len() as u64 {
                break;
            }
        }
        Ok(row_count)
    }

    /// Returns the number of rows of each list, or `None` if one is invalid.
    pub fn list_document_frequencies(&self) -> Option<Vec<(Lookup, u64)>> {
        let count_rows = |&(lookup, ref content): &(Lookup, Bytes)| {
            let mut row_count = 0;
            visit_postings(&self.parse_list(lookup.column_index, content)?, |_| {
                row_count += 1;
                Some(())
            })?;
            Some((lookup, row_count))
        };
        self.lists.iter().map(count_rows).collect()
    }

    /// Returns a part of only the rows that are in a list, or `None` if there is no such row.
    pub fn convert_lists(&self) -> Result<Option<TextPart>> {
        if self.lists.is_empty() {
            return Ok(None);
        }
        let create_error = || create_postings_error(self.file);
        let lists = self
            .lists
            .iter()
            .map(|(lookup, content)| self.parse_list(lookup.column_index, content));
        let mut lists: Vec<_> = lists.collect::<Option<_>>().ok_or_else(create_error)?;
        // A query with alternatives may repeat a term.
        lists.sort_by_key(|list| (list.term, list.column_index));
        lists.dedup_by_key(|list| (list.term, list.column_index));
        let (rows, row_norms) = self.collect_rows(&lists).ok_or_else(create_error)?;
        self.file.check_range(&self.footer.keys)?;
        let content = self
            .files
            .read_ranges(&[(self.file, self.footer.keys.clone())])?
            .remove(0);
        let all_keys = KeyColumn::open(content).ok();
        let all_keys =
            all_keys.filter(|it| it.row_count() == self.footer.addresses.row_count() as usize);
        let all_keys = all_keys.ok_or_else(create_error)?;
        let (mut addresses, mut keys) = (AddressMap::default(), KeyColumnBuilder::default());
        for &row in &rows {
            addresses.push_address(self.footer.addresses.get_address(row));
            keys.push_from_column(&all_keys, row as usize);
        }
        let chunks = encode_part(
            self.file,
            &lists,
            (addresses, keys.build(), row_norms),
            self.footer.list_token_counts(),
            self.lists.iter().map(|list| list.1.len()).sum(),
            |row| rows.partition_point(|&other| other < row),
        )?;
        open_content(self.file, copy_aligned(&chunks)).map(Some)
    }

    /// Returns the ascending rows of `lists`, and a norm for each of those and each column. It is
    /// zero in a column without a posting, where no score needs it.
    fn collect_rows(&self, lists: &[StoredList<'_>]) -> Option<(Vec<u32>, Vec<u8>)> {
        let mut postings = Vec::new();
        for list in lists {
            visit_postings(list, |posting| {
                postings.push((posting.row, list.column_index as u32, posting.norm));
                (posting.row < self.footer.addresses.row_count()).then_some(())
            })?;
        }
        postings.sort_by_key(|posting| posting.0);
        let (mut rows, mut norms) = (Vec::new(), Vec::new());
        for row_postings in postings.chunk_by(|left, right| left.0 == right.0) {
            let start = norms.len();
            rows.push(row_postings[0].0);
            norms.resize(start + self.footer.columns.len(), 0);
            for &(_, column_index, norm) in row_postings {
                norms[start + column_index as usize] = norm;
            }
        }
        Some((rows, norms))
    }
}
