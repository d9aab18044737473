//! Counts the occurrences of a phrase in documents that have all of its terms.

use std::ops::Range;

use stagedex_core::{Result, memory, record_steps};

use super::clause::ClauseTerm;
use super::open_part::OpenPart;
use crate::format::positions::{PositionBytes, find_position_range};
use crate::format::postings::DocumentRanks;
use crate::memory::{prefetch_offset, reserve_values};
use crate::tokenizer::NGRAM_DISTANCE;

/// Ranges of positions that are at most this far apart are read together.
const MAX_GAP_BYTES: u64 = 4096;

/// The positions of one term in one document.
struct PositionSpan {
    occurrences: Range<u32>,
    offset: u64,
    /// The index of the range that holds it.
    range_index: usize,
}

impl PositionSpan {
    /// Replaces `positions` with those of the span, which is of `term` and lies in `content`.
    #[inline(always)]
    fn decode_positions(
        &self,
        part: &OpenPart<'_>,
        term: &ClauseTerm<'_>,
        content: &PositionBytes,
        positions: &mut Vec<u32>,
    ) -> Result<()> {
        // A damaged count fails below.
        let position_count = self.occurrences.len().min(content.bytes.len() * 8);
        record_steps(position_count)?;
        positions.clear();
        memory::try_reserve(positions, position_count)?;
        let result = content.decode_positions(&term.postings, self.occurrences.clone(), positions);
        result.ok_or_else(|| part.location.create_error())
    }
}

#[derive(Default)]
pub struct PhraseMatcher {
    /// For each remaining document, its index and its range of `starts`.
    candidates: Vec<(usize, Range<usize>)>,
    /// The positions of the first term at which all terms so far match.
    starts: Vec<u32>,
    /// For each candidate.
    spans: Vec<PositionSpan>,
    ranks: Vec<DocumentRanks>,
    ranges: Vec<Range<u64>>,
    positions: Vec<u32>,
}

impl PhraseMatcher {
    /// Returns the size of the buffers that grow with the length of a row.
    pub fn count_buffer_bytes(&self) -> usize {
        size_of::<u32>() * (self.starts.capacity() + self.positions.capacity())
    }

