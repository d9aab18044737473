//! Row writers against a real leader on an in-memory store.

mod cluster;
mod groups;
mod if_greater;
mod index_restore;
mod key_lookups;
mod partial_rows;
mod races;
mod requests;
mod segments;
