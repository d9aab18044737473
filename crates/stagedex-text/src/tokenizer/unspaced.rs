//! The tokens of runs that hold several words.
//!
//! A segmenter may split a query and the same characters inside a sentence differently. So a
//! document has every token that a query for any of its substrings can have, and the position of
//! a token is that of its first cluster: a character with its marks. From version 3 it is that of
//! its first character, except in Korean.

use std::sync::LazyLock;

use icu_segmenter::{GraphemeClusterSegmenter, WordSegmenter, WordSegmenterBorrowed};
use jieba_rs::Jieba;

use super::normalization::is_mark;
use super::token::{MAX_TERM_BYTES, TextRole};

/// Limits the text that one dictionary lookup examines.
const MAX_WORD_CLUSTER_COUNT: usize = 12;

/// A `chinese` document has every substring of up to this many characters, as most names have.
const MAX_SUBSTRING_LENGTH: usize = 3;

/// A document has every substring of a katakana word up to this length, since compounds have no spaces.
const MAX_KATAKANA_LENGTH: usize = 8;

/// The number of clusters of a document whose tokens are listed at once.
const WINDOW_CLUSTER_COUNT: usize = 1024;

static JIEBA: LazyLock<Jieba> = LazyLock::new(Jieba::new);
static DICTIONARIES: LazyLock<WordSegmenterBorrowed<'static>> =
    LazyLock::new(|| WordSegmenter::new_dictionary(Default::default()));

/// The index of a token's first cluster, and of the cluster after its last.
pub type ClusterRange = (usize, usize);

/// Returns a prefix of `run` that contains every token that starts in its first window, and the byte
/// offset of the second window. Returns `None` if `run` is one window.
///
/// A window also ends after [`MAX_TERM_BYTES`] consecutive marks, whose cluster is too long for a term.
pub fn split_window(run: &str) -> Option<(&str, usize)> {
    if run.len() <= WINDOW_CLUSTER_COUNT {
        return None;
    }
    let (mut cluster_count, mut mark_count) = (0, 0);
    let (mut cluster_end, mut mark_end) = (0, 0);
    for (offset, character) in run.char_indices() {
        let (count, max_count, end) = if is_mark(character) {
            (&mut mark_count, MAX_TERM_BYTES, &mut mark_end)
        } else {
            mark_count = 0;
            (&mut cluster_count, WINDOW_CLUSTER_COUNT, &mut cluster_end)
        };
        if *count == max_count {
            *end = offset;
        } else if *count > max_count + MAX_WORD_CLUSTER_COUNT {
            return Some((&run[..offset], *end));
        }
        *count += 1;
    }
    None
}

pub struct Clusters<'a> {
    run: &'a str,
    /// The byte offset of each cluster, and the length of the run.
    offsets: Vec<usize>,
}

impl<'a> Clusters<'a> {
    /// Without `joins_marks`, each character is a cluster.
    pub fn new(run: &'a str, joins_marks: bool) -> Self {
        let starts = run
            .char_indices()
            .filter(|&(_, character)| !(joins_marks && is_mark(character)));
        let offsets = starts
            .map(|(offset, _)| offset)
            .chain([run.len()])
            .collect();
        Self { run, offsets }
    }

    pub fn cluster_count(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn count_clusters_before(&self, byte_offset: usize) -> usize {
        self.offsets.partition_point(|&offset| offset < byte_offset)
    }

    pub fn get_text(&self, (start, end): ClusterRange) -> &'a str {
        &self.run[self.offsets[start]..self.offsets[end]]
    }

    pub fn list_unigrams(&self) -> Vec<ClusterRange> {
        (0..self.cluster_count())
            .map(|start| (start, start + 1))
            .collect()
    }

    /// A document also has unigrams, for the queries of one cluster.
    pub fn list_bigrams(&self, role: TextRole) -> Vec<ClusterRange> {
        let mut ranges: Vec<_> = (2..=self.cluster_count())
            .map(|end| (end - 2, end))
            .collect();
        if role == TextRole::Document || ranges.is_empty() {
            ranges.extend(self.list_unigrams());
            ranges.sort_unstable();
        }
        ranges
    }

    /// A query has the whole word, or its longest indexed substrings. Each character must be a cluster.
    pub fn list_katakana_words(&self, role: TextRole) -> Vec<ClusterRange> {
        let count = self.cluster_count();
        let max_length = count.min(MAX_KATAKANA_LENGTH);
        let lengths = match role {
            TextRole::Document => 1..=max_length,
            TextRole::Words => max_length..=max_length,
            TextRole::Phrase => 1..=1,
        };
        let list_ranges = |start| lengths.clone().map(move |length| (start, start + length));
        let ranges = (0..count).flat_map(list_ranges);
        ranges.filter(|&(_, end)| end <= count).collect()
    }

    /// Returns jieba's words, and the words inside its compounds. Each character must be a cluster.
    pub fn list_jieba_words(&self) -> Vec<ClusterRange> {
        let guesses_unknown_words = true;
        let words = JIEBA.cut_for_search(self.run, guesses_unknown_words);
        let mut ranges: Vec<_> = words.iter().map(|word| (word.start, word.end)).collect();
        ranges.sort_unstable();
        ranges
    }

