//! The stored formats, which `docs/format/text.md` specifies.

pub mod addresses;
pub mod bit_packing;
pub mod container;
pub mod dictionary;
pub mod excerpt;
pub mod part;
pub mod posting_cursor;
pub mod posting_encoder;
pub mod posting_list;
