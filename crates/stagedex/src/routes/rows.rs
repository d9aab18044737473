//! Appends, upserts, updates and deletes.

use axum::Json;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use futures::StreamExt;
use serde::Deserialize;
use stagedex_rows::InputFormat;
use stagedex_writer::RowBody;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{ApiNode, NodeRouter, NodeState};
use crate::api::{
    CommitTransactionRequest, DeleteRequest, PartResult, TransactionResponse, WriteResult,
};
use crate::http::{
    ApiError, ApiResult, IdempotencyHeader, JsonBody, LimitedBody, Path, Query, Transfer,
    get_media_type,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct RowParameters {
    /// The path of the body. Error messages name it, and its directories of the form `NAME=VALUE`
    /// supply the columns of a Hive partition.
    file_name: Option<String>,
    /// For a table without a schema, a JSON object that gives partitions the type `Int64`, `Date32` or
    /// `string`. By default, the `file_name` of the first rows implies the types.
    partition_types: Option<String>,
    /// For a table without a schema, a JSON array of columns that it gets even if the first rows of JSON
    /// Lines or CSV omit them.
    column_names: Option<String>,
    /// For a table without a schema, a JSON object with a value of each nested field that the first rows of
    /// JSON Lines omit. It is not stored.
    example_row: Option<String>,
    /// For a part of an append, a JSON array of columns that become `string` if they have no type yet.
    string_column_names: Option<String>,
    #[param(ignore)]
    if_greater: Option<String>,
}

fn parse_json_parameter<T: serde::de::DeserializeOwned + Default>(
    name: &str,
    text: Option<String>,
) -> stagedex_core::Result<T> {
    let value = text.map_or_else(|| Ok(T::default()), |text| serde_json::from_str(&text));
    value.map_err(|error| stagedex_core::Error::invalid_input(error).with_context(name))
}

/// A streamed body of rows, in the format that `Content-Type` names.
struct Rows(RowBody);

impl FromRequest<std::sync::Arc<ApiNode>> for Rows {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &std::sync::Arc<ApiNode>) -> ApiResult<Self> {
        let (parts, body) = request.into_parts();
        let body = LimitedBody::new(body, node.max_body_bytes)?;
        let Query(RowParameters {
            file_name,
            partition_types,
            column_names,
            example_row,
            string_column_names,
            if_greater,
        }) = Query::parse_uri(&parts.uri)?;
        let path = parts.uri.path();
        if if_greater.is_some() && !path.ends_with("/upsert") && !path.ends_with("/update") {
            let message = "if_greater applies only to upsert and update";
            return Err(stagedex_core::Error::invalid_input(message).into());
        }
        let transfer = parts.extensions.get::<std::sync::Arc<Transfer>>().cloned();
        let transfer = transfer.expect("admission knows every route that receives rows");
        Ok(Self(RowBody {
            name: file_name.unwrap_or_else(|| "request body".into()),
            partition_types: parse_json_parameter("partition_types", partition_types)?,
            column_names: parse_json_parameter("column_names", column_names)?,
            example_row: parse_json_parameter("example_row", example_row)?,
            string_column_names: parse_json_parameter("string_column_names", string_column_names)?,
            if_greater,
            format: InputFormat::from_content_type(get_media_type(&parts.headers))?,
            chunks: transfer.track_upload(body.into_stream().boxed()),
        }))
    }
}

pub(super) fn create_routes() -> NodeRouter {
    NodeRouter::new()
        .routes(routes!(append_rows))
        .routes(routes!(upsert_rows))
        .routes(routes!(update_rows))
        .routes(routes!(delete_rows))
        .routes(routes!(open_transaction))
        .routes(routes!(upload_part))
        .routes(routes!(keep_transaction_alive))
        .routes(routes!(commit_transaction))
        .routes(routes!(abort_transaction))
}

/// Appends the rows of the body, atomically.
#[utoipa::path(post, path = "/v1/tables/{table}/append", tag = "rows",
    params(IdempotencyHeader, RowParameters),
    request_body(content(("application/vnd.apache.parquet"), ("application/vnd.apache.arrow.stream"), ("application/x-ndjson"), ("text/csv"))),
    responses((status = 200, body = WriteResult)))]
async fn append_rows(
    node: NodeState,
    Path(table): Path<String>,
    IdempotencyHeader(key): IdempotencyHeader,
    Rows(body): Rows,
) -> ApiResult<Json<WriteResult>> {
    let response = node.writer.append(&table, body, key.as_deref()).await?;
    node.refresh_table(&table).await;
    Ok(Json(response))
}

/// Writes the rows of the body, and deletes every other row that has one of their keys.
#[utoipa::path(post, path = "/v1/tables/{table}/upsert", tag = "rows",
    params(IdempotencyHeader, RowParameters, ("if_greater" = Option<String>, Query,
        description = "A row replaces a stored one only if its value in this column is greater, or the stored value is null")),
    request_body(content(("application/vnd.apache.parquet"), ("application/vnd.apache.arrow.stream"), ("application/x-ndjson"), ("text/csv"))),
    responses((status = 200, body = WriteResult)))]
