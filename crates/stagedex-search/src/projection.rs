//! What a response has of each row besides its key and its rank: columns and highlights.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stagedex_core::{IndexKind, Result, RowAddress, Schema};
use stagedex_text::TextQuery;

use crate::api::QueryRequest;
use crate::output::{EncodedRows, ValueField};
use crate::text_plan::{TextPlan, check_text_column};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Projection {
    /// The requested columns, without the key and without repeats.
    pub columns: Vec<String>,
    pub highlights: Vec<HighlightPlan>,
}

/// The columns whose highlights come from one source of the text search.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HighlightPlan {
    pub columns: Vec<String>,
    pub kind: IndexKind,
    pub query: TextQuery,
}

/// The projection of some rows.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ProjectedRows {
    pub parts: Vec<EncodedRows>,
    /// Each is a JSON object.
    pub highlights: Vec<(RowAddress, String)>,
}

impl Projection {
    pub fn new(
        schema: &Schema,
        request: &QueryRequest,
        text: Option<&TextPlan>,
        value_field: Option<ValueField>,
    ) -> Result<Self> {
        let mut projection = Self::default();
        for name in request.columns.iter().flatten() {
            let is_value = value_field.map(ValueField::get_name) == Some(name);
            if !is_value && *name != schema.key && !projection.columns.contains(name) {
                schema
                    .find_column(name)
                    .map_err(|error| error.with_context("columns"))?;
                projection.columns.push(name.clone());
            }
        }
        let Some((text, names)) = text.zip(request.highlight.as_ref()) else {
            return Ok(projection);
        };
        projection
            .highlights
            .extend(text.sources.iter().map(|source| HighlightPlan {
                columns: Vec::new(),
                kind: source.kind.clone(),
                query: source.request.query().clone(),
            }));
        for name in BTreeSet::from_iter(names) {
            check_text_column(schema, "highlight", name)?;
            let index = text
                .sources
                .iter()
                .position(|source| source.columns.contains(name));
            projection.highlights[index.unwrap_or(0)]
                .columns
                .push(name.clone());
        }
        projection
            .highlights
            .retain(|plan| !plan.columns.is_empty());
        Ok(projection)
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty() && self.highlights.is_empty()
    }

    pub fn list_highlighted_columns(&self) -> Vec<String> {
        self.highlights
            .iter()
            .flat_map(|plan| plan.columns.iter().cloned())
            .collect()
    }

    /// Returns the columns to read. Those that are returned and highlighted occur twice.
    pub fn list_read_columns(&self) -> Vec<String> {
        [self.columns.clone(), self.list_highlighted_columns()].concat()
    }
}

impl ProjectedRows {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty() && self.highlights.is_empty()
    }

    pub fn add_rows(&mut self, other: Self) {
        self.parts.extend(other.parts);
        self.highlights.extend(other.highlights);
    }

    /// Returns the size of the highlights, plus that of each part by `count_part_bytes`.
    pub fn count_bytes(&self, count_part_bytes: impl Fn(&EncodedRows) -> u64) -> u64 {
        let highlight_sizes = self.highlights.iter().map(|(_, text)| text.len() as u64);
        self.parts
            .iter()
            .map(count_part_bytes)
            .chain(highlight_sizes)
            .sum()
    }
}
