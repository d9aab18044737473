//! Tables and their versions. Reads go straight to the store and need no coordinator.

use std::time::{Duration, SystemTime};

use axum::Json;
use axum::http::StatusCode;
use futures::{StreamExt, stream};
use serde::Deserialize;
use stagedex_core::{Error, ErrorKind, Result};
use stagedex_rows::{declare_schema, parse_column_type};
use stagedex_search::{describe_column, describe_manifest};
use stagedex_table::{ReadTarget, TransactionId, VersionLease, VersionRecord, validate_table_name};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::creation_keys::claim_key;
use super::{ApiNode, NodeRouter, NodeState};
use crate::api::{
    AddColumnResponse, ColumnDescription, CreateTableRequest, DamagedTable, FileDescription,
    FileList, InlineDeletions, RestoreRequest, RestoreResponse, TableDescription, TableList,
    VersionDescription,
};
use crate::http::{ApiResult, IdempotencyHeader, JsonBody, Path, Query};

const READ_TIMEOUT: Duration = Duration::from_secs(30);
const DROP_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(20);
const LIST_CONCURRENCY: usize = 16;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct VersionParameter {
    /// The default is the latest version.
    version: Option<u64>,
}

pub(super) fn create_routes() -> NodeRouter {
    NodeRouter::new()
        .routes(routes!(list_tables, create_table))
        .routes(routes!(get_table, drop_table))
        .merge(super::versions::create_routes())
        .routes(routes!(list_files))
        .routes(routes!(add_column))
        .routes(routes!(restore_table))
}

/// Creates an empty table. Without `schema`, its first append implies the columns.
#[utoipa::path(post, path = "/v1/tables", tag = "tables", params(IdempotencyHeader),
    request_body = CreateTableRequest, responses((status = 201, body = TableDescription)))]
async fn create_table(
    node: NodeState,
    IdempotencyHeader(idempotency_key): IdempotencyHeader,
    JsonBody(request): JsonBody<CreateTableRequest>,
) -> ApiResult<(StatusCode, Json<TableDescription>)> {
    let CreateTableRequest {
        name,
        key,
        auto_index,
        replica_count,
        schema: columns,
    } = request;
    validate_table_name(&name)?;
    if matches!(name.as_str(), "." | "..") {
        let message = format!("the table name cannot be {name:?}, which clients remove from URLs");
        return Err(Error::invalid_input(message).into());
    }
    let columns = columns.into_iter().map(|column| {
        let column_type = parse_column_type(&column.name, &column.column_type, column.dimension)?;
        Ok((column.name, column_type))
    });
    let schema = declare_schema(&key, columns.collect::<Result<_>>()?)?;
    let columns = schema.columns.iter().map(describe_column).collect();
    // The first wait holds no transaction open. The second covers a drop that commits meanwhile.
    // It must skip the first one's drop, whose timestamp the opening of the transaction replaces.
    let awaited_serial = wait_for_reusable_name(&node, &name, None).await?;
    let (state, table, key_text) = (&node, name.as_str(), idempotency_key.as_deref());
    let prepare = |id: TransactionId| async move {
        if let Some(key_text) = key_text {
            claim_key(&state.store, &state.transactions, key_text, table, id).await?;
        }
        if id.number > 0 {
            wait_for_reusable_name(state, table, awaited_serial).await?;
        }
        Ok(())
    };
    let create = (node.transactions).create_prepared_table(
        table,
        schema,
        auto_index,
        replica_count,
        key_text,
        prepare,
    );
    let version = create.await?.version;
    node.tables.invalidate_table(&name);
    // It is not read back, because a repeat must get this answer after the version has expired.
    let table = TableDescription {
        name,
        version: version.number,
        key,
        auto_index,
        replica_count: replica_count
            .unwrap_or(stagedex_table::Manifest::get_default_replica_count()),
        row_count: 0,
        schema: columns,
        widening_columns: Some(Default::default()),
        inferred_partition_columns: Vec::new(),
        indexes: Vec::new(),
    };
    Ok((StatusCode::CREATED, Json(table)))
}

/// If a table `name` was dropped, waits until no query node can serve it: each has confirmed the
/// drop or has exited, or the leases on the table's last version have ended.
/// Returns the serial number of the drop, and does not wait if that is `awaited_serial`.
async fn wait_for_reusable_name(
    node: &ApiNode,
    name: &str,
    awaited_serial: Option<u64>,
) -> Result<Option<u64>> {
    let lease = limit_duration(node.tables.measure_lease_after_drop(name)).await?;
    let Some((serial, lease_duration)) = lease else {
        return Ok(None);
    };
    if lease_duration.is_zero() || awaited_serial == Some(serial) {
        return Ok(Some(serial));
    }
    let timeout = lease_duration.min(DROP_CONFIRMATION_TIMEOUT);
    let urls = node.queries.peers().confirm_drop(name, timeout).await?;
    if urls.is_empty() || timeout == lease_duration {
        return Ok(Some(serial));
    }
    let seconds = (lease_duration - timeout).as_secs() + 1;
    Err(Error::unavailable(format!(
        "the query nodes {urls:?} do not answer, and may still serve the dropped table {name:?}; \
         its name can be reused once they answer, or in {seconds} s"
    )))
}

