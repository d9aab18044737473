//! Inputs that spell the same rows differently load alike, and bad ones are refused precisely.

mod arrow_types;
mod common;
mod conversions;
mod directories;
mod inference;
mod json_lines;
mod limits;

use arrow_ipc::writer::StreamWriter;
use common::*;
use parquet::file::properties::WriterProperties;
use serde_json::{Value, json};
use stagedex_core::{Result, Schema};
use stagedex_rows::{Input, InputFormat, convert_to_json};

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T>, expected: &str) {
    let error = result.unwrap_err();
    assert_eq!(
        error.kind,
        stagedex_core::ErrorKind::InvalidInput,
        "{error}"
    );
    assert!(
        error.message.starts_with("input: ") && error.message.contains(expected),
        "{error}"
    );
}
