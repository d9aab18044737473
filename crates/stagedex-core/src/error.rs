//! The error type, classified by what the caller should do next.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The request is wrong and changed nothing.
    InvalidInput,
    Unauthorized,
    Forbidden,
    NotFound,
    /// Another writer won. A new request may succeed.
    Conflict,
    /// The requested version is no longer retained.
    Expired,
    TooLarge,
    /// The node lacks capacity, and the request had no effect. Retry after a delay.
    Overloaded,
    /// A dependency did not answer. Retry; the outcome of a write is unknown.
    Unavailable,
    /// The immutable file at `path` is missing or fails its checksum.
    DamagedFile {
        path: String,
    },
    /// The result is no longer needed.
    Cancelled,
    Internal,
    /// The job needs data that is not cached, and may not read the store. Run it where it may.
    NotCached,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

/// Keeps users' text from acting as terminal commands.
pub fn escape_controls(text: &str) -> String {
    if !text.contains(char::is_control) {
        return text.into();
    }
    let escape = |character: char| {
        if character.is_control() {
            character.escape_default().to_string()
        } else {
            character.to_string()
        }
    };
    text.chars().map(escape).collect()
}

impl Error {
    /// Control characters are escaped, because `message` may quote input, and is printed and logged.
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        let message = escape_controls(&message.to_string());
        Self { kind, message }
    }

    pub fn invalid_input(message: impl Display) -> Self {
        Self::new(ErrorKind::InvalidInput, message)
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(ErrorKind::NotFound, message)
    }

    pub fn conflict(message: impl Display) -> Self {
        Self::new(ErrorKind::Conflict, message)
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::new(ErrorKind::Unavailable, message)
    }

    pub fn internal(message: impl Display) -> Self {
        Self::new(ErrorKind::Internal, message)
    }

    pub fn damaged_file(path: &str, cause: impl Display) -> Self {
        let kind = ErrorKind::DamagedFile { path: path.into() };
        Self::new(kind, format!("file {path} is damaged: {cause}"))
    }

    /// Prefixes the message with `context` and keeps the kind.
    #[must_use]
    pub fn with_context(self, context: impl Display) -> Self {
        Self::new(self.kind, format!("{context}: {}", self.message))
    }

    /// Whether the same request may succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(self.kind, ErrorKind::Overloaded | ErrorKind::Unavailable)
    }
}
