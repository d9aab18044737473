//! The list of a table's versions, which can have millions of entries.

use axum::Json;
use axum::body::{Body, Bytes};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde::Deserialize;
use stagedex_core::{Error, Result};
use stagedex_table::{VersionCursor, VersionPage};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::tables::{describe_version, limit_duration};
use super::{NodeRouter, NodeState};
use crate::api::VersionList;
use crate::http::{ApiResult, Path, Query};

/// A node holds at most this many versions for one request.
const MAX_PAGE_LENGTH: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct PageParameters {
    /// Lists only this many of the newest versions, from 1 to 10,000. The default is all versions.
    limit: Option<usize>,
    /// With `limit`, lists only versions with a lower number.
    before: Option<u64>,
}

pub(super) fn create_routes() -> NodeRouter {
    NodeRouter::new().routes(routes!(list_versions))
}

/// Lists the retained versions of a table.
#[utoipa::path(get, path = "/v1/tables/{table}/versions", tag = "tables", params(PageParameters),
    responses((status = 200, body = VersionList)))]
async fn list_versions(
    node: NodeState,
    Path(table): Path<String>,
    Query(PageParameters { limit, before }): Query<PageParameters>,
) -> ApiResult<Response> {
    let (cursor, length) = match (limit, before) {
        (None, None) => (VersionCursor::After(0), MAX_PAGE_LENGTH),
        (Some(limit @ 1..=MAX_PAGE_LENGTH), _) => {
            (VersionCursor::Before(before.unwrap_or(u64::MAX)), limit)
        }
        (None, Some(_)) => return Err(Error::invalid_input("before requires limit").into()),
        (Some(limit), _) => {
            let message = format!("limit must be from 1 to {MAX_PAGE_LENGTH}, but is {limit}");
            return Err(Error::invalid_input(message).into());
        }
    };
    let page = limit_duration(node.tables.read_version_page(&table, cursor, length)).await?;
    if limit.is_some() || page.versions.len() as u64 == page.retained_count {
        let list = VersionList {
            retained_count: page.retained_count,
            versions: page.versions.iter().map(describe_version).collect(),
        };
        return Ok(Json(list).into_response());
    }
    let body = stream_versions(node, table, page);
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}

/// Returns a [`VersionList`] from `first` up to its latest version. An error ends the connection.
fn stream_versions(node: NodeState, table: String, first: VersionPage) -> Body {
    let latest = first.latest;
    let start = format!(
        r#"{{"retained_count":{},"versions":["#,
        first.retained_count
    );
    let chunks = stream::try_unfold(Some(first), move |page| {
        let (tables, table) = (node.tables.clone(), table.clone());
        async move {
            let Some(mut page) = page else {
                return Result::Ok(None);
            };
            if page.latest.incarnation != latest.incarnation {
                return Err(Error::not_found(format!("table {table:?} was dropped")));
            }
            page.versions.retain(|it| it.id <= latest);
            let descriptions = Vec::from_iter(page.versions.iter().map(describe_version));
            let mut chunk = serde_json::to_vec(&descriptions).map_err(Error::internal)?;
            chunk.remove(0);
            let Some(last) = page.versions.last().filter(|it| it.id < latest) else {
                chunk.push(b'}');
                return Ok(Some((Bytes::from(chunk), None)));
            };
            let cursor = VersionCursor::After(last.id.number);
            let next = tables.read_version_page(&table, cursor, MAX_PAGE_LENGTH);
            let next = limit_duration(next).await?;
            chunk.pop();
            if next.versions.first().is_some_and(|it| it.id <= latest) {
                chunk.push(b',');
            }
            Ok(Some((Bytes::from(chunk), Some(next))))
        }
    });
    Body::from_stream(stream::iter([Ok(Bytes::from(start))]).chain(chunks))
}
