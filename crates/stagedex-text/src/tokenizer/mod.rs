//! Tokenizers. An index records the version of its tokenizer, whose tokens never change.

pub mod ascii;
mod compounds;
mod names;
mod normalization;
mod offsets;
mod quantity;
mod runs;
mod short_term;
mod splitter;
mod token;
mod unspaced;
mod word_filters;
mod word_rules;

use std::collections::BTreeSet;

use stagedex_core::{Error, Result, TOKENIZER_VERSION, memory};
use tantivy::tokenizer::Language;

use self::ascii::{Span, SpanRules, visit_spans};
use self::compounds::{join_word, remove_hyphens, visit_compound_spellings};
use self::names::{BaseTokenizer, parse_name};
use self::normalization::{
    PART_SEPARATORS, complete_digraphs, count_growth_bytes, iterate_spellings, strip_symbols,
};
use self::quantity::Quantity;
use self::runs::{RunClass, break_if};
pub use self::short_term::ShortTerm;
use self::splitter::RunSplitter;
use self::token::TokenSink;
pub use self::token::{
    ELEMENT_GAP, MAX_TERM_BYTES, NGRAM_DISTANCE, SKIP_TERMS, TextRole, TextToken, find_skip_term,
};
use self::unspaced::{Clusters, split_window};
use self::word_rules::WordRules;
pub use self::word_rules::is_stop_word_term;

type VisitTerm<'a> = dyn FnMut(&[u8]) -> Result<()> + 'a;

#[derive(Clone)]
pub struct Tokenizer {
    base: BaseTokenizer,
    rules: WordRules,
    version: u32,
}

impl Tokenizer {
    /// `None` is the name of the default tokenizer.
    pub fn new(name: Option<&str>, version: u32) -> Result<Self> {
        if !(1..=TOKENIZER_VERSION).contains(&version) {
            return Err(Error::invalid_input(format!(
                "the index has tokenizer version {version}, but this release supports versions 1 \
                 to {TOKENIZER_VERSION}; upgrade this node"
            )));
        }
        let (base, folds_accents) = parse_name(name.unwrap_or("default"))?;
        let rules = WordRules {
            folds_accents,
            is_version_1: version == 1,
            has_version_3_rules: version >= 3,
            allows_empty_stems: version < 5,
        };
        Ok(Self {
            base,
            rules,
            version,
        })
    }

    /// Whether the terms in a [`Span`] are final, so that only [`Span::Text`] needs this tokenizer.
    pub fn keeps_ascii_words(&self) -> bool {
        matches!(self.base, BaseTokenizer::Default | BaseTokenizer::Chinese)
    }

    pub fn get_span_rules(&self) -> SpanRules {
        SpanRules {
            joins_numbers: self.version >= 4,
            joins_hyphens: self.emits_compounds(),
            joins_fractions: self.version >= 5,
        }
    }

    /// Passes the tokens of `text` to `visit`. Returns the number of positions, which includes
    /// those of removed tokens. It also fails if the current job is cancelled or lacks memory.
    pub fn visit_tokens(
        &mut self,
        text: &str,
        role: TextRole,
        visit: &mut dyn FnMut(TextToken<'_>) -> Result<()>,
    ) -> Result<u32> {
        let mut sink = TokenSink::new(role, visit);
        self.emit_text(text, &mut sink);
        sink.finish_text()
    }

    fn emit_text(&mut self, text: &str, sink: &mut TokenSink<'_>) {
        let (splitter, compounds) = (self.get_splitter(), &mut String::new());
        if splitter.splits_at_whitespace || self.keeps_ascii_words() || splitter.is_turkic {
            // A build has already taken the ASCII words out, or they have other rules.
            self.split_unicode_text(text, compounds, sink);
        } else {
            visit_spans(
                text,
                self.get_span_rules(),
                &mut Default::default(),
                |span| match span {
                    _ if sink.has_failed() => {}
                    Span::Tokens(terms) => {
                        for term in terms {
                            let (bytes, length) = term.to_bytes();
                            let word = str::from_utf8(&bytes[..length]).expect("the word is ASCII");
                            self.emit_run(RunClass::Word, word, sink);
                        }
                    }
                    Span::Quantity(text, _) | Span::Text(text) => {
                        self.split_unicode_text(text, compounds, sink);
                    }
                },
            );
        }
        for words in compounds.lines() {
            // No phrase matches across this unused position.
            sink.position += 1;
            words
                .split_terminator(' ')
                .for_each(|word| self.emit_run(RunClass::Word, word, sink));
        }
    }

    /// Passes the terms that a build indexes for `text` to `visit`.
    pub fn visit_document_terms(&mut self, text: &str, visit: &mut VisitTerm<'_>) -> Result<()> {
        let visit_text = |tokenizer: &mut Self, text: &str, visit: &mut VisitTerm<'_>| {
            let visit_token = &mut |token: TextToken<'_>| visit(token.term.as_bytes());
            tokenizer
                .visit_tokens(text, TextRole::Document, visit_token)
                .map(drop)
        };
        if !self.keeps_ascii_words() {
            return visit_text(self, text, visit);
        }
        let mut status = Ok(());
        visit_spans(
            text,
            self.get_span_rules(),
            &mut Default::default(),
            |span| match span {
                _ if status.is_err() => {}
                Span::Tokens(terms) | Span::Quantity(_, terms) => {
                    status = terms.iter().try_for_each(|term| {
                        let (bytes, length) = term.to_bytes();
                        visit(&bytes[..length])
                    });
                }
                Span::Text(text) => status = visit_text(self, text, visit),
            },
        );
        status
    }

