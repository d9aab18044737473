//! Encodes responses. The node that reads a row encodes its columns, and the node that received the
//! query joins them with the hits.

mod arrow;
mod json;
mod rows;

use arrow_array::ArrayRef;
use serde::{Deserialize, Serialize};
use stagedex_core::{Result, RowAddress, Schema, memory};

pub(crate) use self::json::write_json;
pub(crate) use self::rows::{EncodedRows, ResponseRows, Summary, ValueField};
use crate::api::{ArrowQueryResponse, QueryResponse};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputFormat {
    Json,
    Arrow,
}

#[derive(Clone, Debug)]
pub enum QueryOutput {
    Json(QueryResponse),
    Arrow(ArrowQueryResponse),
}

impl OutputFormat {
    /// `arrays` has one element for each of `columns`, and one row for each of `addresses`.
    pub(crate) fn encode_rows(
        self,
        addresses: &[RowAddress],
        columns: &[String],
        arrays: Vec<ArrayRef>,
    ) -> Result<EncodedRows> {
        let measure_array = |array: &ArrayRef| {
            array
                .to_data()
                .get_slice_memory_size()
                .unwrap_or_else(|_| array.get_array_memory_size())
        };
        let decoded_bytes: usize = arrays.iter().map(measure_array).sum();
        // Either encoder holds an intermediate copy.
        memory::try_grow(2 * decoded_bytes as u64)?;
        let (content, offsets) = match self {
            Self::Json => json::encode_fields(columns, &arrays, addresses.len())?,
            Self::Arrow => (arrow::encode_columns(columns, arrays)?, Vec::new()),
        };
        Ok(EncodedRows {
            addresses: addresses.to_vec(),
            column_bytes: decoded_bytes.min(content.len()) as u64,
            content,
            offsets,
        })
    }

    pub(crate) fn encode_response(
        self,
        schema: &Schema,
        summary: Summary,
        rows: &ResponseRows<'_>,
    ) -> Result<QueryOutput> {
        Ok(match self {
            Self::Json => {
                let response = QueryResponse {
                    version: summary.version,
                    indexes: summary.indexes,
                    staleness_ms: summary.staleness_ms,
                    flat_scan_row_count: summary.flat_scan_row_count,
                    rows: json::encode_objects(&schema.key, rows)?,
                    match_count: summary.match_count,
                    facets: summary.facets,
                    highlights: summary.highlights,
                    profile: summary.profile,
                };
                let part_bytes = rows.parts.iter().map(|part| part.content.len()).sum();
                json::reserve_body(&response, part_bytes)?;
                QueryOutput::Json(response)
            }
            Self::Arrow => QueryOutput::Arrow(ArrowQueryResponse {
                staleness_ms: summary.staleness_ms,
                stream: arrow::encode_response(schema, &summary, rows)?,
            }),
        })
    }
}
