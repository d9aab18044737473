//! Keeps the best hits and the score that a row needs to join them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;
use stagedex_core::{Key, Result, RowAddress, memory};
use stagedex_index::{Hit, StoredKeyColumn, read_stored_keys};

use super::bm25::RowMatches;
use super::boost::RowBoost;
use super::open_part::OpenPart;
use super::request::{TextHit, TextRequest};
use crate::format::part::KeysLocation;

/// Covers the rounding of `f32` scores, so that pruning never drops a row that ties.
const PRUNING_FACTOR: f64 = 1.0 - 2e-6;

/// Under estimated statistics, rows down to this fraction of the last hit's score are kept too.
const ESTIMATE_FACTOR: f32 = 0.98;

/// A search for ten rows rarely accepts more.
const INITIAL_CAPACITY: usize = 96;

/// Bounds the memory of rows that tie.
const MAX_UNKEYED_COUNT: usize = 1 << 16;

/// Rows wait for their addresses, if their parts are not loaded, and for their boosts, until there are
/// this many.
const MAX_PENDING_COUNT: usize = 1 << 14;

/// The memory for resolving one pending document: its copies, and the request and the buffer of its row.
const RESOLUTION_BYTES: u64 = 3 * size_of::<ScoredDocument>() as u64 + 128;

pub struct ScoredDocument {
    /// An index of the current group of parts.
    pub part_index: usize,
    pub document: u32,
    /// It includes `factor`, which is 1 until the boost is known.
    pub score: f32,
    pub factor: f32,
    pub matches: RowMatches,
}

/// What the hits exclude of the rows of one class.
pub struct TieCutoff {
    /// The class's score without a boost.
    score: f32,
    threshold: f32,
    max_key: Option<MaxKey>,
}

/// Excludes the rows with a greater key whose factor, times `scale`, is at most `max_value`.
struct MaxKey {
    key: Key,
    scale: f32,
    max_value: f32,
}

impl TieCutoff {
    /// Whether no row with at most `max_factor` and at least `min_key` can be a hit.
    #[inline]
    pub fn excludes(&self, max_factor: f32, min_key: Option<&Key>) -> bool {
        let keys = self.get_max_key(max_factor).zip(min_key);
        self.score * max_factor < self.threshold || keys.is_some_and(|(max, min)| min > max)
    }

    /// Returns the greatest key that a hit with at most `max_factor` can have, if there is one.
    #[inline]
    pub fn get_max_key(&self, max_factor: f32) -> Option<&Key> {
        let max = self.max_key.as_ref()?;
        (max.scale * max_factor <= max.max_value).then_some(&max.key)
    }
}

/// Keys break ties. They are read late and together, since each is a cache miss or a request, and
/// later rows displace most hits. The parts of a group are either all loaded or all stored.
pub struct HitCollector<'a> {
    limit: usize,
    boost: Option<&'a dyn RowBoost>,
    max_factor: f32,
    pub is_estimated: bool,
    /// Rows with a lower score are not kept.
    threshold: f32,
    /// The highest score of a hit that was removed because there were too many.
    omitted_score: f32,
    /// The rank of the score that sets the threshold.
    hit_count: usize,
    /// The bits of the best `hit_count` scores.
    scores: BinaryHeap<Reverse<u32>>,
    pending: Vec<ScoredDocument>,
    /// The first boosts are computed early, since they give the threshold.
    max_pending_count: usize,
    /// Documents that passed their filter, with their rows.
    unkeyed: Vec<(ScoredDocument, u32)>,
    hits: Vec<TextHit>,
}

impl<'a> HitCollector<'a> {
    /// `hit_count` replaces `limit` under estimated statistics.
    pub fn new(
        request: &TextRequest,
        hit_count: Option<usize>,
        boost: Option<&'a dyn RowBoost>,
    ) -> Self {
        let limit = request.limit;
        Self {
            limit,
            boost,
            max_factor: request.max_factor,
            max_pending_count: boost.map_or(MAX_PENDING_COUNT, |_| limit.min(MAX_PENDING_COUNT)),
            is_estimated: hit_count.is_some(),
            hit_count: hit_count.unwrap_or(limit),
            threshold: request.min_score,
            omitted_score: 0.0,
            scores: BinaryHeap::with_capacity(INITIAL_CAPACITY),
            pending: Vec::new(),
            unkeyed: Vec::with_capacity(INITIAL_CAPACITY),
            hits: Vec::new(),
        }
    }

    /// Returns a score, without its boost, below which a row cannot be in the result.
    #[inline(always)]
    pub fn get_min_score(&self) -> f64 {
        f64::from(self.threshold) * PRUNING_FACTOR / f64::from(self.max_factor)
    }

