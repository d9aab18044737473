//! Counts the terms of some rows of a segment: from their text if they are few, and otherwise from
//! all lists of their parts. See `journal/text-deleted-rows.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roaring::RoaringBitmap;
use stagedex_core::{
    ErrorKind, FileRef, Fragment, FragmentSlice, IndexKind, Result, RowAddress, Segment,
    record_steps,
};
use stagedex_index::{RowSource, SearchContext};

use super::deleted_rows::{DeletedDocuments, list_part_rows};
use super::document_set::DocumentSet;
use super::term_counts::{Term, TermCounts, reserve_entry};
use crate::build::TextColumn;
use crate::definition::TextDefinition;
use crate::format::part::{FileKind, TextPart, create_postings_error};
use crate::format::postings::PayloadReader;
use crate::tokenizer::find_skip_term;

/// Reading and tokenizing a cached row takes about as long as scanning this many bytes of a part.
const CACHED_ROW_COST: u64 = 16 << 10;

/// Likewise for a row in the store, whose requests have a price too.
const STORED_ROW_COST: u64 = 1 << 20;

/// The capacity that the set of one value's terms keeps for the next value.
const MAX_RETAINED_TERM_COUNT: usize = 1024;

/// Some rows of one fragment.
#[derive(Default)]
pub struct FragmentRows {
    /// `None` if it cannot be read.
    pub fragment: Option<Arc<Fragment>>,
    /// `None` selects all rows.
    pub offsets: Option<RoaringBitmap>,
}

pub struct TermCounter<'a> {
    pub kind: &'a IndexKind,
    pub segment: &'a Segment,
    /// Provides the loaded parts of `segment`.
    pub context: &'a dyn SearchContext,
    /// Both sources yield deleted rows too. This one fails with `NotCached` instead of reading the store.
    pub cached_rows: &'a dyn RowSource,
    pub stored_rows: Option<&'a dyn RowSource>,
    /// The most work of one call, in scanned bytes of parts. Each takes a few nanoseconds.
    pub max_cost: u64,
}

/// A loaded part, and some of its rows in ascending order.
type PartRows<'a> = (&'a FileRef, Arc<TextPart>, Vec<u32>);

