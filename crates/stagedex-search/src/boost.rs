//! `boosts`: the factor by which a row's values multiply its score. See `journal/boosts.md`.

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use stagedex_core::{Error, Result, Schema};
use stagedex_scalar::{Filter, NumberScale};
use stagedex_table::Manifest;
use utoipa::ToSchema;

use crate::text_plan::{TextPlan, plan_text_matches};

const MAX_WEIGHT: f64 = 1e6;

/// Adds `weight * f` to the factor of a row's score, which starts at 1. f is from 0 to 1, and 0 for a null.
/// A boost has `column` and `midpoint`, or `column`, `origin` and `half_life`, or `filter`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BoostRequest {
    /// A column of numbers or, with `origin`, of dates or timestamps.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub column: Option<String>,
    /// f is `x / (x + midpoint)`, and 0 for a negative x.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub midpoint: Option<f64>,
    /// f is `0.5^(abs(x - origin) / half_life)`. It is a number, or a time in ISO 8601.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin: Option<Json>,
    /// For a time, it is in seconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub half_life: Option<f64>,
    /// f is 1 where this SQL predicate is true.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filter: Option<String>,
    /// 1 by default, and from 0 to 1,000,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub weight: Option<f64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Boost {
    pub weight: f64,
    pub signal: Signal,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Signal {
    Column(ColumnSignal),
    /// With the search for each of [`Filter::text_matches`].
    Filter(Filter, Vec<TextPlan>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ColumnSignal {
    pub name: String,
    scale: NumberScale,
    curve: Curve,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Curve {
    Saturation { midpoint: f64 },
    Decay { origin: f64, half_life: f64 },
}

impl Boost {
    pub fn new(
        manifest: &Manifest,
        request: &BoostRequest,
        text_index: Option<&str>,
    ) -> Result<Self> {
        let weight = request.weight.unwrap_or(1.0);
        if !(0.0..=MAX_WEIGHT).contains(&weight) {
            return Err(Error::invalid_input(format!(
                "weight is {weight:?}; it must be between 0 and {MAX_WEIGHT}"
            )));
        }
        let BoostRequest {
            column,
            midpoint,
            origin,
            half_life,
            filter,
            ..
        } = request;
        let schema = &manifest.schema;
        let signal = match (column, *midpoint, origin, *half_life, filter) {
            (Some(name), Some(midpoint), None, None, None) => {
                Signal::Column(ColumnSignal::create_saturation(schema, name, midpoint)?)
            }
            (Some(name), None, Some(origin), Some(half_life), None) => {
                Signal::Column(ColumnSignal::create_decay(schema, name, origin, half_life)?)
            }
            (None, None, None, None, Some(text)) => {
                let filter = Filter::parse(text, schema)?;
                let text_matches = plan_text_matches(manifest, &filter, text_index)?;
                Signal::Filter(filter, text_matches)
            }
            _ => {
                return Err(Error::invalid_input(
                    "a boost must have column and midpoint, or column, origin and half_life, or filter",
                ));
            }
        };
        Ok(Self { weight, signal })
    }
}

/// No row has a greater factor.
pub(crate) fn compute_max_factor(boosts: &[Boost]) -> f32 {
    boosts.iter().fold(1.0, |sum, boost| sum + boost.weight) as f32
}

impl ColumnSignal {
    fn create_saturation(schema: &Schema, name: &str, midpoint: f64) -> Result<Self> {
        let scale = NumberScale::new(schema, name)?;
        if scale.is_time() {
            return Err(Error::invalid_input(format!(
                "column {name:?} holds times, which need origin and half_life instead of midpoint"
            )));
        }
        let midpoint = check_positive("midpoint", midpoint)?;
        Ok(Self {
            name: name.into(),
            scale,
            curve: Curve::Saturation { midpoint },
        })
    }

    fn create_decay(schema: &Schema, name: &str, origin: &Json, half_life: f64) -> Result<Self> {
        let scale = NumberScale::new(schema, name)?;
        let number = if scale.is_time() {
            origin
                .as_str()
                .map(|text| NumberScale::parse_time(schema, name, text))
        } else {
            origin.as_f64().map(Ok)
        };
        let number = number.ok_or_else(|| {
            let expected = if scale.is_time() {
                "a time in ISO 8601"
            } else {
                "a number"
            };
            Error::invalid_input(format!("origin must be {expected} for column {name:?}"))
        })?;
        let curve = Curve::Decay {
            origin: number.map_err(|error| error.with_context("origin"))?,
            half_life: check_positive("half_life", half_life)?,
        };
        Ok(Self {
            name: name.into(),
            scale,
            curve,
        })
    }

    /// Returns f, from 0 to 1.
    #[inline]
    pub fn evaluate_value(&self, value: &stagedex_scalar::Value<'_>) -> f64 {
        let number = self.scale.convert_value(value);
        match self.curve {
            // Unlike `x / (x + midpoint)`, this is 1 for an infinite x.
            Curve::Saturation { midpoint } if number > 0.0 => 1.0 / (1.0 + midpoint / number),
            Curve::Decay { origin, half_life } if !number.is_nan() => {
                (-(number - origin).abs() / half_life).exp2()
            }
            _ => 0.0,
        }
    }
}

fn check_positive(name: &str, value: f64) -> Result<f64> {
    if value > 0.0 && value.is_finite() {
        return Ok(value);
    }
    Err(Error::invalid_input(format!(
        "{name} is {value:?}; it must be a positive number"
    )))
}