    /// A document of a loaded part must have passed its filter.
    pub fn offer_document(
        &mut self,
        parts: &[OpenPart<'_>],
        document: ScoredDocument,
    ) -> Result<()> {
        if document.score * self.max_factor < self.threshold {
            return Ok(());
        }
        match parts[document.part_index].loaded {
            Some(part) if self.boost.is_none() => {
                let row = part.get_row(document.document);
                self.accept_document(document, row)?;
            }
            _ => {
                memory::try_reserve(&mut self.pending, 1)?;
                self.pending.push(document);
            }
        }
        if self.pending.len() >= self.max_pending_count {
            self.max_pending_count = MAX_PENDING_COUNT.min(2 * self.max_pending_count);
            self.resolve_documents(parts)?;
        }
        if self.unkeyed.len() >= MAX_UNKEYED_COUNT.max(self.limit) {
            self.read_keys(parts)?;
        }
        Ok(())
    }

    pub fn finish_group(&mut self, parts: &[OpenPart<'_>]) -> Result<()> {
        self.resolve_documents(parts)?;
        self.read_keys(parts)
    }

    /// Returns the cutoff of the class with `matches` and `score`, after all offered documents.
    pub fn find_cutoff(
        &mut self,
        parts: &[OpenPart<'_>],
        matches: &RowMatches,
        score: f32,
    ) -> Result<TieCutoff> {
        self.finish_group(parts)?;
        let hits = self.hits.iter().map(|it| &it.hit);
        let last_hit = hits.max_by(|left, right| left.compare_descending(right));
        let follow_hit = |hit: &Hit, max_value| MaxKey {
            key: hit.key.clone(),
            scale: score,
            max_value,
        };
        let max_key = if self.is_estimated {
            // The merge already allows for further rows with the score of an omitted one.
            let omitting_hit = last_hit.filter(|_| self.omitted_score > 0.0);
            self.find_class_key(matches)
                .or_else(|| omitting_hit.map(|hit| follow_hit(hit, self.omitted_score)))
        } else {
            let last_hit = last_hit.filter(|_| self.hits.len() >= self.limit);
            last_hit.map(|hit| follow_hit(hit, hit.value as f32))
        };
        Ok(TieCutoff {
            score,
            threshold: self.threshold,
            max_key,
        })
    }

    /// Finds the greatest factor that `limit` hits with `matches` share, and the last of their keys.
    fn find_class_key(&self, matches: &RowMatches) -> Option<MaxKey> {
        let mut hits = Vec::from_iter(self.hits.iter().filter(|it| it.matches == *matches));
        hits.sort_unstable_by(|left, right| {
            (right.factor.total_cmp(&left.factor)).then_with(|| left.hit.break_tie(&right.hit))
        });
        let mut groups = hits.chunk_by(|left, right| left.factor == right.factor);
        let last = groups.find_map(|group| group.get(self.limit - 1))?;
        Some(MaxKey {
            key: last.hit.key.clone(),
            scale: 1.0,
            max_value: last.factor,
        })
    }

    /// Returns the hits, and the highest score of an omitted row.
    pub fn into_hits(self) -> (Vec<TextHit>, f32) {
        (self.hits, self.threshold.max(self.omitted_score))
    }

    fn accept_document(&mut self, document: ScoredDocument, row: u32) -> Result<()> {
        // Non-negative floats have the order of their bits.
        self.scores.push(Reverse(document.score.to_bits()));
        if self.scores.len() > self.hit_count {
            self.scores.pop();
        }
        if let Some(worst) = self
            .scores
            .peek()
            .filter(|_| self.scores.len() == self.hit_count)
        {
            let factor = if self.is_estimated {
                ESTIMATE_FACTOR
            } else {
                1.0
            };
            self.threshold = self.threshold.max(f32::from_bits(worst.0) * factor);
        }
        memory::try_reserve(&mut self.unkeyed, 1)?;
        self.unkeyed.push((document, row));
        Ok(())
    }

    /// Filters and boosts the best pending documents, in growing batches, until the threshold excludes the
    /// others.
    fn resolve_documents(&mut self, parts: &[OpenPart<'_>]) -> Result<()> {
        self.pending
            .sort_unstable_by(|left, right| left.score.total_cmp(&right.score));
        let mut batch_length = self.limit.saturating_mul(2).max(32);
        while !self.pending.is_empty() {
            memory::try_grow(self.pending.len().min(batch_length) as u64 * RESOLUTION_BYTES)?;
            let batch = self
                .pending
                .split_off(self.pending.len().saturating_sub(batch_length));
            let mut documents = select_documents(parts, batch)?;
            if let Some(boost) = self.boost {
                let addresses = documents
                    .iter()
                    .map(|(it, row)| get_table_address(&parts[it.part_index], *row));
                let factors = boost.compute_factors(&Vec::from_iter(addresses))?;
                for ((document, _), factor) in documents.iter_mut().zip(factors) {
                    (document.score, document.factor) = (document.score * factor, factor);
                }
            }
            for (document, row) in documents {
                self.accept_document(document, row)?;
            }
            self.pending
                .retain(|document| document.score * self.max_factor >= self.threshold);
            batch_length = batch_length.saturating_mul(16);
        }
        Ok(())
    }

    fn read_keys(&mut self, parts: &[OpenPart<'_>]) -> Result<()> {
        self.unkeyed
            .retain(|(document, _)| document.score >= self.threshold);
        if self.unkeyed.is_empty() {
            return Ok(());
        }
        let keys = self.find_keys(parts)?;
        memory::try_reserve(&mut self.hits, keys.len())?;
        self.hits.extend(
            self.unkeyed
                .drain(..)
                .zip(keys)
                .map(|((document, row), key)| {
                    let part = &parts[document.part_index];
                    TextHit {
                        segment_index: part.location.segment_index,
                        hit: Hit {
                            address: get_table_address(part, row),
                            key,
                            value: document.score.into(),
                        },
                        matches: document.matches,
                        factor: document.factor,
                    }
                }),
        );
        self.truncate_hits();
        Ok(())
    }

    /// Returns the key of each of `unkeyed`.
    fn find_keys(&self, parts: &[OpenPart<'_>]) -> Result<Vec<Key>> {
        let (mut keys, mut stored) = (Vec::new(), Vec::new());
        memory::try_reserve(&mut keys, self.unkeyed.len())?;
        for (document, row) in &self.unkeyed {
            let part = &parts[document.part_index];
            memory::check_growth()?;
            let key = part.find_key(document.document, *row)?;
            if let (None, KeysLocation::Section(section)) = (&key, &part.header.sections.keys) {
                let column = StoredKeyColumn {
                    file: part.location.file().clone(),
                    offset: section.start,
                    row_count: part.header.document_count as usize,
                };
                memory::try_reserve(&mut stored, 1)?;
                stored.push((column, document.document as usize));
            }
            keys.push(key);
        }
        if !stored.is_empty() {
            let rows: Vec<_> = stored.iter().map(|(column, row)| (column, *row)).collect();
            let missing_keys = keys.iter_mut().filter(|key| key.is_none());
            for (key, stored_key) in
                missing_keys.zip(read_stored_keys(&rows, parts[0].location.files())?)
            {
                *key = Some(stored_key);
            }
        }
        Ok(keys.into_iter().flatten().collect())
    }

    fn truncate_hits(&mut self) {
        let mut max_count = self.limit;
        if self.is_estimated && self.hits.len() > self.limit {
            self.remove_dominated_hits();
            max_count = self.limit * 3 + 32;
        }
        if self.hits.len() > max_count {
            self.hits.select_nth_unstable_by(max_count, |left, right| {
                left.hit.compare_descending(&right.hit)
            });
            // A score of zero would mean that no row is omitted.
            self.omitted_score = self
                .omitted_score
                .max(self.hits[max_count].hit.value as f32)
                .max(f32::MIN_POSITIVE);
            self.hits.truncate(max_count);
        }
    }

    /// Rows with the same matches and factor tie under any statistics, so only `limit` of them can be hits.
    fn remove_dominated_hits(&mut self) {
        self.hits.sort_unstable_by(|left, right| {
            left.matches
                .cmp(&right.matches)
                .then(left.factor.total_cmp(&right.factor))
                .then_with(|| left.hit.compare_descending(&right.hit))
        });
        let groups = self
            .hits
            .chunk_by(|left, right| left.matches == right.matches && left.factor == right.factor);
        let ranks: Vec<_> = groups.flat_map(|group| 0..group.len()).collect();
        let mut ranks = ranks.into_iter();
        self.hits
            .retain(|_| ranks.next().is_some_and(|rank| rank < self.limit));
    }
}

fn get_table_address(part: &OpenPart<'_>, row: u32) -> RowAddress {
    let address = part.header.addresses.get_address(row);
    part.location.segment.filter.get_table_address(address)
}

/// Returns those of `documents` that pass their filter, with their rows.
fn select_documents(
    parts: &[OpenPart<'_>],
    documents: Vec<ScoredDocument>,
) -> Result<Vec<(ScoredDocument, u32)>> {
    if parts[0].loaded.is_some() {
        let find_row = |it: ScoredDocument| {
            let row = parts[it.part_index].loaded?.get_row(it.document);
            Some((it, row))
        };
        return Ok(documents.into_iter().filter_map(find_row).collect());
    }
    let requests = documents.iter().map(|document| {
        let part = &parts[document.part_index];
        (
            part.location.file(),
            part.header.find_row_range(document.document),
        )
    });
    let contents = parts[0]
        .location
        .files()
        .read_ranges(&Vec::from_iter(requests))?;
    let select = |(document, content): (ScoredDocument, Bytes)| {
        let OpenPart {
            location, header, ..
        } = parts[document.part_index];
        let row = header.decode_row(document.document, &content);
        let is_selected = location
            .segment
            .filter
            .contains(header.addresses.get_address(row));
        is_selected.then_some((document, row))
    };
    Ok(documents
        .into_iter()
        .zip(contents)
        .filter_map(select)
        .collect())
}
