//! A request that can be sent more than once.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::{CONTENT_LENGTH, CONTENT_TYPE};
use reqwest::{Method, RequestBuilder, Url};
use serde::Serialize;
use tokio_util::io::ReaderStream;

use super::{ClientError, FilePart, Result};
use crate::api::RowFormat;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(45);
const FILE_BUFFER_BYTES: usize = 1 << 20;

/// Encoded rows for an append or upsert.
#[derive(Clone, Debug)]
pub enum Rows {
    Memory(RowFormat, Bytes),
    /// A file, which is streamed and whose path appears in error messages.
    File(RowFormat, PathBuf),
    FilePart(FilePart),
}

impl Rows {
    /// Encodes `rows` as JSON Lines.
    pub fn from_json(rows: impl IntoIterator<Item = serde_json::Value>) -> Self {
        let lines: String = rows.into_iter().map(|row| format!("{row}\n")).collect();
        Self::Memory(RowFormat::JsonLines, lines.into())
    }

    pub(super) fn get_file_name(&self) -> Option<String> {
        match self {
            Self::Memory(..) => None,
            Self::File(_, path) => Some(format_input_path(path)),
            Self::FilePart(part) => Some(part.get_name()),
        }
    }
}

/// Percent-encodes the bytes that are not UTF-8, so that a node refuses them in a partition's value.
pub(super) fn format_input_path(path: &Path) -> String {
    let chunks = path.as_os_str().as_encoded_bytes().utf8_chunks();
    let format_chunk = |chunk: std::str::Utf8Chunk<'_>| {
        let escapes = chunk.invalid().iter().map(|byte| format!("%{byte:02X}"));
        format!("{}{}", chunk.valid(), String::from_iter(escapes))
    };
    chunks.map(format_chunk).collect()
}

enum Body {
    Empty,
    Json(Bytes),
    Rows(Rows),
}

/// A request to any route; [`super::Client`] has a method for each documented one.
pub struct Request {
    method: Method,
    segments: Vec<String>,
    parameters: Vec<(&'static str, String)>,
    body: Body,
    pub(super) is_write: bool,
    /// Without it, a write gets the client's key, or a random one.
    pub(super) idempotency_key: Option<String>,
    pub(super) timeout: Option<Duration>,
    pub(super) max_retry_timeout: Duration,
}

impl Request {
    /// `segments` are the parts of the path, such as `["v1", "tables"]`; each is percent-encoded.
    pub fn new(method: Method, segments: &[&str]) -> Self {
        Self {
            is_write: method != Method::GET,
            idempotency_key: None,
            method,
            segments: segments.iter().map(ToString::to_string).collect(),
            parameters: Vec::new(),
            body: Body::Empty,
            timeout: Some(DEFAULT_TIMEOUT),
            max_retry_timeout: Duration::MAX,
        }
    }

    pub fn get(segments: &[&str]) -> Self {
        Self::new(Method::GET, segments)
    }

    pub fn post(segments: &[&str]) -> Self {
        Self::new(Method::POST, segments)
    }

    /// Adds a query parameter, unless `value` is `None`.
    #[must_use]
    pub fn with_parameter(mut self, name: &'static str, value: Option<impl ToString>) -> Self {
        let parameter = value.map(|value| (name, value.to_string()));
        self.parameters.extend(parameter);
        self
    }

    /// # Panics
    /// If `body` has no JSON form, as a map with compound keys has none.
    #[must_use]
    pub fn with_json(mut self, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("the request has a JSON form");
        self.body = Body::Json(body.into());
        self
    }

    #[must_use]
    pub fn with_rows(mut self, rows: Rows) -> Self {
        let file_name = rows.get_file_name();
        self.body = Body::Rows(rows);
        self.with_parameter("file_name", file_name)
            .without_timeout()
    }

    /// For a request whose duration grows with the size of the table or of the body.
    #[must_use]
    pub fn without_timeout(mut self) -> Self {
        self.timeout = None;
        self
    }

    pub(super) async fn create_builder(
        &self,
        http: &reqwest::Client,
        base_url: &Url,
    ) -> Result<RequestBuilder> {
        let builder = http.request(self.method.clone(), self.create_url(base_url)?);
        Ok(match &self.body {
            Body::Empty => builder,
            Body::Json(bytes) => builder
                .header(CONTENT_TYPE, "application/json")
                .body(bytes.clone()),
            Body::Rows(Rows::Memory(format, bytes)) => builder
                .header(CONTENT_TYPE, format.content_type())
                .body(bytes.clone()),
            Body::Rows(Rows::FilePart(part)) => {
                let owned_part = part.clone();
                let content = tokio::task::spawn_blocking(move || owned_part.read_content()).await;
                let content = content
                    .map_err(anyhow::Error::from)
                    .flatten()
                    .map_err(|error| {
                        ClientError::InvalidRequest(format!(
                            "cannot read {}: {error}",
                            part.get_name()
                        ))
                    })?;
                let content_type = part.get_format().content_type();
                builder.header(CONTENT_TYPE, content_type).body(content)
            }
            Body::Rows(Rows::File(format, path)) => {
                let describe = |error| {
                    ClientError::InvalidRequest(format!("cannot read {}: {error}", path.display()))
                };
                let file = tokio::fs::File::open(path).await.map_err(describe)?;
                let length = file.metadata().await.map_err(describe)?.len();
                let stream = ReaderStream::with_capacity(file, FILE_BUFFER_BYTES);
                builder
                    .header(CONTENT_TYPE, format.content_type())
                    .header(CONTENT_LENGTH, length)
                    .body(reqwest::Body::wrap_stream(stream))
            }
        })
    }

    fn create_url(&self, base_url: &Url) -> Result<Url> {
        // URL normalization removes these segments, which would select another route.
        let mut segments = self.segments.iter();
        if let Some(name) = segments.find(|name| matches!(name.as_str(), "" | "." | "..")) {
            let message = format!("{name:?} is not a valid name or id");
            return Err(ClientError::InvalidRequest(message));
        }
        let mut url = base_url.clone();
        url.path_segments_mut()
            .expect("an HTTP URL has a path")
            .pop_if_empty()
            .extend(&self.segments);
        if !self.parameters.is_empty() {
            url.query_pairs_mut().extend_pairs(&self.parameters);
        }
        Ok(url)
    }
}
