//! The id that connects a request, its response and its lines in the logs.

use axum::http::{HeaderMap, HeaderName};

pub(super) const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("x-request-id");
const MAX_REQUEST_ID_LENGTH: usize = 128;

tokio::task_local! {
    pub(super) static REQUEST_ID: String;
}

/// Returns the id of the request that the current task handles.
pub(crate) fn get_request_id() -> Option<String> {
    REQUEST_ID.try_with(String::clone).ok()
}

/// Returns the id that a client or a proxy sent, or a new one if that is absent or invalid.
pub(super) fn choose_request_id(headers: &HeaderMap) -> String {
    let is_valid = |id: &&str| {
        (1..=MAX_REQUEST_ID_LENGTH).contains(&id.len())
            && id.bytes().all(|byte| byte.is_ascii_graphic())
    };
    let id = headers.get(REQUEST_ID_HEADER);
    let id = id.and_then(|value| value.to_str().ok()).filter(is_valid);
    id.map_or_else(|| format!("{:032x}", rand::random::<u128>()), str::to_owned)
}
