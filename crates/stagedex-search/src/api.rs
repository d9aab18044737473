//! Requests and responses of the HTTP API's read routes.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use stagedex_core::{Error, Metric, QuantizerKind, Result, TargetRecall, WideningLimits};
use utoipa::ToSchema;

pub use crate::boost::BoostRequest;
pub use crate::collector_api::{FacetCount, FacetRequest, SortColumn};
pub use crate::profile::{PlanProfile, QueryProfile, SharedProfile, StepProfile};

/// The largest `limit` of a query.
pub const MAX_LIMIT: u32 = 100_000;
/// The largest `candidate_count` of a query, and the largest sum of its `offset` and `limit`.
pub const MAX_CANDIDATE_COUNT: u32 = 1_000_000;
/// The largest size of a query's `text` or `phrase`.
pub const MAX_TEXT_BYTES: usize = 16 * 1024;
/// The largest length of a query's `order_by`.
pub const MAX_SORT_COLUMN_COUNT: usize = 3;
/// The largest `timeout_ms` of a query: one day.
pub const MAX_TIMEOUT_MS: u64 = 86_400_000;

/// Keeps every score positive and finite as an `f32`.
const TEXT_WEIGHT_RANGE: std::ops::RangeInclusive<f64> = 1e-6..=1e6;

const MAX_VECTOR_WEIGHT: f64 = 1e6;
const MAX_EDITS: u32 = 2;
const MAX_BOOST_COUNT: usize = 16;
/// The largest size of all strings of `synonyms`, with one byte added for each.
const MAX_SYNONYM_BYTES: usize = 64 * 1024;

const MAX_FACET_COUNT: u64 = 64;
const MAX_FACET_LIMIT: u64 = 10_000;
const MAX_BOUND_COUNT: u64 = 1000;

const DEFAULT_LIMIT: u32 = 10;
const DEFAULT_TIMEOUT_MS: u64 = 30_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Consistency {
    /// A version that was the latest at most one second ago.
    #[default]
    Bounded,
    /// A version that includes every commit acknowledged before the query.
    Strong,
}

/// Which of the words of `text` a row must contain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum TextOperator {
    /// Any of them.
    #[default]
    Or,
    /// All of them, each in any searched column.
    And,
}

/// How the scores of one word or phrase in several columns are joined.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum TextCombination {
    #[default]
    Sum,
    /// The score of the best column.
    Max,
}

