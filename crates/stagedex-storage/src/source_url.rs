//! Normalized locations in any bucket.

use std::fmt;
use std::str::FromStr;

use object_store::path::Path;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result};

/// A scheme, a bucket of 255 bytes and the longest key of S3 fit in this.
const MAX_URL_BYTES: usize = 2048;

/// A bucket, a prefix or an object. Its key is literal: nothing is percent-decoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceUrl {
    /// `SCHEME://BUCKET`, in lower case.
    pub(crate) bucket: String,
    /// Non-empty segments, joined by single slashes. It is empty for a whole bucket.
    pub(crate) key: String,
}

impl SourceUrl {
    /// Whether `other` is at or below this location, by whole segments.
    pub fn contains(&self, other: &Self) -> bool {
        let is_below = |rest: &str| self.key.is_empty() || rest.is_empty() || rest.starts_with('/');
        self.bucket == other.bucket && other.key.strip_prefix(&self.key).is_some_and(is_below)
    }

    /// The key or prefix within the bucket, without a trailing slash.
    pub fn key(&self) -> &str {
        &self.key
    }

    /// Returns the URL of the object `key` of the same bucket.
    pub fn format_object(&self, key: &str) -> String {
        format!("{}/{key}", self.bucket)
    }
}

impl FromStr for SourceUrl {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if text.len() > MAX_URL_BYTES {
            return Err(Error::invalid_input(format!(
                "the location has {} bytes; the limit is {MAX_URL_BYTES}",
                text.len()
            )));
        }
        let reject = |cause: &str| Error::invalid_input(format!("location {text:?}: {cause}"));
        let (scheme, location) = text.split_once("://").unwrap_or_default();
        let scheme = scheme.to_ascii_lowercase();
        if !["s3", "gs", "az"].contains(&scheme.as_str()) {
            return Err(reject("expected s3://BUCKET/PREFIX, gs://... or az://..."));
        }
        let mut segments = location.split('/');
        // The bucket becomes part of a request's host or path without any escaping.
        let bucket = segments.next().unwrap_or_default().to_ascii_lowercase();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        if !bucket.starts_with(char::is_alphanumeric) || !bucket.bytes().all(is_allowed) {
            return Err(reject(
                "expected a bucket name of letters, digits, '.', '-' and '_'",
            ));
        }
        let segments: Vec<_> = segments.filter(|segment| !segment.is_empty()).collect();
        let key = segments.join("/");
        Path::parse(&key)
            .map_err(|_| reject("a segment is \".\" or \"..\", or has a control character"))?;
        let bucket = format!("{scheme}://{bucket}");
        Ok(Self { bucket, key })
    }
}

impl fmt::Display for SourceUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.format_object(&self.key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn containment_is_by_whole_normalized_segments() {
        for (prefix, location, expected) in [
            ("s3://b/in", "s3://b/in/", true),
            ("s3://b/in/", "S3://B//in//x.parquet", true),
            ("s3://b", "s3://b/x", true),
            ("s3://b/in", "s3://b/input", false),
            ("s3://b/in", "s3://b/in%2Fx", false),
            ("s3://b/in", "s3://b/IN", false),
            ("s3://b/in", "s3://b", false),
            ("s3://b", "s3://b2/x", false),
            ("s3://b", "gs://b/x", false),
        ] {
            let parsed: SourceUrl = prefix.parse().unwrap();
            assert_eq!(
                parsed.contains(&location.parse().unwrap()),
                expected,
                "{location}"
            );
        }
    }

    #[test]
    fn ambiguous_locations_are_refused() {
        let long_url = format!("s3://b/{}", "x".repeat(MAX_URL_BYTES));
        for text in [
            "b/in",
            "file:///in",
            "s3://",
            "s3:///in",
            "s3://../in",
            "s3://user@b/in",
            "s3://b:1/in",
            "s3://b?x",
            "s3://b/in/../out",
            "s3://b/./in",
            "s3://b/in\n",
            &long_url,
        ] {
            assert!(text.parse::<SourceUrl>().is_err(), "{text}");
        }
    }
}
