//! The text index: tokenizers, formats, build tasks and BM25 search.
//!
//! A segment consists of parts, each a complete inverted index of some rows. Every node calls
//! [`search_text`] for its segments, with estimated statistics if it lacks some, and
//! [`merge_text_results`] computes the exact result from those calls.

mod build;
mod definition;
mod format;
mod highlight;
mod index_type;
mod instruction_set;
mod memory;
mod search;
mod tokenizer;

pub use definition::{check_column_list, is_text_type};
pub use highlight::Highlighter;
pub use index_type::TextIndex;
pub use search::{
    AlternativeCounter, AlternativeCounts, Alternatives, ColumnCombination, CompletionCounter,
    CompletionCounts, CompletionLookup, DeletedRows, ExpansionOptions, FragmentRows,
    MAX_ALTERNATIVE_COUNT, MatchMode, PartMatches, RowBoost, TermCounter, TermCounts,
    TermExpansion, TextCost, TextOutcome, TextQuery, TextRequest, TextResult, TextScope,
    TextSegment, estimate_sum_cost, estimate_text_cost, find_best_sums, keep_best_hits,
    merge_text_results, search_text, visit_text_matches,
};
