//! Refuses a query string or a body on a route that would ignore it.

use std::collections::HashSet;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use serde_json::{Map, Value};
use stagedex_core::Error;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use crate::http::ApiResult;

/// The upper limit on the size of a body that has no fields, such as `{}`.
const MAX_EMPTY_BODY_BYTES: usize = 1024;

type Routes = HashSet<(Method, String)>;

/// `document` describes `router`. A route that declares parameters refuses unknown ones itself.
pub(super) fn refuse_undeclared_queries(router: Router, document: &OpenApi) -> Router {
    let mut routes_with_parameters = Routes::new();
    let mut writes_without_body = Routes::new();
    for (path, item) in &document.paths.paths {
        for (method, operation) in [
            (Method::GET, &item.get),
            (Method::HEAD, &item.get),
            (Method::POST, &item.post),
            (Method::DELETE, &item.delete),
        ] {
            if !method.is_safe()
                && operation
                    .as_ref()
                    .is_some_and(|operation| operation.request_body.is_none())
            {
                writes_without_body.insert((method.clone(), path.clone()));
            }
            let mut parameters = operation
                .iter()
                .flat_map(|operation| &operation.parameters)
                .flatten();
            if parameters.any(|entry| matches!(entry, RefOr::T(entry) if entry.parameter_in == ParameterIn::Query)) {
                routes_with_parameters.insert((method, path.clone()));
            }
        }
    }
    router
        .route_layer(from_fn_with_state(
            Arc::new(writes_without_body),
            check_body,
        ))
        .route_layer(from_fn_with_state(
            Arc::new(routes_with_parameters),
            check_query,
        ))
}

async fn check_body(
    State(writes_without_body): State<Arc<Routes>>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (method, path) = (request.method().clone(), path.as_str());
    if writes_without_body.contains(&(method.clone(), path.to_owned())) {
        let body = to_bytes(std::mem::take(request.body_mut()), MAX_EMPTY_BODY_BYTES).await;
        let Some(body) = body.ok().filter(|body| is_empty_body(body)) else {
            let message = format!("{method} {path} takes no request body other than {{}}");
            return Err(Error::invalid_input(message).into());
        };
        *request.body_mut() = Body::from(body);
    }
    Ok(next.run(request).await)
}

/// Some clients send `{}` or `null` with every write.
fn is_empty_body(body: &[u8]) -> bool {
    body.trim_ascii().is_empty()
        || serde_json::from_slice::<Option<Map<String, Value>>>(body)
            .is_ok_and(|fields| fields.is_none_or(|fields| fields.is_empty()))
}

async fn check_query(
    State(routes_with_parameters): State<Arc<Routes>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (method, path) = (request.method(), path.as_str());
    if let Some(query) = request.uri().query().filter(|query| !query.is_empty())
        && !routes_with_parameters.contains(&(method.clone(), path.to_owned()))
    {
        let message = format!("{method} {path} takes no query parameters, but got {query:.80}");
        return Err(Error::invalid_input(message).into());
    }
    Ok(next.run(request).await)
}
