//! The content of a response, in either format.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use stagedex_core::{Error, Result, RowAddress};
use stagedex_index::Hit;

use crate::collector_api::FacetCount;
use crate::profile::QueryProfile;

/// The fields of a response apart from its rows.
#[derive(Serialize)]
pub(crate) struct Summary {
    pub version: u64,
    pub indexes: BTreeMap<String, String>,
    pub staleness_ms: u64,
    pub flat_scan_row_count: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub match_count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facets: Option<Vec<Vec<FacetCount>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub highlights: Option<Vec<Box<RawValue>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub profile: Option<Box<QueryProfile>>,
}

/// The field that holds a hit's value. It has the precision in which hits are ranked, so that rows
/// whose values look equal are in key order.
#[derive(Clone, Copy)]
pub(crate) enum ValueField {
    /// A 64-bit float.
    Distance,
    /// A 32-bit float.
    Score,
}

impl ValueField {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Distance => "_distance",
            Self::Score => "_score",
        }
    }
}

/// The requested columns of some rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedRows {
    pub addresses: Vec<RowAddress>,
    /// The rows' JSON fields, each after a comma, or an Arrow IPC stream of one batch.
    pub content: Bytes,
    /// For JSON, the start of each row in `content`, and the end of the last.
    pub offsets: Vec<usize>,
    /// The size of the decoded values, or of `content` if that is smaller.
    pub column_bytes: u64,
}

#[derive(Default)]
pub(crate) struct ResponseRows<'a> {
    pub hits: &'a [Hit],
    pub value_field: Option<ValueField>,
    pub columns: &'a [String],
    pub parts: &'a [EncodedRows],
}

impl ResponseRows<'_> {
    /// Returns each hit's index in `parts` and its row in that part, or nothing without `columns`.
    pub(super) fn locate_hits(&self) -> Result<Vec<(usize, usize)>> {
        if self.columns.is_empty() {
            return Ok(Vec::new());
        }
        let mut locations = HashMap::default();
        for (index, part) in self.parts.iter().enumerate() {
            locations.extend(part.addresses.iter().zip((0..).map(|row| (index, row))));
        }
        let order: Option<_> = self
            .hits
            .iter()
            .map(|hit| locations.get(&hit.address).copied())
            .collect();
        order.ok_or_else(|| Error::internal("the shards' results omit the columns of a row"))
    }
}
