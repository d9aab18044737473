//! The stored formats, which `docs/format/text.md` specifies.

pub mod addresses;
pub mod bit_packing;
pub mod bit_scan;
pub mod byte_coding;
pub mod column_totals;
pub mod container;
pub mod dictionary;
pub mod document_list;
pub mod format_1;
pub mod format_1_excerpt;
pub mod frequency_table;
pub mod lengths;
pub mod list_layout;
pub mod list_matching;
pub mod loading;
pub mod norms;
pub mod part;
pub mod part_writer;
pub mod positions;
pub mod postings;
pub mod postings_encoder;
pub mod record;
pub mod term_group;
pub mod verification;
pub mod word_pair;