/// A search of one version of a table. Without `vector`, `text` and `phrase`, it returns the rows
/// that match `filter` in key order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryRequest {
    /// Ranks rows by distance to this vector.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vec<f32>>,
    /// Like `vector`, with the stored vector of the row that has this key. That row is no match.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector_key: Option<serde_json::Value>,
    /// Ranks rows that contain any of these words by BM25.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    /// Ranks rows that contain these consecutive words by BM25.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub phrase: Option<String>,
    /// A SQL predicate, applied before ranking.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filter: Option<String>,
    /// The number of rows to return: 10 by default, and at most 100,000. With `count` or `facets` it may
    /// be 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
    /// The number of rows to skip first. Its sum with `limit` is at most 1,000,000. Pages of one
    /// `version` whose offsets are multiples of one `limit` never repeat a row.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<u32>,
    /// The number of rows that a vector query searches for, or that a hybrid query fuses of each
    /// ranking. By default it grows with `offset + limit`, and is at least 100 in a hybrid query.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub candidate_count: Option<u32>,
    /// Adds `match_count`, the exact number of matches, to the response.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<bool>,
    /// Adds `facets`, with exact counts of all matches, to the response.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facets: Option<Vec<FacetRequest>>,
    /// Sorts all matches by up to three columns, and then by key, instead of ranking them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order_by: Option<Vec<SortColumn>>,
    /// Keeps only the first row of each value of this column, and every row where it is null.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub collapse: Option<String>,
    /// Multiplies each score by 1 plus the sum of at most 16 weighted signals. It excludes `order_by`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub boosts: Option<Vec<BoostRequest>>,
    /// Adds `highlights`: the ranges of these text columns that match `text` or `phrase`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub highlight: Option<Vec<String>>,
    /// Columns to return in addition to the key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub columns: Option<Vec<String>>,
    /// Removes the nearest rows whose `_distance` exceeds this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_distance: Option<f64>,
    /// The weight of the vector's ranking in a hybrid query: 1 by default, and from 0 to 1,000,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector_weight: Option<f64>,
    /// The number of partitions to search. The default is calibrated by the build.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nprobes: Option<u32>,
    /// Compares `vector` with the table's own vectors instead of using an index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub exhaustive: Option<bool>,
    /// The default is the index's metric, or `l2` without an index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metric: Option<Metric>,
    /// The default is the oldest vector index that fits `vector`, `vector_column` and `metric`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector_index: Option<String>,
    /// Required if the table has several vector columns and no vector index selects one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector_column: Option<String>,
    /// The default is the oldest text index that has `text_columns`, and positions for a `phrase`. A query
    /// searches several if they have equal age, or if no index has all of `text_columns`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text_index: Option<String>,
    /// The default is the index's columns, or all string columns but the key without an index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text_columns: Option<Vec<String>>,
    /// The default is `or`. It needs `text`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operator: Option<TextOperator>,
    /// Multiplies the scores of searched columns. A weight is 1 by default, and from 0.000001 to 1,000,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text_weights: Option<BTreeMap<String, f64>>,
    /// The default is `sum`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub combine: Option<TextCombination>,
    /// Also matches the words that start with the last word of `text`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prefix: Option<bool>,
    /// Also matches the words within this many edits of each word of `text`: 0 (the default) to 2.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_edits: Option<u32>,
    /// For a word of `text`, the words that also match it. Each string must give one token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub synonyms: Option<BTreeMap<String, Vec<String>>>,
    /// The default is 30,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    /// Reads exactly this version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    /// Answers as if this staged build were committed now. The read is strong, and excludes `version`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub staged_build: Option<String>,
    /// Waits for this version or a later one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub consistency: Option<Consistency>,
    /// Adds the plan, and each step's time, rows and bytes, to the response.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub profile: Option<bool>,
}

