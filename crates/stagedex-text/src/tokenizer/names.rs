//! The names of tokenizers: `BASE` or `BASE+ascii_folding`.

use stagedex_core::{Error, Result};
use tantivy::tokenizer::{
    AsciiFoldingFilter, Language, RemoveLongFilter, Stemmer, StopWordFilter, TextAnalyzer,
    TextAnalyzerBuilder, WhitespaceTokenizer,
};

use super::MAX_TERM_BYTES;
use super::chinese::ChineseTokenizer;
use super::ngram::WordNgramTokenizer;
use super::unicode::DefaultTokenizer;

const LANGUAGES: [(&str, Language); 18] = [
    ("arabic", Language::Arabic),
    ("danish", Language::Danish),
    ("dutch", Language::Dutch),
    ("english", Language::English),
    ("finnish", Language::Finnish),
    ("french", Language::French),
    ("german", Language::German),
    ("greek", Language::Greek),
    ("hungarian", Language::Hungarian),
    ("italian", Language::Italian),
    ("norwegian", Language::Norwegian),
    ("portuguese", Language::Portuguese),
    ("romanian", Language::Romanian),
    ("russian", Language::Russian),
    ("spanish", Language::Spanish),
    ("swedish", Language::Swedish),
    ("tamil", Language::Tamil),
    ("turkish", Language::Turkish),
];

pub(super) fn parse_analyzer(name: &str) -> Result<TextAnalyzer> {
    let unfolded_name = name.strip_suffix("+ascii_folding");
    let mut builder = parse_base(unfolded_name.unwrap_or(name)).ok_or_else(|| {
        Error::invalid_input(format!(
            "tokenizer {name:?} does not exist; expected default, whitespace, chinese, ngram2 to \
             ngram5, LANGUAGE or LANGUAGE_stem, optionally followed by +ascii_folding; the \
             languages are {}",
            LANGUAGES.map(|(name, _)| name).join(", ")
        ))
    })?;
    if unfolded_name.is_some() {
        builder = builder.filter_dynamic(AsciiFoldingFilter);
    }
    Ok(builder
        .filter(RemoveLongFilter::limit(MAX_TERM_BYTES + 1))
        .build())
}

fn parse_base(name: &str) -> Option<TextAnalyzerBuilder> {
    let mut words = TextAnalyzer::builder(DefaultTokenizer).dynamic();
    Some(match name {
        "default" => words,
        "whitespace" => TextAnalyzer::builder(WhitespaceTokenizer::default()).dynamic(),
        "chinese" => TextAnalyzer::builder(ChineseTokenizer).dynamic(),
        "ngram2" | "ngram3" | "ngram4" | "ngram5" => {
            let length = name.strip_prefix("ngram")?.parse().ok()?;
            TextAnalyzer::builder(WordNgramTokenizer::new(length)?).dynamic()
        }
        _ => {
            let stem_name = name.strip_suffix("_stem");
            let mut languages = LANGUAGES.into_iter();
            let (_, language) = languages.find(|entry| entry.0 == stem_name.unwrap_or(name))?;
            if let (None, Some(stop_words)) = (stem_name, StopWordFilter::new(language)) {
                words = words.filter_dynamic(stop_words);
            }
            words.filter_dynamic(Stemmer::new(language))
        }
    })
}
