//! Converts between the locations in a table's metadata and those of an import.

use stagedex_core::{Error, Result};
use stagedex_storage::SourceUrl;
use url::Url;

/// Parses a location whose key is literal, with any of the schemes that Hadoop gives the stores.
pub(crate) fn parse_location(location: &str) -> Result<SourceUrl> {
    let (scheme, rest) = location.split_once("://").unwrap_or_default();
    let (authority, key) = rest.split_once('/').unwrap_or((rest, ""));
    match scheme {
        "s3a" | "s3n" => format!("s3://{rest}").parse(),
        "gcs" => format!("gs://{rest}").parse(),
        "abfs" | "abfss" | "wasb" | "wasbs" => {
            // The account is that of the workers.
            let (container, _account) = authority.split_once('@').unwrap_or((authority, ""));
            format!("az://{container}/{key}").parse()
        }
        _ => location.parse(),
    }
}

/// Like [`parse_location`], for a percent-encoded one.
pub(crate) fn decode_url(url: &Url) -> Result<SourceUrl> {
    parse_location(&urlencoding::decode(url.as_str()).map_err(Error::invalid_input)?)
}

pub(crate) fn encode_url(url: &SourceUrl) -> Result<Url> {
    let segments = Vec::from_iter(url.key().split('/').map(urlencoding::encode));
    Url::parse(&url.format_object(&segments.join("/"))).map_err(Error::invalid_input)
}