async fn upsert_rows(
    node: NodeState,
    Path(table): Path<String>,
    IdempotencyHeader(key): IdempotencyHeader,
    Rows(body): Rows,
) -> ApiResult<Json<WriteResult>> {
    let response = node.writer.upsert(&table, body, key.as_deref()).await?;
    node.refresh_table(&table).await;
    Ok(Json(response))
}

/// Changes the rows that have the keys of the body. Omitted values are kept, and unknown keys are skipped.
#[utoipa::path(post, path = "/v1/tables/{table}/update", tag = "rows",
    params(IdempotencyHeader, RowParameters, ("if_greater" = Option<String>, Query,
        description = "A row replaces a stored one only if its value in this column is greater, or the stored value is null")),
    request_body(content(("application/vnd.apache.parquet"), ("application/vnd.apache.arrow.stream"), ("application/x-ndjson"), ("text/csv"))),
    responses((status = 200, body = WriteResult)))]
async fn update_rows(
    node: NodeState,
    Path(table): Path<String>,
    IdempotencyHeader(key): IdempotencyHeader,
    Rows(body): Rows,
) -> ApiResult<Json<WriteResult>> {
    let response = node.writer.update(&table, body, key.as_deref()).await?;
    node.refresh_table(&table).await;
    Ok(Json(response))
}

/// Deletes the rows that match a filter.
#[utoipa::path(post, path = "/v1/tables/{table}/delete", tag = "rows", params(IdempotencyHeader),
    request_body = DeleteRequest, responses((status = 200, body = WriteResult)))]
async fn delete_rows(
    node: NodeState,
    Path(table): Path<String>,
    IdempotencyHeader(key): IdempotencyHeader,
    JsonBody(request): JsonBody<DeleteRequest>,
) -> ApiResult<Json<WriteResult>> {
    let response = node
        .writer
        .delete(&table, &request.filter, key.as_deref())
        .await?;
    node.refresh_table(&table).await;
    Ok(Json(response))
}

/// Opens an append that spans several requests, which may go to different nodes.
#[utoipa::path(post, path = "/v1/tables/{table}/transactions", tag = "rows",
    params(IdempotencyHeader), responses((status = 201, body = TransactionResponse)))]
async fn open_transaction(
    node: NodeState,
    Path(table): Path<String>,
    IdempotencyHeader(key): IdempotencyHeader,
) -> ApiResult<(StatusCode, Json<TransactionResponse>)> {
    let transaction_id = node
        .writer
        .open_append(&table, key.as_deref())
        .await?
        .to_string();
    Ok((
        StatusCode::CREATED,
        Json(TransactionResponse { transaction_id }),
    ))
}

/// Uploads one part, numbered from 0. A repeat with the same body has no second effect.
#[utoipa::path(post, path = "/v1/tables/{table}/transactions/{id}/parts/{index}", tag = "rows",
    params(RowParameters),
    request_body(content(("application/vnd.apache.parquet"), ("application/vnd.apache.arrow.stream"), ("application/x-ndjson"), ("text/csv"))),
    responses((status = 200, body = PartResult)))]
async fn upload_part(
    node: NodeState,
    Path((table, id, index)): Path<(String, String, u32)>,
    Rows(body): Rows,
) -> ApiResult<Json<PartResult>> {
    Ok(Json(
        node.writer
            .write_part(&table, id.parse()?, index, body)
            .await?,
    ))
}

/// Restarts the orphan timeout of a transaction. Uploading a part does that too.
#[utoipa::path(post, path = "/v1/tables/{table}/transactions/{id}/keep-alive", tag = "rows",
    responses((status = 204, description = "The transaction is open")))]
async fn keep_transaction_alive(
    node: NodeState,
    Path((table, id)): Path<(String, String)>,
) -> ApiResult<StatusCode> {
    node.writer.keep_alive(&table, id.parse()?).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Commits the parts of a transaction as one version. A repeat returns the first result.
#[utoipa::path(post, path = "/v1/tables/{table}/transactions/{id}/commit", tag = "rows",
    request_body = CommitTransactionRequest, responses((status = 200, body = WriteResult)))]
async fn commit_transaction(
    node: NodeState,
    Path((table, id)): Path<(String, String)>,
    JsonBody(request): JsonBody<CommitTransactionRequest>,
) -> ApiResult<Json<WriteResult>> {
    let response = node
        .writer
        .commit_append(&table, id.parse()?, request.part_count)
        .await?;
    node.refresh_table(&table).await;
    Ok(Json(response))
}

/// Aborts a transaction, unless it has committed.
#[utoipa::path(post, path = "/v1/tables/{table}/transactions/{id}/abort", tag = "rows",
    responses((status = 204, description = "Aborted")))]
async fn abort_transaction(
    node: NodeState,
    Path((table, id)): Path<(String, String)>,
) -> ApiResult<StatusCode> {
    node.writer.abort_append(&table, id.parse()?).await?;
    Ok(StatusCode::NO_CONTENT)
}
