//! BM25 search of some segments on one node, and the merge of such results.

mod alternatives;
mod bm25;
mod boost;
mod bound_units;
mod bounds;
mod candidates;
mod clause;
mod clause_matching;
mod collector;
mod completions;
mod deleted_rows;
mod distinct_terms;
mod document_set;
mod edits;
mod expansion;
mod factors;
mod index_sums;
mod kernels;
mod key_blocks;
mod match_set;
mod matches;
mod merge;
mod open_part;
mod part_search;
mod part_set;
mod phrase;
mod query;
mod request;
mod row_subset;
mod scorer;
mod segment_search;
mod selected_documents;
mod selection;
mod source;
mod statistics;
mod step;
mod stored_part;
mod stripes;
mod term_counter;
mod term_counts;
mod tie_class;
mod tie_search;
mod vocabulary;
mod window_sums;

pub use self::alternatives::{AlternativeCounts, Alternatives, MAX_ALTERNATIVE_COUNT};
pub use self::boost::RowBoost;
pub use self::completions::{CompletionCounter, CompletionCounts, CompletionLookup};
pub use self::deleted_rows::DeletedRows;
pub use self::expansion::{AlternativeCounter, ExpansionOptions, TermExpansion};
pub use self::index_sums::find_best_sums;
pub use self::matches::{PartMatches, visit_text_matches};
pub use self::merge::{TextOutcome, merge_text_results};
pub(crate) use self::query::PhraseToken;
pub use self::query::{ColumnCombination, MatchMode, TextQuery};
pub use self::request::{
    TextCost, TextRequest, TextResult, TextScope, TextSegment, estimate_sum_cost,
    estimate_text_cost, keep_best_hits,
};
pub use self::segment_search::search_text;
pub use self::term_counter::{FragmentRows, TermCounter};
pub use self::term_counts::TermCounts;
