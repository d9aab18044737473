//! Opens the parts of some segments for one query, and collects their statistics.

use std::sync::{Arc, OnceLock};

use stagedex_core::{Result, split_by_bytes};
use stagedex_index::SearchContext;

use super::deleted_rows::DeletedDocuments;
use super::open_part::{OpenPart, PartLocation};
use super::query::TextQuery;
use super::request::TextSegment;
use super::statistics::TextStatistics;
use super::stored_part::StoredPart;
use crate::format::dictionary::find_payloads;
use crate::format::format_1_excerpt::Excerpt;
use crate::format::part::{FileKind, PartHeader, TextPart};
use crate::format::postings::PayloadReader;
use crate::format::term_group::Payload;

/// The most bytes of parts that are not loaded that a search holds at once.
const MAX_EXCERPT_BYTES: u64 = 32 << 20;

type LoadedPart<'a> = (PartLocation<'a>, Arc<TextPart>);

/// Returns the payload of each term of `query` in each of `parts`.
fn find_loaded_payloads<'a>(
    parts: &'a [LoadedPart<'_>],
    query: &TextQuery,
) -> Vec<Option<Payload<'a>>> {
    find_payloads(parts.iter().map(|(_, part)| &part.dictionary), &query.terms)
}

fn open_loaded_parts<'a>(
    parts: &'a [LoadedPart<'a>],
    payloads: &'a [Option<Payload<'a>>],
    query: &TextQuery,
) -> Vec<OpenPart<'a>> {
    let parts = parts.iter().zip(payloads.chunks(query.terms.len()));
    let parts = parts.map(|((location, part), payloads)| OpenPart {
        location: *location,
        header: &part.header,
        loaded: Some(part),
        is_excerpt: false,
        payloads,
        term_positions: &[],
    });
    parts.collect()
}

/// The parts of a search, by the way in which they are read.
pub struct PartSet<'a> {
    query: &'a TextQuery,
    segments: &'a [TextSegment<'a>],
    loaded: Vec<LoadedPart<'a>>,
    /// Parts of format 1 that are not loaded.
    unconverted: Vec<PartLocation<'a>>,
    /// What the counts have read of the first of those, up to [`MAX_EXCERPT_BYTES`].
    counted_excerpts: OnceLock<Vec<Excerpt<'a>>>,
    stored: Vec<StoredPart<'a>>,
}

impl<'a> PartSet<'a> {
    pub fn open(query: &'a TextQuery, segments: &'a [TextSegment<'a>]) -> Result<Self> {
        let file_counts = segments.iter().map(|segment| segment.segment.files.len());
        let mut loaded = Vec::with_capacity(file_counts.sum());
        let (mut unconverted, mut unloaded) = (Vec::new(), Vec::new());
        for (segment_index, segment) in segments.iter().enumerate() {
            for (file_index, file) in segment.segment.files.iter().enumerate() {
                let (location, kind) = (
                    PartLocation {
                        segment,
                        segment_index,
                        file_index,
                    },
                    FileKind::from_file(file),
                );
                if !kind.is_part() {
                    continue;
                }
                match segment.context.find_open_file(file) {
                    Some(part) => loaded.push((location, part)),
                    None if kind == FileKind::Format1Part => unconverted.push(location),
                    None => unloaded.push(location),
                }
            }
        }
        let mut stored = Vec::new();
        for locations in unloaded.chunk_by(PartLocation::shares_context) {
            for group in split_by_bytes(locations, MAX_EXCERPT_BYTES, |_| {
                StoredPart::estimate_lookup_bytes(query)
            }) {
                stored.extend(StoredPart::locate_terms(group, query)?);
            }
        }
        Ok(Self {
            query,
            segments,
            loaded,
            unconverted,
            counted_excerpts: OnceLock::new(),
            stored,
        })
    }

    pub fn find_loaded_payloads(&self) -> Vec<Option<Payload<'_>>> {
        find_loaded_payloads(&self.loaded, self.query)
    }

