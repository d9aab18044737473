//! The explanation of a query, for its response and for the log of slow and failed queries.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stagedex_core::timing::TimeParts;
use utoipa::ToSchema;

/// A profile that outlives its query.
pub type SharedProfile = Arc<Mutex<QueryProfile>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryProfile {
    pub plan: PlanProfile,
    pub steps: Vec<StepProfile>,
    /// What the query's time was spent on. It is known only after the response, for the log.
    #[serde(skip)]
    pub times: TimeParts,
    /// The URL of the node whose answer the first round of tasks waited for, for the log.
    #[serde(skip)]
    pub last_node: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlanProfile {
    /// `vector`, `text`, `phrase`, `hybrid` or `list`.
    pub kind: String,
    /// Null if the query has no vector, or scans the table's vectors.
    pub vector_index: Option<String>,
    /// Null if the query has no text, or scans the table's text.
    pub text_index: Option<String>,
    /// Present if the query's columns span several text indexes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_text_indexes: Vec<String>,
    /// The indexes of the filter's columns.
    pub scalar_indexes: Vec<String>,
    /// The filter's columns without an index, other than the key.
    pub unindexed_filter_columns: Vec<String>,
    /// The number of rows that each ranking searches for.
    pub candidate_count: u64,
    pub shard_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StepProfile {
    pub name: String,
    /// The shards of the step. It is empty for a step of the node that received the query.
    pub shards: Vec<u32>,
    /// The elapsed time, waits included.
    pub time_ms: f64,
    /// The rows that the step produced. For `filter` it is an estimate of the matches.
    pub row_count: u64,
    /// The rows that a vector search or a scan compared.
    pub scanned_row_count: u64,
    /// The rows whose 8-bit codes or original vectors a search of a vector index read.
    pub refined_row_count: u64,
    /// The rows that a search of an index tested against the filter and the deletions.
    pub tested_row_count: u64,
    /// The bytes of vector codes that the step scanned, and of file ranges that it read.
    pub read_bytes: u64,
}

impl StepProfile {
    /// Describes a step that began at `start_time` and ends now.
    pub(crate) fn new(name: &str, start_time: Instant, row_count: usize) -> Self {
        Self {
            row_count: row_count as u64,
            ..Self::for_wait(name, start_time.elapsed())
        }
    }

    pub(crate) fn for_wait(name: &str, time: Duration) -> Self {
        Self {
            name: name.into(),
            time_ms: time.as_micros() as f64 / 1e3,
            ..Self::default()
        }
    }
}
