//! The repair of a table, which the leader runs.

use axum::Json;
use stagedex_table::{RepairOptions, RepairReport};
use utoipa_axum::routes;

use super::tables::format_timestamp;
use super::{NodeRouter, NodeState};
use crate::api::{ManifestCandidate, RepairRequest, RepairResponse};
use crate::http::{ApiResult, JsonBody, Path};
use crate::transport::LeaderRequest;

pub(super) fn create_routes() -> NodeRouter {
    NodeRouter::new().routes(routes!(repair_table))
}

/// Replaces a damaged or missing head, or a damaged archive, and reports what it cannot recover.
#[utoipa::path(post, path = "/v1/tables/{table}/repair", tag = "tables",
    request_body = RepairRequest, responses((status = 200, body = RepairResponse)))]
async fn repair_table(
    node: NodeState,
    Path(table): Path<String>,
    JsonBody(RepairRequest { dry_run, manifest }): JsonBody<RepairRequest>,
) -> ApiResult<Json<RepairResponse>> {
    let request = LeaderRequest::RepairTable {
        table: table.clone(),
        options: RepairOptions { dry_run, manifest },
    };
    let report: RepairReport = node.leader.call(request).await?;
    if !dry_run {
        node.tables.invalidate_table(&table);
    }
    let candidates = report.candidates.iter().map(|candidate| ManifestCandidate {
        manifest: candidate.manifest.to_string(),
        version: candidate.version,
        operation: candidate.operation.map(|it| it.as_str().into()),
        timestamp: format_timestamp(candidate.timestamp_ms),
        row_count: candidate.row_count,
        is_committed: candidate.is_committed,
        missing_file_count: candidate.missing_file_count,
    });
    Ok(Json(RepairResponse {
        state: report.state.as_str().into(),
        errors: report.errors,
        candidates: candidates.collect(),
        version: report.version,
        losses: report.losses,
    }))
}
