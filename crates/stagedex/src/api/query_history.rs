//! The recent query traffic of the whole query tier.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryHistory {
    pub interval_ms: u64,
    /// The complete intervals of the last 15 minutes, oldest first. An interval in which none of
    /// the answering nodes was running is omitted.
    pub intervals: Vec<QueryInterval>,
    /// The URLs of the query nodes that did not answer. `intervals` lacks their queries.
    pub unreachable_nodes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryInterval {
    /// Milliseconds since the Unix epoch.
    pub start_time_ms: u64,
    /// The queries that ended in the interval, with any result.
    pub query_count: u64,
    /// Those with status 429.
    pub refused_count: u64,
    /// Those with status 503.
    pub failed_count: u64,
    /// Those with any other error.
    pub client_error_count: u64,
    /// The median duration, rounded up by at most 19%. It omits refusals and client errors, and is
    /// null without other queries.
    pub p50_ms: Option<f64>,
    /// Like `p50_ms`.
    pub p99_ms: Option<f64>,
}
