//! The parts of a query's request and response that concern all of its matches.

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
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
    #[serde(
        default,
        deserialize_with = "deserialize_bounds",
        skip_serializing_if = "Option::is_none"
    )]
    pub bounds: Option<Vec<Value>>,
}

/// Parses the JSON `text` of a bound. A number that an `f64` would round becomes a string.
pub fn parse_facet_bound(text: &str) -> serde_json::Result<Value> {
    let bound: Value = serde_json::from_str(text)?;
    let is_rounded = bound.is_f64() && extract_digits(text) != extract_digits(&bound.to_string());
    Ok(if is_rounded {
        text.trim().into()
    } else {
        bound
    })
}

/// Returns the significant digits of the JSON `number`.
fn extract_digits(number: &str) -> String {
    let mantissa = number.chars().take_while(|it| !matches!(it, 'e' | 'E'));
    let digits = String::from_iter(mantissa.filter(char::is_ascii_digit));
    digits.trim_matches('0').into()
}

fn deserialize_bounds<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Vec<Value>>, D::Error> {
    let bounds = Option::<Vec<Box<RawValue>>>::deserialize(input)?;
    let bounds = bounds.map(|list| list.iter().map(|it| parse_facet_bound(it.get())).collect());
    bounds.transpose().map_err(serde::de::Error::custom)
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
