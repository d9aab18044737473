//! Input formats and stored fragments.

#[path = "../common/mod.rs"]
mod common;

mod fragments;
mod input;
mod stored_types;
