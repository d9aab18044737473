//! The syntax of `text_match`. This crate has no tokenizer, so the caller finds the rows of each call.

use serde::{Deserialize, Serialize};
use sqlparser::ast::{Expr, Function};
use stagedex_core::{Error, Result};

use super::array_function::find_arguments;
use super::literal::Literal;

/// Each call is a text search.
pub(super) const MAX_TEXT_MATCH_COUNT: usize = 32;

/// A test of whether `column` has all tokens of `text`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TextMatch {
    pub column: String,
    pub text: String,
    pub is_negated: bool,
}

impl TextMatch {
    pub(super) fn parse(function: &Function, is_negated: bool) -> Result<Self> {
        if let Some((Expr::Identifier(column), text)) = find_arguments(function) {
            let column = column.value.clone();
            match Literal::from_expression(text)? {
                Literal::Text(text) => {
                    return Ok(Self {
                        column,
                        text,
                        is_negated,
                    });
                }
                // Like a text without tokens, and also after `NOT`, it is true for no row.
                Literal::Null => {
                    return Ok(Self {
                        column,
                        text: String::new(),
                        is_negated: false,
                    });
                }
                _ => {}
            }
        }
        Err(Error::invalid_input(format!(
            "expected a call such as text_match(column, 'words'), found {function}"
        )))
    }
}
