//! The shared types as format 1 stored them, and their conversions to the current ones.
//!
//! The encoding is positional, so these definitions never change. Neither may the current types
//! that they contain: [`Key`], [`Metric`], [`QuantizerKind`] and [`RowChecksum`].

use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::Deserialize;

use crate::{Key, Metric, QuantizerKind, RowChecksum};

/// A sequence that converts each of its elements.
#[derive(Deserialize)]
pub struct List<T>(Vec<T>);

impl<Format1: Into<T>, T> From<List<Format1>> for Vec<T> {
    fn from(list: List<Format1>) -> Self {
        list.0.into_iter().map(Into::into).collect()
    }
}

#[derive(Deserialize)]
pub struct FileRef {
    path: Arc<str>,
    format_version: u16,
    size_bytes: u64,
    content_length: u64,
    checksum_offset: u64,
    checksum: u64,
}

impl From<FileRef> for crate::FileRef {
    fn from(file: FileRef) -> Self {
        Self {
            path: file.path,
            format_version: file.format_version,
            size_bytes: file.size_bytes,
            content_length: file.content_length,
            checksum_offset: file.checksum_offset,
            checksum: file.checksum,
        }
    }
}

#[derive(Deserialize)]
pub struct Fragment {
    id: u32,
    file: FileRef,
    row_count: u32,
    column_bytes: Vec<u64>,
    deletions: Option<(FileRef, RowChecksum)>,
    key_range: Option<(Key, Key)>,
}

impl From<Fragment> for Arc<crate::Fragment> {
    fn from(fragment: Fragment) -> Self {
        let deletions = fragment
            .deletions
            .map(|(file, rows)| crate::DeletionFile::new(file.into(), rows));
        Self::new(crate::Fragment {
            id: fragment.id,
            file: fragment.file.into(),
            row_count: fragment.row_count,
            column_bytes: fragment.column_bytes,
            deletions,
            key_range: fragment.key_range,
            has_sorted_keys: false,
            derived_files: Vec::new(),
        })
    }
}

#[derive(Deserialize)]
pub struct Segment {
    fragment_ids: RoaringBitmap,
    files: List<FileRef>,
    metadata: Bytes,
}

impl From<Segment> for crate::Segment {
    fn from(segment: Segment) -> Self {
        Self {
            fragment_ids: segment.fragment_ids,
            files: segment.files.into(),
            metadata: segment.metadata,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
pub enum ColumnType {
    Text,
    Vector(u32),
    Arrow(String),
}

impl From<ColumnType> for crate::ColumnType {
    fn from(column_type: ColumnType) -> Self {
        match column_type {
            ColumnType::Text => Self::Text,
            ColumnType::Vector(dimension) => Self::new_vector(dimension),
            ColumnType::Arrow(name) => Self::Arrow(name),
        }
    }
}

#[derive(Deserialize)]
pub struct Schema {
    key: String,
    columns: Vec<(String, ColumnType)>,
}

impl From<Schema> for crate::Schema {
    fn from(schema: Schema) -> Self {
        let columns = schema.columns.into_iter();
        Self::new(schema.key).with_columns(columns.map(|(name, stored)| (name, stored.into())))
    }
}

#[derive(Deserialize)]
pub struct IndexSpec {
    name: String,
    kind: IndexKind,
}

#[derive(Deserialize)]
enum IndexKind {
    Vector(String, Metric, Option<u32>, Option<QuantizerKind>),
    Text(Vec<String>, Option<String>, bool),
    Scalar(String),
}

impl From<IndexSpec> for crate::IndexSpec {
    fn from(IndexSpec { name, kind }: IndexSpec) -> Self {
        let kind = match kind {
            IndexKind::Vector(column, metric, partition_count, quantizer) => {
                crate::IndexKind::Vector {
                    column,
                    metric,
                    partition_count,
                    quantizer,
                    target_recall: None,
                }
            }
            IndexKind::Text(columns, tokenizer, positions) => crate::IndexKind::Text {
                columns,
                tokenizer,
                positions,
                tokenizer_version: 1,
            },
            IndexKind::Scalar(column) => crate::IndexKind::Scalar { column },
        };
        Self { name, kind }
    }
}

#[derive(Deserialize)]
pub struct Error {
    kind: ErrorKind,
    message: String,
}

#[derive(Deserialize)]
enum ErrorKind {
    InvalidInput,
    Unauthorized,
    Forbidden,
    NotFound,
    Conflict,
    Expired,
    TooLarge,
    Overloaded,
    Unavailable,
    DamagedFile(String),
    Cancelled,
    Internal,
}

impl Error {
    pub fn into_current(self) -> crate::Error {
        let kind = match self.kind {
            ErrorKind::InvalidInput => crate::ErrorKind::InvalidInput,
            ErrorKind::Unauthorized => crate::ErrorKind::Unauthorized,
            ErrorKind::Forbidden => crate::ErrorKind::Forbidden,
            ErrorKind::NotFound => crate::ErrorKind::NotFound,
            ErrorKind::Conflict => crate::ErrorKind::Conflict,
            ErrorKind::Expired => crate::ErrorKind::Expired,
            ErrorKind::TooLarge => crate::ErrorKind::TooLarge,
            ErrorKind::Overloaded => crate::ErrorKind::Overloaded,
            ErrorKind::Unavailable => crate::ErrorKind::Unavailable,
            ErrorKind::DamagedFile(path) => crate::ErrorKind::DamagedFile { path },
            ErrorKind::Cancelled => crate::ErrorKind::Cancelled,
            ErrorKind::Internal => crate::ErrorKind::Internal,
        };
        crate::Error::new(kind, self.message)
    }
}
