//! Refuses a query string on a route without parameters, which would ignore it.

use std::collections::HashSet;
use std::sync::Arc;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use stagedex_core::Error;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use crate::http::ApiResult;

type Routes = HashSet<(Method, String)>;

/// `document` describes `router`. A route that declares parameters refuses unknown ones itself.
pub(super) fn refuse_undeclared_queries(router: Router, document: &OpenApi) -> Router {
    let mut routes_with_parameters = Routes::new();
    for (path, item) in &document.paths.paths {
        for (method, operation) in [
            (Method::GET, &item.get),
            (Method::HEAD, &item.get),
            (Method::POST, &item.post),
            (Method::DELETE, &item.delete),
        ] {
            let mut parameters = operation
                .iter()
                .flat_map(|operation| &operation.parameters)
                .flatten();
            if parameters.any(|entry| matches!(entry, RefOr::T(entry) if entry.parameter_in == ParameterIn::Query)) {
                routes_with_parameters.insert((method, path.clone()));
            }
        }
    }
    router.route_layer(from_fn_with_state(
        Arc::new(routes_with_parameters),
        check_query,
    ))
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
