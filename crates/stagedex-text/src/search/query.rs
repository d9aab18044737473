//! A tokenized and validated text query.

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, IndexKind, Result};

use crate::definition::{TextDefinition, check_column_list};

const MAX_QUERY_TOKEN_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MatchMode {
    /// A row matches if it has any of the words. A repeated word counts once.
    Words,
    /// A row matches if one column has the words consecutively.
    Phrase,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextQuery {
    pub(crate) columns: Vec<String>,
    pub(crate) terms: Vec<String>,
    /// For a phrase of several terms, the position of each.
    pub(crate) phrase_positions: Option<Vec<u32>>,
}

impl TextQuery {
    /// Returns the number of posting lists that the query looks up in each part.
    pub fn count_lookups(&self) -> usize {
        self.columns.len() * self.terms.len()
    }

    /// Tokenizes `text` for the text index `index`. `text_columns` selects some of its columns.
    pub fn new(
        index: &IndexKind,
        mode: MatchMode,
        text: &str,
        text_columns: Option<&[String]>,
    ) -> Result<Self> {
        let definition = TextDefinition::parse(index)?;
        let (indexed, columns) = (definition.columns, text_columns);
        let columns = columns.unwrap_or(indexed);
        check_column_list("text_columns", columns)?;
        if let Some(name) = columns.iter().find(|name| !indexed.contains(name)) {
            return Err(Error::invalid_input(format!(
                "text_columns lists {name:?}, but the searchable columns are {indexed:?}"
            )));
        }
        if mode == MatchMode::Phrase && !definition.has_positions {
            return Err(Error::invalid_input(
                "phrase needs an index with positions; rebuild the text index with positions = true",
            ));
        }
        let (mut terms, mut positions) = (Vec::new(), Vec::new());
        let mut analyzer = definition.tokenizer.into_analyzer();
        analyzer.token_stream(text).process(&mut |token| {
            terms.push(token.text.clone());
            positions.push(token.position as u32);
        });
        let (parameter, is_phrase) = match mode {
            MatchMode::Words => {
                terms.sort_unstable();
                terms.dedup();
                ("text", false)
            }
            MatchMode::Phrase => ("phrase", terms.len() > 1),
        };
        if terms.len() > MAX_QUERY_TOKEN_COUNT {
            return Err(Error::invalid_input(format!(
                "{parameter} has {} tokens; the limit is {MAX_QUERY_TOKEN_COUNT}",
                terms.len()
            )));
        }
        Ok(Self {
            columns: columns.to_vec(),
            terms,
            phrase_positions: is_phrase.then_some(positions),
        })
    }
}
