//! Collects the occurrences of two consecutive frequent words, whose phrases would otherwise compare the
//! positions in a large share of all rows. See `journal/text-scale.md`.
//!
//! Each part chooses its own pairs, and has all occurrences of each.

use std::cmp::Reverse;

use super::occurrences::{Occurrence, OccurrenceSplitter};
use super::vocabulary::{TermList, Token, split_terms};
use crate::format::part_writer::PartWriter;
use crate::format::word_pair::{MAX_PAIRED_WORD_BYTES, encode_pair_term};
use crate::instruction_set::run_kernel;
use crate::memory::{allocate_zeroed, request_huge_pages};

/// Only a segment with this much text has pairs. They add about 5% to the CPU time of a build with vectors,
/// and without them the slowest 1% of the phrases take 8 ms for each GiB.
pub const MIN_PAIRED_TEXT_BYTES: u64 = 10 << 30;

/// Two words form a pair if the product of their shares of the tokens is at least 1 divided by this.
const MAX_SHARE_DIVISOR: u64 = 30_000;

/// All phrases of a smaller part are cheap.
const MIN_TOKEN_COUNT: usize = 1 << 17;

/// The pairs are chosen so that independent words would give one occurrence for this many tokens.
const EXPECTED_TOKENS_PER_PAIR: u64 = 7;

/// Bounds the memory. A part has no pairs if they have more than one occurrence for this many tokens.
const MIN_TOKENS_PER_PAIR: usize = 4;

/// The frequent words have the ranks from 1, and all others have 0.
const RANK_COUNT: usize = 1 << u8::BITS;

pub struct WordPairs<T> {
    /// For each term id.
    ranks: Vec<u8>,
    /// For each rank, the highest rank that it forms a pair with.
    max_partners: [u8; RANK_COUNT],
    /// For each rank but 0.
    words: Vec<Vec<u8>>,
    /// The ranks of the words of each of `occurrences`.
    pairs: Vec<[u8; 2]>,
    /// Those of the first words, in ascending order.
    occurrences: Vec<T>,
    max_occurrence_count: usize,
    /// The ranks and the occurrences of the tokens of the last two positions so far, then of a batch.
    batch_ranks: Vec<u8>,
    batch_occurrences: Vec<T>,
}

/// Returns the most memory that [`WordPairs`] holds while the tokens exist.
pub fn estimate_pair_bytes(token_count: usize, occurrence_bytes: usize) -> usize {
    usize::from(token_count >= MIN_TOKEN_COUNT) * token_count / MIN_TOKENS_PER_PAIR
        * (2 + occurrence_bytes)
}

impl<T: Occurrence> WordPairs<T> {
    /// `term_counts` has the number of tokens of each term id. Returns `None` if there are no pairs.
    pub fn choose_pairs(terms: &TermList, term_counts: &[u32], token_count: usize) -> Option<Self> {
        (token_count >= MIN_TOKEN_COUNT).then_some(())?;
        let square = (token_count as u64).pow(2);
        let min_product = square / MAX_SHARE_DIVISOR;
        let max_count = u64::from(*term_counts[1..].iter().max()?);
        let words = split_terms(&terms.bytes)
            .zip(1..)
            .map(|(word, id)| (u64::from(term_counts[id]), word, id));
        let mut words = Vec::from_iter(words.filter(|(count, word, _)| {
            count * max_count >= min_product && word.len() <= MAX_PAIRED_WORD_BYTES
        }));
        // The term ids depend on how the build was split, so they must not break ties.
        words.sort_unstable_by_key(|&(count, word, _)| (Reverse(count), word));
        words.truncate(RANK_COUNT - 1);
        let mut products = Vec::new();
        for (first, first_rank) in words.iter().zip(1..RANK_COUNT) {
            let row = words
                .iter()
                .zip(1..=u8::MAX)
                .map(|(second, rank)| (Reverse(first.0 * second.0), first_rank, rank));
            products.extend(row.take_while(|(product, ..)| product.0 >= min_product));
        }
        products.sort_unstable();
        let (mut max_partners, mut sum) = ([0; RANK_COUNT], 0);
        for (Reverse(product), first_rank, second_rank) in products {
            sum += product;
            if sum > square / EXPECTED_TOKENS_PER_PAIR {
                break;
            }
            max_partners[first_rank] = second_rank;
        }
        (max_partners[1] > 0).then_some(())?;
        let mut ranks = vec![0; term_counts.len()];
        for (&(_, _, id), rank) in words.iter().zip(1..=u8::MAX) {
            ranks[id] = rank;
        }
        let max_occurrence_count = token_count / MIN_TOKENS_PER_PAIR;
        Some(Self {
            ranks,
            max_partners,
            words: words.iter().map(|(_, word, _)| word.to_vec()).collect(),
            pairs: request_huge_pages(Vec::with_capacity(max_occurrence_count)),
            occurrences: request_huge_pages(Vec::with_capacity(max_occurrence_count)),
            max_occurrence_count,
            batch_ranks: Vec::new(),
            batch_occurrences: Vec::new(),
        })
    }