impl TermCounter<'_> {
    /// Whether reading `row_count` rows is within `max_cost`.
    pub fn may_count_rows(&self, row_count: u64) -> bool {
        row_count <= self.max_cost / CACHED_ROW_COST
    }

    /// Returns the ordinals of the fragments that the segment has rows of, or `None` if a part is not
    /// loaded.
    pub fn list_ordinals(&self) -> Option<BTreeSet<u32>> {
        let mut ordinals = BTreeSet::new();
        for file in self.iterate_part_files() {
            let part = self.context.find_open_file::<TextPart>(file)?;
            let ranges = part.header.addresses.iterate_ranges();
            ordinals.extend(ranges.map(|(_, address)| address.fragment_id()));
        }
        Some(ordinals)
    }

    fn iterate_part_files(&self) -> impl Iterator<Item = &FileRef> {
        let files = self.segment.files.iter();
        files.filter(|file| FileKind::from_file(file).is_part())
    }

    /// Counts those of `rows`, whose keys are fragment ordinals, that the segment has. Returns `None`
    /// if a part is not loaded, or if the cost exceeds `max_cost`.
    pub fn count_terms(&self, rows: &BTreeMap<u32, FragmentRows>) -> Result<Option<TermCounts>> {
        let (mut scanned_parts, mut readable_parts) = (Vec::new(), Vec::new());
        let no_offsets = RoaringBitmap::new();
        let get_offsets = |ordinal| {
            Ok(rows
                .get(&ordinal)
                .map_or(Some(&no_offsets), |it| it.offsets.as_ref()))
        };
        for file in self.iterate_part_files() {
            let Some(part) = self.context.find_open_file::<TextPart>(file) else {
                return Ok(None);
            };
            let mut fragments = rows.range(part.header.fragment_ordinals.clone()).peekable();
            if fragments.peek().is_none() {
                continue;
            }
            self.context.check_cancellation()?;
            let part_rows = list_part_rows(&part.header, get_offsets)?;
            if part_rows.is_empty() {
                continue;
            }
            // The second test bounds the memory of the rows of `readable_parts`.
            if fragments.any(|(_, rows)| rows.fragment.is_none())
                || part_rows.len() as u64 * CACHED_ROW_COST > part.size_bytes
            {
                let row_set = DocumentSet::from_documents(part.header.document_count, part_rows);
                scanned_parts.push((file, part, row_set));
            } else {
                readable_parts.push((file, part, part_rows));
            }
        }
        let scan_cost = scanned_parts
            .iter()
            .map(|(_, part, _)| part.size_bytes)
            .sum();
        let Some(max_cost) = self.max_cost.checked_sub(scan_cost) else {
            return Ok(None);
        };
        let Some(mut counts) = self.count_readable_rows(&readable_parts, rows, max_cost)? else {
            return Ok(None);
        };
        for (file, part, row_set) in &scanned_parts {
            self.scan_part(file, part, row_set, &mut counts)?;
        }
        Ok(Some(counts))
    }

    /// Uses the cheapest method. All rows are read together, so that they share their round trips.
    fn count_readable_rows(
        &self,
        parts: &[PartRows<'_>],
        rows: &BTreeMap<u32, FragmentRows>,
        max_cost: u64,
    ) -> Result<Option<TermCounts>> {
        let addresses = parts
            .iter()
            .flat_map(|(_, part, rows)| part.header.addresses.iterate_addresses(rows));
        let mut addresses = Vec::from_iter(addresses);
        let row_count = addresses.len() as u64;
        let mut counts = TermCounts::new(self.kind.columns().len());
        if row_count == 0 {
            return Ok(Some(counts));
        }
        if row_count * CACHED_ROW_COST > max_cost {
            return Ok(None);
        }
        addresses.sort_unstable();
        let create_slice = |run: &[RowAddress]| {
            Some(FragmentSlice {
                fragment: rows.get(&run[0].fragment_id())?.fragment.clone()?,
                offsets: run[0].offset()..run[0].offset() + run.len() as u32,
            })
        };
        let runs = addresses.chunk_by(|left, right| left.0 + 1 == right.0);
        let slices = Vec::from_iter(runs.filter_map(create_slice));
        match self.tokenize_rows(self.cached_rows, &slices) {
            Err(error) if error.kind == ErrorKind::NotCached => {}
            result => return result.map(Some),
        }
        let scan_cost: u64 = parts.iter().map(|(_, part, _)| part.size_bytes).sum();
        if let Some(source) = self.stored_rows
            && row_count * STORED_ROW_COST < scan_cost
        {
            return self.tokenize_rows(source, &slices).map(Some);
        }
        if scan_cost > max_cost {
            return Ok(None);
        }
        for (file, part, rows) in parts {
            let row_set =
                DocumentSet::from_documents(part.header.document_count, rows.iter().copied());
            self.scan_part(file, part, &row_set, &mut counts)?;
        }
        Ok(Some(counts))
    }

    fn tokenize_rows(
        &self,
        source: &dyn RowSource,
        slices: &[FragmentSlice],
    ) -> Result<TermCounts> {
        let TextDefinition {
            columns,
            mut tokenizer,
            ..
        } = TextDefinition::parse(self.kind)?;
        let names = Vec::from_iter(columns.iter().map(String::as_str));
        let mut counts = TermCounts::new(names.len());
        let mut terms = foldhash::HashSet::<Term>::default();
        source.scan_rows(slices, &names, &mut |mut batch| {
            // `TextColumn` expects the key first, and ignores it.
            batch.columns.insert(0, batch.columns[0].clone());
            counts.row_count += batch.addresses.len() as u64;
            for (values, column) in TextColumn::list_columns(&batch)
                .iter()
                .zip(&mut counts.columns)
            {
                for row in 0..batch.addresses.len() {
                    self.context.check_cancellation()?;
                    let mut token_count = 0;
                    for string in values.iterate_strings(row) {
                        tokenizer.visit_document_terms(string, &mut |term| {
                            if find_skip_term(term).is_some() {
                                return Ok(());
                            }
                            token_count += 1;
                            record_steps(term.len())?;
                            reserve_entry::<Term>(terms.len(), terms.capacity())?;
                            if terms.insert(Term::from_slice(term)) {
                                column.add_frequency(term, 1)?;
                            }
                            Ok(())
                        })?;
                    }
                    column.totals.add_length(token_count);
                    // Clearing takes time for the capacity, which a long row has raised.
                    terms.clear();
                    terms.shrink_to(MAX_RETAINED_TERM_COUNT);
                }
            }
            Ok(())
        })?;
        Ok(counts)
    }

    fn scan_part(
        &self,
        file: &FileRef,
        part: &TextPart,
        row_set: &DocumentSet,
        counts: &mut TermCounts,
    ) -> Result<()> {
        let sections = [&part.rows[..], &part.length_remainders];
        let documents = DeletedDocuments::from_sections(&part.header, row_set, sections)
            .filter(|documents| documents.columns.len() == counts.columns.len())
            .ok_or_else(|| create_postings_error(file))?;
        counts.row_count += u64::from(documents.document_count);
        for (column, &totals) in counts.columns.iter_mut().zip(&documents.columns) {
            column.totals += totals;
        }
        let (mut reader, mut buffers) = (PayloadReader::default(), Default::default());
        let (document_count, mut status) = (part.header.document_count, Ok(()));
        let result = part.dictionary.visit_terms(|term, payload| {
            if status.is_ok() {
                status = record_steps(payload.length as usize);
            }
            status.as_ref().ok()?;
            reader.visit_postings(payload, document_count, |postings| {
                let list = &postings.documents;
                let count = documents.count_common_documents(list, document_count, &mut buffers);
                if let Some(column) = counts
                    .columns
                    .get_mut(postings.header.column_index as usize)
                    && count > 0
                    && status.is_ok()
                    && find_skip_term(term).is_none()
                {
                    status = column.add_frequency(term, count);
                }
            })
        });
        status?;
        self.context.check_cancellation()?;
        result.ok_or_else(|| create_postings_error(file))
    }
}
