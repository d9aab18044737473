//! The parts of a query's request and response that concern all of its matches.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

/// Counts the matches by their values of one column.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FacetRequest {
    /// A list counts once for each distinct element. Nulls are skipped.
    pub column: String,
    /// The number of most frequent values to return: 10 by default, and at most 10,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
    /// Counts the ranges between these ascending values instead. Each is the start of a range.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bounds: Option<Vec<Value>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum FacetCount {
    Value {
        value: Value,
        count: u64,
    },
    /// The values from `from` up to, but without, `to`. An open end is null.
    Range {
        from: Value,
        to: Value,
        count: u64,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SortColumn {
    pub column: String,
    /// Nulls come last in both directions.
    #[serde(default)]
    pub descending: bool,
}
