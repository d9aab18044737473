//! The formats in which users send rows.

use std::path::Path;

use stagedex_core::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputFormat {
    Parquet,
    ArrowStream,
    JsonLines,
    Csv,
}

impl InputFormat {
    const ALL: [Self; 4] = [Self::Parquet, Self::ArrowStream, Self::JsonLines, Self::Csv];

    /// Whether the values are text without types, and the whole input may be compressed.
    pub fn is_text(self) -> bool {
        matches!(self, Self::JsonLines | Self::Csv)
    }

    pub fn content_type(self) -> &'static str {
        match self {
            Self::Parquet => "application/vnd.apache.parquet",
            Self::ArrowStream => "application/vnd.apache.arrow.stream",
            Self::JsonLines => "application/x-ndjson",
            Self::Csv => "text/csv",
        }
    }

    /// Parses the value of a `Content-Type` header, whose parameters are ignored.
    pub fn from_content_type(header: &str) -> Result<Self> {
        let media_type = header.split(';').next().unwrap_or_default().trim();
        let matches = |format: &Self| format.content_type().eq_ignore_ascii_case(media_type);
        Self::ALL.into_iter().find(matches).ok_or_else(|| {
            let expected = Self::ALL.map(Self::content_type).join(", ");
            Error::invalid_input(format!("Content-Type {header:?} is not one of {expected}"))
        })
    }

    /// Whether the extension of `path` indicates gzip or Zstandard.
    pub fn is_compressed_path(path: &Path) -> bool {
        let extension = path.extension().unwrap_or_default();
        ["gz", "zst"]
            .iter()
            .any(|name| extension.eq_ignore_ascii_case(name))
    }

    /// Returns the format that the extension of `path` indicates.
    pub fn from_path(path: &Path) -> Option<Self> {
        match path.extension()?.to_str()?.to_ascii_lowercase().as_str() {
            "parquet" | "parq" | "pq" => Some(Self::Parquet),
            "arrows" | "arrow" => Some(Self::ArrowStream),
            "jsonl" | "ndjson" | "json" => Some(Self::JsonLines),
            "csv" => Some(Self::Csv),
            _ if Self::is_compressed_path(path) => {
                Self::from_path(path.file_stem()?.as_ref()).filter(|format| format.is_text())
            }
            _ => None,
        }
    }
}
