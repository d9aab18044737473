//! The file store, through an S3 client.

#[path = "../common/mod.rs"]
mod common;

mod conformance;
mod file_store;
