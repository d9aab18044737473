//! Searches the documents of one class in order of their keys, until the hits exclude the others.

use stagedex_core::{Key, Result};

use super::bm25::RowMatches;
use super::clause::PartClauses;
use super::collector::TieCutoff;
use super::document_set::DocumentSet;
use super::key_blocks::KeyBlocks;
use super::open_part::OpenPart;
use super::part_search::PartSearch;
use crate::format::part::{KeysLocation, TextPart};

/// Bounds the memory of the documents whose keys are compared at once, unless the limit is greater.
const MAX_PENDING_COUNT: usize = 1 << 16;

/// Cancellation is checked once for this many blocks.
const CHECK_INTERVAL: usize = 32;

struct TiedDocument {
    /// At least its boost.
    max_factor: f32,
    key: Key,
    document: u32,
}

/// A class, and what the hits so far exclude of it.
struct ClassState<'a> {
    matches: &'a RowMatches,
    score: f32,
    cutoff: TieCutoff,
    pending: Vec<TiedDocument>,
}

impl PartSearch<'_> {
    /// Offers those of `documents` that may be hits to the collector. They are of the class with `matches`.
    pub(super) fn search_class(
        &mut self,
        (parts, part_index): (&[OpenPart<'_>], usize),
        clauses: &PartClauses<'_>,
        matches: &RowMatches,
        documents: &DocumentSet,
    ) -> Result<()> {
        let part = &parts[part_index];
        let loaded = part.loaded.ok_or_else(|| part.location.create_error())?;
        let score = self.weights.score_row(matches.iter().copied());
        let mut class = ClassState {
            matches,
            score,
            cutoff: self.collector.find_cutoff(parts, matches, score)?,
            pending: Vec::new(),
        };
        let (limit, max_factor) = (self.request.limit, self.request.max_factor);
        let min_key = match &part.header.sections.keys {
            KeysLocation::Consecutive(first_keys) => first_keys.iter().min(),
            KeysLocation::Section(_) => None,
        };
        if class.cutoff.excludes(max_factor, min_key) {
            return Ok(());
        }
        let blocks = KeyBlocks::load(part, loaded, documents.count_documents())?;
        let (mut max_pending_count, mut block_documents) = (limit, Vec::new());
        let blocks = KeyBlocks::iterate_blocks(blocks.as_deref(), documents.capacity());
        for (index, (min_key, block)) in blocks.enumerate() {
            if index.is_multiple_of(CHECK_INTERVAL) {
                self.context.check_cancellation()?;
            }
            if class.cutoff.excludes(max_factor, min_key) {
                break;
            }
            block_documents.clear();
            documents.append_documents(block, &mut block_documents);
            if let Some((keys, max_key)) = loaded
                .keys
                .as_ref()
                .zip(class.cutoff.get_max_key(max_factor))
            {
                keys.retain_rows_up_to(&mut block_documents, max_key);
            }
            if block_documents.is_empty() {
                continue;
            }
            self.add_pending(part, loaded, &block_documents, &mut class)?;
            if class.pending.len() >= max_pending_count {
                self.score_pending((parts, part_index), clauses, &mut class)?;
                // Otherwise all documents would be scored if the blocks have no order and keys descend.
                max_pending_count = (2 * max_pending_count).min(MAX_PENDING_COUNT.max(limit));
            }
        }
        self.score_pending((parts, part_index), clauses, &mut class)
    }

    fn add_pending(
        &mut self,
        part: &OpenPart<'_>,
        loaded: &TextPart,
        documents: &[u32],
        class: &mut ClassState<'_>,
    ) -> Result<()> {
        let factors = self.bound_factors(part, loaded, documents.iter().copied())?;
        for (index, &document) in documents.iter().enumerate() {
            let max_factor = factors.get(index).copied().unwrap_or(1.0);
            if class.cutoff.excludes(max_factor, None) {
                continue;
            }
            let key = part.find_key(document, loaded.get_row(document))?;
            let key = key.ok_or_else(|| part.location.create_error())?;
            if !class.cutoff.excludes(max_factor, Some(&key)) && !self.is_scored(document) {
                class.pending.push(TiedDocument {
                    max_factor,
                    key,
                    document,
                });
            }
        }
        Ok(())
    }

    /// Scores the best pending documents, in growing batches, until the hits exclude the others.
    fn score_pending(
        &mut self,
        (parts, part_index): (&[OpenPart<'_>], usize),
        clauses: &PartClauses<'_>,
        class: &mut ClassState<'_>,
    ) -> Result<()> {
        let mut batch_length = self.request.limit;
        while !class.pending.is_empty() {
            let later_count = class.pending.len().saturating_sub(batch_length);
            class.pending.select_nth_unstable_by(later_count, |a, b| {
                (a.max_factor.total_cmp(&b.max_factor)).then_with(|| b.key.cmp(&a.key))
            });
            let documents = class.pending.drain(later_count..).map(|it| it.document);
            self.score_documents((parts, part_index), clauses, documents)?;
            class.cutoff = (self.collector).find_cutoff(parts, class.matches, class.score)?;
            let cutoff = &class.cutoff;
            (class.pending).retain(|it| !cutoff.excludes(it.max_factor, Some(&it.key)));
            batch_length = batch_length.saturating_mul(4);
        }
        Ok(())
    }
}
