//! Classification of failures, timeouts of attempts, and backoff.

use std::fmt::Display;
use std::sync::atomic::Ordering;
use std::time::Duration;

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};
use stagedex_core::{Error, Result};

use crate::Store;
use crate::credentials::TokenServiceError;
use crate::error_text::{describe_error, find_cause};
use crate::store::MAX_CONCURRENT_TRANSFERS;

/// Short enough that a lease renewal gets a second attempt within the default lease timeout.
pub(crate) const SMALL_REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// For requests that may queue behind large transfers.
pub(crate) const LARGE_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Each timeout doubles the next one, so that a store that is only slow still answers in time.
const MAX_TIMEOUT_FACTOR: u32 = 4;
const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// After a store has lost power, each pooled connection breaks on its next use. As many broken
/// connections as a pool holds are therefore retried without a backoff.
const MAX_IMMEDIATE_RETRY_COUNT: usize = MAX_CONCURRENT_TRANSFERS;

/// Error codes that have a 4xx status although a new attempt may succeed. The last three refuse a
/// body that fails its checksum: on S3 and GCS, on MinIO, and on Azure.
const TRANSIENT_CODES: [&str; 6] = [
    "RequestTimeout",
    "IncompleteBody",
    "RequestTimeTooSkewed",
    "BadDigest",
    "XAmzContentChecksumMismatch",
    "Md5Mismatch",
];

/// Parts of a 400 or 403 response of S3 or Azure to a token that is wrong or has expired. GCS
/// answers 401.
const TOKEN_ERRORS: [&str; 5] = [
    "<Code>ExpiredToken",
    "<Code>InvalidToken<",
    "<Code>TokenRefreshRequired<",
    "token is expired",
    "Signature not valid in the specified time frame",
];

/// Parts of a 400 or 403 response that says nothing against the configured credentials: from S3,
/// from the token service and the key service behind it, and from Azure.
const CREDENTIAL_ERRORS: [&str; 6] = [
    "<Code>RequestExpired<",
    "<Code>IDPCommunicationError<",
    "<Code>InvalidIdentityToken<",
    "<Code>Throttling",
    "<Code>KMS.ThrottlingException<",
    "Request date header too old",
];

/// The error codes of a 404 that does not mean a missing object: of S3 and GCS, and of Azure.
const MISSING_BUCKET_CODES: [&str; 2] = ["<Code>NoSuchBucket<", "<Code>ContainerNotFound<"];

/// `object_store` reports S3's 301 for a wrong region without a status, like a broken connection.
const WRONG_REGION_MESSAGE: &str = "Received redirect without LOCATION";

/// `object_store` sends no update whose version lacks the ETag or, on GCS, the generation.
const MISSING_VERSION_MESSAGES: [&str; 2] = [
    "ETag required for conditional",
    "Version required for conditional",
];

/// Why one attempt failed.
#[derive(Debug)]
pub(crate) enum Failure {
    Timeout,
    /// A server error, a 503 that throttles, or a failed connect. A write may have been applied.
    Transient(String),
    /// An open connection was reset or closed. A write may have been applied.
    Disconnected(String),
    /// A 429, which GCS answers to more than one write a second of one object.
    Throttled(String),
    /// The credentials could not be checked or refreshed, or have lost their permissions.
    Unauthenticated(String),
    /// The store refused a token, or the token service refused to issue one. The answer is the same
    /// for an expired token and for a wrong one.
    TokenRefused(String),
    NotFound,
    NotModified,
    ConditionFailed,
    RangeNotSatisfiable,
    /// A refusal, or any response with a damaged status. So a write may have been applied.
    Permanent(String),
}

impl Failure {
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Timeout
                | Self::Transient(_)
                | Self::Disconnected(_)
                | Self::Throttled(_)
                | Self::Unauthenticated(_)
                | Self::TokenRefused(_)
        )
    }

    fn is_credential_refusal(&self) -> bool {
        matches!(self, Self::Unauthenticated(_) | Self::TokenRefused(_))
    }

    pub fn into_error(self, operation: &str, path: &str) -> Error {
        let message = format!("cannot {operation} {path:?} in the store: {self}");
        if self.is_transient() {
            Error::unavailable(message)
        } else {
            Error::internal(message)
        }
    }
}

impl Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Timeout => "the request timed out",
            Self::Transient(message)
            | Self::Disconnected(message)
            | Self::Throttled(message)
            | Self::Unauthenticated(message)
            | Self::TokenRefused(message)
            | Self::Permanent(message) => message,
            Self::NotFound => "it does not exist",
            Self::NotModified | Self::ConditionFailed => "the request's condition failed",
            Self::RangeNotSatisfiable => "the range is out of bounds",
        })
    }
}

