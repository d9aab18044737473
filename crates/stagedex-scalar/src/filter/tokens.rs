//! Turns filter text into a syntax tree of bounded size and depth.

use std::any::TypeId;

use sqlparser::ast::{Expr, Value};
use sqlparser::dialect::{Dialect, GenericDialect};
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace};
use stagedex_core::{Error, Result};

const MAX_FILTER_BYTES: usize = 1 << 20;
/// Each byte outside a string can be a token, which takes far more memory than its text.
const MAX_UNQUOTED_BYTES: usize = 512 << 10;
const MAX_NESTING_DEPTH: usize = 64;
/// For each pair of parentheses, the parser recurses up to four times, as in `a OR b AND NOT (`.
const MAX_RECURSION_DEPTH: usize = 4 * (MAX_NESTING_DEPTH + 2);
/// The parser's recursion limit does not bound a chain such as `a OR b OR c`, whose tree is as
/// deep as the chain is long.
const MAX_OPERATOR_COUNT: usize = 4096;
/// The one item that stands for none. No text is tokenized to this placeholder.
const EMPTY_LIST: &str = "()";
/// SQL calls these without parentheses. Filters have no such functions.
const FUNCTION_KEYWORDS: [Keyword; 9] = [
    Keyword::CURRENT_CATALOG,
    Keyword::CURRENT_DATE,
    Keyword::CURRENT_TIME,
    Keyword::CURRENT_TIMESTAMP,
    Keyword::CURRENT_USER,
    Keyword::LOCALTIME,
    Keyword::LOCALTIMESTAMP,
    Keyword::SESSION_USER,
    Keyword::USER,
];

/// The words of literals such as `NULL` and `TIMESTAMP WITH TIME ZONE '2024-01-31 12:00:00Z'`.
const LITERAL_KEYWORDS: [Keyword; 11] = [
    Keyword::DATE,
    Keyword::DATETIME,
    Keyword::FALSE,
    Keyword::NULL,
    Keyword::TIME,
    Keyword::TIMESTAMP,
    Keyword::TIMESTAMPTZ,
    Keyword::TRUE,
    Keyword::WITH,
    Keyword::WITHOUT,
    Keyword::ZONE,
];

/// Every subquery needs one of these. Filters have none, and the parser's recursion limit does not
/// cover all of their syntax.
const QUERY_KEYWORDS: [Keyword; 8] = [
    Keyword::DELETE,
    Keyword::FROM,
    Keyword::INSERT,
    Keyword::MERGE,
    Keyword::SELECT,
    Keyword::TABLE,
    Keyword::UPDATE,
    Keyword::VALUES,
];

/// Tokenizes filters as [`GenericDialect`] does, but leaves `/*! */` a comment.
#[derive(Debug)]
struct TokenDialect;

impl Dialect for TokenDialect {
    fn dialect(&self) -> TypeId {
        GenericDialect.dialect()
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        GenericDialect.is_delimited_identifier_start(character)
    }

    fn is_identifier_start(&self, character: char) -> bool {
        GenericDialect.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        GenericDialect.is_identifier_part(character)
    }

    fn supports_nested_comments(&self) -> bool {
        true
    }
}

pub(super) fn parse_expression(text: &str) -> Result<Expr> {
    if text.len() > MAX_FILTER_BYTES {
        return Err(Error::invalid_input(format!(
            "it has {} bytes; the limit is {MAX_FILTER_BYTES}",
            text.len()
        )));
    }
    let unquoted_bytes: usize = text.split('\'').step_by(2).map(str::len).sum();
    if unquoted_bytes > MAX_UNQUOTED_BYTES {
        return Err(Error::invalid_input(format!(
            "it has {unquoted_bytes} bytes outside its strings; the limit is {MAX_UNQUOTED_BYTES}"
        )));
    }
    let tokens = Tokenizer::new(&TokenDialect, text).tokenize_with_location();
    let tokens = tokens.map_err(Error::invalid_input)?;
    if tokens.iter().any(is_executable_comment) {
        return Err(Error::invalid_input(
            "a comment starts with /*!, which some databases evaluate and others ignore; remove it",
        ));
    }
    if count_operators(tokens.iter().map(|token| &token.token)) > MAX_OPERATOR_COUNT {
        return Err(Error::invalid_input(format!(
            "it has more than {MAX_OPERATOR_COUNT} names and operators; use IN for long lists"
        )));
    }
    if measure_nesting_depth(&tokens) > MAX_NESTING_DEPTH {
        return Err(Error::invalid_input(format!(
            "its parentheses exceed the recursion limit of {MAX_NESTING_DEPTH} levels"
        )));
    }
    let mut parser = Parser::new(&GenericDialect)
        .with_recursion_limit(MAX_RECURSION_DEPTH)
        .with_tokens_with_locations(adjust_tokens(tokens));
    let expression = parser.parse_expr().map_err(Error::invalid_input)?;
    let end = parser.expect_token(&Token::EOF);
    end.map_err(Error::invalid_input)?;
    Ok(expression)
}

fn measure_nesting_depth(tokens: &[TokenWithSpan]) -> usize {
    let depths = tokens.iter().scan(0usize, |depth, token| {
        match token.token {
            Token::LParen => *depth += 1,
            Token::RParen => *depth = depth.saturating_sub(1),
            _ => {}
        }
        Some(*depth)
    });
    depths.max().unwrap_or(0)
}

fn is_executable_comment(token: &TokenWithSpan) -> bool {
    matches!(&token.token, Token::Whitespace(Whitespace::MultiLineComment(text)) if text.starts_with('!'))
}

/// Makes the parser accept `IN ()`, and take a word such as `user` or `select` for a column.
fn adjust_tokens(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut adjusted: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    for mut token in tokens {
        match (&adjusted[..], &mut token.token) {
            (_, Token::Whitespace(_)) => continue,
            (_, Token::Word(word))
                if FUNCTION_KEYWORDS.contains(&word.keyword)
                    || QUERY_KEYWORDS.contains(&word.keyword) =>
            {
                word.keyword = Keyword::NoKeyword;
            }
            ([.., operator, bracket], Token::RParen)
                if matches!(&operator.token, Token::Word(word) if word.keyword == Keyword::IN)
                    && bracket.token == Token::LParen =>
            {
                adjusted.push(TokenWithSpan::wrap(Token::Placeholder(EMPTY_LIST.into())));
            }
            _ => {}
        }
        adjusted.push(token);
    }
    adjusted
}

/// Whether `list` was empty in the filter's text.
pub(super) fn is_empty_list(list: &[Expr]) -> bool {
    matches!(list, [Expr::Value(item)] if item.value == Value::Placeholder(EMPTY_LIST.into()))
}

/// Counts the tokens that are not part of a list of literals.
fn count_operators<'a>(tokens: impl Iterator<Item = &'a Token>) -> usize {
    let mut is_item_start = false;
    let significant = tokens.filter(|token| !matches!(token, Token::Whitespace(_)));
    let is_operator = |token: &&'a Token| {
        if is_item_start
            && matches!(token, Token::Word(word) if LITERAL_KEYWORDS.contains(&word.keyword))
        {
            return false;
        }
        let follows_comma = std::mem::replace(&mut is_item_start, **token == Token::Comma);
        match token {
            Token::Minus | Token::Plus => !follows_comma,
            Token::Comma | Token::Number(..) | Token::SingleQuotedString(_) => false,
            _ => true,
        }
    };
    significant.filter(is_operator).count()
}
