//! The build: `text` tasks, a `text_merge` stage if those are small, and `text_collect`.

mod document_buffer;
mod inverter;
mod large_rows;
mod occurrences;
mod plan;
#[cfg(test)]
mod postings_tests;
mod run;
mod task;
mod token_stream;
mod vocabulary;
mod word_pairs;

pub use self::document_buffer::TextColumn;
pub use self::plan::plan_segment;
pub use self::task::run_task;
pub use word_pairs::MIN_PAIRED_TEXT_BYTES;