/// Lists the tables.
#[utoipa::path(get, path = "/v1/tables", tag = "tables", responses((status = 200, body = TableList)))]
async fn list_tables(node: NodeState) -> ApiResult<Json<TableList>> {
    let names = limit_duration(node.tables.list_tables_with_damage()).await?;
    let node = &*node.0;
    let versions = stream::iter(names).map(|(name, head_error)| async move {
        let version = match head_error {
            Some(error) => Err(error),
            None => resolve_version(node, &name, None).await,
        };
        (name, version)
    });
    let mut versions = versions.buffered(LIST_CONCURRENCY);
    let (mut tables, mut damaged_tables) = (Vec::new(), Vec::new());
    while let Some((name, version)) = versions.next().await {
        match version {
            Ok(version) => tables.push(describe_manifest(&name, version.manifest())),
            Err(error) if error.kind == ErrorKind::NotFound => {}
            Err(error) if matches!(error.kind, ErrorKind::DamagedFile { .. }) => {
                let error = error.message;
                damaged_tables.push(DamagedTable { name, error });
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(Json(TableList {
        tables,
        damaged_tables,
    }))
}

/// Describes a version of a table.
#[utoipa::path(get, path = "/v1/tables/{table}", tag = "tables", params(VersionParameter),
    responses((status = 200, body = TableDescription)))]
async fn get_table(
    node: NodeState,
    Path(table): Path<String>,
    Query(parameter): Query<VersionParameter>,
) -> ApiResult<Json<TableDescription>> {
    let version = resolve_version(&node, &table, parameter.version).await?;
    Ok(Json(describe_manifest(&table, version.manifest())))
}

/// Deletes a table and aborts its builds.
#[utoipa::path(delete, path = "/v1/tables/{table}", tag = "tables", params(IdempotencyHeader),
    responses((status = 204, description = "Deleted")))]
async fn drop_table(
    node: NodeState,
    Path(table): Path<String>,
    IdempotencyHeader(key): IdempotencyHeader,
) -> ApiResult<StatusCode> {
    let dropped = node.transactions.drop_table(&table, key.as_deref()).await?;
    // After a repeat, the name may belong to a later table.
    let incarnation = dropped.version.incarnation;
    node.tables.invalidate_incarnation(&table, incarnation);
    node.queries.peers().announce_drop(&table, incarnation);
    Ok(StatusCode::NO_CONTENT)
}

/// Lists every object that a version needs.
#[utoipa::path(get, path = "/v1/tables/{table}/files", tag = "tables", params(VersionParameter),
    responses((status = 200, body = FileList)))]
async fn list_files(
    node: NodeState,
    Path(table): Path<String>,
    Query(parameter): Query<VersionParameter>,
) -> ApiResult<Json<FileList>> {
    let version = resolve_version(&node, &table, parameter.version).await?;
    let files = limit_duration(version.list_files()).await?;
    let files = files.into_iter().map(|file| FileDescription {
        path: file.path,
        kind: file.kind.as_str().into(),
        size_bytes: file.size_bytes,
        deletion_path: file.deletion_path,
        inline_deletions: file
            .inline_deletions
            .map(|(offsets, deletion_path)| InlineDeletions {
                offsets,
                deletion_path,
            }),
    });
    Ok(Json(FileList {
        version: version.manifest().version.number,
        files: files.collect(),
    }))
}

/// Adds a column, which is null in the existing rows and which later appends may omit.
#[utoipa::path(post, path = "/v1/tables/{table}/columns", tag = "tables", params(IdempotencyHeader),
    request_body = ColumnDescription, responses((status = 200, body = AddColumnResponse)))]
async fn add_column(
    node: NodeState,
    Path(table): Path<String>,
    IdempotencyHeader(key): IdempotencyHeader,
    JsonBody(column): JsonBody<ColumnDescription>,
) -> ApiResult<Json<AddColumnResponse>> {
    let column_type = parse_column_type(&column.name, &column.column_type, column.dimension)?;
    let version = node
        .writer
        .add_column(&table, column.name, column_type, key.as_deref())
        .await?;
    node.refresh_table(&table).await;
    Ok(Json(AddColumnResponse { version }))
}

/// Commits a new version that equals an old one, or that has its indexes.
#[utoipa::path(post, path = "/v1/tables/{table}/restore", tag = "tables", params(IdempotencyHeader),
    request_body = RestoreRequest, responses((status = 200, body = RestoreResponse)))]
async fn restore_table(
    node: NodeState,
    Path(table): Path<String>,
    IdempotencyHeader(key): IdempotencyHeader,
    JsonBody(request): JsonBody<RestoreRequest>,
) -> ApiResult<Json<RestoreResponse>> {
    let (version, undone_version_count) = if request.indexes_only {
        let restore = node
            .writer
            .restore_indexes(&table, request.version, key.as_deref());
        (restore.await?, 0)
    } else {
        let restore = node
            .writer
            .restore_table(&table, request.version, key.as_deref());
        let committed = restore.await?;
        (committed.version.number, committed.undone_version_count)
    };
    node.refresh_table(&table).await;
    Ok(Json(RestoreResponse {
        version,
        undone_version_count,
    }))
}

async fn resolve_version(
    node: &ApiNode,
    table: &str,
    version: Option<u64>,
) -> Result<VersionLease> {
    let target = version.map_or(ReadTarget::Strong, ReadTarget::Exact);
    node.tables
        .resolve_version(table, target, READ_TIMEOUT)
        .await
}

pub(super) async fn limit_duration<T>(read: impl Future<Output = Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(READ_TIMEOUT, read).await;
    result
        .map_err(|_| Error::unavailable(format!("the store did not answer in {READ_TIMEOUT:?}")))?
}

pub(super) fn describe_version(record: &VersionRecord) -> VersionDescription {
    VersionDescription {
        version: record.id.number,
        operation: record.operation.as_str().into(),
        build_id: record.build_id.map(|id| id.to_string()),
        timestamp: format_timestamp(record.timestamp_ms),
    }
}

pub(super) fn format_timestamp(timestamp_ms: u64) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(timestamp_ms);
    humantime::format_rfc3339_millis(time).to_string()
}
