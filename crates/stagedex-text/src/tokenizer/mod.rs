//! Tokenizers.

pub mod ascii;
mod chinese;
mod names;
mod ngram;
mod short_term;
pub mod unicode;

use stagedex_core::Result;
use tantivy::tokenizer::{PreTokenizedStream, PreTokenizedString, TextAnalyzer, Token};

pub use self::short_term::ShortTerm;

/// The length of the longest indexed term in bytes. A longer token only occupies a position.
pub const MAX_TERM_BYTES: usize = 255;

#[derive(Clone)]
pub enum Tokenizer {
    /// [`unicode::DefaultTokenizer`], which builds run through the [`ascii`] fast path.
    Default,
    /// Any analyzer whose positions never decrease and whose terms fit [`MAX_TERM_BYTES`].
    Analyzer(TextAnalyzer),
}

impl Tokenizer {
    pub fn from_name(name: Option<&str>) -> Result<Self> {
        match name {
            None | Some("default") => Ok(Self::Default),
            Some(name) => names::parse_analyzer(name).map(Self::Analyzer),
        }
    }

    pub fn into_analyzer(self) -> TextAnalyzer {
        match self {
            Self::Default => unicode::DefaultTokenizer.into(),
            Self::Analyzer(analyzer) => analyzer,
        }
    }
}

/// Returns the tokenizer `name`, or the default for `None`, in a form that tantivy can register.
pub fn create_analyzer(name: Option<&str>) -> Result<TextAnalyzer> {
    Tokenizer::from_name(name).map(Tokenizer::into_analyzer)
}

/// Returns a stream of `tokens`, which are in order of position.
fn create_stream(tokens: Vec<Token>) -> PreTokenizedStream {
    let text = String::new();
    PreTokenizedString { text, tokens }.into()
}
