//! `/ui`: static files, whose scripts call the public API.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::Redirect;
use axum::routing::get;

/// Trusted Types make the browser refuse to parse any string as markup.
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";
const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! include_script {
    ($name:literal) => {
        (
            concat!("/ui/", $name),
            SCRIPT,
            include_str!(concat!("../../ui/", $name)),
        )
    };
}

const FILES: &[(&str, &str, &str)] = &[
    ("/ui", HTML, include_str!("../../ui/index.html")),
    ("/ui/style.css", CSS, include_str!("../../ui/style.css")),
    include_script!("api.js"),
    include_script!("builds.js"),
    include_script!("cluster.js"),
    include_script!("dom.js"),
    include_script!("main.js"),
    include_script!("plots.js"),
    include_script!("polling.js"),
    include_script!("query.js"),
    include_script!("timeline.js"),
];

pub(super) fn create_routes() -> Router {
    let mut router = Router::new().route("/", get(async || Redirect::temporary("ui")));
    for &(path, content_type, content) in FILES {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router = router.route(path, get(move || async move { (headers, content) }));
    }
    router
}