    pub fn list_chinese_words(&self, role: TextRole) -> Vec<ClusterRange> {
        match role {
            TextRole::Words => self.list_jieba_words(),
            TextRole::Phrase => self.list_unigrams(),
            TextRole::Document => {
                let mut ranges = [self.list_jieba_words(), self.list_unigrams()].concat();
                ranges.sort_unstable();
                ranges.dedup();
                ranges
            }
        }
    }

    /// Like [`Self::list_chinese_words`], but independent of how jieba splits a document, which has
    /// every short substring and every dictionary word. A longer guessed word is queried as its
    /// substrings of [`MAX_SUBSTRING_LENGTH`].
    pub fn list_chinese_words_version_3(&self, role: TextRole) -> Vec<ClusterRange> {
        let is_indexed = |&(start, end): &ClusterRange| {
            end - start <= MAX_SUBSTRING_LENGTH
                || end - start <= MAX_WORD_CLUSTER_COUNT
                    && JIEBA.has_word(self.get_text((start, end)))
        };
        let mut ranges = Vec::new();
        match role {
            TextRole::Phrase => return self.list_unigrams(),
            TextRole::Words => {
                for (start, end) in self.list_jieba_words() {
                    if is_indexed(&(start, end)) {
                        ranges.push((start, end));
                    } else {
                        let ends = start + MAX_SUBSTRING_LENGTH..=end;
                        ranges.extend(ends.map(|end| (end - MAX_SUBSTRING_LENGTH, end)));
                    }
                }
                ranges.sort_unstable();
            }
            TextRole::Document => {
                for start in 0..self.cluster_count() {
                    let max_end = self.cluster_count().min(start + MAX_WORD_CLUSTER_COUNT);
                    ranges.extend(
                        (start + 1..=max_end)
                            .map(|end| (start, end))
                            .filter(is_indexed),
                    );
                }
            }
        }
        ranges
    }

    /// Returns the tokens that `list_words` finds among whole clusters, as ranges of characters. A
    /// phrase may start or end inside a cluster, so it has the characters of those clusters instead,
    /// and a document also has every character. Each character must be a cluster of `self`.
    pub fn list_words_and_characters(
        &self,
        role: TextRole,
        list_words: impl Fn(&Clusters<'_>) -> Vec<ClusterRange>,
    ) -> Vec<ClusterRange> {
        let is_start = |&index: &usize| !self.get_text((index, index + 1)).starts_with(is_mark);
        let mut boundaries: Vec<_> = (0..self.cluster_count()).filter(is_start).collect();
        if role != TextRole::Phrase || boundaries.is_empty() {
            boundaries.push(self.cluster_count());
        } else {
            // No word of a document ends inside a grapheme, which may have several clusters, as `ดำ` has.
            let offsets = GraphemeClusterSegmenter::new().segment_str(self.run);
            let last_offset = offsets.filter(|&offset| offset < self.run.len()).last();
            let last_index = self.count_clusters_before(last_offset.unwrap_or(0));
            boundaries.truncate(boundaries.partition_point(|&it| it <= last_index).max(1));
        }
        let (start, end) = (boundaries[0], boundaries[boundaries.len() - 1]);
        let mut ranges = self.list_unigrams();
        ranges.retain(|(index, _)| match role {
            TextRole::Document => true,
            TextRole::Words => false,
            TextRole::Phrase => !(start..end).contains(index),
        });
        let words = list_words(&Clusters::new(self.get_text((start, end)), true));
        ranges.extend(
            words
                .iter()
                .map(|word| (boundaries[word.0], boundaries[word.1])),
        );
        ranges.sort_unstable();
        ranges.dedup();
        ranges
    }

    /// A query has consecutive longest words. A document has every word at every cluster.
    pub fn list_dictionary_words(&self, role: TextRole) -> Vec<ClusterRange> {
        let (mut ranges, mut start) = (Vec::new(), 0);
        while start < self.cluster_count() {
            let mut max_end = self.cluster_count().min(start + MAX_WORD_CLUSTER_COUNT);
            if role == TextRole::Document {
                while max_end > start {
                    let end = self.find_word_end(start, max_end);
                    ranges.push((start, end));
                    max_end = end - 1;
                }
                start += 1;
            } else {
                let end = self.find_word_end(start, max_end);
                ranges.push((start, end));
                start = end;
            }
        }
        ranges
    }

    /// Returns the end of the first word of the clusters `start..max_end`.
    fn find_word_end(&self, start: usize, max_end: usize) -> usize {
        if max_end == start + 1 {
            return max_end;
        }
        let text = self.get_text((start, max_end));
        let length = DICTIONARIES.segment_str(text).nth(1).unwrap_or(text.len());
        let is_end = |&end: &usize| self.offsets[end] >= self.offsets[start] + length;
        (start + 1..max_end).find(is_end).unwrap_or(max_end)
    }
}
