//! The error of a query.

use serde::{Deserialize, Serialize};
use stagedex_core::Error;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QueryError {
    pub error: Error,
    /// Set if the request was refused for one version, so that a later version may accept it.
    pub checked_version: Option<CheckedVersion>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckedVersion {
    pub number: u64,
    pub staleness_ms: u64,
}

impl From<Error> for QueryError {
    fn from(error: Error) -> Self {
        Self {
            error,
            checked_version: None,
        }
    }
}

impl From<QueryError> for Error {
    fn from(error: QueryError) -> Self {
        error.error
    }
}