    /// Adds the pairs that end in `tokens`. Their `occurrences` ascend, also from call to call.
    #[inline(never)]
    pub fn add_tokens(
        &mut self,
        tokens: &[Token],
        occurrences: &[T],
        has_consecutive_positions: bool,
    ) {
        let (Some(&last), false) = (occurrences.last(), self.words.is_empty()) else {
            return;
        };
        let start = self.batch_ranks.len().max(1);
        self.batch_ranks
            .extend(tokens.iter().map(|&token| self.ranks[token as usize >> 1]));
        self.batch_occurrences.extend_from_slice(occurrences);
        let (ranks, occurrences) = (&self.batch_ranks[..], &self.batch_occurrences[..]);
        let is_pair =
            |first: u8, second: u8| second.wrapping_sub(1) < self.max_partners[usize::from(first)];
        let mut is_full = false;
        let mut add_pair = |first: usize, second: usize| {
            // A value's last position is never the largest that its bits can hold.
            if occurrences[first].into() + 1 == occurrences[second].into() {
                is_full |= self.pairs.len() == self.max_occurrence_count;
                if !is_full {
                    self.pairs.push([ranks[first], ranks[second]]);
                    self.occurrences.push(occurrences[first]);
                }
            }
        };
        if has_consecutive_positions {
            for (group_index, seconds) in ranks[start..].chunks(64).enumerate() {
                let (offset, mut mask) = (start - 1 + group_index * 64, 0);
                for (&first, &second) in ranks[offset..][..seconds.len()].iter().zip(seconds).rev()
                {
                    mask = mask << 1 | u64::from(is_pair(first, second));
                }
                while mask != 0 {
                    let first = offset + mask.trailing_zeros() as usize;
                    add_pair(first, first + 1);
                    mask &= mask - 1;
                }
            }
        } else {
            for second in (start..ranks.len()).filter(|&index| ranks[index] > 0) {
                let is_near =
                    |&first: &usize| occurrences[first].into() + 1 >= occurrences[second].into();
                for first in (0..second).rev().take_while(is_near) {
                    if is_pair(ranks[first], ranks[second]) {
                        add_pair(first, second);
                    }
                }
            }
        }
        let end = occurrences.partition_point(|&it| it.into() + 1 < last.into());
        self.batch_ranks.drain(..end);
        self.batch_occurrences.drain(..end);
        if is_full {
            (self.words, self.pairs, self.occurrences) = Default::default();
        }
    }

    /// Must follow all other terms of `writer`.
    pub fn write_pairs(self, writer: &mut PartWriter, splitter: &mut OccurrenceSplitter) {
        let get_index = |pair: [u8; 2]| usize::from(u16::from_be_bytes(pair));
        let mut cursors = vec![0u32; RANK_COUNT * RANK_COUNT];
        self.pairs
            .iter()
            .for_each(|&pair| cursors[get_index(pair)] += 1);
        let (mut terms, mut end) = (Vec::new(), 0);
        for (cursor, pair) in cursors
            .iter_mut()
            .zip(0..=u16::MAX)
            .filter(|(count, _)| **count > 0)
        {
            end += std::mem::replace(cursor, end);
            let words = pair
                .to_be_bytes()
                .map(|rank| &self.words[usize::from(rank) - 1][..]);
            terms
                .extend(encode_pair_term(words).map(|term| (term, *cursor as usize, end as usize)));
        }
        terms.sort_unstable();
        let mut sorted = allocate_zeroed::<T>(self.pairs.len());
        for (pair, occurrence) in self.pairs.into_iter().zip(self.occurrences) {
            let cursor = &mut cursors[get_index(pair)];
            sorted[*cursor as usize] = occurrence;
            *cursor += 1;
        }
        writer.start_word_pairs();
        for (term, start, end) in terms {
            let mut remaining = &sorted[start..end];
            run_kernel(
                #[inline(always)]
                || {
                    while !remaining.is_empty() {
                        writer.add_postings(&splitter.split_column(&mut remaining));
                    }
                },
            );
            writer.end_term(&term);
        }
    }
}
