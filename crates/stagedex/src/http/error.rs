//! The HTTP form of an error.

use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use stagedex_core::{Error, ErrorKind};
use stagedex_query::QueryError;

use super::get_request_id;
use crate::api::{ErrorCode, ErrorDetail, ErrorResponse};

pub(crate) type ApiResult<T> = Result<T, ApiError>;

pub(crate) struct ApiError(pub ErrorDetail);

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let code = match error.kind {
            ErrorKind::InvalidInput => ErrorCode::InvalidInput,
            ErrorKind::Unauthorized => ErrorCode::Unauthorized,
            ErrorKind::Forbidden => ErrorCode::Forbidden,
            ErrorKind::NotFound => ErrorCode::NotFound,
            ErrorKind::Conflict => ErrorCode::Conflict,
            ErrorKind::Expired => ErrorCode::Expired,
            ErrorKind::TooLarge => ErrorCode::TooLarge,
            ErrorKind::Overloaded => ErrorCode::Overloaded,
            ErrorKind::Unavailable | ErrorKind::Cancelled | ErrorKind::NotCached => {
                ErrorCode::Unavailable
            }
            ErrorKind::DamagedFile { .. } => ErrorCode::DamagedFile,
            ErrorKind::Internal => ErrorCode::Internal,
        };
        Self(ErrorDetail {
            code,
            retryable: matches!(code, ErrorCode::Overloaded | ErrorCode::Unavailable),
            message: error.message,
            request_id: get_request_id(),
            version: None,
            staleness_ms: None,
        })
    }
}

impl From<QueryError> for ApiError {
    fn from(
        QueryError {
            error,
            checked_version,
        }: QueryError,
    ) -> Self {
        Self(ErrorDetail {
            version: checked_version.map(|version| version.number),
            staleness_ms: checked_version.map(|version| version.staleness_ms),
            ..Self::from(error).0
        })
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code = self.0.code;
        if matches!(code, ErrorCode::DamagedFile | ErrorCode::Internal) {
            tracing::error!(
                request_id = self.0.request_id,
                error = self.0.message,
                "a request failed"
            );
        }
        let status = match code {
            ErrorCode::InvalidInput => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorCode::Forbidden => StatusCode::FORBIDDEN,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::Conflict => StatusCode::CONFLICT,
            ErrorCode::Expired => StatusCode::GONE,
            ErrorCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::Unavailable | ErrorCode::DamagedFile | ErrorCode::Internal => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        };
        // The query log reads the extension.
        let extension = Extension(self.0.clone());
        let mut response =
            (status, extension, Json(ErrorResponse { error: self.0 })).into_response();
        let headers = response.headers_mut();
        match code {
            ErrorCode::Unauthorized => {
                headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))
            }
            ErrorCode::Overloaded => headers.insert(RETRY_AFTER, HeaderValue::from(1)),
            _ => None,
        };
        response
    }
}
