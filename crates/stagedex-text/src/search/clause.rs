//! The clauses of a query in one part. A clause is one term, or one phrase, in one column.

use std::ops::Range;

use super::open_part::OpenPart;
use super::query::{PhraseToken, TextQuery};
use crate::format::dictionary::find_payloads;
use crate::format::postings::{PayloadReader, Postings};
use crate::tokenizer::SKIP_TERMS;

/// Covers most lists, and the first window of the others.
const LIST_PREFETCH_BYTES: usize = 2048;

#[derive(Clone, Copy)]
pub struct ClauseTerm<'a> {
    pub postings: Postings<'a>,
    /// Locates the positions in a part that is not loaded, whose word pairs are not used.
    pub term_index: u32,
    /// The position in its phrase.
    pub position: u32,
}

pub struct Clause {
    /// The index among the clauses of the query.
    pub clause_index: usize,
    /// The index among the columns of the part.
    pub column_index: usize,
    terms: Range<usize>,
    alternatives: Range<usize>,
    skip_terms: [Option<usize>; 2],
}

/// The clauses whose terms all occur in one part. The buffers are reused for the next part.
pub struct PartClauses<'a> {
    pub clauses: Vec<Clause>,
    terms: Vec<ClauseTerm<'a>>,
    /// For each column of the query and each term, an index of `terms`.
    term_indexes: Vec<Option<usize>>,
    /// Likewise for each pair term.
    pair_indexes: Vec<Option<usize>>,
    reader: PayloadReader,
}

impl<'a> PartClauses<'a> {
    pub fn new(query: &TextQuery) -> Self {
        Self {
            clauses: Vec::with_capacity(query.count_lookups()),
            terms: Vec::with_capacity(query.count_lookups()),
            term_indexes: Vec::new(),
            pair_indexes: Vec::new(),
            reader: PayloadReader::default(),
        }
    }

    /// Returns the terms of `clause` in ascending order of document frequency.
    #[inline(always)]
    pub fn get_terms(&self, clause: &Clause) -> &[ClauseTerm<'a>] {
        &self.terms[clause.terms.clone()]
    }

    /// Returns the further terms of a phrase, in order of position. One must match at each position.
    /// Bounds ignore them, because they only exclude documents.
    #[inline(always)]
    pub fn get_alternatives(&self, clause: &Clause) -> &[ClauseTerm<'a>] {
        &self.terms[clause.alternatives.clone()]
    }

    /// Returns each of [`SKIP_TERMS`] that the column of a phrase has.
    #[inline(always)]
    pub fn get_skip_terms(&self, clause: &Clause) -> [Option<&ClauseTerm<'a>>; 2] {
        clause.skip_terms.map(|index| Some(&self.terms[index?]))
    }

    /// Replaces the clauses with those of `part`, and starts the cache misses of their lists.
    /// Returns `None` if the part is invalid.
    #[inline(always)]
    pub fn load_part(&mut self, query: &TextQuery, part: &OpenPart<'a>) -> Option<()> {
        part.header.norms.prefetch_min_lengths();
        self.clauses.clear();
        self.terms.clear();
        for (term_index, &payload) in part.payloads.iter().enumerate() {
            let Some(payload) = payload else { continue };
            self.reader.visit_postings(
                payload,
                part.header.document_count,
                #[inline(always)]
                |postings| {
                    let Some(column) = query.find_column(postings.header.column_index) else {
                        return;
                    };
                    postings.documents.prefetch_start(LIST_PREFETCH_BYTES);
                    if let Some(repeats) = &postings.repeats {
                        repeats.prefetch_start(LIST_PREFETCH_BYTES);
                    }
                    self.clauses.push(Clause {
                        clause_index: column * query.terms.len() + term_index,
                        column_index: query.columns[column],
                        terms: self.terms.len()..self.terms.len() + 1,
                        alternatives: 0..0,
                        skip_terms: [None; 2],
                    });
                    self.terms.push(ClauseTerm {
                        postings,
                        term_index: term_index as u32,
                        position: 0,
                    });
                },
            )?;
        }
        if !query.phrases.is_empty() {
            self.load_word_pairs(query, part)?;
            self.join_phrases(query);
        }
        Some(())
    }