impl QueryRequest {
    /// Returns `limit` or its default.
    pub fn get_limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_LIMIT) as usize
    }

    /// Returns `timeout_ms` or its default.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS))
    }

    /// Whether the response has `match_count` or `facets`.
    pub(crate) fn has_totals(&self) -> bool {
        self.count == Some(true) || self.facets.is_some()
    }

    pub(crate) fn has_vector(&self) -> bool {
        self.vector.is_some() || self.vector_key.is_some()
    }

    pub(crate) fn has_boosts(&self) -> bool {
        self.boosts
            .as_ref()
            .is_some_and(|boosts| !boosts.is_empty())
    }

    pub(crate) fn count_synonym_bytes(&self) -> usize {
        let entries = self.synonyms.iter().flatten();
        let words = entries.flat_map(|(word, synonyms)| synonyms.iter().chain([word]));
        words.map(|word| word.len() + 1).sum()
    }

    /// Whether the response depends on more matches than it has rows.
    pub(crate) fn uses_all_matches(&self) -> bool {
        self.has_totals() || self.order_by.is_some() || self.collapse.is_some() || self.has_boosts()
    }

    /// Returns one of several searches that together give this page. Only the first has its totals.
    pub(crate) fn create_window(
        &self,
        candidate_count: usize,
        limit: usize,
        is_first: bool,
    ) -> Self {
        Self {
            candidate_count: Some(candidate_count as u32),
            limit: Some(limit as u32),
            offset: None,
            columns: None,
            highlight: None,
            count: self.count.filter(|_| is_first),
            facets: self.facets.clone().filter(|_| is_first),
            ..self.clone()
        }
    }

    /// Checks everything that does not depend on the table.
    pub fn validate(&self) -> Result<()> {
        let limit = self.limit.filter(|&limit| limit > 0 || !self.has_totals());
        check_range("limit", limit.map(u64::from), MAX_LIMIT.into())?;
        self.validate_collectors()?;
        let (candidate_count, max_count) = (self.candidate_count, MAX_CANDIDATE_COUNT.into());
        check_range("candidate_count", candidate_count.map(u64::from), max_count)?;
        let end = self
            .offset
            .map(|offset| u64::from(offset) + self.get_limit() as u64);
        check_range("offset + limit", end.filter(|&end| end > 0), max_count)?;
        check_range("nprobes", self.nprobes.map(u64::from), u32::MAX.into())?;
        check_range("timeout_ms", self.timeout_ms, MAX_TIMEOUT_MS)?;
        let mut components = self.vector.iter().flatten();
        if let Some(index) = components.position(|value| !value.is_finite()) {
            let message = format!("vector[{index}] is not a finite 32-bit number");
            return Err(Error::invalid_input(message));
        }
        for (name, text) in [("text", &self.text), ("phrase", &self.phrase)] {
            let length = text.as_ref().map_or(0, String::len);
            if length > MAX_TEXT_BYTES {
                let message = format!("{name} has {length} bytes; the limit is {MAX_TEXT_BYTES}");
                return Err(Error::invalid_input(message));
            }
        }
        if self.text.is_some() && self.phrase.is_some() {
            return Err(Error::invalid_input("text and phrase cannot both be set"));
        }
        if self.text_columns.as_ref().is_some_and(Vec::is_empty) {
            return Err(Error::invalid_input("text_columns must not be empty"));
        }
        self.validate_rankings()?;
        self.validate_scoring()?;
        if self.version.is_some() && self.staged_build.is_some() {
            return Err(Error::invalid_input(
                "version and staged_build cannot both be set",
            ));
        }
        match (self.version, self.min_version) {
            (Some(version), Some(min_version)) if version < min_version => {
                Err(Error::invalid_input(format!(
                    "version {version} is below min_version {min_version}"
                )))
            }
            _ => Ok(()),
        }
    }

    fn validate_collectors(&self) -> Result<()> {
        let column_count = self.order_by.as_ref().map(|columns| columns.len() as u64);
        check_range(
            "the length of order_by",
            column_count,
            MAX_SORT_COLUMN_COUNT as u64,
        )?;
        let facets = self.facets.as_deref().unwrap_or_default();
        check_range(
            "the length of facets",
            Some(facets.len().max(1) as u64),
            MAX_FACET_COUNT,
        )?;
        for (index, facet) in facets.iter().enumerate() {
            let bound_count = facet.bounds.as_ref().map(|bounds| bounds.len() as u64);
            check_range(
                &format!("facets[{index}].limit"),
                facet.limit.map(u64::from),
                MAX_FACET_LIMIT,
            )?;
            check_range(
                &format!("the length of facets[{index}].bounds"),
                bound_count,
                MAX_BOUND_COUNT,
            )?;
            if facet.limit.is_some() && facet.bounds.is_some() {
                return Err(Error::invalid_input(format!(
                    "facets[{index}] has both limit and bounds"
                )));
            }
        }
        Ok(())
    }

    /// Checks that each field has the ranking that it modifies.
    fn validate_rankings(&self) -> Result<()> {
        let has_words = self.text.is_some() || self.phrase.is_some();
        let text = ("text", self.text.is_some());
        let words = ("text or phrase", has_words);
        let vector = ("vector or vector_key", self.has_vector());
        let hybrid = (
            "a vector, and text or phrase",
            has_words && self.has_vector(),
        );
        for (name, is_set, (ranking, has_ranking)) in [
            ("operator", self.operator.is_some(), text),
            ("prefix", self.prefix.is_some(), text),
            ("max_edits", self.max_edits.is_some(), text),
            ("synonyms", self.synonyms.is_some(), text),
            ("text_weights", self.text_weights.is_some(), words),
            ("combine", self.combine.is_some(), words),
            ("highlight", self.highlight.is_some(), words),
            ("max_distance", self.max_distance.is_some(), vector),
            ("vector_weight", self.vector_weight.is_some(), hybrid),
        ] {
            if is_set && !has_ranking {
                return Err(Error::invalid_input(format!("{name} needs {ranking}")));
            }
        }
        let conflict = if self.vector.is_some() && self.vector_key.is_some() {
            "vector and vector_key"
        } else if self.has_boosts() && self.order_by.is_some() {
            "boosts and order_by"
        } else {
            return Ok(());
        };
        Err(Error::invalid_input(format!(
            "{conflict} cannot both be set"
        )))
    }

    fn validate_scoring(&self) -> Result<()> {
        let boost_count = self.boosts.as_ref().map_or(0, Vec::len);
        for (name, value, max) in [
            (
                "max_edits",
                self.max_edits.unwrap_or(0).into(),
                MAX_EDITS.into(),
            ),
            (
                "vector_weight",
                self.vector_weight.unwrap_or(1.0),
                MAX_VECTOR_WEIGHT,
            ),
            (
                "the length of boosts",
                boost_count as f64,
                MAX_BOOST_COUNT as f64,
            ),
            (
                "the size of synonyms in bytes",
                self.count_synonym_bytes() as f64,
                MAX_SYNONYM_BYTES as f64,
            ),
        ] {
            if !(0.0..=max).contains(&value) {
                return Err(Error::invalid_input(format!(
                    "{name} is {value}; it must be between 0 and {max}"
                )));
            }
        }
        if self
            .max_distance
            .is_some_and(|distance| !distance.is_finite())
        {
            return Err(Error::invalid_input("max_distance is not a finite number"));
        }
        if self.highlight.as_ref().is_some_and(Vec::is_empty) {
            return Err(Error::invalid_input("highlight must not be empty"));
        }
        let mut weights = self.text_weights.iter().flatten();
        match weights.find(|(_, weight)| !TEXT_WEIGHT_RANGE.contains(weight)) {
            Some((column, weight)) => Err(Error::invalid_input(format!(
                "text_weights[{column:?}] is {weight:?}; it must be between {} and {}",
                TEXT_WEIGHT_RANGE.start(),
                TEXT_WEIGHT_RANGE.end()
            ))),
            None => Ok(()),
        }
    }
}