    /// Passes the index of each of `documents`, which ascend, and its frequency to `visit`. The first
    /// two terms exclude most documents, so the positions of later ones are rarely read.
    #[inline(always)]
    pub fn count_matches(
        &mut self,
        part: &OpenPart<'_>,
        terms: &[ClauseTerm<'_>],
        alternatives: &[ClauseTerm<'_>],
        skip_terms: [Option<&ClauseTerm<'_>>; 2],
        documents: &[u32],
        mut visit: impl FnMut(usize, u32),
    ) -> Result<()> {
        let has_document = |term| documents.iter().any(|&it| contains_document(term, it));
        // Only n-grams have skips, and only stems have alternatives.
        if skip_terms.into_iter().flatten().any(has_document) {
            return self.count_matches_with_skips(part, terms, skip_terms, documents, &mut visit);
        }
        self.starts.clear();
        self.candidates.clear();
        self.candidates
            .extend((0..documents.len()).map(|index| (index, 0..0)));
        let groups = alternatives.chunk_by(|left, right| left.position == right.position);
        for group in groups.clone() {
            self.candidates.retain(|&(index, _)| {
                group
                    .iter()
                    .any(|term| contains_document(term, documents[index]))
            });
            if self.candidates.is_empty() {
                return Ok(());
            }
        }
        for (rank, term) in terms.iter().enumerate() {
            let loaded = part.find_positions(term.term_index as usize);
            self.locate_spans(term, documents);
            let contents = if loaded.is_some() {
                Vec::new()
            } else {
                self.read_ranges(part)?
            };
            let get_bytes =
                |span: &PositionSpan| loaded.unwrap_or_else(|| &contents[span.range_index]);
            for span in &self.spans {
                let content = get_bytes(span);
                prefetch_offset(
                    &content.bytes,
                    span.offset.wrapping_sub(content.offset) as usize,
                );
            }
            let distance = i64::from(term.position) - i64::from(terms[0].position);
            for ((index, starts), span) in self.candidates.iter_mut().zip(&self.spans) {
                span.decode_positions(part, term, get_bytes(span), &mut self.positions)?;
                record_steps(starts.len())?;
                if rank == 0 {
                    *starts = self.starts.len()..self.starts.len() + self.positions.len();
                    memory::try_reserve(&mut self.starts, self.positions.len())?;
                    self.starts.extend(&self.positions);
                } else {
                    starts.end = starts.start
                        + retain_starts(
                            &mut self.starts[starts.clone()],
                            &self.positions,
                            distance,
                        );
                }
                if starts.start == starts.end || rank + 1 == terms.len() + alternatives.len() {
                    visit(*index, starts.len() as u32);
                }
            }
            self.candidates.retain(|(_, starts)| !starts.is_empty());
            if self.candidates.is_empty() {
                break;
            }
        }
        if !alternatives.is_empty() {
            for group in groups {
                let distance = i64::from(group[0].position) - i64::from(terms[0].position);
                self.retain_alternative_matches(part, group, distance, documents)?;
            }
            for (index, starts) in &self.candidates {
                visit(*index, starts.len() as u32);
            }
        }
        Ok(())
    }

    /// Like [`Self::count_matches`], but a match may skip the outer symbols of the documents' words.
    /// The distance of a term from the first then varies, so each is matched after its predecessor.
    fn count_matches_with_skips(
        &mut self,
        part: &OpenPart<'_>,
        terms: &[ClauseTerm<'_>],
        skip_terms: [Option<&ClauseTerm<'_>>; 2],
        documents: &[u32],
        visit: &mut dyn FnMut(usize, u32),
    ) -> Result<()> {
        let all_candidates = (0..documents.len()).map(|index| (index, 0..0));
        let mut skips = vec![[Vec::new(), Vec::new()]; documents.len()];
        for (side, term) in skip_terms.into_iter().enumerate() {
            let Some(term) = term else { continue };
            self.candidates = all_candidates.clone().collect();
            self.candidates
                .retain(|&(index, _)| contains_document(term, documents[index]));
            self.visit_positions(part, term, documents, |index, positions| {
                memory::try_reserve(&mut skips[index][side], positions.len())?;
                skips[index][side].extend_from_slice(positions);
                Ok(())
            })?;
        }
        let mut terms = Vec::from_iter(terms);
        terms.sort_by_key(|term| term.position);
        // For each document, the ascending positions of the latest and of the first term of a match.
        let mut matches = vec![Vec::new(); documents.len()];
        self.candidates = all_candidates.collect();
        self.visit_positions(part, terms[0], documents, |index, positions| {
            memory::try_reserve(&mut matches[index], positions.len())?;
            matches[index].extend(positions.iter().map(|&position| (position, position)));
            Ok(())
        })?;
        for [previous, term] in terms.array_windows() {
            let distance = term.position - previous.position;
            self.visit_positions(part, term, documents, |index, positions| {
                matches[index] =
                    extend_matches(&matches[index], positions, distance, &skips[index])?;
                Ok(())
            })?;
            self.candidates
                .retain(|&(index, _)| !matches[index].is_empty());
        }
        for &(index, _) in &self.candidates {
            matches[index].dedup_by_key(|&mut (_, start)| start);
            visit(index, matches[index].len() as u32);
        }
        Ok(())
    }

    /// Passes the index of each candidate, which must have `term`, and its positions to `visit`.
    fn visit_positions(
        &mut self,
        part: &OpenPart<'_>,
        term: &ClauseTerm<'_>,
        documents: &[u32],
        mut visit: impl FnMut(usize, &[u32]) -> Result<()>,
    ) -> Result<()> {
        let loaded = part.find_positions(term.term_index as usize);
        self.locate_spans(term, documents);
        let contents = if loaded.is_some() || self.candidates.is_empty() {
            Vec::new()
        } else {
            self.read_ranges(part)?
        };
        for (&(index, _), span) in self.candidates.iter().zip(&self.spans) {
            let content = loaded.unwrap_or_else(|| &contents[span.range_index]);
            span.decode_positions(part, term, content, &mut self.positions)?;
            visit(index, &self.positions)?;
        }
        Ok(())
    }

    /// Keeps the starts that one of `terms` follows at `distance`, and the candidates that have any.
    fn retain_alternative_matches(
        &mut self,
        part: &OpenPart<'_>,
        terms: &[ClauseTerm<'_>],
        distance: i64,
        documents: &[u32],
    ) -> Result<()> {
        let candidates = std::mem::take(&mut self.candidates);
        // One bit for each of `self.starts`.
        let mut match_bitmap = vec![0u8; self.starts.len().div_ceil(8)];
        let mut term_starts = Vec::new();
        for term in terms {
            self.candidates.clone_from(&candidates);
            self.candidates
                .retain(|&(index, _)| contains_document(term, documents[index]));
            if self.candidates.is_empty() {
                continue;
            }
            let loaded = part.find_positions(term.term_index as usize);
            self.locate_spans(term, documents);
            let contents = if loaded.is_some() {
                Vec::new()
            } else {
                self.read_ranges(part)?
            };
            for ((_, starts), span) in self.candidates.iter().zip(&self.spans) {
                let content = loaded.unwrap_or_else(|| &contents[span.range_index]);
                span.decode_positions(part, term, content, &mut self.positions)?;
                record_steps(starts.len())?;
                term_starts.clear();
                memory::try_reserve(&mut term_starts, starts.len())?;
                self.starts[starts.clone()].clone_into(&mut term_starts);
                let count = retain_starts(&mut term_starts, &self.positions, distance);
                let mut matches = term_starts[..count].iter().peekable();
                for offset in starts.clone() {
                    let is_match = matches.next_if_eq(&&self.starts[offset]).is_some();
                    match_bitmap[offset / 8] |= u8::from(is_match) << (offset % 8);
                }
            }
        }
        self.candidates = candidates;
        for (_, starts) in &mut self.candidates {
            let mut end = starts.start;
            for offset in starts.clone() {
                self.starts[end] = self.starts[offset];
                end += usize::from((match_bitmap[offset / 8] >> (offset % 8)) & 1);
            }
            starts.end = end;
        }
        self.candidates.retain(|(_, starts)| !starts.is_empty());
        Ok(())
    }

    /// Sets `spans` and `ranges` for `term` in the candidates.
    #[inline(always)]
    fn locate_spans(&mut self, term: &ClauseTerm<'_>, documents: &[u32]) {
        self.spans.clear();
        self.ranges.clear();
        let postings = term.postings;
        // Each loop starts the cache misses of the next.
        for &(index, _) in &self.candidates {
            postings.prefetch_ranks(documents[index]);
        }
        let ranks = reserve_values(&mut self.ranks, self.candidates.len());
        for (ranks, &(index, _)) in ranks.iter_mut().zip(&self.candidates) {
            *ranks = postings.find_ranks(documents[index]);
        }
        for &ranks in &*ranks {
            self.spans.push(PositionSpan {
                occurrences: postings.find_occurrences(ranks),
                offset: 0,
                range_index: 0,
            });
        }
        for span in &mut self.spans {
            let range = find_position_range(&postings, &span.occurrences);
            let offset = range.start;
            match self.ranges.last_mut() {
                Some(last) if (last.start..last.end + MAX_GAP_BYTES).contains(&offset) => {
                    last.end = last.end.max(range.end)
                }
                _ => self.ranges.push(range),
            }
            (span.offset, span.range_index) = (offset, self.ranges.len() - 1);
        }
    }

    fn read_ranges(&self, part: &OpenPart<'_>) -> Result<Vec<PositionBytes>> {
        let requests = self
            .ranges
            .iter()
            .map(|range| part.location.request_positions(part.header, range.clone()));
        let contents = part
            .location
            .files()
            .read_ranges(&requests.collect::<Result<Vec<_>>>()?)?;
        let contents = self.ranges.iter().zip(contents);
        Ok(contents
            .map(|(range, bytes)| PositionBytes {
                offset: range.start,
                bytes,
            })
            .collect())
    }
}

fn contains_document(term: &ClauseTerm<'_>, document: u32) -> bool {
    term.postings.documents.locate_document(document).1
}

/// Advances each of `matches` to those of `positions` that follow it at `distance`, directly or after
/// the skips of the leading and the trailing symbols.
fn extend_matches(
    matches: &[(u32, u32)],
    positions: &[u32],
    distance: u32,
    [leading_skips, trailing_skips]: &[Vec<u32>; 2],
) -> Result<Vec<(u32, u32)>> {
    let find_skip_end = |skips: &[u32], position: u32| {
        let (pairs, _) = skips.as_chunks::<2>();
        let index = pairs.binary_search_by_key(&position, |pair| pair[0]).ok()?;
        Some(pairs[index][1])
    };
    let mut extended = Vec::new();
    for &(position, start) in matches {
        record_steps(positions.len().max(1).ilog2() as usize)?;
        memory::try_reserve(&mut extended, 2)?;
        // The phrase omits the trailing symbols exactly if its word ends before them.
        let end = find_skip_end(trailing_skips, position).filter(|_| distance != NGRAM_DISTANCE);
        let expected = end.unwrap_or(position).saturating_add(distance);
        let choices = [Some(expected), find_skip_end(leading_skips, expected)];
        for choice in choices.into_iter().flatten() {
            if positions.binary_search(&choice).is_ok() {
                extended.push((choice, start));
            }
        }
    }
    // Two starts in one word are one match once they reach the same position.
    extended.sort_unstable();
    extended.dedup_by_key(|&mut (position, _)| position);
    Ok(extended)
}

/// Moves those of `starts` that one of `positions` follows at `distance` to the front, and returns
/// their count. Both ascend.
#[inline(always)]
fn retain_starts(starts: &mut [u32], positions: &[u32], distance: i64) -> usize {
    let mut remaining = positions
        .iter()
        .map(|&position| i64::from(position))
        .peekable();
    let mut count = 0;
    for index in 0..starts.len() {
        let expected = i64::from(starts[index]) + distance;
        while remaining.next_if(|&position| position < expected).is_some() {}
        starts[count] = starts[index];
        count += usize::from(remaining.next_if_eq(&expected).is_some());
    }
    count
}