    /// Takes the result of [`Self::find_loaded_payloads`].
    pub fn open_loaded_parts<'b>(
        &'b self,
        payloads: &'b [Option<Payload<'b>>],
    ) -> Vec<OpenPart<'b>> {
        open_loaded_parts(&self.loaded, payloads, self.query)
    }

    /// Passes `loaded_parts` to `visit`, and then groups of the other parts.
    pub fn visit_parts(
        &self,
        loaded_parts: &[OpenPart<'_>],
        mut visit: impl FnMut(&[OpenPart<'_>]) -> Result<()>,
    ) -> Result<()> {
        visit(loaded_parts)?;
        self.visit_converted_parts(&mut visit)?;
        self.visit_stored_parts(&Vec::from_iter(&self.stored), visit)
    }

    /// Passes each part to `visit`, none as an excerpt. It converts one whole part of format 1 at a time.
    pub fn visit_whole_parts(
        &self,
        mut visit: impl FnMut(&OpenPart<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut visit_loaded = |parts: &[LoadedPart<'_>]| {
            let payloads = find_loaded_payloads(parts, self.query);
            let parts = open_loaded_parts(parts, &payloads, self.query);
            parts.iter().try_for_each(&mut visit)
        };
        visit_loaded(&self.loaded)?;
        for &location in &self.unconverted {
            visit_loaded(&[(location, location.convert_part()?)])?;
        }
        self.visit_stored_parts(&Vec::from_iter(&self.stored), |parts| {
            parts.iter().try_for_each(&mut visit)
        })
    }

    /// Returns the statistics of the live rows of the counted segments, and those of all segments.
    pub fn collect_statistics(
        &self,
        loaded_parts: &[OpenPart<'_>],
        cache: &dyn SearchContext,
    ) -> Result<[TextStatistics; 2]> {
        let [mut counts, mut statistics] = self.count_terms(loaded_parts)?;
        counts -= &self.count_deleted_terms(loaded_parts, cache)?;
        statistics += &counts;
        Ok([counts, statistics])
    }

    /// Returns the statistics of the counted segments, and those of the others.
    fn count_terms(&self, loaded_parts: &[OpenPart<'_>]) -> Result<[TextStatistics; 2]> {
        let (query, mut reader) = (self.query, PayloadReader::default());
        let mut sums = [TextStatistics::new(query), TextStatistics::new(query)];
        let mut add_part =
            |location: PartLocation<'_>, header: &PartHeader, payloads: &[Option<Payload<'_>>]| {
                let sum = &mut sums[usize::from(!location.segment.is_counted)];
                sum.add_rows(query, header.document_count.into(), &header.columns)
                    .and_then(|()| sum.add_terms(query, payloads, &mut reader))
                    .ok_or_else(|| location.create_error())
            };
        for part in &self.stored {
            add_part(
                part.location,
                &part.footer.header,
                &part.list_headers(query),
            )?;
        }
        for part in loaded_parts {
            add_part(part.location, part.header, part.payloads)?;
        }
        let (mut excerpts, mut excerpt_bytes) = (Vec::new(), 0);
        for &location in &self.unconverted {
            let sum = &mut sums[usize::from(!location.segment.is_counted)];
            let excerpt = self.read_excerpt(location)?;
            let columns = excerpt.load_totals(&query.columns, location.segment.context)?;
            sum.add_excerpt(query, &excerpt, &columns)
                .ok_or_else(|| location.create_error())?;
            excerpt_bytes += excerpt.estimate_memory_bytes();
            if excerpt_bytes <= MAX_EXCERPT_BYTES {
                excerpts.push(excerpt);
            }
        }
        self.counted_excerpts.get_or_init(|| excerpts);
        Ok(sums)
    }

    /// Returns the statistics of the segments' `deleted_rows`.
    fn count_deleted_terms(
        &self,
        loaded_parts: &[OpenPart<'_>],
        cache: &dyn SearchContext,
    ) -> Result<TextStatistics> {
        let (query, mut sum) = (self.query, TextStatistics::new(self.query));
        for segment in self.segments {
            for counts in segment.get_deleted_terms().unwrap_or_default() {
                sum.add_counts(query, counts);
            }
        }
        let lacks_counts =
            |location: &PartLocation<'_>| location.segment.get_deleted_terms().is_none();
        for part in loaded_parts
            .iter()
            .filter(|part| lacks_counts(&part.location))
        {
            let source = (part.location, part.header, part.loaded);
            if let [Some(documents)] = &DeletedDocuments::load_all(&[source], cache)?[..] {
                documents.add_statistics(query, part, &mut sum)?;
            }
        }
        let count_bytes = |part: &&StoredPart<'_>| {
            let sections = part.footer.header.list_length_sections();
            sections.iter().map(|range| range.end - range.start).sum()
        };
        let stored = Vec::from_iter(
            self.stored
                .iter()
                .filter(|part| lacks_counts(&part.location)),
        );
        let groups = stored.chunk_by(|left, right| left.location.shares_context(&right.location));
        for group in groups.flat_map(|parts| split_by_bytes(parts, MAX_EXCERPT_BYTES, count_bytes))
        {
            let sources = group
                .iter()
                .map(|part| (part.location, &part.footer.header, None));
            let documents = DeletedDocuments::load_all(&Vec::from_iter(sources), cache)?;
            let parts = group.iter().zip(&documents);
            let parts = parts.filter_map(|(&part, documents)| documents.is_some().then_some(part));
            let mut documents = documents.iter().flatten();
            self.visit_stored_parts(&Vec::from_iter(parts), |parts| {
                let mut pairs = parts.iter().zip(&mut documents);
                pairs.try_for_each(|(part, documents)| {
                    documents.add_statistics(query, part, &mut sum)
                })
            })?;
        }
        Ok(sum)
    }

    fn read_excerpt(&self, location: PartLocation<'a>) -> Result<Excerpt<'a>> {
        location.segment.context.check_cancellation()?;
        let (terms, columns) = (&self.query.terms, &self.query.columns);
        Excerpt::read(location.file(), location.files(), terms, columns)
    }

    /// Converts one part's lists at a time, so that a table larger than memory can be searched.
    fn visit_converted_parts(
        &self,
        mut visit: impl FnMut(&[OpenPart<'_>]) -> Result<()>,
    ) -> Result<()> {
        for (index, &location) in self.unconverted.iter().enumerate() {
            location.segment.context.check_cancellation()?;
            let part = match self.counted_excerpts.get().and_then(|it| it.get(index)) {
                Some(excerpt) => excerpt.convert_lists()?,
                None => self.read_excerpt(location)?.convert_lists()?,
            };
            let Some(part) = part else {
                continue;
            };
            let parts = [(location, Arc::new(part))];
            let payloads = find_loaded_payloads(&parts, self.query);
            visit(&[OpenPart {
                is_excerpt: true,
                ..open_loaded_parts(&parts, &payloads, self.query)[0]
            }])?;
        }
        Ok(())
    }

    fn visit_stored_parts(
        &self,
        parts: &[&StoredPart<'a>],
        mut visit: impl FnMut(&[OpenPart<'_>]) -> Result<()>,
    ) -> Result<()> {
        let groups = parts.chunk_by(|left, right| left.location.shares_context(&right.location));
        for parts in groups.flat_map(|parts| {
            split_by_bytes(parts, MAX_EXCERPT_BYTES, |part| {
                part.compute_excerpt_bytes()
            })
        }) {
            let excerpts = StoredPart::read_excerpts(parts, self.query)?;
            let payloads = parts.iter().zip(&excerpts).flat_map(|(part, excerpt)| {
                part.list_payloads(self.query, excerpt.payloads.iter().map(AsRef::as_ref))
            });
            let payloads: Vec<_> = payloads.collect();
            let parts = parts
                .iter()
                .zip(&excerpts)
                .zip(payloads.chunks(self.query.terms.len()));
            let parts = parts.map(|((part, excerpt), payloads)| OpenPart {
                location: part.location,
                header: &part.footer.header,
                loaded: None,
                is_excerpt: false,
                payloads,
                term_positions: &excerpt.positions,
            });
            visit(&parts.collect::<Vec<_>>())?;
        }
        Ok(())
    }
}