fn check_range(name: &str, value: Option<u64>, max: u64) -> Result<()> {
    match value {
        Some(value) if !(1..=max).contains(&value) => Err(Error::invalid_input(format!(
            "{name} is {value}; it must be between 1 and {max}"
        ))),
        _ => Ok(()),
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct QueryResponse {
    pub version: u64,
    /// The build id of every index of `version`.
    pub indexes: BTreeMap<String, String>,
    /// The time since the node last saw that `version` was the latest.
    pub staleness_ms: u64,
    /// The number of live rows that no committed index covered.
    pub flat_scan_row_count: u64,
    /// A JSON array of objects: the key, `_distance` or `_score`, and the requested columns.
    #[schema(value_type = Vec<BTreeMap<String, Value>>)]
    pub rows: Box<RawValue>,
    /// Present if the request has `count`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub match_count: Option<u64>,
    /// One list for each of the request's `facets`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facets: Option<Vec<Vec<FacetCount>>>,
    /// Present if the request has `highlight`. For each of `rows`, an object with the `[start, end)` ranges
    /// of code points of each column. A list column has such ranges for each element.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<BTreeMap<String, Vec<Value>>>>)]
    pub highlights: Option<Vec<Box<RawValue>>>,
    /// Present if the request has `profile`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub profile: Option<Box<QueryProfile>>,
}

impl QueryResponse {
    /// Decodes `rows`, for example into `serde_json::Value`s.
    pub fn decode_rows<T: DeserializeOwned>(&self) -> Result<Vec<T>> {
        serde_json::from_str(self.rows.get()).map_err(Error::internal)
    }
}

/// The form of [`QueryResponse`] that keeps the columns' types.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArrowQueryResponse {
    pub staleness_ms: u64,
    /// An Arrow IPC stream of the rows. Its schema metadata `stagedex` has the other fields as JSON.
    pub stream: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VerifyRequest {
    /// The default is the latest version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerifyResponse {
    pub ok: bool,
    pub version: u64,
    pub errors: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TableDescription {
    pub name: String,
    pub version: u64,
    /// The name of the key column.
    pub key: String,
    pub auto_index: bool,
    #[serde(default = "stagedex_table::Manifest::get_default_replica_count")]
    pub replica_count: u32,
    /// The number of live rows.
    pub row_count: u64,
    /// Empty until the first append.
    pub schema: Vec<ColumnDescription>,
    /// The columns whose inferred types can still widen, each with the kinds of values that it has held. Nodes before 0.6.0 omit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, bool>>)]
    pub widening_columns: Option<BTreeMap<String, WideningLimits>>,
    /// The columns whose types were inferred from the names of partition directories.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inferred_partition_columns: Vec<String>,
    pub indexes: Vec<IndexDescription>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ColumnDescription {
    pub name: String,
    /// `string`, `vector`, or the name of an Arrow type, such as `Int64`.
    #[serde(rename = "type")]
    pub column_type: String,
    /// The length of a vector.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dimension: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IndexDescription {
    pub name: String,
    /// `vector`, `text` or `scalar`.
    #[serde(rename = "type")]
    pub index_type: String,
    pub columns: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metric: Option<Metric>,
    /// The only element of `columns`, for a vector or scalar index.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub column: Option<String>,
    /// Absent, like `quantizer` and `target_recall`, if the definition leaves it to each build.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partition_count: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quantizer: Option<QuantizerKind>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub target_recall: Option<TargetRecall>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokenizer: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub positions: Option<bool>,
    /// The revision of the tokenizers. A rebuild takes the current one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokenizer_version: Option<u32>,
    /// Of a vector index: the recall@10 that its build measured on held-out rows. It is null if they
    /// were too few, or the index is of 0.4.0 or earlier.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        deserialize_with = "deserialize_present"
    )]
    #[schema(value_type = Option<f64>)]
    pub measured_recall: Option<Option<f64>>,
    /// The same for a sample of the queries before that build. It is also null without any.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        deserialize_with = "deserialize_present"
    )]
    #[schema(value_type = Option<f64>)]
    pub measured_query_recall: Option<Option<f64>>,
    /// Whether no index of its type is older.
    #[serde(default)]
    #[schema(required)]
    pub is_default: bool,
    pub build_id: String,
    pub indexed_row_count: u64,
    pub unindexed_row_count: u64,
    pub size_bytes: u64,
    pub segment_count: u64,
}