    /// Returns the other phrases whose tokens a document has if it contains `phrase`.
    pub fn list_other_spellings(&self, phrase: &str) -> Vec<String> {
        if !self.rules.has_version_3_rules || matches!(self.base, BaseTokenizer::Whitespace) {
            return Vec::new();
        }
        let mut spellings = complete_digraphs(phrase, self.version);
        if self.emits_compounds() {
            spellings.extend(remove_hyphens(&self.get_splitter().normalize_text(phrase)));
        }
        spellings
    }

    pub fn emits_ngrams(&self) -> bool {
        matches!(self.base, BaseTokenizer::Ngram { .. })
    }

    /// Whether a document may have [`SKIP_TERMS`].
    pub fn emits_skip_terms(&self) -> bool {
        self.emits_ngrams() && self.rules.has_version_3_rules
    }

    /// Whether a document has the spellings of [`visit_compound_spellings`].
    fn emits_compounds(&self) -> bool {
        self.emits_ngrams() && self.version >= 4
    }

    fn get_splitter(&self) -> RunSplitter {
        RunSplitter {
            version: self.version,
            splits_at_whitespace: matches!(self.base, BaseTokenizer::Whitespace),
            is_turkic: matches!(&self.base, BaseTokenizer::Language(filters) if filters.language == Language::Turkish),
            emits_ngrams: self.emits_ngrams(),
        }
    }

    /// Appends a line of words to `compounds` for each further spelling of a compound.
    fn split_unicode_text(&mut self, text: &str, compounds: &mut String, sink: &mut TokenSink<'_>) {
        let splitter = self.get_splitter();
        let Some(normalized) = sink.record_result(splitter.try_normalize_text(text)) else {
            return;
        };
        splitter.visit_runs(&normalized, |class, run| {
            self.emit_normalized_run(class, run, sink);
            break_if(sink.has_failed())
        });
        if self.emits_compounds() && sink.role == TextRole::Document && !sink.has_failed() {
            visit_compound_spellings(&normalized, self.version, |words| {
                let length = words.iter().map(|word| word.len() + 2).sum();
                sink.record_result(memory::try_grow(
                    count_growth_bytes(compounds, length) as u64
                ));
                if sink.has_failed() {
                    return;
                }
                compounds.extend(words.iter().flat_map(|word| join_word(word).chain([' '])));
                compounds.push('\n');
            });
        }
    }

    fn emit_normalized_run(&mut self, class: RunClass, run: &str, sink: &mut TokenSink<'_>) {
        if matches!(self.base, BaseTokenizer::Whitespace) {
            sink.emit_term(&self.rules.fold_word(run), 0);
            sink.position += 1;
        } else if self.rules.is_version_1 {
            self.emit_run(class, &run.to_lowercase(), sink);
        } else if let RunClass::Quantity(quantity) = class {
            self.emit_quantity(run, quantity, sink);
        } else if class == RunClass::Emoji {
            sink.emit_term(run, 0);
            sink.position += 1;
        } else {
            self.emit_run_with_parts(class, run, sink);
        }
    }