    /// Appends the postings of the query's word pairs to `terms`, and sets `pair_indexes`.
    fn load_word_pairs(&mut self, query: &TextQuery, part: &OpenPart<'a>) -> Option<()> {
        let pair_count = query.pair_terms.len();
        self.pair_indexes.clear();
        self.pair_indexes
            .resize(query.columns.len() * pair_count, None);
        let dictionary = part.loaded.and_then(|part| part.word_pairs.as_ref());
        if dictionary.is_none() || self.clauses.is_empty() {
            return Some(());
        }
        let payloads = find_payloads(dictionary.into_iter(), &query.pair_terms);
        for (pair_index, payload) in payloads.into_iter().enumerate() {
            let Some(payload) = payload else { continue };
            self.reader
                .visit_postings(payload, part.header.document_count, |postings| {
                    if let Some(column) = query.find_column(postings.header.column_index) {
                        postings.documents.prefetch_start(LIST_PREFETCH_BYTES);
                        self.pair_indexes[column * pair_count + pair_index] =
                            Some(self.terms.len());
                        self.terms.push(ClauseTerm {
                            postings,
                            term_index: 0,
                            position: 0,
                        });
                    }
                })?;
        }
        Some(())
    }

    /// Replaces the clauses of single terms with those of phrases, the rarest first.
    fn join_phrases(&mut self, query: &TextQuery) {
        self.term_indexes.clear();
        self.term_indexes.resize(query.count_lookups(), None);
        for clause in self.clauses.drain(..) {
            self.term_indexes[clause.clause_index] = Some(clause.terms.start);
        }
        for (column, term_indexes) in self.term_indexes.chunks(query.terms.len()).enumerate() {
            let skip_terms = SKIP_TERMS.map(|term| {
                let index = query.terms.binary_search_by_key(&term, String::as_str);
                term_indexes[index.ok()?]
            });
            for (phrase_index, tokens) in query.phrases.iter().enumerate() {
                let start = self.terms.len();
                let (mut end, mut has_all_tokens) = (start, true);
                let required = tokens.iter().filter(|it| it.alternative_index.is_none());
                let others = tokens.iter().filter(|it| it.alternative_index.is_some());
                let find_pair = |token: PhraseToken| {
                    self.pair_indexes[column * query.pair_terms.len() + token.pair_index?]
                };
                let mut is_second_word = false;
                for &token in required.chain(others) {
                    // A pair replaces both of its words.
                    let pair = find_pair(token);
                    if std::mem::replace(&mut is_second_word, pair.is_some()) && pair.is_none() {
                        continue;
                    }
                    let term_count = self.terms.len();
                    let choices = [token.term_index]
                        .into_iter()
                        .chain(token.alternative_index);
                    for index in choices.filter_map(|term_index| pair.or(term_indexes[term_index]))
                    {
                        let mut term = self.terms[index];
                        term.position = token.position;
                        self.terms.push(term);
                    }
                    has_all_tokens &= self.terms.len() > term_count;
                    end += usize::from(token.alternative_index.is_none());
                }
                if has_all_tokens {
                    self.terms[start..end].sort_by_key(|term| term.postings.documents.length());
                    self.clauses.push(Clause {
                        clause_index: column * query.phrases.len() + phrase_index,
                        column_index: query.columns[column],
                        terms: start..end,
                        alternatives: end..self.terms.len(),
                        skip_terms,
                    });
                }
            }
        }
        self.clauses
            .sort_by_key(|clause| self.terms[clause.terms.start].postings.documents.length());
    }
}
