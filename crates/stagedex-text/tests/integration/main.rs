//! Building and searching text indexes. Tests with a global allocator have their own binaries.

#[path = "../common/mod.rs"]
mod common;

mod addresses;
mod build;
mod format_1;
mod highlights;
mod matches;
mod ngram_phrases;
mod phrase_reads;
mod product_text;
mod search;
mod ties;
mod tokenizers;
