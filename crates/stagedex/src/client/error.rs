//! The errors of [`super::Client`].

use bytes::Bytes;
use reqwest::StatusCode;

use crate::api::{ErrorCode, ErrorDetail, ErrorResponse};
use crate::http::describe_error;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The service answered with an error.
    #[error("{}", describe_api_error(*status, detail))]
    Api { status: u16, detail: ErrorDetail },
    /// Something other than the service, such as a proxy, answered with an error.
    #[error("the server answered with HTTP status {0}")]
    UnexpectedStatus(StatusCode),
    /// No complete response arrived. The outcome of a write is unknown.
    #[error("{}", describe_transport_error(.0))]
    Transport(reqwest::Error),
    /// The node stopped answering during a request without a timeout. The outcome of a write is unknown.
    #[error("the node stopped answering /healthz: {}", describe_error(.0))]
    Unresponsive(reqwest::Error),
    /// A write was refused after an attempt without a definite answer. A refusal binds no idempotency
    /// key, so that attempt commits if it arrives once the table allows it.
    #[error(
        "an attempt of the write got no definite answer and may still take effect, although the next was refused: {0}"
    )]
    UnknownOutcome(Box<Self>),
    /// The request was not sent.
    #[error("{0}")]
    InvalidRequest(String),
    #[error("cannot decode the response: {0}")]
    InvalidResponse(serde_json::Error),
}

impl ClientError {
    /// Returns the body of `response`, or the error that it reports.
    pub(crate) async fn read_response(response: reqwest::Response) -> Result<Bytes, Self> {
        let status = response.status();
        let body = response.bytes().await?;
        if status.is_success() {
            return Ok(body);
        }
        Err(match serde_json::from_slice::<ErrorResponse>(&body) {
            Ok(response) => Self::Api {
                status: status.as_u16(),
                detail: response.error,
            },
            Err(_) => Self::UnexpectedStatus(status),
        })
    }

    /// The HTTP status, if a response arrived.
    pub fn get_status(&self) -> Option<u16> {
        match self {
            Self::Api { status, .. } => Some(*status),
            Self::UnexpectedStatus(status) => Some(status.as_u16()),
            _ => None,
        }
    }

    /// The error code, if the service answered.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api { detail, .. } => Some(detail.code),
            _ => None,
        }
    }

    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Api { detail, .. } => detail.retryable,
            Self::UnexpectedStatus(status) => matches!(status.as_u16(), 429 | 502..=504),
            Self::Transport(_) | Self::Unresponsive(_) | Self::UnknownOutcome(_) => true,
            Self::InvalidRequest(_) | Self::InvalidResponse(_) => false,
        }
    }

    pub(super) fn is_connect_failure(&self) -> bool {
        matches!(self, Self::Transport(error) if error.is_connect())
    }
}

/// Names the request if the cause is in the service, whose log may then have more.
fn describe_api_error(status: u16, detail: &ErrorDetail) -> String {
    match &detail.request_id {
        Some(id) if status >= 500 => format!("{} (request {id})", detail.message),
        _ => detail.message.clone(),
    }
}

fn describe_transport_error(error: &reqwest::Error) -> String {
    let description = describe_error(error);
    if error.is_connect() {
        format!("{description}; check that a cluster runs at this URL")
    } else {
        description
    }
}

impl From<reqwest::Error> for ClientError {
    fn from(error: reqwest::Error) -> Self {
        if error.is_builder() {
            Self::InvalidRequest(describe_error(&error))
        } else {
            Self::Transport(error)
        }
    }
}