/// Tells a null field from an absent one.
fn deserialize_present<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Option<f64>>, D::Error> {
    Option::deserialize(deserializer).map(Some)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_error_message(json: &str) -> String {
        match serde_json::from_str::<QueryRequest>(json) {
            Ok(request) => request.validate().unwrap_err().message,
            Err(error) => error.to_string(),
        }
    }

    #[test]
    fn invalid_request_names_the_parameter() {
        let long_text = format!(r#"{{"text": "{}"}}"#, "a".repeat(MAX_TEXT_BYTES + 1));
        for (json, expected) in [
            (r#"{"limit": 100001}"#, "limit is 100001"),
            (r#"{"limit": 0}"#, "limit is 0"),
            (r#"{"offset": 999991}"#, "offset + limit is 1000001"),
            (r#"{"candidate_count": 0}"#, "candidate_count is 0"),
            (r#"{"nprobes": 0}"#, "nprobes is 0"),
            (r#"{"timeout_ms": 0}"#, "timeout_ms is 0"),
            (r#"{"text": "a", "phrase": "b"}"#, "text and phrase"),
            (r#"{"text_columns": []}"#, "text_columns"),
            (r#"{"version": 1, "min_version": 2}"#, "min_version 2"),
            (r#"{"limt": 1}"#, "limt"),
            (&long_text, "text has 16385 bytes"),
        ] {
            let message = get_error_message(json);
            assert!(message.contains(expected), "{message}");
        }
        let request = QueryRequest {
            vector: Some(vec![0.0, f32::INFINITY]),
            ..Default::default()
        };
        assert!(
            request
                .validate()
                .unwrap_err()
                .message
                .contains("vector[1]")
        );
    }
}