    /// A quantity takes two positions in either spelling. A document has `16` and `16gb` at the first
    /// and `gb` at the second. A query has only the words that it spells, so `16GB` does not find a row
    /// with `8 GB` and `16 inch`. For `1/2in` the joined term is `1/2in`, which `2in` does not find.
    fn emit_quantity(&mut self, run: &str, quantity: Quantity, sink: &mut TokenSink<'_>) {
        let ([number, unit], prefix) = (quantity.split_run(run), quantity.format_prefix());
        if sink.role == TextRole::Document {
            let mut words = Vec::new();
            for number in iterate_spellings(number) {
                words.extend(
                    iterate_spellings(unit).map(|unit| format!("{prefix}{number}{unit}").into()),
                );
                words.push(number);
            }
            self.emit_spellings(words.iter().map(|word| &**word), sink);
        } else if quantity.is_one_word() {
            self.emit_run_with_parts(RunClass::Word, &(prefix + run), sink);
            sink.position += 1;
            return;
        } else {
            self.emit_run_with_parts(RunClass::Word, number, sink);
        }
        self.emit_run_with_parts(RunClass::Word, unit, sink);
    }

    /// A document has a word such as `footnote¹` also without its symbols, at the same position. A
    /// phrase would match any other part there as if it were the whole word.
    fn emit_run_with_parts(&mut self, class: RunClass, run: &str, sink: &mut TokenSink<'_>) {
        if !run.contains(PART_SEPARATORS) {
            return self.emit_run(class, run, sink);
        }
        let joined = run.replace(PART_SEPARATORS, "");
        if class != RunClass::Word || sink.role != TextRole::Document {
            return self.emit_run(class, &joined, sink);
        }
        let part = strip_symbols(run);
        if let BaseTokenizer::Ngram { length } = self.base {
            let tokens = part.map(|part| self.rules.list_skip_tokens(run, part, length));
            return self.emit_word_with_tokens(&joined, tokens.unwrap_or_default(), sink);
        }
        self.emit_spellings(part.into_iter().chain([&*joined]), sink);
    }

    /// Emits the distinct terms of `words` at one position.
    fn emit_spellings<'a>(
        &mut self,
        words: impl Iterator<Item = &'a str>,
        sink: &mut TokenSink<'_>,
    ) {
        let mut terms = BTreeSet::new();
        let mut add_term = |token: TextToken<'_>| {
            terms.insert(token.term.to_owned());
            Ok(())
        };
        let mut buffer = TokenSink::new(sink.role, &mut add_term);
        words.for_each(|word| self.emit_run(RunClass::Word, word, &mut buffer));
        sink.record_result(buffer.finish_text());
        for term in terms {
            sink.emit_term(&term, 0);
        }
        sink.position += 1;
    }

    /// Merges `tokens`, which ascend, into those of `word`. It may have millions, so none is buffered.
    fn emit_word_with_tokens(
        &mut self,
        word: &str,
        tokens: Vec<(usize, String)>,
        sink: &mut TokenSink<'_>,
    ) {
        let mut tokens = tokens.into_iter().peekable();
        let role = sink.role;
        let mut merge_token = |token: TextToken<'_>| {
            let position = token.position as usize;
            while let Some((offset, term)) = tokens.next_if(|it| it.0 <= position) {
                sink.emit_term(&term, offset);
            }
            sink.emit_term(token.term, position);
            sink.get_status()
        };
        let mut word_sink = TokenSink::new(role, &mut merge_token);
        self.emit_run(RunClass::Word, word, &mut word_sink);
        let position_count = word_sink.finish_text();
        sink.position += sink.record_result(position_count).unwrap_or(0);
    }

    fn emit_run(&mut self, class: RunClass, run: &str, sink: &mut TokenSink<'_>) {
        if class != RunClass::Word {
            return self.emit_unspaced_run(class, run, sink);
        }
        let is_too_long = run.len() > MAX_TERM_BYTES;
        match &mut self.base {
            BaseTokenizer::Ngram { length } if !(is_too_long && self.rules.is_version_1) => {
                self.rules.emit_ngrams(run, *length, sink);
            }
            _ if is_too_long => {}
            BaseTokenizer::Language(filters) => self.rules.emit_stems(run, filters, sink),
            _ => sink.emit_term(&self.rules.fold_word(run), 0),
        }
        sink.position += 1;
    }

    /// The lists of a run's tokens take many times its size, so a document's are made by window.
    fn emit_unspaced_run(&self, class: RunClass, mut run: &str, sink: &mut TokenSink<'_>) {
        // Jieba's words depend on the whole run.
        let uses_jieba = !self.rules.has_version_3_rules
            && matches!((class, &self.base), (RunClass::Han, BaseTokenizer::Chinese));
        while sink.role == TextRole::Document
            && !uses_jieba
            && let Some((window, end)) = split_window(run)
        {
            self.emit_unspaced_window(class, window, end, sink);
            if sink.has_failed() {
                return;
            }
            run = &run[end..];
        }
        self.emit_unspaced_window(class, run, run.len(), sink);
    }

    /// Emits the tokens of `run` that start before its byte offset `end`.
    fn emit_unspaced_window(
        &self,
        class: RunClass,
        run: &str,
        end: usize,
        sink: &mut TokenSink<'_>,
    ) {
        let is_version_1 = self.rules.is_version_1;
        let (has_version_3_rules, role) = (self.rules.has_version_3_rules, sink.role);
        let clusters = Clusters::new(run, self.joins_marks(class));
        let ranges = match (class, &self.base) {
            (RunClass::Han, BaseTokenizer::Chinese) if has_version_3_rules => {
                clusters.list_chinese_words_version_3(role)
            }
            (RunClass::Dictionary(_), _) if has_version_3_rules => {
                clusters.list_words_and_characters(role, |whole| whole.list_dictionary_words(role))
            }
            (RunClass::Syllables, _) if has_version_3_rules => {
                clusters.list_words_and_characters(role, |whole| whole.list_unigrams())
            }
            (RunClass::Han, BaseTokenizer::Chinese) if is_version_1 => clusters.list_jieba_words(),
            (RunClass::Han, BaseTokenizer::Chinese) => clusters.list_chinese_words(sink.role),
            (RunClass::Katakana, _) => clusters.list_katakana_words(role),
            (RunClass::Hangul, _) => clusters.list_bigrams(sink.role),
            (RunClass::Dictionary(_), _) => clusters.list_dictionary_words(sink.role),
            _ => clusters.list_unigrams(),
        };
        let stride = self.get_cluster_stride();
        let cluster_count = clusters.count_clusters_before(end);
        for range in ranges.into_iter().filter(|range| range.0 < cluster_count) {
            sink.emit_term(clusters.get_text(range), range.0 * stride);
        }
        sink.position += (cluster_count * stride) as u32;
    }

    /// Whether a mark belongs to the cluster before it in a run of `class`.
    fn joins_marks(&self, class: RunClass) -> bool {
        match class {
            RunClass::Han => false,
            RunClass::Hangul => true,
            _ => self.version == 2,
        }
    }

    /// Returns the distance between the positions of consecutive clusters.
    fn get_cluster_stride(&self) -> usize {
        1 + usize::from(self.rules.is_version_1 && self.emits_ngrams())
    }
}