impl From<object_store::Error> for Failure {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error as E;
        let first_cause = std::error::Error::source(&error);
        let response = find_cause::<RetryError>(&error);
        let is_disconnected = matches!(
            find_cause(&error).map(HttpError::kind),
            Some(HttpErrorKind::Request | HttpErrorKind::Interrupted)
        );
        let status = response.and_then(RetryError::status).map(|s| s.as_u16());
        let body = response.and_then(RetryError::body).unwrap_or_default();
        let cause_message = first_cause.map(ToString::to_string).unwrap_or_default();
        let is_version_missing = MISSING_VERSION_MESSAGES
            .iter()
            .any(|text| cause_message.starts_with(text));
        match error {
            E::Generic { .. } if is_version_missing => Self::ConditionFailed,
            _ if MISSING_BUCKET_CODES.iter().any(|code| body.contains(code))
                || (status.is_none() && error.to_string().contains(WRONG_REGION_MESSAGE)) =>
            {
                Self::Permanent(describe_error(&error))
            }
            E::NotFound { .. } => Self::NotFound,
            E::NotModified { .. } => Self::NotModified,
            // A 409 that a write without a condition can get too.
            _ if body.contains("<Code>OperationAborted<") => {
                Self::Transient(describe_error(&error))
            }
            E::AlreadyExists { .. } | E::Precondition { .. } => Self::ConditionFailed,
            _ if is_disconnected => Self::Disconnected(describe_error(&error)),
            _ if status == Some(416) => Self::RangeNotSatisfiable,
            _ if status == Some(429) => Self::Throttled(describe_error(&error)),
            _ if status == Some(401) || TOKEN_ERRORS.iter().any(|text| body.contains(text)) => {
                Self::TokenRefused(describe_error(&error))
            }
            _ if CREDENTIAL_ERRORS.iter().any(|text| body.contains(text)) => {
                Self::Unauthenticated(describe_error(&error))
            }
            _ if TRANSIENT_CODES.iter().any(|code| body.contains(code)) => {
                Self::Transient(describe_error(&error))
            }
            E::Generic { .. } if matches!(status, None | Some(408 | 500 | 502..)) => {
                Self::Transient(describe_error(&error))
            }
            _ if find_cause::<TokenServiceError>(&error).is_some() => {
                Self::TokenRefused(describe_error(&error))
            }
            _ => Self::Permanent(describe_error(&error)),
        }
    }
}

/// The retry state of one operation.
pub(crate) struct Retry<'a> {
    store: &'a Store,
    initial_timeout: Duration,
    timeout: Duration,
    backoff: Duration,
    immediate_retry_count: usize,
    has_permanent_failure: bool,
    attempt_start: Duration,
    elapsed: Duration,
}

impl<'a> Retry<'a> {
    pub fn new(store: &'a Store, initial_timeout: Duration) -> Self {
        let initial_timeout = initial_timeout.max(store.min_attempt_timeout);
        Self {
            store,
            initial_timeout,
            timeout: initial_timeout,
            backoff: INITIAL_BACKOFF,
            immediate_retry_count: 0,
            has_permanent_failure: false,
            attempt_start: store.environment().now(),
            elapsed: Duration::ZERO,
        }
    }

    /// The timeout of the next attempt.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// Sleeps before the next attempt, or returns `failure` if there will be none.
    pub async fn back_off(&mut self, failure: Failure) -> Result<(), Failure> {
        let environment = self.store.environment();
        // The cap keeps a long transfer, or a pause of this process, from using up the retries.
        self.elapsed += (environment.now() - self.attempt_start).min(self.timeout);
        // The status of one response may be damaged, so a second one must confirm a refusal.
        let is_unconfirmed = matches!(failure, Failure::Permanent(_))
            && !std::mem::replace(&mut self.has_permanent_failure, true);
        let is_retryable = failure.is_transient() && self.elapsed < self.store.retry_timeout;
        if !(is_retryable || is_unconfirmed) {
            return Err(failure);
        }
        if failure.is_credential_refusal() && self.backoff == INITIAL_BACKOFF {
            tracing::warn!(%failure, "the store refused the credentials; retrying");
        }
        tracing::debug!(%failure, "retrying a store request");
        if matches!(failure, Failure::Timeout) {
            self.timeout = (self.timeout * 2).min(self.initial_timeout * MAX_TIMEOUT_FACTOR);
        }
        if matches!(failure, Failure::Disconnected(_))
            && self.immediate_retry_count < MAX_IMMEDIATE_RETRY_COUNT
        {
            self.immediate_retry_count += 1;
        } else {
            let jitter = (environment.generate_random() % 1024) as u32;
            let delay = self.backoff * (1024 + jitter) / 2048;
            self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
            environment.sleep(delay).await;
            self.elapsed += delay;
        }
        self.attempt_start = environment.now();
        self.store.counters.retry_count.add(1);
        Ok(())
    }
}

impl Store {
    /// Repeats `attempt`, which receives its timeout, while it fails transiently, and once after
    /// a permanent failure.
    pub(crate) async fn retry<T, F>(
        &self,
        initial_timeout: Duration,
        attempt: impl Fn(Duration) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let mut retry = Retry::new(self, initial_timeout);
        loop {
            match attempt(retry.timeout()).await {
                Ok(output) => return Ok(output),
                Err(failure) => retry.back_off(failure).await?,
            }
        }
    }

    pub(crate) async fn await_response<T>(
        &self,
        timeout: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Failure> {
        let response = self.environment().timeout(timeout, request).await;
        let response = response.ok_or(Failure::Timeout)?;
        response.map_err(|error| self.classify_error(error))
    }

    fn classify_error(&self, error: object_store::Error) -> Failure {
        let status = find_cause(&error).and_then(RetryError::status);
        let is_access_lost = status == Some(http::StatusCode::FORBIDDEN)
            && self.shared.is_access_confirmed.load(Ordering::Relaxed);
        let failure = match Failure::from(error) {
            Failure::Permanent(message) if is_access_lost => Failure::Unauthenticated(message),
            failure => failure,
        };
        if failure.is_credential_refusal() {
            (self.shared.record_refusal)();
        }
        failure
    }
}