#[cfg(test)]
mod tests {
    use icu_properties::props::Script;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn windows_have_the_tokens_of_the_whole_run() {
        let cases = [
            (RunClass::Han, "中华人民共和国 北京大学 猫 的 \u{301}"),
            (RunClass::Hangul, "서울 대학교 에 \u{302E}"),
            (
                RunClass::Dictionary(Script::Thai),
                "ข้าวผัด มหาวิทยาลัย ที่ ก \u{E49}",
            ),
            (RunClass::Katakana, "タワー デジタルカメラ \u{309A}"),
            (RunClass::Syllables, "タワー へ \u{309A}"),
        ];
        let random = &mut StdRng::seed_from_u64(1);
        for (class, words) in cases {
            let (_, mark) = words.rsplit_once(' ').unwrap();
            let mut run = mark.repeat(600);
            run.extend((0..10_000).flat_map(|_| words.split(' ').choose(random)));
            for mark_count in (250..280).chain([600, 2000]) {
                run.extend((0..5).flat_map(|_| words.split(' ').choose(random)));
                run.push_str(&mark.repeat(mark_count));
            }
            for (name, version) in [
                ("chinese", 3),
                ("chinese", 2),
                ("default", 3),
                ("ngram2", 1),
            ] {
                let tokenizer = Tokenizer::new(Some(name), version).unwrap();
                let [actual, expected] = [true, false].map(|uses_windows| {
                    let mut tokens = Vec::new();
                    let mut add_token = |token: TextToken<'_>| {
                        tokens.push((token.term.to_owned(), token.position));
                        Ok(())
                    };
                    let sink = &mut TokenSink::new(TextRole::Document, &mut add_token);
                    if uses_windows {
                        tokenizer.emit_unspaced_run(class, &run, sink);
                    } else {
                        tokenizer.emit_unspaced_window(class, &run, run.len(), sink);
                    }
                    (sink.position, tokens)
                });
                assert!(actual == expected, "{name}, version {version}: {words}");
            }
        }
    }
}
